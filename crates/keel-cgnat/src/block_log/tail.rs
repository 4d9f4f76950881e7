//! Sends a collector one kind of event from this node's own disk, from a cursor in each file.
//!
//! Both nodes that have an event send it, so neither needs to know what became of the other, and no failure of one holds it back. Each
//! collector has its own cursors and connections, so none waits for another. This is how `log.collector` gets accounts, and
//! `log.more_collectors` everything.

use std::collections::{BTreeMap, VecDeque};
use std::fs;
use std::io::ErrorKind;
use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use keel_functions::EventKind;
use keel_state::ShardId;
use serde::{Deserialize, Serialize};

use super::collector::connect;
use super::delivery::Deliveries;
use super::directory::ACCOUNT_FILES;
use super::flows::FlowStore;
use super::format::{Connection, Format};
use super::inventory::{FileId, Page};
use super::link::{Link, Watcher};
use super::replay::KEPT;
use super::report::{Report, Status};
use super::resend::exported;
use super::time::HOUR_MS;
use super::{Files, GATHER, Troubles, line};
use crate::config::Config;
use crate::process::calendar_ms;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// An event that has waited for a disk is filed under its own hour. So the files of this many are looked at now and then.
const OPEN_HOURS: u64 = 24;
const LOOK_BACK_EVERY: Duration = Duration::from_secs(60);
/// A collector that hangs goes on acknowledging until its socket is full, and that holds fewer reports of accounts than this.
const UNREAD_REPORTS: usize = 150_000;
/// So much of a file is one write.
const PIECE: u64 = 64 << 10;

/// A file of one hour: its shard's number, or the lot in a segment's name.
type File = u64;

/// One kind of event, on its way to one collector.
pub(super) struct Tail {
    pub kind: EventKind,
    /// That of one of `log.more_collectors`.
    pub name: Option<String>,
    /// In this, the collector is `log.collector`.
    pub config: Config,
    pub domain: u32,
    /// With no cursor, it begins so many hours back.
    pub first_hours: u64,
    pub files: Files,
    pub flows: FlowStore,
    pub troubles: Troubles,
}

/// How far the files have been sent. An old one only makes for repeats, so it is never synced.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Cursor {
    /// Earlier ones are done.
    from_hour: u64,
    /// By hour and file.
    offsets: BTreeMap<u64, BTreeMap<File, u64>>,
}

/// The end of a piece that was sent.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Mark {
    hour: u64,
    file: File,
    offset: u64,
    events: usize,
}

impl Cursor {
    fn advance(&mut self, Mark { hour, file, offset, .. }: Mark) {
        self.offsets.entry(hour).or_default().insert(file, offset);
        self.reach(hour);
    }

    /// Hours are sent in order, unless the calendar has been set back.
    fn reach(&mut self, hour: u64) {
        let first_open = hour.saturating_sub(OPEN_HOURS);
        if !(first_open..=hour).contains(&self.from_hour) {
            self.from_hour = first_open;
        }
        self.offsets.retain(|&hour, _| hour >= self.from_hour);
    }

    /// Where the rest of a file of this length begins. One that has shrunk is another, which is being filled from a peer.
    fn offset_in(&self, hour: u64, file: File, len: u64) -> u64 {
        self.offsets.get(&hour).and_then(|it| it.get(&file)).copied().filter(|&it| it <= len).unwrap_or(0)
    }
}

/// Follows what the collector must have read.
struct Progress<'a> {
    tail: &'a Tail,
    read: &'a mut Cursor,
    /// Acknowledged since then, and the events in those.
    delivered: VecDeque<Mark>,
    events: usize,
}

impl Watcher<Mark> for Progress<'_> {
    fn handle_deliveries(&mut self, delivered: Vec<Vec<Mark>>) {
        if delivered.is_empty() {
            return;
        }
        self.events += delivered.iter().flatten().map(|it| it.events).sum::<usize>();
        self.delivered.extend(delivered.into_iter().flatten());
        let (unread, before) =
            (if self.tail.kind == EventKind::Accounts { UNREAD_REPORTS } else { KEPT }, self.events);
        while let Some(mark) = self.delivered.pop_front_if(|it| self.events - it.events >= unread) {
            self.events -= mark.events;
            self.read.advance(mark);
        }
        if self.events < before {
            self.tail.save(self.read);
        }
        self.tail.note(Ok(()));
    }

    fn handle_delay(&mut self, why: anyhow::Error, _: &mut Deliveries<Mark>) {
        self.tail.note(Err(why));
    }
}

impl Tail {
    /// Runs for good. It connects only once there is something to send.
    pub fn run(&self) {
        let stored = self.files.hung.guard(&self.cursor_path(), |path, _| fs::read(path));
        let mut read =
            stored.ok().and_then(|bytes| serde_json::from_slice(&bytes).ok()).unwrap_or_else(|| {
                let first = Cursor {
                    from_hour: this_hour().saturating_sub(self.first_hours),
                    offsets: BTreeMap::new(),
                };
                self.save(&first);
                first
            });
        loop {
            match self.unsent(&read, read.from_hour).map(|unsent| unsent.first().map(|it| it.0)) {
                // A disk that fails has a warning of its own.
                Err(_) => {}
                Ok(None) => read.reach(this_hour()),
                Ok(Some(hour)) => {
                    read.reach(hour);
                    self.save(&read);
                    let progress =
                        Progress { tail: self, read: &mut read, delivered: VecDeque::new(), events: 0 };
                    let connection = connect(self.collector(), &self.config, self.domain);
                    self.note(connection.and_then(|it| self.send_all(it, progress)));
                }
            }
            sleep(LOOK_EVERY);
        }
    }

    /// Returns when the connection has failed.
    fn send_all(&self, (transport, mut format): Connection, progress: Progress<'_>) -> Result<()> {
        let (mut sent, mut look_back_at) = (progress.read.clone(), Instant::now());
        let mut link = Link::new(transport, progress);
        link.send(vec![format.probe(calendar_ms())], Some(&[]))?;
        loop {
            let mut from_hour = sent.from_hour.max(this_hour().saturating_sub(1));
            if look_back_at <= Instant::now() {
                (from_hour, look_back_at) = (sent.from_hour, Instant::now() + LOOK_BACK_EVERY);
            }
            for (hour, file, Range { mut start, end }) in self.unsent(&sent, from_hour)? {
                while start < end
                    && let Some((messages, mark)) = self.piece(&mut *format, hour, file, start..end)?
                {
                    link.send(messages, Some(&[mark]))?;
                    sent.advance(mark);
                    start = mark.offset;
                }
            }
            sleep(GATHER);
            link.look(0)?;
            if link.needs_probe() {
                link.send(vec![format.probe(calendar_ms())], None)?;
            }
        }
    }

    /// The bytes that are still to be sent of each file, oldest first.
    fn unsent(&self, cursor: &Cursor, from_hour: u64) -> Result<Vec<(u64, File, Range<u64>)>> {
        let hours = from_hour.min(this_hour())..=this_hour();
        let lengths = match self.kind {
            EventKind::Blocks => self.lengths(hours, 0..self.config.plan.shards())?,
            EventKind::Accounts => self.lengths(hours, ACCOUNT_FILES)?,
            EventKind::Flows => self.flows.lengths(hours),
        };
        let rest = |(hour, file, len)| (hour, file, cursor.offset_in(hour, file, len)..len);
        Ok(lengths.into_iter().map(rest).filter(|(.., bytes)| !bytes.is_empty()).collect())
    }

    fn lengths(&self, hours: RangeInclusive<u64>, numbers: Range<u16>) -> Result<Vec<(u64, File, u64)>> {
        let mut lengths = Vec::new();
        for hour in hours {
            let paths = Vec::from_iter(numbers.clone().map(|it| (it, self.files.path(hour, ShardId(it)))));
            let folder = self.files.folder(hour);
            let look = move |_: &Path, _| {
                let mut found = Vec::new();
                for (number, path) in if folder.try_exists()? { paths } else { Vec::new() } {
                    match fs::metadata(path) {
                        Err(error) if error.kind() == ErrorKind::NotFound => {}
                        about => found.push((hour, number.into(), about?.len())),
                    }
                }
                Ok(found)
            };
            lengths.extend(
                self.files
                    .hung
                    .guard(&self.cursor_path(), look)
                    .context("this node's disk cannot be read")?,
            );
        }
        Ok(lengths)
    }

    /// The messages for the first of these `bytes`, or `None` if they are not whole yet.
    fn piece(
        &self,
        format: &mut dyn Format,
        hour: u64,
        file: File,
        bytes: Range<u64>,
    ) -> Result<Option<(Vec<Vec<u8>>, Mark)>> {
        let (now_ms, mark) = (calendar_ms(), |offset, events| Mark { hour, file, offset, events });
        if self.kind == EventKind::Flows {
            let page = self.flows.page(hour, file, bytes.start)?;
            let mark = mark(bytes.start + page.len, page.flows.len());
            return Ok((page.len > 0).then(|| (format.flows(now_ms, &page.flows), mark)));
        }
        let (shard, end) = (ShardId(file as u16), bytes.end.min(bytes.start + PIECE));
        let page = Page::read(&self.files, FileId { hour, shard }, bytes.start, end)?;
        let offset = match page.lines().map(<[u8]>::len).sum::<usize>() {
            // The last line may be half written. Anywhere else, a piece without a whole line is damage.
            0 if end == bytes.end => return Ok(None),
            0 => end,
            whole => bytes.start + whole as u64,
        };
        let lines = page.lines().map(<[u8]>::trim_ascii_end);
        Ok(Some(if self.kind == EventKind::Accounts {
            let is_due = |it: &Report| it.event != Status::Reset || shard.0 == ACCOUNT_FILES.start;
            let reports = Vec::from_iter(lines.filter_map(|it| Report::read(shard, it)).filter(is_due));
            (format.accounts(now_ms, &reports), mark(offset, reports.len()))
        } else {
            let events = lines.filter_map(|it| exported(&self.config.plan, shard, line::event(shard, it)?));
            let events = Vec::from_iter(events.flatten());
            (format.events(now_ms, &events), mark(offset, events.len()))
        }))
    }

    fn collector(&self) -> &str {
        self.config.log.collector.as_deref().expect("there is no tail without a collector")
    }

    fn note(&self, outcome: Result<()>) {
        let log = format!("the log of {}", <&str>::from(self.kind));
        let sink =
            self.name.as_ref().map_or("the collector".to_owned(), |name| format!("the collector `{name}`"));
        let outcome = outcome.with_context(|| self.collector().to_owned());
        self.troubles.note_of(&log, &sink, "its events wait on two disks", &outcome);
    }

    fn cursor_path(&self) -> PathBuf {
        let to = self.name.as_ref().map(|name| format!("-to-{name}")).unwrap_or_default();
        self.files.root().join(format!("{}-sent{to}.json", <&str>::from(self.kind)))
    }

    fn save(&self, cursor: &Cursor) {
        let bytes = serde_json::to_vec(cursor).expect("its keys are numbers");
        let write = move |path: &Path, _| {
            let draft = path.with_extension("new");
            fs::write(&draft, bytes).and_then(|()| fs::rename(draft, path))
        };
        // A disk that fails has a warning of its own.
        let _ = self.files.hung.guard(&self.cursor_path(), write);
    }
}

fn this_hour() -> u64 {
    calendar_ms() / HOUR_MS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_follows_a_calendar_that_is_set_back() {
        let mut cursor = Cursor { from_hour: 1002, offsets: BTreeMap::new() };
        cursor.advance(Mark { hour: 1000, file: 7, offset: 50, events: 1 });
        assert_eq!(cursor.offset_in(1000, 7, 80), 50);
        assert!(cursor.from_hour < 1000, "an event may wait in an earlier hour");
    }
}
