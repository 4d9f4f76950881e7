//! What the sinks of the port-block log need of the other threads.

use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use keel_cluster::Registration;
use keel_functions::{Layout, Middlebox, Plan, Sinks, State};
use keel_node::node::Handle;
use keel_state::{ShardId, Standing};

use super::questions;
use crate::block_log::{CHECKPOINT_EVERY, Contacts, Entry, FlowEntry, FlowHost, Host};
use crate::plan::within;

/// Leaves the worker time for its packets. It also bounds the flows that one worker can log in a second.
const BETWEEN_CONFIRMATIONS: Duration = Duration::from_millis(1);
/// Of a shard's backlog. Up to this much, events wait in memory, from where the collector gets them only once.
const DEFER_FROM: f64 = 0.25;

#[derive(Clone)]
pub(super) struct LogHost<L> {
    pub node: Handle,
    pub me: Registration,
    /// Set once the node is about to exit with its shards.
    pub is_finishing: Arc<AtomicBool>,
    /// Set from then until its own events are safe.
    pub needs_disks: Arc<AtomicBool>,
    pub layout: PhantomData<L>,
}

impl<L: Layout> LogHost<L> {
    /// Not a shard that has lost its state and waits for its ports to rest: they are still their old holders'.
    pub(super) fn checkpoint_shards(&self, only: Option<ShardId>, interval: Duration) {
        for worker in 0..self.node.workers() {
            self.node.try_tell_worker::<Middlebox<L>>(worker, move |engine, now| {
                let open = engine
                    .standings()
                    .filter(|it| matches!(it.standing, Standing::Owner { resting: false, .. }));
                for shard in open
                    .map(|it| it.shard)
                    .filter(|&shard| only.is_none_or(|it| it == shard))
                    .collect::<Vec<_>>()
                {
                    engine.transact(now, shard, |function, state| function.checkpoint(state, interval));
                }
            });
        }
    }

    /// Runs a transaction for each event, in its shard.
    fn tell_shards<E: Clone + Send + 'static>(
        &self,
        events: impl IntoIterator<Item = (ShardId, E)>,
        tell: impl Fn(&mut Middlebox<L>, &mut State<'_, L>, &E) + Copy + Send + 'static,
    ) {
        let mut by_worker = vec![Vec::new(); self.node.workers()];
        events.into_iter().for_each(|it| by_worker[self.node.worker_of(it.0)].push(it));
        let mut pieces =
            Vec::from_iter(by_worker.iter().map(|it| it.chunks(Handle::CHANGES).map(<[_]>::to_vec)));
        for _ in 0..pieces.iter().map(ExactSizeIterator::len).max().unwrap_or(0) {
            for (worker, piece) in pieces.iter_mut().enumerate().filter_map(|(at, it)| Some((at, it.next()?)))
            {
                self.node.tell_worker::<Middlebox<L>>(worker, move |engine, now| {
                    for (shard, event) in piece {
                        engine.transact(now, shard, |function, state| tell(function, state, &event));
                    }
                });
            }
            std::thread::sleep(BETWEEN_CONFIRMATIONS);
        }
    }
}

impl<L: Layout> FlowHost for LogHost<L> {
    fn confirm_flows(&self, entries: Vec<FlowEntry>) {
        self.tell_shards(entries, Middlebox::confirm_flow);
    }

    fn logs_flows(&self) -> bool {
        self.plan().logs_flows()
    }
}

impl<L: Layout> Host for LogHost<L> {
    fn confirm(&self, entries: Vec<Entry>, sinks: Sinks) {
        let events = entries.into_iter().filter_map(|(shard, entry)| Some((shard, entry.event()?)));
        self.tell_shards(events, move |function, state, event| function.confirm(state, event, sinks));
    }

    fn checkpoint(&self) {
        self.checkpoint_shards(None, CHECKPOINT_EVERY);
    }

    fn plan(&self) -> Arc<Plan> {
        within(&*self.node.plan()).clone()
    }

    async fn needs_room(&self) -> bool {
        let shards = questions::usage::<L>(&self.node).await.unwrap_or_default().0;
        self.is_finishing.load(Ordering::Relaxed)
            || shards.iter().any(|(usage, _)| usage.backlog >= DEFER_FROM)
    }

    async fn contacts(&self) -> Option<Contacts> {
        let (present, absent) = self.node.contacts().await?;
        Some(Contacts { me: self.me.clone(), present, absent })
    }
}
