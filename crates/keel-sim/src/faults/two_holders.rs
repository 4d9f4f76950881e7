//! Aims faults at a shard that has two holders of three. Rule 18 ends that as soon as a third node is in reach, so faults
//! that are drawn at random seldom land in it.

use keel_cluster::Rewrite;
use rand::prelude::*;

use super::Blow;
use crate::world::{Event, World};
use crate::{MILLISECOND, Situation};

impl World {
    /// Stalls every node but this one and the next.
    pub(super) fn leave_two_nodes(&mut self, node: usize) {
        let nodes = self.nodes.len();
        (2..nodes).for_each(|step| self.stall((node + step) % nodes));
    }

    /// May lay an ambush for both holders, if a rewrite leaves no third. Without chaos only the first of them crashes.
    pub fn aim_at_two_holders(&mut self, Rewrite { old, new, .. }: &Rewrite) {
        let is_short = old.is_some() && new.holders().count() < self.setup.control.copies;
        if is_short && self.ledger.ended().is_empty() && self.random.random_ratio(1, 4) {
            for holder in new.holders() {
                let delay = self.spread(MILLISECOND, 128 * MILLISECOND);
                let node = holder.node.index();
                self.schedule(delay, Event::Ambush(node, Blow::Crash, Situation::OneOfTwoHoldersCrashed));
            }
        }
    }
}
