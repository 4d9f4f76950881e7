//! Evens out each shard's first choices after a node has joined or left, with few changes.
//!
//! Nodes are numbered by their place in the layout. The first choice owns the shard, the second backs it up, and the
//! third gets a copy when either fails.

use std::cmp::Reverse;
use std::collections::BTreeSet;

pub(super) const CHOICES: usize = 3;
pub(super) const NOBODY: usize = usize::MAX;

pub(super) struct Board {
    zones: Vec<usize>,
    workers: usize,
    /// By shard.
    worker_of: Vec<usize>,
    present: Vec<usize>,
    /// By node, and the least of those that are present. There are none until they are known to differ.
    weights: Option<(Vec<u32>, u32)>,
    choices: Vec<[usize; CHOICES]>,
    /// By node: the shards of which it is the first choice.
    owned: Vec<Vec<usize>>,
    /// While one later choice is evened out: by node, how often it is that choice,
    load: Vec<u32>,
    /// and by pair of nodes, how often the second is that choice after the first. Each pair has a count for each
    /// worker, and then their sum.
    follows: Vec<u16>,
}

/// What is wrong with a node as a shard's later choice, worst first: zones shared with the earlier choices, how often
/// it follows them already, the same on the shard's worker, and its load. So a failure's work is spread widely.
type Cost = (usize, u32, u32, u32);

impl Board {
    pub fn new(zones: Vec<usize>, workers: usize, worker_of: Vec<usize>) -> Self {
        let (nodes, shards) = (zones.len(), worker_of.len());
        Self {
            zones,
            workers,
            worker_of,
            present: Vec::new(),
            weights: None,
            choices: vec![[NOBODY; CHOICES]; shards],
            owned: vec![Vec::new(); nodes],
            load: vec![0; nodes],
            follows: vec![0; nodes * nodes * (workers + 1)],
        }
    }

    pub fn into_choices(self) -> Vec<[usize; CHOICES]> {
        self.choices
    }

    pub fn join(&mut self, node: usize) {
        if self.present.is_empty() {
            (0..self.choices.len()).for_each(|shard| self.give(shard, node));
        }
        self.present.push(node);
        while let Some(&richest) = self.present.iter().max_by_key(|&&other| self.owned[other].len())
            && self.owned[richest].len() > self.owned[node].len() + 1
        {
            let shard = self.take_one(richest, node);
            self.give(shard, node);
        }
        (1..CHOICES).for_each(|choice| self.even_out(choice));
    }

    pub fn leave(&mut self, node: usize) {
        self.present.retain(|&other| other != node);
        for shard in std::mem::take(&mut self.owned[node]) {
            let has_no_copy = |other: usize| other != self.choices[shard][1];
            let heir =
                self.present.iter().min_by_key(|&&other| (self.owned[other].len(), has_no_copy(other)));
            let Some(&heir) = heir else { break };
            self.give(shard, heir);
        }
        self.choices
            .iter_mut()
            .flatten()
            .filter(|choice| **choice == node)
            .for_each(|choice| *choice = NOBODY);
        (1..CHOICES).for_each(|choice| self.even_out(choice));
    }

    /// Gives each node a share in proportion to its weight. No node may join or leave after this.
    pub fn weigh(&mut self, weights: Vec<u32>) {
        let Some(least) = self.present.iter().map(|&node| weights[node]).min() else { return };
        if self.present.iter().all(|&node| weights[node] == least) {
            return;
        }
        let everyone = self.present.clone();
        loop {
            let fullness =
                |node: usize, more| (per_weight(self.owned[node].len() as u32 + more, weights[node]), node);
            let richest = everyone.iter().map(|&node| fullness(node, 0)).max().expect("there are nodes");
            let poorest = everyone.iter().map(|&node| fullness(node, 1)).min().expect("there are nodes");
            if poorest.0 >= richest.0 {
                break;
            }
            let shard = self.take_one(richest.1, poorest.1);
            self.give(shard, poorest.1);
        }
        self.weights = Some((weights, least));
        let shards = 0..self.choices.len();
        for choice in 1..CHOICES {
            self.count_all(choice);
            while shards.clone().filter(|&shard| self.improve(shard, choice, &everyone)).count() > 0 {}
            shards.clone().for_each(|shard| self.count(shard, choice, -1));
        }
    }

    /// Takes away the shard that best evens out the two nodes' workers, and then the first one's backups.
    fn take_one(&mut self, from: usize, to: usize) -> usize {
        let (mut surplus, mut backups) = (vec![0; self.workers], vec![0; self.zones.len()]);
        for (node, step) in [(from, 1), (to, -1)] {
            for &shard in &self.owned[node] {
                surplus[self.worker_of[shard]] += step;
                backups.get_mut(self.choices[shard][1]).into_iter().for_each(|count| *count += step);
            }
        }
        let merit = |shard: usize| {
            let backup = self.choices[shard][1];
            let can_stay = self.zones.get(backup) != Some(&self.zones[to]);
            (surplus[self.worker_of[shard]], can_stay, backups.get(backup).copied())
        };
        let best = (0..self.owned[from].len()).max_by_key(|&at| merit(self.owned[from][at]));
        self.owned[from].swap_remove(best.expect("it has more than another"))
    }

    fn give(&mut self, shard: usize, owner: usize) {
        self.choices[shard][0] = owner;
        self.owned[owner].push(shard);
    }

    /// First it strikes out any that is an earlier choice too.
    fn count_all(&mut self, choice: usize) {
        for shard in 0..self.choices.len() {
            let (earlier, this) = self.choices[shard].split_at_mut(choice);
            if earlier.contains(&this[0]) {
                this[0] = NOBODY;
            }
            self.count(shard, choice, 1);
        }
    }

    fn even_out(&mut self, choice: usize) {
        let shards = 0..self.choices.len();
        self.count_all(choice);
        let zones = self.present.iter().map(|&node| self.zones[node]).collect::<BTreeSet<_>>().len();
        let unavoidable = if zones == 1 { choice } else { (choice + 1).saturating_sub(zones) };
        let everyone = self.present.clone();
        // Only the most loaded nodes give shards away for their load alone, or they would give away too many.
        let mut heavy = u32::MAX;
        while let Some(lightest) = self.present.iter().map(|&node| self.load[node]).min() {
            let light: Vec<_> =
                everyone.iter().copied().filter(|&node| self.load[node] + 1 < heavy).collect();
            let mut changed = false;
            for shard in shards.clone() {
                let old = self.choices[shard][choice];
                match (old != NOBODY).then(|| self.cost(shard, choice, old)) {
                    Some((shared_zones, follows, _, load))
                        if shared_zones <= unavoidable && follows as usize == choice =>
                    {
                        changed |= load >= heavy && self.improve(shard, choice, &light);
                    }
                    _ => changed |= self.improve(shard, choice, &everyone),
                }
            }
            match self.present.iter().map(|&node| self.load[node]).filter(|&load| load < heavy).max() {
                _ if changed => {}
                Some(next) if next > lightest + 1 => heavy = next,
                _ => break,
            }
        }
        shards.for_each(|shard| self.count(shard, choice, -1));
    }

    /// Returns whether it found a better node. Each change lowers the sum of all costs, so they come to an end.
    fn improve(&mut self, shard: usize, choice: usize, candidates: &[usize]) -> bool {
        let old = self.choices[shard][choice];
        self.count(shard, choice, -1);
        let candidates = candidates.iter().copied().chain([old]);
        let candidates =
            candidates.filter(|&node| node != NOBODY && !self.choices[shard][..choice].contains(&node));
        let best =
            candidates.min_by_key(|&node| (self.cost(shard, choice, node), node != old, Reverse(node)));
        self.choices[shard][choice] = best.unwrap_or(NOBODY);
        self.count(shard, choice, 1);
        self.choices[shard][choice] != old
    }

    fn cost(&self, shard: usize, choice: usize, node: usize) -> Cost {
        let mut cost = (0, 0, 0, self.load[node]);
        for &earlier in self.choices[shard][..choice].iter().filter(|&&earlier| earlier != NOBODY) {
            let counts = &self.follows[self.pair(earlier, node)..];
            cost.0 += usize::from(self.zones[earlier] == self.zones[node]);
            cost.1 += u32::from(counts[self.workers]);
            cost.2 += u32::from(counts[self.worker_of[shard]]);
        }
        let Some((weights, least)) = &self.weights else { return cost };
        let weight = weights[node];
        (cost.0, cost.1 * least / weight, cost.2 * least / weight, per_weight(cost.3 + 1, weight))
    }

    fn count(&mut self, shard: usize, choice: usize, step: i16) {
        let choices = self.choices[shard];
        let Some(load) = self.load.get_mut(choices[choice]) else { return };
        *load = load.strict_add_signed(step.into());
        for &earlier in choices[..choice].iter().filter(|&&earlier| earlier != NOBODY) {
            let pair = self.pair(earlier, choices[choice]);
            for at in [pair + self.workers, pair + self.worker_of[shard]] {
                self.follows[at] = self.follows[at].strict_add_signed(step);
            }
        }
    }

    fn pair(&self, earlier: usize, later: usize) -> usize {
        (earlier * self.zones.len() + later) * (self.workers + 1)
    }
}

/// With 16 bits after the point.
fn per_weight(shards: u32, weight: u32) -> u32 {
    (shards << 16) / weight
}
