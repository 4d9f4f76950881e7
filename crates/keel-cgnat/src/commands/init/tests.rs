use std::os::unix::fs::PermissionsExt;

use clap::Parser;

use super::*;

const COMMON: &str =
    "--nodes a=10.0.0.1,b=10.0.0.2,c=10.0.0.3 --pool 10.9.0.0/24 --inside 10.1.0.10 --outside 10.2.0.10";
const VXLAN: &str = "--vxlan 10.3.0.10 --inside-routers 10.1.0.1@10.3.0.1,10.1.0.2@10.3.0.2 --outside-routers 10.2.0.1@10.3.0.3";
const XDP: &str = "--interfaces eth1 eth2 --inside-routers 10.1.0.1,10.1.0.2 --outside-routers 10.2.0.1";

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    init: Init,
}

fn init(test: &str, flags: &str) -> Init {
    let folder = std::env::temp_dir().join(format!("keel-init-{}-{test}", std::process::id()));
    Arguments::parse_from(["init", folder.to_str().unwrap()].into_iter().chain(flags.split(' '))).init
}

#[test]
fn every_node_gets_its_own_addresses_and_none_of_the_examples() {
    for (wire, listen) in [(VXLAN, "10.3.0.12:4789".parse().ok()), (XDP, None)] {
        let init = init("addresses", &format!("{COMMON} {wire}"));
        init.write().unwrap();
        let [first, last] = ["a.toml", "c.toml"].map(|file| Config::load(&init.folder.join(file)).unwrap());
        fs::remove_dir_all(&init.folder).unwrap();
        assert_eq!(first.spec(), last.spec());
        assert_eq!((last.wire.inside.address, last.wire.listen), (Ipv4Addr::new(10, 1, 0, 12), listen));
        assert_eq!(last.wire.routers().count(), 3);
        for line in init.configuration(0, init.shards()).lines().filter(|line| !line.starts_with('#')) {
            assert!(
                !["192.0.2.", "198.", "203.0.113.", "rules"].iter().any(|it| line.contains(it)),
                "{line}"
            );
        }
    }
}

#[test]
fn the_routers_filter_names_every_address() {
    let init = init("filter", &format!("{COMMON} {VXLAN} --etcd http://10.4.0.1:2379"));
    init.write().unwrap();
    let text = fs::read_to_string(init.folder.join(FILTER_FILE)).unwrap();
    fs::remove_dir_all(&init.folder).unwrap();
    let set = |name: &str| text.split(&format!("set {name}")).nth(1).unwrap().split('}').next().unwrap();
    for address in ["10.0.0.3", "10.1.0.12", "10.2.0.12", "10.3.0.12", "10.1.0.2", "10.3.0.3", "10.4.0.1"] {
        assert!(set("infrastructure").contains(&format!(" {address}/32,")), "{address}");
    }
    assert_eq!(["vxlan_peers", "bfd_peers"].map(|name| set(name).matches(',').count()), [3, 6]);
}

#[test]
fn the_key_is_private_and_never_replaced() {
    let init = init("key", &format!("{COMMON} {VXLAN}"));
    let key = init.folder.join(KEY_FILE);
    init.write().unwrap();
    let first = fs::read(&key).unwrap();
    assert_eq!(key.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert!(init.write().unwrap_err().to_string().contains("exists"));
    assert_eq!(fs::read(&key).unwrap(), first);
    fs::remove_dir_all(&init.folder).unwrap();
}

#[test]
fn etcd_is_run_by_keel_with_tls_unless_the_flags_say_otherwise() {
    for (flag, is_managed, has_tls) in [
        ("--no-log", true, true),
        ("--no-etcd-tls", true, false),
        ("--etcd=http://10.4.0.1:2379", false, false),
    ] {
        let init = init("etcd", &format!("{COMMON} {VXLAN} {flag}"));
        init.write().unwrap();
        let config = Config::load(&init.folder.join("b.toml")).unwrap();
        let certify = || {
            Certify { folder: init.folder.clone(), server: ("d".into(), [10, 0, 0, 4].into()), router: false }
                .run()
        };
        let certified = [certify().is_ok(), certify().is_ok()];
        let mode = |file| Some(init.folder.join(file).metadata().ok()?.permissions().mode() & 0o777);
        let modes = ["b.pem", "d.pem", AUTHORITY_KEY_FILE].map(mode);
        fs::remove_dir_all(&init.folder).unwrap();
        assert_eq!(
            (config.managed_etcd.is_some(), config.cluster.etcd[0].starts_with("https:")),
            (is_managed, has_tls)
        );
        assert_eq!((certified, modes), ([has_tls, false], [has_tls.then_some(0o600); 3]));
    }
}

#[test]
fn shards_follow_the_workers_and_fit_the_pool() {
    let shards = |flags: &str| init("shards", &format!("{flags} {XDP}")).shards();
    assert_eq!(shards(COMMON), 48);
    assert_eq!(shards(&format!("{COMMON} --workers 4")), 144);
    assert_eq!(shards(&COMMON.replace("/24", "/28")), 16);
    assert_eq!(shards(&format!("{} --workers 64", COMMON.replace("/24", "/16"))), 300);
}

#[test]
fn no_node_holds_over_the_limit_with_a_zone_down() {
    for (zones, least) in
        [("abc".repeat(8), 1900), ("abcd".repeat(3), 1000), ("aaabbb".into(), 360), ("aaaabbbbc".into(), 250)]
    {
        let nodes: Vec<_> = (0..zones.len()).map(|at| format!("n{at}=10.0.0.{}", at + 1)).collect();
        let flags = format!(
            "--nodes {} --zones {} --workers 32 --pool 10.8.0.0/15 --max-subscribers 10000000 --flows-per-subscriber-s 0.2 \
             --inside 10.1.0.10 --outside 10.2.0.10 {XDP} --no-etcd-tls",
            nodes.join(","),
            Vec::from_iter(zones.chars().map(String::from)).join(",")
        );
        let init = init("zones", &flags);
        let report = init.sizing(&init.files().unwrap().1);
        let last_line = report.split_once("with a zone down: ").unwrap().1;
        let held: usize = last_line.split(' ').nth(2).unwrap().parse().unwrap();
        assert!(held <= 256 && init.shards() >= least, "{zones}: {report}");
    }
}

#[test]
fn the_size_and_the_mapping_are_given_asked_for_or_worked_out_and_then_shown() {
    let (per_flow, full_cone) = ("nat.mapping = per-flow", "nat.filtering = endpoint-independent");
    for (flags, typed, expected) in [
        ("--workers 1", "", ["subscribers.max = 500000", "flows.max = 111500000", per_flow]),
        ("--flows 16000000", "", ["subscribers.max = 2000000", "8.0 flows a", "has 258048 blocks"]),
        ("--flows 500000000", "\n\n", ["subscribers.max = 4194304", "flows.max = 500000000", per_flow]),
        ("--max-subscribers 1000000", "", ["subscribers.max = 1000000", "flows.max = 222900000", per_flow]),
        (
            "--max-subscribers 9 --mapping endpoint-independent --filtering endpoint-independent",
            "1\nper-flow\n",
            ["subscribers.max = 9\n", "nat.mapping = endpoint-independent", full_cone],
        ),
        (
            "--workers 1",
            "many\n1,5\n 2,000,000\r\ncone\nEndpoint-Independent\nendpoint-independent\n",
            ["subscribers.max = 2000000", "flows.max = 767900000", full_cone],
        ),
    ] {
        let mut init = init("size", &format!("{COMMON} {VXLAN} {flags}"));
        init.ask(&mut Dialogue(typed.as_bytes(), io::sink())).unwrap();
        let report = init.write().unwrap();
        let written = Config::load(&init.folder.join("a.toml")).unwrap();
        fs::remove_dir_all(&init.folder).unwrap();
        assert!(expected.iter().all(|words| report.contains(words)), "{flags}: {report}");
        assert!(report.contains(&init.sizing(&written)), "{flags}: {report}");
    }
}

#[test]
fn tables_follow_the_timeouts_and_shards_the_size_to_grow_to() {
    let report = |flags: &str, typed: Option<&str>| {
        let mut init =
            init("growth", &format!("{} {VXLAN} {flags}", COMMON.replace("--pool 10.9.0.0/24 ", "")));
        typed.inspect(|typed| init.ask(&mut Dialogue(typed.as_bytes(), io::sink())).unwrap());
        init.files().map_or_else(|error| error.to_string(), |(_, config)| init.sizing(&config))
    };
    let small = "--pool 10.9.0.0/22 --max-subscribers 40000";
    for (flags, typed, words) in [
        ("--workers 1".to_owned(), None, "--pool"),
        ("--pool 10.9.0.0/24".to_owned(), None, "flows.max = 4000000"),
        (small.to_owned(), None, "flows.max = 9000000"),
        (format!("{small} --udp-s 120 --tcp-transitory-s 60 --port-rest-s 60"), None, "flows.max = 4700000"),
        (format!("{small} --grow-to 160000"), None, "cluster.shards = 144"),
        (format!("{small} --grow-to 8000000"), None, "600 workers, and 300 shards"),
        (
            "--pool 10.9.0.0/28 --max-subscribers 500 --grow-to 200000 --workers 8".to_owned(),
            None,
            "has 40 workers, and 16 shards",
        ),
        ("--pool 10.9.0.0/28 --max-subscribers 500".to_owned(), None, "16 shards are few"),
        (format!("{small} --zones a,a,b"), None, "with a zone down: 40000 subscribers, 48 copies"),
        (format!("{small} --zones a,b"), None, "2 names for 3 nodes"),
        (
            "--workers 1".to_owned(),
            Some("x\n10.9.0.0/25, 10.9.1.0/24\r\n40,000\n\n120000\n"),
            "cluster.shards = 108",
        ),
    ] {
        let report = report(&flags, typed);
        assert!(report.contains(words), "{flags}: {report}");
    }
}

#[test]
fn the_manual_shows_what_it_prints() {
    const MANUAL: &str = include_str!("../../../../../docs/start/sizing.md");
    let example = MANUAL.split("```").find_map(|block| block.strip_prefix("\n$ keel init cluster ")).unwrap();
    let example = example.replace("\\\n", "");
    let (flags, shown) = example.split_once("\n...\n").unwrap();
    let init = init("manual", &flags.split_whitespace().collect::<Vec<_>>().join(" "));
    let printed = init.sizing(&init.files().unwrap().1);
    assert!(printed == shown, "docs/start/sizing.md should show:\n{printed}");
}

#[test]
fn a_mistake_is_named_and_writes_nothing() {
    for (right, wrong, named) in [
        ("b=", "a=", "a twice"),
        ("b=", "../b=", "node.name"),
        ("10.2.0.1@10.3.0.3", "10.2.0.1", "10.2.0.1@TUNNEL"),
        ("10.1.0.2@", "10.1.0.12@", "10.1.0.12 twice"),
        ("10.9.0.0", "100.64.0.0", "nat.pool"),
        ("/24", "/16 --shards 4096", "`--shards` is 4096"),
    ] {
        let init = init("mistake", &format!("{COMMON} {VXLAN}").replace(right, wrong));
        let error = format!("{:#}", init.write().expect_err(wrong));
        assert!(error.contains(named), "{wrong}: {error}");
        assert!(!init.folder.exists());
    }
}

const IPV6: &str = "--ipv6 2001:db8:100::/40,2001:db8:200::/40 --icmp-source6 2001:db8::1 --inside6 2001:db8:0:1::a \
    --inside-routers6 2001:db8:0:1::1,2001:db8:0:1::2 --outside6 2001:db8:0:2::a --outside-routers6 2001:db8:0:2::1";

#[test]
fn two_nodes_are_warned_of_and_the_next_steps_end_with_create() {
    let init = init("two", &format!("{COMMON} {VXLAN}").replace(",c=10.0.0.3", ""));
    let report = init.write().unwrap();
    fs::remove_dir_all(&init.folder).unwrap();
    assert!(
        report.contains("with two nodes")
            && report.contains("`keel create`")
            && !report.contains("node down"),
        "{report}"
    );
}

#[test]
fn with_ipv6_every_node_and_router_has_its_address_and_the_filter_has_them_all() {
    for wire in [VXLAN, XDP] {
        let init = init("ipv6", &format!("{COMMON} {wire} {IPV6}"));
        let (files, last) = init.files().unwrap();
        assert!(last.plan.shard_of_inside("2001:db8:200:700::1".parse().unwrap()).is_some());
        assert_eq!(last.wire.outside.ipv6_address, "2001:db8:0:2::c".parse().ok());
        assert_eq!(last.wire.inside.routers[1].ipv6_address, "2001:db8:0:1::2".parse().ok());
        let filter = &files.iter().find(|it| it.0.ends_with(FILTER_FILE)).unwrap().1;
        assert!(["2001:db8:0:1::b", "2001:db8:0:2::1"].iter().all(|it| filter.contains(it)), "{filter}");
    }
    let lacking = init("ipv6", &format!("{COMMON} {VXLAN} {IPV6}").replace(",2001:db8:0:1::2", ""));
    assert!(lacking.files().err().unwrap().to_string().contains("1 addresses for 2 routers"));
}

#[test]
fn a_new_nodes_file_is_the_one_that_init_would_have_written() {
    let init = init("new-node", &format!("{COMMON} {VXLAN} {IPV6} --zones x,y,z"));
    init.write().unwrap();
    let [like, file] = ["a.toml", "c.toml"].map(|name| init.folder.join(name));
    let expected = fs::read_to_string(&file).unwrap();
    let run = |zone: Option<&str>| {
        let node = ("c".to_owned(), Ipv4Addr::new(10, 0, 0, 3));
        NewNode { like: like.clone(), node, zone: zone.map(str::to_owned) }
            .run()
            .map_err(|it| format!("{it:#}"))
    };
    assert!(run(Some("z")).unwrap_err().contains("exists"));
    fs::remove_file(&file).unwrap();
    assert!(run(None).unwrap_err().contains("--zone"));
    // As an editor on Windows saves it.
    let saved = |text: String| format!("\u{feff}{}", text.replace('\n', "\r\n"));
    fs::write(&like, saved(fs::read_to_string(&like).unwrap())).unwrap();
    run(Some("z")).unwrap();
    assert_eq!(fs::read_to_string(&file).unwrap(), saved(expected));
    fs::remove_dir_all(&init.folder).unwrap();
}

#[test]
fn copies_of_a_file_with_a_table_of_ports_and_an_own_address_for_metrics_work() {
    let init = init("copies", &format!("{COMMON} {VXLAN}"));
    init.write().unwrap();
    let (like, desk) = (init.folder.join("a.toml"), init.folder.join("desk"));
    let mut file: toml::Table = fs::read_to_string(&like).unwrap().parse().unwrap();
    let subscriber = Config::load_without_keys(&like).unwrap().plan.policy().subscriber_prefixes()[0].addr();
    fs::write(init.folder.join("layout.csv"), format!("{subscriber},198.18.200.0,1024,3071\n")).unwrap();
    let more = format!(
        "node.http = '10.0.0.1:9740'\nnat.pools = [{{ name = 'fixed', addresses = ['198.18.200.0'] }}]
         subscribers.classes = [{{ name = 'fixed', prefixes = ['{subscriber}'], pool = 'fixed', deterministic_table = 'layout.csv' }}]"
    );
    for (name, section) in more.parse::<toml::Table>().unwrap() {
        file[&name].as_table_mut().unwrap().extend(section.as_table().unwrap().clone());
    }
    fs::write(&like, file.to_string()).unwrap();

    NewNode { like: like.clone(), node: ("d".to_owned(), Ipv4Addr::new(10, 0, 0, 4)), zone: None }
        .run()
        .unwrap();
    let new = Config::load_without_keys(&init.folder.join("d.toml")).unwrap();
    assert_eq!(new.node.http.to_string(), "10.0.0.4:9740");

    let grant = <keel_node::commands::Grant as clap::Args>::augment_args(clap::Command::new("grant"));
    let matches = grant.get_matches_from(["grant", "desk", desk.to_str().unwrap()]);
    let grant = <keel_node::commands::Grant as clap::FromArgMatches>::from_arg_matches(&matches).unwrap();
    grant.write_files(&Config::load_without_keys(&like).unwrap()).unwrap();
    Config::load(&desk.join("keel.toml")).unwrap();
    fs::remove_dir_all(&init.folder).unwrap();
}
