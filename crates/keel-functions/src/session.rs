//! Whose session an inside address is in, as RADIUS has reported it. That decides which flows a report ends, so it is a replicated
//! record. It [stays in one shard](Plan::shard_of_session), which need not be the one that has the flows.
//!
//! Sessions at one address never overlap, but their reports can be lost, repeated or late. The record has the latest session, and the
//! ids of some that are over. A report about one of those ends nothing. One about an unknown session is placed by its times.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use keel_state::{ShardTime, Side, Slot};
use serde::{Deserialize, Serialize};

use crate::flow::{Class, Typed, contents};
use crate::{Flow, Layout, Middlebox, Plan, State, SubscriberId, SubscriberName};

/// It sets these records apart from the others of their class.
const PROTOCOL: u8 = 1;
/// RADIUS counts whole seconds.
const SECOND_MS: i64 = 1000;
/// A report that is no later than this is taken to be about the present.
const PROMPT_MS: i64 = 2 * SECOND_MS;
/// After its last report. That of a session which has not stopped also stays for as long as its subscriber may have flows.
const LIFETIME: Duration = Duration::from_hours(7 * 24);
// The timers must be able to compare its deadline with that of a flow which has been made overdue.
const _: () = assert!(LIFETIME.as_secs() + 3600 < ShardTime::MAX_SPAN.as_secs());
const LIFETIME_IF_STOPPED: Duration = Duration::from_hours(24);
/// In place of an account's digest.
const NOBODY: u32 = 0;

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
    fn began_ms(&self) -> i64 {
        self.time_ms.saturating_sub(SECOND_MS * i64::from(self.age_s.unwrap_or(0)))
    }

    /// One from the future is left out, since every later session would seem to have come before it.
    fn credible_stamp_s(&self) -> Option<u32> {
        self.stamp_s.filter(|&it| SECOND_MS * i64::from(it) <= self.came_ms.saturating_add(PROMPT_MS))
    }

    /// Flows from before its session, which are left by a customer of whom nothing has been heard.
    fn leftovers(&self) -> Option<FormerFlows> {
        (self.is_dated && self.age_s.is_some()).then(|| FormerFlows::before(self.began_ms()))
    }
}

contents! {
    struct Session {
        /// The latest that it can have begun.
        began_ms: i64,
        /// The latest of its reports' stamps, or 0.
        stamp_s: u32,
        /// Not 0 once it has.
        has_stopped: u32,
        deadline: ShardTime,
        id: u32,
        /// Whose flows the subscriber may have, or [`NOBODY`].
        account: u32,
        /// Sessions that are over, the last to be heard of first.
        past: [u32; 4],
    }
}

/// Which of a subscriber's flows are a former customer's. The later variant covers more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FormerFlows {
    /// Those that have been silent since this time. The others may be the next customer's.
    SilentSince(i64),
    /// Every one.
    All,
}

impl FormerFlows {
    /// For a session that began at about this time.
    fn before(began_ms: i64) -> Self {
        Self::SilentSince(began_ms.saturating_sub(SECOND_MS))
    }

    /// For an address that changed hands at about `time_ms`.
    fn at(time_ms: i64, rounding_ms: i64, report: &SessionReport) -> Self {
        match report.came_ms.saturating_sub(time_ms) <= PROMPT_MS {
            true => Self::All,
            false => Self::SilentSince(time_ms.saturating_add(rounding_ms)),
        }
    }
}

impl Session {
    /// The record after a `report`, and the flows that must end before it is stored.
    fn after(known: Option<Self>, report: &SessionReport) -> (Self, Option<FormerFlows>) {
        let is_stop = report.event == SessionEvent::Stop;
        let (session, former) = match known {
            None => (Self::begun_by(report, [0; _]), report.leftovers()),
            Some(known) if known.id == report.session && known.has_stopped == 0 => {
                let began_ms = report.began_ms().min(known.began_ms);
                let stamp_s = report.credible_stamp_s().unwrap_or(0).max(known.stamp_s);
                (Self { began_ms, stamp_s, ..known }, None)
            }
            Some(known) if known.id == report.session && known.is_begun_again_by(report) => {
                (Self::begun_by(report, known.past), None)
            }
            Some(known) if known.id == report.session || { known.past }.contains(&report.session) => {
                return (known, None);
            }
            Some(known) if !known.is_followed_by(report) => {
                let past = if is_stop { known.past_with(report.session) } else { known.past };
                // Either time may be too late.
                let stopped = FormerFlows::SilentSince(report.time_ms.saturating_add(SECOND_MS));
                let former = FormerFlows::before(known.began_ms).min(stopped);
                let is_of_another = is_stop && report.account != known.account;
                return (Self { past, ..known }, is_of_another.then_some(former));
            }
            Some(known) => {
                let next = Self::begun_by(report, known.past_with(known.id));
                let is_stop_missing = known.account != next.account;
                let former = FormerFlows::at(next.began_ms, -SECOND_MS, report);
                match known.account == NOBODY {
                    true => (next, report.leftovers()),
                    false => (next, (is_stop_missing && report.age_s.is_some()).then_some(former)),
                }
            }
        };
        if !is_stop {
            return (session, former);
        }
        let former = FormerFlows::at(report.time_ms, SECOND_MS, report);
        let account = if former == FormerFlows::All { NOBODY } else { session.account };
        (Self { has_stopped: 1, account, ..session }, Some(former))
    }

    fn begun_by(report: &SessionReport, past: [u32; 4]) -> Self {
        Self {
            began_ms: report.began_ms(),
            stamp_s: report.credible_stamp_s().unwrap_or(0),
            has_stopped: 0,
            deadline: ShardTime::default(),
            id: report.session,
            account: report.account.max(NOBODY + 1),
            past,
        }
    }

    fn past_with(&self, id: u32) -> [u32; 4] {
        let [first, second, third, _] = self.past;
        [id, first, second, third]
    }

    /// How much later than this session's last report another is, if the NAS has stamped both.
    fn lead_s_of(&self, report: &SessionReport) -> Option<i64> {
        report
            .credible_stamp_s()
            .filter(|_| self.stamp_s != 0)
            .map(|it| i64::from(it) - i64::from(self.stamp_s))
    }

    /// A NAS that has restarted may use the ids of stopped sessions again.
    fn is_begun_again_by(&self, report: &SessionReport) -> bool {
        let is_later = report.time_ms > self.began_ms.saturating_add(SECOND_MS);
        report.event == SessionEvent::Start && self.lead_s_of(report).map_or(is_later, |lead_s| lead_s > 0)
    }

    /// Whether a report about an unknown session is of one that has had the address after this one.
    ///
    /// A Stop that shows no order is taken for a late one. If it was not, the flows end when the next customer is heard of.
    fn is_followed_by(&self, report: &SessionReport) -> bool {
        match self.lead_s_of(report) {
            Some(lead_s) if lead_s != 0 => lead_s > 0,
            _ if self.has_stopped != 0 => report.time_ms >= self.began_ms,
            _ if report.event == SessionEvent::Stop && report.age_s.is_none() => false,
            _ => report.began_ms() >= self.began_ms,
        }
    }
}

/// Why reports are not stored yet.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Obstacle {
    /// The shard has its part of `subscribers.max_sessions`.
    NoRoom,
    /// Each of the subscriber's flows must first be shown to [`Middlebox::end_former`].
    Flows(FormerFlows),
}

impl<L: Layout> Flow<L> {
    /// Whether the record is that of a subscriber's RADIUS session.
    pub fn is_session(&self) -> bool {
        self.class() == Class::Counters && self.protocol_number() == PROTOCOL
    }
}

/// From the first of these calls until its reports are stored, no other report about the subscriber may be answered. The flows that
/// are ended could otherwise be the next customer's.
impl<L: Layout> Middlebox<L> {
    /// Whether a subscriber may have flows. `None` unless they would be in this shard.
    pub fn has_flows_of(&self, state: &State<'_, L>, subscriber: SubscriberId) -> Option<bool> {
        (self.check_policy().is_ok() && !self.plan().has_elsewhere(subscriber, state.shard()))
            .then(|| state.derived().has_subscriber(subscriber))
    }

    /// Stores what these `reports` say, in their order, unless they end more flows than have `ended`. It is for
    /// [the shard of the session](Plan::shard_of_session).
    pub fn note_session(
        &self,
        state: &mut State<'_, L>,
        subscriber: SubscriberName,
        reports: &[SessionReport],
        ended: Option<FormerFlows>,
    ) -> Result<(), Obstacle> {
        let keys = keys_of(subscriber);
        let found = Typed::<Session, L>::find(state, Side::Inside, &keys);
        let (slot, known) = found.map(|(slot, record)| (slot, record.contents())).unzip();
        if known.is_none() && state.derived().vacant_sessions() == 0 {
            return Err(Obstacle::NoRoom);
        }
        let take = |(session, so_far): (_, Option<FormerFlows>), report| {
            let (session, former) = Session::after(session, report);
            (Some(session), so_far.max(former))
        };
        let (Some(session), former) = reports.iter().fold((known, None), take) else { return Ok(()) };
        if let Some(former) = former.filter(|_| former > ended) {
            return Err(Obstacle::Flows(former));
        }
        let deadline =
            state.now().after(if session.has_stopped == 0 { LIFETIME } else { LIFETIME_IF_STOPPED });
        let record = Typed::new(keys, Session { deadline, ..session });
        state.put_even_if_full(slot, &record).map(drop).ok_or(Obstacle::NoRoom)
    }

    /// [Ends](Self::end) a flow, if it is one of its subscriber's `former` ones.
    pub fn end_former(&mut self, state: &mut State<'_, L>, former: FormerFlows, flow: &Flow<L>) -> bool {
        let Some((_, flow)) = crate::mapping::find(state, Side::Inside, flow) else { return false };
        let silent_ms = match crate::mapping::ForwardRecord::of(flow).lease() {
            Some(lease) => state.now().millis_since(lease.granted).into(),
            None => self.silent_ms(state, &flow),
        };
        let is_former = match former {
            FormerFlows::All => true,
            FormerFlows::SilentSince(time_ms) => {
                let ago_ms = (self.calendar_ms() as i64).saturating_sub(time_ms);
                silent_ms >= ago_ms.clamp(0, LIFETIME.as_millis() as i64)
            }
        };
        is_former && self.end(state, &flow)
    }
}

/// For a record that is due.
pub(crate) fn time_out<L: Layout>(state: &mut State<'_, L>, plan: &Plan, slot: Slot, record: Flow<L>) {
    let [high, low] = [record.as_ipv4().inside(), record.as_ipv4().remote()].map(|it| it.ip().to_bits());
    let subscriber = SubscriberId::from_bits(u64::from(high) << u32::BITS | u64::from(low));
    let is_wanted = Typed::<Session, L>::of(record).contents().account != NOBODY
        && (state.derived().has_subscriber(subscriber) || plan.has_elsewhere(subscriber, state.shard()))
        && state.derived().keeps_sessions();
    match is_wanted {
        true => state.update(slot, &record.with_deadline(state.now().after(LIFETIME_IF_STOPPED))),
        false => state.remove(slot),
    }
}

/// Both keys have all the bits of the subscriber, of whatever family, and its length.
fn keys_of<L: Layout>(subscriber: SubscriberName) -> Flow<L> {
    let (bits, length) = (subscriber.id().to_bits(), subscriber.length().into());
    let [high, low] =
        [bits >> u32::BITS, bits].map(|it| SocketAddrV4::new(Ipv4Addr::from_bits(it as u32), length));
    Flow::aside(Class::Counters, PROTOCOL, [high, high, low])
}
