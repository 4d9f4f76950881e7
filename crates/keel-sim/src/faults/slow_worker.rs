//! A worker that is slow keeps its node's shards unless most nodes do better, and one that has hung loses them.

use keel_cluster::Readiness;
use rand::prelude::*;
use rayon::prelude::*;

use crate::world::{Event, World};
use crate::{MILLISECOND, Nanos, Overrides, Promise, SECOND, Verdict, broken, play};

/// Plays the scenario on a settled cluster with each seed, and then requires it to recover with every flow.
fn check(scenario: impl Fn(&mut World) -> Verdict + Sync) {
    (0..24).into_par_iter().for_each(|seed| {
        let mut world = World::for_bad_path(seed, Overrides { nodes: Some(4), ..Overrides::default() });
        world.network.calm_down();
        (0..4).for_each(|node| world.start(node));
        world.schedule(SECOND / 2, Event::Traffic);
        world.run_for(3 * SECOND / 2).unwrap();
        play(world, &scenario).unwrap_or_else(|violation| panic!("with seed {seed}, {violation}"));
    });
}

impl World {
    /// Sets what each half of a round takes on every worker of these nodes.
    fn set_slow(&mut self, nodes: usize, slow: Option<Nanos>) {
        let processes = self.nodes.iter_mut().take(nodes).flat_map(|node| &mut node.process);
        processes.flat_map(|process| &mut process.workers).for_each(|worker| worker.slow = slow);
        self.timeline.note_delay(2 * slow.unwrap_or(0));
    }

    fn nodes_called_slow(&self) -> usize {
        self.nodes
            .iter()
            .flat_map(|node| &node.process)
            .filter(|it| it.watchdog.slow_round().is_some())
            .count()
    }

    fn end_and_recover(&mut self) -> Verdict {
        self.faults.until = self.now;
        self.run_for(SECOND)?;
        self.recover()
    }
}

#[test]
fn slow_workers_are_reported_and_replaced_only_if_most_nodes_do_better() {
    check(|world| {
        let (before, nodes) = (world.etcd.contents.entries.clone(), world.random.random_range(1..=4));
        // A round takes longer than a hung worker is given, and sometimes each half takes longer than the hold.
        let takes = world.random.random_range(150..240) * MILLISECOND;
        world.set_slow(nodes, Some(takes));
        world.run_for(5 * SECOND)?;
        assert_eq!(world.nodes_called_slow(), nodes);
        let is_outdone = nodes <= 2;
        let evicted =
            |world: &World| Vec::from_iter(world.etcd.failovers.iter().map(|it| it.member.node.index()));
        assert_eq!(!evicted(world).is_empty(), is_outdone, "with {nodes} slow, at {takes} ns");
        world.set_slow(nodes, None);
        world.faults.until = world.now + SECOND;
        world.run_for(11 * SECOND)?;
        assert_eq!(world.nodes_called_slow(), 0);
        if !is_outdone && before != world.etcd.contents.entries
            || evicted(world).iter().any(|&node| node >= nodes)
        {
            return broken(Promise::Recovery, format!("a node was evicted with {nodes} slow, at {takes} ns"));
        }
        world.end_and_recover()
    });
}

#[test]
fn a_node_with_a_hung_worker_is_given_up_in_250_ms_and_a_heartbeat() {
    hang_and_expect_to_be_given_up(265 * MILLISECOND);
}

/// That is too soon for the others to time out, so the node must tell them.
#[test]
fn a_node_with_a_blocked_worker_is_given_up_in_200_ms_and_a_heartbeat() {
    hang_and_expect_to_be_given_up(215 * MILLISECOND);
}

fn hang_and_expect_to_be_given_up(within: Nanos) {
    check(|world| {
        let process = world.nodes[0].process.as_mut().expect("it has started");
        process.workers[0].thread.paused = world.now..world.now + SECOND;
        let (hung, before) = (process.member, world.etcd.contents.entries.clone());
        world.timeline.note_delay(SECOND);
        world.run_for(within)?;
        let mut others = world.nodes[1..].iter().flat_map(|node| &node.process);
        if others.any(|other| other.control.health(hung.node).is_some_and(|it| it.in_contact())) {
            return broken(Promise::Recovery, "the node is still taken to be alive".to_owned());
        }
        world.run_for(SECOND / 2)?;
        assert_ne!(before, world.etcd.contents.entries);
        assert!(world.etcd.contents.entries.iter().flatten().all(|entry| !entry.is_holder(hung)));
        world.end_and_recover()
    });
}

#[test]
fn a_hung_worker_is_noticed_without_waiting_for_a_heartbeat_and_replaced_within_300_ms() {
    hang_and_expect_replacement_within_300_ms(false);
}

/// Such a worker is given the longest.
#[test]
fn a_hung_worker_that_seems_to_wait_for_a_cpu_is_replaced_within_300_ms() {
    hang_and_expect_replacement_within_300_ms(true);
}

fn hang_and_expect_replacement_within_300_ms(is_runnable: bool) {
    check(|world| {
        world.network.make_punctual(MILLISECOND / 10);
        let delay = world.random.random_range(0..10 * MILLISECOND);
        world.run_for(delay)?;
        let process = world.nodes[0].process.as_mut().expect("it has started");
        process.workers[0].thread.paused = world.now..world.now + SECOND;
        let hung = process.member;
        process.workers[0].slow = is_runnable.then_some(MILLISECOND);
        world.timeline.note_delay(SECOND);
        world.run_for(251 * MILLISECOND)?;
        assert_eq!(world.process(hung).map(|it| it.control.readiness()), Some(Readiness::Withdrawn));
        world.run_for(49 * MILLISECOND)?;
        for other in world.nodes[1..].iter().flat_map(|node| &node.process) {
            let mut entries = other.control.map().iter().flat_map(|(_, entry)| entry);
            assert!(entries.all(|entry| !entry.is_holder(hung)), "{:?} has yet to replace it", other.member);
        }
        world.set_slow(1, None);
        world.run_for(SECOND / 2)?;
        world.end_and_recover()
    });
}

/// A real takeover takes longer than this one, so the promise needs the margin.
#[test]
fn a_node_with_a_blocked_worker_is_replaced_with_50_ms_to_spare() {
    check(|world| {
        world.network.make_punctual(MILLISECOND / 10);
        let delay = world.random.random_range(0..10 * MILLISECOND);
        world.run_for(delay)?;
        let process = world.nodes[0].process.as_mut().expect("it has started");
        process.workers[0].thread.paused = world.now..world.now + SECOND;
        let hung = process.member;
        world.timeline.note_delay(SECOND);
        world.run_for(201 * MILLISECOND)?;
        assert_eq!(world.process(hung).map(|it| it.control.readiness()), Some(Readiness::Withdrawn));
        world.run_for(49 * MILLISECOND)?;
        for other in world.nodes[1..].iter().flat_map(|node| &node.process) {
            let mut entries = other.control.map().iter().flat_map(|(_, entry)| entry);
            assert!(entries.all(|entry| !entry.is_holder(hung)), "{:?} has yet to replace it", other.member);
        }
        world.run_for(SECOND / 2)?;
        world.end_and_recover()
    });
}
