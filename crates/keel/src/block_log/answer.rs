//! Who had a block at some time, and whether the log proves that nobody else did.
//!
//! Each shard numbers its events, and now and then writes a checkpoint with the last number. So the log is *whole* from
//! some event to a checkpoint if every number between them was read, on whichever disks. Nothing else is taken as
//! evidence: not which nodes answered, nor which files exist.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::ops::{Range, RangeInclusive};

use jiff::Timestamp;
use keel_functions::{BlockEvent, Checkpoint, Happening, Serial};
use serde::Serialize;

use super::{Excerpt, LAPSE_MS, timestamp};

/// One subscriber's time with one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Holding {
    /// Whose it was.
    pub subscriber: Ipv4Addr,
    /// When it was assigned.
    pub since: Timestamp,
    /// When it was released, if that is among the events.
    pub until: Option<Timestamp>,
}

/// Why the log does not prove who had a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Gap {
    /// Part of the time is yet to come.
    #[error("that time has not passed yet")]
    Future,
    /// No checkpoint was found at all.
    #[error(
        "no log of that address was found for that time: it had not begun, was deleted, or is on a disk that was not searched"
    )]
    NoLog,
    /// The last checkpoint is of this earlier time.
    #[error("the log that was found ends at {0}")]
    Ends(Timestamp),
    /// The log began at this later time.
    #[error("the shard's log began at {0}, when the cluster was created or the shard had lost its state")]
    Begins(Timestamp),
    /// It does not reach back far enough to show a block that was assigned earlier.
    #[error(
        "the log of the two hours before that time was not found, and a block is mentioned only once an hour"
    )]
    NoHistory,
    /// Blocks may have gone unmentioned until this time.
    #[error("the hourly events were held up until {0}, because the disks or the shard had stopped")]
    Overdue(Timestamp),
    /// By the events' numbers one holding came after another, and by their times it did not.
    #[error("a node's calendar went back, so that time was logged twice")]
    Calendar,
    /// So many numbers were not read.
    #[error("{0} of the shard's events around that time were not found")]
    Missing(u64),
}

/// All that the log can say.
#[derive(Debug, PartialEq, Eq)]
pub struct Answer {
    /// Those who certainly had the block at some moment of the time.
    pub holders: Vec<Holding>,
    /// Those who had it earlier, and whose release may be in the gap, or who had it at a time that was logged twice.
    pub possible_holders: Vec<Holding>,
    /// `None` if it is certain that nobody else had it.
    pub gap: Option<Gap>,
}

/// The latest that is known of one holding.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct News {
    is_release: bool,
    time_ms: u64,
    serial: Option<Serial>,
}

/// One holding, as the log has it.
struct Logged {
    since_ms: u64,
    subscriber: Ipv4Addr,
    /// Of its first event that was read.
    first: Option<Serial>,
    news: News,
}

impl Logged {
    /// Within one log the numbers decide, since a calendar can go back.
    fn follows(&self, other: &Self) -> bool {
        match (self.first, other.first) {
            (Some(own), Some(theirs)) if own.log_ms == theirs.log_ms => own.number > theirs.number,
            _ => self.since_ms > other.since_ms,
        }
    }

    /// Whether the calendar went back over some of `times`, from an event of this holding to the start of a `later` one.
    fn is_overlapped_by(&self, later: &Self, times: &RangeInclusive<u64>) -> bool {
        let last_ms = self.news.time_ms.max(self.since_ms);
        later.follows(self) && overlaps(later.since_ms..last_ms, times)
    }

    /// The same, from its own start to its last event.
    fn runs_backwards_over(&self, times: &RangeInclusive<u64>) -> bool {
        overlaps(self.news.time_ms..self.since_ms, times)
    }
}

/// Both ends of `repeated` count, unless they are the same: a block can change hands within a millisecond.
fn overlaps(repeated: Range<u64>, times: &RangeInclusive<u64>) -> bool {
    !repeated.is_empty() && repeated.start <= *times.end() && repeated.end >= *times.start()
}

impl Answer {
    /// For `times`, in milliseconds since 1970, as asked at `now_ms`.
    pub fn new(excerpt: &Excerpt, times: &RangeInclusive<u64>, now_ms: u64) -> Self {
        let (&start, &end) = (times.start(), times.end());
        let holdings = holdings(excerpt);
        let (mut holders, mut possible_holders, mut is_covered) = (Vec::new(), Vec::new(), false);
        let mut is_repeated = false;
        for logged @ &Logged { since_ms, subscriber, ref news, .. } in &holdings {
            let until = news.is_release.then(|| timestamp(news.time_ms));
            let holding = Holding { subscriber, since: timestamp(since_ms), until };
            let clashes =
                |other| logged.is_overlapped_by(other, times) || other.is_overlapped_by(logged, times);
            if logged.runs_backwards_over(times) || holdings.iter().any(clashes) {
                possible_holders.push(holding);
                is_repeated = true;
                continue;
            }
            if since_ms > end {
                continue;
            }
            let is_last_word = |serial: Serial| {
                closing(excerpt, serial.log_ms, end)
                    .is_some_and(|it| excerpt.missing(serial.number, it.last) == 0)
            };
            let later = holdings.iter().filter(|other| other.follows(logged));
            let next_ms = later.map(|other| other.since_ms).min().unwrap_or(u64::MAX);
            let certain_until_ms = match news {
                // A block can change hands within a millisecond, which is then the new holder's: the old one had gone quiet.
                News { is_release: true, time_ms, .. } => time_ms.saturating_sub(1).max(since_ms),
                News { serial: Some(serial), .. } if is_last_word(*serial) => next_ms.saturating_sub(1),
                News { time_ms, .. } => *time_ms,
            };
            if certain_until_ms >= start {
                holders.push(holding);
                is_covered |= since_ms <= start && certain_until_ms >= end;
            } else if !news.is_release && next_ms > start {
                possible_holders.push(holding);
            }
        }
        let gap = check_whole(excerpt, times).err().filter(|_| !is_covered);
        let gap = is_repeated.then_some(Gap::Calendar).or(gap);
        possible_holders.retain(|_| gap.is_some());
        Self { holders, possible_holders, gap: gap.map(|gap| if end >= now_ms { Gap::Future } else { gap }) }
    }
}

/// In order of when each began.
fn holdings(excerpt: &Excerpt) -> Vec<Logged> {
    let mut holdings = BTreeMap::new();
    for &(BlockEvent { since_ms, subscriber, happening, time_ms, .. }, serial) in &excerpt.events {
        let news = News { is_release: happening == Happening::Released, time_ms, serial };
        let new = Logged { since_ms, subscriber, first: serial, news };
        let known = holdings.entry((since_ms, subscriber)).or_insert(new);
        known.first = known.first.into_iter().chain(serial).min();
        known.news = known.news.max(news);
    }
    holdings.into_values().collect()
}

/// A log's first checkpoint after `end_ms`, which counts every event until then.
fn closing(excerpt: &Excerpt, log_ms: u64, end_ms: u64) -> Option<&Checkpoint> {
    excerpt.checkpoints.iter().filter(|it| it.last.log_ms == log_ms && it.time_ms > end_ms).min()
}

/// Checks that every event which could bear on `times` was read.
fn check_whole(excerpt: &Excerpt, times: &RangeInclusive<u64>) -> Result<(), Gap> {
    let (&start, &end) = (times.start(), times.end());
    let newest = excerpt.checkpoints.iter().max().ok_or(Gap::NoLog)?;
    let closing = excerpt.checkpoints.iter().filter(|it| it.time_ms > end).min();
    let closing = closing.ok_or(Gap::Ends(timestamp(newest.time_ms)))?;
    let log_ms = closing.last.log_ms;
    if log_ms > start {
        return Err(Gap::Begins(timestamp(log_ms)));
    }
    // Whose the block was at the start is settled by any of three: its own last event, the beginning of the log, or
    // two hours in which it did not come up.
    let earlier = excerpt.events.iter().filter(|(event, _)| event.time_ms <= start);
    let own_event =
        earlier.filter_map(|(_, serial)| serial.filter(|it| it.log_ms == log_ms)).map(|it| it.number);
    let beginning = (start - log_ms < 2 * LAPSE_MS).then_some(0);
    let is_punctual = closing.punctual_from_ms <= start;
    let long_before =
        excerpt.checkpoints.iter().filter(|it| it.last.log_ms == log_ms && it.time_ms + LAPSE_MS <= start);
    let silence = long_before.filter(|_| is_punctual).map(|it| it.last.number);
    match own_event.chain(beginning).chain(silence).max().map(|after| excerpt.missing(after, closing.last)) {
        Some(0) => Ok(()),
        Some(missing) => Err(Gap::Missing(missing)),
        None if is_punctual => Err(Gap::NoHistory),
        None => Err(Gap::Overdue(timestamp(closing.punctual_from_ms))),
    }
}
