//! What the NAT's commands ask of the workers.

use std::collections::BTreeMap;

use keel_functions::{AddressRange, Checkpoint, Explanation, Layout, Middlebox, PoolUsage, Usage};
use keel_node::function::PoolUse;
use keel_node::node::Handle;
use keel_state::{Engine, NetworkFunction, ShardId, Standing};

use crate::admin::{Probe, Prospect};

pub(super) async fn explain<L: Layout>(
    node: &Handle,
    Probe { packet, side, looped }: Probe,
) -> Option<Prospect> {
    let steer = move |engine: &mut Engine<Middlebox<L>>, _| {
        let side = side.unwrap_or_else(|| engine.function().usual_side(&packet));
        (side, engine.function().steer(side, &packet), packet)
    };
    let (side, shard, packet) = match node.ask_worker(0, steer).await? {
        (side, Ok(shard), packet) => (side, shard, packet),
        (side, Err(reason), _) => {
            return Some(Prospect { side, shard: None, explanation: Some(reason.into()) });
        }
    };
    let seed = rand::random();
    let rehearse = move |engine: &mut Engine<Middlebox<L>>, now| {
        // This worker may have another policy by now. The command then asks again.
        engine.function().steer(side, &packet).ok().filter(|&it| it == shard)?;
        engine.rehearse(now, shard, &packet, |function, state| {
            function.explain(state, side, looped, &packet, seed)
        })
    };
    let rehearsed = node.ask_worker(node.worker_of(shard), rehearse).await?;
    let explanation = rehearsed.map(|admitted| admitted.unwrap_or_else(Explanation::from));
    Some(Prospect { side, shard: Some(shard), explanation })
}

/// The retired addresses that nobody is left on, in those of `shards` that this node owns under that `policy`.
pub(super) async fn vacated<L: Layout>(
    node: &Handle,
    shards: Vec<ShardId>,
    policy: u64,
) -> Option<Vec<AddressRange>> {
    let mut vacated = Vec::new();
    for shard in shards {
        let look = move |engine: &mut Engine<Middlebox<L>>, now| {
            engine.owned_time(now, shard)?;
            // A shard that has lost its state has no record of its ports, which all rest.
            engine.standings().find(|it| {
                it.shard == shard && matches!(it.standing, Standing::Owner { resting: false, .. })
            })?;
            let plan = Some(engine.function().plan()).filter(|plan| plan.policy().version == policy)?;
            Some(engine.store(shard)?.derived().vacated(plan, shard))
        };
        let found = node.ask_worker(node.worker_of(shard), look).await?.unwrap_or_default();
        // The table of an owner that has been replaced says nothing of who is on an address now.
        if !found.is_empty() && node.wait_for_backups(shard).await? {
            vacated.extend(found);
        }
    }
    Some(vacated)
}

/// How the log of a shard stands, if this node owns it.
pub(super) async fn present_checkpoint<L: Layout>(
    node: &Handle,
    shard: ShardId,
) -> Option<Option<Checkpoint>> {
    let look = move |engine: &mut Engine<Middlebox<L>>, now| {
        engine.transact(now, shard, |function, state| function.present_checkpoint(state)).flatten()
    };
    node.ask_worker(node.worker_of(shard), look).await
}

/// For each shard that this node owns, how much of its limits it uses, and how many events wait in it. Then their part of each pool.
pub(super) async fn usage<L: Layout>(
    node: &Handle,
) -> Option<(Vec<(Usage, usize)>, BTreeMap<String, PoolUse>)> {
    let look = |engine: &mut Engine<Middlebox<L>>, _| {
        let plan = engine.function().plan();
        let owned = engine.standings().filter(|report| matches!(report.standing, Standing::Owner { .. }));
        (owned.filter_map(|report| Some((report.shard, engine.store(report.shard)?.derived()))))
            .map(|(shard, derived)| {
                let pools = Vec::from_iter(derived.pool_usage(plan, shard).map(pool_use));
                ((derived.usage(plan, shard), derived.backlog()), pools)
            })
            .collect::<Vec<_>>()
    };
    let mut shards = (Vec::new(), Vec::new());
    for worker in 0..node.workers() {
        shards.extend(node.ask_worker(worker, look).await?);
    }
    Some((shards.0, PoolUse::by_name(shards.1.into_iter().flatten())))
}

fn pool_use(
    (name, PoolUsage { addresses, blocks, blocks_taken, fullest_address }): (&str, PoolUsage),
) -> (String, PoolUse) {
    (name.to_owned(), PoolUse { addresses, blocks, blocks_taken, fullest_address })
}
