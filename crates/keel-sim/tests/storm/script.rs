//! The course of a run: a storm, a last crash, and a calm in which everything must come right.

use std::collections::BTreeSet;

use keel_cluster::Duty;
use keel_state::{Entry, ShardId, Slot, Standing};
use rand::prelude::*;

use crate::history::Era;
use crate::network::Path;
use crate::setup::{Weather, between, pick};
use crate::world::World;
use crate::{MILLISECOND, Nanos, SECOND};

const FIRST: ShardId = ShardId(0);

impl World {
    pub fn play(&mut self) {
        // The rest meet their first faults while the shards are new.
        if self.random.random_ratio(4, 5) {
            self.weather = Weather { loss: 0.0, packets_per_ms: 30.0, ..self.weather };
            self.run_for(100 * MILLISECOND);
        }
        (self.weather, self.is_stormy) = (self.setup.weather, true);
        while self.now < self.setup.faults_end {
            self.storm();
            self.step();
            if self.is_map_held {
                self.ordeal();
            }
        }
        if let Some(entry) = self.entries[0].as_ref().filter(|_| self.may_crash()) {
            let any = entry.listed().choose(&mut self.random);
            if let Some(victim) = [Some(entry.owner), any, None, None][self.random.random_range(0..4)] {
                self.crash(victim.node.index(), self.now + 50 * MILLISECOND);
            }
        }
        self.calm_down();
        self.expect_recovery();
    }

    /// While the map is held still, the sources of a recovery come and go. Then all is well, and the recovery must end with no
    /// help from another epoch, which would hide that it was stuck.
    fn ordeal(&mut self) {
        self.note("the map is held".into());
        let entry = self.entries[0].clone().expect("the first shard is recovering");
        let owner = entry.owner.node.index();
        let is_over = |world: &Self| {
            matches!(
                world.nodes[owner].standing(FIRST, entry.epoch),
                Some(Standing::Owner { .. } | Standing::LogOnly)
            )
        };
        self.aftershocks.clear();
        self.weather.packets_per_ms = 0.0;
        self.mend();
        let sources: Vec<_> = entry.listed().skip(1).map(|member| member.node.index()).collect();
        match self.random.random_ratio(4, 5) {
            true => self.offer_in_turn(&sources, owner),
            false => self.offer_at_random(&sources, owner, is_over),
        }
        (self.is_stormy, self.weather.loss) = (false, 0.0);
        self.mend();
        if entry.listed().all(|member| self.is_running(member)) {
            self.count("ordeal", (!is_over(self)).into());
            self.wait_until("the recovery ends", 5 * SECOND, is_over);
        }
        (self.weather, self.is_stormy, self.is_map_held) = (self.setup.weather, true, false);
        self.strike_within(10 * MILLISECOND, owner);
    }

    /// One source at a time is in reach. The first has the latest log, and its batches are lost. The others are on another
    /// branch, if any is.
    fn offer_in_turn(&mut self, sources: &[usize], owner: usize) {
        let end = |node: usize| self.nodes[node].engine.progress(FIRST).map(|copy| copy.end);
        let latest = sources.iter().copied().max_by_key(|&it| end(it)).expect("there is a backup");
        let has_strayed = |&it: &usize| {
            end(it) > end(owner)
                && end(it).is_some_and(|end| !self.nodes[latest].engine.has_batch(FIRST, end))
        };
        let strays: Vec<_> = sources.iter().copied().filter(has_strayed).collect();
        let mut source = latest;
        self.is_stormy = false;
        for turn in 0..self.random.random_range(2..=3) {
            // Long enough for the owner to give up on the last source, and fetch from this one.
            let time = self.random.random_range(40..100) * MILLISECOND + 10 * self.setup.latency;
            let until = self.now + time;
            for &other in sources.iter().filter(|&&other| other != source) {
                self.paths[other][owner].cut_until = until;
            }
            if turn == 0 {
                self.paths[source][owner].no_batches_until = until;
            }
            self.run_for(time);
            source = pick(&mut self.random, if strays.is_empty() { sources } else { &strays });
        }
    }

    fn offer_at_random(&mut self, sources: &[usize], owner: usize, is_over: impl Fn(&Self) -> bool) {
        let mut changes_at = vec![0; self.setup.nodes];
        let end = self.now + self.random.random_range(20..200) * MILLISECOND;
        while self.now < end && !is_over(self) {
            for &source in sources {
                if changes_at[source] <= self.now {
                    changes_at[source] = self.hamper(source, owner);
                }
            }
            self.is_stormy = self.random.random();
            self.step();
        }
    }

    /// Makes the paths between a recovering owner and one source bad in some way, or leaves them. Returns until when.
    fn hamper(&mut self, source: usize, owner: usize) -> Nanos {
        let mut until = self.now + between(&mut self.random, self.weather.tick, 60 * MILLISECOND);
        match self.random.random_range(0..8) {
            0..=2 => self.paths[source][owner].cut_until = until,
            3 => self.paths[owner][source].cut_until = until,
            4 => self.paths[source][owner].no_batches_until = until,
            // It answers at last, and is chosen, but its batches do not come.
            5 => {
                self.paths[source][owner] =
                    Path { cut_until: until, no_batches_until: until + 25 * MILLISECOND };
                until += 25 * MILLISECOND;
            }
            _ => until = self.now + between(&mut self.random, self.weather.tick, 10 * MILLISECOND),
        }
        until
    }

    fn mend(&mut self) {
        self.paths.iter_mut().for_each(|paths| paths.fill(Path::default()));
        for node in &mut self.nodes {
            (node.stalled_until, node.no_etcd_until) = (0, 0);
            node.engine.set_detours(Vec::new());
        }
    }

    /// The faults that have begun run out by themselves.
    fn calm_down(&mut self) {
        self.note("calm".into());
        self.is_stormy = false;
        let Weather { loss, packets_per_ms, .. } = self.weather;
        let packets_per_ms = packets_per_ms.clamp(0.3, 3.0);
        self.weather = Weather { tick: MILLISECOND, loss: loss.min(0.02), packets_per_ms, ..self.weather };
        // A shard that has released nothing may have had only one table, and then waits for the node that had it.
        let is_used = |shard: ShardId| {
            let entry = self.entries[shard.index()].as_ref();
            entry.is_some_and(|entry| self.history.borrow().has_released(Era::of(shard, entry)))
        };
        let all_restart = !self.setup.shards().all(is_used);
        for (node, registration) in self.nodes.iter_mut().zip(&mut self.registrations) {
            node.engine.set_detours(Vec::new());
            node.restarts_at = node.restarts_at.map(|at| if all_restart { self.now } else { at });
            if registration.duty != Duty::Serve {
                *registration = registration.with_duty(Duty::Serve);
            }
        }
        self.run_for(30 * MILLISECOND);
    }

    fn expect_recovery(&mut self) {
        let setup = self.setup;
        let left: Vec<_> =
            (0..setup.nodes).filter(|&it| self.nodes[it].restarts_at != Some(Nanos::MAX)).collect();
        let zones = |nodes: &[usize]| nodes.iter().map(|&it| setup.zone(it)).collect::<BTreeSet<_>>().len();
        let is_as_wanted = |entry: &Entry, policy| {
            let holders: Vec<_> = entry.holders().map(|holder| holder.node.index()).collect();
            zones(&holders) >= zones(&left).min(2) && entry.policy == policy
        };
        let is_whole = |world: &Self| {
            world.is_protected(setup.control.copies.min(left.len()))
                && world.entries.iter().flatten().all(|entry| is_as_wanted(entry, world.policy))
        };
        self.wait_until("every shard is protected, in two zones, by the last policy", 30 * SECOND, is_whole);
        let since = self.now;
        let forwards = |world: &Self| world.last_released.iter().all(|&at| at > since);
        self.wait_until("every shard forwards", 10 * SECOND, forwards);
        // A tiny log that digests keep full leaves expiry no room.
        let may_expire =
            setup.idle < SECOND && (setup.engine.verify_rate == 0 || setup.engine.log_bytes > 1000);
        if may_expire && self.random.random_ratio(1, 4) {
            self.weather.packets_per_ms = 0.0;
            self.run_for(setup.idle);
            self.wait_until("idle flows expire", 20 * SECOND, |world| {
                is_whole(world) && !world.has_overdue_flows()
            });
        }
        self.check_tables();
        for node in 0..setup.nodes {
            if self.nodes[node].is_up() {
                self.count_events(node);
            }
        }
    }

    fn has_overdue_flows(&self) -> bool {
        self.setup.shards().any(|shard| {
            let holders = self.entries[shard.index()].iter().flat_map(Entry::holders);
            let mut tables = holders.filter_map(|holder| self.nodes[holder.node.index()].engine.store(shard));
            tables.any(|table| table.records_from(Slot(0)).any(|(_, flow)| flow.ends <= self.now))
        })
    }

    fn run_for(&mut self, time: Nanos) {
        (0..time / self.weather.tick).for_each(|_| self.step());
    }

    fn wait_until(&mut self, what: &str, limit: Nanos, holds: impl Fn(&Self) -> bool) {
        let end = self.now + limit;
        while !holds(self) {
            assert!(self.now < end, "gave up waiting until {what}");
            self.run_for(8 * self.weather.tick);
        }
    }
}
