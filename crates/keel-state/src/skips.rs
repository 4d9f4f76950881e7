//! Stretches of a shard's clock that may never have passed (rule 9).
//!
//! A node cannot tell a pause from a jump of its own clock, nor a jump of the owner's from a standstill of its own. An idle flow is safe either way,
//! since the stretch is an outage. What lasts for a fixed time, as a port's rest does, leaves the stretch out.

use std::collections::VecDeque;
use std::time::Duration;

/// A shard's turns are much closer than this.
const SHORTEST: Duration = Duration::from_millis(200);
const MOST_KEPT: usize = 64;
/// For how long the copies are told of one. That is far longer than any usual rest.
const TOLD_FOR: Duration = Duration::from_secs(900);

#[derive(Clone, Copy, Debug)]
struct Skip {
    from: Duration,
    to: Duration,
    /// Whether it is this node that did not run. The owner can still say that the time has passed.
    is_own: bool,
}

/// All times are ages of the shard.
#[derive(Clone, Debug, Default)]
pub(crate) struct Skips {
    /// In order, and apart.
    skips: VecDeque<Skip>,
    /// When the shard last had a turn on this node. `None` until its clock has been set.
    seen_at: Option<Duration>,
}

impl Skips {
    /// Notes a turn of the shard, by this node's own reckoning.
    #[inline]
    pub fn note_turn(&mut self, age: Duration) {
        if self.seen_at.is_some_and(|at| age > at) {
            self.advance(age, true);
        }
    }

    /// Notes that the clock is set to this `age`: by a batch, or as the node becomes the owner.
    #[inline]
    pub fn note_setting(&mut self, age: Duration) {
        while let Some(last) = self.skips.back_mut().filter(|it| it.to > age) {
            last.to = age;
            self.skips.pop_back_if(|it| it.from >= age);
        }
        self.advance(age, false);
    }

    /// The owner has been heard since this node's own stretches, and its clock agrees.
    #[inline]
    pub fn confirm(&mut self) {
        if !self.skips.is_empty() {
            self.skips.retain(|it| !it.is_own);
        }
    }

    /// For tests, whose clocks leap.
    pub fn assume_running(&mut self, leap: Duration) {
        self.seen_at = self.seen_at.map(|at| at + leap);
    }

    #[inline]
    fn advance(&mut self, to: Duration, is_own: bool) {
        if let Some(from) = self.seen_at.replace(to).filter(|&from| to > from + SHORTEST) {
            self.skips.drain(..self.skips.len().saturating_sub(MOST_KEPT - 1));
            self.skips.push_back(Skip { from, to, is_own });
        }
    }

    /// For a copy that was not there: how long before `now` the latest ended, and how long the recent ones were together.
    pub fn summary(&self, now: Duration) -> Option<(Duration, Duration)> {
        let ago = now.saturating_sub(self.skips.back()?.to);
        // Only time that has surely passed makes one old.
        let add_if_recent = |later: Duration, it: &Skip| {
            if it.to + later + TOLD_FOR > now { later + (it.to - it.from) } else { later }
        };
        (ago < TOLD_FOR).then(|| (ago, self.skips.iter().rfold(Duration::ZERO, add_if_recent)))
    }

    /// Takes in the last owner's summary, as one stretch that ended at `to`.
    pub fn inherit(&mut self, to: Duration, length: Duration) {
        self.skips.retain_mut(|it| {
            it.from = it.from.max(to);
            it.to > to
        });
        self.skips.push_front(Skip { from: to.saturating_sub(length), to, is_own: false });
    }

    pub fn is_empty(&self) -> bool {
        self.skips.is_empty()
    }

    /// How much of the time since `start` may not have passed.
    pub fn since(&self, start: Duration) -> Duration {
        self.skips.iter().rev().take_while(|it| it.to > start).map(|it| it.to - it.from.max(start)).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_stretch_does_not_hide_the_one_just_before_it_from_a_new_copy() {
        let (mut owner, mut copy) = (Skips::default(), Skips::default());
        let (leap, mut now) = (2 * TOLD_FOR, Duration::from_secs(1));
        owner.note_setting(now);
        let rests_from = now;
        for _ in 0..3 {
            for step in [leap, SHORTEST] {
                now += step;
                owner.note_turn(now);
            }
        }
        let (ago, length) = owner.summary(now).unwrap();
        copy.inherit(now - ago, length);
        assert_eq!([&owner, &copy].map(|it| it.since(rests_from)), [3 * leap; 2]);
    }
}
