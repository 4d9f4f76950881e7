//! `keel upgrade`: takes a cluster from one format to the next.

mod conversion;
mod finish;
mod migrate;

use anyhow::Result;

use crate::config::Config;
use crate::process::block_on;

/// The arguments of `keel upgrade`.
#[derive(clap::Subcommand)]
pub enum Upgrade {
    /// Take the new format into use, once every node runs the new release. No flow is lost, and no node can go back afterwards.
    Finish(finish::Finish),
    /// Carry the policy, the map and the nodes in etcd over from a format that this release does not speak, once every node runs it.
    Migrate(migrate::Migrate),
}

impl Upgrade {
    /// Runs the command.
    pub fn run(&self, config: &Config) -> Result<()> {
        match self {
            Self::Finish(command) => block_on(command.run(config)),
            Self::Migrate(command) => block_on(command.run(config)),
        }
    }
}
