//! One copy of one shard's state: a flat table of records, and everything that follows from them.
//!
//! The owner and its backups change a store through the same two calls, [`Store::put`] and [`Store::remove`].
//! A backup therefore has its indexes, timers and derived state ready at all times, and a takeover has nothing
//! to rebuild.

mod bitmap;
mod index;
#[cfg(test)]
mod tests;
mod timers;

use aes::Aes128Enc;
use aes::cipher::{BlockEncrypt, KeyInit};
use keel_memory::{Flat, prefetch};

pub(crate) use self::bitmap::Bitmap;
use self::index::Index;
use self::timers::Timers;
use crate::{Derived, Key, Record, ShardId, ShardTime, Slot};

/// A secret for hashing keys, since subscribers choose them and could otherwise aim at one bucket.
#[derive(Clone, Copy)]
pub struct HashKey(pub [u64; 2]);

/// A shard's records of type `R`, and the state `D` that is derived from them.
pub struct Store<R: Record, D> {
    records: Flat<R>,
    occupied: Bitmap,
    len: usize,
    /// Where the search for a vacant slot goes on. Flows that open together so lie together.
    last_filled: usize,
    indexes: Vec<Index>,
    timers: Timers,
    /// A key is one block, and with the processor's help AES is quicker than any hash that is as hard to predict.
    hasher: Aes128Enc,
    derived: D,
}

/// The most records that one shard can hold. An index entry needs its other bits for a tag.
pub const MAX_RECORDS: usize = 1 << 26;

impl<R: Record, D: Derived<R>> Store<R, D> {
    /// An empty store with room for `capacity` records, which every copy of a shard must agree on.
    pub fn new(capacity: usize, hash_key: HashKey, derived: D) -> Self {
        assert!((1..=MAX_RECORDS).contains(&capacity), "a shard cannot hold {capacity} records");
        Self {
            records: Flat::zeroed(capacity),
            occupied: Bitmap::new(capacity),
            len: 0,
            last_filled: 0,
            indexes: (0..R::INDEXES).map(|_| Index::new(capacity)).collect(),
            timers: Timers::new(capacity),
            hasher: Aes128Enc::new(&<[u8; 16]>::into(zerocopy::transmute!(hash_key.0))),
            derived,
        }
    }

    /// Faults in all the store's memory. This takes a while, so do it away from the packet path.
    pub fn touch(&mut self) {
        self.records.touch();
        self.occupied.touch();
        self.indexes.iter_mut().for_each(Index::touch);
        self.timers.touch();
        self.derived.touch();
    }

    /// Empties the store, so that it can serve any shard with its memory still in place. This takes a while too.
    pub fn clear(&mut self) {
        (0..self.capacity() as u32).for_each(|slot| self.remove(Slot(slot)));
        self.timers.clear_all();
    }

    /// The state that follows from the records.
    pub fn derived(&self) -> &D {
        &self.derived
    }

    /// How many flows the records stand for.
    pub fn flows(&self) -> usize {
        self.derived.flows(self.len)
    }

    /// The records in slot order, from `first` on.
    pub fn records_from(&self, first: Slot) -> impl Iterator<Item = (Slot, &R)> {
        let next = |from| self.occupied.next(from, true);
        std::iter::successors(next(first.index()), move |at| next(at + 1))
            .map(|at| (Slot(at as u32), &self.records[at]))
    }

    pub(crate) fn assign(&mut self, shard: ShardId) {
        self.derived.assign(shard);
    }

    pub(crate) fn capacity(&self) -> usize {
        self.records.len()
    }

    pub(crate) fn short_of_room(&self) -> bool {
        self.len > self.capacity() / 8 * 7 || self.derived.short_of_room()
    }

    #[inline(always)]
    pub(crate) fn get(&self, slot: Slot) -> Option<&R> {
        // A vacant slot is all zeros, so the bitmap, which would be one more cache miss, is seldom needed.
        let record = &self.records[slot.index()];
        (record.as_bytes()[..4] != [0; 4] || self.occupied.get(slot.index())).then_some(record)
    }

    #[inline]
    pub(crate) fn hash(&self, key: Key) -> u64 {
        let mut block = key.0.to_le_bytes().into();
        self.hasher.encrypt_block(&mut block);
        u128::from_le_bytes(block.into()) as u64
    }

    #[inline]
    pub(crate) fn find(&self, index: usize, key: Key, hash: u64) -> Option<Slot> {
        self.indexes[index].find(hash, |slot| self.records[slot.index()].key(index) == key)
    }

    #[inline]
    pub(crate) fn prefetch_bucket(&self, index: usize, hash: u64) {
        self.indexes[index].prefetch(hash);
    }

    /// The slot that `find` will most likely return, whose record it prefetches. The bucket should be in the cache
    /// by now.
    #[inline(always)]
    pub(crate) fn guess(&self, index: usize, hash: u64) -> Option<Slot> {
        self.indexes[index].find(hash, |_| true).inspect(|&slot| self.prefetch_record(slot))
    }

    /// Prefetches all that replacing the slot's record with `new` would touch. A record that comes or goes misses
    /// the cache half a dozen times, and one after the other those misses cost more than twenty packets.
    #[inline]
    pub(crate) fn prefetch_change(&self, slot: Slot, new: Option<&R>) {
        let old = self.get(slot);
        if let Some(record) = old.xor(new) {
            (0..R::INDEXES).for_each(|index| self.prefetch_bucket(index, self.hash(record.key(index))));
            self.occupied.prefetch(slot.index());
        }
        if old.zip(new).is_none_or(|(old, new)| new.deadline().millis_since(old.deadline()) < 0) {
            self.timers.prefetch(slot);
        }
        self.derived.prepare(old, new);
    }

    #[inline]
    pub(crate) fn prefetch_record(&self, slot: Slot) {
        prefetch(&self.records[slot.index()]);
    }

    pub(crate) fn vacant_slot(&self) -> Option<Slot> {
        if self.len == self.capacity() {
            return None;
        }
        let at = self.occupied.next(self.last_filled, false).or_else(|| self.occupied.next(0, false))?;
        Some(Slot(at as u32))
    }

    /// Prefetches the slot that the next new record will get.
    pub(crate) fn prefetch_vacancy(&self) {
        if let Some(slot) = self.vacant_slot() {
            self.prefetch_record(slot);
            self.timers.prefetch(slot);
        }
    }

    /// Creates or replaces the record in `slot`.
    #[inline(always)]
    pub(crate) fn put(&mut self, slot: Slot, new: &R) {
        match self.get(slot) {
            Some(old) if old.is_alike(new) && new.deadline().millis_since(old.deadline()) >= 0 => {
                self.records[slot.index()] = *new
            }
            _ => self.put_anew(slot, new),
        }
    }

    #[inline(never)]
    fn put_anew(&mut self, slot: Slot, new: &R) {
        let old = self.get(slot).copied();
        for index in 0..R::INDEXES {
            let (old_key, new_key) = (old.map(|old| old.key(index)), new.key(index));
            if old_key != Some(new_key) {
                self.reindex(index, slot, old_key, Some(new_key));
            }
        }
        if old.is_none_or(|old| new.deadline().millis_since(old.deadline()) < 0) {
            self.timers.set(slot, new.deadline());
        }
        if old.is_none() {
            self.occupied.set(slot.index(), true);
            self.len += 1;
            self.last_filled = slot.index();
        }
        self.derived.observe(old.as_ref(), Some(new));
        self.records[slot.index()] = *new;
    }

    /// A backup that is still filling may be told to remove a record that it never had.
    pub(crate) fn remove(&mut self, slot: Slot) {
        let Some(old) = self.get(slot).copied() else { return };
        for index in 0..R::INDEXES {
            self.reindex(index, slot, Some(old.key(index)), None);
        }
        self.timers.clear(slot);
        self.records[slot.index()].zero();
        self.occupied.set(slot.index(), false);
        self.len -= 1;
        self.derived.observe(Some(&old), None);
    }

    /// Fills `due` with up to `most` slots whose deadline may have come by `now`, and returns whether there may
    /// be more. The caller must [`rearm`](Self::rearm) each that it does not remove.
    pub(crate) fn ring(&mut self, now: ShardTime, most: usize, due: &mut Vec<Slot>) -> bool {
        due.clear();
        self.timers.ring(now, most, due);
        due.iter().for_each(|&slot| self.prefetch_record(slot));
        self.timers.is_ringing(now)
    }

    /// Sets the slot's alarm for its record's deadline, or for `earliest` if that is later.
    pub(crate) fn rearm(&mut self, slot: Slot, earliest: ShardTime) {
        if let Some(deadline) = self.get(slot).map(R::deadline) {
            self.timers.set(slot, if deadline.millis_since(earliest) > 0 { deadline } else { earliest });
        }
    }

    fn reindex(&mut self, index: usize, slot: Slot, old: Option<Key>, new: Option<Key>) {
        if let Some(hash) = old.map(|key| self.hash(key)) {
            self.indexes[index].remove(hash, slot);
        }
        if let Some(hash) = new.map(|key| self.hash(key)) {
            self.indexes[index].insert(hash, slot);
        }
    }
}
