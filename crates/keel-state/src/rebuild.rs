//! A table of another size, which a complete copy builds beside its own (rule 19).
//!
//! Records are copied in slot order, and those that have been copied are kept up to date from the copy's log. So the packet
//! path knows nothing of it, nothing is sent, and the copy stays complete whatever happens meanwhile.

use std::hash::{Hash, Hasher};

use crate::changes::redo;
use crate::log::Log;
use crate::{Derived, LogPosition, Record, ShardId, Slot, Store, fill};

pub(crate) struct Rebuild<R: Record, D> {
    pub shard: ShardId,
    pub store: Store<R, D>,
    /// Before this slot, the store is what the log says up to `applied`. From there on it is empty.
    reached: Slot,
    applied: LogPosition,
}

impl<R: Record, D: Derived<R>> Rebuild<R, D> {
    /// Into an empty `store`, for the copy that has `log`.
    pub fn new(shard: ShardId, mut store: Store<R, D>, log: &Log) -> Self {
        store.assign(shard);
        Self { shard, store, reached: Slot(0), applied: log.end() }
    }

    /// Applies the batches that the log of the `source` has gained. Returns false if the rebuild must be given up, as when the copy has undone
    /// a batch that was applied here.
    pub fn follow(&mut self, source: &Store<R, D>, log: &Log) -> bool {
        if log.best_match(self.applied) != self.applied {
            return false;
        }
        self.store.date_changes_as(source);
        log.changes_after(self.applied.seq).for_each(|changes| redo(changes, &mut self.store, self.reached));
        self.applied = log.end();
        self.store.damage().is_none()
    }

    /// Copies up to `most` more records from a table that is just what the [followed](Self::follow) log says. Stops at
    /// one that is damaged, which `source` then knows.
    pub fn copy(&mut self, source: &mut Store<R, D>, most: usize) {
        self.store.date_changes_as(source);
        let mut records = source.records_from(self.reached).peekable();
        for _ in 0..most {
            let Some((slot, record)) = records.next_if(|&(slot, _)| source.is_intact(slot)) else { break };
            source.prefetch_ahead_of(slot);
            self.store.follow(slot, Some(record));
        }
        self.store.settle();
        let stopped_at = records.peek().map(|&(slot, _)| slot);
        drop(records);
        self.reached = stopped_at.inspect(|&slot| source.check(slot)).unwrap_or(fill::ALL);
    }

    /// Whether the store has every record.
    pub fn is_complete(&self) -> bool {
        self.reached == fill::ALL && self.store.damage().is_none()
    }
}

impl<R: Record, D: Derived<R>> Hash for Rebuild<R, D> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let Self { shard, store, reached, applied } = self;
        (shard, store, reached, applied).hash(hasher);
    }
}
