//! A flood at an open port takes every place that its subscriber has for flows from outside, and a scan every place that the shard has.
//! Those would stay taken for a whole timeout. So when callers are refused, as many of the flows that a flood [has left](super::traces) make room for them.
//!
//! That is done only if the room would last for a second, and so not during the flood: it would take the places at once.

use std::collections::BTreeMap;

use keel_functions::{Flow, InboundRoom, Layout, Middlebox, Refusals, Stray};
use keel_node::node::Handle;
use keel_state::{Engine, ShardId, ShardTime, Side};
use tokio::task::JoinHandle;
use tracing::info;

use super::traces::{SILENCE, Traces};
use crate::node::walk;
use crate::plan::within;

/// How many callers a second each room of a shard has refused.
type Refused = BTreeMap<InboundRoom, usize>;

#[derive(Default)]
pub(super) struct Callers {
    traces: BTreeMap<ShardId, Traces>,
    refused: BTreeMap<ShardId, Refused>,
    making_room: Option<JoinHandle<Vec<(ShardId, InboundRoom)>>>,
}

impl Callers {
    /// The time of each shard that a worker owns.
    pub fn shards_of<L: Layout>(
        engine: &Engine<Middlebox<L>>,
        now: keel_state::Time,
    ) -> BTreeMap<ShardId, ShardTime> {
        let shards = (0..engine.settings().shards as u16).map(ShardId);
        shards.filter_map(|shard| Some((shard, engine.owned_time(now, shard)?))).collect()
    }

    /// Takes what a `worker` that has these `shards` has refused in the last so many `seconds`.
    pub fn note(
        &mut self,
        (node, worker): (&Handle, usize),
        shards: &BTreeMap<ShardId, ShardTime>,
        refusals: BTreeMap<(ShardId, InboundRoom), Refusals>,
        seconds: f64,
    ) {
        self.traces.retain(|shard, _| node.worker_of(*shard) != worker || shards.contains_key(shard));
        for (&shard, &now) in shards {
            self.traces.entry(shard).or_insert_with(|| Traces::from(now)).note_time(now);
        }
        for ((shard, room), refusals) in refusals {
            let Some(traces) = self.traces.get_mut(&shard) else { continue };
            traces.note(room, &refusals);
            let per_s = (refusals.packets as f64 / seconds).ceil() as usize;
            self.refused.entry(shard).or_default().insert(room, per_s);
        }
    }

    /// Begins to make room for those that have been noted, unless that is under way.
    pub async fn make_room<L: Layout>(&mut self, node: &Handle) {
        if let Some(finished) = self.making_room.take_if(|it| it.is_finished()) {
            for (shard, room) in finished.await.unwrap_or_default() {
                self.traces.entry(shard).and_modify(|it| it.note_vain_search(room));
            }
        }
        if self.making_room.is_some() {
            return;
        }
        let with_traces = |(shard, mut refused): (_, Refused)| {
            let traces = self.traces.get(&shard)?;
            refused.retain(|room, _| traces.is_worth_a_search(room));
            (!refused.is_empty()).then(|| (shard, refused, traces.clone()))
        };
        let shards = Vec::from_iter(std::mem::take(&mut self.refused).into_iter().filter_map(with_traces));
        let node = node.clone();
        self.making_room = Some(tokio::spawn(async move {
            let mut in_vain = Vec::new();
            for (shard, refused, traces) in shards {
                let rooms = end_strays::<L>(&node, shard, refused, &traces).await;
                in_vain.extend(rooms.into_iter().flatten().map(|room| (shard, room)));
            }
            in_vain
        }));
    }
}

/// Returns the rooms that it has searched in vain.
async fn end_strays<L: Layout>(
    node: &Handle,
    shard: ShardId,
    refused: Refused,
    traces: &Traces,
) -> Option<Vec<InboundRoom>> {
    let not_flooded = move |engine: &mut Engine<Middlebox<L>>, now| {
        engine.transact(now, shard, |function, state| {
            let with_excess = |(room, per_s)| {
                let (flows, excess) = function.inbound_flows_and_excess(state, room);
                (per_s <= flows / 2).then_some((room, (per_s, excess)))
            };
            BTreeMap::from_iter(refused.into_iter().filter_map(with_excess))
        })
    };
    let refused = node.ask_worker(node.worker_of(shard), not_flooded).await?.filter(|it| !it.is_empty())?;
    let (plan, mut flows, mut strays) = (within(&*node.plan()).clone(), Vec::new(), Vec::<Stray>::new());
    let note = |now, flow: &Flow<L>| {
        let is_wanted =
            |it: &Stray| InboundRoom::of(it.subscriber).iter().any(|room| refused.contains_key(room));
        if let Some(stray) = plan.as_stray(now, flow, SILENCE).filter(is_wanted) {
            flows.push(*flow);
            strays.push(stray);
        }
    };
    walk::records(node, shard, walk::BETWEEN_PIECES, |it: &Flow<L>| it.opener() == Side::Outside, note)
        .await?;
    let left = traces.left_by_floods(&strays);
    let mut chosen = Vec::from_iter(refused.iter().flat_map(|(room, &wanted)| to_end(&left, room, wanted)));
    chosen.sort_unstable();
    chosen.dedup();
    if !chosen.is_empty() {
        let flows = Vec::from_iter(chosen.into_iter().map(|at| flows[at]));
        let ended = walk::end(node, shard, &flows, Middlebox::end_if_silent).await?;
        info!(%shard, ended, "flows that a flood left have made room for callers");
    }
    Some(refused.into_keys().filter(|room| left.get(room).is_none_or(Vec::is_empty)).collect())
}

/// Those that floods have `left` in a `room` which make room for so many `refused` callers, beyond its `excess`.
fn to_end(
    left: &BTreeMap<InboundRoom, Vec<usize>>,
    room: &InboundRoom,
    (refused, excess): (usize, usize),
) -> impl Iterator<Item = usize> {
    let left = left.get(room).map_or(&[][..], Vec::as_slice);
    // A subscriber's quota admits nobody until all its excess is gone, but each place in the shard's reserve admits somebody.
    let helps = refused <= left.len() / 2 && (excess < left.len() || *room == InboundRoom::Shard);
    left.iter().copied().take(if helps { refused + excess } else { 0 })
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    fn ended(room: InboundRoom, wanted: (usize, usize)) -> Vec<usize> {
        to_end(&BTreeMap::from([(room, Vec::from_iter(0..16))]), &room, wanted).collect()
    }

    fn quota() -> InboundRoom {
        InboundRoom::Subscriber(Ipv4Addr::new(100, 64, 0, 1).into())
    }

    #[test]
    fn one_stray_ends_for_each_refused_caller_unless_they_are_a_flood() {
        assert_eq!([1, 3, 9].map(|refused| ended(quota(), (refused, 0))), [vec![0], vec![0, 1, 2], vec![]]);
    }

    #[test]
    fn more_end_for_the_flows_that_the_subscriber_has_opened_since_unless_that_makes_no_room() {
        assert_eq!([5, 15, 16].map(|excess| ended(quota(), (1, excess)).len()), [6, 16, 0]);
        assert_eq!(ended(InboundRoom::Shard, (1, 16)).len(), 16);
    }
}
