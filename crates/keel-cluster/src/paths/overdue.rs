//! Rule 10 on a path: tells which datagrams have been on their way for longer than a packet may wait.
//!
//! A datagram does not say when it was sent, but heartbeats say how many have been. One that was counted a hold ago, and has
//! yet to come, is stale whenever it does. That needs no clock of the sender's, and is never so of a fresh one.

use std::collections::VecDeque;
use std::time::Duration;

use keel_state::{Member, Time};

/// More than come in the longest hold. A worker that has hung takes none off.
const MOST_COUNTS: usize = 512;

/// The datagrams of one path whose handed-off packets are to be dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Overdue {
    /// The sending node.
    pub from: Member,
    /// Its worker.
    pub from_worker: usize,
    /// This node's worker.
    pub to_worker: usize,
    /// They are those with a lower sequence number than this.
    pub below: u64,
}

impl Overdue {
    /// As [`below`](Self::below), every datagram until further notice.
    pub const ALL: u64 = u64::MAX;
}

#[derive(Default)]
pub(super) struct InFlight {
    /// The sender's counts of the last hold, each with when it came, and the newest before those.
    counts: VecDeque<(Time, u64)>,
    stale_count: u64,
    /// What had come by the last report, and for how long that had not changed while this node ran.
    expected: u64,
    silent_for: Duration,
    /// Whether the heartbeats have stopped with the datagrams. One queue may hold both, and then no count comes in time.
    is_blind: bool,
    /// The newest [transit](super::Received::transit) from before that.
    transit: Option<i64>,
}

impl InFlight {
    /// Takes in the sender's count, from a heartbeat that may not have been `timely`.
    pub fn note_sent(&mut self, now: Time, count: u64, is_timely: bool) {
        if is_timely && std::mem::take(&mut self.is_blind) {
            (self.stale_count, self.silent_for) = (count, Duration::ZERO);
        }
        if self.counts.len() < MOST_COUNTS && self.counts.back().is_none_or(|&(_, last)| last < count) {
            self.counts.push_back((now, count));
        }
    }

    /// Takes in a probe's `transit`, and the `delay` that this makes by the peer's clock as heartbeats last showed it.
    ///
    /// A probe that is in time shows that no queue is left, though heartbeats may be lost for good. The clocks may have moved
    /// apart since the last one, so it must also be about as quick as those before the silence.
    pub fn note_probe(&mut self, transit: i64, delay: Duration, hold: Duration) {
        let slack = hold / 4;
        let is_as_quick = |before: i64| i128::from(transit) - i128::from(before) <= slack.as_nanos() as i128;
        if !self.is_blind || delay <= slack && self.transit.is_some_and(is_as_quick) {
            (self.is_blind, self.transit) = (false, Some(transit));
        }
    }

    /// Takes in a report, before which the worker `ran` for so long. The newest heartbeat was sent at `heard_from`.
    pub fn update(
        &mut self,
        now: Time,
        expected: u64,
        ran: Duration,
        heard_from: Option<Time>,
        hold: Duration,
    ) {
        while let Some((_, count)) = self.counts.pop_front_if(|&mut (at, _)| now.since(at) > hold) {
            self.stale_count = self.stale_count.max(count);
        }
        let is_silent = std::mem::replace(&mut self.expected, expected) == expected;
        self.silent_for = if is_silent { self.silent_for + ran } else { Duration::ZERO };
        self.is_blind |= self.silent_for > hold && heard_from.is_some_and(|at| now.since(at) > hold);
    }

    /// If any datagram is overdue, the sequence number of the first that is not.
    pub fn overdue_below(&self) -> Option<u64> {
        if self.is_blind {
            Some(Overdue::ALL)
        } else {
            Some(self.stale_count).filter(|&it| it > self.expected)
        }
    }
}
