//! Each eviction of a node is counted once, however many shards and nodes take part in it.

use keel_cluster::Registration;
use keel_state::ShardId;
use keel_state::testing::member;

use crate::cluster::{Cluster, registration};

const VICTIM: usize = 3;

fn holds_shards(cluster: &Cluster) -> bool {
    cluster.map.iter().flatten().any(|entry| entry.is_holder(member(VICTIM)))
}

fn cut_off(cluster: &mut Cluster) {
    cluster.broken = (0..VICTIM).map(|node| [node, VICTIM]).collect();
}

/// Unless it `watches` etcd meanwhile, it sees only the entries that follow those which replaced it.
fn fail_and_return(cluster: &mut Cluster, watches: bool) {
    cut_off(cluster);
    cluster.not_watching.extend((!watches).then_some(VICTIM));
    cluster.run(1000);
    assert!(!holds_shards(cluster));

    (cluster.broken, cluster.not_watching) = Default::default();
    let entries: Vec<_> = (0..).map(ShardId).zip(cluster.map.iter().flatten().cloned()).collect();
    cluster.nodes[VICTIM].handle_snapshot(cluster.now, cluster.now, &entries);
    cluster.run(6000);
    assert!(holds_shards(cluster));
}

#[test]
fn a_node_that_is_cut_off_again_and_again_is_counted_each_time() {
    for watches in [true, false] {
        let mut cluster = Cluster::new(4, 2, 12);
        for times in 1..=3 {
            fail_and_return(&mut cluster, watches);
            assert_eq!(cluster.failovers.len(), times, "watches: {watches}");
        }
    }
}

/// As on a lossy link: it hears of the first rewrite, and the others hear from it again before they give it up too.
#[test]
fn a_node_that_its_partners_give_up_one_by_one_is_counted_once_and_knows_that_it_is_isolated() {
    let mut cluster = Cluster::new(4, 2, 12);
    cluster.broken = vec![[0, VICTIM]];
    while cluster.failovers.is_empty() {
        cluster.run(1);
    }
    cluster.run(20);
    assert!(holds_shards(&cluster) && !cluster.nodes[VICTIM].is_isolated());
    cut_off(&mut cluster);
    cluster.run(1000);
    assert!(!holds_shards(&cluster) && cluster.nodes[VICTIM].is_isolated());
    assert_eq!(cluster.failovers.len(), 1);
}

#[test]
fn so_is_one_that_has_failed_before_and_whose_run_ends_before_it_is_missed() {
    let mut restarted = registration(VICTIM);
    restarted.member.incarnation += 1;
    for ending in [restarted, Registration { gone: true, ..registration(VICTIM) }] {
        let mut cluster = Cluster::new(4, 2, 12);
        fail_and_return(&mut cluster, true);
        cut_off(&mut cluster);
        cluster.register(&ending);
        cluster.run(1000);
        assert!(!holds_shards(&cluster));
        assert_eq!(cluster.failovers.len(), 2);
    }
}
