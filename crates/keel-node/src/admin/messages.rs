//! What a command can ask a node, and what it hears back.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use keel_cluster::{Health, Registration};
use keel_etcd::ClusterSpec;
use keel_state::{
    Arrangement, Entry, Epoch, Findings, Format, Formats, Liveness, Member, NodeId, Pass, Report, ShardId,
    Slot,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::function::{Envelope, FunctionStatus, Selection};

/// A command's question.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// The node's account of itself.
    Status,
    /// A page of flows.
    Flows {
        /// Whose flows.
        shard: ShardId,
        /// Where the page starts.
        from: Slot,
        /// Which of them to list.
        selection: Selection,
        /// Whether to end them too.
        kill: bool,
    },
    /// The policy that the node goes by.
    Policy,
    /// Have these shards, which the node owns, compared with their backups.
    Verify(Vec<ShardId>),
    /// What the node has found as a backup.
    Findings,
    /// All that the node has read from etcd.
    Recall,
    /// The failures that the node has seen.
    History,
    /// What the node can see of whether shards forward.
    Evidence,
    /// One of the function's own.
    Function(Envelope),
    /// Put a command in the audit log.
    Record(super::Invocation),
    /// The newest entries of that, up to this many.
    AuditLog(usize),
    /// Rewrite some of a shard's records in a new format.
    Convert {
        /// The shard, which the node owns.
        shard: ShardId,
        /// Where to start.
        from: Slot,
        /// The format, which the cluster has in use.
        format: Format,
    },
    /// The known faults whose time the node's shards have given back to their flows.
    Credits,
    /// Which shards the node knows to have no flow with a node, a router or etcd.
    Searched,
}

/// The answer to the [`Request`] of the same name.
#[derive(Serialize, Deserialize)]
#[expect(missing_docs, reason = "the requests say what they are")]
pub enum Response {
    Status(Box<NodeStatus>),
    /// `None` if the node does not own the shard, cannot be sure that it does, or has too old a policy for the filter.
    Flows(Option<FlowPage>),
    Policy(String),
    /// The passes that have begun.
    Verify(Vec<Pass>),
    Findings(Vec<Findings>),
    Recall(Box<Recollection>),
    History(Vec<super::Sighting>),
    Evidence(Box<Evidence>),
    Function(#[serde(with = "serde_bytes")] Vec<u8>),
    /// Whether it is on the disk.
    Record(bool),
    AuditLog(Result<Vec<super::AuditEntry>, String>),
    /// To any request that the caller's key does not allow.
    Refused(String),
    /// `None` if the node does not use that format, does not own the shard, or has no word from its backups.
    Convert(Option<Converted>),
    Credits(Vec<super::CreditSeen>),
    /// `None` while it has shards of its own to search.
    Searched(Option<SearchedShards>),
}

/// Shards that have no flow with any of the infrastructure's addresses.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SearchedShards {
    /// A hash of the addresses that the node knows.
    pub addresses: u64,
    /// Those that it owns, or all if it knows that of all.
    pub shards: Vec<ShardId>,
}

/// A stretch of a shard's table in which no record of an earlier format was left.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Converted {
    /// How many were rewritten.
    pub records: usize,
    /// Where the next stretch starts, if there is one.
    pub next: Option<Slot>,
    /// Stretches fit together only if this is the same.
    pub arrangement: Arrangement,
}

impl Response {
    /// The answer to one of the function's own requests, if it is one.
    pub(super) fn of_function<A: DeserializeOwned>(self) -> Option<A> {
        if let Self::Function(bytes) = self { postcard::from_bytes(&bytes).ok() } else { None }
    }
}

/// What one node remembers of all that it has read from etcd.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recollection {
    pub(crate) cluster: String,
    pub(crate) spec: ClusterSpec,
    pub(crate) formats: Formats,
    /// With its version.
    pub(crate) policy: (u64, String),
    /// What etcd has in its place, if that cannot be used.
    pub(crate) refused_policy: Option<Vec<u8>>,
    pub(crate) me: Registration,
    /// Those of nodes that are gone too.
    pub(crate) registrations: Vec<Registration>,
    pub(crate) entries: Vec<(ShardId, Entry)>,
    /// If the policy is on trial, the one that it goes back to, with its version.
    pub(crate) before_trial: Option<(u64, String)>,
}

/// One node's account of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    /// What it knows of the cluster.
    pub view: NodeView,
    /// The version of its policy.
    pub policy: u64,
    /// How its file compares with that.
    pub file: FileStanding,
    /// A warning for each value in etcd that it cannot use.
    pub etcd_damage: BTreeSet<String>,
    /// etcd's members, by name.
    pub etcd_members: BTreeMap<String, EtcdRole>,
    /// The members of etcd that it cannot use, by URL.
    pub etcd_members_out: BTreeMap<String, Absence>,
    /// A warning for each alarm with which etcd refuses writes.
    pub etcd_alarms: BTreeSet<String>,
    /// Further warnings, each whole.
    pub warnings: BTreeSet<String>,
    /// What its configuration leaves open, although nothing has failed.
    pub notes: Vec<String>,
    /// How many more shards it has the memory for.
    pub room: usize,
    /// What it has for all its shards.
    pub memory: NodeMemory,
    /// The settings that a policy may need, and that it was started without.
    pub lacks: Vec<String>,
    /// What the function has to say.
    pub function: FunctionStatus,
    /// The shards that it backs up and has found to differ from their owners.
    pub differing: Vec<ShardId>,
    /// The shards that it has a copy of.
    pub shards: Vec<ShardCopy>,
    /// How full each shard is that it owns.
    pub fills: Vec<ShardFill>,
    /// Everything that it has counted since it started.
    pub counters: BTreeMap<String, u64>,
    /// What the kernel has lately dropped in front of it.
    pub recent_drops: Vec<(super::Queue, u64)>,
    /// The ports' rest that it goes by.
    pub rest: Option<Duration>,
    /// The latest version of the policy whose `--rejudge` it knows to be finished. It looks half a minute after the change, or later.
    #[serde(
        default,
        skip_serializing_if = "keel_state::Since::<17>::omits",
        deserialize_with = "keel_state::Since::<17>::read"
    )]
    pub rejudged: u64,
}

/// What decides whether a node could have larger tables.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct NodeMemory {
    /// The bytes that its tables and retained logs have now, and those that are free.
    pub for_shards: usize,
    /// That of its function's records.
    pub record: keel_state::RecordShape,
}

/// How a node's file compares with the policy in force.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FileStanding {
    /// Whether it has another policy now.
    pub differs: bool,
    /// Whether it has the same, but would found a cluster that has some of that in other shards.
    #[serde(
        default,
        skip_serializing_if = "keel_state::Since::<17>::omits",
        deserialize_with = "keel_state::Since::<17>::read"
    )]
    pub is_placed_otherwise: bool,
    /// What the function calls the contents of a policy.
    pub policy_words: String,
    /// Its identity when it last had the one in force, and that version.
    pub last_match: Option<(String, u64)>,
}

/// How full one shard is.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ShardFill {
    /// What its table holds. Resting flows and the log's events are records too.
    pub used: keel_state::TableSize,
    /// How many records it has when its flows have all their room.
    pub capacity: usize,
    /// The log's waiting events, which are in both of those but take no room from flows.
    pub events: u32,
    /// The log's other records. They do take that room, until the log is turned off.
    pub log_records: u32,
}

impl ShardFill {
    /// That of a shard with no log.
    pub fn new(used: keel_state::TableSize, capacity: usize) -> Self {
        Self { used, capacity, events: 0, log_records: 0 }
    }

    /// The records that flows may have.
    pub fn flow_room(&self) -> usize {
        self.capacity.saturating_sub(self.events as usize)
    }

    /// Those of them that are used.
    pub fn flow_records(&self) -> usize {
        self.used.records.saturating_sub(self.events) as usize
    }

    /// The same as a share.
    pub fn table_share(&self) -> f64 {
        match self.flow_room() {
            0 => 1.0,
            room => self.flow_records() as f64 / room as f64,
        }
    }
}

/// What one node has of one shard.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ShardCopy {
    /// The shard, and how far this copy can be relied on.
    pub report: Report,
    /// Live flows in its table.
    pub flows: usize,
    /// The epoch in which the last batch of its log was written.
    pub log_epoch: Epoch,
    /// The memory of the log that it retains for kept copies (rule 13).
    pub retained_bytes: usize,
}

/// The part that an entry gives to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    /// It may still be recovering.
    Owner,
    Backup,
    Kept,
}

impl Role {
    pub fn of(member: Member, entry: &Entry) -> Option<Self> {
        match member {
            _ if member == entry.owner => Some(Self::Owner),
            _ if entry.is_holder(member) => Some(Self::Backup),
            _ => entry.lists(member).then_some(Self::Kept),
        }
    }
}

/// Whether this run of a node is over, given the registrations of the nodes that have not been forgotten.
pub(crate) fn has_ended<'a>(member: Member, nodes: impl IntoIterator<Item = &'a Registration>) -> bool {
    let runs = nodes.into_iter().map(|node| node.member).filter(|run| run.node == member.node);
    runs.map(|run| run.incarnation).max().is_none_or(|newest| newest > member.incarnation)
}

/// What a member of etcd is doing, as a node finds it. The later is the worse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum EtcdRole {
    /// It votes, and answers.
    Voter,
    /// It is being added, and has no vote yet.
    Learner,
    /// It has a vote, and does not answer.
    Out,
}

/// Why a node cannot use a member of etcd.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Absence {
    /// It is down, out of reach, waiting to start, or without a leader.
    Silent,
    /// It answers for another etcd than the other members.
    Stray,
}

/// What one node can see of whether shards forward.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Evidence {
    /// What it knows of the cluster.
    pub view: NodeView,
    /// The progress of each shard that it owns or backs up. Those of a worker that did not answer are missing.
    pub copies: Vec<Liveness>,
    /// What it has of each shard, kept copies included. The same are missing.
    pub shards: Vec<ShardCopy>,
    /// For each side, whether any router sends it IPv4: one with which BFD is up, or that goes on without.
    pub bfd_up: [bool; 2],
    /// For each side, whether any router answers BFD or ARP, and so can be sent traffic.
    pub router_answers: [bool; 2],
    /// Whether the routers of both sides send it only the packets of its own shards.
    #[serde(
        default,
        skip_serializing_if = "keel_state::Since::<17>::omits",
        deserialize_with = "keel_state::Since::<17>::read"
    )]
    pub is_steered: bool,
}

/// The cluster as one node sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeView {
    /// The node.
    pub me: Registration,
    /// The formats that it knows to be in use.
    pub formats: Formats,
    /// Unused. It keeps its place, since the encoding goes by position.
    pub other_format: Option<String>,
    /// Whether it offers itself to the routers.
    pub serving: bool,
    /// Every node, this one included.
    pub members: Vec<Registration>,
    /// What it thinks of the others.
    pub health: BTreeMap<NodeId, Health>,
    /// The newest entry that it knows for each shard.
    pub map: Vec<Option<Entry>>,
    /// How many complete copies each shard should have.
    pub copies: usize,
    /// Shards that it owns and that have yet to reach their place.
    pub misplaced: usize,
    /// The most shards that one more failure would bring it.
    pub to_inherit: usize,
    /// The load that the worst failure of one node or zone would put on the rest.
    pub strain: Option<keel_cluster::Strain>,
    /// Evictions since the cluster was created.
    pub failovers: usize,
    /// Whether any member of etcd answers it.
    pub reaches_etcd: bool,
    /// Whether etcd holds an older map than it does.
    pub etcd_is_behind: bool,
    /// The latest version of the policy that it has, or has heard of.
    pub newest_policy: u64,
    /// The nodes that it hears, and that have an older one.
    #[serde(default)]
    pub peers_lacking_policy: Vec<NodeId>,
    /// The routers with which its BFD is down.
    pub routers_down: Vec<SocketAddr>,
    /// Whether its packets leave by other nodes, since it has lost its routers.
    #[serde(default)]
    pub has_exits: bool,
    /// What else is wrong with its links to the routers, or with its routes.
    #[serde(default)]
    pub router_warnings: Vec<String>,
    /// The paths from other nodes' workers to its own that do not work well.
    pub bad_paths: Vec<keel_cluster::BadPath>,
    /// If one of its workers has lately been slow, its longest round.
    pub slow_round: Option<Duration>,
    /// Whether one of its workers has lately had to refuse new flows.
    #[serde(default)]
    pub overloaded: bool,
    /// The longest round trip of the network to one of its peers.
    #[serde(default)]
    pub round_trip: Duration,
    /// The timers that it goes by.
    pub timers: keel_cluster::Timers,
    /// Those that it would go by, if no other node proposed slower ones.
    pub proposed_timers: keel_cluster::Timers,
    /// How long its routers would take to notice its failure, if BFD is up with any.
    pub bfd_detection: Option<Duration>,
    /// How long it would take to notice the loss of one of those.
    pub own_bfd_detection: Option<Duration>,
    /// Whether it is out of the routes for want of contact with the others.
    pub is_isolated: bool,
}

impl NodeView {
    /// Whether that is this node, or a run that it is in contact with.
    pub fn hears(&self, member: Member) -> bool {
        member == self.me.member
            || self.health.get(&member.node).is_some_and(|health| health.in_contact())
                && self.members.iter().any(|node| node.member == member)
    }

    /// How many nodes come before this one, for work that any one of them can do.
    pub(crate) fn turn(&self) -> u32 {
        self.members.iter().filter(|it| it.member < self.me.member && self.hears(it.member)).count() as u32
    }

    /// The view of node `me` in a healthy cluster of `nodes` with no shards.
    #[cfg(test)]
    pub(crate) fn among(me: usize, nodes: usize) -> Self {
        use keel_state::testing::member;

        let node = |n| Registration::new(member(n), &format!("n{n}"), "192.0.2.10:7400".parse().unwrap(), 1);
        Self {
            me: node(me),
            formats: Formats::default(),
            other_format: None,
            serving: true,
            is_isolated: false,
            members: (0..nodes).map(node).collect(),
            health: (0..nodes).filter(|&n| n != me).map(|n| (member(n).node, Health::Settled)).collect(),
            map: Vec::new(),
            misplaced: 0,
            to_inherit: 0,
            strain: None,
            copies: 2,
            failovers: 0,
            reaches_etcd: true,
            etcd_is_behind: false,
            newest_policy: 0,
            peers_lacking_policy: Vec::new(),
            routers_down: Vec::new(),
            has_exits: false,
            router_warnings: Vec::new(),
            bad_paths: Vec::new(),
            slow_round: None,
            overloaded: false,
            round_trip: Duration::ZERO,
            timers: Default::default(),
            proposed_timers: Default::default(),
            bfd_detection: None,
            own_bfd_detection: None,
        }
    }
}

/// Some of a shard's flows.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct FlowPage {
    /// Their records, end to end.
    #[serde(with = "serde_bytes")]
    pub records: Vec<u8>,
    /// For each, the milliseconds until its deadline.
    pub expires_in_ms: Vec<u32>,
    /// A hash of each one's keys, since it can come twice.
    pub ids: Vec<u64>,
    /// Where the next page starts, if there is one.
    pub next: Option<Slot>,
    /// Pages fit together only if this is the same.
    pub arrangement: Arrangement,
    /// The flows were ended here, but a backup may still have them, so this page must be asked for again.
    pub repeat: bool,
}

impl FlowPage {
    /// Each record, with the milliseconds until its deadline.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (&[u8], u32)> {
        let record_len = self.records.len() / self.expires_in_ms.len().max(1);
        self.records.chunks_exact(record_len.max(1)).zip(self.expires_in_ms.iter().copied())
    }

    pub(crate) fn push(&mut self, record: &[u8], expires_in_ms: u32) {
        self.records.extend_from_slice(record);
        self.expires_in_ms.push(expires_in_ms);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn format_sample() {
        keel_samples::check("requests", |_| {
            [
                keel_samples::message::<crate::admin::Identity>("Identity"),
                keel_samples::message::<Request>("Request"),
                keel_samples::message::<Response>("Response"),
            ]
            .concat()
        });
    }
}
