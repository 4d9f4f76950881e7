//! An owner's part: ends the flows that the next customer must not inherit, and then has the messages stored in their sessions' shards.
//!
//! The two may be on different nodes, so no transaction covers both. Instead the owner of the flows has a subscriber to itself from its
//! first look until its answer: within the node by a [claim](super::claims), and in the cluster by doing it all in one epoch.

use std::collections::BTreeMap;
use std::sync::Arc;

use keel_functions::{Flow, FormerFlows, Layout, Middlebox, Obstacle, State, SubscriberId, SubscriberName};
use keel_node::node::Handle;
use keel_state::{Engine, Mark, ShardId};
use tokio::sync::{Mutex, Semaphore};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::claims::Claims;
use super::owners::Owners;
use crate::admin::{Notice, Notices, Outcomes, SessionUpdate, SessionUpdates};
use crate::block_log::Host;
use crate::node::log_host::LogHost;
use crate::node::walk;
use crate::plan::within;

/// Shards that wait for their backups at the same time.
const SHARDS_AT_ONCE: usize = 16;
/// Each has one of the node's 64 connections while it asks other nodes, whose own questions must find one too.
const BATCHES_AT_ONCE: usize = 32;

pub(in crate::node) struct Sessions {
    batches: Semaphore,
    claims: Claims,
    /// One walk at a time.
    turn: Arc<Mutex<()>>,
}

impl Default for Sessions {
    fn default() -> Self {
        Self { batches: Semaphore::new(BATCHES_AT_ONCE), claims: Claims::default(), turn: Arc::default() }
    }
}

impl Sessions {
    pub async fn handle<L: Layout>(
        &self,
        host: &LogHost<L>,
        owners: &Owners,
        Notices(notices): Notices,
    ) -> Outcomes {
        let Ok(_place) = self.batches.try_acquire() else { return Outcomes::new() };
        let _claim = self.claims.take(notices.iter().map(|it| it.subscriber).collect()).await;
        let mut reports = BTreeMap::<_, Vec<_>>::new();
        for Notice { shard, subscriber, report } in notices {
            reports.entry((shard, subscriber)).or_default().push(report);
        }
        let update =
            |((shard, subscriber), reports)| (shard, SessionUpdate { subscriber, reports, ended: None });
        let shares = by_shard(reports.into_iter().map(update));
        let look = |(shard, updates)| Share::look::<L>(host.node.clone(), shard, updates);
        let shares = at_once(Vec::from_iter(shares.map(look))).await;

        let mut outcomes = offer(host, owners, &shares, |_| true).await;
        let former_flows = |update: &SessionUpdate| match outcomes.get(&update.subscriber) {
            Some(&Some(Obstacle::Flows(former))) => Some(former),
            _ => None,
        };
        let clear = |mut share: Share| {
            let former = share.updates.iter_mut().filter_map(|update| {
                update.ended = Some(former_flows(update)?);
                Some((update.subscriber.id(), update.ended?))
            });
            let (former, turn) = (former.collect(), self.turn.clone());
            async move { share.end_flows::<L>(former, &turn).await.map(|()| share) }
        };
        let shares = at_once(Vec::from_iter(shares.into_iter().map(clear))).await;
        let later = offer(host, owners, &shares, |it| former_flows(it).is_some()).await;
        outcomes.extend(later);

        let confirm = |share: Share| async move { share.tenure.confirm::<L>().await.map(|()| share.updates) };
        let updates = at_once(Vec::from_iter(shares.into_iter().map(confirm))).await.into_iter().flatten();
        updates.filter_map(|it| outcomes.remove_entry(&it.subscriber)).collect()
    }
}

/// Takes the chosen updates to their sessions' shards.
async fn offer<L: Layout>(
    host: &LogHost<L>,
    owners: &Owners,
    shares: &[Share],
    is_chosen: impl Fn(&SessionUpdate) -> bool,
) -> BTreeMap<SubscriberName, Option<Obstacle>> {
    let (plan, mut here, mut elsewhere) = (host.plan(), Vec::new(), Vec::new());
    for Share { tenure, updates } in shares {
        for update in updates.iter().filter(|it| is_chosen(it)).cloned() {
            match plan.shard_of_session(update.subscriber) {
                shard if shard == tenure.shard => here.push(update),
                shard => elsewhere.push((shard, update)),
            }
        }
    }
    let (here, elsewhere) =
        tokio::join!(store::<L>(&host.node, here), owners.tell(host, elsewhere, SessionUpdates));
    here.into_iter().chain(elsewhere).collect()
}

/// For the owner of their sessions' shards.
pub(in crate::node) async fn store<L: Layout>(node: &Handle, updates: Vec<SessionUpdate>) -> Outcomes {
    let plan = within(&*node.plan()).clone();
    let shares = by_shard(updates.into_iter().map(|it| (plan.shard_of_session(it.subscriber), it)));
    let store = |node, shard, updates| async move {
        let note = |function: &mut Middlebox<L>, state: &mut State<'_, L>, it: SessionUpdate| {
            Some((it.subscriber, function.note_session(state, it.subscriber, &it.reports, it.ended).err()))
        };
        Tenure::begin::<L>(node, shard).await?.transact(updates, note).await
    };
    let storing = Vec::from_iter(shares.map(|(shard, updates)| store(node.clone(), shard, updates)));
    at_once(storing).await.concat()
}

/// The subscribers of a batch that have their flows in one shard.
struct Share {
    tenure: Tenure,
    updates: Vec<SessionUpdate>,
}

impl Share {
    /// Notes which of them have no flows, and so need no walk.
    async fn look<L: Layout>(node: Handle, shard: ShardId, updates: Vec<SessionUpdate>) -> Option<Self> {
        let look = |function: &mut Middlebox<L>, state: &mut State<'_, L>, update: SessionUpdate| {
            let has_flows = function.has_flows_of(state, update.subscriber.id())?;
            Some(SessionUpdate { ended: (!has_flows).then_some(FormerFlows::All), ..update })
        };
        let tenure = Tenure::begin::<L>(node, shard).await?;
        Some(Self { updates: tenure.transact(updates, look).await?, tenure })
    }

    /// `None` unless the backups know that they have ended.
    async fn end_flows<L: Layout>(
        &self,
        former: BTreeMap<SubscriberId, FormerFlows>,
        turn: &Mutex<()>,
    ) -> Option<()> {
        if former.is_empty() {
            return Some(());
        }
        let (_turn, former) = (turn.lock().await, Arc::new(former));
        let (theirs, mut flows) = (former.clone(), Vec::new());
        let is_theirs = move |it: &Flow<L>| {
            (it.is_flow() || it.is_lease()) && !it.is_resting() && theirs.contains_key(&it.subscriber())
        };
        let Tenure { node, shard, .. } = &self.tenure;
        walk::records(node, *shard, walk::BETWEEN_PIECES, is_theirs, |_, flow| flows.push(*flow))
            .await?
            .then_some(())?;
        let end = move |function: &mut Middlebox<L>, state: &mut State<'_, L>, flow: Flow<L>| {
            Some(function.end_former(state, former[&flow.subscriber()], &flow))
        };
        self.tenure.transact(flows, end).await.map(drop)
    }
}

/// This node's ownership of a shard, for as long as the epoch lasts.
struct Tenure {
    node: Handle,
    shard: ShardId,
    mark: Mark,
}

impl Tenure {
    async fn begin<L: Layout>(node: Handle, shard: ShardId) -> Option<Self> {
        let mark = move |engine: &mut Engine<Middlebox<L>>, _| engine.mark(shard);
        (shard.0 < within(&*node.plan()).shards()).then_some(())?;
        Some(Self { mark: node.ask_worker(node.worker_of(shard), mark).await??, node, shard })
    }

    /// Runs a transaction for each of the `items`. `None` unless all have succeeded, and no takeover can undo what they have done or seen.
    async fn transact<L: Layout, T: Send + 'static, U: Send + 'static>(
        &self,
        mut items: Vec<T>,
        run: impl Fn(&mut Middlebox<L>, &mut State<'_, L>, T) -> Option<U> + Clone + Send + 'static,
    ) -> Option<Vec<U>> {
        let (&Self { ref node, shard, mark }, mut results) = (self, Vec::new());
        while !items.is_empty() {
            let (piece, run) = (items.split_off(items.len().saturating_sub(Handle::CHANGES)), run.clone());
            let work = move |engine: &mut Engine<Middlebox<L>>, now| {
                engine.has_committed(mark)?;
                let one = |item| engine.transact(now, shard, |function, state| run(function, state, item))?;
                piece.into_iter().map(one).collect::<Option<Vec<_>>>()
            };
            results.extend(node.ask_worker(node.worker_of(shard), work).await??);
            if !items.is_empty() {
                sleep(walk::BETWEEN_PIECES).await;
            }
        }
        self.confirm::<L>().await.map(|()| results)
    }

    /// `None` unless the backups have everything so far, and the epoch has not ended.
    async fn confirm<L: Layout>(&self) -> Option<()> {
        let &Self { ref node, shard, mark } = self;
        node.wait_for_backups(shard).await?.then_some(())?;
        let lasts = move |engine: &mut Engine<Middlebox<L>>, _| engine.has_committed(mark).map(drop);
        node.ask_worker(node.worker_of(shard), lasts).await?
    }
}

fn by_shard<T>(items: impl Iterator<Item = (ShardId, T)>) -> impl Iterator<Item = (ShardId, Vec<T>)> {
    let mut shares = BTreeMap::<_, Vec<_>>::new();
    items.for_each(|(shard, item)| shares.entry(shard).or_default().push(item));
    shares.into_iter()
}

/// Runs each shard's `work`, and returns the results of what has succeeded.
async fn at_once<T: Send + 'static>(work: Vec<impl Future<Output = Option<T>> + Send + 'static>) -> Vec<T> {
    let (places, mut running) = (Arc::new(Semaphore::new(SHARDS_AT_ONCE)), JoinSet::new());
    for work in work {
        let place = places.clone().acquire_owned();
        running.spawn(async move {
            let _place = place.await;
            work.await
        });
    }
    running.join_all().await.into_iter().flatten().collect()
}
