//! A run against nodes on other machines, with the generator spread over several.
//!
//! The operator starts the same command on each of the generator's machines. Each is one *part*: an inside and an
//! outside router, with a share of the subscribers and the servers behind them. Both ends of a flow are in one
//! part, so latency is measured on one clock, and only ports have to be compared between machines.
//!
//! Part 0 [`lead`]s and the others [`follow`]. Nothing but times and records passes between them.

mod clock;
mod configs;
mod follow;
mod lead;
mod link;
mod nodes;
mod options;
mod part;

use std::net::Ipv4Addr;

use anyhow::Result;
use keel_load::Workload;
use serde::Serialize;

pub use self::options::Remote;
use super::{Options, Report};

/// What the report of such a run adds.
#[derive(Debug, Serialize)]
pub struct Machines {
    pub nodes: Vec<Ipv4Addr>,
    pub generators: Vec<Ipv4Addr>,
    /// As the nodes were told it.
    pub mtu: usize,
    /// The most that two parts' times can have differed by. A port that was shared for less goes unnoticed.
    pub clock_error_ms: f64,
    /// Time 0, by part 0's calendar.
    pub start_unix_s: f64,
    /// `None` if the run had no faults.
    pub faults_injected_by: Option<String>,
}

/// Does what this machine was asked to. Only part 0 of a run has a report.
pub fn run(options: &Options, workload: Workload) -> Result<Option<Report>> {
    options.remote.check(options)?;
    let scenario = super::run::scenario(options, workload, options.pace)?;
    if let Some(directory) = &options.remote.write_configs {
        return configs::write(options, &scenario, directory).map(|()| None);
    }
    let config = configs::read(options, &scenario)?;
    match options.remote.part {
        0 => lead::lead(options, scenario, config).map(Some),
        _ => follow::follow(options, scenario, config).map(|()| None),
    }
}

impl std::fmt::Display for Machines {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { nodes, generators, mtu, clock_error_ms, faults_injected_by, .. } = self;
        write!(f, "{} nodes and {} generators on their own network, ", nodes.len(), generators.len())?;
        write!(f, "MTU {mtu}, clocks within {clock_error_ms:.2} ms")?;
        faults_injected_by.iter().try_for_each(|who| write!(f, "; faults injected by {who}"))
    }
}
