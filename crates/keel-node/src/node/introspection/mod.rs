//! Answers the operator's questions by looking in on the other threads between their rounds.

mod checks;
mod conversion;
mod evidence;
mod readers;

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use keel_etcd::{ClusterSpec, Etcd};
use keel_state::{Formats, ShardId};
use tokio::sync::watch;
use tokio::time::timeout;

use super::audit_log::AuditLog;
use super::control_thread::ControlThread;
use super::etcd_damage::EtcdDamage;
use super::etcd_members::EtcdMembers;
use super::fencing::FencingFaults;
use super::handle::{Handle, inspect};
use super::kernel_drops::KernelDrops;
use super::own_file::OwnFile;
use super::spares::Spares;
use super::worker::WorkerView;
use crate::admin::{
    Caller, NodeStatus, NodeView, Recollection, Request, Responder, Response, SearchedShards,
};
use crate::commands::trial;
use crate::config::policy;
use crate::formats_in_use::FormatsInUse;
use crate::function::Extension;

/// No command waits longer. With a stuck worker, its questions would otherwise take up every connection for good.
const STATUS_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(super) struct Introspection {
    pub cluster: String,
    pub spec: ClusterSpec,
    pub handle: Handle,
    pub own_file: OwnFile,
    pub audit_log: AuditLog,
    pub formats: FormatsInUse,
    pub notes: Vec<String>,
    pub etcd: Etcd,
    pub etcd_damage: EtcdDamage,
    pub etcd_members: EtcdMembers,
    pub fencing_faults: FencingFaults,
    pub spares: Spares,
    pub searched: watch::Sender<Option<SearchedShards>>,
    /// See [`NodeStatus::rejudged`].
    pub rejudged: watch::Sender<u64>,
    pub kernel_drops: KernelDrops,
    pub extension: Arc<dyn Extension>,
}

impl Deref for Introspection {
    type Target = Handle;

    fn deref(&self) -> &Handle {
        &self.handle
    }
}

impl Responder for Introspection {
    async fn respond(&self, caller: &Caller, request: Request) -> Option<Response> {
        if let Err(why) = self.admit(caller, &request) {
            return Some(Response::Refused(why));
        }
        Some(match request {
            Request::Status => {
                Response::Status(Box::new(timeout(STATUS_PATIENCE, self.status()).await.ok()??))
            }
            Request::Evidence => Response::Evidence(Box::new(self.evidence().await?)),
            Request::Flows { shard, from, selection, kill } => {
                let plan = self.plan.get();
                let judges = selection.policy..=selection.last_policy.unwrap_or(u64::MAX);
                if selection.forbidden && !judges.contains(&plan.policy().version) {
                    return Some(Response::Flows(None));
                }
                let judge = (kill && selection.forbidden).then(|| plan.clone());
                Response::Flows(self.flows(shard, from, plan.chooser(&selection, kill)?, kill, judge).await?)
            }
            Request::Policy => Response::Policy(policy::text(self.plan.get().policy())),
            Request::History => Response::History(self.inspect_control_thread(ControlThread::history).await?),
            Request::Searched => Response::Searched(self.searched.borrow().clone()),
            Request::Credits => Response::Credits(self.credits().await?),
            Request::Verify(shards) => Response::Verify(self.verify(shards).await?),
            Request::Findings => Response::Findings(self.findings().await?),
            Request::Recall => Response::Recall(Box::new(self.recollection().await?)),
            Request::Record(invocation) => Response::Record(self.audit_log.record(caller, invocation).await),
            Request::AuditLog(most) => Response::AuditLog(self.audit_log.newest(most).await),
            Request::Function(request) => Response::Function(self.extension.respond(request).await?),
            Request::Convert { shard, from, format } => {
                Response::Convert(self.convert(shard, from, format).await)
            }
        })
    }

    fn formats(&self) -> Formats {
        self.formats.get()
    }
}

impl Introspection {
    pub async fn view(&self) -> Option<NodeView> {
        self.inspect_control_thread(ControlThread::view).await
    }

    async fn credits(&self) -> Option<Vec<crate::admin::CreditSeen>> {
        let mut credits = Vec::new();
        for worker in 0..self.workers.len() {
            credits.extend(self.drive(worker, |engine, now| engine.credits(now)).await?);
        }
        Some(credits)
    }

    pub async fn status(&self) -> Option<NodeStatus> {
        let (mut view, mut counters) = self
            .inspect_control_thread(|control_thread| {
                (control_thread.view(), control_thread.counters().collect::<Vec<_>>())
            })
            .await?;
        view.etcd_is_behind |= self.plan.is_lost_from_etcd();
        let node = view.me.name.clone();

        let rejudged = *self.rejudged.borrow();
        let mut status = NodeStatus {
            view,
            // Each worker has it by the time that it answers below.
            policy: self.plan.get().policy().version,
            rejudged,
            file: self.own_file.standing(),
            etcd_damage: self.etcd_damage.warnings(),
            etcd_members: self.etcd_members.states(&self.etcd),
            etcd_members_out: self.etcd_members.out(),
            etcd_alarms: self.etcd_members.alarms(),
            warnings: self
                .etcd_members
                .warnings()
                .into_iter()
                .chain(self.fencing_faults.warnings())
                .chain(self.inspect_control_thread(ControlThread::warnings).await?)
                .chain(trial::pending(self.plan.get().policy()))
                .chain(keel_wire::link_warnings(&node))
                .collect(),
            notes: self.notes.clone(),
            room: 0,
            memory: Default::default(),
            lacks: self.plan.get().lacks(),
            function: self.extension.status().await?,
            differing: self.differing().await?,
            shards: Vec::new(),
            fills: Vec::new(),
            counters: self.kernel_drops.counters().collect(),
            recent_drops: self.kernel_drops.recent(),
            rest: Some(self.plan.get().rest()),
        };
        for worker in &self.workers {
            let look =
                |worker: &WorkerView<'_>| (worker.engine.copies(), worker.engine.fills(), worker.counters());
            let (shards, fills, more) = inspect(worker, look).await?;
            status.shards.extend(shards);
            status.fills.extend(fills);
            counters.extend(more);
        }
        (status.room, status.memory) = self.spares.room(&status.shards);
        counters.into_iter().for_each(|(name, count)| *status.counters.entry(name).or_default() += count);
        Some(status)
    }

    async fn recollection(&self) -> Option<Recollection> {
        let (view, registrations) = self
            .inspect_control_thread(|control_thread| (control_thread.view(), control_thread.registrations()))
            .await?;
        let entries =
            (0..).zip(view.map).filter_map(|(shard, entry)| Some((ShardId(shard), entry?))).collect();
        let (cluster, spec) = (self.cluster.clone(), self.spec.clone());
        let plan = self.plan.get();
        let policy = (plan.policy().version, policy::text(plan.policy()));
        let refused_policy = self.etcd_damage.refused_policy();
        Some(Recollection {
            cluster,
            spec,
            formats: view.formats,
            policy,
            refused_policy,
            me: view.me,
            registrations,
            entries,
            before_trial: self.plan.before_trial(),
        })
    }
}
