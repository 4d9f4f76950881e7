//! What no line of the log says: which cluster an event is from, which periods a collector may lack, and since when a disk can be trusted.
//!
//! Each node keeps that in the file `NODE/chronicle.json`, and the nodes [tell each other](keeper) all that they know. Any two
//! versions can be merged, in any order, so the loss of some of these files costs nothing.

mod clusters;
mod disks;
mod feed;
pub(super) mod keeper;
mod periods;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use keel_functions::EventKind;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

pub(super) use self::clusters::{Cluster, Clusters};
use self::disks::Disk;
use self::feed::Standing;
pub(crate) use self::feed::{Feed, in_seconds};
pub(crate) use self::keeper::{Exchange, consult};
pub(super) use self::periods::{Period, Periods, span};
use crate::process::calendar_ms;

/// A time that is further ahead is from a wrong calendar, and would outlast all the right ones.
const SKEW_MS: u64 = 60_000;

/// All that is stored and told.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Facts {
    clusters: Clusters,
    /// By [`Feed::key`].
    feeds: BTreeMap<String, Standing>,
    /// By the name of its node.
    disks: BTreeMap<String, Disk>,
}

/// One node's copy, or a command's.
#[derive(Clone)]
pub(crate) struct Chronicle(Arc<Shared>);

struct Shared {
    node: String,
    /// Tells this run's gaps from all others.
    lot: u64,
    state: Mutex<State>,
    /// For what the others should hear of soon.
    news: Notify,
}

#[derive(Default)]
struct State {
    facts: Facts,
    /// Those that this node has, each with its collector's address.
    feeds: BTreeMap<Feed, String>,
    /// The names of the nodes that were last in contact.
    present: BTreeSet<String>,
    /// The last comparison of this node's hours that other nodes have been told of.
    told_ms: u64,
    is_loaded: bool,
    is_on_disk: bool,
    /// Whether it has yet to hear what the others know.
    is_asking: bool,
}

impl Chronicle {
    /// For a run of a `node` that begins now.
    pub fn new(node: &str, cluster: &str, first_block: Option<[u16; 2]>) -> Self {
        let cluster = Cluster { name: cluster.to_owned(), first_block: first_block.unwrap_or_default() };
        let facts = Facts { clusters: Clusters::new(cluster, calendar_ms()), ..Facts::default() };
        let state = Mutex::new(State { facts, ..State::default() });
        Self(Arc::new(Shared { node: node.to_owned(), lot: rand::random(), state, news: Notify::new() }))
    }

    pub(super) fn clusters(&self) -> Clusters {
        self.state().facts.clusters.clone()
    }

    /// This cluster's shards have reported an event of that time.
    pub(super) fn note_running(&self, time_ms: u64) {
        self.state().facts.clusters.note_running(time_ms);
    }

    pub(super) fn add_feed(&self, feed: Feed, address: &str) {
        self.state().feeds.insert(feed, address.to_owned());
    }

    /// The collector may lack events of these `periods`.
    pub(super) fn note_gaps(&self, feed: &Feed, periods: &Periods) {
        self.add_gaps(&mut self.state().facts, feed, periods, false);
    }

    /// Events of this `period` are about to be deleted from this node's disk.
    pub(super) fn note_deletion(&self, kind: EventKind, period @ [_, last_ms]: Period) {
        let State { facts, feeds, .. } = &mut *self.state();
        for feed in feeds.keys().filter(|feed| feed.kind == kind) {
            let Some(standing) = facts.feeds.get(&feed.key()) else { continue };
            let periods = match standing.sent_ms.get(&self.0.node).is_some_and(|&sent_ms| sent_ms <= last_ms)
            {
                true => Periods::from_iter([period]),
                false => standing.all(|it| &it.lacking).within(period),
            };
            self.add_gaps(facts, feed, &periods, true);
        }
    }

    fn add_gaps(&self, facts: &mut Facts, feed: &Feed, periods: &Periods, is_deleted: bool) {
        if !periods.is_empty() {
            let standing = facts.feeds.entry(feed.key()).or_default();
            standing.gaps.entry(self.0.lot).or_default().add(periods, is_deleted);
            self.0.news.notify_one();
        }
    }

    /// For `keel status`.
    pub fn warnings(&self) -> Vec<String> {
        let State { facts, feeds, .. } = &*self.state();
        let lacking = |feed: &Feed| Some(facts.feeds.get(&feed.key())?.all(|it| &it.lacking));
        feeds.keys().flat_map(|feed| feed.warnings(lacking(feed).unwrap_or_default())).collect()
    }

    /// The collector has been sent all that the disks have of this `period`. Returns what it may lack all the same, since they had deleted it.
    pub fn fill(&self, feed: &Feed, period: Period) -> Periods {
        let mut state = self.state();
        let Some(standing) = state.facts.feeds.get_mut(&feed.key()) else { return Periods::default() };
        let deleted = standing.all(|it| &it.deleted).within(period);
        standing.gaps.values_mut().for_each(|gaps| gaps.fill(period));
        deleted
    }

    /// The collector has all that this node's disk had at that time.
    pub(super) fn note_sent(&self, feed: &Feed, time_ms: u64) {
        let facts = &mut self.state().facts;
        advance(
            facts.feeds.entry(feed.key()).or_default().sent_ms.entry(self.0.node.clone()).or_default(),
            time_ms,
        );
    }

    /// The same, unless anything has been noted.
    pub(super) fn begin_sending(&self, feed: &Feed, time_ms: u64) {
        let facts = &mut self.state().facts;
        facts.feeds.entry(feed.key()).or_default().sent_ms.entry(self.0.node.clone()).or_insert(time_ms);
    }

    /// The time up to which the collector has all that the nodes in contact had, if any of them sends to it.
    pub(super) fn sent_by_others_ms(&self, feed: &Feed) -> Option<u64> {
        let state = self.state();
        let others = state
            .facts
            .feeds
            .get(&feed.key())?
            .sent_ms
            .iter()
            .filter(|(node, _)| state.present.contains(*node));
        others.map(|(_, &time_ms)| time_ms).min()
    }

    /// Whether it has yet to hear what the others know.
    pub(super) fn is_asking(&self) -> bool {
        self.state().is_asking
    }

    fn facts(&self) -> Facts {
        self.state().facts.clone()
    }

    fn merge(&self, Facts { clusters, feeds, disks }: Facts) {
        let (facts, mut is_news) = (&mut self.state().facts, false);
        facts.clusters.merge(clusters);
        for (key, standing) in feeds {
            is_news |= facts.feeds.entry(key).or_default().merge(standing);
        }
        for (node, disk) in disks {
            is_news |= facts.disks.entry(node).or_default().merge(disk);
        }
        if is_news {
            self.0.news.notify_one();
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.state.lock().expect("nothing panics under this lock")
    }
}

/// Keeps the later of two times, but for one that has not come yet.
fn advance(known_ms: &mut u64, time_ms: u64) {
    let latest_ms = calendar_ms() + SKEW_MS;
    *known_ms = [*known_ms, time_ms].into_iter().filter(|&it| it <= latest_ms).max().unwrap_or(0);
}
