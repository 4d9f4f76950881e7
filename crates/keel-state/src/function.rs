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

    /// Says that a packet which has no record is about to be processed, so that it can prefetch what it will read.
    /// In `step` 1 it may follow what it prefetched in step 0.
    fn prepare(&self, _derived: &Self::Derived, _parsed: &Self::Parsed, _step: usize) {}

    /// Judges and rewrites a packet, and returns the side it leaves by. `found` is the record that has the
    /// key from `classify`, if there is one. Changes to `state` stand even if the packet is dropped.
    fn process(
        &mut self,
        state: &mut Transaction<'_, Self::Record, Self::Derived>,
        parsed: &Self::Parsed,
        found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<Side, Self::Drop>;

    /// The deadline of the record in `slot` has passed: remove it, or give it a later one.
    fn expire(&mut self, state: &mut Transaction<'_, Self::Record, Self::Derived>, slot: Slot) {
        state.remove(slot);
    }
}
