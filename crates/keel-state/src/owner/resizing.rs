//! The owner's part in a change of its shard's size (rule 19).

use super::Owner;
use crate::{Derived, Record, Settings, Slot, Store, TableSize};

impl<R: Record, D: Derived<R>> Owner<R, D> {
    /// Whether every holder has a complete table of this `size`, which is the target of the epoch's resize.
    pub fn is_resized(&self, size: TableSize) -> bool {
        self.store.size() == size && self.backups.iter().all(|backup| backup.is_resized)
    }

    /// Moves up to `most` records out of the slots that a smaller table will not have, through the log. Returns whether it moved
    /// any. While there are more records than that table holds, it waits for some to expire.
    pub fn vacate_unusable_slots(&mut self, most: usize, window: u64) -> bool {
        let (mut from, mut moved) = (Slot(self.store.usable().records), 0);
        // As in a background copy, half the window is left to live traffic.
        while moved < most
            && self.has_room()
            && self.is_protected()
            // A record that moved would be paid twice, or never.
            && self.faults().debts.next_slot().is_none()
            && (self.log.uncommitted() as u64) < window / 2
            && self.store.used().records <= self.store.usable().records
            && let Some(slot) = self.store.next_record(from)
        {
            self.transact(|state| {
                let record = state.get(slot);
                state.remove(slot);
                state.insert(&record).expect("a record has just been removed");
            });
            (from, moved) = (slot, moved + 1);
        }
        self.seal_leftovers();
        moved > 0
    }

    /// Goes on with a `store` that has the same records, and leaves the old one in its place.
    pub fn swap_store(&mut self, store: &mut Store<R, D>, settings: &Settings) {
        store.limit_to(self.store.usable());
        std::mem::swap(&mut self.store, store);
        // The new store has an alarm for every record, and may lack these slots.
        self.put_off.clear();
        self.retention_bound = settings.retained_log_bytes(self.store.capacity() * size_of::<R>());
    }
}
