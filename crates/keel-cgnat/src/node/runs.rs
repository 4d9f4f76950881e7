//! Keeps the runs of deterministic and 1:1 NAT in the logs of the shards that this node owns as the policy has them.

use std::time::Duration;

use keel_functions::{Layout, Middlebox, Run};
use keel_node::node::Handle;
use keel_state::{Engine, ShardId, Standing, Time};
use tokio::time::sleep;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Leaves the worker time for its packets. A step may write some dozens of events.
const BETWEEN_STEPS: Duration = Duration::from_millis(1);
const STEPS_AT_ONCE: usize = 4;

/// For one worker. Whatever has to wait, or is left by an owner that fails, is found again.
pub(super) async fn run<L: Layout>(node: Handle, worker: usize) {
    loop {
        sleep(LOOK_EVERY).await;
        let mut left = node.ask_worker(worker, |engine, _| to_tend::<L>(engine)).await.unwrap_or_default();
        while !left.is_empty() {
            let tend = move |engine: &mut _, now| tend_some::<L>(engine, now, left);
            left = node.ask_worker(worker, tend).await.unwrap_or_default();
            sleep(BETWEEN_STEPS).await;
        }
    }
}

/// The first is last.
fn to_tend<L: Layout>(engine: &Engine<Middlebox<L>>) -> Vec<(ShardId, Run)> {
    let mut all = Vec::new();
    let open = engine.standings().filter(|it| matches!(it.standing, Standing::Owner { resting: false, .. }));
    for (shard, store) in open.filter_map(|it| Some((it.shard, engine.store(it.shard)?))) {
        let runs = store.derived().runs_to_tend(engine.function().plan(), shard);
        all.extend(runs.into_iter().rev().map(|run| (shard, run)));
    }
    all
}

fn tend_some<L: Layout>(
    engine: &mut Engine<Middlebox<L>>,
    now: Time,
    mut left: Vec<(ShardId, Run)>,
) -> Vec<(ShardId, Run)> {
    for _ in 0..STEPS_AT_ONCE {
        left.pop_if(|&mut (shard, run)| {
            engine.transact(now, shard, |function, state| function.tend_run(state, run)) != Some(true)
        });
    }
    left
}
