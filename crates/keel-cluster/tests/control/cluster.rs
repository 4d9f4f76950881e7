//! Real `Control`s, for which heartbeats, etcd and copies take no time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use keel_cluster::testing::prove_paths;
use keel_cluster::{
    Action, Beacon, BeaconPort, Command, Control, Failover, Placement, Proposal, Readiness, Registration,
    Settings,
};
use keel_state::testing::member;
use keel_state::{Cut, Entry, Formats, Report, ShardId, Standing, Time};

/// Of each node's one worker, in packets a second.
pub const CAPACITY: u32 = 1000;

pub struct Cluster {
    pub nodes: Vec<Control>,
    pub map: Vec<Option<Entry>>,
    pub now: Time,
    settings: Settings,
    /// Pairs that do not hear each other. The second's writes are lost too, so it never wins a race with the first.
    pub broken: Vec<[usize; 2]>,
    /// Broken pairs in which the first is heard by the second all the same.
    pub one_way: Vec<[usize; 2]>,
    /// A node that is at fault for every broken pair. Only its writes are lost then.
    pub mute: Option<usize>,
    /// If set, the writes of these nodes are made whatever is broken, and no others.
    pub writers: Option<Vec<usize>>,
    /// The nodes that have been out of the routes since the cluster came up.
    pub withdrew: BTreeSet<usize>,
    /// Nodes that no beacon reaches.
    pub without_beacons: Vec<usize>,
    /// Those that were sent to them: from whom, and to whom.
    pub withheld_beacons: Vec<(usize, usize, Beacon)>,
    /// Where each node takes them.
    ports: Vec<BeaconPort>,
    /// How many claims have been written to etcd.
    pub claims: usize,
    /// Nodes take turns among this many.
    zones: Option<usize>,
    /// Whether nodes that ask for a placement are still waiting for it.
    pub placement_is_slow: bool,
    /// Nodes that etcd tells of no entry and no registration, and whose probes it does not answer.
    pub not_watching: Vec<usize>,
    /// While this is set etcd does not answer, and it counts the proposals.
    pub unanswered: Option<usize>,
    /// While this is set, proposals gather here with their writers, and it is for the test to [make](Self::swap) them.
    pub proposed: Option<Vec<(usize, Proposal)>>,
    /// Nodes whose copies never become complete.
    pub slow_to_fill: Vec<usize>,
    /// Owners that wait for a kept copy.
    pub recovering: Vec<usize>,
    /// Nodes that do not run, and the heartbeats that wait for them: to whom, and from whom.
    pub stalled: Vec<usize>,
    unread: Vec<(usize, usize, Vec<u8>)>,
    /// Nodes that neither run nor will.
    pub dead: Vec<usize>,
    /// The entries, exits, detours, suspects and leave to park that each node has given its workers, in order.
    pub for_workers: Vec<(usize, Action)>,
    /// Each list of cuts that a node has given its workers, in order.
    pub cuts: Vec<(usize, Vec<Cut>)>,
    /// Each partition that a node has told its workers of, and each time that it has told them of trouble.
    pub partitions: Vec<(usize, Range<Time>)>,
    pub troubles: Vec<usize>,
    /// How far each node has told its workers to spread their probes, in order.
    pub spreads: Vec<(usize, usize)>,
    /// The shards that each node has last said are not among those whose packets come.
    pub unfed: BTreeMap<usize, Vec<ShardId>>,
    /// The nodes that have last told their workers that packets have no way in or out.
    pub unrouted: BTreeSet<usize>,
    /// The evictions that etcd has noted.
    pub failovers: BTreeSet<Failover>,
}

pub fn registration(node: usize) -> Registration {
    Registration {
        worker_capacity: CAPACITY.try_into().ok(),
        ..Registration::new(member(node), &node.to_string(), "192.0.2.1:1".parse().unwrap(), 1)
    }
}

impl Cluster {
    pub fn new(nodes: usize, copies: usize, shards: usize) -> Self {
        Self::in_zones(nodes, copies, shards, None)
    }

    pub fn in_zones(nodes: usize, copies: usize, shards: usize, zones: Option<usize>) -> Self {
        Self::with_timeout(nodes, copies, shards, zones, 25)
    }

    /// The failure timeout is no lower than `floor` milliseconds.
    pub fn with_timeout(
        nodes: usize,
        copies: usize,
        shards: usize,
        zones: Option<usize>,
        floor: u64,
    ) -> Self {
        let [heartbeat, min_timeout, max_timeout, rest] = [10, floor, 150, 0].map(Duration::from_millis);
        Self::with_settings(
            nodes,
            zones,
            Settings { shards, copies, heartbeat, min_timeout, max_timeout, rest },
        )
    }

    pub fn with_settings(nodes: usize, zones: Option<usize>, settings: Settings) -> Self {
        let now = Time::default();
        let mut cluster = Self {
            nodes: Vec::new(),
            map: vec![None; settings.shards],
            now,
            settings,
            broken: Vec::new(),
            one_way: Vec::new(),
            mute: None,
            writers: None,
            withdrew: BTreeSet::new(),
            without_beacons: Vec::new(),
            withheld_beacons: Vec::new(),
            ports: Vec::new(),
            claims: 0,
            zones,
            placement_is_slow: false,
            not_watching: Vec::new(),
            unanswered: None,
            proposed: None,
            slow_to_fill: Vec::new(),
            recovering: Vec::new(),
            stalled: Vec::new(),
            unread: Vec::new(),
            dead: Vec::new(),
            for_workers: Vec::new(),
            cuts: Vec::new(),
            partitions: Vec::new(),
            troubles: Vec::new(),
            spreads: Vec::new(),
            unfed: BTreeMap::new(),
            unrouted: BTreeSet::new(),
            failovers: BTreeSet::new(),
        };
        cluster.nodes =
            (0..nodes).map(|node| Control::new(&cluster.registration(node), settings, now)).collect();
        (0..nodes).for_each(|node| cluster.register(&cluster.registration(node)));
        cluster.nodes.iter_mut().for_each(|node| node.handle_snapshot(now, now, &[]));
        cluster.nodes.iter_mut().for_each(|node| node.set_reaches_store(true));
        (0..nodes).for_each(|node| cluster.change_port(node));
        cluster.run(2000);
        cluster.withdrew.clear();
        cluster
    }

    pub fn registration(&self, node: usize) -> Registration {
        Registration { zone: self.zones.map(|zones| (node % zones).to_string()), ..registration(node) }
    }

    /// A node starts in the oldest format.
    pub fn in_newest_format(mut self) -> Self {
        self.nodes.iter_mut().for_each(|it| it.handle_formats(Formats::only(Formats::RUNTIME.newest)));
        self.run(500);
        self
    }

    pub fn add_node(&mut self) {
        self.nodes.push(Control::new(&self.registration(self.nodes.len()), self.settings, self.now));
        (0..self.nodes.len()).for_each(|node| self.register(&self.registration(node)));
        let entries: Vec<_> = (0..).map(ShardId).zip(self.map.iter().flatten().cloned()).collect();
        self.nodes.last_mut().unwrap().handle_snapshot(self.now, self.now, &entries);
        self.change_port(self.nodes.len() - 1);
    }

    /// Gives a node a discriminator that none has had.
    pub fn change_port(&mut self, node: usize) {
        let discriminator = self.ports.iter().map(|port| port.discriminator + 1).max().unwrap_or(0);
        let port =
            BeaconPort { router: [192, 0, 2, 1].into(), address: [192, 0, 2, 2].into(), discriminator };
        self.ports.resize(self.nodes.len(), port);
        self.ports[node] = port;
        self.nodes[node].set_beacon_ports([port].into_iter());
    }

    pub fn register(&mut self, registration: &Registration) {
        for (_, node) in self.nodes.iter_mut().enumerate().filter(|(at, _)| !self.not_watching.contains(at)) {
            node.handle_registration(self.now, registration);
            prove_paths(node, self.now);
        }
    }

    /// Nodes that start together beat together. This stalls each for a moment, in an order that depends on `seed`.
    pub fn put_out_of_step(&mut self, seed: usize) {
        let tenth = self.settings.heartbeat.as_millis() as u64 / 10;
        for left in (0..10).rev() {
            self.stalled =
                (0..self.nodes.len()).filter(|node| (node * 7 + seed) * (seed | 1) % 10 < left).collect();
            self.run(tenth);
        }
        self.run(seed as u64 % 10 * tenth);
    }

    pub fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            self.now = self.now + Duration::from_millis(1);
            for node in 0..self.nodes.len() {
                if self.stalled.contains(&node) || self.dead.contains(&node) {
                    continue;
                }
                for (_, from, bytes) in self.unread.extract_if(.., |(to, ..)| *to == node) {
                    self.nodes[node].handle_heartbeat(self.now, member(from), &bytes);
                }
                self.nodes[node].tick(self.now, true);
                self.withdrew.extend((self.nodes[node].readiness() == Readiness::Withdrawn).then_some(node));
                while let Some(action) = self.nodes[node].poll_action() {
                    self.carry_out(node, action);
                }
            }
        }
    }

    fn carry_out(&mut self, node: usize, action: Action) {
        if matches!(
            action,
            Action::Worker(
                Command::Adopt(..)
                    | Command::Exits(_)
                    | Command::Detour(_)
                    | Command::ParkFor(_)
                    | Command::Ping(_)
            )
        ) {
            self.for_workers.push((node, action.clone()));
        }
        match action {
            Action::Send(to, bytes) => {
                let to = to.node.index();
                let is_cut = (self.broken.contains(&[node, to]) || self.broken.contains(&[to, node]))
                    && !self.one_way.contains(&[node, to]);
                if !is_cut && self.stalled.contains(&to) {
                    self.unread.push((to, node, bytes));
                } else if !is_cut && !self.dead.contains(&to) {
                    self.nodes[to].handle_heartbeat(self.now, member(node), &bytes);
                }
            }
            Action::Beacon(to, ports, _) if !ports.contains(&self.ports[to.node.index()]) => {}
            Action::Beacon(to, _, beacon) if !self.without_beacons.contains(&to.node.index()) => {
                let beacon = Beacon::decode(&beacon.encode()).unwrap();
                self.nodes[to.node.index()].handle_beacon(self.now, member(node), beacon)
            }
            Action::Beacon(to, _, beacon) => self.withheld_beacons.push((node, to.node.index(), beacon)),
            Action::Claim(claim) if self.unanswered.is_none() && self.can_write(node) => {
                self.claims += 1;
                for to in (0..self.nodes.len()).filter(|node| !self.not_watching.contains(node)) {
                    self.nodes[to].handle_claim(self.now, claim);
                }
            }
            Action::Worker(Command::Adopt(shard, entry)) => self.report(node, shard, &entry),
            Action::Worker(Command::Cuts(cuts)) => self.cuts.push((node, cuts)),
            Action::Worker(Command::Partition(span)) => self.partitions.push((node, span)),
            Action::Worker(Command::Unfed(shards)) => _ = self.unfed.insert(node, shards),
            Action::Worker(Command::SpreadProbes(spread)) => self.spreads.push((node, spread)),
            Action::Worker(Command::Trouble) => self.troubles.push(node),
            Action::Worker(Command::Routed(true)) => _ = self.unrouted.remove(&node),
            Action::Worker(Command::Routed(false)) => _ = self.unrouted.insert(node),
            Action::Place(layout) if !self.placement_is_slow => {
                self.nodes[node].handle_placement(self.now, Placement::new(layout, self.map.len()))
            }
            Action::ProbeStore if self.unanswered.is_none() && !self.not_watching.contains(&node) => {
                self.nodes[node].handle_probe_answer(self.now)
            }
            Action::Propose(_) if let Some(count) = &mut self.unanswered => *count += 1,
            Action::Propose(proposal) if let Some(all) = &mut self.proposed => all.push((node, proposal)),
            Action::Propose(proposal) if self.can_write(node) => self.swap(proposal),
            _ => {}
        }
    }

    fn can_write(&self, node: usize) -> bool {
        match &self.writers {
            Some(writers) => writers.contains(&node),
            None => self.broken.iter().all(|&[_, slow]| node != self.mute.unwrap_or(slow)),
        }
    }

    fn report(&mut self, node: usize, shard: ShardId, entry: &Entry) {
        let complete =
            entry.backups.iter().enumerate().filter(|(_, it)| !self.slow_to_fill.contains(&it.node.index()));
        let complete_backups = complete.map(|(at, _)| 1 << at).sum();
        let standing = match member(node) {
            me if me == entry.owner && self.recovering.contains(&node) => Standing::Recovering { awaited: 0 },
            me if me == entry.owner => Standing::Owner {
                complete_backups,
                caught_up_kept: 0,
                has_enlisted: false,
                is_resized: false,
                drained: true,
                resting: false,
            },
            me if entry.is_holder(me) => Standing::Complete,
            me if entry.lists(me) => Standing::Kept,
            _ => Standing::Bystander,
        };
        self.nodes[node].handle_report(self.now, Report { shard, epoch: entry.epoch, standing });
    }

    pub fn swap(&mut self, Proposal { rewrites, failovers }: Proposal) {
        // Each entry is written and read back, and each eviction is noted.
        assert!(2 * rewrites.len() + failovers.len() <= 128, "etcd refuses so many operations at once");
        if rewrites.iter().all(|rewrite| self.map[rewrite.shard.index()] == rewrite.old) {
            self.failovers.extend(failovers);
            for rewrite in rewrites {
                for node in (0..self.nodes.len()).filter(|node| !self.not_watching.contains(node)) {
                    self.nodes[node].handle_entry(self.now, rewrite.shard, &rewrite.new);
                }
                self.map[rewrite.shard.index()] = Some(rewrite.new);
            }
        }
    }
}
