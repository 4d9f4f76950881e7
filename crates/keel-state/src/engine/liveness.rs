//! Whether a shard's log is being committed, which is what lets its packets leave (rule 1).
//!
//! An idle owner still sends an empty batch twice a second, so there is evidence with or without traffic. Each batch
//! also says how far the log is committed and whether that was in time, so a backup can tell as well. The log is
//! sampled in the shard's turn at expiry, which adds nothing to the work for a packet. Only expiry
//! depends on the result (rule 9).

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::maintenance::IDLE_TURN;
use super::{Engine, Role, Shard};
use crate::log::Log;
use crate::owner::IDLE_BATCH;
use crate::{BurstFunction, Seq, ShardId, Time};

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
    /// owner has lately said that more of the log is committed, and in time.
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
    pub advanced_at: Option<Time>,
    /// The end of the log, and when that was first seen.
    newest: (Seq, Time),
    /// An owner times one batch at a time.
    timed: Option<Timed>,
    /// How long the one before took. That stands until another has been timed: a lightly loaded shard has nothing
    /// unacknowledged for much of the time, however late its acknowledgements are.
    last_wait: Duration,
}

#[derive(Clone, Copy)]
struct Timed {
    batch: Seq,
    since: Time,
    /// When it was last seen to be uncommitted. The next sample may come much later, since the owner may be idle by then.
    waited_until: Time,
}

impl Timed {
    fn is_waiting(&self, log: &Log) -> bool {
        log.committed() < self.batch.min(log.last())
    }

    fn wait(&self, log: &Log, now: Time) -> Duration {
        if self.is_waiting(log) { now } else { self.waited_until }.since(self.since)
    }
}

impl CommitWatch {
    /// Whether an owner's batches are acknowledged within `limit`.
    pub fn is_in_time(&self, log: &Log, now: Time, limit: Duration) -> bool {
        self.last_wait <= limit && self.timed.is_none_or(|timed| timed.wait(log, now) <= limit)
    }
}

impl<F: BurstFunction> Engine<F> {
    /// The state of every shard that this worker owns or backs up.
    pub fn liveness(&self, now: Time) -> impl Iterator<Item = Liveness> {
        let limit = self.longest_wait();
        self.active.iter().filter_map(move |&shard| {
            let Shard { role, commits, .. } = &self.shards[shard.index()];
            let committing = match role {
                Role::Owner(owner) => commits.is_in_time(&owner.log, now, limit),
                Role::Recovering(_) => false,
                Role::Backup(backup) if backup.is_backup() => {
                    commits.advanced_at.is_some_and(|at| now.since(at) <= IDLE_BATCH + IDLE_TURN + limit)
                }
                Role::Backup(_) | Role::Bystander => return None,
            };
            let owns = matches!(role, Role::Owner(_) | Role::Recovering(_));
            let retained_log_full = matches!(role, Role::Owner(owner) if owner.is_at_bound());
            let log = role.log()?;
            let committing = committing && !log.is_late;
            Some(Liveness { shard, owns, committing, retained_log_full, age: log.clock.age(now) })
        })
    }

    /// For how long, at the least, the owner of a shard has waited for one batch to be acknowledged.
    pub fn commit_wait(&self, now: Time, shard: ShardId) -> Duration {
        let Shard { role, commits, .. } = &self.shards[shard.index()];
        match (role, commits.timed) {
            (Role::Owner(owner), Some(timed)) if timed.is_waiting(&owner.log) => now.since(timed.since),
            _ => Duration::ZERO,
        }
    }

    fn longest_wait(&self) -> Duration {
        self.settings.hold.min(LONGEST_WAIT)
    }

    pub(super) fn sample_commits(&mut self, now: Time, shard: ShardId) {
        let limit = self.longest_wait();
        let Shard { role, commits, .. } = &mut self.shards[shard.index()];
        let (log, owns) = match role {
            Role::Bystander | Role::Recovering(_) => return,
            Role::Owner(owner) => (&mut owner.log, true),
            Role::Backup(backup) => (&mut backup.replica.log, false),
        };
        let has_advanced = std::mem::replace(&mut commits.committed, log.committed()) < log.committed();
        if has_advanced {
            commits.advanced_at = Some(now);
        }
        if commits.newest.0 != log.last() {
            commits.newest = (log.last(), now);
        }
        let wait = match &mut commits.timed {
            _ if !owns => None,
            Some(timed) if timed.is_waiting(log) => return timed.waited_until = now,
            Some(timed) => Some(timed.wait(log, now)),
            // A batch was both sealed and committed since the last sample.
            None => (has_advanced && log.uncommitted() == 0).then_some(Duration::ZERO),
        };
        if let Some(wait) = wait {
            // One late batch may be the end of an outage, and an idle shard's backups would hear of the next only a second later.
            log.is_late = wait > limit && (commits.last_wait > limit || log.is_late);
        }
        commits.last_wait = if owns { wait.unwrap_or(commits.last_wait) } else { Duration::ZERO };
        let (batch, since) = commits.newest;
        commits.timed = (owns && log.uncommitted() > 0).then_some(Timed { batch, since, waited_until: now });
    }
}
