//! What the first nodes of a new cluster wait for, before they make their tables and share out the shards.

use std::time::Duration;

use keel_etcd::Etcd;
use tracing::error;

use crate::config::{Config, shard_limit};

/// For guessing a cluster's size from its shards. The guess may be as little as half of it.
const SHARDS_PER_WORKER: usize = 16;
const POLL: Duration = Duration::from_millis(50);
/// When no node has registered in so many polls, the cluster is taken to be whole.
const QUIET_POLLS: usize = 20;

/// What one reading of etcd shows.
#[derive(Clone, Copy)]
struct Census {
    nodes: usize,
    has_map: bool,
}

struct Founding {
    shards: usize,
    copies: usize,
    /// With fewer nodes than this, more are likely to be starting. The first would otherwise prepare to hold every shard between them.
    expected_nodes: usize,
    nodes: usize,
    quiet_polls: usize,
}

#[derive(Debug, PartialEq)]
enum Step {
    Start,
    Wait,
    /// It waits for as long as this holds. The count of shards can never change, so this is the last moment to refuse it.
    Refuse(String),
}

impl Founding {
    fn new(shards: usize, copies: usize, workers: usize) -> Self {
        Self {
            shards,
            copies,
            expected_nodes: shards / (SHARDS_PER_WORKER * workers),
            nodes: 0,
            quiet_polls: 0,
        }
    }

    fn step(&mut self, Census { nodes, has_map }: Census) -> Step {
        self.quiet_polls =
            if std::mem::replace(&mut self.nodes, nodes) == nodes { self.quiet_polls + 1 } else { 0 };
        let is_quiet = self.quiet_polls >= QUIET_POLLS;
        match shard_limit::refusal("cluster.shards", self.shards, self.copies, nodes) {
            // A cluster that is in service needs every node that it can get.
            _ if has_map => Step::Start,
            Some(reason) if is_quiet => Step::Refuse(reason),
            None if is_quiet || nodes >= self.expected_nodes => Step::Start,
            _ => Step::Wait,
        }
    }
}

/// Returns how many nodes to prepare for. There were `nodes` when this one registered.
pub(super) async fn wait_for_nodes(config: &Config, etcd: &Etcd, nodes: usize) -> usize {
    let mut founding =
        Founding::new(config.cluster.shards.into(), config.cluster.copies, config.node.workers);
    let (mut census, mut told) = (Census { nodes, has_map: false }, None);
    for polls in 0.. {
        match founding.step(census) {
            Step::Start => break,
            Step::Refuse(reason) if told.replace(census.nodes) != Some(census.nodes) => error!(
                "{reason}. This node waits for more; another count of shards takes a new cluster, under another `cluster.name`"
            ),
            Step::Refuse(_) | Step::Wait => {}
        }
        if polls > 0 {
            tokio::time::sleep(if told.is_some() { 10 * POLL } else { POLL }).await;
        }
        if let Ok(stored) = etcd.read().await {
            let nodes = stored.registrations.iter().filter(|node| !node.gone).count();
            census = Census { nodes, has_map: !stored.entries.is_empty() };
        }
    }
    census.nodes
}

#[cfg(test)]
mod tests {
    use super::*;

    fn new_cluster(nodes: usize) -> Census {
        Census { nodes, has_map: false }
    }

    /// What it comes to when no more nodes register.
    fn in_the_end(founding: &mut Founding, census: Census) -> Step {
        (0..2 * QUIET_POLLS).map(|_| founding.step(census)).last().unwrap()
    }

    /// As `keel init` makes it: 48 nodes, with 12 shards each.
    #[test]
    fn the_first_nodes_do_not_prepare_for_every_shard() {
        let mut founding = Founding::new(576, 2, 1);
        assert_eq!((1..=48).find(|&nodes| founding.step(new_cluster(nodes)) != Step::Wait), Some(36));
    }

    #[test]
    fn a_cluster_that_stays_smaller_than_expected_starts_all_the_same() {
        assert_eq!(in_the_end(&mut Founding::new(576, 2, 1), new_cluster(6)), Step::Start);
    }

    #[test]
    fn a_new_cluster_does_not_start_with_more_shards_than_can_be_taken_over_in_time() {
        let mut founding = Founding::new(4096, 2, 1);
        let Step::Refuse(reason) = in_the_end(&mut founding, new_cluster(4)) else {
            panic!("it is not refused")
        };
        for words in ["`cluster.shards` is 4096", "400 or less", "41 nodes"] {
            assert!(reason.contains(words), "{reason}");
        }
        assert_eq!(in_the_end(&mut founding, new_cluster(41)), Step::Start);
    }

    #[test]
    fn a_node_never_waits_to_join_a_cluster_that_is_in_service() {
        assert_eq!(Founding::new(4096, 2, 1).step(Census { nodes: 4, has_map: true }), Step::Start);
    }
}
