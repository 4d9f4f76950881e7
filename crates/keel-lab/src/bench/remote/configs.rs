//! The files that the operator takes to the machines.

use std::fs;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, bail};
use ipnet::Ipv4Subnets;
use keel::config::Config;
use keel_load::{SERVERS, Scenario};
use toml::{Table, Value, toml};

use crate::Spec;
use crate::addresses::{Side, VXLAN_PORT};
use crate::bench::Options;
use crate::bench::keel::settings_for;
use crate::cluster::{Host, Setting, config_path, etcd, node_name, shard_count, write_configs};

/// Until `--set cluster.mtu` says that the network can do better.
const MTU: usize = 1500;

/// Where a machine receives VXLAN.
pub fn tunnel(machine: Ipv4Addr) -> SocketAddrV4 {
    SocketAddrV4::new(machine, VXLAN_PORT)
}

/// A part's address inside the tunnel. It is link-local, because the lab's own plan has room for few routers.
pub fn router_address(side: Side, part: usize) -> Ipv4Addr {
    Ipv4Addr::new(169, 254, 1 + side as u8, 1 + part as u8)
}

/// Writes a new key, a configuration for each node, and a script that starts each member of etcd.
pub fn write(options: &Options, scenario: &Scenario, directory: &Path) -> Result<()> {
    let (at, directory) = (&options.remote.at, std::path::absolute(directory)?);
    fs::create_dir_all(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let spec = Spec { settings: settings(options, scenario)?, ..Spec::new(at.len())? };
    let hosts: Vec<_> = at.iter().map(|&address| Host { address, tunnel: tunnel(address) }).collect();
    write_configs(&directory, &spec, &hosts, &[])
        .with_context(|| format!("cannot write to {}; give a new directory", directory.display()))?;
    Config::load(&config_path(&directory, 0)).context("keel refuses this configuration; check --set")?;

    println!("Copy {} to the same place on every machine, and start these:", directory.display());
    for (node, address) in at.iter().enumerate() {
        if node < etcd::MEMBERS {
            let script = directory.join(format!("{}-etcd.sh", node_name(node)));
            let words = etcd::command_line(at, node, &directory);
            let words: Vec<_> =
                words.iter().map(|word| format!("'{}'", word.replace('\'', r"'\''"))).collect();
            // Of two flags with one name etcd takes the later, so the script's arguments can change any.
            fs::write(&script, format!("#!/bin/sh\nexec {} \\\n  \"$@\"\n", words.join(" \\\n  ")))?;
            println!("  on {address}: sh {}", script.display());
        }
        println!("  on {address}: keel node --config {}", config_path(&directory, node).display());
    }
    Ok(())
}

/// The first node's configuration. One that was written for another run would have that run's pool and timeouts,
/// and the checker would blame Keel for them.
pub fn read(options: &Options, scenario: &Scenario) -> Result<Config> {
    let directory = options.remote.configs.as_ref();
    let path = config_path(directory.context("--at needs --configs DIR; --write-configs DIR makes it")?, 0);
    let config = Config::load(&path)?;
    let written: Table = fs::read_to_string(&path)?.parse()?;
    let mut wanted = written.clone();
    settings(options, scenario)?.iter().try_for_each(|setting| setting.apply(&mut wanted))?;
    if let Some(section) = wanted.keys().find(|section| wanted.get(*section) != written.get(*section)) {
        bail!(
            "[{section}] in {} was written for another run; give the arguments that --write-configs had, or \
             write it again",
            path.display()
        );
    }
    Ok(config)
}

fn settings(options: &Options, scenario: &Scenario) -> Result<Vec<Setting>> {
    let shards = shard_count(options.nodes.into(), options.workers.into(), scenario.pool.len());
    let mut settings = settings_for(scenario, shards)?;
    settings.push(format!("node.workers={}", options.workers).parse()?);
    settings.push(format!("cluster.mtu={MTU}").parse()?);
    for (side, behind) in [(Side::Inside, &scenario.subscribers), (Side::Outside, &SERVERS)] {
        let routers = Value::from(routers(side, behind, &options.remote.generators));
        settings.push(format!("wire.{}.routers={routers}", side.name()).parse()?);
    }
    settings.extend(options.settings.iter().cloned());
    Ok(settings)
}

/// One for each part, with routes to that part's share of the addresses `behind` them all.
fn routers(side: Side, behind: &Range<u32>, generators: &[Ipv4Addr]) -> Vec<Table> {
    let router = |(part, &machine)| {
        let share = Scenario::share(behind, part, generators.len());
        let routes = Ipv4Subnets::new(share.start.into(), (share.end - 1).into(), 0);
        let mut routes: Vec<_> = routes.map(|prefix| prefix.to_string()).collect();
        // A packet for nobody's address has to reach a checker too.
        routes.extend((part == 0).then(|| "0.0.0.0/0".to_owned()));
        toml! {
            tunnel = (tunnel(machine).to_string())
            address = (router_address(side, part).to_string())
            routes = (routes)
        }
    };
    generators.iter().enumerate().map(router).collect()
}
