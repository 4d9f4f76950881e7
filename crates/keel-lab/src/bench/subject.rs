//! What the bench needs from whatever it measures.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use keel_load::frame::Packet;
use keel_load::net::Generator;
use keel_load::workload::Direction;
use keel_load::{Listing, Nanos, Side};

use crate::cluster::Loss;

/// A fault with its roles resolved to nodes.
#[derive(Clone, Copy, Debug)]
pub enum Blow {
    Kill(usize),
    /// A kill that also takes whatever else runs on the node's machine.
    Destroy(usize),
    Restart(usize),
    Pause(usize),
    Resume(usize),
    /// From the rest of the system, but not from the routers.
    Isolate(usize, Direction),
    /// The target, its peer, and the direction as the target sees it.
    Cut(usize, usize, Direction),
    /// Some of the workers' datagrams, while heartbeats pass.
    Lose(Loss),
    Split,
    Heal,
}

/// What a subject says of itself at one moment.
#[derive(Clone, Debug, Default)]
pub struct Health {
    /// The share of its state that is not on two reachable nodes.
    pub unprotected: f64,
    /// Since it started.
    pub failovers: usize,
    /// Changes whenever state changes hands.
    pub layout: u64,
    /// For each part of its state, the nodes that hold it.
    pub holders: Vec<Vec<usize>>,
    /// By node: what it has counted since it started, if it answered.
    pub counters: Vec<BTreeMap<String, u64>>,
}

/// A time that a node was missed, by the other nodes' account.
#[derive(Debug)]
pub struct Silence {
    pub node: String,
    /// By the generator's clock.
    pub last_heard: Nanos,
    /// Each step that they took, in milliseconds from then.
    pub steps_ms: BTreeMap<String, f64>,
}

/// A middlebox, running.
pub trait Subject: Sync {
    /// Returns once it is ready for traffic. The generator's routers are running.
    fn wait_until_ready(&self, generator: &Generator) -> Result<()>;

    /// Injects a fault, and announces it to nobody.
    fn suffer(&self, blow: Blow) -> Result<()>;

    /// The same for several, in one instant if it can.
    fn suffer_together(&self, blows: &[Blow]) -> Result<()> {
        blows.iter().try_for_each(|&blow| self.suffer(blow))
    }

    /// The node that hosts the leader of whatever it agrees by.
    fn leader(&self) -> Result<usize>;

    /// The node that a workload calls the busiest, if that cannot be told from what this generator receives.
    fn busiest(&self) -> Option<usize> {
        None
    }

    /// For each part of its state, the nodes that hold it. A workload's `partner` is found from these.
    fn holders(&self) -> Vec<Vec<usize>> {
        self.health().unwrap_or_default().holders
    }

    /// `None` if it has no replication to report on.
    fn health(&self) -> Option<Health>;

    /// By node: the processes whose CPU time and memory it is charged with.
    fn processes(&self) -> Vec<Vec<u32>>;

    /// The CPU time so far, and the bytes of memory, that it uses outside any process. `None` if that cannot be
    /// measured, and so neither can its cost.
    fn kernel_usage(&self) -> Option<(Duration, u64)> {
        Some((Duration::ZERO, 0))
    }

    /// What is wrong with it, in words. A rare failure may never come again, and its logs go with the lab.
    fn troubles(&self) -> Vec<String> {
        Vec::new()
    }

    /// Those that it remembers, oldest first.
    fn silences(&self, _generator: &Generator) -> Vec<Silence> {
        Vec::new()
    }

    /// What it would do with a packet from `side`, and why, in one line. `None` if it cannot be asked.
    fn explain(&self, _side: Side, _packet: &Packet) -> Option<String> {
        None
    }

    /// All its flows, as quickly as they can be had, with times by the generator's clock. `None` if it keeps none.
    fn list(&self, generator: &Generator) -> Result<Option<Listing>>;
}
