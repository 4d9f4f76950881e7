//! Sends the collector the reports on this node's disk, from a cursor in each file.
//!
//! Both nodes that have a report send it, so neither needs to know what became of the other, and no failure of one holds it back.

use std::collections::{BTreeMap, VecDeque};
use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use keel_state::ShardId;
use serde::{Deserialize, Serialize};

use crate::block_log::delivery::Deliveries;
use crate::block_log::directory::ACCOUNT_FILES;
use crate::block_log::format::Connection;
use crate::block_log::inventory::{FileId, Page};
use crate::block_log::link::{Link, Watcher};
use crate::block_log::report::{Report, Status};
use crate::block_log::time::HOUR_MS;
use crate::block_log::troubles::COLLECTOR;
use crate::block_log::{Files, GATHER, Troubles};
use crate::process::calendar_ms;

const CURSOR: &str = "accounts-sent.json";
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A node that has no cursor begins so many hours back.
const FIRST_HOURS: u64 = 7 * 24;
/// A collector that hangs goes on acknowledging until its socket is full, and that holds fewer reports than this.
const UNREAD: usize = 150_000;
/// So much of a file is one write.
const PIECE: u64 = 64 << 10;

/// How far the files have been sent. An old one only makes for repeats, so it is never synced.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Cursor {
    /// Earlier ones are done.
    from_hour: u64,
    /// By hour and file.
    offsets: BTreeMap<u64, BTreeMap<u16, u64>>,
}

/// The end of a piece that was sent.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Mark {
    hour: u64,
    file: u16,
    offset: u64,
    reports: usize,
}

impl Cursor {
    /// Hours are sent in order. The last one may still grow, since clocks differ.
    fn advance(&mut self, Mark { hour, file, offset, .. }: Mark) {
        self.offsets.entry(hour).or_default().insert(file, offset);
        self.from_hour = self.from_hour.max(hour.saturating_sub(1));
        self.offsets.retain(|&hour, _| hour >= self.from_hour);
    }

    /// The files that have more, each with where that begins and ends.
    fn unsent(&self, files: &Files) -> Result<Vec<(FileId, [u64; 2])>> {
        let now = calendar_ms() / HOUR_MS;
        let ids = (self.from_hour.min(now)..=now)
            .flat_map(|hour| ACCOUNT_FILES.map(move |it| FileId { hour, shard: ShardId(it) }));
        let offset =
            |id: FileId| self.offsets.get(&id.hour).and_then(|it| it.get(&id.shard.0)).copied().unwrap_or(0);
        let known = Vec::from_iter(ids.map(|id| (id, files.path(id.hour, id.shard), offset(id))));
        let look = move |_: &Path, _| {
            let mut unsent = Vec::new();
            for (id, path, offset) in known {
                match fs::metadata(path) {
                    Err(error) if error.kind() == ErrorKind::NotFound => {}
                    about => unsent.push((id, [offset, about?.len()])),
                }
            }
            // A file that has shrunk is another, which the scrub is filling.
            unsent.iter_mut().filter(|(_, [from, len])| from > len).for_each(|(_, [from, _])| *from = 0);
            unsent.retain(|(_, [from, len])| from < len);
            Ok(unsent)
        };
        files.hung.guard(&files.root().join(CURSOR), look).context("this node's disk cannot be read")
    }
}

/// Follows what the collector must have read.
struct Progress<'a> {
    files: &'a Files,
    read: &'a mut Cursor,
    /// Acknowledged since then.
    delivered: VecDeque<Mark>,
    tell: &'a dyn Fn(Result<()>),
}

impl Watcher<Mark> for Progress<'_> {
    fn handle_deliveries(&mut self, delivered: Vec<Vec<Mark>>) {
        if delivered.is_empty() {
            return;
        }
        self.delivered.extend(delivered.into_iter().flatten());
        let mut behind: usize = self.delivered.iter().map(|it| it.reports).sum();
        while let Some(mark) = self.delivered.pop_front_if(|it| behind - it.reports >= UNREAD) {
            behind -= mark.reports;
            self.read.advance(mark);
        }
        save(self.files, self.read);
        (self.tell)(Ok(()));
    }

    fn handle_delay(&mut self, why: anyhow::Error, _: &mut Deliveries<Mark>) {
        (self.tell)(Err(why));
    }
}

/// Runs for good. It connects only once there is a report.
pub(in crate::block_log) fn export(
    files: &Files,
    connect: impl Fn() -> Result<Connection>,
    troubles: &Troubles,
) {
    let tell = |outcome| {
        troubles.note_of("the log of accounts", COLLECTOR, "its events wait on two disks", &outcome)
    };
    let stored = files.hung.guard(&files.root().join(CURSOR), |path, _| fs::read(path));
    let mut read = stored.ok().and_then(|bytes| serde_json::from_slice(&bytes).ok()).unwrap_or_else(|| {
        Cursor { from_hour: (calendar_ms() / HOUR_MS).saturating_sub(FIRST_HOURS), offsets: BTreeMap::new() }
    });
    loop {
        match read.unsent(files).map(|unsent| unsent.first().map(|(file, _)| file.hour)) {
            // A disk that fails has a warning of its own.
            Err(_) => {}
            Ok(None) => read.from_hour = read.from_hour.max((calendar_ms() / HOUR_MS).saturating_sub(1)),
            Ok(Some(hour)) => {
                read.from_hour = read.from_hour.max(hour.saturating_sub(1));
                save(files, &read);
                let progress = Progress { files, read: &mut read, delivered: VecDeque::new(), tell: &tell };
                tell(connect().and_then(|connection| send_all(connection, progress)));
            }
        }
        sleep(LOOK_EVERY);
    }
}

/// Returns when the connection has failed.
fn send_all((transport, mut format): Connection, progress: Progress<'_>) -> Result<()> {
    let (files, mut sent) = (progress.files, progress.read.clone());
    let mut link = Link::new(transport, progress);
    link.send(vec![format.probe(calendar_ms())], Some(&[]))?;
    loop {
        for (id, [mut offset, len]) in sent.unsent(files)? {
            while offset < len {
                let end = len.min(offset + PIECE);
                let page = Page::read(files, id, offset, end)?;
                let whole = page.lines().map(<[u8]>::len).sum::<usize>() as u64;
                // The last line may be half written. Anywhere else, a piece without a whole line is damage.
                if whole == 0 && end == len {
                    break;
                }
                offset = if whole == 0 { end } else { offset + whole };
                let reports = page.lines().filter_map(|line| Report::read(id.shard, line.trim_ascii_end()));
                let is_due = |it: &Report| it.event != Status::Reset || id.shard.0 == ACCOUNT_FILES.start;
                let reports = Vec::from_iter(reports.filter(is_due));
                let mark = Mark { hour: id.hour, file: id.shard.0, offset, reports: reports.len() };
                link.send(format.accounts(calendar_ms(), &reports), Some(&[mark]))?;
                sent.advance(mark);
            }
        }
        sleep(GATHER);
        link.look(0)?;
        if link.needs_probe() {
            link.send(vec![format.probe(calendar_ms())], None)?;
        }
    }
}

fn save(files: &Files, cursor: &Cursor) {
    let bytes = serde_json::to_vec(cursor).expect("its keys are numbers");
    let write = move |path: &Path, _| {
        let draft = path.with_extension("new");
        fs::write(&draft, bytes).and_then(|()| fs::rename(draft, path))
    };
    // A disk that fails has a warning of its own.
    let _ = files.hung.guard(&files.root().join(CURSOR), write);
}
