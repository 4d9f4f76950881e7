//! A third copy, or one in a second zone, that needs no write to etcd (rule 18).
//!
//! When a kept copy could be made a backup of an exposed shard, the owner proposes that, and *enlists* the copy without
//! waiting for the answer. Only a new epoch ends an enlistment, so one is always proposed: with the copy as a backup, or without it.
//!
//! While etcd is down it does the same with any other node. The entry does not foresee that, so such a node is not waited for: it is
//! asked, if it is in contact, before the shard starts afresh. The writer of the next entry may not know of it, so that
//! [keeps every such copy](Entry::keeps_unlisted) without naming it.

use std::time::Duration;

use keel_state::{Cause, Entry, Epoch, Member, ShardId, Standing};

use super::{Reconciler, all_complete};
use crate::Registration;

/// A copy that has not caught up is enlisted once it has been in reach for this long. Were etcd up, it would be a backup by then,
/// and a fill that began sooner would only have to begin again.
const WRITE_IS_OVERDUE: Duration = Duration::from_millis(400);
/// While a copy may be enlisted, a shard whose holders have all ended must wait for it, and its node may be dead. So that ends when
/// the node has been away for this long.
const ENLISTED_WITHIN: Duration = Duration::from_secs(120);

impl Reconciler<'_> {
    /// The nodes that this one's workers are to enlist. That is safe whatever etcd holds.
    pub fn enlistments(&self, is_store_out: bool) -> Vec<(ShardId, Epoch, Member)> {
        let enlistment = |(shard, entry): (ShardId, Option<&Entry>)| {
            let entry = entry
                .filter(|entry| entry.may_enlist || is_store_out && self.is_short_or_in_one_zone(entry))?;
            let Standing::Owner { complete_backups, caught_up_kept, has_enlisted: false, .. } =
                self.standing(shard, entry)?
            else {
                return None;
            };
            let overdue = || {
                let others = is_store_out.then(|| self.by_willingness(shard)).into_iter().flatten();
                let member =
                    entry.kept().chain(others).find(|&member| self.may_cover(shard, entry, member))?;
                let is_free = all_complete(entry, complete_backups) && !self.must_hand_over(entry);
                (is_free && self.has_been_in_reach_for(shard, entry, member, WRITE_IS_OVERDUE))
                    .then_some(member)
            };
            Some((shard, entry.epoch, self.ready_to_cover(shard, entry, caught_up_kept).or_else(overdue)?))
        };
        self.map.iter().filter_map(enlistment).collect()
    }

    /// Whether the owner in `entry` may have enlisted a node that it does not list. A cluster that has only one zone has none to enlist for that.
    pub(super) fn may_have_enlisted_any(&self, entry: &Entry) -> bool {
        let is_elsewhere = |node: &Registration| !self.members.share_zone(node.member.node, entry.owner.node);
        self.is_short_or_in_one_zone(entry)
            && (entry.holders().count() < self.settings.copies || self.members.all().any(is_elsewhere))
    }

    /// Whether nodes that `entry` does not foresee must say that they have no copy. An owner that still runs has enlisted nobody
    /// if it cannot lead, but an earlier one may have.
    fn asks_all(&self, entry: &Entry) -> bool {
        entry.keeps_unlisted || self.members.has_ended(entry.owner) && self.is_short_or_in_one_zone(entry)
    }

    /// Whether this node is one of those, and has none that could serve. A kept copy that the entry awaits in vain says so too.
    pub(super) fn was_not_enlisted(&self, shard: ShardId, entry: &Entry) -> bool {
        let has_no_copy = || match entry.lists(self.me) {
            true => {
                entry.awaits_in_vain(|member| self.members.has_ended(member))
                    && !matches!(self.standing(shard, entry), Some(Standing::Filling | Standing::Complete))
            }
            // One of an earlier epoch counts, since the worker may be about to keep that copy.
            false => self.reports[shard.index()]
                .is_none_or(|it| matches!(it.standing, Standing::Bystander | Standing::LogOnly)),
        };
        // An owner that can lead may yet enlist it. A kept copy says that it is stranded only if the owner cannot.
        let is_vacant = || {
            let mut witnesses = entry.kept().filter(|&it| it != self.me && !self.members.has_ended(it));
            self.cannot_lead(shard, entry, entry.owner)
                || witnesses.any(|it| self.cannot_lead(shard, entry, it))
        };
        self.asks_all(entry) && has_no_copy() && is_vacant()
    }

    /// Whether a node in contact has yet to say so. One that is silent may have been dead for weeks.
    pub(super) fn awaits_answer(&self, shard: ShardId, entry: &Entry) -> bool {
        let mut others = self.members.iter().map(|node| node.member).filter(|&it| it != self.me);
        self.asks_all(entry)
            && others.any(|it| self.health(it).in_contact() && !self.cannot_lead(shard, entry, it))
    }

    /// The same holders in a new epoch, if packets wait for an enlisted copy that cannot be made a backup after all.
    pub(super) fn discharge(&self, shard: ShardId, entry: &Entry) -> Option<Entry> {
        matches!(self.standing(shard, entry), Some(Standing::Owner { has_enlisted: true, .. }))
            .then(|| self.next_entry(shard, entry, self.me, entry.backups.clone(), Cause::BackupFailed))
    }

    /// Whether the entry after `old`, which has these `holders`, is to let its owner enlist a copy.
    pub(super) fn may_enlist(&self, old: &Entry, holders: &[Member]) -> bool {
        // What has lapsed is not renewed. But an entry with enough holders may never have let its owner enlist, and so says nothing
        // of how long its kept copies have been away. Nor does the time for which this node has missed one, which begins again
        // when it starts or another node returns.
        let has_not_lapsed = old.may_enlist || old.holders().count() >= self.settings.copies;
        let has_just_left = |member: Member| match self.detector.silence_of(member.node, self.now) {
            Some(silence) => has_not_lapsed && silence < ENLISTED_WITHIN,
            // A node that never heard the copy takes the last writer's word. To wait too long only costs time.
            None => old.may_enlist,
        };
        let may_return = |member: Member| {
            (old.is_holder(member) || has_just_left(member))
                && !self.members.has_ended(member)
                && self.would_cover(member, holders)
                && !self.has_been_lost_for(member, ENLISTED_WITHIN)
        };
        old.listed().any(may_return)
    }
}
