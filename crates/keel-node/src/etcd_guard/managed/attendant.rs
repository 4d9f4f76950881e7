//! The process that stays beside a running member, once the guard has become etcd.
//!
//! It tells the other servers what is on the member's disk, which etcd itself tells nobody while it has no leader. Beside the
//! leader it also changes the members, so that they follow the live servers. It needs no node.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use keel_cluster::Registration;
use keel_etcd::{LocalMember, RaftStatus};
use keel_roster::{Roster, Rosters, Server, State, Step, next_step};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use super::super::disk::LOG;
use super::super::wal::Log;
use super::own_disk::Progress;
use super::report::{self, Activity, Report};
use super::{mended_paths, own_disk};
use crate::config::{EtcdHost, EtcdPort};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// While a change is under way.
const LOOK_CLOSELY_EVERY: Duration = Duration::from_millis(100);
/// For a member that has yet to serve a client, and so probably will not answer.
const FIRST_PATIENCE: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_millis(400);
/// A learner has this long to catch up, however short `etcd.remove_after_s` is.
const TIME_TO_JOIN: Duration = Duration::from_secs(20);
/// A server that has failed to join is the last choice for so many times as long as a learner has.
const PASSED_OVER_FOR: u32 = 10;
/// Members that start together have elected a leader by then.
const TIME_TO_ELECT: Duration = Duration::from_secs(3);

/// Attends to the process `member`. Its standard input is the listener for other servers' calls.
pub async fn run(config: &Path, member: u32) -> Result<()> {
    let host = EtcdHost::load(config)?;
    let listener = TcpListener::from_std(std::io::stdin().as_fd().try_clone_to_owned()?.into())?;
    let endpoint = host.url(EtcdPort::Clients, host.node.address);
    let etcd = LocalMember::new(&endpoint, host.tls.as_ref(), &host.cluster.name).await?;
    let attendant = Arc::new(Attendant { host, config: config.to_owned(), etcd, seen: Mutex::default() });
    let answering = attendant.clone();
    tokio::spawn(report::serve(listener, attendant.host.clone(), move || {
        let attendant = answering.clone();
        async move { attendant.report().await }
    }));
    tokio::spawn(attendant.clone().end_if_superseded(Pid::from_raw(member.cast_signed())));
    let (mut memory, pause) = (Memory::default(), LOOK_EVERY.min(attendant.host.etcd.remove_after() / 4));
    let looking = async {
        loop {
            let is_changing = attendant.look(&mut memory).await;
            sleep(if is_changing == Some(true) { LOOK_CLOSELY_EVERY } else { pause }).await;
        }
    };
    let watching = mended_paths::watch(&attendant.host, async || attendant.report().await);
    tokio::join!(looking, watching).0
}

struct Attendant {
    host: EtcdHost,
    config: PathBuf,
    etcd: LocalMember,
    seen: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    log: Log,
    has_served: bool,
}

#[derive(Default)]
struct Memory {
    /// By the member's id. Every attendant keeps this, so that a new leader does not begin the delay again.
    out_since: BTreeMap<u64, Instant>,
    /// Likewise, the server of each learner that has yet to get a vote, and when it was last listed.
    learners: BTreeMap<u64, (Ipv4Addr, Instant)>,
    refusal: String,
    progress: Option<Progress>,
    /// When the node's file was last changed, and its `cluster.name`.
    named: Option<(SystemTime, String)>,
    /// The last of those names that had nodes.
    cluster: Option<String>,
}

impl Attendant {
    /// A member that has served and now stalls may be the leader, or be ahead of its disk, so nothing is said of it.
    async fn report(&self) -> Option<Report> {
        let lock = || self.seen.lock().expect("nothing panics under this lock");
        let has_served = lock().has_served;
        let status = timeout(if has_served { PATIENCE } else { FIRST_PATIENCE }, self.etcd.status()).await;
        let status = status.ok().and_then(Result::ok);
        let (mut seen, data_dir) = (lock(), &self.host.etcd.data_dir);
        seen.has_served |= status.is_some();
        let RaftStatus { has_leader, leads, committed, .. } =
            status.or((!has_served).then(RaftStatus::default))?;
        seen.log.catch_up(&data_dir.join(LOG)).ok()?;
        let disk = own_disk::describe(data_dir, &seen.log, committed).ok()?;
        let report = Report {
            etcd_id: seen.log.etcd_id,
            most_revision: own_disk::most_revision(data_dir, disk.position),
            disk,
            activity: Activity::Runs { has_leader, leads },
            ..Report::waiting(false)
        };
        Some(report.with_notes(&self.host))
    }

    /// etcd reads its revision before its index, so only a later answer's is sure to be no lower.
    async fn note_progress(&self, noted: &mut Option<Progress>) -> Option<()> {
        let status = async || timeout(PATIENCE, self.etcd.status()).await.ok()?.ok();
        let progress = Progress { index: status().await?.applied, revision: status().await?.revision };
        if *noted != Some(progress) {
            progress.write(&self.host.etcd.data_dir).ok()?;
        }
        *noted = Some(progress);
        Some(())
    }

    /// A member that was let start just as a new etcd took the place of its own would wait for a leader for ever.
    /// Ended, it comes back as a guard.
    async fn end_if_superseded(self: Arc<Self>, member: Pid) {
        loop {
            sleep(TIME_TO_ELECT).await;
            let Some(own) = self.report().await else { continue };
            if self.seen.lock().expect("nothing panics under this lock").has_served {
                return;
            }
            let others =
                report::ask(&self.host, own.rosters().map(Rosters::servers).unwrap_or_default()).await;
            let supersedes = |(&server, it): (&Ipv4Addr, &Report)| match it.etcd_id == own.etcd_id {
                true => it.heir.is_some_and(|heir| heir != server),
                false => matches!(it.activity, Activity::Runs { has_leader: true, .. }),
            };
            if others.given.iter().any(supersedes) {
                warn!("a new etcd takes the place of this member's, so the member is ended");
                _ = kill(member, Signal::SIGKILL);
            }
        }
    }

    /// Returns whether this is the leader, and has a change under way.
    async fn look(&self, memory: &mut Memory) -> Option<bool> {
        let own =
            self.report().await.filter(|it| matches!(it.activity, Activity::Runs { has_leader: true, .. }));
        let Some(own) = own else {
            // It may be this server that is cut off.
            memory.out_since.clear();
            return None;
        };
        self.note_progress(&mut memory.progress).await;
        let roster = &own.rosters()?.applied;
        let mut states = self.judge_members(&own, roster, memory).await;
        memory.learners.extend(roster.seats.iter().map(|seat| (seat.id, (seat.server, Instant::now()))));
        memory.learners.retain(|_, (server, listed_at)| {
            roster.voters().all(|seat| seat.server != *server)
                && listed_at.elapsed() < PASSED_OVER_FOR * self.host.etcd.remove_after().max(TIME_TO_JOIN)
        });
        if !own.leads() || own.rosters()?.logged != *roster {
            return None;
        }
        let mut servers = self.servers(roster, &self.nodes(memory).await?);
        let others = servers.iter().map(|it| it.address).filter(|&server| roster.seat(server).is_none());
        let spares = report::ask(&self.host, others).await.given.into_iter();
        let spares =
            spares.filter(|(_, report)| matches!(report.activity, Activity::Waits { can_join: true, .. }));
        states.extend(spares.map(|(server, _)| (server, State::Spare)));
        for it in &mut servers {
            it.state = states.get(&it.address).copied().unwrap_or(State::Out);
            it.failed_joins = memory.learners.values().filter(|(server, _)| *server == it.address).count();
        }

        let has_learner = roster.seats.iter().any(|seat| !seat.votes);
        let Some(step) = next_step(roster, own.disk.member, &servers, self.host.etcd.max_members) else {
            let is_nearly_dead =
                |since: &Instant| since.elapsed() + LOOK_EVERY >= self.host.etcd.remove_after();
            return Some(has_learner || memory.out_since.values().any(is_nearly_dead));
        };
        match self.etcd.change(step, |server| self.host.url(EtcdPort::Peers, server)).await {
            Ok(()) => info!("etcd's members change: {}", self.describe(step)),
            // etcd refuses, for one, a learner that is still far behind.
            Err(error) => {
                let refusal = format!("etcd has yet to accept that {}: {error}", self.describe(step));
                if std::mem::replace(&mut memory.refusal, refusal.clone()) != refusal {
                    warn!("{refusal}");
                }
                return Some(has_learner);
            }
        }
        Some(true)
    }

    /// A rebuild may give the cluster another name while the member runs on. The file has it before the new cluster has nodes.
    async fn nodes(&self, memory: &mut Memory) -> Option<Vec<Registration>> {
        if let Ok(changed_at) = self.config.metadata().and_then(|it| it.modified())
            && memory.named.as_ref().is_none_or(|(read, _)| *read != changed_at)
            && let Ok(host) = EtcdHost::load_without_keys(&self.config)
        {
            memory.named = Some((changed_at, host.cluster.name));
        }
        let cluster = memory.cluster.get_or_insert_with(|| self.host.cluster.name.clone());
        if let Some((_, name)) = memory.named.as_ref().filter(|(_, name)| name != cluster)
            && !self.etcd.registrations(name).await.ok()?.is_empty()
        {
            info!("etcd's members now follow the servers of the cluster {name}");
            cluster.clone_from(name);
        }
        self.etcd.registrations(cluster).await.ok()
    }

    async fn judge_members(
        &self,
        own: &Report,
        roster: &Roster,
        memory: &mut Memory,
    ) -> BTreeMap<Ipv4Addr, State> {
        let (asked_at, me) = (Instant::now(), self.host.node.address);
        let others = || roster.seats.iter().filter(|seat| seat.server != me);
        let reports = report::ask(&self.host, others().map(|seat| seat.server)).await;
        let (mut states, mut before) =
            (BTreeMap::from([(me, State::Current)]), std::mem::take(&mut memory.out_since));
        // A majority runs, since there is a leader. If fewer answer, the fault is in the asking, as with a bad certificate.
        if !roster.has_majority(|seat| seat.server == me || reports.given.contains_key(&seat.server)) {
            before.clear();
        }
        for seat in others() {
            let report = reports.given.get(&seat.server);
            let is_level =
                report.is_some_and(|it| it.disk.member == seat.id && it.version() >= own.version());
            let state = match report.map(|it| it.activity) {
                Some(Activity::Runs { has_leader: true, .. }) if is_level => State::Current,
                Some(Activity::Waits { wants_new_seat: true, .. }) if seat.votes => State::Dead,
                _ => {
                    let since = before.get(&seat.id).copied().unwrap_or(asked_at);
                    memory.out_since.insert(seat.id, since);
                    let least = if seat.votes { Duration::ZERO } else { TIME_TO_JOIN };
                    if since.elapsed() >= self.host.etcd.remove_after().max(least) {
                        State::Dead
                    } else {
                        State::Out
                    }
                }
            };
            states.insert(seat.server, state);
        }
        states
    }

    /// Every server that could have a member: those of `cluster.etcd` in its order, and then the other nodes'.
    fn servers(&self, roster: &Roster, nodes: &[Registration]) -> Vec<Server> {
        let mut servers: Vec<Server> = Vec::new();
        let registered = nodes.iter().map(|node| *node.address.ip());
        for address in self.host.seeds().chain(registered).chain(roster.seats.iter().map(|seat| seat.server))
        {
            let node = nodes.iter().filter(|node| *node.address.ip() == address).min_by_key(|node| node.gone);
            let has_left = node.is_some_and(|node| node.gone) && roster.seat(address).is_none();
            if !has_left && servers.iter().all(|server| server.address != address) {
                servers.push(Server {
                    address,
                    zone: node.and_then(|node| node.zone.clone()),
                    state: State::Out,
                    failed_joins: 0,
                });
            }
        }
        servers
    }

    fn describe(&self, step: Step) -> String {
        let (server, words) = match step {
            Step::Invite(server) => (server, "is added as a learner"),
            Step::Promote(seat) => (seat.server, "gets a vote"),
            Step::Remove(seat) => (seat.server, "is removed"),
            Step::HandOver(seat) => (seat.server, "takes the lead, so that this member can be removed"),
        };
        format!("{} {words}", self.host.name_of(server))
    }
}
