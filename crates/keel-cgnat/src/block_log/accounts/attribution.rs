//! Which account had an address at some time.
//!
//! Any message may be missing, late or repeated, so a Start alone proves nothing about later times: the Stop and the next
//! customer's Start may both have been lost. A session is *proved* only from the first of its messages that name the address to the
//! last, by whichever clock makes that shorter, and only while nothing else is reported of the address.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use jiff::Timestamp;
use keel_functions::SubscriberName;
use serde::Serialize;

use super::search::{FindReports, Found};
use crate::block_log::report::{Report, Status};
use crate::process::calendar_ms;

/// Acct-Session-Time and Acct-Delay-Time count whole seconds.
const ROUNDING_MS: i64 = 1000;

#[derive(Debug, Default, PartialEq, Serialize)]
pub(crate) struct Attribution {
    /// The one that is proved to have had the address for all that time.
    pub account: Option<String>,
    /// Those that prove it, or else all that may have had the address for some of the time. The oldest is first.
    pub sessions: Vec<Session>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub(crate) struct Session {
    pub account: String,
    pub session: String,
    pub nas: String,
    /// The first and the last moment for which it is reported to have had the address.
    pub from: Timestamp,
    pub until: Timestamp,
    /// Whether the last is that of its Stop.
    pub stopped: bool,
}

/// A session's times, in milliseconds since 1970.
struct Span<'a> {
    first: &'a Report,
    /// It is empty if its messages prove no stretch.
    proved: RangeInclusive<i64>,
    /// The end of that stretch, less what a delay that was rounded down may hide.
    sure_until: i64,
    /// It cannot have begun before this, if any message says when it did.
    earliest: i64,
    /// The latest that its Stop can have been.
    stop: Option<i64>,
}

impl<'a> Span<'a> {
    fn of(reports: &[&'a Report]) -> Self {
        let (earliest, latest) = (|it: &Report| *it.times_ms().start(), |it: &Report| *it.times_ms().end());
        let began = reports.iter().filter_map(|it| Some(earliest(it) - it.age_ms()?)).min();
        // A message that is late says by its age when it was made.
        let made = |it: &Report| match began.zip(it.age_ms()) {
            Some((began, age)) => earliest(it).min(began + age + if age > 0 { ROUNDING_MS } else { 0 }),
            None => earliest(it),
        };
        let stops = || reports.iter().filter(|it| it.event == Status::Stop);
        let from = reports.iter().map(|it| latest(it)).min().expect("a session has a report");
        let end_by = |time: &dyn Fn(&Report) -> i64| {
            stops().map(|it| time(it)).min().or(reports.iter().map(|it| time(it)).max()).unwrap_or(from)
        };
        Self {
            first: reports[0],
            proved: from..=end_by(&made),
            sure_until: end_by(&|it| made(it) - if it.nas_time.is_none() { ROUNDING_MS } else { 0 }),
            earliest: began.unwrap_or(i64::MIN),
            stop: stops().map(|it| latest(it)).min(),
        }
    }

    /// The times at which it was reported, in order.
    fn seen(&self) -> [i64; 2] {
        let (from, until) = (*self.proved.start(), *self.proved.end());
        [from.min(until), from.max(until)]
    }

    fn session(&self) -> Session {
        let Report { account, session, nas, .. } = self.first.clone();
        let [from, until] = self.seen().map(|it| Timestamp::from_millisecond(it).unwrap_or_default());
        Session { account, session, nas, from, until, stopped: self.stop.is_some() }
    }
}

impl Attribution {
    /// Searches ever further until it has reports from both sides of `times`. `None` if there is no log of accounts.
    pub async fn find(
        subscriber: SubscriberName,
        times: &RangeInclusive<u64>,
        search: impl AsyncFn(&FindReports) -> Found,
    ) -> Option<Self> {
        let (mut reports, asked) = (Vec::new(), *times.start() as i64..=*times.end() as i64);
        for request in FindReports::tries(subscriber, times) {
            reports = request.reports(&Some(search(&request).await).filter(|it| it.has_log)?);
            let reported =
                || reports.iter().filter(|it| it.subscriber.is_some()).map(|it| it.time.as_millisecond());
            let has_later = request.reaches(calendar_ms()) || reported().any(|time| time >= *asked.end());
            if has_later && reported().any(|time| time <= *asked.start()) {
                break;
            }
        }
        Some(Self::of(&reports, asked))
    }

    fn of(reports: &[Report], asked: RangeInclusive<i64>) -> Self {
        let (start, end) = asked.into_inner();
        let (resets, others): (Vec<_>, Vec<_>) = reports.iter().partition(|it| it.event == Status::Reset);
        let mut by_session = BTreeMap::<_, Vec<_>>::new();
        others
            .into_iter()
            .for_each(|it| by_session.entry((&it.nas, &it.session, &it.account)).or_default().push(it));
        let mut spans = Vec::from_iter(by_session.values().map(|it| Span::of(it)));
        spans.sort_by_key(Span::seen);
        // What shows that a session has ended: another account with its address, or a reset of its NAS.
        let signs = |span: &Span<'_>| {
            let rivals = spans.iter().filter(|it| it.first.account != span.first.account).map(Span::seen);
            let resets =
                resets.iter().filter(|it| it.nas == span.first.nas).map(|it| [*it.times_ms().start(); 2]);
            Vec::from_iter(rivals.chain(resets))
        };
        let is_proved = |span: &&Span<'_>| {
            let is_against = |[first, last]: &[i64; 2]| last > span.proved.start() && *first <= end;
            span.proved.contains(&start) && end <= span.sure_until && !signs(span).iter().any(is_against)
        };
        let is_possible = |span: &&Span<'_>| {
            let [first, last] = span.seen();
            let ended = signs(span).iter().map(|it| it[0]).filter(|&it| it > last).chain(span.stop).min();
            let began =
                signs(span).iter().map(|it| it[1]).filter(|&it| it < first).fold(span.earliest, i64::max);
            began <= end && ended.is_none_or(|it| start <= it)
        };
        match Vec::from_iter(spans.iter().filter(is_proved).map(Span::session)) {
            proved if proved.is_empty() => Self {
                account: None,
                sessions: spans.iter().filter(is_possible).map(Span::session).collect(),
            },
            proved => Self { account: Some(proved[0].account.clone()), sessions: proved },
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::Status::{Interim, Reset, Start, Stop};
    use super::*;

    fn report(account: &str, event: Status, second: i64) -> Report {
        Report {
            time: Timestamp::from_second(second).unwrap(),
            event,
            subscriber: "100.64.0.7".parse().ok(),
            account: account.to_owned(),
            session: "1".to_owned(),
            nas: "bng".to_owned(),
            nas_time: None,
            session_s: None,
        }
    }

    /// The account, or else the possible ones, each with a question mark.
    fn at(reports: &[Report], second: i64) -> String {
        let Attribution { account, sessions } = Attribution::of(reports, 1000 * second..=1000 * second);
        account.unwrap_or_else(|| sessions.iter().map(|it| format!("{}?", it.account)).collect())
    }

    #[test]
    fn an_account_is_proved_only_between_two_of_its_messages() {
        let whole =
            [report("a", Start, 10), report("a", Stop, 20), report("b", Start, 30), report("b", Interim, 40)];
        assert_eq!([5, 15, 25, 35, 45].map(|second| at(&whole, second)), ["", "a", "", "b", "b?"]);
        assert_eq!([19, 20].map(|second| at(&whole, second)), ["a", "a?"], "a delay is rounded down");
        let both_lost = [report("a", Start, 10), report("b", Interim, 40)];
        assert_eq!([15, 35, 45].map(|second| at(&both_lost, second)), ["a?b?", "a?b?", "b?"]);
        let reset = [report("a", Start, 10), report("", Reset, 20)];
        assert_eq!([15, 25].map(|second| at(&reset, second)), ["a?", ""]);
    }

    #[test]
    fn a_repeated_stop_changes_nothing_and_a_late_one_proves_nothing_against_another() {
        let mut reports = vec![
            report("a", Start, 10),
            report("b", Start, 30),
            report("a", Stop, 50),
            report("b", Stop, 60),
        ];
        assert_eq!([15, 35].map(|second| at(&reports, second)), ["a", "a?b?"]);
        reports.push(report("a", Stop, 20));
        assert_eq!([15, 25, 35].map(|second| at(&reports, second)), ["a", "", "b"]);
    }

    /// Ten customers in turn, each for 100 s. Of the two clocks of a message, one may be late.
    #[test]
    fn whatever_is_lost_late_or_repeated_no_wrong_account_is_named() {
        let mut proved = 0;
        for seed in 0..500 {
            let (mut random, mut reports) = (StdRng::seed_from_u64(seed), Vec::new());
            for customer in 0..10 {
                for (event, age) in [(Start, 0), (Interim, 30), (Interim, 60), (Stop, 98)] {
                    for _ in 0..random.random_range(0..3) {
                        let made = report(&customer.to_string(), event, 100 * customer + age);
                        let late = made.time + jiff::SignedDuration::from_secs(random.random_range(0..300));
                        reports.push(match random.random_range(0..3) {
                            0 => Report { time: late, nas_time: Some(made.time), ..made },
                            1 => Report { nas_time: Some(late), ..made },
                            _ => Report { session_s: Some(age as u32), ..made },
                        });
                    }
                }
            }
            for second in (5..1000).step_by(10) {
                let named = Attribution::of(&reports, 1000 * second..=1000 * second).account;
                assert!(
                    named.iter().all(|it| *it == (second / 100).to_string()),
                    "seed {seed} at {second}: {named:?}"
                );
                proved += usize::from(named.is_some());
            }
        }
        assert!(proved > 5000, "only {proved} of 50,000 were proved");
    }
}
