//! How far a collector has been sent one kind of event from this node's disk, and what is left.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use keel_functions::EventKind;
use serde::{Deserialize, Serialize};

use super::Files;
use super::chronicle::{Feed, Period, Periods};
use super::directory::ACCOUNT_FILES;
use super::files::replace;
use super::flows::FlowStore;
use super::inventory::{Hour, Listing};
use super::time::HOUR_MS;
use crate::process::calendar_ms;

/// An event that has waited for a disk is filed under its own hour. So the files of this many are looked at now and then.
const OPEN_HOURS: u64 = 24;

/// A file of one hour: its shard's number, or the lot in a segment's name.
pub(super) type File = u64;

/// How far the files have been sent. An old one only makes for repeats.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Cursor {
    /// Earlier ones are done.
    pub from_hour: u64,
    /// By hour and file.
    offsets: BTreeMap<u64, BTreeMap<File, u64>>,
}

/// The end of a piece that was sent.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Mark {
    pub hour: u64,
    pub file: File,
    pub offset: u64,
    pub events: usize,
    pub period: Period,
}

impl Cursor {
    pub fn advance(&mut self, Mark { hour, file, offset, .. }: Mark) {
        self.offsets.entry(hour).or_default().insert(file, offset);
        self.reach(hour);
    }

    /// Hours are sent in order, unless the calendar has been set back.
    pub fn reach(&mut self, hour: u64) {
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

/// The files of one kind of event, and that of one collector's cursor in them.
pub(super) struct Source {
    pub kind: EventKind,
    /// That of one of `log.more_collectors`.
    pub name: Option<String>,
    pub files: Files,
    pub flows: FlowStore,
}

impl Source {
    pub fn feed(&self) -> Feed {
        Feed { kind: self.kind, collector: self.name.clone() }
    }

    /// A collector with no cursor begins `first_hours` back, or [earlier](Self::first_owed_hour). One whose cursor is damaged is sent all
    /// that there is.
    pub fn cursor(&self, first_hours: u64) -> Result<Cursor> {
        let (path, offsets) = (self.cursor_path(), BTreeMap::new());
        let cursor = match self.files.hung.guard(&path, |path, _| fs::read(path)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                self.beginning_with(this_hour().saturating_sub(first_hours).min(self.first_owed_hour()))?
            }
            bytes => match serde_json::from_slice(
                &bytes.with_context(|| format!("cannot read {}", path.display()))?,
            ) {
                Ok(cursor) => return Ok(cursor),
                Err(_) => Cursor { from_hour: self.first_hour()?.min(this_hour()), offsets },
            },
        };
        self.save(&cursor);
        Ok(cursor)
    }

    /// It may be the disk that is new, and not the collector. Then it is about to be filled, also with what the others have yet to deliver.
    /// Only the open hours of that are sure to be sent, since the newest come first.
    fn first_owed_hour(&self) -> u64 {
        let (chronicle, feed) = (&self.files.chronicle, self.feed());
        while chronicle.is_asking() {
            std::thread::sleep(Duration::from_millis(100));
        }
        let Some(sent_ms) = chronicle.sent_by_others_ms(&feed) else { return u64::MAX };
        let open_from_ms = (this_hour() + 1).saturating_sub(OPEN_HOURS) * HOUR_MS;
        chronicle.note_gaps(&feed, &Periods::from_iter([[sent_ms, open_from_ms.saturating_sub(1)]]));
        chronicle.begin_sending(&feed, sent_ms);
        sent_ms / HOUR_MS
    }

    /// A segment of flows is filed under the hour in which it began, and may go on into the next.
    fn beginning_with(&self, from_hour: u64) -> Result<Cursor> {
        if self.kind != EventKind::Flows {
            return Ok(Cursor { from_hour, offsets: BTreeMap::new() });
        }
        let before = from_hour.saturating_sub(1);
        let ended = self.flows.ended_within(before)?;
        Ok(Cursor { from_hour: before, offsets: [(before, ended)].into() })
    }

    fn first_hour(&self) -> Result<u64> {
        Ok(match self.kind {
            EventKind::Flows => self
                .flows
                .check_loaded()
                .map(|()| self.flows.lengths(0..=this_hour()).first().map(|it| it.0))?,
            _ => Listing::with_unread(&self.files, None)?.hours.into_keys().next(),
        }
        .unwrap_or(u64::MAX))
    }

    pub fn save(&self, cursor: &Cursor) {
        let bytes = serde_json::to_vec(cursor).expect("its keys are numbers");
        // A disk that fails has a warning of its own.
        let _ = self.files.hung.guard(&self.cursor_path(), move |path, _| replace(path, &bytes));
    }

    /// The bytes that are still to be sent of each file, oldest first. An earlier cluster may have had other shards.
    pub fn unsent(&self, cursor: &Cursor, from_hour: u64) -> Result<Vec<(u64, File, Range<u64>)>> {
        let hours = from_hour.min(this_hour())..=this_hour();
        let lengths = match self.kind {
            EventKind::Flows => self.flows.check_loaded().map(|()| self.flows.lengths(hours))?,
            _ => hours.map(|hour| self.lengths(hour)).collect::<Result<Vec<_>>>()?.concat(),
        };
        let rest = |(hour, file, len)| (hour, file, cursor.offset_in(hour, file, len)..len);
        Ok(lengths.into_iter().map(rest).filter(|(.., bytes)| !bytes.is_empty()).collect())
    }

    fn lengths(&self, hour: u64) -> Result<Vec<(u64, File, u64)>> {
        let folder = self.files.folder(hour);
        let lengths = match self.files.hung.guard(&self.cursor_path(), move |_, _| Hour::read(&folder)) {
            Err(error) if error.kind() == ErrorKind::NotFound => BTreeMap::new(),
            listed => listed.context("this node's disk cannot be read")?.lengths,
        };
        let are_accounts = self.kind == EventKind::Accounts;
        let of_kind =
            lengths.into_iter().filter(|(shard, _)| ACCOUNT_FILES.contains(&shard.0) == are_accounts);
        Ok(of_kind.map(|(shard, len)| (hour, shard.0.into(), len)).collect())
    }

    fn cursor_path(&self) -> PathBuf {
        let to = self.name.as_ref().map(|name| format!("-to-{name}")).unwrap_or_default();
        self.files.root().join(format!("{}-sent{to}.json", <&str>::from(self.kind)))
    }
}

pub(super) fn this_hour() -> u64 {
    calendar_ms() / HOUR_MS
}

#[cfg(test)]
mod tests {
    use keel_functions::{BlockEvent, LogEntry};
    use keel_state::ShardId;

    use super::*;
    use crate::block_log::fixtures::{Scratch, event, plan};

    #[test]
    fn a_cursor_follows_a_calendar_that_is_set_back() {
        let mut cursor = Cursor { from_hour: 1002, offsets: BTreeMap::new() };
        cursor.advance(Mark { hour: 1000, file: 7, offset: 50, events: 1, period: [0; 2] });
        assert_eq!(cursor.offset_in(1000, 7, 80), 50);
        assert!(cursor.from_hour < 1000, "an event may wait in an earlier hour");
    }

    /// A disk with an event of two hours ago, in a shard that the plan does not have.
    fn source(folder: &Scratch) -> Source {
        let (files, (_, LogEntry::Event(event, serial))) =
            (Files::at(folder.path().to_owned(), plan()), event(1))
        else {
            unreachable!()
        };
        let event = BlockEvent { time_ms: calendar_ms() - 2 * HOUR_MS, ..event };
        files.append(&[(ShardId(plan().shards() + 5), LogEntry::Event(event, serial))]).unwrap();
        Source {
            kind: EventKind::Blocks,
            name: Some("siem".to_owned()),
            flows: FlowStore::new(&files, 1),
            files,
        }
    }

    fn files_to_send(source: &Source, first_hours: u64) -> usize {
        let cursor = source.cursor(first_hours).unwrap();
        source.unsent(&cursor, cursor.from_hour).unwrap().len()
    }

    #[test]
    fn the_shards_of_an_earlier_cluster_are_sent_too() {
        assert_eq!(files_to_send(&source(&Scratch::new()), 5), 1);
    }

    #[test]
    fn a_damaged_cursor_is_not_taken_for_that_of_a_new_collector() {
        let folder = Scratch::new();
        let source = source(&folder);
        assert_eq!(files_to_send(&source, 0), 0);
        fs::write(source.cursor_path(), "").unwrap();
        assert_eq!(files_to_send(&source, 0), 1);
    }
}
