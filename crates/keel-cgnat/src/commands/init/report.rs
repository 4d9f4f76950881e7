//! What `keel init` says of the size of the cluster that it has configured.

use std::collections::BTreeSet;
use std::fmt::Write;

use keel_cluster::{Placement, Registration};
use keel_functions::{Flow, Wide};
use keel_state::RecordShape;

use crate::config::memory::{CopyMemory, gigabytes};
use crate::config::{Config, shard_limit};

/// The settings that matter most, by whether they can change later.
pub(super) fn settings(config: &Config) -> String {
    let mut text =
        "These are fixed once the first node has started. Until then, edit them in every file:\n".to_owned();
    let mut fixed = config.spec().settings;
    let pool = fixed.remove("nat.pool").unwrap_or_default();
    fixed.iter().for_each(|(setting, value)| _ = writeln!(text, "  {setting} = {value}"));
    let keel_functions::Settings { subscribers, flows, nat, .. } = config.plan.settings();
    let (mapping, filtering): (&str, &str) = (nat.mapping.into(), nat.filtering.into());
    text + &format!(
        "`keel apply` can change these in a running cluster:\n  cluster.copies = {}\n  flows.max = {}\n  nat.filtering = {filtering}\n  \
         nat.mapping = {mapping}\n  nat.pool = {pool}\n  subscribers.max = {}\nThat is room for {:.1} flows a subscriber.\n",
        config.copies(),
        flows.max,
        subscribers.max,
        flows.max as f64 / subscribers.max as f64
    )
}

/// What the busiest of the `nodes` holds, and needs for that.
pub(super) fn needs(config: &Config, nodes: &[Registration]) -> String {
    let placement = Placement::new(shard_limit::layout(nodes), config.cluster.shards.into());
    let shape =
        if config.has_wide_records() { RecordShape::of::<Flow<Wide>>() } else { RecordShape::of::<Flow>() };
    let memory = CopyMemory::new(&*config.common.plan, shape);
    let zones: BTreeSet<_> = nodes.iter().filter_map(|node| node.zone.as_ref()).collect();
    let those = |is_down: &dyn Fn(&Registration) -> bool| {
        nodes.iter().filter(|node| is_down(node)).map(|node| node.member.node).collect::<Vec<_>>()
    };
    let cases: [(_, Vec<_>); 3] = [
        ("with all up", vec![Vec::new()]),
        (
            "with a node down",
            nodes.iter().filter(|_| nodes.len() > 2).map(|down| vec![down.member.node]).collect(),
        ),
        (
            "with a zone down",
            zones.iter().map(|&zone| those(&|node| node.zone.as_ref() == Some(zone))).collect(),
        ),
    ];
    let mut text = "The busiest node has, and needs for its shards:\n".to_owned();
    for (case, failures) in cases {
        let most = |copies| {
            let held = failures
                .iter()
                .flat_map(|down| placement.held(copies, |node| !down.contains(&node)).into_values());
            held.max()
        };
        let Some((owned, held)) = most(1).zip(most(config.copies())) else { continue };
        let subscribers = (config.plan.max_subscribers() * owned).div_ceil(config.cluster.shards.into());
        let needed = gigabytes(memory.for_node(held, config.node.workers));
        _ = writeln!(text, "  {case}: {subscribers} subscribers, {held} copies of shards, {needed}");
    }
    text
}
