//! Every part but part 0: joins it, generates on cue, and hands over the record.

use std::net::TcpStream;
use std::sync::Arc;

use anyhow::{Result, bail};
use keel::config::Config;
use keel_load::Scenario;

use super::link::{self, Cue, Drained, Hello, Link, Ready, Refusal, Swept};
use super::nodes::Nodes;
use super::{clock, part};
use crate::bench::Options;
use crate::bench::subject::Subject;
use crate::system::wait;

pub fn follow(options: &Options, scenario: Scenario, config: Config) -> Result<()> {
    let mut link = join(options, &scenario, &config)?;
    let (mut generator, cores) = part::start(options, &Arc::new(scenario), &config)?;
    let nodes = Nodes::new(options, config)?;
    nodes.wait_until_ready(&generator)?;
    link.send(&Ready { lanes: cores.lanes })?;
    loop {
        match link.receive()? {
            Cue::Time => link.send(&clock::now())?,
            Cue::Begin(time) => {
                generator.begin(clock::instant(time));
                eprintln!("generating; part 0 will have the report");
                while !generator.has_drained() {
                    link.idle()?;
                }
                link.send(&Drained)?;
                while !generator.is_done() {
                    link.idle()?;
                }
                link.send(&Swept)?;
            }
            Cue::Collect => return link.send(&generator.take_record()),
        }
    }
}

fn join(options: &Options, scenario: &Scenario, config: &Config) -> Result<Link> {
    let address = (options.remote.generators[0], link::PORT).into();
    eprintln!("waiting for part 0 at {address}");
    let stream = wait::until_within(link::PATIENCE, "part 0 to be started", || {
        Ok(TcpStream::connect_timeout(&address, link::ATTEMPT)?)
    })?;
    let mut link = Link::new(stream, "part 0".to_owned())?;
    link.send(&Hello { part: options.remote.part, run: part::describe(options, scenario, config)? })?;
    match link.receive::<Refusal>()? {
        Some(reason) => bail!(reason),
        None => Ok(link),
    }
}
