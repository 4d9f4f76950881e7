//! The kinds of packet for which the fast path is compiled apart. Each side has its own rings, so packets come in runs from one.

use keel_packet::Ordinary::{self, Closing, Datagram, Opening, Segment};
use keel_state::KINDS;
use keel_state::Side::{self, Inside, Outside};

/// By [number](number_of).
pub(crate) const ALL: [(Ordinary, Side); KINDS] = [
    (Segment, Inside),
    (Segment, Outside),
    (Opening, Inside),
    (Opening, Outside),
    (Closing, Inside),
    (Closing, Outside),
    (Datagram, Inside),
    (Datagram, Outside),
];

/// In the same order. A handshake and a close take the turn of their connection's other segments.
pub(crate) const TURNS: [Option<usize>; KINDS] = {
    let [outbound, inbound] = [Some(number_of(Segment, Inside)), Some(number_of(Segment, Outside))];
    let [sent, received] = [Some(number_of(Datagram, Inside)), Some(number_of(Datagram, Outside))];
    [outbound, inbound, outbound, inbound, outbound, inbound, sent, received]
};

#[inline(always)]
pub(crate) const fn number_of(kind: Ordinary, side: Side) -> usize {
    2 * kind as usize + side as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_is_found_under_its_number() {
        assert_eq!(ALL.map(|(kind, side)| number_of(kind, side)), std::array::from_fn(|number| number));
    }

    #[test]
    fn no_segment_can_pass_its_connections_handshake_or_close() {
        for side in [Inside, Outside] {
            let turns = [Opening, Segment, Closing].map(|kind| TURNS[number_of(kind, side)]);
            assert_eq!(turns, [turns[1]; 3]);
        }
    }
}
