//! Which nodes stay in the routes when the cluster falls into two groups.

use keel_cluster::{Readiness, StoreReach};
use keel_state::Entry;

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

/// Which nodes reach etcd once the cluster is cut.
#[derive(Clone, Copy, Debug)]
enum Store<'a> {
    With(&'a [usize]),
    WithAll,
    /// It was down before, as every node knew.
    Down,
    /// It had lost a member before, and the cut leaves it no majority.
    Split,
}

/// Cuts the `sides` from each other, and runs for 300 ms less what the routers need.
fn cut(cluster: &mut Cluster, sides: &[&[usize]], store: Store) {
    let before = match store {
        Store::With(_) | Store::WithAll => StoreReach::Whole,
        Store::Down => StoreReach::None,
        Store::Split => StoreReach::Part,
    };
    cluster.nodes.iter_mut().for_each(|node| node.set_store(before));
    cluster.run(200);
    let nodes = 0..cluster.nodes.len();
    let side_of = |node| sides.iter().position(|side| side.contains(&node));
    let pairs = nodes.clone().flat_map(|high| (0..high).map(move |low| [low, high]));
    cluster.broken = pairs.filter(|&[low, high]| side_of(low) != side_of(high)).collect();
    cluster.writers = Some(match store {
        Store::With(side) => side.to_vec(),
        Store::WithAll => nodes.clone().collect(),
        Store::Down | Store::Split => Vec::new(),
    });
    cluster.not_watching =
        nodes.filter(|node| !cluster.writers.iter().flatten().any(|it| it == node)).collect();
    cluster.run(250);
}

/// Runs until every node knows whether it has etcd, and checks that nobody enters or leaves the routes.
fn assert_lasts(cluster: &mut Cluster) {
    let before = in_routes(cluster);
    for tenth in 0..50 {
        if tenth == 18 {
            cluster.not_watching.iter().for_each(|&node| cluster.nodes[node].set_store(StoreReach::None));
        }
        cluster.run(100);
        assert_eq!(in_routes(cluster), before, "after {tenth} tenths of a second");
    }
}

fn in_routes(cluster: &Cluster) -> Vec<usize> {
    let is_in = |node: &usize| cluster.nodes[*node].readiness() != Readiness::Withdrawn;
    (0..cluster.nodes.len()).filter(|node| !cluster.dead.contains(node)).filter(is_in).collect()
}

fn carried_by(cluster: &Cluster, side: &[usize]) -> usize {
    let is_carried = |entry: &&Entry| entry.holders().all(|holder| side.contains(&holder.node.index()));
    cluster.map.iter().flatten().filter(is_carried).count()
}

fn assert_heaviest_alone_stays(cluster: &mut Cluster, sides: &[&[usize]], case: &str) {
    let (staying, most) = (in_routes(cluster), sides.iter().map(|side| carried_by(cluster, side)).max());
    let is_heaviest = sides.contains(&&staying[..]) && Some(carried_by(cluster, &staying)) == most;
    assert!(is_heaviest || most == Some(0), "{staying:?} stay of {sides:?}, {case}");
    assert_lasts(cluster);
}

#[test]
fn whichever_way_the_cluster_is_cut_in_two_only_the_side_that_carries_more_stays() {
    for (nodes, copies, shards) in [(4, 2, 24), (5, 2, 20), (5, 3, 10)] {
        for set in
            (0..1_u32 << (nodes - 1)).filter(|set| (2..=nodes - 2).contains(&(set.count_ones() as usize)))
        {
            let (one, other): (Vec<_>, Vec<_>) = (0..nodes).partition(|node| set >> node & 1 == 1);
            for store in [Store::With(&one), Store::With(&other), Store::WithAll, Store::Down, Store::Split] {
                let mut cluster = Cluster::new(nodes, copies, shards);
                cut(&mut cluster, &[&one, &other], store);
                assert_heaviest_alone_stays(
                    &mut cluster,
                    &[&one, &other],
                    &format!("{copies} copies, {store:?}"),
                );
                (cluster.broken, cluster.writers, cluster.not_watching) = (Vec::new(), None, Vec::new());
                cluster.run(100);
                assert_eq!(in_routes(&cluster).len(), nodes);
            }
        }
    }
}

#[test]
fn a_small_side_with_etcd_gives_way_to_one_that_carries_more_without() {
    let (mut cluster, sides) = (Cluster::new(9, 2, 72), [&[0, 1][..], &[2, 3, 4, 5, 6, 7, 8]]);
    cut(&mut cluster, &sides, Store::With(sides[0]));
    assert_eq!(in_routes(&cluster), sides[1]);
    assert_lasts(&mut cluster);
}

/// Its nodes hear of each other's losses late, by turns.
#[test]
fn the_lighter_side_of_a_large_cluster_leaves_in_time() {
    let mut cluster = Cluster::with_timeout(48, 2, 96, None, 150);
    let (one, other): (Vec<_>, Vec<_>) = (0..48).partition(|&node| node < 28);
    cut(&mut cluster, &[&one, &other], Store::With(&one));
    assert_eq!(in_routes(&cluster), one);
    assert!(one.iter().all(|node| !cluster.withdrew.contains(node)));
}

#[test]
fn one_of_three_sides_stays() {
    let sides = [&[0, 1][..], &[2, 3], &[4, 5]];
    for store in [Store::With(sides[1]), Store::WithAll] {
        let mut cluster = Cluster::new(6, 2, 30);
        cut(&mut cluster, &sides, store);
        assert_heaviest_alone_stays(&mut cluster, &sides, &format!("{store:?}"));
    }
}

#[test]
fn a_zone_that_is_cut_off_leaves_in_time_at_any_timeout_and_the_other_never_does() {
    for (nodes, timeout) in [(4, 25), (4, 150), (12, 25), (48, 150)] {
        let mut cluster = Cluster::with_timeout(nodes, 2, 2 * nodes, Some(2), timeout);
        let (one, other): (Vec<_>, Vec<_>) = (0..nodes).partition(|node| node % 2 == 0);
        cut(&mut cluster, &[&one, &other], Store::With(&one));
        assert_eq!(in_routes(&cluster), one, "with a timeout of {timeout} ms");
        assert!(one.iter().all(|node| !cluster.withdrew.contains(node)), "{nodes} nodes, {timeout} ms");
        assert_eq!(carried_by(&cluster, &one), 2 * nodes, "with a timeout of {timeout} ms");
    }
}

/// Their stores refuse every write, as one that is full does, so each may think at first that the other has taken the shards.
#[test]
fn sides_that_reach_etcd_in_vain_do_not_both_stay_out() {
    let mut cluster = Cluster::new(4, 2, 24);
    cluster.unanswered = Some(0);
    cut(&mut cluster, &[&[0, 1], &[2, 3]], Store::WithAll);
    cluster.run(4000);
    assert!(!in_routes(&cluster).is_empty());
}

#[test]
fn nodes_that_die_one_after_another_take_no_survivor_out_of_the_routes() {
    let mut cluster = Cluster::new(6, 2, 30);
    cluster.unanswered = Some(0);
    for node in 0..4 {
        cluster.dead.push(node);
        cluster.run(500);
    }
    assert_eq!(in_routes(&cluster), [4, 5]);
    assert!(cluster.withdrew.is_empty());
}

#[test]
fn with_direct_steering_each_side_carries_its_own_shards() {
    let mut cluster = Cluster::new(4, 2, 24);
    cluster.nodes.iter_mut().for_each(|node| node.set_steered());
    cut(&mut cluster, &[&[0, 1], &[2, 3]], Store::With(&[0, 1]));
    assert_eq!(in_routes(&cluster), [0, 1, 2, 3]);
}

#[test]
#[should_panic(expected = "both sides stay")]
fn open_bug_the_side_without_etcd_leaves_though_etcd_had_lost_a_member() {
    let mut cluster = Cluster::new(6, 2, 30);
    cluster.nodes.iter_mut().for_each(|node| node.set_store(StoreReach::Part));
    cluster.run(100);
    cluster.broken = (2..6).flat_map(|other| [[0, other], [1, other]]).collect();
    cluster.not_watching = vec![2, 3, 4, 5];
    (2..6).for_each(|node| cluster.nodes[node].set_store(StoreReach::None));
    cluster.run(5000);
    assert_eq!(in_routes(&cluster), [0, 1], "both sides stay");
}

#[test]
#[should_panic(expected = "they have left")]
fn open_bug_the_survivors_of_etcds_majority_carry_their_own_shards() {
    let mut cluster = Cluster::new(4, 2, 24);
    (cluster.dead, cluster.unanswered) = (vec![0, 1], Some(0));
    (2..4).for_each(|node| cluster.nodes[node].set_store(StoreReach::None));
    cluster.run(5000);
    assert_eq!(in_routes(&cluster), [2, 3], "they have left");
}
