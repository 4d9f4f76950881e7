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

/// A bit for each, by its number, that is neither a handshake's nor a close's.
pub(crate) const PLAIN: u8 = 0b11 << number_of(Segment, Inside) | 0b11 << number_of(Datagram, Inside);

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
}
