//! What some files say of one block, and of how complete they are.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use keel_functions::{BlockEvent, Checkpoint, Serial};
use serde::{Deserialize, Serialize};

/// How a shard's calendar stands at the moment of asking.
#[derive(Clone, Debug)]
pub struct Present {
    /// What its owner would write now. It has not passed the gate, so it is no evidence of which events there were.
    pub checkpoint: Checkpoint,
    /// How far some other calendars, any of which may be the right one, are ahead of the owner's.
    pub others_ahead_ms: Vec<i64>,
}

/// The result of searching one node's files, or several nodes'.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Excerpt {
    /// The block's own, in any order and with any repeats.
    pub(super) events: Vec<(BlockEvent, Option<Serial>)>,
    /// The last port of the block, by each event's `since_ms` and first port.
    pub(super) last_ports: BTreeMap<(u64, u16), u16>,
    /// Those of its shard.
    pub(super) checkpoints: Vec<Checkpoint>,
    /// The time of the shard's latest checkpoint that was read, whether or not it had the block then.
    pub(super) reached_ms: u64,
    /// Those that show a step of its calendar, from any time.
    pub(super) steps: Vec<Checkpoint>,
    /// The logs that had the block at one of those steps.
    pub(super) stepped_with_block: BTreeSet<u64>,
    /// What its owner says, if the cluster was asked.
    #[serde(skip)]
    pub present: Vec<Present>,
    /// For each of the shard's logs, the numbers of all the events that were read, whichever block they are about.
    numbers: BTreeMap<u64, Vec<RangeInclusive<u64>>>,
    /// Files that could not be read, or have damaged lines.
    pub damage: Vec<String>,
    /// The `cluster.shards` of each log that says so. A node is asked for this apart.
    #[serde(skip)]
    pub shard_counts: BTreeMap<u64, u16>,
    /// Each log, with each name that it gives its cluster. It has two if the key was rotated. Only an archive is searched for this.
    #[serde(skip)]
    pub(super) clusters: BTreeSet<(u64, String)>,
}

impl Excerpt {
    /// Joins all that was found of each of the blocks that one port has been in.
    ///
    /// A log is known by when it began, which the shards of one cluster may share. So from each shard's files only those
    /// logs are taken that had the block, or one shard's events would fill the holes in another's.
    pub fn of_port(blocks: impl IntoIterator<Item = Self>) -> Self {
        let mut all = Self::default();
        for mut block in blocks {
            let checkpoints = block.checkpoints.iter().chain(block.present.iter().map(|it| &it.checkpoint));
            let serials = checkpoints.map(|it| it.last).chain(block.events.iter().filter_map(|it| it.1));
            let logs = &serials.map(|it| it.log_ms).collect() | &block.stepped_with_block;
            block.steps.retain(|it| logs.contains(&it.last.log_ms));
            block.numbers.retain(|log_ms, _| logs.contains(log_ms));
            all.merge(block);
        }
        all
    }

    /// What each cluster's logs say. There is nothing if some log does not name its cluster.
    pub(super) fn by_cluster(&self) -> Vec<Self> {
        let mut clusters = Vec::<(BTreeSet<&str>, BTreeSet<u64>)>::new();
        for log_ms in BTreeSet::from_iter(self.checkpoints.iter().map(|it| it.last.log_ms)) {
            let own = self.clusters.iter().filter(|(of, _)| *of == log_ms).map(|(_, name)| name.as_str());
            let (own, mut logs) = (BTreeSet::from_iter(own), BTreeSet::from([log_ms]));
            if own.is_empty() {
                return Vec::new();
            }
            let mut names = own.clone();
            for (its_names, its_logs) in clusters.extract_if(.., |(names, _)| !names.is_disjoint(&own)) {
                names.extend(its_names);
                logs.extend(its_logs);
            }
            clusters.push((names, logs));
        }
        // A log that is known only by its steps may be any cluster's, so each keeps it.
        let all: BTreeSet<u64> = clusters.iter().flat_map(|(_, logs)| logs.iter().copied()).collect();
        let part = |(_, logs): &(_, BTreeSet<u64>)| {
            let (mut part, is_kept) =
                (self.clone(), |log_ms| logs.contains(&log_ms) || !all.contains(&log_ms));
            part.events.retain(|(_, serial)| serial.is_none_or(|it| is_kept(it.log_ms)));
            part.checkpoints.retain(|it| is_kept(it.last.log_ms));
            part.steps.retain(|it| is_kept(it.last.log_ms));
            part
        };
        clusters.iter().map(part).collect()
    }

    /// Adds what the shard's owner says, in a cluster of so many `shards`.
    pub fn add_present(&mut self, present: Vec<Present>, shards: u16) {
        self.shard_counts.extend(present.iter().map(|it| (it.checkpoint.last.log_ms, shards)));
        self.present.extend(present);
    }

    /// From `time_ms` to the nearest checkpoint.
    pub fn distance_ms(&self, time_ms: u64) -> u64 {
        self.checkpoints.iter().map(|it| it.time_ms.abs_diff(time_ms)).min().unwrap_or(u64::MAX)
    }

    /// Whether every log that was found is one that an owner still keeps, and so has said how its calendar stands.
    pub fn is_up_to_date(&self) -> bool {
        let is_kept = |log_ms| self.present.iter().any(|it| it.checkpoint.last.log_ms == log_ms);
        self.checkpoints.iter().all(|it| is_kept(it.last.log_ms))
    }

    /// Adds what other files say.
    pub fn merge(&mut self, other: Self) {
        self.events.extend(other.events);
        self.last_ports.extend(other.last_ports);
        self.stepped_with_block.extend(other.stepped_with_block);
        self.checkpoints.extend(other.checkpoints);
        self.reached_ms = self.reached_ms.max(other.reached_ms);
        self.steps.extend(other.steps);
        self.present.extend(other.present);
        self.damage.extend(other.damage);
        self.shard_counts.extend(other.shard_counts);
        self.clusters.extend(other.clusters);
        other
            .numbers
            .into_iter()
            .for_each(|(log_ms, runs)| self.numbers.entry(log_ms).or_default().extend(runs));
    }

    /// Adds only which events were read, in as little memory as can be.
    pub(super) fn add_numbers(&mut self, other: Self) {
        for (log_ms, more) in other.numbers {
            let runs = self.numbers.entry(log_ms).or_default();
            runs.extend(more);
            runs.sort_unstable_by_key(|run| *run.start());
            runs.dedup_by(|next, run| {
                let touches = *next.start() <= run.end() + 1;
                if touches {
                    *run = *run.start()..=*run.end().max(next.end());
                }
                touches
            });
        }
    }

    pub(super) fn note(&mut self, Serial { log_ms, number }: Serial) {
        let runs = self.numbers.entry(log_ms).or_default();
        match runs.last_mut() {
            Some(run) if *run.end() + 1 == number => *run = *run.start()..=number,
            _ => runs.push(number..=number),
        }
    }

    /// How many of the events after number `after`, and up to `last`, were not read.
    pub(super) fn missing(&self, after: u64, last: Serial) -> u64 {
        let mut runs = self.numbers.get(&last.log_ms).cloned().unwrap_or_default();
        runs.sort_unstable_by_key(|run| *run.start());
        let (mut missing, mut reached) = (0, after);
        for run in runs.iter().filter(|run| *run.start() <= last.number) {
            missing += run.start().saturating_sub(reached + 1);
            reached = reached.max(*run.end());
        }
        missing + last.number.saturating_sub(reached)
    }
}
