//! Works out which peers fell silent together, sooner than the detector can lose them one by one.
//!
//! In a large cluster most peers are heard by turns, and a round of those can take longer than a takeover may. But
//! some peers are due at every beat, so a few beats give a fair sample of them all.

use std::collections::BTreeMap;

use keel_state::{NodeId, Time};

use super::Control;
use crate::detector::Peer;

/// So many peers do not miss their turns together by chance.
pub(super) const MANY: usize = 3;
/// A zone's last heartbeat comes up to a beat after that of the first peer to be lost, whose failover should not wait for it.
const QUIET_BEATS: u32 = 4;

/// Where a peer seems to be since the last loss.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Side {
    Ours,
    /// It is dead, or cut off.
    Theirs,
    /// Many others have fallen silent, and its turn has yet to come.
    Unknown,
}

impl Control {
    /// When the peer that was lost last fell silent.
    pub(super) fn cut_at(&self, now: Time) -> Option<Time> {
        let lost = self.detector.peers().filter(|peer| peer.has_spoken() && !peer.health.in_contact());
        lost.map(|peer| peer.heard_at).filter(|&at| now.since(at) >= self.timers().timeout()).max()
    }

    /// The nodes, in order, of each zone from which nothing has come for a few beats, though many were due.
    fn silent_zones(&self, now: Time) -> Vec<NodeId> {
        let Some(cut_at) = self.cut_at(now).filter(|_| self.detector.period() > 1) else { return Vec::new() };
        let mut zones = BTreeMap::<_, Vec<_>>::new();
        for peer in self.detector.peers().filter(|peer| peer.has_spoken()) {
            if let Some(zone) = self.members.get(peer.member.node).and_then(|node| node.zone.as_ref()) {
                zones.entry(zone).or_default().push(peer);
            }
        }
        let is_silent = |zone: &&Vec<&Peer>| {
            zone.iter().map(|peer| peer.heard_at).max().is_some_and(|last| {
                now.since(last) >= self.timers().timeout().min(QUIET_BEATS * self.timers().heartbeat())
                    && last <= cut_at + self.detector.turn()
                    && zone.iter().filter(|peer| self.fell_silent(now, peer, last)).count() >= MANY
            })
        };
        let mut nodes: Vec<_> = zones.values().filter(is_silent).flatten().map(|it| it.member.node).collect();
        nodes.sort_unstable();
        nodes
    }

    /// Works out the side of each peer, and tells the detector of those that it cannot yet know to be missing.
    pub(super) fn review_silence(&mut self, now: Time) {
        let (cut_at, zones) = (self.cut_at(now), self.silent_zones(now));
        let is_in_zones = |peer: &Peer| zones.binary_search(&peer.member.node).is_ok();
        let is_unheard =
            |peer: &Peer| cut_at.is_some_and(|at| peer.heard_at <= at + self.timers().heartbeat());
        let fell_silent =
            |peer: &Peer| is_unheard(peer) && cut_at.is_some_and(|at| self.fell_silent(now, peer, at));
        // Those of a silent zone say nothing of the other zones.
        let is_widespread =
            self.detector.peers().filter(|it| !is_in_zones(it) && fell_silent(it)).count() >= MANY;
        let side = |peer: &Peer| {
            if !peer.health.in_contact() || is_in_zones(peer) || fell_silent(peer) {
                Side::Theirs
            } else if is_widespread && is_unheard(peer) {
                Side::Unknown
            } else {
                Side::Ours
            }
        };
        let is_gone = |peer: &&Peer| {
            is_in_zones(peer) || is_widespread && self.detector.period() > 1 && fell_silent(peer)
        };
        let gone = self.detector.peers().filter(is_gone).map(|peer| peer.member.node).collect();
        self.sides = self.detector.peers().map(|peer| (peer.member.node, side(peer))).collect();
        self.detector.presume_missing(gone);
    }

    /// Whether the first heartbeat that a peer has missed was due `at` about that time, or later.
    fn fell_silent(&self, now: Time, peer: &Peer, at: Time) -> bool {
        let beat = self.timers().heartbeat();
        let interval = beat * if peer.every_beat { 1 } else { self.detector.period() as u32 };
        peer.has_spoken()
            && peer.heard_at + self.detector.turn() >= at
            && now.since(peer.heard_at) >= interval + beat / 2
    }
}
