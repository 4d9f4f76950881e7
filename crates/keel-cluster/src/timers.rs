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
/// Probes keep their full pace while the timeout is no longer than this many heartbeats.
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

    /// How many times longer the probes take to go round. A long timeout shows that servers or links are short of room.
    pub(crate) fn probe_spread(self) -> usize {
        self.timeout_ms.div_ceil(self.heartbeat_ms.saturating_mul(BEATS_AT_FULL_PACE).max(1)).max(1).into()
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
