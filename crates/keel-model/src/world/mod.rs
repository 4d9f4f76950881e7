//! One state of the whole cluster.

mod choices;
mod recovery;
mod steps;

use std::collections::HashMap;

use keel_state::testing::{first_entry, member};
use keel_state::{Cause, Entry, Member, Settings, Sizing, TableSize};

pub use self::choices::Action;
use crate::advice::{Adviser, Situation};
use crate::function::{BRIEF, BUSY, Packet, QUIET, Trail};
use crate::history::History;
use crate::interned::Interned;
use crate::node::{Input, Message, Node, Nodes};
use crate::{Bounds, Budget, Milestone, Sabotage, Violation};

/// The real code, and what it has been seen to do.
pub struct Machinery {
    nodes: Nodes,
    adviser: Adviser,
    sabotage: Option<Sabotage>,
    kept_copies_wake: bool,
    enlists: bool,
    enlists_any: bool,
    first_enlisted: Option<usize>,
    parks_at: Option<usize>,
    recoveries: HashMap<recovery::Start, bool>,
}

impl Machinery {
    pub fn new(bounds: &Bounds) -> Self {
        Self {
            nodes: Nodes::new(Settings {
                log_bytes: bounds.log_bytes,
                park_from: bounds.parks_at.and(Some(0)),
                // One record at each turn, so that things can happen in the middle of a rebuild.
                copy_rate: bounds.sizes.map_or(Settings::new(1).copy_rate, |_| 1),
                ..Settings::new(1)
            }),
            adviser: Adviser::new(bounds.copies, bounds.zones),
            sabotage: bounds.sabotage,
            kept_copies_wake: bounds.kept_copies_wake,
            enlists: bounds.enlists,
            enlists_any: bounds.enlists_any,
            first_enlisted: bounds.first_enlisted,
            parks_at: bounds.parks_at,
            recoveries: HashMap::new(),
        }
    }
}

#[derive(Clone, PartialEq, Hash)]
pub struct World {
    pub nodes: Vec<Interned<Node>>,
    /// Every entry that has been committed, oldest first.
    pub entries: Vec<Interned<Entry>>,
    /// Link by link, and oldest first on each.
    in_flight: Vec<Interned<Message>>,
    /// All that any reconciler could have proposed in this epoch. Proposing changes nothing on a node, so it needs
    /// no action of its own: any one of these may land at any time, and the rest were lost or never made.
    proposals: Vec<Interned<Entry>>,
    /// The members that have said, in this epoch, that they are stranded.
    stranded: Vec<Member>,
    table_size: Option<TableSize>,
    left: Budget,
    pub history: History,
    /// These two are about the last action only.
    pub violation: Option<Violation>,
    pub milestone: Option<Milestone>,
}

impl World {
    /// A cluster at rest, whose holders have complete copies of two flows.
    pub fn new(bounds: &Bounds, machinery: &mut Machinery) -> Self {
        let sizes = bounds.sizes.map(|sizes| sizes.map(TableSize::of));
        let sizing = sizes.map(|[size, ..]| Sizing::new(size));
        let first = machinery.adviser.entries.intern(Entry { sizing, ..first_entry(bounds.holders) });
        let mut world = Self {
            nodes: (0..bounds.nodes).map(|node| machinery.nodes.start(member(node))).collect(),
            entries: vec![first],
            in_flight: Vec::new(),
            proposals: Vec::new(),
            stranded: Vec::new(),
            table_size: sizes.map(|[.., wanted]| wanted),
            left: bounds.budget,
            history: History::default(),
            violation: None,
            milestone: None,
        };
        let sabotage = machinery.sabotage.take();
        bounds.holders.iter().for_each(|&node| _ = world.feed(node, Input::Adopt(first), machinery));
        if let Some(node) = bounds.parks_at.filter(|node| !bounds.holders.contains(node)) {
            world.feed(node, Input::Adopt(first), machinery);
        }
        // A mark that no later packet has.
        let packet = |flow| Packet { flow, mark: 9, floor: Trail::default(), trail: Trail::default() };
        let packets = match bounds.sizes {
            None => vec![packet(BUSY), packet(QUIET)],
            // The busy flow has to wait for more room.
            Some([1, ..]) => vec![packet(QUIET)],
            Some(_) => vec![packet(BRIEF), packet(BUSY), packet(QUIET), Packet { mark: 0, ..packet(BRIEF) }],
        };
        for input in packets.into_iter().map(Input::Packet).chain([Input::Maintenance]) {
            world.feed(bounds.holders[0], input, machinery);
            world.deliver_all(None, machinery);
        }
        if let Some(sizing) = sizes.map(|[size, next, _]| Sizing::new(size).towards(next)) {
            let (epoch, cause, sizing) = (first.epoch.next(), Cause::Policy, Some(sizing));
            world.entries.push(machinery.adviser.entries.intern(Entry {
                epoch,
                cause,
                sizing,
                ..(*first).clone()
            }));
            let adoption = Input::Adopt(*world.entry());
            bounds.holders.iter().for_each(|&node| _ = world.feed(node, adoption, machinery));
            world.deliver_all(None, machinery);
        }
        machinery.sabotage = sabotage;
        (0..bounds.nodes).for_each(|node| world.consult(node, machinery));
        bounds.first_enlisted.inspect(|&node| world.enlist(node, machinery));
        world
    }

    fn enlist(&mut self, node: usize, machinery: &mut Machinery) {
        let owner = self.entry().owner.node.index();
        self.feed(node, Input::Adopt(*self.entry()), machinery);
        self.feed(owner, Input::Enlist(member(node)), machinery);
        for _ in 0..recovery::ROUNDS {
            for (at, input) in
                [(owner, Input::Timeout), (owner, Input::Maintenance), (node, Input::Maintenance)]
            {
                self.feed(at, input, machinery);
                self.deliver_all(None, machinery);
            }
        }
        assert!(self.has_enlisted_copy(), "node {node} was not filled");
        (0..self.nodes.len()).for_each(|node| self.consult(node, machinery));
    }

    /// The newest entry.
    pub fn entry(&self) -> &Interned<Entry> {
        self.entries.last().expect("a world starts with an entry")
    }

    /// What a node's reconciler would have before it, were `entry` the newest that it knew.
    fn situation(&self, node: &Node, entry: Interned<Entry>) -> Situation {
        Situation {
            me: node.me,
            entry,
            report: node.report,
            table_size: self.table_size,
            stopped: node.stopped && node.epoch() == entry.epoch,
            members: self.nodes.iter().map(|node| node.me).collect(),
            stranded: if entry == *self.entry() { self.stranded.clone() } else { Vec::new() },
        }
    }
}

fn link(message: &Message) -> (Member, Member, u8) {
    (message.from, message.to, message.channel as u8)
}
