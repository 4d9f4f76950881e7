//! A message that no datagram can take, such as a full-size packet on a network without jumbo frames, goes in sealed pieces.
//!
//! It is not left to IP fragmentation. The kernel joins fragments before anything is authenticated, in memory that any stranger can
//! fill. And each such datagram would break its train, so that whoever sent packets of that size could multiply a node's system calls.
//!
//! A datagram with pieces has a [`Head`], the next piece of the message that the datagram before it left unfinished, any whole
//! messages, and the first piece of another. The pieces of a message are in consecutive datagrams, which may come in any order.

use std::collections::BTreeMap;

use keel_seal::HEADER_LEN;
use keel_state::Channel;
use keel_worker::Datagram;
use zerocopy::little_endian::{U16, U32};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::{Link, Sender, Stream};

/// Room for the messages that one read can finish: twice what it can bring.
pub(super) const JOINED_BYTES: usize = 4 << 20;
/// A piece waits for the others until a datagram comes that is so many later, or so many pieces wait.
const MOST_OVERTAKEN: u64 = 1024;
const MOST_WAITING: usize = 256;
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

/// The pieces of a stream's messages that are not whole yet.
#[derive(Default)]
pub(super) struct Unfinished {
    /// The start of each message, by the datagram that has its next piece, and with its whole length.
    starts: BTreeMap<u64, (Vec<u8>, usize)>,
    /// Pieces that have come before their turn, by their datagram.
    early: BTreeMap<u64, Vec<u8>>,
}

impl Unfinished {
    /// Returns the whole messages, or `None` if the datagram is malformed or there is no room.
    #[inline(never)]
    fn join<'a>(&mut self, sequence: u64, payload: &'a [u8], room: &mut &'a mut [u8]) -> Option<&'a [u8]> {
        let (head, rest) = Head::read_from_prefix(payload).ok()?;
        let (continued, rest) = rest.split_at_checked(head.continued.get().into())?;
        let (whole, begun) = rest.split_at(rest.len().checked_sub(head.begun.get().into())?);
        let (mut before, mut after, next) = (None, None, sequence.wrapping_add(1));
        match self.starts.remove(&sequence) {
            _ if continued.is_empty() => {}
            Some((mut start, len)) => {
                start.extend_from_slice(continued);
                before = self.go_on(start, len, next);
            }
            None => drop(self.early.insert(sequence, continued.to_vec())),
        }
        if !begun.is_empty() {
            let len = head.message_len.get() as usize;
            let mut start = Vec::with_capacity(len.min(u16::MAX.into()));
            start.extend_from_slice(begun);
            after = self.go_on(start, len, next);
        }
        forget_overtaken(&mut self.starts, sequence);
        forget_overtaken(&mut self.early, sequence);
        if before.is_none() && after.is_none() {
            return Some(whole);
        }
        let parts = [before.as_deref().unwrap_or_default(), whole, after.as_deref().unwrap_or_default()];
        let joined = room.split_off_mut(..parts.iter().map(|part| part.len()).sum())?;
        let mut rest = &mut *joined;
        for part in parts {
            rest.split_off_mut(..part.len())?.copy_from_slice(part);
        }
        Some(joined)
    }

    /// Adds to the `start` of a message the pieces that have come from the datagram `next` on. Returns it if it is then whole.
    fn go_on(&mut self, mut start: Vec<u8>, len: usize, mut next: u64) -> Option<Vec<u8>> {
        while start.len() < len {
            let Some(piece) = self.early.remove(&next) else {
                self.starts.insert(next, (start, len));
                return None;
            };
            start.extend_from_slice(&piece);
            next = next.wrapping_add(1);
        }
        (start.len() == len).then_some(start)
    }
}

/// Those pieces wait for a datagram that was lost.
fn forget_overtaken<T>(pieces: &mut BTreeMap<u64, T>, latest: u64) {
    while pieces.len() > MOST_WAITING
        || pieces.first_key_value().is_some_and(|(&first, _)| latest.saturating_sub(first) > MOST_OVERTAKEN)
    {
        pieces.pop_first();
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
