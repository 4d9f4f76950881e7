//! Answers the operator's questions by looking in on the other threads between their rounds.

use std::time::Duration;

use keel_cluster::{Health, Registration};
use keel_etcd::Charter;
use keel_functions::{Flow, Sinks};
use keel_state::{Report, ShardId, Slot, Standing};
use tokio::sync::oneshot;
use zerocopy::IntoBytes;

use super::mailbox::Sender;
use super::policy::CurrentPlan;
use super::pulse::{Input, Pulse};
use super::spares::Spares;
use super::worker::{Command, Worker};
use crate::admin::{Filter, FlowPage, NodeStatus, NodeView, Recollection, Request, Responder, Response};
use crate::block_log::{self, Entry, Files, Troubles};
use crate::config::policy;

/// Records that a worker copies out in one go: about a tenth of a millisecond's work.
const PAGE: usize = 4096;
/// Likewise for flows that it ends, and events of the port-block log that it confirms.
const CHANGES: usize = 128;
/// For the packets.
const BETWEEN_CONFIRMATIONS: Duration = Duration::from_millis(1);

#[derive(Clone)]
pub(super) struct Survey {
    pub cluster: String,
    pub charter: Charter,
    pub plan: CurrentPlan,
    pub pulse: Sender<Input>,
    pub spares: Spares,
    pub workers: Vec<Sender<Command>>,
    pub log: Option<Files>,
    pub log_troubles: Troubles,
}

impl Responder for Survey {
    async fn respond(&self, request: Request) -> Option<Response> {
        Some(match request {
            Request::Status => Response::Status(Box::new(self.status().await?)),
            Request::Flows { shard, from, filter, kill } => {
                Response::Flows(self.flows(shard, from, &filter, kill).await?)
            }
            Request::Policy => Response::Policy(policy::text(self.plan.get().policy())),
            Request::History => Response::History(self.inspect_pulse(Pulse::history).await?),
            Request::Recall => Response::Recall(Box::new(self.recollection().await?)),
            Request::Store(entries) => {
                Response::Stored(self.with_log(move |log| log.append(&entries)).await?)
            }
            Request::BlockEvents { block, times } => {
                let shard = self.plan.get().shard_of_external(*block.ip()).unwrap_or_default();
                Response::BlockEvents(self.with_log(move |log| log.search(shard, block, times)).await?)
            }
        })
    }
}

impl block_log::Host for Survey {
    fn confirm(&self, entries: Vec<Entry>, sinks: Sinks) {
        for (number, worker) in self.workers.iter().enumerate() {
            let its_own = entries.iter().filter(|(shard, _)| shard.worker(self.workers.len()) == number);
            for piece in its_own.copied().collect::<Vec<_>>().chunks(CHANGES) {
                worker.send(Command::Confirm(piece.to_vec(), sinks));
                std::thread::sleep(BETWEEN_CONFIRMATIONS);
            }
        }
    }

    async fn peers(&self) -> Vec<Registration> {
        let Some(NodeView { mut members, health, .. }) = self.view().await else { return Vec::new() };
        members.retain(|node| health.get(&node.member.node).copied().is_some_and(Health::in_contact));
        members
    }
}

impl Survey {
    pub async fn view(&self) -> Option<NodeView> {
        self.inspect_pulse(Pulse::view).await
    }

    pub async fn status(&self) -> Option<NodeStatus> {
        let (view, mut counters) =
            self.inspect_pulse(|pulse| (pulse.view(), pulse.counters().collect::<Vec<_>>())).await?;

        let mut status = NodeStatus {
            view,
            // Each worker has it by the time that it answers below.
            policy: self.plan.get().policy().version,
            room: self.spares.room(),
            log_backlog: 0,
            log_troubles: self.log_troubles.list(),
            shards: Vec::new(),
            counters: Default::default(),
        };
        for worker in &self.workers {
            let look =
                |worker: &Worker| (copies(worker), backlog(worker), worker.counters().collect::<Vec<_>>());
            let (shards, backlog, more) = inspect(worker, look).await?;
            status.log_backlog += backlog;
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
        let plan = self.plan.get();
        let policy = (plan.policy().version, policy::text(plan.policy()));
        Some(Recollection { cluster, charter, policy, me: view.me, registrations, entries })
    }

    /// On another thread, since this one also talks to etcd in a failover.
    async fn with_log<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Files) -> anyhow::Result<T> + Send + 'static,
    ) -> Option<Result<T, String>> {
        let Some(log) = self.log.clone() else { return Some(Err("it keeps no log".to_owned())) };
        tokio::task::spawn_blocking(move || work(&log).map_err(|error| format!("{error:#}"))).await.ok()
    }

    /// `None` if its mailbox is full.
    pub async fn inspect_pulse<T: Send + 'static>(&self, look: fn(&Pulse) -> T) -> Option<T> {
        let (answer, answered) = oneshot::channel();
        self.pulse.try_send(Input::Inspect(Box::new(move |pulse| drop(answer.send(look(pulse))))));
        answered.await.ok()
    }

    /// The inner `None` means that this node does not own the shard.
    async fn flows(
        &self,
        shard: ShardId,
        from: Slot,
        filter: &Filter,
        kill: bool,
    ) -> Option<Option<FlowPage>> {
        let copy_out = move |worker: &Worker| {
            let now = worker.engine().owned_time(crate::now(), shard)?;
            let mut records = worker.engine().store(shard)?.records_from(from);
            let flows: Vec<Flow> = records.by_ref().take(PAGE).map(|(_, flow)| *flow).collect();
            Some((now, flows, records.next().map(|(slot, _)| slot)))
        };
        let (worker, plan) = (&self.workers[shard.worker(self.workers.len())], self.plan.get());
        let Some((now, mut flows, next)) = inspect(worker, copy_out).await? else { return Some(None) };
        flows.retain(|flow| filter.admits(&plan, flow));
        for chosen in if kill { std::mem::take(&mut flows) } else { Vec::new() }.chunks(CHANGES) {
            let (answer, answered) = oneshot::channel();
            worker.try_send(Command::End(shard, chosen.to_vec(), answer));
            let Some(ended) = answered.await.ok()? else { return Some(None) };
            flows.extend(ended);
        }
        Some(Some(FlowPage { now_ms: now.0, records: flows.as_bytes().to_vec(), next }))
    }
}

fn copies(worker: &Worker) -> Vec<(Report, usize)> {
    let held = worker.engine().standings().filter(|report| report.standing != Standing::Bystander);
    held.map(|report| (report, worker.engine().store(report.shard).map_or(0, |store| store.flows())))
        .collect()
}

fn backlog(worker: &Worker) -> usize {
    let owned =
        worker.engine().standings().filter(|report| matches!(report.standing, Standing::Owner { .. }));
    owned
        .filter_map(|report| worker.engine().store(report.shard))
        .map(|store| store.derived().backlog())
        .sum()
}

/// `None` if the worker's mailbox is full.
pub(super) async fn inspect<T: Send + 'static>(
    worker: &Sender<Command>,
    look: impl FnOnce(&Worker) -> T + Send + 'static,
) -> Option<T> {
    let (answer, answered) = oneshot::channel();
    worker.try_send(Command::Inspect(Box::new(|worker| drop(answer.send(look(worker))))));
    answered.await.ok()
}
