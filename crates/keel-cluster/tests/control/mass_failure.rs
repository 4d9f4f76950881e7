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
