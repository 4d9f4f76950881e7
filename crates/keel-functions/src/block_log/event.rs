//! What the log says, and how that is kept in records of a flow's shape.

use std::net::{Ipv4Addr, SocketAddrV4};

use keel_packet::Endpoint;
use keel_state::ShardTime;
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout};

use super::{run_record, stored};
use crate::flow::{Class, Typed, contents};
use crate::plan::Sinks;
use crate::{Extent, Flow, Layout, Run, SubscriberName, Wide};

pub(super) const NOBODY: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0);
/// Of a date or a number, where the record has no room for 64.
const BITS: u32 = 48;
/// An event's protocol number is its happening's place here, and for a run that comes after them all.
const HAPPENINGS: [Happening; 3] = [Happening::Assigned, Happening::Held, Happening::Released];

contents! {
    /// What a block's record has, and an event's. The one becomes the other.
    pub(super) struct Logged {
        /// The [`Sinks`] that its event waits for.
        pub sinks: u16,
        /// Of a block: the low 48 bits of the skew at its last event. The event of a run has its extent here.
        skew_ms: [u16; 3],
        /// When the block was assigned. The event of a flow has here what its keys have displaced.
        pub since_ms: u64,
        pub deadline: ShardTime,
        pub stamp: Stamp,
    }
}

contents! {
    /// What the record that counts a shard's events has. The skew is its external end.
    struct Noted {
        /// These two have the era in their low [`BITS`]. Above those are the seconds from its start to `punctual_from_ms`.
        era_from_ms: u64,
        era_after: u64,
        deadline: ShardTime,
        stamp: Stamp,
    }
}

pub(super) type LogRecord<L> = Typed<Logged, L>;

impl Logged {
    pub fn waits_for(self) -> Sinks {
        Sinks(self.sinks.into())
    }

    pub fn skew_ms(self) -> i64 {
        let [low, middle, high] = self.skew_ms.map(i64::from);
        (high << 48 | middle << 32 | low << 16) >> 16
    }

    pub fn set_skew_ms(&mut self, skew_ms: i64) {
        self.skew_ms = [0, 16, 32].map(|shift| (skew_ms >> shift) as u16);
    }
}

/// A record is reported as it is, but that of an IPv4 subscriber needs only its first line.
pub(super) fn report_of<L: Layout>(record: &Flow<L>) -> &[u8] {
    if record.inside().ipv4().is_some() { record.as_ipv4().as_bytes() } else { record.as_bytes() }
}

/// The reverse.
pub(super) fn record_in(report: &[u8]) -> Option<Flow<Wide>> {
    let narrow = || <Flow>::read_from_bytes(report).ok().map(Flow::widened);
    Flow::<Wide>::read_from_bytes(report).ok().or_else(narrow)
}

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
#[serde(from = "stored::BlockEvent", into = "stored::BlockEvent")]
pub struct BlockEvent {
    /// When, in milliseconds since 1970.
    pub time_ms: u64,
    /// What.
    pub happening: Happening,
    /// When the block was assigned.
    pub since_ms: u64,
    /// Whose it is.
    pub subscriber: SubscriberName,
    /// Its address and its first port.
    pub block: SocketAddrV4,
    /// If it is about a [`Run`], which begins with that subscriber and that port.
    pub run: Option<Extent>,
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
    /// The era that it is in.
    pub era: Era,
    /// How much further the calendar has gone than the shard's own clock, since the log began, but for the time that
    /// takeovers are known to have cost that clock.
    pub skew_ms: i64,
    /// How far most of the nodes that the owner last asked were ahead of it. The shard does not keep this: the node
    /// adds it on the way to the disks.
    pub peers_ahead_ms: i64,
}

/// A stretch of a log in which the calendar made no [step](super::STEP). Only dates of one era can be compared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Era {
    /// What the calendar read when it began.
    pub from_ms: u64,
    /// The number of the last event before it.
    pub after: u64,
}

impl Era {
    /// The one that a log begins with.
    pub fn first(log_ms: u64) -> Self {
        Self { from_ms: log_ms, after: 0 }
    }
}

impl Checkpoint {
    /// What is true of every log as it begins.
    pub fn first(log_ms: u64) -> Self {
        let (last, era) = (Serial { log_ms, number: 0 }, Era::first(log_ms));
        Self { time_ms: log_ms, last, punctual_from_ms: log_ms, era, skew_ms: 0, peers_ahead_ms: 0 }
    }

    /// Sorts the checkpoints of one log as they were made, whatever the calendar did.
    pub fn order(&self) -> (u64, i64) {
        (self.last.number, self.time_ms as i64 - self.skew_ms)
    }
}

/// One line of a shard's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LogEntry {
    /// It is reported until it is confirmed.
    Event(BlockEvent, Serial),
    /// It is reported once, since the next will do as well.
    Checkpoint(Checkpoint),
}

/// The last entry that a record was reported as.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, packed(4))]
pub(super) struct Stamp {
    pub log_ms: u64,
    pub number: u64,
    pub time_ms: u64,
}

impl LogEntry {
    /// The entry in a report, and the sinks that it is for.
    pub fn from_report(report: &[u8]) -> Option<(Self, Sinks)> {
        let record = LogRecord::of(record_in(report)?);
        let (Stamp { log_ms, number, time_ms }, sinks) =
            (record.contents().stamp, record.contents().waits_for());
        let serial = Serial { log_ms, number };
        let happening = match record.class() {
            Class::Event => *HAPPENINGS.iter().chain(&HAPPENINGS).nth(record.protocol_number().into())?,
            Class::Block if sinks.0 != 0 => Happening::Held,
            Class::EventCount => return Some((Self::Checkpoint(unpack(&record)), Sinks::DISK)),
            _ => return None,
        };
        Some((Self::Event(BlockEvent::about(&record, happening, time_ms), serial), sinks))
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
    pub(super) fn assigned(subscriber: SubscriberName, block: SocketAddrV4, time_ms: u64) -> Self {
        Self { time_ms, happening: Happening::Assigned, since_ms: time_ms, subscriber, block, run: None }
    }

    /// The assignment of a run.
    pub(super) fn of_run(run: Run, time_ms: u64) -> Self {
        Self::assigned(run.subscriber.into(), run.start, time_ms).for_part(run)
    }

    /// The run that it is about, if any.
    pub fn run(&self) -> Option<Run> {
        let run = Run { subscriber: self.subscriber.id().ipv4()?, start: self.block, extent: self.run? };
        run.is_sound().then_some(run)
    }

    /// What it says of a `part` of its run.
    pub fn for_part(self, part: Run) -> Self {
        Self { subscriber: part.subscriber.into(), block: part.start, run: Some(part.extent), ..self }
    }

    /// What it says of each subscriber.
    pub fn for_each_subscriber(self) -> impl Iterator<Item = Self> {
        let parts = self.run().into_iter().flat_map(Run::each).map(move |part| self.for_part(part));
        parts.chain(self.run.is_none_or(|it| it.subscribers == 0).then_some(self))
    }

    /// The first and the last port of its subscriber. `None` if the plan has no blocks.
    pub fn ports(&self, plan: &crate::Plan) -> Option<[u16; 2]> {
        let first = self.block.port();
        Some(self.run.map_or(plan.nat.as_ref()?.logged_block_around(first), |it| [first, it.last_port]))
    }

    /// The same event, whose [ports](Self::ports) end at `last_port` under any plan, as a rebuilt cluster needs. That is a run of none.
    pub fn ending_at(self, last_port: u16) -> Self {
        Self { run: self.run.or(Some(Extent { last_port, subscribers: 0 })), ..self }
    }

    /// The event in a report, and the sinks that have yet to confirm it.
    pub fn from_report(report: &[u8]) -> Option<(Self, Sinks)> {
        let (entry, sinks) = LogEntry::from_report(report)?;
        Some((entry.event()?, sinks))
    }

    /// The time takes the place of a remote end, which makes it a part of both keys.
    pub(super) fn to_record<L: Layout>(self) -> LogRecord<L> {
        let time = SocketAddrV4::new(Ipv4Addr::from_bits((self.time_ms >> 16) as u32), self.time_ms as u16);
        let number = self.happening as u8 + self.run.map_or(0, |_| HAPPENINGS.len() as u8);
        let mut record = self.record(Class::Event, number, time);
        record.contents_mut().skew_ms = self.run.map_or([0; 3], |it| [it.last_port, it.subscribers, 0]);
        record
    }

    /// The record that stands for the block while it is held.
    pub(super) fn to_block<L: Layout>(self) -> LogRecord<L> {
        let Some(extent) = self.run else { return self.record(Class::Block, 0, NOBODY) };
        let remote = run_record::remote_for(extent, self.block.port());
        LogRecord::of(self.record::<L>(Class::Block, run_record::RUN, remote).with_inside_port(0))
    }

    fn record<L: Layout>(self, class: Class, number: u8, remote: SocketAddrV4) -> LogRecord<L> {
        let network = self.subscriber.network();
        // Only a confirmation can name a subscriber that the layout cannot hold, and it then matches no record.
        let inside = L::End::of((network.addr(), self.block.port()).into()).unwrap_or(NOBODY.into());
        let keys = Flow::aside_for(inside, class, number, [self.block, remote]);
        let contents = Logged { since_ms: self.since_ms, ..Logged::new_zeroed() };
        LogRecord::new(keys.with_subscriber_length(network.prefix_len()), contents)
    }

    pub(super) fn about<L: Layout>(block: &LogRecord<L>, happening: Happening, time_ms: u64) -> Self {
        let (since_ms, subscriber) = (block.contents().since_ms, block.subscriber_name());
        let [last_port, subscribers, _] = block.contents().skew_ms;
        let run = match block.class() {
            Class::Block => run_record::read(block).map(|(run, _)| run.extent),
            _ => (usize::from(block.protocol_number()) >= HAPPENINGS.len())
                .then_some(Extent { last_port, subscribers }),
        };
        Self { time_ms, happening, since_ms, subscriber, block: block.as_ipv4().external(), run }
    }
}

/// The record that counts the events is found by its inside key alone, which leaves the external end free to hold a value.
pub(super) fn count_keys<L: Layout>(external: SocketAddrV4) -> Flow<L> {
    Flow::aside(Class::EventCount, 0, [NOBODY, external, NOBODY])
}

/// The record that counts the events, with no deadline.
pub(super) fn pack(Checkpoint { time_ms, last, punctual_from_ms, era, skew_ms, .. }: Checkpoint) -> Flow {
    let keys = count_keys(SocketAddrV4::new(Ipv4Addr::from_bits((skew_ms >> 16) as u32), skew_ms as u16));
    let punctual_s = punctual_from_ms.saturating_sub(era.from_ms).div_ceil(1000).min(u32::MAX.into());
    let noted = Noted {
        era_from_ms: low_bits(era.from_ms) | punctual_s << BITS,
        era_after: low_bits(era.after) | punctual_s >> 16 << BITS,
        deadline: ShardTime(0),
        stamp: Stamp { log_ms: last.log_ms, number: last.number, time_ms },
    };
    *Typed::new(keys, noted)
}

pub(super) fn unpack<L: Layout>(record: &Flow<L>) -> Checkpoint {
    let Noted { era_from_ms, era_after, stamp: Stamp { log_ms, number, time_ms }, .. } =
        Typed::of(*record).contents();
    let era = Era { from_ms: low_bits(era_from_ms), after: low_bits(era_after) };
    let punctual_s = era_from_ms >> BITS | era_after >> BITS << 16;
    let skew = record.as_ipv4().external();
    Checkpoint {
        time_ms,
        last: Serial { log_ms, number },
        punctual_from_ms: era.from_ms + 1000 * punctual_s,
        era,
        skew_ms: i64::from(skew.ip().to_bits() as i32) << 16 | i64::from(skew.port()),
        peers_ahead_ms: 0,
    }
}

fn low_bits(word: u64) -> u64 {
    word & ((1 << BITS) - 1)
}
