//! Warnings about the network between nodes. Each names the two nodes, the port, what fails and what Keel does about it.

use keel_cluster::{BadPath, Health, PathFault, Registration};
use keel_state::NodeId;

use super::Answers;
use crate::admin::NodeView;

impl Answers<'_> {
    pub(super) fn path_warnings(&self) -> Vec<String> {
        let mut views: Vec<_> = self.answers.iter().map(|answer| &answer.view).collect();
        views.sort_by_key(|view| &view.me.name);
        let pairs =
            views.iter().enumerate().flat_map(|(at, one)| views[at + 1..].iter().map(move |it| (one, it)));
        let heartbeats = pairs.filter_map(|(one, other)| lost_heartbeats(one, other));
        let from_each_sender = views.iter().flat_map(|view| {
            view.bad_paths
                .chunk_by(|one, next| one.from == next.from)
                .filter_map(|paths| bad_paths(view, paths))
        });
        from_each_sender.chain(heartbeats).collect()
    }
}

/// `paths` lead from one node to the one that has this `view`.
fn bad_paths(view: &NodeView, paths: &[BadPath]) -> Option<String> {
    let node = |id: NodeId| view.members.iter().find(|node| node.member.node == id);
    let worst = paths.iter().min_by_key(|path| path.fault == PathFault::Recovering)?;
    let (from, to, fault) = (node(worst.from)?, &view.me, worst.fault);
    let port = |node: &Registration, worker: usize| usize::from(node.address.port()) + 1 + worker;
    let ports = |path: &BadPath| format!("{} to {}", port(from, path.from_worker), port(to, path.to_worker));
    let ports = paths.iter().map(ports).collect::<Vec<_>>().join(", ");
    let action = match worst.relay.and_then(node) {
        Some(relay) => format!("they go by way of {} for now", relay.name),
        None if has_lost(view, from) => "no detour exists, so the two share no shard for now".to_owned(),
        None => "no better way exists, so packets may be lost".to_owned(),
    };
    let remedy = match fault {
        PathFault::Silent => "check firewall rules and link bundles between the two",
        PathFault::LargeDatagrams => "check that every link between the two carries `cluster.mtu`",
        PathFault::Loss(_) => "check the links between the two for errors and congestion",
        PathFault::Recovering => "the path is used again once it has worked for some seconds",
    };
    Some(format!(
        "datagrams from {} to {} (UDP port {ports}) {fault}; {action}; {remedy}",
        from.name, to.name
    ))
}

/// Both nodes have answered the command, so neither is dead.
fn lost_heartbeats(one: &NodeView, other: &NodeView) -> Option<String> {
    let has_bad_path =
        |to: &NodeView, from: &NodeView| to.bad_paths.iter().any(|path| path.from == from.me.member.node);
    let is_explained = has_bad_path(one, other) || has_bad_path(other, one);
    let has_given_up = |view: &NodeView, on: &NodeView| {
        view.members.iter().any(|node| node.member == on.me.member)
            && matches!(view.health.get(&on.me.member.node), Some(Health::Failed | Health::Outranks))
    };
    ((has_given_up(one, other) || has_given_up(other, one)) && !is_explained).then(|| {
        let (one, other) = (&one.me, &other.me);
        format!(
            "heartbeats do not pass between {} and {}, so the two share no shard for now; check that UDP passes both ways between {} and {}",
            one.name, other.name, one.address, other.address
        )
    })
}

fn has_lost(view: &NodeView, peer: &Registration) -> bool {
    view.health.get(&peer.member.node).is_some_and(|health| !health.in_contact())
}
