//! An owner's part: stores what accounting messages say in their subscribers' shards, after ending the flows that the next
//! customer must not inherit.

use std::collections::BTreeMap;
use std::sync::Arc;

use keel_functions::{Flow, Handover, Layout, Middlebox, Obstacle, SessionReport, SubscriberId};
use keel_node::node::Handle;
use keel_state::{Engine, ShardId};
use tokio::sync::{Mutex, Semaphore};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::admin::{Notice, Notices, Unsettled};
use crate::node::walk;
use crate::plan::within;

/// Shards that wait for their backups at the same time.
const SHARDS_AT_ONCE: usize = 16;
/// A subscriber needs a further walk only if another message about it was stored during the last.
const MOST_WALKS: usize = 3;

/// What is to be stored of one subscriber, and what has been done towards that.
type Task = (SubscriberId, Vec<SessionReport>, Option<Handover>);

#[derive(Clone, Default)]
pub(in crate::node) struct Sessions {
    /// One walk at a time.
    turn: Arc<Mutex<()>>,
}

impl Sessions {
    /// All but what it returns is on the backups too.
    pub async fn handle<L: Layout>(&self, node: &Handle, Notices(notices): Notices) -> Unsettled {
        let mut by_shard = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
        for Notice { shard, subscriber, report } in notices {
            by_shard.entry(shard).or_default().entry(subscriber.id()).or_default().push(report);
        }
        let (places, mut settling) = (Arc::new(Semaphore::new(SHARDS_AT_ONCE)), JoinSet::new());
        for (shard, reports) in by_shard {
            let tasks =
                reports.into_iter().map(|(subscriber, reports)| (subscriber, reports, None)).collect();
            let (sessions, node, place) = (self.clone(), node.clone(), places.clone().acquire_owned());
            settling.spawn(async move {
                let _place = place.await;
                (shard, sessions.settle::<L>(&node, shard, tasks).await)
            });
        }
        let mut unsettled = Unsettled::default();
        for (shard, outcome) in settling.join_all().await {
            match outcome {
                Some(subscribers) => unsettled.without_room.extend(subscribers.iter().map(|it| it.to_bits())),
                None => drop(unsettled.shards.insert(shard)),
            }
        }
        unsettled
    }

    /// Returns the subscribers for which there is no room, or `None` if nothing is certain.
    async fn settle<L: Layout>(
        &self,
        node: &Handle,
        shard: ShardId,
        mut tasks: Vec<Task>,
    ) -> Option<Vec<SubscriberId>> {
        (shard.0 < within(&*node.plan()).shards()).then_some(())?;
        let mut without_room = Vec::new();
        for walks in 0.. {
            for ((subscriber, reports, _), obstacle) in
                store::<L>(node, shard, std::mem::take(&mut tasks)).await?
            {
                match obstacle {
                    Obstacle::NoRoom => without_room.push(subscriber),
                    Obstacle::Flows(handover) => tasks.push((subscriber, reports, Some(handover))),
                }
            }
            if tasks.is_empty() {
                break;
            }
            (walks < MOST_WALKS).then_some(())?;
            let handovers =
                tasks.iter().filter_map(|&(subscriber, _, handover)| Some((subscriber, handover?)));
            let handovers = handovers.collect();
            let _turn = self.turn.lock().await;
            end_flows::<L>(node, shard, Arc::new(handovers)).await?;
        }
        node.wait_for_backups(shard).await?.then_some(without_room)
    }
}

/// Returns the tasks that could not be stored.
async fn store<L: Layout>(
    node: &Handle,
    shard: ShardId,
    mut tasks: Vec<Task>,
) -> Option<Vec<(Task, Obstacle)>> {
    let mut left = Vec::new();
    while !tasks.is_empty() {
        let piece = tasks.split_off(tasks.len().saturating_sub(Handle::CHANGES));
        let work = move |engine: &mut Engine<Middlebox<L>>, now| {
            let one = |task: Task| {
                let (subscriber, reports, done) = &task;
                let stored = engine.transact(now, shard, |function, state| {
                    function.note_session(state, *subscriber, reports, done.as_ref())
                });
                Some(stored?.err().map(|obstacle| (task, obstacle)))
            };
            piece.into_iter().map(one).collect::<Option<Vec<_>>>()
        };
        left.extend(node.ask_worker(node.worker_of(shard), work).await??.into_iter().flatten());
        if !tasks.is_empty() {
            sleep(walk::BETWEEN_PIECES).await;
        }
    }
    Some(left)
}

/// `None` unless the backups know that they have ended.
async fn end_flows<L: Layout>(
    node: &Handle,
    shard: ShardId,
    handovers: Arc<BTreeMap<SubscriberId, Handover>>,
) -> Option<()> {
    let (theirs, mut flows) = (handovers.clone(), Vec::new());
    let is_theirs = move |it: &Flow<L>| {
        (it.is_flow() || it.is_lease()) && !it.is_resting() && theirs.contains_key(&it.subscriber())
    };
    walk::records(node, shard, walk::BETWEEN_PIECES, is_theirs, |_, flow| flows.push(*flow))
        .await?
        .then_some(())?;
    walk::end(node, shard, &flows, move |function, state, flow| {
        function.end_former(state, &handovers[&flow.subscriber()], flow)
    })
    .await
    .map(drop)
}
