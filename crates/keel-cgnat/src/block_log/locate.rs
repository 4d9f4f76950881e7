//! Which shard's files tell of an external address and port, and how large its block is there.
//!
//! A folder outlives its cluster, and the next may have other shards, addresses and blocks. So only the files can say:
//! each checkpoint lists its shard's blocks. To read every shard's files whole would take minutes. But a file is one log's
//! lines followed by the next log's, and a log never loses an address. So it is enough to read the end of each log, which
//! bisection finds. No checkpoint lists subscribers, so for one of those every line is read.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind, Seek, SeekFrom};
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use keel_functions::RENEWAL;
use keel_state::ShardId;
use serde::{Deserialize, Serialize};

use super::directory::{Directory, open, packed, shard_of_file};
use super::hung::Progress;
use super::line::BlockFinder;
use super::needles::Needles;
use super::time::{HOUR_MS, LOOK_BACK_MS};
use super::{Search, Subject};

/// Read at each place. A busy shard writes less than this between two checkpoints.
const SAMPLE_BYTES: u64 = 256 << 10;
/// A shard that was running has several checkpoints within this of any time.
const NEAR_MS: u64 = 60_000;

/// What some files say of where a subject belongs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Located {
    /// One for each way in which a cluster laid it out.
    pub blocks: BTreeSet<Search>,
    /// Files that could not be read.
    pub damage: Vec<String>,
}

impl Located {
    /// How much longer than their times the [`windows`](Self::windows) can be.
    pub(crate) const MARGIN_MS: u64 = LOOK_BACK_MS + RENEWAL.as_millis() as u64;
    /// How many of them a subject may have.
    pub(crate) const ATTEMPTS: usize = 2;

    /// Where to look for the blocks of `times`. The second is for when the first has none, as when an hour is lost.
    pub fn windows(subject: Subject, times: &RangeInclusive<u64>) -> Vec<RangeInclusive<u64>> {
        let around = |before_ms, after_ms| times.start().saturating_sub(before_ms)..=times.end() + after_ms;
        // A subscriber's block may come up only once an hour.
        let near = (!matches!(subject, Subject::Subscriber(_))).then(|| around(NEAR_MS, NEAR_MS));
        near.into_iter().chain([around(LOOK_BACK_MS, RENEWAL.as_millis() as u64)]).collect()
    }

    /// Which of some `subjects` are to be looked for at an `attempt`, and in which windows, if this is `all` that is known of them.
    pub(crate) fn wanted<'a>(
        all: &'a mut [Self],
        subjects: &[(Subject, RangeInclusive<u64>)],
        attempt: usize,
    ) -> (Vec<&'a mut Self>, Vec<(Subject, RangeInclusive<u64>)>) {
        let unknown = all.iter_mut().zip(subjects).filter(|(it, _)| it.blocks.is_empty());
        let with_window = |(it, (subject, times)): (_, &(Subject, _))| {
            Some((it, (*subject, Self::windows(*subject, times).into_iter().nth(attempt)?)))
        };
        unknown.filter_map(with_window).unzip()
    }

    /// Adds what other files say.
    pub fn merge(&mut self, other: Self) {
        self.blocks.extend(other.blocks);
        self.damage.extend(other.damage);
    }
}

impl Directory {
    /// Where each subject was during the hours of its window, with one reading of each file. One that cannot be read, or hangs, is noted,
    /// and left out.
    pub fn locate(&self, subjects: &[(Subject, RangeInclusive<u64>)]) -> Vec<Located> {
        let (mut all, mut by_hour) =
            (vec![Located::default(); subjects.len()], BTreeMap::<_, Vec<usize>>::new());
        for (at, (_, window)) in subjects.iter().enumerate() {
            (window.start() / HOUR_MS..=window.end() / HOUR_MS)
                .for_each(|hour| by_hour.entry(hour).or_default().push(at));
        }
        for (hour, places) in by_hour {
            let (found, damage) = self.locate_in(hour, places.iter().map(|&at| subjects[at].0).collect());
            found.into_iter().for_each(|(at, search)| _ = all[places[at]].blocks.insert(search));
            places.into_iter().for_each(|at| all[at].damage.extend_from_slice(&damage));
        }
        all
    }

    /// Each search after the place of its subject, and the files that could not be read.
    fn locate_in(&self, hour: u64, subjects: Vec<Subject>) -> (Vec<(usize, Search)>, Vec<String>) {
        let (mut found, mut damage) = (Vec::new(), Vec::new());
        let mut note = |path: &Path, error: io::Error| {
            if error.kind() != ErrorKind::NotFound {
                damage.push(format!("cannot read {} ({error})", path.display()));
            }
        };
        let (folder, needles) = (self.folder(hour), Needles::of_subjects(&subjects));
        let (shards, subjects) =
            (self.hung.guard(&folder, |folder, _| shards_in(folder)), Arc::new((subjects, needles)));
        for shard in shards.map_err(|error| note(&folder, error)).unwrap_or_default() {
            let (path, finder) = (self.path(hour, shard), BlockFinder::new(shard, subjects.clone()));
            match self.hung.guard(&path, move |path, progress| Sampler::run(path, finder, progress)) {
                Ok(finder) => found.extend(finder.found),
                Err(error) => note(&path, error),
            }
        }
        (found, damage)
    }

    /// The shards that have a file for one of those hours. A folder that cannot be read is for [`locate`](Self::locate) to note.
    pub(super) fn shards(&self, window: &RangeInclusive<u64>) -> Vec<ShardId> {
        let of_hour = |hour| self.hung.guard(&self.folder(hour), |folder, _| shards_in(folder));
        (window.start() / HOUR_MS..=window.end() / HOUR_MS).flat_map(of_hour).flatten().collect()
    }
}

fn shards_in(folder: &Path) -> io::Result<Vec<ShardId>> {
    let shard = |file: fs::DirEntry| shard_of_file(file.file_name().to_str()?.trim_end_matches(".gz"));
    Ok(BTreeSet::from_iter(fs::read_dir(folder)?.flatten().filter_map(shard)).into_iter().collect())
}

/// Reads parts of one file.
struct Sampler {
    file: BufReader<File>,
    finder: BlockFinder,
    progress: Progress,
}

/// A part that has been read.
#[derive(Clone, Copy)]
struct Sample {
    from: u64,
    /// The logs of its first checkpoint and of its last, if it has any.
    logs: Option<[u64; 2]>,
}

impl Sampler {
    fn run(path: &Path, mut finder: BlockFinder, progress: Progress) -> io::Result<BlockFinder> {
        // There is no seeking in one that has been packed.
        if packed(path).exists() {
            for line in BufReader::new(progress.of(open(path)?)).split(b'\n') {
                finder.read(line?.trim_ascii_end());
            }
            return Ok(finder);
        }
        let file = File::open(path)?;
        let len = file.metadata()?.len();
        let file = BufReader::with_capacity(64 << 10, file);
        let mut sampler = Self { file, finder, progress };
        let first = sampler.read(0)?;
        if sampler.finder.needs_every_line() {
            (1..len.div_ceil(SAMPLE_BYTES)).try_for_each(|at| sampler.read(at * SAMPLE_BYTES).map(drop))?;
        } else if len > SAMPLE_BYTES {
            let last = sampler.read(len - SAMPLE_BYTES)?;
            sampler.bisect(first, last)?;
        }
        Ok(sampler.finder)
    }

    /// Reads on between two samples until it has seen each change of log. Without checkpoints, that is every line.
    fn bisect(&mut self, left: Sample, right: Sample) -> io::Result<()> {
        let is_one_log = left.logs.zip(right.logs).is_some_and(|([_, before], [after, _])| before == after);
        if is_one_log || right.from - left.from < SAMPLE_BYTES {
            return Ok(());
        }
        let middle = self.read(left.from.midpoint(right.from))?;
        self.bisect(left, middle)?;
        self.bisect(middle, right)
    }

    /// The lines that begin within [`SAMPLE_BYTES`]. What comes before the first is no line, and so says nothing.
    fn read(&mut self, from: u64) -> io::Result<Sample> {
        self.file.seek(SeekFrom::Start(from))?;
        let (mut logs, mut line, mut bytes) = (None, Vec::new(), 0);
        while bytes < SAMPLE_BYTES && self.file.read_until(b'\n', &mut line)? > 0 {
            if let Some(log) = self.finder.read(line.trim_ascii_end()) {
                logs.get_or_insert([log; 2])[1] = log;
            }
            bytes += line.len() as u64;
            line.clear();
        }
        self.progress.note();
        Ok(Sample { from, logs })
    }
}
