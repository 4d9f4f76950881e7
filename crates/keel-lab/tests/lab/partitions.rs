//! Links between nodes fail while every node stays up.

use anyhow::{Context, Result, ensure};
use keel_lab::addresses::{Side, router_tunnel};
use keel_lab::cluster::Loss;
use keel_lab::system::{command, wait};
use keel_lab::{Cluster, Spec};

use crate::support::promises::{expect_promises_kept, expect_service, start_load};
use crate::support::{QUIET, TestLab, spec};

/// Each of the two owns shards that the other backs up, so this parts owners from their backups and no more.
#[test]
fn traffic_goes_on_when_two_nodes_lose_each_other() -> Result<()> {
    cut_each_pair(Cluster::cut_pair)
}

#[test]
fn traffic_goes_on_when_a_link_works_one_way_only() -> Result<()> {
    cut_each_pair(|cluster, from, to| cluster.cut_one_way(&[from], &[to]))
}

fn cut_each_pair(cut: fn(&Cluster, usize, usize) -> Result<()>) -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let traffic = start_load(&lab)?;
    for (one, other) in [(0, 1), (1, 2), (2, 0)] {
        cut(lab.cluster(), one, other)?;
        expect_service(&traffic).with_context(|| format!("with {one} cut from {other}"))?;
        lab.cluster().heal(one)?;
        lab.wait_until_settled()?;
        expect_service(&traffic).with_context(|| format!("with {one} and {other} healed"))?;
    }
    expect_promises_kept(&lab, traffic)
}

/// Shards with both copies on the side without etcd's majority may stall, but must lose nothing.
#[test]
fn flows_survive_a_split_down_the_middle() -> Result<()> {
    let lab = TestLab::up(4, &[])?;
    let traffic = start_load(&lab)?;
    lab.cluster().split(&[0, 1], &[2, 3])?;
    traffic.wait_for_a_new_flow()?;
    wait::sleep(QUIET)?;
    // That side leaves the routes, so no other shard loses a flow to it.
    wait::until("its shards to be called stalled, and no others", || {
        let status = lab.cluster().status()?;
        let beyond = status.map.iter().filter(|entry| ["n2", "n3"].contains(&entry.owner.as_str())).count();
        ensure!((1..status.map.len() / 2).contains(&beyond), "{beyond} shards are on that side");
        ensure!(status.shards_stalled == beyond, "{:?}", status.stalls);
        ensure!(status.stalls.iter().all(|stall| stall.cause == "partitioned"), "{:?}", status.stalls);
        Ok(())
    })?;
    [0, 1].into_iter().try_for_each(|node| lab.cluster().heal(node))?;
    lab.wait_until_settled()?;
    expect_service(&traffic)?;
    expect_promises_kept(&lab, traffic)
}

/// Nodes 2 and 3 cannot read the registrations of the new runs, which have had no heartbeat from them.
#[test]
fn a_side_without_etcd_stays_out_while_the_other_is_restarted() -> Result<()> {
    let lab = TestLab::up(5, &[])?;
    let (cluster, heavier) = (lab.cluster(), [0, 1, 4]);
    let routed = || -> Result<Vec<usize>> {
        let routes = lab.router(Side::Inside).run(command("ip").args(["route", "show", "default"]))?;
        Ok((0..5).filter(|&node| routes.contains(&format!("via {} ", Side::Inside.node(node)))).collect())
    };
    let expect_heavier_alone = || {
        let routed = routed()?;
        ensure!(routed == heavier, "{routed:?} are in the routes");
        Ok(())
    };
    cluster.split(&heavier, &[2, 3])?;
    wait::until("the lighter side to leave", expect_heavier_alone)?;
    for node in heavier {
        cluster.stop(node)?;
        cluster.start_stopped(node)?;
        wait::until("the new run to be in the routes, and the lighter side out", expect_heavier_alone)?;
    }
    wait::sleep(QUIET)?;
    wait::until("the lighter side to be out", expect_heavier_alone)
}

/// Only UDP is cut, so both sides reach etcd. The routers pass on only the echoes that a node sends to itself.
#[test]
fn the_lighter_side_hears_of_the_heavier_through_etcd() -> Result<()> {
    let lab = TestLab::up(5, &[])?;
    lab.drop_beacons()?;
    let shard = lab.wait_until_settled()?.map.swap_remove(0);
    let is_holder = |node: &usize| [&shard.owner, &shard.backups[0]].contains(&&format!("n{node}"));
    let (lighter, heavier): (Vec<_>, Vec<_>) = (0..5).partition(is_holder);
    let cut =
        |to| heavier.iter().map(move |&from| Loss { from: Some(from), both_ways: true, ..Loss::to(to) });
    lab.cluster().lose_at_once(&lighter.iter().copied().flat_map(cut).collect::<Vec<_>>())?;
    wait::until("a side to leave", || {
        let has_left = |&node: &usize| lab.cluster().node_daemon(node).log().contains("carry more shards");
        ensure!(lighter.iter().all(has_left) || heavier.iter().all(has_left), "both stay");
        Ok(())
    })
}

/// The zone of nodes 0 and 2 has etcd's majority, and takes every shard. The other must leave the routes.
#[test]
fn traffic_goes_on_when_two_zones_lose_each_other() -> Result<()> {
    let lab = TestLab::of(&Spec { zones: Some(2), ..spec(4, &[])? })?;
    let traffic = start_load(&lab)?;
    lab.cluster().split(&[0, 2], &[1, 3])?;
    [1, 3].into_iter().try_for_each(|node| lab.cluster().wait_until_protected_without(node).map(drop))?;
    expect_service(&traffic)?;
    wait::until("no shard to be called stalled", || {
        let stalls = lab.cluster().status()?.stalls;
        ensure!(stalls.is_empty(), "{stalls:?}");
        Ok(())
    })?;
    lab.cluster().heal_all()?;
    lab.wait_until_settled()?;
    expect_service(&traffic)?;
    expect_promises_kept(&lab, traffic)
}

/// The other nodes still hear it, so it has not failed. But nothing that it forwards can leave.
#[test]
fn shards_leave_a_node_that_has_lost_a_router() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let traffic = start_load(&lab)?;
    for (node, side) in Side::ALL.into_iter().enumerate() {
        let (namespace, router) = (lab.cluster().node_namespace(node), *router_tunnel(side).ip());
        namespace.ip(&format!("route add blackhole {router}"))?;
        lab.cluster().wait_until_protected_without(node)?;
        expect_service(&traffic)?;
        namespace.ip(&format!("route delete blackhole {router}"))?;
        wait::until("its shards to return", || {
            ensure!(lab.wait_until_settled()?.nodes[node].flows_owned > 0, "it has no flow");
            Ok(())
        })?;
    }
    expect_service(&traffic)?;
    expect_promises_kept(&lab, traffic)
}

/// Its shards' packets would be lost until it found out, seconds later.
#[test]
fn a_node_that_starts_without_a_router_is_given_no_shard() -> Result<()> {
    let lab = TestLab::up(4, &[])?;
    let (cluster, traffic) = (lab.cluster(), start_load(&lab)?);
    let (namespace, router) = (cluster.node_namespace(3), *router_tunnel(Side::Outside).ip());
    cluster.stop(3)?;
    namespace.ip(&format!("route add blackhole {router}"))?;
    cluster.start_stopped(3)?;
    lab.expect_logged(3, "no router answers on one side")?;
    // A node logs each entry that names it, with the entry's cause.
    let log = cluster.node_daemon(3).log();
    let this_run = log.rsplit("registered with cluster").next().context("it has no log")?;
    assert!(!this_run.contains("Move"), "{this_run}");
    cluster.status()?.check_protected_without("n3")?;

    namespace.ip(&format!("route delete blackhole {router}"))?;
    wait::until("it to be given shards", || {
        ensure!(lab.wait_until_settled()?.nodes[3].flows_owned > 0, "it has no flow");
        Ok(())
    })?;
    expect_service(&traffic)?;
    expect_promises_kept(&lab, traffic)
}
