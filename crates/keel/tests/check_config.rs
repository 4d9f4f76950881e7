//! `keel check-config` names what would stop or break a node, and `keel node` refuses the same.

use std::fs;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::Command;

const EXAMPLE: &str = include_str!("../../../examples/keel.toml");
const POOL: &str = r#"pool = ["198.18.0.0/24"]"#;
const LISTEN: &str = "198.51.100.10:4789";

/// Writes the example with these replacements.
fn file(folder: &str, changes: &[(&str, &str)]) -> PathBuf {
    let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join(folder);
    fs::create_dir_all(&folder).unwrap();
    let change = |text: String, (old, new): &(&str, &str)| {
        assert!(text.contains(old), "the example has no {old}");
        text.replace(old, new)
    };
    fs::write(folder.join("keel.toml"), changes.iter().fold(EXAMPLE.replace("/etc/keel/key", "key"), change))
        .unwrap();
    fs::write(folder.join("key"), "5a".repeat(32)).unwrap();
    folder.join("keel.toml")
}

/// Its output if it succeeds, and else its complaints.
fn keel(file: &Path, words: &[&str]) -> Result<String, String> {
    let output =
        Command::new(env!("CARGO_BIN_EXE_keel")).args(words).arg("--config").arg(file).output().unwrap();
    let [said, complaints] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    if output.status.success() { Ok(said) } else { Err(complaints) }
}

fn expect_refused(file: &Path, words: &[&str], named: &str) {
    let outcome = keel(file, words);
    assert!(
        outcome.as_ref().is_err_and(|complaints| complaints.contains(named)),
        "{words:?}, {named}: {outcome:?}"
    );
}

#[test]
fn what_no_machine_could_run_is_refused() {
    let pools = [
        ("127.0.0.0/24", "loopback"),
        ("224.0.0.0/24", "multicast"),
        ("0.0.0.0/24", "this network"),
        ("169.254.1.0/24", "link-local"),
        ("255.255.255.0/24", "broadcast"),
        ("192.0.2.10", "node.address"),
        ("192.0.2.12", "cluster.etcd"),
        ("198.51.100.10", "wire.listen"),
        ("198.51.100.2", "wire.outside.routers.tunnel"),
        ("203.0.113.10", "wire.inside.address"),
        ("203.0.113.129", "wire.outside.routers.address"),
    ];
    let pools = pools.map(|(range, named)| (format!("pool = ['198.18.0.0/24', '{range}']"), named));
    let others = [
        (LISTEN, "192.0.2.10:7400", "UDP ports 7400 to 7401"),
        (LISTEN, "192.0.2.10:7401", "UDP ports 7400 to 7401"),
        (LISTEN, "0.0.0.0:7401", "UDP ports 7400 to 7401"),
        (LISTEN, "198.51.100.10:0", "wire.listen"),
        (LISTEN, "224.0.0.1:4789", "wire.listen"),
        ("198.51.100.1:4789", LISTEN, "wire.inside.routers.tunnel"),
        ("198.51.100.1:4789", "198.51.100.1:0", "wire.inside.routers.tunnel"),
        (r#"# routes = ["0.0.0.0/0", "::/0"]"#, "routes = []", "wire.inside.routers.routes"),
        (
            r#"# routes = ["0.0.0.0/0", "::/0"]"#,
            "routes = ['10.0.0.0/8']",
            "10.0.0.0/8, which does not cover 100.64.0.0/10",
        ),
        (r#"# routes = ["0.0.0.0/0", "::/0"]"#, "routes = ['100.64.0.0/11']", "does not cover 100.64.0.0/10"),
        (r#"# http = "127.0.0.1:9740""#, "http = '0.0.0.0:7400'", "node.http"),
        (r#"# http = "127.0.0.1:9740""#, "http = '0.0.0.0:2379'", "cluster.etcd"),
        ("# port = 7400", "port = 2379", "node.port"),
        ("# cpus = []", "cpus = [5000]", "node.cpus"),
        ("# workers = 1", "workers = 2\ncpus = [0, 0]", "0 twice"),
        ("# io_cpus = []", "io_cpus = [1]", "`node.cpus` lists 0"),
        ("# io_cpus = []", "cpus = [1]\nio_cpus = [1]", "another thread has too"),
        (r#"name = "n0""#, "name = '..'", "node.name"),
        ("http://192.0.2.11:2379", "http://:2379", "cluster.etcd"),
        ("http://192.0.2.11:2379", "https://192.0.2.11:2379", "cluster.etcd_tls.ca_file"),
        (r#"prefixes = ["100.64.0.0/10"]"#, "prefixes = ['224.0.0.0/8']", "subscribers.prefixes"),
        ("# bfd_min_rx_ms = 15", "asn = 64512", "no router has an `asn`"),
        ("# echoes = true", "asn = 64500", "`wire.asn` is missing"),
        ("[log]", "[log]\ndirectory = ''", "log.directory"),
        ("[log]", "[log]\ndirectory = 'x'\ncollector = ':0'", "log.collector"),
        ("[log]", "[log]\ndirectory = 'x'\ncollector = '198.18.0.5:4739'", "log.collector"),
        ("[subscribers]", "[bgp]\nroutes_file = '/'\nbird_socket = 'x'\n[subscribers]", "bgp.routes_file"),
    ];
    for (old, new, named) in pools.iter().map(|(new, named)| (POOL, new.as_str(), *named)).chain(others) {
        let file = file("anywhere", &[(old, new)]);
        for words in [&["check-config", "--other-machine"][..], &["check-config"], &["node"], &["apply"]] {
            expect_refused(&file, words, named);
        }
    }
    let reserved = [("# bfd_min_rx_ms = 15", "asn = 23456"), ("# echoes = true", "asn = 64500")];
    expect_refused(&file("anywhere", &reserved), &["check-config"], "`wire.asn` is 23456, which is reserved");
    let shared_ports = (r#"# mapping = "per-flow""#, "mapping = 'endpoint-independent'");
    expect_refused(
        &file("anywhere", &[shared_ports, ("# max = 4000000", "max = 48")]),
        &["check-config"],
        "flows.max",
    );
}

#[test]
fn rules_that_etcd_could_not_replace_are_refused() {
    let with_rules = |count: usize, conditions: fn(usize) -> String| {
        let rules = (0..count).map(|n| format!("[[firewall.rules]]\naction = 'drop'\n{}", conditions(n)));
        file("many-rules", &[("\n[log]", &format!("\n{}[log]", String::from_iter(rules)))])
    };
    // The second is too long unless it is compressed.
    for count in [15_000, 17_000] {
        let regular = |n| format!("source = '11.{}.{}.0/24'\n", n / 250, n % 250);
        keel(&with_rules(count, regular), &["check-config", "--other-machine"]).unwrap();
    }
    let scattered = with_rules(40_000, |n| {
        String::from_iter(["source", "destination"].map(|end| {
            let bits = BuildHasherDefault::<DefaultHasher>::new().hash_one((n, end));
            format!("{end} = '{}'\n{end}_ports = {}\n", Ipv4Addr::from_bits(bits as u32), bits >> 48)
        }))
    });
    for words in [&["check-config", "--other-machine"][..], &["apply"]] {
        for named in ["`firewall.rules` and the other lists would take", "bytes in etcd, and may take 700000"]
        {
            expect_refused(&scattered, words, named);
        }
    }
}

#[test]
fn what_this_machine_lacks_is_refused_unless_the_file_is_for_another() {
    for (old, new, named) in [
        ("# cpus = []", "cpus = [1023]", "node.cpus"),
        ("[log]", "[log]\ndirectory = '/proc/keel'", "log.directory"),
        ("[log]", "[log]\ndirectory = 'key/blocks'", "log.directory"),
        (
            "[subscribers]",
            "[bgp]\nroutes_file = '/proc/routes'\nbird_socket = 'x'\n[subscribers]",
            "bgp.routes_file",
        ),
    ] {
        let file = file("here", &[(old, new)]);
        expect_refused(&file, &["check-config"], named);
        expect_refused(&file, &["node"], named);
        fs::remove_file(file.with_file_name("key")).unwrap();
        keel(&file, &["check-config", "--other-machine"]).unwrap();
    }
}

#[test]
fn what_keel_etcd_refuses_is_refused() {
    for (old, new, named) in [
        (r#"name = "n0""#, "name = 'n7'", "this is n7 at 192.0.2.10"),
        (r#"address = "192.0.2.10""#, "address = '192.0.2.17'", "this is n0 at 192.0.2.17"),
        (r#", "http://192.0.2.12:2379""#, "", "lacks n2"),
    ] {
        let file = file("founders", &[(old, new)]);
        for words in [&["etcd", "--dry-run"][..], &["check-config"], &["check-config", "--other-machine"]] {
            expect_refused(&file, words, named);
        }
    }
}

#[test]
fn the_files_of_a_later_release_are_refused() {
    let file = file("later", &[("\n[node]\n", "\n[node]\nlast_run_file = 'last-run'\n")]);
    fs::write(file.with_file_name("last-run"), r#"{"format": {"runtime": 99, "function": 0}}"#).unwrap();
    expect_refused(&file, &["check-config"], "so it is too old");
}

#[test]
fn files_that_a_service_could_not_write_are_refused() {
    for (section, setting, path) in [
        ("node", "last_run_file", "key/last-run"),
        ("node", "last_run_file", "missing/last-run"),
        ("node", "last_run_file", "."),
        ("etcd", "data_dir", "key/etcd"),
    ] {
        let title = format!("\n[{section}]\n");
        let with = |path| file("unwritable", &[(&title, &format!("{title}{setting} = '{path}'\n"))]);
        expect_refused(&with(path), &["check-config"], &format!("`{section}.{setting}`"));
        keel(&with(path), &["check-config", "--other-machine"]).unwrap();
        for good in ["new", "/run/keel/last-run", "/var/lib/keel/last-run"] {
            keel(&with(good), &["check-config"]).unwrap();
        }
    }
}

#[test]
fn addresses_and_ports_are_checked_on_the_machine_that_has_the_nodes_address() {
    let elsewhere = file("elsewhere", &[("[log]", "[log]\ndirectory = 'new/blocks'")]);
    assert!(keel(&elsewhere, &["check-config"]).unwrap().contains("does not have `node.address`"));
    assert_eq!(
        fs::read_dir(elsewhere.parent().unwrap()).unwrap().count(),
        2,
        "the check left something behind"
    );

    // All of 127.0.0.0/8 is this machine's, and nothing else uses this address.
    let here = format!("127.77.{}.{}", std::process::id() / 250 % 250, 1 + std::process::id() % 250);
    let (address, http, listen) =
        (format!("address = '{here}'"), format!("http = '{here}:9740'"), format!("{here}:4789"));
    let local = [
        (r#"address = "192.0.2.10""#, address.as_str()),
        (r#"# http = "127.0.0.1:9740""#, &http),
        (r#"name = "n0""#, "name = 'n3'"),
    ];
    expect_refused(&file("local", &local), &["check-config"], "wire.listen");
    let xdp = [("\nlisten", "\n#"), ("\ntunnel", "\n#"), ("\nvni", "\ninterface = 'absent0' #")];
    expect_refused(&file("local", &[&local[..], &xdp].concat()), &["check-config"], "wire.inside.interface");
    for (device, named) in [
        ("net_af_packet0,iface=absent0", "give it `qpairs=2`"),
        ("net_af_packet0,iface=absent0,qpairs=2", "name an interface that `ip link` lists"),
    ] {
        let side = format!("\ndpdk = '{device}' #");
        let dpdk = [xdp[0], xdp[1], ("\nvni", &side), ("\n[subscribers]", "\n[wire.dpdk]\n[subscribers]")];
        let file = file("local", &[&local[..], &dpdk].concat());
        ["check-config", "node"].iter().for_each(|command| expect_refused(&file, &[command], named));
    }

    let file = file("local", &[local[0], local[1], local[2], (LISTEN, &listen)]);
    assert!(!keel(&file, &["check-config"]).unwrap().contains("Not checked"));
    let _worker = UdpSocket::bind((here.as_str(), 7401)).unwrap();
    expect_refused(&file, &["check-config"], "node.port");
    let _node =
        (UdpSocket::bind((here.as_str(), 7400)).unwrap(), TcpListener::bind((here.as_str(), 7400)).unwrap());
    assert!(keel(&file, &["check-config"]).unwrap().contains("a node listens"));
}

#[test]
fn a_rule_that_has_no_effect_is_warned_of() {
    for (source, is_dead) in [("198.18.0.7", true), ("100.64.0.7", false)] {
        let file = file("dead-rule", &[(r#"source = "100.64.0.0/10""#, &format!(r#"source = "{source}""#))]);
        let mut command = Command::new(env!("CARGO_BIN_EXE_keel"));
        let output =
            command.args(["check-config", "--other-machine", "--config"]).arg(file).output().unwrap();
        let complaints = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success(), "{complaints}");
        assert_eq!(
            complaints.contains("warning: `firewall.rules[0]` has no effect"),
            is_dead,
            "{complaints}"
        );
    }
}
