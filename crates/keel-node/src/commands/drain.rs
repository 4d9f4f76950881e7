//! `keel drain` and `keel undrain`: take a node out of service without losing a flow, and put it back.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use keel_cluster::{Duty, Registration};
use tokio::time::{Instant, sleep};

use crate::admin::{Client, NodeSummary, Summary};
use crate::config::{Config, shard_limit};
use crate::output::say;
use crate::process::block_on;

const LOOK_EVERY: Duration = Duration::from_millis(200);

/// The arguments of `keel drain` and `keel undrain`.
#[derive(clap::Args)]
pub struct Drain {
    /// The node's name.
    node: String,
    /// Give up waiting for the shards after this long; they go on moving. With 0, do not wait.
    #[arg(long, default_value_t = 600, value_name = "SECONDS")]
    wait: u64,
}

impl Drain {
    /// Runs `keel drain`.
    pub fn drain(&self, config: &Config) -> Result<()> {
        let name = &self.node;
        block_on(async {
            let client = Client::find(config).await?;
            let summary = client.summary().await;
            summary.node(name)?;
            let (etcd, choose) = (config.etcd().await?, |nodes: &[Registration]| self.check(&summary, nodes));
            // One that is refused is not audited.
            choose(&etcd.read().await.with_context(|| config.etcd_unreachable())?.registrations)?;
            client.record_command().await;
            etcd.drain(choose).await.with_context(|| config.etcd_unreachable())??;
            if self.wait_until(&client, |summary, _| !holds_any(summary, name)).await? {
                say!(
                    "{name} holds no shard, and may be stopped. It stays drained until `keel undrain {name}`."
                );
            }
            Ok(())
        })
    }

    /// Runs `keel undrain`.
    pub fn undrain(&self, config: &Config) -> Result<()> {
        let name = &self.node;
        block_on(async {
            let client = Client::find(config).await?;
            let is_running = client.summary().await.node(name)?.answered();
            client.record_command().await;
            let is_set = config.etcd().await?.change_duty(|node| node.name == *name, |_| Duty::Serve).await;
            ensure!(is_set.with_context(|| config.etcd_unreachable())?, self.unknown());
            let is_back =
                |summary: &Summary, node: &NodeSummary| node.state == "serving" && summary.shards_moving == 0;
            if !is_running {
                say!("{name} is not running, and will take shards when it starts.");
            } else if self.wait_until(&client, is_back).await? {
                say!("{name} is serving.");
            }
            Ok(())
        })
    }

    /// The node's registration among etcd's `nodes`, unless the others could not do without it.
    fn check(&self, summary: &Summary, nodes: &[Registration]) -> Result<Registration> {
        let own =
            nodes.iter().find(|node| node.name == self.node && !node.gone).with_context(|| self.unknown())?;
        if own.duty == Duty::Drain {
            return Ok(own.clone());
        }
        // A node may not yet have heard of a drain that etcd has.
        let is_serving = |node: &Registration| {
            node.duty == Duty::Serve && summary.node(&node.name).is_ok_and(|it| it.state == "serving")
        };
        let others =
            nodes.iter().filter(|node| node.name != self.node && !node.gone && is_serving(node)).count();
        let (shards, copies) = (summary.shards, summary.copies);
        ensure!(
            others >= copies,
            "only {others} other nodes are serving, and {copies} copies need {copies}; start or undrain another first"
        );
        match shard_limit::drain_refusal(&self.node, shards, copies, nodes, is_serving) {
            Some(reason) => bail!(reason),
            None => Ok(own.clone()),
        }
    }

    fn unknown(&self) -> String {
        format!("etcd has no node {:?}; if it was restored or wiped, run `keel restore-map`", self.node)
    }

    /// Returns false if it was asked not to wait.
    async fn wait_until(
        &self,
        client: &Client,
        is_done: impl Fn(&Summary, &NodeSummary) -> bool,
    ) -> Result<bool> {
        if self.wait == 0 {
            say!("The shards of {} will move; `keel status` shows how far they are.", self.node);
            return Ok(false);
        }
        let began = Instant::now();
        loop {
            sleep(LOOK_EVERY).await;
            let summary = client.summary().await;
            if is_done(&summary, summary.node(&self.node)?) {
                return Ok(true);
            }
            if began.elapsed().as_secs() >= self.wait {
                bail!(
                    "{} shards are still moving after {} s; `keel status` may say why",
                    summary.shards_moving,
                    self.wait
                );
            }
        }
    }
}

/// A kept copy counts, since the shard may yet need it. A shard that nobody knows the holders of may be held by anyone.
fn holds_any(summary: &Summary, name: &String) -> bool {
    summary.map.iter().any(|shard| {
        shard.owner.as_ref().is_none_or(|owner| owner == name)
            || shard.backups.contains(name)
            || shard.kept.contains(name)
    })
}
