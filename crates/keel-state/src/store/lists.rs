//! The records that a function must find without their keys: those that [sleep](Record::sleeps_under), and those that ask to be
//! [listed](Record::listed_under). Every copy keeps the lists, at a constant cost for each change, so a new owner has them at once.

use std::cell::Cell;
use std::ops::RangeInclusive;

use super::Store;
use super::links::Links;
use super::sleepers::Sleepers;
use crate::{Derived, Record, Slot};

/// A table has one list for so many slots. Keys that have the same hash share it.
const SLOTS_FOR_LIST: usize = 8;

pub(super) struct Lists {
    /// A node for each slot, and then one that stands before the first record of each list.
    links: Links,
    slots: u32,
    sleepers: Sleepers,
    /// Sleepers included.
    len: usize,
    walked: Cell<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum List {
    OfSleepers(u128),
    Other(u64),
}

impl List {
    #[inline(always)]
    fn of(record: Option<&impl Record>) -> Option<Self> {
        record?.sleeps_under().map(Self::OfSleepers).or(record?.listed_under().map(Self::Other))
    }
}

impl Lists {
    pub fn new(capacity: usize) -> Self {
        let links = Links::new(Self::nodes_for(capacity));
        Self { links, slots: capacity as u32, sleepers: Sleepers::default(), len: 0, walked: Cell::new(0) }
    }

    fn nodes_for(capacity: usize) -> usize {
        capacity + capacity.div_ceil(SLOTS_FOR_LIST)
    }

    pub fn bytes_for(capacity: usize) -> usize {
        Self::nodes_for(capacity) * Links::BYTES_PER_NODE
    }

    pub fn touch(&mut self) {
        self.links.touch();
    }

    /// Prefetches what it would touch if the record in `slot` joined a list or left one.
    #[inline(always)]
    pub fn prefetch(&self, slot: Slot) {
        if self.len > 0 {
            self.links.prefetch(slot.0);
        }
    }

    #[inline(always)]
    pub fn observe<R: Record>(&mut self, slot: Slot, old: Option<&R>, new: Option<&R>) {
        let (old, new) = (List::of(old), List::of(new));
        if old != new {
            old.inspect(|&list| self.leave(list, slot));
            new.inspect(|&list| self.join(list, slot));
        }
    }

    #[inline(always)]
    fn join(&mut self, list: List, slot: Slot) {
        self.len += 1;
        match list {
            List::OfSleepers(key) => self.sleepers.add(&mut self.links, key, slot),
            List::Other(key) => self.append(key, slot),
        }
    }

    #[inline(never)]
    fn append(&mut self, key: u64, slot: Slot) {
        self.links.insert_before(slot.0, self.head_of(key));
    }

    #[inline(always)]
    fn leave(&mut self, list: List, slot: Slot) {
        self.len -= 1;
        match list {
            List::OfSleepers(key) => self.sleepers.remove(&mut self.links, key, slot),
            List::Other(_) => self.links.remove(slot.0),
        }
    }

    #[inline(always)]
    fn head_of(&self, key: u64) -> u32 {
        self.slots + Links::pick(key, self.slots.div_ceil(SLOTS_FOR_LIST as u32))
    }
}

impl<R: Record, D: Derived<R>> Store<R, D> {
    /// How many of the records [sleep](Record::sleeps_under).
    #[inline]
    pub fn sleepers(&self) -> usize {
        self.lists.sleepers.len()
    }

    /// How many records transactions have read in its lists, which is their only way to any but by a key.
    pub fn records_walked(&self) -> u64 {
        self.lists.walked.get()
    }

    fn walk_to(&self, node: u32) -> (Slot, &R) {
        self.lists.walked.update(|it| it + 1);
        (Slot(node), &self.records[node as usize])
    }

    pub(crate) fn listed_with(&self, key: u64) -> impl Iterator<Item = (Slot, &R)> {
        self.lists.links.from(self.lists.head_of(key)).skip(1).map(|node| self.walk_to(node))
    }

    pub(crate) fn turn_list_to(&mut self, slot: Slot) {
        match List::of(self.get(slot)).filter(|_| !self.has_objected()) {
            Some(List::OfSleepers(key)) => self.lists.sleepers.turn_to(key, slot),
            Some(List::Other(key)) => {
                let head = self.lists.head_of(key);
                self.lists.links.remove(head);
                self.lists.links.insert_before(head, slot.0);
            }
            None => {}
        }
    }

    pub(crate) fn sleepers_under(&self, keys: RangeInclusive<u128>) -> impl Iterator<Item = (Slot, &R)> {
        let nodes = self.lists.sleepers.firsts(keys).flat_map(|first| self.lists.links.from(first.0));
        nodes.map(|node| self.walk_to(node))
    }

    pub(crate) fn next_offer(&self, need: u8, keys: RangeInclusive<u128>) -> Option<u128> {
        self.lists.sleepers.next_offer(need, keys)
    }

    pub(crate) fn decline(&mut self, need: u8, keys: RangeInclusive<u128>) {
        self.lists.sleepers.decline(need, keys);
    }

    /// Says that the room of the sleeper in `slot` could be had now.
    #[inline]
    pub(crate) fn offer_room(&mut self, slot: Slot) {
        if self.lists.sleepers.is_sought()
            && let Some(key) = self.get(slot).and_then(R::sleeps_under)
        {
            self.lists.sleepers.offer(&mut self.lists.links, key, slot);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;
    use zerocopy::{FromBytes, Immutable, IntoBytes};

    use super::*;
    use crate::{HashKey, Key, ShardTime};

    const SLOTS: u32 = 40;

    /// Whether it sleeps (1) or is listed (2), and under which key.
    #[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
    #[repr(C)]
    struct Member([u8; 4]);

    impl Record for Member {
        type Key = Key;

        const INDEXES: usize = 0;

        fn key(&self, _: usize) -> Key {
            unreachable!("it has no index")
        }

        fn deadline(&self) -> ShardTime {
            ShardTime(1)
        }

        fn set_deadline(&mut self, _: ShardTime) {}

        fn sleeps_under(&self) -> Option<u128> {
            (self.0[0] == 1).then_some(self.0[1].into())
        }

        fn listed_under(&self) -> Option<u64> {
            (self.0[0] == 2).then_some(self.0[1].into())
        }
    }

    fn sorted<'a>(records: impl Iterator<Item = (Slot, &'a Member)>, wanted: [u8; 2]) -> Vec<Slot> {
        let mut slots = Vec::from_iter(records.filter(|(_, it)| it.0[..2] == wanted).map(|(slot, _)| slot));
        slots.sort_unstable();
        slots
    }

    proptest! {
        #[test]
        fn lists_have_what_a_pass_through_the_table_finds_and_offers_stand_until_they_are_declined(
            steps in prop::collection::vec((0..9u8, 0..SLOTS, 0..9u8), 1..300),
        ) {
            let (mut store, mut declined) = (Store::<Member, ()>::new(SLOTS as usize, HashKey([1, 2]), ()), BTreeSet::new());
            for (action, slot, key) in steps.into_iter().map(|(action, slot, key)| (action, Slot(slot), key)) {
                match action {
                    0..5 => store.put(slot, &Member([action % 3, key, 0, 0])),
                    5 => store.remove(slot),
                    6 => store.turn_list_to(slot),
                    7 => {
                        store.next_offer(1, 0..=9);
                        store.decline(1, key.into()..=key.into());
                        declined.insert(u128::from(key));
                    }
                    _ => {
                        store.offer_room(slot);
                        store.get(slot).and_then(Record::sleeps_under).inspect(|key| _ = declined.remove(key));
                    }
                }
                let all = || store.records_from(Slot(0));
                let keys = BTreeSet::from_iter(all().filter_map(|(_, it)| it.sleeps_under()));
                declined.retain(|it| keys.contains(it));
                prop_assert_eq!(store.sleepers(), all().filter(|(_, it)| it.0[0] == 1).count());
                prop_assert_eq!(sorted(store.sleepers_under(0..=key.into()), [1, key]), sorted(all(), [1, key]));
                prop_assert_eq!(sorted(store.listed_with(key.into()), [2, key]), sorted(all(), [2, key]));
                let mut later = keys.range(u128::from(key)..).copied();
                prop_assert_eq!(store.next_offer(0, key.into()..=9), later.clone().next());
                prop_assert_eq!(store.next_offer(1, key.into()..=9), later.find(|it| !declined.contains(it)));
            }
        }
    }
}
