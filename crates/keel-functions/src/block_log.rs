//! The record of who held each block of ports, up to the point where the node takes over.
//!
//! An *event* is a record in the shard's table, written in the transaction that takes or frees the block. So every
//! complete copy has it before any packet uses the block. It is reported through the gate, so that nothing is reported
//! which a failure could undo, and again and again, by whoever owns the shard, until every sink has confirmed it.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use keel_state::{Exit, Side, Slot};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, IntoBytes};

use crate::flow::Class;
use crate::mapping::find;
use crate::plan::{LogPlan, Sinks};
use crate::{DropReason, Flow, State};

/// What [`assign`] inserts: the block, and the event.
pub(crate) const RECORDS: usize = 2;
/// A block that is still held is logged again this often, so that nobody need search further back (RFC 7422, section 3).
pub const RENEWAL: Duration = Duration::from_secs(3600);
/// An event is reported again when it has become twice as old, but within these bounds.
const REPEAT: [Duration; 2] = [Duration::from_secs(8), Duration::from_secs(60)];

/// What happened to a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Happening {
    /// A subscriber got it.
    Assigned,
    /// The subscriber still has it.
    Held,
    /// Its last port has rested.
    Released,
}

/// One entry of the log. One that is reported twice is the same in every field.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockEvent {
    /// When, in milliseconds since 1970.
    pub time_ms: u64,
    /// What.
    pub happening: Happening,
    /// When the block was assigned.
    pub since_ms: u64,
    /// Whose it is.
    pub subscriber: Ipv4Addr,
    /// Its address and its first port.
    pub block: SocketAddrV4,
}

impl BlockEvent {
    /// The event in a report, and the sinks that have yet to confirm it.
    pub fn from_report(report: &[u8]) -> Option<(Self, Sinks)> {
        let record = Flow::read_from_bytes(report).ok().filter(|record| record.class() == Class::Event)?;
        let happening = [Happening::Assigned, Happening::Held, Happening::Released];
        let event = Self {
            time_ms: time_of(&record),
            happening: *happening.get(usize::from(record.protocol_number()))?,
            since_ms: record.bytes,
            subscriber: *record.inside().ip(),
            block: record.external(),
        };
        Some((event, Sinks(record.tally)))
    }

    /// The time takes the place of a remote end, which makes it a part of both keys.
    fn to_record(self) -> Flow {
        let time = SocketAddrV4::new(Ipv4Addr::from_bits((self.time_ms >> 16) as u32), self.time_ms as u16);
        self.record(Class::Event, self.happening as u8, time)
    }

    /// The record that stands for the block while it is held.
    fn to_block(self) -> Flow {
        self.record(Class::Block, 0, SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0))
    }

    fn record(self, class: Class, number: u8, remote: SocketAddrV4) -> Flow {
        let mut record = Flow::aside(
            class,
            number,
            [SocketAddrV4::new(self.subscriber, self.block.port()), self.block, remote],
        );
        record.bytes = self.since_ms;
        record
    }

    fn about(block: &Flow, happening: Happening, now_ms: u64) -> Self {
        // The node that assigned it may have had a faster clock.
        let (since_ms, subscriber) = (block.bytes, *block.inside().ip());
        Self { time_ms: now_ms.max(since_ms), happening, since_ms, subscriber, block: block.external() }
    }
}

fn time_of(event: &Flow) -> u64 {
    u64::from(event.remote().ip().to_bits()) << 16 | u64::from(event.remote().port())
}

/// Logs that a free block goes to a subscriber, unless the backlog is full.
pub(crate) fn assign(
    state: &mut State<'_>,
    log: &LogPlan,
    now_ms: u64,
    subscriber: Ipv4Addr,
    block: SocketAddrV4,
) -> Result<(), DropReason> {
    if state.derived().backlog() >= log.backlog {
        return Err(DropReason::BacklogFull);
    }
    let event =
        BlockEvent { time_ms: now_ms, happening: Happening::Assigned, since_ms: now_ms, subscriber, block };
    let mut record = event.to_block();
    record.deadline = state.now().after(RENEWAL);
    state.insert(&record).expect("the caller has checked for room");
    publish(state, event, log.sinks);
    Ok(())
}

/// Logs that a block is free. The event takes the room of the block's record, so this cannot be refused.
pub(crate) fn release(state: &mut State<'_>, log: &LogPlan, now_ms: u64, block: SocketAddrV4) {
    let nobody = SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0);
    let sought = Flow::aside(Class::Block, 0, [nobody, block, nobody]);
    let (slot, record) = find(state, Side::Outside, &sought).expect("every block that is held has a record");
    state.remove(slot);
    publish(state, BlockEvent::about(&record, Happening::Released, now_ms), log.sinks);
}

/// Logs that a block is still held, or tries again soon. IPFIX has no such event.
pub(crate) fn renew(state: &mut State<'_>, log: &LogPlan, now_ms: u64, slot: Slot) {
    let mut record = state.get(slot);
    // A collector that is down fills the backlog, and must not leave gaps on the disks.
    let has_room = state.vacancies() > 0 && state.derived().backlog() < 2 * log.backlog;
    record.deadline = state.now().after(if has_room { RENEWAL } else { REPEAT[1] });
    state.update(slot, &record);
    if has_room {
        publish(state, BlockEvent::about(&record, Happening::Held, now_ms), Sinks::DISK);
    }
}

/// Reports an event again.
pub(crate) fn repeat(state: &mut State<'_>, log: &LogPlan, now_ms: u64, slot: Slot) {
    let mut record = state.get(slot);
    let age = Duration::from_millis(now_ms.saturating_sub(time_of(&record)));
    record.deadline = state.now().after(age.clamp(REPEAT[0], REPEAT[1]));
    // The operator may have taken the collector out of the configuration.
    if keep_for(state, slot, record, log.sinks.0) {
        state.emit(Exit::Report, record.as_bytes());
    }
}

pub(crate) fn confirm(state: &mut State<'_>, event: &BlockEvent, sinks: Sinks) {
    // The key leaves out the subscriber, and a calendar that is set back can give the block's next event the same one.
    if let Some((slot, record)) = find(state, Side::Outside, &event.to_record())
        && BlockEvent::from_report(record.as_bytes()).is_some_and(|(waiting, _)| waiting == *event)
    {
        keep_for(state, slot, record, !sinks.0);
    }
}

/// Leaves an event waiting for no other sinks than these, and returns whether any of them still lacks it.
fn keep_for(state: &mut State<'_>, slot: Slot, mut event: Flow, sinks: u64) -> bool {
    event.tally &= sinks;
    if event.tally == 0 {
        state.remove(slot)
    } else {
        state.update(slot, &event)
    }
    event.tally != 0
}

fn publish(state: &mut State<'_>, mut event: BlockEvent, sinks: Sinks) {
    // Keys must be unique, even if the calendar stands still or is set back.
    let has_twin = |state: &State<'_>, record: Flow| {
        (0..2).any(|index| state.find(index, keel_state::Record::key(&record, index)).is_some())
    };
    while has_twin(state, event.to_record()) {
        event.time_ms += 1;
    }
    let mut record = event.to_record();
    (record.tally, record.deadline) = (sinks.0, state.now().after(REPEAT[0]));
    state.insert(&record).expect("the caller has made sure of room");
    state.emit(Exit::Report, record.as_bytes());
}
