//! The promise that only lost memory loses flows, checked in every state.
//!
//! To the others a crash is a stall that never ends. So from each state, each node in turn falls silent for good, and
//! every message in flight is lost. Then the network and the failure detector behave. Whichever survivor's rewrite lands
//! first, the shard must come to be protected again, and to forward a packet that has all the state that ever left.

use keel_cluster::Step;
use keel_state::{Cause, Entry, Member, Standing};

use super::{Machinery, World};
use crate::function::{BUSY, Packet, Trail};
use crate::interned::Interned;
use crate::node::{Input, Node};
use crate::{Budget, Violation};

/// More than any recovery takes: rewrites, and rounds of timers within an epoch.
const REWRITES: usize = 6;
pub(super) const ROUNDS: usize = 8;

/// All that a recovery depends on: the nodes, the newest entry, what has left, and who has crashed.
pub type Start = (Vec<Interned<Node>>, Interned<Entry>, Trail, Option<usize>);

impl World {
    /// Whether the shard would survive one crash, counting those that it has had. It has at least two holders.
    pub fn survives_one_crash(&self, machinery: &mut Machinery) -> bool {
        let crashes: Vec<_> = match self.crashes() {
            _ if machinery.sabotage.is_some() || self.violation.is_some() => Vec::new(),
            0 => (0..self.nodes.len()).map(Some).chain([None]).collect(),
            1 => vec![None],
            _ => Vec::new(),
        };
        let enlisted = self.has_enlisted_copy().then(|| *self.entry());
        // So must one that was enlisted at the start, with the log of any later holder, whichever entries have landed since.
        let first = self.entries[0];
        let has_other_holder = |entry: &Interned<Entry>| entry.holders().any(|it| !first.is_holder(it));
        let earlier = machinery
            .first_enlisted
            .map(|_| first)
            .filter(|_| self.entries[1..].iter().all(has_other_holder));
        let is_whole = crashes.len() > 1;
        crashes.into_iter().all(|dead| self.recovers(dead, REWRITES, machinery))
            && enlisted
                .into_iter()
                .chain(earlier)
                .filter(|_| is_whole)
                .all(|entry| self.without_holders(&entry, machinery).recovers(None, REWRITES, machinery))
    }

    /// Whether a kept copy says that it has everything. It must then outlive all the holders.
    pub fn has_enlisted_copy(&self) -> bool {
        let says_so = |node: &Node| {
            node.report.is_some_and(|it| (it.epoch, it.standing) == (self.entry().epoch, Standing::Complete))
        };
        self.nodes.iter().any(|node| says_so(node) && !self.entry().is_holder(node.me))
    }

    /// The first runs of the nodes that the newest entry does not list.
    fn unlisted(&self) -> impl Iterator<Item = Member> {
        (0..self.nodes.len()).map(keel_state::testing::member).filter(|&it| !self.entry().lists(it))
    }

    fn without_holders(&self, entry: &Entry, machinery: &mut Machinery) -> Self {
        let mut world = self.clone();
        for old in entry.holders() {
            let new = Member { incarnation: old.incarnation + 1, ..old };
            world.nodes[old.node.index()] = machinery.nodes.start(new);
        }
        world
    }

    pub(super) fn crashes(&self) -> u64 {
        self.nodes.iter().map(|node| node.me.incarnation - 1).sum()
    }

    fn recovers(&self, dead: Option<usize>, rewrites: usize, machinery: &mut Machinery) -> bool {
        let start = (self.nodes.clone(), *self.entry(), self.history.released, dead);
        if let Some(&known) = machinery.recoveries.get(&start) {
            return known;
        }
        let mut world =
            Self { in_flight: Vec::new(), left: Budget { rewrites: 0, ..self.left }, ..self.clone() };
        world.stranded.clear();
        let writes = world.settle(dead, machinery);
        let recovers = match writes.is_empty() {
            _ if world.violation.is_some() || world.violates(Violation::OwnerBehind) => false,
            true => world.forwards(dead, machinery),
            false => writes.into_iter().all(|entry| {
                let mut next = world.clone();
                next.entries.push(entry);
                entry.cause != Cause::Afresh && rewrites > 0 && next.recovers(dead, rewrites - 1, machinery)
            }),
        };
        machinery.recoveries.insert(start, recovers);
        recovers
    }

    /// Runs the newest epoch until nothing more happens, and returns the failovers that the reconcilers then want.
    fn settle(&mut self, dead: Option<usize>, machinery: &mut Machinery) -> Vec<Interned<Entry>> {
        let entry = *self.entry();
        let alive: Vec<_> = (0..self.nodes.len()).filter(|&node| Some(node) != dead).collect();
        let mut writes = Vec::new();
        for _ in 0..ROUNDS {
            writes.clear();
            for &at in &alive {
                let node = self.nodes[at];
                let inputs: &[Input] = match node.entry == Some(entry) {
                    false => &[Input::Adopt(entry)],
                    true if node.stopped && !node.is_serving() => &[Input::Overdue],
                    true => &[Input::Timeout, Input::Maintenance],
                };
                inputs.iter().for_each(|&input| _ = self.feed(at, input, machinery));
                self.deliver_all(dead, machinery);
            }
            for &at in &alive {
                let node = self.nodes[at];
                let (step, is_stranded) =
                    machinery.adviser.advise_rightly(&self.situation(&node, entry), dead);
                self.stranded.extend((is_stranded && !self.stranded.contains(&node.me)).then_some(node.me));
                // Any rewrite ends the wait for an enlisted copy that is gone. While it runs, the shard must do without one.
                let standing = node.report.map(|report| report.standing);
                let is_gone =
                    |it: Member| Some(it.node.index()) == dead || self.nodes[it.node.index()].me != it;
                let may_be_unlisted = machinery.enlists_any || machinery.first_enlisted.is_some();
                let discharges = matches!(standing, Some(Standing::Owner { has_enlisted: true, .. }))
                    && (entry.kept().any(is_gone) || may_be_unlisted && self.unlisted().any(is_gone));
                match step {
                    Some(Step::Write(new))
                        if discharges || new.cause.is_failover() || new.cause == Cause::Afresh =>
                    {
                        writes.push(machinery.adviser.entries.intern(new));
                    }
                    Some(Step::Abandon(_)) => _ = self.feed(at, Input::Abandon, machinery),
                    _ => {}
                }
            }
        }
        writes
    }

    /// Whether the owner has complete backups, and lets a packet through that sees all that has left.
    fn forwards(&mut self, dead: Option<usize>, machinery: &mut Machinery) -> bool {
        let (owner, backups) = (self.entry().owner.node.index(), self.entry().backups.len());
        let standing = self.nodes[owner].report.map(|report| report.standing);
        let packet = Packet { flow: BUSY, mark: 0, floor: self.history.released, trail: Trail::default() };
        self.feed(owner, Input::Packet(packet), machinery);
        let released = self.deliver_all(dead, machinery);
        matches!(standing, Some(Standing::Owner { complete_backups, .. }) if complete_backups.count_ones() as usize == backups)
            && released > 0
            && self.violation.is_none()
    }

    /// Returns how many packets left.
    pub(super) fn deliver_all(&mut self, dead: Option<usize>, machinery: &mut Machinery) -> usize {
        let mut released = 0;
        while !self.in_flight.is_empty() {
            let message = self.in_flight.remove(0);
            let to = message.to.node.index();
            if Some(to) != dead && self.nodes[to].me == message.to {
                released += self.feed(to, Input::Message(message), machinery);
            }
        }
        released
    }
}
