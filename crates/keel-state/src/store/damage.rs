//! Finds a record that bad memory has changed, before anything that follows from the records is changed for it.
//!
//! The indexes and the derived state must see each record go as it came. Shown another, they would stop the node, with
//! all its other shards. So each slot has a parity of its record's [likeness](Record::likeness), and a copy that follows
//! the log checks that first. Damage to the other bits can stop nothing, and is left to the digests.
//!
//! An owner checks it before it acts on those bits or sends them. A backup would take them for right, and they would then
//! stop one node after another, wherever the shard went.
//!
//! A record can also be intact and yet [contradict](Derived::is_contradicted) the others, if the owner made it from damaged
//! derived state. That too costs a backup only its table.

use keel_memory::prefetch_element;

use super::Store;
use crate::{Derived, Record, Slot, invariant};

/// It is zero only for a vacant slot, and changes with any one byte of the likeness.
#[inline(always)]
pub(super) fn parity<R: Record>(record: Option<&R>) -> u16 {
    record.map_or(0, |record| {
        let folded = [30, 15].into_iter().fold(record.likeness(), |bits, shift| bits ^ bits >> shift);
        (folded ^ record.likeness() >> 60) as u16 | 1 << 15
    })
}

impl<R: Record, D: Derived<R>> Store<R, D> {
    /// The first slot in which damage was found. Such a store indexes nothing more, and is only fit to be dropped.
    #[inline]
    pub(crate) fn damage(&self) -> Option<Slot> {
        self.damage
    }

    #[inline]
    pub(crate) fn prefetch_parity(&self, slot: Slot) {
        prefetch_element(&self.parities, slot.index());
    }

    /// Call this before a change of `slot` that reaches beyond its record.
    #[inline(always)]
    pub(crate) fn check(&mut self, slot: Slot) {
        if !self.is_intact(slot) {
            self.note_damage(slot);
        }
    }

    /// The same, once the slot no longer holds the `old` record.
    #[inline(always)]
    pub(super) fn check_against(&mut self, slot: Slot, old: Option<&R>) {
        if parity(old) != self.parities[slot.index()] {
            self.note_damage(slot);
        }
    }

    #[inline(always)]
    pub(crate) fn is_intact(&self, slot: Slot) -> bool {
        parity(self.get(slot)) == self.parities[slot.index()]
    }

    /// Stops an owner whose `record`, as it was read from `slot`, is not what it wrote there. Its backup takes over.
    #[inline(always)]
    pub(crate) fn expect_intact(&self, slot: Slot, record: &R) {
        invariant!(
            parity(Some(record)) == self.parities[slot.index()],
            "a record has changed by itself, so this copy is damaged; start the node again, and test its memory"
        );
    }

    /// Stops an owner in whose table a [check](Self::check) has found damage.
    pub(crate) fn expect_undamaged(&self) {
        self.damage.inspect(|&slot| self.expect_intact(slot, &self.records[slot.index()]));
    }

    /// Stops an owner whose own derived state objects to a record that it had taken before.
    #[inline(always)]
    pub(crate) fn expect_consistent(&self) {
        invariant!(
            self.damage.is_none(),
            "a record now contradicts the others, so this copy is damaged; start the node again, and test its memory"
        );
    }

    /// Shows the derived state a record that has come, changed or gone.
    #[inline(always)]
    pub(super) fn observe(&mut self, slot: Slot, old: Option<&R>, new: Option<&R>) {
        if self.has_objected() {
            return;
        }
        self.derived.observe(old, new);
        self.lists.observe(slot, old, new);
        if new.is_some() && self.derived.is_contradicted() {
            self.note_damage(slot);
        }
    }

    #[cold]
    fn note_damage(&mut self, slot: Slot) {
        self.damage.get_or_insert(slot);
        self.indexed = 0;
    }

    /// Does what bad memory would.
    pub(crate) fn flip_bit(&mut self, slot: Slot, bit: usize) {
        self.records[slot.index()].as_mut_bytes()[bit / 8] ^= 1 << (bit % 8);
    }
}
