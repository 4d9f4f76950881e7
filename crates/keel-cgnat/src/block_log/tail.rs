//! Sends a collector one kind of event from this node's own disk, from a cursor in each file.
//!
//! Both nodes that have an event send it, so neither needs to know what became of the other, and no failure of one holds it back. Each
//! collector has its own cursors and connections, so none waits for another. This is how `log.collector` gets accounts, and
//! `log.more_collectors` everything.

use std::collections::VecDeque;
use std::ops::Range;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use keel_functions::EventKind;
use keel_state::ShardId;

use super::cursor::{Cursor, File, Mark, Source, this_hour};
use super::delivery::Deliveries;
use super::directory::ACCOUNT_FILES;
use super::format::{Connection, Format};
use super::inventory::{FileId, Page};
use super::link::{Link, Watcher};
use super::replay::KEPT;
use super::report::{Report, Status};
use super::resend::exported;
use super::{GATHER, Troubles, line};
use crate::process::calendar_ms;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const LOOK_BACK_EVERY: Duration = Duration::from_secs(60);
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
}

impl Watcher<Mark> for Progress<'_> {
    fn handle_deliveries(&mut self, delivered: Vec<Vec<Mark>>) {
        if delivered.is_empty() {
            return;
        }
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
        loop {
            match self.source.unsent(&read, read.from_hour).map(|unsent| unsent.first().map(|it| it.0)) {
                // A disk that fails has a warning of its own.
                Err(_) => {}
                Ok(None) => read.reach(this_hour()),
                Ok(Some(hour)) => {
                    let before = read.from_hour;
                    read.reach(hour);
                    if read.from_hour != before {
                        self.source.save(&read);
                    }
                    let progress =
                        Progress { tail: self, read: &mut read, delivered: VecDeque::new(), events: 0 };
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
        loop {
            let mut from_hour = sent.from_hour.max(this_hour().saturating_sub(1));
            if look_back_at <= Instant::now() {
                (from_hour, look_back_at) = (sent.from_hour, Instant::now() + LOOK_BACK_EVERY);
            }
            let began = Instant::now();
            for (hour, file, Range { mut start, end }) in self.source.unsent(&sent, from_hour)? {
                while start < end
                    && let Some((messages, mark)) = self.piece(&mut *format, hour, file, start..end)?
                {
                    link.send(messages, Some(&[mark]))?;
                    sent.advance(mark);
                    start = mark.offset;
                    if began.elapsed() >= self.behind_after {
                        self.note_pace(true);
                    }
                }
            }
            self.note_pace(began.elapsed() >= self.behind_after);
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
        let (now_ms, mark) = (calendar_ms(), |offset, events| Mark { hour, file, offset, events });
        if self.source.kind == EventKind::Flows {
            let page = self.source.flows.page(hour, file, bytes.start)?;
            let mark = mark(bytes.start + page.len, page.flows.len());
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
            (format.accounts(now_ms, &reports), mark(offset, reports.len()))
        } else {
            let events = lines.filter_map(|it| Some(exported(shard, line::event(shard, it)?)));
            let events = Vec::from_iter(events.flatten());
            (format.events(now_ms, &events), mark(offset, events.len()))
        }))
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
        let name = self.source.name.as_ref().map(|name| format!(" `{name}`")).unwrap_or_default();
        let outcome = outcome.with_context(|| self.collector.clone());
        self.troubles.note_of(&log, &format!("the collector{name}{how}"), consequence, &outcome);
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::net::TcpListener;

    use keel_functions::{BlockEvent, LogEntry};

    use super::*;
    use crate::block_log::fixtures::{Scratch, event, ipfix_to, plan};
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
}
