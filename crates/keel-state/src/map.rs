//! One shard's entry in the map: who owns it and who backs it up.

use serde::{Deserialize, Serialize};

use crate::{Epoch, Member};

/// The most backups that an entry may name, including those that a planned move adds for a while.
pub const MAX_BACKUPS: usize = 4;

/// A node that keeps a copy of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Holder {
    /// Which run of which node.
    pub member: Member,
    /// The epoch since which it has followed the log without a break. A copy begun in any other epoch may
    /// have missed changes, and is thrown away (rule 7).
    pub since: Epoch,
}

/// Why an entry was written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// The cluster is new.
    Created,
    /// A backup took the place of an owner that failed.
    Takeover,
    /// The owner replaced a backup that failed.
    BackupFailed,
    /// The owner took a step towards the wanted placement.
    Move,
    /// No complete copy was left, and the shard started empty (rule 11).
    Afresh,
}

/// Who holds one shard in one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    /// One more than that of the entry it replaced.
    pub epoch: Epoch,
    /// The only node that may change the shard's state.
    pub owner: Holder,
    /// The nodes that must all acknowledge a change.
    pub backups: Vec<Holder>,
    /// Why this entry replaced the last.
    pub cause: Cause,
    /// How many times the shard has lost all its state.
    pub losses: u32,
    /// The shard forwards nothing until its own clock reads this, so that the ports of lost flows can rest.
    pub opens_at_ms: u64,
}

impl Entry {
    /// The owner, then the backups.
    pub fn holders(&self) -> impl Iterator<Item = &Holder> + Clone {
        std::iter::once(&self.owner).chain(&self.backups)
    }

    /// The place that `member` has in this entry, if any.
    pub fn holder(&self, member: Member) -> Option<Holder> {
        self.holders().find(|holder| holder.member == member).copied()
    }

    /// Whether the entry names at least one backup, and no node twice (rule 1).
    pub fn is_well_formed(&self) -> bool {
        let named_once = |holder: &Holder| {
            self.holders().filter(|other| other.member.node == holder.member.node).count() == 1
        };
        (1..=MAX_BACKUPS).contains(&self.backups.len())
            && self.epoch < Epoch(u32::MAX)
            && self.holders().all(|holder| named_once(holder) && holder.since <= self.epoch)
    }
}
