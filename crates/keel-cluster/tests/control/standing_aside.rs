//! A node that is slow or flaps has itself replaced, but only while others do better.

use std::time::Duration;

use keel_cluster::{Delivery, Duty, PathReport, Readiness, Unfit};
use keel_state::Entry;
use keel_state::testing::member;

use crate::cluster::Cluster;

/// The packets that a worker is offered in a millisecond, and those that it can handle with its share of a CPU.
#[derive(Clone, Copy)]
struct Load {
    offered: u64,
    capacity: u64,
    cpu: f64,
}

const WELL: Load = Load { offered: 500, capacity: 1000, cpu: 1.0 };
const SLOW: Load = Load { offered: 500, capacity: 200, cpu: 0.2 };

struct Loaded {
    cluster: Cluster,
    loads: Vec<Load>,
    deliveries: Vec<Delivery>,
    /// Nodes that stop for 135 ms, and run for 2.
    starved: Vec<usize>,
    /// Nodes that stop too briefly to be late, and so lose their excess in a ring.
    stuttering: Vec<usize>,
    ms: u64,
    reported_at: Vec<u64>,
    rounds_ms: Vec<u64>,
}

impl Loaded {
    fn new(nodes: usize) -> Self {
        Self::with_copies(nodes, 2)
    }

    fn with_copies(nodes: usize, copies: usize) -> Self {
        let (loads, deliveries) = (vec![WELL; nodes], vec![Delivery::default(); nodes]);
        let cluster = Cluster::new(nodes, copies, 6 * nodes).in_newest_format();
        let mut loaded = Self {
            cluster,
            loads,
            deliveries,
            starved: Vec::new(),
            stuttering: Vec::new(),
            ms: 0,
            reported_at: vec![0; nodes],
            rounds_ms: vec![20; nodes],
        };
        loaded.run(1000);
        loaded
    }

    fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            self.ms += 1;
            self.cluster.stalled = if self.ms % 137 < 135 { self.starved.clone() } else { Vec::new() };
            for node in 0..self.loads.len() {
                let is_stalled = self.cluster.stalled.contains(&node);
                let (is_routed, Load { offered, capacity, cpu }) = (self.is_routed(node), self.loads[node]);
                let offered = if is_routed { offered } else { 0 };
                let handled = if is_stalled { 0 } else { offered.min(capacity) };
                let delivery = &mut self.deliveries[node];
                delivery.handled += handled;
                let busy = Duration::from_micros(1000 * handled / capacity);
                delivery.busy += busy;
                delivery.cpu_time += busy.mul_f64(cpu);
                if self.stuttering.contains(&node) {
                    delivery.overflowing +=
                        Duration::from_micros(1000 * (offered - handled) / offered.max(1));
                } else {
                    delivery.dropped += offered - handled;
                    delivery.is_overloaded = offered > capacity;
                }
                if !is_stalled && self.ms >= self.reported_at[node] + self.rounds_ms[node] {
                    self.reported_at[node] = self.ms;
                    let report = PathReport {
                        read_up_to: self.cluster.now,
                        delivery: *delivery,
                        hold: Duration::from_millis(200),
                        ..PathReport::default()
                    };
                    self.cluster.nodes[node].handle_path_report(self.cluster.now, &report);
                }
            }
            self.cluster.run(1);
        }
    }

    fn is_routed(&self, node: usize) -> bool {
        self.cluster.nodes[node].readiness() != Readiness::Withdrawn
    }

    fn is_out(&self, node: usize) -> bool {
        !self.is_routed(node) && self.cluster.map.iter().flatten().all(|entry| !entry.is_holder(member(node)))
    }

    /// In milliseconds.
    fn time_until(&mut self, has_happened: impl Fn(&Self) -> bool) -> u64 {
        let took = (0..40_000).find(|_| has_happened(self) || (self.run(1), false).1);
        took.expect("it never happens")
    }

    /// The node's link is down for 100 ms, and then up for 150. Returns whether it was in the routes at the end.
    fn flap(&mut self, node: usize) -> bool {
        self.cluster.broken = (0..self.loads.len()).filter(|&it| it != node).map(|it| [it, node]).collect();
        self.run(100);
        self.cluster.broken.clear();
        self.run(150);
        self.is_routed(node)
    }

    fn reasons(&self, asked: usize) -> Vec<(usize, Unfit)> {
        self.cluster.nodes[asked]
            .standing_aside(self.cluster.now)
            .map(|(node, why)| (node.index(), why))
            .collect()
    }
}

#[test]
fn a_starved_node_is_out_within_two_seconds_and_until_it_runs_again() {
    for nodes in [3, 6, 24] {
        let mut it = Loaded::new(nodes);
        // The first stall would otherwise be taken for a crash, which lifts the timeout.
        for stall in [12, 30, 60] {
            it.cluster.stalled = vec![1];
            it.cluster.run(stall);
            it.run(100);
        }
        it.run(6000);
        it.starved = vec![1];
        assert!(
            it.time_until(|it| it.is_out(1) && it.reasons(0) == [(1, Unfit::Slow)]) <= 2000,
            "of {nodes}"
        );
        assert!((0..10_000).all(|_| (it.run(1), it.is_out(1)).1), "of {nodes}");
        it.starved.clear();
        it.run(5000);
        assert!(it.is_routed(1) && it.cluster.map.iter().flatten().any(|entry| entry.owner == member(1)));
        assert_eq!(it.reasons(0), []);
    }
}

#[test]
fn a_node_that_only_load_shows_to_be_slow_stays_out_twice_as_long_each_time() {
    let mut it = Loaded::new(4);
    it.loads[2] = SLOW;
    assert!(it.time_until(|it| it.is_out(2)) <= 2000);
    let absences = [(); 3].map(|()| {
        let absence = it.time_until(|it| it.is_routed(2));
        it.time_until(|it| !it.is_routed(2));
        absence / 1000
    });
    assert_eq!(absences, [2, 4, 8]);
}

#[test]
fn a_node_whose_rings_overflow_goes_unless_all_do() {
    let mut it = Loaded::new(4);
    (it.loads, it.stuttering) = (vec![SLOW; 4], vec![0, 1, 2, 3]);
    assert!((0..5000).all(|_| (it.run(1), it.reasons(0).is_empty()).1));

    let mut it = Loaded::new(4);
    (it.loads[2], it.stuttering) = (SLOW, vec![2]);
    assert!(it.time_until(|it| it.is_out(2)) <= 2000);
}

#[test]
fn a_node_that_drops_nothing_itself_goes_if_it_acknowledges_too_late() {
    for round_ms in [320, 10_000] {
        let mut it = Loaded::new(4);
        (it.loads[2].offered, it.rounds_ms[2]) = (0, round_ms);
        assert!(it.time_until(|it| it.is_out(2)) <= 2000, "with rounds of {round_ms} ms");
        assert!((0..12_000).all(|_| (it.run(1), it.is_out(2)).1), "with rounds of {round_ms} ms");
    }
}

#[test]
fn nobody_is_replaced_while_most_are_slow_or_for_a_flood_or_a_peers_fault() {
    let flooded = Load { offered: 3000, ..WELL };
    for loads in [[SLOW; 4], [SLOW, SLOW, SLOW, WELL], [flooded, WELL, WELL, WELL]] {
        let mut it = Loaded::new(4);
        it.loads = loads.into();
        it.run(10_000);
        assert!(it.cluster.failovers.is_empty() && it.cluster.withdrew.is_empty());
    }
    // Its packets go stale while they wait for a backup.
    let mut it = Loaded::new(4);
    it.loads[0].offered = 10;
    for _ in 0..500 {
        it.deliveries[0].dropped += 5000;
        it.run(10);
    }
    assert!(it.cluster.failovers.is_empty() && it.cluster.withdrew.is_empty());
}

#[test]
fn a_node_goes_if_one_busy_process_takes_half_of_its_cpu() {
    let mut it = Loaded::new(4);
    it.loads = vec![Load { offered: 700, ..WELL }; 4];
    it.loads[2] = Load { offered: 700, capacity: 510, cpu: 0.51 };
    assert!(it.time_until(|it| it.is_out(2)) <= 2000);
}

#[test]
fn the_owner_of_a_flooded_shard_stays_however_cheap_its_peers_hand_offs_are() {
    for nodes in [3, 12] {
        let mut it = Loaded::new(nodes);
        it.loads = vec![Load { offered: 2000, capacity: 5000, ..WELL }; nodes];
        it.loads[1] = Load { offered: 6000, capacity: 400, ..WELL };
        it.run(10_000);
        assert!(it.cluster.failovers.is_empty() && it.cluster.withdrew.is_empty(), "of {nodes}");
    }
}

#[test]
fn a_node_stays_although_all_its_peers_keep_stalling_together() {
    let mut it = Loaded::new(3);
    for stall in [12, 30].into_iter().chain([60; 15]) {
        it.cluster.stalled = vec![1, 2];
        it.cluster.run(stall);
        assert!((0..940).all(|_| (it.run(1), it.reasons(0).is_empty()).1));
    }
}

#[test]
fn a_node_that_stops_is_let_go_although_the_only_place_for_its_third_copies_stands_aside() {
    for stopping in [&[0][..], &[0, 1]] {
        let mut it = Loaded::with_copies(4, 3);
        (0..24).for_each(|_| _ = it.flap(2));
        assert!(it.is_out(2));
        for &node in stopping {
            it.cluster.register(&it.cluster.registration(node).with_duty(Duty::Leave));
        }
        for _ in 0..24 {
            it.flap(2);
            let is_on_two =
                |entry: &Entry| entry.holders().filter(|&holder| holder != member(2)).count() >= 2;
            assert!(it.cluster.map.iter().flatten().all(is_on_two));
        }
        let has_left = it.cluster.map.iter().flatten().all(|entry| !entry.lists(member(0)));
        assert_eq!(has_left, stopping.len() == 1, "it goes just if two sound nodes stay");
    }
}

#[test]
fn a_survivor_that_is_busy_after_a_takeover_stays() {
    let mut it = Loaded::new(6);
    let entry = it.cluster.map[0].clone().unwrap();
    let (dead, heir) = (entry.owner.node.index(), entry.backups[0].node.index());
    (it.cluster.dead, it.loads[heir]) = (vec![dead], SLOW);
    it.run(4000);
    it.loads[heir] = WELL;
    it.run(4000);
    assert!(!it.cluster.withdrew.contains(&heir));
}

#[test]
fn two_slow_nodes_go_one_after_the_other_and_return_when_they_are_needed() {
    let mut it = Loaded::new(5);
    it.starved = vec![0, 1];
    it.time_until(|it| it.reasons(2).len() == 2 && it.is_out(0) && it.is_out(1));
    let failovers = it.cluster.failovers.len();
    it.run(5000);
    assert!(it.is_out(0) && it.is_out(1) && it.cluster.failovers.len() == failovers);
    for (dead, still_aside) in [(4, 1), (3, 0)] {
        it.cluster.dead.push(dead);
        it.run(1000);
        assert_eq!(it.reasons(2).len(), still_aside);
    }
}

#[test]
fn a_node_whose_link_flaps_stays_out_of_the_routes_and_for_longer_each_time() {
    let mut it = Loaded::new(4);
    let absences = [(); 3].map(|()| {
        assert!((0..8).any(|_| !it.flap(3)), "it is never kept out");
        for _ in 0..20 {
            it.cluster.broken = (0..3).map(|other| [other, 3]).collect();
            assert!((0..250).all(|ms| {
                it.cluster.broken.retain(|_| ms < 100);
                (it.run(1), it.is_out(3)).1
            }));
        }
        assert_eq!(it.reasons(0), [(3, Unfit::Flapping)]);
        (it.time_until(|it| it.is_routed(3)) + 150).div_ceil(100) / 10
    });
    assert_eq!(absences, [2, 4, 8]);
}

#[test]
fn a_node_that_flaps_is_still_a_backup_at_once_if_no_other_can_be() {
    let mut it = Loaded::new(3);
    assert!((0..8).any(|_| !it.flap(2)));
    it.cluster.dead = vec![1];
    // The flaps have lifted the timeout to its ceiling.
    it.run(180);
    assert!(it.cluster.map.iter().flatten().all(|entry| entry.is_holder(member(2))));
}

#[test]
fn all_return_to_the_routes_each_time_that_the_whole_network_flaps() {
    let mut it = Loaded::new(4);
    for _ in 0..20 {
        it.cluster.broken = (0..4).flat_map(|one| (0..one).map(move |other| [other, one])).collect();
        it.run(200);
        it.cluster.broken.clear();
        it.run(200);
        assert!((0..4).all(|node| it.is_routed(node)));
    }
}
