//! Every table that an owner has had, as a tree, and the rule that released packets lie on one path through it.

use std::collections::HashMap;

use keel_state::{Entry, ShardId};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::Nanos;

/// A shard between two losses of its state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Era {
    pub shard: ShardId,
    pub losses: u32,
}

impl Era {
    pub fn of(shard: ShardId, entry: &Entry) -> Self {
        Self { shard, losses: entry.losses }
    }
}

/// A table, as so many transactions along a branch.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Version {
    branch: u32,
    pub step: u32,
}

/// What one owner did without a break.
struct Branch {
    era: Era,
    epoch: u32,
    /// The table that it began with, unless that was empty.
    root: Option<Version>,
}

#[derive(Default)]
pub struct History {
    pub now: Nanos,
    /// Of each shard's entry in the map.
    pub epochs: HashMap<ShardId, u32>,
    serial: u64,
    branches: Vec<Branch>,
    /// By their hashes.
    tables: HashMap<(Era, u64), Version>,
    /// The latest table that a released packet has seen.
    released: HashMap<Era, Version>,
}

impl History {
    pub fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    pub fn record(&mut self, era: Era, hash: u64, version: Version) {
        self.tables.insert((era, hash), version);
    }

    /// The version of a complete table, unless it is empty.
    pub fn find(&self, era: Era, hash: u64) -> Option<Version> {
        (hash != 0)
            .then(|| *self.tables.get(&(era, hash)).expect("a complete table is one that an owner had"))
    }

    pub fn has_released(&self, era: Era) -> bool {
        self.released.contains_key(&era)
    }

    /// An owner begins to serve from the table that has this `hash`.
    pub fn branch(&mut self, era: Era, epoch: u32, hash: u64) -> Version {
        let start = Version { branch: self.branches.len() as u32, step: 0 };
        self.branches.push(Branch { era, epoch, root: self.find(era, hash) });
        // One that has already been replaced may be behind, since it can release nothing.
        if let Some(&released) = self.released.get(&era).filter(|_| self.epochs[&era.shard] == epoch) {
            assert!(self.leads_to(released, start), "the owner of epoch {epoch} is behind a released packet");
        }
        start
    }

    /// A packet leaves that `saw` a table.
    pub fn release(&mut self, saw: Version) {
        let Branch { era, epoch, root } = self.branches[saw.branch as usize];
        let Some(saw) = (if saw.step == 0 { root } else { Some(saw) }) else { return };
        // Only the newest, or a long run would take time by the square.
        for (branch, later) in self.branches.iter().enumerate().rev().take(40) {
            let start = Version { branch: branch as u32, step: 0 };
            let is_later = later.era == era && later.epoch > epoch;
            assert!(!is_later || self.leads_to(saw, start), "epoch {} lacks a released change", later.epoch);
        }
        let latest = *self.released.entry(era).or_insert(saw);
        if !self.leads_to(saw, latest) {
            assert!(self.leads_to(latest, saw), "what was released forks in epoch {epoch}");
            self.released.insert(era, saw);
        }
    }

    fn leads_to(&self, earlier: Version, later: Version) -> bool {
        let mut roots = std::iter::successors(Some(later), |it| self.branches[it.branch as usize].root);
        roots.find(|it| it.branch == earlier.branch).is_some_and(|it| earlier.step <= it.step)
    }
}
