//! What a change of the policy starts from: etcd's version, unless that is damaged or the nodes know better.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keel_etcd::{ClusterSpec, Contents, Etcd};

use super::base;
use super::store::OVERTAKEN;
use crate::admin::{Client, Recall, addresses_to_ask};
use crate::commands::versions::RESTORE_FIRST;
use crate::config::{Config, policy};
use crate::function::Plan;
use crate::output::say;

const RECALL_PATIENCE: Duration = Duration::from_secs(2);
/// More than can have been stored without any node that answers having heard of them. Each such run of the command fails.
const VERSIONS_SKIPPED: u64 = 10_000;

/// What becomes of a change if etcd has no policy that can be used.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Damage {
    /// For a file, which has a whole policy of its own.
    IsReplaced,
    Fails,
}

pub(super) struct Outset {
    pub client: Client,
    pub etcd: Etcd,
    pub stored: Contents,
    pub spec: ClusterSpec,
    /// Under the number to go on from.
    pub running: Arc<dyn Plan>,
    /// The number that it was stored under.
    pub base: u64,
    /// The same plan with the ports' rest that the nodes go by, if its policy leaves that to their files.
    pub in_force: Arc<dyn Plan>,
    /// That rest, if any node has told it.
    pub nodes_rest: Option<Duration>,
    /// Whether etcd's policy must be replaced even if no setting changes.
    pub must_replace: bool,
    /// The version whose forbidden flows may not all have been ended.
    pub owed: Option<u64>,
}

impl Outset {
    /// The fixed settings of `wanted` must be the cluster's.
    pub async fn find(config: &Config, wanted: &Config, on_damage: Damage) -> Result<Self> {
        let (client, etcd) = (Client::find(config).await?, config.etcd().await?);
        let stored = etcd.read().await.with_context(|| config.etcd_unreachable())?;
        let spec = stored.spec.clone().context(RESTORE_FIRST)?;
        // Another run may have stored a later edit of it.
        ensure!(
            on_damage == Damage::Fails || !wanted.source.has_changed(),
            "the file has just been edited; run this again"
        );
        wanted.check_fixed_settings(&policy::beside(&*wanted.plan, &spec))?;
        let start = async {
            let (running, is_damaged) =
                running_plan(&client, config, wanted, &stored, &spec, on_damage).await?;
            let is_unknown = is_damaged || stored.policy.is_none();
            let base = running.policy().version;
            let owed = policy::owes_rejudge(running.policy(), stored.applied).then_some(base);
            let (running, is_lost) = numbered_above_all(&client, running, &stored, is_unknown).await?;
            anyhow::Ok((running, is_damaged || is_lost, owed, base))
        };
        let start = start.await;
        if start.is_err() {
            // The nodes were asked after etcd was read, so it need not have lost what they have.
            let now_stored = etcd.read().await.with_context(|| config.etcd_unreachable())?;
            ensure!(now_stored.policy == stored.policy, OVERTAKEN);
        }
        let (running, must_replace, owed, base) = start?;
        let (with_rest, nodes_rest) = base::with_nodes_rest(&client, &*running).await?;
        let in_force = with_rest.unwrap_or_else(|| running.clone());
        Ok(Self { client, etcd, stored, spec, running, base, in_force, nodes_rest, must_replace, owed })
    }
}

/// The plan to start from, and whether etcd's policy must be replaced even if that does not change.
async fn running_plan(
    client: &Client,
    config: &Config,
    wanted: &Config,
    stored: &Contents,
    spec: &ClusterSpec,
    on_damage: Damage,
) -> Result<(Arc<dyn Plan>, bool)> {
    ensure!(stored.policy.is_some() || on_damage == Damage::IsReplaced, RESTORE_FIRST);
    let known = client.plan(wanted).await;
    let in_etcd = stored.policy.as_deref().map(|text| match &known {
        Ok(known) => policy::successor(&**known, text),
        Err(_) => policy::first(&*wanted.plan, text, Some(spec)),
    });
    let in_etcd = in_etcd.map(|plan| config.check_stored_pool(plan?, &stored.registrations));
    match in_etcd.transpose() {
        Ok(in_etcd) => {
            let known = known?;
            let running = in_etcd.unwrap_or_else(|| known.clone());
            ensure!(running.policy().version >= known.policy().version, RESTORE_FIRST);
            return Ok((running, false));
        }
        Err(damage) if on_damage == Damage::Fails => return Err(damage),
        Err(damage) => say!("What etcd holds will be replaced, since {damage:#}."),
    }
    let mut recall = Recall::default();
    recall.ask(config, &addresses_to_ask(config, stored), RECALL_PATIENCE).await;
    let Some((version, text)) = recall.newest_policy() else {
        say!(
            "No node answers, so the file cannot be compared with the policy that was in force. Make sure that none is forwarding."
        );
        return Ok((policy::of_spec(&*wanted.plan, spec)?, true));
    };
    say!("The nodes go by version {version}. Any changes from that follow.");
    Ok((policy::plan(&*wanted.plan, text.as_bytes())?, true))
}

/// Shards open no flow by an earlier version than their entries ask for. If etcd and every node have lost that version, the next must
/// still be later. It must also be later than any that a silent node may have, if the last one stored `is_unknown`: that node would take
/// its own for the same, or for a newer one. Returns `running` under the number to go on from, and whether that is not its own.
async fn numbered_above_all(
    client: &Client,
    running: Arc<dyn Plan>,
    stored: &Contents,
    is_unknown: bool,
) -> Result<(Arc<dyn Plan>, bool)> {
    let (summary, mut policy) = (client.summary().await, running.policy().clone());
    ensure!(summary.nodes.iter().all(|node| node.policy <= policy.version), RESTORE_FIRST);
    let required = stored.entries.iter().map(|(_, entry)| entry.policy).fold(summary.newest_policy, u64::max);
    if required > policy.version {
        say!(
            "The shards ask for version {required}, which neither etcd nor any node that answers has. It will be replaced."
        );
        policy.version = required;
    }
    // The policy's key may have been put back, or damaged once more. The note that was stored with it may be nonsense too.
    let noted = stored.applied.map_or(0, |it| it.version);
    let noted = if noted.saturating_sub(policy.version) < policy::LONGEST_JUMP / 2 { noted } else { 0 };
    if (is_unknown || noted > policy.version) && summary.nodes.iter().any(|node| !node.answered()) {
        say!(
            "A node that does not answer may have a later version, so {VERSIONS_SKIPPED} numbers are left out."
        );
        policy.version = policy.version.max(noted).saturating_add(VERSIONS_SKIPPED);
    }
    if policy.version == running.policy().version {
        return Ok((running, false));
    }
    policy::check_version(running.policy(), &policy)?;
    Ok((running.with_policy(&policy)?, true))
}
