//! Deletes old hours for `log.keep_days`.
//!
//! A calendar can be wrong by years, and so can the one that named an hour's folder. So a folder goes only if two
//! clocks agree that it is old: the calendar, and the time for which the node has run since it last wrote there. The
//! second is summed over the node's runs in the file `uptime`, and a folder's file `idle-since` has a reading of it.
//! If either file is lost or damaged, the wait begins again.
//!
//! A folder that was restored from another node has `idle-before`, the part of the wait that it spent there. Otherwise a
//! new disk would keep all its old hours for as long again, and need twice the room.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use jiff::Timestamp;
use keel_functions::EventKind;
use keel_state::Time;

use super::Files;
use super::chronicle::Chronicle;
use super::directory::ACCOUNT_FILES;
use super::hung::{Hung, Progress};
use super::inventory::Hour;
use super::time::{HOUR_MS, LOOK_BACK_MS};

pub(super) const UPTIME: &str = "uptime";
const IDLE_SINCE: &str = "idle-since";
const IDLE_BEFORE: &str = "idle-before";

/// The expiry of one node's files, through one run of the node.
pub(super) struct Expiry {
    root: PathBuf,
    hung: Hung,
    chronicle: Chronicle,
    began: Time,
    /// Of the runs before.
    earlier: Duration,
}

impl Expiry {
    pub fn new(files: &Files, now: Time) -> Self {
        let (root, hung) = (files.root(), files.hung.clone());
        let earlier =
            hung.guard(&root.join(UPTIME), |path, _| Ok(read(path))).ok().flatten().unwrap_or_default();
        Self { root: root.to_owned(), hung, chronicle: files.chronicle.clone(), began: now, earlier }
    }

    /// Keeps what a search of the last `days` could need. A folder that fails or hangs does not keep the others.
    pub fn delete_older_than(&self, days: u32, now: Time, calendar_ms: u64) -> Result<()> {
        let uptime = self.earlier + now.since(self.began);
        let keep_ms = u64::from(days) * 24 * HOUR_MS + LOOK_BACK_MS;
        let expire = |folder: PathBuf| {
            let Some(hour_ms) = hour_ms(&folder) else { return Ok(()) };
            let chronicle = self.chronicle.clone();
            self.hung.guard(&folder.join(IDLE_SINCE), move |mark, progress| {
                match read(mark).and_then(|since| uptime.checked_sub(since)) {
                    None => write(mark, uptime),
                    Some(idle) if idle + idle_before(&folder) < Duration::from_millis(keep_ms) => Ok(()),
                    Some(_) if hour_ms + HOUR_MS + keep_ms > calendar_ms => Ok(()),
                    Some(_) => {
                        note_deletion(&chronicle, &folder, hour_ms);
                        delete(&folder, &progress)
                    }
                }
            })
        };
        let failure = || format!("cannot delete old files in {}", self.root.display());
        let list =
            |root: &Path, _| Ok(Vec::from_iter(fs::read_dir(root)?.flatten().map(|folder| folder.path())));
        let folders = self.hung.guard(&self.root, list).with_context(failure)?;
        let outcomes: Vec<_> = folders.into_iter().map(expire).collect();
        // Last, since a full disk may have no room for it before.
        let noted = self.hung.guard(&self.root.join(UPTIME), move |path, _| write(path, uptime));
        outcomes.into_iter().collect::<io::Result<()>>().and(noted).with_context(failure)
    }
}

/// For how long nothing new has been written in an hour's folder, at least.
pub(super) fn idle_for(folder: &Path) -> Duration {
    let here = || read(&folder.with_file_name(UPTIME))?.checked_sub(read(&folder.join(IDLE_SINCE))?);
    here().unwrap_or_default() + idle_before(folder)
}

/// Call this before writing in an hour's folder, with the time for which another node has had the lines.
pub(super) fn note_write(folder: &Path, age: Duration) -> io::Result<()> {
    if age.is_zero() {
        return begin_again(folder);
    }
    // Several nodes may restore one hour at once.
    let lock = File::open(folder)?;
    lock.lock()?;
    if fs::read_dir(folder)?.next().is_none() || age < idle_for(folder) {
        begin_again(folder)?;
        write(&folder.join(IDLE_BEFORE), age)?;
    }
    Ok(())
}

fn idle_before(folder: &Path) -> Duration {
    read(&folder.join(IDLE_BEFORE)).unwrap_or_default()
}

fn begin_again(folder: &Path) -> io::Result<()> {
    [IDLE_BEFORE, IDLE_SINCE].iter().try_for_each(|mark| match fs::remove_file(folder.join(mark)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| File::open(folder)?.sync_all()),
    })
}

/// One that cannot be listed may have any kind of event.
fn note_deletion(chronicle: &Chronicle, folder: &Path, hour_ms: u64) {
    let listed = Hour::read(folder).ok();
    for (kind, are_accounts) in [(EventKind::Blocks, false), (EventKind::Accounts, true)] {
        let has_any =
            |hour: &Hour| hour.lengths.keys().any(|it| ACCOUNT_FILES.contains(&it.0) == are_accounts);
        if listed.as_ref().is_none_or(has_any) {
            chronicle.note_deletion(kind, [hour_ms, hour_ms + HOUR_MS - 1]);
        }
    }
}

/// File by file, so that a large hour on a slow disk is not taken to hang. Of a symbolic link, only the link goes.
fn delete(folder: &Path, progress: &Progress) -> io::Result<()> {
    if !folder.is_symlink() {
        for file in fs::read_dir(folder)?.flatten().filter(|it| it.file_name() != IDLE_SINCE) {
            _ = fs::remove_file(file.path());
            progress.note();
        }
    }
    fs::remove_dir_all(folder)
}

fn hour_ms(folder: &Path) -> Option<u64> {
    let hour: Timestamp = format!("{}:00Z", folder.file_name()?.to_str()?).parse().ok()?;
    hour.as_millisecond().try_into().ok()
}

/// A number that was cut short has no line feed.
pub(super) fn read(path: &Path) -> Option<Duration> {
    let seconds: u32 = fs::read_to_string(path).ok()?.strip_suffix('\n')?.parse().ok()?;
    Some(Duration::from_secs(seconds.into()))
}

/// In place and at one length, so that neither a crash nor a full disk loses the last reading.
pub(super) fn write(path: &Path, uptime: Duration) -> io::Result<()> {
    let mut file = File::options().create(true).write(true).truncate(false).open(path)?;
    let line = format!("{:010}\n", uptime.as_secs());
    file.write_all(line.as_bytes())?;
    file.set_len(line.len() as u64)
}
