//! `keel verify`. The nodes do the comparing, through their logs; this asks for a pass and waits for its end.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::ops::{Range, RangeInclusive};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use keel_state::{Epoch, Findings, Pass, ShardId};
use serde::Serialize;

use crate::admin::{Client, Request, Response, ShardSummary, Summary};
use crate::config::Config;
use crate::process::block_on;

const POLL: Duration = Duration::from_millis(200);

/// The arguments of `keel verify`.
#[derive(clap::Args)]
pub struct Verify {
    /// Give up on shards that could not be compared in this many seconds.
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    timeout: u64,
    /// Print one JSON document.
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Verdict {
    shards: usize,
    shards_identical: usize,
    /// Those that no whole pass was made over.
    shards_unverified: Vec<ShardId>,
    differences: Vec<Difference>,
}

#[derive(Serialize)]
struct Difference {
    shard: ShardId,
    owner: String,
    backup: String,
    slots: Vec<RangeInclusive<u32>>,
}

/// How far one shard has come.
#[derive(Default)]
struct Check {
    /// After the node that was asked for it.
    pass: Option<(String, Pass)>,
    is_done: bool,
    differences: Vec<Difference>,
}

impl Verify {
    /// Runs the command.
    pub fn run(&self, config: &Config) -> Result<()> {
        let verdict = block_on(self.compare(config))?;
        // A closed output must not hide a difference from the exit status.
        let written = self.write(&verdict);
        let differences: Vec<_> = verdict.differences.iter().map(Difference::describe).collect();
        ensure!(
            differences.is_empty(),
            "{}. To make a backup's copies anew from their owners, run `keel drain NODE` and then `keel undrain NODE` \
             for the backup; docs/operate/troubleshooting.md says how to tell which copy is wrong",
            differences.join("; ")
        );
        let unverified: Vec<_> = verdict.shards_unverified.iter().map(ShardId::to_string).collect();
        ensure!(
            unverified.is_empty(),
            "shards {} could not be compared in {} s, which takes complete copies on nodes that answer; see `keel \
             status`, or raise --timeout",
            unverified.join(", "),
            self.timeout
        );
        written
    }

    async fn compare(&self, config: &Config) -> Result<Verdict> {
        let began = Instant::now();
        let mut client = Client::find_patiently(config).await?;
        let mut checks = Vec::new();
        loop {
            let summary = client.summary().await;
            checks.resize_with(summary.shards, Check::default);
            begin_passes(&client, &summary, &mut checks).await;
            tokio::time::sleep(POLL).await;
            collect_findings(&client, &summary, &mut checks).await;
            if checks.iter().all(|check| check.is_done) || began.elapsed().as_secs() >= self.timeout {
                break;
            }
            // Nodes may have joined.
            if let Ok(Ok(fresh)) = tokio::time::timeout(POLL, Client::find(config)).await {
                client = fresh;
            }
        }
        let unverified = (0..).zip(&checks).filter(|(_, check)| !check.is_done);
        Ok(Verdict {
            shards: checks.len(),
            shards_identical: checks
                .iter()
                .filter(|check| check.is_done && check.differences.is_empty())
                .count(),
            shards_unverified: unverified.map(|(shard, _)| ShardId(shard)).collect(),
            differences: checks.into_iter().flat_map(|check| check.differences).collect(),
        })
    }

    fn write(&self, verdict: &Verdict) -> Result<()> {
        let mut out = io::stdout().lock();
        if self.json {
            return Ok(writeln!(out, "{}", serde_json::to_string_pretty(verdict)?)?);
        }
        let Verdict { shards, shards_identical, .. } = verdict;
        Ok(writeln!(
            out,
            "{shards_identical} of {shards} shards are the same on their owner and every backup."
        )?)
    }
}

/// For each shard that has no pass.
async fn begin_passes(client: &Client, summary: &Summary, checks: &mut [Check]) {
    let mut wanted = BTreeMap::<_, Vec<_>>::new();
    for (shard, check) in summary.map.iter().zip(&*checks) {
        if let Some(owner) = &shard.owner
            && !check.is_done
            && check.pass.is_none()
        {
            wanted.entry(owner.as_str()).or_default().push(shard.shard);
        }
    }
    let requests = wanted.into_iter().map(|(owner, shards)| (owner, Request::Verify(shards)));
    for (owner, response) in client.ask_each(summary, requests).await {
        let Response::Verify(passes) = response else { continue };
        for pass in passes {
            let shard = pass.shard;
            checks[shard.index()].pass = Some((owner.clone(), pass));
        }
    }
}

async fn collect_findings(client: &Client, summary: &Summary, checks: &mut [Check]) {
    let requests = summary.nodes.iter().map(|node| (node.name.as_str(), Request::Findings));
    let answers = client.ask_each(summary, requests).await;
    let findings_of = |shard: &ShardSummary, backup: &String| -> Option<&Findings> {
        let Response::Findings(all) = answers.get(backup)? else { return None };
        all.iter().find(|it| (it.compared.shard, it.compared.epoch.0) == (shard.shard, shard.epoch))
    };
    for (shard, check) in summary.map.iter().zip(checks).filter(|(_, check)| !check.is_done) {
        let (Some(owner), Some((asked, pass))) = (&shard.owner, &check.pass) else { continue };
        // Each change of the policy makes a new epoch, and the pass goes on through that.
        let (is_later, pass) =
            (pass.epoch.0 < shard.epoch, Pass { epoch: Epoch(shard.epoch), ..pass.clone() });
        let (mut covered, mut is_cut_short) = (0, is_later && asked != owner);
        for backup in &shard.backups {
            let Some(findings) = findings_of(shard, backup) else { continue };
            let Range { start, end } = findings.compared.digests;
            covered += usize::from(findings.compared.covers(&pass));
            is_cut_short |= start > pass.digests.start || is_later && end < pass.digests.start;
            // A difference that was seen stands, even if the map changes before the pass ends.
            if !findings.differing.is_empty() {
                let (owner, backup, slots) = (owner.clone(), backup.clone(), findings.differing.clone());
                check.differences.retain(|known| (&known.owner, &known.backup) != (&owner, &backup));
                check.differences.push(Difference { shard: shard.shard, owner, backup, slots });
            }
        }
        check.is_done = !is_cut_short && covered == shard.backups.len();
        check.pass.take_if(|_| is_cut_short);
    }
}

impl Difference {
    fn describe(&self) -> String {
        let Self { shard, owner, backup, slots } = self;
        let slots: Vec<_> = slots.iter().map(|run| format!("{}-{}", run.start(), run.end())).collect();
        format!(
            "shard {shard} differs between its owner {owner} and its backup {backup} in slots {}",
            slots.join(", ")
        )
    }
}
