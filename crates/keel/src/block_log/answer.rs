//! Who had a block at some time, and whether the log proves that nobody else did.
//!
//! Each shard numbers its events, and now and then writes a checkpoint with the last number. So the log is *whole* from
//! some event to a checkpoint if every number between them was read, on whichever disks. Nothing else is taken as
//! evidence: not which nodes answered, nor which files exist.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::ops::RangeInclusive;

use jiff::Timestamp;
use keel_functions::{Checkpoint, Happening, Serial};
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
    /// So many numbers were not read.
    #[error("{0} of the shard's events around that time were not found")]
    Missing(u64),
}

/// All that the log can say.
#[derive(Debug, PartialEq, Eq)]
pub struct Answer {
    /// Those who certainly had the block at some moment of the time.
    pub holders: Vec<Holding>,
    /// Those who had it earlier, and whose release may be in the gap.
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

impl Answer {
    /// For `times`, in milliseconds since 1970, as asked at `now_ms`.
    pub fn new(excerpt: &Excerpt, times: &RangeInclusive<u64>, now_ms: u64) -> Self {
        let (&start, &end) = (times.start(), times.end());
        let holdings = last_news(excerpt);
        let (mut holders, mut possible_holders, mut is_covered) = (Vec::new(), Vec::new(), false);
        for (&(since_ms, subscriber), news) in holdings.iter().filter(|((since_ms, _), _)| *since_ms <= end) {
            let is_last_word = |serial: Serial| {
                closing(excerpt, serial.log_ms, end)
                    .is_some_and(|it| excerpt.missing(serial.number, it.last) == 0)
            };
            let next_ms = holdings
                .keys()
                .map(|&(next_ms, _)| next_ms)
                .find(|&next_ms| next_ms > since_ms)
                .unwrap_or(u64::MAX);
            let certain_until_ms = match news {
                // A block can change hands within a millisecond, which is then the new holder's: the old one had gone quiet.
                News { is_release: true, time_ms, .. } => time_ms.saturating_sub(1).max(since_ms),
                News { serial: Some(serial), .. } if is_last_word(*serial) => next_ms - 1,
                News { time_ms, .. } => *time_ms,
            };
            let until = news.is_release.then(|| timestamp(news.time_ms));
            let holding = Holding { subscriber, since: timestamp(since_ms), until };
            if certain_until_ms >= start {
                holders.push(holding);
                is_covered |= since_ms <= start && certain_until_ms >= end;
            } else if !news.is_release && next_ms > start {
                possible_holders.push(holding);
            }
        }
        let gap = check_whole(excerpt, times).err().filter(|_| !is_covered);
        possible_holders.retain(|_| gap.is_some());
        Self { holders, possible_holders, gap: gap.map(|gap| if end >= now_ms { Gap::Future } else { gap }) }
    }
}

/// By when each holding began, and whose it is.
fn last_news(excerpt: &Excerpt) -> BTreeMap<(u64, Ipv4Addr), News> {
    let mut holdings = BTreeMap::new();
    for &(event, serial) in &excerpt.events {
        let news =
            News { is_release: event.happening == Happening::Released, time_ms: event.time_ms, serial };
        let known = holdings.entry((event.since_ms, event.subscriber)).or_insert(news);
        *known = news.max(*known);
    }
    holdings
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
