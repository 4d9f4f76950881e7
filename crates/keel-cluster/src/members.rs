//! The nodes that have registered with the cluster.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddrV4};
use std::num::NonZeroU32;
use std::time::Duration;

use keel_state::{Formats, Member, NodeId};
use serde::{Deserialize, Serialize};

/// A node's sockets are numbered in one byte.
pub const MAX_WORKERS: usize = 254;

/// What a node says about itself when it starts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    /// The node, and this run of it.
    pub member: Member,
    /// What people call it.
    pub name: String,
    /// Where it takes commands.
    pub address: SocketAddrV4,
    /// How many workers it has.
    pub workers: usize,
    /// An operator has declared that this run is over and will not be back (rule 11).
    pub gone: bool,
    /// Nodes of one zone may fail together, so a shard's copies go to different ones.
    pub zone: Option<String>,
    /// Whether it is to have shards.
    pub duty: Duty,
    /// How many times `duty` has changed in this run.
    pub revision: u32,
    /// Its program's version, for people to read.
    #[serde(default)]
    pub release: String,
    /// The formats that its program speaks (rule 20).
    #[serde(default)]
    pub formats: Formats,
    /// The fingerprints of the cluster keys that this run holds.
    pub keys: Vec<String>,
    /// The addresses of the node, of its routers and of etcd, to which no node may forward.
    pub infrastructure: Vec<IpAddr>,
    /// The prefixes that lie behind its inside routers, each with its length.
    pub inside_routes: Vec<(IpAddr, u8)>,
    /// When this run registered, every earlier one had been over for at least this long.
    #[serde(default)]
    pub downtime_ms: u64,
    /// Set if its heartbeats and its workers' datagrams bypass its kernel, and so have an address of their own.
    #[serde(default)]
    pub link_address: Option<Ipv4Addr>,
    /// Its share of the shards is in proportion to this, or else to its workers.
    #[serde(default)]
    pub weight: Option<u16>,
    /// The packets a second that one of its workers is taken to carry. Without this, no shard comes or goes for its load.
    #[serde(default)]
    pub worker_capacity: Option<NonZeroU32>,
    /// Its cluster was founded with lanes, so shards go to workers [in stretches](keel_state::WorkerNumber::in_lanes).
    #[serde(
        default,
        skip_serializing_if = "keel_state::Since::<16>::omits",
        deserialize_with = "keel_state::Since::<16>::read"
    )]
    pub has_lanes: bool,
}

/// Whether a node is to have shards. One that is not gives them up, unless too few others are left.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Duty {
    /// It is.
    #[default]
    Serve,
    /// Not until an operator says so, even if it restarts.
    Drain,
    /// Not for the rest of this run, which is about to end.
    Leave,
}

impl Registration {
    /// A node that has just started, in no zone.
    pub fn new(member: Member, name: &str, address: SocketAddrV4, workers: usize) -> Self {
        Self {
            member,
            name: name.to_owned(),
            address,
            workers,
            gone: false,
            zone: None,
            duty: Duty::Serve,
            revision: 0,
            release: String::new(),
            formats: Formats::RUNTIME,
            keys: Vec::new(),
            infrastructure: Vec::new(),
            inside_routes: Vec::new(),
            downtime_ms: 0,
            link_address: None,
            weight: None,
            worker_capacity: None,
            has_lanes: false,
        }
    }

    /// Where its heartbeats come from and go to. Its workers' ports follow.
    pub fn heartbeat_address(&self) -> SocketAddrV4 {
        SocketAddrV4::new(self.link_address.unwrap_or(*self.address.ip()), self.address.port())
    }

    /// How many workers to send to, whatever number was read from etcd.
    pub fn usable_workers(&self) -> usize {
        self.workers.clamp(1, MAX_WORKERS)
    }

    /// The same run with another duty.
    pub fn with_duty(&self, duty: Duty) -> Self {
        Self { duty, revision: self.revision + 1, ..self.clone() }
    }

    /// Whether this is later news of the same node than `old`. An id is never given to a second name, except by
    /// an etcd that has forgotten the first, whose node must not take that for its own replacement.
    pub fn supersedes(&self, old: &Self) -> bool {
        let age = |node: &Self| (node.member.incarnation, node.gone, node.revision);
        self.name == old.name && age(self) > age(old)
    }
}

/// A node gets shards only if there are too few of a better kind. If every node is alike, none has to move.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Willingness {
    Ready,
    /// It can still keep copies, which one that is about to stop cannot. So it is preferred for a second zone.
    Unrouted,
    Draining,
    /// It is about to stop, so even a node that was drained is better.
    Leaving,
}

impl Willingness {
    pub const BEST_FIRST: [Self; 4] = [Self::Ready, Self::Unrouted, Self::Draining, Self::Leaving];
}

/// The newest registration of each node.
#[derive(Clone, Debug, Default)]
pub struct Members {
    nodes: BTreeMap<NodeId, Registration>,
    /// Those that say they have lost their routers.
    unrouted: Vec<NodeId>,
}

impl Members {
    /// Takes in a registration, and returns whether it was news. They may come in any order.
    pub fn learn(&mut self, new: &Registration) -> bool {
        let news = self.nodes.get(&new.member.node).is_none_or(|old| new.supersedes(old));
        if news {
            self.nodes.insert(new.member.node, new.clone());
        }
        news
    }

    /// Every node that is not gone, in order of id.
    pub fn iter(&self) -> impl Iterator<Item = &Registration> {
        self.all().filter(|registration| !registration.gone)
    }

    /// Every node, even if it is gone.
    pub fn all(&self) -> impl Iterator<Item = &Registration> {
        self.nodes.values()
    }

    /// A node's newest registration.
    pub fn get(&self, node: NodeId) -> Option<&Registration> {
        self.nodes.get(&node)
    }

    /// Whether a node is to give up its shards.
    pub fn is_draining(&self, node: NodeId) -> bool {
        self.duty(node) != Duty::Serve
    }

    pub(crate) fn duty(&self, node: NodeId) -> Duty {
        self.get(node).map_or(Duty::Serve, |node| node.duty)
    }

    /// Whether two nodes may fail together. A node with no zone is one by itself.
    pub(crate) fn share_zone(&self, one: NodeId, other: NodeId) -> bool {
        let zone = |node| self.get(node)?.zone.as_ref();
        one == other || zone(one).is_some_and(|its| Some(its) == zone(other))
    }

    pub(crate) fn willingness(&self, node: NodeId) -> Willingness {
        match self.duty(node) {
            Duty::Leave => Willingness::Leaving,
            Duty::Drain => Willingness::Draining,
            Duty::Serve if self.is_unrouted(node) => Willingness::Unrouted,
            Duty::Serve => Willingness::Ready,
        }
    }

    pub(crate) fn is_unrouted(&self, node: NodeId) -> bool {
        self.unrouted.contains(&node)
    }

    /// Names the nodes that say they have lost their routers.
    pub fn set_unrouted(&mut self, nodes: Vec<NodeId>) {
        self.unrouted = nodes;
    }

    /// Whether this run of a node is known to be over. Unlike a suspicion, that is never wrong.
    pub(crate) fn has_ended(&self, member: Member) -> bool {
        self.nodes.get(&member.node).is_some_and(|newest| {
            newest.member.incarnation > member.incarnation || (newest.member == member && newest.gone)
        })
    }

    /// For how long this run of a node is known to have been over. Only a later run of that node can tell.
    pub(crate) fn downtime(&self, member: Member) -> Duration {
        let later = self.get(member.node).filter(|newest| newest.member.incarnation > member.incarnation);
        Duration::from_millis(later.map_or(0, |later| later.downtime_ms))
    }

    /// A node's name, or its number if it has not registered.
    pub fn name(&self, node: NodeId) -> String {
        self.nodes.get(&node).map_or_else(|| format!("#{node}"), |registration| registration.name.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_of(name: &str, incarnation: u64) -> Registration {
        let (member, address) = (Member { node: NodeId(0), incarnation }, "192.0.2.10:7400".parse().unwrap());
        Registration::new(member, name, address, 1)
    }

    #[test]
    fn a_node_is_not_ended_by_another_that_a_wiped_etcd_gave_its_id() {
        let (mut members, running) = (Members::default(), run_of("n0", 1));
        members.learn(&running);
        members.learn(&run_of("n2", 2));
        assert!(!members.has_ended(running.member));
        members.learn(&run_of("n0", 2));
        assert!(members.has_ended(running.member));
    }
}
