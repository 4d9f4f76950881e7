//! What to do about bad paths: go round them by a relay if possible, and otherwise do without the peer.
//!
//! A detour changes nothing in the map and costs no copy, so grades are enough to choose one. They are not enough to
//! give up a peer: see `rejections`.

use std::cell::LazyCell;

use keel_state::{MAX_RELAYS, Member, NodeId, Time};

use super::{Detector, Peer};
use crate::heartbeat::NodeSet;
use crate::paths::{Grade, WITNESSES};

/// How many peers a node asks for a heartbeat at every beat because of their paths.
const MOST_WATCHED: usize = 4;

/// What a node remembers of its paths to and from one peer.
#[derive(Clone, Copy, Default)]
pub(crate) struct Connection {
    /// The grade of the paths from the peer.
    pub inbound: Grade,
    /// Whether both directions had a grade when the peer was last judged.
    pub tested: bool,
    /// Whether this node does without it.
    pub rejected: bool,
}

/// The way that datagrams take from one node to another, and the grade of its worse leg.
pub(crate) struct Route {
    pub relay: Option<Member>,
    grade: Grade,
}

/// The way that hand-offs take to a peer that is out of contact. The log can use no more than one relay.
struct Chain {
    to: NodeId,
    first: Member,
    relays: usize,
}

/// Every node grades the paths that lead to it, and tells the others in its heartbeats. This joins their accounts.
pub(crate) struct Routes<'a> {
    pub me: NodeId,
    pub detector: &'a Detector,
}

impl Routes<'_> {
    /// A peer whose paths have failed their first probes is rejected in the same step that finds them tested.
    pub fn review(&self, peer: &Peer) -> Connection {
        let Connection { inbound, rejected, .. } = peer.connection;
        let tested = self.ends(peer).iter().all(|&(from, to)| self.grade(from, to) != Grade::Untested);
        let is_blocked = self.ends(peer).iter().any(|&(from, to)| self.grade(from, to) == Grade::Blocked);
        let rejected = rejected || is_blocked && self.worst_way(peer) == Some(Grade::Blocked);
        Connection { inbound, tested, rejected }
    }

    /// The relay for each peer that needs one.
    pub fn detours(&self) -> Vec<(NodeId, Member)> {
        let detour = |peer: &Peer| Some((peer.member.node, self.route(self.me, peer.member.node).relay?));
        let mut detours: Vec<_> = self.detector.in_contact().filter_map(detour).collect();
        detours.extend(self.chains().into_iter().map(|chain| (chain.to, chain.first)));
        detours.sort_unstable_by_key(|&(to, _)| to);
        detours
    }

    /// Whether nearly all paths to both this node and the peer are bad, so that the fault is the whole network's. It is often
    /// congestion, which detours, pings and evictions would all feed. And the few nodes with sound paths could not carry everybody's traffic.
    pub fn shares_trouble_with(&self, peer: NodeId) -> bool {
        self.detector.peer(peer).is_some_and(|peer| peer.view.inbound.are_mostly_bad())
            && self.detector.inbound.are_mostly_bad()
    }

    /// The peers that are out of contact but that hand-offs reach: by one relay, by two, and so on.
    ///
    /// When a node dies, some notice a moment before the rest. Were they to offer a way through those, all would go on offering each
    /// other ever longer ones. So a way to a silent peer is offered only once the relay has had time to miss it too.
    pub fn beyond(&self, now: Time) -> Vec<NodeSet> {
        let timers = self.detector.timers();
        // Where peers are heard by turns, the relay may have heard it last up to a turn after this node did.
        let heard_later = timers.heartbeat() * (self.detector.period() as u32 - 1);
        let missed_within = heard_later + timers.timeout() + self.detector.slack() + 3 * timers.heartbeat();
        let heard_at = |node| self.detector.peer(node).map_or(now, |peer| peer.heard_at);
        let mut chains = self.chains();
        chains.retain(|it| {
            self.detector.peer(it.to).is_some_and(|peer| peer.answers)
                || now.since(heard_at(it.to)) < timers.timeout()
                || heard_at(it.first.node).since(heard_at(it.to)) >= missed_within
        });
        let longest = chains.iter().map(|chain| chain.relays).max().unwrap_or(0).min(MAX_RELAYS - 1);
        let with = |relays| chains.iter().filter(|it| it.relays == relays).map(|it| it.to).collect();
        (1..=longest).map(with).collect()
    }

    /// The peers that are out of contact, and to which the last leg of the log's way is unfit for use.
    pub fn unreachable(&self, detours: &[(NodeId, Member)]) -> Vec<NodeId> {
        let last_leg = |to| {
            let relay = detours.binary_search_by_key(&to, |&(to, _)| to).map(|at| detours[at].1.node);
            self.grade(relay.unwrap_or(self.me), to)
        };
        let lost =
            self.detector.peers().filter(|peer| !peer.health.in_contact()).map(|peer| peer.member.node);
        lost.filter(|&to| matches!(last_leg(to), Grade::Blocked | Grade::Dead | Grade::Down)).collect()
    }

    /// The shortest chain of relays to each peer that is out of contact, as in distance-vector routing. Each relay is nearer to
    /// the peer than the last, so a packet goes round in a circle only while the nodes disagree.
    fn chains(&self) -> Vec<Chain> {
        // Graded once, and only if needed: while hundreds of nodes start together, most peers are out of contact.
        let first_legs = LazyCell::new(|| self.relays(|relay| self.grade(self.me, relay), Grade::Dead));
        let chain = |peer: &Peer| {
            let to = peer.member.node;
            let offers = first_legs.iter().filter_map(|&(relay, grade)| {
                Some((relay.view.relays_to(to).filter(|&it| it < MAX_RELAYS)? + 1, relay.member, grade))
            });
            let (relays, first, _) =
                offers.min_by_key(|&(relays, first, grade)| (relays, preference(first.node, grade, to)))?;
            Some(Chain { to, first, relays })
        };
        self.detector.peers().filter(|peer| !peer.health.in_contact()).filter_map(chain).collect()
    }

    /// The peers in contact to which the direct path is dead.
    pub fn dead_outbound(&self) -> NodeSet {
        let peers = self.detector.in_contact().map(|peer| peer.member.node);
        peers.filter(|&to| self.grade(self.me, to) == Grade::Dead).collect()
    }

    /// The peers in contact with a dead path to or from them, whose other paths may be dying too. News of those cannot wait for
    /// a turn. If there are many, the fault is this node's own or the whole network's, and their news would add nothing.
    pub fn to_watch(&self) -> Vec<NodeId> {
        let has_dead_path =
            |peer: &&Peer| self.ends(peer).iter().any(|&(from, to)| self.grade(from, to) == Grade::Dead);
        let peers = self.detector.in_contact().filter(has_dead_path).map(|peer| peer.member.node);
        let peers: Vec<_> = peers.take(MOST_WATCHED + 1).collect();
        if peers.len() > MOST_WATCHED { Vec::new() } else { peers }
    }

    /// The peers whose direct path to this node is known to be sound, and that use no exit. A verdict would race what goes by one.
    pub fn to_park_for(&self) -> Vec<NodeId> {
        self.detector
            .in_contact()
            .filter(|peer| peer.connection.inbound == Grade::Sound && peer.view.ready && !peer.view.unrouted)
            .map(|peer| peer.member.node)
            .collect()
    }

    /// The peers that have their routers, and to which the direct path is fit for use. If it is to none, those to which it still carries something.
    pub fn exits(&self) -> Vec<Member> {
        let at_least = |grade| -> Vec<_> {
            let routed = self.detector.in_contact().filter(|peer| peer.view.ready && !peer.view.unrouted);
            routed.map(|peer| peer.member).filter(|peer| self.grade(self.me, peer.node) >= grade).collect()
        };
        let fit = at_least(Grade::Lossy);
        if fit.is_empty() { at_least(Grade::Down) } else { fit }
    }

    /// The direct path, unless a relay offers a better way. One of `from` and `to` is this node.
    pub fn route(&self, from: NodeId, to: NodeId) -> Route {
        let direct = Route { relay: None, grade: self.grade(from, to) };
        let far_end = if from == self.me { to } else { from };
        if matches!(direct.grade, Grade::Sound | Grade::Untested)
            || direct.grade >= Grade::Down && self.shares_trouble_with(far_end)
        {
            return direct;
        }
        let sender = self.detector.peer(from);
        let worse_leg = |relay| match sender.is_some_and(|it| it.view.dead_outbound.contains(relay)) {
            true => Grade::Dead,
            false => self.grade(from, relay).min(self.grade(relay, to)),
        };
        best_relay(&self.relays(worse_leg, direct.grade.max(Grade::Dead)), far_end).unwrap_or(direct)
    }

    /// The peers in contact whose `grade` is above `to_beat`.
    fn relays(&self, grade: impl Fn(NodeId) -> Grade, to_beat: Grade) -> Vec<(&Peer, Grade)> {
        let graded = self.detector.in_contact().map(|relay| (relay, grade(relay.member.node)));
        graded.filter(|&(_, grade)| grade > to_beat).collect()
    }

    /// If a path to or from the peer is unfit for use and has no sound detour, the grade of the way that is left.
    pub fn worst_way(&self, peer: &Peer) -> Option<Grade> {
        let is_unfit =
            |&(from, to): &_| matches!(self.grade(from, to), Grade::Blocked | Grade::Dead | Grade::Down);
        let ways = self.ends(peer).into_iter().filter(is_unfit).map(|(from, to)| self.route(from, to).grade);
        ways.min().filter(|&grade| grade < Grade::Sound)
    }

    /// The peers in contact that a suspect is best compared with.
    pub fn witnesses(&self, better_than: Grade) -> Vec<NodeId> {
        let grade = |node| self.grade(self.me, node).min(self.grade(node, self.me));
        let others = self.detector.in_contact().map(|peer| peer.member.node);
        let mut others: Vec<_> = others.filter(|&node| grade(node) > better_than).collect();
        others.sort_by_cached_key(|&node| preference(node, grade(node), self.me));
        others.truncate(WITNESSES);
        others
    }

    /// To the peer, and from it.
    pub fn ends(&self, peer: &Peer) -> [(NodeId, NodeId); 2] {
        [(self.me, peer.member.node), (peer.member.node, self.me)]
    }

    fn grade(&self, from: NodeId, to: NodeId) -> Grade {
        let grade = match to == self.me {
            true => self.detector.peer(from).map(|peer| peer.connection.inbound),
            false => self.detector.peer(to).map(|peer| peer.view.inbound.grade(from)),
        };
        grade.unwrap_or_default()
    }
}

/// Of the `relays` that are in contact with `far_end`, the one with the highest grade.
fn best_relay(relays: &[(&Peer, Grade)], far_end: NodeId) -> Option<Route> {
    let relays = relays.iter().filter(|(relay, _)| relay.view.hears.contains(far_end));
    let best = relays.min_by_key(|(relay, grade)| preference(relay.member.node, *grade, far_end));
    best.map(|&(relay, grade)| Route { relay: Some(relay.member), grade })
}

/// The best grade comes first, and among equals the next node on a ring, so that different paths load different nodes.
fn preference(node: NodeId, grade: Grade, after: NodeId) -> impl Ord {
    (std::cmp::Reverse(grade), node < after, node)
}
