//! Sends a collector one kind of event from this node's own disk, from a cursor in each file.
//!
//! Both nodes that have an event send it, so neither needs to know what became of the other, and no failure of one holds it back. Each
//! collector has its own cursors and connections, so none waits for another. This is how `log.collector` gets accounts, and
//! `log.more_collectors` everything.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use keel_functions::EventKind;
use keel_state::ShardId;

use super::chronicle::{Period, span};
use super::cursor::{Cursor, File, Mark, Source, this_hour};
use super::delivery::Deliveries;
use super::directory::ACCOUNT_FILES;
use super::format::{Connection, Format};
use super::inventory::{FileId, Page};
use super::link::{Link, Watcher};
use super::recent::Recent;
use super::replay::KEPT;
use super::report::{Report, Status};
use super::resend::exported;
use super::{GATHER, HOUR_MS, Troubles, line};
use crate::process::calendar_ms;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const LOOK_BACK_EVERY: Duration = Duration::from_secs(60);
/// A new disk has been given the files that it is to send by then.
const FILLED_WITHIN: Duration = Duration::from_secs(3600);
/// A collector that hangs goes on acknowledging until its socket is full, and that holds fewer reports of accounts than this.
const UNREAD_REPORTS: usize = 150_000;
/// So much of a file is one write.
const PIECE: u64 = 64 << 10;

/// One kind of event, on its way to one collector.
pub(super) struct Tail {
    pub source: Source,
    /// Its address.
    pub collector: String,
    /// It is behind while it takes so long to get what the disk had when it was last up to date.
    pub behind_after: Duration,
    /// With no cursor, it begins so many hours back.
    pub first_hours: u64,
    pub troubles: Troubles,
}

/// Follows what the collector must have read.
struct Progress<'a> {
    tail: &'a Tail,
    read: &'a mut Cursor,
    /// Acknowledged since then, and the events in those.
    delivered: VecDeque<Mark>,
    events: usize,
    recent: Recent,
    /// How many pieces have been sent, and how many of those delivered.
    pieces: [u64; 2],
    /// For each look at the files: how many pieces had been sent at its end, and when it began.
    looks: VecDeque<(u64, u64)>,
}

impl<'a> Progress<'a> {
    fn new(tail: &'a Tail, read: &'a mut Cursor) -> Self {
        let (delivered, events, recent, pieces, looks) = Default::default();
        Self { tail, read, delivered, events, recent, pieces, looks }
    }
}

/// The connection has ended.
impl Drop for Progress<'_> {
    fn drop(&mut self) {
        let Source { files, .. } = &self.tail.source;
        files
            .chronicle
            .note_gaps(&self.tail.source.feed(), &self.recent.take_before(Instant::now(), self.events));
    }
}

impl Watcher<Mark> for Progress<'_> {
    fn handle_deliveries(&mut self, delivered: Vec<Vec<Mark>>) {
        self.pieces[1] += delivered.iter().flatten().count() as u64;
        while let Some((_, began_ms)) = self.looks.pop_front_if(|&mut (pieces, _)| pieces <= self.pieces[1]) {
            self.tail.note_sent(began_ms);
        }
        if delivered.is_empty() {
            return;
        }
        delivered.iter().flatten().for_each(|it| self.recent.note(Instant::now(), it.events, it.period));
        self.events += delivered.iter().flatten().map(|it| it.events).sum::<usize>();
        self.delivered.extend(delivered.into_iter().flatten());
        let (unread, before) =
            (if self.tail.source.kind == EventKind::Accounts { UNREAD_REPORTS } else { KEPT }, self.events);
        while let Some(mark) = self.delivered.pop_front_if(|it| self.events - it.events >= unread) {
            self.events -= mark.events;
            self.read.advance(mark);
        }
        if self.events < before {
            self.tail.source.save(self.read);
        }
        self.tail.note(Ok(()));
    }

    fn handle_delay(&mut self, why: anyhow::Error, _: &mut Deliveries<Mark>) {
        self.tail.note(Err(why));
    }
}

impl Tail {
    /// Runs for good. It connects only once there is something to send.
    pub fn run(&self, connect: impl Fn() -> Result<Connection>) {
        let mut read = loop {
            match self.source.cursor(self.first_hours) {
                Ok(cursor) => break cursor,
                Err(error) => self.note(Err(error)),
            }
            sleep(LOOK_EVERY);
        };
        self.note(Ok(()));
        self.source.files.chronicle.begin_sending(&self.source.feed(), this_hour() * HOUR_MS);
        let began = Instant::now();
        loop {
            let looked_ms = calendar_ms();
            match self.source.unsent(&read, read.from_hour).map(|unsent| unsent.first().map(|it| it.0)) {
                // A disk that fails has a warning of its own.
                Err(_) => {}
                Ok(None) => {
                    read.reach(this_hour());
                    if began.elapsed() >= FILLED_WITHIN {
                        self.note_sent(looked_ms);
                    }
                }
                Ok(Some(hour)) => {
                    let before = read.from_hour;
                    read.reach(hour);
                    if read.from_hour != before {
                        self.source.save(&read);
                    }
                    let progress = Progress::new(self, &mut read);
                    self.note(connect().and_then(|it| self.send_all(it, progress)));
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
        let mut unreadable = BTreeMap::new();
        loop {
            let mut from_hour = sent.from_hour.max(this_hour().saturating_sub(1));
            if look_back_at <= Instant::now() {
                (from_hour, look_back_at) = (sent.from_hour, Instant::now() + LOOK_BACK_EVERY);
            }
            let (began, began_ms) = (Instant::now(), calendar_ms());
            // What cannot be read holds up nothing else, and is no reason to begin again.
            unreadable.retain(|hour, _| (sent.from_hour..from_hour).contains(hour));
            let unsent =
                self.source.unsent(&sent, from_hour).map_err(|error| unreadable.insert(from_hour, error));
            for (hour, file, Range { mut start, end }) in unsent.unwrap_or_default() {
                while start < end
                    && let Ok(Some((messages, mark))) = self
                        .piece(&mut *format, hour, file, start..end)
                        .map_err(|error| unreadable.insert(hour, error))
                {
                    link.watcher.pieces[0] += 1;
                    link.send(messages, Some(&[mark]))?;
                    sent.advance(mark);
                    start = mark.offset;
                    if began.elapsed() >= self.behind_after {
                        self.note_pace(true);
                    }
                }
            }
            self.note_pace(began.elapsed() >= self.behind_after);
            let outcome = unreadable.values().next().map_or(Ok(()), |error| Err(anyhow!("{error:#}")));
            if outcome.is_ok() {
                link.watcher.looks.push_back((link.watcher.pieces[0], began_ms));
            }
            self.note_with(
                " with all its files",
                "they are tried again, and another node sends them too",
                outcome,
            );
            sleep(GATHER);
            link.look(0)?;
            if link.needs_probe() {
                link.send(vec![format.probe(calendar_ms())], None)?;
            }
        }
    }

    /// The messages for the first of these `bytes`, or `None` if they are not whole yet.
    fn piece(
        &self,
        format: &mut dyn Format,
        hour: u64,
        file: File,
        bytes: Range<u64>,
    ) -> Result<Option<(Vec<Vec<u8>>, Mark)>> {
        let now_ms = calendar_ms();
        let mark = |offset, events, period: Period| Mark { hour, file, offset, events, period };
        if self.source.kind == EventKind::Flows {
            let page = self.source.flows.page(hour, file, bytes.start)?;
            let mark =
                mark(bytes.start + page.len, page.flows.len(), span(page.flows.iter().map(|it| it.time_ms)));
            return Ok((page.len > 0).then(|| (format.flows(now_ms, &page.flows), mark)));
        }
        let (shard, end) = (ShardId(file as u16), bytes.end.min(bytes.start + PIECE));
        let page = Page::read(&self.source.files, FileId { hour, shard }, bytes.start, end)?;
        let offset = match page.lines().map(<[u8]>::len).sum::<usize>() {
            // The last line may be half written. Anywhere else, a piece without a whole line is damage.
            0 if end == bytes.end => return Ok(None),
            0 => end,
            whole => bytes.start + whole as u64,
        };
        let lines = page.lines().map(<[u8]>::trim_ascii_end);
        Ok(Some(if self.source.kind == EventKind::Accounts {
            let is_due = |it: &Report| it.event != Status::Reset || shard.0 == ACCOUNT_FILES.start;
            let reports = Vec::from_iter(lines.filter_map(|it| Report::read(shard, it)).filter(is_due));
            let period = span(reports.iter().map(|it| it.time.as_millisecond() as u64));
            (format.accounts(now_ms, &reports), mark(offset, reports.len(), period))
        } else {
            let events = lines.filter_map(|it| Some(exported(shard, line::event(shard, it)?)));
            let events = Vec::from_iter(events.flatten());
            (
                format.events(now_ms, &events),
                mark(offset, events.len(), span(events.iter().map(|it| it.time_ms))),
            )
        }))
    }

    fn note_sent(&self, time_ms: u64) {
        self.source.files.chronicle.note_sent(&self.source.feed(), time_ms);
    }

    fn note(&self, outcome: Result<()>) {
        self.note_with("", "its events wait on two disks", outcome);
    }

    /// Apart from the other warning, which each delivery ends.
    fn note_pace(&self, is_behind: bool) {
        let outcome = if is_behind { Err(anyhow!("it is behind")) } else { Ok(()) };
        self.note_with(" in time", "it misses what the disks delete before it has caught up", outcome);
    }

    fn note_with(&self, how: &str, consequence: &str, outcome: Result<()>) {
        let log = format!("the log of {}", <&str>::from(self.source.kind));
        let collector = self.source.feed().words_for_collector();
        let outcome = outcome.with_context(|| self.collector.clone());
        self.troubles.note_of(&log, &format!("{collector}{how}"), consequence, &outcome);
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::net::TcpListener;

    use keel_functions::{BlockEvent, LogEntry};

    use super::*;
    use crate::block_log::fixtures::{Scratch, event, expect_bytes, ipfix_message, ipfix_to, plan};
    use crate::block_log::{Files, FlowStore};

    #[test]
    fn a_collector_is_warned_of_for_as_long_as_it_is_behind() {
        let (folder, troubles, (shard, entry)) = (Scratch::new(), Troubles::default(), event(1));
        let (files, LogEntry::Event(block, serial)) = (Files::at(folder.path().to_owned(), plan()), entry)
        else {
            unreachable!()
        };
        files
            .append(&vec![
                (shard, LogEntry::Event(BlockEvent { time_ms: calendar_ms(), ..block }, serial));
                50_000
            ])
            .unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        socket2::SockRef::from(&listener).set_recv_buffer_size(4096).unwrap();
        let collector = listener.local_addr().unwrap().to_string();
        let source = Source { kind: EventKind::Blocks, name: None, flows: FlowStore::new(&files, 1), files };
        let tail =
            Tail { source, collector, behind_after: LOOK_EVERY, first_hours: 1, troubles: troubles.clone() };
        std::thread::spawn(move || tail.run(|| ipfix_to(&tail.collector)));

        let (mut stream, is_behind) =
            (listener.accept().unwrap().0, || troubles.list().concat().contains("it is behind"));
        stream.set_read_timeout(Some(LOOK_EVERY)).unwrap();
        let mut read_slowly = |_| {
            sleep(Duration::from_millis(20));
            _ = stream.read(&mut [0; 4096]);
            is_behind()
        };
        assert!((0..300).any(&mut read_slowly), "it is never warned of");
        assert!((0..20).all(&mut read_slowly), "a delivery ends the warning");
        assert!((0..3000).any(|turn| !read_slowly(turn)), "the warning never ends");
        // The thread goes on calling this port, so no other test may get it.
        std::mem::forget(listener);
    }

    #[test]
    fn a_file_that_cannot_be_read_is_warned_of_and_holds_up_no_other() {
        let (folder, troubles, (shard, LogEntry::Event(block, serial))) =
            (Scratch::new(), Troubles::default(), event(1))
        else {
            unreachable!()
        };
        let (files, block) =
            (Files::at(folder.path().to_owned(), plan()), BlockEvent { time_ms: calendar_ms(), ..block });
        files.append(&[(shard, LogEntry::Event(block, serial))]).unwrap();
        std::fs::create_dir_all(files.path(block.time_ms / HOUR_MS - 1, shard).join("no file")).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let collector = listener.local_addr().unwrap().to_string();
        let source = Source { kind: EventKind::Blocks, name: None, flows: FlowStore::new(&files, 1), files };
        let tail = Tail {
            source,
            collector,
            behind_after: LOOK_BACK_EVERY,
            first_hours: 2,
            troubles: troubles.clone(),
        };
        std::thread::spawn(move || tail.run(|| ipfix_to(&tail.collector)));
        let stream = listener.accept().unwrap().0;
        expect_bytes(&stream, &ipfix_message((shard, LogEntry::Event(block, serial)))[16..]);
        let is_warned_of = |_| {
            sleep(GATHER);
            troubles.list().concat().contains("with all its files")
        };
        assert!((0..400).any(is_warned_of));
        std::mem::forget(listener);
    }
}
