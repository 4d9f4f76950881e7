//! The TCP connection of one BGP session. The kernel does not have the node's address, so smoltcp runs it.

use std::net::IpAddr;

use keel_packet::Protocol;
use keel_state::Time;
use smoltcp::iface::{Config, Interface, SocketHandle, SocketSet};
use smoltcp::phy::{Device, DeviceCapabilities, Medium, RxToken, TxToken};
use smoltcp::socket::tcp::{Socket, SocketBuffer, State};
use smoltcp::time::Instant;
use smoltcp::wire::{HardwareAddress, IpCidr, Ipv4Packet, Ipv6Packet};

use crate::discovery::Ends;

pub(crate) const PORT: u16 = 179;
/// Only a neighbour can send this (RFC 5082), so nobody beyond the router reaches the control thread or the connection.
pub(crate) const TTL: u8 = 255;
/// Of the packets in either direction.
pub(crate) const MTU: usize = 576;
/// It is the same after a restart, so that the first segment makes the router notice that its old connection is dead.
const OWN_PORT: u16 = 50_179;
/// In each direction. It bounds what a router that sends its whole table can make the control thread do in a round.
const WINDOW: usize = 4096;
/// CS6, as for BFD.
const NETWORK_CONTROL: u8 = 48;

/// Whether an IP packet is a neighbour's, and from BGP's port.
pub(crate) fn is_segment(packet: &[u8]) -> bool {
    let (ttl, protocol, tcp) = match packet.first() {
        Some(0x45) => (8, 9, 20),
        Some(0x60..=0x6f) => (7, 6, 40),
        _ => return false,
    };
    packet.get(tcp..tcp + 2) == Some(&PORT.to_be_bytes())
        && [packet[ttl], packet[protocol]] == [TTL, Protocol::Tcp as u8]
}

pub(super) struct Connection {
    ends: Ends,
    interface: Interface,
    sockets: SocketSet<'static>,
    socket: SocketHandle,
    outgoing: Vec<Vec<u8>>,
}

fn instant(time: Time) -> Instant {
    Instant::from_micros(time.since(Time::default()).as_micros() as i64)
}

impl Connection {
    pub fn new(ends: Ends) -> Self {
        let mut config = Config::new(HardwareAddress::Ip);
        config.random_seed = rand::random();
        let mut interface = Interface::new(config, &mut Link(None, &mut Vec::new()), Instant::ZERO);
        // Everything is on the link, and none of the addresses there is taken for its broadcast.
        interface.update_ip_addrs(|all| all.push(IpCidr::new(ends.own().into(), 0)).expect("there is room"));
        let buffer = || SocketBuffer::new(vec![0; WINDOW]);
        let (mut sockets, mut socket) = (SocketSet::new(Vec::new()), Socket::new(buffer(), buffer()));
        socket.set_nagle_enabled(false);
        socket.set_ack_delay(None);
        Self { ends, interface, socket: sockets.add(socket), sockets, outgoing: Vec::new() }
    }

    fn socket(&mut self) -> &mut Socket<'static> {
        self.sockets.get_mut(self.socket)
    }

    /// It must be closed.
    pub fn connect(&mut self) {
        let [own, router]: [IpAddr; 2] = [self.ends.own(), self.ends.router()];
        let socket: &mut Socket<'_> = self.sockets.get_mut(self.socket);
        socket
            .connect(self.interface.context(), (router, PORT), (own, OWN_PORT))
            .expect("it is closed, and the addresses were checked");
    }

    /// Sends what it has taken, and a reset. An orderly close would leave the router in TIME-WAIT, deaf to the same port.
    pub fn close(&mut self, now: Time) {
        self.outgoing = self.poll(now);
        self.socket().abort();
    }

    pub fn is_established(&mut self) -> bool {
        self.socket().may_send()
    }

    pub fn is_closed(&mut self) -> bool {
        self.socket().state() == State::Closed
    }

    /// Appends what has come, and returns whether more may.
    pub fn receive(&mut self, into: &mut Vec<u8>) -> bool {
        let mut take = |bytes: &mut [u8]| {
            into.extend_from_slice(bytes);
            (bytes.len(), bytes.len())
        };
        while self.socket().recv(&mut take).is_ok_and(|taken| taken > 0) {}
        self.socket().may_recv()
    }

    /// Takes from the front as much as there is room for.
    pub fn send(&mut self, bytes: &mut Vec<u8>) {
        let taken = self.socket().send_slice(bytes).unwrap_or(0);
        bytes.drain(..taken);
    }

    pub fn handle(&mut self, now: Time, packet: &[u8]) {
        let mut link = Link(Some(packet), &mut self.outgoing);
        self.interface.poll_ingress_single(instant(now), &mut link, &mut self.sockets);
    }

    /// The IP packets that are due.
    pub fn poll(&mut self, now: Time) -> Vec<Vec<u8>> {
        self.interface.poll(instant(now), &mut Link(None, &mut self.outgoing), &mut self.sockets);
        std::mem::take(&mut self.outgoing)
    }
}

/// A packet that has come, if any, and those that are to leave.
struct Link<'a>(Option<&'a [u8]>, &'a mut Vec<Vec<u8>>);
struct Incoming<'a>(&'a [u8]);
struct Outgoing<'a>(&'a mut Vec<Vec<u8>>);

impl Device for Link<'_> {
    type RxToken<'a>
        = Incoming<'a>
    where
        Self: 'a;
    type TxToken<'a>
        = Outgoing<'a>
    where
        Self: 'a;

    fn receive(&mut self, _: Instant) -> Option<(Incoming<'_>, Outgoing<'_>)> {
        Some((Incoming(self.0.take()?), Outgoing(self.1)))
    }

    fn transmit(&mut self, _: Instant) -> Option<Outgoing<'_>> {
        Some(Outgoing(self.1))
    }

    fn capabilities(&self) -> DeviceCapabilities {
        let mut capabilities = DeviceCapabilities::default();
        (capabilities.medium, capabilities.max_transmission_unit) = (Medium::Ip, MTU);
        capabilities
    }
}

impl RxToken for Incoming<'_> {
    fn consume<R, F: FnOnce(&[u8]) -> R>(self, read: F) -> R {
        read(self.0)
    }
}

impl TxToken for Outgoing<'_> {
    /// The TTL is set here, since the resets of dead connections come from no socket.
    fn consume<R, F: FnOnce(&mut [u8]) -> R>(self, len: usize, write: F) -> R {
        let mut packet = vec![0; len];
        let outcome = write(&mut packet);
        if packet[0] >> 4 == 4 {
            let mut ip = Ipv4Packet::new_unchecked(&mut packet);
            ip.set_hop_limit(TTL);
            ip.set_dscp(NETWORK_CONTROL);
            ip.fill_checksum();
        } else {
            let mut ip = Ipv6Packet::new_unchecked(&mut packet);
            ip.set_hop_limit(TTL);
            ip.set_traffic_class(NETWORK_CONTROL << 2);
        }
        self.0.push(packet);
        outcome
    }
}
