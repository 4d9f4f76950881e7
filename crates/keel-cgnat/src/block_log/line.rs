//! The lines of the log's files: JSON, with a checksum at the end of each.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;

use anyhow::{Context, Result};
use jiff::Timestamp;
use keel_functions::{
    AddressRange, BlockEvent, Checkpoint, Era, Extent, Followers, Happening, LogEntry, Plan, Serial, Stretch,
    SubscriberName,
};
use keel_state::{ShardId, Since};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::chronicle::Cluster;
use super::needles::Needles;
use super::{Block, Excerpt, Search, Subject, timestamp};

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
            subscribers: event.run.map(|it| it.subscribers).filter(|&it| it > 0),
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
    /// And more, in one with long runs of 1:1 NAT.
    #[serde(default, skip_serializing_if = "Since::<17>::omits", deserialize_with = "Since::<17>::read")]
    followers: Vec<Followers>,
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
            let (addresses, stretch, followers) = plan.addresses_in_short(shard);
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
                followers,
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

/// Reads one shard's lines for any number of searches at once.
pub(super) struct Reader {
    shard: ShardId,
    searches: Vec<Search>,
    needles: Needles,
    excerpts: Vec<Excerpt>,
    /// What is the same for all of them.
    pub common: Excerpt,
}

impl Reader {
    pub fn new(shard: ShardId, searches: Vec<Search>) -> Self {
        let (needles, excerpts) = (Needles::of_searches(&searches), vec![Excerpt::default(); searches.len()]);
        Self { shard, searches, needles, excerpts, common: Excerpt::default() }
    }

    /// What each search has found.
    pub fn finish(mut self) -> Vec<Excerpt> {
        self.excerpts.iter_mut().for_each(|it| it.merge(self.common.clone()));
        self.excerpts
    }

    /// Takes a line of an hour's file, without its line feed. `None` if it is damaged.
    pub fn read(&mut self, line: &[u8]) -> Option<()> {
        let (before, end) = line.split_last_chunk()?;
        // A line of an earlier version ends with its `since`.
        let is_unnumbered = line.ends_with(b"Z\"}");
        if !is_unnumbered && *end != trailer(self.shard, before) {
            return None;
        }
        if line.starts_with(CHECKPOINT_START) {
            self.read_checkpoint(&serde_json::from_slice(line).ok()?);
            return Some(());
        }
        let serial = if is_unnumbered { None } else { Some(serial(before)?) };
        if line.starts_with(RUN_START) {
            let event = serde_json::from_slice::<EventLine>(line).ok()?.event();
            let run = event.run()?;
            for (search, excerpt) in self.searches.iter().zip(&mut self.excerpts) {
                excerpt
                    .events
                    .extend(search.parts_of(run).into_iter().map(|part| (event.for_part(part), serial)));
            }
        } else if let places @ [_, ..] = &self.needles.find(line)[..] {
            let line: EventLine = serde_json::from_slice(line).ok()?;
            for &at in places {
                if !matches!(self.searches[at], Search::Subscriber(_, sought) if !line.subscriber.contains(sought))
                {
                    self.excerpts[at].events.push((line.event(), serial));
                    self.excerpts[at].last_ports.insert((ms(line.since), line.first_port), line.last_port);
                }
            }
        }
        serial.into_iter().for_each(|serial| self.common.note(serial));
        Some(())
    }

    /// The same for the file of [steps](super::steps).
    pub fn read_step(&mut self, line: &[u8]) -> Option<()> {
        let line: CheckpointLine =
            serde_json::from_slice(line).ok().filter(|_| is_sound(self.shard, line))?;
        self.common.steps.push(line.checkpoint());
        for (&search, excerpt) in self.searches.iter().zip(&mut self.excerpts) {
            excerpt.stepped_with_block.extend(line.is_about(search).then_some(line.log));
        }
        Some(())
    }

    fn read_checkpoint(&mut self, line: &CheckpointLine) {
        let checkpoint = line.checkpoint();
        self.common.reached_ms = self.common.reached_ms.max(checkpoint.time_ms);
        for (_, excerpt) in self.searches.iter().zip(&mut self.excerpts).filter(|(it, _)| line.is_about(**it))
        {
            excerpt.clusters.extend((!line.cluster.is_empty()).then(|| (line.log, line.cluster.clone())));
            excerpt.shard_counts.extend((line.shards > 0).then_some((line.log, line.shards)));
            excerpt.checkpoints.push(checkpoint);
        }
    }
}

/// Reads one shard's lines, to learn which of some subjects belong there, and for a port in which block.
pub(super) struct BlockFinder {
    shard: ShardId,
    subjects: Arc<(Vec<Subject>, Needles)>,
    /// The last checkpoint. One with the same blocks has nothing to add.
    last: Option<CheckpointLine>,
    /// What to search for, after the place of its subject.
    pub found: BTreeSet<(usize, Search)>,
}

impl BlockFinder {
    pub fn new(shard: ShardId, subjects: Arc<(Vec<Subject>, Needles)>) -> Self {
        Self { shard, subjects, last: None, found: BTreeSet::new() }
    }

    /// No checkpoint lists subscribers.
    pub fn needs_every_line(&self) -> bool {
        self.subjects.0.iter().any(|it| matches!(it, Subject::Subscriber(_)))
    }

    /// Takes a line without its line feed. Returns its log, if it is a checkpoint.
    pub fn read(&mut self, line: &[u8]) -> Option<u64> {
        let (shard, (subjects, needles)) = (self.shard, &*self.subjects);
        if line.starts_with(CHECKPOINT_START) {
            let line: CheckpointLine = serde_json::from_slice(line).ok().filter(|_| is_sound(shard, line))?;
            if self.last.as_ref().is_none_or(|last| last.blocks() != line.blocks()) {
                let found = |(at, &subject)| Some((at, line.search_for(shard, subject)?));
                self.found.extend(subjects.iter().enumerate().filter_map(found));
            }
            return Some(self.last.insert(line).log);
        }
        let places =
            if line.starts_with(RUN_START) { (0..subjects.len()).collect() } else { needles.find(line) };
        if !places.is_empty() && is_sound(shard, line) {
            let line: EventLine = serde_json::from_slice(line).ok()?;
            self.found.extend(
                places.into_iter().filter_map(|at| Some((at, line.search_for(shard, subjects[at])?))),
            );
        }
        None
    }
}

impl EventLine {
    /// What to search for, if it tells of a `subject` whose needle it has, or is a run's.
    fn search_for(&self, shard: ShardId, subject: Subject) -> Option<Search> {
        let &Self { subscribers, subscriber, address, first_port, last_port, .. } = self;
        let has_part = |search: &Search| self.event().run().is_some_and(|it| !search.parts_of(it).is_empty());
        match subject {
            // A run does not say how large the blocks were.
            Subject::Port(_) if subscribers.is_some() => None,
            Subject::Address(sought) if subscribers.is_some() => {
                Some(Search::Address(shard, sought)).filter(has_part)
            }
            Subject::Subscriber(sought) if subscribers.is_some() => {
                Some(Search::Subscriber(shard, sought)).filter(has_part)
            }
            Subject::Port(external) => (first_port..=last_port)
                .contains(&external.port())
                .then_some(Search::Block(Block { shard, address, ports: [first_port, last_port] })),
            Subject::Address(_) => Some(Search::Address(shard, address)),
            Subject::Subscriber(sought) => {
                subscriber.contains(sought).then_some(Search::Subscriber(shard, sought))
            }
        }
    }
}

impl CheckpointLine {
    /// What to search for, if the shard had the `subject`.
    fn search_for(&self, shard: ShardId, subject: Subject) -> Option<Search> {
        match subject {
            Subject::Port(external) => self
                .ports_around(external)
                .map(|ports| Search::Block(Block { shard, address: *external.ip(), ports })),
            Subject::Address(address) => self.has(address).then_some(Search::Address(shard, address)),
            Subject::Subscriber(_) => None,
        }
    }

    /// False if the shard had no such block at that time.
    fn is_about(&self, search: Search) -> bool {
        match search {
            Search::Block(Block { address, ports, .. }) => {
                self.ports_around(SocketAddrV4::new(address, ports[0])) == Some(ports)
            }
            Search::Address(_, address) => self.has(address),
            Search::Subscriber(..) => true,
        }
    }

    /// All that says which blocks the shard had.
    fn blocks(&self) -> (&[AddressRange], Option<&Stretch>, &[Followers], u16, u32) {
        (&self.addresses, self.stretch.as_ref(), &self.followers, self.first_port, self.port_block)
    }

    fn has(&self, address: Ipv4Addr) -> bool {
        self.addresses.iter().any(|range| range.contains(address))
            || self.stretch.as_ref().is_some_and(|stretch| stretch.contains(address))
            || self.followers.iter().any(|followers| followers.contains(address))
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

    fn checkpoint(&self) -> Checkpoint {
        Checkpoint {
            time_ms: ms(self.checkpoint),
            last: Serial { log_ms: self.log, number: self.events },
            punctual_from_ms: ms(self.punctual_from),
            era: Era { from_ms: self.era_from.map_or(self.log, ms), after: self.era_after.unwrap_or(0) },
            skew_ms: self.skew_ms,
            peers_ahead_ms: self.peers_ahead_ms,
        }
    }
}

/// The checkpoint in a line that is without its line feed, whichever blocks the shard had then.
pub(super) fn checkpoint(shard: ShardId, line: &[u8]) -> Option<Checkpoint> {
    line.split_last_chunk().filter(|(before, end)| **end == trailer(shard, before))?;
    serde_json::from_slice::<CheckpointLine>(line).ok().map(|it| it.checkpoint())
}

/// The same, with the cluster that it names. Those of earlier versions name none.
pub(super) fn cluster(shard: ShardId, line: &[u8]) -> Option<(Cluster, Checkpoint)> {
    let line: CheckpointLine = serde_json::from_slice(line).ok().filter(|_| is_sound(shard, line))?;
    let (name, _) = line.cluster.rsplit_once('/')?;
    Some((
        Cluster { name: name.to_owned(), first_block: line.block_around(line.first_port)? },
        line.checkpoint(),
    ))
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
