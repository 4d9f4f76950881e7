//! Faults that random seeds took thousands of runs to hit on, made on purpose.

mod hard_to_see;
mod slow;

use keel_state::{Entry, Member};
use rayon::prelude::*;

use super::*;
use crate::play;

const DEAD: PathFault = PathFault { from: None, to: None, port: Port::Workers, above: 0, loss: 1.0 };

/// Plays the scenario on a settled cluster with each seed, which varies the workers, the timers and the latency.
fn check(nodes: usize, seeds: u64, scenario: fn(&mut World) -> Verdict) {
    (0..seeds).into_par_iter().for_each(|seed| {
        let mut world = World::for_bad_path(seed, Overrides { nodes: Some(nodes), ..Overrides::default() });
        world.network.calm_down();
        (0..nodes).for_each(|node| world.start(node));
        world.schedule(SECOND / 2, Event::Traffic);
        world.run_for(3 * SECOND / 2).unwrap();
        play(world, scenario).unwrap_or_else(|violation| panic!("with seed {seed}, {violation}"));
    });
}

fn between(from: usize, to: usize, loss: f64) -> PathFault {
    PathFault { from: Some(from), to: Some(to), loss, ..DEAD }
}

impl World {
    fn suffer(&mut self, faults: &[PathFault], lasts: Nanos) -> Verdict {
        self.network.path_faults.extend(faults);
        self.run_for(lasts)?;
        self.network.path_faults.clear();
        Ok(())
    }

    fn expect_map_kept(&mut self, during: impl FnOnce(&mut Self) -> Verdict) -> Verdict {
        let before = self.etcd.contents.entries.clone();
        during(self)?;
        match before == self.etcd.contents.entries {
            true => Ok(()),
            false => broken(Promise::Recovery, "a node was evicted without need".to_owned()),
        }
    }

    fn expect_only_sender_evicted(&mut self, port: Port) -> Verdict {
        let before = self.etcd.contents.entries.clone();
        let is_lost = |old: Member, new: &Entry| old.node != NodeId(0) && !new.is_holder(old);
        self.network.path_faults.push(PathFault { from: Some(0), port, loss: 0.15, ..DEAD });
        for _ in 0..200 {
            self.run_for(10 * MILLISECOND)?;
            let mut entries = before.iter().flatten().zip(self.etcd.contents.entries.iter().flatten());
            if entries.any(|(old, new)| old.holders().any(|holder| is_lost(holder, new))) {
                return broken(Promise::Recovery, "a healthy node was evicted".to_owned());
            }
        }
        Ok(())
    }

    fn expect_worked_round(&mut self, faults: &[PathFault]) -> Verdict {
        self.network.path_faults.extend(faults);
        self.run_for(WORKED_ROUND_WITHIN)?;
        self.network.senders_on_bad_paths.clear();
        self.expect_bad_paths_unused(SECOND, None)
    }
}

#[test]
fn no_node_is_given_up_for_a_fault_that_has_ended() {
    check(5, 24, |world| {
        let lasts = world.random.random_range(60..180) * MILLISECOND;
        world.suffer(&[PathFault { from: Some(2), above: 1400, ..DEAD }], lasts)?;
        // Time for the last lost ping to be missed, and for the control thread to hear of it.
        world.run_for(10 * MILLISECOND)?;
        match world.is_whole() {
            true => world.expect_map_kept(|world| world.run_for(SECOND)),
            false => Ok(()),
        }
    });
}

#[test]
fn even_loss_on_every_path_evicts_nobody() {
    check(12, 4, |world| {
        world.expect_map_kept(|world| {
            world.suffer(&[PathFault { loss: 0.3, ..DEAD }], 2 * SECOND)?;
            world.run_for(SECOND)
        })
    });
}

#[test]
fn a_dead_node_is_given_up_although_the_other_paths_are_held_down() {
    check(3, 8, |world| {
        world.suffer(&[between(0, 1, 0.2), between(1, 0, 0.2)], SECOND)?;
        world.expect_worked_round(&[PathFault { from: Some(2), ..DEAD }])
    });
}

#[test]
fn a_detour_that_is_held_down_but_works_is_better_than_a_failover() {
    check(3, 8, |world| {
        world.expect_map_kept(|world| {
            let (loss, lasts) =
                if world.random.random() { (0.15, 3 * SECOND / 2) } else { (1.0, 120 * MILLISECOND) };
            world.suffer(&[between(2, 0, loss)], lasts)?;
            world.expect_worked_round(&[between(2, 1, 1.0)])?;
            world.run_for(SECOND)
        })
    });
}

#[test]
fn a_dead_port_is_worked_round_as_soon_among_24_nodes() {
    check(24, 4, |world| {
        world.expect_worked_round(&[PathFault { to: Some(9), port: Port::Worker(0), ..DEAD }])
    });
}

#[test]
fn a_stalled_worker_does_not_fail_the_ping_test() {
    check(4, 8, |world| {
        world.expect_map_kept(|world| {
            // This is too short for a ping test, but leaves node 1 a suspect for seconds.
            world.suffer(&[PathFault { to: Some(1), ..DEAD }], 100 * MILLISECOND)?;
            world.run_for(300 * MILLISECOND)?;
            for _ in 0..12 {
                let process = world.nodes[1].process.as_mut().expect("it has started");
                process.workers[0].thread.paused = world.now..world.now + 180 * MILLISECOND;
                world.timeline.note_delay(180 * MILLISECOND);
                world.run_for(230 * MILLISECOND)?;
            }
            Ok(())
        })
    });
}

/// Its peers reject node 0 one after another, and its number would win it a quarrel with any one of them.
#[test]
fn a_node_that_one_peer_has_rejected_does_not_evict_that_peer() {
    check(4, 8, |world| world.expect_only_sender_evicted(Port::Workers));
}

/// Node 0 still reaches the second worker of a peer that has two, so that peer looks better than one that has not.
#[test]
fn a_node_that_loses_on_one_port_of_every_peer_evicts_none_of_them() {
    check(6, 16, |world| world.expect_only_sender_evicted(Port::Worker(0)));
}

/// No one relay joins node 0 to node 1, but a handed-off packet can go by way of nodes 3 and 2.
#[test]
fn hand_offs_take_two_relays_if_one_is_not_enough() {
    check(4, 8, |world| {
        world.expect_worked_round(&[between(0, 1, 1.0), between(0, 2, 1.0), between(3, 1, 1.0)])?;
        world.faults.until = world.now;
        world.conclude_plain()
    });
}
