//! Where a sender would begin to send again, which is at the first byte that it has no acknowledgement for.
//!
//! A retransmission from there may carry new data too, and so straddle the sender's `end`. So may a forged segment, which its
//! receiver ignores for its timestamp or its acknowledgement. Only the true one knows the exact number to begin at.

use std::hint::select_unpredictable;

/// The length is kept modulo 2,048, which is more than a segment on the Internet has.
const LENGTH: u32 = (1 << 11) - 1;
/// All of it has been acknowledged. The length stays, since that acknowledgement may be lost on its way to the sender.
const ARRIVED: u32 = 1 << 11;
/// It is being sent again from its beginning, perhaps in pieces of other sizes.
const RESENT: u32 = 1 << 12;

/// How much an end had unacknowledged when it last had any, in [`Flight::BITS`] bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Flight(pub u32);

impl Flight {
    pub const BITS: u32 = 13;

    /// Whether a true segment with new data in it may begin so far `behind` the sender's end.
    pub fn may_straddle_from(self, behind: u32) -> bool {
        behind <= LENGTH && (behind == self.0 & LENGTH || self.0 & RESENT != 0)
    }

    /// After a segment that began so far `behind` its sender's end, and moved that on by `advance`.
    #[inline(always)]
    pub fn after_sending(self, behind: u32, advance: u32, has_data: bool) -> Self {
        let earlier = select_unpredictable((behind == 0) & (self.0 & ARRIVED != 0), 0, self.0);
        let is_resent = (behind != 0) & has_data & ((behind ^ self.0) & LENGTH == 0);
        let unmoved = self.0 | (u32::from(is_resent) * RESENT);
        Self(select_unpredictable(advance == 0, unmoved, earlier.wrapping_add(advance) & LENGTH))
    }

    /// After an acknowledgement of all but the `rest`.
    #[inline(always)]
    pub fn after_acknowledgement(self, rest: u32) -> Self {
        let is_duplicate = rest & LENGTH == self.0 & !RESENT;
        let partly = select_unpredictable(is_duplicate, self.0, rest & LENGTH);
        Self(select_unpredictable(rest == 0, self.0 & LENGTH | ARRIVED, partly))
    }
}
