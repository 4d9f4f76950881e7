//! What a new entry in the map does to a shard here, and what the worker tells the node in return.

use serde::{Deserialize, Serialize};

use super::{Engine, Role};
use crate::backup::Backup;
use crate::log::Log;
use crate::message::Term;
use crate::owner::Owner;
use crate::replica::Replica;
use crate::{Entry, Epoch, Holder, NetworkFunction, ShardId, Time};

/// What a node has of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Standing {
    /// Nothing.
    Bystander,
    /// It is a backup whose copy is not complete yet.
    Filling,
    /// It is a backup with a complete copy, and could take over.
    Complete,
    /// It owns the shard.
    Owner {
        /// One bit for each backup, in the entry's order, whose copy is complete.
        complete_backups: u8,
        /// It has stopped, and every backup has its whole log.
        drained: bool,
        /// It lost its state, and forwards nothing until its ports have rested.
        resting: bool,
    },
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

impl<F: NetworkFunction> Engine<F> {
    /// Adopts an entry that the map's store has committed. One that is not newer than the last is ignored.
    pub fn adopt(&mut self, now: Time, id: ShardId, entry: &Entry) {
        let shard = &mut self.shards[id.index()];
        if entry.epoch <= shard.epoch || !entry.is_well_formed() {
            return;
        }
        let follows_on = entry.epoch == shard.epoch.next();
        (shard.epoch, shard.owner) = (entry.epoch, Some(entry.owner.member));
        let role = std::mem::replace(&mut shard.role, Role::Bystander);
        if !shard.runs_here {
            return;
        }
        let leads = entry.owner.member == self.me;
        let role = match role {
            Role::Owner(mut owner) if leads && follows_on && owner.replica.since == entry.owner.since => {
                owner.change_backups(entry, &mut self.events);
                Role::Owner(owner)
            }
            Role::Owner(owner) => {
                let replica = owner.resign(&mut self.events);
                self.take_role(now, id, entry, Some(replica))
            }
            Role::Backup(backup) => self.take_role(now, id, entry, Some(backup.replica)),
            Role::Bystander => self.take_role(now, id, entry, None),
        };
        let shard = &mut self.shards[id.index()];
        if leads && matches!(role, Role::Bystander) {
            shard.owner = None;
        }
        shard.role = role;
        self.activate(id);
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

    /// Throws away a copy that is still partial in `epoch`, because its owner has ended. Batches that were on
    /// their way could otherwise complete it after the node has said that nothing will (rule 11).
    pub fn abandon(&mut self, shard: ShardId, epoch: Epoch) {
        let shard = &mut self.shards[shard.index()];
        if shard.epoch == epoch
            && matches!(&shard.role, Role::Backup(backup) if !backup.replica.complete)
            && let Role::Backup(backup) = std::mem::replace(&mut shard.role, Role::Bystander)
        {
            self.stores.retire(backup.replica.store);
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
            Role::Bystander => Standing::Bystander,
            Role::Backup(backup) if backup.replica.complete => Standing::Complete,
            Role::Backup(_) => Standing::Filling,
            Role::Owner(owner) => Standing::Owner {
                complete_backups: owner.complete_backups(),
                drained: owner.is_drained(),
                resting: owner.is_resting(),
            },
        };
        let report = Report { shard: id, epoch: shard.epoch, standing };
        if shard.reported.replace(report) != Some(report) {
            self.reports.push(report);
        }
    }

    fn take_role(
        &mut self,
        now: Time,
        shard: ShardId,
        entry: &Entry,
        mut old: Option<Replica<F::Record, F::Derived>>,
    ) -> Role<F::Record, F::Derived> {
        let place = entry.holder(self.me);
        // Rule 7. A partial copy is not carried over either: it is of no use to a new owner, and a copy that
        // always begins afresh leaves one case to get right.
        let carried =
            old.take_if(|replica| replica.complete && place.is_some_and(|me| me.since == replica.since));
        if let Some(replica) = old {
            self.stores.retire(replica.store);
        }
        let term = Term { shard, epoch: entry.epoch };
        let Some(me) = place else { return Role::Bystander };
        if me != entry.owner {
            let replica = carried.unwrap_or_else(|| self.empty_replica(now, shard, me));
            return Role::Backup(Box::new(Backup::new(replica, term, entry.owner.member)));
        }
        let replica = match carried {
            Some(replica) => replica,
            // The shard is new, or starts afresh: empty is all there is.
            None if me.since == entry.epoch => {
                let log = Log::starting_at(self.settings.first_batch);
                Replica { complete: true, log, ..self.empty_replica(now, shard, me) }
            }
            // No rule writes such an entry. Closed is safe, and empty is not (rule 11).
            None => return Role::Bystander,
        };
        Role::Owner(Box::new(Owner::new(replica, term, entry, &self.settings, now)))
    }

    fn empty_replica(&mut self, now: Time, shard: ShardId, me: Holder) -> Replica<F::Record, F::Derived> {
        let mut store = self.stores.take();
        store.assign(shard);
        Replica::empty(store, me.since, now)
    }
}
