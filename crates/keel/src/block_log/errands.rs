//! Does what other nodes ask of this one by [courier](super::courier).

use anyhow::anyhow;
use keel_functions::Sinks;
use tokio::sync::mpsc::{self, Receiver};
use tokio::task::spawn_blocking;

use super::courier::{Call, Courier, Errand, Inbox, QUEUE};
use super::stand_in::StandIn;
use super::{Host, LocalDisk};

/// `stand_in` is there if the node has a collector.
pub(super) async fn serve(
    courier: &Courier,
    mut inbox: Inbox,
    host: &impl Host,
    disk: &LocalDisk,
    stand_in: Option<&StandIn>,
) {
    // A disk or a worker may hang, and the answers to this node's own errands must not wait for those.
    let ((to_store, stores), (to_confirm, confirmations)) = (mpsc::channel(QUEUE), mpsc::channel(QUEUE));
    let sort = async {
        while let Some(call) = courier.receive(&mut inbox).await {
            match (call.errand, stand_in) {
                (Errand::Store, _) if call.entries.is_empty() => courier.answer(&call, &Ok(())),
                (Errand::Store, _) => _ = to_store.try_send(call),
                (Errand::Confirm, _) => _ = to_confirm.try_send(call),
                (Errand::Deliver, Some(it)) => {
                    courier.answer(&call, &it.deliver_for(call.from, &call.entries))
                }
                (Errand::Keep, Some(it)) => {
                    it.keep_for(call.from, &call.entries);
                    courier.answer(&call, &Ok(()));
                }
                (Errand::Deliver | Errand::Keep, None) => {
                    courier.answer(&call, &Err(anyhow!("it has no collector")))
                }
            }
        }
    };
    let confirm = async |entries| {
        let host = host.clone();
        Ok(spawn_blocking(move || host.confirm(entries, Sinks::COLLECTOR)).await?)
    };
    tokio::select! {
        () = sort => {}
        () = together(courier, stores, async |entries| disk.append(host.plan(), entries).await) => {}
        () = together(courier, confirmations, confirm) => {}
    }
}

/// All the calls that wait are done at once, since a sync takes as long for one as for many.
async fn together(
    courier: &Courier,
    mut queue: Receiver<Call>,
    work: impl AsyncFn(Vec<super::Entry>) -> anyhow::Result<()>,
) {
    let mut calls = Vec::new();
    while queue.recv_many(&mut calls, QUEUE).await > 0 {
        let outcome = work(calls.iter().flat_map(|call| &call.entries).copied().collect()).await;
        calls.drain(..).for_each(|call| courier.answer(&call, &outcome));
    }
}
