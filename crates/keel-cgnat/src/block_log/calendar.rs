//! Which stretch of a shard's log is about some time, when the calendars that dated it may have been wrong.
//!
//! A shard compares its owner's calendar with its own clock, which nobody sets, and begins an [`Era`] at each step. That
//! shows that one of two calendars was wrong, and not which. So an answer must hold whichever of these is right:
//!
//! - the calendar that the owner had at that moment. For this, only one era may have passed through the time;
//! - the calendar that its peers had then, the last that the log had, or one of the [`Present`]. For this, the time is
//!   widened by the difference between that calendar and the era's, and must still lie within the era.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use keel_functions::{Checkpoint, Era, STEP};

use super::gap::Gap;
use super::{CHECKPOINT_EVERY, Excerpt, timestamp};

pub(super) const STEP_MS: u64 = STEP.as_millis() as u64;
/// Linux changes the pace of its clocks by at most one part in this many.
const FASTEST_SLEW: u64 = 10;

/// The one era that passed through some time.
pub(super) struct Passage {
    pub log_ms: u64,
    pub era: Era,
    /// Those of the era that were read, oldest first.
    pub checkpoints: Vec<Checkpoint>,
    /// Every date that the era may have given to the time.
    pub dates: RangeInclusive<u64>,
}

/// The dates that an era is known to have passed through.
struct Span {
    log_ms: u64,
    era: Era,
    until_ms: u64,
}

impl Span {
    fn touches(&self, times: &RangeInclusive<u64>) -> bool {
        // A step came some time before it was noticed.
        let unnoticed_ms = if self.is_first() { 0 } else { CHECKPOINT_EVERY.as_millis() as u64 };
        overlap(&(self.era.from_ms.saturating_sub(unnoticed_ms)..=self.until_ms), times)
    }

    fn is_first(&self) -> bool {
        self.era == Era::first(self.log_ms)
    }
}

impl Passage {
    /// Of `times`, by whichever calendar is right.
    pub fn find(excerpt: &Excerpt, times: &RangeInclusive<u64>) -> Result<Self, Gap> {
        let logs = logs(excerpt);
        let spans: Vec<_> = logs.values().flat_map(|log| spans(log)).collect();
        let &Span { log_ms, era, .. } =
            match spans.iter().filter(|it| it.touches(times)).collect::<Vec<_>>()[..] {
                [only] => only,
                [] => return Err(why_none(excerpt, &spans, times)),
                // A log that begins within the time is no sign of a wrong calendar.
                [old, new] if new.is_first() && old.until_ms < new.log_ms => {
                    return Err(Gap::Begins(timestamp(new.log_ms)));
                }
                _ => return Err(Gap::Calendar),
            };
        // By its last calendar, another log was running at that time.
        let ran_then = |newest: &Checkpoint| {
            overlap(&(newest.last.log_ms.saturating_add_signed(newest.skew_ms)..=newest.time_ms), times)
        };
        if logs.values().filter_map(|log| log.last()).any(|it| it.last.log_ms != log_ms && ran_then(it)) {
            return Err(Gap::Calendar);
        }

        let mut checkpoints = excerpt.checkpoints.clone();
        checkpoints.retain(|it| (it.last.log_ms, it.era) == (log_ms, era));
        checkpoints.sort_unstable_by_key(Checkpoint::order);
        if checkpoints.is_empty() {
            return Err(Gap::NoLog);
        }
        let newest = logs[&log_ms].last().expect("a log is known by its checkpoints");
        let present = excerpt.present.iter().filter(|it| it.checkpoint.last.log_ms == log_ms);
        let others = present.flat_map(|it| it.others_ahead_ms.iter().map(|ms| it.checkpoint.skew_ms + ms));
        let by_skew = |skew_ms| {
            let error_ms = move |it: &Checkpoint| it.skew_ms - skew_ms;
            around(&checkpoints, times, error_ms).into_iter().map(error_ms)
        };
        let by_peers =
            around(&checkpoints, times, |it| -it.peers_ahead_ms).into_iter().flat_map(|it| slewed(it, times));
        let (slow_ms, fast_ms) = (others.chain([newest.skew_ms]).flat_map(by_skew).chain(by_peers))
            .filter(|ms| ms.unsigned_abs() > STEP_MS)
            .fold((0, 0), |(slow, fast), ms| (ms.min(slow), ms.max(fast)));
        let dates = times.start().saturating_add_signed(slow_ms)..=times.end().saturating_add_signed(fast_ms);
        Ok(Self { log_ms, era, checkpoints, dates })
    }

    /// The first checkpoint after the time, which counts every event until then.
    pub fn closing(&self) -> Option<&Checkpoint> {
        self.checkpoints.iter().find(|it| it.time_ms > *self.dates.end())
    }

    pub fn last(&self) -> &Checkpoint {
        self.checkpoints.last().expect("there is no passage without one")
    }
}

/// The checkpoints that enclose `times`, by their own calendar or by one that it is `error_ms` ahead of. That changes
/// within an era, so no one checkpoint will do.
fn around<'a>(
    era: &'a [Checkpoint],
    times: &RangeInclusive<u64>,
    error_ms: impl Fn(&Checkpoint) -> i64,
) -> Vec<&'a Checkpoint> {
    // What a checkpoint says of the peers is as old as the checkpoint before.
    let margin_ms = 2 * CHECKPOINT_EVERY.as_millis() as u64;
    let times = times.start().saturating_sub(margin_ms)..=times.end() + margin_ms;
    let by_own = |it: &Checkpoint| it.time_ms;
    let by_other = |it: &Checkpoint| it.time_ms.saturating_add_signed(-error_ms(it));
    let is_around = |at: usize, date: &dyn Fn(&Checkpoint) -> u64| {
        let (before, after) = (at.checked_sub(1).map(|at| &era[at]), era.get(at + 1));
        overlap(&(before.map_or(0, date)..=after.map_or(u64::MAX, date)), &times)
    };
    let around = (0..era.len()).filter(|&at| is_around(at, &by_own) || is_around(at, &by_other));
    around.map(|at| &era[at]).collect()
}

/// The least and the most that the calendar can have been ahead of its peers' at `times`. One that is wrong may be
/// being slewed, and the checkpoint may be far from the time, if those between were lost with the disks.
fn slewed(checkpoint: &Checkpoint, times: &RangeInclusive<u64>) -> [i64; 2] {
    let error_ms = -checkpoint.peers_ahead_ms;
    let at_ms = checkpoint.time_ms.saturating_add_signed(-error_ms);
    let distance_ms = times.start().saturating_sub(at_ms).max(at_ms.saturating_sub(*times.end()));
    let slew_ms = if error_ms.unsigned_abs() > STEP_MS { (distance_ms / FASTEST_SLEW) as i64 } else { 0 };
    [error_ms - slew_ms, error_ms + slew_ms]
}

pub(super) fn overlap(one: &RangeInclusive<u64>, other: &RangeInclusive<u64>) -> bool {
    one.start() <= other.end() && other.start() <= one.end()
}

/// All that shows how the calendar of each log stood, oldest first.
pub(super) fn logs(excerpt: &Excerpt) -> BTreeMap<u64, Vec<Checkpoint>> {
    let mut logs = BTreeMap::<_, Vec<_>>::new();
    let present = excerpt.present.iter().map(|it| &it.checkpoint);
    for &checkpoint in excerpt.checkpoints.iter().chain(&excerpt.steps).chain(present) {
        let log_ms = checkpoint.last.log_ms;
        logs.entry(log_ms).or_insert_with(|| vec![Checkpoint::first(log_ms)]).push(checkpoint);
    }
    logs.values_mut().for_each(|log| log.sort_unstable_by_key(Checkpoint::order));
    logs
}

/// An era lasted until the next that is known. If some between them are not, that only makes for more gaps.
fn spans(log: &[Checkpoint]) -> Vec<Span> {
    let mut spans = BTreeMap::new();
    for (at, it) in log.iter().enumerate() {
        let next = log.get(at + 1).filter(|next| next.era != it.era);
        let stepped_at_ms =
            next.map(|next| next.era.from_ms.saturating_add_signed(it.skew_ms - next.skew_ms));
        let span = spans.entry(it.era).or_insert(Span { log_ms: it.last.log_ms, era: it.era, until_ms: 0 });
        span.until_ms = span.until_ms.max(it.time_ms).max(stepped_at_ms.unwrap_or(0));
    }
    spans.into_values().collect()
}

fn why_none(excerpt: &Excerpt, spans: &[Span], times: &RangeInclusive<u64>) -> Gap {
    let Some(newest) = excerpt.checkpoints.iter().max() else { return Gap::NoLog };
    match spans.iter().filter(|it| it.era.from_ms > *times.end()).min_by_key(|it| it.era.from_ms) {
        Some(next) if next.is_first() => Gap::Begins(timestamp(next.log_ms)),
        Some(_) => Gap::Calendar,
        None => Gap::Ends(timestamp(newest.time_ms)),
    }
}
