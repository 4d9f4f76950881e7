//! A change of a record, as the function that made it states it.

use wide::{bytemuck::cast, i32x8};

use crate::Record;
use crate::delta::{RECORD_BYTES, halves, with_halves};

const WORD: usize = size_of::<u32>();

/// What is added to each 32-bit word of a record's first 64 bytes. No word carries into the next.
///
/// It is meant to live in registers. Once [`process_plain`](crate::BurstFunction::process_plain) is inlined most words are
/// known to be zero, and the rest are applied and logged without anybody reading back a record that has just been written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Added(pub [u32; RECORD_BYTES / WORD]);

impl Added {
    /// Makes the change.
    #[inline(always)]
    pub fn apply_to<R: Record>(self, record: &mut R) {
        let words = record.as_mut_bytes().as_chunks_mut::<WORD>().0;
        for at in 0..self.0.len().min(words.len()) {
            words[at] = u32::from_ne_bytes(words[at]).wrapping_add(self.0[at]).to_ne_bytes();
        }
    }

    /// The record that `old` becomes. It is made of whole vectors, which can be compared and logged at once. To load them from
    /// narrower stores would stall.
    #[inline(always)]
    pub fn added_to<R: Record>(self, old: &R) -> R {
        let ([low, high], added): ([i32x8; 2], [i32x8; 2]) = (cast(halves(old)), cast(self.0));
        with_halves(old, cast([low + added[0], high + added[1]]))
    }

    /// The record that became `new`.
    pub(crate) fn taken_from<R: Record>(self, mut new: R) -> R {
        Self(self.0.map(u32::wrapping_neg)).apply_to(&mut new);
        new
    }
}
