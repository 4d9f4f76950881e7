//! Whether a FIN or an RST has really ended its connection.
//!
//! A segment in the window may be forged or stale, and its receiver may ignore it (RFC 5961, section 3), with a challenge
//! or without. So a FIN or an RST is believed only at a number where its receiver would obey it. To hold a dead connection
//! for too long costs a record, but to end a live one loses it. None of this decides whether a segment passes: only the
//! timeout, and the limit that the connection counts against.

use keel_packet::tcp::{Kind, Segment};

use super::Flight;
use super::peer::{ACTIVE_SINCE_RST, CHALLENGED, FIN_SENT, GAP, Peer, RESET, RST_DOUBTED, SYN_ACKED};

/// While neither end has one of these flags, [`note_segment`] has nothing to do for a plain segment that comes in order.
pub const UNSETTLED: u16 = RESET | RST_DOUBTED | GAP;

/// Weighs an RST whose number is in the window.
pub fn note_rst(sender: &mut Peer, receiver: &mut Peer, sequence: u32) {
    if sender.ahead(sequence) == 0 && !sender.has(GAP) {
        believe_rst(sender, receiver);
    } else if is_challenged(sender) && sequence == sender.acknowledged(receiver) {
        // It answers the challenge, and is exact unless the receiver has got further since.
        believe_rst(sender, receiver);
        sender.set(RST_DOUBTED);
    } else {
        await_challenge(sender);
    }
}

/// Notes that an RST of this `peer`'s is not believed, though the peer may have gone.
fn await_challenge(peer: &mut Peer) {
    if peer.has(SYN_ACKED) && !peer.has(RESET | RST_DOUBTED) {
        peer.set(RST_DOUBTED);
        peer.clear(CHALLENGED);
    }
}

fn is_challenged(peer: &Peer) -> bool {
    peer.has(RST_DOUBTED) && peer.has(CHALLENGED)
}

pub fn believe_rst(sender: &mut Peer, receiver: &mut Peer) {
    sender.set(RESET);
    sender.clear(RST_DOUBTED | ACTIVE_SINCE_RST);
    receiver.clear(ACTIVE_SINCE_RST);
}

/// Weighs any other segment that fits, before any number is moved for it. The `flight` is its sender's.
pub fn note_segment(
    sender: &mut Peer,
    receiver: &mut Peer,
    segment: &Segment,
    acknowledgement: u32,
    flight: Flight,
) {
    undo_false_rst(sender, receiver, segment, acknowledgement);
    if receiver.ahead(acknowledgement) == 0 {
        receiver.clear(GAP);
        if is_challenged(receiver) && !receiver.has(RESET) {
            // The connection goes on, and all has arrived. An exact RST would now be at the end.
            receiver.clear(RST_DOUBTED);
        }
    }
    if receiver.has(RST_DOUBTED) {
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
    let behind = sender.end().wrapping_sub(segment.sequence);
    let is_in_order = behind == 0
        || flight.may_straddle_from(behind) && receiver.takes_acknowledgement(sender, acknowledgement);
    if advance > 0 && (!is_in_order || matches!(segment.kind, Kind::Syn { .. })) {
        sender.set(GAP);
    }
    if segment.kind == Kind::Fin && (advance > 0 || advance == 0 && sender.has(GAP)) {
        sender.set(FIN_SENT);
    }
}

/// Segments that were on their way when a true RST passed must not bring the connection back for two hours. So an RST
/// stands until one end has sent data after it, and the other has answered.
fn undo_false_rst(sender: &mut Peer, receiver: &mut Peer, segment: &Segment, acknowledgement: u32) {
    let has_passed_rst = acknowledgement.wrapping_sub(receiver.acknowledged(sender)) as i32 > 0;
    if receiver.has(RESET) && (receiver.has(ACTIVE_SINCE_RST) || receiver.has(RST_DOUBTED) && has_passed_rst)
    {
        receiver.clear(RESET);
        if receiver.ahead(acknowledgement) < 0 {
            // The RST was not exact, so this may be its challenge, and the data an old segment that it had overtaken.
            await_challenge(receiver);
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
