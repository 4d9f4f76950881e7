//! What a function tells the operator. Each node gives its own part, and the command puts them together.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Just short of the last eighth, from which the heaviest subscribers are refused. monitoring/alerts.yml has the same.
pub const NEARLY_FULL: f64 = 0.85;

/// A function's account of one node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FunctionStatus {
    /// Its metrics. Only the node itself serves them.
    #[serde(skip)]
    pub gauges: Vec<Gauge>,
    /// Those that have a series for each value of a label.
    #[serde(skip)]
    pub labelled_gauges: Vec<LabelledGauge>,
    /// Its limits that apply to each shard alone.
    pub limits: Vec<Limit>,
    /// Those that apply to the whole cluster.
    pub totals: Vec<Total>,
    /// The part of each pool of addresses that its shards have, by the pool's name.
    pub pools: BTreeMap<String, PoolUse>,
    /// Events that wait in the node's shards until the function has logged them.
    pub log_backlog: usize,
    /// Records of those shards that it has yet to bring into line with the policy. `apply` waits for them.
    pub records_to_convert: usize,
    /// What is wrong, in words that can follow "on n0, ". Nodes that say the same share a warning.
    pub troubles: Vec<String>,
}

/// A metric.
#[derive(Clone, Copy, Debug)]
pub struct Gauge {
    /// Prometheus sees it after `keel_`.
    pub name: &'static str,
    /// A sentence.
    pub help: &'static str,
    /// At this moment.
    pub value: f64,
}

/// A metric with one label.
#[derive(Clone, Debug)]
pub struct LabelledGauge {
    /// Prometheus sees it after `keel_`.
    pub name: &'static str,
    /// A sentence.
    pub help: &'static str,
    /// The label's name.
    pub label: &'static str,
    /// At this moment, each after its value of the label.
    pub values: Vec<(String, f64)>,
}

/// A limit that applies to each shard alone, and the shards of one node that are near it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Limit {
    of_what: String,
    remedy: String,
    shares: Vec<f64>,
}

/// One node's part of a limit of the whole cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Total {
    /// In the shards that it owns.
    pub used: usize,
    /// Follows their sum, as in "subscribers have flows".
    pub what: String,
    /// The setting's name.
    pub setting: String,
    /// Its value.
    pub max: usize,
    /// What happens beyond that, and what to do.
    pub remedy: String,
}

/// How much of a pool of external addresses is taken, in some shards.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PoolUse {
    /// Those that the shards give out.
    pub addresses: usize,
    /// The blocks of ports that those have.
    pub blocks: usize,
    /// Those that belong to a subscriber.
    pub blocks_taken: usize,
    /// The share of its blocks that is taken on the address with the most.
    pub fullest_address: f64,
}

impl PoolUse {
    /// Adds up the `parts` that have the same name.
    pub fn by_name(parts: impl IntoIterator<Item = (String, Self)>) -> BTreeMap<String, Self> {
        let mut pools = BTreeMap::<_, Self>::new();
        for (name, part) in parts {
            let pool = pools.entry(name).or_default();
            pool.addresses += part.addresses;
            pool.blocks += part.blocks;
            pool.blocks_taken += part.blocks_taken;
            pool.fullest_address = pool.fullest_address.max(part.fullest_address);
        }
        pools
    }
}

impl Limit {
    /// `shares` has how much of it each shard uses, from 0 to 1. `of_what` follows the percentage, and `remedy` follows "at 100%".
    pub fn new(shares: impl Iterator<Item = f64>, warn_from: f64, of_what: &str, remedy: &str) -> Self {
        let shares = shares.filter(|&share| share >= warn_from).collect();
        Self { of_what: of_what.to_owned(), remedy: remedy.to_owned(), shares }
    }
}

impl FunctionStatus {
    /// A trouble of a function that [keeps files](super::Plan::keeps_files). `forget` waits until no node has it.
    pub const FILES_UNCHECKED: &str = "the log has not been compared with the other disks since a node started; take no disk away until it has";
    /// Another such.
    pub const FILES_OF_FORGOTTEN: &str = "what a forgotten node had of the log is not yet known to be on two other disks; \
        that takes every node, so take none away";
    /// Another, of files whose copying nobody waits for. `forget` fails while a node has it.
    pub const FILES_OWED: &str = "events wait on disk for the collector; take no disk away until it has them";

    /// A warning for each limit that the cluster of these `nodes` is near.
    pub fn limit_warnings<'a>(nodes: impl IntoIterator<Item = &'a Self>) -> Vec<String> {
        let (mut totals, mut limits) = (BTreeMap::new(), BTreeMap::<_, Vec<f64>>::new());
        for node in nodes {
            for Total { used, what, setting, max, remedy } in &node.totals {
                let (sum, most) = totals.entry((what, setting, remedy)).or_insert((0, 0));
                (*sum, *most) = (*sum + used, *max.max(most));
            }
            for Limit { of_what, remedy, shares } in &node.limits {
                limits.entry((of_what, remedy)).or_default().extend(shares);
            }
        }
        totals.retain(|_, &mut (used, max)| max > 0 && used as f64 >= NEARLY_FULL * max as f64);
        let of_cluster = totals.into_iter().map(|((what, setting, remedy), (used, max))| {
            format!("{used} {what}, and `{setting}` is {max}; soon after that, {remedy}")
        });
        let of_shards = limits.into_iter().filter_map(|((of_what, remedy), shares)| {
            let most = (100.0 * shares.iter().copied().reduce(f64::max)?).floor();
            Some(format!("{} shards use up to {most}% {of_what}, and at 100% {remedy}", shares.len()))
        });
        of_cluster.chain(of_shards).collect()
    }
}
