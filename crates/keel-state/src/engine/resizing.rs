//! Brings a worker's tables to the size that their entries ask for (rule 19).
//!
//! One is [rebuilt](crate::rebuild) at a time, so that a worker needs memory for only one more table.

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};
use std::time::Duration;

use keel_stages::Stage;

use super::{Engine, Role};
use crate::rebuild::Rebuild;
use crate::replica::Table;
use crate::{Arrangement, BurstFunction, Derived, Event, Record, Seq, ShardId, Sizing, Slot, Store, Time};

/// How often one of the tables that wait is looked at.
const LOOK_EVERY: Duration = Duration::from_millis(1);
/// The most records that an owner then moves out of the slots that a smaller table lacks.
const MOVED_AT_ONCE: usize = 128;

/// Where the work stands.
pub(super) struct Resizer<R: Record, D> {
    /// The shards whose tables may not have their new size yet. Each has the batch since which its records have fitted in that.
    waiting: VecDeque<(ShardId, Option<Seq>)>,
    rebuild: Option<Box<Rebuild<R, D>>>,
    looked_at: Time,
    /// Whether the last look found something to do, and not only something to wait for.
    is_advancing: bool,
}

impl<R: Record, D> Default for Resizer<R, D> {
    fn default() -> Self {
        Self { waiting: VecDeque::new(), rebuild: None, looked_at: Time::default(), is_advancing: false }
    }
}

impl<R: Record, D> Resizer<R, D> {
    pub fn is_busy(&self) -> bool {
        !self.waiting.is_empty() && (self.is_advancing || self.rebuild.is_some())
    }
}

impl<R: Record, D: Derived<R>> Hash for Resizer<R, D> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let Self { waiting, rebuild, looked_at: _, is_advancing: _ } = self;
        (waiting, rebuild).hash(hasher);
    }
}

impl<F: BurstFunction> Engine<F> {
    /// For a walk that goes through this worker's table of a shard over several rounds.
    pub fn arrangement(&self, shard: ShardId) -> Option<Arrangement> {
        let store = self.store(shard)?;
        let usable_slots = store.usable().records;
        Some(Arrangement {
            resized_in: self.shards[shard.index()].sizing.map(|sizing| sizing.since),
            usable_slots,
            next_to_move: store.next_record(Slot(usable_slots)),
        })
    }

    /// Takes in that a shard of this worker has its role under a new entry. A rebuild goes on through any change of role.
    ///
    /// No node writes an entry that is wrong about a table's size, but one can be stored by hand. The table is then brought to that size
    /// all the same, and its owner keeps within both until the next epoch.
    pub(super) fn review_size(&mut self, id: ShardId) {
        let (sizing, size) = (self.shards[id.index()].sizing, self.store(id).map(Store::size));
        let lacks_room = sizing.zip(size).is_some_and(|(sizing, size)| !size.covers(sizing.usable()));
        self.events.add(Event::MessagesMalformed, lacks_room.into());
        let is_due = |it: &Sizing| it.resize.is_some() || size.is_some_and(|size| size != it.size);
        let target = sizing.filter(is_due).map(|it| it.target());
        self.resizer.waiting.retain(|&(shard, _)| shard != id);
        self.resizer.waiting.extend(target.map(|_| (id, None)));
        self.resizer.is_advancing |= target.is_some();
        if let Some(old) =
            self.resizer.rebuild.take_if(|it| it.shard == id && Some(it.store.size()) != target)
        {
            self.stores.retire(old.store);
        }
    }

    /// For a shard that has gone to another worker, which begins again.
    pub(super) fn cancel_rebuild(&mut self, id: ShardId) {
        if let Some(rebuild) = self.resizer.rebuild.take_if(|it| it.shard == id) {
            self.stores.retire(rebuild.store);
        }
    }

    /// Copies up to so many `records` into the new table, or sees whether one can be begun.
    #[inline]
    pub(super) fn advance_resize(&mut self, now: Time, records: impl FnOnce(&Self) -> usize) {
        if !self.resizer.waiting.is_empty() {
            let _stage = Stage::Copy.enter();
            self.look_at_waiting_table(now);
            self.advance_rebuild(now, records(self));
        }
    }

    /// Call this in every round that sends or acknowledges batches, since the log may forget them in the next.
    #[inline]
    pub(super) fn keep_rebuild_current(&mut self) {
        if self.resizer.rebuild.is_some() {
            self.follow_log();
        }
    }

    #[cold]
    fn follow_log(&mut self) {
        let has_failed = |rebuild: &mut Box<Rebuild<_, _>>| {
            let role = &self.shards[rebuild.shard.index()].role;
            !role.complete_copy().is_some_and(|(source, log)| rebuild.follow(source, log))
        };
        if let Some(failed) = self.resizer.rebuild.take_if(has_failed) {
            self.stores.retire(failed.store);
        }
    }

    #[cold]
    fn look_at_waiting_table(&mut self, now: Time) {
        if now.since(self.resizer.looked_at) < LOOK_EVERY {
            return;
        }
        self.resizer.looked_at = now;
        let Some((id, mut fits_since)) = self.resizer.waiting.pop_front() else { return };
        let shard = &mut self.shards[id.index()];
        let Some(target) = shard.sizing.as_ref().map(Sizing::target) else { return };
        let has_target = shard.role.complete_copy().is_some_and(|(store, _)| store.size() == target);
        self.resizer.is_advancing = match &mut shard.role {
            _ if has_target => return,
            Role::Bystander => return,
            Role::Owner(owner) => {
                owner.set_time(now);
                owner.vacate_unusable_slots(MOVED_AT_ONCE, self.round_trip.window())
            }
            Role::Backup(_) | Role::Recovering(_) => false,
        };
        if let Some((store, log)) = shard.role.complete_copy() {
            let grows = target.covers(store.size());
            // Only this epoch's owner keeps within the new size, and only what is committed is never undone.
            if !grows && fits_since.is_none() && log.end().epoch == shard.epoch && store.fits_in(target) {
                fits_since = Some(log.last());
            }
            let may_begin = grows || fits_since.is_some_and(|seq| log.committed() >= seq);
            if may_begin && self.resizer.rebuild.is_none() && !matches!(shard.role, Role::Recovering(_)) {
                self.resizer.is_advancing = true;
                self.resizer.rebuild = match self.stores.try_take(target) {
                    // The entry gives it a dimension that this function's tables do not have.
                    Some(new) if new.size() != target => {
                        self.events.count(Event::MessagesMalformed);
                        return self.stores.retire(new);
                    }
                    new => new.map(|new| Box::new(Rebuild::new(id, new, log))),
                };
            }
        }
        match self.resizer.is_advancing {
            true => self.resizer.waiting.push_front((id, fits_since)),
            false => self.resizer.waiting.push_back((id, fits_since)),
        }
    }

    #[cold]
    fn advance_rebuild(&mut self, now: Time, records: usize) {
        let Some(id) = self.resizer.rebuild.as_ref().map(|rebuild| rebuild.shard) else { return };
        if let Role::Owner(owner) = &mut self.shards[id.index()].role {
            owner.set_time(now);
            owner.seal_leftovers();
        }
        self.follow_log();
        let Some(mut rebuild) = self.resizer.rebuild.take() else { return };
        match &mut self.shards[id.index()].role {
            Role::Owner(owner) => {
                rebuild.copy(&mut owner.store, records);
                owner.store.expect_undamaged();
                if rebuild.is_complete() {
                    owner.swap_store(&mut rebuild.store, &self.settings);
                }
            }
            Role::Backup(backup) => {
                let Table::Complete(store) = &mut backup.replica.table else {
                    unreachable!("it has followed")
                };
                rebuild.copy(store, records);
                if rebuild.is_complete() {
                    std::mem::swap(store, &mut rebuild.store);
                    backup.replica.ack_due = true;
                }
            }
            // It may wait for a long time, and the other tables would wait with it.
            Role::Recovering(_) | Role::Bystander => return self.stores.retire(rebuild.store),
        }
        if rebuild.is_complete() {
            self.events.count(Event::TablesResized);
            self.stores.retire(rebuild.store);
            self.resizer.is_advancing = true;
        } else {
            self.resizer.rebuild = Some(rebuild);
        }
    }
}
