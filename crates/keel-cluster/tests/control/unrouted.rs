//! Nodes that have lost their routers.

use keel_cluster::{Duty, Routers};
use keel_state::Entry;
use keel_state::testing::member;

use crate::cluster::{Cluster, registration};

#[test]
fn they_take_the_copies_of_a_node_that_drains() {
    for unrouted in [1..2, 0..3] {
        let mut cluster = Cluster::new(3, 2, 12);
        cluster.nodes[unrouted.clone()].iter_mut().for_each(|node| node.set_routers(Routers::Lost));
        cluster.register(&registration(2).with_duty(Duty::Drain));
        cluster.run(3000);
        assert!(cluster.map.iter().flatten().all(|entry| !entry.is_holder(member(2))), "{unrouted:?}");
    }
}

/// A copy takes seconds in a real cluster, and the shard's packets would be lost for as long.
#[test]
fn they_hand_every_shard_to_its_backup_before_any_copy_is_made() {
    for (nodes, copies) in [(3, 2), (4, 2), (6, 2), (5, 3)] {
        let case = format!("{nodes} nodes, {copies} copies");
        let mut cluster = Cluster::new(nodes, copies, 24);
        let before = cluster.map.clone();
        let is_its_own = |entry: &&Entry| entry.owner == member(1);
        assert!(before.iter().flatten().filter(is_its_own).count() > 2, "{case}");
        cluster.nodes[1].set_routers(Routers::Lost);
        for _ in 0..100 {
            cluster.run(1);
            let mut kept = cluster.map.iter().flatten().filter(is_its_own);
            assert!(kept.all(|entry| entry.holders().count() == copies), "it makes a copy first: {case}");
        }
        assert_eq!(cluster.map.iter().flatten().filter(is_its_own).count(), 0, "{case}");

        cluster.run(2000);
        assert!(cluster.map.iter().flatten().all(|entry| !entry.is_holder(member(1))), "{case}");
        cluster.nodes[1].set_routers(Routers::Up);
        cluster.run(3000);
        assert!(cluster.nodes.iter().all(|node| node.misplaced(cluster.now) == 0), "misplaced: {case}");
    }
}
