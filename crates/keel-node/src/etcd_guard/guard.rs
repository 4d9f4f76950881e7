//! Calls the roll until the member may start, and says meanwhile why it may not.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use keel_etcd::{Etcd, Membership, Peer, Tls};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tracing::{error, info, warn};

use super::admission::{Decision, Excuses, Presence, Queue, Waiting, common_history, decide, founding_token};
use super::attempts::Attempts;
use super::election::Election;
use super::managed::ChangingPeers;
use super::member::{Ending, Member};
use super::seal::Seal;
use super::wal::Position;
use super::{disk, roll_call};

const BETWEEN_ROLL_CALLS: Duration = Duration::from_millis(20);
/// The calls slow down to this in a long wait, since a member that runs with TLS logs each of them.
const LONGEST_BETWEEN_ROLL_CALLS: Duration = Duration::from_secs(1);
/// Members that start together wait for each other for a moment, which is no news.
const COMPLAIN_AFTER: Duration = Duration::from_secs(1);
/// A guard that has found its disk faulty looks at it again after this long.
const EXAMINE_EVERY: Duration = Duration::from_secs(2);

/// How the member is to start.
pub(super) enum Start {
    /// With an empty disk, in an etcd of these members, which can do without it.
    Join { peers: Vec<Peer>, has_given_up: bool },
    /// With a disk that has no log, beside too few to elect a leader without it.
    Complete { has_given_up: bool },
    /// With its own disk.
    Resume,
    /// As one of the first members of an etcd whose ids come from this token.
    Found(u64),
}

pub(super) fn start_logging() {
    tracing_subscriber::fmt().with_writer(std::io::stderr).with_ansi(false).with_target(false).init();
}

pub(super) struct Guard {
    pub member: Member,
    /// Where its peers serve clients.
    pub urls: Vec<String>,
    pub membership: Membership,
    pub tls: Option<Tls>,
    /// The peers of an etcd that Keel does not run may have certificates that only etcd can check.
    pub seal: Option<Seal>,
}

/// What a guard carries from one roll call to the next.
struct Wait<'a> {
    me: watch::Sender<Waiting>,
    election: Election<'a>,
    attempts: &'a Attempts,
    disk_fault: Option<anyhow::Error>,
    excuses: Excuses,
    queue: Queue,
    roll: Vec<Presence>,
    /// The operator has just said that this is the disk with which the member last ran.
    is_vouched_for: bool,
}

impl Guard {
    /// Makes the disk ready for that start.
    pub fn prepare(&self, start: Start) -> Result<Ending> {
        let member = &self.member;
        Ok(match start {
            Start::Join { peers, has_given_up } => {
                info!("the guard lets this member join the others, and get etcd's contents from them");
                disk::give_up(&member.data_dir, has_given_up)?;
                member.join(&peers)
            }
            Start::Complete { has_given_up } => {
                info!("the guard lets this member start empty, since those that run have the latest log");
                match has_given_up {
                    true => disk::give_up(&member.data_dir, true)?,
                    false => disk::put_aside(&member.data_dir)?,
                }
                member.join(&member.peers)
            }
            Start::Resume => {
                info!("the guard lets this member start from its disk");
                member.join(&member.peers)
            }
            Start::Found(token) => {
                info!("the guard lets this member found etcd anew, since none has a log");
                let token = format!("keel-{token:016x}");
                disk::refound(member, &token)?;
                Member::found(token)
            }
        })
    }

    async fn etcd(&self) -> Result<Etcd> {
        Ok(Etcd::new(&self.urls, self.membership, self.tls.as_ref(), "").await?)
    }

    pub async fn wait(&mut self, mut changing: Option<&mut ChangingPeers>) -> Result<Start> {
        let mut excuse = signal(SignalKind::user_defined1())?;
        // From here on no earlier run of this member is left, and its disk stays as it is.
        let listener = roll_call::listen(&self.member.listens_at).await?;
        let (mut found, attempts, disk_fault) = examine(&self.member.data_dir);
        if let Some(changing) = &changing {
            changing.begin(&mut found, attempts.write().is_ok()).await?;
        }
        if found.is_unfit && disk_fault.is_none() {
            error!("the guard counts this member's disk as lost, since etcd keeps failing to start from it");
        }
        let (me, told) = watch::channel(found);
        tokio::spawn(roll_call::answer(listener, told, self.seal.clone()));

        let (began, mut complaint) = (Instant::now(), String::new());
        let mut examined_at = began;
        let mut wait = Wait {
            me,
            election: Election::new(found.has_given_up, &attempts),
            attempts: &attempts,
            disk_fault,
            excuses: Excuses::default(),
            queue: Queue::default(),
            roll: Vec::new(),
            is_vouched_for: false,
        };
        loop {
            let reason = match self.call_roll(&mut wait, changing.as_deref_mut()).await {
                Ok(start) => return Ok(start),
                Err(reason) => format!("{reason:#}"),
            };
            if wait.disk_fault.is_some() && examined_at.elapsed() > EXAMINE_EVERY {
                let (.., fault) = examine(&self.member.data_dir);
                ensure!(
                    fault.is_some(),
                    "this member's disk can be used again, so its guard has to start anew"
                );
                examined_at = Instant::now();
            }
            if began.elapsed() > COMPLAIN_AFTER && reason != complaint {
                warn!("the guard holds this member back: {reason}");
                complaint = reason;
            }
            let pause = (began.elapsed() / 100).clamp(BETWEEN_ROLL_CALLS, LONGEST_BETWEEN_ROLL_CALLS);
            wait.is_vouched_for = false;
            tokio::select! {
                () = tokio::time::sleep(pause) => {}
                _ = excuse.recv() => {
                    warn!("the operator says that this is the member's own disk, and to go on without those that do not answer");
                    (wait.excuses, wait.is_vouched_for) = (Excuses::for_the_absent(&wait.roll), true);
                }
            }
        }
    }

    /// Looks once at who is there. An error is the reason to go on waiting.
    async fn call_roll(
        &mut self,
        wait: &mut Wait<'_>,
        mut changing: Option<&mut ChangingPeers>,
    ) -> Result<Start> {
        let myself @ Waiting { etcd_id, has_given_up, .. } = *wait.me.borrow();
        if let Some(changing) = &mut changing {
            let (peers, place) =
                changing.find(&myself).await.context("this server is a spare, until etcd needs it")?;
            if peers != self.member.peers {
                (wait.excuses, wait.queue) = Default::default();
            }
            (self.member.peers, self.member.place) = (peers, place);
            self.urls = changing.endpoints(&self.member);
            wait.is_vouched_for &= !changing.has_heir();
        }
        let member = &self.member;
        wait.roll = roll_call::take(&member.peers, member.place, myself, &self.seal).await;
        wait.excuses.apply(&mut wait.roll);
        let mut roll = wait.roll.clone();
        if let Some(changing) = &mut changing {
            changing.heed_operator(member, &mut roll).await;
        }
        let roll = &roll;
        wait.me.send_modify(|me| me.founding_token = founding_token(roll).or(me.founding_token));
        let names = |wanted: Presence| {
            let peers = member.peers.iter().zip(roll).filter(|(_, presence)| **presence == wanted);
            peers.map(|(peer, _)| peer.name.as_str()).collect::<Vec<_>>().join(", ")
        };
        let decision = match wait.queue.holds(roll, member.place, Instant::now()) {
            true => Decision::WaitForTurn,
            false if changing.as_ref().is_some_and(|it| it.is_serving()) => Decision::AskForElection,
            false => decide(roll, member.place),
        };
        match decision {
            Decision::AskForElection => match self.join(wait, changing.as_deref()).await {
                // A member with the very disk with which it last ran is what Raft expects.
                Err(_) if wait.is_vouched_for && myself.position.has_had_a_leader() => Ok(Start::Resume),
                joined => joined.with_context(|| format!("it cannot join {}", names(Presence::Running))),
            },
            _ if let Some(fault) = &wait.disk_fault => bail!("{fault:#}"),
            Decision::Join | Decision::Resume
                if let Some(changing) = changing.as_ref().filter(|_| !wait.is_vouched_for)
                    && let Err(objection) = changing.check_start(member, roll).await =>
            {
                Err(objection)
            }
            Decision::Join => Ok(Start::Complete { has_given_up }),
            Decision::Resume => wait.attempts.note_resume().map(|()| Start::Resume),
            Decision::Found(token) => Ok(Start::Found(token)),
            Decision::HistoriesDiffer => {
                let current = self.current_history(roll).await;
                if myself.position.has_had_a_leader() && current.is_some_and(|id| id != etcd_id) {
                    warn!(
                        "the guard takes this disk for empty, since it is from another etcd than the others'"
                    );
                    wait.me.send_modify(|me| me.position = Position::default());
                }
                bail!(
                    "the waiting members' disks are from different etcds; see \"A member cannot use its disk\" in \
                     docs/operate/etcd-recovery.md"
                )
            }
            Decision::SnapshotsDiffer => bail!("restore the same snapshot on every member, or on none"),
            Decision::WaitForAbsent => bail!(
                "{} may be alone in knowing etcd's latest writes, and does not answer; start it, or see \"When the guard \
                 waits for you\" in docs/operate/etcd-recovery.md",
                names(Presence::Absent)
            ),
            Decision::WaitForTurn => bail!("another member is to start first"),
            Decision::TooManyDisksLost => bail!(
                "too many members have lost their disks to know etcd's latest writes; see \"When the guard waits for \
                 you\" in docs/operate/etcd-recovery.md"
            ),
        }
    }

    /// Tries once to join a majority that runs.
    async fn join(&self, wait: &mut Wait<'_>, changing: Option<&ChangingPeers>) -> Result<Start> {
        let (member, Wait { me, election, attempts, roll, .. }) = (&self.member, wait);
        let peers = match changing {
            Some(changing) if !changing.needs_election(member, roll).await? => member.peers.clone(),
            _ => election.ask(&self.etcd().await?, member, roll).await?,
        };
        match changing {
            Some(changing) if changing.keeps_disk(member, roll).await? => {
                attempts.note_resume().map(|()| Start::Resume)
            }
            _ => attempts.note_join().map(|()| Start::Join { peers, has_given_up: me.borrow().has_given_up }),
        }
    }

    /// The cluster id that most members have, or else that of one which runs.
    async fn current_history(&self, roll: &[Presence]) -> Option<u64> {
        match common_history(roll) {
            None => self.etcd().await.ok()?.id().await.ok(),
            common => common,
        }
    }
}

/// Returns what the member says of itself, its failed starts, and why its disk cannot be read or written, if that is so.
fn examine(data_dir: &Path) -> (Waiting, Attempts, Option<anyhow::Error>) {
    let log = disk::log(data_dir);
    let (etcd_id, position) = log.as_ref().map(|log| (log.etcd_id, log.last)).unwrap_or_default();
    let attempts = Attempts::read(data_dir, position);
    let snapshot = || if position.has_had_a_leader() { Ok(0) } else { disk::snapshot(data_dir) };
    let (snapshot, fault) = match log.and(attempts.write()).and_then(|()| snapshot()) {
        Ok(snapshot) => (snapshot, None),
        Err(fault) => (0, Some(fault)),
    };
    let me = Waiting {
        position,
        etcd_id,
        snapshot,
        has_given_up: fault.is_none()
            && !position.has_had_a_leader()
            && disk::was_given_up(data_dir, snapshot),
        is_unfit: fault.is_some() || attempts.cannot_resume(),
        token: rand::random(),
        founding_token: None,
    };
    (me, attempts, fault)
}
