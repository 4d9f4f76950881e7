//! How much time an overloaded worker has to spare, and so how many new flows it lets in.
//!
//! A worker that polls is always busy. But it runs as many rounds as it has time for, and with more packets it would run fewer and
//! longer ones. So what the rounds themselves cost is time to spare, as is the time between them. That is averaged over time, so a
//! lump of work counts for no more than it took.

use std::time::Duration;

/// What a round costs however few its packets.
const ROUND_COST: Duration = Duration::from_nanos(17_500);
/// With this share of its time to spare, it lets in new flows at their usual rate. Most of a flow's cost comes later, so the aim is a
/// load at which there is no backlog yet.
const AIM: f64 = 0.05;
/// The share is that of about so long. No round counts for over a fifth of it, since the longest are stalls.
const AVERAGED: Duration = Duration::from_millis(5);
pub(crate) const MOST_RATIO: f64 = 2.0;
/// Just enough that usual traffic is not refused.
pub(crate) const TRIAL_RATIO: f64 = 1.0 + AIM;

pub(crate) struct SpareTime {
    share: f64,
}

impl Default for SpareTime {
    fn default() -> Self {
        Self { share: AIM }
    }
}

impl SpareTime {
    /// For a round that `took` so long, after a `rest`.
    pub fn note(&mut self, rest: Duration, took: Duration, has_backlog: bool) {
        let whole = (rest + took).max(ROUND_COST);
        let share = if has_backlog { 0.0 } else { (rest + ROUND_COST).div_duration_f64(whole).min(1.0) };
        self.share += (share - self.share) * whole.min(AVERAGED / 5).div_duration_f64(AVERAGED);
    }

    /// Whether it could carry the [most](MOST_RATIO) that is let in. What it refuses is then no sign of overload.
    pub fn is_ample(&self) -> bool {
        self.ratio() == MOST_RATIO
    }

    /// The multiple of their usual rate at which new flows are let in. It is what would leave just the aim to spare, but falls to
    /// none at two thirds of that.
    pub fn ratio(&self) -> f64 {
        match self.share >= AIM {
            true => ((1.0 - AIM) / (1.0 - self.share)).min(MOST_RATIO),
            false => (3.0 * self.share / AIM - 2.0).max(0.0),
        }
    }
}
