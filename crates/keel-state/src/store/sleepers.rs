//! The records that [sleep](Record::sleeps_under), so that a new flow finds the one whose room it needs (rule 9).
//!
//! After a failover every flow that times out falls asleep, and hardly any is ever looked for. So a copy only notes in which *part* of
//! the keys each lies. A part is put in order when a transaction first asks for it, and is kept so while the store has any sleeper.

use std::cell::OnceCell;
use std::ops::RangeInclusive;

use keel_memory::{Flat, prefetch_element};

use crate::{Record, Slot};

/// A part for each value of a key's top byte. The last two share one, so that a byte can also say "none".
const PARTS: usize = u8::MAX as usize;
/// How many records are being fetched while a part is listed.
const LISTED_AHEAD: usize = 8;

pub(super) struct Sleepers {
    /// For each slot: one more than the number of its record's part, or zero if that does not sleep.
    marks: Flat<u8>,
    /// A bit for each part that may have any.
    used: [u64; PARTS.div_ceil(64)],
    /// Each part's, by key and then by slot.
    in_order: OnceCell<Vec<OnceCell<Vec<Slot>>>>,
    len: usize,
}

fn part_of(key: u128) -> usize {
    ((key >> 120) as usize).min(PARTS - 1)
}

impl Sleepers {
    /// The most memory that it takes for each slot. It takes only the first byte until there is a fault.
    pub const BYTES_PER_SLOT: usize = size_of::<u8>() + size_of::<Slot>();

    pub fn new(capacity: usize) -> Self {
        Self { marks: Flat::zeroed(capacity), used: Default::default(), in_order: OnceCell::new(), len: 0 }
    }

    /// The first records fall asleep just after a failover, when a worker can least wait for pages.
    pub fn touch(&mut self) {
        self.marks.touch();
    }

    /// The `new` record has replaced the `old` one among the `records`.
    #[inline(always)]
    pub fn observe<R: Record>(&mut self, records: &[R], slot: Slot, old: Option<&R>, new: Option<&R>) {
        let (old, new) = (old.and_then(R::sleeps_under), new.and_then(R::sleeps_under));
        if old.is_some() || new.is_some() {
            self.replace(records, slot, new);
        }
    }

    /// Prefetches what it would touch if the record in `slot` fell asleep, woke or ended.
    #[inline(always)]
    pub fn prefetch(&self, slot: Slot) {
        if self.len > 0 {
            prefetch_element(&self.marks, slot.index());
        }
    }

    #[inline(never)]
    pub fn replace<R: Record>(&mut self, records: &[R], slot: Slot, key: Option<u128>) {
        let mark = key.map_or(0, |key| part_of(key) as u8 + 1);
        if let Some(old) = std::mem::replace(&mut self.marks[slot.index()], mark).checked_sub(1) {
            self.len -= 1;
            if self.len == 0 {
                (self.used, self.in_order) = Default::default();
            } else if let Some(slots) = self.order_of(old.into()) {
                _ = slots.iter().position(|&it| it == slot).map(|at| slots.remove(at));
            }
        }
        if let Some(key) = key {
            self.len += 1;
            self.used[part_of(key) / 64] |= 1 << (part_of(key) % 64);
            if let Some(slots) = self.order_of(part_of(key)) {
                let is_before = |&it: &Slot| (records[it.index()].sleeps_under(), it) < (Some(key), slot);
                slots.insert(slots.partition_point(is_before), slot);
            }
        }
    }

    fn order_of(&mut self, part: usize) -> Option<&mut Vec<Slot>> {
        self.in_order.get_mut()?[part].get_mut()
    }

    /// For a store whose records have changed ahead of what it has [observed](Self::observe), since the order goes by those.
    #[inline]
    pub fn forget_order(&mut self) {
        self.in_order.take();
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn under<R: Record>(
        &self,
        records: &[R],
        keys: RangeInclusive<u128>,
    ) -> impl Iterator<Item = (u128, Slot)> {
        let (first, last) = keys.into_inner();
        let parts =
            (part_of(first)..=part_of(last)).filter(|part| self.used[part / 64] >> (part % 64) & 1 != 0);
        let slots = parts.flat_map(move |part| {
            let in_order = self.in_order.get_or_init(|| vec![OnceCell::new(); PARTS]);
            let slots = in_order[part].get_or_init(|| self.list(records, part));
            &slots[slots.partition_point(|it| records[it.index()].sleeps_under() < Some(first))..]
        });
        let keyed = slots.filter_map(|&slot| Some((records[slot.index()].sleeps_under()?, slot)));
        keyed.take_while(move |&(key, _)| key <= last)
    }

    #[cold]
    fn list<R: Record>(&self, records: &[R], part: usize) -> Vec<Slot> {
        let slots = Vec::from_iter(memchr::memchr_iter(part as u8 + 1, &self.marks));
        let mut keyed = Vec::from_iter(slots.iter().enumerate().map(|(at, &slot)| {
            slots.get(at + LISTED_AHEAD).inspect(|&&later| super::prefetch_whole(records, later));
            (records[slot].sleeps_under(), Slot(slot as u32))
        }));
        keyed.sort_unstable();
        Vec::from_iter(keyed.iter().map(|&(_, slot)| slot))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;
    use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

    use super::*;
    use crate::{Key, ShardTime};

    /// Whether it sleeps, and the top and bottom bytes of its key.
    #[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
    #[repr(C)]
    struct Sleeper([u8; 4]);

    fn key(top: u8, bottom: u8) -> u128 {
        u128::from(top) << 120 | u128::from(bottom)
    }

    impl Record for Sleeper {
        type Key = Key;

        const INDEXES: usize = 0;

        fn key(&self, _: usize) -> Key {
            unreachable!("it has no index")
        }

        fn deadline(&self) -> ShardTime {
            unreachable!("it has no alarm")
        }

        fn set_deadline(&mut self, _: ShardTime) {}

        fn sleeps_under(&self) -> Option<u128> {
            (self.0[0] != 0).then(|| key(self.0[1], self.0[2]))
        }
    }

    fn any_key() -> impl Strategy<Value = (u8, u8)> {
        (prop::sample::select(&[0, 1, 77, 254, 255][..]), 0..6u8)
    }

    proptest! {
        #[test]
        fn finds_what_an_ordered_set_would_whenever_it_is_first_asked(
            steps in prop::collection::vec((0..8u8, 0..40usize, any_key(), any_key()), 1..300),
        ) {
            let (mut records, mut sleepers) = ([Sleeper::new_zeroed(); 40], Sleepers::new(40));
            for (action, at, (top, bottom), last) in steps {
                let new = Sleeper([u8::from(action > 2), top, bottom, 0]);
                let old = std::mem::replace(&mut records[at], new);
                sleepers.observe(&records, Slot(at as u32), Some(&old), Some(&new));
                let all = BTreeSet::from_iter((0..40).filter_map(|at| Some((records[at].sleeps_under()?, Slot(at as u32)))));
                prop_assert_eq!(sleepers.len(), all.len());
                let keys = key(top, bottom)..=key(last.0, last.1);
                if action % 4 == 0 {
                    let expected = Vec::from_iter(all.into_iter().filter(|it| keys.contains(&it.0)));
                    prop_assert_eq!(Vec::from_iter(sleepers.under(&records, keys)), expected);
                }
            }
        }
    }
}
