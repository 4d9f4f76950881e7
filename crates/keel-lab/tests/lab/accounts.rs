//! Accounting messages from radclient and FreeRADIUS name the account behind each port, and a Stop ends its flows.

use std::fs;
use std::net::{SocketAddr, SocketAddrV4, UdpSocket};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use keel_lab::Spec;
use keel_lab::addresses::{Network, SUBSCRIBERS, Side, host};
use keel_lab::cluster::{Wire, node_name};
use keel_lab::system::{command, run, wait};
use serde_json::Value;

use crate::apply::apply;
use crate::collectors::Running;
use crate::support::collector::{COLLECTOR, Collector};
use crate::support::prometheus::scrape;
use crate::support::sockets::{UdpFlow, expect_blocked};
use crate::support::{TestLab, server, spec, subscriber};

const SECRET: &str = "a secret";
/// With the tolerance of `keel who` on either side of a flow, and the second before a message that it does not prove.
const SESSION: Duration = Duration::from_millis(2200);

/// The operator's host is the BNG. Its other address is that of one whose subscribers are in a realm.
pub fn lab(spec: Spec) -> Result<TestLab> {
    let secret = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/samples/radius.secret");
    let client = |rest| format!("{{secret_file='{secret}', {rest}}}");
    let realm = spec.ipv6.then(|| client("address='192.0.2.2', realm=300"));
    let clients =
        format!("radius.clients=[{}, {}]", client("address='192.0.2.0/30'"), realm.unwrap_or_default());
    let listen = |node| Ok((node, format!("radius.listen={}:1813", Network::Cluster.node(node)).parse()?));
    let node_settings = (0..spec.nodes).map(listen).collect::<Result<_>>()?;
    let mut settings =
        vec![clients.parse()?, "log.directory=blocks".parse()?, "subscribers.max_sessions=1000".parse()?];
    settings.extend(spec.settings.clone());
    TestLab::of(&Spec { node_settings, settings, ..spec })
}

pub fn path(lab: &TestLab, name: &str) -> String {
    lab.cluster().site().path(name).display().to_string()
}

/// Fails unless every message is answered.
fn radclient(lab: &TestLab, to: &str, secret: &str, flags: &str, messages: &str) -> Result<()> {
    let file = path(lab, &format!("messages-{}", rand::random::<u32>()));
    fs::write(&file, messages)?;
    let mut radclient = command("radclient");
    lab.cluster().admin().run(radclient.args(flags.split(' ')).args(["-f", &file, to, "acct", secret]))?;
    Ok(fs::remove_file(file)?)
}

fn message(status: &str, account: &str, address: &str) -> String {
    format!(
        "Acct-Status-Type={status},User-Name=\"{account}\",Acct-Session-Id=\"of {account}\",NAS-Identifier=bng,{address}\n\n"
    )
}

pub fn report(lab: &TestLab, node: usize, status: &str, account: &str, address: &str) -> Result<()> {
    radclient(
        lab,
        &Network::Cluster.node(node).to_string(),
        SECRET,
        "-r 20 -t 1",
        &message(status, account, address),
    )
}

/// What `keel who` says of the one holder of a flow's port: its account, and those of its sessions.
fn who(lab: &TestLab, external: SocketAddrV4, at: Timestamp, more: &[&str]) -> Result<(Value, Vec<Value>)> {
    let (external, at) = (external.to_string(), at.to_string());
    let words = [&["who", &external, "--at", &at, "--json"], more].concat();
    let answer: Value = wait::until("the log to be complete", || lab.keel(&words))?.parse()?;
    let sessions = answer["holders"][0]["sessions"].as_array().with_context(|| answer.to_string())?;
    Ok((answer["holders"][0]["account"].clone(), sessions.iter().map(|it| it["account"].clone()).collect()))
}

#[test]
fn two_customers_of_one_address_are_told_apart_through_a_kill() -> Result<()> {
    let settings = [&*format!("log.collector={COLLECTOR}"), "nat.mapping=endpoint-independent"];
    let lab = lab(spec(4, &settings)?)?;
    let address = "Framed-IP-Address=100.64.0.1";
    let bystander = UdpFlow::open(&lab, subscriber(2, 5000), server(2, 70))?;
    let victim = lab.owner_of(UdpFlow::open(&lab, subscriber(1, 4000), server(1, 69))?.inside)?;
    let survivor = (victim + 1) % 4;
    let use_for_a_while = |port| -> Result<_> {
        wait::sleep(SESSION)?;
        let (flow, at) = (UdpFlow::open(&lab, subscriber(1, port), server(1, port))?, Timestamp::now());
        wait::sleep(SESSION).map(|()| (flow, at))
    };

    report(&lab, victim, "Start", "alice", address)?;
    let (of_alice, then) = use_for_a_while(5001)?;
    assert_eq!(who(&lab, of_alice.external, then, &[])?, (Value::Null, vec!["alice".into()]));
    report(&lab, victim, "Stop", "alice", address)?;
    expect_blocked(&of_alice.server, of_alice.external, &of_alice.client)?;
    report(&lab, victim, "Start", "0071 é", address)?;
    // What it has answered outlasts it and its disk.
    lab.kill_and_wait(victim)?;
    fs::remove_dir_all(lab.cluster().site().path("blocks").join(node_name(victim)))?;
    let (of_next, now) = use_for_a_while(5002)?;
    report(&lab, survivor, "Stop", "alice", address)?;
    report(&lab, survivor, "Interim-Update", "0071 é", address)?;
    [&of_next, &bystander].into_iter().try_for_each(UdpFlow::expect_alive)?;
    assert_eq!(who(&lab, of_alice.external, then, &[])?.0, "alice");
    assert_eq!(who(&lab, of_next.external, now, &[])?.0, "0071 é");
    let notice = format!(
        r#"{{"xarf_version": "4.0.0", "timestamp": "{then}", "source_identifier": "{}", "source_port": {}}}"#,
        of_alice.external.ip(),
        of_alice.external.port()
    );
    fs::write(path(&lab, "notice.json"), notice)?;
    lab.expect_answer(&["who", "--file", &path(&lab, "notice.json")], "The account was \"alice\"")?;
    lab.expect_answer(&["subscriber", "100.64.0.1"], "Account      \"0071 é\"")?;

    // The BNG restarts, and sends no Stop.
    report(&lab, survivor, "Accounting-On", "", "NAS-Port=0")?;
    lab.expect_answer(&["subscriber", "100.64.0.1"], "none is reported")?;
    report(&lab, survivor, "Start", "carol", address)?;
    expect_blocked(&of_next.server, of_next.external, &of_next.client)?;

    let _collector = Collector::start(&lab)?;
    wait::until("the collector to have every account", || {
        let files = fs::read_dir(path(&lab, "ipfix"))?.flatten();
        let dumps = files.map(|it| run(command("ipfixDump").args(["--data", "--in"]).arg(it.path())));
        let dump = dumps.collect::<Result<String>>()?;
        let has =
            |name| dump.split("--- data record").any(|it| it.contains(name) && it.contains(": 100.64.0.1\n"));
        ensure!(["alice", "0071 ", "carol"].into_iter().all(has), "{dump}");
        Ok(())
    })?;

    lab.cluster().restart(victim)?;
    lab.expect_no_warning()?;
    let archive = path(&lab, "archive");
    run(command("cp").args(["-r", &path(&lab, "blocks"), &archive]))?;
    let copies = run(command("grep").args([
        "-rlF",
        "--include=accounts-*",
        r#""event":"start","subscriber":"100.64.0.1","account":"alice""#,
        &archive,
    ]))?;
    ensure!(copies.lines().count() >= 2, "it is only in {copies}");
    run(command("gzip").args(["-r", &archive]))?;
    assert_eq!(who(&lab, of_alice.external, then, &["--archive", &archive])?.0, "alice");
    Ok(())
}

/// Every node restarts, so that none has anything but what it was sent with its copies.
#[test]
fn sessions_outlast_the_nodes_that_heard_of_them() -> Result<()> {
    let lab = lab(spec(3, &[])?)?;
    let tell = |status, account, host: u8, more: &str| {
        report(&lab, 0, status, account, &format!("Framed-IP-Address=100.64.0.{host}{more}"))
    };
    let open = |host| UdpFlow::open(&lab, subscriber(host, 5000), server(host, 70));
    let expect_ended = |flow: &UdpFlow| expect_blocked(&flow.server, flow.external, &flow.client);
    for (status, account, host) in [("Start", "a", 1), ("Stop", "a", 1), ("Start", "b", 1), ("Start", "c", 2)]
    {
        tell(status, account, host, "")?;
    }
    let (of_b, of_c) = (open(1)?, open(2)?);
    for node in 0..3 {
        lab.kill_and_wait(node)?;
        lab.cluster().restart(node)?;
        lab.expect_no_warning()?;
    }
    tell("Stop", "a", 1, "")?;
    tell("Start", "d", 2, "")?;
    // The Stop of e and the Start of f are lost.
    tell("Start", "e", 3, "")?;
    wait::sleep(SESSION)?;
    let of_f = open(3)?;
    tell("Stop", "f", 3, ",Acct-Session-Time=0")?;
    let verdicts = [of_b.expect_alive(), expect_ended(&of_c), expect_ended(&of_f)];
    ensure!(verdicts.iter().all(Result::is_ok), "{verdicts:#?}");
    Ok(())
}

/// The Stop has none of the three times, so only the socket knows when it came.
#[test]
fn a_stop_that_waits_for_a_paused_node_leaves_the_next_customers_flows() -> Result<()> {
    let (lab, address) = (lab(spec(3, &[])?)?, "Framed-IP-Address=100.64.0.1");
    let open = |port| UdpFlow::open(&lab, subscriber(1, port), server(1, port));
    report(&lab, 0, "Start", "alice", address)?;
    let (of_alice, to) = (open(5000)?, Network::Cluster.node(0).to_string());
    lab.cluster().pause(0)?;
    let of_next = thread::scope(|scope| {
        let stop =
            scope.spawn(|| radclient(&lab, &to, SECRET, "-r 5 -t 10", &message("Stop", "alice", address)));
        let of_next = wait::sleep(2 * SESSION).and_then(|()| open(5001));
        lab.cluster().resume(0)?;
        stop.join().expect("sending does not panic").and(of_next)
    })?;
    expect_blocked(&of_alice.server, of_alice.external, &of_alice.client)?;
    of_next.expect_alive()
}

/// One subscriber has a late Stop of the customer before, and the other a Start whose Stop is lost.
#[test]
fn sessions_outlast_the_moves_that_fixed_addresses_make_and_a_kill() -> Result<()> {
    // Without the rule, a 1:1 address would let the far end open an ended flow again.
    let settings =
        ["nat.bypass=[{destination='198.19.0.9'}]", "firewall.rules=[{action='drop', direction='in'}]"];
    let lab = lab(spec(4, &settings)?)?;
    let tell = |node, status, account: &str, host: u8| {
        report(&lab, node, status, account, &format!("Framed-IP-Address=100.64.0.{host}"))
    };
    let open = |host, port| UdpFlow::open(&lab, subscriber(host, port), server(host, port));
    let ended = |flow: &UdpFlow| expect_blocked(&flow.server, flow.external, &flow.client);
    let shard_of = |host| -> Result<Value> {
        Ok(lab.keel(&["subscriber", &format!("100.64.0.{host}"), "--json"])?.parse::<Value>()?["shard"]
            .take())
    };
    let give = |hosts: &[u8]| {
        let entry = |(at, host)| format!("{{external='198.18.9.{at}', inside='100.64.0.{host}'}}");
        let entries = Vec::from_iter(hosts.iter().enumerate().map(entry)).join(",");
        let settings = [
            "nat.pools=[{name='static', addresses=['198.18.9.0/31']}]",
            &format!("nat.one_to_one=[{entries}]"),
        ];
        wait::until("the addresses to change hands", || apply(&lab, &settings, "--yes --rejudge"))
    };
    // New addresses go to their first subscribers' shards, and stay there.
    give(&[5, 6])?;
    for (status, account, host) in
        [("Start", "a", 1), ("Stop", "a", 1), ("Start", "b", 1), ("Start", "c0", 2)]
    {
        tell(0, status, account, host)?;
    }
    for (round, hosts) in [&[1, 2][..], &[2, 1], &[]].into_iter().enumerate() {
        let (before, port) = ([shard_of(1)?, shard_of(2)?], 5000 + 1000 * round as u16);
        let _untranslated = UdpFlow::open(&lab, subscriber(1, port + 100), server(9, port))?;
        give(hosts)?;
        lab.refresh_files()?;
        ensure!(before[0] != shard_of(1)? && before[1] != shard_of(2)?, "they have not both moved");
        let left_behind = lab.keel(&["flows", "--remote", "198.19.0.9"])?.contains("100.64.0.1:");
        let (of_b, of_c) = (open(1, port)?, open(2, port)?);
        let victim = lab.owner_of(if round == 1 { of_b.inside } else { of_c.inside })?;
        lab.kill_and_wait(victim)?;
        tell((victim + 1) % 4, "Stop", "a", 1)?;
        tell((victim + 2) % 4, "Start", &format!("c{}", round + 1), 2)?;
        let verdicts = [of_b.expect_alive(), ended(&of_c)];
        ensure!(
            verdicts.iter().all(Result::is_ok) && !left_behind,
            "round {round}: {verdicts:#?}, {left_behind}"
        );
        lab.cluster().restart(victim)?;
        // When they swap addresses, the ports that each has used on the other's are still held down.
        lab.expect_only_warnings(|warning| round == 1 && warning.contains("wait for earlier flows"))?;
    }
    Ok(())
}

#[test]
fn a_late_stop_tells_the_customers_apart_after_new_timeouts_and_restarts() -> Result<()> {
    let lab = lab(spec(3, &[])?)?;
    let address = "Framed-IP-Address=100.64.0.1";
    let open = |port| UdpFlow::open(&lab, subscriber(1, port), server(1, port));
    report(&lab, 0, "Start", "alice", address)?;
    let of_alice = open(5000)?;
    wait::sleep(2 * SESSION)?;
    let left_at = Timestamp::now().as_second();
    wait::sleep(SESSION)?;
    let of_next = open(5001)?;
    apply(&lab, &["timeouts.udp_s=3000"], "--yes")?;
    lab.refresh_files()?;
    for node in 0..3 {
        lab.kill_and_wait(node)?;
        lab.cluster().restart(node)?;
        lab.expect_no_warning()?;
    }
    report(&lab, 0, "Stop", "alice", &format!("{address},Event-Timestamp={left_at}"))?;
    expect_blocked(&of_alice.server, of_alice.external, &of_alice.client)?;
    of_next.expect_alive()
}

#[test]
fn a_new_customer_inherits_nothing_on_each_other_wire_through_a_kill() -> Result<()> {
    for wire in [Wire::Xdp, Wire::Memif, Wire::Dpdk] {
        let (lab, address) = (lab(Spec { wire, ..spec(3, &[])? })?, "Framed-IP-Address=100.64.0.1");
        let [flow, bystander] =
            [1, 2].map(|host| UdpFlow::open(&lab, subscriber(host, 5000), server(host, 70)));
        let (flow, victim) = (flow?, lab.owner_of(subscriber(1, 5000))?);
        report(&lab, victim, "Start", "alice", address)?;
        lab.kill_and_wait(victim)?;
        flow.expect_alive()?;
        report(&lab, (victim + 1) % 3, "Start", "bob", address)?;
        expect_blocked(&flow.server, flow.external, &flow.client).with_context(|| format!("on {wire:?}"))?;
        bystander?.expect_alive()?;
    }
    Ok(())
}

#[test]
fn each_family_and_realm_has_its_account_and_only_a_client_is_answered() -> Result<()> {
    let prefixes = "ipv6.prefixes=[{prefix='2001:db8:100::/40', subscriber_length=56}, {prefix='2001:db8:200::/40', subscriber_length=64}]";
    let settings =
        [prefixes, "wire.inside.realms=true", "subscribers.realms=[{id=300, prefixes=['100.64.0.0/24']}]"];
    let lab = lab(Spec { ipv6: true, ..spec(3, &settings)? })?;
    let (node, interface) = (Network::Cluster.node(0).to_string(), Network::Cluster.name());
    lab.cluster()
        .admin()
        .ip(&format!("address add 192.0.2.2/32 dev {interface}\naddress add 192.0.2.4/32 dev {interface}"))?;
    let from = |source: &str| {
        message("Start", source, &format!("Framed-IP-Address=100.64.0.1,Packet-Src-IP-Address={source}"))
    };
    for (outcome, secret, source) in
        [("bad_authenticator", "another", "192.0.2.1"), ("unknown_client", SECRET, "192.0.2.4")]
    {
        ensure!(radclient(&lab, &node, secret, "-r 1 -t 1", &from(source)).is_err(), "it was answered");
        assert_eq!(scrape(lab.cluster(), 0, &format!("radius_messages{{outcome=\"{outcome}\"}}"))?, 1.0);
    }
    lab.expect_warning("from 192.0.2.1 have a bad authenticator")?;
    radclient(&lab, &node, SECRET, "-r 20 -t 1", &from("192.0.2.2"))?;
    lab.expect_answer(&["subscriber", "100.64.0.1%300"], "Account      \"192.0.2.2\"")?;
    lab.expect_answer(&["subscriber", "100.64.0.1"], "none is reported")?;

    let both = "Framed-IP-Address=100.64.0.3,Delegated-IPv6-Prefix=2001:db8:100:700::/56";
    report(&lab, 1, "Start", "dave", both)?;
    lab.expect_answer(&["subscriber", "2001:db8:100:7ff::1"], "Account      \"dave\"")?;
    lab.expect_answer(&["subscriber", "2001:db8:100:800::1"], "none is reported")?;
    let bind =
        |side, address: &str| lab.host(side).enter(|| Ok(UdpSocket::bind(address.parse::<SocketAddr>()?)?));
    let (home, far) =
        (bind(Side::Inside, "[2001:db8:100:700::5]:5000")?, bind(Side::Outside, "[2001:db8:f00::5]:70")?);
    home.set_read_timeout(Some(Duration::from_millis(500)))?;
    let is_answered = || -> Result<bool> {
        far.send_to(b"answer", home.local_addr()?)?;
        Ok(home.recv(&mut [0; 16]).is_ok())
    };
    wait::until("a flow to open", || {
        home.send_to(b"question", far.local_addr()?)?;
        is_answered()?.then_some(()).context("no answer comes")
    })?;
    let of_ipv4 = UdpFlow::open(&lab, subscriber(3, 5000), server(1, 70))?;
    while home.recv(&mut [0; 16]).is_ok() {}
    report(&lab, 2, "Stop", "dave", both)?;
    assert!(!is_answered()?);
    expect_blocked(&of_ipv4.server, of_ipv4.external, &of_ipv4.client)?;
    report(&lab, 1, "Start", r#"b\"ob\\n\n"#, "Framed-IP-Address=100.64.0.4")?;
    lab.expect_answer(&["subscriber", "100.64.0.4"], r#"Account      "b\"ob\\n\n", in"#)?;
    Ok(())
}

#[test]
fn a_change_of_customer_ends_the_flows_of_every_subscriber_in_a_prefix() -> Result<()> {
    let prefixes = "ipv6.prefixes=[{prefix='2001:db8:100::/40', subscriber_length=64}]";
    let lab = lab(Spec {
        ipv6: true,
        calm: true,
        ..spec(
            3,
            &[
                prefixes,
                "wire.inside.realms=true",
                "subscribers.realms=[{id=300, prefixes=['100.64.0.0/24']}]",
            ],
        )?
    })?;
    let tell = |status, account| report(&lab, 0, status, account, "Delegated-IPv6-Prefix=2001:db8:100::/48");
    let bind =
        |side, address: &str| lab.host(side).enter(|| Ok(UdpSocket::bind(address.parse::<SocketAddr>()?)?));
    let far = bind(Side::Outside, "[2001:db8:f00::5]:70")?;
    let is_open = |home: &UdpSocket| -> Result<bool> {
        let tag = rand::random::<[u8; 8]>();
        far.send_to(&tag, home.local_addr()?)?;
        let mut got = [0; 8];
        while got != tag && home.recv(&mut got).is_ok() {}
        Ok(got == tag)
    };
    // The last is a neighbour's.
    let open = |port| {
        let open = |network| {
            let home = bind(Side::Inside, &format!("[2001:db8:{network}::5]:{port}"))?;
            home.set_read_timeout(Some(Duration::from_millis(500)))?;
            wait::until("a flow to open", || {
                home.send_to(b"question", far.local_addr()?)?;
                is_open(&home)?.then_some(()).context("no answer comes")
            })
            .map(|()| home)
        };
        ["100:1", "100:100", "100:ffff", "101:0"].into_iter().map(open).collect::<Result<Vec<_>>>()
    };
    tell("Start", "erin")?;
    for (port, status, account, stay) in
        [(5000, "Start", "fred", false), (5001, "Stop", "erin", true), (5002, "Stop", "fred", false)]
    {
        let homes = open(port)?;
        tell(status, account)?;
        assert_eq!(
            homes.iter().map(is_open).collect::<Result<Vec<_>>>()?,
            [stay, stay, stay, true],
            "{status} of {account}"
        );
    }
    // A dead line's Stop comes after a part of its prefix has gone to another. An upgrade leaves the records as the last case does.
    for (port, part, stay) in [
        (5003, "100:100::/56", [false, true, false, true]),
        (5004, "100:f000::/52", [false, false, true, true]),
        (5005, "100::/56", [true; 4]),
    ] {
        let (dead, next) = (format!("dead{port}"), format!("next{port}"));
        report(&lab, 0, "Start", &dead, "Delegated-IPv6-Prefix=2001:db8:100::/48")?;
        report(&lab, 0, "Start", &next, &format!("Delegated-IPv6-Prefix=2001:db8:{part}"))?;
        let homes = open(port)?;
        report(&lab, 0, "Stop", &dead, "Delegated-IPv6-Prefix=2001:db8:100::/48")?;
        assert_eq!(homes.iter().map(is_open).collect::<Result<Vec<_>>>()?, stay, "{part}");
        report(&lab, 0, "Stop", &next, &format!("Delegated-IPv6-Prefix=2001:db8:{part}"))?;
    }
    Ok(())
}

#[test]
fn rsyslog_gets_each_kind_of_event_over_udp_in_the_operators_words() -> Result<()> {
    let templates = "log.templates={block='{event} {subscriber} as {address}', flow='{protocol} to {remote_address}:{remote_port}', \
        account='{event} \"{account}\" at {subscriber}'}";
    let collector = format!("log.collector={COLLECTOR}");
    let lab =
        lab(spec(3, &[&collector, "log.protocol=syslog-udp", templates, "subscribers.log_flows=true"])?)?;
    let [config, output] = ["rsyslog.conf", "syslog.txt"].map(|name| path(&lab, name));
    let rules = format!(
        r#"module(load="imudp") input(type="imudp" address="192.0.2.1" port="4739")
           template(name="body" type="string" string="%msgid% %msg%\n")
           if $app-name == "keel" then action(type="omfile" file="{output}" template="body")"#
    );
    fs::write(&config, rules)?;
    let flow = UdpFlow::open(&lab, subscriber(1, 5000), server(1, 70))?;
    let victim = lab.owner_of(flow.inside)?;
    // In a cluster's first second nobody knows that, and `keel resend` could not vouch for a dead node's events.
    wait::until("another node to know how long the owner has had its disk", || {
        let text = fs::read_to_string(path(&lab, &format!("blocks/n{}/chronicle.json", (victim + 1) % 3)))?;
        let chronicle: serde_json::Value = serde_json::from_str(&text)?;
        ensure!(chronicle["disks"].get(format!("n{victim}")).is_some(), "{text}");
        Ok(())
    })?;
    report(&lab, victim, "Start", r"{nas}\nBLOCK", "Framed-IP-Address=100.64.0.1")?;
    lab.kill_and_wait(victim)?;
    let _collector = Running::start(&lab, &format!("rsyslogd -n -iNONE -f {config}"))?;
    let block = format!("BLOCK assigned 100.64.0.1 as {}", flow.external.ip());
    wait::until("rsyslog to have all three", || {
        let text = fs::read_to_string(&output)?;
        let expected = [&block, "FLOW udp to 198.19.0.1:70", r#"ACCOUNT start "{nas}\nBLOCK" at 100.64.0.1"#];
        ensure!(expected.iter().all(|wanted| text.lines().any(|it| it == *wanted)), "{text}");
        Ok(())
    })?;
    lab.expect_answer(
        &["resend", "--from", "2020-01-01T00:00:00Z", "--only", "accounts"],
        "events of accounts",
    )
}

/// FreeRADIUS passes the messages on, as it would beside its own work, and leaves a node that has died for the next.
#[test]
fn every_login_that_freeradius_passes_on_is_on_two_disks_after_a_kill() -> Result<()> {
    const SENDERS: usize = 4;
    let logins: usize = std::env::var("KEEL_LOGINS").map_or(Ok(20_000), |it| it.parse())?;
    let lab = lab(spec(4, &[&format!("subscribers.max_sessions={logins}")])?)?;
    let folder = path(&lab, "freeradius");
    fs::create_dir(&folder)?;
    let home_server = |node| {
        let address = Network::Cluster.node(node);
        format!(
            "home_server n{node} {{\ntype = acct\nipaddr = {address}\nport = 1813\nsecret = \"{SECRET}\"\nresponse_window = 2\nzombie_period = 1\nstatus_check = request\nusername = keel\ncheck_interval = 6\n}}\n"
        )
    };
    let config = format!(
        "prefix = /usr\nlocalstatedir = {folder}\nlibdir = /usr/lib/freeradius\npidfile = {folder}/pid\nlogdir = {folder}\nmax_requests = 65536\nlog {{\ndestination = stderr\n}}\n\
         client bng {{\nipaddr = 127.0.0.1\nsecret = bng\n}}\n{}{}\
         home_server_pool keel {{\ntype = fail-over\nhome_server = n3\nhome_server = n0\n}}\nrealm keel {{\nacct_pool = keel\nnostrip\n}}\nmodules {{\n}}\n\
         server default {{\nlisten {{\ntype = acct\nipaddr = 127.0.0.1\nport = 1813\n}}\npreacct {{\nupdate control {{\n&Proxy-To-Realm := keel\n}}\n}}\n}}\n",
        home_server(3),
        home_server(0)
    );
    fs::write(format!("{folder}/radiusd.conf"), config)?;
    let _proxy = Running::start(&lab, &format!("freeradius -f -d {folder}"))?;
    let login = |number| {
        message(
            "Start",
            &format!("user{number}"),
            &format!("Framed-IP-Address={}", host(SUBSCRIBERS, number)),
        )
    };
    radclient(&lab, "127.0.0.1", "bng", "-r 20 -t 1", &login(0))?;

    let began = Instant::now();
    thread::scope(|scope| {
        // radclient takes ever longer over a long file.
        let (lab, login) = (&lab, &login);
        let send = move |sender| {
            Vec::from_iter((1..=logins).skip(sender).step_by(SENDERS)).chunks(2500).try_for_each(|numbers| {
                radclient(
                    lab,
                    "127.0.0.1",
                    "bng",
                    "-q -p 250 -r 30 -t 2",
                    &numbers.iter().map(|&it| login(it)).collect::<String>(),
                )
            })
        };
        let senders = Vec::from_iter((0..SENDERS).map(|sender| scope.spawn(move || send(sender))));
        wait::until("a tenth to be stored", || {
            ensure!(
                scrape(lab.cluster(), 3, "radius_messages{outcome=\"stored\"}")? >= (logins / 10) as f64,
                "they are not"
            );
            Ok(())
        })?;
        lab.cluster().kill(3)?;
        senders.into_iter().try_for_each(|it| it.join().expect("sending does not panic"))
    })?;
    println!("{logins} logins took {:?}.", began.elapsed());
    assert!(scrape(lab.cluster(), 0, "radius_messages{outcome=\"stored\"}")? > 0.0, "the kill came too late");

    let mut disks = vec![0; logins + 1];
    for node in 0..4 {
        let folder = path(&lab, &format!("blocks/n{node}"));
        let names =
            run(command("sh").args(["-c", r#"grep -rhoP '"account":"user\K\d+' "$0" | sort -u"#, &folder]))?;
        names.lines().try_for_each(|it| it.parse().map(|number: usize| disks[number] += 1))?;
    }
    assert_eq!(disks.iter().position(|&count| count < 2), None);
    Ok(())
}
