//! Finishes a `keel apply --rejudge` that failed or was interrupted after it had stored its policy.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keel_etcd::Etcd;
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use super::introspection::Introspection;
use crate::admin::Client;
use crate::commands::finish_rejudge;
use crate::config::{Config, policy};
use crate::function::Policy;

/// The command has this long to do it, and then each node in turn. Two at once do no harm, but only share the count.
const TURN: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// The policy says that it was made with `--rejudge`, however long ago. Only etcd says that this was finished.
const UNKNOWN: &str =
    "cannot check that the `keel apply --rejudge` which made the policy in force was finished";

pub(super) async fn finish(config: Config, etcd: Etcd, introspection: Introspection) {
    let (mut version, mut waits_since) = (0, None);
    loop {
        sleep(LOOK_EVERY).await;
        let plan = introspection.plan.get();
        if std::mem::replace(&mut version, plan.policy().version) != version {
            waits_since = plan.policy().rejudge.then(Instant::now);
        }
        let Some(waited) = waits_since.map(|it| it.elapsed()).filter(|it| *it >= TURN) else { continue };
        let Some(view) = introspection.view().await else { continue };
        if waited >= TURN * (1 + view.turn()) {
            let client = Client::of(&view, config.credentials());
            let outcome = take_turn(&config, &etcd, &client, plan.policy())
                .await
                .inspect_err(|error| warn!(version, "{error:#}; this node will try again"));
            if outcome.is_ok() {
                introspection.rejudged.send_replace(version);
            }
            waits_since = outcome.is_err().then(Instant::now);
        }
    }
}

async fn take_turn(config: &Config, etcd: &Etcd, client: &Client, policy: &Policy) -> Result<()> {
    let version = policy.version;
    let stored = etcd.read().await.with_context(|| config.etcd_unreachable()).context(UNKNOWN)?;
    ensure!(stored.is_confirmed(), "{UNKNOWN}: etcd was restored or wiped");
    if policy::owes_rejudge(policy, stored.applied) {
        let ended = finish_rejudge(client, etcd, config, version)
            .await
            .context("cannot finish a `keel apply --rejudge` that etcd does not show as finished")?;
        info!(version, ended, "this node has finished a `keel apply --rejudge`");
    }
    Ok(())
}
