//! Which account had an address at some time.
//!
//! Any message may be missing, late or repeated, so a Start alone proves nothing about later times: the Stop and the next
//! customer's Start may both have been lost. A session is *proved* only from the first of its messages that name the address to the
//! last, by whichever clock makes that shorter, and only while no other session that has named the address was open.

mod span;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use jiff::Timestamp;
use keel_functions::SubscriberName;
use serde::Serialize;

use self::span::{Span, resets_of};
use super::search::{FindReports, Found};
use crate::block_log::report::Report;
use crate::process::calendar_ms;

#[derive(Debug, Default, PartialEq)]
pub(crate) struct Attribution {
    /// The one that is proved to have had the address for all that time.
    pub account: Option<String>,
    /// Those that prove it, or else all that may have had the address for some of the time. The oldest is first.
    pub sessions: Vec<Session>,
    /// The nodes or folders whose accounts could not be read, each with the reason.
    pub not_searched: BTreeSet<String>,
    /// See [`Found::unplaced`].
    pub unplaced: BTreeSet<String>,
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

impl Attribution {
    /// Searches ever further until it has reports from both sides of `times`. `None` if there is no log of accounts.
    pub async fn find(
        subscriber: SubscriberName,
        times: &RangeInclusive<u64>,
        search: impl AsyncFn(&FindReports) -> Found,
    ) -> Option<Self> {
        let (mut reports, mut found) = (Vec::new(), Found::default());
        let asked = *times.start() as i64..=*times.end() as i64;
        for request in FindReports::tries(subscriber, times) {
            found = Some(search(&request).await).filter(|it| it.has_log)?;
            reports = request.reports(&found);
            let reported =
                || reports.iter().filter(|it| it.subscriber.is_some()).map(|it| it.time.as_millisecond());
            let has_later = request.reaches(calendar_ms()) || reported().any(|time| time >= *asked.end());
            if has_later && reported().any(|time| time <= *asked.start()) {
                break;
            }
        }
        let may_prove = found.is_whole() && found.unplaced.is_empty();
        let (not_searched, unplaced) = (found.not_searched, found.unplaced);
        Some(Self { not_searched, unplaced, ..Self::of(&reports, asked, may_prove) })
    }

    fn of(reports: &[Report], asked: RangeInclusive<i64>, may_prove: bool) -> Self {
        let spans = Span::all_in(reports);
        let resets = |span: &Span<'_>| Vec::from_iter(resets_of(reports, &span.first.nas));
        let rivals = |span: &Span<'_>| Vec::from_iter(spans.iter().filter(|it| it.is_rival_of(span)));
        let chosen = |is_chosen: &dyn Fn(&Span<'_>) -> bool| {
            Vec::from_iter(spans.iter().filter(|it| is_chosen(it)).map(Span::session))
        };
        let proved = chosen(&|it| may_prove && it.is_proved(&asked, &rivals(it), &resets(it)));
        let account = proved.first().map(|it| it.account.clone());
        let sessions = match account {
            Some(_) => proved,
            None => chosen(&|it| it.is_possible(&asked, &rivals(it), &resets(it))),
        };
        Self { account, sessions, ..Self::default() }
    }
}

#[cfg(test)]
mod tests;
