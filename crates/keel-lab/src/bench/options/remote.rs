//! The options for separate machines.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;

/// Each part's routers take one address of a /24.
const PARTS_MAX: usize = 254;

/// Where the machines are, and what this one is to do.
#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "On separate machines (see docs/bench.md)")]
pub struct Remote {
    /// Use the nodes that run at these addresses, and start none
    #[arg(long, value_name = "ADDR,...", value_delimiter = ',')]
    #[arg(requires = "generators", conflicts_with = "find_pace")]
    pub at: Vec<Ipv4Addr>,
    /// The generator's machines. Start the same command on each
    #[arg(long, value_name = "ADDR,...", value_delimiter = ',', requires = "at")]
    pub generators: Vec<Ipv4Addr>,
    /// Which of them this is, counting from 0. Part 0 reports
    #[arg(long, value_name = "I", default_value_t = 0, requires = "at")]
    pub part: usize,
    /// Write the key, and the nodes' and etcd's configurations for this run, and exit
    #[arg(long, value_name = "DIR", requires = "at", conflicts_with = "configs")]
    pub write_configs: Option<PathBuf>,
    /// What --write-configs wrote
    #[arg(long, value_name = "DIR", requires = "at")]
    pub configs: Option<PathBuf>,
    /// Part 0 runs this for each fault, as in `CMD kill 2` [default: someone else injects them]
    #[arg(long, value_name = "CMD", requires = "at")]
    pub fault_command: Option<PathBuf>,
    /// When the warm-up is to end, by part 0's calendar [default: as soon as it can]
    #[arg(long, value_name = "UNIX_SECONDS", requires = "at")]
    pub start_at: Option<f64>,
}

impl Remote {
    pub(crate) fn check(&self, nodes: usize) -> Result<()> {
        let (given, parts) = (self.at.len(), self.generators.len());
        ensure!(given == nodes, "--at has {given} addresses and --nodes is {nodes}; give one for each node");
        ensure!(parts <= PARTS_MAX, "--generators has {parts} addresses; give {PARTS_MAX} at most");
        ensure!(self.part < parts, "--part is {}; with these --generators use 0 to {}", self.part, parts - 1);
        let distinct: BTreeSet<_> = self.at.iter().chain(&self.generators).collect();
        ensure!(
            distinct.len() == nodes + parts,
            "an address occurs twice in --at and --generators; give each node and each part its own"
        );
        Ok(())
    }
}
