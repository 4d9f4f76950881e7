//! Has the kernel say when the calendar is set. Two steps that cancel out leave no trace in the clocks.

use std::cell::Cell;
use std::time::Duration;

use nix::errno::Errno;
use nix::sys::time::TimeSpec;
use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};

use crate::uptime;

/// In seconds since 1970. Only the timer's cancellation is of use.
const NEVER: i64 = 1 << 33;

pub(crate) struct CalendarSteps {
    /// Without it, the calendar may be set at any time.
    timer: Option<TimerFd>,
    /// The [`uptime`] of the last look, and of the last one that found a step.
    looked_at: Cell<Duration>,
    found_at: Cell<Duration>,
}

impl Default for CalendarSteps {
    fn default() -> Self {
        let never = Expiration::OneShot(TimeSpec::new(NEVER, 0));
        let until_set = TimerSetTimeFlags::TFD_TIMER_ABSTIME | TimerSetTimeFlags::TFD_TIMER_CANCEL_ON_SET;
        let timer = TimerFd::new(ClockId::CLOCK_REALTIME, TimerFlags::TFD_NONBLOCK | TimerFlags::TFD_CLOEXEC);
        let timer = timer.ok().filter(|timer| timer.set(never, until_set).is_ok());
        Self { timer, looked_at: Cell::default(), found_at: Cell::default() }
    }
}

impl CalendarSteps {
    /// Looks once a second, so that a step is not first found, and taken for a new one, when the answer matters.
    #[inline]
    pub fn keep_up(&self, now: Duration) {
        if now.as_secs() != self.looked_at.get().as_secs() {
            self.none_since();
        }
    }

    /// An [`uptime`] after which the calendar has not been set.
    #[cold]
    pub fn none_since(&self) -> Duration {
        let is_unset = |timer| nix::unistd::read(timer, &mut [0; 8]) == Err(Errno::EAGAIN);
        let was_set = !self.timer.as_ref().is_some_and(is_unset);
        self.looked_at.set(uptime());
        if was_set {
            self.found_at.set(self.looked_at.get());
        }
        self.found_at.get()
    }

    /// Has the timer fire, as a step would. A test may not set the machine's calendar.
    #[cfg(test)]
    pub fn feign_step(&self) {
        let long_ago = Expiration::OneShot(TimeSpec::new(1, 0));
        let timer = self.timer.as_ref().unwrap();
        timer.set(long_ago, TimerSetTimeFlags::TFD_TIMER_ABSTIME).unwrap();
        crate::wait_readable([std::os::fd::AsFd::as_fd(timer)], Duration::from_secs(10));
    }
}
