//! What the fast path asks of a flow, and what it adds to its record.

use std::mem::offset_of;

use keel_packet::tcp::Segment;
use keel_packet::{Protocol, Transport};
use keel_state::{Added, KINDS, ShardTime, Side};

use super::{ANSWERED, Flow, HAS_FORMER, IS_ASLEEP, Layout, Narrow, OPENED_FROM_OUTSIDE, RESTING};
use crate::tcp::{Connection, Flight};

/// For each of the [kinds](crate::kinds::ALL) of packet. A handshake changes too much.
pub(super) const USUAL_CHANGES: [&[usize]; KINDS] = {
    const SEGMENTS: [[usize; 8]; 2] = [changed_by_segment(Side::Inside), changed_by_segment(Side::Outside)];
    let [outbound, inbound] = &SEGMENTS;
    let datagram = outbound.split_at(3).0;
    [outbound.split_at(7).0, inbound.split_at(7).0, &[], &[], outbound, inbound, datagram, datagram]
};

/// Any packet changes the first three, and only a FIN the last.
const fn changed_by_segment(side: Side) -> [usize; 8] {
    /// Where a count has its [`Flight`].
    const FLIGHT: usize = size_of::<u64>() - size_of::<u16>();
    let (packets, bytes, tcp) =
        (offset_of!(Narrow, packets), offset_of!(Narrow, bytes), offset_of!(Narrow, tcp));
    let [end, limit, flags] = Connection::offsets_changed_by(side);
    [
        packets,
        bytes,
        offset_of!(Narrow, deadline),
        packets + FLIGHT,
        bytes + FLIGHT,
        tcp + end,
        tcp + limit,
        tcp + flags,
    ]
}

impl<L: Layout> Flow<L> {
    /// The mark that the fast path tests: the flow is an ordinary one of this `protocol`, which its subscriber opened, and no packet that
    /// fits it can bear on any other record or count. It is made of the bits that the slow path sets when that stops being so.
    #[inline(always)]
    pub(crate) fn is_plain(&self, protocol: Protocol) -> bool {
        let (is_tcp, lent) = (protocol == Protocol::Tcp, Flight::RESENT);
        let answered = if is_tcp { ANSWERED } else { 0 };
        self.flags & (OPENED_FROM_OUTSIDE | RESTING | answered) == answered
            && self.packets & (HAS_FORMER | IS_ASLEEP | lent) == 0
            && (!is_tcp || self.bytes & lent == 0 && self.tcp.is_calm())
    }

    /// Whether all that a packet from `side` does to a [plain](Self::is_plain) flow [can be stated](Self::added_by): a segment comes in order
    /// and fits, and neither count carries into its upper word.
    #[inline(always)]
    pub(crate) fn expects(&self, side: Side, transport: &Transport, len: u32) -> bool {
        let fits = match transport {
            Transport::Tcp(it) => it.acknowledgement.is_some_and(|number| self.tcp.expects(side, it, number)),
            _ => true,
        };
        fits && (self.packets as u32).checked_add(1).is_some()
            && (self.bytes as u32).checked_add(len).is_some()
    }

    /// What [`rest_until`](Self::rest_until) would add to a flow that does not rest yet.
    #[inline(always)]
    pub(crate) fn added_by_rest(&self, until: ShardTime) -> Added {
        let (prolonged_ms, flags) = (until.millis_since(self.deadline) as u32, u32::from(RESTING) << 24);
        Added([0, 0, 0, 0, prolonged_ms, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, flags])
    }

    /// What [`track`](Self::track) and [`count`](Self::count) would add for a packet that it [expects](Self::expects), and that puts off its deadline by
    /// `prolonged_ms`.
    #[inline(always)]
    pub(crate) fn added_by(&self, side: Side, transport: &Transport, len: u32, prolonged_ms: u32) -> Added {
        let (mut flights, mut tcp, mut flags) = ([0; 2], [[0; 3]; 2], 0);
        if let Transport::Tcp(segment @ Segment { acknowledgement: Some(number), .. }) = transport {
            let (before, [from, to]) =
                ([Flight(self.packets), Flight(self.bytes)], [side as usize, side.opposite() as usize]);
            let rest = self.tcp.end_of(side.opposite()).wrapping_sub(*number);
            flights[from] =
                before[from].after_new_data(true, segment.payload_len.into()).added_since(before[from]);
            flights[to] = before[to].with_unacknowledged(rest).added_since(before[to]);
            tcp = self.tcp.added_by(side, segment, *number);
        } else if side == Side::Outside {
            flags = u32::from(!self.flags & ANSWERED) << 24;
        }
        // The words of a [`Narrow`].
        let [[a, b, c], [d, e, f]] = tcp;
        Added([1, flights[0], len, flights[1], prolonged_ms, a, b, c, d, e, f, 0, 0, 0, 0, flags])
    }
}
