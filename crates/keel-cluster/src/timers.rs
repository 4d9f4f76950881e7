//! Fits the failure timeout to the delays and stalls that the cluster really has.
//!
//! Each node notes how late heartbeats come, whatever the cause: the sender stalled, the network held or lost one, or
//! the node itself was too late to read it. From the worst lateness of the recent past it works out a timeout, and
//! *proposes* that in its own heartbeats. Every node goes by the longest that is proposed. So they all notice a failure
//! at the same moment, one machine's stall prepares them for the next machine's, and nodes with different settings
//! can work together.

use std::time::Duration;

use keel_state::Time;
use serde::{Deserialize, Serialize};

use crate::Settings;

/// The timeout leaves room for a heartbeat that is this many times as late as the worst so far. Stalls have a heavy
/// tail, so the longest says more about the next one than their mean and variance do.
const HEADROOM: u32 = 3;
/// A late heartbeat counts for half as much after each stretch of this length.
const HALF_LIFE: Duration = Duration::from_secs(15);
/// A peer that is in contact again this soon after one was lost had not failed. The cluster is *crowded* for a while after that.
const BACK_WITHIN: Duration = Duration::from_secs(1);
const CROWDED_FOR: Duration = Duration::from_secs(10);
/// Probes keep their full pace even then, while the timeout is no longer than this many heartbeats.
const BEATS_AT_FULL_PACE: u16 = 5;

/// The timers that one node proposes, or those that are in force.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timers {
    heartbeat_ms: u16,
    timeout_ms: u16,
}

impl Timers {
    /// Both are rounded down to whole milliseconds.
    pub fn new(heartbeat: Duration, timeout: Duration) -> Self {
        let [heartbeat_ms, timeout_ms] =
            [heartbeat, timeout].map(|timer| timer.as_millis().try_into().unwrap_or(u16::MAX));
        Self { heartbeat_ms, timeout_ms }
    }

    /// Between heartbeats.
    pub fn heartbeat(self) -> Duration {
        Duration::from_millis(self.heartbeat_ms.into())
    }

    /// A partner that has been silent for this long is suspected.
    pub fn timeout(self) -> Duration {
        Duration::from_millis(self.timeout_ms.into())
    }

    /// How much longer a node waits if others still hear the suspect. They may be about to agree, or the link to mend.
    pub fn link_wait(self) -> Duration {
        self.timeout() / 2
    }

    pub(crate) fn slower(self, other: Self) -> Self {
        Self {
            heartbeat_ms: self.heartbeat_ms.max(other.heartbeat_ms),
            timeout_ms: self.timeout_ms.max(other.timeout_ms),
        }
    }
}

/// The worst lateness of a heartbeat, which fades with time.
#[derive(Default)]
pub(crate) struct Lateness {
    worst: Duration,
    seen_at: Time,
}

impl Lateness {
    pub fn note(&mut self, now: Time, lateness: Duration) {
        if lateness > self.at(now) {
            (self.worst, self.seen_at) = (lateness, now);
        }
    }

    /// The timers that it calls for, within the operator's bounds.
    pub fn proposal(&self, now: Time, settings: &Settings) -> Timers {
        let timeout = settings.heartbeat + HEADROOM * self.at(now);
        Timers::new(settings.heartbeat, timeout.clamp(settings.min_timeout, settings.max_timeout))
    }

    fn at(&self, now: Time) -> Duration {
        self.worst.mul_f64((-now.since(self.seen_at).div_duration_f64(HALF_LIFE)).exp2())
    }
}

/// Silences that outlast the timeout and end by themselves. They show that servers or links are short of room, which probes add to.
#[derive(Default)]
pub(crate) struct Crowding {
    lost_at: Option<Time>,
    until: Time,
}

impl Crowding {
    /// Takes in that a peer has been lost, or is in contact again.
    pub fn note(&mut self, now: Time, is_in_contact: bool) {
        if !is_in_contact {
            self.lost_at = Some(now);
        } else if self.lost_at.is_some_and(|at| now.since(at) < BACK_WITHIN) {
            self.until = now + CROWDED_FOR;
        }
    }

    /// How many times longer the probes are to take to go round.
    pub fn probe_spread(&self, now: Time, timers: Timers) -> usize {
        let at_full_pace = timers.heartbeat_ms.saturating_mul(BEATS_AT_FULL_PACE).max(1);
        if now < self.until { timers.timeout_ms.div_ceil(at_full_pace).max(1).into() } else { 1 }
    }
}
