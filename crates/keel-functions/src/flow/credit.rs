//! By how much faults have put off a flow's deadline since its last packet (rule 9). The deadline alone no longer says when that was.
//!
//! It is kept in bits that the count of packets does not use. No packet clears them, since the deadline says whether they hold.
//!
//! A flow that opens while a router is lost is given no time for that, and so notes when it opened.

use keel_packet::Protocol;
use keel_state::{ShardTime, Side};

use super::{Flow, Layout};
use crate::tcp::Flight;

/// While a [`Flight`] has borrowed them, they say nothing.
pub(super) const CREDIT: u64 = ((1 << 10) - 1) << SHIFT;
const SHIFT: u32 = 38;
const UNIT_MS: u32 = 250;
/// They are a floating-point number, so a long time is rounded down by under 1%. The most is just over an hour.
const FRACTION_BITS: u32 = 7;

impl<L: Layout> Flow<L> {
    /// Never more than the truth.
    pub(crate) fn credit_ms(&self) -> u32 {
        match self.deadline.is_credited() && self.packets & Flight::RESENT == 0 {
            true => decode(((self.packets & CREDIT) >> SHIFT) as u32),
            false => 0,
        }
    }

    /// A flow or a former connection, with the `deadline` that faults have given it.
    pub(crate) fn credited_until(mut self, deadline: ShardTime) -> Self {
        if deadline.is_credited() && self.packets & Flight::RESENT == 0 {
            let credit_ms = self.credit_ms() + deadline.millis_since(self.deadline).max(0) as u32;
            self.packets = self.packets & !CREDIT | u64::from(encode(credit_ms)) << SHIFT;
        }
        self.with_deadline(deadline)
    }

    /// For a flow that has had only its first packet. A record that has no such time has zeros in its place.
    #[inline(always)]
    pub(crate) fn note_opening(&mut self, now: ShardTime) {
        let (callee, time) = (self.opener().opposite(), now.0.max(1));
        match self.is(Protocol::Tcp) {
            true => self.tcp.keep_until_answer(callee, time),
            false => self.silence_mut().opened_at = time,
        }
    }

    /// The side that has never answered, and the time that was noted.
    pub(crate) fn unanswered_since(&self) -> Option<(Side, ShardTime)> {
        let callee = self.opener().opposite();
        let time = if self.is(Protocol::Tcp) { self.tcp.end_of(callee) } else { self.silence().opened_at };
        let is_alone = self.is_flow() && !self.has_former();
        (is_alone && !self.is_answered() && time != 0).then_some((callee, ShardTime(time)))
    }
}

fn encode(millis: u32) -> u32 {
    let units = millis / UNIT_MS;
    let exponent = (units >> FRACTION_BITS).checked_ilog2().unwrap_or(0);
    ((exponent << FRACTION_BITS) + (units >> exponent)).min((CREDIT >> SHIFT) as u32)
}

fn decode(code: u32) -> u32 {
    let exponent = (code >> FRACTION_BITS).saturating_sub(1);
    ((code - (exponent << FRACTION_BITS)) << exponent) * UNIT_MS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_only_rounded_down_and_by_little() {
        for millis in (0..4_000_000_u32).step_by(97) {
            let lost = millis.checked_sub(decode(encode(millis)));
            assert!(lost.is_some_and(|it| it < UNIT_MS.max(millis / 128 + 1)), "{millis}");
        }
        assert_eq!(decode(encode(u32::MAX)), 4_080_000);
    }
}
