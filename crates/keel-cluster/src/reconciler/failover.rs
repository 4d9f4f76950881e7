//! What the reconciler does when a holder has failed: a takeover, a new backup, or as a last resort an empty shard.

use std::time::Duration;

use keel_state::{Cause, Entry, Epoch, MAX_LISTED, Member, ShardId, Sizing, Standing};

use super::{Reconciler, is_in};
use crate::Health;

impl Reconciler<'_> {
    /// For a backup, a kept copy or an enlisted one that has a complete table.
    pub(super) fn take_over(&self, shard: ShardId, entry: &Entry) -> Option<Entry> {
        let is_vacant = self.cannot_lead(shard, entry, entry.owner);
        let has_failed = self.health(entry.owner) == Health::Failed && !self.spares_owner(shard, entry);
        if !(is_vacant || has_failed || self.must_step_between(shard, entry)) {
            return None;
        }
        // A later run of this node has replaced this one, even if its registration is not known here.
        let is_later_run = |holder: Member| holder.node == self.me.node && !self.members.has_ended(holder);
        let cause = match entry.is_holder(self.me) {
            true => Cause::Takeover,
            false if entry.holders().any(is_later_run) => return None,
            false if self.may_recover(shard, entry, is_vacant) => Cause::Recovery,
            false => return None,
        };
        let survives = |&backup: &Member| backup != self.me && self.health(backup) != Health::Failed;
        self.successor(shard, entry, entry.backups.iter().copied().filter(survives).collect(), cause)
    }

    /// Whether a kept copy should take over. It was replaced because it seemed to have failed, so the fault may well be
    /// its own, and an owner that it deposed in vain could not go on without its answer.
    fn may_recover(&self, shard: ShardId, entry: &Entry, is_vacant: bool) -> bool {
        // Unless it is enlisted, it cannot serve until one of the present holders has answered. If all have ended, it takes
        // over to find that out.
        let is_enlisted = self.standing(shard, entry) == Some(Standing::Complete);
        let in_contact = || entry.holders().filter(|&holder| self.health(holder).in_contact());
        let may_find_out = || {
            entry.holders().all(|holder| self.members.has_ended(holder))
                && self.founder(shard, entry).is_none()
        };
        let can_ask = in_contact().next().is_some() || may_find_out();
        let backups_agree =
            in_contact().all(|backup| self.detector.is_cut_from(backup.node, entry.owner.node));
        // A complete backup would serve sooner, and has had one timeout to take over.
        let lost_at = self.detector.peer(entry.owner.node).map(|owner| owner.since);
        let has_waited = lost_at.is_some_and(|at| self.now.since(at) >= self.detector.timeout());
        (is_enlisted || can_ask) && (is_vacant || backups_agree && has_waited)
    }

    pub(super) fn replace_backups(&self, shard: ShardId, entry: &Entry, complete: u8) -> Option<Entry> {
        let stays = |&(at, &backup): &(usize, &Member)| match self.health(backup) {
            _ if self.is_in_reach(shard, entry, backup) => true,
            Health::Failed => false,
            // It would take the shard from us, but cannot without a complete copy.
            Health::Outranks => is_in(complete, at),
            _ => true,
        };
        let staying: Vec<_> =
            entry.backups.iter().enumerate().filter(stays).map(|(_, backup)| *backup).collect();
        if staying.len() == entry.backups.len() {
            return None;
        }
        self.successor(shard, entry, staying, Cause::BackupFailed)
    }

    /// Puts a kept copy that has caught up in the place of a backup that is still filling. That protects the shard at
    /// once, so it does not wait for the node's probation, unless the node keeps failing.
    pub(super) fn readmit(
        &self,
        shard: ShardId,
        entry: &Entry,
        complete: u8,
        caught_up: u32,
    ) -> Option<Entry> {
        if 1 + complete.count_ones() as usize >= self.settings.copies {
            return None;
        }
        let mut backups = entry.backups.clone();
        // A failover that found too few nodes has left a place free.
        let displaced = match entry.holders().count() >= self.settings.copies {
            true => Some(backups.remove((0..backups.len()).rfind(|&at| !is_in(complete, at))?)),
            false => None,
        };
        let staying = std::iter::once(self.me).chain(backups.iter().copied());
        let is_fit = |member: Member| match self.health(member) {
            Health::Settled => true,
            Health::Returning => self.detector.peer(member.node).is_some_and(|peer| !peer.flaps),
            _ => false,
        };
        let costs_a_zone = |member| {
            let holders: Vec<_> = staying.clone().chain([member]).collect();
            displaced.is_some_and(|displaced| self.would_cover(displaced, &holders))
        };
        let (_, returning) = entry.kept().enumerate().find(|&(at, member)| {
            is_in(caught_up, at)
                && is_fit(member)
                && !costs_a_zone(member)
                && self.hears_all(member, staying.clone())
        })?;
        backups.push(returning);
        Some(self.next_entry(shard, entry, self.me, backups, Cause::Readmitted))
    }

    /// Whether a recovering owner waits only for members that have ended, so that it will never serve.
    pub(super) fn waits_in_vain(&self, entry: &Entry, awaited: u32) -> bool {
        entry.listed().enumerate().all(|(at, member)| !is_in(awaited, at) || self.members.has_ended(member))
    }

    /// Whether this node should tell the others that it has no table and will get none. That is of use to them only
    /// if the owner cannot lead either, or waits for it as a backup.
    pub fn is_stranded(&self, shard: ShardId, entry: &Entry) -> bool {
        self.cannot_lead(shard, entry, self.me)
            && (self.cannot_lead(shard, entry, entry.owner) || entry.backups.contains(&self.me))
            || self.was_not_enlisted(shard, entry)
    }

    /// Whether none of this node's own shards waits for the holders of a past epoch.
    pub fn has_recovered(&self) -> bool {
        self.map.iter().all(|(shard, entry)| {
            entry
                .filter(|it| it.owner == self.me && !it.past.is_empty())
                .is_none_or(|it| matches!(self.standing(shard, it), Some(Standing::Owner { .. })))
        })
    }

    /// A new epoch for the same holders, in which a backup that has given up a damaged table is filled again. That backup
    /// may have been complete at its last acknowledgement, so no kept copy is let go on its word (rule 15).
    pub(super) fn refill(&self, shard: ShardId, entry: &Entry) -> Option<Entry> {
        let lacks_table = |&it: &Member| !self.members.has_ended(it) && self.cannot_lead(shard, entry, it);
        entry.backups.iter().any(lacks_table).then(|| Entry {
            past: entry.past_with_this_epoch(|member| self.members.has_ended(member)),
            keeps_unlisted: entry.keeps_unlisted || self.may_have_enlisted_any(entry),
            ..self.next_entry(shard, entry, self.me, entry.backups.clone(), Cause::BackupFailed)
        })
    }

    /// Whether a member is known to have no complete table in this epoch, now or later. One that is merely out of
    /// reach may have one, however long it takes to come back.
    pub(super) fn cannot_lead(&self, shard: ShardId, entry: &Entry, member: Member) -> bool {
        match self.detector.peer(member.node) {
            _ if member == self.me => self.standing(shard, entry) == Some(Standing::LogOnly),
            _ if self.members.has_ended(member) => true,
            Some(peer) => peer.member == member && peer.stranded.contains(&(shard, entry.epoch)),
            None => false,
        }
    }

    /// Rule 11.
    pub(super) fn is_lost(&self, shard: ShardId, entry: &Entry) -> bool {
        let has_no_listed_copy = entry.listed().all(|member| self.cannot_lead(shard, entry, member))
            || entry.awaits_in_vain(|member| self.members.has_ended(member));
        has_no_listed_copy && !self.awaits_answer(shard, entry)
    }

    /// The node that starts a shard afresh whose kept copies can never serve. None of those takes over meanwhile: it would only
    /// find that out, and under its entry the shard would wait for every other kept copy to say so too.
    fn founder(&self, shard: ShardId, entry: &Entry) -> Option<Member> {
        let is_in_vain = entry.awaits_in_vain(|member| self.members.has_ended(member));
        is_in_vain.then(|| self.by_willingness(shard).find(|&member| !entry.lists(member)))?
    }

    /// An empty shard, for a new cluster or in place of one that is `lost`.
    pub(super) fn create(&self, shard: ShardId, lost: Option<&Entry>) -> Option<Entry> {
        let epoch = lost.map_or(Epoch(1), |lost| lost.epoch.next());
        let founder = lost.and_then(|lost| self.founder(shard, lost));
        let chosen = self.calm.then(|| self.choose(shard, founder.into_iter().collect(), |_| true))?;
        let (&owner, backups) =
            chosen.split_first().filter(|&(&owner, backups)| owner == self.me && !backups.is_empty())?;
        let (cause, losses, opens_at_ms) = match lost {
            Some(lost) => {
                (Cause::Afresh, lost.losses.saturating_add(1), self.remaining_rest(lost).as_millis() as u64)
            }
            None => (Cause::Created, 0, 0),
        };
        let policy = lost.map_or(0, |lost| lost.policy).max(self.policy);
        Some(Entry {
            epoch,
            owner,
            backups: backups.to_vec(),
            past: Vec::new(),
            awaits_kept: false,
            may_enlist: false,
            keeps_unlisted: false,
            cause,
            losses,
            opens_at_ms,
            policy,
            sizing: self.table_size.map(Sizing::new),
            worker: self.placement.worker(shard),
            home: None,
            rest_s: lost.map_or(0, |lost| lost.rest_s).max(self.rest_s()),
        })
    }

    /// A lost shard's ports have been resting since the last of its copies stopped. Each node speaks only for itself, so
    /// one wrong clock or one old disk shortens nothing (rule 11).
    fn remaining_rest(&self, lost: &Entry) -> Duration {
        let rested = lost.listed().map(|member| self.members.downtime(member)).min();
        let rest = self.settings.rest.max(Duration::from_secs(lost.rest_s.into()));
        rest.saturating_sub(rested.unwrap_or_default()).max(self.rests_until.since(self.now))
    }

    /// Whether a shard that is short of copies may have this node as a backup. That does not wait for its probation,
    /// unless it keeps failing: a node that has only stalled has its tables ready, and the others may have run out.
    fn may_be_called_on(&self, member: Member) -> bool {
        match self.health(member) {
            _ if self.is_behind(member) => false,
            Health::Settled => true,
            Health::Returning => self.detector.peer(member.node).is_some_and(|peer| !peer.flaps),
            _ => false,
        }
    }

    /// Whether the entry after `old` has room to name `member`, and as many others as one rewrite may add.
    pub(super) fn may_list(&self, old: &Entry, member: Member) -> bool {
        let listed = old.listed().filter(|&member| !self.members.has_ended(member)).count();
        listed + self.settings.copies <= MAX_LISTED || old.lists(member)
    }

    /// The entry after `old`, with this node as owner, the backups that are `staying`, and others to make up the
    /// number. With no backup to be had there is no entry: the shard stalls rather than run on one copy.
    fn successor(&self, shard: ShardId, old: &Entry, staying: Vec<Member>, cause: Cause) -> Option<Entry> {
        let fits = |member| self.may_list(old, member);
        let holders = std::iter::once(self.me).chain(staying).collect();
        let holders = self.choose(shard, holders, |member| fits(member) && self.may_be_called_on(member));
        let mut holders = self.choose(shard, holders, fits);
        self.span_zones(shard, &mut holders, fits);
        let backups = holders.split_off(1);
        (!backups.is_empty()).then(|| self.next_entry(shard, old, self.me, backups, cause))
    }
}
