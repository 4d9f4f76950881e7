//! What a node makes of its workers' reports on paths.

use keel_cluster::{PathCounts, PathReport, Readiness, Received, Sent};
use keel_state::testing::member;

use crate::cluster::Cluster;

/// Every node reports that every path has lost nine datagrams in ten.
fn storm(cluster: &mut Cluster) {
    for report in 2..12 {
        let received =
            Received { datagrams: 10 * report, expected: 100 * report, probe: report, ..Received::default() };
        let path = |peer| PathCounts { peer: member(peer), peer_worker: 0, sent: Sent::default(), received };
        let paths = (0..cluster.nodes.len()).map(path).collect();
        let report = PathReport { read_up_to: cluster.now, paths, ..PathReport::default() };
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

#[test]
fn a_node_that_joins_is_not_ready_until_its_workers_use_its_detours() {
    // With only two others, it could reach the holders of no shard, and would leave the routes for that reason.
    let mut cluster = Cluster::new(3, 2, 12);
    cluster.broken = vec![[1, 3]];
    cluster.add_node();
    cluster.run(2000);
    assert_eq!(cluster.nodes[3].readiness(), Readiness::Unsure);

    let detours = vec![(member(1).node, member(2))];
    cluster.nodes[3].handle_path_report(cluster.now, &PathReport { detours, ..PathReport::default() });
    assert_eq!(cluster.nodes[3].readiness(), Readiness::Ready);
}
