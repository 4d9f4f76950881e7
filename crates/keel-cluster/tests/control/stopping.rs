//! A node that is told to stop knows whether any other will be left.

use keel_cluster::Duty;
use keel_state::testing::member;

use crate::cluster::Cluster;

#[test]
fn all_know_that_all_are_stopping_although_no_duty_says_so() {
    for nodes in [4, 24] {
        let mut cluster = Cluster::new(nodes, 2, 2 * nodes).in_newest_format();
        cluster.register(&cluster.registration(3).with_duty(Duty::Drain));
        cluster.run(1000);
        (0..nodes).filter(|&node| node != 3).for_each(|node| cluster.nodes[node].set_stopping());
        cluster.run(300);
        assert!(!cluster.nodes[0].are_all_others_stopping(), "a drained node can take shards");
        cluster.nodes[3].set_stopping();
        cluster.run(300);
        assert!(cluster.nodes.iter().all(|node| node.are_all_others_stopping()), "of {nodes}");
    }
}

#[test]
fn a_node_that_is_out_of_contact_is_waited_for_unless_it_was_drained() {
    for duty in [Duty::Serve, Duty::Drain] {
        let mut cluster = Cluster::new(4, 2, 8);
        cluster.register(&cluster.registration(3).with_duty(duty));
        cluster.run(1000);
        cluster.dead = vec![3];
        (0..3).for_each(|node| cluster.register(&cluster.registration(node).with_duty(Duty::Leave)));
        cluster.run(1000);
        assert_eq!(cluster.nodes[0].are_all_others_stopping(), duty == Duty::Drain);
    }
}

#[test]
fn a_node_is_let_go_if_the_cluster_has_no_other_place_for_its_third_copies() {
    for (nodes, zones, dead, stopping, goes) in [
        (3, None, None, 0, true),
        (3, Some(2), None, 0, true),
        (3, Some(2), None, 1, true),
        (4, None, Some(3), 0, false),
    ] {
        let mut cluster = Cluster::in_zones(nodes, 3, 12, zones).in_newest_format();
        cluster.run(1000);
        cluster.dead = dead.into_iter().collect();
        cluster.run(1000);
        cluster.register(&cluster.registration(stopping).with_duty(Duty::Leave));
        cluster.run(2000);
        let is_as_expected = |entry: &keel_state::Entry| {
            (entry.lists(member(stopping as _)), entry.holders().count()) == (!goes, 3 - usize::from(goes))
        };
        assert!(cluster.map.iter().flatten().all(is_as_expected), "{nodes} in {zones:?}, n{stopping}");
    }
}
