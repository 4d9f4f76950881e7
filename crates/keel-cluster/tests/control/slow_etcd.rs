//! An etcd that is only slow is neither buried in requests nor taken to have gone back.

use std::time::Duration;

use keel_cluster::Duty;
use keel_state::{Cause, Entry, Member, ShardId};

use crate::cluster::{Cluster, registration};

/// How many proposals etcd leaves unanswered in each of these spans, which are in milliseconds and follow each other.
fn proposals<const N: usize>(cluster: &mut Cluster, spans: [u64; N]) -> [usize; N] {
    spans.map(|millis| {
        cluster.unanswered = Some(0);
        cluster.run(millis);
        cluster.unanswered.take().unwrap()
    })
}

/// Its pairs put it second, so that the others can still write.
fn cut_off(cluster: &mut Cluster, member: Member) {
    let lost = member.node.index();
    cluster.broken.extend((0..cluster.nodes.len()).filter(|&node| node != lost).map(|node| [node, lost]));
}

#[test]
fn a_planned_move_is_asked_for_less_and_less_often_and_is_made_once_etcd_answers() {
    let mut cluster = Cluster::new(3, 2, 1);
    let owner = cluster.map[0].as_ref().unwrap().owner;
    cluster.register(&registration(owner.node.index()).with_duty(Duty::Drain));
    assert_eq!(proposals(&mut cluster, [1000, 2000]), [7, 4]);
    cluster.run(600);
    assert!(!cluster.map[0].as_ref().unwrap().is_holder(owner));
}

#[test]
fn a_takeover_is_asked_for_at_full_pace_for_as_long_as_an_election_may_take() {
    let mut cluster = Cluster::new(3, 2, 1);
    let owner = cluster.map[0].as_ref().unwrap().owner;
    cut_off(&mut cluster, owner);
    let [_, tries] = proposals(&mut cluster, [500, 500]);
    assert!(tries >= 25, "{tries}");
}

/// The caller reads its clock once in a round, and may lose its CPU between that and taking in an entry.
#[test]
fn an_entry_that_came_during_a_stall_is_not_missed_in_a_read_that_began_during_that_stall() {
    let mut cluster = Cluster::new(3, 2, 1);
    let (shard, old) = (ShardId(0), cluster.map[0].clone().unwrap());
    let new = Entry { epoch: old.epoch.next(), cause: Cause::Protected, ..old.clone() };
    let at = |millis| cluster.now + Duration::from_millis(millis);
    let (node, stored) = (&mut cluster.nodes[0], [(shard, old)]);
    // The round begins at 1 ms and stalls until 100 ms. Meanwhile etcd is read, and then written.
    node.handle_entry(at(1), shard, &new);
    node.tick(at(1), true);
    node.handle_snapshot(at(100), at(50), &stored);
    assert!(!node.store_is_behind());

    node.handle_snapshot(at(102), at(101), &stored);
    assert!(node.store_is_behind());
}

/// etcd works through every request that was given up, so a long flood would keep it from answering long afterwards.
#[test]
fn a_node_that_keeps_changing_its_mind_does_not_flood_an_etcd_that_is_silent() {
    let mut cluster = Cluster::new(4, 2, 1);
    let entry = cluster.map[0].clone().unwrap();
    cut_off(&mut cluster, entry.owner);
    // The two nodes that could be the next backup are willing in turn.
    let mut others: Vec<_> = (0..4).map(registration).filter(|it| !entry.is_holder(it.member)).collect();
    let change_mind = |turn: usize| {
        for (at, node) in others.iter_mut().enumerate() {
            *node = node.with_duty(if at == turn % 2 { Duty::Serve } else { Duty::Drain });
            cluster.register(node);
        }
        proposals(&mut cluster, [30])[0]
    };
    let in_half_a_minute: usize = (0..1000).map(change_mind).sum();
    assert!((80..=200).contains(&in_half_a_minute), "{in_half_a_minute}");

    // Once etcd has taken a few writes, a failover may again be repeated throughout an election.
    cluster.run(600);
    let next = cluster.map[0].clone().unwrap();
    assert!(!next.is_holder(entry.owner));
    cut_off(&mut cluster, next.backups[0]);
    assert!(proposals(&mut cluster, [250])[0] >= 10);
}

/// No rewrite came of the earlier trouble, so nothing was earned back.
#[test]
fn a_takeover_soon_after_a_false_alarm_in_an_outage_of_etcd_is_still_asked_for_throughout_an_election() {
    let mut cluster = Cluster::new(3, 2, 1);
    let owner = cluster.map[0].as_ref().unwrap().owner;
    cut_off(&mut cluster, owner);
    proposals(&mut cluster, [1200]);
    cluster.broken.clear();
    proposals(&mut cluster, [1000]);
    cluster.run(500);
    assert_eq!(cluster.map[0].as_ref().unwrap().owner, owner);

    cut_off(&mut cluster, owner);
    let tries = proposals(&mut cluster, [50; 6]);
    assert!(tries[3..].iter().all(|&tries| tries >= 2), "{tries:?}");
}

#[test]
fn a_takeover_after_several_false_alarms_in_an_outage_of_etcd_is_asked_for_throughout_an_election() {
    let mut cluster = Cluster::new(3, 2, 1);
    let owner = cluster.map[0].as_ref().unwrap().owner;
    for _ in 0..3 {
        cut_off(&mut cluster, owner);
        proposals(&mut cluster, [1200]);
        cluster.broken.clear();
        proposals(&mut cluster, [1000]);
    }
    cluster.run(500);

    cut_off(&mut cluster, owner);
    let tries = proposals(&mut cluster, [50; 6]);
    assert!(tries[3..].iter().all(|&tries| tries >= 2), "the takeover is not asked for: {tries:?}");
}

#[test]
fn false_alarms_do_not_flood_an_etcd_that_stays_silent() {
    let mut cluster = Cluster::new(3, 2, 1);
    let owner = cluster.map[0].as_ref().unwrap().owner;
    let false_alarm = |_| {
        cut_off(&mut cluster, owner);
        let [tries] = proposals(&mut cluster, [500]);
        cluster.broken.clear();
        tries + proposals(&mut cluster, [1500])[0]
    };
    let in_half_a_minute: usize = (0..15).map(false_alarm).sum();
    assert!((80..=200).contains(&in_half_a_minute), "{in_half_a_minute}");
}
