//! A node that is told to stop knows whether any other will be left.

use keel_cluster::Duty;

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
