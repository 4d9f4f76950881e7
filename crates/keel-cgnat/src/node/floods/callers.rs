//! A flood at an open port takes every place that its subscriber has for flows from outside, and those would stay taken for a
//! whole timeout. So when callers are refused, half of the flows that never became exchanges make room for them.
//!
//! That is done only if the room would last for a second, and so not during the flood: it would take the places at once, and a real
//! caller who had lost one could not return. Nothing is remembered of the flood, so a failover changes nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_functions::{Flow, Layout, Middlebox, SubscriberId};
use keel_node::node::Handle;
use keel_state::{Engine, ShardId, Side};
use tokio::time::sleep;
use tracing::info;

use crate::node::walk;
use crate::plan::within;

/// A flow has this long after a packet to become an exchange. It is also the pause after a search that found nothing.
const SILENCE: Duration = Duration::from_secs(3);

/// Takes how many callers a second each subscriber has `refused`.
pub(super) async fn make_room<L: Layout>(node: Handle, refused: BTreeMap<(ShardId, SubscriberId), u64>) {
    let mut by_shard = BTreeMap::<_, BTreeMap<_, _>>::new();
    for ((shard, subscriber), per_s) in refused {
        by_shard.entry(shard).or_default().insert(subscriber, per_s as usize);
    }
    let mut is_in_vain = false;
    for (shard, refused) in by_shard {
        match end_strays::<L>(&node, shard, refused).await {
            Some(0) => is_in_vain = true,
            Some(ended) => info!(%shard, ended, "unanswered flows from outside have made room for callers"),
            None => {}
        }
    }
    if is_in_vain {
        sleep(SILENCE).await;
    }
}

/// Returns how many it has ended, if it has searched.
async fn end_strays<L: Layout>(
    node: &Handle,
    shard: ShardId,
    mut refused: BTreeMap<SubscriberId, usize>,
) -> Option<usize> {
    let not_flooded = move |engine: &mut Engine<Middlebox<L>>, _| {
        let occupancy = engine.store(shard)?.derived();
        refused
            .retain(|&subscriber, &mut per_s| per_s <= occupancy.inbound_flows_of(subscriber) as usize / 2);
        (!refused.is_empty()).then_some(refused)
    };
    let refused = node.ask_worker(node.worker_of(shard), not_flooded).await??;
    let (plan, mut strays) = (within(&*node.plan()).clone(), BTreeMap::<_, Vec<_>>::new());
    let note = |now, flow: &Flow<L>| {
        if let Some(credence) =
            plan.credence_of(now, flow, SILENCE).filter(|_| refused.contains_key(&flow.subscriber()))
        {
            strays.entry(flow.subscriber()).or_default().push((credence, *flow));
        }
    };
    walk::records(node, shard, walk::BETWEEN_PIECES, |it: &Flow<L>| it.opener() == Side::Outside, note)
        .await?;
    let mut flows = Vec::new();
    for (subscriber, mut strays) in strays {
        strays.sort_unstable_by_key(|&(credence, _)| credence);
        strays.truncate(strays.len() / 2);
        if strays.len() >= refused[&subscriber] {
            flows.extend(strays.into_iter().map(|(_, flow)| flow));
        }
    }
    walk::end(node, shard, &flows, Middlebox::end_if_silent).await
}
