//! What a network function gives the state layer. A function knows nothing of replication: it reads and
//! writes records through a [`Transaction`], and the packets it forwards are held until those are safe.

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::{Reason, ShardId, ShardTime, Slot, Transaction};

/// Where a packet comes from, or goes to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Side {
    /// Towards the subscribers.
    Inside,
    /// Towards the Internet.
    Outside,
}

impl Side {
    /// The side that a packet from this one leaves by.
    pub fn opposite(self) -> Self {
        match self {
            Self::Inside => Self::Outside,
            Self::Outside => Self::Inside,
        }
    }

    pub(crate) fn from_bit(byte: u8) -> Self {
        if byte & 1 == 0 { Self::Inside } else { Self::Outside }
    }
}

/// What becomes of a packet that is not dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It leaves by this side, as it was rewritten.
    Leaves(Side),
    /// The function has dealt with it, and has [emitted](Transaction::emit) whatever is to leave in its place.
    Taken,
}

/// Where emitted bytes go, once the transaction that made them is on two nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// They are a packet that leaves by this side.
    Wire(Side),
    /// They are a packet that comes in again from this side, perhaps to another shard.
    Loop(Side),
    /// They are for the node, which gets them through [`Output::report`](crate::Output::report).
    Report,
}

impl Exit {
    #[inline]
    pub(crate) fn to_byte(self) -> u8 {
        match self {
            Self::Wire(side) => side as u8,
            Self::Loop(side) => 2 | side as u8,
            Self::Report => 4,
        }
    }

    #[inline]
    pub(crate) fn from_byte(byte: u8) -> Self {
        match byte {
            0..2 => Self::Wire(Side::from_bit(byte)),
            2..4 => Self::Loop(Side::from_bit(byte)),
            _ => Self::Report,
        }
    }
}

/// What a record is found by. A function packs its fields into these bits as it likes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Key(pub u128);

/// The unit of state: plain bytes of a fixed size, in whole 32-bit words and at most one cache line.
pub trait Record: FromBytes + IntoBytes + Immutable + Copy + Send + 'static {
    /// How many keys a record can be found by.
    const INDEXES: usize;

    /// The record's key in one index. No two records of a shard may share it.
    fn key(&self, index: usize) -> Key;

    /// True only if the two have the same keys and look the same to [`Derived`]. It spares the store all work on
    /// those for a change of counters.
    fn is_alike(&self, _other: &Self) -> bool {
        false
    }

    /// When [`NetworkFunction::expire`] is due for this record.
    fn deadline(&self) -> ShardTime;
}

/// State that follows from a shard's records, such as which ports are taken.
///
/// It is never sent anywhere. Every copy of a shard keeps its own, and only the state layer can change it, by
/// showing it each change of a record. So it cannot disagree with the records, on any node, at any time.
pub trait Derived<R>: Send + 'static {
    /// Called while there are no records, to say which shard's will come.
    fn assign(&mut self, _shard: ShardId) {}

    /// A record was created, removed, or changed into one that is not [alike](Record::is_alike).
    /// A new backup sees existing records in any order.
    fn observe(&mut self, old: Option<&R>, new: Option<&R>);

    /// Says that `observe` is about to be shown this change, so that it can prefetch what it will touch.
    fn prepare(&self, _old: Option<&R>, _new: Option<&R>) {}

    /// While true, records expire at their deadline exactly, without the usual grace.
    fn short_of_room(&self) -> bool {
        false
    }

    /// How many flows to report, given that the shard holds `records`.
    fn flows(&self, records: usize) -> usize {
        records
    }

    /// Faults in all memory. Called away from the packet path.
    fn touch(&mut self) {}
}

impl<R> Derived<R> for () {
    fn observe(&mut self, _: Option<&R>, _: Option<&R>) {}
}

/// What can be told about a packet without any state.
#[derive(Clone, Copy, Debug)]
pub struct Classified<P> {
    /// The index in which to look for its record.
    pub index: usize,
    /// The key to look for.
    pub key: Key,
    /// Whatever the function wants back in [`NetworkFunction::process`].
    pub parsed: P,
}

/// A NAT, a firewall, a load balancer. Each worker has its own, and runs it for all its shards.
pub trait NetworkFunction {
    /// What it keeps for each flow.
    type Record: Record;
    /// What it works out from those records.
    type Derived: Derived<Self::Record>;
    /// Headers, as found by `classify`.
    type Parsed: Copy;
    /// Why it drops packets.
    type Drop: Reason;

    /// The shard that has the state for a packet from `side`. This runs on every node that the packet passes, so
    /// it should read no more than it must.
    fn steer(&self, side: Side, packet: &[u8]) -> Result<ShardId, Self::Drop>;

    /// Checks a packet that has been steered to this worker, and says how to find its record.
    fn classify(&self, side: Side, packet: &[u8]) -> Result<Classified<Self::Parsed>, Self::Drop>;

    /// The same for a packet that came by [`Exit::Loop`], which may claim what none from the wire may.
    fn classify_looped(&self, side: Side, packet: &[u8]) -> Result<Classified<Self::Parsed>, Self::Drop> {
        self.classify(side, packet)
    }

    /// Says that a packet which has no record is about to be processed, so that it can prefetch what it will read.
    /// In `step` 1 it may follow what it prefetched in step 0.
    fn prepare(&self, _derived: &Self::Derived, _parsed: &Self::Parsed, _step: usize) {}

    /// Judges and rewrites a packet. `found` is the record that has the key from `classify`, if there is one.
    /// What is done with `state` stands even if the packet is dropped.
    fn process(
        &mut self,
        state: &mut Transaction<'_, Self::Record, Self::Derived>,
        parsed: &Self::Parsed,
        found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<Fate, Self::Drop>;

    /// The deadline of the record in `slot` has passed: remove it, or give it a later one.
    fn expire(&mut self, state: &mut Transaction<'_, Self::Record, Self::Derived>, slot: Slot) {
        state.remove(slot);
    }
}
