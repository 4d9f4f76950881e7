//! Who had an address when, as far as RADIUS shows it. The nodes end flows by this, and `keel who` names accounts by it.
//!
//! Only one customer has an address at a time, but sessions do overlap. A BNG reports a session until it notices that the line is dead,
//! and a session may be given its address long after it began. Ids are used again, and any message may be lost, late or repeated.

use serde::{Deserialize, Serialize};

/// RADIUS counts whole seconds.
pub(super) const SECOND_MS: i64 = 1000;
/// Two of its times that differ by no more than this may be the same moment.
pub const ROUNDING_MS: i64 = 2 * SECOND_MS;

/// A report's Acct-Status-Type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum SessionEvent {
    Start,
    Interim,
    Stop,
}

/// What one accounting message says of one subscriber.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SessionReport {
    /// What has happened.
    pub event: SessionEvent,
    /// A digest of the session's NAS, id and account.
    pub session: u32,
    /// A digest of the account.
    pub account: u32,
    /// When, in milliseconds since 1970. It is too late if the message was delayed and does not say so.
    pub time_ms: i64,
    /// Whether the message has a way to say so: a delay, even of 0, or a stamp.
    pub is_dated: bool,
    /// When the message came.
    pub came_ms: i64,
    /// When it happened by the NAS's own clock, in seconds, if it says.
    pub stamp_s: Option<u32>,
    /// For how long the session had lasted, if it says.
    pub age_s: Option<u32>,
}

impl SessionReport {
    /// The latest that its session can have begun.
    pub(super) fn began_ms(&self) -> i64 {
        self.time_ms.saturating_sub(SECOND_MS * i64::from(self.age_s.unwrap_or(0)))
    }

    /// Whether it came so soon after a time that it is taken to be about the present.
    pub(super) fn is_promptly_after(&self, time_ms: i64) -> bool {
        self.came_ms.saturating_sub(time_ms) <= ROUNDING_MS
    }

    /// Its time, if that is by a delay which it states. A stamp has only whole seconds, and is by another clock.
    pub(super) fn delayed_since_ms(&self) -> Option<i64> {
        let is_by_stamp = self.stamp_s.is_some_and(|it| SECOND_MS * i64::from(it) == self.time_ms);
        (self.time_ms.saturating_add(SECOND_MS) <= self.came_ms && !is_by_stamp).then_some(self.time_ms)
    }

    /// One from the future is left out, since every later session would seem to have come before it.
    fn credible_stamp_s(&self) -> Option<u32> {
        self.stamp_s.filter(|&it| SECOND_MS * i64::from(it) <= self.came_ms.saturating_add(ROUNDING_MS))
    }
}

/// One session's time with an address, by its reports so far.
#[derive(Clone, Copy, Debug)]
pub struct Stay {
    /// The latest that it can have begun.
    pub(super) began_ms: i64,
    /// When it was last reported.
    pub(super) last_ms: i64,
    /// The same by its NAS's clock.
    pub(super) stamp_s: Option<u32>,
    pub(super) has_stopped: bool,
}

/// Where another session lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Order {
    Before,
    After,
    /// It began sooner, and is reported later. Either its line is dead, or it has been given the address since.
    Around,
}

impl Stay {
    /// By its first report.
    pub fn of(report: &SessionReport) -> Self {
        Self {
            began_ms: report.began_ms(),
            last_ms: report.time_ms,
            stamp_s: report.credible_stamp_s(),
            has_stopped: report.event == SessionEvent::Stop,
        }
    }

    /// With one more. Nothing changes it once it has stopped.
    pub fn with(self, report: &SessionReport) -> Self {
        let other = Self::of(report);
        // A message that is late and cannot say so shows by its age when it was made.
        let by_age = report.age_s.filter(|_| other.stamp_s.is_none()).map(|it| SECOND_MS * i64::from(it));
        let made_ms = by_age.map_or(other.last_ms, |it| self.began_ms.saturating_add(it).min(other.last_ms));
        match self.has_stopped {
            true => self,
            false => Self {
                began_ms: self.began_ms.min(other.began_ms),
                last_ms: self.last_ms.max(made_ms),
                stamp_s: self.stamp_s.max(other.stamp_s),
                has_stopped: other.has_stopped,
            },
        }
    }

    /// Whether the NAS's stamps show that a `report` was made after all of its own. `None` unless both have one.
    pub(super) fn is_stamped_before(&self, report: &SessionReport) -> Option<bool> {
        Some(self.stamp_s? < report.credible_stamp_s()?)
    }

    /// Whether a `report` with its id is of a later session, as after a restart of the NAS. A second Stop is always taken for a repeat.
    pub fn is_begun_again_by(&self, report: &SessionReport) -> bool {
        let lead_ms = report.began_ms().saturating_sub(self.began_ms);
        match (self.is_stamped_before(report), report.event) {
            (None, event) => event == SessionEvent::Start && self.has_stopped && lead_ms > SECOND_MS,
            (Some(false), _) => false,
            (Some(true), SessionEvent::Start) => true,
            (Some(true), SessionEvent::Stop) if self.has_stopped => false,
            (Some(true), _) => report.age_s.is_some() && lead_ms > ROUNDING_MS,
        }
    }

    /// For a `report` about another session. A Stop that shows no order is taken for a late one.
    pub(super) fn order_of(&self, report: &SessionReport) -> Order {
        let stamps = self.stamp_s.zip(report.credible_stamp_s()).filter(|(ours, its)| ours != its);
        let lead_ms = report.began_ms().saturating_sub(self.began_ms);
        let is_after = match stamps.map(|(ours, its)| ours < its) {
            Some(false) => return Order::Before,
            Some(true) if self.has_stopped || lead_ms >= -ROUNDING_MS => true,
            Some(true) => return Order::Around,
            None if self.has_stopped => report.time_ms >= self.began_ms,
            None if report.event == SessionEvent::Stop && report.age_s.is_none() => false,
            None if lead_ms >= 0 => true,
            None if report.is_dated && report.time_ms > self.last_ms.saturating_add(ROUNDING_MS) => {
                return Order::Around;
            }
            None => false,
        };
        if is_after { Order::After } else { Order::Before }
    }
}
