//! `keel status`.

use std::io::{self, Write};
use std::path::Path;
use std::process::ExitCode;

use anyhow::{Error, Result};

use super::resume_etcd;
use crate::admin::{Client, ClusterStatus, Detail, EtcdRole, NodeSummary, Summary};
use crate::config::Config;
use crate::output::{self, table};
use crate::process::block_on;

/// A table with more nodes or shards than this is summed up, so that the whole status fits on one screen.
const MOST_ROWS: usize = 16;
/// The exit status while a shard is stalled. 1 is for an error, and 2 for a wrong argument.
const OUTAGE: u8 = 3;

/// The arguments of `keel status`.
#[derive(clap::Args)]
#[command(
    after_help = "Exit status: 0 if every shard forwards, 3 if any is stalled, and 1 if the cluster cannot be asked. \
                  With --json, and for a new cluster that only waits for its routers, it is 0 in place of 3 unless --check is given."
)]
pub struct Status {
    /// Print one JSON document, with the map and every counter as well.
    #[arg(long)]
    json: bool,
    /// Exit with status 3 whenever a shard is stalled, even with --json.
    #[arg(long)]
    check: bool,
    /// List each node's counters too.
    #[arg(long)]
    counters: bool,
    /// Fold nothing: list every node of a large cluster, and warn of each node or pair of nodes by itself.
    #[arg(long)]
    all: bool,
}

impl Status {
    /// Runs the command, with the configuration that is at `path`.
    pub fn run(&self, config: &Config, path: &Path) -> Result<ExitCode> {
        let status = block_on(ask(config, path))?;
        // Whoever reads the document finds the outage in it, and may take a failure to mean that there is none to read.
        let is_outage = !self.json && !status.awaits_first_router();
        let fails = status.stalls.shards_stalled > 0 && (self.check || is_outage);
        let mut out = io::stdout().lock();
        let written = match self.json {
            true => writeln!(out, "{}", serde_json::to_string_pretty(&status)?),
            false => self.print(&mut out, status),
        };
        Ok(output::with_status(written, if fails { OUTAGE } else { 0 })?)
    }

    /// What it prints with `--json`.
    pub fn document(config: &Config, path: &Path) -> Result<serde_json::Value> {
        Ok(serde_json::to_value(block_on(ask(config, path))?)?)
    }

    fn print(&self, out: &mut impl Write, status: ClusterStatus) -> io::Result<()> {
        let headline = if status.awaits_first_router() { "NOT YET IN SERVICE" } else { "OUTAGE" };
        let ClusterStatus { stalls, summary } = status;
        let fits = |rows: usize| self.all || rows <= MOST_ROWS;
        match stalls.shards_stalled {
            0 => writeln!(out, "0 of {} shards stalled.", summary.shards)?,
            stalled => writeln!(out, "{headline}: {stalled} of {} shards stalled.", summary.shards)?,
        }
        let reasons = stalls.reasons(Detail::full_if(self.all));
        for (shards, why) in &reasons {
            writeln!(out, "  {shards}: {why}")?;
        }
        let Summary { flows, shards, shards_unprotected, shards_moving, failovers, .. } = summary;
        writeln!(
            out,
            "{flows} flows in {shards} shards: {shards_unprotected} unprotected, {shards_moving} moving. Failovers: {failovers}.\n"
        )?;
        let (resizing, to_convert) = (summary.shards_resizing, summary.records_to_convert);
        if resizing + to_convert > 0 {
            writeln!(
                out,
                "A change of the policy is under way: {resizing} shards to resize, {to_convert} records to convert.\n"
            )?;
        }
        writeln!(out, "{}", nodes(&summary, fits(summary.nodes.len())))?;
        if let Some(timers) = timers(&summary) {
            writeln!(out, "\n{timers}")?;
        }
        if let Some(upgrade) = &summary.upgrade {
            writeln!(out, "{}", upgrade.text(Detail::full_if(self.all)))?;
        }
        if !summary.etcd_members.is_empty() {
            writeln!(out, "\n{}", etcd_members(&summary))?;
        }
        if summary.pools.len() > 1 {
            writeln!(out, "\n{}", pools(&summary, fits(summary.pools.len())))?;
        }
        match summary.map.iter().filter(|shard| !shard.kept.is_empty()).count() {
            0 => {}
            shards if fits(shards) => writeln!(out, "\n{}", kept_copies(&summary))?,
            shards => {
                let nodes = summary.map.iter().flat_map(|shard| &shard.kept).map(String::as_str);
                writeln!(
                    out,
                    "\n{shards} shards have kept copies, on {}.",
                    Detail::Folded.sorted_list(nodes)
                )?;
            }
        }
        if self.counters {
            let table = if fits(summary.nodes.len()) { counters(&summary) } else { counter_totals(&summary) };
            writeln!(out, "\n{table}")?;
        }
        let warnings = if self.all { &summary.warnings_in_full } else { &summary.warnings };
        // The first warnings are of the stalls, which are already at the top.
        for warning in &warnings[reasons.len()..] {
            writeln!(out, "\nwarning: {warning}")?;
        }
        for note in &summary.notes {
            writeln!(out, "\nnote: {note}")?;
        }
        if !fits(summary.nodes.len()) || *warnings != summary.warnings_in_full {
            writeln!(out, "\n`keel status --all` shows each node and each warning by itself.")?;
        }
        Ok(())
    }
}

/// After a blackout no node answers until etcd does, so its guards are asked meanwhile what they wait for.
async fn ask(config: &Config, path: &Path) -> Result<ClusterStatus> {
    let advice = tokio::spawn(resume_etcd::advice(path.to_owned()));
    let mut status = match Client::find(config).await {
        Ok(client) => client.status().await,
        Err(error) => return Err(advice.await?.map_or(error, Error::msg)),
    };
    if !status.summary.reaches_etcd
        && let Some(advice) = advice.await?
    {
        status.summary.warnings.push(advice.clone());
        status.summary.warnings_in_full.push(advice);
    }
    Ok(status)
}

fn etcd_members(summary: &Summary) -> String {
    let describe = |(name, role): (&String, &EtcdRole)| match role {
        EtcdRole::Voter => name.clone(),
        EtcdRole::Learner => format!("{name} (being added)"),
        EtcdRole::Out => format!("{name} (out)"),
    };
    format!("Members of etcd: {}.", summary.etcd_members.iter().map(describe).collect::<Vec<_>>().join(", "))
}

/// Unless `each` is to have a row, many nodes in one state share one.
fn nodes(summary: &Summary, each: bool) -> String {
    let shown = if each { summary.nodes.clone() } else { sum_by_state(&summary.nodes) };
    let header =
        ["NODE", "STATE", "SHARDS OWNED", "BACKED UP", "KEPT", "FLOWS OWNED", "BACKED UP", "RETAINED LOG"];
    let rows = shown.iter().map(|node| {
        let told = |figure: String| if node.answered() { figure } else { "-".to_owned() };
        vec![
            node.name.clone(),
            node.state.to_owned(),
            told(node.shards_owned.to_string()),
            told(node.shards_backed_up.to_string()),
            node.shards_kept.to_string(),
            told(node.flows_owned.to_string()),
            told(node.flows_backed_up.to_string()),
            told(megabytes(node.retained_log_bytes)),
        ]
    });
    table(header.map(str::to_owned).into(), rows, 2)
}

/// The fullest come first, and are all that is shown unless `each` is to have a row.
fn pools(summary: &Summary, each: bool) -> String {
    let mut pools = Vec::from_iter(&summary.pools);
    pools.sort_by(|(_, one), (_, other)| other.fullest_address.total_cmp(&one.fullest_address));
    let (shown, others) = pools.split_at(if each { pools.len() } else { MOST_ROWS });
    let header = ["POOL", "ADDRESSES", "PORT BLOCKS", "TAKEN", "FULLEST ADDRESS"];
    let rows = shown.iter().map(|&(name, pool)| {
        let counts = [pool.addresses, pool.blocks, pool.blocks_taken].map(|count| count.to_string());
        [&[name.clone()][..], &counts, &[format!("{}%", (100.0 * pool.fullest_address).floor())]].concat()
    });
    let table = table(header.map(str::to_owned).into(), rows, 1);
    match others.len() {
        0 => table,
        more => format!("{table}\n`keel status --all` shows {more} more pools."),
    }
}

/// The nodes that are not serving are what the operator is looking for, so they keep their rows unless they are many.
fn sum_by_state(nodes: &[NodeSummary]) -> Vec<NodeSummary> {
    let mut nodes: Vec<_> = nodes.iter().collect();
    nodes.sort_by_key(|node| (node.state == "serving", node.state));
    let rows = nodes.chunk_by(|one, next| one.state == next.state).flat_map(|nodes| {
        if nodes.len() <= MOST_ROWS / 2 {
            return nodes.iter().map(|&node| node.clone()).collect();
        }
        let sum = |figure: fn(&NodeSummary) -> usize| nodes.iter().map(|node| figure(node)).sum();
        vec![NodeSummary {
            name: match nodes[0].state {
                "serving" => format!("{} nodes", nodes.len()),
                _ => Detail::Folded.sorted_list(nodes.iter().map(|node| node.name.as_str())),
            },
            state: nodes[0].state,
            shards_owned: sum(|node| node.shards_owned),
            shards_backed_up: sum(|node| node.shards_backed_up),
            shards_kept: sum(|node| node.shards_kept),
            flows_owned: sum(|node| node.flows_owned),
            flows_backed_up: sum(|node| node.flows_backed_up),
            retained_log_bytes: sum(|node| node.retained_log_bytes),
            ..NodeSummary::default()
        }]
    });
    rows.collect()
}

/// The slowest of any node. They differ only for a moment, or if the nodes or their routers have different settings.
fn timers(summary: &Summary) -> Option<String> {
    let all = || summary.nodes.iter().filter_map(|node| node.timers);
    let timeout = all().map(|timers| timers.failure_timeout_ms).max()?;
    let bfd = all().filter_map(|timers| timers.bfd_detection_ms).max();
    let bfd = bfd.map(|time| format!(" BFD detection time: {time} ms.")).unwrap_or_default();
    Some(format!("Failure timeout: {timeout} ms.{bfd}"))
}

/// The shards that have any.
fn kept_copies(summary: &Summary) -> String {
    let header = ["SHARD", "OWNER", "BACKUPS", "KEPT COPIES", "RETAINED LOG"];
    let rows = summary.map.iter().filter(|shard| !shard.kept.is_empty()).map(|shard| {
        vec![
            shard.shard.to_string(),
            shard.owner.clone().unwrap_or_default(),
            shard.backups.join(", "),
            shard.kept.join(", "),
            megabytes(shard.retained_log_bytes),
        ]
    });
    table(header.map(str::to_owned).into(), rows, 4)
}

fn megabytes(bytes: usize) -> String {
    format!("{:.1} MB", bytes as f64 / 1e6)
}

/// Leaves out the counters that are zero everywhere.
fn counters(summary: &Summary) -> String {
    let header =
        std::iter::once("COUNTER".to_owned()).chain(summary.nodes.iter().map(|node| node.name.clone()));
    let counted = summary.nodes.iter().flat_map(|node| &node.counters).filter(|(_, count)| **count > 0);
    let names: std::collections::BTreeSet<_> = counted.map(|(name, _)| name).collect();
    let rows = names.into_iter().map(|name| {
        let counts =
            summary.nodes.iter().map(|node| node.counters.get(name).map_or("-".to_owned(), u64::to_string));
        std::iter::once(name.clone()).chain(counts).collect()
    });
    table(header.collect(), rows, 1)
}

/// For more nodes than there is room for columns. A node that has far more than the median stands out.
fn counter_totals(summary: &Summary) -> String {
    let mut by_name = std::collections::BTreeMap::<_, Vec<_>>::new();
    for node in &summary.nodes {
        node.counters
            .iter()
            .for_each(|(name, &count)| by_name.entry(name).or_default().push((count, &node.name)));
    }
    let rows = by_name.into_iter().filter_map(|(name, mut counts)| {
        counts.sort_unstable();
        let &(most, node) = counts.last().filter(|&&(most, _)| most > 0)?;
        let figures = [counts.iter().map(|(count, _)| count).sum(), counts[counts.len() / 2].0, most];
        Some([vec![name.clone()], figures.map(|it| it.to_string()).into(), vec![node.clone()]].concat())
    });
    table(["COUNTER", "TOTAL", "MEDIAN", "MOST", "ON"].map(str::to_owned).into(), rows, 1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admin::{ShardSummary, Stalls};

    /// Of 48 nodes, of which n40 is dead and n7 has dropped packets.
    fn printed(all: bool) -> String {
        let node = |n| NodeSummary {
            name: format!("n{n}"),
            state: if n == 40 { "unreachable" } else { "serving" },
            shards_owned: 6,
            counters: [("drop_shed".to_owned(), if n == 7 { 900 } else { 1 })].into(),
            ..NodeSummary::default()
        };
        let summary = Summary {
            pools: Default::default(),
            newest_policy: 1,
            flows: 0,
            shards: 288,
            shards_unprotected: 0,
            shards_moving: 0,
            shards_resizing: 0,
            shards_overfull: 0,
            records_to_convert: 0,
            copies: 2,
            failovers: 1,
            log_backlog: 0,
            warnings: vec!["folded".to_owned()],
            warnings_in_full: vec!["one of many".to_owned(); 47],
            notes: Default::default(),
            etcd_members: [("n0", EtcdRole::Voter), ("n3", EtcdRole::Learner), ("n40", EtcdRole::Out)]
                .map(|(name, role)| (name.to_owned(), role))
                .into(),
            reaches_etcd: true,
            upgrade: None,
            nodes: (0..48).map(node).collect(),
            map: vec![ShardSummary { kept: vec!["n40".to_owned()], ..ShardSummary::default() }; 24],
        };
        let (command, mut out) = (Status { json: false, check: false, counters: true, all }, Vec::new());
        command.print(&mut out, ClusterStatus { stalls: Stalls::default(), summary }).unwrap();
        let words = |line: &str| line.split_whitespace().collect::<Vec<_>>().join(" ") + "\n";
        String::from_utf8(out).unwrap().lines().map(words).collect()
    }

    #[test]
    fn a_large_cluster_fits_on_one_screen_and_the_odd_nodes_are_named() {
        let text = printed(false);
        assert!(text.lines().count() <= 24, "{text}");
        for line in
            ["n40 unreachable", "47 nodes serving 282", "kept copies, on n40", "drop_shed 947 1 900 n7"]
        {
            assert!(text.contains(line), "{text}");
        }
        assert!(text.contains("Members of etcd: n0, n3 (being added), n40 (out)."), "{text}");
        let text = printed(true);
        assert_eq!([" serving ", "warning: one of many"].map(|words| text.matches(words).count()), [47; 2]);
    }
}
