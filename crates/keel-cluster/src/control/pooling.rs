//! Has one node write the failovers of all, when a large cluster has lost many nodes at once.
//!
//! etcd tells every node of each transaction in a message of its own. If each survivor wrote one, its work would grow with the
//! square of the cluster. So they all [delegate](super::delegation) to the same peer, which fills a few transactions with what it is sent.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_state::{Cause, Entry, NodeId, ShardId, Time};

use super::planning::proposals;
use super::silence::{MANY, Side};
use super::{Action, Control};
use crate::{Failover, Proposal, Rewrite};

/// The writer sends what has come no more often than this.
const SEND_EVERY: Duration = Duration::from_millis(5);
/// It may be slow, or wrong about reaching etcd. So the next has its turn after this long, and after that each node writes for itself.
const TURN: Duration = Duration::from_millis(40);
const TURNS: u32 = 2;
/// For so long after such a loss, kept copies are not let go. That is never urgent, and takes a transaction for each.
const RUSH: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct Pool {
    /// Since when this node has had failovers of its own.
    wanted_since: Option<Time>,
    /// What peers have asked it to write, until the map has moved on.
    rewrites: BTreeMap<ShardId, Pooled>,
    /// When the next may be sent, and whether any are to be.
    send_at: Time,
    has_due: bool,
}

struct Pooled {
    rewrite: Rewrite,
    evictions: Vec<Failover>,
    /// When it was first sent. It is repeated only along with those that were sent with it, or a write that is under way would hold up new ones.
    batch: Option<Time>,
    is_due: bool,
}

impl Pool {
    pub fn add(&mut self, Proposal { rewrites, failovers }: Proposal) {
        for rewrite in rewrites {
            let was_holder =
                |it: &&Failover| rewrite.old.as_ref().is_some_and(|old| old.is_holder(it.member));
            let evictions = failovers.iter().filter(was_holder).copied().collect();
            let batch = self.rewrites.get(&rewrite.shard).and_then(|earlier| earlier.batch);
            self.rewrites.insert(rewrite.shard, Pooled { rewrite, evictions, batch, is_due: true });
            self.has_due = true;
        }
    }

    pub fn deadline(&self) -> Time {
        if self.has_due { self.send_at } else { Time::NEVER }
    }
}

impl Control {
    /// Proposes what peers have delegated, if it is time to.
    pub(super) fn send_pooled(&mut self, now: Time) {
        if now < self.pool.deadline() {
            return;
        }
        (self.pool.send_at, self.pool.has_due) = (now + SEND_EVERY, false);
        // One that has been overtaken would fail the whole transaction.
        let epoch = |entry: Option<&Entry>| entry.map(|it| it.epoch);
        self.pool.rewrites.retain(|&shard, it| epoch(self.map.get(shard)) <= epoch(it.rewrite.old.as_ref()));
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        for pooled in self.pool.rewrites.values_mut() {
            if std::mem::take(&mut pooled.is_due) {
                batches.entry(*pooled.batch.get_or_insert(now)).or_default().push(pooled.rewrite.clone());
            }
        }
        let evictions = |rewrite: &Rewrite| self.pool.rewrites[&rewrite.shard].evictions.clone();
        let all: Vec<_> = batches.values().flat_map(|batch| proposals(batch, &evictions)).collect();
        self.actions.extend(all.into_iter().map(Action::Propose));
    }

    /// After a great loss, takes out the `rewrites` that can wait. Returns the peer that is to write the rest, if any.
    pub(super) fn pool_with_others(&mut self, now: Time, rewrites: &mut Vec<Rewrite>) -> Option<NodeId> {
        let is_failover = |rewrite: &Rewrite| rewrite.new.cause.is_failover();
        let since = rewrites.iter().any(is_failover).then(|| self.pool.wanted_since.unwrap_or(now));
        self.pool.wanted_since = since;
        let lost = self.sides.values().filter(|&&side| side == Side::Theirs).count();
        if self.detector.period() == 1
            || lost < MANY
            || self.cut_at(now).is_none_or(|at| now.since(at) >= RUSH)
        {
            return None;
        }
        // Until the sides are known, the survivors would not choose the same writer. And a rival for one shard fails a whole transaction.
        if self.sides.values().any(|&side| side == Side::Unknown) || self.has_rival_writers() {
            return None;
        }
        rewrites.retain(|rewrite| rewrite.new.cause != Cause::Protected);
        let turn = (0..TURNS).find(|turn| since.is_some_and(|since| now.since(since) < TURN * (turn + 1)))?;
        let peers = self.detector.peers().filter(|peer| peer.view.reaches_store).map(|peer| peer.member.node);
        let peers = peers.filter(|node| self.sides.get(node) == Some(&Side::Ours));
        let mut writers: Vec<_> = peers.chain(self.reaches_store.then_some(self.me.node)).collect();
        writers.sort_unstable();
        // A heartbeat carries one proposal, and only failovers.
        let fits = rewrites.iter().all(is_failover) && self.proposals(rewrites).len() == 1;
        writers.get(turn as usize).copied().filter(|&writer| fits && writer != self.me.node)
    }
}
