//! What to do about bad paths: go round them by a relay if possible, and otherwise do without the peer.
//!
//! A detour changes nothing in the map and costs no copy, so it is always tried first. Only a peer that cannot be
//! reached even by a relay is *rejected*. The detector then treats it as if its heartbeats had stopped.

use std::time::Duration;

use keel_state::{Member, NodeId, Time};

use super::Grade;
use crate::detector::{Detector, Peer};

/// A peer that was not there when a fault began, or was hit by it too, is no proof that the fault is another node's
/// until its paths have worked for this long. Other paths may only be held down after a fault that is over.
const RECOVERY: Duration = Duration::from_secs(20);

/// What a node remembers of its paths to and from one peer.
#[derive(Clone, Copy, Default)]
pub(crate) struct Connection {
    /// The grade of the paths from the peer.
    pub inbound: Grade,
    /// Since when either direction has been down or dead, and since when both have been fit for use.
    down_since: Option<Time>,
    works_since: Option<Time>,
    /// Since when there has been cause to reject the peer, and whether it is rejected.
    cause_since: Option<Time>,
    pub rejected: bool,
}

/// Every node grades the paths that lead to it, and tells the others in its heartbeats. This joins their accounts.
pub(crate) struct Routes<'a> {
    pub me: NodeId,
    pub detector: &'a Detector,
}

impl Routes<'_> {
    /// Whether either direction has yet to be tested.
    pub fn is_untested(&self, peer: &Peer) -> bool {
        self.both_ways(peer).contains(&Grade::Untested)
    }

    /// Decides whether this node must do without a peer. The cause must have lasted for `patience`, because a fault of
    /// the whole network is noticed on one path after another, and at first looks like the fault of one node.
    pub fn review(&self, now: Time, patience: Duration, peer: &Peer) -> Connection {
        let (old, grades) = (peer.connection, self.both_ways(peer));
        let is_down = grades.iter().any(|grade| matches!(grade, Grade::Dead | Grade::Down));
        let down_since = is_down.then(|| old.down_since.unwrap_or(now));
        let works = grades.iter().all(|&grade| grade >= Grade::Lossy);
        let works_since = works.then(|| old.works_since.unwrap_or(now));
        let ends = [(self.me, peer.member.node), (peer.member.node, self.me)];
        let has_no_way = |&((from, to), grade): &(_, Grade)| {
            grade < Grade::Lossy && grade != Grade::Untested && self.relay(from, to).is_none()
        };
        let worst = ends.into_iter().zip(grades).filter(has_no_way).map(|(_, grade)| grade).min();
        // If all this node's paths are about as bad, the fault is its own, and the others will reject it; or it is
        // the whole network's, and rejecting every peer would stop what still gets through.
        let has_cause = match worst {
            Some(Grade::Dead) => old.rejected || self.has_peer_as_good_as(Grade::Lossy, now, down_since),
            Some(Grade::Down) => self.has_peer_as_good_as(Grade::Sound, now, down_since),
            worst => worst.is_some(),
        };
        let cause_since = has_cause.then(|| old.cause_since.unwrap_or(now));
        let rejected =
            worst == Some(Grade::Blocked) || cause_since.is_some_and(|since| now.since(since) >= patience);
        Connection { inbound: old.inbound, down_since, works_since, cause_since, rejected }
    }

    /// The relay for each peer that needs one.
    pub fn detours(&self) -> Vec<(NodeId, Member)> {
        let detour = |peer: &Peer| {
            let to = peer.member.node;
            let relay = match peer.answers {
                true => self.relay(self.me, to),
                // Its own grades are out of date, but whoever still hears it can probably reach it.
                false => self.next_on_ring(to, |relay| {
                    relay.view.hears.contains(to) && self.grade(self.me, relay.member.node) >= Grade::Lossy
                }),
            };
            Some((to, relay?))
        };
        self.detector.peers().filter_map(detour).collect()
    }

    /// A node that offers a better way than the direct path. One of `from` and `to` is this node.
    pub fn relay(&self, from: NodeId, to: NodeId) -> Option<Member> {
        let good_enough: &[Grade] = match self.grade(from, to) {
            Grade::Sound | Grade::Untested => &[],
            Grade::Lossy => &[Grade::Sound],
            Grade::Down | Grade::Dead | Grade::Blocked => &[Grade::Sound, Grade::Lossy],
        };
        let far_end = if from == self.me { to } else { from };
        good_enough.iter().find_map(|&least| {
            self.next_on_ring(far_end, |relay| {
                let node = relay.member.node;
                relay.view.hears.contains(far_end)
                    && self.grade(from, node).min(self.grade(node, to)) >= least
            })
        })
    }

    /// Starting from a different place for each node makes different bad paths load different relays.
    fn next_on_ring(&self, after: NodeId, fits: impl Fn(&Peer) -> bool) -> Option<Member> {
        let relays = self.detector.in_contact().filter(|relay| relay.member.node != after && fits(relay));
        relays.map(|relay| relay.member).min_by_key(|relay| relay.node < after)
    }

    /// It must have been spared by the fault that began at `fault_at`.
    fn has_peer_as_good_as(&self, least: Grade, now: Time, fault_at: Option<Time>) -> bool {
        self.detector.in_contact().any(|peer| {
            let was_spared = |at: Time| Some(at) < fault_at || now.since(at) > RECOVERY;
            self.both_ways(peer).iter().all(|&grade| grade >= least)
                && peer.connection.works_since.is_some_and(was_spared)
        })
    }

    /// To the peer, and from it.
    fn both_ways(&self, peer: &Peer) -> [Grade; 2] {
        [peer.view.inbound.grade(self.me), peer.connection.inbound]
    }

    fn grade(&self, from: NodeId, to: NodeId) -> Grade {
        let grade = match to == self.me {
            true => self.detector.peer(from).map(|peer| peer.connection.inbound),
            false => self.detector.peer(to).map(|peer| peer.view.inbound.grade(from)),
        };
        grade.unwrap_or_default()
    }
}
