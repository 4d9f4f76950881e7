//! A shard's clock, and how a copy keeps it in step with the owner's (rule 9).
//!
//! Each batch says how old the shard was when it was sent, and the copy sets its clock by that. A batch takes time to arrive, so the copy
//! is a little behind the owner, and after a takeover flows expire and ports end their rest a little late, but never early.
//!
//! A batch may also be far behind the copy's own reckoning. Either it was held up, or a clock has stood still or jumped. Only the owner's
//! answer to an acknowledgement can tell which, and the owner may be dead. Until then the copy takes the batch to have waited for
//! as long as the copy itself did not run. Beyond that it believes the batch, but notes the time that it gave up, which may have been an outage.

use std::time::Duration;

use crate::skips::Skips;
use crate::{SHORTEST_OUTAGE, Seq, ShardTime, Time};

/// A worker that runs looks at its copies more often than this, and a batch that is not held up takes less.
const NOTABLE: Duration = Duration::from_millis(100);
/// A longer pause or jump counts as this much, which is more than any deadline lies ahead. Deadlines would otherwise go round, and seem to lie ahead again.
const LONGEST_STEP: Duration = Duration::from_hours(14 * 24);
/// A clock that has turns is set anew this often, so that it takes no step in its running for one.
const RENEWED_AFTER: Duration = Duration::from_hours(1);

/// Tells a shard's age from a node's own clock, with no wall clock involved.
#[derive(Clone, Debug)]
pub(crate) struct ShardClock {
    age: Duration,
    at: Time,
    /// When this copy was last seen to run.
    ran_at: Time,
    doubt: Doubt,
    pub skips: Skips,
}

/// What has happened since a batch was last known to be fresh.
#[derive(Clone, Copy, Debug, Default)]
struct Doubt {
    /// For how long this copy did not run.
    paused: Duration,
    /// For how long the last batch was taken to have waited. If it had not, the clock is so far ahead of the owner's.
    ahead: Duration,
    /// By how much batches have set the clock back.
    lost: Duration,
    /// The first batch that was taken after those. Whatever answers its acknowledgement was sent after them too.
    ends_with: Option<Seq>,
}

impl ShardTime {
    #[inline]
    pub(crate) fn at_age(age: Duration) -> Self {
        Self(age.as_millis() as u32)
    }
}

impl ShardClock {
    /// For a shard that is at least `age` old at `now`.
    pub fn new(now: Time, age: Duration) -> Self {
        Self { age, at: now, ran_at: now, doubt: Doubt::default(), skips: Skips::default() }
    }

    pub fn age(&self, now: Time) -> Duration {
        self.age + now.since(self.at).min(LONGEST_STEP)
    }

    pub fn time(&self, now: Time) -> ShardTime {
        ShardTime::at_age(self.age(now))
    }

    /// Nothing is sent to a copy in an epoch until it has asked, so no batch of this one can have waited before `now`.
    pub fn begin_epoch(&mut self, now: Time) {
        (self.ran_at, self.doubt.paused, self.doubt.ends_with) = (now, Duration::ZERO, None);
    }

    /// A copy that follows a log must call this whenever it has a turn.
    #[inline]
    pub fn note_running(&mut self, now: Time) {
        if now >= self.ran_at + NOTABLE {
            self.doubt.paused += now.since(self.ran_at);
            self.doubt.ends_with = None;
        }
        self.ran_at = self.ran_at.max(now);
        self.note_turn(now);
    }

    /// An owner must call this whenever it has a turn.
    #[inline]
    pub fn note_turn(&mut self, now: Time) {
        let age = self.age(now);
        if now >= self.at + RENEWED_AFTER {
            (self.age, self.at) = (age, now);
        }
        self.skips.note_turn(age);
    }

    /// Sets it by a `batch` that gave the shard this `age`. The sender had by then seen this copy acknowledge the log up to `answered`.
    #[inline]
    pub fn follow(&mut self, came_at: Time, age: Duration, batch: Seq, answered: Seq) {
        self.note_running(came_at);
        let is_answered = self.doubt.ends_with.is_some_and(|seq| answered >= seq);
        if is_answered {
            self.doubt = Doubt::default();
        }
        // It may have waited for a gap in the log to close.
        let (now, least) = (self.ran_at, age + self.ran_at.since(came_at));
        let reckoned = self.age(now);
        let waited = reckoned.saturating_sub(least).min(self.doubt.paused);
        self.doubt.ahead = if waited >= NOTABLE { waited } else { Duration::ZERO };
        (self.age, self.at) = (least + self.doubt.ahead, now);
        self.skips.note_setting(self.age);
        if is_answered {
            self.skips.confirm();
        }
        self.doubt.lost = (self.doubt.lost + reckoned).saturating_sub(self.age);
        if self.doubt.ends_with.is_none() || reckoned >= self.age + NOTABLE {
            self.doubt.ends_with = Some(batch);
        }
    }

    /// For a new owner: takes back an allowance that is shorter than an outage. Flows then end up to so much late, and none early.
    pub fn give_up_short_allowance(&mut self) {
        if self.doubt.ahead < SHORTEST_OUTAGE {
            let ahead = std::mem::take(&mut self.doubt.ahead);
            (self.age, self.doubt.lost) = (self.age.saturating_sub(ahead), self.doubt.lost + ahead);
        }
    }

    /// By how much batches have set it back since one was last known to be fresh. This node's own clock saw that time pass.
    pub fn set_back(&self) -> Duration {
        self.doubt.lost
    }

    /// For a new owner: how much to add to the time for which its shard has not served. A clock that may be ahead makes that an
    /// outage, so that no flow can expire early.
    pub fn take_doubt(&mut self) -> Duration {
        let Doubt { lost, ahead, .. } = std::mem::take(&mut self.doubt);
        let may_be_ahead = !ahead.is_zero();
        lost + SHORTEST_OUTAGE * may_be_ahead.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    /// A backup, with its own time in milliseconds and its last batch.
    struct Copy(ShardClock, u64, u64);

    impl Copy {
        fn new() -> Self {
            Self(ShardClock::new(Time::default(), Duration::ZERO), 0, 1)
        }

        fn run(&mut self, millis: u64) {
            for _ in 0..millis {
                self.1 += 1;
                self.0.note_running(Time::default() + ms(self.1));
            }
        }

        /// Takes a batch that was sent with so many others `in_flight`, and returns the shard's age.
        fn take(&mut self, age_ms: u64, in_flight: u64) -> u64 {
            let now = Time::default() + ms(self.1);
            self.2 += 1;
            self.0.follow(now, ms(age_ms), Seq(self.2), Seq(self.2 - 1 - in_flight));
            self.0.age(now).as_millis() as u64
        }
    }

    #[test]
    fn a_copy_whose_crystal_is_fast_or_slow_keeps_the_owners_time() {
        for own_ms in [495, 505] {
            let mut copy = Copy::new();
            for batch in 1..1000 {
                copy.run(own_ms);
                assert_eq!(copy.take(500 * batch, 0), 500 * batch);
            }
            assert!(copy.0.take_doubt() <= ms(5));
        }
    }

    #[test]
    fn a_pause_excuses_every_batch_that_was_sent_before_the_owner_heard_of_its_end() {
        let mut copy = Copy::new();
        copy.take(0, 0);
        copy.1 += 14_000;
        for in_flight in 0..3 {
            copy.run(1);
            assert_eq!(copy.take(in_flight, in_flight), 14_001 + in_flight);
        }
        // So it was no pause: this node's clock has jumped.
        assert_eq!(copy.take(4, 2), 4);
    }

    #[test]
    fn a_pause_excuses_no_more_than_its_length() {
        let mut copy = Copy::new();
        copy.run(5000);
        copy.1 += 2000;
        assert_eq!((copy.take(0, 0), copy.0.take_doubt()), (2000, ms(5000) + SHORTEST_OUTAGE));
    }

    #[test]
    fn a_pause_excuses_no_batch_of_a_later_epoch() {
        let mut copy = Copy::new();
        copy.1 += 2000;
        copy.0.begin_epoch(Time::default() + ms(copy.1));
        assert_eq!(copy.take(1500, 0), 1500);
    }

    /// Deadlines are set by the owner's clock, so a copy that stayed ahead of it would end a port's rest early.
    #[test]
    fn an_owner_whose_clock_stood_still_is_followed_at_once() {
        let mut copy = Copy::new();
        copy.run(3000);
        assert_eq!((copy.take(1000, 0), copy.0.clone().take_doubt()), (1000, ms(2000)));
        assert_eq!((copy.take(1000, 1), copy.0.clone().take_doubt()), (1000, ms(2000)));
        assert_eq!((copy.take(1000, 1), copy.0.take_doubt()), (1000, ms(0)));
    }
}
