//! Keeps the runs of deterministic and 1:1 NAT in the logs of the shards that this node owns as the policy has them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use keel_functions::{Layout, Middlebox, Run};
use keel_node::node::Handle;
use keel_state::{Engine, ShardId, Standing, Time};
use tokio::time::sleep;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Leaves the worker time for its packets. A step may write some dozens of events.
const BETWEEN_STEPS: Duration = Duration::from_millis(1);
const STEPS_AT_ONCE: usize = 4;

/// For each shard, the version of the policy by which its runs were last found to have nothing to do but wait.
#[derive(Clone, Default)]
pub(super) struct Tended(Arc<Mutex<BTreeMap<ShardId, u64>>>);

impl Tended {
    /// How many runs have not had their turn yet. Until they have, the log says nothing of their subscribers, so `keel apply` waits.
    pub async fn count_due<L: Layout>(&self, node: &Handle) -> Option<usize> {
        let mut due = 0;
        for worker in 0..node.workers() {
            let (version, left) = node.ask_worker(worker, |engine, _| to_tend::<L>(engine)).await?;
            due += self.count(version, left.iter().map(|&(shard, _)| shard));
        }
        Some(due)
    }

    fn count(&self, version: u64, shards: impl Iterator<Item = ShardId>) -> usize {
        let versions = self.lock();
        shards.filter(|shard| versions.get(shard) != Some(&version)).count()
    }

    /// After a pass over some `shards`. One that has `advanced` may have made way for a run that was tried before.
    fn note(&self, version: u64, shards: &BTreeSet<ShardId>, advanced: &BTreeSet<ShardId>) {
        self.lock().extend(shards.difference(advanced).map(|&shard| (shard, version)));
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<ShardId, u64>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

/// For one worker. Whatever has to wait, or is left by an owner that fails, is found again.
pub(super) async fn run<L: Layout>(node: Handle, worker: usize, tended: Tended) {
    loop {
        sleep(LOOK_EVERY).await;
        let Some((version, mut left)) = node.ask_worker(worker, |engine, _| to_tend::<L>(engine)).await
        else {
            continue;
        };
        let (shards, mut advanced) =
            (BTreeSet::from_iter(left.iter().map(|&(shard, _)| shard)), BTreeSet::new());
        while !left.is_empty() {
            let tend = move |engine: &mut _, now| tend_some::<L>(engine, now, left, advanced);
            (left, advanced) =
                node.ask_worker(worker, tend).await.unwrap_or_else(|| (Vec::new(), shards.clone()));
            sleep(BETWEEN_STEPS).await;
        }
        tended.note(version, &shards, &advanced);
    }
}

/// With the version of the policy that asks for it. The first is last.
fn to_tend<L: Layout>(engine: &Engine<Middlebox<L>>) -> (u64, Vec<(ShardId, Run)>) {
    let mut all = Vec::new();
    let open = engine.standings().filter(|it| matches!(it.standing, Standing::Owner { resting: false, .. }));
    for (shard, store) in open.filter_map(|it| Some((it.shard, engine.store(it.shard)?))) {
        let runs = store.derived().runs_to_tend(engine.function().plan(), shard);
        all.extend(runs.into_iter().rev().map(|run| (shard, run)));
    }
    (engine.function().plan().policy().version, all)
}

fn tend_some<L: Layout>(
    engine: &mut Engine<Middlebox<L>>,
    now: Time,
    mut left: Vec<(ShardId, Run)>,
    mut advanced: BTreeSet<ShardId>,
) -> (Vec<(ShardId, Run)>, BTreeSet<ShardId>) {
    for _ in 0..STEPS_AT_ONCE {
        left.pop_if(|&mut (shard, run)| {
            let goes_on =
                engine.transact(now, shard, |function, state| function.tend_run(state, run)) == Some(true);
            advanced.extend(goes_on.then_some(shard));
            !goes_on
        });
    }
    (left, advanced)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_are_due_until_a_pass_by_the_same_policy_has_taken_none_of_their_shard_further() {
        let (tended, shards) = (Tended::default(), BTreeSet::from([0, 1].map(ShardId)));
        let due = |version| tended.count(version, shards.iter().copied());
        assert_eq!(due(2), 2);
        tended.note(2, &shards, &[ShardId(1)].into());
        assert_eq!([due(2), due(3)], [1, 2]);
    }
}
