//! One node's folder, or a copy of it, as it is read. That takes no configuration.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind, Read};
use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use flate2::read::MultiGzDecoder;
use jiff::Timestamp;
use keel_functions::{BlockEvent, RENEWAL};
use keel_state::ShardId;

use super::hung::{Hung, Progress};
use super::line::Reader;
use super::time::{HOUR_MS, LOOK_BACK_MS};
use super::{Excerpt, Search, timestamp};

/// Stands for the folder `steps` where an hour is expected. Like the newest hour, it is scrubbed first and never expires.
pub(super) const STEPS: u64 = u64::MAX;
/// The folder of [the log of flows](super::flows), which no search reads.
pub(super) const FLOWS: &str = "flows";
/// Stand for the files of [accounts](super::accounts) where a shard is expected. No cluster has so many.
pub(super) const ACCOUNT_FILES: Range<u16> = 0xff00..0xff10;
/// It goes on to the first checkpoint that is an hour later, since a block's next event proves who had it whatever else
/// is missing. If the disks were down that checkpoint comes late, and this is the limit.
const LOOK_AHEAD_MS: u64 = 24 * HOUR_MS;
/// Small enough to stay in the cache while it is searched.
const READ_BYTES: usize = 256 << 10;

/// `DIRECTORY/NODE`.
#[derive(Clone)]
pub struct Directory {
    pub(super) root: PathBuf,
    pub(super) hung: Hung,
}

impl Directory {
    pub(super) fn new(root: PathBuf) -> Self {
        Self { root, hung: Hung::default() }
    }

    /// All that bears on a search during `times`. A file that cannot be read, or hangs, is noted, and left out.
    pub fn search(&self, search: impl Into<Search>, times: &RangeInclusive<u64>) -> Result<Excerpt> {
        Ok(self.search_all(&[(search.into(), times.clone())])?.remove(0))
    }

    /// The same for each of several, with one reading of each file.
    pub fn search_all(&self, searches: &[(Search, RangeInclusive<u64>)]) -> Result<Vec<Excerpt>> {
        let readable = self.hung.guard(&self.root, |root, _| fs::read_dir(root).map(drop));
        readable.with_context(|| format!("cannot read {}", self.root.display()))?;
        let mut excerpts = vec![Excerpt::default(); searches.len()];
        // By shard and hour, the places of the searches that need that file next.
        let mut waiting = BTreeMap::<_, Vec<usize>>::new();
        for (at, (search, times)) in searches.iter().enumerate() {
            let first = times.start().saturating_sub(LOOK_BACK_MS) / HOUR_MS;
            waiting.entry((search.shard(), first)).or_default().push(at);
        }
        while let Some(((shard, hour), places)) = waiting.pop_first() {
            let found = self.scan(shard, hour, places.iter().map(|&at| searches[at].0).collect());
            for (at, found) in places.into_iter().zip(found) {
                excerpts[at].merge(found);
                if hour != STEPS {
                    let next = if is_finished(&searches[at], &excerpts[at], hour) { STEPS } else { hour + 1 };
                    waiting.entry((shard, next)).or_default().push(at);
                }
            }
        }
        Ok(excerpts)
    }

    /// One search in one file.
    pub(super) fn search_hour(&self, search: Search, hour: u64) -> Excerpt {
        self.scan(search.shard(), hour, vec![search]).remove(0)
    }

    /// What one file has for each of some searches of its shard.
    fn scan(&self, shard: ShardId, hour: u64, searches: Vec<Search>) -> Vec<Excerpt> {
        let (path, mut reader) = (self.path(hour, shard), Reader::new(shard, searches.clone()));
        let take = if hour == STEPS { Reader::read_step } else { Reader::read };
        let read = move |path: &Path, progress: Progress| {
            let outcome =
                open(path).and_then(|file| scan(progress.of(file), |it| take(&mut reader, it).is_some()));
            Ok((reader, outcome))
        };
        let (mut reader, outcome) =
            self.hung.guard(&path, read).unwrap_or_else(|error| (Reader::new(shard, searches), Err(error)));
        let damage = &mut reader.common.damage;
        match outcome {
            Ok(0) => {}
            Ok(damaged) => damage.push(format!("{} has {damaged} damaged lines", path.display())),
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => damage.push(format!("cannot read {} ({error})", path.display())),
        }
        reader.finish()
    }

    pub(super) fn steps_path(&self, shard: ShardId) -> PathBuf {
        self.path(STEPS, shard)
    }

    pub(super) fn path(&self, hour: u64, shard: ShardId) -> PathBuf {
        self.folder(hour).join(match ACCOUNT_FILES.contains(&shard.0) {
            true => format!("accounts-{}.jsonl", shard.0 - ACCOUNT_FILES.start),
            false => format!("shard-{shard}.jsonl"),
        })
    }

    pub(super) fn folder(&self, hour: u64) -> PathBuf {
        self.root.join(folder_name(hour))
    }

    pub(super) fn root(&self) -> &Path {
        &self.root
    }
}

pub(super) fn hour_of_folder(name: &str) -> Option<u64> {
    let start = format!("{name}:00Z").parse::<Timestamp>().ok();
    let hour = start.map_or(STEPS, |start| start.as_millisecond() as u64 / HOUR_MS);
    (folder_name(hour) == name).then_some(hour)
}

pub(super) fn shard_of_file(name: &str) -> Option<ShardId> {
    name.strip_prefix("shard-")?.strip_suffix(".jsonl")?.parse().ok().map(ShardId)
}

/// The same for any file that the scrub keeps on two disks.
pub(super) fn number_of_file(name: &str) -> Option<ShardId> {
    let of_accounts = || name.strip_prefix("accounts-")?.strip_suffix(".jsonl")?.parse().ok();
    shard_of_file(name).or_else(|| ACCOUNT_FILES.clone().nth(of_accounts()?).map(ShardId))
}

/// What `gzip` makes of a file.
pub(super) fn packed(path: &Path) -> PathBuf {
    path.with_added_extension("gz")
}

/// A file's lines, for a search. If it has been [`packed`], those come first, since the scrub may have added others beside it.
pub(super) fn open(path: &Path) -> io::Result<Box<dyn Read>> {
    let is_absent = |error: &io::Error| error.kind() == ErrorKind::NotFound;
    Ok(match (File::open(packed(path)).map(MultiGzDecoder::new), File::open(path)) {
        (Ok(packed), Ok(plain)) => Box::new(Both { packed: Some(packed), failure: None, plain }),
        (Ok(packed), Err(error)) if is_absent(&error) => Box::new(packed),
        (Err(error), plain) if is_absent(&error) => Box::new(plain?),
        (Err(error), _) | (_, Err(error)) => return Err(error),
    })
}

/// While `gzip` is at work its file ends early, and the other still has every line. So that failure is told last.
struct Both {
    packed: Option<MultiGzDecoder<File>>,
    failure: Option<io::Error>,
    plain: File,
}

impl Read for Both {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.packed.as_mut().filter(|_| !buffer.is_empty()).map(|it| it.read(buffer)) {
            Some(Ok(len @ 1..)) => return Ok(len),
            Some(Ok(0)) => self.packed = None,
            Some(Err(error)) => {
                (self.packed, self.failure, buffer[0]) = (None, Some(error), b'\n');
                return Ok(1);
            }
            None => {}
        }
        match self.plain.read(buffer)? {
            0 => self.failure.take().map_or(Ok(0), Err),
            len => Ok(len),
        }
    }
}

pub(crate) fn folder_name(hour: u64) -> String {
    match hour {
        STEPS => "steps".to_owned(),
        _ => timestamp(hour.saturating_mul(HOUR_MS)).strftime("%Y-%m-%dT%H").to_string(),
    }
}

/// Shows `is_sound` each line, and returns how many are not.
fn scan(file: impl Read, mut is_sound: impl FnMut(&[u8]) -> bool) -> io::Result<usize> {
    let (mut file, mut line, mut damaged) = (BufReader::with_capacity(READ_BYTES, file), Vec::new(), 0);
    while file.read_until(b'\n', &mut line)? > 0 {
        damaged += usize::from(!is_sound(line.trim_ascii_end()));
        line.clear();
    }
    Ok(damaged)
}

/// Whether a search that has found this much, up to an `hour`, needs no later one.
fn is_finished((search, times): &(Search, RangeInclusive<u64>), excerpt: &Excerpt, hour: u64) -> bool {
    // The files of an earlier version have no checkpoints to stop at.
    let is_unnumbered_and_later =
        |(event, serial): &(BlockEvent, Option<_>)| serial.is_none() && event.time_ms > *times.end();
    hour >= (times.end() + LOOK_AHEAD_MS) / HOUR_MS
        || excerpt.reached_ms > times.end() + RENEWAL.as_millis() as u64
        || matches!(search, Search::Block(_)) && excerpt.events.iter().any(is_unnumbered_and_later)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;
    use crate::block_log::fixtures::Scratch;

    #[test]
    fn a_file_that_is_being_packed_is_still_read_whole() {
        let (folder, text) = (Scratch::new(), String::from_iter((0..9999).map(|it| format!("line {it}\n"))));
        let (path, mut packer) =
            (folder.path().join("lines"), flate2::write::GzEncoder::new(Vec::new(), <_>::default()));
        let bytes = packer.write_all(text.as_bytes()).and_then(|()| packer.finish()).unwrap();
        fs::create_dir(folder.path()).and_then(|()| fs::write(&path, &text)).unwrap();
        fs::write(packed(&path), &bytes[..bytes.len() / 2]).unwrap();
        let mut read = Vec::new();
        assert!(open(&path).unwrap().read_to_end(&mut read).is_err());
        assert!(read.ends_with(format!("\n{text}").as_bytes()));
    }
}
