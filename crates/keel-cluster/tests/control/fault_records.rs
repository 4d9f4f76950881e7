//! What the workers are told of a fault is what the network really lost: no more, and no less.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use keel_cluster::{Duty, Forwarding, Proposal, Rewrite, Routers, Settings};
use keel_state::{Cut, Entry, ShardId, Time};

use crate::cluster::Cluster;

/// The workers allow for this much.
const ERROR_MS: u64 = 300;

/// No beacon gets through, so that both sides of a partition stay in the routes.
fn cluster(nodes: usize) -> Cluster {
    let mut cluster = Cluster::new(nodes, 2, 3 * nodes).in_newest_format();
    cluster.without_beacons = Vec::from_iter(0..nodes);
    cluster.troubles.clear();
    cluster
}

fn links(one: &[usize], other: &[usize]) -> Vec<[usize; 2]> {
    one.iter()
        .flat_map(|&low| other.iter().filter(move |&&it| it != low).map(move |&high| [low, high]))
        .collect()
}

/// Parts two sides, of which the first has etcd, and returns when.
fn part(cluster: &mut Cluster, one: &[usize], other: &[usize]) -> Time {
    (cluster.broken, cluster.writers, cluster.not_watching) =
        (links(one, other), Some(one.into()), other.into());
    cluster.now
}

/// The links return so many milliseconds apart.
fn mend(cluster: &mut Cluster, apart_ms: u64) {
    while let Some([low, high]) = cluster.broken.pop() {
        cluster.broken.retain(|&link| link != [high, low]);
        cluster.run(apart_ms);
    }
    cluster.run(4000);
}

/// Each of these `nodes`, and no other, has told of this `span`, and of no part of it twice.
fn assert_told(cluster: &Cluster, nodes: &[usize], span: &Range<Time>) {
    let is_near = |one: Time, other: Time| one.as_nanos().abs_diff(other.as_nanos()) <= ERROR_MS * 1_000_000;
    for node in 0..cluster.nodes.len() {
        let told = Vec::from_iter(cluster.partitions.iter().filter(|it| it.0 == node).map(|it| &it.1));
        let is_right = match told.first().zip(told.last()) {
            Some((first, last)) => {
                nodes.contains(&node)
                    && is_near(first.start, span.start)
                    && is_near(last.end, span.end)
                    && told.windows(2).all(|pair| pair[0].end == pair[1].start)
            }
            None => !nodes.contains(&node),
        };
        assert!(is_right, "node {node} of {} told of {told:?}, for {span:?}", cluster.nodes.len());
    }
    assert!(cluster.cuts.iter().all(|(_, cuts)| !cuts.contains(&Cut::Partition)));
}

#[test]
fn a_zone_that_had_no_links_was_in_no_partition_however_they_return() {
    let_zones_return(cluster);
}

#[test]
#[should_panic = "told of"]
fn open_bug_a_returning_zone_was_in_no_partition_before_the_upgrade_is_finished() {
    let_zones_return(|nodes| {
        let mut cluster = Cluster::new(nodes, 2, 3 * nodes);
        cluster.without_beacons = Vec::from_iter(0..nodes);
        cluster
    });
}

fn let_zones_return(cluster: fn(usize) -> Cluster) {
    for (nodes, apart_ms) in [(6, 0), (6, 40), (12, 0), (12, 15), (12, 200), (20, 3)] {
        let (mut cluster, all) = (cluster(nodes), Vec::from_iter(0..nodes));
        let (others, zone) = all.split_at(nodes - nodes / 3);
        part(&mut cluster, others, zone);
        cluster.broken.splice(..0, links(zone, zone));
        zone.iter().for_each(|&node| cluster.nodes[node].set_routers(Routers::Lost));
        cluster.run(3000);
        zone.iter().for_each(|&node| cluster.nodes[node].set_routers(Routers::Up));
        mend(&mut cluster, apart_ms);
        assert_told(&cluster, &[], &(cluster.now..cluster.now));
    }
}

#[test]
fn a_partition_has_its_own_start_and_end_whoever_is_dead_and_however_its_links_return() {
    for (nodes, dead, apart_ms) in [(4, 0, 0), (6, 2, 0), (6, 2, 500), (12, 2, 20), (20, 0, 5)] {
        let (mut cluster, alive) = (cluster(nodes), Vec::from_iter(0..nodes - dead));
        for node in nodes - dead..nodes {
            cluster.dead.push(node);
            cluster.run(3000);
        }
        let (one, other) = alive.split_at(alive.len() / 2);
        let start = part(&mut cluster, one, other);
        cluster.run(2000);
        let end = cluster.now;
        mend(&mut cluster, apart_ms);
        assert_told(&cluster, &alive, &(start..end));
    }
}

#[test]
fn one_that_returns_within_a_second_is_told_of_to_its_last_end() {
    for (between_ms, apart_ms) in [(100, 0), (500, 0), (500, 20), (800, 5)] {
        let (mut cluster, all) = (cluster(5), Vec::from_iter(0..5));
        let (one, other) = all.split_at(3);
        let start = part(&mut cluster, one, other);
        cluster.run(1500);
        cluster.broken.clear();
        cluster.run(between_ms);
        part(&mut cluster, one, other);
        cluster.run(7000);
        let end = cluster.now;
        mend(&mut cluster, apart_ms);
        assert_told(&cluster, &all, &(start..end));
    }
}

#[test]
fn it_ends_when_its_far_side_leaves_the_routes_and_begins_when_that_enters_them() {
    for is_routed_first in [true, false] {
        let mut cluster = cluster(6);
        let mut times = vec![part(&mut cluster, &[0, 1, 2, 3], &[4, 5])];
        // The far side needs a shard of its own to be in the routes, as it has with every shard's packets sent to its owner.
        cluster.nodes.iter_mut().for_each(|it| it.set_steered());
        for is_routed in [is_routed_first, !is_routed_first] {
            let routers = if is_routed { Routers::Up } else { Routers::Lost };
            cluster.nodes[4..].iter_mut().for_each(|it| it.set_routers(routers));
            cluster.run(5000);
            times.push(cluster.now);
        }
        mend(&mut cluster, 0);
        cluster.partitions.retain(|it| it.0 < 4);
        let at = usize::from(!is_routed_first);
        assert_told(&cluster, &[0, 1, 2, 3], &(times[at]..times[at + 1]));
    }
}

#[test]
fn nodes_that_were_paused_were_in_none_though_their_heartbeats_waited() {
    let mut cluster = cluster(6);
    cluster.stalled = vec![3, 4, 5];
    cluster.run(3000);
    cluster.stalled = vec![5];
    cluster.run(3000);
    cluster.stalled.clear();
    cluster.run(3000);
    assert_told(&cluster, &[], &(cluster.now..cluster.now));
}

#[test]
fn a_one_way_partition_is_told_from_its_start_and_is_then_in_force() {
    let mut cluster = cluster(5);
    let start = part(&mut cluster, &[0, 1, 2], &[3, 4]);
    cluster.one_way = links(&[3, 4], &[0, 1, 2]);
    cluster.run(5000);
    let told =
        Vec::from_iter(cluster.partitions.iter().filter(|it| it.0 == 0).map(|it| it.1.start.since(start)));
    assert!(matches!(told[..], [late] if late.as_millis() <= ERROR_MS.into()), "{told:?}");
    assert!(cluster.cuts.iter().rfind(|it| it.0 == 0).unwrap().1.contains(&Cut::Partition));
}

/// Nodes 3 and 4 hear the others and are not heard. They leave the routes, and the hand-offs go on arriving.
#[test]
fn a_young_entry_in_a_one_way_partition_is_an_outage_of_its_own_shard_only() {
    let mut cluster = Cluster::new(5, 2, 40).in_newest_format();
    cluster.run(2000);
    let is_within = |it: &Entry| it.owner.node.index() == 3 && it.backups[0].node.index() == 4;
    let at = cluster.map.iter().position(|it| it.as_ref().is_some_and(is_within)).unwrap();
    let (shard, old) = (ShardId(at as u16), cluster.map[at].clone().unwrap());
    let new = Entry { epoch: old.epoch.next(), ..old.clone() };
    cluster.swap(Proposal { rewrites: vec![Rewrite { shard, old: Some(old), new }], failovers: Vec::new() });
    cluster.run(100);
    part(&mut cluster, &[0, 1, 2], &[3, 4]);
    cluster.one_way = links(&[0, 1, 2], &[3, 4]);
    cluster.run(2000);
    assert!(cluster.nodes[3].is_withdrawn() && !cluster.unrouted.contains(&3));
    assert_eq!(cluster.unfed[&3], [shard]);
}

#[test]
fn every_node_hears_of_a_fault_that_changes_no_entry_and_none_of_a_drain() {
    let sessions = |sessions| Forwarding { on_each_side: true, sessions, ..Forwarding::default() };
    type Fault<'a> = &'a dyn Fn(&mut Cluster);
    let faults: [(Fault, _); 5] = [
        (&|it| it.nodes[3].set_routers(Routers::Awaited), true),
        (&|it| it.nodes[3].set_routers(Routers::Lost), true),
        (&|it| it.nodes[3].set_forwarding(sessions(3)), true),
        (&|it| (it.unanswered, it.stalled) = (Some(0), vec![3]), true),
        (&|it| it.register(&it.registration(3).with_duty(Duty::Drain)), false),
    ];
    for (nodes, (at, (fault, is_trouble))) in
        [4, 12].into_iter().flat_map(|it| [it; 5].into_iter().zip(faults.iter().enumerate()))
    {
        let mut cluster = cluster(nodes);
        cluster.nodes[3].set_forwarding(sessions(4));
        fault(&mut cluster);
        cluster.run(if *is_trouble { 250 } else { 3000 });
        let due = (0..nodes).filter(|node| *is_trouble && !cluster.stalled.contains(node));
        assert_eq!(
            BTreeSet::from_iter(cluster.troubles.clone()),
            due.collect(),
            "fault {at} of {nodes} nodes"
        );
    }
}

#[test]
fn a_silent_node_is_trouble_long_before_a_long_failure_timeout() {
    let [heartbeat, min_timeout, max_timeout, rest] = [10, 2000, 2000, 0].map(Duration::from_millis);
    let settings = Settings { shards: 12, copies: 2, heartbeat, min_timeout, max_timeout, rest };
    let mut cluster = Cluster::with_settings(4, None, settings);
    cluster.run(10_000);
    cluster.troubles.clear();
    cluster.dead.push(3);
    cluster.run(280);
    assert_eq!(BTreeSet::from_iter(cluster.troubles), [0, 1, 2].into());
}

/// A router sends it packets as soon as their own session is up, which can be a second before that of the other side.
#[test]
fn so_is_one_that_has_no_replica_and_still_awaits_some_of_its_routers() {
    for nodes in [3, 12] {
        let mut cluster = cluster(nodes);
        cluster.add_node();
        cluster.nodes[nodes].set_routers(Routers::Awaited);
        cluster.run(200);
        assert_eq!(cluster.troubles, [0; 0]);
        cluster.dead.push(nodes);
        cluster.run(280);
        assert_eq!(BTreeSet::from_iter(cluster.troubles), (0..nodes).collect());
    }
}
