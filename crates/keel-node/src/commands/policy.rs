//! `keel policy`.

use std::io::{self, Write};
use std::sync::Arc;

use anyhow::{Context, Result};
use keel_state::Format;
use serde_json::json;

use super::apply::{Change, rollback, trial};
use super::versions::{self, as_file};
use crate::admin::Client;
use crate::config::{Config, policy};
use crate::function::{self, Plan};
use crate::output::{complain, printable};
use crate::process::block_on;

/// The arguments of `keel policy`.
#[derive(clap::Subcommand)]
pub enum Policy {
    /// Print the policy in force, as a file that `keel apply` takes.
    ///
    /// It is the file that --config names, with the cluster's rules, timeouts, quotas, sizes and pool in place of its own. So it can
    /// also replace that file.
    Show {
        /// An earlier version, in its place.
        #[arg(value_name = "VERSION")]
        earlier: Option<u64>,
        /// Print one JSON document, of the policy alone.
        #[arg(long)]
        json: bool,
    },
    /// List the versions, newest first: who stored each, when, and what it changed.
    History {
        /// Stop after this many. etcd keeps 50 beside the one in force.
        #[arg(long, value_name = "N", default_value_t = 10)]
        limit: usize,
        /// Print one JSON document.
        #[arg(long)]
        json: bool,
    },
    /// Return to the settings of an earlier version. Like `keel apply`, it shows the change, and asks.
    Rollback {
        /// [default: that of a rollback that was cut off, or else the last one before an unconfirmed change, or else the last that has other settings]
        #[arg(value_name = "VERSION")]
        to: Option<u64>,
        /// How to go about it.
        #[command(flatten)]
        change: Change,
    },
    /// Keep a change that was made with --confirm-within.
    Confirm,
}

impl Policy {
    /// What `keel policy show --json` prints.
    pub fn document(config: &Config) -> Result<serde_json::Value> {
        document(&*block_on(in_force(config))?.0)
    }

    /// Runs the command.
    pub fn run(&self, config: &Config) -> Result<()> {
        match *self {
            Self::Show { earlier, json } => block_on(show(config, earlier, json)),
            Self::History { limit, json } => block_on(history(config, limit, json)),
            Self::Confirm => block_on(trial::confirm(config)),
            Self::Rollback { to, ref change } => rollback::run(config, to, change),
        }
    }
}

async fn show(config: &Config, version: Option<u64>, json: bool) -> Result<()> {
    let (mut plan, format) = in_force(config).await?;
    if let Some(version) = version {
        let old = versions::numbered(&config.etcd().await?, config, &*plan, version).await?;
        if let Some(loss) = versions::lost_rest(&*old, &*plan) {
            complain(format_args!("warning: {loss}, so this file's is shown"));
        }
        plan = old;
    }
    let text = match json {
        true => format!("{:#}\n", document(&*plan)?),
        false => as_file(config, &*plan, format)?,
    };
    if let Some(Err(error)) = (!json).then(|| config.check_another(&text)) {
        complain(format_args!(
            "warning: node {:?} could not start with this file: {error:#}",
            config.node.name
        ));
    }
    Ok(io::stdout().write_all(text.as_bytes())?)
}

fn document(plan: &dyn Plan) -> Result<serde_json::Value> {
    let function::Policy { version, origin, cluster, .. } = plan.policy();
    Ok(json!({ "version": version, "origin": origin, "cluster": cluster, "settings": plan.sections()? }))
}

/// By the nodes' word, so it needs no etcd. The format that they use comes with it.
async fn in_force(config: &Config) -> Result<(Arc<dyn Plan>, Format)> {
    let client = Client::find(config).await?;
    let nodes = client.statuses().await;
    let newest = nodes.iter().map(|node| node.policy).max().unwrap_or(0);
    let format =
        nodes.iter().map(|node| node.view.formats.newest).fold(config.plan.formats().oldest, Format::join);
    let is_newest = |text: &str| policy::parse(text.as_bytes()).is_ok_and(|it| it.version >= newest);
    let text = client.find_policy(is_newest).await.context("no node answers; see `keel status`")?;
    Ok((policy::plan(&*config.plan, text.as_bytes())?, format))
}

async fn history(config: &Config, limit: usize, json: bool) -> Result<()> {
    let etcd = config.etcd().await?;
    let (_, newest) = versions::current(&Client::find(config).await?, &etcd, config).await?;
    let mut earlier = versions::earlier(&etcd, config, &*newest).await?.into_iter();
    let (mut next, mut entries) = (Some(newest.policy().clone()), Vec::new());
    while let Some(this) = next.take().filter(|_| entries.len() < limit) {
        if let Some(version) = earlier.next() {
            next = Some(versions::numbered(&etcd, config, &*newest, version).await?.policy().clone());
        }
        let changes = next.as_ref().map(|before| policy::changes(before, &this)).unwrap_or_default();
        let compared_with = next.as_ref().map(|before| before.version);
        entries.push(Entry { version: this.version, origin: this.origin, compared_with, changes });
    }
    let mut out = io::stdout().lock();
    match json {
        true => writeln!(out, "{:#}", json!({ "versions": entries }))?,
        false => entries.iter().try_for_each(|entry| entry.write(&mut out))?,
    }
    Ok(())
}

/// One version in the history.
#[derive(serde::Serialize)]
struct Entry {
    version: u64,
    #[serde(flatten)]
    origin: Option<function::Origin>,
    compared_with: Option<u64>,
    changes: Vec<String>,
}

impl Entry {
    fn write(&self, out: &mut impl Write) -> io::Result<()> {
        let version = self.version;
        let mut lines = match &self.origin {
            None if version == policy::FOUNDING => vec![format!("Version {version}: the first node's file")],
            None => vec![format!("Version {version}: stored by an earlier release")],
            Some(function::Origin { by, at, action, comment, is_step, trial, .. }) => {
                let step = if *is_step { " (first step)" } else { "" };
                let trial = trial.filter(|it| it.seconds > 0);
                let trial =
                    trial.map_or(String::new(), |it| format!(", to be confirmed within {} s", it.seconds));
                let head = format!("Version {version}, {at}, {by}: {action}{step}{trial}");
                [head].into_iter().chain(comment.iter().map(|it| format!("    {it}"))).collect()
            }
        };
        let skipped = self.compared_with.filter(|&before| before + 1 < version);
        lines.extend(skipped.map(|before| format!("    All changes since version {before}:")));
        lines.extend(self.changes.iter().map(|line| format!("    {line}")));
        lines.iter().try_for_each(|line| writeln!(out, "{}", printable(line)))
    }
}
