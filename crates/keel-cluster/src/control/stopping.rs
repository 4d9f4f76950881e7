//! What a node does for those that have been told to stop.

use super::Control;
use crate::{Duty, Registration};

impl Control {
    /// Takes in that this node has been told to stop. Its duty does not say so if it was drained, or while etcd is out of reach.
    pub fn set_stopping(&mut self) {
        self.is_stopping = true;
    }

    /// Whether no other node will be left. One that is out of contact may come back and take shards, unless it was drained.
    pub fn are_all_others_stopping(&self) -> bool {
        let stays = |node: &Registration| {
            let peer = self.detector.peer(node.member.node).filter(|peer| peer.member == node.member);
            let is_there = peer.is_some_and(|peer| peer.health.in_contact());
            (node.duty == Duty::Serve || node.duty == Duty::Drain && is_there)
                && !peer.is_some_and(|peer| peer.view.is_stopping)
        };
        !self.members.iter().filter(|node| node.member.node != self.me.node).any(stays)
    }

    /// Whether another node is about to stop, and too few that serve are left for its copies. Those move only to a node that is in the routes.
    pub(super) fn is_needed_for_a_stop(&self) -> bool {
        let peers =
            |duty| self.detector.in_contact().filter(move |it| self.members.duty(it.member.node) == duty);
        self.members.duty(self.me.node) == Duty::Drain
            && !self.is_stopping
            && peers(Duty::Leave).any(|peer| !peer.view.partners.is_empty())
            && peers(Duty::Serve).count() < self.settings.copies
    }
}
