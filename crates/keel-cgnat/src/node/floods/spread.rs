//! An address that has no shard has no owner to count its packets. Each node sees only those that the routers send to it.

use std::time::Duration;

use keel_cluster::Registration;
use keel_functions::SubscriberName;
use keel_node::admin::Credentials;
use keel_node::node::Handle;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::board::Rates;
use crate::admin::WorstAddresses;
use crate::block_log::ask;
use crate::plan::within;

/// For the other nodes. The next count waits so long.
const PATIENCE: Duration = Duration::from_millis(300);
const ADDRESSES: u16 = 1024;

/// The other nodes' rates for such addresses. They are asked only if this node's `own` is its part of a flood of `least_pps`.
pub(super) async fn at_peers(
    node: &Handle,
    credentials: &Credentials,
    own: &Rates,
    least_pps: u64,
) -> Vec<(SubscriberName, u64)> {
    let plan = within(&*node.plan()).clone();
    let is_spread =
        |it: &SubscriberName| it.id().ipv4().is_some_and(|it| plan.shard_of_external(it).is_none());
    let Some(&most_pps) = own.iter().filter(|(it, _)| is_spread(it)).map(|(_, pps)| pps).max() else {
        return Vec::new();
    };
    let (peers, _) = node.contacts().await.unwrap_or_default();
    if most_pps * (peers.len() as u64 + 1) < least_pps {
        return Vec::new();
    }
    let ask = |peer: Registration| {
        let credentials = credentials.clone();
        async move { timeout(PATIENCE, ask(&peer, &credentials, &WorstAddresses(ADDRESSES))).await.ok()?.ok() }
    };
    let reports = JoinSet::from_iter(peers.into_iter().map(ask)).join_all().await;
    reports.into_iter().flatten().flat_map(|it| it.rates).filter(|(it, _)| is_spread(it)).collect()
}
