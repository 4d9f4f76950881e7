//! Whether a shard's log is being committed, which is what lets its packets leave (rule 1).
//!
//! An idle owner still sends an empty batch twice a second, so there is evidence with or without traffic. Each batch
//! also says how far the log is committed, so a backup can tell as well. The log is sampled in the shard's turn at
//! expiry, which adds nothing to the work for a packet. Nothing in the protocol depends on the result.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::chores::IDLE_TURN;
use super::{Engine, Role, Shard};
use crate::owner::IDLE_BATCH;
use crate::{NetworkFunction, Seq, ShardId, Time};

/// A wait for a commit that is longer than this is a stall, even if `hold` lets packets wait longer.
const LONGEST_WAIT: Duration = Duration::from_millis(250);

/// What one copy of a shard shows of its progress.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Liveness {
    /// The shard.
    pub shard: ShardId,
    /// Whether this copy is the owner's.
    pub owns: bool,
    /// For an owner, whether batches are acknowledged before their packets go stale. For a backup, whether the
    /// owner has lately said that more of the log is committed.
    pub committing: bool,
    /// It is an owner that drops every packet, because the log that it retains is at its bound (rule 13).
    pub retained_log_full: bool,
    /// The shard's own clock, to compare with [`Entry::opens_at_ms`](crate::Entry::opens_at_ms).
    pub age: Duration,
}

/// Samples of one shard's log. They outlast a change of role, so that a handover does not look like a stall.
#[derive(Default)]
pub(super) struct CommitWatch {
    committed: Seq,
    advanced_at: Option<Time>,
    /// An owner times one batch at a time: this one, from then.
    timed: (Seq, Time),
    /// How long the one before took.
    last_wait: Duration,
}

impl<F: NetworkFunction> Engine<F> {
    /// The state of every shard that this worker owns or backs up.
    pub fn liveness(&self, now: Time) -> impl Iterator<Item = Liveness> {
        let limit = self.settings.hold.min(LONGEST_WAIT);
        self.active.iter().filter_map(move |&shard| {
            let Shard { role, commits, .. } = &self.shards[shard.index()];
            let committing = match role {
                Role::Owner(owner) => {
                    let caught_up = owner.is_serving() && owner.log.uncommitted() == 0;
                    caught_up || now.since(commits.timed.1).max(commits.last_wait) <= limit
                }
                Role::Recovering(_) => false,
                Role::Backup(backup) if backup.is_backup() => {
                    commits.advanced_at.is_some_and(|at| now.since(at) <= IDLE_BATCH + IDLE_TURN + limit)
                }
                Role::Backup(_) | Role::Bystander => return None,
            };
            let owns = matches!(role, Role::Owner(_) | Role::Recovering(_));
            let retained_log_full = matches!(role, Role::Owner(owner) if owner.is_at_bound());
            Some(Liveness { shard, owns, committing, retained_log_full, age: role.log()?.clock.age(now) })
        })
    }

    /// For how long, at the least, the owner of a shard has waited for one batch to be acknowledged.
    pub fn commit_wait(&self, now: Time, shard: ShardId) -> Duration {
        let Shard { role, commits: CommitWatch { timed: (batch, since), .. }, .. } =
            &self.shards[shard.index()];
        match role {
            Role::Owner(owner) if owner.log.committed() < *batch => now.since(*since),
            _ => Duration::ZERO,
        }
    }

    pub(super) fn sample_commits(&mut self, now: Time, shard: ShardId) {
        let Shard { role, commits, .. } = &mut self.shards[shard.index()];
        let (log, serving) = match role {
            Role::Bystander | Role::Recovering(_) => return,
            Role::Owner(owner) => (&owner.log, Some(owner.is_serving())),
            Role::Backup(backup) => (&backup.replica.log, None),
        };
        if std::mem::replace(&mut commits.committed, log.committed()) < log.committed() {
            commits.advanced_at = Some(now);
        }
        let (batch, since) = commits.timed;
        commits.last_wait = match serving {
            Some(false) => return,
            Some(true) if log.uncommitted() == 0 => Duration::ZERO,
            Some(true) if log.committed() < batch => return,
            Some(true) => now.since(since),
            None => Duration::ZERO,
        };
        commits.timed = (log.last(), now);
    }
}
