//! A server: its clock, and the threads of the process that runs on it.
//!
//! This does what `keel`'s pulse and worker threads do with their sockets and mailboxes, except that any thread
//! can be held up between any two steps.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;

use keel_cluster::{Action, Control, Placement, Registration};
use keel_functions::{BlockEvent, DropReason, Flow, Middlebox, Occupancy, Plan, Sinks};
use keel_state::{
    Channel, Engine, Entry, Epoch, Event as Counted, HashKey, Member, NodeId, Output, Released, Report,
    ShardId, Side, Standing, Store, Stores, Time,
};
use rand::prelude::*;

use crate::etcd::{News, Request};
use crate::judge::Scene;
use crate::mixed::Context;
use crate::spy::{Notebook, Spy};
use crate::world::{Event, World};
use crate::{MICROSECOND, MILLISECOND, Nanos, SECOND, Situation, Verdict};

/// As in the real node.
const STUCK: Nanos = 250 * MILLISECOND;
const RECONNECT: Nanos = 200 * MILLISECOND;

#[derive(Clone)]
pub enum Input {
    /// The deadline that the thread asked to be woken at.
    Timer(Nanos),
    Heartbeat(Member, Vec<u8>),
    Etcd(News),
    Report(Report),
    Placement(Placement),
    Packet(Side, Vec<u8>),
    Datagram {
        from: Member,
        channel: Channel,
        bytes: Vec<u8>,
        sent_at: Nanos,
    },
    Adopt(ShardId, Entry),
    Stop(ShardId, Epoch),
    Abandon(ShardId, Epoch),
    Detour(Vec<(NodeId, Member)>),
    /// An event of the port-block log has reached these sinks.
    Confirm(ShardId, BlockEvent, Sinks),
    /// The end of a worker's round.
    Flush,
    /// A released packet reaches the wire.
    Emit(Side, Vec<u8>),
}

pub struct Node {
    /// The clock reads `offset` plus true time, fast or slow by `drift` parts in a million.
    pub offset: Nanos,
    drift: i64,
    starts: u64,
    pub process: Option<Process>,
}

#[derive(Default)]
pub struct Thread {
    pub paused: std::ops::Range<Nanos>,
    timer: Option<Nanos>,
    /// When all that was put in its mailbox so far will have been read.
    mail_by: Nanos,
}

pub struct Worker {
    pub engine: Engine<Spy>,
    pub thread: Thread,
    pub adopted: BTreeMap<ShardId, Entry>,
    flush_due: bool,
    /// When the newest message that it has had from another node was sent.
    heard_at: Nanos,
}

pub struct Process {
    pub member: Member,
    pub control: Control,
    pub thread: Thread,
    pub workers: Vec<Worker>,
    notebook: Notebook,
    asked_etcd_at: Nanos,
}

/// Uses tables again, as the real node does.
struct Recycler {
    plan: Arc<Plan>,
    key: HashKey,
    spare: Option<Store<Flow, Occupancy>>,
}

impl Stores<Flow, Occupancy> for Recycler {
    fn take(&mut self) -> Store<Flow, Occupancy> {
        let make = || Store::new(self.plan.records_per_shard(), self.key, Occupancy::new(self.plan.clone()));
        self.spare.take().unwrap_or_else(make)
    }

    fn retire(&mut self, mut store: Store<Flow, Occupancy>) {
        store.clear();
        self.spare = Some(store);
    }
}

#[derive(Default)]
struct Outbox {
    /// Messages to one worker share a datagram, as on the real network.
    datagrams: Vec<(Member, ShardId, Channel, Vec<u8>)>,
    released: Vec<(Side, Vec<u8>)>,
    reports: Vec<(ShardId, Vec<u8>)>,
}

impl Output for Outbox {
    fn send(&mut self, to: Member, shard: ShardId, channel: Channel, head: &[u8], body: &[u8]) {
        match self.datagrams.last_mut() {
            Some(last) if (last.0, last.1, last.2) == (to, shard, channel) && last.3.len() < 256 => {
                last.3.extend([head, body].concat())
            }
            _ => self.datagrams.push((to, shard, channel, [head, body].concat())),
        }
    }

    fn transmit(&mut self, packet: Released<'_>) {
        self.released.push((packet.side(), packet.bytes().to_vec()));
    }

    fn report(&mut self, shard: ShardId, report: &[u8]) {
        self.reports.push((shard, report.to_vec()));
    }
}

impl Node {
    pub fn new(random: &mut impl Rng) -> Self {
        Self {
            offset: random.random_range(1000..1_000_000) * SECOND,
            drift: random.random_range(-500..=500),
            starts: 0,
            process: None,
        }
    }

    fn clock(&self, now: Nanos) -> Time {
        Time::from_nanos((self.offset + now).strict_add_signed(now as i64 * self.drift / 1_000_000))
    }
}

impl Process {
    pub fn standing(&self, shard: ShardId) -> Option<Report> {
        self.workers[shard.worker(self.workers.len())].engine.standings().find(|report| report.shard == shard)
    }

    pub fn store(&self, shard: ShardId) -> Option<&Store<Flow, Occupancy>> {
        self.workers[shard.worker(self.workers.len())].engine.store(shard)
    }

    fn thread(&mut self, worker: Option<usize>) -> &mut Thread {
        worker.map_or(&mut self.thread, |worker| &mut self.workers[worker].thread)
    }
}

impl World {
    pub fn process(&self, member: Member) -> Option<&Process> {
        self.nodes[member.node.index()]
            .process
            .as_ref()
            .filter(|process| process.member.incarnation == member.incarnation)
    }

    /// How many of an entry's holders really have a complete copy under it.
    pub fn complete_copies(&self, shard: ShardId, entry: &Entry) -> usize {
        let complete = |report: Report, since| {
            report.epoch >= since && matches!(report.standing, Standing::Complete | Standing::Owner { .. })
        };
        let standing = |member| self.process(member)?.standing(shard);
        entry
            .holders()
            .filter(|holder| standing(holder.member).is_some_and(|report| complete(report, holder.since)))
            .count()
    }

    /// Starts a process, as soon as it can register.
    pub fn start(&mut self, node: usize) {
        if self.nodes[node].process.is_some() {
            return;
        }
        // A real node refuses to start while etcd is behind the nodes that run.
        if !self.etcd.serves(NodeId(node as u16)) || self.faults.is_restoring() {
            return self.schedule(50 * MILLISECOND, Event::Start(node));
        }
        self.note(format!("{node} starts"));
        self.nodes[node].starts += 1;
        let member = Member { node: NodeId(node as u16), incarnation: self.nodes[node].starts };
        let (workers, notebook) = (self.random.random_range(1..=2), Notebook::default());
        let address = SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0);
        let me = Registration {
            zone: self.setup.zones.map(|zones| (node % zones).to_string()),
            ..Registration::new(member, &node.to_string(), address, workers)
        };
        let worker = |worker| {
            let (plan, key) = (self.setup.plan.clone(), HashKey(self.random.random()));
            let spy = Spy {
                middlebox: Middlebox::new(plan.clone(), self.random.random()),
                notebook: notebook.clone(),
                is_mixed: self.mixed.is_some(),
            };
            let stores = Recycler { plan, key, spare: None };
            let engine = Engine::new(
                member,
                keel_state::Settings { worker, workers, ..self.setup.engine },
                spy,
                stores,
            );
            Worker {
                engine,
                thread: Thread::default(),
                adopted: BTreeMap::new(),
                flush_due: false,
                heard_at: 0,
            }
        };
        let workers = (0..workers).map(worker).collect();
        let control = Control::new(&me, self.setup.control, self.nodes[node].clock(self.now));
        self.nodes[node].process =
            Some(Process { member, control, thread: Thread::default(), workers, notebook, asked_etcd_at: 0 });
        self.register(me);
        self.wake_at(member, None, Time::default());
    }

    /// Ends a process, and keeps count of what it had counted.
    pub fn end(&mut self, node: usize) {
        let Some(process) = self.nodes[node].process.take() else { return };
        for shard in (0..self.setup.control.shards as u16).map(ShardId) {
            match &mut self.mixed {
                Some(mixed) => mixed.copies.look_at(&process, shard, None),
                None => self.judge.look_at(&process, shard, None),
            }
        }
        for engine in process.workers.iter().map(|worker| &worker.engine) {
            for (event, situation) in [
                (Counted::HandoversOverdue, Situation::HandoverOverdue),
                (Counted::BatchesCaughtUp, Situation::NewOwnerCaughtUp),
                (Counted::MessagesFenced, Situation::MessageFenced),
                (Counted::BatchesResent, Situation::BatchResent),
                (Counted::BatchesOutOfOrder, Situation::BatchOutOfOrder),
                (Counted::DropStale, Situation::StalePacketDropped),
                (Counted::DropGateFull, Situation::GateFull),
                (Counted::DropLogFull, Situation::LogFull),
                (Counted::DropShardResting, Situation::ClosedWhileResting),
                (Counted::RecordsExpired, Situation::FlowExpired),
            ] {
                self.coverage.add(situation, engine.events().get(event));
            }
            for (reason, situation) in [
                (DropReason::PoolFull, Situation::PoolFull),
                (DropReason::Quota, Situation::QuotaReached),
                (DropReason::TableFull, Situation::TableFull),
            ] {
                self.coverage.add(situation, engine.drops().get(reason));
            }
            assert_eq!(
                engine.events().get(Counted::MessagesMalformed),
                0,
                "one node could not make sense of another"
            );
        }
    }

    pub fn deliver(&mut self, member: Member, worker: Option<usize>, input: Input) -> Verdict {
        let now = self.now;
        if self.process(member).is_none() {
            return Ok(());
        }
        let thread = self.running(member).thread(worker);
        if thread.paused.contains(&now) {
            let left = thread.paused.end - now;
            self.schedule(left, Event::Input(member, worker, input));
            return Ok(());
        }
        if let Input::Timer(at) = input
            && thread.timer.take_if(|timer| *timer == at).is_none()
        {
            return Ok(());
        }
        match worker {
            Some(worker) => self.work(member, worker, input),
            None => {
                self.steer(member, input);
                Ok(())
            }
        }
    }

    fn running(&mut self, member: Member) -> &mut Process {
        self.nodes[member.node.index()].process.as_mut().expect("its input has just been delivered")
    }

    fn steer(&mut self, member: Member, input: Input) {
        let (true_now, now) = (self.now, self.nodes[member.node.index()].clock(self.now));
        let process = self.running(member);
        let (control, from_peer) = (&mut process.control, matches!(input, Input::Heartbeat(..)));
        match input {
            Input::Heartbeat(from, bytes) => assert!(control.handle_heartbeat(now, from, &bytes)),
            Input::Placement(placement) => control.handle_placement(now, placement),
            Input::Report(report) => control.handle_report(now, report),
            Input::Etcd(News::Registered(node)) => _ = control.handle_registration(now, &node),
            Input::Etcd(News::Entries(entries)) => {
                entries.iter().for_each(|(shard, entry)| control.handle_entry(now, *shard, entry))
            }
            Input::Etcd(News::Whole(asked_at, contents)) => {
                contents
                    .registrations
                    .iter()
                    .flatten()
                    .for_each(|node| _ = control.handle_registration(now, node));
                let entries =
                    (0..).zip(contents.entries).filter_map(|(shard, entry)| Some((ShardId(shard), entry?)));
                control.handle_snapshot(now, asked_at, &entries.collect::<Vec<_>>());
            }
            _ => {}
        }
        let stuck = |worker: &Worker| {
            (worker.thread.paused.start + STUCK..worker.thread.paused.end).contains(&true_now)
        };
        process.control.tick(now, !process.workers.iter().any(stuck));
        while let Some(action) = self.running(member).control.poll_action() {
            self.coverage.add(
                Situation::EntryLearntFromPeer,
                (from_peer && matches!(action, Action::Adopt(..))).into(),
            );
            self.carry_out(member, action);
        }
        if !self.etcd.is_watched_by(member) && true_now >= self.running(member).asked_etcd_at {
            self.running(member).asked_etcd_at = true_now + RECONNECT;
            self.ask_etcd(Request::Follow(member, now));
        }
        let deadline = self.running(member).control.deadline();
        self.wake_at(member, None, deadline);
    }

    fn carry_out(&mut self, member: Member, action: Action) {
        let workers = self.running(member).workers.len();
        let (input, only) = match action {
            Action::Send(to, bytes) => {
                return self.transmit(member, to, None, Input::Heartbeat(member, bytes));
            }
            Action::Provide(_) | Action::Record(_) => return,
            Action::Place(layout) => {
                if *self.placement.layout() != layout {
                    self.placement = Placement::new(layout, self.setup.control.shards);
                }
                let (delay, answer) = (self.spread(MILLISECOND, 100 * MILLISECOND), self.placement.clone());
                return self.schedule(delay, Event::Input(member, None, Input::Placement(answer)));
            }
            Action::Propose(proposal) => return self.ask_etcd(Request::Propose(member, proposal)),
            Action::Adopt(shard, entry) => (Input::Adopt(shard, entry), None),
            Action::Stop(shard, epoch) => (Input::Stop(shard, epoch), Some(shard.worker(workers))),
            Action::Abandon(shard, epoch) => (Input::Abandon(shard, epoch), Some(shard.worker(workers))),
            Action::Detour(detours) => {
                self.coverage.add(Situation::DetourUsed, detours.len() as u64);
                (Input::Detour(detours), None)
            }
        };
        for worker in (0..workers).filter(|&worker| only.is_none_or(|only| only == worker)) {
            self.post(member, Some(worker), input.clone());
        }
    }

    fn work(&mut self, member: Member, number: usize, input: Input) -> Verdict {
        let now = self.nodes[member.node.index()].clock(self.now);
        let (mut outbox, flushing) = (Outbox::default(), matches!(input, Input::Flush));
        let acknowledged = matches!(input, Input::Datagram { channel: Channel::Log, .. });
        let process =
            self.nodes[member.node.index()].process.as_mut().expect("its input has just been delivered");
        if let Input::Adopt(shard, _) | Input::Abandon(shard, _) = input {
            match &mut self.mixed {
                Some(mixed) => mixed.copies.look_at(process, shard, None),
                None => self.judge.look_at(process, shard, None),
            }
        }
        let worker = &mut process.workers[number];
        // Every node's calendar is right, since a log can be no better than that.
        worker.engine.function_mut().middlebox.set_calendar(self.now / MILLISECOND);
        match input {
            Input::Emit(side, bytes) => {
                self.hosts.receive(side, &bytes);
                return Ok(());
            }
            Input::Packet(side, bytes) => {
                worker.engine.handle_packets(now, [(side, &bytes[..])], &mut outbox)
            }
            Input::Datagram { from, channel, bytes, sent_at } => {
                if channel == Channel::Log && from.node != member.node {
                    worker.heard_at = worker.heard_at.max(sent_at);
                }
                worker.engine.handle_datagram(now, from, &bytes, &mut outbox);
            }
            Input::Adopt(shard, entry) => {
                worker.engine.adopt(now, shard, &entry);
                worker.adopted.insert(shard, entry);
            }
            Input::Stop(shard, epoch) => worker.engine.stop(now, shard, epoch),
            Input::Abandon(shard, epoch) => worker.engine.abandon(shard, epoch),
            Input::Detour(detours) => worker.engine.set_detours(detours),
            Input::Confirm(shard, event, sinks) => {
                worker.engine.transact(now, shard, |spy, state| spy.middlebox.confirm(state, &event, sinks));
            }
            Input::Flush => worker.engine.flush(now, &mut outbox),
            _ => {}
        }
        let round_begins = !flushing && !worker.flush_due;
        worker.flush_due = !flushing;
        if round_begins {
            worker.engine.tick(now);
        }
        let (reports, deadline): (Vec<_>, _) =
            (worker.engine.poll_report().collect(), worker.engine.deadline());
        let deeds = process.notebook.take();

        let process = self.nodes[member.node.index()].process.as_ref().expect("it is still there");
        let worker = &process.workers[number];
        let (adopted, stored) = (&worker.adopted, &self.etcd.contents.entries);
        let mut scene = Scene {
            now: self.now,
            member,
            worker: number,
            adopted,
            stored,
            nodes: &self.nodes,
            coverage: &mut self.coverage,
        };
        let (mut deeds, mut released, heard_at) =
            (deeds.into_iter(), outbox.released.iter(), worker.heard_at);
        if let Some(mixed) = &mut self.mixed {
            let mut context =
                Context { scene: &mut scene, faults: &self.judge, plan: &self.setup.plan, heard_at };
            deeds.try_for_each(|deed| mixed.witness(deed, &mut context))?;
            released.try_for_each(|(side, bytes)| mixed.release(*side, bytes, false, &mut context))?;
            outbox
                .reports
                .iter()
                .try_for_each(|(shard, bytes)| mixed.release_report(*shard, bytes, &mut scene))?;
        } else {
            deeds.try_for_each(|deed| self.judge.witness(deed, flushing, &mut scene))?;
            released.try_for_each(|(side, bytes)| self.judge.release(*side, bytes, heard_at, &mut scene))?;
        }

        self.spring_trap(member, acknowledged, !outbox.released.is_empty());
        self.dispatch(member, number, outbox);
        reports.into_iter().for_each(|report| self.post(member, None, Input::Report(report)));
        if round_begins {
            let delay = self.spread(MICROSECOND, 200 * MICROSECOND);
            self.schedule(delay, Event::Input(member, Some(number), Input::Flush));
        } else if flushing {
            self.wake_at(member, Some(number), deadline);
        }
        Ok(())
    }

    fn dispatch(&mut self, from: Member, worker: usize, outbox: Outbox) {
        for (to, shard, channel, bytes) in outbox.datagrams {
            let knows = self.running(from).control.members().iter().any(|node| node.member == to);
            let receiver =
                self.nodes[to.node.index()].process.as_ref().filter(|process| knows && process.member == to);
            if let Some((to, workers)) = receiver.map(|process| (process.member, process.workers.len())) {
                self.transmit(
                    from,
                    to,
                    Some(shard.worker(workers)),
                    Input::Datagram { from, channel, bytes, sent_at: self.now },
                );
            }
        }
        for (shard, report) in outbox.reports {
            self.sink(from, worker, shard, &report);
        }
        // The hosts of mixed traffic go by what its judge has seen.
        let is_plain = self.mixed.is_none();
        for (side, bytes) in outbox.released.into_iter().filter(|_| is_plain) {
            self.schedule(MICROSECOND, Event::Input(from, Some(worker), Input::Emit(side, bytes)));
        }
    }

    /// From one thread to another: in order, and never lost.
    fn post(&mut self, member: Member, worker: Option<usize>, input: Input) {
        let at = self.now + self.spread(5 * MICROSECOND, 2 * MILLISECOND);
        let thread = self.running(member).thread(worker);
        // Letters that wait out a pause are queued again behind whatever is due when it ends.
        thread.mail_by = at.max(thread.mail_by).max(thread.paused.end + 1);
        let at = thread.mail_by;
        self.schedule(at - self.now, Event::Input(member, worker, input));
    }

    fn wake_at(&mut self, member: Member, worker: Option<usize>, deadline: Time) {
        let wait = deadline.since(self.nodes[member.node.index()].clock(self.now)).as_nanos() as Nanos;
        let at = self.now + wait + wait / 1000 + 10 * MICROSECOND;
        let thread = self.running(member).thread(worker);
        if thread.timer.is_none_or(|timer| at + 20 * MICROSECOND < timer) {
            thread.timer = Some(at);
            self.schedule(at - self.now, Event::Input(member, worker, Input::Timer(at)));
        }
    }
}
