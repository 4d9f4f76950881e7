//! `keel check-config`.

use std::io::{self, Write};

use anyhow::Result;

use crate::config::Config;

/// Runs the command. To have loaded a configuration is to have checked it.
pub fn check_config(config: &Config) -> Result<()> {
    let mut out = io::stdout().lock();
    writeln!(out, "The configuration of node {:?} is valid. Every node must agree on:", config.node.name)?;
    let charter = config.charter();
    writeln!(out, "  the key with fingerprint {}", config.key.fingerprints().join(" or "))?;
    for (setting, value) in charter.settings {
        writeln!(out, "  {setting} = {value}")?;
    }
    Ok(writeln!(out, "It forwards packets of up to {} bytes whole.", config.plan.mtu())?)
}
