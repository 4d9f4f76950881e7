//! Every part but the one that leads: joins it, and does each stage of the run on cue.

use std::net::TcpStream;

use anyhow::{Result, bail};
use keel::config::Config;
use keel_load::Scenario;
use keel_load::net::Path;

use super::clock;
use super::link::{self, Cue, Hello, Link, News, Refusal, Swept};
use super::part::{self, POLL_INTERVAL, Part};
use crate::bench::Options;
use crate::bench::faults::{self, Struck};
use crate::bench::subject::Subject;
use crate::system::wait;

pub fn follow(options: &Options, scenario: Scenario, config: Config) -> Result<()> {
    let run = part::describe(options, &scenario, &config)?;
    let mut part = Part::start(options, scenario, config)?;
    let mut link = join(options, run)?;
    let (mut faults, mut paths, mut listings) = (Vec::new(), Vec::new(), [None, None]);
    loop {
        match link.receive()? {
            Cue::Time => link.send(&clock::now())?,
            Cue::Paths => link.send(&part.generator.take_paths())?,
            Cue::Prepare { holders } => link.send(&part.prepare(holders)?)?,
            Cue::Begin { at, shares } => {
                part.nodes.expect_shares(shares);
                part.generator.begin(clock::instant(at));
                eprintln!("generating; {} will have the report", link.peer);
                (faults, paths) = generate(options, &part, &mut link)?;
                link.send(&News::Drained)?;
            }
            Cue::List { judges } => {
                part.nodes.appoint(judges);
                listings[0] = part.nodes.list(&part.generator)?;
                while !part.generator.is_done() {
                    wait::sleep(POLL_INTERVAL)?;
                }
                link.send(&Swept)?;
            }
            Cue::Collect => {
                listings[1] = part.nodes.list(&part.generator)?;
                link.send(&part.hand_over(&faults, std::mem::take(&mut paths)))?;
            }
            Cue::Judge { flows, conditions } => return link.send(&part.judge(*flows, listings, &conditions)),
        }
    }
}

fn join(options: &Options, run: Vec<(String, String)>) -> Result<Link> {
    let (remote, peer) = (&options.remote, format!("part {}", options.remote.lead()));
    let address = (remote.parts()[remote.lead()], link::PORT).into();
    eprintln!("waiting for {peer} at {address}");
    let stream = wait::until_within(link::PATIENCE, &format!("{peer} to be started"), || {
        Ok(TcpStream::connect_timeout(&address, link::ATTEMPT)?)
    })?;
    let mut link = Link::new(stream, peer)?;
    link.send(&Hello { part: remote.part, run })?;
    match link.receive::<Refusal>()? {
        Some(reason) => bail!(reason),
        None => Ok(link),
    }
}

/// Returns once the load has drained. A slice injects the faults meanwhile, as far as they concern its own machine.
fn generate(options: &Options, part: &Part<'_>, link: &mut Link) -> Result<(Vec<Struck>, Vec<Path>)> {
    let inject = || match options.remote.slices {
        true => faults::inject(&part.scenario, &part.nodes, &part.generator)
            .inspect_err(|_| part.generator.stop()),
        false => Ok(Vec::new()),
    };
    std::thread::scope(|scope| {
        let faults = scope.spawn(inject);
        // With nobody to report to, the load must not go on.
        let paths = part.meter(|usage| link.send(&News::Usage(usage))).inspect_err(|_| part.generator.stop());
        let faults = faults.join().expect("it does not panic");
        paths.and_then(|paths| Ok((faults?, paths)))
    })
}
