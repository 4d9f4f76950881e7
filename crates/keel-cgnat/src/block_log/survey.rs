//! Which blocks a subscriber had, by the logs of all shards.
//!
//! No checkpoint says whose shard it is, and a subscriber changes shard when its prefix is pinned or gets another length. Its old blocks
//! then rest in one shard while it has new ones in another. So each shard's log is judged by itself, and all must be whole.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use keel_functions::{AddressRange, Plan};
use keel_state::ShardId;

use super::calendar::{logs, overlap};
use super::gap::Gap;
use super::{Answer, Excerpt};

/// What the shards that have been searched say of one subscriber.
pub struct Survey {
    times: RangeInclusive<u64>,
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
    /// How many its cluster had. Logs of 0.2.0 and earlier do not say.
    shards: Option<u16>,
    addresses: Vec<AddressRange>,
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
                shards: excerpt.shards.get(&log_ms).copied(),
                addresses: excerpt.addresses.get(&log_ms).cloned().unwrap_or_default(),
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

    /// The answer from the nodes of a cluster with so many `shards`, of which some were `silent`.
    pub fn answer_of_nodes(&self, shards: u16, silent: usize) -> Answer {
        // Each shard's files are on two disks, so it takes two nodes to hide one. Otherwise fewer shards are those of a smaller
        // cluster, or what is left since nodes were forgotten.
        self.answer((silent > 1 || self.count() >= shards).then_some(shards))
    }

    /// The answer from copies of files. The operator's `plan` tells of further shards only if it has addresses that these lack.
    pub(super) fn answer_of_archive(&self, plan: Option<&Plan>) -> Answer {
        let tells_of_more = |plan: &Plan| {
            let ranges = self.cluster().flat_map(|(_, log)| &log.addresses);
            let logged = BTreeSet::from_iter(ranges.flat_map(|it| it.first()..=it.last()));
            let pool = (0..plan.shards()).flat_map(|shard| plan.addresses_of(ShardId(shard)));
            pool.flat_map(|it| it.first()..=it.last()).any(|address| !logged.contains(&address))
        };
        self.answer(
            plan.filter(|plan| self.count() >= plan.shards() || tells_of_more(plan)).map(Plan::shards),
        )
    }

    /// All that those shards can say together. Where no log says how many shards there were, that is taken to be `at_least` so many.
    /// If that is unknown too, the files may be those of only the first shards, and cannot show that the subscriber had no port.
    pub(super) fn answer(&self, at_least: Option<u16>) -> Answer {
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
        let is_stated = self.cluster().any(|(_, log)| log.shards.is_some());
        let is_its_cluster = is_stated || self.cluster().any(|(_, log)| log.has_subscriber);
        let has_last = is_stated || at_least.map_or(!all.holders.is_empty(), |least| count >= least);
        let lacking = self.unsearched().first().copied().or((!has_last).then_some(ShardId(count)));
        let gap = if is_its_cluster { lacking.map(Gap::NoLogOf) } else { Some(Gap::NoLog) };
        Answer { gap: all.gap.or(gap), ..all }
    }

    /// How many shards there were at that time, at the least.
    fn count(&self) -> u16 {
        self.cluster().map(|(shard, log)| log.shards.unwrap_or(shard.0.saturating_add(1))).max().unwrap_or(0)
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
