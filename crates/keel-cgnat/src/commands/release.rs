//! What follows a change of the policy: the cluster lets go of the addresses and routes that no flow needs any more.

use std::ops::ControlFlow;

use anyhow::Result;
use ipnet::Ipv4Net;
use keel_node::admin::FoundRecord;
use keel_node::commands::{Apply, Change, wait_until_in_force};
use keel_node::function::{Plan, Policy};

use crate::admin::{Client, Filter};
use crate::config::Config;
use crate::output::say;
use crate::plan::{read, within};
use crate::process::block_on;

/// Runs the command, and then lets go of the retired addresses that nobody is left on. That can be known only once they are retired everywhere.
pub fn apply(command: &Apply, config: &Config) -> Result<()> {
    command.run(config)?;
    let releasing = async |running: &dyn Plan| {
        let (vacated, unused, condition) = match running.policy().is_on_trial() {
            true => (Vec::new(), Vec::new(), "the change is confirmed, and "),
            false => {
                let client = Client::find(config).await?;
                (client.vacated(within(running)).await, unused_routes(&client, within(running)).await, "")
            }
        };
        let running = within(running);
        let step = keel_functions::Policy::releasing(running, &vacated).without_routes(&unused);
        for range in running.with_policy(&step)?.draining() {
            say!(
                "{range} is retired, but not known to be unused, so it is still the cluster's. Run this again when {condition}its ports have rested."
            );
        }
        Ok(Policy::of(&step))
    };
    if let Some(version) =
        block_on(command.change().follow_up(config, "release unused addresses", releasing))?
    {
        say!("Version {version} is in force. The addresses that it releases may be used elsewhere.");
    }
    Ok(())
}

/// Lets go of routes alone.
pub(super) fn release_routes(change: &Change, config: &Config) -> Result<()> {
    let releasing = async |running: &dyn Plan| {
        let unused = unused_routes(&Client::find(config).await?, within(running)).await;
        Ok(Policy::of(&within(running).policy().clone().without_routes(&unused)))
    };
    block_on(change.follow_up(config, "release unused routes", releasing)).map(drop)
}

/// Those of former members in which no flow is left untranslated. None can open there once `plan` is in force.
async fn unused_routes(client: &Client, plan: &keel_functions::Plan) -> Vec<Ipv4Net> {
    let (former, mut unused) = (plan.routes_of_former_members(), Vec::new());
    if former.is_empty() || wait_until_in_force(client, plan.policy().version).await.is_err() {
        return unused;
    }
    for route in former {
        let selection = Filter { subscriber: Some(route.into()), ..Filter::default() }.selection();
        let mut is_used = false;
        let look = |found: FoundRecord<'_>| {
            is_used |= read(found.record).is_none_or(|flow| plan.is_left_untranslated(&flow));
            if is_used { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        let has_it = |shard| route.prefix_len() < 32 || shard == plan.shard_of_subscriber(route.addr());
        match client.flows(has_it, &selection, look).await.is_empty() && !is_used {
            true => unused.push(route),
            false => {
                say!("{route} may still have flows that are not translated, so any route of BGP to it stays.")
            }
        }
    }
    unused
}
