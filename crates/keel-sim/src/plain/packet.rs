//! The hosts' packets, built and read by a library that Keel does not use.
//!
//! Hosts and judges name every end by an IPv4 address. In a flow with one of the [`IPV6_SERVERS`] those only stand for IPv6
//! addresses, which end in them. So one judge holds both families to the same promises. In a flow with one of the
//! [`NAT64_SERVERS`] they do so only on the inside.

use std::net::{Ipv4Addr, SocketAddrV4};

use etherparse::{
    IpHeaders, IpNumber, Ipv4Header, Ipv6Header, NetSlice, PacketBuilder, SlicedPacket, TransportSlice,
};

use crate::setup::FIRST_SUBSCRIBER;
use crate::traffic::{PacketId, TTL};

/// What every data segment and datagram carries.
pub const PAYLOAD: &[u8] = b"twenty bytes of data";
/// The first of a /16.
pub const IPV6_SERVERS: Ipv4Addr = Ipv4Addr::new(198, 20, 0, 1);
/// Likewise.
pub const NAT64_SERVERS: Ipv4Addr = Ipv4Addr::new(198, 21, 0, 1);
pub const NAT64_PREFIX: &str = "2001:db8:64::/96";
/// Each subscriber has a /56 of this.
pub const IPV6_SUBSCRIBERS: &str = "2001:db8:6400::/40";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Datagram,
    Syn,
    SynAck,
    /// The third of the handshake.
    Ack,
    Data,
    /// With data.
    Fin,
    Rst,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Packet {
    pub source: SocketAddrV4,
    pub destination: SocketAddrV4,
    pub kind: Kind,
    pub sequence: u32,
    pub acknowledgement: u32,
}

/// The id travels in the IP header's identification, or in its flow label. NAT64 keeps neither, so there it is in the traffic
/// class and in all but the lowest bit of the TTL.
pub fn id_of(bytes: &[u8]) -> PacketId {
    let (at, addresses, class, ttl) = match bytes[0] >> 4 {
        6 => (2, [20, 36], bytes[0] << 4 | bytes[1] >> 4, bytes[7]),
        _ => (4, [12, 16], bytes[1], bytes[8]),
    };
    let is_nat64 = addresses.iter().any(|&at| bytes[at..at + 2] == NAT64_SERVERS.octets()[..2]);
    u16::from_be_bytes(if is_nat64 { [ttl / 2 - 1, class] } else { [bytes[at], bytes[at + 1]] })
}

/// Whether an end is in the /16 of `first`.
fn is_among(first: Ipv4Addr, end: SocketAddrV4) -> bool {
    end.ip().octets()[..2] == first.octets()[..2]
}

fn ipv6_for(end: SocketAddrV4) -> [u8; 16] {
    let [a, b, c, d] = end.ip().octets();
    match is_among(NAT64_SERVERS, end) {
        true => [0x20, 0x01, 0x0d, 0xb8, 0, 0x64, 0, 0, 0, 0, 0, 0, a, b, c, d],
        false => [0x20, 0x01, 0x0d, 0xb8, a, c, d, end.port() as u8, 0, 0, 0, 0, a, b, c, d],
    }
}

impl Packet {
    pub fn is_tcp(&self) -> bool {
        self.kind != Kind::Datagram
    }

    pub fn is_for_nat64_server(&self) -> bool {
        is_among(NAT64_SERVERS, self.destination)
    }

    fn has_end_among(&self, first: Ipv4Addr) -> bool {
        is_among(first, self.source) || is_among(first, self.destination)
    }

    fn is_ipv6(&self) -> bool {
        self.has_end_among(IPV6_SERVERS)
            || self.has_end_among(NAT64_SERVERS) && self.has_end_among(FIRST_SUBSCRIBER)
    }

    pub fn payload(&self) -> &'static [u8] {
        if matches!(self.kind, Kind::Datagram | Kind::Data | Kind::Fin) { PAYLOAD } else { &[] }
    }

    /// From the IP header on.
    pub fn len(&self) -> u64 {
        let (ip, transport) = (if self.is_ipv6() { 40 } else { 20 }, if self.is_tcp() { 20 } else { 8 });
        ip + transport + self.payload().len() as u64
    }

    fn ip_header(&self, id: PacketId, ttl: u8, chosen: u16) -> IpHeaders {
        let [high, low] = id.to_be_bytes();
        let (label, identification, traffic_class, ttl) = match self.has_end_among(NAT64_SERVERS) {
            true => (0, chosen, low, high.strict_mul(2).strict_add(3) - (TTL - ttl)),
            false => (id, id, 0, ttl),
        };
        if self.is_ipv6() {
            let [source, destination] = [self.source, self.destination].map(ipv6_for);
            let flow_label = u32::from(label).try_into().expect("it has 20 bits");
            return IpHeaders::Ipv6(
                Ipv6Header {
                    traffic_class,
                    flow_label,
                    hop_limit: ttl,
                    source,
                    destination,
                    ..Default::default()
                },
                Default::default(),
            );
        }
        let header =
            Ipv4Header::new(0, ttl, IpNumber::UDP, self.source.ip().octets(), self.destination.ip().octets());
        let header = Ipv4Header {
            identification,
            dscp: (traffic_class >> 2).try_into().expect("it has 6 bits"),
            ecn: (traffic_class & 3).try_into().expect("it has 2 bits"),
            dont_fragment: !self.is_for_nat64_server(),
            ..header.expect("it is short enough")
        };
        IpHeaders::Ipv4(header, Default::default())
    }

    /// With correct checksums.
    pub fn build(&self, id: PacketId, ttl: u8) -> Vec<u8> {
        self.behind(self.ip_header(id, ttl, 0))
    }

    /// As it must be after one hop. It takes its id from what `left`, and so any identification that NAT64 has chosen.
    pub fn forwarded_like(&self, left: &[u8]) -> Vec<u8> {
        self.behind(self.ip_header(id_of(left), TTL - 1, u16::from_be_bytes([left[4], left[5]])))
    }

    fn behind(&self, ip: IpHeaders) -> Vec<u8> {
        let ip = PacketBuilder::ip(ip);
        let (from, to, mut bytes) = (self.source.port(), self.destination.port(), Vec::new());
        if !self.is_tcp() {
            ip.udp(from, to).write(&mut bytes, PAYLOAD).expect("a vector takes anything");
            return bytes;
        }
        let tcp = ip.tcp(from, to, self.sequence, u16::MAX);
        let tcp = match self.kind {
            Kind::Syn => tcp.syn(),
            Kind::SynAck => tcp.syn().ack(self.acknowledgement),
            Kind::Rst => tcp.rst(),
            Kind::Fin => tcp.fin().ack(self.acknowledgement),
            Kind::Ack | Kind::Data | Kind::Datagram => tcp.ack(self.acknowledgement),
        };
        tcp.write(&mut bytes, self.payload()).expect("a vector takes anything");
        bytes
    }
}

/// A packet's source and destination.
pub fn ends(bytes: &[u8]) -> Option<(SocketAddrV4, SocketAddrV4)> {
    let SlicedPacket { net, transport, .. } = SlicedPacket::from_ip(bytes).ok()?;
    let [source, destination] = match net? {
        NetSlice::Ipv4(ip) => [ip.header().source_addr(), ip.header().destination_addr()],
        NetSlice::Ipv6(ip) => {
            [ip.header().source_addr(), ip.header().destination_addr()].map(|it| (it.to_bits() as u32).into())
        }
        _ => return None,
    };
    let (from, to) = match transport? {
        TransportSlice::Tcp(tcp) => (tcp.source_port(), tcp.destination_port()),
        TransportSlice::Udp(udp) => (udp.source_port(), udp.destination_port()),
        _ => return None,
    };
    Some((SocketAddrV4::new(source, from), SocketAddrV4::new(destination, to)))
}
