//! One shard's entry in the map: who owns it, who backs it up, and who held it lately and still keeps a copy.

use std::sync::atomic::{AtomicU16, Ordering};

use serde::{Deserialize, Serialize};

use crate::{Epoch, Member, NodeId, Resize, ShardId, Since, Sizing, WorkerNumber};

/// The most backups that an entry may name, including those that a planned move adds for a while.
pub const MAX_BACKUPS: usize = 4;
/// The most members that an entry may list, so that a set of them fits in a word.
pub const MAX_LISTED: usize = u32::BITS as usize;

/// Why an entry was written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// The cluster is new.
    Created,
    /// A backup took the place of an owner that failed.
    Takeover,
    /// A kept copy took the place of an owner that failed, because no backup could.
    Recovery,
    /// The owner replaced a backup that failed, or that backup's damaged table.
    BackupFailed,
    /// A kept copy had caught up, and took the place of a backup that was still filling.
    Readmitted,
    /// Every backup was complete again, so the kept copies were let go.
    Protected,
    /// The owner has a later policy than the entry asked for (rule 17), or every table has reached a policy's size (rule 19).
    Policy,
    /// The owner took a step towards the wanted placement.
    Move,
    /// No copy was left that could serve, and the shard started empty (rule 11).
    Afresh,
}

impl Cause {
    /// Whether the entry replaced a holder that was taken to have failed.
    pub fn is_failover(self) -> bool {
        matches!(self, Self::Takeover | Self::Recovery | Self::BackupFailed)
    }

    /// Whether the entry's owner begins with no state.
    pub fn starts_empty(self) -> bool {
        matches!(self, Self::Created | Self::Afresh)
    }
}

/// The holders of an earlier epoch. If a packet left in that epoch, every one of them has its changes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PastEpoch {
    /// The last epoch in which these were the holders.
    pub epoch: Epoch,
    /// In order, and without those that are known to have ended. So there may be none.
    pub holders: Vec<Member>,
}

/// Who holds one shard in one epoch.
///
/// The *holders* are the owner and the backups. A member that is named only in `past` has a *kept copy*: it follows the
/// log when it can, and no packet waits for it unless it is enlisted. The holders and the kept copies together are *listed*.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    /// One more than that of the entry it replaced.
    pub epoch: Epoch,
    /// The only node that may change the shard's state.
    pub owner: Member,
    /// The nodes that must all acknowledge a change.
    pub backups: Vec<Member>,
    /// The epochs since the shard was last known to be protected, oldest first (rule 15).
    pub past: Vec<PastEpoch>,
    /// The holders are too few, or all in one zone, and a kept copy would mend that. So the log is retained for the kept
    /// copies even when every backup is complete (rule 18).
    pub awaits_kept: bool,
    /// The holders are too few, and the owner is likely to *enlist* a kept copy: have packets wait for it until the epoch ends. That
    /// needs no rewrite, so only that copy can say whether it has every released change, and it is waited for (rule 18).
    pub may_enlist: bool,
    /// Why this entry replaced the last.
    pub cause: Cause,
    /// How many times the shard has lost all its state.
    pub losses: u32,
    /// The shard forwards nothing until its own clock reads this, so that the ports of lost flows can rest.
    pub opens_at_ms: u64,
    /// The oldest version of the cluster's policy by which the shard may open flows. It never falls (rule 17).
    pub policy: u64,
    /// How large its tables are (rule 19). Without this, all nodes make tables of one size, which never changes.
    #[serde(default)]
    pub sizing: Option<Sizing>,
    /// The worker that runs it, on each holder and on each node that hands its packets off. Without this, that of its own number does.
    #[serde(default)]
    pub worker: Option<WorkerNumber>,
    /// The node that is to own it whenever it can, since the shard was last moved for its load.
    #[serde(default)]
    pub home: Option<NodeId>,
    /// The longest that any of its ports may be resting for, in seconds. It outlasts a policy that has lowered that (rule 11).
    #[serde(default, skip_serializing_if = "Since::<16>::omits", deserialize_with = "Since::<16>::read")]
    pub rest_s: u32,
    /// A node that it does not list may have been enlisted since the shard was last protected. Its writer cannot know, so such a
    /// node keeps its copy, the log is retained for it, and it is asked before the shard starts afresh (rules 11 to 13).
    #[serde(default, skip_serializing_if = "Since::<16>::omits", deserialize_with = "Since::<16>::read")]
    pub keeps_unlisted: bool,
}

/// Each shard's worker, by the newest entries that it has been shown. One thread writes it, and any may read it.
pub struct ShardWorkers(Box<[AtomicU16]>);

impl ShardWorkers {
    /// For so many shards, none of which has an entry yet.
    pub fn new(shards: usize) -> Self {
        Self((0..shards as u16).map(AtomicU16::new).collect())
    }

    /// Takes in a newer entry.
    pub fn adopt(&self, shard: ShardId, entry: &Entry) {
        self.0[shard.index()].store(entry.worker(shard).0, Ordering::Relaxed);
    }

    /// A message or a command may name a shard that there is not. Any worker can refuse that.
    #[inline(always)]
    pub fn of(&self, shard: ShardId) -> WorkerNumber {
        WorkerNumber(self.0.get(shard.index()).map_or(0, |number| number.load(Ordering::Relaxed)))
    }
}

impl Entry {
    /// The worker that runs `shard`, whose entry this is.
    pub fn worker(&self, shard: ShardId) -> WorkerNumber {
        self.worker.unwrap_or(WorkerNumber(shard.0))
    }

    /// The owner, then the backups.
    pub fn holders(&self) -> impl Iterator<Item = Member> + Clone {
        std::iter::once(self.owner).chain(self.backups.iter().copied())
    }

    /// Whether `member` is the owner or a backup.
    pub fn is_holder(&self, member: Member) -> bool {
        self.holders().any(|holder| holder == member)
    }

    /// The members that have a kept copy, each once, the most recently replaced first.
    pub fn kept(&self) -> impl Iterator<Item = Member> + Clone {
        let named = self.past.iter().rev().flat_map(|past| past.holders.iter().copied());
        let earlier = named.clone();
        named.enumerate().filter_map(move |(at, member)| {
            let is_repeat = earlier.clone().take(at).any(|other| other == member);
            (!is_repeat && !self.is_holder(member)).then_some(member)
        })
    }

    /// The holders, then the kept copies.
    pub fn listed(&self) -> impl Iterator<Item = Member> + Clone {
        self.holders().chain(self.kept())
    }

    /// Whether `member` is a holder or has a kept copy.
    pub fn lists(&self, member: Member) -> bool {
        self.is_holder(member) || self.past.iter().any(|past| past.holders.contains(&member))
    }

    /// The change of its tables' size that is under way.
    pub fn resize(&self) -> Option<Resize> {
        self.sizing?.resize
    }

    /// The newest epoch in which packets may have left without waiting for `member`, or zero if there is none.
    /// A complete copy that has a batch of a later epoch has every change that was ever released.
    pub fn last_epoch_without(&self, member: Member) -> Epoch {
        if !self.is_holder(member) {
            return self.epoch;
        }
        self.past.iter().rfind(|past| !past.holders.contains(&member)).map_or(Epoch(0), |past| past.epoch)
    }

    /// Whether kept copies are awaited that can never serve, since no holder of this epoch is left for them to ask (rule 14).
    /// Their nodes may have been down for weeks, so the shard does not wait for them to say so.
    pub fn awaits_in_vain(&self, has_ended: impl Fn(Member) -> bool) -> bool {
        self.awaits_kept && !self.may_enlist && self.holders().all(has_ended)
    }

    /// The `past` of an entry that replaces this one and lets no kept copy go.
    ///
    /// A member that has ended will never answer, so it is left out. Of two epochs with the same holders only the later
    /// stays, since whoever must ask about the earlier must ask about the later too.
    pub fn past_with_this_epoch(&self, has_ended: impl Fn(Member) -> bool) -> Vec<PastEpoch> {
        let this = PastEpoch { epoch: self.epoch, holders: self.holders().collect() };
        let mut epochs: Vec<PastEpoch> = Vec::new();
        for mut past in self.past.iter().cloned().chain([this]) {
            past.holders.retain(|&holder| !has_ended(holder));
            past.holders.sort_unstable();
            epochs.retain(|earlier| earlier.holders != past.holders);
            epochs.push(past);
        }
        epochs
    }

    /// Whether the entry names at least one backup and no node twice as a holder (rule 1), and its past is in order.
    pub fn is_well_formed(&self) -> bool {
        let named_once =
            |holder: Member| self.holders().filter(|other| other.node == holder.node).count() == 1;
        let epochs = self.past.iter().map(|past| past.epoch).chain([self.epoch, Epoch(u32::MAX)]);
        (1..=MAX_BACKUPS).contains(&self.backups.len())
            && self.holders().all(named_once)
            && epochs.is_sorted_by(|earlier, later| earlier < later)
            && self.past.iter().all(|past| past.holders.len() <= 1 + MAX_BACKUPS)
            && self.listed().nth(MAX_LISTED).is_none()
            && self.sizing.as_ref().is_none_or(Sizing::is_well_formed)
    }
}
