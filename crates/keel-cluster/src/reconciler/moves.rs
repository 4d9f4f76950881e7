//! What the reconciler does when nothing has failed: it walks each shard to where it belongs, one rewrite at a time.

use std::time::Duration;

use keel_state::{Cause, Entry, MAX_BACKUPS, Member, ShardId, Standing};

use super::{Reconciler, Step, all_complete, is_in};
use crate::Health;
use crate::members::Willingness;

/// A shard that has not drained by now is handed over all the same, at the cost of the packets that it holds.
const DRAIN_PATIENCE: Duration = Duration::from_millis(100);

impl Reconciler<'_> {
    /// Whether this node owns the shard, and it is not where it should be.
    pub(crate) fn is_misplaced(&self, shard: ShardId, entry: &Entry) -> bool {
        entry.owner == self.me && {
            let wanted = self.choose(shard, Vec::new(), |_| true);
            wanted.first() != Some(&self.me)
                || entry.holders().count() != wanted.len()
                || wanted.iter().any(|&member| !entry.is_holder(member))
        }
    }

    /// Whether this node owns the shard, and a backup is being filled.
    pub(super) fn is_growing(&self, shard: ShardId, entry: &Entry) -> bool {
        entry.owner == self.me
            && match self.standing(shard, entry) {
                Some(Standing::Owner { complete_backups, .. }) => !all_complete(entry, complete_backups),
                _ => true,
            }
    }

    /// One step towards the placement: add a backup, hand over, or drop a backup. None of them leaves fewer
    /// complete copies than are wanted (rule 8), or than two if a node [must be let go](Self::lets_leavers_go).
    pub(super) fn walk(
        &self,
        shard: ShardId,
        entry: &Entry,
        complete: u8,
        drained: bool,
        moves: &mut usize,
    ) -> Option<Step> {
        let (stopped_in, stopped_at) = self.stopped[shard.index()];
        let stopped = stopped_in == entry.epoch;
        let drained = drained || self.now.since(stopped_at) >= DRAIN_PATIENCE;
        if let Some(heir) = self.urgent_heir(entry, complete) {
            if !stopped {
                return Some(Step::Stop(entry.epoch));
            }
            let mut backups = entry.backups.clone();
            let owner = std::mem::replace(&mut backups[heir], self.me);
            return drained.then(|| Step::Write(self.next_entry(shard, entry, owner, backups, Cause::Move)));
        }
        // One that is missing is about to be lost, and a failover will deal with it.
        let is_missing =
            |holder: Member| self.health(holder).in_contact() && self.detector.is_missing(holder.node);
        let steady =
            entry.holders().all(|holder| self.is_in_reach(shard, entry, holder) && !is_missing(holder));
        if !(stopped || self.calm && steady && all_complete(entry, complete)) {
            return None;
        }
        let may_grow = !self.must_hand_over(entry);
        let fit = |member| entry.is_holder(member) || may_grow && self.may_join(member, entry);
        let mut wanted = self.choose(shard, Vec::new(), fit);
        self.span_zones(shard, &mut wanted, |member| may_grow && self.hears_staying(member, entry));
        let (mut owner, mut backups) = (entry.owner, entry.backups.clone());
        let connected = self.best_connected(shard, entry);
        // A failover takes what backups it can get, so even one of those may be cut off from another.
        let best = wanted.iter().find(|&&member| self.hears_all(member, entry.holders()));
        let heir = entry.backups.iter().position(|backup| Some(backup) == connected.as_ref().or(best));
        let heir = heir.filter(|&at| is_in(complete, at) && self.may_be_given_shards(entry.backups[at]));
        if stopped {
            // If there is no heir after all, the same entry with a new epoch ends the stop.
            if let Some(heir) = heir {
                drained.then(|| std::mem::swap(&mut owner, &mut backups[heir]))?;
            }
        } else if let Some(&member) = wanted.iter().find(|&&member| !entry.is_holder(member))
            && entry.backups.len() < MAX_BACKUPS
        {
            // Kept copies are let go first, or the log would be retained for them again while the new backup fills.
            // That goes for those of a zone that is down too, or no node could be drained until it was back.
            if entry.awaits_kept && entry.holders().count() >= self.settings.copies {
                // One that is back is only catching up, and `cover` will take it.
                let is_back = entry.kept().any(|kept| self.may_cover(shard, entry, kept));
                let same = self.next_entry(shard, entry, owner, backups, Cause::Protected);
                return (*moves > 0 && !is_back)
                    .then(|| Step::Write(Entry { past: Vec::new(), awaits_kept: false, ..same }));
            }
            *moves = moves.checked_sub(1).filter(|_| entry.past.is_empty())?;
            backups.push(member);
        } else if heir.is_some() {
            return Some(Step::Stop(entry.epoch));
        } else {
            // The only copy in another zone is not wanted while its node is missing, but it is no surplus.
            let beside = |backup: Member| Vec::from_iter(entry.holders().filter(|&other| other != backup));
            let covers = |backup: Member| self.would_cover(backup, &beside(backup));
            let surplus =
                entry.backups.iter().position(|&backup| !wanted.contains(&backup) && !covers(backup))?;
            // A policy that this node lacks may ask for more copies.
            let is_current = self.policy >= entry.policy;
            // Kept copies are let go first, or the entry would go on listing it among them.
            let may_leave =
                entry.past.is_empty() && self.may_leave(backups[surplus], &beside(backups[surplus]));
            (is_current && (entry.holders().count() > self.settings.copies || may_leave))
                .then(|| backups.remove(surplus))?;
        }
        Some(Step::Write(self.next_entry(shard, entry, owner, backups, Cause::Move)))
    }

    /// Whether this node has lost its routers, and a backup could forward in its place. The shard's packets are lost
    /// until one does, so the handover must not wait for a copy to a better node. The new owner makes that copy.
    pub(super) fn must_hand_over(&self, entry: &Entry) -> bool {
        self.urgent_heir(entry, u8::MAX).is_some()
    }

    /// The place of the best such backup among the `complete` ones. As in a failover, nothing waits for its probation,
    /// for another backup's copy, or for the members to be calm.
    fn urgent_heir(&self, entry: &Entry, complete: u8) -> Option<usize> {
        if !self.members.is_unrouted(self.me.node) {
            return None;
        }
        let can_lead = |&(at, &backup): &(usize, &Member)| {
            is_in(complete, at)
                && self.health(backup).in_contact()
                && self.detector.is_ready(backup.node)
                && self.members.willingness(backup.node) == Willingness::Ready
                // This node can still relay between the other two.
                && (self.hears_all(backup, entry.holders()) || self.has_three_holders(entry))
        };
        let rank = |&(_, &backup): &(usize, &Member)| !self.may_be_given_shards(backup);
        entry.backups.iter().enumerate().filter(can_lead).min_by_key(rank).map(|(at, _)| at)
    }

    /// Whether a planned move may give a node a copy. One that is cut off from a holder could be handed the shard,
    /// lose it to that holder, and be given it again, for as long as the link is broken. A draining backup does not
    /// count, or neither end of such a link could be drained.
    pub(super) fn may_join(&self, member: Member, entry: &Entry) -> bool {
        self.may_be_given_shards(member) && self.hears_staying(member, entry)
    }

    fn hears_staying(&self, member: Member, entry: &Entry) -> bool {
        let stays = |&holder: &Member| holder == entry.owner || !self.members.is_draining(holder.node);
        self.hears_all(member, entry.holders().filter(stays))
    }

    fn may_be_given_shards(&self, member: Member) -> bool {
        self.health(member) == Health::Settled && !self.is_behind(member)
    }
}
