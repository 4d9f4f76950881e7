//! An owner's part: ends the flows that the next customer must not inherit, and then has the messages stored in their sessions' shards.
//!
//! The two may be on different nodes, so no transaction covers both. Instead the owner of the flows has a subscriber to itself from its
//! first look until its answer: within the node by a [claim](super::claims), and in the cluster by doing it all in one epoch.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use keel_functions::{
    FormerFlows, Handover, Layout, Middlebox, Obstacle, Plan, SessionReport, State, SubscriberName,
};
use keel_node::node::Handle;
use keel_state::{Engine, Mark, ShardId};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::claims::Claims;
use super::owners::Owners;
use super::prefixes;
use crate::admin::{
    Notice, Notices, OtherSessions, Outcomes, SessionUpdate, SessionUpdates, SharedHandover, SharedHandovers,
};
use crate::block_log::Host;
use crate::node::log_host::LogHost;
use crate::node::walk;
use crate::plan::within;

/// Shards that wait for their backups at the same time.
const SHARDS_AT_ONCE: usize = 16;
/// Each has one of the node's 64 connections while it asks other nodes, whose own questions must find one too.
const BATCHES_AT_ONCE: usize = 32;
/// Of handovers, before a worker goes back to its packets.
const STEPS_AT_ONCE: usize = 4 * Handle::CHANGES;
/// Subscribers that one transaction looks up.
const LOOKS_AT_ONCE: usize = 8;

pub(in crate::node) struct Sessions {
    batches: Semaphore,
    claims: Claims,
}

impl Default for Sessions {
    fn default() -> Self {
        Self { batches: Semaphore::new(BATCHES_AT_ONCE), claims: Claims::default() }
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
        let (mut waiting, mut outcomes) = (BTreeMap::<_, VecDeque<_>>::new(), Outcomes::new());
        notices.into_iter().for_each(|it| waiting.entry(it.subscriber).or_default().push_back(it));
        // What a message ends depends on those before it, so a round takes one for each subscriber.
        while !waiting.is_empty() {
            let round = Vec::from_iter(waiting.values_mut().filter_map(VecDeque::pop_front));
            let settled = settle(host, owners, round).await;
            waiting.retain(|&subscriber, rest| {
                let outcome = settled.get(&subscriber);
                let goes_on = matches!(outcome, Some(None)) && !rest.is_empty();
                outcomes.extend(outcome.filter(|_| !goes_on).map(|&it| (subscriber, it)));
                goes_on
            });
        }
        outcomes
    }
}

/// For `notices` about different subscribers.
async fn settle<L: Layout>(
    host: &LogHost<L>,
    owners: &Owners,
    notices: Vec<Notice>,
) -> BTreeMap<SubscriberName, Option<Obstacle>> {
    let update = |Notice { shard, subscriber, report }| {
        (shard, SessionUpdate { subscriber, reports: vec![report], ended: None })
    };
    let look = |(shard, updates)| Share::look::<L>(host.node.clone(), shard, updates);
    let shares = at_once(Vec::from_iter(by_shard(notices.into_iter().map(update)).map(look))).await;

    let mut outcomes = offer(host, owners, &shares, |_| true).await;
    let former_flows = |update: &SessionUpdate| match outcomes.get(&update.subscriber) {
        Some(&Some(Obstacle::Flows(former))) => Some(former),
        _ => None,
    };
    let plan = host.plan();
    let clear = |mut share: Share| {
        let (host, owners) = (host.clone(), owners.clone());
        let (shared, own): (Vec<_>, Vec<_>) = (share.updates.iter().enumerate())
            .filter_map(|(at, it)| Some((at, it.subscriber, former_flows(it)?)))
            .partition(|&(_, name, _)| is_shared(&plan, name));
        async move {
            let handovers = own.iter().map(|&(_, name, former)| Handover::new(name.id(), former)).collect();
            let done = share.tenure.hand_over::<L>(handovers).await?;
            own.into_iter().zip(done).for_each(|((at, ..), it)| share.updates[at].ended = Some(it.ended()));
            for (at, prefix, former) in shared {
                let report = *share.updates[at].reports.last()?;
                share.updates[at].ended = hand_over_everywhere(&host, &owners, prefix, report, former).await;
            }
            Some(share)
        }
    };
    let shares = at_once(Vec::from_iter(shares.into_iter().map(clear))).await;
    let later = offer(host, owners, &shares, |it| former_flows(it).is_some()).await;
    outcomes.extend(later);

    let confirm = |share: Share| async move { share.tenure.confirm::<L>().await.map(|()| share.updates) };
    let updates = at_once(Vec::from_iter(shares.into_iter().map(confirm))).await.into_iter().flatten();
    updates.filter_map(|it| outcomes.remove_entry(&it.subscriber)).collect()
}

fn is_shared(plan: &Plan, name: SubscriberName) -> bool {
    prefixes::sharing(plan, name).next().is_some()
}

/// For the subscribers that share the record of a `prefix`, who may be in any shard. Returns the flows that have surely ended.
async fn hand_over_everywhere<L: Layout>(
    host: &LogHost<L>,
    owners: &Owners,
    prefix: SubscriberName,
    report: SessionReport,
    former: FormerFlows,
) -> Option<FormerFlows> {
    // Nodes of format 16 cannot be asked, and leave those flows.
    if host.node.format().await?.runtime < 17 {
        return Some(former);
    }
    // This record has not heard of sessions with other prefixes. Nor has it of those before format 17, as its first subscriber's has.
    let plan = host.plan();
    let first = prefixes::parts(&plan, prefix).next()?;
    let ask = |subscriber| {
        let shard = plan.shard_of_session(subscriber);
        (shard, Notice { shard, subscriber, report })
    };
    let questions = Vec::from_iter(prefixes::overlapping(&plan, prefix).into_iter().chain([first]).map(ask));
    let (asked, answers) = (questions.len(), owners.tell(host, questions, OtherSessions).await);
    (answers.len() == asked).then_some(())?;
    let spared =
        Vec::from_iter(answers.into_iter().filter_map(|(name, has_another)| has_another.then_some(name)));
    if spared.contains(&first) {
        return Some(former);
    }
    let (shards, handover) =
        ((0..plan.shards()).map(ShardId), SharedHandover { prefix, former, report, spared });
    let items = shards.clone().map(|shard| (shard, (shard, handover.clone()))).collect();
    let outcomes = owners.tell(host, items, SharedHandovers).await;
    let ended = |(_, it)| if let Some(Obstacle::Flows(ended)) = it { Some(ended) } else { None };
    let ended = Vec::from_iter(outcomes.into_iter().filter_map(ended));
    (ended.len() == shards.len()).then(|| least_of(former, ended))
}

/// Handovers that were in doubt all say the same, and the others say `former`.
fn least_of(former: FormerFlows, ended: impl IntoIterator<Item = FormerFlows>) -> FormerFlows {
    ended.into_iter().find(|&it| it != former).unwrap_or(former)
}

/// For the owner of those records' shards.
pub(in crate::node) async fn find_other_sessions<L: Layout>(
    node: &Handle,
    OtherSessions(notices): OtherSessions,
) -> Vec<(SubscriberName, bool)> {
    let find = |node, shard, notices| async move {
        let look = |function: &mut Middlebox<L>, state: &mut State<'_, L>, it: Notice| {
            Some((it.subscriber, function.has_another_session(state, it.subscriber, &it.report)))
        };
        Tenure::begin::<L>(node, shard).await?.transact(notices, look).await
    };
    let shares = by_shard(notices.into_iter().map(|it| (it.shard, it)));
    at_once(Vec::from_iter(shares.map(|(shard, notices)| find(node.clone(), shard, notices)))).await.concat()
}

/// For the owner of those shards.
pub(in crate::node) async fn hand_over_shared<L: Layout>(
    node: &Handle,
    SharedHandovers(items): SharedHandovers,
) -> Outcomes {
    let (plan, mut members) = (within(&*node.plan()).clone(), BTreeMap::new());
    let work = |(shard, SharedHandover { prefix, former, report, spared })| {
        let by_shard = members
            .entry(prefix)
            .or_insert_with(|| BTreeMap::from_iter(by_shard(prefixes::sharing(&plan, prefix))));
        let mut here: Vec<SubscriberName> = by_shard.remove(&shard).unwrap_or_default();
        here.retain(|name| !spared.iter().any(|it| it.network().contains(&name.network())));
        let node = node.clone();
        async move {
            let look =
                move |function: &mut Middlebox<L>, state: &mut State<'_, L>, names: Vec<SubscriberName>| {
                    let mut with_flows = Vec::new();
                    for name in names {
                        with_flows.extend(function.has_flows_of(state, name.id())?.then_some(name));
                    }
                    Some(with_flows)
                };
            let judge = move |function: &mut Middlebox<L>, state: &mut State<'_, L>, name: SubscriberName| {
                Some(
                    (!function.has_another_session(state, name, &report))
                        .then(|| Handover::new(name.id(), former)),
                )
            };
            let tenure = Tenure::begin::<L>(node, shard).await?;
            let found =
                tenure.transact(here.chunks(LOOKS_AT_ONCE).map(<[_]>::to_vec).collect(), look).await?;
            let handovers = tenure.transact(found.concat(), judge).await?;
            let done = tenure.hand_over::<L>(handovers.into_iter().flatten().collect()).await?;
            Some((prefix, Some(Obstacle::Flows(least_of(former, done.iter().map(Handover::ended))))))
        }
    };
    at_once(Vec::from_iter(items.into_iter().map(work))).await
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
    /// Notes which of them have no flows, and so need no handover.
    async fn look<L: Layout>(node: Handle, shard: ShardId, updates: Vec<SessionUpdate>) -> Option<Self> {
        let look = |function: &mut Middlebox<L>, state: &mut State<'_, L>, update: SessionUpdate| {
            let has_flows = function.has_flows_of(state, update.subscriber.id())?
                || is_shared(function.plan(), update.subscriber);
            Some(SessionUpdate { ended: (!has_flows).then_some(FormerFlows::All), ..update })
        };
        let tenure = Tenure::begin::<L>(node, shard).await?;
        Some(Self { updates: tenure.transact(updates, look).await?, tenure })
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

    /// Returns them once they are done, and the backups know.
    async fn hand_over<L: Layout>(&self, mut handovers: Vec<Handover<L>>) -> Option<Vec<Handover<L>>> {
        let (&Self { ref node, shard, mark }, mut done) = (self, 0);
        while done < handovers.len() {
            let work = move |engine: &mut Engine<Middlebox<L>>, now| {
                engine.has_committed(mark)?;
                for step in 0..STEPS_AT_ONCE {
                    let Some(handover) = handovers.get_mut(done) else { break };
                    match engine.transact(now, shard, |function, state| function.hand_over(state, handover)) {
                        // The log may be full of the steps so far.
                        None if step > 0 => break,
                        outcome => outcome??,
                    }
                    done += usize::from(handover.is_done());
                }
                Some((handovers, done))
            };
            (handovers, done) = node.ask_worker(node.worker_of(shard), work).await??;
            // That also leaves the worker time, and the log room.
            self.confirm::<L>().await?;
        }
        Some(handovers)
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
