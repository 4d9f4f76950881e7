//! `keel check-config`.

use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow};

use crate::config::machine::{self, Network};
use crate::config::{Config, EtcdHost, Sections, shard_limit};
use crate::last_run;
use crate::output::{complain, fact, say};

/// The arguments of `keel check-config`.
#[derive(clap::Args)]
pub struct CheckConfig {
    /// The configuration [default: the one that --config names].
    file: Option<PathBuf>,
    /// The file is for another machine: check it alone, and not this one's keys, CPUs, folders, addresses or interfaces.
    #[arg(long)]
    other_machine: bool,
}

impl CheckConfig {
    /// Runs the command. To have loaded a configuration is to have checked all that is the same on any machine.
    pub fn run<S: Sections>(&self, path: &Path) -> Result<()> {
        let path = self.file.as_deref().unwrap_or(path);
        let config =
            if self.other_machine { Config::load_without_keys::<S>(path) } else { Config::load::<S>(path) }?;
        // No service runs with a reader's file.
        if config.managed_etcd.is_some() && config.key.reader().is_none() {
            if self.other_machine { EtcdHost::load_without_keys(path) } else { EtcdHost::load(path) }?;
        }
        let unchecked = match self.other_machine {
            true => {
                Some("its keys, CPUs, folders, addresses and interfaces; run this on the node too".to_owned())
            }
            false => check_machine(&config, path.parent().unwrap_or(path))?,
        };
        config.plan.check_new()?;
        config.plan.warnings().iter().for_each(|warning| complain(format!("warning: {warning}")));
        say!("The configuration of node {:?} is valid. Every node must agree on:", config.node.name);
        if !self.other_machine {
            say!("  the key with fingerprint {}", config.key.fingerprints().join(" or "));
            fact("key_fingerprints", config.key.fingerprints());
        }
        config.spec().settings.iter().for_each(|(setting, value)| say!("  {setting} = {value}"));
        fact("fixed_settings", config.spec().settings);
        if let Some(nodes) = shard_limit::nodes_needed(config.cluster.shards.into(), config.cluster.copies) {
            say!("With so many shards, a new cluster starts only once it has {nodes} nodes.");
        }
        let mtu = config.plan.mtu().unwrap_or(config.wire.packet_mtu());
        say!("It forwards packets of up to {mtu} bytes whole.");
        config.notes().iter().for_each(|note| say!("Note: {note}."));
        unchecked.inspect(|unchecked| say!("Not checked: {unchecked}."));
        Ok(())
    }
}

/// Returns what could not be checked.
fn check_machine(config: &Config, folder: &Path) -> Result<Option<String>> {
    // Addresses and interfaces are checked only on a machine that has `node.address`, so this is no remedy for those.
    machine::check_resources(config)
        .and_then(|()| machine::check_state_paths(config, folder))
        .map_err(|error| anyhow!("{error:#}\nIf the file is for another machine, add --other-machine."))?;
    last_run::check_format(config)?;
    let network = machine::check_network(config)?;
    let slow = keel_wire::interface_warnings(&config.wire_settings(), &config.node.cpus);
    machine::mtu_warnings(config)
        .iter()
        .chain(&slow)
        .for_each(|warning| complain(format!("warning: {warning}")));
    Ok(match network {
        Network::Elsewhere => Some(format!(
            "its addresses, ports and interfaces. This machine does not have `node.address` ({}), and the node \
             cannot start here until it does",
            config.node.address
        )),
        Network::InUse => {
            Some(format!("whether its ports are free, since a node listens on {} already", config.address()))
        }
        Network::Ready => None,
    })
}
