//! What the log says, and how that is kept in records of a flow's shape.

use std::net::{Ipv4Addr, SocketAddrV4};

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::Flow;
use crate::flow::Class;
use crate::plan::Sinks;

pub(super) const NOBODY: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0);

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

/// Something that happened to one block. One that is reported twice is the same in every field.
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

/// An event's place in its shard's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Serial {
    /// When the log began, in milliseconds since 1970. A shard that loses its state begins another.
    pub log_ms: u64,
    /// Counted from 1, with none left out.
    pub number: u64,
}

/// A shard's word on how many events it had logged by some time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Checkpoint {
    /// When, in milliseconds since 1970.
    pub time_ms: u64,
    /// Of the last event before it.
    pub last: Serial,
    /// From this time on, no block has been held for [`LAPSE`](super::LAPSE) without an event.
    pub punctual_from_ms: u64,
}

/// One line of a shard's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LogEntry {
    /// It is reported until it is confirmed.
    Event(BlockEvent, Serial),
    /// It is reported once, since the next will do as well.
    Checkpoint(Checkpoint),
}

/// The last entry that a record was reported as. It lies where a flow tracks TCP.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct Stamp {
    pub log_ms: u64,
    pub number: u64,
    pub time_ms: u64,
}

impl Stamp {
    pub fn of(record: &Flow) -> Self {
        zerocopy::transmute!(record.tcp)
    }

    pub fn put_on(self, record: &mut Flow) {
        record.tcp = zerocopy::transmute!(self);
    }
}

impl LogEntry {
    /// The entry in a report, and the sinks that it is for.
    pub fn from_report(report: &[u8]) -> Option<(Self, Sinks)> {
        let record = Flow::read_from_bytes(report).ok()?;
        let Stamp { log_ms, number, time_ms } = Stamp::of(&record);
        let serial = Serial { log_ms, number };
        let happenings = [Happening::Assigned, Happening::Held, Happening::Released];
        let happening = match record.class() {
            Class::Event => *happenings.get(usize::from(record.protocol_number()))?,
            Class::Block if record.tally != 0 => Happening::Held,
            Class::EventCount => {
                let checkpoint = Checkpoint { time_ms, last: serial, punctual_from_ms: record.bytes };
                return Some((Self::Checkpoint(checkpoint), Sinks::DISK));
            }
            _ => return None,
        };
        Some((Self::Event(BlockEvent::about(&record, happening, time_ms), serial), Sinks(record.tally)))
    }

    /// `None` for a checkpoint.
    pub fn event(self) -> Option<BlockEvent> {
        match self {
            Self::Event(event, _) => Some(event),
            Self::Checkpoint(_) => None,
        }
    }
}

impl BlockEvent {
    /// The event in a report, and the sinks that have yet to confirm it.
    pub fn from_report(report: &[u8]) -> Option<(Self, Sinks)> {
        let (entry, sinks) = LogEntry::from_report(report)?;
        Some((entry.event()?, sinks))
    }

    /// The time takes the place of a remote end, which makes it a part of both keys.
    pub(super) fn to_record(self) -> Flow {
        let time = SocketAddrV4::new(Ipv4Addr::from_bits((self.time_ms >> 16) as u32), self.time_ms as u16);
        self.record(Class::Event, self.happening as u8, time)
    }

    /// The record that stands for the block while it is held.
    pub(super) fn to_block(self) -> Flow {
        self.record(Class::Block, 0, NOBODY)
    }

    fn record(self, class: Class, number: u8, remote: SocketAddrV4) -> Flow {
        let inside = SocketAddrV4::new(self.subscriber, self.block.port());
        let mut record = Flow::aside(class, number, [inside, self.block, remote]);
        record.bytes = self.since_ms;
        record
    }

    pub(super) fn about(block: &Flow, happening: Happening, now_ms: u64) -> Self {
        // The node that assigned it may have had a faster clock.
        let (since_ms, subscriber) = (block.bytes, *block.inside().ip());
        Self { time_ms: now_ms.max(since_ms), happening, since_ms, subscriber, block: block.external() }
    }
}
