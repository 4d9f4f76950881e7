//! Which blocks a subscriber had, by the logs of all shards.
//!
//! No checkpoint says whose shard it is, and a subscriber changes shard when its prefix is pinned or gets another length. Its old blocks
//! then rest in one shard while it has new ones in another. So each shard's log is judged by itself, and all must be whole.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use keel_functions::Plan;
use keel_state::ShardId;

use super::calendar::{logs, overlap};
use super::census::{Census, are_all, could_be_all};
use super::gap::Gap;
use super::{Answer, CHECKPOINT_EVERY, Excerpt};

/// What the shards that have been searched say of one subscriber.
pub struct Survey {
    times: RangeInclusive<u64>,
    shards: BTreeMap<ShardId, Searched>,
}

struct Searched {
    answer: Answer,
    logs: Vec<Log>,
    /// Whether both of the disks that it was written to at that time were searched.
    is_on_two_disks: bool,
}

/// One log of one shard.
struct Log {
    /// Those that it is known to have run through.
    dates: RangeInclusive<u64>,
    census: Census,
    has_subscriber: bool,
}

impl Survey {
    /// For `times`, in milliseconds since 1970.
    pub fn new(times: RangeInclusive<u64>) -> Self {
        Self { times, shards: BTreeMap::new() }
    }

    /// Takes all that was found of the subscriber in one shard at `now_ms`, in place of any earlier search of it.
    pub fn add(&mut self, shard: ShardId, excerpt: Excerpt, now_ms: u64) -> &mut Answer {
        let mut found = Vec::new();
        for (log_ms, checkpoints) in logs(&excerpt) {
            let dates = checkpoints.iter().flat_map(|it| [it.era.from_ms, it.time_ms]);
            found.push(Log {
                dates: dates.clone().fold(log_ms, u64::min)..=dates.fold(log_ms, u64::max),
                census: excerpt.censuses.get(&log_ms).cloned().unwrap_or_default(),
                has_subscriber: excerpt.events.iter().filter_map(|it| it.1).any(|it| it.log_ms == log_ms),
            });
        }
        let near_ms = 2 * CHECKPOINT_EVERY.as_millis() as u64;
        let near = self.times.start().saturating_sub(near_ms)..=self.times.end() + near_ms;
        let is_on_two_disks = excerpt.twice_ms.range(near).next().is_some();
        let searched = Searched {
            answer: Answer::of_blocks(excerpt, &self.times, now_ms),
            logs: found,
            is_on_two_disks,
        };
        &mut self.shards.entry(shard).insert_entry(searched).into_mut().answer
    }

    /// The shards that there are known to have been at that time, and that have not been added.
    pub fn unsearched(&self) -> Vec<ShardId> {
        (0..self.count()).map(ShardId).filter(|shard| !self.shards.contains_key(shard)).collect()
    }

    /// Those, and the next shard if no log says how many there were. Only its files can show whether there was one.
    pub fn wanted(&self) -> Vec<ShardId> {
        let count = self.count();
        let is_open = count > 0 && self.cluster().all(|(_, log)| log.census.shards.is_none());
        let next = Some(ShardId(count)).filter(|it| is_open && !self.shards.contains_key(it));
        self.unsearched().into_iter().chain(next).collect()
    }

    /// All that those shards can say together. `plan` is the operator's, for copies of files.
    pub fn answer(&self, plan: Option<&Plan>) -> Answer {
        let count = self.count();
        // Any further shards were another cluster's. If no log ran at that time, each can say why.
        let mut shards =
            Vec::from_iter(self.shards.iter().filter(|(shard, _)| shard.0 < count || count == 0));
        // The gap of the subscriber's own shard says most.
        shards.sort_by_key(|(_, it)| !it.logs.iter().any(|log| log.has_subscriber));
        let mut all = Answer::default();
        for (&shard, Searched { answer, .. }) in shards {
            let gap = answer.gap.map(|gap| if gap == Gap::NoLog { Gap::NoLogOf(shard) } else { gap });
            all.merge(Answer { gap, ..answer.clone() });
        }
        let censuses = Vec::from_iter(self.cluster().map(|(_, log)| &log.census));
        let gap = if !self.cluster().any(|(_, log)| log.has_subscriber || log.census.shards.is_some()) {
            Some(Gap::NoLog)
        } else if let Some(&shard) = self.unsearched().first() {
            Some(Gap::NoLogOf(shard))
        } else {
            (!are_all(&censuses, count, plan) && !self.lacks_no_disk(count, plan))
                .then_some(Gap::Uncounted(count))
        };
        Answer { gap: all.gap.or(gap), ..all }
    }

    /// Each node keeps another's second copies. So if a further shard's disks had been left out, one of these would lack a copy.
    /// That fails where some nodes keep only each other's, or files were deleted, so the events must not speak against it.
    fn lacks_no_disk(&self, count: u16, plan: Option<&Plan>) -> bool {
        let mut censuses = vec![Census::default(); count.into()];
        for (shard, log) in self.cluster().filter(|(shard, _)| shard.0 < count) {
            censuses[shard.index()].merge(log.census.clone());
            plan.inspect(|plan| censuses[shard.index()].compare(shard, plan));
        }
        self.shards.range(..ShardId(count)).all(|(_, it)| it.is_on_two_disks) && could_be_all(&censuses)
    }

    /// How many shards there were at that time, at the least.
    fn count(&self) -> u16 {
        self.cluster()
            .map(|(shard, log)| log.census.shards.unwrap_or(shard.0.saturating_add(1)))
            .max()
            .unwrap_or(0)
    }

    /// The logs that ran at that time, or at any time beside one that did.
    fn cluster(&self) -> impl Iterator<Item = (ShardId, &Log)> {
        let all = self.shards.iter().flat_map(|(&shard, it)| it.logs.iter().map(move |log| (shard, log)));
        let running = all.clone().map(|(_, log)| log.dates.clone()).filter(|it| overlap(it, &self.times));
        let dates =
            running.reduce(|one, other| *one.start().min(other.start())..=*one.end().max(other.end()));
        all.filter(move |(_, log)| dates.as_ref().is_some_and(|dates| overlap(dates, &log.dates)))
    }
}
