//! Has a peer write this node's failovers, and the backups that its exposed shards need, when it cannot: it is cut off from etcd,
//! or the thread that talks to etcd is late or has hung.
//!
//! Only a shard's holders may decide its next entry, but a [`Proposal`] is safe whoever sends it, and whenever. The node
//! learns the outcome from heartbeats, as does any whose map is [behind](super::catch_up).

use keel_state::{Cause, Entry, Member, NodeId, ShardId, Standing, Time};

use super::{Control, REWRITES_AT_ONCE};
use crate::detector::Peer;
use crate::heartbeat::Fitness;
use crate::{Proposal, Rewrite};

impl Control {
    /// Puts the most urgent of the rewrites into a heartbeat. The peers take turns, since one may be wrong about its own reach.
    pub(super) fn delegate(&mut self, now: Time, rewrites: &[Rewrite]) {
        // Any rewrite ends the wait for an enlisted copy, which may have failed, and so counts as one.
        let has_enlisted = |shard: ShardId| {
            let standing = self.reports[shard.index()].map(|report| report.standing);
            matches!(standing, Some(Standing::Owner { has_enlisted: true, .. }))
        };
        let is_failover = |rewrite: &&Rewrite| rewrite.new.cause.is_failover() || has_enlisted(rewrite.shard);
        let reconciler = self.reconciler(now);
        let covers = |it: &&Rewrite| it.old.as_ref().is_some_and(|old| reconciler.covers(old, &it.new));
        let mut urgent: Vec<_> =
            rewrites.iter().filter(is_failover).take(REWRITES_AT_ONCE).cloned().collect();
        // Packets wait for a failover, and only so much fits in a heartbeat.
        if urgent.is_empty() {
            urgent.extend(rewrites.iter().filter(covers).take(REWRITES_AT_ONCE).cloned());
        }
        // Planned moves that nobody writes would keep their turns for ever. This asks the reconciler anew, which a node may not do
        // if it was replaced, or its map or the store is behind. But such a node plans no rewrites, and so never gets here:
        // `Pace::admits` refuses an empty list.
        if urgent.is_empty() {
            let rewrite = |(shard, new)| Rewrite { shard, old: self.map.get(shard).cloned(), new };
            urgent.extend(reconciler.first_cover().map(rewrite));
        }
        let writers = self.detector.peers().filter(|peer| self.is_present(peer) && peer.view.reaches_store);
        let turn = self.delegations % writers.clone().count().max(1);
        let writer = writers.map(|peer| peer.member.node).nth(turn);
        if let Some(writer) = writer.filter(|_| !urgent.is_empty()) {
            self.delegate_to(writer, &urgent);
            self.delegations += 1;
        }
    }

    pub(super) fn delegate_to(&mut self, writer: NodeId, rewrites: &[Rewrite]) {
        self.delegated = Some((writer, self.proposals(rewrites).swap_remove(0)));
        self.answers_due.push(writer);
    }

    /// A store that went backwards would take the swaps of a node with an old map, and only this node may know that it did.
    pub(super) fn propose_for(&mut self, from: Member, proposal: Proposal) {
        let is_its_failover = |Rewrite { shard, old, new }: &Rewrite| {
            shard.index() < self.settings.shards
                && old.as_ref().is_some_and(|old| {
                    (old.lists(from) || new.cause == Cause::Recovery) && old.epoch < new.epoch
                })
                && new.is_well_formed()
                && new.owner == from
        };
        if self.store_is_behind == Some(false) && proposal.rewrites.iter().all(is_its_failover) {
            self.pool.add(proposal);
        }
    }

    /// Whether the others could do without this node. Most peers, and enough to hold a shard, must be heard and be able to
    /// write the failovers that would replace it. And it must not have what may be a shard's last complete copy.
    pub fn can_be_spared(&self, now: Time) -> bool {
        self.can_be_spared_by(now, |peer| !matches!(peer.view.fitness, Fitness::Aside(_)))
    }

    pub(super) fn is_heard(&self, now: Time, peer: &Peer) -> bool {
        now.since(peer.heard_at) <= self.settings.max_timeout + self.detector.slack()
    }

    /// The same, without the peers that do not `count`.
    pub(super) fn can_be_spared_by(&self, now: Time, counts: impl Fn(&Peer) -> bool) -> bool {
        let is_heard = |peer: &Peer| self.is_heard(now, peer) && counts(peer);
        let able = self.detector.peers().filter(|peer| is_heard(peer) && peer.view.reaches_store).count();
        let is_there = |member: Member| {
            self.detector.peer(member.node).is_some_and(|peer| peer.member == member && is_heard(peer))
        };
        let is_needed = |(shard, entry): (ShardId, Option<&Entry>)| {
            entry.is_some_and(|entry| entry.lists(self.me) && !self.others_lead(shard, entry, is_there))
        };
        able >= 2 && 2 * able > self.detector.peers().count() && !self.map.iter().any(is_needed)
    }

    /// Whether another node that `is_there` owns the shard, or could take it over.
    fn others_lead(&self, shard: ShardId, entry: &Entry, is_there: impl Fn(Member) -> bool) -> bool {
        let report = self.reports[shard.index()].filter(|report| report.epoch == entry.epoch);
        match report.map(|report| report.standing) {
            _ if entry.owner != self.me => is_there(entry.owner),
            Some(Standing::Owner { complete_backups, .. }) => {
                let mut backups = entry.backups.iter().enumerate();
                backups.any(|(at, &backup)| complete_backups >> at & 1 == 1 && is_there(backup))
            }
            standing => standing == Some(Standing::LogOnly),
        }
    }
}
