//! A network function that remembers which packets each flow has seen, and writes that into the packet.
//!
//! A plain count would not do: two owners that disagree could both count to two.

use keel_state::testing::Refused;
use keel_state::{
    BurstFunction, Classified, Fate, InPlace, Key, NetworkFunction, Record, ShardId, ShardTime, Side, Slot,
    Transaction,
};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::SHARD;

/// The flow that the search sends packets to.
pub const BUSY: u32 = 0;
/// A flow that gets none, so that only the background copy can save it.
pub const QUIET: u32 = 1;
/// A flow that takes the first slot and ends with its second packet, so that the others have to move if the table shrinks.
pub const BRIEF: u32 = 2;

/// The marks of a flow's packets in the order it saw them, as decimal digits. Zero is no packet yet.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, FromBytes, IntoBytes, Immutable,
)]
#[repr(transparent)]
pub struct Trail(u32);

impl Trail {
    /// Whether this is `earlier`, or came of it.
    pub fn extends(self, earlier: Self) -> bool {
        self.shared_with(earlier) == earlier
    }

    /// The longest trail that both extend.
    pub fn shared_with(self, other: Self) -> Self {
        match self == other {
            true => self,
            false => Self(self.max(other).0 / 10).shared_with(self.min(other)),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Packet {
    pub flow: u32,
    /// The digit to add to the trail. A packet with zero here only reads.
    pub mark: u32,
    /// What had left the cluster when this packet came in. It rides along for the checks.
    pub floor: Trail,
    /// The trail as this packet left it.
    pub trail: Trail,
}

impl Packet {
    /// It is all headers, and is followed by a payload that repeats the mark.
    pub fn with_payload(&self) -> Vec<u8> {
        [self.as_bytes(), self.mark.as_bytes()].concat()
    }
}

#[derive(Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Flow {
    pub id: u32,
    pub trail: Trail,
}

impl Record for Flow {
    type Key = Key;

    const INDEXES: usize = 1;

    fn key(&self, _: usize) -> Key {
        Key(self.id.into())
    }

    /// Later than any search gets.
    fn deadline(&self) -> ShardTime {
        ShardTime(1 << 29)
    }

    fn set_deadline(&mut self, _: ShardTime) {}
}

pub struct Marking;

impl NetworkFunction for Marking {
    type Record = Flow;
    type Derived = ();
    type Parsed = Packet;
    type Drop = Refused;

    fn steer(&self, _: Side, _: &[u8]) -> Result<ShardId, Refused> {
        Ok(SHARD)
    }

    fn classify(&self, _: Side, bytes: &[u8]) -> Result<Classified<Packet>, Refused> {
        let (packet, _) = Packet::read_from_prefix(bytes).map_err(|_| Refused::Malformed)?;
        Ok(Classified { index: 0, key: Key(packet.flow.into()), parsed: packet })
    }

    fn process(
        &mut self,
        state: &mut Transaction<'_, Flow, ()>,
        packet: &Packet,
        found: Option<Slot>,
        bytes: &mut [u8],
    ) -> Result<Fate, Refused> {
        let mut flow = found.map_or(Flow { id: packet.flow, trail: Trail(0) }, |slot| state.get(slot));
        if let Some(slot) = found.filter(|_| packet.flow == BRIEF) {
            state.remove(slot);
        } else if packet.mark != 0 {
            flow.trail.0 = flow.trail.0 * 10 + packet.mark;
            state.put(found, &flow).ok_or(Refused::Full)?;
        }
        bytes[..size_of::<Packet>()].copy_from_slice(Packet { trail: flow.trail, ..*packet }.as_bytes());
        Ok(Fate::Leaves(Side::Outside))
    }
}

impl BurstFunction for Marking {
    fn headers_len(&self, _: Side, _: &[u8]) -> Option<usize> {
        Some(size_of::<Packet>())
    }

    /// Marks take the two paths in turn.
    fn ordinary_kind(&self, packet: &Packet) -> Option<usize> {
        (packet.mark % 2 == 1).then_some(0)
    }

    fn process_in_place(
        &mut self,
        found: InPlace<'_, Flow>,
        packet: &Packet,
        bytes: &mut [u8],
    ) -> Option<Side> {
        self.ordinary_kind(packet).map(|_| {
            found.record.trail.0 = found.record.trail.0 * 10 + packet.mark;
            bytes[..size_of::<Packet>()]
                .copy_from_slice(Packet { trail: found.record.trail, ..*packet }.as_bytes());
            Side::Outside
        })
    }
}
