//! What the reconciler does about an *exposed* shard: one that has fewer holders than copies, or all of them in one zone.
//!
//! A failover leaves a shard so when too few nodes are in reach. Whatever leaves it then is less safe than was promised, so
//! the first node that can end that is made a backup, whatever its probation says (rule 18).

use std::time::Duration;

use keel_state::{Cause, Entry, MAX_BACKUPS, Member, NodeId, ShardId, Standing};

use super::{Reconciler, Step, all_complete, is_in};
use crate::members::{Duty, Willingness};

/// How long a kept copy that has woken is left to catch up, before it is made a backup and packets wait for it.
const HEAD_START: Duration = Duration::from_millis(100);
/// A backup that still hears a node so long after the owner has lost it is not merely slow to notice.
const LASTING_CUT: Duration = Duration::from_millis(500);

impl Reconciler<'_> {
    fn is_exposed(&self, holders: &[Member]) -> bool {
        holders.len() < self.settings.copies || !holders.iter().any(|&it| self.adds_zone(it, holders))
    }

    pub(super) fn is_short_or_in_one_zone(&self, entry: &Entry) -> bool {
        self.is_exposed(&Vec::from_iter(entry.holders()))
    }

    /// Whether `member` is outside the zone of the first of the `holders`, and is not about to give up its copies.
    fn adds_zone(&self, member: Member, holders: &[Member]) -> bool {
        !self.members.share_zone(member.node, holders[0].node) && !self.members.is_draining(member.node)
    }

    /// Whether a shard with these `holders` is exposed, and would be less so if `member` were one too.
    pub(super) fn would_cover(&self, member: Member, holders: &[Member]) -> bool {
        self.is_exposed(holders)
            && holders.iter().all(|holder| holder.node != member.node)
            && (holders.len() < self.settings.copies || self.adds_zone(member, holders))
            && !self.may_leave(member, holders)
    }

    /// Whether `member` is about to stop, and the other `holders` are to do without it.
    pub(super) fn may_leave(&self, member: Member, holders: &[Member]) -> bool {
        self.members.duty(member.node) == Duty::Leave && self.lets_leavers_go(holders)
    }

    /// Whether these `holders` are enough for a shard, though a node that is about to stop could be one more. They are if two
    /// of them will stay, and the cluster has no place for all the copies, so that it would wait in vain. A node that
    /// is down may be back in a moment, but one that stands aside may never be well enough to be given any.
    pub(super) fn lets_leavers_go(&self, holders: &[Member]) -> bool {
        let stays =
            |&node: &NodeId| self.members.duty(node) != Duty::Leave && !self.detector.stands_aside(node);
        let places = self.members.iter().map(|it| it.member.node).filter(stays);
        holders.iter().map(|it| it.node).filter(stays).count() >= 2 && places.count() < self.settings.copies
    }

    /// Whether `new` leaves this node the owner, and gives an exposed shard a backup that makes it less so.
    pub fn covers(&self, old: &Entry, new: &Entry) -> bool {
        let holders: Vec<_> = old.holders().collect();
        new.owner == self.me && new.backups.iter().any(|&backup| self.would_cover(backup, &holders))
    }

    /// What would cover the first shard that needs it, if no planned move took its turn.
    pub fn first_cover(&self) -> Option<(ShardId, Entry)> {
        let mut moves = self.free_moves();
        self.map.iter().find_map(|(shard, entry)| match self.standing(shard, entry?)? {
            Standing::Owner { complete_backups, caught_up_kept, .. } => {
                let new = self.cover(shard, entry?, complete_backups, caught_up_kept, &mut moves)?;
                self.check(shard, &Step::Write(new.clone()));
                Some((shard, new))
            }
            _ => None,
        })
    }

    /// Adds a node of another zone to `holders` that are all in one, if one that is `fit` is in reach.
    pub(super) fn span_zones(&self, shard: ShardId, holders: &mut Vec<Member>, fit: impl Fn(Member) -> bool) {
        if (self.settings.copies..=MAX_BACKUPS).contains(&holders.len()) && self.is_exposed(holders) {
            let other =
                self.reachable(shard).find(|&member| self.would_cover(member, holders) && fit(member));
            holders.extend(other);
        }
    }

    /// The holder that should own a shard because it reaches a node that the shard needs: a backup that it relays to, or one
    /// more for a shard that has too few. That is this one if it does.
    pub(super) fn best_connected(&self, shard: ShardId, entry: &Entry) -> Option<Member> {
        if entry.holders().count() >= self.settings.copies {
            let far = entry.backups.iter().filter(|&&backup| self.has_been_lost_for(backup, LASTING_CUT));
            let mut relays = far.filter_map(|&backup| self.relay_to(shard, entry, backup));
            return relays.find(|&relay| self.can_serve(relay));
        }
        let others = || {
            let nodes = self.members.iter().filter(|node| !entry.is_holder(node.member));
            nodes.filter_map(|node| self.detector.peer(node.member.node))
        };
        let reaches_another = |holder: Member| {
            others().any(|other| match holder == self.me {
                true => other.health.in_contact(),
                false => {
                    self.now.since(other.since) >= LASTING_CUT
                        && !self.detector.is_cut_from(holder.node, other.member.node)
                }
            })
        };
        entry.holders().find(|&holder| self.can_serve(holder) && reaches_another(holder))
    }

    pub(super) fn can_serve(&self, member: Member) -> bool {
        self.members.willingness(member.node) == Willingness::Ready
    }

    pub(super) fn has_been_lost_for(&self, member: Member, time: Duration) -> bool {
        let peer = self.detector.peer(member.node);
        peer.is_some_and(|peer| !peer.health.in_contact() && self.now.since(peer.since) >= time)
    }

    /// For a `member` that is in reach now.
    pub(super) fn has_been_in_reach_for(
        &self,
        shard: ShardId,
        entry: &Entry,
        member: Member,
        time: Duration,
    ) -> bool {
        match self.relay_to(shard, entry, member) {
            // The backup may be just slower to lose it than this node, or quicker to find it again.
            Some(relay) => {
                self.has_been_lost_for(member, LASTING_CUT + time) && self.is_steady_for(relay, time)
            }
            None => self.detector.peer(member.node).is_some_and(|peer| self.now.since(peer.since) >= time),
        }
    }

    /// Whether `member` could be made a backup of an exposed shard now.
    pub(super) fn may_cover(&self, shard: ShardId, entry: &Entry, member: Member) -> bool {
        let holders: Vec<_> = entry.holders().collect();
        // Only the owner sends to a backup. But a holder that is cut off from another keeps the shard from being handed
        // over, and for a second zone alone that is too much: see `may_join`.
        self.would_cover(member, &holders)
            && self.is_in_reach(shard, entry, member)
            && self.may_list(entry, member)
            && (holders.len() < self.settings.copies || self.hears_all(member, entry.holders()))
    }

    /// A kept copy that could, and is among those that have `caught_up`.
    pub(super) fn ready_to_cover(&self, shard: ShardId, entry: &Entry, caught_up: u32) -> Option<Member> {
        let is_ready =
            |&(at, member): &(usize, Member)| is_in(caught_up, at) && self.may_cover(shard, entry, member);
        entry.kept().enumerate().find(is_ready).map(|(_, member)| member)
    }

    /// Gives an exposed shard one more backup. A kept copy comes first, since it needs only what it has missed.
    pub(super) fn cover(
        &self,
        shard: ShardId,
        entry: &Entry,
        complete: u8,
        caught_up: u32,
        moves: &mut usize,
    ) -> Option<Entry> {
        let holders: Vec<_> = entry.holders().collect();
        if !self.is_exposed(&holders) {
            return None;
        }
        let is_short = holders.len() < self.settings.copies;
        let is_fit = |&member: &Member| self.may_cover(shard, entry, member);
        let with = |member, cause| {
            let backups = entry.backups.iter().copied().chain([member]).collect();
            (entry.backups.len() < MAX_BACKUPS)
                .then(|| self.next_entry(shard, entry, self.me, backups, cause))
        };
        if let Some(member) = self.ready_to_cover(shard, entry, caught_up) {
            return with(member, Cause::Readmitted);
        }
        let lost = self.members.iter().map(|node| node.member).filter(|&it| !self.health(it).in_contact());
        let member = entry.kept().chain(self.by_willingness(shard)).chain(lost).find(is_fit)?;
        let peer = self.detector.peer(member.node)?;
        let is_too_soon = (entry.lists(member) || !peer.health.in_contact())
            && !self.has_been_in_reach_for(shard, entry, member, HEAD_START);
        // Each rewrite makes a backup that is filling begin again, so a node that comes and goes could keep it from ending.
        let would_starve = (peer.flaps || !peer.health.in_contact()) && !all_complete(entry, complete);
        if is_too_soon || would_starve || self.must_hand_over(entry) {
            return None;
        }
        // A copy that is being made already takes no turn.
        if !is_short
            && !matches!(self.standing(shard, entry), Some(Standing::Owner { has_enlisted: true, .. }))
        {
            *moves = moves.checked_sub(1)?;
        }
        with(member, Cause::Move)
    }
}
