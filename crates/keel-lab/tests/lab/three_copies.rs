//! With `cluster.copies = 3`, any two nodes may fail at once.

use anyhow::{Result, ensure};
use keel_lab::cluster::{Status, node_name};
use keel_lab::system::{Daemon, wait};
use nix::sys::signal::Signal;

use crate::etcd_forks::open_flows;
use crate::support::TestLab;
use crate::support::promises::{expect_promises_kept, expect_service, start_load};
use crate::support::sockets::UdpFlow;

/// Only one of each pair hosts a member of etcd, which has to keep its majority for anyone to take over.
#[test]
fn no_flow_is_lost_when_two_nodes_die_at_once() -> Result<()> {
    let lab = TestLab::up(5, &["cluster.copies=3"])?;
    let cluster = lab.cluster();
    let traffic = start_load(&lab)?;
    for pair in [[cluster.wait_for_etcd_leader()?, 3], [3, 4]] {
        let names = pair.map(node_name);
        let map = lab.wait_until_settled()?.map;
        let on_both = map.iter().any(|shard| names.iter().all(|name| shard.is_held_by(name)));
        assert!(on_both, "no shard would lose two copies with {names:?}");

        cluster.kill_together(&pair)?;
        pair.iter().try_for_each(|&node| cluster.wait_until_protected_without(node).map(drop))?;
        expect_service(&traffic)?;
        pair.iter().try_for_each(|&node| cluster.restart(node))?;
    }
    lab.wait_until_settled()?;
    expect_service(&traffic)?;
    expect_promises_kept(&lab, traffic)
}

fn signal(lab: &TestLab, nodes: &[usize], signal: Signal) -> Result<()> {
    Daemon::signal_all(&Vec::from_iter(nodes.iter().map(|&node| lab.cluster().node_daemon(node))), signal)
}

fn expect(lab: &TestLab, what: &str, holds: fn(&Status) -> bool) -> Result<()> {
    wait::until(what, || {
        let status = lab.cluster().status()?;
        ensure!(holds(&status), "{:?} {:?}", status.stalls, status.map);
        Ok(())
    })
}

#[test]
fn a_node_that_no_shard_lists_returns_while_etcd_is_down_and_outlives_their_holders() -> Result<()> {
    let lab = TestLab::up(4, &["cluster.copies=3"])?;
    let (cluster, flows) = (lab.cluster(), open_flows(&lab)?);
    signal(&lab, &[2], Signal::SIGSTOP)?;
    expect(&lab, "n2 to be let go", |it| it.map.iter().all(|it| it.kept.is_empty() && !it.is_held_by("n2")))?;
    signal(&lab, &[3], Signal::SIGKILL)?;
    expect(&lab, "n3 to be replaced", |it| {
        it.shards_moving == 0 && it.map.iter().all(|it| it.kept == ["n3"])
    })?;
    (0..3).try_for_each(|node| cluster.kill_etcd(node))?;
    signal(&lab, &[2], Signal::SIGCONT)?;
    expect(&lab, "n2 to be enlisted", |it| it.map.iter().all(|it| it.enlisted == ["n2"]))?;

    signal(&lab, &[0, 1], Signal::SIGKILL)?;
    (0..3).try_for_each(|node| cluster.start_etcd(node))?;
    [0, 1, 3].into_iter().try_for_each(|node| cluster.start_stopped(node))?;
    let map = lab.wait_until_settled()?.map;
    assert!(map.iter().all(|shard| shard.losses == 0), "{map:?}");
    flows.iter().try_for_each(UdpFlow::expect_alive)
}

/// It stalls again before they crash, so their new runs must wait for it, and say so.
#[test]
fn a_node_that_returns_while_etcd_is_down_outlives_the_other_two() -> Result<()> {
    let lab = TestLab::up(3, &["cluster.copies=3"])?;
    let cluster = lab.cluster();
    let signal = |nodes: &[usize], number| signal(&lab, nodes, number);
    let expect = |what, holds: fn(&Status) -> bool| expect(&lab, what, holds);
    let traffic = start_load(&lab)?;
    signal(&[2], Signal::SIGSTOP)?;
    // An enlistment holds for one epoch, so no rewrite may be on its way.
    expect("n2 to be replaced", |it| it.shards_moving == 0 && it.map.iter().all(|it| it.kept == ["n2"]))?;
    (0..3).try_for_each(|node| cluster.kill_etcd(node))?;
    expect_service(&traffic)?;
    signal(&[2], Signal::SIGCONT)?;
    expect("n2 to be enlisted", |it| it.map.iter().all(|it| it.enlisted == ["n2"]))?;
    expect_service(&traffic)?;

    signal(&[2], Signal::SIGSTOP)?;
    expect("n2 to be missed", |it| it.stalls.iter().any(|it| it.cause == "backup_lost"))?;
    signal(&[0, 1], Signal::SIGKILL)?;
    (0..3).try_for_each(|node| cluster.start_etcd(node))?;
    (0..2).try_for_each(|node| cluster.start_stopped(node))?;
    expect("every shard to wait for n2", |it| {
        it.stalls.iter().any(|stall| stall.waits_for == ["n2"] && stall.shards.len() == it.map.len())
    })?;

    signal(&[2], Signal::SIGCONT)?;
    let map = lab.wait_until_settled()?.map;
    assert!(map.iter().all(|shard| shard.losses == 0), "{map:?}");
    expect_service(&traffic)?;
    expect_promises_kept(&lab, traffic)
}
