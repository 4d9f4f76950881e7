//! A node tells the others of every shard of which it has no table, however many there are.

use keel_cluster::Registration;
use keel_state::testing::{first_entry, next_entry};
use keel_state::{Entry, Epoch, Report, ShardId, Standing};

use crate::cluster::{Cluster, registration};

/// Node 3 owned every shard and has ended, and node 1 was still filling. Node 2 has a kept copy of the first half.
#[test]
fn shards_that_wait_for_a_node_do_not_keep_lost_ones_closed() {
    const WAITING: usize = 70;
    let mut cluster = Cluster::new(3, 2, 2 * WAITING);
    cluster.broken = vec![[0, 2], [1, 2]];
    cluster.run(500);
    cluster.register(&Registration { gone: true, ..registration(3) });
    for shard in (0..2 * WAITING as u16).map(ShardId) {
        let before = if shard.index() < WAITING { [3, 2] } else { [3, 1] };
        let entry = next_entry(&Entry { epoch: Epoch(100), ..first_entry(&before) }, &[3, 1]);
        for node in &mut cluster.nodes[..2] {
            node.handle_entry(cluster.now, shard, &entry);
            while node.poll_action().is_some() {}
        }
        let report = Report { shard, epoch: entry.epoch, standing: Standing::LogOnly };
        cluster.nodes[1].handle_report(cluster.now, report);
        cluster.map[shard.index()] = Some(entry);
    }
    cluster.run(2000);
    let losses: Vec<_> = cluster.map.iter().flatten().map(|entry| entry.losses).collect();
    assert_eq!(losses, [[0; WAITING], [1; WAITING]].concat());
}

#[test]
fn a_backup_that_gives_up_its_table_gets_a_new_epoch_to_be_filled_in_and_is_not_evicted() {
    let mut cluster = Cluster::new(3, 2, 6);
    let (shard, before) = (ShardId(0), cluster.map.clone());
    let old = before[0].clone().unwrap();
    let report = Report { shard, epoch: old.epoch, standing: Standing::LogOnly };
    cluster.nodes[old.backups[0].node.index()].handle_report(cluster.now, report);
    cluster.run(50);
    let new = cluster.map[0].clone().unwrap();
    assert!(new.epoch > old.epoch && new.holders().eq(old.holders()), "{new:?}");
    cluster.run(2000);
    assert_eq!((cluster.map[0].as_ref(), &cluster.map[1..]), (Some(&new), &before[1..]));
    assert!(cluster.failovers.is_empty());
}
