//! Who had a block at some time, and whether the log proves that nobody else did.
//!
//! Each shard numbers its events, and now and then writes a checkpoint with the last number. So the log is *whole* from
//! some event to a checkpoint if every number between them was read, on whichever disks. Nothing else is taken as
//! evidence: not which nodes answered, nor which files exist. The numbers also give the order of the events. Their dates
//! count only within the one era that [`Passage`] has found.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::ops::RangeInclusive;

use jiff::Timestamp;
use keel_functions::{BlockEvent, Checkpoint, Era, Happening, SubscriberName};
use serde::Serialize;

use super::calendar::{Passage, overlap};
use super::gap::Gap;
use super::{Excerpt, LAPSE_MS, timestamp};

/// One subscriber's time with one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Holding {
    /// Whose it was.
    pub subscriber: SubscriberName,
    /// When it was assigned.
    pub since: Timestamp,
    /// When it was released, if that is among the events.
    pub until: Option<Timestamp>,
    /// The external address.
    pub address: Ipv4Addr,
    /// Of the block, which was of another size if another cluster gave it out.
    pub first_port: u16,
    /// Likewise.
    pub last_port: u16,
}

impl Holding {
    /// That of an event, with no end.
    fn of(BlockEvent { subscriber, since_ms, block, run, .. }: BlockEvent, excerpt: &Excerpt) -> Self {
        let last_port = run.map_or_else(|| excerpt.last_ports[&(since_ms, block.port())], |it| it.last_port);
        let since = timestamp(since_ms);
        Self { subscriber, since, until: None, address: *block.ip(), first_port: block.port(), last_port }
    }
}

/// All that the log can say.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Answer {
    /// Those who certainly had the block at some moment of the time.
    pub holders: Vec<Holding>,
    /// Those who had it earlier, and whose release may be in the gap, or who had it by some calendar.
    pub possible_holders: Vec<Holding>,
    /// `None` if it is certain that nobody else had it.
    pub gap: Option<Gap>,
}

/// One holding, by the dates of the era in question.
struct Logged {
    holding: Holding,
    /// The subscriber certainly had the block from here. It is `u64::MAX` if that may be in a later era.
    from_ms: u64,
    /// To here.
    until_ms: u64,
    /// Whether the assignment was read. If not, it was earlier than `from_ms`, but `since` may be of any era.
    has_start: bool,
    /// The numbers of the first event that was read, and of the last.
    numbers: RangeInclusive<u64>,
}

impl Answer {
    /// For one `port` of the block, which may lie across two subscribers' ranges.
    pub fn of_port(port: u16, mut excerpt: Excerpt, times: &RangeInclusive<u64>, now_ms: u64) -> Self {
        excerpt.events.retain(|(event, _)| {
            event.run.is_none_or(|part| (event.block.port()..=part.last_port).contains(&port))
        });
        Self::new(&excerpt, times, now_ms)
    }

    /// For `times`, in milliseconds since 1970, as asked at `now_ms`.
    pub(super) fn new(excerpt: &Excerpt, times: &RangeInclusive<u64>, now_ms: u64) -> Self {
        let passage = Passage::find(excerpt, times);
        if excerpt.events.iter().all(|(event, _)| event.run.is_none()) {
            return Self::of_block(excerpt, &passage, times, now_ms).0;
        }
        // A block in a run may for a while be logged by itself too, for the same subscriber.
        let judge = |is_of_run: bool| {
            let mut part = excerpt.clone();
            part.events.retain(|(event, _)| event.run.is_some() == is_of_run);
            Self::of_block(&part, &passage, times, now_ms)
        };
        match [true, false].map(judge) {
            [(covered, true), _] | [_, (covered, true)] => covered,
            [(mut of_runs, _), (of_block, _)] => {
                of_runs.merge(of_block);
                of_runs
            }
        }
    }

    /// The same for events of any number of blocks. It has a gap unless the log also proves that no further block was in use.
    pub fn of_blocks(mut excerpt: Excerpt, times: &RangeInclusive<u64>, now_ms: u64) -> Self {
        let (passage, mut events) = (Passage::find(&excerpt, times), std::mem::take(&mut excerpt.events));
        let (mut all, _) = Self::of_block(&excerpt, &passage, times, now_ms);
        let place = |(event, _): &(BlockEvent, _)| (event.block, event.run);
        events.sort_by_key(place);
        for of_one in events.chunk_by(|one, other| place(one) == place(other)) {
            excerpt.events = of_one.to_vec();
            all.merge(Self::of_block(&excerpt, &passage, times, now_ms).0);
        }
        all
    }

    /// What `judge` makes of an excerpt about one address, which clusters may have handed on while they ran side by side.
    ///
    /// Two logs of one time are no sign of a wrong calendar if they are two clusters'. Each must then be whole, and only one may have had a holder.
    pub fn of_clusters(excerpt: Excerpt, judge: impl Fn(Excerpt) -> Self) -> Self {
        let (clusters, joint) = (excerpt.by_cluster(), judge(excerpt));
        if joint.gap != Some(Gap::Calendar) || clusters.len() < 2 {
            return joint;
        }
        let mut telling = clusters.into_iter().map(judge).filter(|it| *it != Self::default());
        match (telling.next().unwrap_or_default(), telling.next()) {
            (only, None) if only.gap.is_none() => only,
            _ => joint,
        }
    }

    /// Adds the answer for other blocks.
    pub(super) fn merge(&mut self, Self { holders, possible_holders, gap }: Self) {
        self.holders.extend(holders);
        self.possible_holders.extend(possible_holders);
        self.gap = self.gap.or(gap);
    }

    /// With whether one holder had the block throughout.
    fn of_block(
        excerpt: &Excerpt,
        passage: &Result<Passage, Gap>,
        times: &RangeInclusive<u64>,
        now_ms: u64,
    ) -> (Self, bool) {
        let (answer, is_covered) = match passage {
            Ok(passage) => Self::within(excerpt, passage, times),
            Err(gap) => (Self::unproven(excerpt, times, *gap), false),
        };
        let gap = answer.gap.map(|gap| if *times.end() >= now_ms { Gap::Future } else { gap });
        (Self { gap, ..answer }, is_covered)
    }

    /// For when it is not known what has become of the calendar since, so that no date can be relied on.
    pub fn doubt_calendar(&mut self) {
        self.possible_holders.splice(..0, self.holders.drain(..));
        self.gap.get_or_insert(Gap::Calendar);
    }

    fn within(excerpt: &Excerpt, passage: &Passage, times: &RangeInclusive<u64>) -> (Self, bool) {
        let (&start, &end, closing) = (passage.dates.start(), passage.dates.end(), passage.closing());
        let events = own_events(excerpt, passage.log_ms);
        if runs_backwards(&events, passage) {
            return (Self::unproven(excerpt, &passage.dates, Gap::Calendar), false);
        }
        let holdings = holdings(&events, excerpt, passage);
        let (mut holders, mut possible_holders, mut is_covered) = (Vec::new(), Vec::new(), false);
        // A holding that reaches both of these is of that time by every calendar.
        let length_ms = times.end() - times.start();
        let (first_end, last_start, mut is_disputed) =
            (start + length_ms, end.saturating_sub(length_ms), false);
        for (at, logged) in holdings.iter().enumerate().filter(|(_, it)| it.from_ms <= end) {
            let is_open = logged.holding.until.is_none();
            let lasts_to = |closing: &Checkpoint| {
                let next = holdings.get(at + 1).map_or(u64::MAX, |next| *next.numbers.start());
                is_open
                    && next > closing.last.number
                    && excerpt.missing(*logged.numbers.end(), closing.last) == 0
            };
            let until_ms = if closing.is_some_and(lasts_to) { u64::MAX } else { logged.until_ms };
            if until_ms >= start {
                holders.push(logged.holding);
                is_covered |= logged.from_ms <= start && until_ms >= end;
                is_disputed |= logged.from_ms > first_end || until_ms < last_start;
            } else if is_open && holdings.get(at + 1).is_none_or(|next| next.from_ms > start) {
                possible_holders.push(logged.holding);
            }
        }
        let gap = check_whole(excerpt, passage, &events, &holdings).err().filter(|_| !is_covered);
        possible_holders.retain(|_| gap.is_some());
        let mut answer = Self { holders, possible_holders, gap };
        // With more than one calendar to go by, only an answer that is the same by all of them is any use.
        if passage.dates != *times && !is_covered && (gap.is_some() || is_disputed) {
            answer.doubt_calendar();
        }
        (answer, is_covered)
    }

    /// Names as possible whoever had the block by the events' own dates, which prove nothing.
    fn unproven(excerpt: &Excerpt, times: &RangeInclusive<u64>, gap: Gap) -> Self {
        let mut last_events = BTreeMap::new();
        for &(event, _) in &excerpt.events {
            let last = last_events.entry((event.since_ms, event.subscriber)).or_insert(event);
            *last = std::cmp::max_by_key(event, *last, |it| (it.happening, it.time_ms));
        }
        let newest_ms =
            last_events.keys().map(|(since_ms, _)| *since_ms).filter(|ms| ms <= times.start()).max();
        let possible = |event @ BlockEvent { since_ms, happening, time_ms, .. }| {
            let until = (happening == Happening::Released).then(|| timestamp(time_ms));
            let may_last = until.is_none() && (gap == Gap::Calendar || Some(since_ms) >= newest_ms);
            let dates = since_ms.min(time_ms)..=if may_last { u64::MAX } else { since_ms.max(time_ms) };
            // In a time that was logged twice, the one who held it by the other calendar comes later in the log.
            let is_near = gap == Gap::Calendar && dates.start().abs_diff(*times.end()) < LAPSE_MS / 4;
            (overlap(&dates, times) || is_near).then(|| Holding { until, ..Holding::of(event, excerpt) })
        };
        Self {
            holders: Vec::new(),
            possible_holders: last_events.into_values().filter_map(possible).collect(),
            gap: Some(gap),
        }
    }
}

/// The block's events in one log, by their numbers.
fn own_events(excerpt: &Excerpt, log_ms: u64) -> BTreeMap<u64, BlockEvent> {
    let numbered = excerpt.events.iter().filter_map(|&(event, serial)| Some((serial?, event)));
    numbered
        .filter(|(serial, _)| serial.log_ms == log_ms)
        .map(|(serial, event)| (serial.number, event))
        .collect()
}

/// In the order in which they came.
fn holdings(events: &BTreeMap<u64, BlockEvent>, excerpt: &Excerpt, passage: &Passage) -> Vec<Logged> {
    let mut holdings = Vec::<Logged>::new();
    for (&number, &event @ BlockEvent { time_ms, happening, .. }) in events {
        let [earliest_ms, latest_ms] = match number {
            _ if number <= passage.era.after => [0, passage.era.from_ms],
            // No checkpoint says which era it is of.
            _ if number > passage.last().last.number => [passage.last().time_ms, u64::MAX],
            // An hour that the disks missed may be dated before the era in which it was logged.
            _ => [time_ms, time_ms.max(passage.era.from_ms)],
        };
        let (holding, has_start) = (Holding::of(event, excerpt), happening == Happening::Assigned);
        let known = holdings.pop_if(|last| last.holding == holding && !has_start);
        let mut logged = known.unwrap_or(Logged {
            holding,
            from_ms: latest_ms,
            until_ms: 0,
            has_start,
            numbers: number..=number,
        });
        (logged.numbers, logged.until_ms) = (*logged.numbers.start()..=number, earliest_ms);
        if happening == Happening::Released {
            logged.holding.until = Some(timestamp(time_ms));
            // A block can change hands within a millisecond, which is then the new holder's: the old one had gone quiet.
            logged.until_ms = earliest_ms.saturating_sub(1).max(logged.from_ms.min(earliest_ms));
        }
        holdings.push(logged);
    }
    holdings
}

/// Whether the dates go back over the time within the era: by less than a step, or in the log of an earlier version,
/// which knew no eras.
fn runs_backwards(events: &BTreeMap<u64, BlockEvent>, passage: &Passage) -> bool {
    // A `held` event is dated when it was due, which may be long before it was numbered.
    let dated = events.iter().filter(|(_, event)| event.happening != Happening::Held);
    let in_era =
        dated.filter(|&(&number, _)| passage.era.after < number && number <= passage.last().last.number);
    let checkpoints = passage.checkpoints.iter().map(|it| (it.last.number, true, it.time_ms));
    let mut dates: Vec<_> =
        in_era.map(|(&number, event)| (number, false, event.time_ms)).chain(checkpoints).collect();
    dates.sort_unstable();
    let mut reached_ms = 0;
    dates.into_iter().any(|(.., time_ms)| {
        reached_ms = reached_ms.max(time_ms);
        time_ms < reached_ms && overlap(&(time_ms..=reached_ms), &passage.dates)
    })
}

/// Checks that every event which could bear on the passage was read.
fn check_whole(
    excerpt: &Excerpt,
    passage: &Passage,
    events: &BTreeMap<u64, BlockEvent>,
    holdings: &[Logged],
) -> Result<(), Gap> {
    let (&Passage { log_ms, era, .. }, start) = (passage, *passage.dates.start());
    let has_ended = excerpt
        .steps
        .iter()
        .any(|it| it.last.log_ms == log_ms && it.order() > passage.last().order() && it.era != era);
    let ends = if has_ended { Gap::Calendar } else { Gap::Ends(timestamp(passage.last().time_ms)) };
    let closing = passage.closing().ok_or(ends)?;
    if era.from_ms > start {
        return Err(if era == Era::first(log_ms) { Gap::Begins(timestamp(log_ms)) } else { Gap::Calendar });
    }
    // Whose the block was at the start is settled by any of three: its own last event, the beginning of the log, or
    // two hours of the era in which it did not come up.
    let earlier = events
        .range(..=closing.last.number)
        .filter(|&(&number, it)| number <= era.after || it.time_ms <= start);
    let own_event = earlier.map(|(&number, _)| number);
    let is_young = start.saturating_add_signed(-closing.skew_ms).saturating_sub(log_ms) < 2 * LAPSE_MS;
    let beginning = is_young.then_some(0);
    let is_punctual = closing.punctual_from_ms <= start;
    let long_before = passage.checkpoints.iter().filter(|it| it.time_ms + LAPSE_MS <= start);
    let silence = long_before.filter(|_| is_punctual).map(|it| it.last.number);
    // A holding that comes up without having been assigned belies any of them.
    let is_belied = holdings
        .iter()
        .any(|it| !it.has_start && it.from_ms > start && *it.numbers.start() <= closing.last.number);
    match own_event.chain(beginning).chain(silence).max().map(|after| excerpt.missing(after, closing.last)) {
        Some(0) if !is_belied => Ok(()),
        Some(missing @ 1..) => Err(Gap::Missing(missing)),
        _ if is_punctual => Err(Gap::NoHistory),
        _ => Err(Gap::Overdue(timestamp(closing.punctual_from_ms))),
    }
}
