//! A flood at an open port takes every place that its subscriber has for flows from outside, and those would stay taken for a
//! whole timeout. So when callers are refused, as many of the flows that never became exchanges make room for them. No more
//! do, since such a flow may be a live one that needs no answer.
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
        let with_excess = |(subscriber, per_s)| {
            (subscriber, (per_s, engine.function().inbound_excess(occupancy, subscriber) as usize))
        };
        (!refused.is_empty()).then(|| BTreeMap::from_iter(refused.into_iter().map(with_excess)))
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
    let flows = Vec::from_iter(
        strays.into_iter().flat_map(|(subscriber, strays)| to_end(strays, refused[&subscriber])),
    );
    walk::end(node, shard, &flows, Middlebox::end_if_silent).await
}

/// Those of a subscriber's `strays` that make room for so many `refused` callers, beyond its `excess`: the ones with the least credence.
fn to_end<C: Ord + Copy, F>(
    mut strays: Vec<(C, F)>,
    (refused, excess): (usize, usize),
) -> impl Iterator<Item = F> {
    strays.sort_unstable_by_key(|&(credence, _)| credence);
    let count = if refused <= strays.len() / 2 && excess < strays.len() { refused + excess } else { 0 };
    strays.into_iter().take(count).map(|(_, flow)| flow)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_stray_ends_for_each_refused_caller_unless_they_are_a_flood() {
        let ended =
            |refused| Vec::from_iter(to_end(Vec::from_iter((0..16).rev().map(|it| (it, it))), (refused, 0)));
        assert_eq!([1, 3, 9].map(ended), [vec![0], vec![0, 1, 2], vec![]]);
    }

    #[test]
    fn more_end_for_the_flows_that_the_subscriber_has_opened_since_unless_that_makes_no_room() {
        let ended = |excess| to_end(Vec::from_iter((0..16).map(|it| (it, it))), (1, excess)).count();
        assert_eq!([5, 15, 16].map(ended), [6, 16, 0]);
    }
}
