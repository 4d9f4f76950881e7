//! One bit for each slot.

use std::hash::{Hash, Hasher};
use std::ops::Range;

use keel_memory::{Flat, prefetch_element};

pub(crate) struct Bitmap {
    words: Flat<u64>,
    len: usize,
}

impl Bitmap {
    pub fn new(len: usize) -> Self {
        Self { words: Flat::zeroed(len.div_ceil(64)), len }
    }

    /// For one that is made on the packet path, where a huge page would take too long to fault in.
    pub fn on_small_pages(len: usize) -> Self {
        Self { words: Flat::with_reserve(0, len.div_ceil(64)), len }
    }

    /// How many bits it has.
    #[inline(always)]
    pub fn bits(&self) -> usize {
        self.len
    }

    pub fn touch(&mut self) {
        self.words.touch();
    }

    #[inline]
    pub fn get(&self, bit: usize) -> bool {
        self.words[bit / 64] >> (bit % 64) & 1 == 1
    }

    #[inline]
    pub fn prefetch(&self, bit: usize) {
        prefetch_element(&self.words, bit / 64);
    }

    #[inline]
    pub fn set(&mut self, bit: usize, value: bool) {
        let word = &mut self.words[bit / 64];
        *word = *word & !(1 << (bit % 64)) | u64::from(value) << (bit % 64);
    }

    /// The word that this bit is in.
    #[inline]
    pub fn word_of(&self, bit: usize) -> u64 {
        self.words[bit / 64]
    }

    /// The words that these bits are in.
    pub fn words_of(&self, bits: Range<usize>) -> &[u64] {
        &self.words[bits.start / 64..bits.end.div_ceil(64)]
    }

    /// The bits that are set, from `first` on.
    #[inline]
    pub fn ones_from(&self, first: usize) -> impl Iterator<Item = usize> {
        let mut index = first / 64;
        let mut word = self.words.get(index).map_or(0, |word| word & u64::MAX << (first % 64));
        std::iter::from_fn(move || {
            while word == 0 {
                index += 1;
                word = *self.words.get(index)?;
            }
            let bit = word.trailing_zeros() as usize;
            word &= word - 1;
            Some(index * 64 + bit)
        })
    }

    /// The first bit at or after `from` that has `value`.
    #[inline]
    pub fn next(&self, from: usize, value: bool) -> Option<usize> {
        let invert = if value { 0 } else { u64::MAX };
        let mut index = from / 64;
        let mut hits = (self.words.get(index)? ^ invert) & u64::MAX << (from % 64);
        while hits == 0 {
            index += 1;
            hits = self.words.get(index)? ^ invert;
        }
        Some(index * 64 + hits.trailing_zeros() as usize).filter(|&bit| bit < self.len)
    }
}

impl Hash for Bitmap {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.words.hash(hasher);
    }
}
