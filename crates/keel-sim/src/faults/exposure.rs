//! A fault that costs no memory must not leave the next crashes more to destroy than they had before.

use rayon::prelude::*;

use crate::setup::Traffic;
use crate::world::{Event, World};
use crate::{MILLISECOND, Overrides, SECOND, Situation, Verdict, play};

/// Plays the scenario on a settled cluster with each seed. No loss of flows is excused.
fn check(nodes: usize, copies: usize, zones: Option<usize>, scenario: fn(&mut World) -> Verdict) {
    (0..24).into_par_iter().for_each(|seed| {
        let overrides = Overrides { nodes: Some(nodes), copies: Some(copies), shards: None };
        let mut world = World::new(seed, overrides, Traffic::Plain);
        (world.setup.zones, world.setup.chaos) = (zones, false);
        (world.faults.until, world.faults.ambushes) = (60 * SECOND, false);
        world.network.calm_down();
        (0..nodes).for_each(|node| world.start(node));
        world.schedule(SECOND / 2, Event::Traffic);
        world.run_for(3 * SECOND / 2).unwrap();
        play(world, scenario).unwrap_or_else(|violation| panic!("with seed {seed}, {violation}"));
    });
}

impl World {
    /// Each stall doubles the node's probation.
    fn stall_thrice(&mut self, node: usize) -> Verdict {
        for _ in 0..3 {
            self.wait_until_whole()?;
            self.pause_for(node, Situation::Pause, 300 * MILLISECOND);
            self.run_for(500 * MILLISECOND)?;
        }
        self.run_for(SECOND)
    }

    fn crash_and_recover(&mut self, nodes: &[usize]) -> Verdict {
        nodes.iter().for_each(|&node| self.crash(node));
        self.faults.until = self.now;
        self.recover()
    }
}

#[test]
fn two_crashes_after_a_stall_leave_the_third_copy() {
    check(3, 3, None, |world| {
        world.stall_thrice(2)?;
        world.crash_and_recover(&[0, 1])
    });
}

#[test]
fn a_zone_that_has_stalled_outlives_the_other() {
    check(3, 2, Some(2), |world| {
        world.stall_thrice(1)?;
        world.crash_and_recover(&[0, 2])
    });
}

#[test]
fn a_zone_without_routers_outlives_the_other() {
    for (nodes, copies) in [(4, 2), (6, 3)] {
        check(nodes, copies, Some(2), |world| {
            let [even, odd] = [0, 1].map(|zone| Vec::from_iter((zone..world.nodes.len()).step_by(2)));
            world.take_routers(odd, 6 * SECOND);
            world.run_for(5 * SECOND)?;
            world.crash_and_recover(&even)
        });
    }
}

/// The third node has been back for a second and has caught up, but only the map could say that packets wait for it.
#[test]
#[should_panic = "lost"]
fn open_bug_a_third_node_that_returns_while_etcd_is_down_saves_no_flow() {
    check(3, 3, None, |world| {
        world.wait_until_whole()?;
        world.pause_for(2, Situation::Pause, 600 * MILLISECOND);
        world.run_for(500 * MILLISECOND)?;
        world.etcd.down += 1;
        world.run_for(1100 * MILLISECOND)?;
        [0, 1].into_iter().for_each(|node| world.crash(node));
        world.etcd.down -= 1;
        world.crash_and_recover(&[])
    });
}
