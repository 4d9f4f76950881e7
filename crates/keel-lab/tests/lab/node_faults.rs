//! Each fault strikes each of three nodes in turn, while connections stream and new flows open. Every node
//! owns some shards and backs up others, so each fault strikes an owner and a backup, and the first etcd's leader.

use anyhow::{Context, Result};
use keel_lab::Cluster;

use crate::support::promises::{expect_promises_kept, expect_service, start_load};
use crate::support::{TestLab, spec};

pub type Step = fn(&Cluster, usize) -> Result<()>;

/// The commonest fault, with the settings that most clusters have.
#[test]
fn flows_survive_kill_and_restart() -> Result<()> {
    strike_each_node_of(&TestLab::exactly(&spec(3, &[])?)?, &[Cluster::kill], Cluster::restart)
}

#[test]
fn flows_survive_pause_and_resume() -> Result<()> {
    strike_each_node(&[], &[Cluster::pause], Cluster::resume)
}

#[test]
fn flows_survive_isolate_and_heal() -> Result<()> {
    strike_each_node(&[], &[Cluster::isolate], Cluster::heal)
}

/// The routers can still reach the node, and it heals with the state that it had.
#[test]
fn flows_survive_a_cut_and_heal() -> Result<()> {
    strike_each_node(&[], &[Cluster::cut], Cluster::heal)
}

/// It hears no acknowledgement, and would strand the only copy if it could evict its backups.
#[test]
fn flows_survive_a_deaf_owner() -> Result<()> {
    let deafen: Step = |cluster, node| cluster.cut_one_way(&[(node + 1) % 3, (node + 2) % 3], &[node]);
    strike_each_node(&[], &[deafen], Cluster::heal)
}

/// The routers can still reach a node that is cut. Whatever it lets out then is lost with it in the kill.
#[test]
fn flows_survive_a_cut_and_then_a_kill() -> Result<()> {
    strike_each_node(&[], &[Cluster::cut, Cluster::kill], Cluster::restart)
}

/// The node is back before anyone has missed it, but has forgotten everything.
#[test]
fn flows_survive_a_restart_with_no_warning() -> Result<()> {
    strike_each_node(&[], &[], Cluster::restart)
}

#[test]
fn flows_survive_kills_with_several_workers_on_each_node() -> Result<()> {
    strike_each_node(&["node.workers=3"], &[Cluster::kill], Cluster::restart)
}

fn strike_each_node(settings: &[&str], faults: &[Step], repair: Step) -> Result<()> {
    strike_each_node_of(&TestLab::up(3, settings)?, faults, repair)
}

pub fn strike_each_node_of(lab: &TestLab, faults: &[Step], repair: Step) -> Result<()> {
    let cluster = lab.cluster();
    let traffic = start_load(lab)?;
    // etcd's leader goes first. Otherwise it could move from node to node and never be struck.
    let leader = cluster.wait_for_etcd_leader()?;
    for node in (0..3).map(|turn| (leader + turn) % 3) {
        for fault in faults {
            fault(cluster, node)?;
            cluster.wait_until_protected_without(node)?;
            expect_service(&traffic).with_context(|| format!("with node {node} out"))?;
        }
        repair(cluster, node)?;
        lab.wait_until_settled().with_context(|| format!("with node {node} back"))?;
        expect_service(&traffic).with_context(|| format!("with node {node} back"))?;
    }
    expect_promises_kept(lab, traffic)
}
