//! How long backups take to acknowledge, and what follows from that.
//!
//! The protocol's constants suit one rack. On a longer path a fixed window would cap the rate of the log and of new copies,
//! and a fixed timeout would send again what is merely on its way.

use std::time::Duration;

use crate::Settings;

/// A round trip up to this long changes nothing.
pub(crate) const SHORT: Duration = Duration::from_micros(500);
/// The estimate within a rack goes no lower, so that it soon follows a backup that has become busy.
const SHORTEST: Duration = Duration::from_micros(10);
/// How many full batches may be on their way to one node, where the round trip is short. It keeps a burst within the receiver's socket buffer.
pub(crate) const WINDOW: u64 = 32;
/// The window stops growing at this many batches, which a backup can keep and report after a gap.
pub(crate) const LARGEST_WINDOW: u64 = 256;
/// A congested path's queue can be this long, and sending into it again would only make it longer. Beyond this, a packet whose batch
/// was lost would be stale before the timeout.
const LONGEST: Duration = Duration::from_millis(50);

/// One worker's estimate of the median round trip, over all its backups.
///
/// Each sample moves it by an eighth, however far off the sample is. So a stall, or one slow backup, hardly moves it.
#[derive(Clone, Copy)]
pub(crate) struct RoundTrip {
    /// It is at least [`SHORT`].
    long: Duration,
    /// It is at most that.
    short: Duration,
}

impl Default for RoundTrip {
    fn default() -> Self {
        Self { long: SHORT, short: SHORT }
    }
}

impl RoundTrip {
    #[inline]
    pub fn add_sample(&mut self, sample: Duration) {
        let follow = |estimate: Duration, least, most| {
            let nanos = estimate.subsec_nanos();
            Duration::new(0, if sample > estimate { nanos * 9 / 8 } else { nanos * 8 / 9 }).clamp(least, most)
        };
        *self = Self { long: follow(self.long, SHORT, LONGEST), short: follow(self.short, SHORTEST, SHORT) };
    }

    #[inline]
    pub fn usual(self) -> Duration {
        self.short + self.excess()
    }

    /// By how much it is longer than within a rack.
    #[inline]
    pub fn excess(self) -> Duration {
        self.long - SHORT
    }

    /// How many batches may be on their way to one node.
    #[inline]
    pub fn window(self) -> u64 {
        (WINDOW * u64::from(self.long.subsec_nanos()) / SHORT.as_nanos() as u64).min(LARGEST_WINDOW)
    }

    /// How long to wait for an acknowledgement before asking again.
    #[inline]
    pub fn timeout(self, settings: &Settings) -> Duration {
        settings.retransmit + 2 * self.excess()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(samples_in_micros: &[u64]) -> RoundTrip {
        let mut round_trip = RoundTrip::default();
        for &micros in samples_in_micros.iter().cycle().take(300) {
            round_trip.add_sample(Duration::from_micros(micros));
        }
        round_trip
    }

    #[test]
    fn it_follows_the_median_and_not_the_stalls() {
        assert!((100..160).contains(&after(&[2000, 150_000, 1900, 2100, 50]).window()));
        assert_eq!(after(&[150_000, 100, 100]).window(), WINDOW);
        assert_eq!(after(&[150_000]).window(), LARGEST_WINDOW);
        assert!((25..45).contains(&after(&[30, 40, 150_000, 30, 40]).usual().as_micros()));
    }
}
