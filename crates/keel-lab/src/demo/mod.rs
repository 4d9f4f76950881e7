//! `keel-lab demo`: real connections stream through a cluster while its nodes are killed.

mod report;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use std::{process, thread};

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};

use self::report::{Kill, Report, milliseconds};
use crate::cluster::{Setting, Status, node_name};
use crate::system::wait;
use crate::traffic::{Breaches, Load, TCP_INTERVAL, Traffic, UDP_INTERVAL};
use crate::{Lab, Spec};

const NODES: usize = 4;
const TCP_STREAMS: usize = 240;
/// A small table, so that the demo fits a small machine.
const DEFAULT_SETTING: &str = "flows.max=200000";
/// Steady traffic before each kill.
const CALM: Duration = Duration::from_secs(2);

/// The demo's command line.
#[derive(Args, Debug)]
pub struct Options {
    /// How many times to kill a node. It is restarted, and takes its share again, each time
    #[arg(long, default_value_t = 1)]
    kills: usize,
    /// Which node to kill
    #[arg(long, value_enum, default_value_t = Victim::Busiest)]
    target: Victim,
    /// Change every node's configuration, as in node.workers=2
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<Setting>,
    /// Print one JSON document instead of the story
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Victim {
    /// The one that owns the most flows
    Busiest,
    /// The one that hosts etcd's leader
    Leader,
}

/// Runs the demo in a lab of its own. It is an error if any promise was broken.
pub fn run(options: &Options) -> Result<()> {
    let mut spec = Spec::new(NODES)?;
    spec.settings = [&[DEFAULT_SETTING.parse()?], &options.settings[..]].concat();
    options.say(format!("Starting {NODES} nodes, 3 etcd members and 2 routers, in network namespaces..."));
    let lab = Lab::up(&format!("demo{}", process::id()), &spec)?;

    // Each UDP stream is 400 packets a second, and the cluster shares the machine with them.
    let udp_streams = (12 * thread::available_parallelism()?.get()).clamp(24, 96);
    let traffic = Traffic::start(&lab, Load { tcp_streams: TCP_STREAMS, udp_streams, new_flow_every: None })?;
    options.say(format!(
        "{TCP_STREAMS} TCP connections send every {TCP_INTERVAL:?} and {udp_streams} UDP flows every \
         {UDP_INTERVAL:?}. A server echoes it all.\nA stall is the time between two echoes of one flow."
    ));

    let demo = Demo { options, lab: &lab, traffic: &traffic };
    let kills = (0..options.kills).map(|_| demo.kill_and_restart()).collect::<Result<_>>()?;
    let report = Report::new(NODES, TCP_STREAMS, udp_streams, kills, traffic.finish()?);
    match options.json {
        true => println!("{}", serde_json::to_string_pretty(&report)?),
        false => println!("\n{report}"),
    }
    ensure!(report.breaches == Breaches::default(), "a promise was broken: {:?}", report.breaches);
    Ok(())
}

impl Options {
    fn say(&self, line: String) {
        if !self.json {
            println!("{line}");
        }
    }
}

struct Demo<'a> {
    options: &'a Options,
    lab: &'a Lab,
    traffic: &'a Traffic,
}

impl Demo<'_> {
    fn kill_and_restart(&self) -> Result<Kill> {
        let Self { options, lab, traffic } = self;
        let cluster = lab.cluster();
        wait::sleep(CALM)?;
        let before = cluster.status()?;
        let leader = cluster.wait_for_etcd_leader()?;
        let flows_of = |node| {
            let line = before.nodes.iter().find(|line| line.name == node_name(node));
            line.map_or(0, |line| line.flows_owned)
        };
        let victim = match options.target {
            Victim::Busiest => (0..cluster.nodes()).max_by_key(|&node| flows_of(node)).context("no nodes")?,
            Victim::Leader => leader,
        };
        let node = node_name(victim);
        options.say(format!(
            "\nCutting the power of {node}, which owns {} of {} flows.",
            flows_of(victim),
            before.flows
        ));

        let calm = traffic.take_stalls();
        let start = Instant::now();
        cluster.kill(victim)?;
        let after = cluster.wait_until_protected_without(victim)?;
        let two_copies = start.elapsed();
        traffic.wait_until_flowing()?;
        let stalls = traffic.take_stalls();

        let start = Instant::now();
        cluster.restart(victim)?;
        lab.wait_until_settled()?;
        let rejoin = start.elapsed();
        traffic.wait_until_flowing()?;

        let kill = Kill {
            flows_owned: flows_of(victim),
            hosted_etcd_leader: victim == leader,
            taken_over_by: heirs(&node, &before, &after),
            calm_udp_stall_ms: milliseconds(calm.udp),
            udp_stall_ms: milliseconds(stalls.udp),
            tcp_stall_ms: milliseconds(stalls.tcp),
            two_copies_ms: milliseconds(two_copies),
            rejoin_ms: milliseconds(rejoin),
            rejoin_udp_stall_ms: milliseconds(traffic.take_stalls().udp),
            node,
        };
        options.say(kill.to_string());
        Ok(kill)
    }
}

/// How many of the dead node's shards each other node now owns.
fn heirs(dead: &str, before: &Status, after: &Status) -> BTreeMap<String, usize> {
    let was_its = |shard| before.map.iter().any(|line| line.shard == shard && line.owner == dead);
    let mut heirs = BTreeMap::new();
    for line in after.map.iter().filter(|line| was_its(line.shard)) {
        *heirs.entry(line.owner.clone()).or_default() += 1;
    }
    heirs
}
