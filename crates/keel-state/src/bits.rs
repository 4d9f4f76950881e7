//! Sets of up to 64 packets, with a bit for each.

use std::num::NonZero;

/// The places of the bits that are set.
#[inline(always)]
pub(crate) fn places(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let place = NonZero::new(bits)?.trailing_zeros();
        bits &= bits - 1;
        Some(place as usize)
    })
}

/// Those `bits` that are lower than any of the `others`.
#[inline(always)]
pub(crate) fn before(bits: u64, others: u64) -> u64 {
    bits & others.wrapping_sub(1) & !others
}
