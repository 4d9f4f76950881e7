//! Many nodes fail at once, as a zone of a large cluster does.

use keel_cluster::Registration;
use keel_state::ShardId;
use keel_state::testing::{entry, member};

use crate::cluster::{Cluster, registration};

#[test]
fn an_owner_replaces_a_different_backup_in_each_of_its_shards() {
    let mut cluster = Cluster::new(2, 2, 48);
    for (shard, backup) in (0..48).map(ShardId).zip(2..) {
        let entry = entry(100, &[(0, 1), (backup, 1)]);
        cluster.register(&Registration { gone: true, ..registration(backup) });
        cluster.nodes.iter_mut().for_each(|node| node.handle_entry(cluster.now, shard, &entry));
        cluster.map[shard.index()] = Some(entry);
    }
    cluster.run(100);
    assert!(cluster.map.iter().flatten().all(|entry| entry.holder(member(1)).is_some()));
}
