//! How a starting node becomes a member.

use std::time::Duration;

use anyhow::{Context, Result};
use keel_cluster::Registration;
use keel_etcd::Etcd;
use keel_state::{Member, NodeId};
use tokio::time::{Instant, sleep};
use tracing::warn;

use crate::config::Config;

/// etcd may be starting at the same moment, on the same server.
const ETCD_PATIENCE: Duration = Duration::from_secs(10);

/// Checks this node against the cluster's charter, and registers it. Also returns how many nodes there now are.
pub(super) async fn register(config: &Config, etcd: &Etcd) -> Result<(Registration, usize)> {
    let ours = config.charter();
    let charter = persist(config, async || etcd.establish(&ours).await).await?;
    config.check_access(&charter)?;
    config.check_fixed_settings(&charter)?;
    loop {
        let others = persist(config, async || etcd.read().await).await?.registrations;
        let old = others.iter().find(|other| other.name == config.node.name);
        let unused = || (0..).map(NodeId).find(|&id| others.iter().all(|other| other.member.node != id));
        let node =
            old.map(|old| old.member.node).or_else(unused).context("the cluster has too many nodes")?;
        let me = Registration {
            member: Member { node, incarnation: next_incarnation(old) },
            name: config.node.name.clone(),
            address: config.address(),
            workers: config.node.workers,
            gone: false,
        };
        if persist(config, async || etcd.register(old, &me).await).await? {
            let nodes = 1 + others.iter().filter(|other| other.member.node != node && !other.gone).count();
            if nodes < 3 {
                warn!(
                    "the cluster has {nodes} of the 3 nodes that it needs to go on forwarding after a failure, and \
                     with 1 it forwards nothing; start more"
                );
            }
            return Ok((me, nodes));
        }
    }
}

/// A count of starts above random bits. Keys are derived from it, so it must not repeat even if etcd is restored
/// and the count does.
fn next_incarnation(old: Option<&Registration>) -> u64 {
    const RANDOM_BITS: u32 = 40;
    let starts = old.map_or(0, |old| old.member.incarnation >> RANDOM_BITS) + 1;
    starts << RANDOM_BITS | rand::random::<u64>() >> (64 - RANDOM_BITS)
}

async fn persist<T>(config: &Config, request: impl AsyncFn() -> Result<T, keel_etcd::Error>) -> Result<T> {
    let give_up_at = Instant::now() + ETCD_PATIENCE;
    loop {
        match request().await {
            Err(_) if Instant::now() < give_up_at => sleep(Duration::from_millis(50)).await,
            answer => return answer.with_context(|| config.etcd_unreachable()),
        }
    }
}
