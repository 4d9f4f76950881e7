//! One thread's link to the other nodes: packs messages into sealed datagrams, and opens those that arrive.

mod arp;
mod lane;
mod pieces;
mod train;
mod transport;

use std::net::SocketAddrV4;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use keel_cluster::Registration;
use keel_io::Socket;
use keel_memory::{Buffer, append, append_between};
use keel_seal::{Endpoint, HEADER_LEN, KeyRing, OVERHEAD, Opener, Rejected, Sealer};
use keel_stages::Stage;
use keel_state::{Channel, Member, NodeId, Tally, Time, WorkerNumber, invariant};
use keel_worker::{Datagram, Read};

use self::lane::Sorted;
use self::pieces::{JOINED_BYTES, Unfinished};
use self::train::Train;
pub use self::transport::Bound;
use self::transport::{Transport, lane_of};
use crate::Counter;
use crate::send_queue::{Departure, Outcome, SendQueue};
use crate::settings::Settings;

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
    holds_verdicts: bool,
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
    train: Train,
    /// Earlier trains that are [held](Link::hold_verdicts).
    held: Vec<Train>,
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
                holds_verdicts: false,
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
                train: Train::default(),
                held: Vec::new(),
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
        let (node, len) = (to.node.index(), head.len() + body.len());
        let Some((worker, stream)) = stream_to(&mut self.peers, to, || worker) else {
            self.sender.tally.add(Counter::DropUnsentToPeer, usize::from(channel != Channel::Log));
            return self.sender.tally.count(Counter::MessagesUnsent);
        };
        if !stream.train.has_room_for(len) {
            if stream.train.bytes.is_empty() {
                self.unsent.push((node, worker));
            }
            if OVERHEAD + len > self.sender.stride {
                return self.sender.queue_in_pieces(stream, channel, [head, body]);
            }
            self.sender.begin_datagram(stream);
        }
        stream.train.account(channel, self.sender.log_counter(), 1, len);
        append(&mut stream.train.bytes, head, body);
    }

    /// The same for a message in three parts, but only if the datagram that is being filled has room. Returns whether it had.
    #[inline(always)]
    pub fn add_to_datagram<const HEAD: usize, const TAIL: usize>(
        &mut self,
        to: Member,
        worker: impl FnOnce() -> WorkerNumber,
        channel: Channel,
        parts: ([u8; HEAD], &[u8], [u8; TAIL]),
    ) -> bool {
        let len = HEAD + parts.1.len() + TAIL;
        let Some((_, Stream { train, .. })) = stream_to(&mut self.peers, to, worker) else { return false };
        let has_room = train.has_room_for(len);
        if has_room {
            train.account(channel, self.sender.log_counter(), 1, len);
            append_between(&mut train.bytes, parts);
        }
        has_room
    }

    /// Says whether trains with verdicts are to wait, even if they are full or flushed. They must while packets that were released
    /// earlier wait for the wire, or a verdict could let its packet overtake one of those.
    #[inline(always)]
    pub fn hold_verdicts(&mut self, are_held: bool) {
        self.sender.holds_verdicts = are_held;
    }

    /// Sends `payload` to one worker of `to` at once, in a datagram of its own that is padded if it is to be `full_size`.
    pub fn send_probe(&mut self, to: Member, worker: usize, payload: &[u8], full_size: bool) {
        let peer =
            self.peers.get_mut(to.node.index()).and_then(Option::as_mut).filter(|peer| peer.member == to);
        let Some(stream) = peer.and_then(|peer| peer.streams.get_mut(worker)) else { return };
        self.sender.send(stream);
        self.sender.begin_datagram(stream);
        stream.train.bytes.extend_from_slice(payload);
        if full_size {
            stream.train.bytes.resize(self.sender.stride - (OVERHEAD - HEADER_LEN), 0);
        }
        stream.train.purpose = Counter::ProbeBytes;
        self.sender.send(stream);
        self.sender.flush_rings();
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
        self.flush_if(|_| true);
    }

    /// The same, but for trains that hold only handed-off packets. Returns whether there are any of those.
    pub fn flush_log(&mut self) -> bool {
        self.flush_if(|stream| stream.train.purpose != Counter::HandOffBytes || !stream.held.is_empty());
        !self.unsent.is_empty()
    }

    #[inline(always)]
    fn flush_if(&mut self, is_due: impl Fn(&Stream) -> bool) {
        self.unsent.retain(|&(node, worker)| {
            let stream = self.peers[node].as_mut().and_then(|peer| peer.streams.get_mut(worker));
            let Some(stream) = stream else { return false };
            if is_due(stream) {
                self.sender.send(stream);
            }
            !stream.train.bytes.is_empty() || !stream.held.is_empty()
        });
        self.sender.flush_rings();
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

/// The stream to one worker of `to`, with its place among that node's.
#[inline(always)]
fn stream_to(
    peers: &mut [Option<Peer>],
    to: Member,
    worker: impl FnOnce() -> WorkerNumber,
) -> Option<(usize, &mut Stream)> {
    let peer = peers.get_mut(to.node.index())?.as_mut().filter(|peer| peer.member == to)?;
    match &mut peer.streams[..] {
        [only] => Some((0, only)),
        streams => {
            let at = worker().among(streams.len());
            Some((at, &mut streams[at]))
        }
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
        if stream.train.is_full(self.stride) {
            self.send(stream);
            self.flush_rings();
        }
        stream.train.begin_datagram(self.stride);
    }

    #[inline(always)]
    fn log_counter(&self) -> Counter {
        if self.heartbeats { Counter::HeartbeatBytes } else { Counter::LogBytes }
    }

    /// Sends or holds a stream's trains. On rings they leave with the next [`flush_rings`](Self::flush_rings).
    fn send(&mut self, stream: &mut Stream) {
        let Stream { node, address, sealer, train, held, .. } = stream;
        if self.holds_verdicts && (train.has_verdicts || !held.is_empty()) {
            return held.extend((!train.bytes.is_empty()).then(|| std::mem::take(train)));
        }
        for train in held.iter_mut().chain([train]).filter(|train| !train.bytes.is_empty()) {
            self.send_train(train, (*node, *address), sealer);
        }
        held.clear();
    }

    fn send_train(&mut self, train: &mut Train, (node, to): (NodeId, SocketAddrV4), sealer: &mut Sealer) {
        let _stage = Stage::KernelToPeers.enter();
        let (stride, contents) = train.close(self.stride, matches!(self.transport, Transport::Socket { .. }));
        // Sealing numbers the datagrams, and the receiver would take a gap in the numbers for loss on the path.
        if crate::now() <= self.deadline {
            // A parked packet stops holding back its flow once it is queued for the wire, and the next may be handed off whole.
            let follows_frames = train.has_verdicts || self.parks && train.has_hand_offs();
            let departure =
                Departure { source: 0, to, stride, stale_at: self.deadline, contents, follows_frames };
            match &mut self.transport {
                Transport::Socket { queue, .. } => {
                    Stage::Cipher
                        .time(|| train.bytes.chunks_mut(stride).for_each(|datagram| sealer.seal(datagram)));
                    queue.send(departure, &mut train.bytes, &mut self.tally)
                }
                Transport::Rings(lane) => {
                    lane.send(node, departure, train.datagrams(stride), sealer, &mut self.tally)
                }
            }
        } else {
            contents.count(Outcome::Stale, &mut self.tally);
        }
        train.clear();
    }

    fn flush_rings(&mut self) {
        if let Transport::Rings(lane) = &mut self.transport {
            Stage::KernelToPeers.time(|| lane.flush(&mut self.tally));
        }
    }
}
