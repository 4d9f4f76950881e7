//! Which slots have a record.
//!
//! A large table that is all but full has its few vacancies millions of slots apart. To walk the bitmap to the next would
//! cost each new flow as much as hundreds of packets, just when a flood has filled the table. So full words are skipped.

use std::ops::Deref;

use super::Bitmap;

const WORD: usize = 64;

pub(super) struct Occupied {
    slots: Bitmap,
    /// A bit for each word of `slots`, which is set if all of that word's are.
    full_words: Bitmap,
}

impl Occupied {
    pub fn new(slots: usize) -> Self {
        Self { slots: Bitmap::new(slots), full_words: Bitmap::new(slots.div_ceil(WORD)) }
    }

    pub fn touch(&mut self) {
        self.slots.touch();
        self.full_words.touch();
    }

    /// For a slot that was the opposite.
    #[inline(always)]
    pub fn set(&mut self, slot: usize, is_occupied: bool) {
        if self.slots.word_of(slot) | 1 << (slot % WORD) == u64::MAX {
            self.full_words.set(slot / WORD, is_occupied);
        }
        self.slots.set(slot, is_occupied);
    }

    /// The first vacant slot at or after `from`, which must be one of the table's.
    #[inline(always)]
    pub fn next_vacant(&self, from: usize) -> Option<usize> {
        match !self.slots.word_of(from) >> (from % WORD) {
            0 => self.next_vacant_beyond(from / WORD),
            vacant => Some(from + vacant.trailing_zeros() as usize).filter(|&slot| slot < self.slots.bits()),
        }
    }

    #[inline(never)]
    fn next_vacant_beyond(&self, word: usize) -> Option<usize> {
        self.slots.next(self.full_words.next(word + 1, false)? * WORD, false)
    }
}

impl Deref for Occupied {
    type Target = Bitmap;

    #[inline(always)]
    fn deref(&self) -> &Bitmap {
        &self.slots
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn skips_just_the_full_words_and_finds_what_a_walk_would(
            len in prop_oneof![1..200usize, 8100..8300usize],
            steps in prop::collection::vec((0..8300usize, any::<bool>()), 1..100),
        ) {
            let mut occupied = Occupied::new(len);
            (0..len).for_each(|slot| occupied.set(slot, true));
            for (from, fills) in steps.into_iter().map(|(slot, fills)| (slot % len, fills)) {
                let vacant = occupied.next_vacant(from);
                prop_assert_eq!(vacant, (from..len).find(|&slot| !occupied.get(slot)));
                let slot = vacant.filter(|_| fills).unwrap_or(from);
                occupied.set(slot, !occupied.get(slot));
                let is_marked_rightly = |word| occupied.full_words.get(word) == (occupied.word_of(word * WORD) == u64::MAX);
                prop_assert!((0..len.div_ceil(WORD)).all(is_marked_rightly));
            }
        }
    }
}
