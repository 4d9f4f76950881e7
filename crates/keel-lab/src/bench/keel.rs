//! Keel as the bench's subject.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::ControlFlow;
use std::sync::{Arc, Mutex};

use anyhow::{Result, ensure};
use keel::admin::{Client, Filter};
use keel::config::Config;
use keel_etcd::Update;
use keel_functions::Protocol;
use keel_load::net::{Generator, ShardOf};
use keel_load::workload::{Direction, HostileKind};
use keel_load::{FlowKey, Scenario, Side};
use tokio::runtime::Runtime;

use super::subject::{Blow, Health, Subject};
use crate::Cluster;
use crate::cluster::{Setting, node_name};
use crate::system::wait;

/// Consecutive subscribers do not divide among the shards quite evenly.
const UNEVEN: f64 = 1.02;
/// Room for a shard that happens to have more of the busiest subscribers, in standard deviations.
const BAD_LUCK: f64 = 4.5;

/// The settings that a workload dictates, and tables of a size to suit it.
pub fn settings_for(scenario: &Scenario, shards: usize) -> Result<Vec<Setting>> {
    let (workload, pace) = (&scenario.workload, scenario.parameters.pace);
    let (first, last) = (Ipv4Addr::from(scenario.pool.start), Ipv4Addr::from(scenario.pool.end - 1));
    let flows = shards as f64 * flows_per_shard(scenario, shards);
    [
        format!("cluster.shards={shards}"),
        format!("nat.pool=[\"{first}-{last}\"]"),
        // The generator's frames have the sizes that the workload says, whatever the path.
        "path.mtu=9000".to_owned(),
        format!("nat.port_block={}", workload.port_block),
        format!("nat.port_rest_s={:?}", workload.port_rest_s),
        format!("subscribers.max={}", scenario.subscribers.len()),
        format!("subscribers.flow_limit={}", workload.port_limit),
        format!("flows.max={}", flows.ceil() as u64),
        format!("timeouts.udp_s={:?}", workload.timeouts.udp_s / pace),
        format!("timeouts.tcp_s={:?}", workload.timeouts.tcp_s / pace),
        format!("timeouts.tcp_transitory_s={:?}", workload.timeouts.tcp_transitory_s / pace),
    ]
    .iter()
    .map(|setting| setting.parse())
    .collect()
}

/// The most that any shard is likely to need.
fn flows_per_shard(scenario: &Scenario, shards: usize) -> f64 {
    let all = scenario.most_flows(scenario.workload.port_rest_s + 0.1);
    let subscribers = scenario.subscribers.len() as f64;
    let mut tiers = scenario.workload.skew.clone();
    // A flood may be any share of the flows, and a block of subscribers carries a phase's extra load.
    let floods = scenario.workload.hostile.iter().filter(|hostile| hostile.kind == HostileKind::SynFlood);
    tiers.extend(floods.map(|flood| (flood.sources, 1.0)));
    tiers.extend(
        scenario.workload.phases.iter().filter(|phase| phase.load > 1.0).map(|phase| (phase.block, 1.0)),
    );
    let variance = |&(members, share): &(f64, f64)| {
        let members = (members * subscribers).max(1.0);
        let each = (share * all / members).min(2.0 * f64::from(scenario.workload.port_limit));
        (members / shards as f64).max(1.0) * each * (each + 1.0)
    };
    let addresses = scenario.pool.len();
    let mean = UNEVEN * all * addresses.div_ceil(shards) as f64 / addresses as f64;
    1.0 + mean + BAD_LUCK * tiers.iter().map(variance).sum::<f64>().sqrt()
}

/// What a router needs for a route to each shard.
pub fn shard_of(config: &Config) -> ShardOf {
    let plan = config.plan.clone();
    Arc::new(move |side, address| match side {
        Side::Inside => Some(plan.shard_of_subscriber(address).index()),
        Side::Outside => plan.shard_of_external(address).map(|shard| shard.index()),
    })
}

/// A cluster, as its operator sees it.
pub struct Operator {
    config: Config,
    nodes: usize,
    /// Its one thread is in the operator's network namespace.
    runtime: Runtime,
    client: Mutex<Option<Arc<Client>>>,
}

impl Operator {
    /// Call this in the network namespace from which the nodes can be reached.
    pub fn new(config: Config, nodes: usize) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        Ok(Self { config, nodes, runtime, client: Mutex::new(None) })
    }

    /// Keeps the generator's routes in step with etcd, as an agent on a router would.
    pub fn follow_map(&self, generator: &Generator) -> Result<()> {
        let (config, set_owner) = (self.config.clone(), generator.owner_setter());
        let (numbers, epochs) = (BTreeMap::new(), BTreeMap::new());
        let known = Arc::new(Mutex::new((numbers, epochs)));
        self.run(async move {
            config.etcd().await?.follow(move |_, update| {
                let (Update::Whole(_, contents) | Update::Changed(contents)) = update else { return };
                let (numbers, epochs) = &mut *known.lock().expect("nothing panics under this lock");
                numbers.extend(
                    contents
                        .registrations
                        .iter()
                        .filter_map(|node| Some((node.member.node, number_of(&node.name)?))),
                );
                for (shard, entry) in contents.entries {
                    let newest = epochs.entry(shard).or_insert(entry.epoch);
                    *newest = entry.epoch.max(*newest);
                    if let Some(&node) =
                        numbers.get(&entry.owner.member.node).filter(|_| *newest == entry.epoch)
                    {
                        set_owner(shard.index(), node);
                    }
                }
            });
            Ok(())
        })
    }

    /// Waits until every shard is protected and in place, and the routers use every node.
    pub fn wait_until_ready(&self, generator: &Generator) -> Result<()> {
        wait::until("the cluster to settle", || {
            let config = self.config.clone();
            let client = Arc::new(self.run(async move { Client::find(&config).await })?);
            *self.client.lock().expect("nothing panics under this lock") = Some(client.clone());
            let summary = self.run(async move { client.summary().await });
            let serving = summary.nodes.iter().filter(|node| node.state == "serving").count();
            ensure!(serving == self.nodes, "{serving} of {} nodes are serving", self.nodes);
            ensure!(
                summary.shards_unprotected + summary.shards_moving == 0,
                "shards are unprotected or moving"
            );
            ensure!(generator.routes().next_hops() == self.nodes, "BFD is not up with every node");
            Ok(())
        })
    }

    /// Asks every node.
    pub fn health(&self) -> Option<Health> {
        let client = self.client()?;
        let summary = self.run(async move { client.summary().await });
        let holders = summary.map.iter().map(|shard| {
            shard.owner.iter().chain(&shard.backups).filter_map(|name| number_of(name)).collect()
        });
        let counters = |node| {
            summary
                .nodes
                .iter()
                .find(|answer| answer.name == node_name(node))
                .map(|answer| answer.counters.clone())
        };
        Some(Health {
            unprotected: summary.shards_unprotected as f64 / summary.shards as f64,
            failovers: summary.failovers,
            layout: summary.map.iter().map(|shard| u64::from(shard.epoch)).sum(),
            holders: holders.collect(),
            counters: (0..self.nodes).map(|node| counters(node).unwrap_or_default()).collect(),
        })
    }

    /// Lists every flow. Those of a shard that does not answer are missing, and so count against it.
    pub fn counters(&self) -> Option<Vec<(FlowKey, u64)>> {
        let client = self.client()?;
        Some(self.run(async move {
            let (mut counters, end) = (Vec::new(), |end: SocketAddrV4| (end.ip().to_bits(), end.port()));
            let visit = |found: keel::admin::FoundFlow<'_>| {
                let flow = found.flow;
                let key = FlowKey {
                    inside: end(flow.inside()),
                    remote: end(flow.remote()),
                    tcp: flow.protocol() == Protocol::Tcp,
                };
                counters.push((key, flow.packets()));
                ControlFlow::Continue(())
            };
            client.flows(|_| true, &Filter::default(), visit).await;
            counters
        }))
    }

    fn client(&self) -> Option<Arc<Client>> {
        self.client.lock().expect("nothing panics under this lock").clone()
    }

    fn run<T: Send + 'static>(&self, work: impl Future<Output = T> + Send + 'static) -> T {
        self.runtime.block_on(self.runtime.spawn(work)).expect("the task neither panics nor is cancelled")
    }
}

fn number_of(name: &str) -> Option<usize> {
    name.strip_prefix('n')?.parse().ok()
}

/// A cluster on this machine.
pub struct Local {
    pub cluster: Cluster,
    pub operator: Operator,
    pub direct: bool,
    /// The yardstick's backups hold nothing, whatever they report.
    pub replicates: bool,
}

impl Subject for Local {
    fn wait_until_ready(&self, generator: &Generator) -> Result<()> {
        self.cluster.start()?;
        self.cluster.wait_until_settled()?;
        if self.direct {
            self.operator.follow_map(generator)?;
        }
        self.operator.wait_until_ready(generator)
    }

    fn suffer(&self, blow: Blow) -> Result<()> {
        let (cluster, nodes) = (&self.cluster, self.cluster.nodes());
        let cut = |target: usize, others: &[usize], direction| match direction {
            Direction::Both => cluster.split(&[target], others),
            Direction::Out => cluster.cut_one_way(&[target], others),
            Direction::In => cluster.cut_one_way(others, &[target]),
        };
        let all: Vec<_> = (0..nodes).collect();
        match blow {
            Blow::Kill(node) => cluster.kill(node),
            Blow::Restart(node) => cluster.restart(node),
            Blow::Pause(node) => cluster.pause(node),
            Blow::Resume(node) => cluster.resume(node),
            Blow::Isolate(node, Direction::Both) => cluster.cut(node),
            Blow::Isolate(node, direction) => {
                cut(node, &[&all[..node], &all[node + 1..]].concat(), direction)
            }
            Blow::Cut(node, peer, direction) => cut(node, &[peer], direction),
            Blow::Split => cluster.split(&all[..nodes / 2], &all[nodes / 2..]),
            Blow::Heal => cluster.heal_all(),
        }
    }

    fn leader(&self) -> Result<usize> {
        self.cluster.wait_for_etcd_leader()
    }

    fn health(&self) -> Option<Health> {
        self.operator.health().filter(|_| self.replicates)
    }

    fn processes(&self) -> Vec<u32> {
        (0..self.cluster.nodes())
            .flat_map(|node| self.cluster.daemons(node))
            .filter_map(|daemon| daemon.pid())
            .collect()
    }

    fn counters(&self) -> Result<Option<Vec<(FlowKey, u64)>>> {
        Ok(self.operator.counters())
    }
}
