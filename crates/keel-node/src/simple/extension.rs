//! Gives a small function its ticks, and gathers what its workers have to tell the operator.

use std::collections::{BTreeMap, BTreeSet};
use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use keel_cluster::Registration;
use keel_state::{Engine, Standing};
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
                let owned: Vec<_> =
                    engine.standings().filter(|it| matches!(it.standing, Standing::Owner { .. })).collect();
                if let Some(at) = turn.checked_rem(owned.len()) {
                    engine.transact(now, owned[at].shard, |guarded, state| guarded.transact(state, F::tick));
                }
            });
        }
    }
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
