//! Rule 10 for input: a packet that was sent long ago must not come out as if it were new, whatever kept it waiting.

use std::time::Duration;

use keel_state::Time;

/// How long a machine that resumes is given to take in what waited for it in the hypervisor or the network card.
const RESUMES_IN: Duration = Duration::from_millis(5);

pub(crate) struct Freshness {
    hold: Duration,
    /// When the worker was last seen to run, or else when it was made. A stall may come before its first round.
    ran_at: Time,
    /// What reached the machine before this time may have waited outside it, through a stall.
    trusted_from: Time,
}

impl Freshness {
    pub fn new(hold: Duration, now: Time) -> Self {
        Self { hold, ran_at: now, trusted_from: Time::default() }
    }

    /// If the whole machine stalled, its kernel did too, and gives old input the time at which it resumed.
    pub fn note_running(&mut self, now: Time) {
        if now.since(std::mem::replace(&mut self.ran_at, now)) > self.hold {
            self.trusted_from = now + RESUMES_IN;
        }
    }

    pub fn is_stale(&mut self, now: Time, arrived: Time) -> bool {
        self.note_running(now);
        now.since(arrived) > self.hold || arrived < self.trusted_from
    }

    pub fn is_nearly_stale(&self, now: Time, arrived: Time) -> bool {
        now.since(arrived) > self.hold - self.hold / 8
    }
}
