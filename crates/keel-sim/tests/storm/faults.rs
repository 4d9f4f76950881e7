//! What goes wrong.

use keel_cluster::{Duty, Health};
use keel_state::{Cause, Entry, NodeId};
use rand::prelude::*;

use crate::setup::{Aim, between, pick};
use crate::world::World;
use crate::{MILLISECOND, Nanos, SECOND};

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    Stall,
    Isolate,
    Mute,
    Deafen,
    CutOneWay,
    CutZone,
    /// Every node takes it to have failed.
    Shun,
    /// One node has any opinion of it.
    Misjudge,
    LoseEtcd,
    LoseRouters,
    ChangeDuty,
    ChangePolicy,
    Detour,
    EndDetours,
}

const WEIGHTS: [(Fault, u32); 15] = [
    (Fault::Crash, 1),
    (Fault::Stall, 9),
    (Fault::Isolate, 5),
    (Fault::Mute, 3),
    (Fault::Deafen, 3),
    (Fault::CutOneWay, 4),
    (Fault::CutZone, 1),
    (Fault::Shun, 6),
    (Fault::Misjudge, 3),
    (Fault::LoseEtcd, 2),
    (Fault::LoseRouters, 1),
    (Fault::ChangeDuty, 1),
    (Fault::ChangePolicy, 1),
    (Fault::Detour, 1),
    (Fault::EndDetours, 2),
];

impl World {
    /// Injects the faults of one tick. Half fall on the first shard's holders.
    pub fn storm(&mut self) {
        if self.random.random_bool(self.weather.tick as f64 / self.setup.fault_every as f64) {
            let holder = self.entries[0].as_ref().and_then(|entry| entry.holders().choose(&mut self.random));
            let node = match holder.filter(|_| self.random.random()) {
                Some(holder) => holder.node.index(),
                None => self.random.random_range(0..self.setup.nodes),
            };
            self.strike(node);
        }
        let now = self.now;
        for (_, node) in self.aftershocks.extract_if(.., |(due, _)| *due <= now).collect::<Vec<_>>() {
            self.strike(node);
        }
    }

    /// A failover is the worst time for the next fault.
    pub fn react_to(&mut self, entry: &Entry) {
        if !self.is_stormy {
            return;
        }
        if entry.cause.is_failover() && self.random.random_bool(self.setup.aftershock) {
            for _ in 0..self.random.random_range(1..=2) {
                let any = entry.listed().choose(&mut self.random).expect("an entry lists its owner");
                let victim = pick(&mut self.random, &[entry.owner, any]);
                self.strike_within(40 * MILLISECOND, victim.node.index());
            }
        }
        if self.setup.aim == Aim::Recoveries {
            self.starve_kept_copies(entry);
            let has_many_sources = entry.cause == Cause::Recovery && entry.past.len() > 1;
            self.is_map_held = has_many_sources && self.random.random();
        }
    }

    /// A kept copy that gets no batches falls far behind, and keeps a tail that no later epoch has.
    fn starve_kept_copies(&mut self, entry: &Entry) {
        for member in entry.listed() {
            let until = match entry.is_holder(member) {
                true => 0,
                false => self.now + between(&mut self.random, 200 * MILLISECOND, 2 * SECOND),
            };
            self.paths.iter_mut().for_each(|paths| paths[member.node.index()].no_batches_until = until);
        }
    }

    pub fn strike_within(&mut self, time: Nanos, node: usize) {
        self.aftershocks.push((self.now + between(&mut self.random, self.weather.tick, time), node));
    }

    pub fn may_crash(&self) -> bool {
        // An early crash would cut short the long pasts that this aim is for.
        let is_too_early =
            self.setup.aim == Aim::Recoveries && self.now + 300 * MILLISECOND < self.setup.faults_end;
        (self.setup.chaos || !self.is_weakened) && !is_too_early
    }

    /// Unless there are many crashes, a node may stay down.
    pub fn crash(&mut self, node: usize, restarts_at: Nanos) {
        if self.nodes[node].is_up() {
            let restarts = self.setup.chaos || self.random.random();
            self.nodes[node].restarts_at = Some(if restarts { restarts_at } else { Nanos::MAX });
            self.is_weakened = true;
            self.count_events(node);
            self.count("crash", 1);
            self.note(format!("node {node} crashes"));
        }
    }

    fn strike(&mut self, node: usize) {
        let (setup, random) = (self.setup, &mut self.random);
        let until = self.now + between(random, 2 * MILLISECOND, setup.longest_fault);
        let other = (node + random.random_range(1..setup.nodes)) % setup.nodes;
        let (fault, _) = *WEIGHTS.choose_weighted(random, |(_, weight)| *weight).expect("there are weights");
        self.note(format!("{fault:?} of node {node} (and {other}) until {} ms", until / MILLISECOND));
        let in_zone = |it| setup.zone(it) == setup.zone(node);
        match fault {
            Fault::Crash if self.may_crash() => self.crash(node, until),
            Fault::Crash | Fault::Stall => self.nodes[node].stalled_until = until,
            Fault::Isolate => self.cut(until, |from, to| from == node || to == node),
            Fault::Mute => self.cut(until, |from, _| from == node),
            Fault::Deafen => self.cut(until, |_, to| to == node),
            Fault::CutOneWay => self.cut(until, |from, to| (from, to) == (node, other)),
            Fault::CutZone => self.cut(until, |from, to| in_zone(from) != in_zone(to)),
            Fault::Shun => {
                self.nodes.iter_mut().for_each(|it| it.peers.all[node].prejudice = (until, Health::Failed))
            }
            Fault::Misjudge => {
                use Health::{Failed, Outranks, Settled, Suspected};
                let health = pick(&mut self.random, &[Failed, Failed, Outranks, Suspected, Settled]);
                self.nodes[other].peers.all[node].prejudice = (until, health);
            }
            Fault::LoseEtcd => self.nodes[node].no_etcd_until = until,
            Fault::LoseRouters => self.nodes[node].unrouted_until = until,
            Fault::ChangeDuty => {
                let old = &mut self.registrations[node];
                *old = old.with_duty(if old.duty == Duty::Serve { Duty::Drain } else { Duty::Serve });
            }
            Fault::ChangePolicy => self.policy += 1,
            Fault::Detour => {
                let relay = self.nodes[(other + 1) % setup.nodes].me;
                if relay.node.index() != node {
                    self.nodes[node].engine.set_detours(vec![(NodeId(other as u16), relay)]);
                }
            }
            Fault::EndDetours => self.nodes[node].engine.set_detours(Vec::new()),
        }
    }

    fn cut(&mut self, until: Nanos, is_cut: impl Fn(usize, usize) -> bool) {
        for (from, paths) in self.paths.iter_mut().enumerate() {
            let cut = paths.iter_mut().enumerate().filter(|&(to, _)| is_cut(from, to));
            cut.for_each(|(_, path)| path.cut_until = until);
        }
    }
}
