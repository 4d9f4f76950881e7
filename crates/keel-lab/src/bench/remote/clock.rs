//! Compares another part's clock with this one's. Neither is a calendar, so neither is ever set.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use anyhow::Result;

use super::link::{Cue, Link};

/// The quickest of these round trips is the one that counts.
const TRIES: usize = 32;

static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

/// This part's clock.
pub fn now() -> Duration {
    ORIGIN.elapsed()
}

/// When this part's clock shows `time`.
pub fn instant(time: Duration) -> Instant {
    *ORIGIN + time
}

/// What two clocks showed at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    ours: Duration,
    theirs: Duration,
    /// Theirs was read at some time in a round trip, and ours in the middle of it.
    error: Duration,
}

impl Reading {
    pub fn take(link: &mut Link) -> Result<Self> {
        let mut once = || {
            let asked = now();
            let theirs = link.ask(&Cue::Time)?;
            let error = (now() - asked) / 2;
            Ok(Self { ours: asked + error, theirs, error })
        };
        let readings = (0..TRIES).map(|_| once()).collect::<Result<Vec<_>>>()?;
        Ok(readings.into_iter().min_by_key(|reading| reading.error).expect("there was a try"))
    }

    /// What their clock will show when ours shows `later`.
    pub fn theirs_at(&self, later: Duration) -> Duration {
        self.theirs + (later - self.ours)
    }

    /// The most that [`Self::theirs_at`] was wrong by until `last`, if the clocks drifted steadily.
    pub fn error_until(&self, last: &Self) -> Duration {
        self.error.max(self.theirs_at(last.ours).abs_diff(last.theirs) + last.error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drift_in_either_direction_adds_to_the_error() {
        let millis = Duration::from_millis;
        let reading = |ours, theirs| Reading { ours: millis(ours), theirs: millis(theirs), error: millis(1) };
        let first = reading(5_000, 200);
        assert_eq!(first.theirs_at(millis(6_000)), millis(1_200));
        let errors = [10_200, 10_203, 10_197].map(|theirs| first.error_until(&reading(15_000, theirs)));
        assert_eq!(errors, [1, 4, 4].map(millis));
    }
}
