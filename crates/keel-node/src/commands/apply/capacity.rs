//! A change of what the cluster can hold: whether it can be made, and how far it has come.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use keel_cluster::{Duty, Placement};
use keel_etcd::Contents;
use keel_state::TableSize;
use tokio::time::{Instant, sleep};

use crate::admin::{Client, NodeStatus, ShardSummary, Summary};
use crate::config::memory::{CopyMemory, gigabytes};
use crate::config::{Config, shard_limit};
use crate::function::Plan;
use crate::output::say;

const LOOK_EVERY: Duration = Duration::from_millis(100);
const SHOW_EVERY: Duration = Duration::from_secs(1);
/// For any progress at all. The largest table takes minutes on a busy worker, but then there are others.
const PATIENCE: Duration = Duration::from_secs(120);

/// Fails unless the cluster can go from `running` to the plan of `wanted`, by what the `nodes` say of themselves.
pub(super) fn check(
    nodes: &[NodeStatus],
    stored: &Contents,
    running: &dyn Plan,
    wanted: &Config,
) -> Result<()> {
    for setting in wanted.plan.needs() {
        let lacking = nodes.iter().filter(|node| node.lacks.contains(&setting));
        let names: Vec<_> = lacking.map(|node| node.view.me.name.as_str()).collect();
        ensure!(
            names.is_empty(),
            "every node needs `{setting}` for this; set it in the files of {}, and restart them one at a time",
            names.join(", ")
        );
    }
    let (old, new) = (running.table_size(), wanted.plan.table_size());
    if !new.covers(old) || wanted.plan.flows_per_shard() < running.flows_per_shard() {
        check_flows_fit(nodes, running, wanted)?;
    }
    let adds_copies = running.policy().copies() < Some(wanted.copies());
    if adds_copies || !old.covers(new) {
        check_nodes_suffice(nodes, stored, wanted, adds_copies)?;
    }
    Ok(())
}

fn check_flows_fit(nodes: &[NodeStatus], running: &dyn Plan, wanted: &Config) -> Result<()> {
    let mut fills: Vec<_> = nodes.iter().flat_map(|node| &node.fills).copied().collect();
    if !wanted.plan.has_log() {
        fills.iter_mut().for_each(|it| it.used.records = it.used.records.saturating_sub(it.log_records));
    }
    let size = |records: usize| TableSize::of(records as _);
    let (flows, tables): (Vec<_>, Vec<_>) = fills.iter().map(|it| (size(it.flow_records()), it.used)).unzip();
    let of_flows = excess(0, &flows, size(running.flows_per_shard()), size(wanted.plan.flows_per_shard()));
    let names = std::iter::once("records").chain(wanted.plan.derived_units());
    let of_tables = (0..).map(|at| excess(at, &tables, running.table_size(), wanted.plan.table_size()));
    for (name, excess) in std::iter::once(("records", of_flows)).chain(names.zip(of_tables)) {
        if let Some((most, room)) = excess {
            bail!(
                "a shard has {most} {name}, and would have room for {room}; allow more, or wait until fewer are left"
            );
        }
    }
    // With no node at all, this may be what replaces a policy that none can start with.
    ensure!(
        nodes.is_empty() || fills.len() >= wanted.cluster.shards.into(),
        "some shards have no owner that answers, so it is not known whether their flows fit in smaller tables; see `keel status`"
    );
    Ok(())
}

/// The most that a shard has in a `dimension` and its `new` room there, if that is too little. One that does not shrink
/// holds up no change, though it may be overfull since a trial was undone.
fn excess(dimension: usize, fills: &[TableSize], old: TableSize, new: TableSize) -> Option<(u32, u32)> {
    let of = |size: &TableSize| std::iter::once(size.records).chain(size.derived).nth(dimension);
    let (most, room) = (fills.iter().filter_map(of).max()?, of(&new)?);
    (room < most.min(of(&old)?)).then_some((most, room))
}

fn check_nodes_suffice(
    nodes: &[NodeStatus],
    stored: &Contents,
    wanted: &Config,
    adds_copies: bool,
) -> Result<()> {
    let (shards, copies) = (wanted.cluster.shards.into(), wanted.copies());
    let serving: Vec<_> = nodes.iter().filter(|node| node.view.me.duty == Duty::Serve).collect();
    if adds_copies {
        let count = serving.len();
        ensure!(count >= copies, "`cluster.copies` is {copies}, and only {count} nodes serve; start more");
        if let Some(why) = shard_limit::refusal("cluster.shards", shards, copies, count) {
            bail!("with {copies} copies, {why}");
        }
    }
    let placement = Placement::new(shard_limit::layout(&stored.registrations), shards);
    let is_up = |id| serving.iter().any(|node| node.view.me.member.node == id);
    let mut most = 0;
    for NodeStatus { view, memory, .. } in &serving {
        let (held, inherited) = placement.burden(view.me.member.node, copies, is_up);
        let needed =
            CopyMemory::new(&*wanted.plan, memory.record).for_node(held + inherited, view.me.workers);
        ensure!(
            needed <= memory.for_shards,
            "{} would need {} of memory for its shards after a failure, and has {}; add memory or nodes, or ask for less",
            view.me.name,
            gigabytes(needed),
            gigabytes(memory.for_shards)
        );
        most = most.max(needed);
    }
    if most > 0 {
        say!("A node will need up to {} for its shards, and each that answers has enough.", gigabytes(most));
    }
    Ok(())
}

/// Waits for the work that a policy which is in force has begun, and shows how much is left. The nodes do it whether or not anyone waits.
pub(super) async fn wait_until_done(client: &Client, new_copies: Option<usize>) -> Result<()> {
    let (mut least, mut advanced_at, mut shown_at) = (usize::MAX, Instant::now(), None::<Instant>);
    loop {
        let summary = client.summary().await;
        let left = work_left(&summary, new_copies);
        let (total, words) = (
            left.iter().map(|(count, _)| count).sum(),
            left.iter().map(|(count, what)| format!("{count} {what}")),
        );
        let words = words.collect::<Vec<_>>().join(", and ");
        if total == 0 {
            if let overfull @ 1.. = summary.shards_overfull {
                say!("{overfull} shards keep their larger tables until enough flows have ended.");
            }
            return Ok(());
        }
        if total < least {
            (least, advanced_at) = (total, Instant::now());
            if shown_at.is_none_or(|at| at.elapsed() >= SHOW_EVERY) {
                shown_at = Some(advanced_at);
                say!("{words}.");
            }
        }
        ensure!(
            advanced_at.elapsed() < PATIENCE,
            "{words}; the nodes go on with that, so see `keel status`, and then run this again"
        );
        sleep(LOOK_EVERY).await;
    }
}

fn work_left(summary: &Summary, new_copies: Option<usize>) -> Vec<(usize, &'static str)> {
    // A node that has failed meanwhile may have left too few.
    let serving = summary.nodes.iter().filter(|node| node.state == "serving").count();
    let lacking = new_copies.filter(|&copies| copies <= serving).map_or(0, |_| summary.shards_unprotected);
    let is_silent = |shard: &&ShardSummary| shard.owner.as_ref().is_none_or(|owner| !summary.answered(owner));
    let left = [
        (summary.map.iter().filter(is_silent).count(), "shards have no owner that answers"),
        (summary.shards_resizing - summary.shards_overfull, "shards are still being resized"),
        (lacking, "shards are still being copied"),
        (summary.records_to_convert, "records are still to be converted"),
    ];
    left.into_iter().filter(|&(count, _)| count > 0).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_dimension_that_shrinks_must_have_room() {
        let size = |records, subscribers| TableSize { records, derived: [subscribers, 0, 0] };
        let excesses = |new| [0, 1].map(|at| excess(at, &[size(9, 9), size(300, 250)], size(1000, 125), new));
        assert_eq!(excesses(size(300, 125)), [None, None]);
        assert_eq!(excesses(size(299, 200)), [Some((300, 299)), None]);
        assert_eq!(excesses(size(300, 124)), [None, Some((250, 124))]);
    }
}
