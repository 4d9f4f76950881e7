//! Whose session an inside address is in, as RADIUS has reported it. That decides which flows a report ends, so it is a replicated
//! record. It [stays in one shard](Plan::shard_of_session), which need not be the one that has the flows.
//!
//! The record has the latest session, and the ids of some earlier ones. A report about any other is [placed](stay) by its times.

mod stay;

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use keel_state::{Format, ShardTime, Side, Slot};
use serde::{Deserialize, Serialize};

use self::stay::{Order, SECOND_MS};
pub use self::stay::{ROUNDING_MS, SessionEvent, SessionReport, Stay};
use crate::flow::{Class, Typed, contents};
use crate::{Flow, Layout, Middlebox, Plan, State, SubscriberId, SubscriberName};

/// It sets these records apart from the others of their class.
const PROTOCOL: u8 = 1;
/// After its last report. That of a session which has not stopped also stays for as long as its subscriber may have flows.
const LIFETIME: Duration = Duration::from_hours(7 * 24);
// The timers must be able to compare its deadline with that of a flow which has been made overdue.
const _: () = assert!(LIFETIME.as_secs() + 3600 < ShardTime::MAX_SPAN.as_secs());
const LIFETIME_IF_STOPPED: Duration = Duration::from_hours(24);
/// In place of an account's digest.
const NOBODY: u32 = 0;

/// Bits of [`Stored::standing`]. Format 16 has only the first, and takes any for that.
const HAS_STOPPED: u32 = 1;
const IS_CONTESTED: u32 = 1 << 1;
const HAS_ONLY_LAST_FLOWS: u32 = 1 << 2;
/// From here up: the seconds from its beginning to its last report.
const LASTED_SHIFT: u32 = 3;

contents! {
    /// A [`Session`] in its record.
    struct Stored {
        began_ms: i64,
        /// Or 0.
        stamp_s: u32,
        standing: u32,
        deadline: ShardTime,
        id: u32,
        account: u32,
        past: [u32; 4],
    }
}

/// The one that is taken to have the address, or to have had it last.
#[derive(Clone, Copy)]
struct Session {
    stay: Stay,
    /// It lies [around](Order::Around) the first of the `past` ones, which may still have the address. Its stay begins with its first report.
    is_contested: bool,
    /// Its Stop has ended all its flows but those of its last second, by which a delay may have been rounded up.
    has_only_last_flows: bool,
    id: u32,
    /// Whose flows the subscriber may have, or [`NOBODY`].
    account: u32,
    /// Earlier sessions, the last to be heard of first.
    past: [u32; 4],
}

/// Which of a subscriber's flows are a former customer's. Times are by the calendar.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FormerFlows {
    /// Those that have been silent since this time. The others may be the next customer's.
    SilentSince(i64),
    /// Every one.
    All,
    /// Those that were opened between these times, however busy they are and whenever they come to be ended.
    #[serde(rename = "Opened@17")]
    #[allow(missing_docs)]
    Opened { from_ms: Option<i64>, until_ms: i64 },
    /// Those that have been silent since this time, at which their customer surely left. Also the connections that were open then, and
    /// the other flows on which only the far end has sent since.
    #[serde(rename = "LeftAt@17")]
    LeftAt(i64),
}

impl FormerFlows {
    /// Whether to end these leaves none of the `others`, or only such as their [handover](crate::Handover::ended) could not place.
    fn covers(self, others: Self) -> bool {
        match (self, others) {
            (Self::SilentSince(ours) | Self::LeftAt(ours), Self::SilentSince(theirs))
            | (Self::LeftAt(ours), Self::LeftAt(theirs)) => ours >= theirs,
            (Self::SilentSince(ours), Self::Opened { until_ms, .. }) => ours == until_ms,
            _ => self == Self::All || self == others,
        }
    }

    /// As a node of that `format` would have it.
    fn in_format(self, format: Format) -> Self {
        match self {
            Self::Opened { .. } if format.runtime < 17 => Self::All,
            Self::LeftAt(time_ms) if format.runtime < 17 => Self::SilentSince(time_ms),
            _ => self,
        }
    }

    /// Flows from before a report's session, which are left by a customer of whom nothing has been heard.
    fn left_for(report: &SessionReport) -> Option<Self> {
        (report.is_dated && report.age_s.is_some()).then(|| Self::SilentSince(before(report.began_ms())))
    }
}

/// For a session that began at about this time.
fn before(began_ms: i64) -> i64 {
    began_ms.saturating_sub(SECOND_MS)
}

impl Session {
    /// The record after a `report`, and the flows that must end before it is stored. Some may have `ended` for it already.
    fn after(
        known: Option<Self>,
        report: &SessionReport,
        ended: Option<FormerFlows>,
        format: Format,
    ) -> (Self, Option<FormerFlows>) {
        // A delay is more exact than a stamp, but format 16 ends all flows for a report that this makes prompt.
        let stamp_ms = report.stamp_s.filter(|_| format.runtime < 17).map(|it| SECOND_MS * i64::from(it));
        let report = &SessionReport { time_ms: report.time_ms.min(stamp_ms.unwrap_or(i64::MAX)), ..*report };
        let (session, former) = match known {
            None => (Self::begun_by(report, [0; _]), FormerFlows::left_for(report)),
            Some(known) if known.id != report.session => match known.give_way_to(report, format) {
                Some(outcome) => outcome,
                None => return known.outlast(report),
            },
            Some(known) if known.stay.is_begun_again_by(report) => (
                Self::begun_by(report, known.past),
                FormerFlows::left_for(report).filter(|_| known.stay.has_stopped),
            ),
            Some(known) if known.stay.has_stopped => return (known, None),
            Some(known) => {
                let mut stay = known.stay.with(report);
                if known.is_contested {
                    stay.began_ms = known.stay.began_ms;
                }
                (Self { stay, ..known }, None)
            }
        };
        if report.event != SessionEvent::Stop {
            return (session, former);
        }
        // The flows from before a contested stay may be those of a customer who is still there.
        let from_ms = session.is_contested.then_some(session.stay.began_ms);
        if !report.is_promptly_after(report.time_ms) {
            let former = if from_ms.is_some() { FormerFlows::SilentSince } else { FormerFlows::LeftAt };
            return (session, Some(former(report.time_ms.saturating_add(SECOND_MS))));
        }
        let until_ms = report.delayed_since_ms().unwrap_or(report.time_ms.saturating_add(ROUNDING_MS));
        let former = FormerFlows::Opened { from_ms, until_ms };
        // If it leaves any that may be this account's, the next one's Start must end them.
        let leaves_some = from_ms.is_some() || matches!(ended, Some(FormerFlows::SilentSince(_)));
        let session = match report.delayed_since_ms() {
            _ if leaves_some => session,
            Some(last_ms) if format.runtime >= 17 => {
                Self { stay: Stay { last_ms, ..session.stay }, has_only_last_flows: true, ..session }
            }
            _ => Self { account: NOBODY, ..session },
        };
        (session, Some(former))
    }

    /// The same for a report about another session, if that has the address after this one. What its Stop ends is left out.
    fn give_way_to(&self, report: &SessionReport, format: Format) -> Option<(Self, Option<FormerFlows>)> {
        let (order, next) =
            (self.stay.order_of(report), Self::begun_by(report, self.past_with(self.id, report.session)));
        let is_stop = report.event == SessionEvent::Stop;
        if self.past.contains(&report.session) {
            if self.is_contested && self.past[0] == report.session && report.event != SessionEvent::Start {
                return (report.time_ms.saturating_add(SECOND_MS) > self.stay.began_ms)
                    .then_some((next, None));
            }
            self.stay.is_stamped_before(report).filter(|&is_later| is_later)?;
            // Its id is in use again, or the address has come back to it.
            (order == Order::After && !is_stop && (report.age_s.is_some() || self.stay.has_stopped))
                .then_some(())?;
        }
        // However old its session is, it has not had the address for longer than since this one was last reported.
        let since_last = FormerFlows::SilentSince(self.stay.last_ms);
        match order {
            Order::Before => None,
            Order::Around if is_stop || next.account == self.account => None,
            // Format 16 cannot say that an address is contested, and so could not give it back. It goes by the stamps alone.
            Order::Around if format.runtime < 17 && self.stay.is_stamped_before(report) != Some(true) => None,
            Order::Around => {
                let stay = Stay { began_ms: report.time_ms, ..next.stay };
                Some((Self { stay, is_contested: true, ..next }, Some(since_last)))
            }
            Order::After if self.account == NOBODY => Some((next, FormerFlows::left_for(report))),
            Order::After if self.account == next.account => Some((next, None)),
            Order::After if report.is_promptly_after(report.began_ms()) => {
                let until_ms = report.delayed_since_ms().unwrap_or(report.came_ms);
                // The record has that time rounded down.
                let left_ms = self.stay.last_ms.saturating_add(ROUNDING_MS);
                let former = match FormerFlows::left_for(report) {
                    _ if !self.has_only_last_flows => FormerFlows::Opened { from_ms: None, until_ms },
                    Some(FormerFlows::SilentSince(time_ms)) if time_ms > left_ms => {
                        FormerFlows::LeftAt(time_ms)
                    }
                    _ => FormerFlows::Opened { from_ms: None, until_ms: until_ms.min(left_ms) },
                };
                Some((next, Some(former)))
            }
            Order::After if self.stay.last_ms > report.began_ms().saturating_add(ROUNDING_MS) => {
                Some((next, Some(since_last)))
            }
            Order::After => {
                Some((next, Some(FormerFlows::LeftAt(before(report.began_ms()).max(self.stay.last_ms)))))
            }
        }
    }

    /// And if it had the address before.
    fn outlast(self, report: &SessionReport) -> (Self, Option<FormerFlows>) {
        if report.event != SessionEvent::Stop || self.past.contains(&report.session) {
            return (self, None);
        }
        // Either time may be too late.
        let time_ms = before(self.stay.began_ms).min(report.time_ms.saturating_add(SECOND_MS));
        // The Stop of a dead line does not say when its customer left.
        let has_left = !self.is_contested && report.time_ms <= self.stay.began_ms.saturating_add(ROUNDING_MS);
        let former = if has_left { FormerFlows::LeftAt(time_ms) } else { FormerFlows::SilentSince(time_ms) };
        let mut past = self.past_with(report.session, report.session);
        past.swap(0, self.is_contested.into());
        (Self { past, ..self }, (report.account != self.account).then_some(former))
    }

    fn begun_by(report: &SessionReport, past: [u32; 4]) -> Self {
        let account = report.account.max(NOBODY + 1);
        Self {
            stay: Stay::of(report),
            is_contested: false,
            has_only_last_flows: false,
            id: report.session,
            account,
            past,
        }
    }

    /// The earlier sessions with one more, and without `another`.
    fn past_with(&self, id: u32, another: u32) -> [u32; 4] {
        let mut ids = [id].into_iter().chain(self.past.into_iter().filter(|&it| it != another));
        [(); 4].map(|()| ids.next().unwrap_or(0))
    }

    fn read(Stored { began_ms, stamp_s, standing, id, account, past, .. }: Stored) -> Self {
        let last_ms = match standing >> LASTED_SHIFT {
            // Format 16 has only the stamp.
            0 => began_ms.max(SECOND_MS * i64::from(stamp_s)),
            lasted_s => began_ms.saturating_add(SECOND_MS * i64::from(lasted_s)),
        };
        let stay = Stay {
            began_ms,
            last_ms,
            stamp_s: (stamp_s != 0).then_some(stamp_s),
            has_stopped: standing & HAS_STOPPED != 0,
        };
        let [is_contested, has_only_last_flows] =
            [IS_CONTESTED, HAS_ONLY_LAST_FLOWS].map(|it| standing & it != 0);
        Self { stay, is_contested, has_only_last_flows, id, account, past }
    }

    fn stored(self, now: ShardTime, format: Format) -> Stored {
        let Self { stay: Stay { began_ms, last_ms, stamp_s, has_stopped }, id, account, past, .. } = self;
        let lasted_s =
            (last_ms.saturating_sub(began_ms) / SECOND_MS).clamp(0, (u32::MAX >> LASTED_SHIFT).into());
        let more = (lasted_s as u32) << LASTED_SHIFT
            | (u32::from(self.is_contested) * IS_CONTESTED)
            | (u32::from(self.has_only_last_flows) * HAS_ONLY_LAST_FLOWS);
        Stored {
            began_ms,
            stamp_s: stamp_s.unwrap_or(0),
            standing: (u32::from(has_stopped) * HAS_STOPPED) | if format.runtime >= 17 { more } else { 0 },
            deadline: now.after(if has_stopped { LIFETIME_IF_STOPPED } else { LIFETIME }),
            id,
            account,
            past,
        }
    }
}

/// Why reports are not stored yet.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Obstacle {
    /// The shard has its part of `subscribers.max_sessions`.
    NoRoom,
    /// These must first be ended by a [`Handover`](crate::Handover).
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

    /// Whether the record with this `name` has another session for the latest, even after a `report`. It is for the record's shard.
    pub fn has_another_session(
        &self,
        state: &mut State<'_, L>,
        name: SubscriberName,
        report: &SessionReport,
    ) -> bool {
        Typed::<Stored, L>::find(state, Side::Inside, &keys_of(name)).is_some_and(|(_, record)| {
            let (latest, _) =
                Session::after(Some(Session::read(record.contents())), report, None, self.format());
            latest.id != report.session
        })
    }

    /// Stores what these `reports` say, in their order, unless they end more flows than have `ended`. It is for
    /// [the shard of the session](Plan::shard_of_session). Only a node of format 16 sends more than one.
    pub fn note_session(
        &self,
        state: &mut State<'_, L>,
        subscriber: SubscriberName,
        reports: &[SessionReport],
        ended: Option<FormerFlows>,
    ) -> Result<(), Obstacle> {
        let keys = keys_of(subscriber);
        let found = Typed::<Stored, L>::find(state, Side::Inside, &keys);
        let (slot, known) = found.map(|(slot, record)| (slot, Session::read(record.contents()))).unzip();
        if known.is_none() && state.derived().vacant_sessions() == 0 {
            return Err(Obstacle::NoRoom);
        }
        let take = |(session, so_far): (_, Option<FormerFlows>), report| {
            let (session, former) = Session::after(session, report, ended, self.format());
            (Some(session), so_far.max(former.map(|it| it.in_format(self.format()))))
        };
        let (Some(session), former) = reports.iter().fold((known, None), take) else { return Ok(()) };
        if let Some(former) = former.filter(|&it| !ended.is_some_and(|ended| ended.covers(it))) {
            return Err(Obstacle::Flows(former));
        }
        let record = Typed::new(keys, session.stored(state.now(), self.format()));
        state.put_even_if_full(slot, &record).map(drop).ok_or(Obstacle::NoRoom)
    }
}

/// For a record that is due.
pub(crate) fn time_out<L: Layout>(state: &mut State<'_, L>, plan: &Plan, slot: Slot, record: Flow<L>) {
    let [high, low] = [record.as_ipv4().inside(), record.as_ipv4().remote()].map(|it| it.ip().to_bits());
    let subscriber = SubscriberId::from_bits(u64::from(high) << u32::BITS | u64::from(low));
    let is_wanted = Typed::<Stored, L>::of(record).contents().account != NOBODY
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
