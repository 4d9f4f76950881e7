//! The CPU that a worker has to itself, and when it is better off on another.
//!
//! A CPU may be half a core, and in a virtual machine nobody can see what runs on the other half. While something
//! does, a worker gets little more than half as much done, often for seconds. Moving takes a tenth of a millisecond.

use std::time::Duration;

use keel_state::Time;
use tracing::warn;

/// A worker whose rounds are shorter than this is keeping up, however slow its CPU.
const LONG_ROUND: Duration = Duration::from_micros(300);
const PROBE_EVERY: Duration = Duration::from_micros(500);
/// Slow probes in a row before a move. Each move that does not help doubles this, up to the second figure.
const PATIENCE: [u32; 2] = [3, 96];

pub(super) struct Seat {
    /// The one in use comes first.
    cpus: Vec<usize>,
    probed_at: Time,
    judge: Judge,
}

impl Seat {
    /// Pins the calling thread to the first of `cpus`, if there is one and that is allowed.
    pub fn take(cpus: Vec<usize>) -> Option<Self> {
        let cpu = *cpus.first()?;
        keel_io::pin(cpu)
            .inspect_err(|error| warn!("cannot pin a worker to CPU {cpu} ({error}); check `node.cpus`"))
            .ok()?;
        Some(Self { cpus, probed_at: Time::default(), judge: Judge::default() })
    }

    /// Call this after each round that had input. Returns whether the thread has moved.
    pub fn reconsider(&mut self, began: Time, now: Time) -> bool {
        if self.cpus.len() < 2 || now.since(self.probed_at) < PROBE_EVERY {
            return false;
        }
        self.probed_at = now;
        self.judge.should_move(keel_io::probe_core(), now.since(began) > LONG_ROUND) && {
            self.cpus.rotate_left(1);
            keel_io::pin(self.cpus[0]).is_ok()
        }
    }
}

struct Judge {
    quickest: Duration,
    slow_probes: u32,
    patience: u32,
}

impl Default for Judge {
    fn default() -> Self {
        Self { quickest: Duration::MAX / 8, slow_probes: 0, patience: PATIENCE[0] }
    }
}

impl Judge {
    fn should_move(&mut self, probe: Duration, is_struggling: bool) -> bool {
        self.quickest = probe.min(self.quickest);
        if 5 * probe < 7 * self.quickest {
            (self.slow_probes, self.patience) = (0, PATIENCE[0]);
            return false;
        }
        self.slow_probes += 1;
        let moves = is_struggling && self.slow_probes >= self.patience;
        if moves {
            (self.slow_probes, self.patience) = (0, PATIENCE[1].min(2 * self.patience));
        }
        moves
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn moves(judge: &mut Judge, nanos: u64, is_struggling: bool) -> Vec<usize> {
        (1..=50).filter(|_| judge.should_move(Duration::from_nanos(nanos), is_struggling)).collect()
    }

    #[test]
    fn moves_only_from_a_slow_core_that_holds_it_up_and_ever_more_seldom() {
        let mut judge = Judge::default();
        assert_eq!(moves(&mut judge, 400, true), []);
        assert_eq!(moves(&mut judge, 800, true), [3, 9, 21, 45]);
        assert_eq!(moves(&mut judge, 400, true), []);
        assert_eq!(moves(&mut judge, 800, false), []);
    }
}
