//! The events that say that a flow has opened, for the classes that have `log_flows`.
//!
//! Such an event waits in the backlog as a block's does, until the node answers for it to the collector. It is a copy of the flow's record,
//! in which a *ticket* takes the place of the remote end. That is in both keys, so they are unique even if the same flow opens again.

use std::net::SocketAddr;

use keel_packet::Protocol;
use keel_packet::nat64::Prefix;
use keel_state::{Exit, Side};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, transmute};

use super::event::{LogRecord, Logged, Stamp, record_in, report_of};
use super::{REPEAT, has_twin, keep_for};
use crate::flow::{Class, Place};
use crate::plan::{LogPlan, Sinks};
use crate::{DropReason, Flow, Layout, State, SubscriberName, Wide, mapping};

/// It stands where the event of a block has its [`Happening`](super::Happening).
pub(crate) const OPENED: u8 = 15;
const REMOTE: usize = Place::Remote as usize;

/// What the event keeps elsewhere of the flow's record.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Displaced {
    address: [u8; 4],
    port: [u8; 2],
    protocol: u8,
    flags: u8,
}

impl Displaced {
    fn swap_with<L: Layout>(self, record: &mut Flow<L>) -> Self {
        Self {
            address: std::mem::replace(&mut record.addresses[REMOTE], self.address),
            port: std::mem::replace(&mut record.ports[REMOTE], self.port),
            protocol: std::mem::replace(&mut record.protocol, self.protocol),
            flags: std::mem::replace(&mut record.flags, self.flags),
        }
    }
}

/// Such an event, as it was reported. A repeat is equal to it, and the event of any other flow is not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FlowEvent([u8; size_of::<Wide>()]);

/// What it says.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct OpenedFlow {
    /// When, in milliseconds since 1970.
    pub time_ms: u64,
    /// Whose it is.
    pub subscriber: SubscriberName,
    /// Its protocol.
    pub protocol: Protocol,
    /// The side that its first packet came from.
    pub opener: Side,
    /// The subscriber's end.
    pub inside: SocketAddr,
    /// The same, as the outside sees it.
    pub external: SocketAddr,
    /// The other end.
    pub remote: SocketAddr,
    /// In NAT64, what the subscriber puts before the remote address.
    pub nat64_prefix: Option<Prefix>,
}

impl FlowEvent {
    /// Of its [report](Self::report).
    pub const LEN: usize = size_of::<Wide>();

    /// What [`from_report`](Self::from_report) takes.
    pub fn report(&self) -> &[u8] {
        &self.0
    }

    /// `None` for a report of any other kind.
    pub fn from_report(report: &[u8]) -> Option<Self> {
        let record = record_in(report).filter(|it| it.class() == Class::Event && it.protocol == OPENED)?;
        Some(Self(transmute!(record.with_deadline(Default::default()))))
    }

    /// The flow that opened.
    pub fn flow(&self) -> OpenedFlow {
        let mut flow: Flow<Wide> = transmute!(self.0);
        let Logged { since_ms: displaced, stamp, .. } = LogRecord::of(flow).contents();
        Displaced::swap_with(transmute!(displaced), &mut flow);
        let [inside, external, remote] = flow.listed_ends();
        OpenedFlow {
            time_ms: stamp.time_ms,
            subscriber: flow.subscriber_name(),
            protocol: flow.protocol(),
            opener: flow.client(),
            inside,
            external,
            remote,
            nat64_prefix: flow.nat64().map(|session| session.prefix),
        }
    }
}

/// Whether a flow that opens from `side` can be logged, whatever else it inserts. Half of the backlog is left to blocks, and
/// half of the rest to the flows that subscribers open.
#[cold]
pub(crate) fn check_room<L: Layout>(
    state: &State<'_, L>,
    log: Option<&LogPlan>,
    side: Side,
) -> Result<(), DropReason> {
    let parts = if side == Side::Inside { 2 } else { 4 };
    let taken = (parts * state.derived().flow_events()).max(state.derived().backlog());
    if log.is_none_or(|log| taken >= log.backlog) {
        return Err(DropReason::BacklogFull);
    }
    let most_records = 2 + mapping::RECORDS + super::room_to_assign(state);
    if state.vacancies() < most_records { Err(DropReason::TableFull) } else { Ok(()) }
}

/// Logs a `flow` that has passed [`check_room`] and opened. Any `ticket` will do, and one that is not in use is quickest.
#[cold]
pub(crate) fn publish<L: Layout>(state: &mut State<'_, L>, time_ms: u64, ticket: u64, flow: &Flow<L>) {
    let with_ticket = |ticket: u64| {
        let (mut event, [a, b, c, d, e, f, ..]) = (*flow, ticket.to_le_bytes());
        let flags = flow.beside(Class::Event, OPENED).flags;
        let keys = Displaced { address: [a, b, c, d], port: [e, f], protocol: OPENED, flags };
        let displaced: u64 = transmute!(keys.swap_with(&mut event));
        let mut logged = Logged::new_zeroed();
        (logged.since_ms, logged.stamp) = (displaced, Stamp { log_ms: 0, number: 0, time_ms });
        (logged.sinks, logged.deadline) = (Sinks::COLLECTOR.0 as u16, state.now().after(REPEAT[0]));
        LogRecord::new(event, logged)
    };
    let mut candidates = (0..).map(|step| with_ticket(ticket.wrapping_add(step)));
    let event = candidates.find(|it| !has_twin(state, it)).expect("there are more tickets than records");
    state.insert(&event).expect("the caller has checked for room");
    state.emit(Exit::Report, report_of(&event));
}

pub(crate) fn confirm<L: Layout>(state: &mut State<'_, L>, event: &FlowEvent) {
    let (sought, _) = Flow::<L>::read_from_prefix(&event.0).expect("no layout is wider");
    let found = LogRecord::find(state, Side::Inside, &sought);
    if let Some((slot, record)) =
        found.filter(|(_, it)| FlowEvent::from_report(report_of(it)) == Some(*event))
    {
        keep_for(state, slot, record, !Sinks::COLLECTOR.0);
    }
}
