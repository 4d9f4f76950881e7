//! How a starting node becomes a member.

mod keys;
mod migration;

use std::time::Duration;

use anyhow::{Context, Result, bail};
use keel_cluster::{Duty, Registration};
use keel_etcd::{ClusterSpec, Contents, Etcd};
use keel_state::{Member, NodeId};
use tokio::time::{Instant, sleep};
use tracing::{error, warn};

pub(super) use self::migration::wait_for_migration;
use crate::admin::{Recall, addresses_to_ask};
use crate::config::routes::check_routes;
use crate::config::{Config, policy};
use crate::function::{Plan, Trial};
use crate::last_run;
use crate::process::calendar_ms;

/// etcd may be starting at the same moment, on the same server, which is no news.
const COMPLAIN_AFTER: Duration = Duration::from_secs(10);
/// One running node is enough to show that etcd is behind, and each answers with a whole map.
const WITNESSES: usize = 8;
/// Every start waits this long if a node is down.
const WITNESS_PATIENCE: Duration = Duration::from_millis(250);

/// Puts the cluster's policy in place of the file's, which may let through what the other nodes forbid. So if etcd's
/// cannot be used the node takes that of the running nodes, and if none runs it waits.
pub(super) async fn take_policy(config: &mut Config, etcd: &Etcd) -> Result<()> {
    let mut has_complained = false;
    let (plan, spec) = loop {
        let stored = persist(config, etcd, async || etcd.read().await).await?;
        if !stored.is_confirmed() {
            check_etcd_is_current(config, etcd).await?;
            continue;
        }
        let Some(text) = &stored.policy else {
            let format = policy::format_in_use(&*config.plan, &stored);
            let first = config.plan.policy_to_found(stored.spec.as_ref().map(|spec| &spec.settings), format);
            if first != *config.plan.policy() {
                config.plan = config.plan.with_policy(&first)?;
            }
            policy::check_format(&*config.plan, &stored)?;
            if stored.registrations.is_empty() {
                config.plan.check_founding().context("this file cannot found a cluster")?;
            }
            found_cluster(config, etcd).await?;
            continue;
        };
        stored
            .spec
            .iter()
            .try_for_each(|spec| config.check_fixed_settings(&policy::beside(&*config.plan, spec)))?;
        let usable = policy::first(&*config.plan, text, stored.spec.as_ref())
            .and_then(|plan| config.check_stored_pool(plan, &stored.registrations));
        let recall =
            ask_witnesses(config, &stored, if usable.is_ok() { WITNESSES } else { usize::MAX }).await;
        match (usable, recall.newest_policy()) {
            (_, Some((version, kept))) if recall.refuses_policy(&stored) => {
                warn!(
                    "the policy in etcd cannot be used, so this node goes by version {version} as the others do"
                );
                break (policy::plan(&*config.plan, kept.as_bytes())?, stored.spec);
            }
            (Ok(plan), _) => break (plan, stored.spec),
            // Others run with it. If the fault is in this node's file, that shows here or when it registers.
            (Err(_), Some((_, theirs))) if theirs.as_bytes() == text => {
                break (policy::plan(&*config.plan, text)?, stored.spec);
            }
            (Err(error), _) if !std::mem::replace(&mut has_complained, true) => {
                error!(
                    "{error:#}, and no running node has another; this node waits until `keel apply` replaces it"
                );
            }
            _ => sleep(WITNESS_PATIENCE).await,
        }
    };
    let version = plan.policy().version;
    if policy::differs(&*config.plan, &*plan) {
        // Until the first `keel apply`, another pool is more likely another cluster's file than an old one.
        spec.iter()
            .filter(|_| version == policy::FOUNDING)
            .try_for_each(|it| config.check_fixed_settings(it))?;
        warn!(
            version,
            "this file's {} are ignored, since the cluster has others; \
             `keel apply --dry-run` shows the difference",
            plan.policy_words()
        );
    }
    config.plan = plan;
    check_serves(config, &*config.plan).context("this node cannot serve the cluster's policy")?;
    check_way_back(config, etcd).await
}

fn check_serves(config: &Config, plan: &dyn Plan) -> Result<()> {
    check_routes(&config.wire.inside_routes(), plan).and_then(|()| plan.check_needs())
}

/// A node that could not follow when a trial is undone would open no flow from then on.
async fn check_way_back(config: &Config, etcd: &Etcd) -> Result<()> {
    let Some(Trial { back_to, .. }) = config.plan.policy().trial() else { return Ok(()) };
    let text = persist(config, etcd, async || etcd.archived_policy(back_to).await).await?;
    let old = text.and_then(|text| policy::plan(&*config.plan, &text).ok());
    old.iter().try_for_each(|old| check_serves(config, &**old)).with_context(|| {
        format!(
            "until you run `keel policy confirm`, the cluster may return to version {back_to} of its policy, which this node \
             cannot serve"
        )
    })
}

/// Stores this file's fixed settings and policy as the cluster's, unless another node is quicker.
async fn found_cluster(config: &Config, etcd: &Etcd) -> Result<()> {
    check_etcd_is_current(config, etcd).await?;
    config.check_pool(&[])?;
    let founding = policy::founding(&*config.plan);
    let (spec, policy) = (config.spec(), policy::text(&founding));
    config.check_fixed_settings(&persist(config, etcd, async || etcd.establish(&spec).await).await?)?;
    persist(config, etcd, async || etcd.set_policy(None, &policy).await).await.map(drop)
}

/// Checks this node against the cluster's cluster spec, and registers it. Also returns what etcd then had.
pub(super) async fn register(config: &Config, etcd: &Etcd) -> Result<(Registration, Contents)> {
    check_etcd_is_current(config, etcd).await?;
    config.check_pool(&[])?;
    let ours = config.spec();
    loop {
        let spec = persist(config, etcd, async || etcd.establish(&ours).await).await?;
        config.check_fixed_settings(&spec)?;
        let mut stored = persist(config, etcd, async || etcd.read().await).await?;
        let others = &stored.registrations;
        let key_fingerprint = keys::common_key(config, &spec.key_fingerprint, others)?;
        config.check_wire_addresses(others)?;
        let amended = ClusterSpec { key_fingerprint, ..spec.clone() };
        if amended != spec && !persist(config, etcd, async || etcd.amend(&spec, &amended).await).await? {
            continue;
        }
        let old = others.iter().find(|other| other.name == config.node.name);
        let unused = || (0..).map(NodeId).find(|&id| others.iter().all(|other| other.member.node != id));
        let node =
            old.map(|old| old.member.node).or_else(unused).context("the cluster has too many nodes")?;
        let member = Member { node, incarnation: next_incarnation(old, last_run::run(&config.node)) };
        let stays_drained = old.is_some_and(|old| old.duty == Duty::Drain && !old.gone);
        let me = Registration {
            release: crate::release::release(),
            formats: config.plan.formats(),
            keys: config.key.fingerprints(),
            infrastructure: config.infrastructure().into_iter().collect(),
            inside_routes: config
                .wire
                .inside_routes()
                .iter()
                .map(|it| (it.network(), it.prefix_len()))
                .collect(),
            link_address: config.wire.peers.as_ref().map(|peers| peers.address.addr()),
            downtime_ms: old.map_or(0, |old| {
                last_run::downtime(&config.node, old.member, stored.etcd_id).as_millis() as u64
            }),
            zone: config.node.zone.clone(),
            weight: config.node.weight,
            has_lanes: config.plan.has_lanes(),
            worker_capacity: config
                .node
                .worker_capacity
                .unwrap_or(config.wire.usual_worker_capacity())
                .try_into()
                .ok(),
            duty: if stays_drained { Duty::Drain } else { Duty::Serve },
            ..Registration::new(member, &config.node.name, config.address(), config.node.workers)
        };
        if persist(config, etcd, async || etcd.register(old, &me).await).await? {
            let nodes = 1 + others.iter().filter(|other| other.member.node != node && !other.gone).count();
            if nodes < 3 {
                warn!(
                    "the cluster has {nodes} of the 3 nodes that it needs to go on forwarding after a failure, and \
                     with 1 it forwards nothing; start more"
                );
            }
            stored.registrations.retain(|other| other.member.node != node);
            stored.registrations.push(me.clone());
            return Ok((me, stored));
        }
    }
}

/// A starting node has no map to compare etcd's with, so it asks those that run. Believing an etcd that went
/// back, it could take another's id, or help to found a second cluster on the same pool. That none answers proves
/// nothing, so it also waits until an operator has confirmed this etcd (rule 16).
async fn check_etcd_is_current(config: &Config, etcd: &Etcd) -> Result<()> {
    let read = async || persist(config, etcd, async || etcd.read().await).await;
    let (name, mut is_waiting) = (&config.node.name, false);
    loop {
        let recall = ask_witnesses(config, &read().await?, WITNESSES).await;
        let stored = read().await?;
        let mut repairs = recall.repairs(&stored)?;
        repairs.policy.take_if(|_| recall.refuses_policy(&stored));
        match stored.unreadable.iter().find(|it| it.keeps_nodes_out || !repairs.is_empty()) {
            None if repairs.is_empty() && stored.is_confirmed() => return Ok(()),
            // `keel restore-map` deletes the key before it writes it back.
            _ if is_waiting => sleep(WITNESS_PATIENCE).await,
            Some(unreadable) => {
                error!(
                    "{unreadable}; this node waits until you run `keel restore-map --off {name}`, or, if no node is \
                     running, delete that key with etcdctl"
                );
                is_waiting = true;
            }
            None if repairs.is_empty() => {
                match stored.spec {
                    Some(_) => error!(
                        "etcd was restored, and may lack what some node knows; this node waits until you run `keel \
                         restore-map --off {name}`"
                    ),
                    None => warn!(
                        "etcd has no cluster {:?}; this node waits until you run `keel create` for a new one, or `keel \
                         restore-map --off {name}` if etcd was wiped while nodes run",
                        config.cluster.name
                    ),
                }
                is_waiting = true;
            }
            None => bail!(
                "etcd has lost some of what the running nodes know: it was restored or wiped; run \
                 `keel restore-map --off {name}`, and start this node again"
            ),
        }
    }
}

async fn ask_witnesses(config: &Config, stored: &Contents, most: usize) -> Recall {
    let mut addresses = addresses_to_ask(config, stored);
    addresses.retain(|&address| address != config.address());
    addresses.truncate(most);
    let mut recall = Recall::default();
    recall.ask(config, &addresses, WITNESS_PATIENCE).await;
    recall
}

/// The calendar's seconds above random bits. It must grow even if etcd has forgotten `old`, hence the calendar,
/// and even if the calendar is set back, hence `old` and the run that is `noted` on the disk. Keys are derived from it,
/// so if all fail it must at least not repeat.
fn next_incarnation(old: Option<&Registration>, noted: Option<Member>) -> u64 {
    let calendar = calendar_ms() / 1000;
    let after_old = old
        .map(|old| old.member)
        .into_iter()
        .chain(noted)
        .map(|run| run.incarnation >> u32::BITS)
        .max()
        .unwrap_or(0)
        + 1;
    calendar.max(after_old) << u32::BITS | u64::from(rand::random::<u32>())
}

/// Asks until etcd answers. An outage cannot be told from a wrong `cluster.etcd`, so the log names that setting.
async fn persist<T>(
    config: &Config,
    etcd: &Etcd,
    request: impl AsyncFn() -> Result<T, keel_etcd::Error>,
) -> Result<T> {
    let mut complain_at = Some(Instant::now() + COMPLAIN_AFTER);
    loop {
        let error = match request().await {
            Ok(answer) => return Ok(answer),
            Err(error @ keel_etcd::Error::Format(_)) => return Err(config.etcd_failure(error)),
            Err(error) => error,
        };
        if complain_at.take_if(|at| Instant::now() >= *at).is_some() {
            error!("{:#}; this node waits until it can", config.etcd_failure(error));
        }
        if complain_at.is_none() {
            etcd.reconnect().await;
        }
        sleep(Duration::from_millis(if complain_at.is_none() { 500 } else { 50 })).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(incarnation: u64) -> Registration {
        let (member, address) = (Member { node: NodeId(0), incarnation }, "192.0.2.10:7400".parse().unwrap());
        Registration::new(member, "n0", address, 1)
    }

    #[test]
    fn an_incarnation_grows_when_etcd_or_the_calendar_goes_back() {
        let (now, minute) = (next_incarnation(None, None), 60 << u32::BITS);
        let (in_snapshot, forgotten) = (now - 2 * minute, now - minute);
        assert!(next_incarnation(Some(&run(in_snapshot)), None) > forgotten);
        assert!(next_incarnation(Some(&run(now + minute)), None) > now + minute);
    }

    #[test]
    fn an_incarnation_grows_when_both_etcd_and_the_calendar_go_back() {
        let (now, minute) = (next_incarnation(None, None), 60 << u32::BITS);
        let (in_snapshot, forgotten) = (now - minute, now + minute);
        assert!(
            next_incarnation(Some(&run(in_snapshot)), Some(run(forgotten).member)) > forgotten,
            "the others ignore it"
        );
    }
}
