//! No round of a worker may touch more records than a bound that depends only on its packets, whatever its tables hold.
//!
//! The scenes have room to spare, and so search for nothing. Here the tables are full, and a fault puts all their flows to sleep. New flows
//! then keep coming: while no sleeper can give way since its port has yet to rest, and afterwards, until the sleep ends. This runs without callgrind.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keel_functions::most_walked;
use keel_packet::Protocol;
use keel_state::Side;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::cluster::{Cluster, Role};
use crate::hosts::{Hosts, Kind, LARGE_POOL};
use crate::kernel::kernel;
use crate::node::Wire;
use crate::router;
use crate::scenes::SLOW_HEARTBEAT_MS;

/// Shards, and the flows of them all.
const SIZES: [(u16, usize); 2] = [(1, 1_000_000), (100, 200_000)];
const BURST: usize = 256;
const ROUND: Duration = Duration::from_millis(1);
/// That of `node.toml`, and a rest that is the same part of it as by default.
const TIMEOUT: Duration = Duration::from_secs(30);
const REST: Duration = Duration::from_secs(12);
/// Long enough to be a fault, and too short to give any time back.
const STALL: Duration = Duration::from_millis(600);
/// The records that a round may end or give time to, and how many more for each packet that may open a flow.
const MOST_EXPIRED: u64 = 8192;
const EXPIRED_FOR_PACKET: u64 = 4;

/// Returns a line for each size.
pub fn check() -> Result<String> {
    let line = |&(shards, flows): &(u16, usize)| {
        let [read, expired] =
            play(shards, flows).with_context(|| format!("with {flows} flows in {shards} shards"))?;
        Ok(format!(
            "Full tables, {shards} of {}: a round read at most {read} records in lists, and expired {expired}.\n",
            flows / usize::from(shards)
        ))
    };
    SIZES.iter().map(line).collect()
}

/// Returns the most that a round has read in lists, and expired.
fn play(shards: u16, flows: usize) -> Result<[u64; 2]> {
    let adapt = move |text: String| {
        text.replace("shards = 6", &format!("shards = {shards}"))
            .replace("198.18.0.77", &LARGE_POOL.end().to_string())
            .replace("max = 5000", "max = 20000")
            .replace("max = 150000", &format!("max = {flows}"))
            .replace("port_rest_s = 1", &format!("port_rest_s = {}", REST.as_secs()))
    };
    let cluster = Cluster::start(Wire::Vxlan, SLOW_HEARTBEAT_MS, Box::new(adapt))?;
    let mut run = Run { cluster, hosts: Hosts::of_mesh(), random: StdRng::seed_from_u64(1), most: [0; 2] };
    while !run.cluster.is_protected() {
        run.round(0)?;
    }
    let began = kernel().now;
    (0..flows * 5 / 4 / BURST).try_for_each(|_| run.round(BURST).map(drop))?;
    let (filled, opened) = (kernel().now, run.cluster.flows());
    ensure!(opened >= flows / 8 * 7, "only {opened} flows have opened");
    run.until(began + TIMEOUT - 2 * STALL, 0)?;
    kernel().now += STALL;
    run.until(filled + TIMEOUT + STALL, 0)?;
    ensure!(run.cluster.flows() == 0 && run.cluster.records() >= opened, "the flows are not all asleep");
    let [sent, early] = run.until(began + TIMEOUT + REST, BURST)?;
    ensure!(early < sent / 2, "{early} of {sent} new flows have found room, though no port has rested");
    run.until(filled + TIMEOUT + REST + 3 * STALL, BURST)?;
    let [sent, late] = run.until(filled + TIMEOUT + REST + 6 * STALL, BURST)?;
    ensure!(late > sent / 2, "only {late} of {sent} new flows have taken the room of sleepers");
    run.until(began + 2 * TIMEOUT + 8 * STALL, 0)?;
    ensure!(run.most.iter().all(|&it| it > 0), "nothing was searched for, or no sleep has ended");
    Ok(run.most)
}

struct Run {
    cluster: Cluster,
    hosts: Hosts,
    random: StdRng,
    most: [u64; 2],
}

impl Run {
    /// Sends a `burst` in every twentieth round. Returns how many flows were tried, and how many opened.
    fn until(&mut self, end: Duration, burst: usize) -> Result<[usize; 2]> {
        let (mut sent, mut opened) = (0, 0);
        while kernel().now < end {
            sent += burst;
            for turn in 0..20 {
                opened += self.round(if turn == 0 { burst } else { 0 })?;
            }
        }
        Ok([sent, opened])
    }

    /// One round in which so many flows try to open. Returns how many packets have left towards the servers.
    fn round(&mut self, packets: usize) -> Result<usize> {
        let wire = &self.cluster.config(Role::Owner).wire;
        let mut first_packet = |_| {
            let flow = self.hosts.add_flow(Protocol::Udp, &mut self.random);
            Ok(router::frame(wire, self.hosts.send(flow, Side::Inside, Kind::Data)?))
        };
        self.cluster.send(Role::Owner, &(0..packets).map(&mut first_packet).collect::<Result<Vec<_>>>()?);
        let before = self.cluster.records_touched();
        self.cluster.round(ROUND);
        let after = self.cluster.records_touched();
        let bounds = [most_walked(packets) as u64, MOST_EXPIRED + EXPIRED_FOR_PACKET * BURST as u64];
        for (kind, what) in ["read in lists", "expired"].into_iter().enumerate() {
            let (count, bound) = (after[kind] - before[kind], bounds[kind]);
            ensure!(count <= bound, "one round has {what} {count} records, and the bound is {bound}");
            self.most[kind] = self.most[kind].max(count);
        }
        Ok(self.cluster.receive()?.iter().filter(|(side, _)| *side == Side::Outside).count())
    }
}
