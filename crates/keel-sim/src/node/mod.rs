//! How a process starts, gets its input and ends.
//!
//! A `worker` runs the real node's rounds on the queues of its sockets, and `control_thread` does what the real thread of that name
//! does with its mailbox. Any thread can be held up between any two steps, and a round is two steps.

mod balance;
mod control_thread;
mod queues;
mod worker;

use std::net::{Ipv4Addr, SocketAddrV4};

use keel_cluster::{Action, Control, Registration};
use keel_functions::DropReason;
use keel_state::{Cause, Channel, Entry, Event as Counted, Formats, Member, NodeId, ShardId, Standing, Time};
use keel_worker::Watchdog;
use rand::prelude::*;

use crate::parts::core::either;
use crate::parts::node::{Input, Process, Thread};
use crate::parts::sockets::{Arrival, Datagram};
use crate::spy::Notebook;
use crate::world::{Event, World};
use crate::{MICROSECOND, MILLISECOND, Nanos, Situation, Verdict};

impl World {
    pub fn process(&self, member: Member) -> Option<&Process> {
        self.nodes[member.node.index()]
            .process
            .as_ref()
            .filter(|process| process.member.incarnation == member.incarnation)
    }

    /// How many of an entry's holders really have a complete copy under it.
    pub fn complete_copies(&self, shard: ShardId, entry: &Entry) -> usize {
        // The report must be of this shard's present life, and its node a holder in every epoch since.
        let is_complete = |&holder: &Member| {
            self.process(holder).and_then(|process| process.standing(shard)).is_some_and(|report| {
                let mut since = entry.past.iter().filter(|past| past.epoch >= report.epoch);
                matches!(report.standing, Standing::Complete | Standing::Owner { .. })
                    && since.all(|past| past.holders.contains(&holder))
                    && (report.epoch >= entry.epoch || !matches!(entry.cause, Cause::Created | Cause::Afresh))
            })
        };
        entry.holders().filter(is_complete).count()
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
        self.timeline.silences.note_start(self.now, node);
        let member = Member { node: NodeId(node as u16), incarnation: self.nodes[node].starts };
        let (workers, notebook) =
            (self.setup.workers.unwrap_or(self.random.random_range(1..=2)), Notebook::default());
        let address = SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0);
        let me = Registration {
            zone: self.setup.zones.map(|zones| (node % zones).to_string()),
            weight: self.setup.worker_capacity.is_none().then_some(1),
            worker_capacity: self.setup.worker_capacity,
            formats: self.admitted_formats(node),
            has_lanes: self.setup.plan.has_lanes(),
            ..Registration::new(member, &node.to_string(), address, workers)
        };
        let now = self.nodes[node].clock(self.now);
        let depot = keel_state::Depot::new(self.setup.control.shards);
        let mut threads: Vec<_> = (0..workers)
            .map(|worker| self.new_worker(member, worker, workers, &depot, &notebook, now))
            .collect();
        let mut control = Control::new(&me, self.setup.control, now);
        if self.upgrade.is_none() {
            // A real node reads it as it registers, and it is the first letter that its workers get.
            control.handle_formats(Formats::only(self.format));
            while let Some(action) = control.poll_action() {
                let Action::Worker(command) = action else {
                    panic!("a node has acted before its first round")
                };
                threads
                    .iter_mut()
                    .for_each(|it| either!(&mut it.core, core => core.obey(now, command.clone())));
            }
        }
        self.capacity.inspect(|capacity| capacity.give_to(&mut control, now));
        self.nodes[node].process = Some(Process {
            member,
            control,
            watchdog: Watchdog::new(self.nodes[node].clock(self.now), self.setup.control.stall()),
            was_ready: false,
            thread: Thread::default(),
            workers: threads,
            unread: Vec::new(),
            busy_until: now,
            notebook,
            asked_etcd_at: 0,
            cuts: Vec::new(),
            parted_until: 0,
            troubled_until: 0,
        });
        self.register(me);
        self.wake_at(member, None, Time::default());
        (0..workers).for_each(|worker| self.wake_at(member, Some(worker), Time::default()));
    }

    /// Ends a process, and keeps count of what it had counted.
    pub fn end(&mut self, node: usize) {
        self.setup.shards().for_each(|shard| self.show_copy(node, shard));
        let Some(process) = self.nodes[node].process.take() else { return };
        self.ledger.note_end(process.member);
        self.note_shards_at_stake(process.member);
        for worker in &process.workers {
            let (events, drops) = either!(&worker.core, it => (it.engine.events(), it.engine.drops()));
            for (event, situation) in [
                (Counted::HandoversOverdue, Situation::HandoverOverdue),
                (Counted::BatchesCaughtUp, Situation::NewOwnerCaughtUp),
                (Counted::MessagesFenced, Situation::MessageFenced),
                (Counted::MessagesRelayed, Situation::LogRelayed),
                (Counted::BatchesResent, Situation::BatchResent),
                (Counted::BatchesOutOfOrder, Situation::BatchOutOfOrder),
                (Counted::DropStale, Situation::StalePacketDropped),
                (Counted::DropOverloaded, Situation::NewFlowRefusedInOverload),
                (Counted::PacketsUnanswered, Situation::ParkedPacketUnanswered),
                (Counted::VerdictsUnmatched, Situation::VerdictLateOrRepeated),
                (Counted::ParkingFull, Situation::ParkingFull),
                (Counted::DropGateFull, Situation::GateFull),
                (Counted::DropLogFull, Situation::LogFull),
                (Counted::DropRetainedLogFull, Situation::RetainedLogFull),
                (Counted::BatchesUndone, Situation::BatchUndone),
                (Counted::CopiesDiscarded, Situation::CopyTooFarBehind),
                (Counted::DropShardResting, Situation::ClosedWhileResting),
                (Counted::RecordsExpired, Situation::FlowExpired),
                (Counted::TablesResized, Situation::TableResized),
                (Counted::VerifyPasses, Situation::CopyVerified),
            ] {
                self.coverage.add(situation, events.get(event));
            }
            for (reason, situation) in [
                (DropReason::PoolFull, Situation::PoolFull),
                (DropReason::Quota, Situation::QuotaReached),
                (DropReason::TableFull, Situation::TableFull),
            ] {
                self.coverage.add(situation, drops.get(reason));
            }
            assert_eq!(events.get(Counted::MessagesMalformed), 0, "one node could not make sense of another");
            assert_eq!(events.get(Counted::VerifyDifferences), 0, "a backup differed from its owner");
            assert_eq!(events.get(Counted::TransactionsRefused), 0, "an owner refused a transaction");
        }
    }

    pub fn deliver(&mut self, member: Member, worker: Option<usize>, input: Input) -> Verdict {
        let now = self.now;
        if self.process(member).is_none() {
            return Ok(());
        }
        if let Input::Datagram(Datagram { channel: Some(Channel::Log), .. }) = input
            && self.faults.has_trap()
            && self.random.random()
        {
            // The worker releases in the step that reads an acknowledgement, so this is the last moment between the two.
            self.spring_trap(member, true, false);
        }
        // A worker's sockets fill whether or not the worker runs.
        let thread = self.running(member).thread(worker);
        let seen_at = if thread.kernel_too { now.max(thread.paused.end) } else { now };
        let node = &self.nodes[member.node.index()];
        let arrival = Arrival { came: node.clock(now), stamped: node.clock(seen_at) };
        let input = match (worker, input) {
            (Some(worker), Input::Packet(side, bytes)) => {
                self.running(member).workers[worker].sockets.queue_packet(arrival, side, bytes);
                return self.wake(member, worker);
            }
            (Some(worker), Input::Datagram(datagram)) => {
                self.running(member).workers[worker].sockets.queue_datagram(arrival, datagram);
                return self.wake(member, worker);
            }
            (_, input) => input,
        };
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
                self.control_thread(member, input);
                Ok(())
            }
        }
    }

    fn running(&mut self, member: Member) -> &mut Process {
        self.nodes[member.node.index()].process.as_mut().expect("its input has just been delivered")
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
