//! How far a worker has got, and whether it keeps up, for the pulse thread to read.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use keel_state::Time;
use keel_worker::Progress;

const OVERLOAD_REPORTED_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(in crate::node) struct SharedProgress {
    round_began: AtomicU64,
    step_ended: AtomicU64,
    overloaded_until: AtomicU64,
}

impl SharedProgress {
    pub fn get(&self) -> Progress {
        let read = |time: &AtomicU64| Time::from_nanos(time.load(Ordering::Relaxed));
        Progress { round_began: read(&self.round_began), step_ended: read(&self.step_ended) }
    }

    pub fn was_lately_overloaded(&self, now: Time) -> bool {
        let until = self.overloaded_until.load(Ordering::Relaxed);
        until > 0 && now.since(Time::from_nanos(until)) < OVERLOAD_REPORTED_FOR
    }

    pub fn set_overloaded_until(&self, time: Time) {
        self.overloaded_until.store(time.as_nanos(), Ordering::Relaxed);
    }

    pub fn set_step_ended(&self, time: Time) {
        self.step_ended.store(time.as_nanos(), Ordering::Relaxed);
    }

    pub fn set(&self, Progress { round_began, step_ended }: Progress) {
        self.round_began.store(round_began.as_nanos(), Ordering::Relaxed);
        self.step_ended.store(step_ended.as_nanos(), Ordering::Relaxed);
    }
}
