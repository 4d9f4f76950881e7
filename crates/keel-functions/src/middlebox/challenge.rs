//! A SYN-ACK that does not acknowledge the SYN which awaits an answer. It may answer an old copy of another SYN (RFC 9293, section
//! 3.5), or be the test by which a guard against SYN floods tells a real client. Either way its sender needs the RST that it draws.
//!
//! It passes as a bare acknowledgement, which draws the same RST (section 3.10.7.3). As it came it could open a connection that
//! no record has, if a late SYN has taken the place of the one that it answers. `journal/0190-challenges-to-a-syn.md` has more.

use keel_packet::tcp::{Kind, Segment};
use keel_packet::{Headers, Transport};
use keel_state::{Side, Slot};

use super::Middlebox;
use crate::{DropReason, Layout, State};

impl<L: Layout> Middlebox<L> {
    /// If a packet that was refused for this `reason` is such a SYN-ACK, takes its SYN off and returns its new headers.
    #[cold]
    #[inline(never)]
    pub(super) fn as_challenge(
        state: &mut State<'_, L>,
        reason: DropReason,
        side: Side,
        headers: &Headers<L::End>,
        found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<Headers<L::End>, DropReason> {
        match (reason, headers.transport, found) {
            (
                DropReason::OutOfWindow,
                Transport::Tcp(answer @ Segment { kind: Kind::Syn { .. }, acknowledgement: Some(_), .. }),
                Some(slot),
            ) if state.get(slot).tcp.is_challenge(side, &Segment { kind: Kind::Plain, ..answer }) => {
                Ok(headers.without_syn(packet))
            }
            _ => Err(reason),
        }
    }
}
