//! This server's disk, as rule 16 wants it described.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::net::Ipv4Addr;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result};
use keel_roster::{Disk, Position};
use serde::{Deserialize, Serialize};

use super::super::wal::Log;
use super::rosters;

const FILE: &str = "emptied.json";
// These lie beside the log, and so are put aside with it.
const HEIR: &str = "member/heir";
const PROGRESS: &str = "member/progress.json";

/// What the guard knew of etcd when it last emptied the disk.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Emptied {
    pub etcd_id: u64,
    pub version: usize,
}

impl Emptied {
    pub fn read(data_dir: &Path) -> Self {
        fs::read(data_dir.join(FILE))
            .ok()
            .and_then(|json| serde_json::from_slice(&json).ok())
            .unwrap_or_default()
    }

    pub fn write(self, data_dir: &Path) -> Result<()> {
        let write = || {
            let mut file = File::create(data_dir.join(FILE))?;
            file.write_all(&serde_json::to_vec(&self)?)?;
            file.sync_all()
        };
        write().with_context(|| format!("cannot write to {}", data_dir.display()))
    }
}

/// The server to which an earlier release has left this disk's log, for a new etcd.
pub(super) fn heir(data_dir: &Path) -> Result<Option<Ipv4Addr>> {
    match fs::read_to_string(data_dir.join(HEIR)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        text => Ok(Some(text?.trim().parse()?)),
    }
}

/// Ties etcd's revisions, which nodes see, to its log, which is all that a guard can read.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Progress {
    pub index: u64,
    /// No lower than that which the entry at `index` left.
    pub revision: i64,
}

impl Progress {
    /// In place, and always as long, so that a loss of power leaves this or an earlier one. Either is true.
    pub fn write(self, data_dir: &Path) -> std::io::Result<()> {
        let file = File::options().write(true).create(true).truncate(false).open(data_dir.join(PROGRESS))?;
        file.write_all_at(format!("{:80}\n", serde_json::to_string(&self)?).as_bytes(), 0)
    }
}

/// No entry raises the revision by more than one.
pub(super) fn most_revision(data_dir: &Path, last: Position) -> Option<i64> {
    let Progress { index, revision } =
        serde_json::from_slice(&fs::read(data_dir.join(PROGRESS)).ok()?).ok()?;
    revision.checked_add_unsigned(last.index.saturating_sub(index))
}

/// `committed` is what its member says, if that runs.
pub(super) fn describe(data_dir: &Path, log: &Log, committed: u64) -> Result<Disk> {
    let emptied = Emptied::read(data_dir);
    let rosters = match (log.last.index > 0).then(|| rosters::read(data_dir, log, committed)).transpose() {
        // An operator's restore may list anything, such as localhost. The guard restores it again, for the founders.
        Err(_) if !log.last.has_had_a_leader() => None,
        rosters => rosters?,
    };
    Ok(Disk {
        member: log.member,
        position: log.last,
        rosters,
        emptied_at: if [0, emptied.etcd_id].contains(&log.etcd_id) { emptied.version } else { 0 },
    })
}
