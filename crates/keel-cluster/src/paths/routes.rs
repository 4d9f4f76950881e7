//! What to do about bad paths: go round them by a relay if possible, and otherwise do without the peer.
//!
//! A detour changes nothing in the map and costs no copy, so it is always tried first. Only a peer that cannot be
//! reached even by a relay is *rejected*. The detector then treats it as if its heartbeats had stopped.

use keel_state::{Member, NodeId};

use super::Grade;
use crate::detector::{Detector, Peer};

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

    /// Whether this node must do without a peer.
    pub fn rejects(&self, peer: &Peer) -> bool {
        let ends = [(self.me, peer.member.node), (peer.member.node, self.me)];
        ends.into_iter().zip(self.both_ways(peer)).any(|((from, to), grade)| match grade {
            Grade::Blocked => self.relay(from, to).is_none(),
            // If all this node's paths are bad, the fault is its own, and the others will reject it; or it is the
            // whole network's, and rejecting every peer would stop what still gets through.
            Grade::Down => self.relay(from, to).is_none() && self.has_sound_peer(),
            Grade::Untested | Grade::Lossy | Grade::Sound => false,
        })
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
            Grade::Down | Grade::Blocked => &[Grade::Sound, Grade::Lossy],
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

    fn has_sound_peer(&self) -> bool {
        self.detector.in_contact().any(|peer| self.both_ways(peer) == [Grade::Sound; 2])
    }

    /// To the peer, and from it.
    fn both_ways(&self, peer: &Peer) -> [Grade; 2] {
        [peer.view.inbound.grade(self.me), peer.inbound]
    }

    fn grade(&self, from: NodeId, to: NodeId) -> Grade {
        let grade = match to == self.me {
            true => self.detector.peer(from).map(|peer| peer.inbound),
            false => self.detector.peer(to).map(|peer| peer.view.inbound.grade(from)),
        };
        grade.unwrap_or_default()
    }
}
