//! Packets as the judge sees them, and their bytes.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use etherparse::{Icmpv4Type, Icmpv6Type, IpNumber, Ipv6Header, NetSlice, SlicedPacket, TransportSlice};
use keel_functions::{Protocol, Realm};
use keel_packet::label;

use crate::ipv6;
use crate::wire::{self, Tcp};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Syn,
    SynAck,
    Refusal,
    Ack,
    Reset,
    Fin,
    FinAck,
    LastAck,
}

/// No connection carries data, so a segment's numbers follow from this.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Segment {
    pub step: Step,
    pub connection: u32,
    pub is_clients: bool,
}

/// A ping's identifier is the port of the end that asks. Its other port is zero, as both of a tunnel's are.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Packet {
    pub protocol: Protocol,
    pub realm: Option<Realm>,
    pub from: SocketAddr,
    pub to: SocketAddr,
    pub segment: Option<Segment>,
}

pub fn is_tunnel(protocol: Protocol) -> bool {
    matches!(protocol, Protocol::Gre | Protocol::Esp | Protocol::SixInFour)
}

pub fn has_ports(protocol: Protocol) -> bool {
    matches!(protocol, Protocol::Tcp | Protocol::Udp)
}

/// An IPv4 end behind a NAT64 `prefix` of 96 bits.
pub fn embedded(prefix: Option<Ipv6Addr>, end: SocketAddr) -> SocketAddr {
    match (prefix, end.ip()) {
        (Some(prefix), IpAddr::V4(address)) => {
            (Ipv6Addr::from_bits(prefix.to_bits() | u128::from(address.to_bits())), end.port()).into()
        }
        _ => end,
    }
}

impl Segment {
    fn header(self) -> Tcp {
        let first = |is_clients| self.connection * 1_000_003 + if is_clients { 0 } else { 1 << 31 };
        let (own, other) = (first(self.is_clients), first(!self.is_clients));
        match self.step {
            Step::Syn => Tcp::syn(own),
            Step::SynAck => Tcp::syn(own).ack(other + 1),
            Step::Refusal => Tcp::rst(0).ack(other + 1),
            Step::Ack => Tcp::at(own + 1).ack(other + 1),
            Step::Reset => Tcp::rst(own + 1).ack(other + 1),
            Step::Fin => Tcp::fin(own + 1).ack(other + 1),
            Step::FinAck => Tcp::fin(own + 1).ack(other + 2),
            Step::LastAck => Tcp::at(own + 2).ack(other + 2),
        }
    }
}

impl Packet {
    /// Whether it is of a kind that can open a flow.
    pub fn is_first(&self) -> bool {
        self.segment
            .map_or(self.protocol != Protocol::Icmp || self.from.port() > 0, |it| it.step == Step::Syn)
    }

    /// What its receiver sends back. The `step` is for TCP.
    pub fn answer(self, step: Step) -> Self {
        let segment = self.segment.map(|it| Segment { step, is_clients: !it.is_clients, ..it });
        Self { from: self.to, to: self.from, segment, ..self }
    }

    pub fn bytes(&self, aftr: Ipv6Addr) -> Vec<u8> {
        self.bytes_with(aftr, &[])
    }

    /// The `data` is for TCP.
    pub fn bytes_with(&self, aftr: Ipv6Addr, data: &[u8]) -> Vec<u8> {
        let packet = match (self.from, self.to, self.segment) {
            (SocketAddr::V4(from), SocketAddr::V4(to), Some(segment)) => segment.header().between(from, to),
            (SocketAddr::V6(from), SocketAddr::V6(to), Some(segment)) => {
                ipv6::tcp(&segment.header(), from, to)
            }
            (SocketAddr::V4(from), SocketAddr::V4(to), None) => match self.protocol {
                Protocol::Icmp if self.is_first() => wire::ping(from, to),
                Protocol::Icmp => wire::pong(from, to),
                other => wire::edit_ip(&wire::udp(from, to), |ip| ip.protocol = (other as u8).into()),
            },
            (SocketAddr::V6(from), SocketAddr::V6(to), None) if self.protocol == Protocol::Icmp => {
                let (kind, id) = if self.is_first() { (128, from.port()) } else { (129, to.port()) };
                ipv6::icmp(from.ip(), to.ip(), (kind, 0, u32::from(id) << 16), b"hello")
            }
            (SocketAddr::V6(from), SocketAddr::V6(to), None) => ipv6::udp(from, to),
            _ => panic!("{self:?} is of two families"),
        };
        let packet = if data.is_empty() { packet } else { wire::with_data(&packet, data) };
        match self.realm {
            None => packet,
            Some(Realm::Numbered(id)) => [&label::for_network(id)[..], &packet].concat(),
            Some(Realm::Softwire(home)) => ipv6::in_tunnel([home, aftr], &packet),
        }
    }

    /// What it has become, if these `bytes` left.
    pub fn left_as(self, bytes: &[u8], aftr: Ipv6Addr) -> Self {
        let (realm, bytes) = match (label::read(bytes), Ipv6Header::from_slice(bytes)) {
            (Some((id, rest)), _) => (Some(Realm::Numbered(id)), rest),
            (_, Ok((tunnel, rest))) if tunnel.next_header == IpNumber::IPV4 => {
                assert_eq!(tunnel.source_addr(), aftr);
                (Some(Realm::Softwire(tunnel.destination_addr())), rest)
            }
            _ => (None, bytes),
        };
        let sliced = SlicedPacket::from_ip(bytes).unwrap();
        let (from, to): (IpAddr, IpAddr) = match sliced.net.unwrap() {
            NetSlice::Ipv4(ip) => (ip.header().source_addr().into(), ip.header().destination_addr().into()),
            NetSlice::Ipv6(ip) => (ip.header().source_addr().into(), ip.header().destination_addr().into()),
            other => panic!("{other:?} left"),
        };
        let ports = match sliced.transport {
            None => [0, 0],
            Some(TransportSlice::Tcp(tcp)) => [tcp.source_port(), tcp.destination_port()],
            Some(TransportSlice::Udp(udp)) => [udp.source_port(), udp.destination_port()],
            Some(TransportSlice::Icmpv4(icmp)) => match icmp.icmp_type() {
                Icmpv4Type::EchoRequest(echo) => [echo.id, 0],
                Icmpv4Type::EchoReply(echo) => [0, echo.id],
                other => panic!("{other:?} left"),
            },
            Some(TransportSlice::Icmpv6(icmp)) => match icmp.icmp_type() {
                Icmpv6Type::EchoRequest(echo) => [echo.id, 0],
                Icmpv6Type::EchoReply(echo) => [0, echo.id],
                other => panic!("{other:?} left"),
            },
            Some(other) => panic!("{other:?} left"),
        };
        Self { realm, from: (from, ports[0]).into(), to: (to, ports[1]).into(), ..self }
    }
}
