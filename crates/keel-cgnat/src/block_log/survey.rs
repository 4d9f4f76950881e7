//! Which blocks a subscriber had, by the logs of all shards.
//!
//! No checkpoint says whose shard it is, and a subscriber changes shard when its prefix is pinned or gets another length. Its old blocks
//! then rest in one shard while it has new ones in another. So each shard's log is judged by itself, and all must be whole.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use keel_state::ShardId;

use super::calendar::{logs, overlap};
use super::gap::Gap;
use super::{Answer, Excerpt};

/// What the shards that have been searched say of one subscriber.
pub struct Survey {
    times: RangeInclusive<u64>,
    /// The operator's word for how many shards there were, where no log says.
    given: Option<u16>,
    shards: BTreeMap<ShardId, Searched>,
}

struct Searched {
    answer: Answer,
    logs: Vec<Log>,
}

/// One log of one shard.
struct Log {
    /// Those that it is known to have run through.
    dates: RangeInclusive<u64>,
    /// The `cluster.shards` that it names.
    shards: Option<u16>,
    has_subscriber: bool,
}

impl Survey {
    /// For `times`, in milliseconds since 1970. The number of shards that is `given` counts only for logs that lack one.
    pub fn new(times: RangeInclusive<u64>, given: Option<u16>) -> Self {
        Self { times, given, shards: BTreeMap::new() }
    }

    /// Takes all that was found of the subscriber in one shard at `now_ms`, in place of any earlier search of it.
    pub fn add(&mut self, shard: ShardId, excerpt: Excerpt, now_ms: u64) -> &mut Answer {
        let mut found = Vec::new();
        for (log_ms, checkpoints) in logs(&excerpt) {
            let dates = checkpoints.iter().flat_map(|it| [it.era.from_ms, it.time_ms]);
            found.push(Log {
                dates: dates.clone().fold(log_ms, u64::min)..=dates.fold(log_ms, u64::max),
                shards: excerpt.shard_counts.get(&log_ms).copied(),
                has_subscriber: excerpt.events.iter().filter_map(|it| it.1).any(|it| it.log_ms == log_ms),
            });
        }
        let searched = Searched { answer: Answer::of_blocks(excerpt, &self.times, now_ms), logs: found };
        &mut self.shards.entry(shard).insert_entry(searched).into_mut().answer
    }

    /// The shards that there are known to have been at that time, and that have not been added.
    pub fn unsearched(&self) -> Vec<ShardId> {
        (0..self.count()).map(ShardId).filter(|shard| !self.shards.contains_key(shard)).collect()
    }

    /// Those, and the next shard if no log says how many there were. Only its files can show whether there was one.
    pub fn wanted(&self) -> Vec<ShardId> {
        let count = self.count();
        let is_open = count > 0 && self.stored_count().is_none();
        let next = Some(ShardId(count)).filter(|it| is_open && !self.shards.contains_key(it));
        self.unsearched().into_iter().chain(next).collect()
    }

    /// All that those shards can say together.
    pub fn answer(&self) -> Answer {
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
        let is_counted = self.stored_count().is_some() || count > 0 && self.given == Some(count);
        let gap = if !is_counted && !self.cluster().any(|(_, log)| log.has_subscriber) {
            Some(Gap::NoLog)
        } else if let Some(&shard) = self.unsearched().first() {
            Some(Gap::NoLogOf(shard))
        } else {
            (!is_counted).then_some(Gap::Uncounted(count))
        };
        Answer { gap: all.gap.or(gap), ..all }
    }

    /// How many shards the logs of that time say there were.
    fn stored_count(&self) -> Option<u16> {
        self.cluster().filter_map(|(_, log)| log.shards).max()
    }

    /// How many there were, at the least.
    fn count(&self) -> u16 {
        let given = self.given.filter(|_| self.stored_count().is_none()).unwrap_or(0);
        let least =
            |(shard, log): (ShardId, &Log)| log.shards.unwrap_or(shard.0.saturating_add(1).max(given));
        self.cluster().map(least).max().unwrap_or(0)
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
