//! Whether an RST has really ended its connection.
//!
//! An RST in the window may be forged, and its receiver may ignore it (RFC 5961, section 3), so a connection must be
//! able to outlive one. But a true RST may overtake its sender's last segments, and those must not bring the connection
//! back for two hours. So an end counts as reset until it does what an end that has sent an RST could not have done.
//! None of this decides whether a segment passes: only the timeout, and the limit that the connection counts against.

use keel_packet::tcp::Segment;

use super::peer::{ADVANCED_SINCE_RST, HEARD_SINCE_RST, Peer, RESET, RST_AHEAD, RST_EXACT, SYN_SENT};

/// While neither end has one of these flags, [`note_segment`] has nothing to do.
pub const PENDING: u16 = RESET | RST_AHEAD;

/// Notes an RST that fits, with its sequence number if that is one of this connection's.
pub fn note_rst(sender: &mut Peer, receiver: &mut Peer, sequence: Option<u32>) {
    sender.set(RESET);
    sender.clear(HEARD_SINCE_RST | ADVANCED_SINCE_RST);
    receiver.clear(HEARD_SINCE_RST | ADVANCED_SINCE_RST);
    let Some(sequence) = sequence.filter(|_| receiver.has(SYN_SENT)) else { return };
    if sender.ahead(sequence) > 0 {
        sender.skip_to(receiver, sequence);
        sender.clear(RST_EXACT);
        sender.set(RST_AHEAD);
    } else if sender.ahead(sequence) == 0 && !sender.has(RST_AHEAD) {
        sender.set(RST_EXACT);
    }
}

/// Weighs any other segment that fits, before its sender's `end` is moved for it.
#[cold]
#[inline(never)]
pub fn note_segment(sender: &mut Peer, receiver: &mut Peer, segment: &Segment) {
    let ahead = sender.ahead(segment.end());
    if ahead > 0 {
        return note_advance(sender, receiver);
    }
    sender.set(HEARD_SINCE_RST);
    if ahead == 0 && sender.has(RST_AHEAD) {
        // The data ends just where the RST said that it would, which a blind attacker cannot know.
        sender.clear(RST_AHEAD);
        return sender.set(RESET | RST_EXACT);
    }
    let lives = if sender.has(RST_EXACT) {
        // It acknowledges what had not passed here when its RST did.
        receiver.has(ADVANCED_SINCE_RST) && segment.acknowledgement.is_some_and(|it| receiver.ahead(it) == 0)
    } else {
        // The receiver has challenged an RST that it did not believe, and the answer is not another RST.
        receiver.has(HEARD_SINCE_RST)
    };
    if lives {
        sender.clear(RESET | RST_EXACT);
    }
}

/// Notes that an end has used numbers beyond any RST of its own, which it therefore did not send.
pub fn note_advance(sender: &mut Peer, receiver: &mut Peer) {
    if sender.has(RESET) && !receiver.has(HEARD_SINCE_RST) {
        // The receiver may have obeyed it all the same.
        receiver.set(RESET);
    }
    sender.clear(RESET | RST_EXACT | RST_AHEAD);
    sender.set(HEARD_SINCE_RST | ADVANCED_SINCE_RST);
}
