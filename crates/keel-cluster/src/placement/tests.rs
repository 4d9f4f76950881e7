//! Evenness, zones, and how little moves.

use keel_state::Member;

use super::*;

fn nodes(count: u16, zones: u16, workers: usize) -> Vec<Registration> {
    let node = |id: u16| Registration {
        zone: (zones > 0).then(|| (id % zones).to_string()),
        ..Registration::new(
            Member { node: NodeId(id), incarnation: 1 },
            "",
            "192.0.2.1:1".parse().unwrap(),
            workers,
        )
    };
    (0..count).map(node).collect()
}

/// Each shard's owner and backup while `down` is.
fn holders(nodes: &[Registration], shards: u16, down: Option<u16>) -> Vec<Vec<NodeId>> {
    let placement = Placement::new(Layout::new(nodes), shards.into());
    let holders = |shard| {
        let (mut holders, ranking) = (Vec::new(), placement.ranking(ShardId(shard)));
        placement.fill(&mut holders, 2, ranking.filter(|node| Some(node.0) != down), |node| node);
        holders
    };
    (0..shards).map(holders).collect()
}

/// The least and the most shards that a node has in one role.
fn spread<'a>(holders: impl IntoIterator<Item = &'a Vec<NodeId>>, role: usize) -> (usize, usize) {
    let mut counts = std::collections::BTreeMap::<_, usize>::new();
    holders.into_iter().for_each(|holders| *counts.entry(holders[role]).or_default() += 1);
    (*counts.values().min().unwrap(), *counts.values().max().unwrap())
}

fn copies_made(before: &[Vec<NodeId>], after: &[Vec<NodeId>]) -> usize {
    before.iter().zip(after).map(|(old, new)| new.iter().filter(|node| !old.contains(node)).count()).sum()
}

#[test]
fn ranks_every_node_once() {
    for (count, shards) in (0..12).flat_map(|count| [1, 5, 48, 100].map(|shards| (count, shards))) {
        let placement = Placement::new(Layout::new(&nodes(count, count % 4, 2)), shards.into());
        for shard in (0..shards).map(ShardId) {
            let mut ranking: Vec<_> = placement.ranking(shard).map(|node| node.0).collect();
            ranking.sort_unstable();
            assert!(ranking.into_iter().eq(0..count));
        }
    }
}

#[test]
fn four_nodes_are_even_before_and_after_any_failure() {
    for role in [0, 1] {
        assert_eq!(spread(&holders(&nodes(4, 0, 1), 24, None), role), (6, 6));
        for down in 0..4 {
            assert_eq!(spread(&holders(&nodes(4, 0, 1), 24, Some(down)), role), (8, 8));
        }
    }
}

#[test]
fn each_worker_owns_as_much() {
    let holders = holders(&nodes(4, 0, 4), 48, None);
    (0..4).for_each(|worker| assert_eq!(spread(holders.iter().skip(worker).step_by(4), 0), (3, 3)));
}

#[test]
fn a_large_cluster_is_even_and_keeps_copies_in_different_zones() {
    for zones in [0, 2, 3, 8] {
        let holders = holders(&nodes(48, zones, 1), 288, None);
        assert_eq!(spread(&holders, 0), (6, 6));
        assert!(matches!(spread(&holders, 1), (5.., ..=7)), "{zones} zones: {:?}", spread(&holders, 1));
        assert!(zones == 0 || holders.iter().all(|holders| holders[0].0 % zones != holders[1].0 % zones));
    }
}

#[test]
fn a_node_that_joins_or_leaves_moves_little_more_than_its_own_share() {
    for (count, zones) in [(4, 0), (8, 0), (47, 0), (47, 4)] {
        let (mut all, shards) = (nodes(count + 1, zones, 1), 6 * (count + 1));
        let (without, with) = (holders(&all[..count.into()], shards, None), holders(&all, shards, None));
        all[2].gone = true;
        let after = holders(&all, shards, None);
        let made = [copies_made(&without, &with), copies_made(&with, &after)];
        assert!(made.iter().all(|&made| made <= 2 * 12), "{count} nodes: {made:?} copies, for a share of 12");
        assert!(matches!(spread(&after, 0), (least, most) if most <= least + 1));
    }
}

/// A rack is such a run. An even share of the rest of the zone is 72.
#[test]
fn the_rest_of_a_zone_shares_the_shards_of_a_run_of_its_nodes_that_is_out() {
    let placement = Placement::new(Layout::new(&nodes(48, 2, 1)), 576);
    for first in 0..=16 {
        let held = placement.held(2, |node| node.0 % 2 == 1 || !(first..first + 32).contains(&node.0));
        let most = held.into_values().max().unwrap();
        assert!(most <= 100, "with the run from {first} out, one node holds {most}");
    }
}

#[test]
fn nodes_own_and_back_up_in_proportion_to_their_workers() {
    for (count, zones, shards) in [(6, 0, 108), (6, 3, 108), (48, 0, 576), (48, 3, 3456)] {
        let mut all = nodes(count, zones, 16);
        all.iter_mut().skip(1).step_by(2).for_each(|node| node.workers = 32);
        let (holders, small) = (holders(&all, shards, None), usize::from(2 * shards / (3 * count)));
        for (parity, share) in [(0, small), (1, 2 * small)] {
            let spread = |role: usize| spread(holders.iter().filter(|it| it[role].0 % 2 == parity), role);
            assert_eq!(spread(0), (share, share));
            let (least, most) = spread(1);
            assert!(share - share / 5 <= least && most <= share + share / 5, "{least} to {most} for {share}");
        }
        assert!(zones == 0 || holders.iter().all(|holders| holders[0].0 % zones != holders[1].0 % zones));
    }
}

#[test]
fn a_change_of_one_weight_moves_little_more_than_the_difference() {
    let mut all = nodes(48, 3, 1);
    let before = holders(&all, 576, None);
    all[0].weight = Some(2);
    let made = copies_made(&before, &holders(&all, 576, None));
    assert!((20..=48).contains(&made), "{made} copies, for a share of 24");
}

#[test]
fn no_worker_of_a_national_cluster_has_far_more_than_its_share() {
    for has_lanes in [false, true] {
        let nodes = Vec::from_iter(nodes(48, 3, 32).into_iter().map(|it| Registration { has_lanes, ..it }));
        let placement = Placement::new(Layout::new(&nodes), 4608);
        let mut counts = [[[0; 32]; 48]; 2];
        for shard in (0..4608).map(ShardId) {
            let worker = placement.worker(shard).unwrap_or(WorkerNumber(shard.0)).among(32);
            placement
                .ranking(shard)
                .zip(&mut counts)
                .for_each(|(node, role)| role[node.index()][worker] += 1);
        }
        let most = counts.map(|role| role.into_iter().flatten().max().unwrap());
        assert!(
            most[0] == 3 && most[1] <= 5,
            "{most:?}, where an even share is 3, and lanes are {has_lanes}"
        );
    }
}

#[test]
fn with_lanes_each_worker_has_one_stretch_of_the_shards_and_each_node_as_much_of_it() {
    for workers in [2, 3, 4, 6, 12] {
        let nodes =
            Vec::from_iter(nodes(4, 0, workers).into_iter().map(|it| Registration { has_lanes: true, ..it }));
        let (placement, holders) = (Placement::new(Layout::new(&nodes), 144), holders(&nodes, 144, None));
        for (worker, stretch) in holders.chunks(144 / workers).enumerate() {
            let mut shards = (0..stretch.len()).map(|at| ShardId((worker * stretch.len() + at) as u16));
            assert!(shards.all(|shard| placement.worker(shard).unwrap().among(workers) == worker));
            assert_eq!(spread(stretch, 0), (36 / workers, 36 / workers));
        }
    }
}

#[test]
fn with_lanes_a_node_that_joins_a_national_cluster_takes_at_most_twice_the_copies() {
    let all = Vec::from_iter(nodes(48, 3, 32).into_iter().map(|it| Registration { has_lanes: true, ..it }));
    let without_lanes = nodes(48, 3, 32);
    let made = [all, without_lanes]
        .map(|it| copies_made(&holders(&it[..47], 4608, None), &holders(&it, 4608, None)));
    assert!(made[0] <= 2 * made[1], "{made:?} copies with lanes and without, for a share of 192");
}
