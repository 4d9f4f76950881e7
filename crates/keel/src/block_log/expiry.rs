//! Deletes old hours for `log.keep_days`.
//!
//! A calendar can be wrong by years, and so can the one that named an hour's folder. So a folder goes only if two
//! clocks agree that it is old: the calendar, and the time for which the node has run since it last wrote there. The
//! second is summed over the node's runs in the file `uptime`, and a folder's file `idle-since` has a reading of it.
//! If either file is lost or damaged, the wait begins again.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use jiff::Timestamp;
use keel_state::Time;

use super::files::{HOUR_MS, LOOK_BACK_MS};

const UPTIME: &str = "uptime";
const IDLE_SINCE: &str = "idle-since";

/// The expiry of one node's files, through one run of the node.
pub(super) struct Expiry {
    root: PathBuf,
    began: Time,
    /// Of the runs before.
    earlier: Duration,
}

impl Expiry {
    pub fn new(root: &Path, now: Time) -> Self {
        Self { root: root.to_owned(), began: now, earlier: read(&root.join(UPTIME)).unwrap_or_default() }
    }

    /// Keeps what a search of the last `days` could need. A folder that fails does not keep the others.
    pub fn delete_older_than(&self, days: u32, now: Time, calendar_ms: u64) -> Result<()> {
        let uptime = self.earlier + now.since(self.began);
        let keep_ms = u64::from(days) * 24 * HOUR_MS + LOOK_BACK_MS;
        let expire = |folder: PathBuf| {
            let Some(hour_ms) = hour_ms(&folder) else { return Ok(()) };
            let mark = folder.join(IDLE_SINCE);
            match read(&mark).and_then(|since| uptime.checked_sub(since)) {
                None => write(&mark, uptime),
                Some(idle) if idle < Duration::from_millis(keep_ms) => Ok(()),
                Some(_) if hour_ms + HOUR_MS + keep_ms > calendar_ms => Ok(()),
                Some(_) => fs::remove_dir_all(folder),
            }
        };
        let failure = || format!("cannot delete old files in {}", self.root.display());
        let folders = fs::read_dir(&self.root).with_context(failure)?.flatten();
        let outcomes: Vec<_> = folders.map(|folder| expire(folder.path())).collect();
        // Last, since a full disk may have no room for it before.
        let noted = write(&self.root.join(UPTIME), uptime);
        outcomes.into_iter().collect::<io::Result<()>>().and(noted).with_context(failure)
    }
}

/// Call this before writing in an hour's folder.
pub(super) fn begin_again(folder: &Path) -> io::Result<()> {
    match fs::remove_file(folder.join(IDLE_SINCE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| File::open(folder)?.sync_all()),
    }
}

fn hour_ms(folder: &Path) -> Option<u64> {
    let hour: Timestamp = format!("{}:00Z", folder.file_name()?.to_str()?).parse().ok()?;
    hour.as_millisecond().try_into().ok()
}

/// A number that was cut short has no line feed.
fn read(path: &Path) -> Option<Duration> {
    let seconds: u32 = fs::read_to_string(path).ok()?.strip_suffix('\n')?.parse().ok()?;
    Some(Duration::from_secs(seconds.into()))
}

/// In place and at one length, so that neither a crash nor a full disk loses the last reading.
fn write(path: &Path, uptime: Duration) -> io::Result<()> {
    let mut file = File::options().create(true).write(true).truncate(false).open(path)?;
    let line = format!("{:010}\n", uptime.as_secs());
    file.write_all(line.as_bytes())?;
    file.set_len(line.len() as u64)
}
