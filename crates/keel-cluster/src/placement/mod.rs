//! Where each shard should be: a pure function of the registered nodes, and of the homes that the map names.
//!
//! Each shard ranks all nodes, and belongs on the first few that are up. So a failure moves only the failed
//! node's shards, and the backup that takes over is already where the shard belongs.
//!
//! The first three of each ranking come from playing back the cluster's growth: the nodes join in order of id,
//! those that are gone then leave, and last the nodes get their weights. Each step moves only what it must, so one more node changes
//! little. A shard's home, if load has given it one, comes before all. The rest are ranked by a
//! hash of shard and node, so that the shards of a whole rack spread over all the nodes that are left.

mod board;
#[cfg(test)]
mod tests;
mod workers;

use std::collections::BTreeMap;

use keel_state::{NodeId, ShardId, WorkerNumber};

use self::board::{Board, CHOICES, NOBODY};
use crate::Registration;

/// A takeover of more shards than this may take over 300 ms, since etcd rewrites their entries one after another.
pub const MOST_COPIES_ON_NODE: usize = 256;

/// All of a node that its shards depend on.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Site {
    node: NodeId,
    /// The place of the first node in the same zone.
    zone: usize,
    weight: u32,
    gone: bool,
}

/// All that a placement depends on. It is quick to work out and to compare.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Layout {
    sites: Vec<Site>,
    /// Those of the first node. The others are taken to have as many.
    workers: usize,
    has_lanes: bool,
}

impl Layout {
    /// `nodes` are all that have ever registered, in order of id.
    pub fn new<'a>(nodes: impl IntoIterator<Item = &'a Registration>) -> Self {
        let (mut layout, mut zones) = (Self::default(), BTreeMap::new());
        for (at, node) in nodes.into_iter().enumerate() {
            let zone = node.zone.as_ref().map_or(at, |zone| *zones.entry(zone).or_insert(at));
            let weight = node.weight.unwrap_or(node.usable_workers() as u16).max(1).into();
            layout.sites.push(Site { node: node.member.node, zone, weight, gone: node.gone });
            if layout.workers == 0 && !node.gone {
                (layout.workers, layout.has_lanes) = (node.workers, node.has_lanes);
            }
        }
        layout
    }
}

/// The ranking of nodes for every shard.
#[derive(Clone, Debug, Default)]
pub struct Placement {
    layout: Layout,
    /// By shard, as places in the layout.
    choices: Vec<[usize; CHOICES]>,
    workers: Vec<Option<WorkerNumber>>,
    homes: BTreeMap<ShardId, NodeId>,
}

impl Placement {
    /// The same on every node that knows the same layout.
    pub fn new(layout: Layout, shards: usize) -> Self {
        let zones = layout.sites.iter().map(|site| site.zone).collect();
        let (nodes, workers) = (layout.sites.len(), layout.workers.max(1));
        let number = |shard: u16| layout.has_lanes.then(|| WorkerNumber::in_lanes(ShardId(shard), shards));
        let worker_of = |shard: u16| number(shard).unwrap_or(WorkerNumber(shard)).among(workers);
        let worker_of = Vec::from_iter((0..shards as u16).map(worker_of));
        let order = workers::in_turns(&worker_of, workers);
        let mut board = Board::new(zones, workers, order.iter().map(|&shard| worker_of[shard]).collect());
        (0..layout.sites.len()).for_each(|node| board.join(node));
        (0..layout.sites.len()).filter(|&node| layout.sites[node].gone).for_each(|node| board.leave(node));
        board.weigh(layout.sites.iter().map(|site| site.weight).collect());
        let mut choices = vec![[NOBODY; CHOICES]; shards];
        order.into_iter().zip(board.into_choices()).for_each(|(shard, its_own)| choices[shard] = its_own);
        let workers = if layout.has_lanes {
            workers::swap(&mut choices, &worker_of, nodes, workers);
            (0..shards as u16).map(number).collect()
        } else {
            workers::assign(&choices, nodes, workers)
        };
        Self { choices, workers, layout, homes: BTreeMap::new() }
    }

    /// What it was made from.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// What the first entry of a shard is to name as its worker.
    pub(crate) fn worker(&self, shard: ShardId) -> Option<WorkerNumber> {
        *self.workers.get(shard.index())?
    }

    /// Takes in the [home](keel_state::Entry::home) that a shard's entry names, and returns whether that has changed.
    pub(crate) fn set_home(&mut self, shard: ShardId, home: Option<NodeId>) -> bool {
        home != match home {
            Some(home) => self.homes.insert(shard, home),
            None => self.homes.remove(&shard),
        }
    }

    pub(crate) fn keep_homes_of(&mut self, old: &Self) {
        self.homes.clone_from(&old.homes);
    }

    /// Every node that is not gone once, the best owner for `shard` first.
    pub(crate) fn ranking(&self, shard: ShardId) -> impl Iterator<Item = NodeId> {
        let sites = &self.layout.sites;
        let choices = self.choices.get(shard.index()).copied().unwrap_or([NOBODY; CHOICES]);
        // The first choices nearly always suffice, so the rest are sorted only on demand.
        let rest = std::iter::once_with(move || {
            let mut rest: Vec<_> = (0..sites.len()).filter(|at| !choices.contains(at)).collect();
            rest.sort_unstable_by_key(|&at| rendezvous_hash(shard, sites[at].node));
            rest
        });
        let home =
            self.homes.get(&shard).and_then(|home| sites.binary_search_by_key(home, |it| it.node).ok());
        let others = choices.into_iter().chain(rest.flatten()).filter(move |&at| Some(at) != home);
        let ranked = home.into_iter().chain(others);
        ranked.filter_map(|at| sites.get(at)).filter(|site| !site.gone).map(|site| site.node)
    }

    /// Equal for nodes that may fail together. A node with no zone is one by itself.
    pub fn zone(&self, node: NodeId) -> usize {
        let sites = &self.layout.sites;
        let known = sites.binary_search_by_key(&node, |site| site.node);
        known.map_or(sites.len() + node.index(), |at| sites[at].zone)
    }

    /// Extends `chosen` to `count` from `candidates`, best first, but passing over those in a zone that is already
    /// used while there are others.
    pub fn fill<T: Copy>(
        &self,
        chosen: &mut Vec<T>,
        count: usize,
        candidates: impl Iterator<Item = T>,
        node: impl Fn(T) -> NodeId,
    ) {
        spread(chosen, count, candidates, node, |one, other| self.zone(one) == self.zone(other));
    }

    /// How many shards each node that is `up` would hold, if those were all.
    pub fn held(&self, copies: usize, up: impl Fn(NodeId) -> bool) -> BTreeMap<NodeId, usize> {
        let mut held = BTreeMap::new();
        for shard in 0..self.choices.len() {
            let (mut holders, ranking) = (Vec::new(), self.ranking(ShardId(shard as u16)));
            self.fill(&mut holders, copies, ranking.filter(|&node| up(node)), |node| node);
            holders.into_iter().for_each(|node| *held.entry(node).or_default() += 1);
        }
        held
    }

    /// How many shards `me` would hold if the nodes that are `up` were all, and how many more at most if any one
    /// other zone then failed.
    pub fn burden(&self, me: NodeId, copies: usize, up: impl Fn(NodeId) -> bool) -> (usize, usize) {
        let holders = |shard: usize, failed: Option<usize>| {
            let candidates = self
                .ranking(ShardId(shard as u16))
                .filter(|&node| up(node) && Some(self.zone(node)) != failed);
            let mut holders = Vec::new();
            self.fill(&mut holders, copies, candidates, |node| node);
            holders
        };
        let (mut held, mut inherited) = (0, BTreeMap::<usize, usize>::new());
        for shard in 0..self.choices.len() {
            let now = holders(shard, None);
            if now.contains(&me) {
                held += 1;
                continue;
            }
            for zone in now.iter().map(|&node| self.zone(node)) {
                *inherited.entry(zone).or_default() += usize::from(holders(shard, Some(zone)).contains(&me));
            }
        }
        (held, inherited.into_values().max().unwrap_or(0))
    }
}

/// Every node must get the same result, so this is SplitMix64's mixer and not the standard library's hasher.
fn rendezvous_hash(shard: ShardId, node: NodeId) -> u64 {
    let pair = u64::from(shard.0) << 16 | u64::from(node.0);
    let mixed = (pair ^ pair >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    mixed ^ mixed >> 31
}

/// [`Placement::fill`], for a caller that knows the zones.
pub(crate) fn spread<T: Copy>(
    chosen: &mut Vec<T>,
    count: usize,
    mut candidates: impl Iterator<Item = T>,
    node: impl Fn(T) -> NodeId,
    share_zone: impl Fn(NodeId, NodeId) -> bool,
) {
    let mut passed_over = Vec::new();
    while chosen.len() < count
        && let Some(candidate) = candidates.next()
    {
        if !chosen.iter().any(|&it| share_zone(node(it), node(candidate))) {
            chosen.push(candidate);
        } else if chosen.iter().all(|&it| node(it) != node(candidate)) && passed_over.len() < count {
            passed_over.push(candidate);
        }
    }
    chosen.extend(passed_over.into_iter().take(count.saturating_sub(chosen.len())));
}
