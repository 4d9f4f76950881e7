//! `keel apply` and `keel flows kill`, under load and through failures.

use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use keel_lab::addresses::Side;
use keel_lab::cluster::Setting;
use keel_lab::system::{command, wait};

use crate::support::nftables::Table;
use crate::support::promises::{expect_promises_kept, expect_service, start_load};
use crate::support::sockets::{UdpFlow, deliver, expect_blocked, udp};
use crate::support::{TestLab, server, subscriber};

const NEW_POOL: &str = "nat.pool=['198.18.1.0/26']";
const NO_MAIL: &str = "firewall.rules=[{action='drop', destination_ports='25'}]";

/// Applies a node's file with these changes.
pub fn apply(lab: &TestLab, settings: &[&str], flags: &str) -> Result<String> {
    let file = lab.changed_config(0, settings, "wanted.toml")?;
    lab.keel(&Vec::from_iter(["apply", &file.display().to_string()].into_iter().chain(flags.split(' '))))
}

#[test]
fn rules_and_the_pool_change_without_a_restart_and_outlast_one() -> Result<()> {
    let lab = TestLab::up(3, &["log.directory=blocks", "log.backlog=10000"])?;
    let cluster = lab.cluster();
    let traffic = start_load(&lab)?;
    let old = UdpFlow::open(&lab, subscriber(201, 1), server(201, 70))?;
    let mail = UdpFlow::open(&lab, subscriber(201, 2), server(201, 25))?;

    for (wrong, words) in [
        ("timeouts.udp_s=-1", "timeouts.udp_s"),
        ("subscribers.prefixes=['100.64.0.0/11']", "add --rejudge"),
        ("nat.port_block=32", "nat.port_block"),
        ("nat.pool=['198.18.0.0/25']", "with no address"),
        ("nat.pool=['198.18.0.0/24', '224.0.0.0/24']", "multicast"),
        ("nat.pool=['198.18.0.0/24', '198.51.100.12']", "in use at node n2"),
    ] {
        let error = apply(&lab, &[NO_MAIL, wrong], "--yes").expect_err(wrong).to_string();
        assert!(error.contains(words), "{error}");
    }
    let shown = apply(&lab, &[NO_MAIL, NEW_POOL], "--dry-run")?;
    assert!(
        shown.contains("+ firewall.rules [0]") && shown.contains("+ nat.retired \"198.18.0.0/24\""),
        "{shown}"
    );
    assert_eq!(UdpFlow::open(&lab, subscriber(202, 1), server(202, 25))?.external.ip().octets()[2], 0);

    cluster.kill(2)?;
    cluster.wait_until_protected_without(2)?;
    apply(&lab, &[NO_MAIL, NEW_POOL], "--yes")?;
    let new = UdpFlow::open(&lab, subscriber(203, 1), server(203, 70))?;
    assert_eq!(new.external.ip().octets()[2], 1);
    // Each starts with the file that it always had.
    for node in [2, 0, 1] {
        cluster.restart(node)?;
        lab.wait_until_settled()?;
    }
    expect_service(&traffic)?;
    [&old, &mail, &new].into_iter().try_for_each(UdpFlow::expect_alive)?;
    expect_blocked(&udp(&lab, Side::Inside, subscriber(204, 1))?, mail.remote, &mail.server)?;
    wait::until("the log to know the new address", || {
        let answer = lab.keel(&["who", &new.external.to_string()])?;
        ensure!(answer.starts_with("100.64.0.203 "), "{answer}");
        Ok(())
    })?;

    let rejudge = ["apply", "--yes", "--rejudge", &cluster.site().path("wanted.toml").display().to_string()];
    let shown = lab.keel(&[&["apply", "--dry-run"], &rejudge[2..]].concat())?;
    assert!(shown.contains("2 flows of 2 subscribers would be ended"), "{shown}");
    mail.expect_alive()?;
    assert!(lab.keel(&rejudge)?.contains("2 flows were ended"));
    expect_blocked(&mail.server, mail.external, &mail.client)?;
    old.expect_alive()?;
    assert!(lab.keel(&["flows", "kill"]).is_err(), "it must not end every flow unasked");
    let mut listing = cluster.keel()?;
    listing.args(["flows", "--subscriber", &new.external.ip().to_string()]);
    let hint = String::from_utf8(cluster.admin().enter(|| Ok(listing.output()?))?.stderr)?;
    assert!(hint.contains(&format!("try --external {}", new.external.ip())), "{hint}");
    let kill = |words: &[&str]| lab.keel(&[&["flows", "kill", "--subscriber"], words].concat());
    let refusal = kill(&["0.0.0.0/0"]).expect_err("nobody agreed").to_string();
    assert!(refusal.contains("add --yes"), "{refusal}");
    assert_eq!(kill(&["100.64.0.201", "--dry-run"])?.trim(), "1 flows of 1 subscribers would be ended.");
    old.expect_alive()?;
    assert!(kill(&["100.64.0.201", "--yes"])?.contains("1 flows were ended"));
    expect_blocked(&old.server, old.external, &old.client)?;
    assert_eq!(UdpFlow::open(&lab, subscriber(201, 3), server(204, 70))?.external.ip().octets()[2], 1);
    expect_promises_kept(&lab, traffic)
}

#[test]
fn a_node_whose_file_has_other_rules_goes_by_the_clusters() -> Result<()> {
    let lab = TestLab::up(3, &[NO_MAIL])?;
    let cluster = lab.cluster();
    cluster.stop(2)?;
    fs::rename(lab.changed_config(2, &["firewall.rules=[]"], "new.toml")?, cluster.config_file(2))?;
    cluster.start_stopped(2)?;
    let (host, flow) = wait::until("a subscriber that the node owns", || {
        lab.wait_until_settled()?;
        let host = rand::random_range(1..200);
        let flow = UdpFlow::open(&lab, subscriber(host, 1), server(host, 70))?;
        ensure!(lab.owner_of(flow.inside)? == 2, "another node has {}", flow.inside);
        Ok((host, flow))
    })?;
    let (client, mail) =
        (udp(&lab, Side::Inside, subscriber(host, 2))?, udp(&lab, Side::Outside, server(host, 25))?);
    expect_blocked(&client, server(host, 25), &mail)?;
    lab.expect_warning("in the files of n2 are ignored")?;

    // It was that file which was right.
    lab.keel(&["apply", "--yes", &cluster.config_file(2).display().to_string()])?;
    deliver(&client, server(host, 25), &mail)?;
    lab.expect_warning("in the files of n0, n1 are ignored")?;
    lab.refresh_files()?;
    lab.expect_no_warning()?;
    flow.expect_alive()
}

/// What `keel policy show` prints.
fn in_force(lab: &TestLab) -> Result<toml::Table> {
    Ok(lab.keel(&["policy", "show"])?.parse()?)
}

fn edit(file: &Path, setting: &str) -> Result<()> {
    let mut config = fs::read_to_string(file)?.parse()?;
    setting.parse::<Setting>()?.apply(&mut config)?;
    Ok(fs::write(file, config.to_string())?)
}

#[test]
fn a_stale_file_undoes_nothing_unless_it_is_forced() -> Result<()> {
    let lab = TestLab::calm(3, &[])?;
    let [first, second, third] = [0, 1, 2].map(|node| lab.cluster().config_file(node));
    let apply = |file: &Path, flag| lab.keel(&["apply", flag, &file.to_string_lossy()]);
    let change = |file: &Path, setting| edit(file, setting).and_then(|()| apply(file, "--yes"));
    let expect_refused = |file: &Path, setting| {
        let (before, error) = (in_force(&lab)?, change(file, setting).expect_err(setting).to_string());
        assert!(error.contains("keel policy show") && error.contains("--force"), "{error}");
        assert!(apply(file, "--dry-run")?.contains("would be refused"));
        assert_eq!(in_force(&lab)?, before);
        anyhow::Ok(())
    };

    // One file, again and again, also after a release of addresses has made a version of its own.
    for setting in [NO_MAIL, "nat.pool=['198.18.0.0/24', '198.18.1.0/26']", NEW_POOL, "timeouts.icmp_s=61"] {
        change(&first, setting)?;
    }
    lab.expect_warning("in the files of n1, n2 are ignored")?;
    lab.expect_warning("the files of n0 have the cluster's policy but not its placement")?;
    expect_refused(&second, "timeouts.udp_s=100")?;

    // The key is not beside these.
    let [shown, other] = ["shown", "other"].map(|name| lab.cluster().site().path(name).join("policy.toml"));
    for file in [&shown, &other] {
        fs::create_dir(file.parent().context("it is in a folder")?)?;
        fs::write(file, lab.keel(&["policy", "show"])?)?;
    }
    let old_text = fs::read_to_string(&shown)?;
    assert!(apply(&shown, "--dry-run")?.contains("already"));
    change(&shown, "timeouts.udp_s=100")?;
    change(&shown, "timeouts.udp_s=101")?;
    expect_refused(&other, "timeouts.tcp_s=8000")?;
    expect_refused(&first, "timeouts.tcp_s=8000")?;
    let policy = in_force(&lab)?;
    assert_eq!(policy["timeouts"]["udp_s"].as_float(), Some(101.0));
    assert_eq!(policy["nat"]["pool"].to_string(), r#"["198.18.1.0/26"]"#);
    assert_eq!(policy["firewall"]["rules"][0]["destination_ports"].as_str(), Some("25"));

    // An old output is stale even under the name of the file that was last applied.
    fs::write(&other, lab.keel(&["policy", "show"])?)?;
    change(&other, "timeouts.udp_s=102")?;
    fs::write(&other, old_text)?;
    expect_refused(&other, "timeouts.tcp_s=8000")?;

    // A file that names no version is current once it has been applied with no change, or its node has seen it so.
    let mut unnumbered = in_force(&lab)?;
    unnumbered.remove("based_on_version");
    fs::write(&shown, unnumbered.to_string())?;
    apply(&shown, "--yes")?;
    change(&shown, "timeouts.udp_s=103")?;
    lab.refresh_files()?;
    let mut unnumbered: toml::Table = fs::read_to_string(&third)?.parse()?;
    unnumbered.remove("based_on_version");
    lab.expect_no_warning()?;
    wait::until("the node to have seen its file", || {
        fs::write(&third, unnumbered.to_string())?;
        wait::sleep(Duration::from_millis(500))?;
        change(&third, "timeouts.udp_s=104")
    })?;

    expect_refused(&second, "firewall.rules=[]")?;
    lab.keel(&["apply", "--yes", "--force", &second.to_string_lossy()])?;
    assert_eq!(in_force(&lab)?["firewall"].get("rules"), None);
    Ok(())
}

#[test]
fn of_changes_that_race_none_that_succeeds_is_undone() -> Result<()> {
    let lab = TestLab::calm(3, &[])?;
    // Each adds a rule of its own to the policy in force, and begins again if it is refused.
    let add_rule = |port: u16| {
        let file = lab.cluster().site().path(&format!("{port}.toml"));
        wait::until("a change to be accepted", || {
            let mut policy = in_force(&lab)?;
            let firewall = policy["firewall"].as_table_mut().context("there is no such section")?;
            let rules = firewall.entry("rules").or_insert(toml::Value::Array(Vec::new()));
            let rules = rules.as_array_mut().context("there is no list of rules")?;
            let rule =
                toml::Value::from(toml::toml! { action = "drop" destination_ports = (port.to_string()) });
            rules.extend(
                (!rules.iter().any(|it| it["destination_ports"] == rule["destination_ports"]))
                    .then_some(rule),
            );
            fs::write(&file, policy.to_string())?;
            lab.keel(&["apply", "--yes", &file.to_string_lossy()])
        })
    };
    thread::scope(|scope| {
        let operators: Vec<_> = (9000..9004).map(|port| scope.spawn(move || add_rule(port))).collect();
        operators.into_iter().try_for_each(|operator| operator.join().unwrap().map(drop))
    })?;
    assert_eq!(in_force(&lab)?["firewall"]["rules"].as_array().map(Vec::len), Some(4));
    Ok(())
}

#[test]
fn commands_finish_their_work_when_nobody_reads_their_output() -> Result<()> {
    let lab = TestLab::calm(3, &[])?;
    let mail = UdpFlow::open(&lab, subscriber(1, 1), server(1, 25))?;
    let file = lab.changed_config(0, &[NO_MAIL], "wanted.toml")?.display().to_string();
    for words in [
        &["apply", "--yes", "--rejudge", &file][..],
        &["flows", "kill", "--yes", "--subscriber", "100.64.0.2"],
        &["undrain", "n2", "--wait", "0"],
        &["restore-map"],
    ] {
        let (_, closed) = std::io::pipe()?;
        let mut keel = lab.cluster().keel()?;
        keel.args(words).stdout(closed);
        let status = lab.cluster().admin().enter(|| Ok(keel.status()?))?;
        assert!(status.success(), "{words:?}: {status}");
    }
    expect_blocked(&mail.server, mail.external, &mail.client)
}

#[test]
fn a_retired_address_is_released_when_its_ports_have_rested_and_they_are_listed_till_then() -> Result<()> {
    let lab = TestLab::calm(3, &["nat.mapping='endpoint-independent'", "nat.port_rest_s=3600"])?;
    let (cluster, stranger) = (lab.cluster(), server(9, 7000));
    let flow = UdpFlow::open(&lab, subscriber(1, 1), server(1, 70))?;
    apply(&lab, &[&format!("nat.pool=['198.18.0.0/24', '{}']", stranger.ip())], "--yes")?;
    lab.keel(&["flows", "kill", "--subscriber", "100.64.0.1", "--yes"])?;
    let resting: Vec<_> = cluster
        .flows(&["--resting", "--subscriber", "100.64.0.1"])?
        .iter()
        .map(|it| (it.inside, it.external))
        .collect();
    assert_eq!(
        (resting, cluster.flows(&["--subscriber", "100.64.0.1"])?.len()),
        (vec![(flow.inside, flow.external)], 0)
    );

    // One command must both retire the unused address and release it.
    let shown = apply(&lab, &[NEW_POOL], "--yes")?;
    assert!(shown.contains(" is retired, but"), "{shown}");
    assert!(!shown.contains(&format!("{}/32 is retired, but", stranger.ip())), "{shown}");
    UdpFlow::open(&lab, subscriber(2, 1), stranger)?.expect_alive()
}

/// Node 3 hosts no member of etcd. With no TCP it gets the policy from nowhere, but its peers hear it and it keeps its shards.
#[test]
fn a_change_is_not_reported_in_force_while_an_owner_lacks_it_and_a_rerun_finishes_it() -> Result<()> {
    // It must keep them for 20 s, and would not get them back after a failover that a busy machine had caused.
    let lab = TestLab::up(4, &["cluster.failure_timeout_ms=2000", "cluster.max_failure_timeout_ms=2000"])?;
    lab.wait_until_settled()?;
    let mut mail = Vec::new();
    for host in 1..=40 {
        let flow = UdpFlow::open(&lab, subscriber(host, 1), server(host, 25))?;
        mail.extend((lab.owner_of(flow.inside)? == 3).then_some((host, flow)));
    }
    let (host, mail) = mail.pop().context("the node owns none of these subscribers")?;
    let node = lab.cluster().node_namespace(3);
    let drop_input = |packets| {
        Table::new(&node, &format!("chain input {{ type filter hook input priority 0; {packets} drop; }}"))
    };
    // Enough rules for the policy to take several datagrams, which are then longer than any heartbeat.
    let more: String =
        (1..=30).map(|port| format!(", {{action='drop', destination_ports='{}'}}", 9000 + port)).collect();
    let rules = NO_MAIL.replace(']', &format!("{more}]"));
    let file = lab.changed_config(0, &[&rules], "wanted.toml")?.display().to_string();
    let apply = || lab.keel(&["apply", "--yes", &file]);

    drop_input("udp dport 7400 udp length > 1100 drop; meta l4proto tcp")?;
    let error = apply().expect_err("n3 has the old rules").to_string();
    assert!(error.contains("no answer from n3"), "{error}");
    let (client, other) = (udp(&lab, Side::Inside, subscriber(host, 2))?, server(host, 25));
    expect_blocked(&client, other, &mail.server)?;
    mail.expect_alive()?;
    let status = lab.status(&[])?.1;
    assert!(status.contains("has not reached n3, whose shards open no flow"), "{status}");

    // Still without TCP, it takes the policy from its peers, and opens flows again.
    node.run(command("nft").arg("flush table ip test; add rule ip test input meta l4proto tcp drop"))?;
    lab.expect_logged(3, "in force version=2")?;
    UdpFlow::open(&lab, subscriber(host, 4), server(host, 54))?;
    expect_blocked(&client, other, &mail.server)?;

    node.run(command("nft").arg("flush table ip test; add rule ip test input tcp sport 2379 drop"))?;
    UdpFlow::open(&lab, subscriber(host, 3), server(host, 70))?;
    let error = apply().expect_err("n3's entries do not ask for the new rules");
    assert!(error.to_string().contains("etcd is out of reach of n3"), "{error}");

    Table::remove(&node)?;
    wait::until("n3 to reach etcd", || {
        let warnings = lab.cluster().status()?.warnings;
        ensure!(warnings.iter().all(|warning| !warning.contains("etcd")), "there are {warnings:?}");
        Ok(())
    })?;
    assert!(lab.keel(&["apply", "--yes", "--rejudge", &file])?.contains("40 flows were ended"));
    expect_blocked(&mail.server, mail.external, &mail.client)
}

#[test]
fn a_change_that_another_overtakes_does_not_blame_etcd() -> Result<()> {
    let lab = TestLab::calm(3, &[])?;
    let mut runs = Vec::new();
    for seconds in 400..412 {
        let file =
            lab.changed_config(0, &[&format!("timeouts.udp_s={seconds}")], &format!("{seconds}.toml"))?;
        runs.push(file.display().to_string());
    }
    let apply = |file: &String| {
        lab.keel(&["apply", "--yes", "--force", file]).unwrap_or_else(|error| error.to_string())
    };
    let said: Vec<_> = thread::scope(|scope| {
        let start =
            |files| scope.spawn(move || <[_]>::iter(files).cycle().take(6).map(apply).collect::<Vec<_>>());
        let operators: Vec<_> = runs.chunks(2).map(start).collect();
        operators.into_iter().flat_map(|operator| operator.join().unwrap()).collect()
    });
    assert!(said.iter().all(|said| !said.contains("restore-map")), "{said:#?}");
    Ok(())
}

#[test]
fn a_rejudge_that_was_cut_short_is_finished_by_any_later_apply_or_else_by_the_nodes() -> Result<()> {
    let lab = TestLab::up(4, &[])?;
    let [mail, news, web] =
        [25, 119, 80].map(|port| UdpFlow::open(&lab, subscriber(1, port), server(1, port)));
    let (mail, news, web) = (mail?, news?, web?);
    let drops = |ports: &[u16]| {
        let rules: Vec<_> =
            ports.iter().map(|port| format!("{{action='drop', destination_ports='{port}'}}")).collect();
        let file =
            lab.changed_config(0, &[&format!("firewall.rules=[{}]", rules.join(","))], "wanted.toml")?;
        anyhow::Ok(file.display().to_string())
    };
    // The command stores its policy, and then waits in vain for the node that it cannot ask.
    let cut_short = |ports: &[u16]| {
        let node = lab.cluster().node_namespace(3);
        Table::new(&node, "chain input { type filter hook input priority 0; tcp dport 7400 drop; }")?;
        let error =
            lab.keel(&["apply", "--yes", "--rejudge", &drops(ports)?]).expect_err("n3 does not answer");
        assert!(error.to_string().contains("no flow was ended"), "{error}");
        Table::remove(&node)
    };

    cut_short(&[25])?;
    lab.keel(&["apply", "--yes", &drops(&[25, 119])?])?;
    expect_blocked(&mail.server, mail.external, &mail.client)?;
    news.expect_alive()?;

    cut_short(&[25, 119, 6667])?;
    wait::until("the nodes to finish", || {
        let note = lab.cluster().get_from_etcd("applied")?;
        ensure!(note.contains("false"), "etcd has {note}");
        Ok(())
    })?;
    expect_blocked(&news.server, news.external, &news.client)?;
    web.expect_alive()
}

#[test]
fn a_rejudge_that_was_cut_short_is_finished_although_etcd_is_wiped() -> Result<()> {
    let lab = TestLab::up(4, &[])?;
    let [mail, web] = [25, 80].map(|port| UdpFlow::open(&lab, subscriber(1, port), server(1, port)));
    let (mail, web, node) = (mail?, web?, lab.cluster().node_namespace(3));
    let file = lab.changed_config(0, &[NO_MAIL], "wanted.toml")?.display().to_string();
    // No node can finish it either, for as long as n3 cannot be asked.
    Table::new(&node, "chain input { type filter hook input priority 0; tcp dport 7400 drop; }")?;
    let error = lab.keel(&["apply", "--yes", "--rejudge", &file]).expect_err("n3 does not answer");
    assert!(error.to_string().contains("no flow was ended"), "{error}");
    lab.cluster().wipe_etcd()?;
    Table::remove(&node)?;
    wait::until("etcd to be mended", || lab.keel(&["restore-map"]))?;

    wait::until("the nodes to finish", || {
        let note = lab.cluster().get_from_etcd("applied")?;
        ensure!(note.contains("false"), "etcd has {note}");
        Ok(())
    })?;
    expect_blocked(&mail.server, mail.external, &mail.client)?;
    web.expect_alive()
}

#[test]
fn an_edited_setting_that_takes_a_restart_is_named() -> Result<()> {
    let lab = TestLab::calm(3, &[])?;
    for (setting, is_named) in [("log.keep_days=600", true), ("nat.port_rest_s=600", false)] {
        let file = lab.changed_config(0, &[setting, "subscribers.flow_limit=99"], "wanted.toml")?;
        wait::until("a dry run", || {
            let mut keel = lab.cluster().keel()?;
            let done = lab
                .cluster()
                .admin()
                .enter(|| Ok(keel.args(["apply", "--dry-run"]).arg(&file).output()?))?;
            let said = String::from_utf8(done.stderr)?;
            ensure!(done.status.success(), said);
            assert_eq!(
                [said.contains("is not applied"), said.contains("+ log.keep_days = 600")],
                [is_named; 2],
                "{said}"
            );
            Ok(())
        })?;
    }
    Ok(())
}
