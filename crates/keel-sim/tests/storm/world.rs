//! The nodes, the map's store and the clock.

use std::cell::RefCell;
use std::rc::Rc;

use keel_cluster::{Layout, Placement, Registration};
use keel_state::{Entry, Event, Member, NodeId, ShardId};
use rand::prelude::*;

use crate::history::History;
use crate::network::Path;
use crate::node::Node;
use crate::setup::{Aim, Setup, Weather};
use crate::{Counts, MILLISECOND, Nanos};

/// A compare and swap on its way to the store.
pub struct Write {
    pub due: Nanos,
    pub shard: ShardId,
    pub old: Option<Entry>,
    pub new: Entry,
}

pub struct World {
    pub setup: Setup,
    pub weather: Weather,
    pub random: SmallRng,
    pub now: Nanos,
    pub nodes: Vec<Node>,
    /// From each node to each other.
    pub paths: Vec<Vec<Path>>,
    pub placement: Placement,

    /// These three are what the store has.
    pub registrations: Vec<Registration>,
    pub entries: Vec<Option<Entry>>,
    pub policy: u64,
    pub writes: Vec<Write>,

    /// Delays are long, and nodes seem to flap.
    pub is_stormy: bool,
    /// The store takes no write, so that the first shard's recovery can be put through an ordeal.
    pub is_map_held: bool,
    /// Faults to come, each with its node.
    pub aftershocks: Vec<(Nanos, usize)>,
    /// Whether a node has crashed since every shard was last protected.
    pub is_weakened: bool,

    pub history: Rc<RefCell<History>>,
    /// For each shard, the holders of every epoch since it had no past.
    pub lineages: Vec<Vec<Vec<Member>>>,
    pub last_released: Vec<Nanos>,
    pub counts: Counts,
    story: Vec<String>,
}

impl World {
    pub fn new(seed: u64, aim: Aim) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let setup = Setup::draw(&mut random, aim);
        let register = |node: usize| {
            let member = Member { node: NodeId(node as u16), incarnation: 1 };
            let zone = setup.zones.map(|_| setup.zone(node).to_string());
            Registration {
                zone,
                ..Registration::new(member, &node.to_string(), "0.0.0.0:0".parse().unwrap(), 1)
            }
        };
        let (registrations, shards): (Vec<_>, _) =
            ((0..setup.nodes).map(register).collect(), setup.control.shards);
        let mut world = Self {
            setup,
            weather: setup.weather,
            random,
            now: 0,
            nodes: Vec::new(),
            paths: vec![vec![Path::default(); setup.nodes]; setup.nodes],
            placement: Placement::new(Layout::new(&registrations), shards),
            registrations,
            entries: vec![None; shards],
            policy: 0,
            writes: Vec::new(),
            is_stormy: false,
            is_map_held: false,
            aftershocks: Vec::new(),
            is_weakened: false,
            history: Rc::default(),
            lineages: vec![Vec::new(); shards],
            last_released: vec![0; shards],
            counts: Counts::new(),
            story: vec![format!("Seed {seed}: {setup:?}")],
        };
        world.nodes = (0..setup.nodes).map(|node| Node::start(&mut world, node)).collect();
        world
    }

    pub fn is_running(&self, member: Member) -> bool {
        let node = &self.nodes[member.node.index()];
        node.is_up() && node.me == member
    }

    pub fn step(&mut self) {
        self.now += self.weather.tick;
        self.history.borrow_mut().now = self.now;
        for node in 0..self.setup.nodes {
            if self.nodes[node].restarts_at.is_some_and(|at| at <= self.now) {
                self.registrations[node].member.incarnation += 1;
                self.nodes[node] = Node::start(self, node);
                self.note(format!("node {node} restarts"));
            }
            if self.nodes[node].is_up() && self.nodes[node].stalled_until <= self.now {
                self.work(node);
                self.plan(node);
            }
        }
        let now = self.now;
        for write in self.writes.extract_if(.., |write| write.due <= now).collect::<Vec<_>>() {
            if !self.is_map_held && self.entries[write.shard.index()] == write.old {
                self.commit(write);
            }
        }
        self.check();
    }

    fn commit(&mut self, Write { shard, old, new, .. }: Write) {
        self.note(format!("shard {shard}: {}", describe(&new)));
        self.count(&format!("{:?}", new.cause), 1);
        self.count("awaited", new.awaits_kept.into());
        self.check_rewrite(shard, old.as_ref(), &new);
        self.react_to(&new);
        self.history.borrow_mut().epochs.insert(shard, new.epoch.0);
        self.entries[shard.index()] = Some(new);
    }

    pub fn count(&mut self, what: &str, count: u64) {
        *self.counts.entry(what.to_owned()).or_default() += count;
    }

    /// For a node whose run is over.
    pub fn count_events(&mut self, node: usize) {
        use Event::{BatchesCaughtUp, BatchesUndone, CopiesDiscarded, DropRetainedLogFull, PacketsReleased};
        for event in [BatchesCaughtUp, BatchesUndone, CopiesDiscarded, DropRetainedLogFull, PacketsReleased] {
            self.count(event.into(), self.nodes[node].engine.events().get(event));
        }
    }

    pub fn note(&mut self, what: String) {
        self.story.push(format!("{:9.3} ms  {what}", self.now as f64 / MILLISECOND as f64));
    }

    /// All that was noted, and then what each node has.
    pub fn into_story(mut self) -> Vec<String> {
        for shard in self.setup.shards() {
            for node in self.nodes.iter().filter(|node| node.is_up()) {
                let standing = node.engine.standings().find(|report| report.shard == shard);
                self.story.push(format!("{}: {standing:?} {:?}", name(node.me), node.engine.progress(shard)));
            }
        }
        self.story
    }
}

fn name(member: Member) -> String {
    format!("{}.{}", member.node, member.incarnation)
}

fn describe(entry: &Entry) -> String {
    let names = |members: &[Member]| members.iter().copied().map(name).collect::<Vec<_>>().join(" ");
    let past: Vec<_> =
        entry.past.iter().map(|past| format!("{}: {}", past.epoch, names(&past.holders))).collect();
    let (holders, awaited) = (names(&entry.holders().collect::<Vec<_>>()), entry.awaits_kept);
    format!("epoch {} {:?} [{holders}] past {past:?} awaited {awaited}", entry.epoch, entry.cause)
}
