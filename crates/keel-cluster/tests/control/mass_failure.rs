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
