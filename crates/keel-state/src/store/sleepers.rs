//! The records that [sleep](Record::sleeps_under), in order, so that a new flow finds the one whose room it needs (rule 9).
//!
//! Every copy keeps the list, as it does its indexes. It is empty unless there has been a fault.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use crate::{Record, Slot};

/// Each key is in four words, which need no padding.
#[derive(Default)]
pub(super) struct Sleepers(BTreeSet<([u32; 4], Slot)>);

fn words(key: u128) -> [u32; 4] {
    [96, 64, 32, 0].map(|shift| (key >> shift) as u32)
}

impl Sleepers {
    #[inline(always)]
    pub fn observe<R: Record>(&mut self, slot: Slot, old: Option<&R>, new: Option<&R>) {
        let (old, new) = (old.and_then(R::sleeps_under), new.and_then(R::sleeps_under));
        if old.is_some() || new.is_some() {
            self.replace(slot, old, new);
        }
    }

    #[cold]
    #[inline(never)]
    fn replace(&mut self, slot: Slot, old: Option<u128>, new: Option<u128>) {
        old.inspect(|&key| _ = self.0.remove(&(words(key), slot)));
        self.0.extend(new.map(|key| (words(key), slot)));
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn under(&self, keys: RangeInclusive<u128>) -> impl Iterator<Item = (u128, Slot)> {
        let (first, last) = ((words(*keys.start()), Slot(0)), (words(*keys.end()), Slot(u32::MAX)));
        let listed = self.0.range(first..).take_while(move |&&it| it <= last);
        listed
            .map(|&(words, slot)| (words.into_iter().fold(0, |key, word| key << 32 | u128::from(word)), slot))
    }
}
