//! Nodes that have lost their routers.

use keel_cluster::Duty;
use keel_state::testing::member;

use crate::cluster::{Cluster, registration};

#[test]
fn they_take_the_copies_of_a_node_that_drains() {
    for unrouted in [1..2, 0..3] {
        let mut cluster = Cluster::new(3, 2, 12);
        cluster.nodes[unrouted.clone()].iter_mut().for_each(|node| node.set_unrouted(true));
        cluster.register(&registration(2).with_duty(Duty::Drain));
        cluster.run(3000);
        assert!(cluster.map.iter().flatten().all(|entry| entry.holder(member(2)).is_none()), "{unrouted:?}");
    }
}
