//! The thread that runs a node's `Control`, and carries out what it decides.

use std::time::Duration;

use keel_cluster::{Action, Command, Placement, Readiness, Routers};
use keel_state::{Cut, Member, ShardId};

use crate::parts::etcd::{News, Request};
use crate::parts::node::Input;
use crate::silences::Absence;
use crate::world::{Event, World};
use crate::{MANY_NODES, MILLISECOND, Nanos, Situation};

/// As in the real node.
const RECONNECT: Nanos = 200 * MILLISECOND;
/// What a beacon takes.
const THROUGH_A_ROUTER: Nanos = MILLISECOND;
/// With more, to plan once for each letter would take most of a run.
const MANY_SHARDS: usize = 1000;
/// What a round may take among those, or among [`MANY_NODES`]. In a smaller cluster it counts as taking no time.
const LARGE_ROUND: Duration = Duration::from_millis(3);
/// For each of [`MANY_NODES`]. A real placement of 500 takes about 2 s, in which they test their paths.
const FIRST_PLACEMENT: Nanos = 5 * MILLISECOND;

impl World {
    pub(super) fn control_thread(&mut self, member: Member, input: Input) {
        let (true_now, now) = (self.now, self.nodes[member.node.index()].clock(self.now));
        let is_large = self.nodes.len() > MANY_NODES || self.setup.control.shards > MANY_SHARDS;
        let is_unrouted = self.network.unrouted.contains(&member.node.index());
        self.note_rightful_cuts(member);
        let reaches_store = self.etcd.is_watched_by(member);
        let process = self.running(member);
        process.control.set_reaches_store(reaches_store);
        process.control.set_routers(if is_unrouted { Routers::Lost } else { Routers::Up });
        let is_mail = matches!(input, Input::Etcd(News::Entries(_)) | Input::Report(_) | Input::Paths(_));
        let (control, from_peer) = (&mut process.control, matches!(input, Input::Heartbeat(..)));
        let mut met = Vec::new();
        match input {
            Input::Heartbeat(from, bytes) => process.unread.push((from, bytes)),
            Input::Beacon(from, beacon) => control.handle_beacon(now, from, beacon),
            Input::Placement(placement) => control.handle_placement(now, placement),
            Input::Policy(capacity) => capacity.give_to(control, now),
            Input::Report(report) => control.handle_report(now, report),
            Input::Paths(report) => control.handle_path_report(now, &report),
            Input::Etcd(News::Formats(in_use)) => control.handle_formats(in_use),
            Input::Etcd(News::Registered(node)) => {
                met.extend(control.handle_registration(now, &node).then_some(node))
            }
            Input::Etcd(News::Entries(entries)) => {
                entries.iter().for_each(|(shard, entry)| control.handle_entry(now, *shard, entry))
            }
            Input::Etcd(News::Whole(asked_at, contents)) => {
                let nodes = contents.registrations.into_iter().flatten();
                met.extend(nodes.filter(|node| control.handle_registration(now, node)));
                let entries =
                    (0..).zip(contents.entries).filter_map(|(shard, entry)| Some((ShardId(shard), entry?)));
                control.handle_snapshot(now, asked_at, &entries.collect::<Vec<_>>());
            }
            _ => {}
        }
        // As in the real node, they then do not wake the thread, and count as having come when it next runs.
        if from_peer && control.heartbeats_can_wait() {
            return;
        }
        // The real thread takes in all that came during one round before it begins the next.
        if is_large && is_mail && now < process.busy_until {
            let next = process.busy_until;
            return self.wake_at(member, None, next);
        }
        process.busy_until = now + LARGE_ROUND;
        for (from, bytes) in process.unread.drain(..) {
            assert!(control.handle_heartbeat(now, from, &bytes));
        }
        let working = process.watchdog.are_working(now, &process.workers);
        process.control.tick(now, working);
        process.was_ready = process.was_ready || process.control.readiness() == Readiness::Ready;
        met.into_iter().for_each(|node| self.command(member, Command::Meet(node)));
        while let Some(action) = self.running(member).control.poll_action() {
            self.coverage.add(
                Situation::EntryLearntFromPeer,
                (from_peer && matches!(action, Action::Worker(Command::Adopt(..)))).into(),
            );
            self.carry_out(member, action);
        }
        if !self.etcd.is_watched_by(member) && true_now >= self.running(member).asked_etcd_at {
            self.running(member).asked_etcd_at = true_now + RECONNECT;
            self.ask_etcd(Request::Follow(member, now));
        }
        let process = self.running(member);
        let deadline = process.control.deadline().min(process.watchdog.deadline());
        self.wake_at(member, None, deadline);
    }

    fn carry_out(&mut self, member: Member, action: Action) {
        match action {
            Action::Send(to, bytes) => {
                self.transmit(member, to, None, Input::Heartbeat(member, bytes));
            }
            Action::Beacon(to, _, beacon)
                if ![member, to].iter().any(|it| self.network.unrouted.contains(&it.node.index())) =>
            {
                self
                    .schedule(THROUGH_A_ROUTER, Event::Input(to, None, Input::Beacon(member, beacon)));
            }
            Action::Record(verdict) if verdict.was.in_contact() && !verdict.health.in_contact() => {
                let timeout = self.running(member).control.timers().timeout();
                self.coverage.add(
                    Situation::SuspectedWithRaisedTimeout,
                    (timeout > self.setup.control.min_timeout).into(),
                );
                self.suspicions += 1;
            }
            Action::ProbeStore if self.etcd.serves(member.node) && self.etcd.slow == 0 => {
                let now = self.nodes[member.node.index()].clock(self.now);
                self.running(member).control.handle_probe_answer(now);
            }
            Action::ProbeStore
            | Action::Provide(_)
            | Action::RequirePolicy(_)
            | Action::Alone
            | Action::Beacon(..)
            // Its routers always carry beacons, which say the same.
            | Action::Claim(_)
            | Action::Record(_) => {}
            Action::Place(layout) => {
                if *self.placement.layout() != layout {
                    self.placement = Placement::new(layout, self.setup.control.shards);
                }
                let (delay, answer) = (self.spread(MILLISECOND, 100 * MILLISECOND), self.placement.clone());
                let is_slow = self.nodes.len() > MANY_NODES && self.etcd.writes == 0;
                let delay = if is_slow { self.nodes.len() as Nanos * FIRST_PLACEMENT } else { delay };
                self.schedule(delay, Event::Input(member, None, Input::Placement(answer)));
            }
            Action::Propose(proposal) => self.ask_etcd(Request::Propose(member, proposal)),
            Action::Worker(command) => self.command(member, command),
        }
    }

    /// The far side of a partition has two nodes or more, and is known to be one only if they are not all dead.
    fn note_rightful_cuts(&mut self, member: Member) {
        let cuts = &self.running(member).cuts;
        let [is_parted, suspects] = [Cut::Partition, Cut::Suspected].map(|it| cuts.contains(&it));
        let has_stopped = cuts.iter().any(|it| matches!(it, Cut::Shards(_)));
        if !is_parted && !suspects && !has_stopped {
            return;
        }
        let absences = self.timeline.silences.absences(self.now, member.node.index(), &self.nodes);
        let (now, process) = (self.now, self.running(member));
        if suspects && absences.len() >= 2 || has_stopped && !absences.is_empty() {
            process.troubled_until = now;
        }
        if is_parted && absences.len() >= 2 && absences.contains(&Absence::CutOff) {
            process.parted_until = now;
        }
    }

    fn command(&mut self, member: Member, command: Command) {
        if let Command::Detour(detours) = &command {
            self.coverage.add(Situation::DetourUsed, detours.len() as u64);
        }
        if matches!(&command, Command::Adopt(_, entry) if entry.cause.is_failover()) {
            self.running(member).troubled_until = self.now;
        }
        if matches!(command, Command::Trouble | Command::Partition(_)) {
            let absences = self.timeline.silences.absences(self.now, member.node.index(), &self.nodes);
            let (now, has_unrouted) = (self.now, !self.network.unrouted.is_empty());
            let process = self.running(member);
            if !absences.is_empty() || has_unrouted {
                process.troubled_until = now;
            }
            if matches!(command, Command::Partition(_))
                && absences.len() >= 2
                && absences.contains(&Absence::CutOff)
            {
                process.parted_until = now;
            }
        }
        if let Command::Cuts(cuts) = &command {
            self.running(member).cuts.clone_from(cuts);
            self.note_rightful_cuts(member);
        }
        for worker in 0..self.running(member).workers.len() {
            self.post(member, Some(worker), Input::Command(command.clone()));
        }
    }
}
