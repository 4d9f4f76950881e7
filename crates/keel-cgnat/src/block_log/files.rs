//! One node's part of the log, as JSON lines in `DIRECTORY/NODE/HOUR/shard-N.jsonl`.
//!
//! An event is filed by its own time, however late it comes, and a block that is held comes up every hour. So a search
//! reads a few files of one shard, however long the log is.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::ops::Deref;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use keel_functions::{BlockEvent, Checkpoint, LogEntry, Plan};
use keel_node::admin::Credentials;
use keel_node::config::machine::try_to_write_in;
use keel_state::{ShardId, Time};
use nix::errno::Errno;
use twox_hash::XxHash3_64;

use super::chronicle::Chronicle;
use super::directory::{Directory, STEPS};
use super::expiry::{self, Expiry};
use super::hung::{Hung, Progress};
use super::time::{HOUR_MS, LOOK_BACK_MS};
use super::{Entry, line, steps};
use crate::config::Config;
use crate::process::calendar_ms;

/// So many files are written side by side. Each waits for a sync of its own.
pub(super) const FILES_AT_ONCE: usize = 16;

/// The files of one node.
#[derive(Clone)]
pub struct Files {
    directory: Directory,
    pub(super) plan: Arc<Plan>,
    pub(super) cluster: Arc<str>,
    pub(crate) chronicle: Chronicle,
}

impl Deref for Files {
    type Target = Directory;

    fn deref(&self) -> &Directory {
        &self.directory
    }
}

impl Files {
    /// Those of the node that `config` describes, if it keeps a log.
    pub fn of(config: &Config) -> Option<Self> {
        let files = Self::at(config.log.directory.as_ref()?.join(&config.node.name), config.plan.clone());
        Some(files.in_cluster(&config.credentials()))
    }

    /// Those in one node's folder, or in a copy of it.
    pub fn at(root: PathBuf, plan: Arc<Plan>) -> Self {
        let chronicle = Chronicle::new(&node_of(&root), "", plan.first_block());
        Self { directory: Directory::new(root), plan, cluster: Arc::default(), chronicle }
    }

    /// The same, with checkpoints that name their cluster. Clusters differ in name or key, so that is `NAME/DIGEST`.
    pub(super) fn in_cluster(self, Credentials { cluster, keys, .. }: &Credentials) -> Self {
        let digest = XxHash3_64::oneshot(keys.fingerprints()[0].as_bytes()) as u32;
        let chronicle = Chronicle::new(&node_of(&self.root), cluster, self.plan.first_block());
        Self { cluster: format!("{cluster}/{digest:08x}").into(), chronicle, ..self }
    }

    /// The same, with the addresses that the pool has gained since.
    pub fn with_plan(&self, plan: Arc<Plan>) -> Self {
        Self { plan, ..self.clone() }
    }

    /// Makes the folder.
    pub fn prepare(&self) -> Result<()> {
        let make = |root: &Path, progress: Progress| {
            make_folder(root)
                .and_then(|()| sync_folders(root, |folder| folder.sync_all().inspect(|()| progress.note())))
        };
        self.hung
            .guard(&self.root, make)
            .with_context(|| format!("cannot make {}; check `log.directory`", self.root.display()))
    }

    /// Fails if `folder` is the wrong place for a node's files. A disk that has failed is no fault of the configuration: the node
    /// runs without it, and `keel status` warns.
    pub fn check_folder(folder: &Path) -> io::Result<()> {
        let tried = Hung::default().guard(folder, |folder, _| Ok((try_to_write_in(folder), folder.is_dir())));
        match tried {
            Ok((Err(error), exists)) if !is_disk_failure(&error, exists) => Err(error),
            _ => Ok(()),
        }
    }

    /// Returns once the events are on the disk.
    pub fn append(&self, entries: &[Entry]) -> Result<()> {
        let mut by_file = BTreeMap::<_, Vec<u8>>::new();
        for &(shard, entry) in entries {
            let mut line = Vec::new();
            line::write(&mut line, &self.plan, &self.cluster, shard, entry)?;
            if let LogEntry::Checkpoint(checkpoint) = entry {
                self.note_step(shard, checkpoint, &line)?;
            }
            by_file.entry(file_of(&(shard, entry))).or_default().extend(line);
        }
        self.append_each(by_file)
    }

    /// The same for whole lines, by hour and shard.
    pub(super) fn append_each(&self, by_file: BTreeMap<(u64, ShardId), Vec<u8>>) -> Result<()> {
        let mut files = by_file.into_iter();
        while files.len() > 0 {
            thread::scope(|scope| {
                let write = |((hour, shard), lines)| {
                    thread::Builder::new()
                        .spawn_scoped(scope, move || self.append_lines(hour, shard, lines, Duration::ZERO))
                };
                let threads = Vec::from_iter(files.by_ref().take(FILES_AT_ONCE).map(write));
                threads.into_iter().try_for_each(|thread| thread?.join().expect("a panic ends the process"))
            })?;
        }
        Ok(())
    }

    /// The same, for lines of another node's file, which has had them for `age`.
    pub(super) fn restore(&self, hour: u64, shard: ShardId, lines: Vec<u8>, age: Duration) -> Result<()> {
        for line in lines.split_inclusive(|&byte| byte == b'\n').filter(|_| hour != STEPS) {
            if let Some(checkpoint) = line::checkpoint(shard, line.trim_ascii_end()) {
                self.note_step(shard, checkpoint, line)?;
            }
        }
        self.append_lines(hour, shard, lines, age)
    }

    /// No line of the hour is younger than this.
    pub(super) fn idle_for(&self, hour: u64) -> Duration {
        self.hung.guard(&self.folder(hour), |folder, _| Ok(expiry::idle_for(folder))).unwrap_or_default()
    }

    /// This comes first, so that no disk has a checkpoint of an era without knowing of the era.
    fn note_step(&self, shard: ShardId, checkpoint: Checkpoint, line: &[u8]) -> Result<()> {
        if !steps::has_stepped(&checkpoint) {
            return Ok(());
        }
        let (path, line) = (self.steps_path(shard), line.to_vec());
        let note = move |path: &Path, progress| match steps::is_known(path, shard, &checkpoint)? {
            true => Ok(()),
            false => append(path, &line, Duration::ZERO, &progress),
        };
        self.hung.guard(&path, note).with_context(|| format!("cannot write {}", path.display()))
    }

    fn append_lines(&self, hour: u64, shard: ShardId, lines: Vec<u8>, age: Duration) -> Result<()> {
        let path = self.path(hour, shard);
        let written = self.hung.guard(&path, move |path, progress| append(path, &lines, age, &progress));
        written.with_context(|| format!("cannot write {}", path.display()))
    }

    /// For a run of the node that begins `now`.
    pub(super) fn expiry(&self, now: Time) -> Expiry {
        Expiry::new(self, now)
    }
}

/// A file system turns read-only after an error. One on which the node has no folder may never have been anything else.
fn is_disk_failure(error: &io::Error, has_folder: bool) -> bool {
    match error.raw_os_error().map(Errno::from_raw) {
        Some(Errno::EROFS) => has_folder,
        Some(Errno::EIO | Errno::EUCLEAN | Errno::EBADMSG | Errno::EDQUOT) => true,
        Some(Errno::ENODEV | Errno::ENXIO | Errno::ENOTCONN | Errno::ESTALE) => true,
        _ => false,
    }
}

/// A folder is named after its node.
fn node_of(root: &Path) -> String {
    root.file_name().unwrap_or_default().to_string_lossy().into_owned()
}

/// It is synced before it replaces the last, which a power loss could otherwise leave empty.
pub(super) fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(bytes).and_then(|()| file.sync_data()).and_then(|()| fs::rename(draft, path))?;
    File::open(path.with_file_name(""))?.sync_all()
}

/// The hour and the shard that an entry is filed under.
pub(super) fn file_of(entry: &Entry) -> (u64, ShardId) {
    (time_of(entry) / HOUR_MS, entry.0)
}

pub(super) fn time_of(&(_, entry): &Entry) -> u64 {
    let (LogEntry::Event(BlockEvent { time_ms, .. }, _) | LogEntry::Checkpoint(Checkpoint { time_ms, .. })) =
        entry;
    time_ms
}

/// The first hour that a search of the last `days` could need, by this node's calendar.
pub(super) fn oldest_hour(days: u32) -> u64 {
    calendar_ms().saturating_sub(u64::from(days) * 24 * HOUR_MS + LOOK_BACK_MS) / HOUR_MS
}

/// Who was where is personal data, so others may not look.
pub(super) fn make_folder(path: &Path) -> io::Result<()> {
    fs::DirBuilder::new().recursive(true).mode(0o750).create(path)
}

/// Makes sure that a crash leaves `folder` where it is, with all its entries. Any folder above it may be new too, and
/// whoever made that one may not have lived to sync it.
pub(super) fn sync_folders(folder: &Path, mut sync: impl FnMut(&File) -> io::Result<()>) -> io::Result<()> {
    let folder = folder.canonicalize()?;
    let device = folder.metadata()?.dev();
    for path in folder.ancestors() {
        match File::open(path) {
            Ok(open) if open.metadata()?.dev() == device => sync(&open)?,
            Err(error) if path == folder || error.kind() != ErrorKind::PermissionDenied => return Err(error),
            // The node has made nothing in another file system, nor in a folder that it may not even read.
            _ => break,
        }
    }
    Ok(())
}

fn append(path: &Path, lines: &[u8], age: Duration, progress: &Progress) -> io::Result<()> {
    let folder = path.parent().expect("a file is in a folder");
    make_folder(folder)?;
    expiry::note_write(folder, age)?;
    let mut file = File::options().create(true).read(true).append(true).open(path)?;
    // This node's own events and another's may come at once.
    file.lock()?;
    match file.metadata()?.len().checked_sub(1) {
        None => sync_folders(folder, |folder| folder.sync_all().inspect(|()| progress.note()))?,
        Some(last) => {
            let mut byte = [0];
            file.read_exact_at(&mut byte, last)?;
            // A crash or a full disk cut the last line short. It was never confirmed, and must not spoil the next.
            if byte != *b"\n" {
                file.write_all(b"\n")?;
            }
        }
    }
    file.write_all(lines)?;
    file.sync_data()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block_log::fixtures::Scratch;

    #[test]
    fn only_a_wrong_folder_keeps_a_node_from_starting_and_no_failed_disk() {
        let refuses =
            |errno: Errno| [true, false].map(|has_folder| !is_disk_failure(&errno.into(), has_folder));
        assert_eq!(
            [Errno::EIO, Errno::EROFS, Errno::EACCES].map(refuses),
            [[false; 2], [false, true], [true; 2]]
        );
        let folder = Scratch::new();
        assert!(Files::check_folder(&folder.path().join("n0")).is_ok());
        fs::create_dir(folder.path()).and_then(|()| fs::write(folder.path().join("file"), "")).unwrap();
        assert!(Files::check_folder(&folder.path().join("file/n0")).is_err());
    }
}
