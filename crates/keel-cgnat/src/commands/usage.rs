//! `keel subscribers`, `keel pools` and `keel rules`: who and what uses the cluster.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io::{self, Write};

use anyhow::{Result, ensure};
use keel_functions::SubscriberName;
use serde_json::{Value, json};

use crate::admin::{Client, Measure, Request, Response, Weight, WorstAddresses};
use crate::config::Config;
use crate::output::{printable, table};
use crate::process::block_on;

/// The arguments of `keel rules`, which the others here have too.
#[derive(clap::Args)]
pub struct Usage {
    /// Print one JSON document.
    #[arg(long)]
    json: bool,
}

/// The arguments of `keel pools`.
#[derive(clap::Args)]
pub struct Pools {
    /// List the addresses for which the most packets from outside are dropped, as in a flood, and those that are blackholed.
    #[arg(long)]
    top: bool,
    /// How many to list, besides the blackholed ones.
    #[arg(long, value_name = "N", default_value_t = 20, requires = "top", value_parser = clap::value_parser!(u16).range(1..=10_000))]
    limit: u16,
    #[command(flatten)]
    usage: Usage,
}

/// The arguments of `keel subscribers`.
#[derive(clap::Args)]
pub struct Subscribers {
    /// What to rank them by. Bytes are those that their present flows have carried.
    #[arg(long, value_enum, default_value = "flows")]
    by: Measure,
    /// How many to list.
    #[arg(long, value_name = "N", default_value_t = 20, value_parser = clap::value_parser!(u16).range(1..=10_000))]
    limit: u16,
    #[command(flatten)]
    usage: Usage,
}

impl Subscribers {
    pub(super) fn document(&self, config: &Config) -> Result<Value> {
        self.weigh(config).map(|(.., document)| document)
    }

    /// The heaviest, how many shards are missing, and both as JSON.
    fn weigh(&self, config: &Config) -> Result<(Vec<Weight>, usize, Value)> {
        let (weights, missing) =
            block_on(async { Ok(Client::find(config).await?.heaviest(self.by, self.limit).await) })?;
        let weights = self.by.heaviest(weights, self.limit);
        let document = json!({ "subscribers": weights, "shards_missing": missing });
        Ok((weights, missing, document))
    }

    /// Runs the command.
    pub fn run(&self, config: &Config) -> Result<()> {
        let (weights, missing, document) = self.weigh(config)?;
        let rows = weights.iter().map(|Weight { subscriber, flows, blocks, bytes }| {
            [subscriber.to_string(), flows.to_string(), blocks.to_string(), bytes.to_string()]
        });
        let printed =
            self.usage.print(&document, ["SUBSCRIBER", "FLOWS", "BLOCKS", "BYTES"], rows, 1, Vec::new());
        ensure!(
            missing == 0,
            "{missing} shards could not be counted, so subscribers may be missing; try again, or see `keel status`"
        );
        printed
    }
}

impl Pools {
    /// Runs the command.
    pub fn run(&self, config: &Config) -> Result<()> {
        if self.top { self.list_worst(config) } else { self.usage.pools(config) }
    }

    fn list_worst(&self, config: &Config) -> Result<()> {
        let (client, reports) = block_on(async {
            let client = Client::find(config).await?;
            let requests = client.members().iter().map(|node| (&*node.name, WorstAddresses(self.limit)));
            let reports = client.ask_functions(&client.summary().await, requests).await;
            Ok((client, reports))
        })?;
        ensure!(!reports.is_empty(), "no node answers, or none has this release; see `keel status`");
        let (mut rates, mut holds) = (BTreeMap::<_, u64>::new(), BTreeMap::<SubscriberName, u64>::new());
        for report in reports.values() {
            report.rates.iter().for_each(|&(address, pps)| *rates.entry(address).or_default() += pps);
            for hold in &report.holds {
                let left_s = holds.entry(hold.address.into()).or_default();
                *left_s = (hold.left.as_secs_f64().ceil() as u64).max(*left_s);
                rates.entry(hold.address.into()).or_default();
            }
        }
        let mut worst = Vec::from_iter(rates);
        worst.sort_by_key(|&(_, pps)| Reverse(pps));
        let rest = worst.split_off(worst.len().min(self.limit.into()));
        worst.extend(rest.into_iter().filter(|(address, _)| holds.contains_key(address)));
        let rows = worst.iter().map(|(address, pps)| {
            let hold = holds.get(address).map(|&left_s| match left_s {
                0 => "withdrawn".to_owned(),
                _ => format!("{left_s} s more"),
            });
            [address.to_string(), pps.to_string(), hold.unwrap_or_default()]
        });
        let objects = worst.iter().map(|(address, pps)| {
            json!({ "address": address, "dropped_per_s": pps, "blackhole_left_s": holds.get(address) })
        });
        let missing = Vec::from_iter(
            client.members().iter().map(|it| &*it.name).filter(|&it| !reports.contains_key(it)),
        );
        let notes =
            Vec::from_iter((!missing.is_empty()).then(|| format!("Not counted: {}.", missing.join(", "))));
        let document = json!({ "addresses": Value::from_iter(objects), "nodes_missing": missing });
        self.usage.print(&document, ["ADDRESS", "DROPPED/S", "BLACKHOLE"], rows, 1, notes)
    }
}

impl Usage {
    fn pools(&self, config: &Config) -> Result<()> {
        let (plan, summary) = block_on(async {
            let client = Client::find(config).await?;
            Ok((client.plan(config).await?, client.summary().await))
        })?;
        let percent = |share: f64| format!("{:.1}%", 100.0 * share);
        let rows = summary.pools.iter().map(|(name, it)| {
            let [addresses, blocks, taken] =
                [it.addresses, it.blocks, it.blocks_taken].map(|count| count.to_string());
            let share = it.blocks_taken as f64 / it.blocks.max(1) as f64;
            [printable(name), addresses, blocks, taken, percent(share), percent(it.fullest_address)]
        });
        let draining = plan.draining();
        let missing = summary
            .map
            .iter()
            .filter(|it| it.owner.as_ref().is_none_or(|owner| !summary.answered(owner)))
            .count();
        let mut notes = Vec::from_iter(
            draining
                .iter()
                .map(|range| format!("{range} is retired; `keel apply` releases it once it is unused.")),
        );
        notes.extend(
            (missing > 0).then(|| format!("Not counted: {missing} shards whose owners did not answer.")),
        );
        let document = json!({ "pools": summary.pools, "retired": draining, "shards_missing": missing });
        self.print(
            &document,
            ["POOL", "ADDRESSES", "BLOCKS", "TAKEN", "USE", "FULLEST ADDRESS"],
            rows,
            1,
            notes,
        )
    }

    /// Runs `keel rules`.
    pub fn rules(&self, config: &Config) -> Result<()> {
        let (client, plan, mut answers) = block_on(async {
            let client = Client::find(config).await?;
            let (plan, summary) = (client.plan(config).await?, client.summary().await);
            let requests = client.members().iter().map(|node| (&*node.name, Request::RuleHits));
            let answers = client.ask_functions(&summary, requests).await;
            Ok((client, plan, answers))
        })?;
        let (version, mut missing) = (plan.policy().version, Vec::new());
        let mut rules = Vec::from_iter(plan.policy().rules().map(|rule| (rule, 0)));
        for node in client.members() {
            match answers.remove(&node.name) {
                Some(Response::RuleHits(its_version, hits)) if its_version == version => {
                    rules.iter_mut().zip(hits).for_each(|((_, sum), more)| *sum += more);
                }
                _ => missing.push(&*node.name),
            }
        }
        let objects = rules.iter().map(
            |((class, at, rule), hits)| json!({ "class": class, "index": at, "rule": rule, "hits": hits }),
        );
        let rows = rules.iter().map(|((class, at, rule), hits)| {
            let list = class.map_or("firewall".to_owned(), |name| format!("classes[{name:?}]"));
            [
                format!("{list}.rules[{at}]"),
                toml::Value::try_from(rule).expect("it was TOML").to_string(),
                hits.to_string(),
            ]
        });
        let mut notes =
            vec![format!("Hits count from when each node took up version {version} of the policy.")];
        notes.extend((!missing.is_empty()).then(|| format!("Not counted: {}.", missing.join(", "))));
        let document =
            json!({ "version": version, "rules": Value::from_iter(objects), "nodes_missing": missing });
        self.print(&document, ["RULE", "", "HITS"], rows, 2, notes)
    }

    fn print<const N: usize>(
        &self,
        document: &Value,
        header: [&str; N],
        rows: impl Iterator<Item = [String; N]>,
        first_number: usize,
        mut notes: Vec<String>,
    ) -> Result<()> {
        if self.json {
            return Ok(writeln!(io::stdout(), "{document:#}")?);
        }
        notes.insert(0, table(header.map(str::to_owned).into(), rows.map(Vec::from), first_number));
        Ok(writeln!(io::stdout(), "{}", notes.join("\n"))?)
    }
}
