//! What `keel status` and `keel flows` report, read the way that an operator's script would read it.

use std::collections::BTreeMap;
use std::net::{SocketAddr, SocketAddrV4};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::Cluster;

/// The cluster as `keel status` sees it.
#[derive(Debug, Deserialize)]
pub struct Status {
    /// Live flows.
    pub flows: u64,
    /// Shards that forward nothing.
    pub shards_stalled: usize,
    /// The same, by cause.
    pub stalls: Vec<Stall>,
    /// Shards without two complete copies.
    pub shards_unprotected: usize,
    /// Shards not yet where placement wants them.
    pub shards_moving: usize,
    /// Evictions since the cluster was created.
    pub failovers: usize,
    /// What an operator should know.
    pub warnings: Vec<String>,
    /// The same, with those that have one cause not folded into one.
    #[serde(default)]
    pub warnings_in_full: Vec<String>,
    /// What the configurations leave open.
    #[serde(default)]
    pub notes: Vec<String>,
    /// What each member of etcd is, by name.
    #[serde(default)]
    pub etcd_members: BTreeMap<String, String>,
    /// Every member.
    pub nodes: Vec<NodeStatus>,
    /// Every shard.
    pub map: Vec<ShardStatus>,
}

/// Shards that forward nothing, for one cause.
#[derive(Debug, Deserialize)]
pub struct Stall {
    /// The kind of cause.
    pub cause: String,
    /// The nodes without which they stay closed.
    pub waits_for: Vec<String>,
    /// Their numbers.
    pub shards: Vec<u32>,
}

/// One node's line in the status.
#[derive(Debug, Deserialize)]
pub struct NodeStatus {
    /// Its name.
    pub name: String,
    /// Whether it serves.
    pub state: NodeState,
    /// Flows in the shards that it owns.
    pub flows_owned: u64,
    /// Live flows in the shards that it backs up.
    pub flows_backed_up: u64,
    /// Shards that list it as a kept copy.
    pub shards_kept: usize,
    /// Events since it started, by name.
    pub counters: BTreeMap<String, u64>,
    /// Its timers, if it answered.
    pub timers: Option<Timers>,
}

/// One node's timers.
#[derive(Debug, Deserialize)]
pub struct Timers {
    /// The failure timeout that it asks for, from its settings and the delays that it has seen.
    pub proposed_timeout_ms: u64,
}

/// What a node is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    /// Forwarding.
    Serving,
    /// Catching up.
    Joining,
    /// It is out of the routes for want of contact with the others.
    Isolated,
    /// Giving its shards away.
    Draining,
    /// Left with none.
    Drained,
    /// Not answering.
    Unreachable,
}

/// One shard's line in the map.
#[derive(Debug, Deserialize)]
pub struct ShardStatus {
    /// Its number.
    pub shard: u32,
    /// The node that runs it.
    pub owner: String,
    /// The nodes that hold its other copies.
    pub backups: Vec<String>,
    /// The nodes that were replaced as its holders, and still keep a copy.
    pub kept: Vec<String>,
    /// Those of them that have been enlisted, and have everything.
    #[serde(default)]
    pub enlisted: Vec<String>,
    /// The log that is retained for those.
    pub retained_log_bytes: usize,
    /// How many times it has lost all its state.
    pub losses: u32,
}

/// One line of `keel flows`.
#[derive(Debug, Deserialize)]
pub struct Flow<End = SocketAddrV4> {
    /// `tcp`, `udp` or `icmp`.
    pub protocol: String,
    /// The subscriber's end.
    pub inside: End,
    /// What the subscriber's end is translated to.
    pub external: End,
    /// The server's end.
    pub remote: End,
    /// In both directions.
    pub packets: u64,
    /// In both directions.
    pub bytes: u64,
    /// Its shard.
    pub shard: u32,
    /// Its owner.
    pub node: String,
}

/// One of `keel events`.
#[derive(Debug, Deserialize)]
pub struct Event {
    /// The node that fell silent.
    pub node: String,
    /// When.
    pub last_heard: jiff::Timestamp,
    /// The rest, among which are the times of its steps.
    #[serde(flatten)]
    pub details: serde_json::Map<String, serde_json::Value>,
}

#[derive(Deserialize)]
struct EventList {
    events: Vec<Event>,
}

#[derive(Deserialize)]
struct FlowList<End> {
    flows: Vec<Flow<End>>,
    shards_missing: Vec<u32>,
}

impl Cluster {
    /// Runs `keel status`.
    pub fn status(&self) -> Result<Status> {
        self.report("status", &[])
    }

    /// Runs `keel events --all`.
    pub fn events(&self) -> Result<Vec<Event>> {
        Ok(self.report::<EventList>("events", &["--all"])?.events)
    }

    /// Runs `keel flows` with these filters. It is an error if any shard did not answer.
    pub fn flows(&self, filters: &[&str]) -> Result<Vec<Flow>> {
        self.list(filters)
    }

    /// The same where some may be IPv6's.
    pub fn flows_of_both_families(&self, filters: &[&str]) -> Result<Vec<Flow<SocketAddr>>> {
        self.list(filters)
    }

    fn list<End: DeserializeOwned>(&self, filters: &[&str]) -> Result<Vec<Flow<End>>> {
        let FlowList { flows, shards_missing } = self.report("flows", filters)?;
        ensure!(shards_missing.is_empty(), "`keel flows` had no answer from shards {shards_missing:?}");
        Ok(flows)
    }

    fn report<T: DeserializeOwned>(&self, subcommand: &str, arguments: &[&str]) -> Result<T> {
        let json = self.admin().run(self.keel()?.args([subcommand, "--json"]).args(arguments))?;
        serde_json::from_str(&json)
            .with_context(|| format!("cannot read the output of `keel {subcommand} --json`"))
    }
}

impl ShardStatus {
    /// Whether the node of this name is its owner or one of its backups.
    pub fn is_held_by(&self, node: &str) -> bool {
        self.owner == node || self.backups.iter().any(|name| name == node)
    }
}

impl Status {
    /// A counter's total over the nodes that answered.
    pub fn counter(&self, name: &str) -> u64 {
        self.nodes.iter().filter_map(|node| node.counters.get(name)).sum()
    }

    /// Fails unless this many nodes serve, and every shard is protected and in place, with no kept copy.
    pub fn check_settled(&self, nodes: usize) -> Result<()> {
        let serving = self.nodes.iter().filter(|node| node.state == NodeState::Serving).count();
        ensure!(serving == nodes, "only {serving} of {nodes} nodes are serving");
        self.check_protected()?;
        ensure!(self.shards_moving == 0, "{} shards are still moving", self.shards_moving);
        ensure!(self.map.iter().all(|shard| shard.kept.is_empty()), "some shards still have kept copies");
        Ok(())
    }

    /// Fails unless every shard is protected by other nodes than this.
    pub fn check_protected_without(&self, node: &str) -> Result<()> {
        let held = self.map.iter().filter(|shard| shard.is_held_by(node)).count();
        ensure!(held == 0, "{node} still holds {held} shards");
        self.check_protected()
    }

    pub(super) fn check_protected(&self) -> Result<()> {
        ensure!(!self.map.is_empty(), "there is no shard map yet");
        ensure!(self.shards_unprotected == 0, "{} shards are unprotected", self.shards_unprotected);
        Ok(())
    }
}
