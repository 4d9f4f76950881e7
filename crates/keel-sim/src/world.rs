//! The event loop.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use keel_state::{Format, Formats, Member, Side};
use rand::prelude::*;

use crate::loss::{Ledger, Lineage};
use crate::old::LEAP_AT;
use crate::parts::etcd::{self, Etcd};
use crate::parts::faults::{Blow, Faults, Remedy};
use crate::parts::network::Network;
use crate::parts::node::{Input, Node};
use crate::parts::operator::{Capacity, Upgrade};
use crate::rig::Rig;
use crate::setup::Realms;
use crate::setup::{Setup, Traffic};
use crate::timeline::Timeline;
use crate::{Coverage, Nanos, Overrides, SECOND, Situation, Verdict};

/// Lines of history that a violation comes with.
const HISTORY: usize = 40;
/// One run in this many starts old.
const OLD_RUNS: u32 = 3;
/// And one in this many stays in the last release's format, as a cluster does until its upgrade is finished.
const UNFINISHED_RUNS: u32 = 5;

pub enum Event {
    /// For one thread of one run of a node: a worker by its number, or else the control thread.
    Input(Member, Option<usize>, Input),
    Etcd(etcd::Request),
    Start(usize),
    Traffic,
    /// The hosts send this many times at once.
    Burst(usize),
    Fault,
    /// A fault for this node, timed to land in the middle of something.
    Ambush(usize, Blow, Situation),
    Remedy(Remedy),
    /// The operator's next step with this node.
    Upkeep(usize),
    /// The operator's next change of the policy.
    Resize,
    /// The next packets of these heavy conversations.
    Heat(Vec<usize>),
    /// The operator's next step of an upgrade.
    Upgrade,
    WatchExposure,
    /// With the policies that are still to be stored.
    RollOut(Vec<keel_functions::Policy>),
}

pub struct World {
    pub now: Nanos,
    pub random: SmallRng,
    pub setup: Setup,
    pub nodes: Vec<Node>,
    pub network: Network,
    pub etcd: Etcd,
    pub faults: Faults,
    pub ledger: Ledger,
    /// By shard.
    pub lineages: Vec<Lineage>,
    pub timeline: Timeline,
    pub rig: Rig,
    /// The packets that are on their way from a gate to an exit, or were lost on it.
    pub for_exits: Vec<(Member, Side, Vec<u8>)>,
    /// The newest policy, in a run that changes it.
    pub capacity: Option<Capacity>,
    pub upgrade: Option<Upgrade>,
    /// The one in use, in a run that has no upgrade.
    pub format: Format,
    pub coverage: Coverage,
    /// How often any node has lost contact with another.
    pub suspicions: usize,
    /// The last that any node asked for. The next is likely to ask for the same.
    pub placement: keel_cluster::Placement,
    /// By time, and then in the order they were scheduled. The last is each one's place among the events.
    agenda: BinaryHeap<Reverse<(Nanos, u64, usize)>>,
    events: Vec<Option<Event>>,
    vacant: Vec<usize>,
    scheduled: u64,
    history: Vec<String>,
}

impl World {
    pub fn new(seed: u64, overrides: Overrides, traffic: Traffic) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let setup = Setup::draw(&mut random, overrides, traffic);
        Self::with_setup(random, setup)
    }

    /// With plain traffic, two thirds of which is IPv6. With a `nat64_prefix`, most of that is translated.
    pub fn with_ipv6(seed: u64, overrides: Overrides, nat64_prefix: Option<&str>) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let setup = Setup::draw(&mut random, overrides, Traffic::Plain)
            .with_ipv6(crate::plain::IPV6_SUBSCRIBERS, nat64_prefix);
        Self::with_setup(random, setup)
    }

    /// With mixed traffic, all of which goes through NAT64.
    pub fn with_clats(seed: u64, overrides: Overrides) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let setup = Setup::draw(&mut random, overrides, Traffic::Mixed)
            .with_ipv6(crate::plain::IPV6_SUBSCRIBERS, Some(crate::mixed::clat::PREFIX));
        Self::with_setup(random, setup)
    }

    /// With mixed traffic, from subscribers who all have the same address.
    pub fn with_realms(seed: u64, overrides: Overrides, realms: Realms) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let setup = Setup::draw(&mut random, overrides, Traffic::Mixed).with_realms(realms);
        Self::with_setup(random, setup)
    }

    pub fn with_setup(mut random: SmallRng, setup: Setup) -> Self {
        Self {
            now: 0,
            nodes: (0..setup.nodes).map(|_| Node::new(&mut random)).collect(),
            network: Network::new(&mut random),
            etcd: Etcd::new(&setup),
            faults: Faults::new(&mut random),
            ledger: Ledger::new(setup.control.copies, setup.nodes),
            lineages: vec![Lineage::default(); setup.control.shards],
            timeline: Timeline::new(&setup),
            rig: Rig::new(&setup),
            capacity: None,
            upgrade: None,
            // It takes no number from the seed, whose faults so do not depend on it.
            format: match SmallRng::from_rng(&mut random.clone()).random_ratio(1, UNFINISHED_RUNS) {
                true => Formats::RUNTIME.oldest,
                false => Formats::RUNTIME.newest,
            },
            coverage: Coverage::default(),
            for_exits: Vec::new(),
            suspicions: 0,
            placement: Default::default(),
            agenda: BinaryHeap::new(),
            events: Vec::new(),
            vacant: Vec::new(),
            scheduled: 0,
            history: Vec::new(),
            random,
            setup,
        }
    }

    pub fn run(&mut self) -> Verdict {
        if self.random.random_ratio(1, OLD_RUNS) {
            self.backdate();
        }
        let nodes = self.nodes.len();
        self.faults.newcomer =
            (nodes > self.setup.control.copies + 1 && self.random.random_ratio(1, 4)).then_some(nodes - 1);
        self.coverage.add(Situation::LateJoin, self.faults.newcomer.is_some().into());
        for node in 0..nodes {
            let is_late = self.faults.newcomer == Some(node);
            let delay = self.random.random_range(if is_late { SECOND..2 * SECOND } else { 0..SECOND / 10 });
            self.schedule(delay, Event::Start(node));
            if self.random.random_ratio(1, 2 * nodes as u32) {
                let delay = self.random.random_range(SECOND..self.faults.until);
                self.schedule(delay, Event::Upkeep(node));
            }
        }
        // With any number of crashes, a shard may rightly wait for a dead node to say that it has lost its copy.
        self.faults.keeps_down = !self.setup.chaos && self.random.random_ratio(1, 3);
        self.schedule(SECOND, Event::Fault);
        self.schedule(SECOND, Event::WatchExposure);
        if let Some(old) = self.setup.old {
            // Until the backups have heard of the leap, their clocks and the owner's disagree.
            self.schedule(LEAP_AT + SECOND / 10, Event::Traffic);
            self.grow_old(old)?;
            self.run_for(self.faults.until - self.now)?;
            self.count_crossings(old);
        } else {
            self.schedule(SECOND / 2, Event::Traffic);
            self.run_for(self.faults.until)?;
        }
        self.forward_without_the_dead()?;
        self.recover()?;
        self.coverage.add(Situation::SimulatedSeconds, self.now / SECOND);
        Ok(())
    }

    pub fn run_for(&mut self, duration: Nanos) -> Verdict {
        let until = self.now + duration;
        while let Some(&Reverse((at, _, place))) = self.agenda.peek().filter(|Reverse((at, ..))| *at <= until)
        {
            self.agenda.pop();
            self.now = at;
            self.vacant.push(place);
            match self.events[place].take().expect("each is on the agenda once") {
                Event::Input(member, thread, input) => self.deliver(member, thread, input)?,
                Event::Etcd(request) => self.serve(request)?,
                Event::Start(node) => self.start(node),
                Event::Traffic => self.send_traffic(),
                Event::Burst(times) => self.send_burst(times),
                Event::Fault => self.next_fault(),
                Event::Ambush(node, blow, situation) => self.ambush(node, blow, situation),
                Event::Upkeep(node) => self.tend(node),
                Event::Resize => self.next_resize(),
                Event::Heat(heavy) => self.heat(heavy),
                Event::Upgrade => self.tend_upgrade()?,
                Event::WatchExposure => self.watch_exposure()?,
                Event::RollOut(steps) => self.roll_out(steps),
                Event::Remedy(remedy) => self.remedy(remedy),
            }
        }
        self.now = until;
        Ok(())
    }

    pub fn schedule(&mut self, delay: Nanos, event: Event) {
        self.scheduled += 1;
        let place = self.vacant.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() - 1
        });
        self.agenda.push(Reverse((self.now + delay, self.scheduled, place)));
        self.events[place] = Some(event);
    }

    /// Any length of time between the two, with short ones as likely as long ones.
    pub fn spread(&mut self, shortest: Nanos, longest: Nanos) -> Nanos {
        let doublings = (longest / shortest).ilog2();
        let low = shortest << self.random.random_range(0..=doublings);
        self.random.random_range(low..=longest.min(2 * low))
    }

    pub fn note(&mut self, line: String) {
        self.history.push(format!("{:9.4} s  {line}", self.now as f64 / 1e9));
    }

    pub fn history(&mut self) -> Vec<String> {
        let Setup { nodes, chaos, control, bulk, features, old, .. } = &self.setup;
        let mode = if *chaos { "any number of crashes" } else { "no more crashes than it must survive" };
        let heading = format!("{nodes} nodes, {} shards, {} copies, {mode}", control.shards, control.copies);
        let format = self.upgrade.as_ref().map_or(self.format, |it| it.in_use.newest);
        let heading = format!("{heading}, format {format}");
        let heading = heading + &bulk.map(|it| format!(", bulk traffic of {it:?}")).unwrap_or_default();
        let heading = heading + &features.map(|it| format!(", with {it:?}")).unwrap_or_default();
        let heading = heading + &old.map(|it| format!(", old and short of {it:?}")).unwrap_or_default();
        self.note("the violation".to_owned());
        std::iter::once(heading)
            .chain(self.history.split_off(self.history.len().saturating_sub(HISTORY)))
            .collect()
    }
}
