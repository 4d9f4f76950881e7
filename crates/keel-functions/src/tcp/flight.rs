//! Where a sender would begin to send again: at the first byte that it has no acknowledgement for, or after the piece that
//! it has just sent again.
//!
//! A retransmission from there may carry new data too, and so straddle the sender's `end`. So may a forged segment, which its
//! receiver ignores for its timestamp or its acknowledgement. Only the true one knows the exact number to begin at.

use std::hint::select_unpredictable;

/// Lengths are kept modulo 2,048, which is more than a segment on the Internet has.
const LENGTH: u32 = (1 << 11) - 1;
/// From here up is how much the sender had unacknowledged when it last had any.
const FLIGHT_SHIFT: u32 = u64::BITS - Flight::BITS;
const TOP_SHIFT: u32 = u64::BITS - u16::BITS;
/// All of it has been acknowledged. The length stays, since that acknowledgement may be lost on its way to the sender.
const ARRIVED: u64 = 1 << 62;
/// How much is left after the last piece. A count lends these bits only while it is far from needing them.
const REST: u64 = (LENGTH as u64) << REST_SHIFT;
/// A flow has flags of its own in the two bits between this field and the flight, and in this field's top bit while that is not lent.
const REST_SHIFT: u32 = 38;
/// Once a count has this bit, it takes them back.
const RECALL: u64 = 1 << (REST_SHIFT - 1);

/// One of a flow's two counts, whose top [`Flight::BITS`] bits say what one end has unacknowledged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Flight(pub u64);

impl Flight {
    pub const BITS: u32 = 13;
    /// It is being sent again in pieces, and the count has lent [`REST`].
    pub const RESENT: u64 = 1 << 63;

    /// The word without the flight.
    #[inline]
    pub fn count(self) -> u64 {
        self.without_pieces().0 & ((1 << FLIGHT_SHIFT) - 1)
    }

    /// For the outside's, which lies in the count of bytes: that count, without the flow's flags. Neither end has sent more.
    pub fn bytes_of_flow(self) -> u64 {
        self.count() & ((1 << (FLIGHT_SHIFT - 2)) - 1)
    }

    /// Whether all has been acknowledged.
    #[inline(always)]
    pub fn has_arrived(self) -> bool {
        self.top() & Self(ARRIVED).top() != 0
    }

    /// Whether a true segment with new data in it may begin so far `behind` the sender's end.
    pub fn may_straddle_from(self, behind: u32) -> bool {
        behind <= LENGTH && self.may_resend_from(behind)
    }

    /// After a segment with `len` bytes of data that began so far `behind` its sender's end, and moved that on by `advance`.
    /// The `spare` bits of [`REST`] are no part of the count, and may be overwritten.
    #[inline(always)]
    pub fn after_sending(self, behind: u32, advance: u32, len: u32, spare: u64) -> Self {
        if (behind != 0) & (len > 0) & (advance == 0) {
            return self.after_resending(behind, len, spare);
        }
        select_unpredictable(advance == 0, self, self.without_pieces())
            .after_new_data(behind as i32 <= 0, advance)
    }

    /// The same for a flight that is not being resent in pieces, and a segment that `is_all_new` or straddles its sender's end.
    #[inline(always)]
    pub fn after_new_data(self, is_all_new: bool, advance: u32) -> Self {
        let earlier = select_unpredictable(is_all_new & self.has_arrived(), 0, self.length());
        self.with_top(select_unpredictable(
            advance == 0,
            self.top(),
            self.top_for(earlier.wrapping_add(advance)),
        ))
    }

    /// After an acknowledgement of all but the `rest`.
    #[inline(always)]
    pub fn after_acknowledgement(mut self, rest: u32) -> Self {
        if self.0 & Self::RESENT != 0 && (rest == 0 || self.0 & RECALL != 0) {
            self = self.without_pieces();
        }
        self.with_unacknowledged(rest)
    }

    /// The same for a flight that is not being resent in pieces.
    #[inline(always)]
    pub fn with_unacknowledged(self, rest: u32) -> Self {
        self.with_top(select_unpredictable(rest == 0, self.top() | Self(ARRIVED).top(), self.top_for(rest)))
    }

    /// What the upper 32 bits of the word have gained since it was `earlier`, if only the flight has changed.
    #[inline(always)]
    pub fn added_since(self, earlier: Self) -> u32 {
        u32::from(self.top().wrapping_sub(earlier.top())) << u16::BITS
    }

    /// The part of the word that has the flight. Working on no more lets the compiler see that the count stays as it is.
    #[inline(always)]
    fn top(self) -> u16 {
        (self.0 >> TOP_SHIFT) as u16
    }

    #[inline(always)]
    fn with_top(self, top: u16) -> Self {
        Self(u64::from(top) << TOP_SHIFT | self.0 & ((1 << TOP_SHIFT) - 1))
    }

    /// That part if so much were unacknowledged.
    #[inline(always)]
    fn top_for(self, length: u32) -> u16 {
        let others = self.top() & !Self(ARRIVED | u64::from(LENGTH) << FLIGHT_SHIFT).top();
        others | ((length & LENGTH) as u16) << (FLIGHT_SHIFT - TOP_SHIFT)
    }

    #[cold]
    fn after_resending(self, behind: u32, len: u32, spare: u64) -> Self {
        let (word, rest) = (self.without_pieces().0 & !spare, behind.wrapping_sub(len));
        if !self.may_resend_from(behind) {
            self
        } else if rest == 0 || word & (REST | RECALL) != 0 {
            Self(word)
        } else {
            Self(word | Self::RESENT | u64::from(rest & LENGTH) << REST_SHIFT)
        }
    }

    /// Whether the sender would begin so far `behind` its end, or a multiple of 2,048 from there.
    pub fn may_resend_from(self, behind: u32) -> bool {
        behind & LENGTH == self.length()
            || self.0 & Self::RESENT != 0 && behind & LENGTH == (self.0 >> REST_SHIFT) as u32 & LENGTH
    }

    #[inline(always)]
    fn length(self) -> u32 {
        u32::from(self.top() >> (FLIGHT_SHIFT - TOP_SHIFT)) & LENGTH
    }

    /// The word with the bits of [`REST`] given back.
    #[inline(always)]
    pub fn without_pieces(self) -> Self {
        if self.0 & Self::RESENT == 0 { self } else { Self(self.0 & !(Self::RESENT | REST)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_count_stays_exact_whether_or_not_it_lends_its_bits() {
        for count in [0, RECALL - 1, RECALL, 1 << REST_SHIFT, 1 << 48] {
            let resent = Flight(count).after_sending(0, 100, 100, 0).after_sending(100, 0, 30, 0);
            assert_eq!((resent.count(), resent.may_straddle_from(70)), (count, count < RECALL));
            assert!(resent.may_straddle_from(100));
            let grown = Flight(Flight(resent.0 + 1).after_acknowledgement(100).0 + RECALL);
            assert_eq!(grown.count(), count + 1 + RECALL);
        }
    }

    #[test]
    fn spare_bits_are_lent_whatever_they_hold() {
        let spare = REST & REST >> 1;
        let resent = Flight(7 | spare).after_sending(0, 100, 100, spare).after_sending(100, 0, 30, spare);
        assert_eq!((resent.count(), resent.may_straddle_from(70)), (7, true));
    }
}
