//! What some files say of one block, and of how complete they are.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use keel_functions::{BlockEvent, Checkpoint, Serial};
use serde::{Deserialize, Serialize};

/// The result of searching one node's files, or several nodes'.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Excerpt {
    /// The block's own, in any order and with any repeats.
    pub(super) events: Vec<(BlockEvent, Option<Serial>)>,
    /// Those of its shard.
    pub(super) checkpoints: Vec<Checkpoint>,
    /// For each of the shard's logs, the numbers of all the events that were read, whichever block they are about.
    numbers: BTreeMap<u64, Vec<RangeInclusive<u64>>>,
    /// Files that could not be read, or have damaged lines.
    pub damage: Vec<String>,
}

impl Excerpt {
    /// Whether the files had nothing to do with the block.
    pub fn is_empty(&self) -> bool {
        self.events.is_empty() && self.checkpoints.is_empty()
    }

    /// Adds what other files say.
    pub fn merge(&mut self, other: Self) {
        self.events.extend(other.events);
        self.checkpoints.extend(other.checkpoints);
        self.damage.extend(other.damage);
        other
            .numbers
            .into_iter()
            .for_each(|(log_ms, runs)| self.numbers.entry(log_ms).or_default().extend(runs));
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
