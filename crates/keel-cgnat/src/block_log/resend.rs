//! Sends the collector the events of a period again, from the nodes' disks. Over UDP nothing else makes good what it has missed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use keel_cluster::Registration;
use keel_functions::{BlockEvent, Happening, LogEntry, Serial};
use keel_node::admin::Credentials;
use keel_node::function::FunctionRequest;
use keel_state::ShardId;
use serde::{Deserialize, Serialize};

use super::delivery::Deliveries;
use super::directory::{ACCOUNT_FILES, STEPS, folder_name};
use super::flows::{Name, Page, Peer};
use super::format::{Connection, Format};
use super::inventory::{self, FileId, Query, Reply};
use super::ipfix::RECORDS_IN_MESSAGE;
use super::link::{Link, Watcher};
use super::requests::ask;
use super::sink::events_of;
use super::time::HOUR_MS;
use super::{Files, GATHER, NO_LOG, Report, Status, line};
use crate::process::calendar_ms;

/// Asks for the page of a file of blocks that begins at this byte. The answer is its lines, and where the next begins.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadLines(FileId, u64);

impl FunctionRequest for ReadLines {
    const TOPIC: u8 = 8;
    type Response = Result<(serde_bytes::ByteBuf, Option<u64>), String>;
}

impl ReadLines {
    pub fn answer(self, files: &Files) -> Result<(serde_bytes::ByteBuf, Option<u64>)> {
        let page = inventory::Page::read(files, self.0, self.1, u64::MAX)?;
        Ok((Vec::from_iter(page.lines()).concat().into(), page.next))
    }
}

/// One run of the command.
pub(crate) struct Resending<'a> {
    nodes: &'a [Registration],
    credentials: &'a Credentials,
    times: RangeInclusive<u64>,
    link: Link<(), Unproven>,
    format: Box<dyn Format>,
    /// After each event.
    pause: Duration,
    /// Why the disks of some nodes could not be read through, by name. Each event is on two.
    pub unread: BTreeMap<String, String>,
    /// What is known to be left out.
    pub omissions: BTreeSet<String>,
}

/// How many writes are not delivered yet.
struct Unproven(usize);

impl Watcher<()> for Unproven {
    fn handle_deliveries(&mut self, delivered: Vec<Vec<()>>) {
        self.0 -= delivered.len();
    }

    fn handle_delay(&mut self, _: anyhow::Error, _: &mut Deliveries<()>) {}
}

impl<'a> Resending<'a> {
    /// At most so many events are sent `per_second`.
    pub fn new(
        nodes: &'a [Registration],
        credentials: &'a Credentials,
        times: RangeInclusive<u64>,
        (transport, format): Connection,
        per_second: Option<u32>,
    ) -> Result<Self> {
        let (link, pause) =
            (Link::new(transport, Unproven(0)), per_second.map(|it| Duration::from_secs(1) / it));
        let (pause, unread, omissions) = (pause.unwrap_or_default(), BTreeMap::new(), BTreeSet::new());
        let mut resending = Self { nodes, credentials, times, link, format, pause, unread, omissions };
        let probe = resending.format.probe(calendar_ms());
        resending.send(vec![probe], 0).map(|()| resending)
    }

    /// Of blocks, or else of accounts: the files of the period, each with the nodes that have it.
    async fn files(&mut self, are_accounts: bool) -> BTreeMap<(u64, ShardId), Vec<&'a Registration>> {
        // A report of an account is filed by when it came, which may be any time after its own.
        let last_hour = if are_accounts { STEPS - 1 } else { self.times.end() / HOUR_MS };
        let (mut files, hours) = (BTreeMap::<_, Vec<_>>::new(), self.times.start() / HOUR_MS..=last_hour);
        for node in self.nodes {
            let listing = Query::Listing.ask(node, self.credentials).await;
            let Some(Reply::Listing(listing)) = self.take(node, listing) else { continue };
            for (&hour, listed) in listing.hours.range(hours.clone()) {
                if listed.is_unread() {
                    self.take::<()>(
                        node,
                        Err(anyhow!("{}: cannot read its hour {}", node.name, folder_name(hour))),
                    );
                }
                for &shard in listed.lengths.keys().filter(|it| ACCOUNT_FILES.contains(&it.0) == are_accounts)
                {
                    files.entry((hour, shard)).or_default().push(node);
                }
            }
        }
        files
    }

    /// What `read` makes of the lines that any of these nodes has in a file.
    async fn lines<T: Ord>(
        &mut self,
        file: FileId,
        nodes: &[&Registration],
        read: fn(ShardId, &[u8]) -> Option<T>,
    ) -> BTreeSet<T> {
        let (mut found, mut damaged) = (BTreeSet::new(), BTreeSet::new());
        for node in nodes {
            let mut from = Some(0);
            while let Some(byte) = from {
                let page = ask(node, self.credentials, &ReadLines(file, byte)).await;
                let page = page.and_then(|it| it.map_err(|why| anyhow!(why))).context(node.name.clone());
                let Some((lines, next)) = self.take(node, page) else { break };
                for line in lines.split(|&byte| byte == b'\n').filter(|it| !it.is_empty()) {
                    found.extend(read(file.shard, line));
                    damaged.extend((!line::is_sound(file.shard, line)).then_some(&node.name));
                }
                from = next;
            }
        }
        let unseen = damaged.iter().copied().chain(self.unread.keys());
        if let Some(node) = damaged.first().filter(|_| BTreeSet::from_iter(unseen).len() > 1) {
            let hour = folder_name(file.hour);
            self.omissions.insert(format!(
                "{node} has damaged lines in the hour {hour}, and their second copies may not have been read"
            ));
        }
        found
    }

    /// Sends each report of an account once. Returns how many there were.
    pub async fn accounts(&mut self) -> Result<usize> {
        let mut count = 0;
        for ((hour, shard), nodes) in self.files(true).await {
            let mut reports = Vec::from_iter(self.lines(FileId { hour, shard }, &nodes, Report::read).await);
            reports.retain(|it| it.event != Status::Reset || shard.0 == ACCOUNT_FILES.start);
            reports.retain(|it| self.times.contains(&(it.time.as_millisecond() as u64)));
            for reports in reports.chunks(RECORDS_IN_MESSAGE) {
                let messages = self.format.accounts(calendar_ms(), reports);
                count += if messages.is_empty() { 0 } else { reports.len() };
                self.send(messages, reports.len())?;
            }
        }
        Ok(count)
    }

    /// The same for the events of blocks, hour by hour.
    pub async fn blocks(&mut self) -> Result<usize> {
        let mut count = 0;
        for ((hour, shard), nodes) in self.files(false).await {
            let mut found = self.lines(FileId { hour, shard }, &nodes, line::event).await;
            found.retain(|(event, ..)| self.times.contains(&event.time_ms));
            let events = Vec::from_iter(found.into_iter().flat_map(|line| exported(shard, line)));
            for events in events.chunks(RECORDS_IN_MESSAGE) {
                let messages = self.format.events(calendar_ms(), events);
                self.send(messages, events.len())?;
            }
            count += events.len();
        }
        Ok(count)
    }

    /// The same for flows, segment by segment.
    pub async fn flows(&mut self) -> Result<usize> {
        let (mut segments, mut count) = (BTreeMap::<_, Vec<_>>::new(), 0);
        for node in self.nodes {
            let listed =
                async { Peer::connect(node, self.credentials).await?.list(self.times.clone()).await }.await;
            for (name, len) in self.take(node, listed).unwrap_or_default() {
                segments.entry(name).or_default().push((node, len));
            }
        }
        for (name, holders) in segments {
            let (mut offset, end) = (0, holders.iter().map(|&(_, len)| len).max().unwrap_or(0));
            while offset < end
                && let Some(Page { mut flows, len, .. }) = self.read(name, offset, &holders).await
            {
                flows.retain(|flow| self.times.contains(&flow.time_ms));
                let messages = self.format.flows(calendar_ms(), &flows);
                self.send(messages, flows.len())?;
                (offset, count) = (offset + len, count + flows.len());
            }
        }
        Ok(count)
    }

    /// From the first disk that has the page whole, or else what is left of it.
    async fn read(&mut self, name: Name, offset: u64, holders: &[(&Registration, u64)]) -> Option<Page> {
        let mut damaged = None;
        for &(node, _) in holders {
            let page =
                async { Peer::connect(node, self.credentials).await?.read((name, offset)).await }.await;
            match self.take(node, page).filter(|page| page.len > 0) {
                Some(page) if !page.is_damaged => return Some(page),
                page => damaged = page.or(damaged),
            }
        }
        self.omissions.insert(format!("no disk gave all of {name}"));
        damaged
    }

    /// Returns once all that was sent [counts as delivered](super::delivery).
    pub fn finish(&mut self) -> Result<()> {
        while self.link.watcher.0 > 0 {
            std::thread::sleep(GATHER);
            self.link.look(0).context(COLLECTOR_FAILED)?;
            if self.link.needs_probe() {
                self.link.send(vec![self.format.probe(calendar_ms())], None).context(COLLECTOR_FAILED)?;
            }
        }
        Ok(())
    }

    fn send(&mut self, messages: Vec<Vec<u8>>, events: usize) -> Result<()> {
        let pause = self.pause * events as u32 / messages.len().max(1) as u32;
        for message in messages.into_iter().filter(|it| !it.is_empty()) {
            self.link.watcher.0 += 1;
            if let Err(error) = self.link.send(vec![message], Some(&[])) {
                bail!("{COLLECTOR_FAILED}: {error:#}");
            }
            std::thread::sleep(pause);
        }
        Ok(())
    }

    fn take<T>(&mut self, node: &Registration, answer: Result<T>) -> Option<T> {
        let note = |why: String| (!why.contains(NO_LOG)).then(|| self.unread.insert(node.name.clone(), why));
        answer.map_err(|error| format!("{error:#}")).map_err(note).ok()
    }
}

/// What a collector is sent for one line of blocks, which may be of an earlier cluster with blocks of another size.
pub(super) fn exported(
    shard: ShardId,
    (event, last_port, serial): (BlockEvent, u16, Option<Serial>),
) -> Vec<BlockEvent> {
    match (event.ending_at(last_port), serial) {
        _ if event.happening == Happening::Held => Vec::new(),
        (event, Some(serial)) => events_of([&(shard, LogEntry::Event(event, serial))]),
        (event, None) => vec![event],
    }
}

const COLLECTOR_FAILED: &str = "the collector has failed, so run this again";
