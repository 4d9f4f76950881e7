//! Rule 10 in a sending ring: which of the frames that it may still hold have gone stale.

use std::collections::VecDeque;
use std::ops::Range;

use keel_state::Time;

#[derive(Default)]
pub(super) struct Deadlines {
    /// Of each burst that may not have left: when it goes stale, and the values of `sent` before and after it.
    bursts: VecDeque<(Time, Range<usize>)>,
    sent: usize,
}

impl Deadlines {
    /// Notes a burst of so many frames, after which the last `in_flight` may still be in the ring.
    #[inline]
    pub fn add(&mut self, frames: usize, stale_at: Time, in_flight: usize) {
        self.sent += frames;
        while self.bursts.pop_front_if(|(_, burst)| burst.end + in_flight <= self.sent).is_some() {}
        self.bursts.extend(
            (frames > 0 && stale_at != Time::NEVER).then_some((stale_at, self.sent - frames..self.sent)),
        );
    }

    /// Forgets the oldest burst if it is stale, and returns how many frames it had, and how many were sent after it.
    #[inline]
    pub fn take_stale(&mut self) -> Option<(usize, usize)> {
        let (_, burst) = self.bursts.pop_front_if(|(stale_at, _)| *stale_at < crate::now())?;
        Some((burst.len(), self.sent - burst.end))
    }
}
