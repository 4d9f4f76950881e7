//! Does what other nodes ask of this one by [courier](super::courier).

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use keel_functions::Sinks;
use keel_state::Member;
use tokio::sync::mpsc::{self, Receiver};
use tokio::task::spawn_blocking;

use super::courier::{Call, Courier, Errand, Inbox, QUEUE};
use super::stand_in::StandIn;
use super::twins::recall;
use super::{Entry, Host, LocalDisk};

/// Entries, by the run that has sent them.
type Batch = BTreeMap<Member, Vec<Entry>>;

pub(super) async fn serve(
    courier: &Courier,
    mut inbox: Inbox,
    host: &impl Host,
    disk: &LocalDisk,
    stand_in: &StandIn,
) {
    // A disk or a worker may hang, and the answers to this node's own errands must not wait for those.
    let [
        (to_store, stores),
        (to_keep, keeps),
        (to_defer, deferrals),
        (to_confirm, confirmations),
        (to_recall, mut recalls),
    ] = [(); 5].map(|()| mpsc::channel(QUEUE));
    let sort = async {
        while let Some(call) = courier.receive(&mut inbox).await {
            match call.errand {
                Errand::Store if call.entries.is_empty() => courier.answer(&call, &Ok(())),
                Errand::Store => _ = to_store.try_send(call),
                Errand::Keep => _ = to_keep.try_send(call),
                Errand::Defer => _ = to_defer.try_send(call),
                Errand::Recall => _ = to_recall.try_send(call),
                Errand::Confirm => _ = to_confirm.try_send(call),
                Errand::Deliver => courier.answer(&call, &stand_in.deliver_for(call.from, &call.entries)),
            }
        }
    };
    let all = |batch: Batch| Vec::from_iter(batch.into_values().flatten());
    let confirm = async |batch| {
        let (host, entries) = (host.clone(), all(batch));
        stand_in.forget_orphans(&entries);
        Ok(spawn_blocking(move || host.confirm(entries, Sinks::COLLECTOR)).await?)
    };
    let answer_recalls = async {
        // A call is repeated for as long as the files are being read.
        let mut answers = BTreeMap::new();
        while let Some(call) = recalls.recv().await {
            if answers.get(&call.from).is_none_or(|(id, _)| *id != call.id) {
                answers
                    .insert(call.from, (call.id, recall(&disk.arrears, call.from.node, &call.entries).await));
            }
            courier.answer(&call, &answers[&call.from].1);
        }
    };
    tokio::select! {
        () = sort => {}
        () = together(courier, stores, async |batch| disk.append(host.plan(), all(batch)).await) => {}
        () = together(courier, keeps, async |batch| stand_in.keep_for(batch).await) => {}
        () = together(courier, deferrals, async |batch| stand_in.owe(batch).await) => {}
        () = answer_recalls => {}
        () = together(courier, confirmations, confirm) => {}
    }
}

/// All the calls that wait are done at once, since a sync takes as long for one as for many. A call that was repeated
/// while a slow disk worked on it is only answered.
async fn together(courier: &Courier, mut queue: Receiver<Call>, work: impl AsyncFn(Batch) -> Result<()>) {
    let (mut calls, mut done) = (Vec::new(), BTreeSet::new());
    while queue.recv_many(&mut calls, QUEUE).await > 0 {
        let mut batch = Batch::new();
        for call in calls.iter().filter(|call| done.insert((call.from, call.id))) {
            batch.entry(call.from).or_default().extend(&call.entries);
        }
        let outcome = work(batch).await;
        done = calls.iter().filter(|_| outcome.is_ok()).map(|call| (call.from, call.id)).collect();
        calls.drain(..).for_each(|call| courier.answer(&call, &outcome));
    }
}
