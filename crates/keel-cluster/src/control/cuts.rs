//! Tells the workers of faults that keep only some packets from their shards (rule 9).
//!
//! One is a router that the cluster has lost, and another a shard that has stopped, and so passes on no hairpin.
//! The third is a partition in which the far side stays in the routes. Unless its beacons say that
//! it has left them, that looks just like a crash, and is only *suspected*. The first heartbeat to come from there says which it was.
//! So does a peer that turns out to be alive behind a relay, unless those who hear it say that it was only paused or alone.
//! Steering makes no difference: some addresses are never steered, and the
//! routes to the others may go stale in a partition. A router with no BFD that sends nothing is suspected too.

use std::collections::{BTreeMap, BTreeSet};

use keel_state::{Cut, Entry, Member, NodeId, SHORTEST_OUTAGE, ShardId, Time};

use super::{Action, Control};
use crate::detector::Peer;
use crate::heartbeat::{NodeSet, View};
use crate::paths::Grade;
use crate::{Command, Opinions};

/// A time in which a lost peer may have been in the routes.
struct Absence {
    from: Time,
    until: Time,
    /// When it last said that it was, or came back by a relay and could not say. It may have died since, so this lapses.
    routed_at: Option<Time>,
    /// Whether a heartbeat has shown it in the routes without this node, however briefly.
    was_apart: bool,
    /// When this node learnt that it had not been, from it or from another.
    excused_at: Option<Time>,
}

impl Absence {
    fn is_long(&self) -> bool {
        self.until.since(self.from) >= SHORTEST_OUTAGE
    }

    /// An excuse does not cover an absence that goes on long after it.
    fn is_excused(&self) -> bool {
        !self.was_apart && self.excused_at.is_some_and(|at| self.until.since(at) < SHORTEST_OUTAGE)
    }
}

#[derive(Default)]
pub(super) struct Cuts {
    of_routes: Vec<Cut>,
    absences: BTreeMap<Member, Absence>,
    /// When each peer last made a beacon that claimed no shard.
    pub withdrawn_at: BTreeMap<NodeId, Time>,
    /// Whether all lost peers' hand-offs still arrive.
    gets_hand_offs: bool,
    told: Vec<Cut>,
    /// What this node [says](View::has_recovered) of itself.
    pub has_recovered: bool,
}

impl Cuts {
    /// See [`View::excused`].
    pub fn excused(&self) -> NodeSet {
        self.absences.iter().filter(|(_, it)| it.is_excused()).map(|(peer, _)| peer.node).collect()
    }
}

impl Control {
    /// Takes in the [routes](Cut::Routes) that this node lacks, and most others too.
    pub fn set_lost_routes(&mut self, cuts: &[Cut]) {
        if self.cuts.of_routes != cuts {
            (self.cuts.of_routes, self.plan_at) = (cuts.to_vec(), Time::default());
        }
    }

    /// A peer hears this node only once one of its own heartbeats has been echoed. So the first to arrive shows it as it was while lost.
    pub(super) fn hear_of_absence(&mut self, now: Time, from: Member, view: &View) {
        if let Some(absence) = self.cuts.absences.get_mut(&from) {
            // It was on no side. It will be back in the routes once it has met any peer, which may be before it hears this node.
            if !view.ready && view.hears.is_empty() {
                absence.from = absence.until;
            }
            let draws_packets = view.ready && (!view.unrouted || !view.senders.is_empty());
            let is_routed_apart = draws_packets && !view.hears.contains(self.me.node);
            if is_routed_apart && absence.is_long() {
                absence.routed_at = Some(now);
            }
            absence.was_apart |= is_routed_apart;
            absence.excused_at = Some(now);
        }
        for (_, absence) in self.cuts.absences.iter_mut().filter(|(it, _)| view.excused.contains(it.node)) {
            absence.excused_at.get_or_insert(now);
        }
    }

    pub(super) fn review_cuts(&mut self, now: Time, lost: &BTreeSet<NodeId>) {
        self.cuts.gets_hand_offs = self.gets_hand_offs_from(now, lost);
        // The shards of a node that has left the routes have an outage of their own, and those that it gets later had none.
        let missed = if self.is_routed { lost } else { &BTreeSet::new() };
        let doubted = self.may_draw_packets(now, missed);
        let is_fed = self.is_fed_from_afar();
        for &peer in doubted.iter().filter(|_| !is_fed) {
            let begun =
                Absence { from: now, until: now, routed_at: None, was_apart: false, excused_at: None };
            self.cuts.absences.entry(peer).or_insert(begun).until = now;
        }
        self.cuts.has_recovered = self.reconciler(now).has_recovered();
        let stopped = self.shards_stopped_by(missed);
        let relayed = self.detector.peers().filter(|it| {
            self.cuts.absences.contains_key(&it.member)
                && !self.is_present(it)
                && !lost.contains(&it.member.node)
        });
        let relayed: Vec<_> = relayed.map(|it| it.member).collect();
        let mut cuts = if self.makes_do() { self.routes_done_without() } else { self.cuts.of_routes.clone() };
        let is_doubtful = !doubted.is_empty() || self.forwarding.is_doubtful && !self.has_exits();
        let Cuts { absences, told, .. } = &mut self.cuts;
        // A relay may lead to a peer before its own first heartbeat is here. If none comes, the peer was cut off, and was not dead.
        let is_awaited = |it: &Absence| now.since(it.until) < SHORTEST_OUTAGE;
        for (peer, absence) in absences.iter_mut() {
            if relayed.contains(peer) && absence.is_long() && !is_awaited(absence) && !absence.is_excused() {
                absence.routed_at = Some(now);
            }
        }
        cuts.extend((!stopped.is_empty()).then(|| Cut::Shards(stopped.into())));
        cuts.extend(absences.values().any(|it| it.routed_at.is_some()).then_some(Cut::Partition));
        cuts.extend(is_doubtful.then_some(Cut::Suspected));
        absences.retain(|_, it| it.until == now || it.routed_at.is_none() && is_awaited(it));
        for absence in absences.values_mut() {
            absence.routed_at.take_if(|&mut at| now.since(at) >= SHORTEST_OUTAGE);
        }
        if *told != cuts {
            told.clone_from(&cuts);
            self.actions.push_back(Action::Worker(Command::Cuts(cuts)));
        }
    }

    /// Whether this node has left the routes for a partition that is only one-way, so that its shards' packets go on coming.
    pub(super) fn is_fed_from_afar(&self) -> bool {
        self.is_isolated() && self.cuts.gets_hand_offs
    }

    /// Whether these peers are heard, their workers' datagrams arrive, and they know which shards are this node's.
    fn gets_hand_offs_from(&self, now: Time, lost: &BTreeSet<NodeId>) -> bool {
        let peers = || lost.iter().map(|&node| self.detector.peer(node));
        let patience = self.timers().timeout() + self.detector.slack();
        let arrives =
            |peer: &Peer| now.since(peer.heard_at) < patience && peer.connection.inbound >= Grade::Lossy;
        // They hear of no entry from this side.
        let is_known = |shard| {
            let cut_at =
                lost.iter().filter_map(|&node| Some(Opinions::peer(&self.detector, node)?.since)).min();
            self.map.learnt_at(shard).map(|at| at + SHORTEST_OUTAGE) < cut_at
        };
        peers().all(|peer| peer.is_some_and(arrives))
            && peers().flatten().any(|peer| peer.view.ready && !peer.view.unrouted)
            && self
                .map
                .iter()
                .all(|(shard, entry)| entry.is_none_or(|it| it.owner != self.me) || is_known(shard))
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
