//! A TCP flow's connection: tracking it, and the marks that say how it stands to [former](crate::former) ones.

use keel_packet::tcp::{Kind, Segment};
use keel_state::Side;

use super::{
    CREDIT, Flow, HAS_FORMER, IS_IN_DOUBT, IS_REVERSED, IS_STILL_SHUT, Layout, Narrow, OPENED_FROM_OUTSIDE,
    SHUT,
};
use crate::tcp::{Flight, Phase, Verdict};

impl<L: Layout> Flow<L> {
    /// Judges a segment that came from `side`, and learns from it if it fits.
    #[inline(never)]
    pub(crate) fn track(&mut self, side: Side, segment: &Segment) -> Verdict {
        self.track_inline(side, segment)
    }

    #[inline(always)]
    fn track_inline(&mut self, side: Side, segment: &Segment) -> Verdict {
        let Narrow { packets, bytes, tcp, .. } = self.0.line_mut();
        let (senders, receivers) = if side == Side::Inside { (packets, bytes) } else { (bytes, packets) };
        let end = tcp.end_of(side);
        let verdict = tcp.track(side, segment, Flight(*senders));
        if let Some(number) =
            segment.acknowledgement.filter(|_| verdict == Verdict::Fits && segment.kind != Kind::Rst)
        {
            let (behind, advance) = (end.wrapping_sub(segment.sequence), tcp.end_of(side).wrapping_sub(end));
            let spare = if side == Side::Inside { CREDIT } else { 0 };
            *senders = Flight(*senders).after_sending(behind, advance, segment.payload_len.into(), spare).0;
            let rest = tcp.end_of(side.opposite()).wrapping_sub(number);
            *receivers = Flight(*receivers).after_acknowledgement(rest).0;
        }
        verdict
    }

    /// Learns from a segment and returns true, if it fits and does not take the connection's end back. That would need room in a quota.
    #[inline(always)]
    pub(crate) fn track_unless_revived(&mut self, side: Side, segment: &Segment) -> bool {
        let ended = self.tcp.has_ended().then(|| (self.packets, self.bytes, self.tcp));
        let fits = self.track_inline(side, segment) == Verdict::Fits;
        if let Some(ended) = ended.filter(|_| self.tcp.counts_as_live()) {
            (self.packets, self.bytes, self.tcp) = ended;
            return false;
        }
        fits
    }

    /// Whether neither end of the connection needs anything more: it was reset, or both FINs have been acknowledged.
    pub(crate) fn is_finished(&self) -> bool {
        let has_all_arrived = Flight(self.packets).has_arrived() && self.has_inside_all();
        self.tcp.is_surely_reset(self.client()) || self.tcp.phase() == Phase::Closed && has_all_arrived
    }

    /// Whether a flow may have former connections. They expire without its knowing, and its own may be one of them.
    #[inline]
    pub fn has_former(&self) -> bool {
        self.packets & HAS_FORMER != 0
    }

    pub(crate) fn set_has_former(&mut self, has: bool) {
        self.packets = self.packets & !HAS_FORMER | if has { HAS_FORMER } else { 0 };
    }

    /// This record with the connection of `other`, and its counts and deadline.
    pub(crate) fn with_connection_of(self, other: &Self) -> Self {
        let packets = other.packets ^ if self.opener() == other.opener() { 0 } else { IS_REVERSED };
        self.with_line(Narrow {
            packets,
            bytes: other.bytes,
            deadline: other.deadline,
            tcp: other.tcp,
            ..*self
        })
    }

    /// The side that opened the connection which the record has now. The record itself counts against its [opener](Self::opener).
    pub(crate) fn client(&self) -> Side {
        if self.packets & IS_REVERSED == 0 { self.opener() } else { self.opener().opposite() }
    }

    /// Whether a handshake has ever replaced this connection, or it has come back to the flow's record without the
    /// subscriber's using it. It means nothing once the flow no longer [has former ones](Self::has_former).
    pub(crate) fn is_in_doubt(&self) -> bool {
        self.bytes & IS_IN_DOUBT != 0
    }

    pub(crate) fn doubt(&mut self) {
        self.bytes |= IS_IN_DOUBT;
    }

    /// Whether its connection has come back to the flow's record while [shut](Self::is_shut), and still is. Like doubt, the mark means
    /// nothing once the flow has no former ones.
    pub(crate) fn is_still_shut(&self) -> bool {
        self.bytes & IS_STILL_SHUT != 0 && self.has_former()
    }

    pub(crate) fn set_still_shut(&mut self, is: bool) {
        self.bytes = self.bytes & !IS_STILL_SHUT | if is { IS_STILL_SHUT } else { 0 };
    }

    /// Whether the inside has acknowledged all that the outside sent.
    pub(crate) fn has_inside_all(&self) -> bool {
        Flight(self.bytes).has_arrived()
    }

    /// Of a former connection: whether nothing of it passes from outside until the subscriber uses it again.
    pub(crate) fn is_shut(&self) -> bool {
        self.flags & SHUT != 0
    }

    pub(crate) fn shut(self, is: bool) -> Self {
        self.with_line(Narrow { flags: self.flags & !SHUT | if is { SHUT } else { 0 }, ..*self })
    }

    /// This record for a former connection, which has none yet, as one that counts against whoever opened `flow`.
    pub(crate) fn charged_like(self, flow: &Self) -> Self {
        self.with_line(Narrow { flags: self.flags | flow.flags & OPENED_FROM_OUTSIDE, ..*self })
    }
}
