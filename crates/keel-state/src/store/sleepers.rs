//! The records that [sleep](crate::Record::sleeps_under), so that a new flow finds the one whose room it needs, or that there is none (rule 9).
//!
//! Those with one key are a *group*, in the order in which they fell asleep. A new group is *on offer* for every need. A transaction
//! that finds it of no use *declines* it, and no other meets it until expiry finds that one of its sleepers' room could be had.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use super::links::Links;
use crate::Slot;

/// For how many needs a function can keep [offers](crate::Transaction::next_offer) apart.
pub const NEEDS: u8 = 3;

#[derive(Default)]
pub(super) struct Sleepers {
    groups: BTreeMap<u128, Group>,
    /// For each need, the keys of the groups that are on offer.
    offers: [BTreeSet<u128>; NEEDS as usize],
    len: usize,
    /// Whether a transaction has looked for any since there were none. After most faults none does.
    is_sought: Cell<bool>,
}

struct Group {
    first: Slot,
    /// Whether it may be missing from any of the offers.
    is_declined: bool,
}

impl Sleepers {
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline(always)]
    pub fn is_sought(&self) -> bool {
        self.is_sought.get()
    }

    #[inline(never)]
    pub fn add(&mut self, links: &mut Links, key: u128, slot: Slot) {
        self.len += 1;
        let group = self.groups.entry(key).or_insert_with(|| {
            self.offers.iter_mut().for_each(|it| _ = it.insert(key));
            Group { first: slot, is_declined: false }
        });
        links.insert_before(slot.0, group.first.0);
    }

    #[inline(never)]
    pub fn remove(&mut self, links: &mut Links, key: u128, slot: Slot) {
        self.len -= 1;
        let next = Slot(links.next(slot.0));
        links.remove(slot.0);
        if next == slot {
            self.groups.remove(&key);
            self.offers.iter_mut().for_each(|it| _ = it.remove(&key));
            self.is_sought.set(self.is_sought() && self.len > 0);
        } else if let Some(group) = self.groups.get_mut(&key).filter(|it| it.first == slot) {
            group.first = next;
        }
    }

    /// The first sleeper of each group.
    pub fn firsts(&self, keys: RangeInclusive<u128>) -> impl Iterator<Item = Slot> {
        self.is_sought.set(self.len > 0);
        (!keys.is_empty()).then(|| self.groups.range(keys)).into_iter().flatten().map(|(_, it)| it.first)
    }

    pub fn turn_to(&mut self, key: u128, slot: Slot) {
        self.groups.entry(key).and_modify(|it| it.first = slot);
    }

    pub fn next_offer(&self, need: u8, keys: RangeInclusive<u128>) -> Option<u128> {
        self.offers[usize::from(need)].range(keys.start()..).next().copied().filter(|it| it <= keys.end())
    }

    pub fn decline(&mut self, need: u8, keys: RangeInclusive<u128>) {
        self.is_sought.set(self.len > 0);
        for (key, group) in self.groups.range_mut(keys.start()..).take_while(|(it, _)| *it <= keys.end()) {
            group.is_declined = true;
            self.offers[usize::from(need)].remove(key);
        }
    }

    /// Puts a sleeper first in its group, and that on offer again.
    #[inline(never)]
    pub fn offer(&mut self, links: &mut Links, key: u128, slot: Slot) {
        let Some(group) = self.groups.get_mut(&key) else { return };
        if group.first != slot {
            links.remove(slot.0);
            links.insert_before(slot.0, std::mem::replace(&mut group.first, slot).0);
        }
        if std::mem::take(&mut group.is_declined) {
            self.offers.iter_mut().for_each(|it| _ = it.insert(key));
        }
    }
}
