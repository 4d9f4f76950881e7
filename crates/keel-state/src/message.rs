//! The messages between workers. Each starts with a byte that gives its kind; a zero there is padding.

use std::time::Duration;

use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::{Channel, Epoch, Member, Output, Seq, ShardId, Side};

const PADDING: u8 = 0;
const BATCH: u8 = 1;
const ACK: u8 = 2;
const PROBE: u8 = 3;
pub(crate) const ENVELOPE: u8 = 4;
/// The low bits of a hand-off's first byte hold its side and its hop count.
const HAND_OFF: u8 = 0x80;

/// The bytes that go before a handed-off packet.
pub const HAND_OFF_HEAD: usize = 4;

/// A message could not be decoded.
#[derive(Debug)]
pub(crate) struct Malformed;

/// The shard and epoch that a message on the log channel is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Term {
    pub shard: ShardId,
    pub epoch: Epoch,
}

pub(crate) enum Message<'a> {
    Batch(Batch<'a>),
    Ack(Ack),
    /// A new owner, whose log ends here, asks where a backup's does, and for whatever comes after.
    Probe(Seq),
}

/// A piece of the log.
pub(crate) struct Batch<'a> {
    pub seq: Seq,
    /// Every holder has the log up to here.
    pub committed: Seq,
    /// The shard's age when the batch was sent.
    pub age: Duration,
    pub changes: &'a [u8],
}

/// Where a backup stands.
#[derive(Clone, Copy)]
pub(crate) struct Ack {
    /// It has applied this batch and all before it (rule 3). `None` while it waits for a copy to begin.
    pub applied: Option<Seq>,
    /// It has every record.
    pub complete: bool,
    /// It asks for everything after `applied` to be sent again.
    pub gap: bool,
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Head<T> {
    kind: u8,
    shard: U16,
    epoch: U32,
    seq: U64,
    rest: T,
}

#[derive(FromBytes, IntoBytes, Immutable, zerocopy::Unaligned)]
#[repr(C)]
struct BatchFields {
    uncommitted: U32,
    age_ms: U64,
    len: U16,
}

/// The bytes of a batch that are not changes.
pub(crate) const BATCH_OVERHEAD: usize = size_of::<Head<BatchFields>>();

impl<'a> Message<'a> {
    pub fn send(&self, to: Member, term: Term, output: &mut impl Output) {
        fn head<T>(kind: u8, term: Term, seq: Seq, rest: T) -> Head<T> {
            Head { kind, shard: term.shard.0.into(), epoch: term.epoch.0.into(), seq: seq.0.into(), rest }
        }
        let mut send = |head: &[u8], body| output.send(to, term.shard, Channel::Log, head, body);
        match self {
            Self::Batch(batch) => {
                let fields = BatchFields {
                    uncommitted: ((batch.seq.0 - batch.committed.0) as u32).into(),
                    age_ms: (batch.age.as_millis() as u64).into(),
                    len: (batch.changes.len() as u16).into(),
                };
                send(head(BATCH, term, batch.seq, fields).as_bytes(), batch.changes);
            }
            Self::Ack(ack) => {
                let flags = u8::from(ack.complete) | u8::from(ack.gap) << 1;
                send(head(ACK, term, ack.applied.unwrap_or_default(), flags).as_bytes(), &[]);
            }
            Self::Probe(last) => send(head(PROBE, term, *last, ()).as_bytes(), &[]),
        }
    }

    /// Takes one message off the front of a datagram, unless padding or a handed-off packet is there.
    pub fn read(datagram: &mut &'a [u8]) -> Result<Option<(Term, Self)>, Malformed> {
        if datagram.first().is_none_or(|&kind| kind == PADDING || kind >= HAND_OFF) {
            return Ok(None);
        }
        let head: Head<()> = take(datagram)?;
        let seq = Seq(head.seq.get());
        let message = match head.kind {
            BATCH if (1..1 << 63).contains(&seq.0) => {
                let fields: BatchFields = take(datagram)?;
                Self::Batch(Batch {
                    seq,
                    committed: Seq(seq.0.checked_sub(fields.uncommitted.get().into()).ok_or(Malformed)?),
                    age: Duration::from_millis(fields.age_ms.get()),
                    changes: datagram.split_off(..fields.len.get().into()).ok_or(Malformed)?,
                })
            }
            ACK => {
                let flags: u8 = take(datagram)?;
                let applied = (seq > Seq(0)).then_some(seq);
                Self::Ack(Ack { applied, complete: flags & 1 != 0, gap: flags & 2 != 0 })
            }
            PROBE => Self::Probe(seq),
            _ => return Err(Malformed),
        };
        Ok(Some((Term { shard: ShardId(head.shard.get()), epoch: Epoch(head.epoch.get()) }, message)))
    }
}

/// How a packet came to a worker.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Arrival {
    /// The side in the lowest bit, the hops above it, and [`LOOPED`](Self::LOOPED).
    route: u8,
    /// The low bits of the epoch in which the last hop thought that we own the shard.
    epoch: u8,
}

impl Arrival {
    /// To another worker, to a node that no longer owns the shard, to a relay, to the owner, and one to spare.
    const MAX_HOPS: u8 = 5;

    const LOOPED: u8 = 0x40;

    pub fn looped(side: Side) -> Self {
        Self { route: side as u8 | Self::LOOPED, epoch: 0 }
    }

    pub fn is_looped(self) -> bool {
        self.route & Self::LOOPED != 0
    }

    pub fn from_wire(side: Side) -> Self {
        Self { route: side as u8, epoch: 0 }
    }

    pub fn side(self) -> Side {
        Side::from_bit(self.route)
    }

    /// Whether the node that handed the packet over has seen a later entry than `ours`.
    pub fn is_ahead_of(self, ours: Epoch) -> bool {
        self.hops() > 0 && self.epoch.wrapping_sub(ours.0 as u8) as i8 > 0
    }

    /// Sends the packet one hop further, unless it has gone too far already.
    #[inline]
    pub fn hand_off(self, packet: &[u8], to: Member, term: Term, output: &mut impl Output) -> bool {
        let allowed = self.hops() < Self::MAX_HOPS;
        if allowed {
            let [low, high] = (packet.len() as u16).to_le_bytes();
            let head: [u8; HAND_OFF_HEAD] = [HAND_OFF | (self.route + 2), term.epoch.0 as u8, low, high];
            output.send(to, term.shard, Channel::HandOff, &head, packet);
        }
        allowed
    }

    /// Takes one handed-off packet off the front of a datagram, if one is there.
    #[inline]
    pub fn read<'a>(datagram: &mut &'a [u8]) -> Result<Option<(Self, &'a [u8])>, Malformed> {
        match datagram.first() {
            Some(HAND_OFF..) => {
                let [route, epoch, low, high] = take(datagram)?;
                let packet = datagram.split_off(..u16::from_le_bytes([low, high]).into()).ok_or(Malformed)?;
                Ok(Some((Self { route: route & !HAND_OFF, epoch }, packet)))
            }
            _ => Ok(None),
        }
    }

    fn hops(self) -> u8 {
        (self.route & !Self::LOOPED) >> 1
    }
}

/// Takes a value off the front of `bytes`.
#[inline]
pub(crate) fn take<T: FromBytes>(bytes: &mut &[u8]) -> Result<T, Malformed> {
    let (value, rest) = T::read_from_prefix(bytes).map_err(|_| Malformed)?;
    *bytes = rest;
    Ok(value)
}
