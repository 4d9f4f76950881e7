//! Lets the heavier side of a partition be the first to write its failovers.
//!
//! If both sides reach etcd, a shard with holders on both goes to whichever writes first. It should go to the side that
//! [stays in the routes](super::reach). Both have the same map, so each can tell which that would be, though not whether the
//! other is alive, or reaches etcd. So the lighter one waits a moment, and then takes whatever is left.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_state::{Entry, Member, NodeId, Time};

use super::Control;
use super::silence::Side;

/// The sides notice the cut up to a beat apart. A write only has to reach etcd first, however slowly that answers, so it gets
/// two beats more, and no more than this.
const TIME_TO_WRITE: Duration = Duration::from_millis(20);
/// Once the other side has been seen to write, it has this long for the rest.
const HEAD_START_OF_WRITERS: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct Precedence {
    /// Since when this node has had failovers to write, and has known the sides.
    wanted_since: Option<Time>,
    /// When it last learnt that one node had replaced another, if that was lately.
    replaced_at: BTreeMap<(NodeId, NodeId), Time>,
}

impl Precedence {
    /// Takes in an entry that is news, for a shard that had these `holders`.
    pub fn note_entry(&mut self, now: Time, holders: &[Member], entry: &Entry) {
        let replaced = holders.iter().filter(|&&it| entry.cause.is_failover() && !entry.is_holder(it));
        self.replaced_at.extend(replaced.map(|it| ((entry.owner.node, it.node), now)));
    }
}

impl Control {
    /// Whether this node `has_failovers` that must wait. The loss of one node never makes them.
    pub(super) fn gives_way(&mut self, now: Time, has_failovers: bool) -> bool {
        self.precedence.replaced_at.retain(|_, &mut at| now.since(at) < HEAD_START_OF_WRITERS);
        if !has_failovers {
            self.precedence.wanted_since = None;
            return false;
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

    /// How long the lighter side waits for a heavier one that may be dead.
    pub(super) fn head_start(&self) -> Duration {
        let beat = self.timers().heartbeat();
        beat + TIME_TO_WRITE.min(2 * beat)
    }

    /// More whole shards are heavier, and then more copies. Among equals, the owner of the first shard wins.
    fn is_lighter(&self) -> bool {
        let side = |holder: Member| match self.sides.get(&holder.node) {
            _ if self.members.has_ended(holder) => Side::Unknown,
            Some(&side) => side,
            None => Side::Ours,
        };
        let entries = || self.map.iter().filter_map(|(_, entry)| entry);
        let holders = || entries().flat_map(Entry::holders);
        let whole =
            |wanted| entries().filter(|entry| entry.holders().all(|holder| side(holder) == wanted)).count();
        let on = |wanted| holders().filter(move |&holder| side(holder) == wanted);
        let first = holders().map(side).find(|&side| side != Side::Unknown);
        let weight = |side| (whole(side), on(side).count(), first == Some(side));
        // One node by itself can take nothing.
        on(Side::Theirs).min() != on(Side::Theirs).max() && weight(Side::Theirs) > weight(Side::Ours)
    }
}
