//! Whether some disks have every event between them, by the events' numbers.
//!
//! The scrub copies only what its own disk has, so it cannot miss what none has. `keel forget` must, to tell of a loss.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use anyhow::Result;
use keel_functions::{Checkpoint, Serial};
use keel_node::function::FunctionRequest;
use keel_state::ShardId;
use serde::{Deserialize, Serialize};

use super::files::oldest_hour;
use super::inventory::Listing;
use super::known_logs::Mark;
use super::last_seen::{FileSet, files_of};
use super::time::HOUR_MS;
use super::{Excerpt, LocalDisk, Search};

/// By then a log that has begun has a file.
const WRITTEN_WITHIN_MS: u64 = 60_000;

/// Asks for the numbers in a node's files of one hour, or with `None`, which files it has.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Count {
    pub hour: Option<u64>,
    /// The name of the node whose disk is to go.
    pub forgotten: String,
}

impl FunctionRequest for Count {
    const TOPIC: u8 = 4;
    type Response = Result<Counted, String>;
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Counted {
    files: FileSet,
    /// By its `log.keep_days`.
    keeps_from: u64,
    shards: BTreeMap<ShardId, Excerpt>,
    /// The files that there were when it last listed the forgotten node's disk.
    seen: Option<FileSet>,
    /// Of the logs on any node's disk.
    marks: Vec<Mark>,
}

impl Count {
    pub fn answer(
        self,
        LocalDisk { files, keep_days, last_seen, known_logs, .. }: &LocalDisk,
    ) -> Result<Counted> {
        let Some(hour) = self.hour else {
            known_logs.load();
            // Whatever is older had been taken from the forgotten node's disk too.
            let emptied_ms = last_seen.empty_at_ms(&self.forgotten).unwrap_or(0);
            return Ok(Counted {
                files: files_of([&Listing::read(files, *keep_days)?]),
                keeps_from: keep_days.map_or(0, oldest_hour),
                seen: last_seen.with(&self.forgotten).filter(|it| !it.is_empty()),
                marks: known_logs.list().into_iter().filter(|it| it.time_ms >= emptied_ms).collect(),
                ..Counted::default()
            });
        };
        let times = hour.saturating_mul(HOUR_MS)..=hour.saturating_mul(HOUR_MS);
        super::check_times(&times, 0)?;
        let read =
            |shard| (shard, files.search_hour(Search::Subscriber(shard, Ipv4Addr::UNSPECIFIED.into()), hour));
        Ok(Counted { shards: files.shards(&times).into_iter().map(read).collect(), ..Counted::default() })
    }
}

/// What all the disks have said. Their files come first.
#[derive(Default)]
pub(crate) struct Tally {
    keeps_from: u64,
    /// The files that there were when the forgotten node's disk was last listed, if any node remembers.
    seen: Option<FileSet>,
    /// Those that there are.
    files: FileSet,
    /// Those that are not [expected](Self::expect) yet, since that depends on every disk's files.
    marks: Vec<Mark>,
    /// Only their numbers.
    found: BTreeMap<ShardId, Excerpt>,
    /// For each shard's logs, the first checkpoint that is among the hours which are kept whole, and the last event that is known of.
    logs: BTreeMap<(ShardId, u64), (Checkpoint, u64)>,
}

impl Tally {
    /// Those that any disk has.
    pub fn hours(&self) -> Vec<u64> {
        self.files.keys().copied().collect()
    }

    /// Unless it `is_repeat`, the events that its checkpoints count are then expected.
    pub fn add(&mut self, Counted { files, keeps_from, shards, seen, marks }: Counted, is_repeat: bool) {
        let join = |all: &mut FileSet, more: FileSet| {
            more.into_iter().for_each(|(hour, shards)| all.entry(hour).or_default().extend(shards));
        };
        join(&mut self.files, files);
        seen.into_iter().for_each(|seen| join(self.seen.get_or_insert_default(), seen));
        self.keeps_from = self.keeps_from.max(keeps_from);
        self.marks.extend(marks.into_iter().filter(|_| !is_repeat));
        for (shard, excerpt) in shards {
            excerpt.checkpoints.iter().filter(|_| !is_repeat).for_each(|&it| self.expect(shard, it));
            self.found.entry(shard).or_default().add_numbers(excerpt);
        }
    }

    /// Once every disk has said which files it has.
    pub fn expect_known_logs(&mut self) {
        for Mark { shard, last, time_ms } in std::mem::take(&mut self.marks) {
            self.expect(shard, Checkpoint { time_ms, last, ..Checkpoint::first(last.log_ms) });
        }
    }

    pub fn expect(&mut self, shard: ShardId, checkpoint @ Checkpoint { last, time_ms, .. }: Checkpoint) {
        // Earlier hours were deleted on purpose, by `log.keep_days` or from every node, the forgotten one too.
        let firsts = self.seen.iter().flat_map(|seen| [seen, &self.files]).filter_map(|it| it.keys().next());
        let oldest = self.keeps_from.max(firsts.min().copied().unwrap_or(0));
        let first = match (last.log_ms + WRITTEN_WITHIN_MS) / HOUR_MS >= oldest
            && last.log_ms / HOUR_MS >= self.keeps_from
        {
            true => Checkpoint::first(last.log_ms),
            // An event may be filed under the hour before that in which it was numbered.
            false if time_ms / HOUR_MS > oldest => checkpoint,
            false => return,
        };
        let (earliest, number) = self.logs.entry((shard, last.log_ms)).or_insert((first, 0));
        (*earliest, *number) = (
            std::cmp::min_by_key(*earliest, first, |it| (it.last.number, it.time_ms)),
            last.number.max(*number),
        );
    }

    /// How many of the events that are expected are on none of the disks.
    pub fn missing(&self) -> u64 {
        let none = Excerpt::default();
        let missing = |(&(shard, log_ms), &(first, number)): (&(ShardId, u64), &(Checkpoint, u64))| {
            // With no word of what the forgotten node had, a log must reach back as far as `log.keep_days` lets it.
            let begins_late = self.seen.is_none() && first.time_ms / HOUR_MS > self.keeps_from + 1;
            let after = if begins_late { 0 } else { first.last.number };
            self.found.get(&shard).unwrap_or(&none).missing(after, Serial { log_ms, number })
        };
        self.logs.iter().map(missing).sum()
    }

    /// The hours of which some file has gone from all the disks since the forgotten node's was last listed.
    pub fn lost_hours(&self) -> Vec<u64> {
        let none = BTreeSet::new();
        let kept = self.seen.iter().flat_map(|seen| seen.range(self.keeps_from..));
        let lost = kept.filter(|(hour, shards)| !shards.is_subset(self.files.get(hour).unwrap_or(&none)));
        lost.map(|(&hour, _)| hour).collect()
    }
}

#[cfg(test)]
mod tests {
    use keel_functions::LogEntry;

    use super::*;
    use crate::block_log::fixtures::{Scratch, credentials, event, plan};
    use crate::block_log::known_logs::KnownLogs;
    use crate::block_log::{Entry, Files, Troubles};

    /// Which minutes a disk has, of a log that has an event and a checkpoint in each of 300.
    type Minutes = fn(u64) -> bool;

    fn checkpoint(number: u64) -> Checkpoint {
        let (_, LogEntry::Event(event, last)) = event(number) else { unreachable!() };
        Checkpoint { time_ms: event.time_ms, last, ..Checkpoint::first(last.log_ms) }
    }

    /// `seen` is what the forgotten node had, if the others remember. Hours before that of the minute `kept_from` have expired.
    fn tally(disks: &[Minutes], seen: Option<Minutes>, kept_from: u64) -> Tally {
        tally_knowing(disks, seen, kept_from, &[])
    }

    /// An earlier run of the first disk's node had heard of these entries.
    fn tally_knowing(disks: &[Minutes], seen: Option<Minutes>, kept_from: u64, heard: &[Entry]) -> Tally {
        tally_seen_at(checkpoint(301).time_ms, disks, seen, kept_from, heard)
    }

    fn tally_seen_at(
        at_ms: u64,
        disks: &[Minutes],
        seen: Option<Minutes>,
        kept_from: u64,
        heard: &[Entry],
    ) -> Tally {
        let keeps_from = checkpoint(kept_from).time_ms / HOUR_MS;
        let (folder, mut tally) = (Scratch::new(), Tally { keeps_from, ..Tally::default() });
        let disk = |(at, has): (usize, Minutes)| {
            let files = Files::at(folder.path().join(at.to_string()), plan());
            let entries = |number| [event(number), (ShardId(0), LogEntry::Checkpoint(checkpoint(number)))];
            files.append(&Vec::from_iter((1..=300).filter(|&it| has(it)).flat_map(entries))).unwrap();
            let mut disk = LocalDisk::new(files, None, Troubles::default());
            disk.known_logs.set_cluster(&credentials());
            disk
        };
        let disks = Vec::from_iter(disks.iter().copied().enumerate().map(disk));
        let mut earlier_run = KnownLogs::new(disks[0].files.clone(), None);
        earlier_run.set_cluster(&credentials());
        earlier_run.add(heard.iter().filter_map(Mark::of));
        earlier_run.save();
        if let Some(had) = seen {
            let listing = Listing::read(&disk((9, had)).files, None).unwrap();
            disks[0].last_seen.note(at_ms, &listing, [("n9", &listing)].into_iter());
        }
        let count = |tally: &mut Tally, hour| {
            let answer = |disk| Count { hour, forgotten: "n9".to_owned() }.answer(disk).unwrap();
            disks.iter().for_each(|disk| tally.add(answer(disk), false));
        };
        count(&mut tally, None);
        tally.expect_known_logs();
        tally.hours().into_iter().for_each(|hour| count(&mut tally, Some(hour)));
        tally
    }

    /// While the log has an owner.
    fn missing_of(mut tally: Tally) -> u64 {
        tally.expect(ShardId(0), checkpoint(300));
        tally.missing()
    }

    #[test]
    fn events_that_no_disk_has_are_missed_unless_their_hours_have_gone_from_all() {
        let missing = |disks: &[Minutes]| missing_of(tally(disks, Some(|it| it > 130), 0));
        assert_eq!(missing(&[|it| it % 2 == 0, |it| it % 2 == 1]), 0);
        assert_eq!(missing(&[|it| it < 100, |it| it >= 230]), 130);
        assert_eq!(missing(&[|it| it > 2]), 2);
        assert_eq!(missing(&[|it| it < 298]), 3);
        assert_eq!(missing(&[|it| it > 130]), 0);
        assert_eq!(missing(&[|it| it > 130 && it != 250]), 1);
    }

    #[test]
    fn oldest_hours_that_were_lost_are_missed_unless_they_have_expired() {
        for seen in [Some::<Minutes>(|_| true), None] {
            assert_eq!(missing_of(tally(&[|_| true], seen, 0)), 0);
            assert_eq!(missing_of(tally(&[|it| it > 130], seen, 0)), 130);
            for (kept_from, is_whole) in [(60, false), (240, true)] {
                let tally = tally(&[|it| it > 240], seen, kept_from);
                assert_eq!(tally.lost_hours().is_empty() && missing_of(tally) == 0, is_whole);
            }
        }
    }

    #[test]
    fn a_whole_log_that_has_ended_is_missed() {
        assert_eq!(tally(&[|_| false], Some(|_| true), 0).lost_hours().len(), 6);
        assert!(tally(&[|it| it > 130], Some(|it| it > 130), 0).lost_hours().is_empty());
    }

    fn mark(number: u64) -> Entry {
        (ShardId(0), LogEntry::Checkpoint(checkpoint(number)))
    }

    #[test]
    fn an_ended_log_that_shares_its_only_hour_with_the_next_is_missed() {
        let mut tally = tally_knowing(&[|_| false], Some(|it| it < 5), 0, &[mark(4), mark(2)]);
        let hour = checkpoint(5).time_ms / HOUR_MS;
        tally.add(Counted { files: [(hour, [ShardId(0)].into())].into(), ..Counted::default() }, false);
        tally.expect(ShardId(0), Checkpoint::first(checkpoint(5).time_ms));
        assert_eq!((tally.missing(), tally.lost_hours()), (4, vec![]));
    }

    #[test]
    fn an_ended_log_is_missed_though_every_node_has_restarted() {
        assert_eq!(tally_knowing(&[|_| false], None, 0, &[mark(300)]).missing(), 300);
        assert_eq!(tally_knowing(&[|it| it <= 130], None, 0, &[mark(300)]).missing(), 170);
        assert_eq!(tally_knowing(&[|_| false], None, 0, &[event(1), event(3)]).missing(), 3);
    }

    #[test]
    fn a_known_log_is_not_missed_if_it_is_whole_or_has_expired_or_was_taken_from_every_node() {
        assert_eq!(tally_knowing(&[|_| false, |_| true], None, 0, &[mark(300)]).missing(), 0);
        assert_eq!(tally_knowing(&[|_| false], None, 240, &[mark(100)]).missing(), 0);
        assert_eq!(tally_knowing(&[|it| it > 130], Some(|it| it > 130), 0, &[mark(20)]).missing(), 0);
    }

    #[test]
    fn a_known_log_is_not_missed_if_no_node_had_any_hour_left() {
        assert_eq!(tally_knowing(&[|_| false], Some(|_| false), 0, &[mark(300)]).missing(), 0);
        assert_eq!(tally_knowing(&[|_| false], Some(|_| true), 0, &[mark(300)]).missing(), 300);
    }

    #[test]
    fn a_listing_from_before_the_log_began_excuses_nothing() {
        let missing =
            |has| tally_seen_at(checkpoint(0).time_ms, &[has], Some(|_| false), 0, &[mark(20)]).missing();
        assert_eq!([missing(|it| it > 290), missing(|_| false)], [290, 20]);
    }

    /// It wrote the last two just before a blackout, and no other node heard of them.
    #[test]
    #[should_panic = "nobody misses them"]
    fn open_bug_events_that_only_the_forgotten_disk_got_before_a_blackout_are_missed() {
        let tally = tally_knowing(&[|it| it <= 298], Some(|_| true), 0, &[mark(298)]);
        assert!(tally.missing() > 0 || !tally.lost_hours().is_empty(), "nobody misses them");
    }

    /// They were taken from the forgotten node too, after its disk was last listed.
    #[test]
    #[should_panic = "they count as lost"]
    fn open_bug_hours_that_were_just_archived_are_not_missed() {
        assert!(tally(&[|it| it > 130], Some(|_| true), 0).lost_hours().is_empty(), "they count as lost");
    }
}
