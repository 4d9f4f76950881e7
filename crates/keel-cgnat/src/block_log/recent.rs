//! What a collector may have read, and not yet stored, when its connection ends.
//!
//! A new connection begins with as many events as [a socket holds](super::replay). A collector's own memory may hold any number
//! more, and no protocol tells. So their times are noted, and the [chronicle](super::chronicle) names them until they have been sent again.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::HOUR_MS;
use super::chronicle::{Period, Periods};

/// A collector is taken to have stored what it was sent so long ago. Otherwise its restart would put months in doubt.
const STORED_WITHIN: Duration = Duration::from_secs(3600);
const BATCH_FOR: Duration = Duration::from_secs(1);

/// The deliveries of one connection, oldest first.
#[derive(Default)]
pub(super) struct Recent(VecDeque<Batch>);

struct Batch {
    at: Instant,
    events: usize,
    period: Period,
}

impl Recent {
    /// So many `events` of that `period` have been delivered.
    pub fn note(&mut self, now: Instant, events: usize, period @ [first, last]: Period) {
        while self.0.pop_front_if(|it| now - it.at > STORED_WITHIN).is_some() {}
        match self.0.back_mut() {
            _ if events == 0 => {}
            Some(it) if now - it.at < BATCH_FOR && first.abs_diff(it.period[0]) < HOUR_MS => {
                (it.events, it.period) =
                    (it.events + events, [it.period[0].min(first), it.period[1].max(last)]);
            }
            _ => self.0.push_back(Batch { at: now, events, period }),
        }
    }

    /// Once the connection has ended: the times of all but the `last` so many, which will be sent again.
    pub fn take_before(&mut self, now: Instant, last: usize) -> Periods {
        let mut events = 0;
        let batches = std::mem::take(&mut self.0).into_iter().rev().skip_while(|it| {
            events += it.events;
            events <= last
        });
        batches.take_while(|it| now - it.at <= STORED_WITHIN).map(|it| it.period).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_last_hours_events_that_are_not_sent_again_are_in_doubt() {
        let start = Instant::now();
        let in_doubt = |last, at_minute: u64| {
            let mut recent = Recent::default();
            for minute in [0, 30, 50] {
                recent.note(start + Duration::from_mins(minute), 10, [minute, minute + 1]);
            }
            Vec::from_iter(recent.take_before(start + Duration::from_mins(at_minute), last).iter())
        };
        assert!(in_doubt(30, 50).is_empty());
        assert_eq!(in_doubt(19, 50), [[0, 1], [30, 31]]);
        assert_eq!(in_doubt(19, 70), [[30, 31]]);
    }
}
