//! How long backups take to acknowledge, and what follows from that.
//!
//! The protocol's constants suit one rack. On a longer path a fixed window would cap the rate of the log and of new copies,
//! and a fixed timeout would send again what is merely on its way.

use std::time::Duration;

use crate::Settings;

/// A round trip up to this long changes nothing.
pub(crate) const SHORT: Duration = Duration::from_micros(500);
/// The longest recent round trip is forgotten over about so many samples.
const SAMPLES_IN_PEAK: u32 = 64;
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
    median: Duration,
    /// Up to [`SHORT`]. The median would not show one busy backup among several.
    peak: Duration,
}

impl Default for RoundTrip {
    fn default() -> Self {
        Self { median: SHORT, peak: SHORT }
    }
}

impl RoundTrip {
    #[inline]
    pub fn add_sample(&mut self, sample: Duration) {
        if sample > self.median {
            self.median = (self.median * 9 / 8).min(LONGEST);
        } else if self.median > SHORT {
            self.median = (self.median * 8 / 9).max(SHORT);
        }
        self.peak = sample.min(SHORT).max(self.peak - self.peak / SAMPLES_IN_PEAK);
    }

    #[inline]
    pub fn peak(self) -> Duration {
        self.peak
    }

    /// By how much it is longer than within a rack.
    #[inline]
    pub fn excess(self) -> Duration {
        self.median - SHORT
    }

    /// How many batches may be on their way to one node.
    #[inline]
    pub fn window(self) -> u64 {
        (WINDOW * u64::from(self.median.subsec_nanos()) / SHORT.as_nanos() as u64).min(LARGEST_WINDOW)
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
    }

    #[test]
    fn its_peak_shows_one_busy_backup_among_several_until_that_has_recovered() {
        let mut round_trip = after(&[30, 30, 30, 30, 30, 30, 30, 30, 300]);
        assert!((250..=300).contains(&round_trip.peak().as_micros()));
        (0..200).for_each(|_| round_trip.add_sample(Duration::from_micros(30)));
        assert_eq!(round_trip.peak(), Duration::from_micros(30));
    }
}
