//! Decides what an overloaded worker gives up: first new flows, and only if that is not enough, packets of live ones.
//!
//! A long queue alone is no reason. After a stall it drains by itself, and nothing need be lost. So, as in CoDel, it takes a backlog
//! that has stood for a while to show that the worker is overloaded. From then on it acts at once, which keeps the queue short.

use std::time::Duration;

use keel_state::Time;

/// A backlog must last this long, which is longer than the stalls of a virtual machine.
const STANDS_AFTER: Duration = Duration::from_millis(100);
/// One that has lost this much in that time is draining.
const DRAINED: Duration = Duration::from_millis(5);
/// A round that takes longer, with hardly a rest before it, leaves no time to spare. A packet waits for about four rounds.
const FULL_ROUND: Duration = Duration::from_micros(500);
/// While it sheds, a worker drops input that has waited for longer.
const LATE: Duration = Duration::from_millis(4);
/// Each measure ends once it has not been needed for this long.
const ENDS_AFTER: Duration = Duration::from_millis(200);

/// What one round was like.
#[derive(Clone, Copy)]
pub(crate) struct Round {
    pub began: Time,
    pub ended: Time,
    /// If it had to leave input in a queue, when the oldest of that may have arrived.
    pub backlog_from: Option<Time>,
}

#[derive(Default)]
pub(crate) struct Overload {
    last_ended: Time,
    /// A time since which every round has left a backlog, and how long that was then.
    backlog: Option<(Time, Duration)>,
    refuses_until: Time,
    sheds_until: Time,
}

impl Overload {
    /// Notes a round, and returns whether the next is to refuse new flows.
    pub fn refuses_after(&mut self, Round { began, ended, backlog_from }: Round) -> bool {
        let (rest, work) = (began.since(std::mem::replace(&mut self.last_ended, ended)), ended.since(began));
        let stands = self.backlog_stands(ended, backlog_from.map(|from| began.since(from)));
        let is_overloaded = ended < self.refuses_until;
        if stands && is_overloaded {
            self.sheds_until = ended + ENDS_AFTER;
        }
        let is_full = backlog_from.is_some() || work > FULL_ROUND && rest < work / 4;
        let refuses = stands || is_overloaded && is_full;
        if refuses {
            self.refuses_until = ended + ENDS_AFTER;
        }
        refuses
    }

    /// Whether to drop input that `arrived` then, whatever it is.
    pub fn sheds(&mut self, now: Time, arrived: Time) -> bool {
        let sheds = now < self.sheds_until && now.since(arrived) > LATE;
        if sheds {
            self.sheds_until = now + ENDS_AFTER;
        }
        sheds
    }

    fn backlog_stands(&mut self, now: Time, length: Option<Duration>) -> bool {
        match self.backlog.zip(length) {
            Some(((since, _), _)) if now.since(since) < STANDS_AFTER => false,
            compared => {
                self.backlog = length.map(|length| (now, length));
                compared.is_some_and(|((_, then), length)| length + DRAINED > then)
            }
        }
    }
}
