//! What one disk has, in the terms in which two are compared: hours, files, and a digest of each line.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use keel_state::ShardId;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::block_log::Files;
use crate::block_log::directory::{hour_of_folder, number_of_file};
use crate::block_log::files::oldest_hour;
use crate::block_log::hung::Progress;

/// A file is read, and sent, this much at a time.
pub(super) const PAGE: u64 = 1 << 20;

/// One file of the log. The hour is counted from 1970.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct FileId {
    pub(super) hour: u64,
    pub(super) shard: ShardId,
}

/// What one node's scrub asks of another node's disk.
#[derive(Serialize, Deserialize)]
pub enum Query {
    Listing,
    /// Of the page that begins at this byte.
    Digests(FileId, u64),
    /// Add these lines, and sync them. The sender has had them for at least so long.
    Append(FileId, #[serde(with = "serde_bytes")] Vec<u8>, Duration),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Reply {
    Listing(Listing),
    /// `stamp` is the hour's, after the page was read.
    Digests {
        digests: Vec<u64>,
        next: Option<u64>,
        stamp: u64,
    },
    Appended,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Listing {
    /// The node deletes earlier hours, once they have also been idle for `keep_days`.
    keeps_from: u64,
    keep_days: Option<u32>,
    pub hours: BTreeMap<u64, Hour>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Hour {
    pub lengths: BTreeMap<ShardId, u64>,
    /// Changes with any of the files.
    pub stamp: u64,
}

/// Whole lines, each with its line feed.
pub(super) struct Page {
    bytes: Vec<u8>,
    pub next: Option<u64>,
}

pub(super) fn digest(line: &[u8]) -> u64 {
    XxHash3_64::oneshot(line)
}

impl Query {
    pub(in crate::block_log) fn answer(self, files: &Files, keep_days: Option<u32>) -> Result<Reply> {
        Ok(match self {
            Self::Listing => Reply::Listing(Listing::with_unread(files, keep_days)?),
            Self::Digests(file, from) => {
                let page = Page::read(files, file, from, u64::MAX)?;
                let stamp = files.hung.guard(&files.folder(file.hour), |folder, _| Hour::read(folder))?.stamp;
                Reply::Digests { digests: page.lines().map(digest).collect(), next: page.next, stamp }
            }
            Self::Append(file, lines, age) => {
                files.restore(file.hour, file.shard, lines, age)?;
                Reply::Appended
            }
        })
    }
}

impl Listing {
    /// An hour that cannot be read is as good as lost, and is left out.
    pub fn read(files: &Files, keep_days: Option<u32>) -> Result<Self> {
        Self::with_unread(files, keep_days).map(Self::without_unread)
    }

    pub fn without_unread(mut self) -> Self {
        self.hours.retain(|_, it| !it.is_unread());
        self
    }

    /// For those who must know that they have not seen everything.
    pub fn with_unread(files: &Files, keep_days: Option<u32>) -> Result<Self> {
        let list = |all: &Path, progress: Progress| {
            let hours = fs::read_dir(all.parent().expect("it is in the node's folder"))?
                .flatten()
                .filter_map(|folder| {
                    progress.note();
                    Some((
                        hour_of_folder(folder.file_name().to_str()?)?,
                        Hour::read(&folder.path()).unwrap_or(Hour::UNREAD),
                    ))
                });
            Ok(hours.collect())
        };
        // Under a name of its own, so that a listing which hangs does not stop searches.
        let hours = match files.hung.guard(&files.root().join("*"), list) {
            Err(error) if error.kind() == ErrorKind::NotFound => BTreeMap::new(),
            hours => hours.with_context(|| format!("cannot read {}", files.root().display()))?,
        };
        Ok(Self { keeps_from: keep_days.map_or(0, oldest_hour), keep_days, hours })
    }

    /// Whether it is any use to send the node an hour. One that a slow calendar dated is younger than its name, which
    /// only `idle` shows.
    pub fn keeps(&self, hour: u64, idle: Option<Duration>) -> bool {
        let is_young = |(idle, days)| idle < Duration::from_secs(86_400) * days;
        self.keeps_from <= hour || idle.zip(self.keep_days).is_some_and(is_young)
    }

    pub fn has(&self, file: FileId) -> bool {
        self.hours.get(&file.hour).is_some_and(|it| it.lengths.contains_key(&file.shard))
    }

    pub fn bytes_of(&self, hour: u64) -> u64 {
        self.hours.get(&hour).map_or(0, |it| it.lengths.values().sum())
    }
}

impl Hour {
    /// One with no file has the stamp 0.
    const UNREAD: Self = Self { lengths: BTreeMap::new(), stamp: 1 };

    pub fn is_unread(&self) -> bool {
        self.lengths.is_empty() && self.stamp == Self::UNREAD.stamp
    }

    pub(super) fn read(folder: &Path) -> io::Result<Self> {
        let (mut lengths, mut stamp) = (BTreeMap::new(), 0);
        for file in fs::read_dir(folder)? {
            let file = file?;
            let Some(shard) = file.file_name().to_str().and_then(number_of_file) else { continue };
            let about = fs::metadata(file.path())?;
            let numbers = [shard.0.into(), about.len(), about.mtime() as u64, about.mtime_nsec() as u64];
            stamp ^= digest(numbers.map(u64::to_le_bytes).as_flattened());
            lengths.insert(shard, about.len());
        }
        Ok(Self { lengths, stamp })
    }
}

impl Page {
    /// Of the file's first `len` bytes. A last line without its line feed is still being written, or was cut short.
    pub fn read(files: &Files, file: FileId, from: u64, len: u64) -> Result<Self> {
        let read = move |path: &Path, progress: Progress| {
            let (mut file, mut bytes) = (File::open(path)?, Vec::new());
            file.seek(SeekFrom::Start(from))?;
            progress.of(file).take(PAGE.min(len.saturating_sub(from))).read_to_end(&mut bytes)?;
            Ok(bytes)
        };
        let path = files.path(file.hour, file.shard);
        let mut bytes =
            files.hung.guard(&path, read).with_context(|| format!("cannot read {}", path.display()))?;
        let is_last = bytes.len() < PAGE as usize;
        let whole = memchr::memrchr(b'\n', &bytes).map(|last| last + 1);
        bytes.truncate(whole.unwrap_or(0));
        // A page without a line feed is all damage, and is skipped.
        Ok(Self { bytes, next: (!is_last).then(|| from + whole.map_or(PAGE, |len| len as u64)) })
    }

    pub fn lines(&self) -> impl DoubleEndedIterator<Item = &[u8]> {
        self.bytes.split_inclusive(|&byte| byte == b'\n')
    }
}
