//! What the first nodes of a new cluster wait for, before they make their tables and share out the shards.

use std::time::Duration;

use keel_cluster::{Placement, Registration};
use keel_etcd::{Contents, Etcd};
use tracing::error;

use crate::config::Config;
use crate::config::shard_limit::{self, MOST_COPIES_ON_NODE};

/// For guessing a cluster's size from its shards. The guess may be as little as half of it.
const SHARDS_PER_WORKER: usize = 16;
const POLL: Duration = Duration::from_millis(50);
/// When no node has registered in so many polls, the cluster is taken to be whole.
const QUIET_POLLS: usize = 20;

/// What one reading of etcd shows.
#[derive(Clone)]
struct Census {
    registrations: Vec<Registration>,
    has_map: bool,
}

impl From<Contents> for Census {
    fn from(stored: Contents) -> Self {
        Self { has_map: !stored.entries.is_empty(), registrations: stored.registrations }
    }
}

struct Founding {
    shards: usize,
    copies: usize,
    /// With fewer nodes than this, more are likely to be starting. The first would otherwise prepare to hold every shard between them.
    expected_nodes: usize,
    nodes: usize,
    quiet_polls: usize,
    /// The last that was needed. In a large cluster it is too dear to make at every poll.
    placement: Placement,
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
            placement: Placement::default(),
        }
    }

    fn step(&mut self, Census { registrations, has_map }: &Census) -> Step {
        let nodes = registrations.iter().filter(|node| !node.gone).count();
        self.quiet_polls =
            if std::mem::replace(&mut self.nodes, nodes) == nodes { self.quiet_polls + 1 } else { 0 };
        let is_quiet = self.quiet_polls >= QUIET_POLLS;
        // A cluster that is in service needs every node that it can get.
        if *has_map {
            return Step::Start;
        }
        if !is_quiet && nodes < self.expected_nodes {
            return Step::Wait;
        }
        let too_few = shard_limit::refusal("cluster.shards", self.shards, self.copies, nodes);
        match too_few.or_else(|| self.too_uneven(registrations)) {
            Some(reason) if is_quiet => Step::Refuse(reason),
            Some(_) => Step::Wait,
            None => Step::Start,
        }
    }

    /// A shard's copies go to different zones, so the nodes of a small zone hold more than their share. So does one with more weight or workers.
    fn too_uneven(&mut self, nodes: &[Registration]) -> Option<String> {
        if self.shards <= MOST_COPIES_ON_NODE {
            return None;
        }
        let layout = shard_limit::layout(nodes);
        if *self.placement.layout() != layout {
            self.placement = Placement::new(layout, self.shards);
        }
        let (id, held) =
            self.placement.held(self.copies, |_| true).into_iter().max_by_key(|&(_, held)| held)?;
        let Registration { name, zone, .. } = nodes.iter().find(|node| node.member.node == id)?;
        let in_zone = if zone.is_some() { format!(" with the `node.zone` of {name}") } else { String::new() };
        (held > MOST_COPIES_ON_NODE).then(|| {
            format!(
                "`cluster.shards` is {}, of which {name} would hold {held}, and a takeover of over {MOST_COPIES_ON_NODE} may take over 300 ms; \
                 have fewer shards, a lower `node.weight` there, or more nodes{in_zone}",
                self.shards
            )
        })
    }
}

/// Returns how many nodes to prepare for. `stored` is from when this one registered.
pub(super) async fn wait_for_nodes(config: &Config, etcd: &Etcd, stored: Contents) -> usize {
    let mut founding = Founding::new(config.cluster.shards.into(), config.copies(), config.node.workers);
    let (mut census, mut told) = (Census::from(stored), None);
    for polls in 0.. {
        match founding.step(&census) {
            Step::Start => break,
            Step::Refuse(reason) if told.replace(founding.nodes) != Some(founding.nodes) => error!(
                "{reason}. This node waits for more; another count of shards takes a new cluster, under another `cluster.name`"
            ),
            Step::Refuse(_) | Step::Wait => {}
        }
        if polls > 0 {
            tokio::time::sleep(if told.is_some() { 10 * POLL } else { POLL }).await;
        }
        if let Ok(stored) = etcd.read().await {
            census = stored.into();
        }
    }
    founding.nodes
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::shard_limit::tests::in_zones;

    fn new_cluster(nodes: usize) -> Census {
        new_in_zones(&".".repeat(nodes))
    }

    fn new_in_zones(zones: &str) -> Census {
        Census { registrations: in_zones(zones), has_map: false }
    }

    /// What it comes to when no more nodes register.
    fn in_the_end(founding: &mut Founding, census: Census) -> Step {
        (0..2 * QUIET_POLLS).map(|_| founding.step(&census)).last().unwrap()
    }

    /// As `keel init` makes it: 48 nodes, with 12 shards each.
    #[test]
    fn the_first_nodes_do_not_prepare_for_every_shard() {
        let mut founding = Founding::new(576, 2, 1);
        assert_eq!((1..=48).find(|&nodes| founding.step(&new_cluster(nodes)) != Step::Wait), Some(36));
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
        assert_eq!(Founding::new(4096, 2, 1).step(&Census { has_map: true, ..new_cluster(4) }), Step::Start);
        assert_eq!(
            Founding::new(300, 2, 1).step(&Census { has_map: true, ..new_in_zones("aba") }),
            Step::Start
        );
    }

    #[test]
    fn a_new_cluster_does_not_start_with_too_many_shards_on_the_nodes_of_a_small_zone() {
        let mut founding = Founding::new(300, 2, 16);
        // Were the first two to start, the third would join a cluster in service.
        assert_eq!(founding.step(&new_in_zones("ab")), Step::Wait);
        let Step::Refuse(reason) = in_the_end(&mut founding, new_in_zones("aba")) else {
            panic!("it is not refused")
        };
        for words in ["`cluster.shards` is 300", "n1 would hold 300", "`node.zone` of n1"] {
            assert!(reason.contains(words), "{reason}");
        }
        assert_eq!(in_the_end(&mut founding, new_in_zones("abab")), Step::Start);
        assert_eq!(in_the_end(&mut Founding::new(256, 2, 1), new_in_zones("aba")), Step::Start);
    }

    #[test]
    fn nor_with_too_many_on_a_node_that_has_more_weight_or_workers() {
        for (weight, workers) in [(Some(4), 1), (None, 4)] {
            let mut census = new_cluster(3);
            (census.registrations[0].weight, census.registrations[0].workers) = (weight, workers);
            let step = in_the_end(&mut Founding::new(300, 2, 1), census);
            assert!(matches!(&step, Step::Refuse(reason) if reason.contains("n0 would hold")), "{step:?}");
        }
    }

    #[test]
    fn a_cluster_with_even_zones_starts_at_the_limit() {
        for (copies, workers) in [(2, 1), (2, 16), (3, 1), (3, 16)] {
            for (zones, times) in [(".", 2..9), ("a", 2..9), ("ab", 2..7), ("abc", 1..5)] {
                for zones in times.map(|times| zones.repeat(times)) {
                    let mut census = new_in_zones(&zones);
                    census.registrations.iter_mut().for_each(|node| node.workers = workers);
                    let mut founding =
                        Founding::new(shard_limit::most_shards(zones.len(), copies), copies, workers);
                    assert_eq!(
                        founding.too_uneven(&census.registrations),
                        None,
                        "{zones}, {copies}, {workers}"
                    );
                }
            }
        }
    }
}
