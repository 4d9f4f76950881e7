//! Remembers which counters have been seen, allowing for some reordering (as in RFC 4303, 3.4.3).

#[derive(Default)]
pub(crate) struct Window {
    /// One more than the highest counter seen.
    next: u64,
    /// Bit `n` is set if counter `next - 1 - n` has been seen.
    seen: u128,
}

impl Window {
    /// Records `counter`. Returns false if it was seen before, or is too old to tell.
    pub fn admit(&mut self, counter: u64) -> bool {
        if counter >= self.next {
            let shift = u32::try_from(counter - self.next).unwrap_or(u32::MAX).saturating_add(1);
            self.seen = self.seen.unbounded_shl(shift) | 1;
            self.next = counter.saturating_add(1);
            return true;
        }
        let bit = 1u128.unbounded_shl(u32::try_from(self.next - 1 - counter).unwrap_or(u32::MAX));
        let fresh = bit & !self.seen != 0;
        self.seen |= bit;
        fresh
    }
}
