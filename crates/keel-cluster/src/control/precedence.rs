//! Lets the heavier side of a partition be the first to write its failovers.
//!
//! If both sides reach etcd, a shard with holders on both goes to whichever writes first. It should go to the side that
//! [stays in the routes](super::reach). Both have the same map, so each can tell which that would be, though not whether the
//! other is alive, or reaches etcd. So the lighter one waits a moment, and then takes whatever is left.
//!
//! The map does not tell whether the others are one side or several, of which none might be the heavier. Their beacons do.
//!
//! A side that no longer hears etcd's majority must not be first. If the cut is one-way, a member of etcd on that side passes
//! writes on until it misses the others. They would be made, and the owners that they name would never learn of it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_state::{Entry, Member, NodeId, Time};

use super::silence::Side;
use super::{Action, Control};
use crate::heartbeat::NodeSet;

/// The sides notice the cut up to a beat apart. A write only has to reach etcd first, however slowly that answers, so it gets
/// two beats more, and no more than this.
const TIME_TO_WRITE: Duration = Duration::from_millis(20);
/// Once the other side has been seen to write, it has this long for the rest.
const HEAD_START_OF_WRITERS: Duration = Duration::from_millis(300);
/// A member of etcd that hears no majority takes writes for up to two election timeouts. This allows for the default.
const DEAF_MEMBER_WRITES_FOR: Duration = Duration::from_millis(100);
/// A beacon has room to name a side whose nodes are numbered below this.
pub(super) const NODES_IN_BEACON: usize = 512;

#[derive(Default)]
pub(super) struct Precedence {
    /// Since when this node has had failovers to write, and has known the sides.
    wanted_since: Option<Time>,
    /// When it last learnt that one node had replaced another, if that was lately.
    replaced_at: BTreeMap<(NodeId, NodeId), Time>,
    /// The side that each peer has lately named as its own in a beacon, and when.
    named: BTreeMap<NodeId, (NodeSet, Time)>,
    /// When the last probe began that etcd has answered.
    pub store_heard_at: Time,
}

impl Precedence {
    /// Takes in an entry that is news, for a shard that had these `holders`.
    pub fn note_entry(&mut self, now: Time, holders: &[Member], entry: &Entry) {
        let replaced = holders.iter().filter(|&&it| entry.cause.is_failover() && !entry.is_holder(it));
        self.replaced_at.extend(replaced.map(|it| ((entry.owner.node, it.node), now)));
    }
}

impl Control {
    /// What this node's beacons say of its side.
    pub(super) fn own_side(&self) -> Option<NodeSet> {
        let ours = self.sides.iter().filter(|(_, side)| **side == Side::Ours).map(|(node, _)| *node);
        let ours = ours.chain([self.me.node]);
        let is_known = !self.sides.values().any(|&side| side == Side::Unknown);
        (is_known && ours.clone().all(|node| node.index() < NODES_IN_BEACON)).then(|| ours.collect())
    }

    /// Takes in what a peer's beacon says of its own.
    pub(super) fn note_side(&mut self, now: Time, from: NodeId, side: NodeSet) {
        let is_news = self.precedence.named.get(&from).is_none_or(|(old, _)| *old != side);
        if is_news && self.precedence.wanted_since.is_some() {
            self.plan_at = now;
        }
        self.precedence.named.insert(from, (side, now));
    }

    /// Whether this node `has_failovers` that must wait. The loss of one node never makes them.
    pub(super) fn gives_way(&mut self, now: Time, has_failovers: bool) -> bool {
        self.precedence.replaced_at.retain(|_, &mut at| now.since(at) < HEAD_START_OF_WRITERS);
        let lasts = self.beacon_life();
        self.precedence.named.retain(|_, &mut (_, at)| now.since(at) < lasts);
        if !has_failovers {
            self.precedence.wanted_since = None;
            return false;
        }
        if self.may_be_deaf_to_store(now) {
            self.actions.push_back(Action::ProbeStore);
            return true;
        }
        let (sides, cut_at, beat) = (&self.sides, self.cut_at(now), self.timers().heartbeat());
        // A failover that was made now might name a backup on the other side. It is no later than the timeout could make it.
        let may_wait = cut_at.is_some_and(|at| now.since(at) < self.settings.max_timeout);
        if may_wait && sides.values().any(|&side| side == Side::Unknown) {
            return true;
        }
        // A failover between two of theirs may be from before they died. One that replaces a node of ours shows a cut.
        let is_theirs = |node: &NodeId| sides.get(node) == Some(&Side::Theirs);
        let has_written = |((writer, replaced), &at): (&(NodeId, NodeId), &Time)| {
            is_theirs(writer) && !is_theirs(replaced) && cut_at.is_some_and(|cut_at| at > cut_at + beat)
        };
        let head_start = match self.precedence.replaced_at.iter().any(has_written) {
            true => HEAD_START_OF_WRITERS,
            false => self.head_start(),
        };
        now.since(*self.precedence.wanted_since.get_or_insert(now)) < head_start && self.is_lighter()
    }

    /// Whether a lost peer has lately replaced a node of this side, and so is alive and reaches etcd.
    pub(super) fn has_rival_writers(&self) -> bool {
        let is_theirs = |node: &NodeId| self.sides.get(node) == Some(&Side::Theirs);
        self.precedence.replaced_at.keys().any(|(writer, replaced)| is_theirs(writer) && !is_theirs(replaced))
    }

    /// Whether the lost peers may have etcd's majority, and a write might still get there.
    fn may_be_deaf_to_store(&self, now: Time) -> bool {
        let is_unanswered = |cut_at| self.precedence.store_heard_at <= cut_at + self.timers().heartbeat();
        self.sides.values().filter(|&&side| side == Side::Theirs).count() > 1
            && self.cut_at(now).is_some_and(|at| now.since(at) < DEAF_MEMBER_WRITES_FOR && is_unanswered(at))
    }

    /// How long the lighter side waits for a heavier one that may be dead.
    pub(super) fn head_start(&self) -> Duration {
        let beat = self.timers().heartbeat();
        beat + TIME_TO_WRITE.min(2 * beat)
    }

    /// The nodes that are dead or cut off: each side that they have named, and all the rest as one.
    fn other_sides(&self) -> BTreeSet<Vec<NodeId>> {
        let theirs = || self.sides.iter().filter(|(_, side)| **side == Side::Theirs).map(|(node, _)| *node);
        let named = || theirs().filter_map(|node| self.precedence.named.get(&node)).map(|(side, _)| side);
        let rest = theirs().filter(|&node| !named().any(|side| side.contains(node))).collect();
        named().map(|side| theirs().filter(|&node| side.contains(node)).collect()).chain([rest]).collect()
    }

    /// More whole shards are heavier, and then more copies. Among equals, the owner of the first shard wins.
    fn is_lighter(&self) -> bool {
        let entries = || self.map.iter().filter_map(|(_, entry)| entry);
        let weight = |has: &dyn Fn(NodeId) -> bool| {
            let is_in = |holder: Member| has(holder.node) && !self.members.has_ended(holder);
            let holders = || entries().flat_map(Entry::holders);
            let on_side = || holders().filter(|&holder| is_in(holder));
            let whole = entries().filter(|entry| entry.holders().all(is_in)).count();
            let is_one_node = on_side().min() == on_side().max();
            ((whole, on_side().count(), holders().position(is_in).map(Reverse)), is_one_node)
        };
        let (ours, _) = weight(&|node| self.sides.get(&node).is_none_or(|&side| side == Side::Ours));
        self.other_sides().iter().any(|side| {
            let (theirs, is_one_node) = weight(&|node| side.binary_search(&node).is_ok());
            // One node by itself can take nothing.
            !is_one_node && theirs > ours
        })
    }
}
