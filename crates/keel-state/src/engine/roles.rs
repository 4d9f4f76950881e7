//! What a new entry in the map does to a shard here, and what the worker tells the node in return.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Custody, Engine, Role, Shard};
use crate::backup::Backup;
use crate::clock::ShardClock;
use crate::comparison::Comparison;
use crate::log::Log;
use crate::message::Term;
use crate::owner::Owner;
use crate::recovery::Recovery;
use crate::replica::{Replica, Supplies, Table};
use crate::{BurstFunction, Entry, Epoch, LogPosition, Member, Seq, ShardId, Time};

/// What a node has of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Standing {
    /// Nothing.
    Bystander,
    /// It has some of the log, but no table, and will get none in this epoch.
    LogOnly,
    /// It is a backup or an enlisted copy whose table is not complete yet.
    Filling,
    /// It has a complete table that may lack released changes: it is a kept copy, or a backup that was one and has yet
    /// to catch up. It could take over, but would have to ask others before it served.
    Kept,
    /// It is a backup or an enlisted copy, with a complete table and every released change, and could take over and serve at once.
    Complete,
    /// It owns the shard, but may lack released changes, and does not serve yet (rule 14).
    Recovering {
        /// One bit for each member, in the order of [`Entry::listed`], that has not answered or has a later log.
        awaited: u32,
    },
    /// It owns the shard.
    Owner {
        /// One bit for each backup, in the entry's order, that is complete and has a batch of this epoch.
        complete_backups: u8,
        /// The same for each kept copy, in the order of [`Entry::kept`], that has also caught up.
        caught_up_kept: u32,
        /// Packets wait for a kept copy too, until the epoch ends.
        has_enlisted: bool,
        /// The entry asks for tables of another size, and every holder has one.
        is_resized: bool,
        /// It has stopped, and every backup has its whole log.
        drained: bool,
        /// It lost its state, and forwards nothing until its ports have rested.
        resting: bool,
    },
}

impl Standing {
    /// Whether it has every record, as of some point of the log.
    pub fn has_complete_table(self) -> bool {
        !matches!(self, Self::Bystander | Self::LogOnly | Self::Filling)
    }
}

/// A shard's standing on this node in one epoch. Decisions about the map are made from these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    /// The shard.
    pub shard: ShardId,
    /// The newest epoch that its worker has adopted.
    pub epoch: Epoch,
    /// What the worker has of it.
    pub standing: Standing,
}

impl Report {
    /// Whether it shows that `member`, whose report it is, could serve under `entry` without asking any other node.
    /// The report may be from an earlier epoch.
    pub fn is_complete_under(&self, entry: &Entry, member: Member) -> bool {
        let is_current = matches!(self.standing, Standing::Complete | Standing::Owner { .. });
        let began = if entry.cause.starts_empty() { entry.epoch } else { Epoch(0) };
        let is_enlisted = self.epoch == entry.epoch && !entry.is_holder(member);
        is_current && (is_enlisted || self.epoch > entry.last_epoch_without(member)) && self.epoch >= began
    }
}

impl<F: BurstFunction> Engine<F> {
    /// Adopts an entry that the map's store has committed. One that is not newer than the last is ignored.
    pub fn adopt(&mut self, now: Time, id: ShardId, entry: &Entry) {
        let shard = &self.shards[id.index()];
        if entry.epoch <= shard.epoch || !entry.is_well_formed() {
            return;
        }
        if entry.cause.is_failover() {
            self.trouble_owners(now);
        }
        let Shard { owner, epoch, .. } = self.shards[id.index()];
        if owner == Some(self.me)
            && entry.owner != self.me
            && (entry.cause.is_failover() || entry.epoch != epoch.next())
        {
            self.withdraw_credits(id);
        }
        let has_custody = self.review_custody(id, entry);
        let shard = &mut self.shards[id.index()];
        let follows_on = entry.epoch == shard.epoch.next();
        // A copy from before a loss has nothing in common with the log that began after it.
        let same_log = !entry.cause.starts_empty() && entry.losses == shard.losses;
        let finished_resize = entry.sizing.filter(|sizing| sizing.since > shard.epoch);
        shard.sizing = entry.sizing;
        (shard.epoch, shard.owner, shard.losses) = (entry.epoch, Some(entry.owner), entry.losses);
        self.route(id);
        if !has_custody {
            self.cancel_rebuild(id);
            return self.visit_depot(now, id);
        }
        let shard = &mut self.shards[id.index()];
        let was_unlisted = matches!(&shard.role, Role::Backup(backup) if backup.is_unlisted);
        let mut old = match std::mem::replace(&mut shard.role, Role::Bystander) {
            Role::Owner(mut owner) if entry.owner == self.me && follows_on && same_log => {
                owner.set_time(now);
                owner.change_backups(entry);
                shard.role = Role::Owner(owner);
                return self.review_size(id);
            }
            Role::Owner(owner) => Some(owner.resign(&mut self.events)),
            Role::Recovering(recovery) => Some(recovery.replica),
            Role::Backup(backup) => Some(backup.replica),
            Role::Bystander => None,
        };
        // Rule 12. A partial table is of no use to a new owner, and one that always begins again leaves one case to get right.
        let is_kept = same_log && (entry.lists(self.me) || was_unlisted && entry.keeps_unlisted);
        if let Some(replica) = old.as_mut().filter(|replica| !is_kept || !replica.is_complete()) {
            replica.discard_table(&mut *self.stores);
        }
        // Rule 19. The shard was protected without this copy when the resize ended.
        if let Some(replica) =
            old.as_mut().filter(|it| finished_resize.is_some_and(|sizing| !it.has_reached(&sizing)))
        {
            replica.discard_table(&mut *self.stores);
        }
        if entry.lists(self.me) || old.as_ref().is_some_and(Replica::is_complete) {
            self.shards[id.index()].role = self.take_role(now, id, entry, old.filter(|_| is_kept));
        }
        self.review_size(id);
        self.activate(id);
        self.serve_if_recovered(now, id);
    }

    /// Stops serving a shard that is still in `epoch`, so that it can be handed over once it has drained. If
    /// that takes too long, it serves again before its waiting packets go stale.
    pub fn stop(&mut self, now: Time, shard: ShardId, epoch: Epoch) {
        let shard = &mut self.shards[shard.index()];
        if let Role::Owner(owner) = &mut shard.role
            && shard.epoch == epoch
        {
            owner.stop(now + self.settings.hold / 4);
        }
    }

    /// Has packets wait for one more node, if the shard is still in `epoch`. See [`Entry::may_enlist`].
    pub fn enlist(&mut self, now: Time, shard: ShardId, epoch: Epoch, member: Member) {
        let shard = &mut self.shards[shard.index()];
        if let Role::Owner(owner) = &mut shard.role
            && shard.epoch == epoch
        {
            owner.set_time(now);
            owner.enlist(member);
        }
    }

    /// An owner asks a node that its entry does not list where it stands only if it has enlisted it.
    #[cold]
    pub(super) fn answer_call(&mut self, now: Time, from: Member, term: Term) {
        let shard = &mut self.shards[term.shard.index()];
        if matches!((&shard.role, &shard.custody), (Role::Bystander, Custody::Here))
            && (shard.epoch, shard.owner) == (term.epoch, Some(from))
        {
            let mut replica = Replica::new(Table::None, log_after(now, Seq(0)), Comparison::default());
            replica.log.clock.begin_epoch(now);
            shard.role = Role::Backup(Box::new(Backup::unlisted(replica, term, from)));
            self.activate(term.shard);
        }
    }

    /// Throws away a table that can never serve, if the shard is still in `epoch`: one that is partial, one that is unlisted and
    /// not enlisted, or that of an owner which is still recovering. Messages that were on their way could otherwise change that after the node
    /// has said that nothing will (rule 11).
    pub fn abandon(&mut self, shard: ShardId, epoch: Epoch) {
        let shard = &mut self.shards[shard.index()];
        match &mut shard.role {
            Role::Backup(backup) if shard.epoch == epoch => backup.abandon(&mut *self.stores),
            Role::Recovering(recovery) if shard.epoch == epoch => {
                recovery.replica.discard_table(&mut *self.stores)
            }
            _ => {}
        }
    }

    /// The standings that have changed, oldest first.
    pub fn poll_report(&mut self) -> impl Iterator<Item = Report> {
        self.reports.drain(..)
    }

    /// The latest standing of every shard that this worker has a copy of.
    pub fn standings(&self) -> impl Iterator<Item = Report> {
        self.active.iter().filter_map(|shard| self.shards[shard.index()].reported)
    }

    pub(super) fn report_changes(&mut self, id: ShardId) {
        let shard = &mut self.shards[id.index()];
        let standing = match &shard.role {
            // Only the worker that has the copy speaks for the node.
            Role::Bystander if !matches!(shard.custody, Custody::Here) => return,
            Role::Bystander => Standing::Bystander,
            Role::Backup(backup) => backup.standing(),
            Role::Recovering(recovery) => recovery.standing(),
            Role::Owner(owner) => Standing::Owner {
                complete_backups: owner.complete_backups(),
                caught_up_kept: owner.caught_up_kept(),
                has_enlisted: owner.enlisted().is_some(),
                is_resized: shard.sizing.and_then(|it| it.resize).is_some_and(|it| owner.is_resized(it.to)),
                drained: owner.is_drained(),
                resting: owner.is_resting(),
            },
        };
        let report = Report { shard: id, epoch: shard.epoch, standing };
        if shard.reported.replace(report) != Some(report) {
            self.reports.push(report);
        }
    }

    /// Has a new owner begin to serve, as soon as it may.
    #[inline]
    pub(super) fn serve_if_recovered(&mut self, now: Time, id: ShardId) {
        let shard = &mut self.shards[id.index()];
        if matches!(&shard.role, Role::Recovering(recovery) if recovery.may_serve())
            && let Role::Recovering(recovery) = std::mem::replace(&mut shard.role, Role::Bystander)
        {
            let term = Term { shard: id, epoch: shard.epoch };
            let mut owner = Owner::new(
                recovery.replica,
                term,
                &recovery.entry,
                &self.settings,
                now,
                (&self.surroundings.cuts, self.surroundings.reach(id)),
            );
            self.introduce(now, &mut owner);
            self.function.begin_owning(id);
            if owner.comparison.is_hurried() {
                self.verifier.hurry(id);
            }
            self.shards[id.index()].role = Role::Owner(Box::new(owner));
        }
    }

    /// For a node that has a copy under `entry`, with whatever it has `kept`.
    fn take_role(
        &mut self,
        now: Time,
        shard: ShardId,
        entry: &Entry,
        kept: Option<Replica<F::Record, F::Derived>>,
    ) -> Role<F::Record, F::Derived> {
        let (term, leads) = (Term { shard, epoch: entry.epoch }, entry.owner == self.me);
        let mut replica = match kept {
            Some(Replica { table, log, comparison, .. }) => Replica::new(table, log, comparison),
            // Under any other entry an owner with no copy stays closed, which is safe where empty is not (rule 11).
            None if leads && entry.cause.starts_empty() => {
                let store =
                    Supplies { shard, sizing: &entry.sizing, stores: &mut *self.stores }.empty_store();
                let log = log_after(now, Seq(self.settings.first_batch.0 - 1));
                Replica::new(Table::Complete(store), log, Comparison::default())
            }
            None => Replica::new(Table::None, log_after(now, Seq(0)), Comparison::default()),
        };
        replica.log.clock.begin_epoch(now);
        match leads {
            true => Role::Recovering(Box::new(Recovery::new(replica, term, entry.clone()))),
            false => Role::Backup(Box::new(Backup::new(replica, self.me, term, entry))),
        }
    }
}

fn log_after(now: Time, seq: Seq) -> Log {
    Log::after(LogPosition { epoch: Epoch(0), seq }, ShardClock::new(now, Duration::ZERO))
}
