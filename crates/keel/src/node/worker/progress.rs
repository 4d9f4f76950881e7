//! How far a worker has got, for the pulse thread's watchdog to read.

use std::sync::atomic::{AtomicU64, Ordering};

use keel_state::Time;
use keel_worker::Progress;

#[derive(Default)]
pub(in crate::node) struct SharedProgress {
    round_began: AtomicU64,
    step_ended: AtomicU64,
}

impl SharedProgress {
    pub fn get(&self) -> Progress {
        let read = |time: &AtomicU64| Time::from_nanos(time.load(Ordering::Relaxed));
        Progress { round_began: read(&self.round_began), step_ended: read(&self.step_ended) }
    }

    pub fn set(&self, Progress { round_began, step_ended }: Progress) {
        self.round_began.store(round_began.as_nanos(), Ordering::Relaxed);
        self.step_ended.store(step_ended.as_nanos(), Ordering::Relaxed);
    }
}
