//! The rings between nodes. Another library reads and writes their frames here.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, UdpSocket};
use std::time::Duration;

use etherparse::{PacketBuilder, SlicedPacket, TransportSlice};
use keel_cluster::Registration;
use keel_packet::arp::{Arp, Operation};
use keel_packet::{Mac, ethernet};
use keel_state::testing::member;
use keel_state::{Channel, Time, WorkerNumber};
use keel_wire::link::{Bound, Inbox, Link};
use keel_wire::{Counter, Settings, mac_for, now};

use crate::rig::{Interface, SLOTS, Server, is_readable, until};

const WORKERS: usize = 2;
const CONTROL: usize = WORKERS;
const GATEWAY: Ipv4Addr = Ipv4Addr::new(10, 9, 0, 254);
const GATEWAY_MAC: Mac = [2, 0, 0, 0, 0, 0xfe];

struct Node {
    registration: Registration,
    /// The heartbeats' first.
    lanes: Vec<(Link, Inbox)>,
    server: Server,
}

impl Node {
    fn on_rings(id: usize, steered: bool) -> (Self, Interface) {
        let peers = format!("[peers]\nmemif = 2\naddress = '10.9.0.{}/24'\ngateway = '{GATEWAY}'", id + 1);
        let server = Server::start();
        let node = Self::new(id, &server.settings(WORKERS, &format!("steered = {steered}\n{peers}")), server);
        let card = node.server.interface();
        assert_eq!(card.id(), 2);
        (node, card)
    }

    fn new(id: usize, settings: &Settings, server: Server) -> Self {
        let (heartbeats, workers) = Bound::all(settings).unwrap();
        // The link's own socket is then alone on its port, since the one for strangers is closed.
        let link = |bound| (Link::new(bound, settings, member(id)), Inbox::default());
        let lanes = [heartbeats].into_iter().chain(workers).map(link).collect();
        let registration = Registration {
            keys: settings.key.fingerprints(),
            link_address: settings.wire.peers.as_ref().map(|peers| peers.address.addr()),
            ..Registration::new(member(id), "node", settings.address, WORKERS)
        };
        Self { registration, lanes, server }
    }

    fn meet(&mut self, other: &Registration) {
        self.lanes.iter_mut().for_each(|(link, _)| link.meet(other));
    }

    /// Sends `len` bytes of `byte` to the same lane of the node `to`.
    fn send(&mut self, lane: usize, to: usize, byte: u8, len: usize) {
        let (link, worker) = (&mut self.lanes[lane].0, WorkerNumber(lane.saturating_sub(1) as u16));
        link.send(member(to), worker, Channel::Log, &[], &vec![byte; len]);
        link.flush();
    }

    /// The byte and the length of each message that one read brings, and when it says that they came.
    fn read(&mut self, lane: usize) -> (Vec<(u8, usize)>, Time) {
        let (link, inbox) = &mut self.lanes[lane];
        let read = link.read(inbox);
        let runs = read.items.iter().flat_map(|datagram| datagram.payload.chunk_by(|one, next| one == next));
        let messages = runs.filter(|run| run[0] != 0).map(|run| (run[0], run.len())).collect();
        link.prepare_to_wait(true);
        (messages, read.arrived)
    }

    fn count(&self, lane: usize, counter: Counter) -> u64 {
        self.lanes[lane].0.tally().get(counter)
    }
}

/// Two nodes on rings, and a switch between them.
struct Pair {
    nodes: [Node; 2],
    cards: [Interface; 2],
    steered: bool,
}

impl Pair {
    /// They have found each other by ARP.
    fn new(steered: bool) -> Self {
        let [(mut one, first), (mut other, second)] = [0, 1].map(|id| Node::on_rings(id, steered));
        one.meet(&other.registration);
        other.meet(&one.registration);
        let mut pair = Self { nodes: [one, other], cards: [first, second], steered };
        for _ in 0..4 {
            pair.nodes.iter_mut().for_each(|node| (0..=WORKERS).rev().for_each(|lane| _ = node.read(lane)));
            pair.switch();
        }
        pair
    }

    /// A switch that does not steer uses the first worker's queue for everything.
    fn switch(&mut self) {
        for from in 0..2 {
            for frame in
                (0..self.cards[from].queues()).flat_map(|it| self.cards[from].take(it)).collect::<Vec<_>>()
            {
                let queue = match udp_in(&frame).map(|(_, to, _)| usize::from(to.port() - 7400)) {
                    _ if !self.steered => 0,
                    None | Some(0) => CONTROL,
                    Some(lane) => lane - 1,
                };
                assert!(self.cards[1 - from].put(queue, &frame));
            }
        }
    }
}

fn udp_in(frame: &[u8]) -> Option<(SocketAddrV4, SocketAddrV4, Vec<u8>)> {
    let packet = SlicedPacket::from_ethernet(frame).unwrap();
    let (Some(TransportSlice::Udp(udp)), ip) = (&packet.transport, packet.net.as_ref()?.ipv4_ref()?.header())
    else {
        return None;
    };
    assert_eq!(ip.header_checksum(), ip.to_header().calc_header_checksum());
    assert!(ip.total_len() <= 1500);
    let from = SocketAddrV4::new(ip.source_addr(), udp.source_port());
    Some((from, SocketAddrV4::new(ip.destination_addr(), udp.destination_port()), udp.payload().to_vec()))
}

fn udp_frame(from: SocketAddrV4, to: SocketAddrV4, payload: &[u8]) -> Vec<u8> {
    let mut frame = Vec::new();
    let builder = PacketBuilder::ethernet2(GATEWAY_MAC, mac_for(*to.ip()));
    let builder = builder.ipv4(from.ip().octets(), to.ip().octets(), 64).udp(from.port(), to.port());
    builder.write(&mut frame, payload).unwrap();
    frame
}

#[test]
fn messages_of_any_length_reach_their_lane_whether_or_not_the_server_steers() {
    for steered in [true, false] {
        let mut pair = Pair::new(steered);
        for (lane, len) in [0, 1, 2].into_iter().flat_map(|lane| [1, 1400, 9000].map(|len| (lane, len))) {
            pair.nodes[0].send(lane, 1, 7, len);
            pair.switch();
            if !steered && lane != 1 {
                assert_eq!(pair.nodes[1].read(1).0, []);
            }
            assert!(is_readable(&pair.nodes[1].lanes[lane].0), "lane {lane} sleeps on");
            assert_eq!(pair.nodes[1].read(lane).0, [(7, len)], "lane {lane}");
        }
    }
}

#[test]
fn a_datagram_keeps_its_age_when_another_thread_passes_it_on() {
    let mut pair = Pair::new(false);
    pair.nodes[0].send(2, 1, 7, 10);
    pair.switch();
    let came_by = now();
    pair.nodes[1].read(2);
    pair.nodes[1].read(1);
    let (messages, arrived) = pair.nodes[1].read(2);
    assert!(messages == [(7, 10)] && arrived <= came_by);
}

#[test]
fn nothing_is_sent_after_the_deadline() {
    let mut pair = Pair::new(true);
    pair.nodes[0].lanes[1].0.set_deadline(Time::default());
    pair.nodes[0].send(1, 1, 7, 10);
    assert!(pair.cards[0].take(0).is_empty() && pair.nodes[0].count(1, Counter::MessagesUnsent) == 1);
}

#[test]
fn each_packet_in_datagrams_that_were_not_sent_counts_once_as_dropped() {
    let mut pair = Pair::new(true);
    let link = &mut pair.nodes[0].lanes[1].0;
    link.set_deadline(Time::default());
    let (packet, verdict) = (Channel::HandOff, Channel::Verdict);
    // The longest goes in pieces.
    for (channel, len) in [(packet, 100), (Channel::Log, 100), (packet, 5000), (verdict, 50)] {
        link.send(member(1), WorkerNumber(0), channel, &[], &vec![7; len]);
    }
    link.flush();
    assert_eq!(pair.nodes[0].count(1, Counter::DropUnsentToPeer), 3);
}

/// Some of the junk is a real datagram from the wrong address, which must not use up that datagram's number.
#[test]
fn one_read_finds_a_datagram_behind_a_ring_full_of_junk() {
    let mut pair = Pair::new(true);
    for (lane, queue) in [(0, CONTROL), (1, 0)] {
        pair.nodes[0].send(lane, 1, 7, 10);
        let real = pair.cards[0].take(queue).into_iter().find(|frame| udp_in(frame).is_some()).unwrap();
        let (from, to, datagram) = udp_in(&real).unwrap();
        let mut other_run = datagram.clone();
        other_run[keel_seal::RUNS_OFFSET] ^= 1;
        let junk = [
            udp_frame(SocketAddrV4::new(GATEWAY, from.port()), to, &datagram),
            udp_frame(from, to, &other_run),
            udp_frame(from, SocketAddrV4::new(*to.ip(), 9), &datagram),
            real[..real.len() - 20].to_vec(),
        ];
        assert!(
            junk.iter().cycle().take(SLOTS - 4).chain([&real]).all(|frame| pair.cards[1].put(queue, frame))
        );
        let node = &mut pair.nodes[1];
        assert_eq!(node.read(lane).0, [(7, 10)]);
        let counters = [Counter::MessagesFromStranger, Counter::FramesIgnored, Counter::MessagesReplayed];
        assert_eq!(counters.map(|it| node.count(lane, it)), [SLOTS as u64 / 2 - 2, SLOTS as u64 / 2 - 2, 0]);
    }
}

/// The test is the gateway. It puts what the rings send on the loopback interface, and back.
#[test]
fn a_node_on_rings_talks_to_one_on_sockets_through_its_gateway() {
    let ((mut rings, mut card), server) = (Node::on_rings(0, true), Server::start());
    let mut sockets = Node::new(1, &server.settings(WORKERS, ""), server);
    let (own, far) = (rings.registration.heartbeat_address(), sockets.registration.address);
    rings.meet(&sockets.registration);
    // To the kernel, the rings are at the gateway's loopback address.
    let disguise = Server::start().address;
    sockets.meet(&Registration { link_address: Some(disguise), ..rings.registration.clone() });

    rings.read(0);
    let request = card.take(CONTROL).remove(0);
    assert!(request.starts_with(&ethernet::BROADCAST));
    assert_eq!(Arp::parse(&request[ethernet::HEADER_LEN..]).unwrap().target, GATEWAY);
    let (operation, target_mac) = (Operation::Reply, mac_for(*own.ip()));
    let reply = Arp { operation, sender_mac: GATEWAY_MAC, sender: GATEWAY, target_mac, target: *own.ip() };
    assert!(card.put(
        CONTROL,
        &[&ethernet::header(target_mac, GATEWAY_MAC, ethernet::ARP)[..], &reply.to_bytes()].concat()
    ));
    rings.read(0);

    for (lane, queue) in [(0, CONTROL), (1, 0), (2, 1)] {
        let gateway = UdpSocket::bind((disguise, 7400 + lane as u16)).unwrap();
        gateway.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        rings.send(lane, 1, 7, 3000);
        for frame in card.take(queue) {
            let Some((from, to, datagram)) = udp_in(&frame) else { continue };
            assert!(frame.starts_with(&GATEWAY_MAC) && from.ip() == own.ip() && to.ip() == far.ip());
            gateway.send_to(&datagram, to).unwrap();
        }
        assert_eq!(until("the message", || sockets.read(lane).0.pop()), (7, 3000));

        sockets.send(lane, 0, 8, 100);
        let mut datagram = [0; 1500];
        let (len, SocketAddr::V4(from)) = gateway.recv_from(&mut datagram).unwrap() else { unreachable!() };
        assert!(
            card.put(queue, &udp_frame(from, SocketAddrV4::new(*own.ip(), from.port()), &datagram[..len]))
        );
        assert_eq!(rings.read(lane).0, [(8, 100)]);
    }
}

#[test]
fn a_second_process_fails_before_it_takes_the_first_ones_interface() {
    let server = Server::start();
    let settings = server.settings(WORKERS, "[peers]\nmemif = 2\naddress = '10.9.0.1/24'");
    let ((heartbeats, _workers), _card) = (Bound::all(&settings).unwrap(), server.interface());
    assert!(heartbeats.for_strangers().unwrap().is_none(), "the kernel would be asked to steer for rings");
    let _first = Link::new(heartbeats, &settings, member(0));
    let error = Bound::all(&settings).err().expect("it has attached").to_string();
    assert!(error.contains("cannot listen on") && server.try_interface().is_none(), "{error}");
}
