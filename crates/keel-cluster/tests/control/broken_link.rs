//! Links stay broken, and the map must come to rest all the same.

use keel_cluster::Duty;
use keel_state::testing::member;

use crate::cluster::{Cluster, registration};

/// The map must stop changing while the links are broken, and reach its places once they are mended.
fn assert_comes_to_rest(nodes: usize, copies: usize, links: &[[usize; 2]]) {
    let case = format!("{nodes} nodes, {copies} copies, links {links:?}");
    let mut cluster = Cluster::new(nodes, copies, 12);
    cluster.broken = links.to_vec();
    cluster.run(2000);
    let settled = cluster.map.clone();
    cluster.run(2000);
    assert!(cluster.map == settled, "the map still changes: {case}");

    cluster.broken.clear();
    cluster.run(3000);
    assert!(cluster.nodes.iter().all(|node| node.misplaced(cluster.now) == 0), "misplaced: {case}");
}

#[test]
fn moves_and_takeovers_do_not_undo_each_other_for_ever() {
    for (nodes, copies) in [(3, 2), (4, 2), (3, 3), (4, 3), (5, 3)] {
        for link in (0..nodes).flat_map(|high| (0..high).map(move |low| [low, high])) {
            assert_comes_to_rest(nodes, copies, &[link]);
        }
    }
}

/// Every three of the four nodes include a broken link, so a takeover cannot help naming both its ends.
#[test]
fn a_shard_is_not_handed_to_a_backup_that_another_would_take_it_from() {
    for links in [[[0, 1], [2, 3]], [[0, 2], [1, 3]], [[0, 3], [1, 2]]] {
        assert_comes_to_rest(4, 3, &links);
    }
}

#[test]
fn a_third_node_can_still_be_drained() {
    for (nodes, copies) in [(4, 2), (5, 3)] {
        let mut cluster = Cluster::new(nodes, copies, 12);
        // The shards of node 3 stay where they are, since its writes are lost.
        cluster.broken = vec![[0, 3]];
        cluster.run(2000);
        cluster.register(&registration(1).with_duty(Duty::Drain));
        cluster.run(2000);
        let mut movable = cluster.map.iter().flatten().filter(|entry| entry.owner != member(3));
        assert!(movable.all(|entry| !entry.is_holder(member(1))), "{nodes} nodes, {copies} copies");
    }
}

#[test]
fn either_end_can_be_drained() {
    for (nodes, copies) in [(3, 2), (4, 2), (4, 3), (5, 3)] {
        for drained in [0, 2] {
            let case = format!("{nodes} nodes, {copies} copies, node {drained}");
            let mut cluster = Cluster::new(nodes, copies, 12);
            cluster.broken = vec![[0, 2]];
            cluster.run(2000);
            cluster.register(&registration(drained).with_duty(Duty::Drain));
            cluster.run(2000);
            let settled = cluster.map.clone();
            // As above, node 2 cannot give its own shards away.
            let mut movable = settled.iter().flatten().filter(|entry| entry.owner != member(2));
            assert!(movable.all(|entry| !entry.is_holder(member(drained))), "{case}");
            cluster.run(2000);
            assert!(cluster.map == settled, "the map still changes: {case}");
        }
    }
}

#[test]
fn an_owner_whose_backups_are_cut_from_each_other_can_still_hand_over() {
    for (link, drained) in [([0, 1], 2), ([0, 2], 3), ([1, 3], 0), ([2, 3], 1)] {
        let mut cluster = Cluster::new(4, 3, 12);
        cluster.broken = vec![link];
        cluster.run(2000);
        cluster.register(&registration(drained).with_duty(Duty::Drain));
        cluster.run(2000);
        assert!(cluster.map.iter().flatten().all(|entry| entry.owner != member(drained)), "{link:?}");
    }
}
