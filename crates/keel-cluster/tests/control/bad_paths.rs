//! Paths that are held down after a fault of the whole network are no reason to give up a node.

use keel_cluster::{PathCounts, PathReport, Received, Sent};
use keel_state::testing::member;

use crate::cluster::Cluster;

/// Every node reports that every path has lost nine datagrams in ten.
fn storm(cluster: &mut Cluster) {
    for report in 2..12 {
        let received = Received { datagrams: 10 * report, expected: 100 * report, probe: report };
        let path = |peer| PathCounts { peer: member(peer), peer_worker: 0, sent: Sent::default(), received };
        let paths = (0..cluster.nodes.len()).map(path).collect();
        let report = PathReport { worker: 0, read_up_to: cluster.now, socket_drops: 0, paths };
        cluster.nodes.iter_mut().for_each(|node| node.handle_path_report(cluster.now, &report));
        cluster.run(20);
    }
}

#[test]
fn a_node_that_starts_after_a_storm_is_no_witness_against_the_others() {
    let mut cluster = Cluster::new(4, 2, 12);
    storm(&mut cluster);
    // It is no relay between the two that are watched here.
    cluster.broken = vec![[1, 4]];
    cluster.add_node();
    cluster.run(2000);
    assert!(cluster.nodes[0].health(member(4).node).is_some_and(|health| health.in_contact()));
    assert!(cluster.nodes[0].health(member(1).node).is_some_and(|health| health.in_contact()));
}
