//! A worker's sockets and clock, as queues that the real round reads and writes.

use std::collections::{BTreeMap, VecDeque};

use keel_cluster::Registration;
use keel_memory::{Buffer, Cache, Pool};
use keel_state::{Channel, Member, NodeId, Output, PacketRef, Released, ShardId, ShardWorkers, Side, Time};
use keel_worker::{Io, Progress, Read};

use crate::Nanos;

/// The size of a full-size probe.
const MTU: usize = 1500;
/// How many reads it takes to empty a full socket. A long pause makes a small one overflow.
const READS_IN_SOCKET: usize = 128;
/// Stands for the sending worker of a datagram that is not to be counted on any path.
pub const NO_WORKER: usize = usize::MAX;

/// Between two workers, of one node or of two.
#[derive(Clone)]
pub struct Datagram {
    pub from: Member,
    pub from_worker: usize,
    pub to: Member,
    pub to_worker: usize,
    pub sequence: u64,
    /// `None` for a probe.
    pub channel: Option<Channel>,
    pub messages: usize,
    pub bytes: Vec<u8>,
    /// What it takes on the network, which for a full-size probe is more than its bytes.
    pub size: usize,
    /// When its first message was written, by the sender's clock, and when it was sent, by true time.
    pub written_at: Time,
    pub sent_at: Nanos,
}

/// What keeps the peers' socket full for a while.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flood {
    /// A stranger's datagrams.
    Junk,
    /// Genuine ones, more than the worker can read.
    Overload,
}

/// What the last reads took.
#[derive(Default)]
pub struct Inbox {
    datagrams: Vec<Datagram>,
    /// Each also in a buffer, as on rings, unless the pool had run dry.
    packets: Vec<(Side, Vec<u8>, Option<Buffer>)>,
}

/// What a worker did in one step, for the judge and the network.
#[derive(Default)]
pub struct Step {
    /// The packets that it read and that were not stale, from the wire or handed off.
    pub fresh_packets: usize,
    pub stale_packets: usize,
    pub read_the_log: bool,
    /// Each with what the worker had [heard](Sockets::heard_at) by then.
    pub released: Vec<(Side, Vec<u8>, Nanos)>,
    /// The same for the headers of parked packets, whose verdicts it has written.
    pub approved: Vec<(Side, Vec<u8>, Nanos)>,
    /// Those of the released that it sent to an exit, each with that.
    pub for_exits: Vec<(Member, Side, Vec<u8>)>,
    pub reports: Vec<(ShardId, Vec<u8>)>,
    /// What it flushed.
    pub sent: Vec<Datagram>,
    pub emitted: Vec<(Side, Vec<u8>)>,
}

/// All that has passed between a worker and its sockets.
#[derive(Default)]
pub struct Passed {
    pub from_wire: u64,
    pub to_wire: u64,
}

/// When some input reached the machine, and when its kernel saw it. They differ if the machine was paused.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub came: Time,
    pub stamped: Time,
}

/// A socket's input.
struct Queue<T> {
    input: VecDeque<(Arrival, T)>,
    capacity: usize,
}

impl<T> Queue<T> {
    fn new(read_size: usize) -> Self {
        Self { input: VecDeque::new(), capacity: READS_IN_SOCKET * read_size }
    }

    fn offer(&mut self, arrival: Arrival, input: T) -> bool {
        let has_room = self.input.len() < self.capacity;
        self.input.extend(has_room.then_some((arrival, input)));
        has_room
    }

    fn take(&mut self, most: usize) -> Vec<(Arrival, T)> {
        self.input.drain(..most.min(self.input.len())).collect()
    }
}

pub struct Sockets {
    me: Member,
    worker: usize,
    pub workers: ShardWorkers,
    hold: std::time::Duration,
    pub cpu_time: std::time::Duration,
    /// The most that one read takes.
    read_size: usize,
    /// The node's clock. It stands still during a step, unless a test makes each read of the wire take time.
    pub now: Time,
    pub wire_read_takes: std::time::Duration,
    pub flood: Option<Flood>,
    pub progress: Progress,
    pub step: Step,
    pub passed: Passed,
    /// When the newest message of the log that it has read from another node was sent.
    pub heard_at: Nanos,
    /// When the wire was last read, and the siblings' queue.
    pub wire_read_at: Time,
    pub siblings_read_at: Time,
    /// Each node that it has met, this one too, with how many datagrams have gone to each of its workers.
    nodes: BTreeMap<NodeId, (Member, Vec<u64>)>,
    /// What those count from. In an old run they cross the same boundary as the batches do.
    first_sequence: u64,
    peers: Queue<Datagram>,
    siblings: Queue<Datagram>,
    wire: Queue<(Side, Vec<u8>)>,
    drops: u64,
    deadline: Option<Time>,
    unsent: Vec<Datagram>,
    unemitted: Vec<(Side, Vec<u8>)>,
}

impl Sockets {
    pub fn new(me: Member, settings: &keel_state::Settings, read_size: usize) -> Self {
        Self {
            me,
            worker: settings.worker,
            workers: ShardWorkers::new(settings.shards),
            hold: settings.hold,
            cpu_time: std::time::Duration::ZERO,
            first_sequence: settings.first_batch.0 - 1,
            read_size,
            now: Time::default(),
            wire_read_takes: std::time::Duration::ZERO,
            flood: None,
            progress: Progress::default(),
            step: Step::default(),
            passed: Passed::default(),
            heard_at: 0,
            wire_read_at: Time::default(),
            siblings_read_at: Time::default(),
            nodes: BTreeMap::from([(me.node, (me, vec![0; settings.workers]))]),
            peers: Queue::new(read_size),
            siblings: Queue::new(read_size),
            wire: Queue::new(read_size),
            drops: 0,
            deadline: None,
            unsent: Vec::new(),
            unemitted: Vec::new(),
        }
    }

    pub fn meet(&mut self, node: &Registration) {
        self.nodes.remove(&node.member.node);
        self.nodes.extend(
            (!node.gone).then(|| (node.member.node, (node.member, vec![self.first_sequence; node.workers]))),
        );
    }

    pub fn queue_datagram(&mut self, arrival: Arrival, datagram: Datagram) {
        match datagram.from == self.me {
            true => _ = self.siblings.offer(arrival, datagram),
            false => self.drops += u64::from(!self.peers.offer(arrival, datagram)),
        }
    }

    pub fn queue_packet(&mut self, arrival: Arrival, side: Side, bytes: Vec<u8>) {
        self.wire.offer(arrival, (side, bytes));
    }

    pub fn has_input(&self) -> bool {
        !(self.peers.input.is_empty() && self.siblings.input.is_empty() && self.wire.input.is_empty())
            || self.flood.is_some()
    }

    /// Notes the age of some input, and returns when the oldest of it came.
    fn note_ages<T>(&mut self, input: &[(Arrival, T)], packets: impl Fn(&T) -> usize) -> Time {
        for (arrival, item) in input {
            let Step { fresh_packets, stale_packets, .. } = &mut self.step;
            *if self.now.since(arrival.came) > self.hold { stale_packets } else { fresh_packets } +=
                packets(item);
        }
        input.first().map_or(self.now, |(arrival, _)| arrival.stamped)
    }

    fn keep_datagrams(&mut self, input: Vec<(Arrival, Datagram)>, inbox: &mut Inbox) -> Time {
        let handed_off = |it: &Datagram| if it.channel == Some(Channel::HandOff) { it.messages } else { 0 };
        let arrived = self.note_ages(&input, handed_off);
        inbox.datagrams = input.into_iter().map(|(_, datagram)| datagram).collect();
        arrived
    }

    fn new_datagram(&self, to: Member, to_worker: usize, channel: Option<Channel>) -> Datagram {
        let (from, from_worker, written_at) = (self.me, self.worker, self.now);
        let (sequence, messages, bytes, size, sent_at) = Default::default();
        Datagram {
            from,
            from_worker,
            to,
            to_worker,
            sequence,
            channel,
            messages,
            bytes,
            size,
            written_at,
            sent_at,
        }
    }

    /// Gives a datagram its sequence number and sends it, unless it is too late.
    fn send_now(&mut self, datagram: Datagram) {
        let Some((_, sent)) = self.nodes.get_mut(&datagram.to.node).filter(|(it, _)| *it == datagram.to)
        else {
            return;
        };
        if self.deadline.is_none_or(|deadline| self.now <= deadline) {
            self.step.sent.push(Datagram { sequence: sent[datagram.to_worker], ..datagram });
            sent[datagram.to_worker] += 1;
        }
    }

    fn counts(&self, to: Member) -> Option<&[u64]> {
        self.nodes.get(&to.node).filter(|(member, _)| *member == to).map(|(_, sent)| &sent[..])
    }
}

/// All of a run's nodes share so few buffers that packets with and without one are mixed in every queue.
fn in_buffer(packet: &[u8]) -> Option<Buffer> {
    thread_local!(static POOL: &'static Pool = Pool::new(32, MTU).expect("it is small"));
    let mut buffer = Cache::new(POOL.with(|pool| *pool)).allocate()?;
    buffer.append(packet).ok().map(|()| buffer)
}

impl Io for Sockets {
    type Inbox = Inbox;

    fn now(&self) -> Time {
        self.now
    }

    fn cpu_time(&self) -> std::time::Duration {
        self.cpu_time
    }

    fn show_progress(&mut self, progress: Progress) {
        self.progress = progress;
    }

    fn read_peers<'a>(&mut self, inbox: &'a mut Inbox) -> Read<keel_worker::Datagram<'a>> {
        let input = self.peers.take(self.read_size);
        let more = input.len() == self.read_size || self.flood.is_some();
        let stamps: Vec<_> = input.iter().map(|(arrival, _)| arrival.stamped).chain([self.now]).collect();
        let arrived = self.keep_datagrams(input, inbox);
        for datagram in inbox.datagrams.iter().filter(|datagram| datagram.channel == Some(Channel::Log)) {
            (self.heard_at, self.step.read_the_log) = (self.heard_at.max(datagram.sent_at), true);
        }
        let opened = inbox.datagrams.iter().map(|it| (it.from, it.from_worker, it.sequence, &it.bytes[..]));
        let filler = (self.flood == Some(Flood::Overload)).then_some((self.me, NO_WORKER, 0, &[][..]));
        let items = opened.chain(filler).zip(stamps);
        let items = items.map(|((from, worker, sequence, payload), stamped)| keel_worker::Datagram {
            from,
            worker,
            sequence,
            stamp: stamped.since(Time::default()),
            payload,
        });
        let rejected = if self.flood == Some(Flood::Junk) { 64 * self.read_size } else { 0 };
        Read { items: items.collect(), rejected, arrived, more }
    }

    fn arrived_by(&self, datagrams: &[keel_worker::Datagram<'_>]) -> Vec<Time> {
        datagrams.iter().map(|it| Time::default() + it.stamp).collect()
    }

    fn read_siblings<'a>(&mut self, inbox: &'a mut Inbox) -> Read<&'a [u8]> {
        self.siblings_read_at = self.now;
        let input = self.siblings.take(usize::MAX);
        let arrived = self.keep_datagrams(input, inbox);
        Read {
            items: inbox.datagrams.iter().map(|it| &it.bytes[..]).collect(),
            rejected: 0,
            arrived,
            more: false,
        }
    }

    fn read_wire<'a>(&mut self, inbox: &'a mut Inbox) -> Read<(Side, PacketRef<'a>)> {
        self.now = self.now + self.wire_read_takes;
        self.wire_read_at = self.now;
        let input = self.wire.take(self.read_size);
        self.passed.from_wire += input.len() as u64;
        let (arrived, more) = (self.note_ages(&input, |_| 1), input.len() == self.read_size);
        inbox.packets.clear();
        inbox.packets.extend(input.into_iter().map(|(_, (side, bytes))| {
            let buffer = in_buffer(&bytes);
            (side, bytes, buffer)
        }));
        let lend = |(side, bytes, buffer): &'a mut (Side, Vec<u8>, Option<Buffer>)| {
            (*side, if buffer.is_some() { buffer.into() } else { bytes[..].into() })
        };
        let items = inbox.packets.iter_mut().map(lend).collect();
        Read { items, rejected: 0, arrived, more }
    }

    fn discard_wire<'a>(&mut self, inbox: &'a mut Inbox) -> Read<(Side, PacketRef<'a>)> {
        let read = self.read_wire(inbox);
        Read { rejected: read.items.len(), items: Vec::new(), ..read }
    }

    fn set_send_deadline(&mut self, deadline: Time) {
        self.deadline = Some(deadline);
    }

    fn flush_messages(&mut self) {
        std::mem::take(&mut self.unsent).into_iter().for_each(|datagram| self.send_now(datagram));
    }

    fn flush_log(&mut self) -> bool {
        let is_urgent = |it: &&Datagram| it.to == self.me || it.channel == Some(Channel::Log);
        let due: Vec<_> = self.unsent.iter().filter(is_urgent).map(|it| (it.to, it.to_worker)).collect();
        let leaving: Vec<_> = self.unsent.extract_if(.., |it| due.contains(&(it.to, it.to_worker))).collect();
        leaving.into_iter().for_each(|datagram| self.send_now(datagram));
        !self.unsent.is_empty()
    }

    fn flush_wire(&mut self) {
        self.step.emitted.append(&mut self.unemitted);
    }

    fn send_probe(&mut self, to: Member, worker: usize, payload: &[u8], full_size: bool) {
        let size = if full_size { MTU } else { payload.len() };
        self.send_now(Datagram { bytes: payload.to_vec(), size, ..self.new_datagram(to, worker, None) });
    }

    fn datagrams_sent(&self, to: Member, worker: usize) -> u64 {
        self.counts(to).map_or(0, |sent| sent[worker])
    }

    fn socket_drops(&self) -> u64 {
        self.drops
    }
}

impl Sockets {
    fn queue_message(&mut self, to: Member, to_worker: usize, channel: Channel, head: &[u8], body: &[u8]) {
        // Messages to one worker share a datagram, as on the real network.
        let has_room = |it: &Datagram| {
            (it.to, it.to_worker, it.channel) == (to, to_worker, Some(channel)) && it.bytes.len() < 256
        };
        let new = || self.new_datagram(to, to_worker, Some(channel));
        if !self.unsent.last().is_some_and(has_room) {
            self.unsent.push(new());
        }
        let datagram = self.unsent.last_mut().expect("there is one now");
        datagram.bytes.extend(head.iter().chain(body));
        (datagram.messages, datagram.size) = (datagram.messages + 1, datagram.bytes.len());
    }
}

impl Output for Sockets {
    fn send(&mut self, to: Member, shard: ShardId, channel: Channel, head: &[u8], body: &[u8]) {
        let Some(workers) = self.counts(to).map(<[_]>::len) else { return };
        self.queue_message(to, self.workers.of(shard).among(workers), channel, head, body);
    }

    fn pass_verdict(&mut self, worker: usize, head: &[u8], body: &[u8]) {
        self.queue_message(self.me, worker, Channel::Verdict, head, body);
    }

    fn transmit(&mut self, packet: Released<'_>) {
        self.step.released.push((packet.side(), packet.bytes().to_vec(), self.heard_at));
        self.passed.to_wire += 1;
        self.unemitted.push((packet.side(), packet.bytes().to_vec()));
    }

    fn copy_to_buffer(&mut self, _: Side, packet: &[u8]) -> Option<Buffer> {
        in_buffer(packet)
    }

    fn sent_to_exit(&mut self, exit: Member, packet: &Released<'_>) {
        self.step.released.push((packet.side(), packet.bytes().to_vec(), self.heard_at));
        self.step.for_exits.push((exit, packet.side(), packet.bytes().to_vec()));
    }

    fn approved(&mut self, side: Side, headers: &[u8]) {
        self.step.approved.push((side, headers.to_vec(), self.heard_at));
    }

    fn report(&mut self, shard: ShardId, report: &[u8]) {
        self.step.reports.push((shard, report.to_vec()));
    }
}
