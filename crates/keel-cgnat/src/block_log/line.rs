//! The lines of the log's files: JSON, with a checksum at the end of each.

use std::net::{IpAddr, Ipv4Addr, SocketAddrV4};

use anyhow::{Context, Result};
use jiff::Timestamp;
use keel_functions::{
    AddressRange, BlockEvent, Checkpoint, Era, Extent, Happening, LogEntry, Plan, Realm, Serial, Stretch,
    SubscriberName,
};
use keel_state::{ShardId, Since};
use memchr::memmem::Finder;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::{Block, Search, Subject, timestamp};

/// Of `,"xxh3":"01234567"}`.
const TRAILER_LEN: usize = 19;
const CHECKPOINT_START: &[u8] = br#"{"checkpoint""#;
const RUN_START: &[u8] = br#"{"subscribers""#;

#[derive(Serialize, Deserialize)]
pub(super) struct EventLine {
    /// Of a run: so many, from the one that the rest of the line is about. It comes first, where a search finds it at once.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "Since::<16>::read")]
    subscribers: Option<u16>,
    time: Timestamp,
    event: Happening,
    subscriber: SubscriberName,
    address: Ipv4Addr,
    first_port: u16,
    last_port: u16,
    since: Timestamp,
    /// These two come last, where a search finds them without parsing the rest. Earlier versions wrote neither.
    #[serde(skip_serializing_if = "Option::is_none")]
    log: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    number: Option<u64>,
}

impl EventLine {
    /// `None` if the plan has no such block.
    pub fn new(plan: &Plan, event: &BlockEvent, serial: Option<Serial>) -> Option<Self> {
        let [first_port, last_port] = event.ports(plan)?;
        Some(Self {
            subscribers: event.run.map(|it| it.subscribers),
            time: timestamp(event.time_ms),
            event: event.happening,
            subscriber: event.subscriber,
            address: *event.block.ip(),
            first_port,
            last_port,
            since: timestamp(event.since_ms),
            log: serial.map(|it| it.log_ms),
            number: serial.map(|it| it.number),
        })
    }

    fn event(&self) -> BlockEvent {
        let &Self { time, event, subscriber, address, first_port, last_port, since, .. } = self;
        let run = self.subscribers.map(|subscribers| Extent { last_port, subscribers });
        let block = SocketAddrV4::new(address, first_port);
        BlockEvent { time_ms: ms(time), happening: event, since_ms: ms(since), subscriber, block, run }
    }
}

/// It says which blocks the shard had, since the configuration of whoever reads it may differ by then.
#[derive(Serialize, Deserialize)]
struct CheckpointLine {
    checkpoint: Timestamp,
    log: u64,
    events: u64,
    punctual_from: Timestamp,
    /// These two are left out until the calendar has made a step,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    era_from: Option<Timestamp>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    era_after: Option<u64>,
    /// and earlier versions did not write this either.
    #[serde(default)]
    skew_ms: i64,
    #[serde(default)]
    peers_ahead_ms: i64,
    addresses: Vec<AddressRange>,
    /// More of them, in a cluster with lanes.
    #[serde(default, skip_serializing_if = "Since::<16>::omits", deserialize_with = "Since::<16>::read")]
    stretch: Option<Stretch>,
    first_port: u16,
    port_block: u32,
    /// `cluster.shards`, or 0 where an earlier version wrote the line.
    #[serde(default, skip_serializing_if = "Since::<15>::omits", deserialize_with = "Since::<15>::read")]
    shards: u16,
    /// See [`Files::in_cluster`](super::Files::in_cluster). It is empty where an earlier version wrote the line.
    #[serde(default, skip_serializing_if = "Since::<16>::omits", deserialize_with = "Since::<16>::read")]
    cluster: String,
}

/// Adds an entry's line to `out`.
pub(super) fn write(
    out: &mut Vec<u8>,
    plan: &Plan,
    cluster: &str,
    shard: ShardId,
    entry: LogEntry,
) -> Result<()> {
    let line = match entry {
        LogEntry::Event(event, serial) => {
            serde_json::to_vec(&EventLine::new(plan, &event, Some(serial)).context("no such block")?)?
        }
        LogEntry::Checkpoint(Checkpoint {
            time_ms,
            last,
            punctual_from_ms,
            era,
            skew_ms,
            peers_ahead_ms,
        }) => {
            let era = Some(era).filter(|&era| era != Era::first(last.log_ms));
            let [first_port, last_port] = plan.first_block().context("there are no blocks")?;
            let (addresses, stretch) = plan.addresses_in_short(shard);
            serde_json::to_vec(&CheckpointLine {
                checkpoint: timestamp(time_ms),
                log: last.log_ms,
                events: last.number,
                punctual_from: timestamp(punctual_from_ms),
                era_from: era.map(|era| timestamp(era.from_ms)),
                era_after: era.map(|era| era.after),
                skew_ms,
                peers_ahead_ms,
                addresses,
                stretch,
                first_port,
                port_block: u32::from(last_port - first_port) + 1,
                shards: plan.shards(),
                cluster: cluster.to_owned(),
            })?
        }
    };
    out.extend(sealed(shard, line));
    Ok(())
}

/// A JSON object as a line of a shard's file: with its checksum, and a line feed.
pub(super) fn sealed(shard: ShardId, mut object: Vec<u8>) -> Vec<u8> {
    object.pop();
    let trailer = trailer(shard, &object);
    object.extend(trailer.iter().chain(b"\n"));
    object
}

/// With the shard as the seed, a file under another shard's name counts as damaged.
fn trailer(shard: ShardId, before: &[u8]) -> [u8; TRAILER_LEN] {
    let sum = XxHash3_64::oneshot_with_seed(shard.0.into(), before) as u32;
    let mut trailer = *br#","xxh3":"01234567"}"#;
    hex::encode_to_slice(sum.to_be_bytes(), &mut trailer[9..17]).expect("there are two digits for each byte");
    trailer
}

/// Whether a line, without its line feed, is as it was written. One of an earlier version has no checksum to tell by.
pub(super) fn is_sound(shard: ShardId, line: &[u8]) -> bool {
    line.ends_with(b"Z\"}")
        || line.split_last_chunk().is_some_and(|(before, end)| *end == trailer(shard, before))
}

/// What a line means to a search.
pub(super) enum Line {
    /// With its block's last port.
    Event(BlockEvent, u16, Option<Serial>),
    /// What the event of a run says of each subscriber that is sought.
    Run(Vec<BlockEvent>, Option<Serial>),
    OtherEvent(Option<Serial>),
    /// With the number of shards and the cluster, if it has those.
    Checkpoint(Checkpoint, Option<u16>, Option<String>),
    /// Of a time when the shard had no such block.
    OtherCheckpoint(Checkpoint),
    Damaged,
}

/// Reads one shard's lines for a search.
#[derive(Clone)]
pub(super) struct Reader {
    search: Search,
    needle: Finder<'static>,
}

impl Reader {
    pub fn new(search: Search) -> Self {
        let needle = match search {
            Search::Block(Block { address, ports: [first, last], .. }) => {
                needle(Subject::Address(address)) + &format!(r#""first_port":{first},"last_port":{last},"#)
            }
            Search::Address(_, address) => needle(Subject::Address(address)),
            Search::Subscriber(_, address) => needle(Subject::Subscriber(address)),
        };
        Self { search, needle: Finder::new(&needle).into_owned() }
    }

    /// `line` is without its line feed.
    pub fn read(&self, line: &[u8]) -> Line {
        self.parse(line).unwrap_or(Line::Damaged)
    }

    fn parse(&self, line: &[u8]) -> Option<Line> {
        let (before, end) = line.split_last_chunk()?;
        // A line of an earlier version ends with its `since`.
        let is_unnumbered = line.ends_with(b"Z\"}");
        if !is_unnumbered && *end != trailer(self.search.shard(), before) {
            return None;
        }
        if line.starts_with(CHECKPOINT_START) {
            return Some(self.checkpoint(serde_json::from_slice(line).ok()?));
        }
        let serial = if is_unnumbered { None } else { Some(serial(before)?) };
        if line.starts_with(RUN_START) {
            let event = serde_json::from_slice::<EventLine>(line).ok()?.event();
            let parts = self.search.parts_of(event.run()?);
            return Some(Line::Run(parts.into_iter().map(|part| event.for_part(part)).collect(), serial));
        }
        if self.needle.find(line).is_none() {
            return Some(Line::OtherEvent(serial));
        }
        let line: EventLine = serde_json::from_slice(line).ok()?;
        if matches!(self.search, Search::Subscriber(_, sought) if !line.subscriber.contains(sought)) {
            return Some(Line::OtherEvent(serial));
        }
        Some(Line::Event(line.event(), line.last_port, serial))
    }

    fn checkpoint(&self, mut line: CheckpointLine) -> Line {
        let is_about_it = match self.search {
            Search::Block(Block { address, ports, .. }) => {
                line.ports_around(SocketAddrV4::new(address, ports[0])) == Some(ports)
            }
            Search::Address(_, address) => line.has(address),
            Search::Subscriber(..) => true,
        };
        let shards = Some(line.shards).filter(|&it| it > 0);
        let cluster = Some(std::mem::take(&mut line.cluster)).filter(|it| !it.is_empty());
        match is_about_it {
            true => Line::Checkpoint(line.into(), shards, cluster),
            false => Line::OtherCheckpoint(line.into()),
        }
    }
}

/// Text that every event about `subject` has.
fn needle(subject: Subject) -> String {
    match subject {
        Subject::Port(external) => needle(Subject::Address(*external.ip())),
        Subject::Address(address) => format!(r#""address":"{address}","#),
        Subject::Subscriber(IpAddr::V4(address)) => format!(r#""subscriber":"{address}","#),
        Subject::Subscriber(address) if Realm::behind(address).is_some() => {
            format!(r#""subscriber":"{subject}","#)
        }
        // Only the event says how long the prefix was.
        Subject::Subscriber(IpAddr::V6(address)) => format!(r#""subscriber":"{:x}:"#, address.segments()[0]),
    }
}

/// Reads one shard's lines, to learn whether a subject belongs there, and for a port in which block.
pub(super) struct BlockFinder {
    shard: ShardId,
    pub subject: Subject,
    needle: Finder<'static>,
}

impl BlockFinder {
    pub fn new(shard: ShardId, subject: Subject) -> Self {
        Self { shard, subject, needle: Finder::new(&needle(subject)).into_owned() }
    }

    /// The log of a line that is a checkpoint, and what to search for if the line tells of the subject. It is without its line feed.
    pub fn read(&self, line: &[u8]) -> (Option<u64>, Option<Search>) {
        let is_checkpoint = line.starts_with(CHECKPOINT_START);
        if !(is_checkpoint || line.starts_with(RUN_START) || self.needle.find(line).is_some())
            || !is_sound(self.shard, line)
        {
            return (None, None);
        }
        if is_checkpoint {
            let Ok(line) = serde_json::from_slice::<CheckpointLine>(line) else { return (None, None) };
            return (Some(line.log), self.by_checkpoint(&line));
        }
        (None, serde_json::from_slice(line).ok().and_then(|line| self.by_event(&line)))
    }

    fn by_checkpoint(&self, line: &CheckpointLine) -> Option<Search> {
        match self.subject {
            Subject::Port(external) => {
                line.ports_around(external).map(|ports| self.block(*external.ip(), ports))
            }
            Subject::Address(address) => line.has(address).then_some(Search::Address(self.shard, address)),
            Subject::Subscriber(_) => None,
        }
    }

    fn by_event(
        &self,
        line @ &EventLine { subscriber, address, first_port, last_port, .. }: &EventLine,
    ) -> Option<Search> {
        let has_part = |search: &Search| line.event().run().is_some_and(|it| !search.parts_of(it).is_empty());
        match self.subject {
            // A run does not say how large the blocks were.
            Subject::Port(_) if line.subscribers.is_some() => None,
            Subject::Address(sought) if line.subscribers.is_some() => {
                Some(Search::Address(self.shard, sought)).filter(has_part)
            }
            Subject::Subscriber(sought) if line.subscribers.is_some() => {
                Some(Search::Subscriber(self.shard, sought)).filter(has_part)
            }
            Subject::Port(external) => (first_port..=last_port)
                .contains(&external.port())
                .then(|| self.block(address, [first_port, last_port])),
            Subject::Address(_) => Some(Search::Address(self.shard, address)),
            Subject::Subscriber(sought) => {
                subscriber.contains(sought).then_some(Search::Subscriber(self.shard, sought))
            }
        }
    }

    fn block(&self, address: Ipv4Addr, ports: [u16; 2]) -> Search {
        Search::Block(Block { shard: self.shard, address, ports })
    }
}

impl CheckpointLine {
    fn has(&self, address: Ipv4Addr) -> bool {
        self.addresses.iter().any(|range| range.contains(address))
            || self.stretch.as_ref().is_some_and(|stretch| stretch.contains(address))
    }

    /// The first and the last port of the shard's block that `external` is in, if there is one.
    fn ports_around(&self, external: SocketAddrV4) -> Option<[u16; 2]> {
        let port = external.port();
        // A port outside the blocks may have been forwarded.
        (self.has(*external.ip()) && port > 0).then(|| self.block_around(port).unwrap_or([port; 2]))
    }

    fn block_around(&self, port: u16) -> Option<[u16; 2]> {
        let within = u32::from(port.checked_sub(self.first_port)?).checked_rem(self.port_block)?;
        let first = port - within as u16;
        Some([first, first.checked_add(u16::try_from(self.port_block - 1).ok()?)?])
    }
}

impl From<CheckpointLine> for Checkpoint {
    fn from(line: CheckpointLine) -> Self {
        Self {
            time_ms: ms(line.checkpoint),
            last: Serial { log_ms: line.log, number: line.events },
            punctual_from_ms: ms(line.punctual_from),
            era: Era { from_ms: line.era_from.map_or(line.log, ms), after: line.era_after.unwrap_or(0) },
            skew_ms: line.skew_ms,
            peers_ahead_ms: line.peers_ahead_ms,
        }
    }
}

/// The checkpoint in a line that is without its line feed, whichever blocks the shard had then.
pub(super) fn checkpoint(shard: ShardId, line: &[u8]) -> Option<Checkpoint> {
    line.split_last_chunk().filter(|(before, end)| **end == trailer(shard, before))?;
    serde_json::from_slice::<CheckpointLine>(line).ok().map(Checkpoint::from)
}

/// The event in a line that is without its line feed, and its block's last port.
pub(super) fn event(shard: ShardId, line: &[u8]) -> Option<(BlockEvent, u16, Option<Serial>)> {
    let line: EventLine = serde_json::from_slice(line).ok().filter(|_| is_sound(shard, line))?;
    let serial = line.log.zip(line.number).map(|(log_ms, number)| Serial { log_ms, number });
    Some((line.event(), line.last_port, serial))
}

/// From text that ends with `"log":1,"number":2`.
fn serial(text: &[u8]) -> Option<Serial> {
    let mut values = text
        .rsplit(|&byte| byte == b',')
        .map(|field| str::from_utf8(field.rsplit(|&byte| byte == b':').next()?).ok()?.parse().ok());
    Some(Serial { number: values.next()??, log_ms: values.next()?? })
}

fn ms(time: Timestamp) -> u64 {
    time.as_millisecond() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checkpoint_is_short_and_names_its_shards_addresses_however_lanes_scatter_them() {
        let ipv6 = "ipv6 = { icmp_source = '2001:db8::1', prefixes = [{ prefix = '2001:db8::/40', subscriber_length = 56 }] }";
        for more in ["", ipv6, "nat.placement.lanes = false"] {
            let pool = "nat.pool = ['198.18.0.9-198.18.250.77', '203.0.113.0/24']";
            let file = format!("subscribers.prefixes = ['100.64.0.0/10']\n{pool}\n{more}");
            let plan = Plan::new(toml::from_str(&file).unwrap(), 48).unwrap();
            for shard in [0, 17, 47].map(ShardId) {
                let (last, era) = (Serial { log_ms: 1, number: 0 }, Era::first(1));
                let checkpoint =
                    Checkpoint { time_ms: 2, last, punctual_from_ms: 1, era, skew_ms: 0, peers_ahead_ms: 0 };
                let mut line = Vec::new();
                write(&mut line, &plan, "", shard, LogEntry::Checkpoint(checkpoint)).unwrap();
                assert!(line.len() < 512, "{} bytes with {more}", line.len());
                let read: CheckpointLine = serde_json::from_slice(&line).unwrap();
                for address in [[198, 18, 0, 0], [203, 0, 100, 0]]
                    .into_iter()
                    .flat_map(|it| (Ipv4Addr::from(it)..).take(1 << 16))
                {
                    assert_eq!(
                        read.has(address),
                        plan.shard_of_external(address) == Some(shard),
                        "{address}"
                    );
                }
            }
        }
    }

    #[test]
    fn format_sample() {
        keel_samples::check("block-log", |_| {
            let (mut line, (shard, event)) = (Vec::new(), crate::block_log::fixtures::event(1));
            write(&mut line, &crate::block_log::fixtures::plan(), "", shard, event).unwrap();
            [
                String::from_utf8(line).unwrap(),
                keel_samples::json::<EventLine>("EventLine"),
                keel_samples::json::<CheckpointLine>("CheckpointLine"),
            ]
            .concat()
        });
    }
}
