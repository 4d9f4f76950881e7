//! The workers' datagrams are lost while heartbeats pass: for one port, one direction, large sizes, or by chance.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keel_lab::addresses::Side;
use keel_lab::cluster::{Loss, Port};
use keel_lab::system::wait;

use crate::support::nftables::Table;
use crate::support::promises::{expect_promises_kept, expect_service, start_load};
use crate::support::sockets::UdpFlow;
use crate::support::{QUIET, SteadyLab, TestLab, server, spec, steadily, subscriber};

/// Enough that every path between four nodes carries some.
const FLOWS: u8 = 100;

#[test]
fn a_bad_path_between_two_nodes_is_gone_round_with_no_failover() -> Result<()> {
    steadily(|| TestLab::up(4, &["node.workers=2"]), go_round_bad_paths)
}

fn go_round_bad_paths(lab: &SteadyLab) -> Result<()> {
    let (flows, traffic) = (open_flows(lab)?, start_load(lab)?);
    let calm = lab.calm()?;
    let between = |from, to| Loss { from: Some(from), port: Some(Port::Workers), ..Loss::to(to) };
    for (loss, warning) in [
        (
            Loss { port: Some(Port::Worker(1)), ..between(0, 3) },
            "n0 to n3 (UDP port 7402 to 7402) are all lost",
        ),
        (
            Loss { above: Some(1000), ..between(1, 2) },
            "n1 to n2 (UDP port 7401 to 7401, 7402 to 7402) are lost if",
        ),
        (
            Loss { percent: 20.0, ..between(3, 1) },
            "n3 to n1 (UDP port 7401 to 7401, 7402 to 7402) are lost at a",
        ),
    ] {
        lab.cluster().lose(loss)?;
        lab.expect_warning(warning)?;
        expect_nothing_lost(&flows).with_context(|| format!("with {loss:?}"))?;
        expect_service(&traffic)?;
    }
    let status = lab.wait_until_settled()?;
    lab.expect_no_failover(&calm).context("a detour needs none")?;
    assert!(status.counter("messages_relayed") > 0, "the log took no detour");

    lab.cluster().heal_all()?;
    lab.expect_no_warning()?;
    expect_nothing_lost(&flows)?;
    expect_promises_kept(lab, traffic)
}

#[test]
fn a_node_that_no_detour_reaches_is_left_out_until_its_paths_work() -> Result<()> {
    steadily(|| TestLab::up(4, &[]), leave_out_a_node)
}

fn leave_out_a_node(lab: &SteadyLab) -> Result<()> {
    let (flows, traffic) = (open_flows(lab)?, start_load(lab)?);
    let workers = Loss { port: Some(Port::Workers), ..Loss::to(3) };
    for loss in [Loss { above: Some(1000), ..workers }, Loss { percent: 30.0, ..workers }] {
        lab.cluster().lose(loss)?;
        expect_left_out(lab, 3, &flows).with_context(|| format!("with {loss:?}"))?;
        lab.expect_answer(&["status"], " isolated ")?;
        lab.expect_answer(&["events"], "n3 was isolated for its links")?;
        lab.cluster().heal(3)?;
        lab.expect_no_warning()?;
        lab.wait_until_settled()?;
    }

    // It comes back behind a firewall of its own, which the lab's restart does not take away.
    lab.kill_and_wait(3)?;
    let calm = lab.calm()?;
    let namespace = lab.cluster().node_namespace(3);
    let _firewall = Table::new(
        &namespace,
        "chain input {\n type filter hook input priority 0;\n udp dport 7401-7499 drop\n}",
    )?;
    lab.cluster().restart(3)?;
    expect_left_out(lab, 3, &flows)?;
    lab.expect_no_failover(&calm).context("it was given a copy, and lost it")?;
    expect_service(&traffic)?;
    expect_promises_kept(lab, traffic)
}

/// No one relay joins n0 to n1, but a handed-off packet can go by way of n3 and n2.
#[test]
fn every_flow_works_with_three_dead_paths() -> Result<()> {
    let lab = TestLab::up(4, &[])?;
    let flows = open_flows(&lab)?;
    let dead = |(from, to)| Loss { from: Some(from), port: Some(Port::Workers), ..Loss::to(to) };
    lab.cluster().lose_at_once(&[(0, 1), (0, 2), (3, 1)].map(dead))?;
    lab.expect_warning("no detour exists")?;
    expect_nothing_lost(&flows)
}

#[test]
#[ignore = "twelve nodes need a machine to themselves; docs/dev/paths.md says how to run it"]
fn even_loss_among_twelve_nodes_causes_no_failover() -> Result<()> {
    steadily(|| TestLab::exactly(&spec(12, &[])?), lose_evenly)
}

fn lose_evenly(lab: &SteadyLab) -> Result<()> {
    lab.wait_until_settled()?;
    let calm = lab.calm()?;
    let lossy = |to| Loss { port: Some(Port::Workers), percent: 30.0, ..Loss::to(to) };
    lab.cluster().lose_at_once(&(0..12).map(lossy).collect::<Vec<_>>())?;
    lab.expect_warning("are lost at a rate of")?;
    wait::sleep(Duration::from_secs(10))?;
    lab.expect_no_failover(&calm).context("while the loss lasted")?;

    lab.cluster().heal_all()?;
    lab.expect_no_warning()?;
    lab.expect_no_failover(&calm).context("after it had ended")?;
    Ok(())
}

#[test]
fn a_closed_port_for_heartbeats_is_named() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let flows = open_flows(&lab)?;
    lab.cluster().lose(Loss { from: Some(0), port: Some(Port::Heartbeats), ..Loss::to(2) })?;
    lab.expect_warning("heartbeats do not pass between n0 and n2")?;
    expect_nothing_lost(&flows)
}

/// Only its heartbeats are lost, so that etcd has no reason of its own to elect another.
#[test]
fn a_node_that_hears_nobody_has_etcds_leader_leave_its_server() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let cluster = lab.cluster();
    wait::until("the leader to be asked to hand over", || {
        cluster.heal_all()?;
        lab.wait_until_settled()?;
        let leader = cluster.wait_for_etcd_leader()?;
        cluster.lose(Loss { port: Some(Port::Heartbeats), ..Loss::to(leader) })?;
        cluster.wait_until_protected_without(leader)?;
        // On a busy machine there may have been an election just before.
        let log = cluster.etcd_daemon(leader).context("it has a member")?.log();
        ensure!(log.contains("leadership transfer finished"), "it was not");
        Ok(())
    })
}

fn open_flows(lab: &TestLab) -> Result<Vec<UdpFlow>> {
    (1..=FLOWS).map(|host| UdpFlow::open(lab, subscriber(host, 1000), server(host, 1000))).collect()
}

/// The node must come to hold nothing and draw no traffic, and stay so.
fn expect_left_out(lab: &TestLab, node: usize, flows: &[UdpFlow]) -> Result<()> {
    lab.expect_warning(&format!("to n{node} (UDP port"))?;
    lab.expect_warning("no detour exists")?;
    lab.cluster().wait_until_protected_without(node)?;
    expect_nothing_lost(flows)?;
    wait::sleep(3 * QUIET)?;
    let status = lab.cluster().status()?;
    assert_eq!((status.nodes[node].flows_owned, status.nodes[node].flows_backed_up), (0, 0));
    for side in Side::ALL {
        let routes = lab.router(side).ip("route show default")?;
        assert!(!routes.contains(&format!("via {} ", side.node(node))), "{routes}");
    }
    Ok(())
}

/// Waits for a time when a large datagram of every flow gets through at the first try, each way.
fn expect_nothing_lost(flows: &[UdpFlow]) -> Result<()> {
    wait::until("every flow to work at once", || {
        let payload = [rand::random::<[u8; 12]>(); 100].concat();
        for flow in flows {
            flow.client.send_to(&payload, flow.remote)?;
            flow.server.send_to(&payload, flow.external)?;
        }
        for socket in flows.iter().flat_map(|flow| [&flow.client, &flow.server]) {
            let mut bytes = [0; 1500];
            let mut arrivals =
                std::iter::from_fn(|| socket.recv(&mut bytes).ok().map(|len| bytes[..len] == payload));
            ensure!(arrivals.any(|is_ours| is_ours), "nothing came to {}", socket.local_addr()?);
        }
        Ok(())
    })
}
