//! A flood at an open port takes every place that its subscriber has for flows from outside, and those would stay taken for a
//! whole timeout. So once it has ended, half of what it may have left is ended too.
//!
//! Nothing is ended while it lasts: the flood would take the place at once, and a real caller who had lost it could not return.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use keel_functions::{Flow, Layout, Middlebox, SubscriberId};
use keel_node::node::Handle;
use keel_state::{ShardId, Side};
use tracing::info;

use crate::node::walk;
use crate::plan::within;

/// So many refused callers a second are a flood.
const FLOOD_PPS: u64 = 100;
/// It is over when they have stayed under one part in so many of its peak, for [`QUIET`]. Real callers go on trying.
const PART_OF_PEAK: u64 = 4;
const QUIET: Duration = Duration::from_secs(5);
/// That of a flow which the flood has left. The counts come a second apart.
const SILENCE: Duration = Duration::from_secs(3);

type Called = (ShardId, SubscriberId);

/// The subscribers that are flooded, each with the peak, and when it was last near that.
#[derive(Default)]
pub(super) struct Callers(BTreeMap<Called, (u64, Instant)>);

impl Callers {
    /// Takes in how many callers a second are `refused` now. Each flood is returned once.
    pub fn floods_that_ended(
        &mut self,
        now: Instant,
        refused: &BTreeMap<Called, u64>,
    ) -> BTreeMap<ShardId, BTreeSet<SubscriberId>> {
        for (&called, &pps) in refused.iter().filter(|&(_, &pps)| pps >= FLOOD_PPS) {
            let (peak, at) = self.0.entry(called).or_insert((pps, now));
            if pps * PART_OF_PEAK >= *peak {
                (*peak, *at) = (pps.max(*peak), now);
            }
        }
        let mut ended = BTreeMap::<_, BTreeSet<_>>::new();
        for ((shard, subscriber), _) in self.0.extract_if(.., |_, &mut (_, at)| now - at >= QUIET) {
            ended.entry(shard).or_default().insert(subscriber);
        }
        ended
    }
}

/// Ends the less credible half of what a flood may have left with each of these subscribers.
pub(super) async fn make_room<L: Layout>(
    node: Handle,
    shard: ShardId,
    subscribers: BTreeSet<SubscriberId>,
) -> Option<()> {
    let (plan, mut strays) = (within(&*node.plan()).clone(), BTreeMap::<_, Vec<_>>::new());
    let note = |now, flow: &Flow<L>| {
        if let Some(credence) =
            plan.credence_of(now, flow, SILENCE).filter(|_| subscribers.contains(&flow.subscriber()))
        {
            strays.entry(flow.subscriber()).or_default().push((credence, *flow));
        }
    };
    walk::records(&node, shard, walk::BETWEEN_PIECES, |it: &Flow<L>| it.opener() == Side::Outside, note)
        .await?;
    let mut flows = Vec::new();
    for mut strays in strays.into_values() {
        strays.sort_unstable_by_key(|&(credence, _)| credence);
        flows.extend(strays[..strays.len() / 2].iter().map(|&(_, flow)| flow));
    }
    let ended = walk::end(&node, shard, &flows, Middlebox::end_if_silent).await.filter(|&count| count > 0)?;
    info!(%shard, subscribers = subscribers.len(), ended, "a flood has ended, and flows that it left have made room for callers");
    Some(())
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    /// The seconds at which room is made, with so many refusals in each.
    fn ends(rates: &[u64]) -> Vec<u64> {
        let (mut callers, began) = (Callers::default(), Instant::now());
        let called = (ShardId(0), Ipv4Addr::LOCALHOST.into());
        let has_ended = |&(second, &pps): &(u64, &u64)| {
            !callers
                .floods_that_ended(began + Duration::from_secs(second), &[(called, pps)].into())
                .is_empty()
        };
        (0..).zip(rates).filter(has_ended).map(|(second, _)| second).collect()
    }

    #[test]
    fn room_is_made_once_and_only_after_a_flood() {
        assert_eq!(ends(&[99; 20]), [0; 0]);
        assert_eq!(ends(&[5000; 20]), [0; 0]);
        assert_eq!(ends(&[5000, 0, 0, 2000, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0]), [8]);
        // Its real callers are many too.
        assert_eq!(ends(&[5000, 300, 300, 300, 300, 300, 300, 300, 300, 300, 300, 300]), [5]);
    }
}
