//! A shard that has lost every copy is closed and says so. It starts afresh only once its holders are known to
//! have ended, and its ports have rested (rule 11).

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use keel_lab::addresses::Side;
use keel_lab::cluster::node_name;
use keel_lab::system::wait;

use crate::apply::apply;
use crate::support::promises::start_load;
use crate::support::sockets::{UdpFlow, deliver, expect_blocked, udp};
use crate::support::{TWO_COPIES, TestLab, server, subscriber};

const NODES: usize = 4;
/// etcd keeps its majority without them.
const PAIR: [usize; 2] = [2, 3];
/// Longer than the rest of a recovery takes, or a shard that did not rest would pass.
const REST: Duration = Duration::from_secs(4);
/// More than there are shards.
const FLOWS: u8 = 64;

#[test]
fn when_both_holders_restart() -> Result<()> {
    lose(&PAIR, |lab, node| lab.cluster().restart(node))
}

#[test]
fn when_both_holders_are_forgotten() -> Result<()> {
    lose(&PAIR, |lab, node| lab.keel(&["forget", &node_name(node), "--yes"]).map(drop))
}

#[test]
fn after_the_rest_was_raised_by_apply() -> Result<()> {
    let lab = TestLab::up(NODES, &[TWO_COPIES, "nat.port_rest_s=0"])?;
    apply(&lab, &[&format!("nat.port_rest_s={}", REST.as_secs())], "--yes")?;
    lose_in(lab, &PAIR, |lab, node| lab.cluster().restart(node))
}

#[test]
fn when_the_whole_cluster_restarts() -> Result<()> {
    lose(&[0, 1, 2, 3], |lab, node| lab.cluster().restart(node))
}

#[test]
fn a_retired_address_is_not_released_while_its_lost_shard_rests() -> Result<()> {
    let lab = TestLab::up(3, &["nat.port_rest_s=3600"])?;
    let flow = UdpFlow::open(&lab, subscriber(1, 1), server(1, 70))?;
    let retire = || apply(&lab, &["nat.pool=['198.18.1.0/26']"], "--yes");
    let words = format!("{}/32 is retired", flow.external.ip());
    assert!(retire()?.contains(&words));
    lab.refresh_files()?;
    lab.cluster().kill_together(&[0, 1, 2])?;
    (0..3).try_for_each(|node| lab.cluster().restart(node))?;
    let said = wait::until("the shards to have owners", retire)?;
    assert!(said.contains(&words), "{said}");
    Ok(())
}

fn lose(victims: &[usize], end: fn(&TestLab, usize) -> Result<()>) -> Result<()> {
    let lab = TestLab::up(NODES, &[TWO_COPIES, &format!("nat.port_rest_s={}", REST.as_secs())])?;
    lose_in(lab, victims, end)
}

fn lose_in(lab: TestLab, victims: &[usize], end: fn(&TestLab, usize) -> Result<()>) -> Result<()> {
    let cluster = lab.cluster();
    let open = |host| UdpFlow::open(&lab, subscriber(host, 1000), server(host, 1000));
    let flows = (1..=FLOWS).map(open).collect::<Result<Vec<_>>>()?;
    // Its record is not judged, since some of its flows are meant to be lost.
    let traffic = start_load(&lab)?;

    let survivors: Vec<_> = (0..NODES).filter(|node| !victims.contains(node)).map(node_name).collect();
    let (map, listed) = (lab.wait_until_settled()?.map, cluster.flows(&["--limit", "1000000"])?);
    let is_doomed = |shard: u32| !survivors.iter().any(|name| map[shard as usize].is_held_by(name));
    let (lost, kept): (Vec<_>, Vec<_>) = flows
        .iter()
        .partition(|flow| listed.iter().any(|it| it.inside == flow.inside && is_doomed(it.shard)));
    let probe = lost.first().context("no flow has all its copies on the victims")?;

    cluster.kill_together(victims)?;
    kept.iter().try_for_each(|flow| flow.expect_alive())?;
    if !survivors.is_empty() {
        lab.expect_warning(
            "closed until a node returns that may have the copy or the log that they need: n2, n3.",
        )?;
    }
    expect_blocked(&probe.client, probe.remote, &probe.server)?;

    let ended_at = Instant::now();
    victims.iter().try_for_each(|&node| end(&lab, node))?;
    // To another server, so that the lost flow is not made anew.
    let elsewhere = server(200, 1000);
    let listener = udp(&lab, Side::Outside, elsewhere)?;
    deliver(&probe.client, elsewhere, &listener)?;
    assert!(ended_at.elapsed() >= REST, "the shard opened before its ports had rested");
    expect_blocked(&probe.server, probe.external, &probe.client)?;

    lost.iter().try_for_each(|flow| deliver(&flow.client, flow.remote, &flow.server).map(drop))?;
    kept.iter().try_for_each(|flow| flow.expect_alive())?;
    traffic.wait_for_a_new_flow()?;
    for shard in cluster.wait_until_protected()?.map {
        assert_eq!(shard.losses, u32::from(is_doomed(shard.shard)), "{shard:?}");
    }
    let logs: String = (0..NODES).map(|node| cluster.node_daemon(node).log()).collect();
    assert!(logs.contains("every copy of the shard was lost"), "the loss was not logged");
    Ok(())
}
