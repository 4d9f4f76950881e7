//! Gives a small function its ticks, and gathers what its workers have to tell the operator.

use std::collections::{BTreeMap, BTreeSet};
use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use keel_cluster::Registration;
use keel_state::{BurstFunction, Engine, ShardId, Time};
use tokio::time::{Instant, sleep};

use super::function::Function;
use super::guarded::Guarded;
use super::plan::SimplePlan;
use crate::config::Config;
use crate::function::{Answer, Extension, FunctionStatus};
use crate::node::Handle;

/// A new interval takes effect within this long.
const LOOK_EVERY: Duration = Duration::from_secs(1);

struct Workers<F>(Handle, PhantomData<fn() -> F>);

pub(super) fn start<F: Function>(_: &Config, _: &Registration, node: Handle) -> Result<Arc<dyn Extension>> {
    tokio::spawn(tick::<F>(node.clone()));
    Ok(Arc::new(Workers::<F>(node, PhantomData)))
}

async fn tick<F: Function>(node: Handle) {
    let interval =
        || F::tick_interval(&node.plan().downcast::<SimplePlan<F>>().settings).unwrap_or(Duration::MAX);
    for turn in 0_usize.. {
        let began = Instant::now();
        while let Some(left) = interval().max(Duration::from_millis(1)).checked_sub(began.elapsed()) {
            sleep(left.min(LOOK_EVERY)).await;
        }
        for worker in 0..node.workers() {
            node.try_tell_worker::<Guarded<F>>(worker, move |engine, now| {
                if let Some(shard) = shard_for_turn(engine, now, turn) {
                    engine.transact(now, shard, |guarded, state| guarded.transact(state, F::tick));
                }
            });
        }
    }
}

/// A stalled shard has no turn: what its tick sent would never leave, and the function would blame the far end.
fn shard_for_turn(engine: &Engine<impl BurstFunction>, now: Time, turn: usize) -> Option<ShardId> {
    let served: Vec<_> = engine.liveness(now).filter(|it| it.owns && it.committing).collect();
    Some(served[turn.checked_rem(served.len())?].shard)
}

impl<F: Function> Extension for Workers<F> {
    fn status(&self) -> Answer<'_, FunctionStatus> {
        Box::pin(async {
            let (mut highest, mut troubles) = (BTreeMap::new(), BTreeSet::new());
            for worker in 0..self.0.workers() {
                let look = |engine: &mut Engine<Guarded<F>>, _| {
                    let function = &engine.function().function;
                    (function.gauges(), function.troubles())
                };
                let (gauges, more) = self.0.ask_worker(worker, look).await?;
                troubles.extend(more);
                for gauge in gauges {
                    let known = highest.entry(gauge.name).or_insert(gauge);
                    known.value = known.value.max(gauge.value);
                }
            }
            let (gauges, troubles) = (highest.into_values().collect(), troubles.into_iter().collect());
            Some(FunctionStatus { gauges, troubles, ..FunctionStatus::default() })
        })
    }
}

#[cfg(test)]
mod tests {
    use keel_state::Settings;
    use keel_state::testing::{Network, first_entry};

    use super::*;
    use crate::testing::{Counting, table};

    #[test]
    fn a_shard_whose_backup_is_gone_has_no_turn_until_it_commits_again() {
        let mut network = Network::new(3, Settings::new(2), || Counting, table);
        for (shard, backup) in [(0, 1), (1, 2)] {
            (0..3).for_each(|node| network.adopt(node, ShardId(shard), &first_entry(&[0, backup])));
        }
        let mut turns_without = |down: &[usize]| {
            network.down = down.to_vec();
            for _ in 0..500 {
                network.advance(Duration::from_millis(10));
                network.settle();
            }
            [0, 1].map(|turn| shard_for_turn(&network.engines[0], network.now, turn).map(|shard| shard.0))
        };
        assert_eq!(turns_without(&[]), [Some(0), Some(1)]);
        assert_eq!(turns_without(&[1]), [Some(1), Some(1)]);
        assert_eq!(turns_without(&[1, 2]), [None, None]);
        assert_eq!(turns_without(&[]), [Some(0), Some(1)]);
    }
}
