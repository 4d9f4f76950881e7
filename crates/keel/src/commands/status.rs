//! `keel status`.

use std::io::{self, Write};

use anyhow::Result;
use comfy_table::{CellAlignment, Table, presets};

use crate::admin::{Client, ClusterStatus, Summary};
use crate::config::Config;
use crate::process::block_on;

/// The arguments of `keel status`.
#[derive(clap::Args)]
pub struct Status {
    /// Print one JSON document, with the map and every counter as well.
    #[arg(long)]
    json: bool,
    /// List each node's counters too.
    #[arg(long)]
    counters: bool,
}

impl Status {
    /// Runs the command.
    pub fn run(&self, config: &Config) -> Result<()> {
        let status = block_on(async { Ok(Client::find(config).await?.status().await) })?;
        let mut out = io::stdout().lock();
        if self.json {
            return Ok(writeln!(out, "{}", serde_json::to_string_pretty(&status)?)?);
        }
        let ClusterStatus { stalls, summary } = status;
        match stalls.shards_stalled {
            0 => writeln!(out, "0 of {} shards stalled.", summary.shards)?,
            stalled => writeln!(out, "OUTAGE: {stalled} of {} shards stalled.", summary.shards)?,
        }
        for stall in &stalls.stalls {
            writeln!(out, "  {}: {}", stall.shards.len(), stall.why)?;
        }
        let Summary { flows, shards, shards_unprotected, shards_moving, failovers, .. } = summary;
        writeln!(
            out,
            "{flows} flows in {shards} shards: {shards_unprotected} unprotected, {shards_moving} moving. Failovers: {failovers}.\n"
        )?;
        writeln!(out, "{}", nodes(&summary))?;
        if summary.map.iter().any(|shard| !shard.kept.is_empty()) {
            writeln!(out, "\n{}", kept_copies(&summary))?;
        }
        if self.counters {
            writeln!(out, "\n{}", counters(&summary))?;
        }
        // The first warnings are of the stalls, which are already at the top.
        for warning in &summary.warnings[stalls.stalls.len()..] {
            writeln!(out, "\nwarning: {warning}")?;
        }
        Ok(())
    }
}

fn nodes(summary: &Summary) -> String {
    let header =
        ["NODE", "STATE", "SHARDS OWNED", "BACKED UP", "KEPT", "FLOWS OWNED", "BACKED UP", "RETAINED LOG"];
    let rows = summary.nodes.iter().map(|node| {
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

fn table(header: Vec<String>, rows: impl Iterator<Item = Vec<String>>, first_number: usize) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(header).add_rows(rows);
    table
        .column_iter_mut()
        .skip(first_number)
        .for_each(|column| column.set_cell_alignment(CellAlignment::Right));
    table.trim_fmt()
}
