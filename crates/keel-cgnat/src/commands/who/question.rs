//! One question for the log.

use std::ops::RangeInclusive;

use jiff::Timestamp;
use jiff::tz::TimeZone;

use super::time;
use crate::block_log::{LONGEST_QUESTION, LONGEST_TOLERANCE_S, Subject};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Question {
    pub subject: Subject,
    pub at: Timestamp,
    /// The same, unless it is about a stretch of time.
    pub until: Timestamp,
    /// How far those may be off, before and after.
    tolerance_ms: [u64; 2],
    /// The operator's word for the `cluster.shards` of that time.
    pub shards: Option<u16>,
}

/// What the command line says of all times.
#[derive(clap::Args, Clone, Default)]
pub(super) struct Clock {
    /// The zone of times that name none: UTC, an offset such as +0100, or a name such as Europe/Berlin.
    #[arg(long, value_parser = time::zone, allow_hyphen_values = true)]
    pub zone: Option<TimeZone>,
    /// How far a time may be off. Everyone who had the port within this is named [default: 1, or 0 for now].
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(..=LONGEST_TOLERANCE_S))]
    pub tolerance: Option<u32>,
}

impl Question {
    /// Nothing can have been seen later than now.
    pub fn now(subject: Subject, clock: &Clock) -> Self {
        let (at, before_ms) = (Timestamp::now(), 1000 * u64::from(clock.tolerance.unwrap_or(0)));
        Self { subject, at, until: at, tolerance_ms: [before_ms, 0], shards: None }
    }

    pub fn new(subject: Subject, at: &str, until: Option<&str>, clock: &Clock) -> Result<Self, String> {
        let read = |text| {
            time::moments(text, clock.zone.as_ref())
                .map_err(|why| format!("cannot use the time {text:?}: {why}"))
        };
        let (at, end) = (*read(at)?.start(), read(until.unwrap_or(at))?);
        match end.start().duration_since(at) {
            length if length.is_negative() => {
                Err(format!("the end, {}, is before the start, {at}", end.start()))
            }
            length if length > LONGEST_QUESTION => {
                Err("one question can cover 7 days; ask several, as with --file".to_owned())
            }
            _ => {
                let tolerance_ms = [1000 * u64::from(clock.tolerance.unwrap_or(1)); 2];
                Ok(Self { subject, at, until: *end.end(), tolerance_ms, shards: None })
            }
        }
    }

    /// In milliseconds since 1970.
    pub fn times(&self) -> RangeInclusive<u64> {
        let [at_ms, until_ms] = [self.at, self.until].map(|time| time.as_millisecond().max(0) as u64);
        at_ms.saturating_sub(self.tolerance_ms[0])..=until_ms + self.tolerance_ms[1]
    }

    /// Its time in words.
    pub fn when(&self) -> String {
        let Self { at, until, .. } = self;
        if at == until { format!("at {at}") } else { format!("between {at} and {until}") }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block_log::{Located, check_times};

    #[test]
    fn a_node_takes_the_longest_question_that_the_command_does_and_no_longer_one() {
        let (subject, clock) = ("198.18.0.1".parse().unwrap(), Clock { zone: None, tolerance: Some(86_400) });
        let longest = Question::new(subject, "2027-01-01 00:00 UTC", Some("2027-01-08 00:00 UTC"), &clock);
        let times = longest.unwrap().times();
        let widest = Located::windows(subject, &times).pop().unwrap();
        for (times, margin_ms) in [(times, 0), (widest, Located::MARGIN_MS)] {
            check_times(&times, margin_ms).unwrap();
            let (start, end) = times.into_inner();
            for wrong in [start..=end + 1, end..=start, 0..=u64::MAX, u64::MAX..=u64::MAX] {
                assert!(check_times(&wrong, margin_ms).is_err(), "{wrong:?}");
            }
        }
    }
}
