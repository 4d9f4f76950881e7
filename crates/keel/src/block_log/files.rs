//! One node's part of the log, as JSON lines in `DIRECTORY/NODE/HOUR/shard-N.jsonl`.
//!
//! An event is filed by its own time, however late it comes, and a block that is held comes up every hour. So a search
//! reads a few files of one shard, however long the log is.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind, Write};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::RangeInclusive;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use jiff::Timestamp;
use keel_functions::{BlockEvent, Happening, Plan};
use keel_state::ShardId;
use memchr::{memchr, memmem, memrchr};
use serde::{Deserialize, Serialize};

use super::Entry;
use super::holding::{LAPSE_MS, timestamp};
use crate::config::Config;
use crate::process::calendar_ms;

const HOUR_MS: u64 = 3_600_000;
/// Small enough to stay in the cache while it is searched.
const READ_BYTES: usize = 256 << 10;

#[derive(Serialize, Deserialize)]
struct Line {
    time: Timestamp,
    event: Happening,
    subscriber: Ipv4Addr,
    address: Ipv4Addr,
    first_port: u16,
    last_port: u16,
    since: Timestamp,
}

/// The files of one node.
#[derive(Clone)]
pub struct Files {
    root: PathBuf,
    plan: Arc<Plan>,
}

impl Files {
    /// Those of the node that `config` describes, if it keeps a log.
    pub fn of(config: &Config) -> Option<Self> {
        Some(Self::at(config.log.directory.as_ref()?.join(&config.node.name), config.plan.clone()))
    }

    /// Those in one node's folder, or in a copy of it.
    pub fn at(root: PathBuf, plan: Arc<Plan>) -> Self {
        Self { root, plan }
    }

    /// Makes the folder, so that a node which cannot says so as it starts.
    pub fn prepare(&self) -> Result<()> {
        make_folder(&self.root)
            .with_context(|| format!("cannot make {}; check `log.directory`", self.root.display()))
    }

    /// Returns once the events are on the disk.
    pub fn append(&self, entries: &[Entry]) -> Result<()> {
        let mut by_file = BTreeMap::<_, Vec<u8>>::new();
        for &(shard, BlockEvent { time_ms, happening, since_ms, subscriber, block }) in entries {
            let [first_port, last_port] = self.plan.block_around(block.port()).context("no such block")?;
            let (time, since, address) = (timestamp(time_ms), timestamp(since_ms), *block.ip());
            let lines = by_file.entry((time_ms / HOUR_MS, shard)).or_default();
            let line = Line { time, event: happening, subscriber, address, first_port, last_port, since };
            serde_json::to_writer(&mut *lines, &line)?;
            lines.push(b'\n');
        }
        by_file.into_iter().try_for_each(|((hour, shard), lines)| {
            let path = self.path(hour, shard);
            append(&path, &lines).with_context(|| format!("cannot write {}", path.display()))
        })
    }

    /// The events of a block during `times`, and the last before them. There may be others too.
    pub fn search(
        &self,
        shard: ShardId,
        block: SocketAddrV4,
        times: RangeInclusive<u64>,
    ) -> Result<Vec<BlockEvent>> {
        let needle = format!(r#""address":"{}","first_port":{},"#, block.ip(), block.port());
        let mut events = Vec::new();
        for hour in (times.start().saturating_sub(LAPSE_MS) / HOUR_MS..=times.end() / HOUR_MS).rev() {
            let path = self.path(hour, shard);
            match File::open(&path).and_then(|file| scan(file, &needle, |line| events.extend(parse(line)))) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                scanned => scanned.with_context(|| format!("cannot read {}", path.display()))?,
            }
            if events.iter().any(|event: &BlockEvent| event.time_ms < *times.start()) {
                break;
            }
        }
        Ok(events)
    }

    /// Keeps what a search of the last `days` could need.
    pub fn delete_older_than(&self, days: u32) -> Result<()> {
        let oldest =
            folder_name(calendar_ms().saturating_sub(u64::from(days) * 24 * HOUR_MS + LAPSE_MS) / HOUR_MS);
        let failure = || format!("cannot delete old files in {}", self.root.display());
        for folder in fs::read_dir(&self.root).with_context(failure)?.flatten() {
            let name = folder.file_name().to_string_lossy().into_owned();
            if name < oldest && format!("{name}:00Z").parse::<Timestamp>().is_ok() {
                fs::remove_dir_all(folder.path()).with_context(failure)?;
            }
        }
        Ok(())
    }

    fn path(&self, hour: u64, shard: ShardId) -> PathBuf {
        self.root.join(folder_name(hour)).join(format!("shard-{shard}.jsonl"))
    }
}

fn folder_name(hour: u64) -> String {
    timestamp(hour * HOUR_MS).strftime("%Y-%m-%dT%H").to_string()
}

/// Who was where is personal data, so others may not look.
fn make_folder(path: &Path) -> io::Result<()> {
    fs::DirBuilder::new().recursive(true).mode(0o750).create(path)
}

fn append(path: &Path, lines: &[u8]) -> io::Result<()> {
    let folder = path.parent().expect("a file is in a folder");
    make_folder(folder)?;
    let mut file = File::options().create(true).read(true).append(true).open(path)?;
    // This node's own events and another's may come at once.
    file.lock()?;
    match file.metadata()?.len().checked_sub(1) {
        None => folder.ancestors().take(2).try_for_each(|folder| File::open(folder)?.sync_all())?,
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

/// Shows `visit` each line that has `needle` in it.
fn scan(file: File, needle: &str, mut visit: impl FnMut(&[u8])) -> io::Result<()> {
    let (mut reader, finder, mut straddler) =
        (BufReader::with_capacity(READ_BYTES, file), memmem::Finder::new(needle), Vec::new());
    let mut search = |lines: &[u8]| {
        for at in finder.find_iter(lines) {
            let start = memrchr(b'\n', &lines[..at]).map_or(0, |before| before + 1);
            visit(&lines[start..memchr(b'\n', &lines[at..]).map_or(lines.len(), |after| at + after)]);
        }
    };
    loop {
        let bytes = reader.fill_buf()?;
        let whole_lines = memrchr(b'\n', bytes).map_or(0, |last| last + 1);
        search(&bytes[..whole_lines]);
        reader.consume(whole_lines);
        straddler.clear();
        if reader.read_until(b'\n', &mut straddler)? == 0 {
            return Ok(());
        }
        search(&straddler);
    }
}

fn parse(line: &[u8]) -> Option<BlockEvent> {
    let Line { time, event, subscriber, address, first_port, since, .. } =
        serde_json::from_slice(line).ok()?;
    let [time_ms, since_ms] = [time, since].map(|time| time.as_millisecond() as u64);
    Some(BlockEvent {
        time_ms,
        happening: event,
        since_ms,
        subscriber,
        block: SocketAddrV4::new(address, first_port),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_finds_every_event_whatever_a_crash_left_and_old_hours_are_deleted() {
        let settings =
            toml::from_str("subscribers.prefixes = ['100.64.0.0/10']\nnat.pool = ['198.18.0.1']").unwrap();
        let root = std::env::temp_dir().join(format!("keel-files-{}", std::process::id()));
        let files = Files::at(root.clone(), Arc::new(Plan::new(settings, 1).unwrap()));
        let (block, now) = ("198.18.0.1:1088".parse().unwrap(), calendar_ms() / HOUR_MS * HOUR_MS);
        let event = |time_ms| BlockEvent {
            time_ms,
            happening: Happening::Held,
            since_ms: 1,
            subscriber: [100, 64, 0, 7].into(),
            block,
        };
        let entries: Vec<_> = (0..5000).map(|at| (ShardId(0), event(now + at))).collect();
        let long_ago = now - 50 * HOUR_MS;

        files.append(&entries[..1]).unwrap();
        File::options()
            .append(true)
            .open(files.path(now / HOUR_MS, ShardId(0)))
            .unwrap()
            .write_all(b"{\"ti")
            .unwrap();
        files.append(&entries[1..]).unwrap();
        files.append(&[(ShardId(0), event(now - HOUR_MS)), (ShardId(0), event(long_ago))]).unwrap();
        assert_eq!(files.search(ShardId(0), block, now..=now + 5000).unwrap().len(), 5001);
        assert_eq!(files.search(ShardId(0), "198.18.0.1:1024".parse().unwrap(), now..=now).unwrap(), []);

        assert_eq!(files.search(ShardId(0), block, long_ago..=long_ago).unwrap().len(), 1);
        files.delete_older_than(1).unwrap();
        assert_eq!(
            [long_ago, now].map(|at| files.search(ShardId(0), block, at..=at).unwrap().len()),
            [0, 5001]
        );
        fs::remove_dir_all(root).unwrap();
    }
}
