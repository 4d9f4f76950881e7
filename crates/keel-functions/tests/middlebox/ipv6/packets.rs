//! Builds IPv6 packets with etherparse, and extension headers by hand.

use std::net::{Ipv6Addr, SocketAddrV6};

use etherparse::{IpHeaders, IpNumber, Ipv6Header, PacketBuilder, PacketBuilderStep};

use crate::wire::{TTL, Tcp};

pub const HOP_BY_HOP: u8 = 0;
pub const ROUTING: u8 = 43;
pub const FRAGMENT: u8 = 44;
pub const ESP: u8 = 50;
pub const OPTIONS: u8 = 60;
/// Fills an options header of eight bytes.
pub const PADDING: [u8; 6] = [1, 4, 0, 0, 0, 0];

pub const CLIENT: SocketAddrV6 = home(7, 0, 5000);
pub const SERVER: SocketAddrV6 =
    SocketAddrV6::new(Ipv6Addr::new(0x2001, 0xdb8, 0xf00, 0, 0, 0, 0, 1), 443, 0, 0);
/// Of a router on the way.
pub const ROUTER: Ipv6Addr = Ipv6Addr::new(0x2001, 0xdb8, 0xeee, 0, 0, 0, 0, 1);

/// A host in one of the 256 networks of the `n`th subscriber.
pub const fn home(n: u8, network: u8, port: u16) -> SocketAddrV6 {
    SocketAddrV6::new(
        Ipv6Addr::new(0x2001, 0xdb8, 0x100, u16::from_be_bytes([n, network]), 0, 0, 0, 7),
        port,
        0,
        0,
    )
}

pub fn at(address: &str, port: u16) -> SocketAddrV6 {
    SocketAddrV6::new(address.parse().unwrap(), port, 0, 0)
}

fn ip(from: &Ipv6Addr, to: &Ipv6Addr) -> PacketBuilderStep<IpHeaders> {
    PacketBuilder::ipv6(from.octets(), to.octets(), TTL)
}

pub fn udp_with(from: SocketAddrV6, to: SocketAddrV6, payload: &[u8]) -> Vec<u8> {
    let mut packet = Vec::new();
    ip(from.ip(), to.ip()).udp(from.port(), to.port()).write(&mut packet, payload).unwrap();
    packet
}

pub fn udp(from: SocketAddrV6, to: SocketAddrV6) -> Vec<u8> {
    udp_with(from, to, b"hello")
}

pub fn tcp(segment: &Tcp, from: SocketAddrV6, to: SocketAddrV6) -> Vec<u8> {
    let (mut header, mut packet) = (segment.header.clone(), Vec::new());
    (header.source_port, header.destination_port) = (from.port(), to.port());
    ip(from.ip(), to.ip()).tcp_header(header).write(&mut packet, &vec![0xa5; segment.len]).unwrap();
    packet
}

/// Any ICMPv6 message: its type, its code, its next four bytes, and the rest.
pub fn icmp(from: &Ipv6Addr, to: &Ipv6Addr, (kind, code, word): (u8, u8, u32), rest: &[u8]) -> Vec<u8> {
    let mut packet = Vec::new();
    ip(from, to).icmpv6_raw(kind, code, word.to_be_bytes()).write(&mut packet, rest).unwrap();
    packet
}

/// An error about `packet`, to its sender.
pub fn error(from: &Ipv6Addr, header: (u8, u8, u32), packet: &[u8]) -> Vec<u8> {
    let sender = <[u8; 16]>::try_from(&packet[8..24]).unwrap();
    icmp(from, &sender.into(), header, &packet[..packet.len().min(1232)])
}

/// A packet of a protocol with no ports.
pub fn other(protocol: u8, from: SocketAddrV6, to: SocketAddrV6) -> Vec<u8> {
    with_payload(&udp(from, to), protocol, &[9; 1400])
}

fn with_payload(packet: &[u8], next: u8, payload: &[u8]) -> Vec<u8> {
    [&packet[..4], &(payload.len() as u16).to_be_bytes(), &[next], &packet[7..40], payload].concat()
}

pub fn in_tunnel(ends: [Ipv6Addr; 2], packet: &[u8]) -> Vec<u8> {
    let header = Ipv6Header {
        traffic_class: packet[1],
        payload_length: packet.len() as u16,
        next_header: IpNumber::IPV4,
        hop_limit: 64,
        source: ends[0].octets(),
        destination: ends[1].octets(),
        ..Default::default()
    };
    [&header.to_bytes(), packet].concat()
}

/// Puts an extension header before all others. Its `body` is all but its first two bytes.
pub fn extended(packet: &[u8], kind: u8, body: &[u8]) -> Vec<u8> {
    with_payload(packet, kind, &[&[packet[6], (body.len() / 8) as u8], body, &packet[40..]].concat())
}

/// The fragment with this `part` of a packet's payload.
pub fn piece(packet: &[u8], part: std::ops::Range<usize>) -> Vec<u8> {
    let [high, low] = (part.start as u16 | u16::from(part.end < packet.len() - 40)).to_be_bytes();
    extended(&with_payload(packet, packet[6], &packet[40..][part]), FRAGMENT, &[high, low, 1, 2, 3, 4])
}

pub fn pieces(packet: &[u8], len: usize) -> Vec<Vec<u8>> {
    let all = packet.len() - 40;
    (0..all).step_by(len).map(|start| piece(packet, start..all.min(start + len))).collect()
}

pub fn with_hop_limit(packet: &[u8], hop_limit: u8) -> Vec<u8> {
    [&packet[..7], &[hop_limit], &packet[8..]].concat()
}

/// What a router makes of a packet.
pub fn forwarded(packet: &[u8]) -> Vec<u8> {
    with_hop_limit(packet, packet[7] - 1)
}
