//! The options for separate machines.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;
use keel_load::Workload;
use keel_load::workload::{Action, Target};

/// Each part's routers take one address of a /24.
const PARTS_MAX: usize = 254;

/// Where the machines are, and what this one is to do.
#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "On separate machines (see docs/dev/bench.md)")]
pub struct Remote {
    /// Use the nodes that run at these addresses, and start none
    #[arg(long, value_name = "ADDR,...", value_delimiter = ',')]
    #[arg(requires = "parts", conflicts_with = "find_pace")]
    pub at: Vec<Ipv4Addr>,
    /// The generator's machines. Start the same command on each
    #[arg(long, value_name = "ADDR,...", value_delimiter = ',', requires = "at", group = "parts")]
    pub generators: Vec<Ipv4Addr>,
    /// In place of those, run a slice of the generator on each node's own machine, as scripts/bench-machines does
    #[arg(long, requires = "at", group = "parts")]
    pub slices: bool,
    /// The share of each shard's flows that the slices of other machines drive
    #[arg(long, value_name = "PERCENT", default_value_t = 2, requires = "slices")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=50))]
    pub witnesses: u8,
    /// Seconds for which the slices measure the bare network before the run
    #[arg(long, value_name = "S", default_value_t = 5, requires = "slices")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..))]
    pub survey: u8,
    /// Which of those machines this is, counting from 0. Part 0 reports, or the last of the slices
    #[arg(long, value_name = "I", default_value_t = 0, requires = "at")]
    pub part: usize,
    /// Write the key, and the nodes' and etcd's configurations for this run, and exit
    #[arg(long, value_name = "DIR", requires = "at", conflicts_with = "configs")]
    pub write_configs: Option<PathBuf>,
    /// What --write-configs wrote
    #[arg(long, value_name = "DIR", requires = "at")]
    pub configs: Option<PathBuf>,
    /// Part 0, or every slice, runs this for each fault, as in `CMD kill 2` [default: someone else injects them]
    #[arg(long, value_name = "CMD", requires = "at")]
    pub fault_command: Option<PathBuf>,
    /// When the warm-up is to end, by the calendar of the part that reports [default: as soon as it can]
    #[arg(long, value_name = "UNIX_SECONDS", requires = "at")]
    pub start_at: Option<f64>,
}

impl Remote {
    /// The generator's machines.
    pub(crate) fn parts(&self) -> &[Ipv4Addr] {
        if self.slices { &self.at } else { &self.generators }
    }

    /// The part that leads and reports. Of slices it is the last, which leaves etcd's machines free to be destroyed.
    pub(crate) fn lead(&self) -> usize {
        if self.slices { self.at.len() - 1 } else { 0 }
    }

    pub(crate) fn check_destroyable(&self, node: usize) -> Result<()> {
        ensure!(
            !self.slices || node != self.lead(),
            "the workload destroys the machine of n{node}, whose slice makes the report; choose another target"
        );
        Ok(())
    }

    pub(crate) fn check(&self, nodes: usize, workload: &Workload) -> Result<()> {
        let (given, parts) = (self.at.len(), self.parts().len());
        ensure!(given == nodes, "--at has {given} addresses and --nodes is {nodes}; give one for each node");
        ensure!(parts <= PARTS_MAX, "--generators has {parts} addresses; give {PARTS_MAX} at most");
        ensure!(self.part < parts, "--part is {}; with these machines use 0 to {}", self.part, parts - 1);
        let distinct: BTreeSet<_> = self.at.iter().chain(&self.generators).collect();
        ensure!(
            distinct.len() == nodes + self.generators.len(),
            "an address occurs twice in --at and --generators; give each node and each part its own"
        );
        for fault in workload.faults.iter().filter(|fault| fault.action == Action::Destroy) {
            if let Some(Target::Index(index)) = fault.target {
                self.check_destroyable(index % nodes)?;
            }
        }
        Ok(())
    }
}
