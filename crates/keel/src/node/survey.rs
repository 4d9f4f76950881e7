//! Answers the operator's questions by looking in on the other threads between their rounds.

use keel_etcd::Charter;
use keel_functions::Flow;
use keel_state::{Report, ShardId, Slot, Standing};
use tokio::sync::oneshot;
use zerocopy::IntoBytes;

use super::mailbox::Sender;
use super::pulse::{Input, Pulse};
use super::spares::Spares;
use super::worker::{Command, Worker};
use crate::admin::{Filter, FlowPage, NodeStatus, NodeView, Recollection, Request, Responder, Response};

/// Records that a worker copies out in one go: about a tenth of a millisecond's work.
const PAGE: usize = 4096;

#[derive(Clone)]
pub(super) struct Survey {
    pub cluster: String,
    pub charter: Charter,
    pub pulse: Sender<Input>,
    pub spares: Spares,
    pub workers: Vec<Sender<Command>>,
}

impl Responder for Survey {
    async fn respond(&self, request: Request) -> Option<Response> {
        Some(match request {
            Request::Status => Response::Status(Box::new(self.status().await?)),
            Request::Flows { shard, from, filter } => {
                Response::Flows(self.flows(shard, from, &filter).await?)
            }
            Request::Recall => Response::Recall(Box::new(self.recollection().await?)),
        })
    }
}

impl Survey {
    pub async fn view(&self) -> Option<NodeView> {
        self.inspect_pulse(Pulse::view).await
    }

    async fn status(&self) -> Option<NodeStatus> {
        let (view, mut counters) =
            self.inspect_pulse(|pulse| (pulse.view(), pulse.counters().collect::<Vec<_>>())).await?;

        let mut status =
            NodeStatus { view, room: self.spares.room(), shards: Vec::new(), counters: Default::default() };
        for worker in &self.workers {
            let (shards, more) =
                inspect(worker, |worker| (copies(worker), worker.counters().collect::<Vec<_>>())).await?;
            status.shards.extend(shards);
            counters.extend(more);
        }
        counters.into_iter().for_each(|(name, count)| *status.counters.entry(name).or_default() += count);
        Some(status)
    }

    async fn recollection(&self) -> Option<Recollection> {
        let (view, registrations) = self.inspect_pulse(|pulse| (pulse.view(), pulse.registrations())).await?;
        let entries =
            (0..).zip(view.map).filter_map(|(shard, entry)| Some((ShardId(shard), entry?))).collect();
        let (cluster, charter) = (self.cluster.clone(), self.charter.clone());
        Some(Recollection { cluster, charter, me: view.me, registrations, entries })
    }

    /// `None` if its mailbox is full.
    async fn inspect_pulse<T: Send + 'static>(&self, look: fn(&Pulse) -> T) -> Option<T> {
        let (answer, answered) = oneshot::channel();
        self.pulse.try_send(Input::Inspect(Box::new(move |pulse| drop(answer.send(look(pulse))))));
        answered.await.ok()
    }

    /// The inner `None` means that this node does not own the shard.
    async fn flows(&self, shard: ShardId, from: Slot, filter: &Filter) -> Option<Option<FlowPage>> {
        let copy_out = move |worker: &Worker| {
            let now = worker.engine().owned_time(crate::now(), shard)?;
            let mut records = worker.engine().store(shard)?.records_from(from);
            let flows: Vec<Flow> = records.by_ref().take(PAGE).map(|(_, flow)| *flow).collect();
            Some((now, flows, records.next().map(|(slot, _)| slot)))
        };
        let page = inspect(&self.workers[shard.worker(self.workers.len())], copy_out).await?;
        Some(page.map(|(now, mut flows, next)| {
            flows.retain(|flow| filter.admits(flow));
            FlowPage { now_ms: now.0, records: flows.as_bytes().to_vec(), next }
        }))
    }
}

fn copies(worker: &Worker) -> Vec<(Report, usize)> {
    let held = worker.engine().standings().filter(|report| report.standing != Standing::Bystander);
    held.map(|report| (report, worker.engine().store(report.shard).map_or(0, |store| store.flows())))
        .collect()
}

/// `None` if the worker's mailbox is full.
async fn inspect<T: Send + 'static>(
    worker: &Sender<Command>,
    look: impl FnOnce(&Worker) -> T + Send + 'static,
) -> Option<T> {
    let (answer, answered) = oneshot::channel();
    worker.try_send(Command::Inspect(Box::new(|worker| drop(answer.send(look(worker))))));
    answered.await.ok()
}
