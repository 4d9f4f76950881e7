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
mod part;

use anyhow::{Result, ensure};
use keel_load::Workload;

use super::options::{Options, SubjectKind};
use super::report::Report;
use super::scenario::scenario;

/// Does what this machine was asked to. Only part 0 of a run has a report.
pub fn run(options: &Options, workload: Workload) -> Result<Option<Report>> {
    options.remote.check(options.nodes.into())?;
    ensure!(options.subject == SubjectKind::Keel, "--at drives only Keel; leave out --subject");
    let scenario = scenario(options, workload, options.pace)?;
    if let Some(directory) = &options.remote.write_configs {
        return configs::write(options, &scenario, directory).map(|()| None);
    }
    let config = configs::read(options, &scenario)?;
    match options.remote.part {
        0 => lead::lead(options, scenario, config).map(Some),
        _ => follow::follow(options, scenario, config).map(|()| None),
    }
}
