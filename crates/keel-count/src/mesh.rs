//! What a live flow's packet costs in a cluster of any size, with `ecmp` on memif. Every node has every role, and all are counted.

use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keel_packet::Protocol;
use keel_state::{ShardId, Side};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::callgrind::{self, Dump};
use crate::hosts::{Hosts, Kind, LARGE_POOL};
use crate::kernel::kernel;
use crate::node::{Node, Wire, Worker, carry_from, either, entry, introduce};
use crate::router::{self, OnWire};
use crate::scenes::{INBOUND_SHARE, PACKETS_PER_S, SLOW_HEARTBEAT_MS, TCP_SHARE};

/// As many as `keel init` gives a large cluster.
const SHARDS_PER_NODE: usize = 6;
/// In these the first packets get through, so that every node has all kinds of work in the rounds that are counted.
const ROUNDS_TO_FILL: usize = 4;
const ROUNDS_COUNTED: usize = 4;
/// The ways in which packets are handed off, in the order that they are played.
const WAYS: [&str; 2] = ["whole", "parked"];

/// Counts clusters of these `sizes`, and returns a table.
pub fn count(sizes: &[u16], burst: u16, profiles: &Path) -> Result<String> {
    std::fs::create_dir_all(profiles).with_context(|| format!("cannot make {}", profiles.display()))?;
    let mut table = "| Nodes | Handed off whole | Parked |\n| ---: | ---: | ---: |\n".to_owned();
    for nodes in sizes {
        let mut command =
            callgrind::command(&std::env::current_exe()?, &profiles.join(format!("{nodes}-nodes")));
        command.args([format!("--nodes={nodes}"), format!("--burst={burst}"), "--play=owner".into()]);
        let ended =
            command.stderr(Stdio::piped()).output().context("cannot start valgrind; run `make setup`")?;
        ensure!(ended.status.success(), "a run failed:\n{}", String::from_utf8_lossy(&ended.stderr));
        table += &format!("| {nodes} |");
        for (number, way) in (1..).zip(WAYS) {
            let file = profiles.join(format!("{nodes}-nodes.{number}"));
            let packets = u64::from(*nodes) * u64::from(burst) * ROUNDS_COUNTED as u64;
            table += &format!(" {} |", Dump::read(&file)?.instructions / packets);
            std::fs::rename(file, profiles.join(format!("{nodes}-nodes.{way}")))?;
        }
        table += "\n";
    }
    Ok(table)
}

/// Plays both ways on a cluster of so many nodes, each of which gets a `burst` in each round.
pub fn play(nodes: u16, burst: usize) -> Result<()> {
    let mut mesh = Mesh::start(nodes, burst)?;
    let protocols = Vec::from_iter(
        (0..mesh.in_round() * (ROUNDS_TO_FILL + ROUNDS_COUNTED))
            .map(|_| if mesh.random.random_bool(TCP_SHARE) { Protocol::Tcp } else { Protocol::Udp }),
    );
    let mut flows = Vec::from_iter(protocols.iter().map(|&it| mesh.hosts.add_flow(it, &mut mesh.random)));
    let tcp = Vec::from_iter(flows.iter().copied().filter(|&flow| protocols[flow] == Protocol::Tcp));
    for (side, kind) in [(Side::Inside, Kind::Syn), (Side::Outside, Kind::SynAck), (Side::Inside, Kind::Ack)]
    {
        mesh.exchange(&tcp, false, |_| (side, kind))?;
    }
    for side in [Side::Inside, Side::Outside] {
        mesh.exchange(&flows, false, |_| (side, Kind::Data))?;
    }
    for way in WAYS {
        let owners =
            Vec::from_iter(mesh.nodes.iter().map(|node| node.member.node).filter(|_| way == "parked"));
        mesh.nodes.iter().for_each(|node| either!(&node.worker, it => it.park_for(owners.clone())));
        flows.shuffle(&mut mesh.random);
        mesh.exchange(&flows, true, |random| {
            (if random.random_bool(INBOUND_SHARE) { Side::Outside } else { Side::Inside }, Kind::Data)
        })?;
        callgrind::dump(&format!("{way} {} {ROUNDS_COUNTED}", mesh.in_round() * ROUNDS_COUNTED));
    }
    Ok(())
}

struct Mesh {
    nodes: Vec<Node>,
    hosts: Hosts,
    random: StdRng,
    burst: usize,
    delivered: Vec<OnWire>,
}

impl Mesh {
    fn start(size: u16, burst: usize) -> Result<Self> {
        let (count, shards) = (usize::from(size), SHARDS_PER_NODE * usize::from(size));
        let flows = 4 * count * burst * (ROUNDS_TO_FILL + ROUNDS_COUNTED);
        let adapt = |text: String| {
            text.replace("shards = 6", &format!("shards = {shards}"))
                .replace("198.18.0.77", &LARGE_POOL.end().to_string())
                .replace("max = 5000", "max = 20000")
                .replace("max = 150000", &format!("max = {flows}"))
                .replace("steered = true", "steered = true, ring_slots = 1024")
                // So that it never stops.
                .replace("[node]", "[node]\npark_from_bytes = 0")
        };
        let start = |number| Node::start(number, Wire::Memif, SLOW_HEARTBEAT_MS, adapt);
        let mut nodes = (0..size).map(start).collect::<Result<Vec<_>>>()?;
        introduce(&mut nodes, (0..count).flat_map(|one| (0..one).map(move |other| [one, other])));
        for shard in 0..shards {
            let (owner, further) = (shard % count, 1 + shard / count % (count - 1));
            let entry = entry(&nodes[owner], &nodes[(owner + further) % count]);
            nodes
                .iter()
                .for_each(|node| either!(&node.worker, it => it.adopt(ShardId(shard as u16), entry.clone())));
        }
        let mut mesh = Self {
            nodes,
            hosts: Hosts::of_mesh(),
            random: StdRng::seed_from_u64(1),
            burst,
            delivered: Vec::new(),
        };
        (0..100).for_each(|_| mesh.round(false));
        Ok(mesh)
    }

    fn in_round(&self) -> usize {
        self.nodes.len() * self.burst
    }

    fn round(&mut self, is_counted: bool) {
        for at in 0..self.nodes.len() {
            let worker = &mut self.nodes[at].worker;
            match is_counted {
                true => callgrind::counted(|| worker.round()),
                false => worker.round(),
            }
            carry_from(&mut self.nodes, at, &mut self.delivered);
        }
        kernel().now += Duration::from_secs(self.burst as u64) / PACKETS_PER_S;
    }

    /// Sends one packet of each flow, and checks that they all come out translated.
    fn exchange(
        &mut self,
        flows: &[usize],
        is_counted: bool,
        mut next: impl FnMut(&mut StdRng) -> (Side, Kind),
    ) -> Result<()> {
        let mut rounds = Vec::new();
        for flows in flows.chunks(self.in_round()) {
            let mut frames = Vec::new();
            for (node, flows) in flows.chunks(self.burst).enumerate() {
                for &flow in flows {
                    let (from, kind) = next(&mut self.random);
                    frames.push((
                        node,
                        router::frame(&self.nodes[node].config.wire, self.hosts.send(flow, from, kind)?),
                    ));
                }
            }
            rounds.push(frames);
        }
        let mut play = |round: usize| {
            for (node, (side, frame)) in rounds.get(round).into_iter().flatten() {
                self.nodes[*node].cards.iter().for_each(|cards| cards.send_from_router(*side, frame));
            }
            self.round(is_counted && (ROUNDS_TO_FILL..rounds.len()).contains(&round));
        };
        (0..ROUNDS_TO_FILL).for_each(&mut play);
        let mut middle = || (ROUNDS_TO_FILL..rounds.len()).for_each(&mut play);
        if is_counted {
            callgrind::simulating(middle)
        } else {
            middle()
        }
        (rounds.len().max(ROUNDS_TO_FILL)..rounds.len() + 3 * ROUNDS_TO_FILL).for_each(play);
        let delivered = std::mem::take(&mut self.delivered);
        self.nodes.iter_mut().try_for_each(Node::check)?;
        ensure!(delivered.len() == flows.len(), "{} packets came out of {}", delivered.len(), flows.len());
        delivered.into_iter().try_for_each(|frame| self.hosts.receive(&router::unframe(frame)?))
    }
}
