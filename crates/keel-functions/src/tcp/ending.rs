//! Whether a FIN or an RST has really ended its connection.
//!
//! A segment in the window may be forged or stale, and its receiver may ignore it (RFC 5961, section 3), with a challenge
//! or without. To hold a dead connection for too long costs a record, but to end a live one loses it. So a FIN or an RST is
//! believed only at a number where its receiver is known to obey it. An RST that its receiver must either obey or challenge
//! is believed *provisionally*, until any other segment passes (RFC 7857, section 2.2). From outside, that only lets a new connection
//! have the ports: the old one keeps its timeout and its place.
//!
//! This decides only the timeout, and the limit that the connection counts against. One that goes on after all needs room there.
//! `journal/0058-which-rsts-are-believed.md` has the reasons.

use keel_packet::tcp::{Kind, Segment};

use super::Flight;
use super::peer::{ACTIVE_SINCE_RST, CHALLENGED, DOUBTED, FIN_SENT, GAP, Peer, RESET, SYN_ACKED, UNSCALED};

/// While neither end has one of these flags, [`note_segment`] has nothing to do for a plain segment that comes in order.
pub const UNSETTLED: u16 = RESET | DOUBTED | GAP;

/// Weighs an RST whose number is in the window. The `flight` is its sender's.
pub fn note_rst(sender: &mut Peer, receiver: &mut Peer, sequence: u32, flight: Flight) {
    if sender.ends_at(sequence) && !sender.has(GAP) {
        believe_rst(sender, receiver);
    } else if is_challenged(sender) && sequence == sender.acknowledged(receiver) {
        // It answers the challenge, and is exact unless the receiver has got further since.
        believe_rst(sender, receiver);
        sender.set(DOUBTED);
    } else if is_provisional(sender) && sender.ahead(sequence) > 0 {
        // An end aborts once. A forger tries one number after another.
        sender.clear(RESET);
    } else {
        let is_first = !sender.has(DOUBTED) && sender.has(SYN_ACKED) && receiver.has(SYN_ACKED);
        doubt(sender);
        if is_first && is_obeyed_or_challenged(sender, sequence, flight) {
            sender.set(RESET);
        }
    }
}

/// Whether an RST lies beyond a hole, or where the receiver has got to if the rest of the `flight` was lost. Linux obeys one
/// after the last data that it holds beyond a hole, and BSD one at its last acknowledgement. Any that is older is ignored silently.
fn is_obeyed_or_challenged(sender: &Peer, sequence: u32, flight: Flight) -> bool {
    if sender.ends_at(sequence) || sender.ahead(sequence) > 0 {
        // A longer hole is rare, and would only give a forger more numbers to hit.
        sender.is_within_limit(sequence) && sender.ahead(sequence) <= UNSCALED as i32
    } else {
        !flight.has_arrived() && flight.may_resend_from(sender.end().wrapping_sub(sequence))
    }
}

/// Notes that a segment in this `peer`'s name may be forged. Hosts limit how often they challenge those, so from now on a
/// missing challenge proves nothing. The next acknowledgement is remembered, since a peer that has gone resets at that number.
pub fn doubt(peer: &mut Peer) {
    if peer.has(SYN_ACKED) && !peer.has(RESET | DOUBTED) {
        peer.set(DOUBTED);
        peer.clear(CHALLENGED);
    }
}

/// Whether this `peer`'s RST is believed only because nothing has followed it.
pub fn is_provisional(peer: &Peer) -> bool {
    peer.has(RESET) && peer.has(DOUBTED) && !peer.has(CHALLENGED)
}

fn is_challenged(peer: &Peer) -> bool {
    peer.has(DOUBTED) && peer.has(CHALLENGED)
}

pub fn believe_rst(sender: &mut Peer, receiver: &mut Peer) {
    sender.set(RESET);
    sender.clear(DOUBTED | ACTIVE_SINCE_RST);
    receiver.clear(ACTIVE_SINCE_RST);
}

/// All that [`note_segment`] does for an end's first FIN, if that comes in order and neither end is [`UNSETTLED`].
#[inline(always)]
pub fn note_fin_in_order(sender: &mut Peer) {
    sender.set(FIN_SENT | ACTIVE_SINCE_RST);
}

/// Weighs any other segment that fits, before any number is moved for it. The `flight` is its sender's.
#[inline]
pub fn note_segment(
    sender: &mut Peer,
    receiver: &mut Peer,
    segment: &Segment,
    acknowledgement: u32,
    flight: Flight,
) {
    for peer in [&mut *sender, &mut *receiver] {
        if is_provisional(peer) {
            peer.clear(RESET);
        }
    }
    undo_false_rst(sender, receiver, segment, acknowledgement);
    let behind = sender.end().wrapping_sub(segment.sequence);
    if behind == 0 && !sender.has(GAP | RESET) {
        // Only the true sender knows that number.
        sender.clear(DOUBTED);
    }
    if receiver.ahead(acknowledgement) == 0 {
        receiver.clear(GAP);
    } else if behind != 0 {
        doubt(sender);
    }
    if receiver.has(DOUBTED) {
        // This may be the challenge. A sender that has really gone answers it with an RST of that number.
        receiver.remember_acknowledged(sender, acknowledgement, segment.window);
    }

    let advance = sender.ahead(segment.end());
    if (advance > 0 || advance == 0 && segment.payload_len > 0) && sender.has(GAP) {
        // Nothing follows a true FIN, and no data has its number.
        sender.clear(FIN_SENT);
    }
    // A segment that begins at the end shows that its sender knew where that was. So does a retransmission with new data in
    // it, since it sets out from where the flight began. An open end takes no data from a SYN.
    let is_in_order = behind == 0
        || flight.may_straddle_from(behind) && receiver.takes_acknowledgement(sender, acknowledgement);
    if advance > 0 && (!is_in_order || matches!(segment.kind, Kind::Syn { .. })) {
        sender.set(GAP);
        let is_data_beyond_hole = sender.ahead(segment.sequence) > 0 && segment.end() != segment.sequence;
        if !is_data_beyond_hole {
            doubt(sender);
        }
    }
    if segment.kind == Kind::Fin && (advance > 0 || advance == 0 && sender.has(GAP)) {
        sender.set(FIN_SENT);
    }
}

/// Segments that were on their way when a true RST passed must not bring the connection back for two hours. So an RST
/// stands until one end has sent data after it, and the other has answered.
fn undo_false_rst(sender: &mut Peer, receiver: &mut Peer, segment: &Segment, acknowledgement: u32) {
    let has_passed_rst = acknowledgement.wrapping_sub(receiver.acknowledged(sender)) as i32 > 0;
    if receiver.has(RESET) && (receiver.has(ACTIVE_SINCE_RST) || receiver.has(DOUBTED) && has_passed_rst) {
        receiver.clear(RESET);
        if receiver.ahead(acknowledgement) < 0 {
            // The RST was not exact, so this may be its challenge, and the data an old segment that it had overtaken.
            doubt(receiver);
        }
    }
    if receiver.has(ACTIVE_SINCE_RST) && receiver.ahead(acknowledgement) == 0 {
        sender.clear(RESET);
    }
    // The RST's sender shows life by any data. Its receiver's must be new, or an old acknowledgement would pass for an answer.
    if sender.ahead(segment.end()) > 0 || sender.has(RESET) && segment.payload_len > 0 {
        sender.set(ACTIVE_SINCE_RST);
    }
}
