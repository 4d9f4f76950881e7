//! One thread's link to the other nodes: packs messages into sealed datagrams, and opens those that arrive.

mod arp;
mod lane;
mod pieces;
mod transport;

use std::net::SocketAddrV4;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use keel_cluster::Registration;
use keel_io::{MAX_TRAIN_BYTES, MAX_TRAIN_SEGMENTS, Socket};
use keel_memory::{Buffer, append};
use keel_seal::{Endpoint, HEADER_LEN, KeyRing, OVERHEAD, Opener, Rejected, Sealer};
use keel_stages::Stage;
use keel_state::{Channel, Member, NodeId, Tally, Time, WorkerNumber, invariant};
use keel_worker::{Datagram, Read};

use self::lane::Sorted;
use self::pieces::{JOINED_BYTES, Unfinished};
pub use self::transport::Bound;
use self::transport::{Transport, lane_of};
use crate::Counter;
use crate::send_queue::{Contents, Departure, SendQueue};
use crate::settings::Settings;

/// The Ethernet, IPv4 and UDP headers of a datagram.
const HEADERS: usize = 42;

/// More than a train has bytes, so that one addition counts both a packet and its bytes.
const PACKET: usize = 1 << 24;

/// The memory that a link reads into.
pub struct Inbox {
    /// For a socket. Between two reads of the link, it can serve another.
    pub trains: keel_io::Inbox,
    /// What a ring brought.
    datagrams: Vec<Buffer>,
    /// For messages that came in pieces.
    joined: Vec<u8>,
}

impl Default for Inbox {
    fn default() -> Self {
        Self { trains: Default::default(), datagrams: Vec::new(), joined: vec![0; JOINED_BYTES] }
    }
}

/// One thread's sealed streams to and from the other nodes.
pub struct Link {
    sender: Sender,
    key: KeyRing,
    me: Endpoint,
    /// By node id.
    peers: Vec<Option<Peer>>,
    /// The node and worker of each stream that has messages waiting.
    unsent: Vec<(usize, usize)>,
}

struct Sender {
    transport: Transport,
    heartbeats: bool,
    /// Whether this node parks packets.
    parks: bool,
    /// The length of every datagram of a train but the last.
    stride: usize,
    deadline: Time,
    tally: Tally<Counter>,
}

struct Peer {
    member: Member,
    address: SocketAddrV4,
    /// One for each of its workers.
    streams: Vec<Stream>,
}

struct Stream {
    node: NodeId,
    address: SocketAddrV4,
    sealer: Sealer,
    opener: Opener,
    unfinished: Unfinished,
    /// Datagrams not yet sealed. The last is still open, and has no room for its tag yet.
    train: Vec<u8>,
    /// Where the last starts, and where its tag would if it were full. Both are zero while there is none.
    open: usize,
    full_at: usize,
    /// How many of the train's bytes are handed-off packets, or verdicts on them, with a [`PACKET`] more for each.
    handed_off: usize,
    has_verdicts: bool,
    /// What the rest of its bytes count as.
    purpose: Counter,
}

fn endpoint(member: Member, lane: u8) -> Endpoint {
    Endpoint { node: member.node.0, incarnation: member.incarnation, lane }
}

impl Link {
    /// For the run that has registered as `me`.
    pub fn new(bound: Bound, settings: &Settings, me: Member) -> Self {
        Self {
            me: endpoint(me, bound.lane),
            sender: Sender {
                heartbeats: bound.lane == lane_of(None),
                transport: bound.transport,
                parks: settings.parks,
                stride: settings.datagram_bytes,
                deadline: Time::NEVER,
                tally: Tally::default(),
            },
            key: settings.key.clone(),
            peers: Vec::new(),
            unsent: Vec::new(),
        }
    }

    /// Call this once for each registration. A second stream to the same run would repeat its nonces.
    pub fn meet(&mut self, registration: &Registration) {
        let (&Registration { member, gone, .. }, address) = (registration, registration.heartbeat_address());
        let stream = |key, worker| {
            let lane = lane_of((!self.sender.heartbeats).then_some(worker));
            Stream {
                node: member.node,
                address: SocketAddrV4::new(*address.ip(), address.port().wrapping_add(lane.into())),
                sealer: Sealer::new(key, self.me, endpoint(member, lane)),
                opener: Opener::new(key, endpoint(member, lane), self.me),
                unfinished: Unfinished::default(),
                train: Vec::new(),
                open: 0,
                full_at: 0,
                handed_off: 0,
                has_verdicts: false,
                purpose: Counter::HandOffBytes,
            }
        };
        let streams = if self.sender.heartbeats { 1 } else { registration.usable_workers() };
        let key = self.key.shared_with(&registration.keys).filter(|_| !gone);
        let peer = key.map(|key| Peer {
            member,
            address,
            streams: (0..streams).map(|at| stream(key, at)).collect(),
        });
        if let Transport::Rings(lane) = &mut self.sender.transport {
            lane.meet(member.node, (!gone && member.node.0 != self.me.node).then_some(*address.ip()));
        }
        self.flush();
        self.peers.resize_with(self.peers.len().max(member.node.index() + 1), || None);
        let old = std::mem::replace(&mut self.peers[member.node.index()], peer);
        invariant!(
            gone || old.is_none_or(|old| old.member.incarnation < member.incarnation),
            "a second stream to {member:?} would repeat the nonces of the first"
        );
    }

    /// Queues a message for one worker of `to`.
    #[inline(always)]
    pub fn send(&mut self, to: Member, worker: WorkerNumber, channel: Channel, head: &[u8], body: &[u8]) {
        self.send_parts(to, worker, channel, 1, [head, body, &[]]);
    }

    /// The same for bytes in three parts, which are so many `messages`. Several must fit in one datagram.
    #[inline(always)]
    pub fn send_parts(
        &mut self,
        to: Member,
        worker: WorkerNumber,
        channel: Channel,
        messages: usize,
        [head, body, tail]: [&[u8]; 3],
    ) {
        let peer =
            self.peers.get_mut(to.node.index()).and_then(Option::as_mut).filter(|peer| peer.member == to);
        let Some(peer) = peer else {
            self.sender
                .tally
                .add(Counter::DropUnsentToPeer, if channel == Channel::Log { 0 } else { messages });
            return self.sender.tally.add(Counter::MessagesUnsent, messages);
        };
        let (worker, len) = (worker.among(peer.streams.len()), head.len() + body.len() + tail.len());
        let stream = &mut peer.streams[worker];
        if stream.train.len() + len > stream.full_at {
            if stream.train.is_empty() {
                self.unsent.push((to.node.index(), worker));
            }
            if OVERHEAD + len > self.sender.stride {
                return self.sender.queue_in_pieces(stream, channel, [head, body, tail]);
            }
            self.sender.begin_datagram(stream);
        }
        self.sender.account(stream, channel, messages * PACKET + len);
        append(&mut stream.train, head, body);
        if !tail.is_empty() {
            append(&mut stream.train, tail, &[]);
        }
    }

    /// Sends `payload` to one worker of `to` at once, in a datagram of its own that is padded if it is to be `full_size`.
    pub fn send_probe(&mut self, to: Member, worker: usize, payload: &[u8], full_size: bool) {
        let peer =
            self.peers.get_mut(to.node.index()).and_then(Option::as_mut).filter(|peer| peer.member == to);
        let Some(stream) = peer.and_then(|peer| peer.streams.get_mut(worker)) else { return };
        self.sender.send(stream);
        self.sender.begin_datagram(stream);
        stream.train.extend_from_slice(payload);
        if full_size {
            stream.train.resize(self.sender.stride - (OVERHEAD - HEADER_LEN), 0);
        }
        stream.purpose = Counter::ProbeBytes;
        self.sender.send(stream);
    }

    /// How many datagrams have gone to one worker of `to`, counting those that the kernel refused.
    pub fn datagrams_sent(&self, to: Member, worker: usize) -> u64 {
        let peer = self.peers.get(to.node.index()).and_then(Option::as_ref).filter(|peer| peer.member == to);
        peer.and_then(|peer| peer.streams.get(worker)).map_or(0, |stream| stream.sealer.sealed())
    }

    /// Messages are dropped rather than sent after this time.
    pub fn set_deadline(&mut self, deadline: Time) {
        self.sender.deadline = deadline;
    }

    /// Sends all that is queued.
    pub fn flush(&mut self) {
        for (node, worker) in self.unsent.drain(..) {
            if let Some(peer) = &mut self.peers[node] {
                self.sender.send(&mut peer.streams[worker]);
            }
        }
        if let Transport::Rings(lane) = &mut self.sender.transport {
            lane.flush(&mut self.sender.tally);
        }
    }

    /// The same, but for trains that hold only handed-off packets. Returns whether there are any of those.
    pub fn flush_log(&mut self) -> bool {
        self.unsent.retain(|&(node, worker)| {
            let Some(peer) = &mut self.peers[node] else { return false };
            let stream = &mut peer.streams[worker];
            if stream.purpose != Counter::HandOffBytes {
                self.sender.send(stream);
            }
            !stream.train.is_empty()
        });
        !self.unsent.is_empty()
    }

    /// Reads some of what has come.
    #[inline]
    pub fn read<'a>(&mut self, inbox: &'a mut Inbox) -> Read<Datagram<'a>> {
        let _stage = Stage::KernelFromPeers.enter();
        let Inbox { trains, datagrams, joined } = inbox;
        let (mut room, Self { sender: Sender { transport, tally, .. }, peers, me, .. }) =
            (&mut joined[..], &mut *self);
        match transport {
            Transport::Socket { queue, clock } => {
                let (arrived, more) = clock.receive(trains, |into| queue.socket().receive(into));
                let items = Vec::with_capacity(trains.trains().map(|train| train.datagrams.len()).sum());
                let mut read = Read { items, rejected: 0, arrived: Time::default() + arrived, more };
                let _stage = Stage::Cipher.enter();
                for train in trains.trains() {
                    for datagram in train.datagrams {
                        self.take_in(datagram, train.stamp, &mut room, &mut read);
                    }
                }
                read
            }
            Transport::Rings(lane) => {
                let screen = |from, datagram: &[u8]| screen(peers, me, from, datagram);
                let mut sorted = Sorted { datagrams, screen, tally, junk: 0 };
                let (arrived, more) = lane.receive(&mut sorted);
                let (rejected, items) = (sorted.junk, Vec::with_capacity(datagrams.len()));
                let mut read = Read { items, rejected, arrived, more };
                let _stage = Stage::Cipher.enter();
                for datagram in datagrams {
                    self.take_in(datagram, Duration::ZERO, &mut room, &mut read);
                }
                read
            }
        }
    }

    #[inline(always)]
    fn take_in<'a>(
        &mut self,
        datagram: &'a mut [u8],
        stamp: Duration,
        room: &mut &'a mut [u8],
        read: &mut Read<Datagram<'a>>,
    ) {
        match self.open(datagram) {
            Some(mut datagram) => {
                self.join(&mut datagram, room);
                read.items.push(Datagram { stamp, ..datagram });
            }
            None => read.rejected += 1,
        }
    }

    /// For each of these, which are of the last [read](Self::read), a time by which it had surely arrived.
    pub fn arrived_by(&self, datagrams: &[Datagram<'_>]) -> Vec<Time> {
        match &self.sender.transport {
            Transport::Socket { clock, .. } => {
                let arrived_by = clock.arrived_by();
                datagrams.iter().map(|it| Time::default() + arrived_by(it.stamp)).collect()
            }
            Transport::Rings(_) => vec![crate::now(); datagrams.len()],
        }
    }

    /// Returns who sent a datagram and what it says, if it is genuine and new.
    fn open<'a>(&mut self, datagram: &'a mut [u8]) -> Option<Datagram<'a>> {
        let opened = keel_seal::sender(datagram).and_then(|(node, lane)| {
            let peer =
                self.peers.get_mut(usize::from(node)).and_then(Option::as_mut).ok_or(Rejected::Stranger)?;
            let (worker, sequence) = (usize::from(lane.saturating_sub(1)), keel_seal::sequence(datagram)?);
            let stream = peer.streams.get_mut(worker).ok_or(Rejected::Stranger)?;
            let payload = stream.opener.open(datagram)?;
            Ok(Datagram { from: peer.member, worker, sequence, stamp: Default::default(), payload })
        });
        opened.inspect_err(|&rejected| self.sender.tally.count(rejected.into())).ok()
    }

    /// Call this before the thread waits. If it waits on this link, say that it `is_awaited`.
    pub fn prepare_to_wait(&mut self, is_awaited: bool) {
        if let Transport::Rings(lane) = &mut self.sender.transport {
            lane.prepare_to_wait(is_awaited);
        }
    }

    /// When it should be read even if it is not being waited on, lest a flood fill its ring.
    pub fn read_deadline(&self) -> Option<Time> {
        if let Transport::Rings(lane) = &self.sender.transport { lane.deadline() } else { None }
    }

    /// How often its socket has dropped something, or its ring has been found full.
    pub fn overflows(&self) -> u64 {
        match &self.sender.transport {
            Transport::Socket { queue, .. } => queue.socket().dropped(),
            Transport::Rings(lane) => lane.overflows(),
        }
    }

    /// Where datagrams arrive, unless that is a ring.
    pub fn socket(&self) -> Option<&Socket> {
        self.sender.transport.socket()
    }

    /// Its socket's queue, if it has one, and where to count what becomes of the trains in that.
    pub fn send_queue(&mut self) -> Option<(&mut SendQueue, &mut Tally<Counter>)> {
        let Transport::Socket { queue, .. } = &mut self.sender.transport else { return None };
        Some((queue, &mut self.sender.tally))
    }

    /// What it has counted.
    pub fn tally(&self) -> &Tally<Counter> {
        &self.sender.tally
    }
}

/// What the kernel checks for a socket: that a datagram comes from a member's address, and names that member's run and this one.
/// Only someone who sees the traffic and can forge its source gets by, to fail authentication.
#[inline]
fn screen(
    peers: &[Option<Peer>],
    me: &Endpoint,
    from: SocketAddrV4,
    datagram: &[u8],
) -> Result<(), Rejected> {
    let (node, _) = keel_seal::sender(datagram)?;
    let is_from = |peer: &Peer| {
        let runs = keel_seal::runs(me.incarnation, peer.member.incarnation);
        from.ip() == peer.address.ip() && datagram[keel_seal::RUNS_OFFSET..].starts_with(&runs)
    };
    peers
        .get(usize::from(node))
        .and_then(Option::as_ref)
        .is_some_and(is_from)
        .then_some(())
        .ok_or(Rejected::Stranger)
}

impl AsFd for Link {
    fn as_fd(&self) -> BorrowedFd<'_> {
        match &self.sender.transport {
            Transport::Socket { queue, .. } => queue.socket().as_fd(),
            Transport::Rings(lane) => lane.as_fd(),
        }
    }
}

impl Sender {
    /// For a message that the open datagram has no room for.
    #[inline(never)]
    fn begin_datagram(&mut self, stream: &mut Stream) {
        if !stream.train.is_empty() {
            let datagrams = stream.open / self.stride + 2;
            if datagrams > MAX_TRAIN_SEGMENTS || datagrams * self.stride > MAX_TRAIN_BYTES {
                self.send(stream);
            } else {
                stream.open += self.stride;
            }
        }
        stream.train.resize(stream.open + HEADER_LEN, 0);
        stream.full_at = stream.open + self.stride - (OVERHEAD - HEADER_LEN);
    }

    /// Notes what so many bytes of a train are for. They include a [`PACKET`] if they begin a message.
    #[inline(always)]
    fn account(&self, stream: &mut Stream, channel: Channel, len: usize) {
        match channel {
            Channel::HandOff => stream.handed_off += len,
            Channel::Verdict => (stream.handed_off, stream.has_verdicts) = (stream.handed_off + len, true),
            Channel::Log => stream.purpose = self.log_counter(),
        }
    }

    fn log_counter(&self) -> Counter {
        if self.heartbeats { Counter::HeartbeatBytes } else { Counter::LogBytes }
    }

    fn send(&mut self, stream: &mut Stream) {
        if stream.train.is_empty() {
            return;
        }
        let _stage = Stage::KernelToPeers.enter();
        stream.train.resize(stream.train.len() + OVERHEAD - HEADER_LEN, 0);
        let stride = if stream.open == 0 { stream.train.len() } else { self.stride };
        let datagrams = stream.train.len().div_ceil(stride);
        let (packets, handed_off) = (stream.handed_off / PACKET, stream.handed_off % PACKET);
        let others = stream.train.len() + datagrams * HEADERS - handed_off;
        let bytes = [(Counter::HandOffBytes, handed_off), (stream.purpose, others)];
        let contents = Contents::Datagrams { count: datagrams, packets, bytes };
        // Sealing numbers the datagrams, and the receiver would take a gap in the numbers for loss on the path.
        if crate::now() <= self.deadline {
            let departure = Departure {
                source: 0,
                to: stream.address,
                stride,
                stale_at: self.deadline,
                contents,
                // A parked packet stops holding back its flow once it is queued for the wire, and the next may be handed off whole.
                follows_frames: stream.has_verdicts || self.parks && stream.handed_off > 0,
            };
            let Stream { node, train, sealer, .. } = stream;
            match &mut self.transport {
                Transport::Socket { queue, .. } => {
                    Stage::Cipher
                        .time(|| train.chunks_mut(stride).for_each(|datagram| sealer.seal(datagram)));
                    queue.send(departure, train, &mut self.tally)
                }
                Transport::Rings(lane) => lane.send(*node, departure, train, sealer, &mut self.tally),
            }
        } else {
            contents.count_unsent(datagrams, &mut self.tally);
        }
        stream.train.clear();
        (stream.open, stream.full_at) = (0, 0);
        (stream.handed_off, stream.has_verdicts, stream.purpose) = (0, false, Counter::HandOffBytes);
    }
}
