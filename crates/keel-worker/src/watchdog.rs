//! Tells a worker that has hung from one that is only slow.
//!
//! A node with a hung worker tells the others, which replace it. A slow worker is only reported: taking its
//! shards would add copies and load to nodes that are likely to be just as busy.

use std::time::Duration;

use keel_state::Time;

/// A worker that has finished no step for this long has hung. An idle one begins a round at least every 50 ms, and a
/// step takes some milliseconds of CPU time. That leaves 50 of the promised 300 ms for its node to be replaced.
const HUNG_AFTER: Duration = Duration::from_millis(250);
/// One that has begun no round for this long is slow. On a CPU of its own, overload makes no round so long.
const SLOW_AFTER: Duration = Duration::from_millis(150);
/// How long a slow round is reported for.
const REMEMBERED_FOR: Duration = Duration::from_secs(10);

/// How far a worker has got.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    /// When it began its present round, or its last.
    pub round_began: Time,
    /// When it last finished a step: one read of a queue with all the work that it brought, or a flush.
    pub step_ended: Time,
}

/// Watches a node's workers from another thread.
pub struct Watchdog {
    stall: Duration,
    looked_at: Time,
    /// When the whole node last woke from a stall. A worker is not blamed for the time before.
    woke_at: Time,
    /// The longest round since the workers became slow, and when one was last seen to be.
    slow: Option<(Duration, Time)>,
}

impl Watchdog {
    /// A longer gap than `stall` between two looks means that the whole node was stalled.
    pub fn new(now: Time, stall: Duration) -> Self {
        Self { stall, looked_at: now, woke_at: now, slow: None }
    }

    /// Looks at every worker, and returns false if one has hung.
    pub fn are_working(&mut self, now: Time, workers: impl IntoIterator<Item = Progress>) -> bool {
        if now.since(std::mem::replace(&mut self.looked_at, now)) > self.stall {
            self.woke_at = now;
        }
        self.slow = self.slow.filter(|&(_, seen_at)| now.since(seen_at) < REMEMBERED_FOR);
        let mut are_working = true;
        for Progress { round_began, step_ended } in workers {
            let round_began = round_began.max(self.woke_at);
            are_working &= now.since(step_ended.max(round_began)) < HUNG_AFTER;
            if now.since(round_began) >= SLOW_AFTER {
                self.slow = Some((now.since(round_began).max(self.slow_round().unwrap_or_default()), now));
            }
        }
        are_working
    }

    /// If a worker has lately been slow, the longest that a round has taken since that began.
    pub fn slow_round(&self) -> Option<Duration> {
        self.slow.map(|(longest, _)| longest)
    }
}
