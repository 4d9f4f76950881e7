//! One thread's share of the interface to the other nodes: UDP, IPv4 and Ethernet on rings, in place of a socket.
//!
//! Lane `n` has the port `node.port + n`. The card should steer by that, and ARP to lane 0. A frame that comes to another
//! thread is passed on in its buffer.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use anyhow::Result;
use keel_io::{Bell, Socket};
use keel_memory::{Buffer, prefetch_all_to_write};
use keel_packet::arp::Arp;
use keel_packet::{Mac, ethernet, udp};
use keel_seal::{Rejected, Sealer};
use keel_stages::Stage;
use keel_state::{NodeId, Tally, Time};
use rtrb::{Consumer, Producer, RingBuffer};
use tracing::warn;

use super::arp::{NextHops, Resolver};
use crate::Counter;
use crate::bind::group::Group;
use crate::bind::rings::{self, Share};
use crate::frames::mac_for;
use crate::quota::Quota;
use crate::rings::{READ, Receivers, Senders};
use crate::room::{DATAGRAMS_IN_READ, PASSED_ON};
use crate::send_queue::{Contents, Departure, Outcome};
use crate::settings::{Peers, Settings};

/// Of ARP, which anyone can forge, a thread takes so many packets in each interval.
const ARP_PACKETS: usize = 64;
const HEADERS_LEN: usize = ethernet::HEADER_LEN + udp::HEADERS_LEN;

/// A frame, and a time before which it had not arrived.
type Passed = (Buffer, Time);

/// The way to another lane's thread.
struct Way {
    queue: Producer<Passed>,
    bell: Arc<Bell>,
    is_used: bool,
}

pub(super) struct Lane {
    receivers: Receivers,
    /// By lane.
    passed_on: Vec<Consumer<Passed>>,
    station: Station,
    /// The trains whose frames have been queued since the last flush.
    unflushed: Vec<Contents>,
    _kernel_port: Option<Socket>,
}

/// All of a lane but where its frames come from.
struct Station {
    peers: Peers,
    address: SocketAddrV4,
    lane: usize,
    senders: Senders,
    next_hops: NextHops,
    /// Only lane 0 has one.
    resolver: Option<Resolver>,
    arp_quota: Quota<ARP_PACKETS>,
    /// By lane.
    ways: Vec<Way>,
}

/// Tells from its source and its header whether a datagram passes for a member's.
pub(super) trait Screen: FnMut(SocketAddrV4, &[u8]) -> Result<(), Rejected> {}

impl<F: FnMut(SocketAddrV4, &[u8]) -> Result<(), Rejected>> Screen for F {}

/// What one read has found so far.
pub(super) struct Sorted<'a, F> {
    /// Members' datagrams for this lane, without their headers.
    pub datagrams: &'a mut Vec<Buffer>,
    pub screen: F,
    pub tally: &'a mut Tally<Counter>,
    pub junk: usize,
}

impl Lane {
    /// Every lane of a node, in order. The first keeps `kernel_port` open, and never reads it.
    pub fn attach(settings: &Settings, peers: &Peers, kernel_port: Socket) -> Result<Vec<Self>> {
        crate::bind::check_address("wire.peers", peers.address.addr())?;
        let (workers, control) = rings::attach(settings, &Group::of_peers(settings, peers))?;
        let (address, next_hops, mut bells) = (peers.address.addr(), NextHops::new(), Vec::new());
        let mut kernel_port = Some(kernel_port);
        let lane = |(lane, Share { receivers, senders, bell })| {
            bells.push(bell);
            let station = Station {
                peers: peers.clone(),
                address: SocketAddrV4::new(address, settings.address.port() + lane as u16),
                lane,
                senders,
                next_hops: next_hops.clone(),
                resolver: (lane == 0).then(|| Resolver::new(address, next_hops.clone())),
                arp_quota: Quota::default(),
                ways: Vec::new(),
            };
            Self {
                receivers,
                passed_on: Vec::new(),
                station,
                unflushed: Vec::new(),
                _kernel_port: kernel_port.take(),
            }
        };
        let mut lanes: Vec<_> = [control].into_iter().chain(workers).enumerate().map(lane).collect();
        for from in 0..lanes.len() {
            for (to, bell) in bells.iter().enumerate() {
                let (queue, passed_on) = RingBuffer::new(PASSED_ON);
                lanes[from].station.ways.push(Way { queue, bell: bell.clone(), is_used: false });
                lanes[to].passed_on.push(passed_on);
            }
        }
        Ok(lanes)
    }

    /// Takes in where a node now is, or that it is gone.
    pub fn meet(&mut self, node: NodeId, address: Option<Ipv4Addr>) {
        let Station { peers, resolver: Some(resolver), .. } = &mut self.station else { return };
        let neighbour = address.and_then(|address| peers.next_hop(address));
        if let (Some(address), None) = (address, neighbour) {
            warn!(
                "the node at {address} is outside {}, and so out of reach; set `wire.peers.gateway`",
                peers.address.trunc()
            );
        }
        resolver.set_route(node, neighbour);
    }

    /// Returns a time before which none of what it has read had arrived, and whether more may be waiting.
    ///
    /// Junk costs little here, so it does not count towards a read's length. That is as near as a ring can come to the
    /// kernel's filter, which keeps junk from crowding out the members' datagrams.
    pub fn receive(&mut self, sorted: &mut Sorted<'_, impl Screen>) -> (Time, bool) {
        let Self { receivers, passed_on, station, .. } = self;
        sorted
            .datagrams
            .drain(..)
            .filter_map(|it| station.senders.reuse(it))
            .for_each(|it| receivers.free(it));
        let (mut earliest, mut more, overflows) = (Time::NEVER, false, receivers.overflows());
        for _ in 0..receivers.reads_in_ring() {
            let arrived;
            (arrived, more) = receivers.receive();
            earliest = earliest.min(arrived);
            receivers.drain(|frame| station.sort(frame, arrived, sorted));
            if !more || sorted.datagrams.len() >= DATAGRAMS_IN_READ {
                break;
            }
        }
        sorted.tally.add(Counter::RingOverflows, (receivers.overflows() - overflows) as usize);
        for queue in passed_on.iter_mut().filter(|queue| !queue.is_empty()) {
            for (frame, arrived) in std::iter::from_fn(|| queue.pop().ok()).take(READ) {
                earliest = earliest.min(arrived);
                station.sort(frame, arrived, sorted);
            }
            more |= !queue.is_empty();
        }
        for way in station.ways.iter_mut().filter(|way| way.is_used) {
            way.is_used = false;
            way.bell.ring();
        }
        if station.lane == 0 && sorted.junk > 0 {
            receivers.note_flood(sorted.junk);
        }
        (earliest, more)
    }

    /// Seals a train's datagrams straight into frames, which leave for `node` by the next [`flush`](Self::flush).
    pub fn send<'a>(
        &mut self,
        node: NodeId,
        departure: Departure,
        datagrams: impl Iterator<Item = &'a [u8]>,
        sealer: &mut Sealer,
        tally: &mut Tally<Counter>,
    ) {
        let Station { address, senders, next_hops, .. } = &mut self.station;
        let Some(mac) = next_hops.get(node) else { return departure.contents.count(Outcome::Failed, tally) };
        let mut head = [0; HEADERS_LEN];
        head[..ethernet::HEADER_LEN].copy_from_slice(&ethernet::header(
            mac,
            mac_for(*address.ip()),
            ethernet::IPV4,
        ));
        for datagram in datagrams {
            head[ethernet::HEADER_LEN..].copy_from_slice(&udp::headers(
                *address,
                departure.to,
                datagram.len(),
            ));
            senders.push_with(0, &head, datagram.len(), departure.stale_at, |room| {
                Stage::Cipher.time(|| sealer.seal_into(datagram, room))
            });
        }
        self.unflushed.push(departure.contents);
    }

    /// Sends those frames, and looks after its sending ring even if there are none.
    pub fn flush(&mut self, tally: &mut Tally<Counter>) {
        let sent = self.station.senders.flush();
        // It is the last that find the ring full, or the time up.
        let mut unsent = sent.stale + sent.failed;
        for contents in self.unflushed.drain(..).rev() {
            match unsent.min(contents.datagrams()) {
                0 => contents.count(Outcome::Sent, tally),
                of_these => {
                    contents.count_unsent(of_these, tally);
                    unsent -= of_these;
                }
            }
        }
        tally.add(Counter::MessagesUnsent, sent.spoiled);
    }

    /// Sends the ARP that is due. If it `is_awaited`, it becomes readable once frames wait.
    pub fn prepare_to_wait(&mut self, is_awaited: bool) {
        let Station { address, senders, resolver, ways, lane, .. } = &mut self.station;
        if let Some(resolver) = resolver {
            resolver.ask(crate::now(), |to, arp| push_arp(senders, *address.ip(), to, &arp));
            senders.flush();
        }
        self.receivers.prepare_to_wait(is_awaited);
        if is_awaited && self.passed_on.iter().any(|queue| !queue.is_empty()) {
            ways[*lane].bell.ring();
        }
    }

    /// When it should next be read, whatever has come.
    pub fn deadline(&self) -> Option<Time> {
        self.receivers.deadline()
    }

    /// How often its ring has been found full.
    pub fn overflows(&self) -> u64 {
        self.receivers.overflows()
    }
}

impl AsFd for Lane {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.receivers.as_fd()
    }
}

impl Station {
    /// Gives the frame back if it is of no more use.
    #[inline]
    fn sort(
        &mut self,
        mut frame: Buffer,
        arrived: Time,
        sorted: &mut Sorted<'_, impl Screen>,
    ) -> Option<Buffer> {
        let Some((lane, udp::Datagram { from, payload, .. })) = self.datagram_in(&frame) else {
            return self.sort_other(frame, arrived, sorted.tally, &mut sorted.junk);
        };
        let (start, end) = (ethernet::HEADER_LEN + payload.start, ethernet::HEADER_LEN + payload.end);
        if let Err(rejected) = (sorted.screen)(from, &frame[start..end]) {
            sorted.tally.count(rejected.into());
            sorted.junk += 1;
            return Some(frame);
        }
        if lane != self.lane {
            return self.pass_on(lane, frame, arrived, sorted.tally);
        }
        frame.resize(-(start as isize), end as isize - frame.len() as isize).expect("it only shrinks");
        // It is opened where it lies.
        prefetch_all_to_write(&frame);
        sorted.datagrams.push(frame);
        None
    }

    /// The datagram in a frame, with its lane, if it is for this node.
    #[inline]
    fn datagram_in(&self, frame: &[u8]) -> Option<(usize, udp::Datagram)> {
        let frame = ethernet::parse(frame).filter(|frame| {
            frame.ether_type == ethernet::IPV4 && frame.destination == mac_for(*self.address.ip())
        })?;
        let datagram = udp::Datagram::parse_ip(frame.payload).filter(|it| it.to.ip() == self.address.ip())?;
        let lane = (usize::from(datagram.to.port()) + self.lane).checked_sub(self.address.port().into())?;
        (lane < self.ways.len()).then_some((lane, datagram))
    }

    #[cold]
    fn sort_other(
        &mut self,
        frame: Buffer,
        arrived: Time,
        tally: &mut Tally<Counter>,
        junk: &mut usize,
    ) -> Option<Buffer> {
        let arp = ethernet::parse(&frame)
            .filter(|it| it.ether_type == ethernet::ARP)
            .and_then(|it| Arp::parse(it.payload));
        // A gateway that has moved announces itself to all.
        let is_of_use =
            |arp: &Arp| arp.target == *self.address.ip() || Some(arp.sender) == self.peers.gateway;
        let Some(arp) = arp.filter(|arp| is_of_use(arp) && self.arp_quota.admits(crate::now())) else {
            *junk += 1;
            tally.count(Counter::FramesIgnored);
            return Some(frame);
        };
        let Some(resolver) = &mut self.resolver else { return self.pass_on(0, frame, arrived, tally) };
        if let Some((to, reply)) = resolver.handle(crate::now(), &arp) {
            push_arp(&mut self.senders, *self.address.ip(), to, &reply);
            self.senders.flush();
        }
        Some(frame)
    }

    fn pass_on(
        &mut self,
        lane: usize,
        frame: Buffer,
        arrived: Time,
        tally: &mut Tally<Counter>,
    ) -> Option<Buffer> {
        let way = &mut self.ways[lane];
        way.is_used = true;
        let rtrb::PushError::Full((frame, _)) = way.queue.push((frame, arrived)).err()?;
        tally.count(Counter::DropMisdirected);
        Some(frame)
    }
}

fn push_arp(senders: &mut Senders, from: Ipv4Addr, to: Mac, arp: &Arp) {
    senders.push(0, &ethernet::header(to, mac_for(from), ethernet::ARP), &arp.to_bytes(), Time::NEVER);
}
