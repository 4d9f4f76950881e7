//! An operator's word that etcd is to go on without some servers.
//!
//! `keel resume-etcd` leaves it in one server's data directory, and it counts only while that command runs. That server's reports
//! carry it to the other guards.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, TryLockError};
use std::io::Write;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use keel_roster::Position;
use serde::{Deserialize, Serialize};

const FILE: &str = "resume.json";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Word {
    pub etcd_id: u64,
    pub off: BTreeSet<Ipv4Addr>,
    /// Where the log ends on each disk that is vouched for. A guard with any other goes on waiting.
    pub disks: BTreeMap<Ipv4Addr, Position>,
    /// Where it [may be given](keel_roster::Vouchable::voters). Only the command needs that.
    #[serde(skip)]
    pub voters: BTreeSet<Ipv4Addr>,
}

/// The word stands until this is dropped, or its process ends.
pub(crate) struct Given {
    path: PathBuf,
    _locked: File,
}

impl Drop for Given {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.path);
    }
}

impl Word {
    pub fn give(&self, data_dir: &Path) -> Result<Given> {
        let path = data_dir.join(FILE);
        let write = || {
            let mut file = File::options().write(true).create(true).truncate(false).open(&path)?;
            file.lock()?;
            // The guard runs as another user, whatever the operator's umask is.
            file.set_permissions(std::os::unix::fs::PermissionsExt::from_mode(0o644))?;
            file.set_len(0)?;
            file.write_all(&serde_json::to_vec(self)?).map(|()| file)
        };
        let _locked =
            write().with_context(|| format!("cannot write {}; run this as root", path.display()))?;
        Ok(Given { path, _locked })
    }

    pub(super) fn standing(data_dir: &Path) -> Option<Self> {
        let file = File::open(data_dir.join(FILE)).ok()?;
        let is_held = matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
        is_held.then(|| serde_json::from_reader(file).ok())?
    }

    pub(super) fn covers(&self, server: Ipv4Addr, etcd_id: u64, position: Position) -> bool {
        self.etcd_id == etcd_id && self.disks.get(&server) == Some(&position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_word_ends_with_its_command_and_covers_only_the_disks_that_were_seen() {
        let (folder, server, seen) = (tempfile::tempdir().unwrap(), 1.into(), Position { term: 2, index: 9 });
        let word =
            Word { etcd_id: 7, off: [2.into()].into(), disks: [(server, seen)].into(), voters: [].into() };
        assert!(word.covers(server, 7, seen) && !word.covers(server, 8, seen));
        assert!(!word.covers(server, 7, Position { index: 8, ..seen }) && !word.covers(3.into(), 7, seen));

        let given = word.give(folder.path()).unwrap();
        assert_eq!(Word::standing(folder.path()), Some(word));
        // As a command that is killed, or a loss of power, leaves it.
        given._locked.unlock().unwrap();
        assert_eq!(Word::standing(folder.path()), None);
    }
}
