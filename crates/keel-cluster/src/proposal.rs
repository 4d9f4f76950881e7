//! The changes of the map that a node asks etcd for.

use keel_state::{Entry, Member, ShardId};
use serde::{Deserialize, Serialize};

/// Replace one entry, provided that it is still `old` (rule 6).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rewrite {
    /// Whose entry.
    pub shard: ShardId,
    /// What it must still be.
    pub old: Option<Entry>,
    /// What it becomes.
    pub new: Entry,
}

/// One eviction of one member. Every node that takes part names it alike, so it is counted once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Failover {
    /// Who was evicted.
    pub member: Member,
    /// Tells this eviction from others of the same member.
    pub life: u32,
}

/// Rewrites to make in one transaction. It is safe to send one many times, and at any later time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// The changes.
    pub rewrites: Vec<Rewrite>,
    /// To record along with them.
    pub failovers: Vec<Failover>,
}
