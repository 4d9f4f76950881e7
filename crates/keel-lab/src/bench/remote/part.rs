//! What every part does, whether it leads or follows.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use keel::config::Config;
use keel_load::Scenario;
use keel_load::net::{Demand, Generator, Network, Setup};

use super::configs::{router_address, tunnel};
use crate::addresses::Side;
use crate::bench::cores::Cores;
use crate::bench::keel::shard_of;
use crate::bench::options::{Options, Steering};

/// All that the parts must agree on. Each may have its own number of threads.
pub fn describe(options: &Options, scenario: &Scenario, config: &Config) -> Result<Vec<(String, String)>> {
    let run = [
        ("version of keel-lab", env!("CARGO_PKG_VERSION").to_owned()),
        ("workload file", fs::read_to_string(&options.file)?),
        ("--seed, --scale, --pace, --warmup or --seconds", format!("{:?}", scenario.parameters)),
        ("--steering", format!("{:?}", options.steering)),
        ("--at", format!("{:?}", options.remote.at)),
        ("--generators", format!("{:?}", options.remote.generators)),
        ("key in --configs", format!("{:?}", config.key.fingerprints())),
    ];
    Ok(run.map(|(what, value)| (what.to_owned(), value)).into())
}

/// Starts this machine's routers and lanes.
pub fn start(options: &Options, scenario: &Arc<Scenario>, config: &Config) -> Result<(Generator, Cores)> {
    let (at, part, generators) = (&options.remote.at, options.remote.part, &options.remote.generators);
    let demand = Demand::new(scenario, generators.len(), config.node.segmentation_offload);
    let cores = Cores::share_out(options, &demand, 0)?;
    let network = |side: Side| Network {
        vni: side.vni(),
        address: router_address(side, part),
        next_hops: (0..at.len()).map(|node| side.node(node)).collect(),
    };
    let setup = Setup {
        tunnel: tunnel(generators[part]),
        nodes: at.iter().copied().map(tunnel).collect(),
        networks: Side::ALL.map(network),
        bfd: Some((Duration::from_millis(config.wire.bfd_interval_ms), config.wire.bfd_multiplier)),
        direct: (options.steering == Steering::Direct).then(|| shard_of(config)),
        part: (part, generators.len()),
        lanes: cores.lanes,
        cpus: cores.for_lanes.clone(),
        spread: config.node.workers,
    };
    let generator = Generator::new(scenario, &setup)
        .with_context(|| format!("--part {part} must run on the machine that has {}", generators[part]))?;
    Ok((generator, cores))
}
