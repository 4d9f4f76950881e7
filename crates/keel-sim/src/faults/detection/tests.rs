//! What the timers promise. The simulator's clock is exact, so these can hold them to times.

use rayon::prelude::*;

use super::*;

const FLOOR: Duration = Duration::from_millis(25);
const CEILING: Duration = Duration::from_millis(150);
const QUIET: Trial =
    Trial { seed: 0, nodes: 4, noisy: false, timeout: [FLOOR, CEILING], seconds: 2, faults: 3 };

/// Plays the scenario with each seed on a quiet cluster at rest: small ones, and one in which peers take turns.
fn check(scenario: fn(&mut World) -> Verdict) {
    (0..8).into_par_iter().for_each(|seed| check_one(seed, if seed == 0 { 12 } else { 4 }, scenario));
}

fn check_one(seed: u64, nodes: usize, scenario: fn(&mut World) -> Verdict) {
    let mut world = World::for_detection(Trial { seed, nodes, ..QUIET });
    (0..nodes).for_each(|node| world.start(node));
    world.run_for(2 * SECOND).unwrap();
    crate::play(world, scenario).unwrap_or_else(|violation| panic!("with seed {seed}, {violation}"));
}

impl World {
    /// Stalls one node after another, each for twice as long as the last.
    fn stall_ever_longer(&mut self) -> Verdict {
        for (node, millis) in
            [(0, 14), (1, 14), (2, 14), (3, 14)].repeat(8).into_iter().chain([(0, 30), (1, 55), (2, 110)])
        {
            self.stall_machine(node, millis * MILLISECOND);
            let gap = self.random.random_range(200 * MILLISECOND..300 * MILLISECOND);
            self.run_for(gap)?;
        }
        Ok(())
    }

    fn expect_timeouts(&self, timeout: Duration) {
        (0..self.nodes.len()).for_each(|node| assert_eq!(self.timeout_of(node), timeout, "on node {node}"));
    }
}

/// Each fault but the first comes after others, whose long silences must not have been taken for lateness.
#[test]
fn a_quiet_cluster_acts_on_every_failure_within_50_ms() {
    (0..8).into_par_iter().for_each(|seed| {
        let found = detection(Trial { seed, ..QUIET }).unwrap();
        assert_eq!(found.false_failovers, 0);
        // A write to etcd may go unanswered, but it still lands.
        for (times, limit) in [(&found.crash_ms, 30), (&found.deaf_ms, 30), (&found.cut_ms, 45)] {
            assert!(times.iter().all(|&time| time <= limit), "with seed {seed}, {found:?}");
        }
    });
}

/// It must not last until the next beat.
#[test]
fn the_wait_for_a_broken_link_ends_on_time() {
    (0..4).into_par_iter().for_each(|seed| {
        let mut world = World::for_detection(Trial { seed, ..QUIET });
        (0..4).for_each(|node| world.start(node));
        for _ in 0..3 {
            // The timeout, half as much again, and a write to etcd.
            let took = world.time_failover(Failure::Cut, false).unwrap() / MILLISECOND;
            assert!(took <= 40, "with seed {seed}, it took {took} ms");
        }
    });
}

/// While shards move, two nodes may cease to be partners for a few beats. The gap in their heartbeats is not lateness.
#[test]
fn a_failure_does_not_slow_the_next_in_a_cluster_whose_peers_take_turns() {
    (0..2).into_par_iter().for_each(|seed| {
        let mut world = World::for_detection(Trial { seed, nodes: 48, ..QUIET });
        (0..48).for_each(|node| world.start(node));
        world.run_for(2 * SECOND).unwrap();
        let before = world.timeout_of(0);
        for _ in 0..3 {
            world.time_failover(Failure::Crash, false).unwrap();
            let processes = world.nodes.iter().flat_map(|node| &node.process);
            let after = processes.map(|process| process.control.timers().timeout()).max().unwrap();
            assert!(after < before * 5 / 4, "with seed {seed}, it rose from {before:?} to {after:?}");
        }
    });
}

#[test]
fn the_timeout_rises_ahead_of_stalls_up_to_its_ceiling_and_falls_again() {
    check(|world| {
        world.stall_ever_longer()?;
        assert_eq!(world.etcd.failovers.len(), 0);
        world.expect_timeouts(CEILING);
        assert!(world.time_failover(Failure::Cut, false)? < 250 * MILLISECOND);
        if world.nodes.len() == 4 {
            world.run_for(80 * SECOND)?;
            world.expect_timeouts(FLOOR);
        }
        Ok(())
    });
}

#[test]
fn a_fixed_timeout_stays_where_it_is() {
    let mut world = World::for_detection(Trial { timeout: [FLOOR; 2], ..QUIET });
    (0..4).for_each(|node| world.start(node));
    world.run_for(2 * SECOND).and_then(|()| world.stall_ever_longer()).unwrap();
    world.expect_timeouts(FLOOR);
    assert!(!world.etcd.failovers.is_empty());
}

/// As when they share a host that is paused. Each wakes to find all the others silent.
#[test]
fn nodes_that_were_late_themselves_suspect_nobody() {
    check(|world| {
        world.suspicions = 0;
        for millis in [900, 300, 18, 60] {
            (0..world.nodes.len()).for_each(|node| world.stall_machine(node, millis * MILLISECOND));
            world.run_for(2 * SECOND)?;
        }
        assert_eq!(world.suspicions, 0);
        Ok(())
    });
}

/// What waited in its socket is as old as the pause, and says nothing of the network.
#[test]
fn a_long_pause_leaves_the_timeout_at_its_floor() {
    let scenario = |world: &mut World| {
        // Where peers take turns, a heartbeat may wait a beat to be read. That alone calls for up to 40 ms.
        let quiet = if world.nodes.len() > 9 { Duration::from_millis(40) } else { FLOOR };
        world.stall_machine(1, SECOND);
        for _ in 0..=200 {
            let longest = (0..world.nodes.len()).map(|node| world.timeout_of(node)).max();
            assert!(longest <= Some(quiet), "it is {longest:?}");
            world.run_for(10 * MILLISECOND)?;
        }
        Ok(())
    };
    check(scenario);
    (8..12).into_par_iter().for_each(|seed| check_one(seed, 12, scenario));
}

#[test]
fn nodes_whose_round_trip_is_over_the_floor_stay_in_contact() {
    let mut world = World::for_detection(QUIET);
    world.network.make_punctual(18 * MILLISECOND);
    (0..4).for_each(|node| world.start(node));
    world.run_for(2 * SECOND).unwrap();
    world.suspicions = 0;
    world.run_for(2 * SECOND).unwrap();
    assert!(world.is_whole() && world.is_placed() && world.suspicions == 0);
}

#[test]
fn a_node_with_slower_timers_gets_its_shards_and_keeps_them() {
    check(|world| {
        world.end(3);
        let usual = world.setup.control;
        let [heartbeat, timeout] = [100, 400].map(Duration::from_millis);
        world.setup.control =
            keel_cluster::Settings { heartbeat, min_timeout: timeout, max_timeout: timeout, ..usual };
        world.start(3);
        world.setup.control = usual;
        world.run_for(5 * SECOND)?;
        world.suspicions = 0;
        world.run_for(2 * SECOND)?;
        assert!(world.is_whole() && world.is_placed() && world.suspicions == 0);
        assert!(world.etcd.contents.entries.iter().flatten().any(|entry| entry.owner.node.index() == 3));
        world.expect_timeouts(timeout);
        // The others go back to their own timers once it has gone.
        world.end(3);
        world.run_for(3 * SECOND)?;
        assert!(world.timeout_of(0) <= CEILING);
        Ok(())
    });
}

/// One run has only a handful of false failovers, so the ratio is of their sum over several.
#[test]
fn on_noisy_machines_adaptive_timers_fail_over_less_than_the_floor_would_and_in_time() {
    let run = |seed| {
        let trial = Trial { seed, nodes: 12, noisy: true, seconds: 60, faults: 2, ..QUIET };
        rayon::join(
            || detection(trial).unwrap(),
            || detection(Trial { timeout: [FLOOR; 2], faults: 0, ..trial }).unwrap(),
        )
    };
    let (adaptive, fixed): (Vec<_>, Vec<_>) = (0..6).into_par_iter().map(run).unzip();
    let false_failovers = |runs: &[Detection]| runs.iter().map(|it| it.false_failovers).sum::<usize>();
    assert!(2 * false_failovers(&adaptive) < false_failovers(&fixed), "{adaptive:?} {fixed:?}");
    let mut times = adaptive.iter().flat_map(|it| [&it.crash_ms, &it.deaf_ms, &it.cut_ms]).flatten();
    assert!(times.all(|&time| time < 300), "{adaptive:?}");
}
