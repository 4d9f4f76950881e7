//! What goes wrong, when, and for how long.

mod bad_path;
mod lasting;
mod remedy;

use keel_state::{Member, ShardId};
use rand::prelude::*;

pub use self::remedy::Remedy;
use crate::network::Weather;
use crate::node::Flood;
use crate::world::{Event, World};
use crate::{MILLISECOND, Nanos, SECOND, Situation};

pub struct Faults {
    /// No fault begins after this.
    pub until: Nanos,
    /// Whether faults are also aimed at the work that a rewrite begins.
    ambushes: bool,
    /// Remedies that are still to come.
    pending: usize,
    /// Faults since the cluster was last whole.
    since_whole: usize,
    crashes_since_whole: usize,
    /// A node that is to be paused at a chosen step, and whether that is the release rather than the acknowledgement.
    trap: Option<(usize, bool)>,
    restoring: bool,
    /// A node that joins once the others are running.
    pub newcomer: Option<usize>,
}

impl Faults {
    pub fn new(random: &mut impl Rng) -> Self {
        let until = random.random_range(3 * SECOND..7 * SECOND);
        Self {
            until,
            ambushes: true,
            pending: 0,
            since_whole: 0,
            crashes_since_whole: 0,
            trap: None,
            restoring: false,
            newcomer: None,
        }
    }

    pub fn is_restoring(&self) -> bool {
        self.restoring
    }

    pub fn has_trap(&self) -> bool {
        self.trap.is_some()
    }

    fn is_quiet(&self) -> bool {
        self.pending == 0
    }
}

impl World {
    pub fn next_fault(&mut self) {
        if self.now < self.faults.until {
            let node = self.random.random_range(0..self.nodes.len());
            self.strike(node);
            let delay = self.spread(10 * MILLISECOND, SECOND);
            self.schedule(delay, Event::Fault);
        }
    }

    pub fn ambush(&mut self, node: usize, situation: Situation) {
        if self.faults.ambushes && self.now < self.faults.until && self.strike(node) {
            self.coverage.reach(situation);
        }
    }

    /// Ends a node, unless the cluster has faults to get over. Shards may have gone back to it that it has not heard
    /// of yet, so this counts as one.
    pub fn stop_on_purpose(&mut self, node: usize) -> bool {
        self.is_whole() && {
            (self.faults.since_whole, self.faults.crashes_since_whole) = (1, 0);
            self.crash(node);
            true
        }
    }

    /// Whether every node is up and hears every other, and every shard has all its copies.
    pub fn is_whole(&self) -> bool {
        let hears_all = |process: &crate::node::Process| {
            let others = self
                .nodes
                .iter()
                .flat_map(|node| &node.process)
                .filter(|other| other.member != process.member);
            others.into_iter().all(|other| {
                process.control.health(other.member.node).is_some_and(|health| health.in_contact())
            })
        };
        let copies = self.setup.control.copies.min(self.nodes.len());
        let mut entries = (0..).map(ShardId).zip(&self.etcd.contents.entries);
        self.faults.is_quiet()
            && self.etcd.evictions_in_flight == 0
            && entries.all(|(shard, entry)| {
                entry.as_ref().is_some_and(|entry| self.complete_copies(shard, entry) >= copies)
            })
            && self.nodes.iter().all(|node| node.process.as_ref().is_some_and(hears_all))
    }

    /// Pauses a worker's process if it has just taken the step that a trap was set for.
    pub fn spring_trap(&mut self, member: Member, acknowledged: bool, released: bool) {
        let sprung = |&mut (node, on_release): &mut (usize, bool)| {
            node == member.node.index() && if on_release { released } else { acknowledged }
        };
        if let Some((node, on_release)) = self.faults.trap.take_if(sprung) {
            self.pause(
                node,
                if on_release { Situation::PauseAfterRelease } else { Situation::PauseAfterAcknowledgement },
            );
        }
    }

    /// Returns false if the cluster has had all the faults that it has to survive at once.
    fn strike(&mut self, node: usize) -> bool {
        if self.is_whole() {
            let survived = self.faults.crashes_since_whole == 2 && !self.setup.chaos;
            self.coverage.add(Situation::TwoCrashesSurvivedWithThreeCopies, survived.into());
            (self.faults.since_whole, self.faults.crashes_since_whole) = (0, 0);
        } else if self.faults.since_whole == 0 && !self.setup.chaos {
            return false;
        }
        let allowed = if self.setup.chaos { usize::MAX } else { self.setup.control.copies - 1 };
        if self.faults.since_whole >= allowed || self.faults.pending > 5 || self.faults.restoring {
            return false;
        }
        self.faults.since_whole += 1;
        let lasts = self.spread(10 * MILLISECOND, 2 * SECOND);
        match self.random.random_range(0..29) {
            0..=1 if self.can_lose_a_zone() => self.lose_zone(node),
            0..=6 => self.crash(node),
            7..=8 => self.pause(node, Situation::Pause),
            9 => self.pause(node, Situation::PauseOfOneWorker),
            10 => self.pause(node, Situation::PauseWithClockStopped),
            11..=12 => {
                self.faults.trap = Some((node, self.random.random()));
                self.later(100 * MILLISECOND, Remedy::Nothing);
            }
            13..=18 => self.cut(node, lasts),
            19..=20 => self.disturb(node, lasts),
            21..=23 => self.trouble_etcd(lasts),
            24..=27 => {
                let fault = self.draw_path_fault(node);
                self.network.path_faults.push(fault);
                self.later(lasts, Remedy::MendPath(fault));
            }
            _ => self.flood(node, lasts),
        }
        true
    }

    /// It judges by the nodes' own word that their shards are in place, and not by where the copies are.
    fn can_lose_a_zone(&self) -> bool {
        let has_rested = self
            .etcd
            .contents
            .entries
            .iter()
            .flatten()
            .all(|entry| entry.backups.len() + 1 == self.setup.control.copies);
        self.setup.zones.is_some()
            && self.faults.since_whole == 1
            && !self.is_draining()
            && has_rested
            && self.is_placed()
    }

    fn lose_zone(&mut self, node: usize) {
        let zones = self.setup.zones.expect("there are zones");
        self.reach(Situation::ZoneLost, node % zones);
        (node % zones..self.nodes.len()).step_by(zones).for_each(|node| self.crash(node));
        // It is all that the cluster has to survive at once.
        (self.faults.since_whole, self.faults.crashes_since_whole) = (self.setup.control.copies, 0);
    }

    fn crash(&mut self, node: usize) {
        let down = self.spread(MILLISECOND, 2 * SECOND);
        self.reach(Situation::Crash, node);
        self.faults.crashes_since_whole += 1;
        self.coverage.add(
            Situation::RestartBeforeDetection,
            (down < self.setup.control.timeout.as_nanos() as Nanos).into(),
        );
        self.end(node);
        self.later(down, Remedy::Restart(node));
        if self.random.random_ratio(1, 10) {
            self.later(down / 2, Remedy::Forget(node));
        }
        if self.random.random_ratio(1, 3) {
            // It hosted etcd's leader.
            self.etcd.down += 1;
            let election = self.random.random_range(50..200) * MILLISECOND;
            self.later(election, Remedy::EtcdUp);
        }
    }

    fn pause(&mut self, node: usize, kind: Situation) {
        let (now, lasts) = (self.now, self.spread(MILLISECOND, 3 * SECOND));
        // After a shorter one, nothing could tell how long input had waited outside the machine.
        let is_long = lasts > 2 * self.setup.engine.hold.as_nanos() as Nanos;
        let kernel_too = kind == Situation::Pause && is_long && self.random.random();
        let Some(process) = &mut self.nodes[node].process else { return };
        let mut threads: Vec<_> = process
            .workers
            .iter_mut()
            .map(|worker| &mut worker.thread)
            .chain([&mut process.thread])
            .collect();
        if threads.iter().any(|thread| thread.paused.contains(&now)) {
            return;
        }
        threads.truncate(if kind == Situation::PauseOfOneWorker { 1 } else { usize::MAX });
        threads
            .into_iter()
            .for_each(|thread| (thread.paused, thread.kernel_too) = (now..now + lasts, kernel_too));
        if kind == Situation::PauseWithClockStopped {
            // A little less, so that a slow clock does not go back.
            self.nodes[node].offset -= lasts - lasts / 1000;
            self.nodes[node].stopped_until = now + lasts;
            self.timeline.note_stopped_clock(lasts);
        }
        self.timeline.note_delay(lasts);
        self.reach(kind, node);
        self.later(lasts, Remedy::Nothing);
    }

    /// Keeps the peers' socket of a node's first worker full, from its next round on.
    fn flood(&mut self, node: usize, lasts: Nanos) {
        let (flood, situation) = match self.random.random() {
            true => (Flood::Junk, Situation::JunkFlood),
            false => (Flood::Overload, Situation::Overload),
        };
        self.reach(situation, node);
        self.set_flood(node, Some(flood));
        self.later(lasts, Remedy::EndFlood(node));
    }

    fn set_flood(&mut self, node: usize, flood: Option<Flood>) {
        if let Some(process) = &mut self.nodes[node].process {
            process.workers[0].sockets.flood = flood;
        }
    }

    fn cut(&mut self, node: usize, lasts: Nanos) {
        let (nodes, from_etcd) = (self.nodes.len(), self.random.random());
        let other = (node + self.random.random_range(1..nodes)) % nodes;
        match self.random.random_range(0..7) {
            0 => {
                self.reach(Situation::Flapping, node);
                self.later(0, Remedy::Flap(node, 3));
            }
            1..=2 => {
                self.reach(Situation::PairCut, node);
                let links = if self.random.random() {
                    vec![(node, other)]
                } else {
                    vec![(node, other), (other, node)]
                };
                self.network.cuts.extend(&links);
                self.later(lasts, Remedy::Mend(links, Vec::new()));
            }
            kind => {
                let half: Vec<_> = (0..nodes / 2).map(|step| (node + step) % nodes).collect();
                let (situation, side, ways) = match kind {
                    3 => (Situation::Split, &half[..], [true, true]),
                    4 => (Situation::Isolation, &half[..1], [true, true]),
                    5 => (Situation::DeafNode, &half[..1], [false, true]),
                    _ => (Situation::MuteNode, &half[..1], [true, false]),
                };
                // To the other side, every node on this one has failed.
                self.faults.since_whole += side.len() - 1;
                self.reach(situation, node);
                self.partition(side, ways, from_etcd, lasts);
            }
        }
    }

    /// Loses what `side` sends to the other nodes, what it receives from them, or both.
    fn partition(&mut self, side: &[usize], [out, into]: [bool; 2], from_etcd: bool, lasts: Nanos) {
        let others = (0..self.nodes.len()).filter(|node| !side.contains(node));
        let pairs = others.flat_map(|other| side.iter().map(move |&node| (node, other)));
        let links: Vec<_> = pairs
            .flat_map(|(node, other)| [out.then_some((node, other)), into.then_some((other, node))])
            .flatten()
            .collect();
        let cut_off = if from_etcd { side.to_vec() } else { Vec::new() };
        self.network.cuts.extend(&links);
        self.etcd.cut_off.extend(&cut_off);
        self.later(lasts, Remedy::Mend(links, cut_off));
    }

    fn disturb(&mut self, node: usize, lasts: Nanos) {
        if self.random.random_ratio(1, 3) {
            self.reach(Situation::ClockJump, node);
            self.nodes[node].offset += lasts;
            self.timeline.note_jump(lasts);
            return self.later(200 * MILLISECOND, Remedy::Nothing);
        }
        let longest = self.spread(2 * MILLISECOND, SECOND);
        let mut chance = || self.random.random_range(0.0..0.6);
        let storm = Weather { loss: chance(), duplication: chance(), delay: (chance(), longest) };
        self.reach(Situation::BadNetwork, storm);
        self.network.storms.push(storm);
        self.timeline.note_delay(longest);
        // It may make any number of nodes look dead, so it is not one fault among two.
        self.faults.since_whole += 1;
        self.later(lasts, Remedy::Calm);
        self.later(lasts + longest, Remedy::Nothing);
    }

    fn trouble_etcd(&mut self, lasts: Nanos) {
        let at_rest = self.faults.since_whole == 1 && self.faults.is_quiet() && self.is_placed();
        match self.random.random_range(0..3) {
            0 if at_rest => {
                self.reach(Situation::EtcdRestored, "from its last backup");
                let contents = std::mem::replace(&mut self.etcd.contents, self.etcd.backup.clone());
                self.etcd.drop_connections();
                self.faults.restoring = true;
                self.later(lasts, Remedy::RestoreMap(contents));
            }
            0 | 1 => {
                self.reach(Situation::EtcdSlow, lasts / MILLISECOND);
                self.etcd.slow += 1;
                self.later(lasts, Remedy::EtcdQuick);
                self.later(lasts + SECOND, Remedy::Nothing);
            }
            _ => {
                self.reach(Situation::EtcdDown, lasts / MILLISECOND);
                (self.etcd.down, self.etcd.backup) = (self.etcd.down + 1, self.etcd.contents.clone());
                self.later(lasts, Remedy::EtcdUp);
            }
        }
    }

    fn reach(&mut self, situation: Situation, detail: impl std::fmt::Debug) {
        self.coverage.reach(situation);
        self.note(format!("{situation:?}: {detail:?}"));
    }
}
