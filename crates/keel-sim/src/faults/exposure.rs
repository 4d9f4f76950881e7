//! A fault that costs no memory must not leave the next crashes more to destroy than they had before.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use keel_state::{Entry, Format, Formats};
use rayon::prelude::*;

use super::Remedy;
use crate::setup::Traffic;
use crate::world::{Event, World};
use crate::{MILLISECOND, Overrides, SECOND, Situation, Verdict, play};

/// Plays the scenario on a settled cluster with each seed. No loss of flows is excused.
fn check(nodes: usize, copies: usize, zones: Option<usize>, scenario: fn(&mut World) -> Verdict) {
    check_in(None, 24, (nodes, copies, zones), scenario);
}

/// The same with so many `seeds`, and in this `format` whatever they draw.
fn check_in(
    format: Option<Format>,
    seeds: u64,
    (nodes, copies, zones): (usize, usize, Option<usize>),
    scenario: fn(&mut World) -> Verdict,
) {
    (0..seeds).into_par_iter().for_each(|seed| {
        let overrides = Overrides { nodes: Some(nodes), copies: Some(copies), shards: None };
        let mut world = World::new(seed, overrides, Traffic::Plain);
        (world.setup.zones, world.setup.chaos) = (zones, false);
        (world.faults.until, world.faults.ambushes) = (60 * SECOND, false);
        world.format = format.unwrap_or(world.format);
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

/// The third node has been back for a second and has caught up, but the map cannot say that packets wait for it.
#[test]
fn a_third_node_that_returns_while_etcd_is_down_saves_every_flow() {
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

impl World {
    /// Node 2 stalls, and is back and enlisted while etcd is down.
    fn enlist_third_node(&mut self) -> Verdict {
        self.pause_for(2, Situation::Pause, 600 * MILLISECOND);
        self.run_for(500 * MILLISECOND)?;
        self.etcd.down += 1;
        self.run_for(1100 * MILLISECOND)
    }
}

/// The two that restart must not start the shards afresh before they have heard from it.
#[test]
fn an_enlisted_node_that_stalls_again_is_waited_for() {
    check(3, 3, None, |world| {
        world.wait_until_whole()?;
        world.enlist_third_node()?;
        world.pause_for(2, Situation::Pause, 5 * SECOND);
        world.run_for(200 * MILLISECOND)?;
        [0, 1].into_iter().for_each(|node| world.crash(node));
        world.etcd.down -= 1;
        world.crash_and_recover(&[])
    });
}

#[test]
fn shards_go_on_without_an_enlisted_node_that_has_died_once_etcd_is_back() {
    check(3, 3, None, |world| {
        world.wait_until_whole()?;
        world.enlist_third_node()?;
        world.end(2);
        world.run_for(200 * MILLISECOND)?;
        world.etcd.down -= 1;
        world.faults.until = world.now;
        (world.faults.keeps_down, world.faults.kept_down) = (true, vec![2]);
        world.forward_without_the_dead()?;
        world.recover()
    });
}

/// Either end of the cut link survives, whether it had been a holder all along or has restarted behind the cut.
#[test]
fn a_third_node_behind_a_backup_without_routers_saves_every_flow() {
    fn scenario<const FAR: usize, const RESTARTS: bool>(world: &mut World) -> Verdict {
        world.wait_until_whole()?;
        world.take_routers(vec![2], 9 * SECOND);
        world.run_for(SECOND)?;
        let links = vec![(0, 1), (1, 0)];
        world.network.cuts.extend(&links);
        world.later(8 * SECOND, Remedy::Mend(links, Vec::new()));
        if RESTARTS {
            world.end(FAR);
            world.start(FAR);
        }
        world.run_for(7 * SECOND)?;
        world.crash_and_recover(&[1 - FAR, 2])
    }
    [scenario::<0, false>, scenario::<1, false>, scenario::<1, true>]
        .into_iter()
        .for_each(|it| check(3, 3, None, it));
}

/// Neither end of the link may leave the routes, since the node between is not in them.
#[test]
fn shards_forward_while_a_backup_without_routers_relays_their_log() {
    check(3, 3, None, |world| {
        world.wait_until_whole()?;
        world.network.unrouted.push(2);
        world.run_for(SECOND)?;
        world.network.cuts.extend([(0, 1), (1, 0)]);
        world.faults.until = world.now;
        world.run_for(2 * SECOND)?;
        world.conclude_plain()
    });
}

/// Nodes 2 and 3 stall, and only node 2 returns. Some shards never had it, and every node that had their flows crashes.
fn crash_the_holders_after_a_stranger_returns(world: &mut World) -> Verdict {
    world.wait_until_whole()?;
    world.pause_for(3, Situation::Pause, 4 * SECOND);
    world.enlist_third_node()?;
    // The judges now excuse a loss, if every holder of the shard has ended.
    world.setup.chaos = true;
    [0, 1].into_iter().for_each(|node| world.crash(node));
    world.etcd.down -= 1;
    world.crash_and_recover(&[])
}

const NEWEST: Option<Format> = Some(Formats::RUNTIME.newest);

fn shards_lost(world: &World) -> usize {
    world.etcd.contents.entries.iter().flatten().filter(|it| it.losses > 0).count()
}

#[test]
fn any_node_that_returns_while_etcd_is_down_saves_every_flow() {
    check_in(NEWEST, 24, (4, 3, None), |world| {
        crash_the_holders_after_a_stranger_returns(world)?;
        assert_eq!(shards_lost(world), 0, "a shard started afresh");
        Ok(())
    });
}

/// The enlisted node stalls as etcd returns, so node 3 is named in its place. The holders end before that has been filled.
#[test]
fn it_does_so_even_if_an_entry_that_names_another_backup_lands_first() {
    static LEFT_OUT: AtomicUsize = AtomicUsize::new(0);
    check_in(NEWEST, 24, (4, 3, None), |world| {
        let left_out = |world: &World| {
            let lists = |entry: &Entry, node| entry.listed().any(|it| it.node.index() == node);
            world.etcd.contents.entries.iter().flatten().filter(|it| lists(it, 3) && !lists(it, 2)).count()
        };
        world.wait_until_whole()?;
        world.pause_for(3, Situation::Pause, 1700 * MILLISECOND);
        world.enlist_third_node()?;
        world.run_for(300 * MILLISECOND)?;
        let wakes_at = world.now + 500 * MILLISECOND;
        world.pause_for(2, Situation::Pause, wakes_at - world.now);
        world.run_for(200 * MILLISECOND)?;
        let before = world.etcd.contents.entries.clone();
        world.etcd.down -= 1;
        while world.etcd.contents.entries == before && world.now < wakes_at {
            world.run_for(MILLISECOND / 10)?;
        }
        LEFT_OUT.fetch_add(left_out(world), Relaxed);
        world.setup.chaos = true;
        [0, 1].into_iter().for_each(|node| world.end(node));
        world.run_for((wakes_at + 200 * MILLISECOND).saturating_sub(world.now))?;
        [0, 1].into_iter().for_each(|node| world.start(node));
        world.crash_and_recover(&[])?;
        assert_eq!(shards_lost(world), 0, "a shard started afresh");
        Ok(())
    });
    assert!(LEFT_OUT.load(Relaxed) > 0, "no seed has such a shard");
}

#[test]
fn so_does_a_third_holder_that_has_been_away_for_over_two_minutes() {
    check_in(NEWEST, 3, (3, 3, None), |world| {
        world.faults.until = 600 * SECOND;
        world.wait_until_whole()?;
        world.pause_for(2, Situation::Pause, 125 * SECOND);
        world.run_for(124 * SECOND)?;
        assert!(world.etcd.contents.entries.iter().flatten().all(|it| !it.may_enlist));
        world.etcd.down += 1;
        world.run_for(4 * SECOND)?;
        [0, 1].into_iter().for_each(|node| world.crash(node));
        world.etcd.down -= 1;
        world.crash_and_recover(&[])
    });
}

#[test]
fn a_zone_that_returns_while_etcd_is_down_saves_every_flow() {
    check(3, 2, Some(2), |world| {
        world.wait_until_whole()?;
        world.pause_for(1, Situation::Pause, 600 * MILLISECOND);
        world.run_for(500 * MILLISECOND)?;
        world.etcd.down += 1;
        world.run_for(1100 * MILLISECOND)?;
        [0, 2].into_iter().for_each(|node| world.crash(node));
        world.etcd.down -= 1;
        world.crash_and_recover(&[])
    });
}
