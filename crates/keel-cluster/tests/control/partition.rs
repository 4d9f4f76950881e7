//! Which nodes stay in the routes when the cluster falls into two groups.

use std::time::Duration;

use keel_cluster::{Duty, Readiness, Routers, Settings};
use keel_state::{Cut, Entry, ShardId};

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
    /// It is down, or the cut leaves it no majority.
    Down,
}

/// Cuts the `sides` from each other, and runs for 300 ms less what the routers need.
fn cut(cluster: &mut Cluster, sides: &[&[usize]], store: Store) {
    cluster.run(200);
    let nodes = 0..cluster.nodes.len();
    let side_of = |node| sides.iter().position(|side| side.contains(&node));
    let pairs = nodes.clone().flat_map(|high| (0..high).map(move |low| [low, high]));
    cluster.broken = pairs.filter(|&[low, high]| side_of(low) != side_of(high)).collect();
    cluster.writers = Some(match store {
        Store::With(side) => side.to_vec(),
        Store::WithAll => nodes.clone().collect(),
        Store::Down => Vec::new(),
    });
    cluster.not_watching =
        nodes.filter(|node| !cluster.writers.iter().flatten().any(|it| it == node)).collect();
    cluster.run(250);
}

/// Runs for five seconds, and checks that nobody enters or leaves the routes.
fn assert_lasts(cluster: &mut Cluster) {
    let before = in_routes(cluster);
    for tenth in 0..50 {
        cluster.run(100);
        assert_eq!(in_routes(cluster), before, "after {tenth} tenths of a second");
    }
}

fn in_routes(cluster: &Cluster) -> Vec<usize> {
    let is_in = |node: &usize| cluster.nodes[*node].readiness() != Readiness::Withdrawn;
    (0..cluster.nodes.len()).filter(|node| !cluster.dead.contains(node)).filter(is_in).collect()
}

fn carried_by(cluster: &Cluster, side: &[usize]) -> usize {
    entries_within(cluster, side).len()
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
            for store in [Store::With(&one), Store::With(&other), Store::WithAll, Store::Down] {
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
    for store in [Store::With(sides[1]), Store::WithAll, Store::Down] {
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

/// Their stores refuse every write, as one that is full does.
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
fn the_side_without_etcd_leaves_though_etcd_had_lost_a_member() {
    let mut cluster = Cluster::new(6, 2, 30);
    cluster.run(100);
    cluster.broken = (2..6).flat_map(|other| [[0, other], [1, other]]).collect();
    cluster.not_watching = vec![2, 3, 4, 5];
    (2..6).for_each(|node| cluster.nodes[node].set_reaches_store(false));
    cluster.run(5000);
    assert_eq!(in_routes(&cluster), [0, 1], "both sides stay");
}

/// Its member of etcd passes writes on until it misses its leader.
#[test]
fn a_zone_whose_writes_still_reach_etcd_takes_no_shard_if_it_hears_no_answer() {
    for (hearing, deaf) in [([0, 2], [1, 3]), ([1, 3], [0, 2])] {
        let mut cluster = Cluster::in_zones(4, 2, 24, Some(2));
        cluster.broken = hearing.iter().flat_map(|&one| deaf.map(|other| [one, other])).collect();
        (cluster.not_watching, cluster.writers) = (deaf.to_vec(), Some(vec![0, 1, 2, 3]));
        cluster.run(80);
        cluster.writers = Some(hearing.to_vec());
        let holders = cluster.map.iter().flatten().flat_map(Entry::holders);
        assert_eq!(holders.filter(|it| deaf.contains(&it.node.index())).count(), 0, "copies on {deaf:?}");
        cluster.run(170);
        assert_eq!(in_routes(&cluster), hearing);
    }
}

/// etcd's leader is on the deaf side. Until it steps down, only that side's writes get into the log.
#[test]
#[should_panic = "the deaf zone has taken shards"]
fn open_bug_a_deaf_zone_takes_no_shard_though_etcd_elects_slowly() {
    let mut cluster = Cluster::in_zones(4, 2, 24, Some(2));
    cluster.broken = vec![[0, 1], [0, 3], [2, 1], [2, 3]];
    (cluster.not_watching, cluster.writers) = (vec![0, 2], Some(vec![0, 2]));
    cluster.run(500);
    let mut owners = cluster.map.iter().flatten().map(|entry| entry.owner.node.index());
    assert!(owners.any(|node| node == 1), "the deaf zone has taken shards");
}

#[test]
fn a_dead_zone_is_replaced_in_time_though_no_probe_of_etcd_is_answered() {
    for (alive, dead) in [([0, 2], [1, 3]), ([1, 3], [0, 2])] {
        let mut cluster = Cluster::in_zones(4, 2, 24, Some(2));
        (cluster.dead, cluster.not_watching) = (dead.to_vec(), alive.to_vec());
        cluster.run(140);
        assert!(
            cluster.map.iter().flatten().flat_map(Entry::holders).all(|it| alive.contains(&it.node.index()))
        );
    }
}

#[test]
fn the_survivors_of_etcds_majority_carry_their_own_shards() {
    let mut cluster = Cluster::new(4, 2, 24);
    (cluster.dead, cluster.unanswered) = (vec![0, 1], Some(0));
    (2..4).for_each(|node| cluster.nodes[node].set_reaches_store(false));
    cluster.run(5000);
    assert_eq!(in_routes(&cluster), [2, 3], "they have left");
    assert!(cluster.withdrew.is_empty());
}

#[test]
fn the_survivors_stay_though_most_shards_died_with_the_others() {
    let mut cluster = Cluster::new(9, 2, 72);
    cluster.dead = (2..9).collect();
    cluster.run(1000);
    assert!(cluster.withdrew.is_empty());
}

#[test]
fn the_lighter_side_returns_when_the_heavier_dies_or_loses_its_routers() {
    for dies in [true, false] {
        let mut cluster = Cluster::new(4, 2, 24);
        cut(&mut cluster, &[&[0, 1], &[2, 3]], Store::With(&[0, 1]));
        assert_eq!(in_routes(&cluster), [0, 1]);
        match dies {
            true => cluster.dead = vec![0, 1],
            false => cluster.nodes[..2].iter_mut().for_each(|node| node.set_routers(Routers::Lost)),
        }
        cluster.run(400);
        assert!(in_routes(&cluster).ends_with(&[2, 3]));
    }
}

#[test]
fn a_side_that_has_left_takes_the_traffic_once_a_slow_etcd_has_made_it_the_heavier() {
    let (mut cluster, sides) = (Cluster::new(6, 2, 30), [&[0, 1][..], &[2, 3, 4, 5]]);
    cluster.unanswered = Some(0);
    cut(&mut cluster, &sides, Store::With(sides[0]));
    assert_eq!(in_routes(&cluster), sides[1]);
    cluster.unanswered = None;
    for _ in 0..2000 {
        cluster.run(1);
        assert!(!in_routes(&cluster).is_empty());
    }
    assert_eq!(in_routes(&cluster), sides[0]);
}

#[test]
fn a_node_that_no_beacon_reaches_leaves_with_its_side() {
    let mut cluster = Cluster::new(4, 2, 24);
    cluster.without_beacons = vec![3];
    cut(&mut cluster, &[&[0, 1], &[2, 3]], Store::With(&[0, 1]));
    assert_eq!(in_routes(&cluster), [0, 1]);
}

/// They are genuine, and their receivers have not seen them, so no seal keeps them out.
#[test]
fn beacons_that_were_held_back_do_not_keep_the_survivors_out() {
    let mut cluster = Cluster::new(4, 2, 24);
    cut(&mut cluster, &[&[0, 1], &[2, 3]], Store::With(&[0, 1]));
    cluster.without_beacons = vec![2, 3];
    cluster.run(1000);
    cluster.dead = vec![0, 1];
    let withheld = std::mem::take(&mut cluster.withheld_beacons);
    assert!(withheld.len() > 300);
    for (from, to, beacon) in withheld {
        cluster.nodes[to].handle_beacon(cluster.now, keel_state::testing::member(from), beacon);
        cluster.run(5);
        assert!(in_routes(&cluster).ends_with(&[2, 3]), "they left for the dead");
    }
}

/// Relays join its ends, so it is one side.
#[test]
fn nobody_leaves_a_line_of_nodes() {
    let mut cluster = Cluster::new(7, 2, 84);
    cluster.writers = Some((0..7).collect());
    cluster.broken = (2..7).flat_map(|high| (0..high - 1).map(move |low| [low, high])).collect();
    cluster.run(2000);
    assert_eq!(in_routes(&cluster).len(), 7);
    assert_lasts(&mut cluster);
}

#[test]
fn etcd_tells_the_lighter_side_to_leave_if_no_router_carries_beacons() {
    let (mut cluster, sides) = (Cluster::new(5, 2, 20), [&[0, 1][..], &[2, 3, 4]]);
    cluster.without_beacons = (0..5).collect();
    cut(&mut cluster, &sides, Store::WithAll);
    assert_eq!(in_routes(&cluster), sides[1]);
    let before = cluster.claims;
    assert_lasts(&mut cluster);
    assert!(cluster.claims - before <= 50, "over ten in a second");

    cluster.dead = sides[1].to_vec();
    cluster.run(400);
    assert_eq!(in_routes(&cluster), sides[0]);
}

#[test]
fn no_claim_goes_to_etcd_for_dead_nodes_that_have_been_replaced() {
    let mut cluster = Cluster::new(6, 2, 30);
    for node in 0..3 {
        cluster.dead.push(node);
        cluster.run(500);
    }
    assert_eq!(cluster.claims, 0);
}

/// A limit: nothing at all reaches nodes 2 and 3 from the others, just as in
/// [`the_survivors_of_etcds_majority_carry_their_own_shards`], where they must stay.
#[test]
fn without_beacons_or_etcd_a_side_stays_in_the_routes_and_keeps_its_shards() {
    let mut cluster = Cluster::new(4, 2, 24);
    cluster.without_beacons = (0..4).collect();
    let its_own = entries_within(&cluster, &[2, 3]);
    cut(&mut cluster, &[&[0, 1], &[2, 3]], Store::With(&[0, 1]));
    assert_eq!(in_routes(&cluster), [0, 1, 2, 3]);
    assert_lasts(&mut cluster);
    assert_eq!((its_own.len(), entries_within(&cluster, &[2, 3])), (4, its_own));
}

/// The entries that have all their holders on one side.
fn entries_within(cluster: &Cluster, side: &[usize]) -> Vec<Entry> {
    let is_within = |entry: &&Entry| entry.holders().all(|holder| side.contains(&holder.node.index()));
    cluster.map.iter().flatten().filter(is_within).cloned().collect()
}

/// Nodes 0 and 1 are cut from 2 and 3, and then give way one at a time to 4 and 5. Those have never heard 2 and 3, as after a restart.
fn renew_a_side(store: Store) -> Cluster {
    let mut cluster = Cluster::new(4, 2, 24);
    cut(&mut cluster, &[&[0, 1], &[2, 3]], store);
    for (old, new) in [(0, 4), (1, 5)] {
        cluster.broken.extend([[2, new], [3, new]]);
        cluster.writers.iter_mut().for_each(|writers| writers.push(new));
        cluster.add_node();
        cluster.nodes[new].set_reaches_store(true);
        cluster.run(3000);
        assert!(!in_routes(&cluster).contains(&2));
        cluster.dead.push(old);
        cluster.run(3000);
    }
    assert!(carried_by(&cluster, &[4, 5]) > carried_by(&cluster, &[2, 3]));
    cluster
}

#[test]
fn etcd_keeps_the_lighter_side_out_though_every_node_of_the_heavier_is_new() {
    assert_eq!(in_routes(&renew_a_side(Store::WithAll)), [4, 5]);
}

#[test]
fn a_side_without_etcd_stays_out_though_every_node_of_the_heavier_is_new() {
    assert_eq!(in_routes(&renew_a_side(Store::With(&[0, 1]))), [4, 5], "both sides stay");
}

#[test]
fn a_side_without_etcd_returns_when_the_new_nodes_of_the_heavier_die() {
    let mut cluster = renew_a_side(Store::With(&[0, 1]));
    assert_lasts(&mut cluster);
    assert!(cluster.withdrew.is_superset(&[2, 3].into()));
    cluster.dead.extend([4, 5]);
    cluster.run(400);
    assert_eq!(in_routes(&cluster), [2, 3]);
}

/// Nodes 2 and 3 have only lost etcd. They ignore the new nodes, and that becomes a partition when the last old one stops.
#[test]
fn nodes_without_etcd_leave_once_all_the_others_are_new() {
    let mut cluster = Cluster::new(4, 2, 24);
    (cluster.writers, cluster.not_watching) = (Some(vec![0, 1, 4, 5]), vec![2, 3]);
    for (old, new) in [(0, 4), (1, 5)] {
        cluster.add_node();
        cluster.nodes[new].set_reaches_store(true);
        cluster.run(3000);
        cluster.dead.push(old);
        cluster.run(3000);
    }
    let staying = in_routes(&cluster);
    assert!(staying == [2, 3] || staying == [4, 5], "{staying:?} stay");
    assert_lasts(&mut cluster);
}

/// Nodes 1 and 2 have seen the registration of only one node on the other side, which by itself could carry nothing.
#[test]
fn a_side_without_etcd_leaves_for_one_old_node_and_two_new() {
    let (mut cluster, sides) = (Cluster::new(3, 2, 30), [&[0, 3, 4][..], &[1, 2]]);
    (cluster.writers, cluster.not_watching) = (Some(sides[0].to_vec()), sides[1].to_vec());
    for new in [3, 4] {
        cluster.add_node();
        cluster.nodes[new].set_reaches_store(true);
    }
    cluster.run(5000);
    cut(&mut cluster, &sides, Store::With(sides[0]));
    assert_eq!(in_routes(&cluster), sides[0]);
    assert_lasts(&mut cluster);
    cluster.dead.extend(sides[0]);
    cluster.run(400);
    assert_eq!(in_routes(&cluster), sides[1]);
}

/// As it does when its router's Ethernet address changes.
#[test]
fn a_side_stays_out_though_either_side_draws_new_discriminators() {
    let mut cluster = Cluster::new(4, 2, 24);
    cut(&mut cluster, &[&[0, 1], &[2, 3]], Store::With(&[0, 1]));
    assert_eq!(in_routes(&cluster), [0, 1]);
    for side in [[2, 3], [0, 1]] {
        side.into_iter().for_each(|node| cluster.change_port(node));
        assert_lasts(&mut cluster);
    }
}

/// Each side's beacons say where it now is, but go to where the other was.
#[test]
#[should_panic = "both sides stay"]
fn open_bug_a_side_stays_out_though_both_draw_new_discriminators_at_once() {
    let mut cluster = Cluster::new(4, 2, 24);
    cut(&mut cluster, &[&[0, 1], &[2, 3]], Store::With(&[0, 1]));
    (0..4).for_each(|node| cluster.change_port(node));
    cluster.run(1000);
    assert_eq!(in_routes(&cluster), [0, 1], "both sides stay");
}

#[test]
fn the_side_that_stays_gets_every_shard_that_it_had_a_copy_of() {
    for (one, other) in [([0, 1], [2, 3]), ([0, 2], [1, 3]), ([0, 3], [1, 2])] {
        let mut cluster = Cluster::new(4, 2, 24);
        let before = [&one, &other].map(|side| carried_by(&cluster, side));
        cut(&mut cluster, &[&one, &other], Store::WithAll);
        cluster.run(2000);
        let (left, had) = if in_routes(&cluster) == one { (other, before[1]) } else { (one, before[0]) };
        assert_eq!(carried_by(&cluster, &left), had, "the side that left has taken shards");
    }
}

/// Cuts the cluster in two with etcd on both sides, and checks that the heavier gets all that it has a copy of.
fn assert_heavier_takes_all(cluster: &mut Cluster, is_of_one: impl Fn(usize) -> bool, case: &str) {
    let (one, other): (Vec<_>, Vec<_>) = (0..cluster.nodes.len()).partition(|&node| is_of_one(node));
    let lighter_had = carried_by(cluster, &one).min(carried_by(cluster, &other));
    cut(cluster, &[&one, &other], Store::WithAll);
    let staying = in_routes(cluster);
    assert!(staying == one || staying == other, "{staying:?} stay, {case}");
    assert_eq!(carried_by(cluster, &staying), cluster.map.len() - lighter_had, "{case}");
    cluster.run(500);
    assert_eq!(carried_by(cluster, &staying), cluster.map.len() - lighter_had, "later, {case}");
}

#[test]
fn the_heavier_side_takes_every_torn_shard_whenever_and_wherever_the_cut_comes() {
    for (nodes, timeout) in [(4, 25), (4, 150), (5, 25), (6, 25)] {
        let is_side = |set: &usize| (2..=nodes - 2).contains(&(set.count_ones() as usize));
        for set in (0..1 << (nodes - 1)).filter(is_side) {
            let mut cluster = Cluster::with_timeout(nodes, 2, 6 * nodes, None, timeout);
            cluster.put_out_of_step(set);
            assert_heavier_takes_all(
                &mut cluster,
                |node| set >> node & 1 == 1,
                &format!("{set:b} of {nodes}"),
            );
        }
    }
}

#[test]
fn the_heavier_side_of_a_large_cluster_takes_every_torn_shard() {
    for (zones, every) in [(None, 2), (None, 5), (Some(2), 2), (Some(6), 6), (Some(3), 2)] {
        let mut cluster = Cluster::in_zones(36, 2, 144, zones);
        cluster.put_out_of_step(every);
        assert_heavier_takes_all(&mut cluster, |node| node % every == 0, &format!("{zones:?}, {every}"));
    }
}

/// The lighter has no shard of its own, so it needs no beacon to know that it must leave.
#[test]
fn of_two_zones_that_reach_etcd_and_share_no_router_one_takes_everything() {
    let mut cluster = Cluster::in_zones(6, 2, 24, Some(2));
    cluster.without_beacons = (0..6).collect();
    assert_heavier_takes_all(&mut cluster, |node| node % 2 == 0, "");
}

#[test]
fn a_node_of_the_heavier_side_that_is_slow_to_write_still_gets_its_shards() {
    let (mut cluster, sides) = (Cluster::new(5, 2, 20), [&[0, 1][..], &[2, 3, 4]]);
    let had = carried_by(&cluster, sides[0]);
    cut(&mut cluster, &sides, Store::With(&[0, 1, 2, 3]));
    cluster.writers = Some((0..5).collect());
    cluster.run(50);
    assert_eq!(carried_by(&cluster, sides[1]), 20 - had);
}

/// A round of turns takes 200 ms among so many. The timeout is at its ceiling, and the nodes beat out of step.
#[test]
fn a_zone_of_a_very_large_cluster_is_replaced_and_leaves_in_time() {
    let mut cluster = Cluster::with_timeout(150, 2, 150, Some(2), 150);
    cluster.put_out_of_step(3);
    let (one, other): (Vec<_>, Vec<_>) = (0..150).partition(|node| node % 2 == 0);
    cut(&mut cluster, &[&one, &other], Store::With(&one));
    assert_eq!(carried_by(&cluster, &one), 150);
    assert_eq!(in_routes(&cluster), one);
    assert!(one.iter().all(|node| !cluster.withdrew.contains(node)));
}

/// None is heavier than the rest together, and only beacons tell that the rest are apart.
#[test]
fn the_one_of_three_sides_that_stays_gets_every_shard_that_it_had_a_copy_of() {
    let (mut cluster, sides) = (Cluster::new(7, 2, 42), [&[0, 1][..], &[2, 3], &[4, 5, 6]]);
    let without = |side: &[usize]| (0..7).filter(|node| !side.contains(node)).collect::<Vec<_>>();
    let out_of_reach = sides.map(|side| carried_by(&cluster, &without(side)));
    cut(&mut cluster, &sides, Store::WithAll);
    let best = 42 - out_of_reach.into_iter().min().unwrap();
    assert_eq!(carried_by(&cluster, &in_routes(&cluster)), best, "a side that left has taken shards");
}

/// Zones have no shard of their own, and so claim none.
#[test]
fn one_side_of_several_takes_all_that_it_can_whenever_the_cut_comes() {
    for (nodes, count, zones, timeout) in [
        (6, 3, None, 25),
        (6, 3, Some(3), 25),
        (7, 3, None, 150),
        (9, 4, None, 25),
        (24, 3, None, 25),
        (24, 3, Some(3), 60),
    ] {
        for seed in 0..if nodes < 10 { 10 } else { 2 } {
            let mut cluster = Cluster::with_timeout(nodes, 2, 6 * nodes, zones, timeout);
            cluster.put_out_of_step(seed);
            let sides: Vec<Vec<_>> =
                (0..count).map(|first| (first..nodes).step_by(count).collect()).collect();
            let without = |side: &Vec<usize>| (0..nodes).filter(|it| !side.contains(it)).collect::<Vec<_>>();
            let out_of_reach: Vec<_> =
                sides.iter().map(|side| carried_by(&cluster, &without(side))).collect();
            cut(&mut cluster, &sides.iter().map(Vec::as_slice).collect::<Vec<_>>(), Store::WithAll);
            cluster.run(700);
            let (staying, case) = (in_routes(&cluster), format!("{nodes} nodes, {zones:?}, seed {seed}"));
            let at = sides.iter().position(|side| *side == staying).expect(&case);
            assert_eq!(carried_by(&cluster, &staying), 6 * nodes - out_of_reach[at], "{case}");
        }
    }
}

/// The heaviest cannot write, and the others must not wait for it any longer than for the dead.
#[test]
fn the_only_one_of_three_zones_that_reaches_etcd_never_leaves() {
    let sides = [&[0, 3][..], &[1, 4], &[2, 5]];
    for side in sides {
        let mut cluster = Cluster::with_timeout(6, 2, 36, Some(3), 150);
        cut(&mut cluster, &sides, Store::With(side));
        assert_eq!((in_routes(&cluster), cluster.withdrew.len()), (side.to_vec(), 4));
    }
}

/// The head start is long over by then.
#[test]
#[should_panic = "the lighter side has taken shards"]
fn open_bug_the_heavier_side_gets_every_torn_shard_though_etcd_was_down_at_the_cut() {
    for (seed, outage) in (0..10).zip((0..).step_by(330)) {
        let (mut cluster, sides) = (Cluster::new(5, 2, 20), [&[0, 1][..], &[2, 3, 4]]);
        cluster.put_out_of_step(seed);
        let had = carried_by(&cluster, sides[0]);
        cut(&mut cluster, &sides, Store::Down);
        cluster.run(outage);
        (cluster.writers, cluster.not_watching) = (Some((0..5).collect()), Vec::new());
        cluster.run(2000);
        let carried = carried_by(&cluster, &in_routes(&cluster));
        assert_eq!(carried, 20 - had, "the lighter side has taken shards");
    }
}

/// Without node 4, which misses a heartbeat just as the cut is noticed, its side seems no heavier than the other.
#[test]
#[should_panic = "the lighter side has taken shards"]
fn open_bug_the_heavier_side_gets_every_torn_shard_though_one_of_its_nodes_stalls() {
    for seed in 0..8 {
        let mut cluster = Cluster::with_timeout(5, 2, 30, None, 40);
        cluster.put_out_of_step(seed);
        cluster.run(200);
        let had = carried_by(&cluster, &[0, 1]);
        cluster.broken = (2..5).flat_map(|node| [[0, node], [1, node]]).collect();
        cluster.writers = Some((0..5).collect());
        cluster.run(20);
        cluster.stalled = vec![4];
        cluster.run(18);
        cluster.stalled.clear();
        cluster.run(600);
        let carried = carried_by(&cluster, &in_routes(&cluster));
        assert_eq!(carried, 30 - had, "the lighter side has taken shards");
    }
}

/// A limit: neither their packets nor their state has a way across. Nobody may start them afresh.
#[test]
fn the_shards_that_lie_wholly_on_the_side_that_leaves_wait_there_for_the_network() {
    let (mut cluster, sides) = (Cluster::new(4, 2, 24), [&[0, 2][..], &[1, 3]]);
    let before = sides.map(|side| entries_within(&cluster, side));
    cut(&mut cluster, &sides, Store::WithAll);
    cluster.run(2000);
    // If both sides were in the routes, each would drop its share of the other's packets.
    let stays = sides.iter().position(|side| **side == in_routes(&cluster)).expect("one side stays");
    assert_eq!(carried_by(&cluster, sides[stays]), 20);
    assert_eq!(entries_within(&cluster, sides[1 - stays]), before[1 - stays]);

    cluster.broken.clear();
    cluster.run(100);
    assert_eq!(in_routes(&cluster), [0, 1, 2, 3]);
}

/// To the rest, nodes that are cut off look just like nodes that have no power. So their shards are left alone until an operator
/// or a fencing agent says that they are off, and that word is believed.
#[test]
fn the_shards_of_silent_nodes_start_afresh_only_on_the_word_that_those_are_off() {
    let mut cluster = Cluster::new(4, 2, 24);
    let theirs = entries_within(&cluster, &[2, 3]);
    cut(&mut cluster, &[&[0, 1], &[2, 3]], Store::With(&[0, 1]));
    cluster.run(2000);
    assert!(
        !theirs.is_empty() && entries_within(&cluster, &[2, 3]) == theirs,
        "their shards have started afresh"
    );
    for node in [2, 3] {
        cluster.register(&keel_cluster::Registration { gone: true, ..cluster.registration(node) });
    }
    cluster.run(2000);
    assert!(entries_within(&cluster, &[2, 3]).is_empty());
}

/// Its nodes have few partners, and half of each one's witnesses are on the other side.
#[test]
fn the_heavier_side_takes_every_torn_shard_though_most_peers_are_heard_by_turns() {
    for (nodes, copies, shards, timeout) in [(12, 2, 48, 25), (12, 3, 48, 60), (48, 2, 48, 25)] {
        for seed in 1..5 {
            let mut cluster = Cluster::with_timeout(nodes, copies, shards, None, timeout);
            cluster.put_out_of_step(seed);
            let is_of_one = |node| (node * 7 + seed) * (2 * seed + 1) % 11 < 5;
            assert_heavier_takes_all(
                &mut cluster,
                is_of_one,
                &format!("{nodes}, {copies}, {timeout}, {seed}"),
            );
        }
    }
}

/// A node with no partner on the other side loses its first peer there before it has missed the rest.
#[test]
fn the_heavier_side_does_not_leave_for_a_node_that_has_yet_to_miss_most_of_it() {
    let mut cluster = Cluster::with_timeout(48, 2, 96, None, 150);
    cluster.put_out_of_step(2);
    let (lighter, heavier): (Vec<_>, Vec<_>) = (0..48).partition(|node| (node * 7 + 2) * 5 % 11 < 5);
    let had = carried_by(&cluster, &lighter);
    cut(&mut cluster, &[&heavier, &lighter], Store::WithAll);
    cluster.run(500);
    assert!(heavier.iter().all(|node| !cluster.withdrew.contains(node)), "{:?} left", cluster.withdrew);
    assert_eq!(carried_by(&cluster, &heavier), 96 - had);
}

fn with_slow_heartbeats(nodes: usize, zones: Option<usize>, heartbeat: u64) -> Cluster {
    let [heartbeat, min_timeout, max_timeout, rest] = [heartbeat, 150, 150, 0].map(Duration::from_millis);
    let settings = Settings { shards: 6 * nodes, copies: 2, heartbeat, min_timeout, max_timeout, rest };
    Cluster::with_settings(nodes, zones, settings)
}

/// One of the zones is the lighter, and waits for the dead to write first. `keel status` warns of none of these timers.
#[test]
fn the_zone_that_survives_stays_in_the_routes_though_heartbeats_are_slow() {
    for heartbeat in [10, 20, 30, 40, 60] {
        for seed in 0..20 {
            let mut cluster = with_slow_heartbeats(4, Some(2), heartbeat);
            cluster.put_out_of_step(seed / 2);
            cluster.run(200);
            let (dead, left): (Vec<_>, Vec<_>) = (0..4).partition(|node| node % 2 == seed % 2);
            cluster.dead = dead;
            cluster.run(250);
            let case = format!("heartbeats of {heartbeat} ms, seed {seed}");
            assert!(cluster.withdrew.is_empty(), "{:?} left with {case}", cluster.withdrew);
            assert_eq!(carried_by(&cluster, &left), 24, "{case}");
        }
    }
}

#[test]
fn the_heavier_side_takes_every_torn_shard_though_heartbeats_are_slow() {
    for heartbeat in [20, 40, 60] {
        for seed in 0..30 {
            let mut cluster = with_slow_heartbeats(4 + seed % 2, None, heartbeat);
            cluster.put_out_of_step(seed);
            let (one, other): (Vec<_>, Vec<_>) =
                (0..cluster.nodes.len()).partition(|node| [0, 1 + seed % 3].contains(node));
            let lighter_had = carried_by(&cluster, &one).min(carried_by(&cluster, &other));
            cut(&mut cluster, &[&one, &other], Store::WithAll);
            cluster.run(500);
            let carried = carried_by(&cluster, &in_routes(&cluster));
            assert_eq!(carried, cluster.map.len() - lighter_had, "heartbeats of {heartbeat} ms, seed {seed}");
        }
    }
}

#[test]
fn the_zone_without_etcd_leaves_in_time_though_heartbeats_are_slow() {
    for seed in 0..20 {
        let mut cluster = with_slow_heartbeats(4, Some(2), 60);
        cluster.put_out_of_step(seed / 2);
        let (one, other): (Vec<_>, Vec<_>) = (0..4).partition(|node| node % 2 == seed % 2);
        cut(&mut cluster, &[&one, &other], Store::With(&one));
        cluster.run(30);
        assert!(cluster.withdrew.iter().eq(&other), "{:?} left with seed {seed}", cluster.withdrew);
        assert_eq!(carried_by(&cluster, &one), 24, "seed {seed}");
    }
}

/// etcd tells of that failover only when its writer has been silent for a while, as it would of one by the other side of a cut.
#[test]
fn survivors_do_not_wait_for_a_node_that_died_just_after_it_wrote_a_failover() {
    for seed in 0..10 {
        let mut cluster = Cluster::new(5, 3, 30);
        cluster.put_out_of_step(seed);
        cluster.run(200);
        let (before, survivors) = (cluster.map.clone(), [3, 4]);
        (cluster.dead, cluster.writers, cluster.not_watching) = (vec![0], Some(vec![1]), vec![2, 3, 4]);
        while cluster.map == before {
            cluster.run(1);
        }
        cluster.dead = vec![0, 1, 2];
        cluster.run(15);
        (cluster.writers, cluster.not_watching) = (None, Vec::new());
        for (shard, entry) in (0..).map(ShardId).zip(cluster.map.iter().flatten()) {
            survivors.iter().for_each(|&node| cluster.nodes[node].handle_entry(cluster.now, shard, entry));
        }
        let has_survivor = |entry: &&Entry| entry.holders().any(|it| survivors.contains(&it.node.index()));
        let saved = cluster.map.iter().flatten().filter(has_survivor).count();
        cluster.run(100);
        assert_eq!(carried_by(&cluster, &survivors), saved, "seed {seed}");
    }
}

/// Cuts in half a cluster whose round of heartbeats outlasts the timeout's ceiling, as that of over 120 nodes does with the default
/// timers. Returns it with the number of shards that lay wholly on either half, which is the same.
fn cut_with_a_long_round(seed: usize) -> (Cluster, usize) {
    let [heartbeat, min_timeout, max_timeout, rest] = [40, 150, 150, 0].map(Duration::from_millis);
    let settings = Settings { shards: 72, copies: 2, heartbeat, min_timeout, max_timeout, rest };
    let mut cluster = Cluster::with_settings(36, None, settings);
    cluster.run(2000);
    cluster.put_out_of_step(seed);
    let (one, other): (Vec<_>, Vec<_>) = (0..36).partition(|node| (node * 7 + 1) % 13 < 7 - node % 2);
    let had = carried_by(&cluster, &one);
    assert_eq!(carried_by(&cluster, &other), had);
    cut(&mut cluster, &[&one, &other], Store::WithAll);
    cluster.run(150);
    (cluster, had)
}

/// Its nodes lose each peer of the other side at different times, and must not offer each other ways to it meanwhile.
#[test]
fn the_lighter_side_stays_out_though_a_round_of_heartbeats_is_long() {
    let leaves_early = |seed: &usize| {
        let (mut cluster, _) = cut_with_a_long_round(*seed);
        let is_early = in_routes(&cluster).len() == 18;
        cluster.run(50);
        assert_eq!(in_routes(&cluster).len(), 18, "seed {seed}");
        assert_lasts(&mut cluster);
        is_early
    };
    // When its last node leaves depends on whose turns come first. There are ten such orders.
    assert!((1..=10).filter(leaves_early).count() >= 6);
}

/// Failovers wait no longer than the ceiling, and by then neither side knows which is the heavier.
#[test]
#[should_panic = "the side that left has taken shards"]
fn open_bug_one_side_takes_every_torn_shard_though_a_round_of_heartbeats_is_long() {
    let (mut cluster, had) = cut_with_a_long_round(1);
    cluster.run(1000);
    assert_eq!(in_routes(&cluster).len(), 18);
    assert_eq!(carried_by(&cluster, &in_routes(&cluster)), 72 - had, "the side that left has taken shards");
}

fn suspecting(cluster: &Cluster) -> Vec<usize> {
    let last = |node| cluster.cuts.iter().rfind(|(it, _)| *it == node);
    (0..cluster.nodes.len())
        .filter(|&node| last(node).is_some_and(|it| it.1.contains(&Cut::Suspected)))
        .collect()
}

fn have_known_of_partition(cluster: &Cluster) -> Vec<usize> {
    let is_in_force =
        |node| cluster.cuts.iter().any(|(it, cuts)| *it == node && cuts.contains(&Cut::Partition));
    let has = |node| is_in_force(node) || cluster.partitions.iter().any(|(it, _)| *it == node);
    (0..cluster.nodes.len()).filter(|&node| has(node)).collect()
}

#[test]
fn sides_that_both_stay_in_the_routes_suspect_that_and_know_it_once_they_meet() {
    for nodes in [4, 6, 24] {
        let (mut cluster, all) = (Cluster::new(nodes, 2, 6 * nodes), Vec::from_iter(0..nodes));
        cluster.without_beacons.clone_from(&all);
        let (one, other) = all.split_at(nodes / 2);
        cut(&mut cluster, &[one, other], Store::With(one));
        cluster.run(2000);
        assert_eq!([in_routes(&cluster), suspecting(&cluster)], [all.clone(), all.clone()]);
        assert_eq!(have_known_of_partition(&cluster), []);
        cluster.broken.clear();
        cluster.run(1000);
        assert_eq!([suspecting(&cluster), have_known_of_partition(&cluster)], [vec![], all]);
    }
}

#[test]
fn they_know_it_too_under_steering_and_if_only_one_link_is_mended() {
    let clusters = [(4, true), (4, false), (24, false)].into_iter();
    for ((nodes, is_steered), is_upgraded) in clusters.flat_map(|it| [(it, true), (it, false)]) {
        let (cluster, all) = (Cluster::new(nodes, 2, 6 * nodes), Vec::from_iter(0..nodes));
        let mut cluster = if is_upgraded { cluster.in_newest_format() } else { cluster };
        match is_steered {
            true => cluster.nodes.iter_mut().for_each(|node| node.set_steered()),
            false => cluster.without_beacons.clone_from(&all),
        }
        let (one, other) = all.split_at(nodes / 2);
        cut(&mut cluster, &[one, other], Store::With(one));
        cluster.run(2000);
        cluster.broken.retain(|&link| !is_steered && link != [one[0], other[0]]);
        cluster.run(2000);
        assert_eq!([suspecting(&cluster), have_known_of_partition(&cluster)], [vec![], all], "{is_steered}");
        assert!((0..nodes).all(|node| {
            !cluster.cuts.iter().rfind(|it| it.0 == node).unwrap().1.contains(&Cut::Partition)
        }));
    }
}

#[test]
fn a_one_way_partition_is_known_for_as_long_as_its_far_side_is_heard() {
    let (mut cluster, near, far) = (Cluster::new(5, 2, 30), [0, 1, 2], [3, 4]);
    cluster.without_beacons = Vec::from_iter(0..5);
    cut(&mut cluster, &[&near, &far], Store::With(&near));
    cluster.one_way = far.iter().flat_map(|&from| near.map(|to| [from, to])).collect();
    let changes = |cluster: &Cluster| {
        let told = cluster.cuts.iter().filter(|it| it.0 == 0).map(|it| it.1.contains(&Cut::Partition));
        let mut told: Vec<_> = told.skip_while(|&is_parted| !is_parted).collect();
        told.dedup();
        told
    };
    cluster.run(10_000);
    assert_eq!(changes(&cluster), [true]);
    cluster.dead = far.to_vec();
    cluster.run(1500);
    assert_eq!(changes(&cluster), [true, false]);
    assert!(suspecting(&cluster).contains(&0));
}

/// Node 0 is back in the routes once it has met others, and is not yet in contact with node 2.
#[test]
fn a_node_that_was_alone_is_not_taken_for_a_side_as_it_returns() {
    let mut cluster = Cluster::new(5, 2, 30);
    cluster.without_beacons = Vec::from_iter(0..5);
    cut(&mut cluster, &[&[0], &[1], &[2, 3, 4]], Store::With(&[2, 3, 4]));
    cluster.run(2000);
    cluster.broken.retain(|&[low, high]| low != 0 || high == 1);
    cluster.run(20);
    cluster.broken.push([0, 2]);
    cluster.run(300);
    assert!(in_routes(&cluster).contains(&0));
    cluster.broken.clear();
    cluster.run(2000);
    assert_eq!(have_known_of_partition(&cluster), []);
}

/// In the second case the only relay that node 0 hears has the news at second hand.
#[test]
fn a_paused_node_that_resumes_behind_a_relay_was_in_no_partition() {
    for broken in [vec![[0, 3]], vec![[0, 3], [0, 2], [1, 3]]] {
        let mut cluster = Cluster::new(5, 2, 30).in_newest_format();
        cluster.stalled = vec![3, 4];
        cluster.run(3000);
        (cluster.stalled, cluster.broken) = (vec![4], broken.clone());
        cluster.run(3000);
        assert_eq!(have_known_of_partition(&cluster), [], "a pause was taken for a partition: {broken:?}");
    }
}

#[test]
fn a_side_whose_beacons_say_that_it_has_left_the_routes_is_not_suspected() {
    let mut cluster = Cluster::new(4, 2, 24);
    cut(&mut cluster, &[&[0, 1], &[2, 3]], Store::With(&[0, 1]));
    cluster.run(2000);
    assert_eq!([in_routes(&cluster), suspecting(&cluster)], [vec![0, 1], vec![]]);
    let is_beyond = |shard: &ShardId| cluster.map[shard.index()].as_ref().unwrap().owner.node.index() >= 2;
    let stopped = Cut::Shards((0..24).map(ShardId).filter(is_beyond).collect());
    assert_eq!(cluster.cuts.iter().rfind(|it| it.0 == 0).unwrap().1, [stopped]);
    assert_eq!(cluster.cuts.iter().rfind(|it| it.0 == 2).unwrap().1, []);
    cluster.broken.clear();
    cluster.run(2000);
    assert_eq!(have_known_of_partition(&cluster), []);
}

#[test]
fn it_takes_two_lost_nodes_that_were_not_drained_to_suspect_a_partition() {
    let mut cluster = Cluster::new(6, 2, 30);
    cluster.register(&cluster.registration(5).with_duty(Duty::Leave));
    cluster.run(3000);
    for (node, is_suspected) in [(5, false), (4, false), (3, true)] {
        cluster.dead.push(node);
        cluster.run(2000);
        assert_eq!(suspecting(&cluster).contains(&0), is_suspected, "after the death of {node}");
    }
    cluster.register(&keel_cluster::Registration { gone: true, ..cluster.registration(3) });
    cluster.run(2000);
    assert_eq!([suspecting(&cluster), have_known_of_partition(&cluster)], [[], []]);
}
