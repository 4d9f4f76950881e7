//! What the gate releases for a packet that is [parked](crate::parking) at the node where it arrived.

use keel_memory::{Buffer, PacketRef, overwrite};
use zerocopy::little_endian::{U16, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::Released;
use crate::decode::{Malformed, take};
use crate::message::VERDICT;
use crate::parked::Ticket;
use crate::{Channel, Output, ShardId, Side, Time, splice};

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Head {
    kind: u8,
    shard: U16,
    number: U64,
    side: u8,
    len: u8,
}

/// Leave for one parked packet to go, with its headers as they were rewritten. Only the gate sends one.
#[derive(Clone, Copy)]
pub(crate) struct Verdict<'a> {
    pub shard: ShardId,
    /// That of the packet's [`Ticket`].
    pub number: u64,
    pub(super) side: Side,
    headers: &'a [u8],
}

/// Answers headers that have passed the gate, and that are still followed by their ticket.
#[inline(always)]
pub(super) fn send(shard: ShardId, side: Side, held: &[u8], output: &mut impl Output) {
    let Ok((headers, ticket)) = Ticket::read_from_suffix(held) else {
        unreachable!("it was checked on arrival")
    };
    let (number, len) = (ticket.number().into(), headers.len() as u8);
    let head = Head { kind: VERDICT, shard: shard.0.into(), number, side: side as u8, len };
    output.approved(side, headers);
    let head: [u8; size_of::<Head>()] = zerocopy::transmute!(head);
    output.send_headers((ticket.parked_at(), shard), Channel::Verdict, (head, headers, []));
}

impl<'a> Verdict<'a> {
    /// Whether a datagram begins with one.
    #[inline(always)]
    pub fn is_next(datagram: &[u8]) -> bool {
        datagram.first() == Some(&VERDICT)
    }

    /// Takes one off the front of a datagram, if one is there.
    #[inline(always)]
    pub fn read(datagram: &mut &'a [u8]) -> Result<Option<Self>, Malformed> {
        if !Self::is_next(datagram) {
            return Ok(None);
        }
        let Head { shard, number, side, len, .. } = take(datagram)?;
        let headers = datagram.split_off(..len.into()).ok_or(Malformed)?;
        Ok(Some(Self {
            shard: ShardId(shard.get()),
            number: number.get(),
            side: Side::from_bit(side),
            headers,
        }))
    }

    /// Gives it to the worker of this node that parked its packet, before the shard moved.
    #[cold]
    pub fn pass_to(self, worker: usize, output: &mut impl Output) {
        let (shard, number, len) = (self.shard.0.into(), self.number.into(), self.headers.len() as u8);
        let head = Head { kind: VERDICT, shard, number, side: self.side as u8, len };
        output.pass_verdict(worker, head.as_bytes(), self.headers);
    }

    /// Writes the new headers in place of the packet's, which are `replaced` bytes long.
    #[inline(always)]
    pub fn rewrite(self, packet: &mut Buffer, replaced: usize) {
        match self.headers.len() == replaced {
            true => overwrite(packet, self.headers),
            false => splice::replace_in_buffer(packet, replaced, self.headers),
        }
    }

    /// The same for a copy.
    pub fn rewrite_copy(self, packet: &mut Vec<u8>, replaced: usize) {
        match self.headers.len() == replaced {
            true => overwrite(packet, self.headers),
            false => splice::replace_in_copy(packet, 0, replaced, self.headers),
        }
    }

    /// For the packet that it has rewritten.
    #[inline(always)]
    pub fn release(self, bytes: PacketRef<'_>, stale_at: Time) -> Released<'_> {
        Released { side: self.side, bytes, stale_at }
    }
}
