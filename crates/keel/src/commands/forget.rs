//! `keel forget`: the operator's word that a node will not be back (rule 11).

use anyhow::{Context, Result, ensure};
use keel_cluster::Registration;

use crate::admin::Client;
use crate::config::Config;
use crate::process::block_on;

/// The arguments of `keel forget`.
#[derive(clap::Args)]
pub struct Forget {
    /// The node's name. Make sure that it is switched off: any flows of which it has the last copy are given up.
    node: String,
}

impl Forget {
    /// Runs the command.
    pub fn run(&self, config: &Config) -> Result<()> {
        let name = &self.node;
        block_on(async {
            // Read first, so that the write below fails if the node starts after it was found silent.
            let etcd = config.etcd().await?;
            let registrations = etcd.read().await.with_context(|| config.etcd_unreachable())?.registrations;
            let summary = Client::find(config).await?.summary().await;
            ensure!(!summary.node(name)?.answered(), "{name} is running; stop it first");

            let old = registrations.iter().find(|node| node.name == *name);
            let gone = Registration {
                gone: true,
                ..old.with_context(|| format!("etcd has no node {name:?}"))?.clone()
            };
            let done = etcd.register(old, &gone).await.with_context(|| config.etcd_unreachable())?;
            ensure!(done, "{name} has just started again, and was not forgotten");
            println!("{name} is forgotten. If it is started again, it joins with no state.");
            Ok(())
        })
    }
}
