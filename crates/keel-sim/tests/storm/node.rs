//! One run of a node: an engine and a reconciler, with a queue each way between them.

use std::collections::VecDeque;
use std::time::Duration;

use keel_cluster::{Map, Members, Reconciler, Registration, Step};
use keel_state::{
    Cause, Channel, Engine, Entry, Epoch, Event, HashKey, Member, NodeId, Report, ShardId, Side, Time,
};
use rand::prelude::*;
use zerocopy::{FromZeros, IntoBytes};

use crate::function::{Packet, Stamper, Tables, Tenure, Verb};
use crate::history::Era;
use crate::network::{Inbox, Message, Outbox};
use crate::peers::{Peer, Peers};
use crate::setup::{Aim, between, pick};
use crate::world::{World, Write};
use crate::{MICROSECOND, MILLISECOND, Nanos, SECOND};

enum Command {
    Adopt(Entry),
    Stop(Epoch),
    Enlist(Epoch, Member),
    Abandon(Epoch),
}

pub struct Node {
    pub me: Member,
    pub engine: Engine<Stamper>,
    pub peers: Peers,
    pub stranded: Vec<(ShardId, Epoch)>,
    pub policy: u64,
    /// `Some` once it has crashed.
    pub restarts_at: Option<Nanos>,
    pub stalled_until: Nanos,
    pub no_etcd_until: Nanos,
    pub unrouted_until: Nanos,
    uptime: Nanos,
    inbox: Inbox,
    map: Map,
    members: Members,
    reports: Vec<Option<Report>>,
    stopped: Vec<(Epoch, Time)>,
    /// Each with the time at which it arrives.
    to_worker: VecDeque<(Nanos, ShardId, Command)>,
    to_reconciler: VecDeque<(Nanos, Report)>,
    plans_at: Nanos,
}

impl Node {
    pub fn start(world: &mut World, node: usize) -> Self {
        let (setup, me) = (world.setup, world.registrations[node].member);
        let tenure = |shard| Tenure { era: Era { shard, losses: 0 }, epoch: 0, owned: None };
        let tenures = setup.shards().map(tenure).collect();
        let function = Stamper { history: world.history.clone(), tenures, idle: setup.idle };
        let tables = Tables { capacity: setup.capacity, key: HashKey(world.random.random()), spare: vec![] };
        let mut engine = Engine::new(me, setup.engine, function, tables);
        engine.park_for((0..setup.nodes as u16).map(NodeId).collect());
        let mut members = Members::default();
        world.registrations.iter().for_each(|registration| _ = members.learn(registration));
        let all = world.registrations.iter().map(|registration| Peer::new(registration.member)).collect();
        Self {
            me,
            engine,
            peers: Peers { me: me.node, all },
            stranded: Vec::new(),
            policy: world.policy,
            restarts_at: None,
            stalled_until: 0,
            no_etcd_until: 0,
            unrouted_until: 0,
            uptime: world.random.random_range(1000..1_000_000) * SECOND,
            inbox: Inbox::default(),
            map: Map::new(setup.control.shards),
            members,
            reports: vec![None; setup.control.shards],
            stopped: vec![(Epoch(0), Time::default()); setup.control.shards],
            to_worker: VecDeque::new(),
            to_reconciler: VecDeque::new(),
            plans_at: 0,
        }
    }

    pub fn clock(&self, now: Nanos) -> Time {
        Time::from_nanos(self.uptime + now)
    }

    pub fn is_up(&self) -> bool {
        self.restarts_at.is_none()
    }

    pub fn tenure(&self, shard: ShardId) -> Tenure {
        self.engine.function().tenures[shard.index()]
    }

    pub fn standing(&self, shard: ShardId, epoch: Epoch) -> Option<keel_state::Standing> {
        Some(self.engine.standings().find(|it| (it.shard, it.epoch) == (shard, epoch))?.standing)
    }

    fn obey(&mut self, now: Time, shard: ShardId, command: Command) {
        match command {
            Command::Adopt(entry) => {
                self.engine.adopt(now, shard, &entry);
                let (old, era) = (self.tenure(shard), Era::of(shard, &entry));
                let goes_on = entry.owner == self.me && entry.epoch.0 == old.epoch + 1 && era == old.era;
                self.engine.function_mut().tenures[shard.index()] =
                    Tenure { era, epoch: entry.epoch.0, owned: old.owned.filter(|_| goes_on) };
            }
            Command::Stop(epoch) => self.engine.stop(now, shard, epoch),
            Command::Enlist(epoch, member) => self.engine.enlist(now, shard, epoch, member),
            Command::Abandon(epoch) => self.engine.abandon(shard, epoch),
        }
    }

    fn learn(&mut self, registration: &Registration) {
        let peer = &mut self.peers.all[registration.member.node.index()];
        if self.members.learn(registration) && peer.member != registration.member {
            *peer = Peer::new(registration.member);
        }
    }
}

impl World {
    /// One round of a node's worker.
    pub fn work(&mut self, index: usize) {
        let (now, packets) = (self.now, self.draw_packets());
        let most_read = pick(&mut self.random, &[1, 8, 1000, 1000, 1000, 1000]);
        let has_spare_time = self.setup.aim == Aim::Anywhere && self.random.random_ratio(1, 20);
        let (node, mut outbox) = (&mut self.nodes[index], Outbox::default());
        let clock = node.clock(now);
        while let Some((_, shard, command)) = node.to_worker.pop_front_if(|(due, ..)| *due <= now) {
            node.obey(clock, shard, command);
        }
        let read: Vec<_> = std::iter::from_fn(|| node.inbox.pop(now)).take(most_read).collect();
        let engine = &mut node.engine;
        engine.tick(clock);
        let post = engine.sort(clock, read.iter().map(|(from, bytes)| (*from, &bytes[..])), &mut outbox);
        engine.release(clock, &mut outbox);
        engine.handle_post(clock, post, &mut outbox);
        engine.handle_packets(clock, packets.iter().map(|it| (Side::Inside, it.as_bytes())), &mut outbox);
        if has_spare_time {
            engine.copy_in_spare_time(clock, Duration::from_micros(100));
        }
        engine.flush(clock, &mut outbox);
        assert_eq!(engine.events().get(Event::MessagesMalformed), 0, "a node could not read another");

        for report in engine.poll_report().collect::<Vec<_>>() {
            self.note_enlistment(self.nodes[index].me, report);
            let due = now + self.control_delay();
            self.nodes[index].to_reconciler.push_back((due, report));
        }
        for packet in outbox.released {
            self.last_released[usize::from(packet.shard)] = now;
            self.history.borrow_mut().release(packet.saw);
        }
        outbox.messages.iter().for_each(|message| self.send(index, message));
    }

    /// Half go to a few busy flows. Some come in threes, and some in a burst.
    fn draw_packets(&mut self) -> Vec<Packet> {
        let (random, setup, weather) = (&mut self.random, &self.setup, self.weather);
        let share = weather.packets_per_ms * weather.tick as f64 / (MILLISECOND * setup.nodes as u64) as f64;
        let mean = if random.random_ratio(1, 300) { 60.0 * share } else { share };
        let mut packets = Vec::new();
        for _ in 0..(mean + random.random::<f64>()) as usize {
            let flows = pick(random, &[4, setup.flows]);
            let packet = Packet {
                shard: random.random_range(0..setup.control.shards as u16),
                verb: random.random_range(0..Verb::MIX.len() as u16),
                flow: random.random_range(0..flows),
                ..Packet::new_zeroed()
            };
            packets.extend(std::iter::repeat_n(packet, pick(random, &[1, 1, 1, 3])));
        }
        packets
    }

    fn send(&mut self, from: usize, message: &Message) {
        let (to, sender, weather) = (message.to.node.index(), self.nodes[from].me, self.weather);
        let passes = self.is_running(message.to) && self.paths[from][to].passes(self.now, message);
        if !passes || self.random.random_bool(weather.loss) {
            return;
        }
        let is_repeated = message.channel == Channel::Log && self.random.random_bool(weather.repeats);
        let longest = if self.is_stormy { 300 } else { 3 } * MILLISECOND;
        for _ in 0..=usize::from(is_repeated) {
            let is_late = self.random.random_bool(weather.delays);
            let delay = if is_late { between(&mut self.random, weather.tick, longest) } else { 0 };
            self.nodes[to].inbox.push(self.now + self.setup.latency + delay, sender, &message.bytes);
        }
    }

    /// One look by a node's reconciler, if one is due.
    pub fn plan(&mut self, index: usize) {
        let (now, node) = (self.now, &mut self.nodes[index]);
        while let Some((_, report)) = node.to_reconciler.pop_front_if(|(due, _)| *due <= now) {
            node.reports[report.shard.index()] = Some(report);
        }
        if now < node.plans_at {
            return;
        }
        let longest = self.setup.control_delay.max(2 * MILLISECOND);
        node.plans_at = now + between(&mut self.random, self.weather.tick, longest);
        let has_etcd = node.no_etcd_until <= now;
        if has_etcd {
            self.read_etcd(index);
        }
        (0..self.setup.nodes).filter(|&other| other != index).for_each(|other| self.reconsider(index, other));
        for (shard, step) in self.consult_reconciler(index) {
            let (delay, node) = (self.control_delay(), &mut self.nodes[index]);
            match step {
                // The store stays out for whoever would add a node that the shard never had, so that it is enlisted instead.
                Step::Write(new)
                    if self.is_stormy
                        && is_impatient(index)
                        && new.cause == Cause::Move
                        && node.map.get(shard).is_some_and(|old| {
                            old.holders().count() < self.setup.control.copies
                                && !new.holders().all(|holder| old.lists(holder))
                        }) => {}
                Step::Write(new) if has_etcd => {
                    let is_slow = self.is_stormy && self.random.random_ratio(1, 10);
                    let due = now + if is_slow { 20 * delay } else { delay };
                    self.writes.push(Write { due, shard, old: node.map.get(shard).cloned(), new });
                }
                Step::Write(_) => {}
                Step::Stop(epoch) => {
                    node.stopped[shard.index()] = (epoch, node.clock(now));
                    node.to_worker.push_back((now + delay, shard, Command::Stop(epoch)));
                }
                Step::Abandon(epoch) => {
                    node.to_worker.push_back((now + delay, shard, Command::Abandon(epoch)))
                }
            }
        }
    }

    /// It learns some of what is new, and so may skip an epoch.
    fn read_etcd(&mut self, index: usize) {
        for shard in self.setup.shards() {
            let (due, node) = (self.now + self.control_delay(), &mut self.nodes[index]);
            if let Some(entry) = &self.entries[shard.index()]
                && self.random.random_ratio(3, 4)
                && node.map.learn(node.clock(self.now), shard, entry)
            {
                node.to_worker.push_back((due, shard, Command::Adopt(entry.clone())));
            }
        }
        let node = &mut self.nodes[index];
        self.registrations.iter().filter(|_| self.random.random()).for_each(|it| node.learn(it));
        if self.random.random_ratio(1, 4) {
            node.policy = self.policy;
        }
    }

    fn consult_reconciler(&mut self, index: usize) -> Vec<(ShardId, Step)> {
        let node = &mut self.nodes[index];
        node.peers.all[index].is_unrouted = node.unrouted_until > self.now;
        let unrouted = node.peers.all.iter().filter(|peer| peer.is_unrouted);
        node.members.set_unrouted(unrouted.map(|peer| peer.member.node).collect());
        let reconciler = Reconciler {
            me: node.me,
            settings: &self.setup.control,
            members: &node.members,
            placement: &self.placement,
            detector: &node.peers,
            map: &node.map,
            reports: &node.reports,
            stopped: &node.stopped,
            now: node.clock(self.now),
            calm: true,
            policy: node.policy,
            table_size: None,
            rests_until: Time::default(),
        };
        let entries = node.map.iter().filter_map(|(shard, entry)| Some((shard, entry?)));
        let stranded = entries.filter(|(shard, entry)| reconciler.is_stranded(*shard, entry));
        let (stranded, steps) =
            (stranded.map(|(shard, entry)| (shard, entry.epoch)).collect(), reconciler.steps());
        // No fault here lasts as long as an owner waits before it fills a copy without etcd.
        let is_store_out = node.no_etcd_until > self.now || is_impatient(index);
        let now = reconciler.now + std::time::Duration::from_secs(is_store_out.into());
        let enlistments = Reconciler { now, ..reconciler }.enlistments(is_store_out);
        node.stranded = stranded;
        for (shard, epoch, member) in enlistments {
            let due = self.now + self.control_delay();
            self.nodes[index].to_worker.push_back((due, shard, Command::Enlist(epoch, member)));
        }
        steps
    }

    fn control_delay(&mut self) -> Nanos {
        between(&mut self.random, 10 * MICROSECOND, self.setup.control_delay)
    }
}

/// Whether a node always enlists as if etcd were out, so that its enlistments race with the writes that they stand in for.
fn is_impatient(node: usize) -> bool {
    node.is_multiple_of(2)
}
