//! What all the reports of one session prove, and what they allow. Times are in milliseconds since 1970.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use jiff::Timestamp;
use keel_functions::{ROUNDING_MS, Stay};

use super::Session;
use crate::block_log::report::{Report, Status};

/// Acct-Session-Time and Acct-Delay-Time are rounded down to this.
const SECOND_MS: i64 = 1000;

pub(super) struct Span<'a> {
    pub first: &'a Report,
    /// It is empty if its messages prove no stretch.
    proved: RangeInclusive<i64>,
    /// The earliest and the latest that each message was made, up to its Stop. There are none if they may all be repeats of an earlier
    /// session's.
    messages: Vec<[i64; 2]>,
    /// It cannot have begun before this, if any message says when it did.
    earliest: Option<i64>,
    /// It was open by then.
    open_from: i64,
    /// The latest that its Stop can have been.
    stop: Option<i64>,
}

fn earliest(report: &Report) -> i64 {
    *report.times_ms().start()
}

fn latest(report: &Report) -> i64 {
    *report.times_ms().end()
}

/// When a NAS has restarted.
pub(super) fn resets_of(reports: &[Report], nas: &str) -> impl Iterator<Item = i64> {
    reports.iter().filter(move |it| it.event == Status::Reset && it.nas == nas).map(earliest)
}

impl<'a> Span<'a> {
    /// The oldest is first.
    pub fn all_in(reports: &'a [Report]) -> Vec<Self> {
        let (mut by_id, mut spans) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for report in reports {
            let id = (&report.nas, &report.session, &report.account);
            by_id
                .entry(id)
                .or_default()
                .extend(report.of_session(latest(report), false).map(|it| (report, it)));
        }
        for ((nas, ..), mut of_id) in by_id {
            of_id.sort_by_key(|(report, it)| (it.time_ms, report.event));
            let (mut rest, mut may_be_echo) = (&of_id[..], false);
            while let [(_, first), others @ ..] = rest {
                let (mut stay, mut last_ms, mut len) = (Stay::of(first), first.time_ms, 1);
                let is_echo = std::mem::take(&mut may_be_echo);
                for (report, next) in others {
                    let is_after_reset = report.event == Status::Start
                        && resets_of(reports, nas).any(|it| (last_ms..=next.time_ms).contains(&it));
                    if is_after_reset || stay.is_begun_again_by(next) {
                        may_be_echo = !is_after_reset && report.nas_time.is_none();
                        break;
                    }
                    (stay, last_ms, len) = (stay.with(next), next.time_ms, len + 1);
                }
                spans.push(Self::of(&Vec::from_iter(rest[..len].iter().map(|it| it.0)), is_echo));
                rest = &rest[len..];
            }
        }
        spans.sort_by_key(Self::seen);
        spans
    }

    fn of(reports: &[&'a Report], may_be_echo: bool) -> Self {
        let began_by =
            |time: fn(&Report) -> i64| reports.iter().filter_map(|it| Some(time(it) - it.age_ms()?)).min();
        let began = began_by(earliest);
        // A message that is late says by its age when it was made.
        let made = |it: &Report| match began.zip(it.age_ms()) {
            Some((began, age)) => earliest(it).min(began + age + if age > 0 { SECOND_MS } else { 0 }),
            None => earliest(it),
        };
        let stops = || reports.iter().filter(|it| it.event == Status::Stop);
        let from = reports.iter().map(|it| latest(it)).min().expect("a session has a report");
        let until =
            stops().map(|it| made(it)).min().or(reports.iter().map(|it| made(it)).max()).unwrap_or(from);
        let times = |it: &&Report| {
            [made(it).min(until) - if it.nas_time.is_none() { SECOND_MS } else { 0 }, latest(it)]
        };
        let is_started = reports.iter().any(|it| it.event == Status::Start && it.nas_time.is_some());
        Self {
            first: reports[0],
            proved: from..=until,
            messages: reports.iter().filter(|_| !may_be_echo).map(times).collect(),
            earliest: began.map(|it| if is_started { it } else { it - ROUNDING_MS }),
            open_from: began_by(latest).map_or(from, |it| it.min(from)),
            stop: stops().map(|it| latest(it)).min(),
        }
    }

    /// The times at which it was reported, in order.
    fn seen(&self) -> [i64; 2] {
        let (from, until) = (*self.proved.start(), *self.proved.end());
        [from.min(until), from.max(until)]
    }

    pub fn session(&self) -> Session {
        let Report { account, session, nas, .. } = self.first.clone();
        let [from, until] = self.seen().map(|it| Timestamp::from_millisecond(it).unwrap_or_default());
        Session { account, session, nas, from, until, stopped: self.stop.is_some() }
    }

    /// Whether it may be another customer's, as two sessions without a name may.
    pub fn is_rival_of(&self, other: &Span<'_>) -> bool {
        self.first.account != other.first.account
            || self.first.account.is_empty() && !std::ptr::eq(self.first, other.first)
    }

    /// Whether it has had the address for all the time `asked` about. That takes a message before and one after. They count only if no rival
    /// was open between them, and its NAS has not restarted: they may otherwise be about a line that had long been dead.
    pub fn is_proved(&self, asked: &RangeInclusive<i64>, rivals: &[&Span<'_>], resets: &[i64]) -> bool {
        let (from, end, messages) = (*self.proved.start(), *asked.end(), || self.messages.iter());
        let opened = messages().filter(|it| it[1] <= *asked.start()).map(|it| it[0].max(from)).max();
        let Some((opened, closed)) = opened.zip(messages().map(|it| it[0]).filter(|&it| it >= end).min())
        else {
            return false;
        };
        let is_against = |open_from: i64| open_from <= end || open_from + ROUNDING_MS < closed;
        let was_open = |rival: &&Span<'_>| {
            // Once two have been open together, only its own Stop shows that one has given the address up.
            let has_left = match rival.stop {
                Some(_) => rival.seen()[1] <= opened,
                None => rival.seen()[1] <= from.min(self.open_from + ROUNDING_MS),
            };
            !has_left && (is_against(rival.open_from) || rival.earliest.unwrap_or(rival.seen()[0]) <= end)
        };
        !rivals.iter().any(was_open) && !resets.iter().any(|&it| it > from && is_against(it))
    }

    /// Whether it may have had the address for some of that time.
    pub fn is_possible(&self, asked: &RangeInclusive<i64>, rivals: &[&Span<'_>], resets: &[i64]) -> bool {
        let [first, last] = self.seen();
        // A rival that was open beside it may be reported for a dead line, and so does not show that it has ended.
        let successors = rivals.iter().filter(|it| it.open_from + ROUNDING_MS >= last);
        let ends = successors.map(|it| it.seen()[0]).chain(resets.iter().copied()).filter(|&it| it > last);
        let before =
            rivals.iter().map(|it| it.seen()[1]).chain(resets.iter().copied()).filter(|&it| it < first);
        self.earliest.or(before.max()).is_none_or(|it| it <= *asked.end())
            && ends.chain(self.stop).min().is_none_or(|it| *asked.start() <= it)
    }
}
