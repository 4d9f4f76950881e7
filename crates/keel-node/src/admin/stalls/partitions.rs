//! Finds nodes that the routers still send to, although a partition has parted them from a shard's owner.
//!
//! The owner's log is then committed as ever. But each flow needs both its directions to be hashed to the owner's
//! side, so most of the shard's flows stop. The same goes for a node that is joined to the owner, but by more relays than a packet may pass.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use keel_state::{Entry, MAX_RELAYS, NodeId};

use super::cause::Cause;
use crate::admin::Evidence;

/// The groups of nodes that hear each other and nobody else. A healthy cluster is one group.
pub(super) struct Partitions(Vec<Group>);

struct Group {
    nodes: BTreeSet<NodeId>,
    /// The names of those that have BFD up with any router, and are sent any shard's packets.
    routed: Vec<String>,
    /// For each node, the names of those among them that are too many relays away from it.
    too_far: BTreeMap<NodeId, Vec<String>>,
}

impl Partitions {
    pub fn new(answers: &[Evidence]) -> Self {
        let answers: BTreeMap<_, _> = answers.iter().map(|it| (it.view.me.member.node, it)).collect();
        let (mut groups, mut seen) = (Vec::new(), BTreeSet::new());
        for &node in answers.keys() {
            if seen.contains(&node) {
                continue;
            }
            let nodes = reachable_from(node, &answers, usize::MAX, usize::MAX);
            seen.extend(nodes.iter().copied());
            // A node that could not be asked may reach anyone, so its group proves nothing.
            if let Some(group) = nodes.iter().map(|node| answers.get(node)).collect::<Option<Vec<_>>>() {
                let routed = || {
                    group
                        .iter()
                        .filter(|it| it.bfd_up.contains(&true) && !it.is_steered)
                        .map(|it| &it.view.me)
                };
                let mut too_far = BTreeMap::<_, Vec<_>>::new();
                for from in routed() {
                    let [joined, near] = [usize::MAX, MAX_RELAYS + 1]
                        .map(|hops| reachable_from(from.member.node, &answers, hops, nodes.len()));
                    joined
                        .difference(&near)
                        .for_each(|&to| too_far.entry(to).or_default().push(from.name.clone()));
                }
                groups.push(Group { routed: routed().map(|it| it.name.clone()).collect(), too_far, nodes });
            }
        }
        Self(groups)
    }

    /// For a shard whose log is being committed. If a group has one of its backups, that log shows that the workers'
    /// datagrams pass, and only the owner's heartbeats are missing, as when another of its workers is stuck.
    pub fn check(&self, entry: &Entry) -> Result<(), Cause> {
        let has_holder = |group: &Group| entry.holders().any(|holder| group.nodes.contains(&holder.node));
        let parted = self.0.iter().filter(|group| !has_holder(group));
        let too_far = self.0.iter().filter_map(|group| group.too_far.get(&entry.owner.node)).flatten();
        let names = parted.flat_map(|group| &group.routed).chain(too_far);
        let names: Vec<_> = names.map(String::as_str).collect();
        if names.is_empty() { Ok(()) } else { Err(Cause::Partitioned(names.join(", "))) }
    }
}

/// A packet can be handed off by way of other nodes, so this follows contact from node to node, for up to so many `hops`.
/// It stops once it has `enough` nodes, which in a healthy cluster is after the first.
fn reachable_from(
    start: NodeId,
    answers: &BTreeMap<NodeId, &Evidence>,
    hops: usize,
    enough: usize,
) -> BTreeSet<NodeId> {
    let (mut reached, mut to_visit) = (BTreeSet::from([start]), VecDeque::from([(start, 0)]));
    while let Some((node, distance)) = to_visit.pop_front()
        && distance < hops
        && reached.len() < enough
    {
        let peers = answers.get(&node).into_iter().flat_map(|answer| &answer.view.health);
        let heard = peers.filter(|(_, health)| health.in_contact()).map(|(&peer, _)| peer);
        to_visit.extend(heard.filter(|&peer| reached.insert(peer)).map(|peer| (peer, distance + 1)));
    }
    reached
}
