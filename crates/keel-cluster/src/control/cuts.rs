//! Tells the workers of faults that keep only some packets from their shards (rule 9).
//!
//! One is a router that the cluster has lost, and another a shard that has stopped, and so passes on no hairpin.
//! The third is a [partition](super::partitions) in which the far side stays in the routes. It is *suspected* unless that side's beacons say that
//! it has left them. Steering makes no difference: some addresses are never steered, and the
//! routes to the others may go stale in a partition. A router with no BFD that sends nothing is suspected too.

use std::collections::{BTreeMap, BTreeSet};

use keel_state::{Cut, Entry, Member, NodeId, SHORTEST_OUTAGE, ShardId, Time};

use super::{Action, Control};
use crate::detector::Peer;
use crate::paths::Grade;
use crate::{Command, Opinions};

#[derive(Default)]
pub(super) struct Cuts {
    of_routes: Vec<Cut>,
    /// When each peer last made a beacon that claimed no shard.
    pub withdrawn_at: BTreeMap<NodeId, Time>,
    /// Whether all lost peers' hand-offs still arrive.
    gets_hand_offs: bool,
    /// What the workers were last told.
    told: Vec<Cut>,
    unfed: Vec<ShardId>,
    /// What this node [says](crate::heartbeat::View::has_recovered) of itself.
    pub has_recovered: bool,
}

impl Control {
    /// Takes in the [routes](Cut::Routes) that this node lacks, and most others too.
    pub fn set_lost_routes(&mut self, cuts: &[Cut]) {
        if self.cuts.of_routes != cuts {
            (self.cuts.of_routes, self.plan_at) = (cuts.to_vec(), Time::default());
        }
    }

    pub(super) fn review_cuts(&mut self, now: Time, lost: &BTreeSet<NodeId>) {
        self.cuts.gets_hand_offs = self.gets_hand_offs_from(now, lost);
        let unfed = if self.is_fed_from_afar() { self.shards_unknown_to(lost) } else { Vec::new() };
        if self.cuts.unfed != unfed {
            self.cuts.unfed.clone_from(&unfed);
            self.actions.push_back(Action::Worker(Command::Unfed(unfed)));
        }
        // The shards of a node that has left the routes have an outage of their own, and those that it gets later had none.
        let missed = if self.is_routed { lost } else { &BTreeSet::new() };
        let doubted = self.may_draw_packets(now, missed);
        let absent = if self.is_fed_from_afar() { &[] } else { &doubted[..] };
        let is_parted = self.review_partitions(now, lost, absent);
        self.cuts.has_recovered = self.reconciler(now).has_recovered();
        let stopped = self.shards_stopped_by(missed);
        let mut cuts = if self.makes_do() { self.routes_done_without() } else { self.cuts.of_routes.clone() };
        for cut in self.routes_without_bgp() {
            cuts.extend((!cuts.contains(cut)).then(|| cut.clone()));
        }
        let is_doubtful = !doubted.is_empty() || self.forwarding.is_doubtful && !self.has_exits();
        cuts.extend((!stopped.is_empty()).then(|| Cut::Shards(stopped.into())));
        cuts.extend(is_parted.then_some(Cut::Partition));
        cuts.extend(is_doubtful.then_some(Cut::Suspected));
        if self.cuts.told != cuts {
            self.cuts.told.clone_from(&cuts);
            self.actions.push_back(Action::Worker(Command::Cuts(cuts)));
        }
    }

    /// Whether this node has left the routes for a partition that is only one-way, so that its shards' packets go on coming.
    pub(super) fn is_fed_from_afar(&self) -> bool {
        self.is_isolated() && self.cuts.gets_hand_offs
    }

    /// Whether these peers are heard, and their workers' datagrams arrive.
    fn gets_hand_offs_from(&self, now: Time, lost: &BTreeSet<NodeId>) -> bool {
        let peers = || lost.iter().map(|&node| self.detector.peer(node));
        let patience = self.timers().timeout() + self.detector.slack();
        let arrives =
            |peer: &Peer| now.since(peer.heard_at) < patience && peer.connection.inbound >= Grade::Lossy;
        peers().all(|peer| peer.is_some_and(arrives))
            && peers().flatten().any(|peer| peer.view.ready && !peer.view.unrouted)
    }

    /// This node's shards that the `lost` peers may not know to be its own, since they hear of no entry from this side.
    fn shards_unknown_to(&self, lost: &BTreeSet<NodeId>) -> Vec<ShardId> {
        let cut_at = lost.iter().filter_map(|&node| Some(Opinions::peer(&self.detector, node)?.since)).min();
        let is_known = |shard| self.map.learnt_at(shard).map(|at| at + SHORTEST_OUTAGE) < cut_at;
        let own = self.map.iter().filter(|(_, entry)| entry.is_some_and(|it| it.owner == self.me));
        own.map(|(shard, _)| shard).filter(|&shard| !is_known(shard)).collect()
    }

    /// The shards that may not serve while these `nodes` are lost, in order. Each lacks a holder, or its owner may be waiting for
    /// those of a past epoch (rule 14). An entry keeps its past long after that.
    fn shards_stopped_by(&self, nodes: &BTreeSet<NodeId>) -> Vec<ShardId> {
        let is_lost = |it: Member| nodes.contains(&it.node) || self.members.has_ended(it);
        let has_recovered = |owner: Member| match self.detector.peer(owner.node) {
            _ if owner == self.me => self.cuts.has_recovered,
            peer => peer.is_some_and(|it| it.member == owner && self.is_present(it) && it.view.has_recovered),
        };
        let is_stopped = |entry: &Entry| {
            entry.holders().any(is_lost)
                || entry.past.iter().any(|it| it.holders.iter().copied().all(is_lost))
                    && !has_recovered(entry.owner)
        };
        let entries = self.map.iter().take_while(|_| !nodes.is_empty());
        entries.filter_map(|(shard, entry)| is_stopped(entry?).then_some(shard)).collect()
    }

    /// The lost peers that may be in the routes. That takes a shard, and so two nodes that have not been drained.
    fn may_draw_packets(&self, now: Time, lost: &BTreeSet<NodeId>) -> Vec<Member> {
        let is_drained =
            |it: Member| self.members.is_draining(it.node) && self.map.partners_of(it).is_empty();
        let lost = lost.iter().filter_map(|&node| {
            self.detector.peer(node).map(|it| it.member).or_else(|| Some(self.addressee(node)?.member))
        });
        let mut lost: Vec<_> = lost.filter(|&it| !is_drained(it)).collect();
        let has_left =
            |node| self.cuts.withdrawn_at.get(&node).is_some_and(|&at| now.since(at) < self.beacon_life());
        let could_be_a_side = lost.len() >= 2;
        lost.retain(|it| could_be_a_side && !has_left(it.node));
        lost
    }
}
