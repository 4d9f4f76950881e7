//! What can happen next.

use keel_state::Entry;

use super::{Machinery, World, link};
use crate::function::{BUSY, Packet, Trail};
use crate::interned::Interned;
use crate::node::{Input, Message, Node};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// A node gets an input other than a message.
    Feed(usize, Input),
    /// The oldest message on a link arrives.
    Deliver(Interned<Message>),
    /// A younger one does.
    Overtake(Interned<Message>),
    /// The oldest arrives, and will do so again.
    Repeat(Interned<Message>),
    /// The oldest is lost.
    Lose(Interned<Message>),
    /// A proposal lands.
    Commit(Interned<Entry>),
    Restart(usize),
}

impl World {
    pub fn actions(&self, machinery: &mut Machinery, actions: &mut Vec<Action>) {
        for (at, &node) in self.nodes.iter().enumerate() {
            let inputs = self.inputs(&node, machinery).into_iter();
            let heeded = inputs.filter(|&input| !machinery.nodes.ignores(node, input));
            actions.extend(heeded.map(|input| Action::Feed(at, input)));
            let matters = machinery.parks_at == Some(at)
                || node.progress.is_some()
                || self.entries.iter().any(|entry| entry.lists(node.me));
            if self.left.restarts > 0 && matters {
                actions.push(Action::Restart(at));
            }
        }
        for messages in self.in_flight.chunk_by(|a, b| link(a) == link(b)) {
            let oldest = messages[0];
            actions.push(Action::Deliver(oldest));
            if self.left.mishaps > 0 {
                actions.extend([Action::Repeat(oldest), Action::Lose(oldest)]);
                actions.extend(messages[1..].iter().copied().map(Action::Overtake));
            }
        }
        actions.extend(self.proposals.iter().copied().map(Action::Commit));
    }

    fn inputs(&self, node: &Node, machinery: &mut Machinery) -> Vec<Input> {
        let parks = machinery.parks_at.map(|at| at == node.me.node.index());
        // To a node without a copy, an entry that does not name it is only a route for packets.
        let matters = |entry: &Entry| match entry.lists(node.me) {
            true => entry.is_holder(node.me) || machinery.kept_copies_wake,
            false => node.progress.is_some() || parks == Some(true) || machinery.enlists_any,
        };
        let newer = self.entries.iter().filter(|entry| entry.epoch > node.epoch() && matters(entry));
        let mut inputs: Vec<_> = newer.copied().map(Input::Adopt).collect();
        let Some(entry) = node.entry else { return inputs };
        let advice = machinery.adviser.advise(self.situation(node, entry));
        inputs.extend(advice.abandons.then_some(Input::Abandon));
        inputs.extend(advice.stops.then_some(Input::Stop));
        let is_tried = |&it: &_| if entry.lists(it) { machinery.enlists } else { machinery.enlists_any };
        inputs.extend(advice.enlists.iter().copied().filter(is_tried).map(Input::Enlist));
        inputs.push(Input::Maintenance);
        if self.left.packets > 0 && parks.unwrap_or(node.believes_it_owns()) {
            let packet =
                |mark| Packet { flow: BUSY, mark, floor: self.history.released, trail: Trail::default() };
            inputs.extend([self.left.packets.into(), 0].map(packet).map(Input::Packet));
        }
        if !node.believes_it_owns() {
            return inputs;
        }
        if self.left.timeouts > 0 {
            inputs.push(Input::Timeout);
        }
        if node.stopped && !node.is_serving() {
            inputs.push(Input::Overdue);
        }
        inputs
    }
}
