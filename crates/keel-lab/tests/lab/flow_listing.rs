//! `keel flows` shows what the hosts see, and its filters pick the right flows.

use std::collections::BTreeSet;

use anyhow::Result;
use keel_lab::addresses::Side;
use keel_lab::system::command;

use crate::support::sockets::{TcpFlow, UdpFlow, expect_blocked, receive};
use crate::support::{TestLab, server, subscriber};

const UDP_HEADERS: u64 = 28;
/// These tests may be given three copies, and shards are to be protected again after a failure.
const NODES_WITH_A_SPARE: usize = 4;

#[test]
fn filters_pick_flows() -> Result<()> {
    let lab = TestLab::calm(3, &[])?;
    let first = UdpFlow::open(&lab, subscriber(1, 1), server(1, 70))?;
    let second = UdpFlow::open(&lab, subscriber(1, 2), server(2, 70))?;
    UdpFlow::open(&lab, subscriber(2, 3), server(2, 54))?;
    let _connection = TcpFlow::open(&lab, subscriber(9, 4), server(1, 443))?;
    lab.host(Side::Inside).run(command("ping").args([
        "-c",
        "1",
        "-w",
        "60",
        "-I",
        "100.64.1.1",
        "198.19.0.3",
    ]))?;
    assert_eq!(first.external.ip(), second.external.ip(), "a subscriber has one external address");

    // Each flow above has an inside port of its own, by which it is known here.
    let ports = |filters: &str| -> Result<Vec<u16>> {
        let flows = lab.cluster().flows(&filters.split(' ').collect::<Vec<_>>())?;
        Ok(flows.iter().map(|flow| flow.inside.port()).collect::<BTreeSet<_>>().into_iter().collect())
    };
    assert_eq!(ports("--subscriber 100.64.0.1")?, [1, 2]);
    assert_eq!(ports("--subscriber 100.64.0.0/29")?, [1, 2, 3]);
    assert_eq!(ports("--subscriber 100.64.0.200")?, [0; 0]);
    assert_eq!(ports(&format!("--external {}", second.external))?, [2]);
    assert_eq!(ports(&format!("--external {} --subscriber 100.64.0.1", second.external.ip()))?, [1, 2]);
    assert_eq!(ports("--remote 198.19.0.2")?, [2, 3]);
    assert_eq!(ports("--remote 198.19.0.2:54")?, [3]);
    assert_eq!(ports("--protocol tcp")?, [4]);
    assert_eq!(ports("--protocol udp --remote 198.19.0.1")?, [1]);
    assert_eq!(ports("--protocol icmp")?.len(), 1);
    assert_eq!(ports("--subscriber 100.64.0.0/24 --limit 2")?.len(), 2);
    assert_eq!(lab.cluster().status()?.flows, lab.cluster().flows(&[])?.len() as u64);
    Ok(())
}

#[test]
fn counters_follow_the_packets_and_survive_a_takeover() -> Result<()> {
    let lab = TestLab::up(NODES_WITH_A_SPARE, &[])?;
    let flow = UdpFlow::open(&lab, subscriber(1, 5000), server(1, 70))?;
    let counters = || -> Result<(u64, u64)> {
        let listed = &lab.cluster().flows(&["--subscriber", "100.64.0.1"])?[0];
        assert_eq!(
            (listed.inside, listed.external, listed.remote),
            (flow.inside, flow.external, flow.remote)
        );
        Ok((listed.packets, listed.bytes))
    };
    let (packets_before, bytes_before) = counters()?;
    let (payload, sent) = ([7; 40], 20);
    let mut delivered = 0;
    for _ in 0..sent / 2 {
        flow.client.send_to(&payload, flow.remote)?;
        flow.server.send_to(&payload, flow.external)?;
        delivered +=
            [&flow.server, &flow.client].into_iter().filter_map(|end| receive(end, &payload)).count() as u64;
    }

    let (packets, bytes) = counters()?;
    let counted = packets - packets_before;
    assert!(
        (delivered.max(1)..=sent).contains(&counted),
        "{counted} counted, {delivered} of {sent} delivered"
    );
    assert_eq!(bytes - bytes_before, counted * (payload.len() as u64 + UDP_HEADERS));

    let owner = lab.owner_of(flow.inside)?;
    lab.cluster().kill(owner)?;
    lab.cluster().wait_until_protected_without(owner)?;
    assert_eq!(counters()?, (packets, bytes));
    Ok(())
}

#[test]
fn a_file_with_too_few_shards_does_not_hide_flows() -> Result<()> {
    let lab = TestLab::calm(3, &[])?;
    // No node is at this port, so the command has only etcd and the file to go by.
    let file = lab.changed_config(0, &["cluster.shards=2", "node.port=7500"], "few.toml")?;
    let file = file.display().to_string();
    for host in 1..10 {
        let inside = UdpFlow::open(&lab, subscriber(host, 5000), server(host, 70))?.inside;
        let listing = lab.keel(&["flows", "--config", &file, "--subscriber", &inside.ip().to_string()])?;
        assert!(listing.contains(&inside.to_string()), "{listing}");
    }
    Ok(())
}

#[test]
fn a_flow_is_not_reported_ended_until_its_backup_knows() -> Result<()> {
    let lab = TestLab::up(NODES_WITH_A_SPARE, &[])?;
    let flow = UdpFlow::open(&lab, subscriber(1, 5000), server(1, 70))?;
    let owner = lab.owner_of(flow.inside)?;
    // The owner still answers commands, but reaches no other node.
    lab.cluster().split(&[owner], &[1, 2, 3].map(|step| (owner + step) % NODES_WITH_A_SPARE))?;
    let file = lab.cluster().config_file(owner).display().to_string();
    let said = lab.keel(&["flows", "kill", "--yes", "--subscriber", "100.64.0.1", "--config", &file])?;
    assert!(said.starts_with("1 flows"), "{said}");
    lab.kill_and_wait(owner)?;
    expect_blocked(&flow.server, flow.external, &flow.client)
}

#[test]
fn an_owner_that_was_replaced_unawares_does_not_vouch_for_its_table() -> Result<()> {
    let lab = TestLab::up(NODES_WITH_A_SPARE, &[])?;
    let cluster = lab.cluster();
    let owner = lab.owner_of(UdpFlow::open(&lab, subscriber(1, 1), server(1, 70))?.inside)?;
    cluster.cut(owner)?;
    cluster.wait_until_protected_without(owner)?;
    let mut keel = cluster.keel()?;
    keel.env("KEEL_CONFIG", cluster.config_file(owner)).args(["flows", "--subscriber", "100.64.0.1"]);
    let error = cluster.node_namespace(owner).run(&mut keel).expect_err("its table is old").to_string();
    assert!(error.contains("flows may be missing"), "{error}");
    Ok(())
}
