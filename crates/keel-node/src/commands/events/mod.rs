//! `keel events`.

mod minor;
#[cfg(test)]
mod tests;

use std::io::{self, Write};

use anyhow::{Result, ensure};
use keel_state::FaultKind;

pub(super) use self::minor::sum_up;
use self::minor::{counted, interval};
use crate::admin::{Client, Credited, Detail, Incident, Outcome, Shards, Steps};
use crate::config::Config;
use crate::process::block_on;

/// How many are shown without `--last` or `--all`.
const SHOWN: usize = 20;

/// The arguments of `keel events`.
#[derive(clap::Args)]
pub struct Events {
    /// Print one JSON document, with each witness's own times as well.
    #[arg(long)]
    json: bool,
    /// Show the newest N failovers; with --json or --all, as many other events too [default: 20, or no limit with --all].
    #[arg(long, value_name = "N")]
    last: Option<usize>,
    /// Also tell each planned stop, and each suspicion that changed nothing, in the order of time.
    #[arg(long)]
    all: bool,
}

impl Events {
    /// Runs the command.
    pub fn run(&self, config: &Config) -> Result<()> {
        let (incidents, credits, silent) = block_on(async {
            let client = Client::find(config).await?;
            let summary = client.summary().await;
            let (incidents, silent) = client.incidents(&summary).await;
            ensure!(
                silent.len() < summary.nodes.len(),
                "no node answers, and only running nodes remember failures; read their logs"
            );
            Ok((incidents, client.credits(&summary).await, silent))
        })?;
        Ok(self.print(&mut io::stdout().lock(), &incidents, &credits, &silent)?)
    }

    fn print(
        &self,
        out: &mut impl Write,
        incidents: &[Incident],
        credits: &[Credited],
        silent: &[String],
    ) -> io::Result<()> {
        let credits = &credits[credits.len().saturating_sub(self.most())..];
        let (newest, detail) = (self.newest(incidents), Detail::full_if(self.all));
        if self.json {
            let left_out = incidents.len() - newest.len();
            let document = serde_json::json!({ "events": newest, "left_out": left_out, "credits": credits, "not_asked": silent });
            return writeln!(out, "{document:#}");
        }
        if incidents.is_empty() {
            writeln!(out, "No node that answered has lost contact with another since it started.")?;
        }
        for incident in newest.iter().filter(|incident| self.all || incident.is_failover) {
            tell(out, incident, detail)?;
        }
        if !self.all && !incidents.is_empty() {
            let failovers = incidents.iter().filter(|incident| incident.is_failover).count();
            match newest.iter().filter(|incident| incident.is_failover).count() {
                shown if shown == failovers => writeln!(out, "{}.", counted(failovers, "failover"))?,
                shown => writeln!(
                    out,
                    "{}, of which the newest {shown} are above.",
                    counted(failovers, "failover")
                )?,
            }
            sum_up(incidents).iter().try_for_each(|line| writeln!(out, "{line}"))?;
            writeln!(out, "`keel events --all` tells every event.")?;
        }
        credits.iter().try_for_each(|it| writeln!(out, "{}", credit(it)))?;
        if !silent.is_empty() {
            let silent = detail.sorted_list(silent.iter().map(String::as_str));
            writeln!(out, "warning: {silent} did not answer, and may have seen more")?;
        }
        Ok(())
    }

    /// How many of each kind are shown.
    fn most(&self) -> usize {
        self.last.unwrap_or(if self.all { usize::MAX } else { SHOWN })
    }

    /// Failovers and the other events are counted apart, so that no number of suspicions can push a failover out.
    fn newest<'a>(&self, incidents: &'a [Incident]) -> Vec<&'a Incident> {
        let most = self.most();
        let (mut failovers, mut others) = (0, 0);
        let is_among_newest = |incident: &&Incident| {
            let seen = if incident.is_failover { &mut failovers } else { &mut others };
            *seen += 1;
            *seen <= most
        };
        let mut newest: Vec<_> = incidents.iter().rev().filter(is_among_newest).collect();
        newest.reverse();
        newest
    }
}

fn tell(out: &mut impl Write, incident: &Incident, detail: Detail) -> io::Result<()> {
    let Incident { node, outcome, last_heard, steps, shards, witnesses, .. } = incident;
    let noticed: Vec<_> = witnesses.iter().map(|witness| witness.node.as_str()).collect();
    writeln!(out, "{last_heard:.3}  {node} {outcome}; noticed by {}", detail.list(&noticed))?;
    writeln!(out, "  {:<17}{:>10}", "last heard", interval(0.0))?;
    let mut before = 0.0;
    for (step, ms) in named(steps) {
        writeln!(out, "  {step:<17}{:>10}  (+{})", interval(ms), interval((ms - before).max(0.0)))?;
        before = ms;
    }
    writeln!(out, "  {}", consequence(*outcome, steps, shards))?;
    kept_copies(shards).try_for_each(|sentence| writeln!(out, "  {sentence}"))?;
    writeln!(out)
}

fn credit(Credited { kind, ended, lost_ms, shards, .. }: &Credited) -> String {
    let fault = match kind {
        FaultKind::Stop => "an outage",
        FaultKind::InsideRoutes => "a lost inside router",
        FaultKind::OutsideRoutes => "a lost outside router",
        FaultKind::Hairpins => "an outage of their hairpins' other shards",
        FaultKind::Partition | FaultKind::Suspected => "a partition",
    };
    let (shards, lost) = (counted(shards.len(), "shard"), interval(*lost_ms as f64));
    format!("{ended:.3}  Flows of {shards} got back the time of {fault}, which lasted {lost}.")
}

/// An incident in one line.
pub(super) fn headline(incident: &Incident) -> String {
    let Incident { node, outcome, last_heard, steps, .. } = incident;
    let steps: Vec<_> = named(steps).map(|(step, ms)| format!("{step} {}", interval(ms))).collect();
    format!("{} {node} {outcome}: {}", last_heard.strftime("%H:%M:%S"), steps.join(", "))
}

/// The steps that were taken, in the order in which they were.
fn named(steps: &Steps) -> impl Iterator<Item = (&'static str, f64)> {
    let all = [
        ("suspected", steps.suspected_ms),
        ("confirmed", steps.confirmed_ms),
        ("map rewritten", steps.map_rewritten_ms),
        ("recovered", steps.recovered_ms),
        ("two copies again", steps.two_copies_ms),
        ("back in contact", steps.back_ms),
        ("readmitted", steps.readmitted_ms),
    ];
    let mut taken: Vec<_> = all.into_iter().filter_map(|(name, ms)| Some((name, ms?))).collect();
    taken.sort_by(|(_, one), (_, other)| one.total_cmp(other));
    taken.into_iter()
}

/// A sentence for each part that kept copies played.
fn kept_copies(&Shards { kept, readmitted, recovered, .. }: &Shards) -> impl Iterator<Item = String> {
    let sentences = [
        (
            recovered,
            format!("{recovered} shards recovered from another node's kept copy, with all their flows."),
        ),
        (kept, format!("Its copies of {kept} shards were kept, in case it had only stalled.")),
        (
            readmitted,
            format!("{readmitted} of them caught up from the retained log, and were readmitted as backups."),
        ),
    ];
    sentences.into_iter().filter(|(shards, _)| *shards > 0).map(|(_, sentence)| sentence)
}

fn consequence(outcome: Outcome, steps: &Steps, shards: &Shards) -> String {
    let Shards { taken_over, given_new_backup, lost, .. } = shards;
    let moved =
        format!("Shards: {taken_over} taken over, {given_new_backup} given a new backup, {lost} lost.");
    match (steps.map_rewritten_ms, steps.two_copies_ms) {
        (Some(_), Some(_)) => moved,
        (Some(_), None) => format!("{moved} Not all were seen to get their second copy; see `keel status`."),
        (None, _) if matches!(outcome, Outcome::Failed | Outcome::Isolated) && steps.back_ms.is_none() => {
            "No shard has changed hands. If it held any, they are stalled; see `keel status`.".to_owned()
        }
        (None, _) => "No shard changed hands.".to_owned(),
    }
}
