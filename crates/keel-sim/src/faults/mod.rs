//! What goes wrong, when, and for how long.

mod bad_path;
mod detection;
#[cfg(test)]
mod exposure;
#[cfg(test)]
mod fencing;
mod lasting;
mod outages;
#[cfg(test)]
mod overdue;
mod remedy;
#[cfg(test)]
mod slow_worker;
#[cfg(test)]
mod sweep;
#[cfg(test)]
mod third_holder;
mod two_holders;
mod unprotected;

use keel_state::{Entry, Member, ShardId};
use rand::prelude::*;

pub use self::detection::{Detection, Trial, detection};
use crate::parts::faults::{Blow, Remedy};
use crate::parts::network::Weather;
use crate::parts::sockets::Flood;
use crate::world::{Event, World};
use crate::{MILLISECOND, Nanos, SECOND, Situation};

/// An ambush of a chosen kind may come with this many more remedies pending than another fault may.
const AIMED_BEYOND_LIMIT: usize = 4;
/// A node that is due to restart this soon before the faults end, or later, may be kept down.
const KEPT_DOWN_FROM: Nanos = 2 * SECOND;

impl World {
    pub fn next_fault(&mut self) {
        if self.now < self.faults.until {
            let node = self.random.random_range(0..self.nodes.len());
            self.strike(node, Blow::Any);
            let delay = self.spread(10 * MILLISECOND, SECOND);
            self.schedule(delay, Event::Fault);
        }
    }

    pub fn ambush(&mut self, node: usize, blow: Blow, situation: Situation) {
        if self.faults.ambushes && self.now < self.faults.until && self.strike(node, blow) {
            self.coverage.reach(situation);
        }
    }

    /// Ends a node, unless the cluster has faults to get over. Shards may have gone back to it that it has not heard
    /// of yet, so this counts as one.
    pub fn stop_on_purpose(&mut self, node: usize) -> bool {
        self.begin_anew_if_whole() && {
            self.crash(node);
            true
        }
    }

    /// Whether every node is up and hears every other, and every shard has all its copies.
    pub fn is_whole(&self) -> bool {
        self.nodes.iter().all(|node| node.process.is_some()) && self.has_copies(self.setup.control.copies)
    }

    /// Whether the faults are over, the nodes that are up hear each other, and every shard has this many copies.
    pub fn has_copies(&self, copies: usize) -> bool {
        let hears_all = |process: &crate::parts::node::Process| {
            let others = self
                .nodes
                .iter()
                .flat_map(|node| &node.process)
                .filter(|other| other.member != process.member);
            others.into_iter().all(|other| {
                process.control.health(other.member.node).is_some_and(|health| health.in_contact())
            })
        };
        self.has_complete_copies(copies) && self.nodes.iter().flat_map(|node| &node.process).all(hears_all)
    }

    /// The same, whoever hears whom.
    fn has_complete_copies(&self, copies: usize) -> bool {
        let copies = copies.min(self.nodes.len());
        let mut entries = (0..).map(ShardId).zip(&self.etcd.contents.entries);
        self.faults.is_quiet()
            && self.etcd.evictions_in_flight == 0
            && entries.all(|(shard, entry)| {
                entry.as_ref().is_some_and(|entry| self.complete_copies(shard, entry) >= copies)
            })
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

    /// Returns false if no more faults can be had at once, or none of that kind.
    fn strike(&mut self, node: usize, blow: Blow) -> bool {
        let is_first = self.begin_anew_if_whole();
        let limit = self.faults.most_pending + if matches!(blow, Blow::Any) { 0 } else { AIMED_BEYOND_LIMIT };
        if self.faults.pending > limit || self.faults.restoring {
            return false;
        }
        match blow {
            Blow::Any => self.strike_at_random(node, is_first),
            Blow::Crash if self.may_crash(node) => self.crash(node),
            Blow::Crash => return false,
            Blow::Stall => self.stall(node),
        }
        true
    }

    /// Clears the ledger if the cluster is whole, and returns whether it is.
    fn begin_anew_if_whole(&mut self) -> bool {
        // A planned move may be about to drop a copy, and keep one whose process has ended.
        let mut holders = self.etcd.contents.entries.iter().flatten().flat_map(Entry::holders);
        let is_whole = self.is_whole() && holders.all(|holder| self.process(holder).is_some());
        if is_whole {
            let survived = self.ledger.ended().len() == 2 && !self.setup.chaos && self.setup.zones.is_none();
            self.coverage.add(Situation::TwoCrashesSurvivedWithThreeCopies, survived.into());
            self.ledger.clear();
            if self.nodes.iter().flat_map(|node| &node.process).all(|it| it.control.bad_paths().is_empty()) {
                self.ledger.mend_links();
            }
        }
        is_whole
    }

    /// Without chaos, only if no shard would then have an excuse to lose its flows.
    fn may_crash(&self, node: usize) -> bool {
        let member = self.nodes[node].process.as_ref().map(|process| process.member);
        self.setup.chaos || !self.ledger.permits_loss(member)
    }

    /// Whether a node that is due to restart must wait until every shard has forwarded without it.
    fn stays_down(&self) -> bool {
        let running = self.nodes.iter().filter(|node| node.process.is_some()).count();
        self.faults.keeps_down && self.now + KEPT_DOWN_FROM >= self.faults.until && running >= 2
    }

    fn strike_at_random(&mut self, node: usize, is_first: bool) {
        let lasts = self.spread(10 * MILLISECOND, 2 * SECOND);
        // The few crashes that a run without chaos may have are mostly saved for ambushes.
        let crashes = self.may_crash(node) && (self.setup.chaos || self.random.random_ratio(1, 3));
        if is_first && self.setup.control.copies == 3 && self.random.random_ratio(1, 6) {
            return self.leave_two_nodes(node);
        }
        match self.random.random_range(0..30) {
            0..=1 if is_first && self.can_lose_a_zone() => self.lose_zone(node),
            0..=6 if crashes => self.crash(node),
            0..=6 => self.stall(node),
            7..=8 => self.pause(node, Situation::Pause),
            9 => self.pause(node, Situation::PauseOfOneWorker),
            10 => self.pause(node, Situation::PauseWithClockStopped),
            11..=12 => {
                self.faults.trap = Some((node, self.random.random()));
                self.later(100 * MILLISECOND, Remedy::Nothing);
            }
            13..=18 => self.cut(node, lasts),
            19..=20 => self.disturb(node, lasts),
            21..=23 => self.trouble_etcd(lasts, is_first),
            24..=27 => {
                let fault = self.draw_path_fault(node);
                self.network.path_faults.push(fault);
                self.later(lasts, Remedy::MendPath(fault));
            }
            28 => self.flood(node, lasts),
            _ => {
                let nodes = match self.setup.zones.filter(|_| self.random.random()) {
                    Some(zones) => (node % zones..self.nodes.len()).step_by(zones).collect(),
                    None => vec![node],
                };
                self.take_routers(nodes, lasts);
            }
        }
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
        self.setup.zones.is_some() && !self.is_draining() && has_rested && self.is_placed()
    }

    fn lose_zone(&mut self, node: usize) {
        let zones = self.setup.zones.expect("there are zones");
        self.reach(Situation::ZoneLost, node % zones);
        (node % zones..self.nodes.len()).step_by(zones).for_each(|node| self.crash(node));
    }

    fn crash(&mut self, node: usize) {
        let down = self.spread(MILLISECOND, 2 * SECOND);
        self.reach(Situation::Crash, node);
        self.coverage.add(
            Situation::RestartBeforeDetection,
            (down < self.setup.control.min_timeout.as_nanos() as Nanos).into(),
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
        let lasts = self.spread(MILLISECOND, 3 * SECOND);
        self.pause_for(node, kind, lasts);
    }

    fn pause_for(&mut self, node: usize, kind: Situation, lasts: Nanos) {
        let now = self.now;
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

    /// The routers send these nodes nothing, and the nodes know it. What they release is judged all the same.
    fn take_routers(&mut self, nodes: Vec<usize>, lasts: Nanos) {
        self.reach(
            if nodes.len() > 1 { Situation::ZoneLostRouters } else { Situation::NodeLostRouters },
            &nodes,
        );
        self.network.unrouted.extend(&nodes);
        self.later(lasts, Remedy::ReturnRouters(nodes));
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
        self.later(lasts, Remedy::Calm);
        self.later(lasts + longest, Remedy::Nothing);
    }

    fn trouble_etcd(&mut self, lasts: Nanos, is_first: bool) {
        let at_rest = is_first && self.is_placed();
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
