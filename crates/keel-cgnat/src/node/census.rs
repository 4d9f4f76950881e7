//! A node's part in `keel subscriber`, `subscribers` and `rules`. An outer `None` stands for a worker that is too busy, and an inner
//! one for a shard that this node does not own.

use std::collections::{HashMap, HashSet};
use std::net::IpAddr;
use std::time::Duration;

use keel_functions::{Drops, Flow, Layout, Middlebox, Room};
use keel_node::node::Handle;
use keel_packet::Endpoint;
use keel_state::{Engine, ShardId};

use super::walk;
use crate::admin::Weight;
use crate::plan::within;

pub(super) async fn account<L: Layout>(
    node: &Handle,
    shard: ShardId,
    address: IpAddr,
) -> Option<Option<Box<(Room, Vec<Drops>)>>> {
    let look = move |engine: &mut Engine<Middlebox<L>>, now| {
        engine.rehearse(now, shard, &[], |function, state| function.account_of(state, address))?.ok()?
    };
    Some(node.ask_worker(node.worker_of(shard), look).await?.map(Box::new))
}

/// What each of a shard's subscribers has.
pub(super) async fn weigh<L: Layout>(node: &Handle, shard: ShardId) -> Option<Option<Vec<Weight>>> {
    let (plan, mut weights, mut blocks) = (within(&*node.plan()).clone(), HashMap::new(), HashSet::new());
    let add = |_, record: &Flow<L>| {
        let subscriber = record.subscriber_name();
        let weight =
            weights.entry(subscriber).or_insert(Weight { subscriber, flows: 0, blocks: 0, bytes: 0 });
        if record.is_flow() && !record.is_resting() {
            (weight.flows, weight.bytes) = (weight.flows + 1, weight.bytes + record.bytes());
        }
        let block = (record.external().address(), plan.block_around(record.external().port()));
        weight.blocks += u64::from(record.holds_port() && blocks.insert(block));
    };
    let counts = |record: &Flow<L>| record.is_flow() || record.holds_port();
    Some(
        walk::records(node, shard, Duration::ZERO, counts, add)
            .await?
            .then(|| weights.into_values().collect()),
    )
}

/// The sum over the workers that go by this `version` of the policy.
pub(super) async fn rule_hits<L: Layout>(node: &Handle, version: u64) -> Option<Vec<u64>> {
    let look = move |engine: &mut Engine<Middlebox<L>>, _| {
        (engine.function().plan().policy().version == version).then(|| engine.function().rule_hits())
    };
    let mut sums = Vec::new();
    for worker in 0..node.workers() {
        let Some(hits) = node.ask_worker(worker, look).await? else { continue };
        sums.resize(hits.len(), 0);
        sums.iter_mut().zip(hits).for_each(|(sum, more)| *sum += more);
    }
    Some(sums)
}
