//! A message that no datagram can take, such as a full-size packet on a network without jumbo frames, goes in sealed pieces.
//!
//! It is not left to IP fragmentation. The kernel joins fragments before anything is authenticated, in memory that any stranger can
//! fill. And each such datagram would break its train, so that whoever sent packets of that size could multiply a node's system calls.
//!
//! A datagram with pieces has a [`Head`], the next piece of the message that the datagram before it left unfinished, any whole
//! messages, and the first piece of another. A message is lost unless its pieces come in order.

use keel_seal::HEADER_LEN;
use keel_state::Channel;
use keel_worker::Datagram;
use zerocopy::little_endian::{U16, U32};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::{Link, Sender, Stream};

/// Room for the messages that one read can finish: twice what it can bring.
pub(super) const JOINED_BYTES: usize = 4 << 20;
/// No message of an engine begins with a zero. A probe has a small number after its zero, and so would a heartbeat with that stamp.
const MARK: [u8; 2] = [0, 0x80];

#[derive(Debug, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Head {
    mark: [u8; 2],
    /// The length of the piece that follows this.
    continued: U16,
    /// That of the piece that ends the datagram, and of its whole message.
    begun: U16,
    message_len: U32,
}

impl Sender {
    #[inline(never)]
    pub(super) fn queue_in_pieces(&mut self, stream: &mut Stream, channel: Channel, parts: [&[u8]; 2]) {
        let message = parts.concat();
        // In a run of such messages each begins where the last ended, so that no datagram is mostly padding.
        if open_head(stream).is_none() || stream.train.bytes.len() == stream.train.full_at {
            self.begin_with_piece(stream, channel, &[]);
        }
        let (first, mut rest) = message.split_at(stream.train.full_at - stream.train.bytes.len());
        let head = open_head(stream).expect("it has one now");
        (head.begun, head.message_len) = ((first.len() as u16).into(), (message.len() as u32).into());
        stream.train.bytes.extend_from_slice(first);
        stream.train.account(channel, self.log_counter(), 1, first.len());
        while !rest.is_empty() {
            rest = self.begin_with_piece(stream, channel, rest);
        }
    }

    /// Begins a datagram with as much of `rest` as fits, and returns what is left.
    fn begin_with_piece<'a>(&mut self, stream: &mut Stream, channel: Channel, rest: &'a [u8]) -> &'a [u8] {
        self.begin_datagram(stream);
        let room = stream.train.full_at - stream.train.bytes.len() - size_of::<Head>();
        let (piece, rest) = rest.split_at(rest.len().min(room));
        let head = Head { mark: MARK, continued: (piece.len() as u16).into(), ..Head::default() };
        stream.train.bytes.extend_from_slice(head.as_bytes());
        stream.train.bytes.extend_from_slice(piece);
        stream.train.account(channel, self.log_counter(), 0, piece.len());
        rest
    }
}

/// The head of the datagram that is being filled, if that has one.
fn open_head(stream: &mut Stream) -> Option<&mut Head> {
    let (head, _) =
        Head::mut_from_prefix(stream.train.bytes.get_mut(stream.train.open + HEADER_LEN..)?).ok()?;
    (head.mark == MARK).then_some(head)
}

impl Link {
    /// Leaves only whole messages in a datagram that has been opened. If it finishes one, its payload moves to the front of `room`.
    #[inline(always)]
    pub(super) fn join<'a>(&mut self, datagram: &mut Datagram<'a>, room: &mut &'a mut [u8]) {
        if datagram.payload.starts_with(&MARK)
            && let Some(peer) = &mut self.peers[datagram.from.node.index()]
        {
            let unfinished = &mut peer.streams[datagram.worker].unfinished;
            datagram.payload = unfinished.join(datagram.sequence, datagram.payload, room).unwrap_or_default();
        }
    }
}

/// The message that a stream's last datagram with pieces did not finish.
#[derive(Default)]
pub(super) struct Unfinished {
    bytes: Vec<u8>,
    /// It is zero if there is no such message.
    missing: usize,
    /// The datagram that has the next piece.
    sequence: u64,
}

impl Unfinished {
    /// Returns the whole messages, or `None` if the datagram is malformed or there is no room.
    #[inline(never)]
    fn join<'a>(&mut self, sequence: u64, payload: &'a [u8], room: &mut &'a mut [u8]) -> Option<&'a [u8]> {
        let (head, rest) = Head::read_from_prefix(payload).ok()?;
        let (continued, rest) = rest.split_at_checked(head.continued.get().into())?;
        let (mut whole, begun) = rest.split_at(rest.len().checked_sub(head.begun.get().into())?);
        let is_next = std::mem::replace(&mut self.sequence, sequence.wrapping_add(1)) == sequence;
        let missing = std::mem::take(&mut self.missing);
        if is_next && (1..=missing).contains(&continued.len()) {
            self.bytes.extend_from_slice(continued);
            self.missing = missing - continued.len();
            if self.missing == 0 {
                self.bytes.extend_from_slice(whole);
                let joined = room.split_off_mut(..self.bytes.len())?;
                joined.copy_from_slice(&self.bytes);
                whole = joined;
            }
        }
        if !begun.is_empty() {
            begun.clone_into(&mut self.bytes);
            self.missing = (head.message_len.get() as usize).saturating_sub(begun.len());
        }
        Some(whole)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn format_sample() {
        keel_samples::check("pieces", |_| keel_samples::layout::<Head>());
    }
}
