//! A running node's dealings with etcd, on the main thread. The control thread decides, and never waits for it.

use std::net::Ipv4Addr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use keel_cluster::{Claim, Members, Proposal, Registration};
use keel_etcd::{Contents, Etcd, Update};
use keel_state::Member;
use tokio::sync::Notify;
use tokio::sync::mpsc::Receiver;

use super::control_thread::{ControlThread, Input};
use super::handle::Handle;
use super::infrastructure::Guard;
use super::introspection::Introspection;
use super::mailbox::Sender;
use super::strangers::Strangers;
use crate::config::Config;
use crate::last_run::SeenRevision;

const RECHECK: Duration = Duration::from_secs(1);

/// The nodes that have registered, and what must be told of them.
struct Known {
    me: Member,
    members: Members,
    strangers: Strangers,
    infrastructure: Guard,
}

impl Known {
    fn new(config: &Config, me: &Registration, introspection: &Introspection, strangers: Strangers) -> Self {
        let mut known = Self {
            me: me.member,
            members: Members::default(),
            strangers,
            infrastructure: Guard::start(introspection, config.credentials()),
        };
        known.learn(std::slice::from_ref(me));
        known
    }

    fn learn(&mut self, registrations: &[Registration]) {
        if registrations.iter().filter(|node| self.members.learn(node)).count() > 0 {
            self.strangers.admit(self.me, &self.members);
            self.infrastructure.update(&self.members);
        }
    }
}

/// From now on, the workers get each new policy and the control thread gets every change. Returns what is notified once that
/// thread has been told of the whole cluster.
pub(super) fn follow(
    config: &Config,
    etcd: &Etcd,
    me: &Registration,
    introspection: &Introspection,
    strangers: Strangers,
    seen: SeenRevision,
) -> Arc<Notify> {
    let informed = Arc::new(Notify::new());
    let has_read = informed.clone();
    let (store, me, Introspection { handle, etcd_damage, etcd_members, .. }) =
        (etcd.clone(), me.clone(), introspection.clone());
    let Handle { plan, workers, control_thread, .. } = handle;
    let known = Arc::new(Mutex::new(Known::new(config, &me, introspection, strangers)));
    let config = config.clone();
    tokio::spawn(super::trial::watch(config.clone(), etcd.clone(), introspection.clone()));
    tokio::spawn(super::rejudge::finish(config.clone(), etcd.clone(), introspection.clone()));
    etcd.follow(move |member, update| {
        let is_believed = !matches!(&update, Update::Whole(_, stored) if !stored.is_confirmed());
        if is_believed && let Update::Whole(_, stored) | Update::Changed(stored) = &update {
            seen.raise(stored);
            // Before the control thread hears of the map, so that no worker serves a shard without this.
            let mut known = known.lock().expect("nothing panics under this lock");
            known.learn(&stored.registrations);
            if let Some(policy) = &stored.policy {
                // Every node checks the pool against every node's addresses, so that all decide alike.
                let nodes: Vec<_> = known.members.iter().cloned().collect();
                etcd_damage.note_policy(member, policy, plan.learn(policy, &config, &nodes, &workers));
                control_thread.send(Input::Policy(plan.get()));
            }
        }
        if let Update::Whole(asked_at, stored) = &update {
            plan.check_stored(*asked_at, stored.policy.as_deref());
            etcd_damage.note_keys(member, &stored.unreadable);
            etcd_members.note_reached(&store.endpoint(member));
            stay_registered(&store, stored, &me);
        }
        if let Update::Lost(error) = &update {
            etcd_members.note_lost(&store.endpoint(member), error);
            etcd_damage.forget(member);
        }
        let is_whole = matches!(update, Update::Whole(..));
        control_thread.send(Input::Etcd(Some(member), update));
        is_whole.then(|| has_read.notify_one());
    });
    informed
}

/// Reads etcd again and again while it seems to be behind. A pause of the control thread can make a healthy etcd seem so, and
/// nothing else would end that before a connection broke.
pub(super) async fn recheck_while_behind(etcd: Etcd, introspection: Introspection) {
    loop {
        tokio::time::sleep(RECHECK).await;
        if introspection.inspect_control_thread(ControlThread::finds_etcd_behind).await == Some(true) {
            let asked_at = Instant::now();
            if let Ok(stored) = etcd.read().await {
                introspection.control_thread.send(Input::Etcd(None, Update::Whole(asked_at, stored)));
            }
        }
    }
}

/// Writes the control thread's proposals. Returns when that thread has ended, because this run was replaced.
pub(super) async fn propose(
    etcd: &Etcd,
    proposed: Receiver<Proposal>,
    control_thread: &Sender<Input>,
    seen: &SeenRevision,
) {
    let deliver = |entries| {
        seen.raise(&entries);
        control_thread.send(Input::Etcd(None, Update::Changed(entries)));
    };
    etcd.write_proposals(proposed, deliver).await
}

/// Probes etcd whenever that is `wanted`. One read at a time cannot bury it.
pub(super) async fn probe(etcd: Etcd, wanted: Arc<Notify>, control_thread: Sender<Input>) {
    loop {
        wanted.notified().await;
        let asked_at = Instant::now();
        if etcd.probe().await.is_ok() {
            control_thread.send(Input::ProbeAnswered(asked_at));
        }
    }
}

/// Writes the control thread's claims. One write at a time cannot bury etcd.
pub(super) async fn write_claims(etcd: Etcd, mut claims: Receiver<Claim>) {
    while let Some(claim) = claims.recv().await {
        let _ = etcd.claim(claim).await;
    }
}

/// Whenever the node finds itself `alone`, has etcd's leader step down if that is on the same server.
///
/// If the server has stopped receiving, the other members still hear their leader. They would elect no other for several
/// election timeouts, and meanwhile no failover could be written.
pub(super) async fn step_down_when_alone(etcd: Etcd, server: Ipv4Addr, alone: Arc<Notify>) {
    loop {
        alone.notified().await;
        // A leader that cannot hear never learns that it was obeyed, and one that was not is replaced in the usual way.
        let _ = etcd.step_down(server).await;
    }
}

/// Replaces etcd's leader whenever it was on a server that has `failed`.
pub(super) async fn replace_failed_leaders(etcd: Etcd, mut failed: Receiver<Ipv4Addr>) {
    while let Some(server) = failed.recv().await {
        let etcd = etcd.clone();
        // If this fails, the members' own timeout does the same.
        tokio::spawn(async move { etcd.replace_leader_on(server).await });
    }
}

/// Puts back a registration that etcd has lost, so that a node which starts later finds this one and asks it.
fn stay_registered(etcd: &Etcd, stored: &Contents, me: &Registration) {
    if stored.registrations.iter().all(|other| other.member.node != me.member.node) {
        let (etcd, me) = (etcd.for_repair(), me.clone());
        // If this fails etcd is out of reach, and will be read whole again when it is back.
        tokio::spawn(async move { etcd.register(None, &me).await });
    }
}
