//! What one accounting message says of one address, and its line in the files.

use std::ops::RangeInclusive;

use ipnet::IpNet;
use jiff::Timestamp;
use keel_functions::{Realm, SessionEvent, SessionReport, SubscriberName};
use keel_state::ShardId;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::directory::ACCOUNT_FILES;
use super::line;

/// The lines of all IPv6 prefixes that begin with the same so many bits are in one file, whatever a subscriber's length is.
const SITE_LENGTH: u8 = 48;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Status {
    Start,
    Interim,
    Stop,
    /// Accounting-On or Accounting-Off: all the sessions of that NAS are over.
    Reset,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Report {
    /// When the message came, less its Acct-Delay-Time.
    pub time: Timestamp,
    pub event: Status,
    /// The address or prefix. A reset has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub subscriber: Option<SubscriberName>,
    pub account: String,
    pub session: String,
    pub nas: String,
    /// Event-Timestamp.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub nas_time: Option<Timestamp>,
    /// Acct-Session-Time.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub session_s: Option<u32>,
}

#[derive(Serialize)]
struct Line<'a> {
    #[serde(flatten)]
    report: &'a Report,
    /// What a search for any prefix in it looks for.
    #[serde(skip_serializing_if = "Option::is_none")]
    within: Option<SubscriberName>,
}

impl Report {
    /// Whether a prefix is short enough for the log to keep it. See [`site_of`].
    pub fn takes_prefix_of(length: u8) -> bool {
        (SITE_LENGTH..=keel_functions::SubscriberId::LONGEST_PREFIX).contains(&length)
    }

    /// When it happened, in milliseconds since 1970, by whichever of the two clocks is right.
    pub fn times_ms(&self) -> RangeInclusive<i64> {
        let [own, other] = [self.time, self.nas_time.unwrap_or(self.time)].map(Timestamp::as_millisecond);
        own.min(other)..=own.max(other)
    }

    /// For how long its session had lasted, if it says.
    pub fn age_ms(&self) -> Option<i64> {
        if self.event == Status::Start { Some(0) } else { self.session_s.map(|it| 1000 * i64::from(it)) }
    }

    /// What it says of its session, if it is no reset.
    pub fn of_session(&self, came_ms: i64, says_delay: bool) -> Option<SessionReport> {
        let event = match self.event {
            Status::Start => SessionEvent::Start,
            Status::Interim => SessionEvent::Interim,
            Status::Stop => SessionEvent::Stop,
            Status::Reset => return None,
        };
        let digest = |parts: &[&String]| {
            XxHash3_64::oneshot(&postcard::to_allocvec(parts).expect("they are texts")) as u32
        };
        let session = digest(&[&self.nas, &self.session, &self.account]);
        // A stamp is rounded down, so a delay that agrees with it is the more exact.
        let (by_delay_ms, earliest_ms) = (self.time.as_millisecond(), *self.times_ms().start());
        let is_by_delay =
            says_delay && by_delay_ms < came_ms && by_delay_ms - earliest_ms <= keel_functions::ROUNDING_MS;
        Some(SessionReport {
            event,
            session,
            // Two sessions without a name may be two customers'.
            account: if self.account.is_empty() { session } else { digest(&[&self.account]) },
            time_ms: if is_by_delay { by_delay_ms } else { earliest_ms },
            is_dated: says_delay || self.nas_time.is_some(),
            came_ms,
            stamp_s: self.nas_time.map(|it| it.as_second() as u32),
            age_s: self.age_ms().map(|it| (it / 1000) as u32),
        })
    }

    /// Its line for each file that is to have it.
    pub(super) fn lines(&self) -> impl Iterator<Item = (ShardId, Vec<u8>)> {
        let within = self.subscriber.map(site_of).filter(|&site| Some(site) != self.subscriber);
        let object = serde_json::to_vec(&Line { report: self, within }).expect("its keys are text");
        let files =
            ACCOUNT_FILES.map(ShardId).filter(|&file| self.subscriber.is_none_or(|it| file_of(it) == file));
        files.map(move |file| (file, line::sealed(file, object.clone())))
    }

    /// Whether each of its lines gives it back.
    pub fn reads_back(&self) -> bool {
        self.lines().all(|(file, line)| Self::read(file, line.trim_ascii_end()).as_ref() == Some(self))
    }

    /// `None` if the line is damaged.
    pub fn read(file: ShardId, line: &[u8]) -> Option<Self> {
        line::is_sound(file, line).then(|| serde_json::from_slice(line).ok())?
    }
}

/// An IPv4 address itself, in any realm, or else the /48 of a prefix.
pub(super) fn site_of(subscriber: SubscriberName) -> SubscriberName {
    match subscriber.network() {
        IpNet::V6(prefix) if Realm::behind(prefix).is_none() => {
            SubscriberName::of_prefix(prefix.addr(), SITE_LENGTH)
        }
        _ => subscriber,
    }
}

pub(super) fn file_of(subscriber: SubscriberName) -> ShardId {
    let hash = XxHash3_64::oneshot(&site_of(subscriber).id().to_bits().to_be_bytes());
    ShardId(ACCOUNT_FILES.start + (hash % ACCOUNT_FILES.len() as u64) as u16)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn report(subscriber: &str) -> Report {
        Report {
            time: "2027-01-01T10:00:00.5Z".parse().unwrap(),
            event: Status::Interim,
            subscriber: subscriber.parse().ok(),
            account: "007\n\"é".to_owned(),
            session: "1e3".to_owned(),
            nas: "192.0.2.1".to_owned(),
            nas_time: "2027-01-01T10:00:00Z".parse().ok(),
            session_s: Some(9),
        }
    }

    #[test]
    fn a_line_reads_back_as_it_was_and_a_reset_is_in_every_file() {
        for (subscriber, files) in
            [("100.64.0.7", 1), ("100.64.0.7%300", 1), ("2001:db8:100:700::/56", 1), ("", 16)]
        {
            let (report, mut count) = (report(subscriber), 0);
            for (file, line) in report.lines() {
                assert_eq!(line.iter().filter(|&&byte| byte == b'\n').count(), 1);
                assert_eq!(Report::read(file, line.trim_ascii_end()).as_ref(), Some(&report));
                assert_eq!(Report::read(ShardId(file.0 ^ 1), line.trim_ascii_end()), None);
                count += 1;
            }
            assert_eq!(count, files);
        }
    }

    #[test]
    fn format_sample() {
        keel_samples::check("account-log", |_| {
            let reports = ["100.64.0.7", "100.64.0.7%300", "2001:db8:100:700::/56"].map(report);
            let lines = reports.iter().flat_map(Report::lines);
            lines.map(|(file, line)| format!("{file}: {}", String::from_utf8(line).unwrap())).collect()
        });
    }

    #[test]
    fn a_delay_is_preferred_only_to_a_stamp_that_agrees_with_it() {
        let at = |ms| Timestamp::from_millisecond(ms).unwrap();
        let time_of = |delay_ms: i64, stamp_ms| {
            let [account, session, nas] = Default::default();
            let (time, nas_time) = (at(60_700 - delay_ms), Some(at(stamp_ms)));
            let report = Report {
                time,
                event: Status::Stop,
                subscriber: None,
                account,
                session,
                nas,
                nas_time,
                session_s: None,
            };
            report.of_session(60_700, true).unwrap().time_ms
        };
        assert_eq!(
            [time_of(2000, 58_000), time_of(0, 59_000), time_of(2000, 10_000)],
            [58_700, 59_000, 10_000]
        );
    }
}
