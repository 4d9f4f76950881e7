//! Many nodes fail at once, as a zone of a large cluster does.

use keel_cluster::Registration;
use keel_state::testing::{first_entry, member};
use keel_state::{Entry, Epoch, ShardId};

use crate::cluster::{Cluster, registration};

#[test]
fn an_owner_replaces_a_different_backup_in_each_of_its_shards() {
    let mut cluster = Cluster::new(2, 2, 48);
    for (shard, backup) in (0..48).map(ShardId).zip(2..) {
        let entry = Entry { epoch: Epoch(100), ..first_entry(&[0, backup]) };
        cluster.register(&Registration { gone: true, ..registration(backup) });
        cluster.nodes.iter_mut().for_each(|node| node.handle_entry(cluster.now, shard, &entry));
        cluster.map[shard.index()] = Some(entry);
    }
    cluster.run(100);
    assert!(cluster.map.iter().flatten().all(|entry| entry.is_holder(member(1))));
}

#[test]
fn a_failover_finds_a_backup_that_the_placement_does_not_know_yet() {
    let mut cluster = Cluster::new(2, 2, 4);
    cluster.placement_is_slow = true;
    cluster.add_node();
    cluster.run(2000);
    cluster.register(&Registration { gone: true, ..registration(1) });
    cluster.run(100);
    assert!(
        cluster.map.iter().flatten().all(|entry| entry.owner == member(0) && entry.backups == [member(2)])
    );
}

/// Nodes that are not partners miss each other later. A failover must not name a backup that died with the rest.
#[test]
fn a_dead_zone_of_a_large_cluster_is_replaced_in_one_failover() {
    for zones in [2, 6] {
        let mut cluster = Cluster::with_timeout(48, 2, 96, Some(zones), 150);
        cluster.dead = (0..48).step_by(zones).collect();
        let took = (1..1000).find(|_| {
            cluster.run(1);
            let mut holders = cluster.map.iter().flatten().flat_map(Entry::holders);
            holders.all(|holder| !cluster.dead.contains(&holder.node.index()))
        });
        assert!(took.is_some_and(|took| took <= 180), "{took:?} ms with {zones} zones");
    }
}

/// A node whose main thread has hung still forwards. If many resigned, a fault that they share would stop all traffic.
#[test]
fn a_node_can_be_spared_only_while_most_of_its_peers_could_replace_it() {
    let mut cluster = Cluster::new(6, 2, 12);
    cluster.nodes[1].set_reaches_store(false);
    cluster.dead.push(2);
    cluster.run(200);
    assert!(cluster.nodes[0].can_be_spared(cluster.now));
    cluster.nodes[3].set_reaches_store(false);
    cluster.run(20);
    assert!(!cluster.nodes[0].can_be_spared(cluster.now));

    let pair = Cluster::new(2, 2, 4);
    assert!(!pair.nodes[0].can_be_spared(pair.now));
}

/// As when its main thread has hung, and it has not yet had itself replaced. Only a shard's holders rewrite its entry.
#[test]
fn a_node_that_cannot_write_has_others_write_its_failovers() {
    let mut cluster = Cluster::new(4, 2, 24);
    (cluster.writers, cluster.dead) = (Some(vec![2, 3]), vec![1]);
    cluster.nodes[0].set_reaches_store(false);
    cluster.run(1000);
    assert!(
        cluster.map.iter().flatten().all(|entry| !entry.is_holder(member(1))),
        "some still name the dead"
    );
}

/// The failovers that replace a hung node are just what makes a busy peer's writes late.
#[test]
fn a_node_whose_writes_are_late_has_help_and_does_not_call_a_hung_peer_back() {
    let mut cluster = Cluster::new(3, 2, 24);
    cluster.nodes[0].set_writes_late(true);
    cluster.run(50);
    assert!(cluster.nodes[2].can_be_spared(cluster.now));
    (cluster.writers, cluster.dead) = (Some(vec![1]), vec![2]);
    cluster.run(200);
    let mut entries = cluster.map.iter().flatten();
    assert!(entries.all(|entry| !entry.is_holder(member(2))), "some still name the dead");
}

/// It has had itself replaced, or is about to, and the node that would lead in its place dies.
#[test]
fn a_node_that_may_have_the_last_complete_copy_cannot_be_spared() {
    for was_replaced in [false, true] {
        let mut cluster = Cluster::new(6, 2, 1);
        let holders: Vec<_> = cluster.map[0].iter().flat_map(Entry::holders).collect();
        let [hung, partner] = [0, 1].map(|at| holders[at].node.index());
        cluster.slow_to_fill = (0..6).filter(|node| ![hung, partner].contains(node)).collect();
        if was_replaced {
            cluster.stalled = vec![hung];
            cluster.run(100);
            cluster.stalled.clear();
            cluster.run(20);
        }
        assert!(cluster.nodes[hung].can_be_spared(cluster.now));
        (cluster.dead, cluster.unanswered) = (vec![partner], Some(0));
        cluster.run(200);
        assert!(!cluster.nodes[hung].can_be_spared(cluster.now), "replaced: {was_replaced}");
    }
}

/// The node itself hears nothing from etcd either.
#[test]
fn a_node_that_is_cut_off_from_etcd_replaces_its_partner_in_time() {
    for (nodes, shards) in [(3, 512), (24, 96)] {
        let mut cluster = Cluster::new(nodes, 2, shards);
        (cluster.writers, cluster.not_watching) = (Some((1..nodes).collect()), vec![0]);
        cluster.nodes[0].set_reaches_store(false);
        let shared = cluster.map.iter().flatten().find(|entry| entry.owner == member(0)).unwrap();
        let dead = shared.backups[0];
        cluster.dead = vec![dead.node.index()];
        cluster.run(if nodes == 3 { 1000 } else { 150 });
        let mut known = cluster.nodes[0].map().iter().filter_map(|(_, entry)| entry);
        assert!(known.all(|entry| !entry.is_holder(dead)), "of {nodes} nodes");
    }
}
