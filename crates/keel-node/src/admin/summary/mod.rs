//! The state of the cluster, put together from the nodes that answered.

mod culprits;
mod etcd_zones;
#[cfg(test)]
mod large_tests;
mod limits;
mod paths;
#[cfg(test)]
pub(super) mod tests;
mod timers;
mod upgrade;
mod warnings;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use keel_cluster::{Duty, Registration};
use keel_state::{Entry, Member, ShardId, Standing};
use serde::Serialize;

use self::timers::TimersSummary;
pub use self::upgrade::UpgradeSummary;
use super::{Detail, EtcdRole, Evidence, NodeStatus, Role, ShardCopy, Stalls, has_ended};
use crate::Counter;
use crate::function::PoolUse;

/// What `keel status --json` prints.
#[derive(Clone, Debug, Serialize)]
pub struct ClusterStatus {
    /// The shards that forward nothing.
    #[serde(flatten)]
    pub stalls: Stalls,
    /// All the rest. Its first warnings are of those shards.
    #[serde(flatten)]
    pub summary: Summary,
}

impl ClusterStatus {
    pub(super) fn new(evidence: &[Evidence], mut summary: Summary) -> Self {
        let stalls = Stalls::new(summary.shards, evidence);
        // A node's full status waits for its workers, so the slowest cannot give one. Its evidence does not wait.
        let silent: Vec<_> = (evidence.iter().map(|it| &it.view))
            .filter(|view| summary.nodes.iter().any(|it| it.name == view.me.name && !it.answered()))
            .collect();
        for (detail, warnings) in summary.warnings_mut() {
            warnings.splice(..0, warnings::slow_workers(silent.iter().copied(), detail));
            warnings.splice(..0, stalls.warnings(detail));
        }
        Self { stalls, summary }
    }

    /// Whether only routers are missing, of a cluster that no router has ever sent a packet to. A restart resets a node's
    /// counts, but one of all the nodes loses shards.
    pub(crate) fn awaits_first_router(&self) -> bool {
        let Summary { flows, nodes, map, .. } = &self.summary;
        let is_untouched =
            |node: &NodeSummary| node.counters.get(<&str>::from(Counter::PacketsIn)) == Some(&0);
        self.stalls.are_all_for_want_of_routers()
            && *flows == 0
            && nodes.iter().all(is_untouched)
            && map.iter().all(|shard| shard.losses == 0)
    }
}

/// The whole cluster.
#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    /// Live flows on the owners that answered.
    pub flows: usize,
    /// Shards in the cluster.
    pub shards: usize,
    /// Shards that lack `cluster.copies` complete copies on nodes that answered and hear each other.
    pub shards_unprotected: usize,
    /// Shards that are on their way to another node.
    pub shards_moving: usize,
    /// Shards whose tables are being made larger or smaller.
    pub shards_resizing: usize,
    /// Those of them that have their new limits, and keep a larger table until enough flows have ended.
    #[serde(skip)]
    pub shards_overfull: usize,
    /// Records that the function has yet to bring into line with the policy, as when the NAT's log has been turned on.
    pub records_to_convert: usize,
    /// `cluster.copies`, as it is in force.
    pub copies: usize,
    /// Times that a node was evicted from its shards, since the cluster was created.
    pub failovers: usize,
    /// Events of the function's log that have yet to reach two disks, or the collector.
    pub log_backlog: usize,
    /// The pools of external addresses by name, as far as the owners that answered have them.
    pub pools: BTreeMap<String, PoolUse>,
    /// The latest version of the policy that any node has, or has heard of.
    pub newest_policy: u64,
    /// What an operator should know, with one warning for each cause.
    pub warnings: Vec<String>,
    /// The same with nothing folded: one for each node, or pair of nodes, that the cause affects.
    pub warnings_in_full: Vec<String>,
    /// What the nodes' configurations leave open, although nothing has failed.
    pub notes: BTreeSet<String>,
    /// etcd's members, by name. There are none while no node reaches it.
    pub etcd_members: BTreeMap<String, EtcdRole>,
    /// Whether any node does.
    #[serde(skip)]
    pub reaches_etcd: bool,
    /// The nodes' releases and the cluster's format, if any node answered.
    pub upgrade: Option<UpgradeSummary>,
    /// The nodes, by name.
    pub nodes: Vec<NodeSummary>,
    /// The shards, in order.
    pub map: Vec<ShardSummary>,
}

/// One node.
#[derive(Clone, Debug, Default, Serialize)]
pub struct NodeSummary {
    /// Its name.
    pub name: String,
    /// `serving`, `joining`, `isolated`, `draining`, `drained` or `unreachable`.
    pub state: &'static str,
    /// Its zone, if it was given one.
    pub zone: Option<String>,
    /// The version of its policy. It is 1 until `keel apply` has been used.
    pub policy: u64,
    /// Live flows in the shards that it owns.
    pub flows_owned: usize,
    /// Live flows in the shards that it backs up.
    pub flows_backed_up: usize,
    /// Shards that it owns.
    pub shards_owned: usize,
    /// Shards that it backs up.
    pub shards_backed_up: usize,
    /// Shards that list it as a kept copy. This comes from the map, so it is known even if the node does not answer.
    pub shards_kept: usize,
    /// The memory of the log that it retains for kept copies, as an owner, a backup or a kept copy.
    pub retained_log_bytes: usize,
    /// Its timers, if it answered.
    pub timers: Option<TimersSummary>,
    /// Everything that it has counted since it started.
    pub counters: BTreeMap<String, u64>,
}

/// One shard.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ShardSummary {
    /// Its number.
    pub shard: ShardId,
    /// Zero until it has an entry.
    pub epoch: u32,
    /// The name of its owner.
    pub owner: Option<String>,
    /// The names of its backups.
    pub backups: Vec<String>,
    /// The names of the nodes that were replaced as its holders and still keep a copy, the most recent first.
    pub kept: Vec<String>,
    /// Those of them, and any other nodes, that have been enlisted, and could serve if every holder died.
    pub enlisted: Vec<String>,
    /// The memory of the log that is retained for those, by its owner or else by another node that answered.
    pub retained_log_bytes: usize,
    /// Whether it has as many complete copies as `cluster.copies`.
    pub protected: bool,
    /// How many times it has lost all its state.
    pub losses: u32,
}

impl NodeSummary {
    /// Whether the node could be asked.
    pub fn answered(&self) -> bool {
        self.state != "unreachable"
    }
}

struct Answers<'a> {
    members: &'a [Registration],
    answers: &'a [NodeStatus],
    /// The newest entry that anyone knows for each shard.
    map: Vec<Option<&'a Entry>>,
}

impl Answers<'_> {
    /// A fill does not name its shard, but every table is to have the same size.
    fn overfull(&self) -> usize {
        let resizes = self.map.iter().flatten().filter_map(|entry| entry.resize());
        let shrinking = Vec::from_iter(resizes.filter(|it| it.usable == it.to));
        let fills = self.answers.iter().flat_map(|answer| &answer.fills);
        let overfull = fills.filter(|fill| shrinking.first().is_some_and(|it| !it.to.covers(fill.used)));
        overfull.count().min(shrinking.len())
    }
}

impl Summary {
    pub(super) fn new(shards: usize, members: &[Registration], answers: &[NodeStatus]) -> Self {
        let newest = |shard: usize| {
            answers
                .iter()
                .filter_map(|answer| answer.view.map.get(shard)?.as_ref())
                .max_by_key(|entry| entry.epoch)
        };
        let all = Answers { members, answers, map: (0..shards).map(newest).collect() };
        let mut nodes: Vec<_> = members.iter().map(|node| all.node(node)).collect();
        nodes.sort_by(|one, other| (one.name.len(), &one.name).cmp(&(other.name.len(), &other.name)));
        let map: Vec<_> = (0..shards as u16).map(|shard| all.shard(ShardId(shard))).collect();
        // Of what the nodes say of one member, the worst is kept.
        let mut etcd_members: Vec<_> =
            answers.iter().flat_map(|answer| answer.etcd_members.clone()).collect();
        etcd_members.sort();
        let informed = answers.iter().filter(|answer| !all.is_replaced_unawares(answer));
        Self {
            flows: nodes.iter().map(|node| node.flows_owned).sum(),
            shards,
            shards_unprotected: map.iter().filter(|shard| !shard.protected).count(),
            shards_moving: informed.clone().map(|answer| answer.view.misplaced).sum(),
            shards_resizing: all.map.iter().flatten().filter(|entry| entry.resize().is_some()).count(),
            shards_overfull: all.overfull(),
            records_to_convert: informed.clone().map(|answer| answer.function.records_to_convert).sum(),
            copies: all.copies(),
            failovers: answers.iter().map(|answer| answer.view.failovers).max().unwrap_or(0),
            pools: PoolUse::by_name(informed.flat_map(|answer| answer.function.pools.clone())),
            log_backlog: answers.iter().map(|answer| answer.function.log_backlog).sum(),
            newest_policy: all.newest_policy(),
            warnings: all.warnings(Detail::Folded),
            warnings_in_full: all.warnings(Detail::Full),
            notes: answers.iter().flat_map(|answer| answer.notes.clone()).collect(),
            etcd_members: etcd_members.into_iter().collect(),
            reaches_etcd: answers.iter().any(|answer| answer.view.reaches_etcd),
            upgrade: UpgradeSummary::of(members, answers),
            nodes,
            map,
        }
        .with_etcd_zones(members)
    }

    /// Both lists of warnings, for adding to them.
    pub(super) fn warnings_mut(&mut self) -> [(Detail, &mut Vec<String>); 2] {
        [(Detail::Folded, &mut self.warnings), (Detail::Full, &mut self.warnings_in_full)]
    }

    /// The node that an operator has named.
    pub(crate) fn node(&self, name: &str) -> Result<&NodeSummary> {
        let node = self.nodes.iter().find(|node| node.name == name);
        node.with_context(|| format!("the cluster has no node {name:?}; `keel status` lists them"))
    }

    /// Whether there is such a node, and it could be asked.
    pub fn answered(&self, name: &str) -> bool {
        self.nodes.iter().any(|node| node.name == name && node.answered())
    }
}

impl Answers<'_> {
    fn of(&self, member: Member) -> Option<&NodeStatus> {
        self.answers.iter().find(|answer| answer.view.me.member == member)
    }

    /// Whether the node believes that it owns shards, and has lost them all. What it says of them, their new owners say too.
    fn is_replaced_unawares(&self, answer: &NodeStatus) -> bool {
        let is_own = |entry: &Entry| entry.owner == answer.view.me.member;
        answer.view.map.iter().flatten().any(is_own) && !self.map.iter().flatten().copied().any(is_own)
    }

    fn newest_policy(&self) -> u64 {
        self.answers.iter().map(|answer| answer.policy.max(answer.view.newest_policy)).max().unwrap_or(0)
    }

    /// By the newest policy.
    fn copies(&self) -> usize {
        self.answers.iter().max_by_key(|answer| answer.policy).map_or(2, |answer| answer.view.copies)
    }

    fn name(&self, member: Member) -> String {
        let node = self.members.iter().find(|node| node.member.node == member.node);
        node.map_or_else(|| format!("#{}", member.node), |node| node.name.clone())
    }

    /// By the newest entry. A node that was cut off may not have heard of that.
    fn role(&self, shard: ShardId, member: Member) -> Option<Role> {
        Role::of(member, (*self.map.get(shard.index())?)?)
    }

    fn copy(&self, shard: ShardId, member: Member) -> Option<&ShardCopy> {
        self.of(member)?.shards.iter().find(|copy| copy.report.shard == shard)
    }

    fn standing(&self, shard: ShardId, member: Member) -> Option<Standing> {
        self.copy(shard, member).map(|copy| copy.report.standing)
    }

    fn node(&self, node: &Registration) -> NodeSummary {
        let is_kept = |entry: &Entry| Role::of(node.member, entry) == Some(Role::Kept);
        let mut summary = NodeSummary {
            name: node.name.clone(),
            state: "unreachable",
            zone: node.zone.clone(),
            shards_kept: self.map.iter().flatten().filter(|entry| is_kept(entry)).count(),
            ..NodeSummary::default()
        };
        let Some(answer) = self.answers.iter().find(|answer| answer.view.me.name == node.name) else {
            return summary;
        };
        // A kept copy may be a shard's only other complete one, so the node must not be stopped yet.
        let is_listed = self.map.iter().flatten().any(|entry| entry.lists(answer.view.me.member));
        summary.state = match answer.view.me.duty {
            Duty::Serve if answer.view.serving => "serving",
            Duty::Serve if answer.view.is_isolated => "isolated",
            Duty::Serve => "joining",
            _ if is_listed => "draining",
            _ => "drained",
        };
        summary.policy = answer.policy;
        summary.timers = Some(TimersSummary::of(&answer.view));
        summary.counters.clone_from(&answer.counters);
        for copy in &answer.shards {
            summary.retained_log_bytes += copy.retained_bytes;
            let (shards, flows) = match self.role(copy.report.shard, answer.view.me.member) {
                Some(Role::Owner) => (&mut summary.shards_owned, &mut summary.flows_owned),
                Some(Role::Backup) => (&mut summary.shards_backed_up, &mut summary.flows_backed_up),
                Some(Role::Kept) | None => continue,
            };
            *shards += 1;
            *flows += copy.flows;
        }
        summary
    }

    fn shard(&self, shard: ShardId) -> ShardSummary {
        let Some(entry) = self.map[shard.index()] else {
            return ShardSummary { shard, ..ShardSummary::default() };
        };
        // A report from an earlier epoch will do if the copy was carried over, as it is throughout a planned move.
        let complete = |holder| {
            self.copy(shard, holder).is_some_and(|copy| copy.report.is_complete_under(entry, holder))
        };
        let kept = entry.kept().filter(|&member| !has_ended(member, self.members));
        let others = self.members.iter().map(|node| node.member).filter(|&it| !entry.is_holder(it));
        let retained = entry.listed().find_map(|member| Some(self.copy(shard, member)?.retained_bytes));
        let heard = |holder: &&Member| {
            let health = self.of(entry.owner).and_then(|owner| owner.view.health.get(&holder.node));
            health.is_some_and(|health| health.in_contact())
        };
        ShardSummary {
            shard,
            epoch: entry.epoch.0,
            owner: Some(self.name(entry.owner)),
            backups: entry.backups.iter().map(|&backup| self.name(backup)).collect(),
            enlisted: others.filter(|&it| complete(it)).map(|member| self.name(member)).collect(),
            kept: kept.map(|member| self.name(member)).collect(),
            retained_log_bytes: retained.unwrap_or(0),
            protected: complete(entry.owner)
                && entry.backups.iter().filter(heard).filter(|&&backup| complete(backup)).count() + 1
                    >= self.copies(),
            losses: entry.losses,
        }
    }
}
