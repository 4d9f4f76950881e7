//! Tells the workers of every fault that may have lost a packet of any shard, whether or not it changes the map (rule 9).
//!
//! The routers send each node packets of all shards, and go on doing so until they notice that it has failed. So flows sleep whenever a node
//! that may be in the routes falls silent, leaves them unasked or loses a router, and whenever a path to this node dies.
//! One that only loses some is left out, since its grade comes and goes for as long as it does.

use std::collections::BTreeSet;
use std::time::Duration;

use keel_state::{Member, NodeId, Time};

use super::{Action, Control, Routers};
use crate::Command;
use crate::detector::Peer;
use crate::heartbeat::View;

/// A peer that has been silent for so long past its turn may have failed, however long the failure timeout is. No flow expires sooner.
const NOTABLE_SILENCE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Trouble {
    /// Whether the workers are yet to be told of some.
    pub is_new: bool,
    /// The nodes that may have been taking packets at the last plan, with this one.
    drawing: BTreeSet<NodeId>,
    /// See [`View::lost_sessions`].
    pub lost_sessions: u8,
    /// What the workers were last [told](Command::DetectionTime).
    detection_time: Duration,
}

impl Control {
    /// Takes in how long it takes this node to notice that it has lost a router.
    pub fn set_detection_time(&mut self, time: Duration) {
        if std::mem::replace(&mut self.trouble.detection_time, time) != time {
            self.actions.push_back(Action::Worker(Command::DetectionTime(time)));
        }
    }

    /// Whether the routers may be sending this node packets. Its heartbeats [say the same](View::draws_packets).
    pub(super) fn draws_packets(&self) -> bool {
        !self.is_withdrawn()
            && self.routers != Routers::Awaited
            && (!self.is_unrouted() || !self.forwarding.senders.is_empty())
    }

    /// A session with a router has gone down. That is no fault if this node has left the routes.
    pub(super) fn note_lost_session(&mut self) {
        if !self.is_withdrawn() {
            self.trouble.lost_sessions = self.trouble.lost_sessions.wrapping_add(1);
            self.trouble.is_new = true;
        }
    }

    /// For a heartbeat with this `view`, before the detector has it.
    pub(super) fn hear_of_trouble(&mut self, from: Member, stamp: u64, view: &View) {
        let is_newer = |it: &&Peer| it.member == from && it.stamp.is_some_and(|last| last <= stamp);
        if let Some(Peer { view: old, .. }) = self.detector.peer(from.node).filter(is_newer) {
            let has_left =
                old.draws_packets() && !view.draws_packets() && !self.members.is_draining(from.node);
            self.trouble.is_new |= has_left || old.lost_sessions != view.lost_sessions;
        }
    }

    /// Looks for nodes that have stopped taking packets.
    pub(super) fn review_trouble(&mut self, now: Time) {
        let patience = NOTABLE_SILENCE + self.detector.turn();
        // One that is not yet ready may have sessions with some of its routers.
        let may_draw = |it: &&Peer| it.view.draws_packets() || !self.members.is_draining(it.member.node);
        let peers = self.detector.in_contact().filter(may_draw);
        let peers = peers.filter(|it| now.since(it.heard_at) < patience).map(|it| it.member.node);
        let drawing: BTreeSet<_> = peers.chain(self.draws_packets().then_some(self.me.node)).collect();
        let is_planned = |node| {
            let is_gone = self.members.get(node).is_none_or(|it| it.gone);
            let has_left = node == self.me.node || self.detector.peer(node).is_some_and(|it| !it.view.ready);
            let is_idle = self.members.get(node).is_some_and(|it| self.map.partners_of(it.member).is_empty());
            (is_gone || self.members.is_draining(node)) && (has_left || is_idle)
        };
        let is_troubled = self.trouble.drawing.difference(&drawing).any(|&node| !is_planned(node));
        (self.trouble.is_new, self.trouble.drawing) = (self.trouble.is_new || is_troubled, drawing);
    }

    pub(super) fn tell_of_trouble(&mut self) {
        self.actions
            .extend(std::mem::take(&mut self.trouble.is_new).then_some(Action::Worker(Command::Trouble)));
    }
}
