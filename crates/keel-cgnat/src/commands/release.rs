//! The NAT's part in `keel apply`.

use anyhow::Result;
use keel_node::commands::Apply;
use keel_node::function::{Plan, Policy};

use crate::admin::Client;
use crate::config::Config;
use crate::output::say;
use crate::plan::within;
use crate::process::block_on;

/// Runs the command, and then lets go of the retired addresses that nobody is left on. That can be known only once they are retired everywhere.
pub fn apply(command: &Apply, config: &Config) -> Result<()> {
    command.run(config)?;
    let releasing = async |running: &dyn Plan| {
        let (vacated, condition) = match running.policy().is_on_trial() {
            true => (Vec::new(), "the change is confirmed, and "),
            false => (Client::find(config).await?.vacated(within(running)).await, ""),
        };
        let running = within(running);
        let step = keel_functions::Policy::releasing(running, &vacated);
        for range in running.with_policy(&step)?.draining() {
            say!(
                "{range} is retired, but not known to be unused, so it is still the cluster's. Run this again when {condition}its ports have rested."
            );
        }
        Ok(Policy::of(&step))
    };
    if let Some(version) = block_on(command.follow_up(config, "release unused addresses", releasing))? {
        say!("Version {version} is in force. The addresses that it releases may be used elsewhere.");
    }
    Ok(())
}
