//! Evens out the shards of each node's workers, where their own numbers would not.
//!
//! The board spreads the shards that two nodes share over the workers. Among many nodes, two share fewer than they have workers, and
//! chance then decides how many one worker backs up. With lanes a shard's worker is given, so the shard gets other nodes. Without, it
//! gets another worker.

use keel_state::WorkerNumber;

use super::board::CHOICES;

/// Shards keep their own numbers unless a worker would have more than this beyond an even share, as an owner or as a backup.
const TOLERATED: usize = 2;
/// An owner does about this many times the work of a backup.
const OWNERS_WORK: usize = 4;

/// The shards in an order in which the workers take turns, as they do by their own numbers. The board deals neighbours to one node.
pub(super) fn in_turns(worker_of: &[usize], workers: usize) -> Vec<usize> {
    let (mut order, mut turns) = (Vec::from_iter(0..worker_of.len()), vec![0; workers]);
    let turn_of = Vec::from_iter(worker_of.iter().map(|&worker| {
        turns[worker] += 1;
        turns[worker]
    }));
    order.sort_by_key(|&shard| turn_of[shard]);
    order
}

/// Has shards swap all their choices, wherever a worker would have too many in one role. No node's share changes.
pub(super) fn swap(choices: &mut [[usize; CHOICES]], worker_of: &[usize], nodes: usize, workers: usize) {
    if choices.iter().any(|choice| choice[1] >= nodes) {
        return;
    }
    for (role, tolerated) in [(0, 0), (1, TOLERATED)] {
        // By node and worker.
        let mut counts = vec![vec![0; workers]; nodes];
        choices.iter().zip(worker_of).for_each(|(choice, &worker)| counts[choice[role]][worker] += 1);
        let even = |of_node: &Vec<usize>| of_node.iter().sum::<usize>().div_ceil(workers);
        let most = Vec::from_iter(counts.iter().map(|it| even(it) + tolerated));
        for shard in 0..choices.len() {
            let (node, worker) = (choices[shard][role], worker_of[shard]);
            if counts[node][worker] <= most[node] {
                continue;
            }
            let gaining = |other: usize| [(node, worker_of[other]), (choices[other][role], worker)];
            let fits = |&other: &usize| {
                choices[other][..role] == choices[shard][..role]
                    && gaining(other).iter().all(|&(node, worker)| counts[node][worker] < most[node])
            };
            // The nearest, so that one more node changes few of the swaps.
            let Some(other) = (shard..choices.len()).chain(0..shard).find(fits) else { continue };
            gaining(other).into_iter().for_each(|(node, worker)| counts[node][worker] += 1);
            [shard, other].into_iter().for_each(|it| counts[choices[it][role]][worker_of[it]] -= 1);
            choices.swap(shard, other);
        }
    }
}

/// A worker for each shard, if its own number will not do.
pub(super) fn assign(
    choices: &[[usize; CHOICES]],
    nodes: usize,
    workers: usize,
) -> Vec<Option<WorkerNumber>> {
    let mut chosen = vec![None; choices.len()];
    if choices.iter().any(|choice| choice[1] >= nodes) || workers > choices.len() {
        return chosen;
    }
    // By role, node and worker.
    let mut counts = vec![vec![vec![0; workers]; nodes]; 2];
    for (shard, choice) in choices.iter().enumerate() {
        (0..2).for_each(|role| counts[role][choice[role]][shard % workers] += 1);
    }
    let is_uneven = |of_node: &Vec<usize>| {
        let even = of_node.iter().sum::<usize>().div_ceil(workers);
        of_node.iter().any(|&count| count > even + TOLERATED)
    };
    if !counts.iter().flatten().any(is_uneven) {
        return chosen;
    }
    counts.iter_mut().flatten().for_each(|of_node| of_node.fill(0));
    // Once all have one, each change lowers the weighted sum of the counts' squares, so they come to an end.
    let mut has_changed = true;
    while std::mem::take(&mut has_changed) {
        for (chosen, choice) in chosen.iter_mut().zip(choices) {
            let old = chosen.map(|it: WorkerNumber| it.among(workers));
            old.inspect(|&old| (0..2).for_each(|role| counts[role][choice[role]][old] -= 1));
            let work =
                |worker: usize| OWNERS_WORK * counts[0][choice[0]][worker] + counts[1][choice[1]][worker];
            let best = (0..workers).min_by_key(|&it| (work(it), Some(it) != old)).expect("there is a worker");
            (0..2).for_each(|role| counts[role][choice[role]][best] += 1);
            *chosen = Some(WorkerNumber(best as u16));
            has_changed |= Some(best) != old;
        }
    }
    chosen
}
