//! Measures the bare network between the machines, with datagrams that go from part to part and pass through no node.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::histogram::Histogram;

/// Each part sends one probe in this time, to the others in turn.
const GAP: Duration = Duration::from_millis(2);
/// A probe whose echo takes longer is lost, as a subscriber's packet would be.
const PATIENCE: Duration = Duration::from_secs(1);

/// The probes from one part to another, or the sum of several such.
#[derive(Clone, Debug, Default, Serialize, Deserialize, derive_more::AddAssign)]
pub struct Path {
    answered: u64,
    lost: u64,
    round_trips: Histogram,
}

/// What the probes of a [`Path`] showed.
#[derive(Clone, Copy, Debug, Serialize)]
#[expect(missing_docs, reason = "the percentiles are of the round trip")]
pub struct PathFindings {
    pub probes: u64,
    /// The share of them whose echo did not come within a second.
    pub loss: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub worst_ms: f64,
}

impl Path {
    /// The figures.
    pub fn findings(&self) -> PathFindings {
        let probes = self.answered + self.lost;
        let [p50_ms, p99_ms, p999_ms, worst_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| self.round_trips.millis_at(quantile));
        PathFindings {
            probes,
            loss: self.lost as f64 / probes.max(1) as f64,
            p50_ms,
            p99_ms,
            p999_ms,
            worst_ms,
        }
    }
}

impl std::fmt::Display for PathFindings {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { probes, loss, p50_ms, p99_ms, worst_ms, .. } = self;
        write!(f, "round trip p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms, at most {worst_ms:.0} ms; ")?;
        write!(f, "{:.4}% of {probes} probes lost", 100.0 * loss)
    }
}

struct Probe {
    to: usize,
    sent_at: Duration,
    is_answered: bool,
}

/// Decides when to probe whom, and accounts for each probe. It has no socket.
pub(super) struct Prober {
    here: usize,
    parts: usize,
    next_at: Duration,
    /// Those of the last second, and the number of the first of them.
    recent: VecDeque<Probe>,
    oldest: u64,
}

impl Prober {
    pub fn new(here: usize, parts: usize) -> Self {
        Self { here, parts, next_at: Duration::ZERO, recent: VecDeque::new(), oldest: 0 }
    }

    pub fn deadline(&self) -> Duration {
        self.next_at
    }

    /// If a probe is due, returns the part that it is for, and its number. `paths` are by part.
    pub fn poll(&mut self, now: Duration, paths: &mut [Path]) -> Option<(usize, u64)> {
        while let Some(probe) = self.recent.pop_front_if(|probe| probe.sent_at + PATIENCE <= now) {
            self.oldest += 1;
            paths[probe.to].lost += u64::from(!probe.is_answered);
        }
        if now < self.next_at {
            return None;
        }
        self.next_at = now + GAP;
        let number = self.oldest + self.recent.len() as u64;
        let to = (self.here + 1 + number as usize % (self.parts - 1)) % self.parts;
        self.recent.push_back(Probe { to, sent_at: now, is_answered: false });
        Some((to, number))
    }

    pub fn handle_echo(&mut self, now: Duration, number: u64, paths: &mut [Path]) {
        let probe = self.recent.get_mut(number.wrapping_sub(self.oldest) as usize);
        let Some(probe) = probe.filter(|probe| !probe.is_answered) else { return };
        probe.is_answered = true;
        paths[probe.to].answered += 1;
        paths[probe.to].round_trips.record((now - probe.sent_at).as_micros() as u32);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_path_has_its_own_delay_and_loss() {
        let (mut prober, mut paths) = (Prober::new(1, 3), vec![Path::default(); 3]);
        for round in 0..400 {
            let now = GAP * round;
            let (to, number) = prober.poll(now, &mut paths).unwrap();
            assert_eq!(prober.poll(now + GAP / 2, &mut paths), None);
            // Part 0 loses every fourth of its probes, and part 2 echoes each of its own twice.
            let echoes = if to == 0 { usize::from(round % 8 != 1) } else { 2 };
            let delay = Duration::from_micros(100 + 50 * to as u64);
            (0..echoes).for_each(|_| prober.handle_echo(now + delay, number, &mut paths));
        }
        prober.poll(10 * PATIENCE, &mut paths);
        prober.handle_echo(10 * PATIENCE, 1, &mut paths);
        let found = paths.iter().map(Path::findings).map(|it| (it.probes, it.loss, it.worst_ms));
        assert_eq!(found.collect::<Vec<_>>(), [(200, 0.25, 0.1), (0, 0.0, 0.0), (200, 0.0, 0.2)]);
    }
}
