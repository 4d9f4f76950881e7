//! Whole clusters that were stored in format 14 or later. Those that this release does not speak are migrated.

use std::fs;
use std::net::SocketAddrV4;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use keel_lab::addresses::Side;
use keel_lab::cluster::NodeState;
use keel_lab::system::wait;
use keel_state::{Format, Formats};
use serde_json::{Value, json};

use super::{
    HISTORY, MIGRATE, REST, expect_refusal, expect_sent_again, expect_within, lab_with_sample, parse,
    read_keys,
};
use crate::old_logs::{OldFlow, old_flows, sample};
use crate::support::collector::Collector;
use crate::support::sockets::{UdpFlow, deliver, expect_blocked, udp};
use crate::support::{TestLab, server, subscriber};

const OLDEST: u8 = Formats::RUNTIME.oldest.runtime;

#[derive(Clone, Copy, PartialEq)]
enum Way {
    AsItIs,
    Migrated,
    RestoredAndMigrated,
}

#[test]
fn a_cluster_of_the_last_release_starts_as_it_is() -> Result<()> {
    expect_opens(&OLDEST.to_string(), Way::AsItIs)
}

#[test]
fn a_cluster_of_any_earlier_one_is_migrated() -> Result<()> {
    (Format::FIRST.runtime..OLDEST).try_for_each(|format| expect_opens(&format.to_string(), Way::Migrated))
}

#[test]
fn so_is_a_snapshot_from_the_midst_of_an_upgrade() -> Result<()> {
    expect_opens("14-to-15", Way::RestoredAndMigrated)
}

fn expect_opens(name: &str, way: Way) -> Result<()> {
    let lab = lab_with_sample(name, 5)?;
    let (cluster, collector) = (lab.cluster(), Collector::start(&lab)?);
    let (before, flows) = (read_keys(&lab)?, old_flows(&sample(name))?);
    let (start, mut began) = (|| (0..5).try_for_each(|node| cluster.start_stopped(node)), Instant::now());
    let mut migrate = |options: &[&str]| {
        for command in ["status", "restore-map"] {
            expect_refusal(&lab, &[command], "run `keel upgrade migrate`")?;
        }
        ensure!(read_keys(&lab)? == before);
        began = Instant::now();
        let said = lab.keel(&[&MIGRATE, options].concat())?;
        ensure!(said.contains(&format!("to format {OLDEST} from {}", name.replace('-', " "))), said);
        Ok(said)
    };
    match way {
        Way::AsItIs => start()?,
        Way::Migrated => {
            start()?;
            (0..5).try_for_each(|node| lab.expect_logged(node, "run `keel upgrade migrate`"))?;
            migrate(&[])?;
        }
        Way::RestoredAndMigrated => {
            cluster.snapshot_etcd()?;
            cluster.restore_etcd()?;
            let off = ["--off=n0", "--off=n1", "--off=n2", "--off=n3", "--off=n4"];
            ensure!(migrate(&off)?.contains("now run `keel restore-map`"));
            lab.keel(&[&["restore-map"], &off[..]].concat())?;
            start()?;
        }
    }
    ensure!(lab.keel(&MIGRATE)?.contains("needs no migration"));
    let receiver = udp(&lab, Side::Outside, server(1, 53))?;
    deliver(&udp(&lab, Side::Inside, subscriber(1, 4000))?, server(1, 53), &receiver)?;
    ensure!(began.elapsed() >= REST, "a shard opened after {:?}", began.elapsed());
    wait::until("the nodes to serve, and n3 to stay drained", || {
        let status = cluster.status()?;
        let state = |name| status.nodes.iter().find(|node| node.name == name).map(|node| node.state);
        ensure!(state("n3") == Some(NodeState::Drained) && state("n5").is_none(), "{status:?}");
        status.check_settled(4)
    })?;

    let (policy, after) = (parse(&before["policy"])?, read_keys(&lab)?);
    ensure!(policy["subscribers"]["pinned"][0].is_object(), "the sample has no pin");
    ensure!(parse(&after["policy"])? == policy, "the policy has become {}", after["policy"]);
    expect_within(&parse(&before["charter"])?, &parse(&after["charter"])?)?;
    ensure!(after["applied"] == before["applied"], "the rejudge should still be owed");
    for OldFlow { inside, external, .. } in &flows["last"] {
        let seen = deliver(&udp(&lab, Side::Inside, *inside)?, server(1, 53), &receiver)?;
        ensure!(seen.ip() == external.ip(), "{inside} had {external}, and now has {seen}");
    }
    let end =
        |side: &str| anyhow::Ok(policy["nat"]["forwards"][0][side].as_str().context("no forward")?.parse()?);
    let [external, inside]: [SocketAddrV4; 2] = [end("external")?, end("inside")?];
    deliver(&receiver, external, &udp(&lab, Side::Inside, inside)?)?;
    let client = udp(&lab, Side::Inside, subscriber(1, 4001))?;
    for port in [25, 26] {
        expect_blocked(&client, server(1, port), &udp(&lab, Side::Outside, server(1, port))?)?;
    }
    expect_history(&lab, name)?;
    assert_eq!(lab.keel(&["audit-log"])?.contains("upgrade migrate"), way != Way::AsItIs);
    expect_sent_again(&lab, &flows["last"])?;
    for OldFlow { inside, external, at } in flows.values().flat_map(|flows| flows.iter().step_by(4)) {
        let answer = parse(&lab.keel(&["who", &external.to_string(), "--at", at, "--json"])?)?;
        ensure!(
            answer["answer"] == "held" && answer["holders"][0]["subscriber"] == json!(inside.ip()),
            answer
        );
    }

    let flow = UdpFlow::open(&lab, subscriber(2, 4000), server(2, 70))?;
    let said = lab.keel(&["upgrade", "finish", "--yes"])?;
    ensure!(said.contains(&format!("is in format {}.", Formats::RUNTIME.newest)), said);
    lab.keel(&["apply", "--yes", &cluster.site().path("wanted.toml").display().to_string()])?;
    ensure!(parse(&read_keys(&lab)?["applied"])?["owes_rejudge"] == false);
    flow.expect_alive()?;
    collector.stop()
}

/// Each earlier policy can be shown, with the timeout and the rest that it had, and the audit log tells of the old commands.
fn expect_history(lab: &TestLab, name: &str) -> Result<()> {
    let text = fs::read_to_string(sample(name).join("etcd.txt"))?;
    let archived = text.lines().filter_map(|line| line.strip_prefix(HISTORY)?.split_once(' '));
    let archived = Vec::from_iter(archived.filter(|(key, _)| key.parse::<u64>().is_ok()));
    ensure!(archived.len() > 5, "the sample has no history");
    for (_, text) in archived {
        let old: Value = parse(text)?;
        let shown: toml::Table = lab.keel(&["policy", "show", &old["version"].to_string()])?.parse()?;
        let shown = serde_json::to_value(shown)?;
        ensure!(shown["nat"]["port_rest_s"] == REST.as_secs_f64(), shown);
        ensure!(shown["timeouts"]["udp_s"] == old["timeouts"]["udp_s"], shown);
    }
    let audit = lab.keel(&["audit-log"])?;
    ensure!(audit.contains("drain n3"), audit);
    Ok(())
}
