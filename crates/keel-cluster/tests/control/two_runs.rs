//! An entry that has one run of a node as a backup and an earlier one as a kept copy, as a damaged etcd may hold it.

use keel_cluster::Registration;
use keel_state::testing::member;
use keel_state::{Entry, Epoch, Member, PastEpoch, ShardId};

use crate::cluster::{Cluster, registration};

/// The entry before and after its owner has ended. Only node 1, which has a kept copy, can write.
fn lose_owner(backups: Vec<Member>) -> (Entry, Entry) {
    let mut cluster = Cluster::new(4, 2, 1);
    let old = cluster.map[0].clone().unwrap();
    let past = vec![PastEpoch { epoch: old.epoch.next(), holders: vec![member(0), member(1)] }];
    let entry = Entry { epoch: Epoch(old.epoch.0 + 2), owner: member(0), backups, past, ..old };
    (cluster.writers, cluster.dead) = (Some(vec![1]), vec![0]);
    cluster.nodes.iter_mut().for_each(|node| node.handle_entry(cluster.now, ShardId(0), &entry));
    cluster.map[0] = Some(entry.clone());
    cluster.register(&Registration { gone: true, ..registration(0) });
    cluster.run(1000);
    (entry, cluster.map[0].clone().unwrap())
}

#[test]
fn a_kept_copy_does_not_take_over_from_a_later_run_of_its_own_node() {
    let (before, after) = lose_owner(vec![Member { incarnation: 2, ..member(1) }, member(2)]);
    assert_eq!(after, before);
}

#[test]
fn a_kept_copy_takes_over_from_an_earlier_run_of_its_own_node() {
    let (_, after) = lose_owner(vec![Member { incarnation: 0, ..member(1) }, member(2)]);
    assert_eq!(after.owner, member(1));
}
