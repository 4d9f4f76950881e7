//! Finds nodes that the routers still send to, although a partition has parted them from a shard's owner.
//!
//! The owner's log is then committed as ever. But each flow needs both its directions to be hashed to the owner's
//! side, so most of the shard's flows stop.

use std::collections::{BTreeMap, BTreeSet};

use keel_state::{Entry, NodeId};

use super::cause::Cause;
use crate::admin::Evidence;

/// The groups of nodes that hear each other and nobody else. A healthy cluster is one group.
pub(super) struct Partitions(Vec<Group>);

struct Group {
    nodes: BTreeSet<NodeId>,
    /// The names of those that have BFD up with any router.
    routed: Vec<String>,
}

impl Partitions {
    pub fn new(answers: &[Evidence]) -> Self {
        let answers: BTreeMap<_, _> = answers.iter().map(|it| (it.view.me.member.node, it)).collect();
        let (mut groups, mut seen) = (Vec::new(), BTreeSet::new());
        for &node in answers.keys() {
            if seen.contains(&node) {
                continue;
            }
            let nodes = reachable_from(node, &answers);
            seen.extend(nodes.iter().copied());
            // A node that could not be asked may reach anyone, so its group proves nothing.
            if let Some(group) = nodes.iter().map(|node| answers.get(node)).collect::<Option<Vec<_>>>() {
                let routed = group.iter().filter(|it| it.bfd_up.contains(&true));
                groups.push(Group { routed: routed.map(|it| it.view.me.name.clone()).collect(), nodes });
            }
        }
        Self(groups)
    }

    /// For a shard whose log is being committed. If a group has one of its backups, that log shows that the workers'
    /// datagrams pass, and only the owner's heartbeats are missing, as when another of its workers is stuck.
    pub fn check(&self, entry: &Entry) -> Result<(), Cause> {
        let has_holder = |group: &Group| entry.holders().any(|holder| group.nodes.contains(&holder.node));
        let parted = self.0.iter().filter(|group| !has_holder(group));
        let names: Vec<_> = parted.flat_map(|group| &group.routed).map(String::as_str).collect();
        if names.is_empty() { Ok(()) } else { Err(Cause::Partitioned(names.join(", "))) }
    }
}

/// A packet can be handed off by way of other nodes, so this follows contact from node to node.
fn reachable_from(start: NodeId, answers: &BTreeMap<NodeId, &Evidence>) -> BTreeSet<NodeId> {
    let (mut reached, mut to_visit) = (BTreeSet::from([start]), vec![start]);
    while let Some(node) = to_visit.pop() {
        let peers = answers.get(&node).into_iter().flat_map(|answer| &answer.view.health);
        let heard = peers.filter(|(_, health)| health.in_contact()).map(|(&peer, _)| peer);
        to_visit.extend(heard.filter(|&peer| reached.insert(peer)));
    }
    reached
}
