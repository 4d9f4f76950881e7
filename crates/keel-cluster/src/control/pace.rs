//! How often a node may ask etcd for rewrites.
//!
//! A write that was sent to a dying etcd leader is never answered, so it is simply sent again. But an etcd that is only
//! slow works through every copy, at each of its members, long after the node has given up on it. Until it has, it
//! answers nothing, and no failover can be made. So a node that sees no result must soon slow down, whatever it wants.
//! It has its full pace back once etcd has shown that it has worked through them.

use std::time::Duration;

use keel_state::{Entry, ShardId, Time};

use crate::Rewrite;

/// A failover is asked for at least this often, while an election may be under way.
pub(super) const RETRY: Duration = Duration::from_millis(20);
/// Once an election would long be over, retries slow down to this.
const SLOW_RETRY: Duration = Duration::from_millis(500);
/// A failover that has been wanted for this long is late anyway, and is asked for no more often than [`LATE_RETRY`].
/// So one that comes to nothing leaves enough of the burst for the next.
const URGENT_FOR: Duration = Duration::from_millis(300);
/// A little under [`RETRY`], since a round may come late.
const LATE_RETRY: Duration = Duration::from_millis(18);
/// How many proposals in a row may come sooner than [`SLOW_RETRY`]. One is earned back in each such time.
const BURST: u32 = 80;
/// And this many by each rewrite that etcd has made.
const EARNED_BY_REWRITE: u32 = 10;
/// How often a node that has spent much of its burst looks whether etcd has caught up.
const PROBE_EVERY: Duration = Duration::from_millis(100);

pub(super) struct Pace {
    /// The rewrites last asked for, when that was first done, and when last.
    proposed: Vec<Rewrite>,
    first_at: Time,
    last_at: Time,
    /// Whether an entry has come since for one of their shards. Those that were asked for along with it may have failed for that.
    is_overtaken: bool,
    /// How long after `last_at` the whole burst will have been earned back.
    debt: Duration,
    probed_at: Time,
}

impl Pace {
    pub fn new(now: Time) -> Self {
        Self {
            proposed: Vec::new(),
            first_at: now,
            last_at: now,
            is_overtaken: false,
            debt: Duration::ZERO,
            probed_at: now,
        }
    }

    /// Whether to ask for `rewrites` now. `retry` is the time after which the answer to a failover is overdue.
    pub fn admits(&mut self, now: Time, rewrites: &[Rewrite], retry: Duration) -> bool {
        let is_new = rewrites.iter().any(|rewrite| !self.proposed.contains(rewrite));
        let waited = now.since(self.last_at);
        if !is_new && !self.is_overtaken && waited < self.patience(now, rewrites, retry) {
            return false;
        }
        if rewrites.is_empty() {
            self.proposed.clear();
            return false;
        }
        let cost = if waited < SLOW_RETRY { SLOW_RETRY } else { Duration::ZERO };
        let debt = self.debt.saturating_sub(waited) + cost;
        if debt > BURST * SLOW_RETRY {
            return false;
        }
        let first_at = if is_new { now } else { self.first_at };
        *self =
            Self { proposed: rewrites.to_vec(), first_at, last_at: now, is_overtaken: false, debt, ..*self };
        true
    }

    /// How soon to come back with the rewrites that were last asked for.
    pub fn interval(&self, now: Time, retry: Duration) -> Duration {
        if now.since(self.first_at) < URGENT_FOR { retry } else { retry.max(LATE_RETRY) }
    }

    /// Whether etcd has not made what was last asked of it, though an election would be over by now.
    pub fn is_unanswered(&self, now: Time) -> bool {
        !self.proposed.is_empty() && now.since(self.first_at) >= URGENT_FOR
    }

    /// Takes in an entry that is news.
    pub fn note_entry(&mut self, shard: ShardId, entry: &Entry) {
        self.is_overtaken |= self.proposed.iter().any(|rewrite| rewrite.shard == shard);
        if self.proposed.iter().any(|rewrite| rewrite.shard == shard && rewrite.new == *entry) {
            self.debt = self.debt.saturating_sub(EARNED_BY_REWRITE * SLOW_RETRY);
        }
    }

    /// Whether to probe etcd now: nothing is being asked for, and the next failover might lack retries.
    pub fn probes(&mut self, now: Time) -> bool {
        let is_spent = self.debt.saturating_sub(now.since(self.last_at)) > BURST / 2 * SLOW_RETRY;
        let is_due = is_spent && self.proposed.is_empty() && now.since(self.probed_at) >= PROBE_EVERY;
        if is_due {
            self.probed_at = now;
        }
        is_due
    }

    /// Takes in that etcd has answered a linearizable read, for which it must have applied all that was committed before.
    pub fn note_answer(&mut self, asked_at: Time) {
        if asked_at > self.last_at {
            self.debt = Duration::ZERO;
        }
    }

    fn patience(&self, now: Time, rewrites: &[Rewrite], retry: Duration) -> Duration {
        match rewrites.iter().any(|rewrite| rewrite.new.cause.is_failover()) {
            true if now.since(self.first_at) < 2 * SLOW_RETRY => self.interval(now, retry),
            true => SLOW_RETRY,
            // Every node may have shards to move at once, and none of that is urgent. So the wait doubles.
            false => self.last_at.since(self.first_at).clamp(RETRY, SLOW_RETRY),
        }
    }
}
