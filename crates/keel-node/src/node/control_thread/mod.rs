//! The control thread: everything that tells the world that this node is alive, and what follows when another is not.
//!
//! It runs ahead of all ordinary threads and never touches a subscriber's packet, so load does not look like death.
//! Nor may it wait for anything that a worker holds, since a worker can be without a CPU for a long time.

mod history;
mod links;

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::os::fd::AsFd;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use keel_cluster::Command::{Adopt, Meet};
use keel_cluster::{
    Action, Claim, Control, Health, Layout, Placement, Proposal, Readiness, Registration, Verdict,
};
use keel_etcd::{Contents, Update};
use keel_io::wait_readable;
use keel_packet::bfd::Permit;
use keel_seal::{KeyRing, Rejected};
use keel_state::{Channel, Member, NodeId, ShardWorkers, Tally, Time, WorkerNumber};
use keel_worker::{Datagram, Watchdog};
use rtrb::Consumer;
use tracing::{info, warn};

use self::history::History;
use self::links::Links;
use super::mailbox::{Mailbox, Sender};
use super::main_thread::MainThread;
use super::spares::Spares;
use super::strangers::Strangers;
use super::worker::{Command, News, SharedProgress};
use crate::Counter;
use crate::admin::{NodeView, Sighting};
use crate::config::Config;
use crate::formats_in_use::FormatsInUse;
use crate::function::{DATAGRAM_MARK, Extension, Plan};
use crate::wire::link::{Inbox, Link};
use crate::wire::{Bfd, Ingress, NeighbourSockets, Neighbours};

/// Of the heartbeats' socket: enough for all that gather between two beats, and a limit under a flood.
const READS_IN_ROUND: usize = 8;
/// Messages about the policy begin with this. No heartbeat does, and nor does a datagram with pieces.
pub(super) const POLICY_MARK: [u8; 2] = [0, 0x81];
/// Strangers' datagrams are only counted, so they may wait.
const SAMPLE_STRANGERS_EVERY: Duration = Duration::from_millis(100);

#[expect(clippy::large_enum_variant, reason = "most letters are updates")]
pub(super) enum Input {
    /// From this member of etcd, or in answer to a proposal.
    Etcd(Option<usize>, Update),
    /// etcd has answered a probe that began then.
    ProbeAnswered(Instant),
    Placement(Placement),
    /// The workers have been given this policy.
    Policy(Arc<dyn Plan>),
    /// Messages about the policy, or the function's own, for a peer.
    Send(Member, Vec<Vec<u8>>),
    /// The node has been told to stop.
    Stopping,
    Inspect(Box<dyn FnOnce(&ControlThread) + Send>),
}

/// What joins the control thread to the rest of the node.
pub(super) struct Ends {
    pub heartbeats: Link,
    pub strangers: Strangers,
    pub mail: Mailbox<Input>,
    pub from_workers: Vec<Consumer<News>>,
    pub workers: Vec<(Sender<Command>, Arc<SharedProgress>)>,
    pub shard_workers: Arc<ShardWorkers>,
    pub proposals: tokio::sync::mpsc::Sender<Proposal>,
    pub claims: tokio::sync::mpsc::Sender<Claim>,
    /// Told when the node loses contact with its last peer.
    pub alone: Arc<tokio::sync::Notify>,
    /// Told the server of each peer that has failed.
    pub failed: tokio::sync::mpsc::Sender<Ipv4Addr>,
    pub probe: Arc<tokio::sync::Notify>,
    /// Told when the node hears of a later policy than it has.
    pub behind: Arc<tokio::sync::Notify>,
    pub policy_mail: tokio::sync::mpsc::Sender<(Member, Vec<u8>)>,
    pub spares: Spares,
    pub layouts: mpsc::Sender<Layout>,
    pub extension: Arc<dyn Extension>,
    pub main_thread: MainThread,
    pub formats: FormatsInUse,
    /// That of the ports of the node's last run.
    pub earlier_rest: Duration,
}

pub(super) struct ControlThread {
    me: Registration,
    keys: KeyRing,
    control: Control,
    ends: Ends,
    sample_strangers_at: Time,
    ingress: Ingress,
    neighbours: Neighbours,
    links: Links,
    inbox: Inbox,
    /// How often each node has been evicted.
    failovers: BTreeMap<NodeId, usize>,
    history: History,
    /// The members of etcd that are within reach.
    etcd: BTreeSet<usize>,
    watchdog: Watchdog,
    /// Whether no worker had hung at the last look.
    working: bool,
    tally: Tally<Counter>,
}

impl ControlThread {
    pub fn new(config: &Config, me: &Registration, neighbours: NeighbourSockets, ends: Ends) -> Self {
        let (settings, now) = (config.control_settings(), crate::now());
        let mut control = Control::new(me, settings, now);
        control.handle_formats(ends.formats.get());
        [ends.earlier_rest, settings.rest].into_iter().for_each(|rest| control.set_rest(now, rest));
        control.handle_capacity(now, config.plan.policy().version, config.copies(), config.plan.table_size());
        if config.plan.is_steered() {
            control.set_steered();
        }
        Self {
            me: me.clone(),
            keys: config.key.clone(),
            control,
            ends,
            sample_strangers_at: now,
            ingress: Ingress::new(&config.wire),
            neighbours: Neighbours::new(&config.wire, neighbours),
            links: Links::new(config),
            inbox: Inbox::default(),
            failovers: BTreeMap::new(),
            history: History::new(me.member),
            etcd: BTreeSet::new(),
            watchdog: Watchdog::new(now, settings.stall()),
            working: true,
            tally: Tally::default(),
        }
    }

    /// Returns when this run of the node has been replaced.
    pub fn run(mut self) {
        if let Err(error) = keel_io::hurry() {
            warn!(
                "heartbeats run at ordinary priority ({error}), so load may cause failovers; grant CAP_SYS_NICE"
            );
        }
        let (mut last, mut behind) = (crate::now(), false);
        while !self.control.is_replaced() {
            // Being woken for each heartbeat would cost more than all the rest.
            let can_wait = self.control.heartbeats_can_wait() && !behind;
            self.ends.heartbeats.prepare_to_wait(!can_wait);
            let deadline = self
                .neighbours
                .deadline()
                .into_iter()
                .chain(self.ends.heartbeats.read_deadline())
                .chain([self.watchdog.deadline()])
                .fold(self.control.deadline().min(self.links.deadline()), Time::min);
            let urgent = if can_wait { self.ends.mail.as_fd() } else { self.ends.heartbeats.as_fd() };
            let sources = [self.ends.mail.as_fd(), urgent, self.neighbours.as_fd()];
            let idle_from = crate::now();
            let [mail, heartbeats, frames] = wait_readable(sources, deadline.since(idle_from));
            let now = crate::now();
            self.neighbours.note_wait(now.since(idle_from));
            self.neighbours.excuse_stall(now, now.since(std::mem::replace(&mut last, now)));
            if mail {
                self.ends.mail.silence();
                while let Some(input) = self.ends.mail.take() {
                    self.handle(now, input);
                }
                for worker in 0..self.ends.from_workers.len() {
                    // No more than is there now, or a busy worker could keep this thread from its heartbeats.
                    for _ in 0..self.ends.from_workers[worker].slots() {
                        let Ok(news) = self.ends.from_workers[worker].pop() else { break };
                        self.handle_news(now, news);
                    }
                }
            }
            if heartbeats || can_wait || behind {
                behind = (0..READS_IN_ROUND).all(|_| self.read_heartbeats(now));
            }
            if frames {
                self.read_frames(now);
            }
            self.act(now);
            self.sample_strangers(now);
        }
    }

    pub fn view(&self) -> NodeView {
        let control = &self.control;
        let health = |node: &Registration| Some((node.member.node, control.health(node.member.node)?));
        NodeView {
            me: control
                .members()
                .get(self.me.member.node)
                .filter(|_| !control.is_replaced())
                .unwrap_or(&self.me)
                .clone(),
            formats: control.formats(),
            other_format: None,
            serving: control.readiness() != Readiness::Withdrawn,
            is_isolated: control.is_isolated(),
            members: control.members().iter().cloned().collect(),
            health: control.members().iter().filter_map(health).collect(),
            map: control.map().iter().map(|(_, entry)| entry.cloned()).collect(),
            misplaced: control.misplaced(crate::now()),
            copies: control.copies(),
            to_inherit: control.shards_to_inherit(),
            strain: control.strain(),
            failovers: self.failovers.values().sum(),
            reaches_etcd: !self.etcd.is_empty(),
            etcd_is_behind: control.store_is_behind(),
            newest_policy: control.newest_policy(),
            peers_lacking_policy: control.peers_lacking_policy(),
            routers_down: self.neighbours.down(),
            has_exits: control.has_exits(),
            router_warnings: self.links.warnings(&self.neighbours),
            bad_paths: control.bad_paths(),
            slow_round: self.watchdog.slow_round(),
            overloaded: self
                .ends
                .workers
                .iter()
                .any(|(_, progress)| progress.was_lately_overloaded(crate::now())),
            round_trip: control.round_trip(),
            timers: control.timers(),
            proposed_timers: control.proposed_timers(crate::now()),
            bfd_detection: self.neighbours.detection_time(),
            own_bfd_detection: self.neighbours.own_detection_time(),
        }
    }

    /// One for each node that stands aside. It may be too slow to say so itself.
    pub fn warnings(&self) -> Vec<String> {
        let aside = self.control.standing_aside(crate::now());
        aside.map(|(node, why)| why.warning(&self.control.members().name(node))).collect()
    }

    pub fn finds_main_thread_hung(&self) -> bool {
        self.ends.main_thread.has_hung()
    }

    pub fn finds_etcd_behind(&self) -> bool {
        self.control.store_is_behind()
    }

    /// The runs that closed shards wait for, and the names of all nodes.
    pub fn awaited(&self) -> (keel_cluster::Awaited, Vec<String>) {
        (
            self.control.awaited(crate::now()),
            self.control.members().iter().map(|node| node.name.clone()).collect(),
        )
    }

    pub fn contacts(&self) -> (Vec<Registration>, Vec<Registration>) {
        let others = self.control.members().iter().filter(|node| node.member.node != self.me.member.node);
        let is_present =
            |node: &Registration| self.control.health(node.member.node).is_some_and(|it| it.in_contact());
        others.cloned().partition(is_present)
    }

    pub fn are_all_others_stopping(&self) -> bool {
        self.control.are_all_others_stopping()
    }

    pub fn format(&self) -> keel_state::Format {
        self.control.formats().newest
    }

    pub fn registrations(&self) -> Vec<Registration> {
        self.control.members().all().cloned().collect()
    }

    pub fn history(&self) -> Vec<Sighting> {
        self.history.sightings(crate::now(), self.control.members())
    }

    pub fn sessions(&self) -> Vec<Bfd> {
        self.neighbours.sessions()
    }

    pub fn counters(&self) -> impl Iterator<Item = (String, u64)> {
        let tallies = [&self.tally, self.ends.heartbeats.tally(), self.ingress.tally()];
        let ignored = (Counter::FramesIgnored.into(), self.neighbours.ignored());
        tallies
            .into_iter()
            .flat_map(Tally::iter)
            .chain([ignored])
            .map(|(name, count)| (name.to_owned(), count))
    }

    fn handle(&mut self, now: Time, input: Input) {
        match input {
            Input::Etcd(member, Update::Whole(asked_at, contents)) => {
                if self.etcd.is_empty() && member.is_some() {
                    info!("etcd is within reach");
                }
                self.etcd.extend(member);
                if !contents.is_confirmed() {
                    // Its counts go on from what it has.
                    self.failovers.clear();
                    return self.control.handle_unconfirmed_store();
                }
                self.learn_members(now, &contents);
                self.control.handle_snapshot(now, no_later_than(asked_at, now), &contents.entries);
            }
            Input::Etcd(_, Update::Changed(contents)) => {
                contents.claims.iter().for_each(|&claim| self.control.handle_claim(now, claim));
                self.learn_members(now, &contents);
                contents
                    .entries
                    .iter()
                    .for_each(|(shard, entry)| self.control.handle_entry(now, *shard, entry));
            }
            Input::Etcd(member, Update::Lost(error)) => {
                if member.is_some_and(|member| self.etcd.remove(&member)) && self.etcd.is_empty() {
                    warn!(
                        "etcd is out of reach ({error}); forwarding does not need it, but no shard can change hands"
                    );
                }
            }
            Input::ProbeAnswered(asked_at) => self.control.handle_probe_answer(no_later_than(asked_at, now)),
            Input::Placement(placement) => self.control.handle_placement(now, placement),
            Input::Policy(plan) => {
                self.links.follow(&*plan);
                let copies = plan.policy().copies().unwrap_or(self.control.copies());
                self.control.handle_capacity(now, plan.policy().version, copies, plan.table_size());
                self.control.set_rest(now, plan.rest());
                self.ends.spares.set_plan(plan.clone());
            }
            Input::Send(to, messages) => messages.iter().for_each(|message| {
                self.ends.heartbeats.send(to, WorkerNumber(0), Channel::Log, message, &[]);
                self.ends.heartbeats.flush();
            }),
            Input::Stopping => self.control.set_stopping(),
            Input::Inspect(look) => look(self),
        }
    }

    fn handle_news(&mut self, now: Time, news: News) {
        match news {
            News::Report(report) => {
                self.history.report(now, report);
                self.control.handle_report(now, report);
            }
            News::Paths(report) => self.control.handle_path_report(now, &report),
            News::Frame(frame) => self.neighbours.handle(now, &frame),
            News::Sender(at, hop) => self.neighbours.note_sender(at, hop),
        }
    }

    fn learn_members(&mut self, now: Time, contents: &Contents) {
        contents.formats.into_iter().for_each(|in_use| self.control.handle_formats(in_use));
        for &(node, count) in &contents.failovers {
            let known = self.failovers.entry(node).or_default();
            *known = count.max(*known);
        }
        for node in &contents.registrations {
            if self.control.handle_registration(now, node) {
                self.ends.heartbeats.meet(node);
                self.neighbours.meet(&self.keys, self.me.member, node);
                if !node.gone && !node.keys.iter().any(|key| self.me.keys.contains(key)) {
                    warn!(
                        "{} holds none of this node's keys, so neither hears the other; compare their `cluster.key_file`",
                        node.name
                    );
                }
                self.tell_workers(|| Command::Control(Meet(node.clone())));
            }
        }
    }

    /// Returns whether there may be more.
    fn read_heartbeats(&mut self, now: Time) -> bool {
        let read = self.ends.heartbeats.read(&mut self.inbox);
        for Datagram { from, payload, .. } in read.items {
            if payload.starts_with(&POLICY_MARK) {
                let _ = self.ends.policy_mail.try_send((from, payload.to_vec()));
            } else if payload.starts_with(&DATAGRAM_MARK) {
                self.ends.extension.handle_datagram(from, payload);
            } else if !payload.is_empty() && !self.control.handle_heartbeat(now, from, payload) {
                self.tally.count(Counter::MessagesMalformed);
            }
        }
        read.more
    }

    fn sample_strangers(&mut self, now: Time) {
        if now < self.sample_strangers_at {
            return;
        }
        self.sample_strangers_at = now + SAMPLE_STRANGERS_EVERY;
        self.ends.strangers.sample(&mut self.inbox.trains, |_, datagram| {
            self.tally.count(keel_seal::sender(datagram).err().unwrap_or(Rejected::Stranger).into());
        });
    }

    fn read_frames(&mut self, now: Time) {
        let strays = self.neighbours.receive(now, &mut self.inbox.trains, &mut self.ingress);
        self.tally.add(Counter::DropMisdirected, strays);
    }

    /// Returns false if one has hung.
    fn watch_workers(&mut self, now: Time) -> bool {
        let was_slow = self.watchdog.slow_round().is_some();
        let working =
            self.watchdog.are_working(now, self.ends.workers.iter().map(|(_, progress)| &**progress));
        if !was_slow && self.watchdog.slow_round().is_some() {
            warn!("a worker is slow; give it a CPU that nothing else uses");
        }
        if std::mem::replace(&mut self.working, working) && !working {
            warn!("a worker has hung, so this node asks the others to replace it until it runs again");
        }
        working
    }

    /// Returns false if the node is to be replaced. It still forwards, so that holds only while it can be spared.
    fn watch_main_thread(&mut self, now: Time) -> bool {
        let had_hung = self.ends.main_thread.has_hung();
        self.ends.main_thread.look(now);
        self.ends
            .main_thread
            .note_proposals(now, self.ends.proposals.capacity() < self.ends.proposals.max_capacity());
        if !had_hung && self.ends.main_thread.has_hung() {
            warn!(
                "the main thread has hung, so this node has others write its failovers, and will ask them to replace it"
            );
        }
        !(self.ends.main_thread.calls_for_resigning() && self.control.can_be_spared(now))
    }

    fn act(&mut self, now: Time) {
        let working = self.watch_workers(now) & self.watch_main_thread(now);
        let is_overloaded = self.ends.workers.iter().any(|(_, progress)| progress.was_lately_overloaded(now));
        self.links.run(now, &mut self.neighbours, &mut self.control, is_overloaded);
        self.control.set_reaches_store(!self.etcd.is_empty() && !self.ends.main_thread.has_hung());
        self.control.set_writes_late(!self.ends.main_thread.can_write());
        self.control.set_has_memory(self.ends.spares.has_memory());
        self.control.tick(now, working);
        // Before any worker is told, so that no old command is shown a new record.
        self.ends.formats.set(self.control.formats());
        while let Some(action) = self.control.poll_action() {
            match action {
                Action::Send(to, heartbeat) => {
                    self.ends.heartbeats.send(to, WorkerNumber(0), Channel::Log, &heartbeat, &[]);
                    self.ends.heartbeats.flush();
                }
                Action::Beacon(to, ports, beacon) => self.neighbours.send_beacon(to, &ports, beacon),
                Action::Worker(command) => self.command_workers(now, command),
                Action::RequirePolicy(version) => {
                    self.tell_workers(|| {
                        Command::Drive(Box::new(move |engine, _| engine.require_policy(version)))
                    });
                    self.ends.behind.notify_one();
                }
                Action::Place(layout) => self.ends.layouts.send(layout).expect("that thread never ends"),
                Action::Provide(tables) => self.ends.spares.want(tables),
                Action::Propose(proposal) => drop(self.ends.proposals.try_send(proposal)),
                Action::Claim(claim) => drop(self.ends.claims.try_send(claim)),
                Action::ProbeStore => self.ends.probe.notify_waiters(),
                Action::Alone => self.ends.alone.notify_waiters(),
                Action::Record(verdict) => self.record(now, verdict),
            }
        }
        let permit = match self.control.readiness() {
            Readiness::Ready => Permit::Up,
            Readiness::Unsure => Permit::StayOnly,
            Readiness::Withdrawn => Permit::Down,
        };
        self.neighbours.follow(self.control.timers().timeout());
        if let Some(next_hops) = self.neighbours.run(now, permit) {
            self.tell_workers(|| Command::NextHops(next_hops.clone()));
        }
    }

    fn record(&mut self, now: Time, verdict: Verdict) {
        self.history.judge(now, verdict, self.control.members());
        let failed =
            self.control.members().get(verdict.member.node).filter(|_| verdict.health == Health::Failed);
        failed.inspect(|node| _ = self.ends.failed.try_send(*node.address.ip()));
    }

    fn command_workers(&mut self, now: Time, command: keel_cluster::Command) {
        self.tell_workers(|| Command::Control(command.clone()));
        if let Adopt(shard, entry) = &command {
            self.ends.shard_workers.adopt(*shard, entry);
            self.history.adopt(now, *shard, entry, self.control.members());
            self.ends.extension.handle_entry(*shard, entry);
        }
    }

    fn tell_workers(&self, command: impl Fn() -> Command) {
        self.ends.workers.iter().for_each(|(worker, _)| worker.send(command()));
    }
}

/// `instant` on the clock that read `now` at the start of this round.
fn no_later_than(instant: Instant, now: Time) -> Time {
    Time::from_nanos(now.as_nanos().saturating_sub(instant.elapsed().as_nanos() as u64))
}
