//! Whether some disks have every event between them, by the events' numbers.
//!
//! The scrub copies only what its own disk has, so it cannot miss what none has. `keel forget` must, before it lets a disk go.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use anyhow::Result;
use keel_functions::{Checkpoint, Serial};
use keel_node::function::FunctionRequest;
use keel_state::ShardId;
use serde::{Deserialize, Serialize};

use super::directory::STEPS;
use super::files::oldest_hour;
use super::inventory::Listing;
use super::time::HOUR_MS;
use super::{Excerpt, Files, Search};

/// By then a log that has begun has a file.
const WRITTEN_WITHIN_MS: u64 = 60_000;

/// Asks for the numbers in a node's files of one hour, or with `None`, which hours it has. A node of format 14 hangs up.
#[derive(Serialize, Deserialize)]
pub(crate) struct Count(pub Option<u64>);

impl FunctionRequest for Count {
    const TOPIC: u8 = 4;
    type Response = Result<Counted, String>;
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Counted {
    hours: BTreeSet<u64>,
    /// By its `log.keep_days`.
    keeps_from: u64,
    shards: BTreeMap<ShardId, Excerpt>,
}

impl Count {
    pub fn answer(self, files: &Files, keep_days: Option<u32>) -> Result<Counted> {
        let Some(hour) = self.0 else {
            let hours =
                Listing::read(files, keep_days)?.hours.into_keys().filter(|&hour| hour != STEPS).collect();
            return Ok(Counted { hours, keeps_from: keep_days.map_or(0, oldest_hour), ..Counted::default() });
        };
        let times = hour.saturating_mul(HOUR_MS)..=hour.saturating_mul(HOUR_MS);
        super::check_times(&times, 0)?;
        let read =
            |shard| (shard, files.search_hour(Search::Subscriber(shard, Ipv4Addr::UNSPECIFIED.into()), hour));
        Ok(Counted { shards: files.shards(&times).into_iter().map(read).collect(), ..Counted::default() })
    }
}

/// What all the disks have said. Their hours come first.
#[derive(Default)]
pub(crate) struct Tally {
    hours: BTreeSet<u64>,
    keeps_from: u64,
    /// Only their numbers.
    found: BTreeMap<ShardId, Excerpt>,
    /// For each shard's logs, the first checkpoint that is among the hours which are kept whole, and the last event that is known of.
    logs: BTreeMap<(ShardId, u64), (Checkpoint, u64)>,
}

impl Tally {
    /// Those that any disk has.
    pub fn hours(&self) -> Vec<u64> {
        self.hours.iter().copied().collect()
    }

    /// Unless it `is_repeat`, the events that its checkpoints count are then expected.
    pub fn add(&mut self, Counted { hours, keeps_from, shards }: Counted, is_repeat: bool) {
        self.hours.extend(hours);
        self.keeps_from = self.keeps_from.max(keeps_from);
        for (shard, excerpt) in shards {
            excerpt.checkpoints.iter().filter(|_| !is_repeat).for_each(|&it| self.expect(shard, it));
            self.found.entry(shard).or_default().add_numbers(excerpt);
        }
    }

    pub fn expect(&mut self, shard: ShardId, checkpoint @ Checkpoint { last, time_ms, .. }: Checkpoint) {
        // Earlier hours were deleted on purpose, by `log.keep_days` or from every node.
        let oldest = self.keeps_from.max(self.hours.first().copied().unwrap_or(0));
        let first = match (last.log_ms + WRITTEN_WITHIN_MS) / HOUR_MS >= oldest
            && last.log_ms / HOUR_MS >= self.keeps_from
        {
            true => Checkpoint::first(last.log_ms),
            // An event may be filed under the hour before that in which it was numbered.
            false if time_ms / HOUR_MS > oldest => checkpoint,
            false => return,
        };
        let (earliest, number) = self.logs.entry((shard, last.log_ms)).or_insert((first, 0));
        (*earliest, *number) =
            (std::cmp::min_by_key(*earliest, first, |it| it.last.number), last.number.max(*number));
    }

    /// How many of the events that are expected are on none of the disks.
    pub fn missing(&self) -> u64 {
        let none = Excerpt::default();
        let missing = |(&(shard, log_ms), &(first, number)): (&(ShardId, u64), &(Checkpoint, u64))| {
            self.found.get(&shard).unwrap_or(&none).missing(first.last.number, Serial { log_ms, number })
        };
        self.logs.iter().map(missing).sum()
    }
}

#[cfg(test)]
mod tests {
    use keel_functions::LogEntry;

    use super::*;
    use crate::block_log::fixtures::{Scratch, event, plan};

    /// Of a log that has an event and a checkpoint in each of 300 minutes. Each disk has some of the minutes.
    fn missing(disks: &[fn(u64) -> bool]) -> u64 {
        let checkpoint = |number| {
            let (_, LogEntry::Event(event, last)) = event(number) else { unreachable!() };
            Checkpoint { time_ms: event.time_ms, last, ..Checkpoint::first(last.log_ms) }
        };
        let (folder, mut tally) = (Scratch::new(), Tally::default());
        let files = |at: usize| Files::at(folder.path().join(at.to_string()), plan());
        for (at, has) in disks.iter().enumerate() {
            let entries = |number| [event(number), (ShardId(0), LogEntry::Checkpoint(checkpoint(number)))];
            files(at).append(&Vec::from_iter((1..=300).filter(|&it| has(it)).flat_map(entries))).unwrap();
            tally.add(Count(None).answer(&files(at), None).unwrap(), false);
        }
        for hour in tally.hours() {
            (0..disks.len())
                .for_each(|at| tally.add(Count(Some(hour)).answer(&files(at), None).unwrap(), false));
        }
        tally.expect(ShardId(0), checkpoint(300));
        tally.missing()
    }

    #[test]
    fn events_that_no_disk_has_are_missed_unless_their_hours_have_gone_from_all() {
        assert_eq!(missing(&[|it| it % 2 == 0, |it| it % 2 == 1]), 0);
        assert_eq!(missing(&[|it| it < 100, |it| it >= 230]), 130);
        assert_eq!(missing(&[|it| it > 2]), 2);
        assert_eq!(missing(&[|it| it < 298]), 3);
        assert_eq!(missing(&[|it| it > 130]), 0);
        assert_eq!(missing(&[|it| it > 130 && it != 250]), 1);
    }

    #[test]
    #[should_panic = "taken for deleted"]
    fn open_bug_oldest_hours_that_were_lost_are_missed() {
        assert_eq!(missing(&[|it| it > 130]), 130, "they are taken for deleted");
    }
}
