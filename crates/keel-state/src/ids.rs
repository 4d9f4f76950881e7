//! Names for the things that nodes talk about. Each is its own type, so that one cannot stand in for another.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A set of subscribers with all their state: the unit of ownership, replication and threading.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId(pub u16);

impl ShardId {
    /// The shard's place in a table of all shards.
    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// Names one worker of every node, however many each has. A shard has the same number on all nodes, so a worker exchanges
/// messages with only one worker of each peer that has as many. It is less than the number of shards, or else it is a shard's
/// [place in the lanes](Self::in_lanes).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WorkerNumber(pub u16);

impl WorkerNumber {
    /// Marks a number whose other bits say how far through a node's workers it is. No cluster has so many shards.
    const FRACTION: u16 = 1 << 15;

    /// A shard's number in a cluster with lanes. Each worker then has one stretch of the shards, and so of the lanes, however many
    /// workers there are.
    pub fn in_lanes(shard: ShardId, shards: usize) -> Self {
        Self(Self::FRACTION | ((2 * shard.index() + 1) * usize::from(Self::FRACTION) / (2 * shards)) as u16)
    }

    /// All that an entry can name.
    pub fn all(shards: usize, has_lanes: bool) -> impl Iterator<Item = Self> {
        let in_lanes = (0..shards as u16).map(move |shard| Self::in_lanes(ShardId(shard), shards));
        (0..shards as u16).map(Self).chain(has_lanes.then_some(in_lanes).into_iter().flatten())
    }

    /// Which of a node's `workers` it names.
    #[inline]
    pub fn among(self, workers: usize) -> usize {
        match self.0.checked_sub(Self::FRACTION) {
            _ if workers == 1 => 0,
            Some(fraction) => usize::from(fraction) * workers / usize::from(Self::FRACTION),
            None => (self.0 % workers as u16).into(),
        }
    }
}

/// A server's number in the cluster. It stays the same across restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u16);

impl NodeId {
    /// The node's place in a table of all nodes.
    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// One run of a node's process. A node that restarts, however fast, is a different member (rule 4).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Member {
    /// The server.
    pub node: NodeId,
    /// Grows with every start.
    pub incarnation: u64,
}

/// Counts the rewrites of one shard's entry in the map. The first entry has epoch 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch(pub u32);

impl Epoch {
    /// The epoch of the entry that replaces this one.
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

/// A batch's place in a shard's log. No batch is 0, which means "none yet".
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Seq(pub u64);

impl Seq {
    /// The batch after this one.
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

/// A record's place in its shard's table. It is the same on every copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot(pub u32);

impl Slot {
    pub(crate) fn index(self) -> usize {
        self.0 as usize
    }
}

macro_rules! display_as_number {
    ($($name:ty),*) => {$(
        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    )*};
}
display_as_number!(ShardId, NodeId, Epoch, Seq);
