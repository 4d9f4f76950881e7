//! Which nodes stay in the routes when the cluster falls into two groups.

use keel_cluster::Readiness;

use crate::cluster::Cluster;

/// With three copies among four nodes, every shard has a holder in each pair, as it has with two zones.
#[test]
fn the_side_that_is_left_without_a_shard_leaves_the_routes_and_the_other_never_does() {
    let mut cluster = Cluster::new(4, 3, 12);
    // Nodes 2 and 3 cannot write to etcd.
    cluster.broken = vec![[0, 2], [0, 3], [1, 2], [1, 3]];
    let readiness = |cluster: &Cluster| [0, 1, 2, 3].map(|node| cluster.nodes[node].readiness());
    for _ in 0..1000 {
        cluster.run(1);
        assert!(!readiness(&cluster)[..2].contains(&Readiness::Withdrawn), "at {:?}", cluster.now);
    }
    assert_eq!(readiness(&cluster)[2..], [Readiness::Withdrawn; 2]);

    cluster.broken.clear();
    cluster.run(3000);
    assert_eq!(readiness(&cluster), [Readiness::Ready; 4]);
}
