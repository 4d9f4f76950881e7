//! A cache line as sixteen 32-bit words, worked on all at once.

use wide::i32x8;

pub(crate) const LANES: usize = 16;

#[derive(Clone, Copy)]
pub(crate) struct Lanes([i32x8; 2]);

impl Lanes {
    #[inline(always)]
    pub fn new(words: [u32; LANES]) -> Self {
        let halves: [[i32; 8]; 2] = zerocopy::transmute!(words);
        Self([i32x8::from_array(halves[0]), i32x8::from_array(halves[1])])
    }

    #[inline(always)]
    pub fn splat(word: u32) -> Self {
        Self([i32x8::splat(word as i32); 2])
    }

    #[inline(always)]
    pub fn words(self) -> [u32; LANES] {
        zerocopy::transmute!(self.0.map(i32x8::to_array))
    }

    /// With zero in each place where `signs` is negative.
    #[inline(always)]
    pub fn zeroed_where_negative(self, signs: Self) -> Self {
        Self([0, 1].map(|half: usize| self.0[half] & !signs.0[half].is_negative()))
    }

    /// The least as signed numbers, of those in whose places `present` is not zero. It is `i32::MAX` if there are none.
    #[inline(always)]
    pub fn least_where_nonzero(self, present: Self) -> i32 {
        let [first, second] = [0, 1].map(|half| {
            let absent = present.0[half].simd_eq(i32x8::ZERO);
            self.0[half] & !absent | i32x8::splat(i32::MAX) & absent
        });
        first.min(second).reduce_min()
    }

    /// Wraps.
    #[inline(always)]
    pub fn minus(self, other: Self) -> Self {
        Self([self.0[0] - other.0[0], self.0[1] - other.0[1]])
    }

    /// A bit for each word that has `value` under `mask`.
    #[inline(always)]
    pub fn matching(self, mask: u32, value: u32) -> u16 {
        let (mask, value) = (i32x8::splat(mask as i32), i32x8::splat(value as i32));
        Self([(self.0[0] & mask).simd_eq(value), (self.0[1] & mask).simd_eq(value)]).negative()
    }

    /// A bit for each word whose top bit is set.
    #[inline(always)]
    pub fn negative(self) -> u16 {
        (self.0[0].to_bitmask() | self.0[1].to_bitmask() << 8) as u16
    }
}
