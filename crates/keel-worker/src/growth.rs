//! Tells whether a worker's rounds would settle if it dropped nothing, without letting them grow to find out.
//!
//! A round takes a fixed time, and a further part of the time in which its input gathered. That part is the load. So rounds
//! lie on a line, which is fitted here by least squares, and short ones show what a long one would bring.

use std::time::Duration;

use keel_state::Time;

/// The line must explain this much of the rounds' variance. Input that comes in bursts lies on none, and shows nothing.
const LEAST_FIT: f64 = 0.75;
/// Nor do rounds that are all alike, to within this.
const LEAST_SPREAD: Duration = Duration::from_millis(2);
/// The line is never exact.
const CLEARLY_SHORTER: f64 = 0.97;
/// A line is fitted to the rounds of this much time.
const FITTED_AFTER: Duration = Duration::from_millis(500);

/// Sums over rounds, of `x`, the seconds since the one before began, and `y`, the seconds that each took.
#[derive(Default)]
pub(crate) struct Growth {
    since: Time,
    settles: bool,
    rounds: f64,
    x: f64,
    y: f64,
    xx: f64,
    xy: f64,
    yy: f64,
}

impl Growth {
    /// It knows of no earlier round.
    pub fn since(since: Time) -> Self {
        Self { since, ..Self::default() }
    }

    /// Whether the rounds have been found to settle below the `longest` that was last [noted](Self::note).
    pub fn settles(&self) -> bool {
        self.settles
    }

    /// For a round that `took` so long over all the input that had `gathered`.
    pub fn note(&mut self, now: Time, gathered: Duration, took: Duration, longest: Duration) {
        let (x, y) = (gathered.as_secs_f64(), took.as_secs_f64());
        (self.rounds, self.x, self.y) = (self.rounds + 1.0, self.x + x, self.y + y);
        (self.xx, self.xy, self.yy) = (self.xx + x * x, self.xy + x * y, self.yy + y * y);
        if now.since(self.since) >= FITTED_AFTER {
            *self = Self { settles: self.ends_below(longest), ..Self::since(now) };
        }
    }

    /// Whether a round of that `length` would clearly be followed by a shorter one.
    fn ends_below(&self, length: Duration) -> bool {
        let Self { rounds, x, y, xx, xy, yy, .. } = *self;
        let (xx, xy, yy) = (xx - x * x / rounds, xy - x * y / rounds, yy - y * y / rounds);
        let fits =
            xx > rounds * LEAST_SPREAD.as_secs_f64().powi(2) && xy > 0.0 && xy * xy > LEAST_FIT * xx * yy;
        let length = length.as_secs_f64();
        fits && y / rounds + xy / xx * (length - x / rounds) < CLEARLY_SHORTER * length
    }
}
