//! What routers, switches and cards read of a frame to decide where it goes.

use std::net::{Ipv4Addr, SocketAddr};

use keel_packet::{ethernet, ip, ipv4, ipv6};

use crate::frame::End;

const TCP: u8 = 6;
const UDP: u8 = 17;
const VLAN: u16 = 0x8100;

/// Its top 16 bits choose a flow's node, the next 16 its queue, and the lowest the source port of its tunnel.
#[inline]
pub(crate) fn flow_hash(source: End, destination: End) -> u64 {
    let end = |(address, port): End| u64::from(address) << 16 | u64::from(port);
    let hash = end(source).wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ end(destination);
    (hash ^ hash >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

/// The same from a frame's bytes. As on a card, fragments go by their addresses alone. So does IPv6.
pub(crate) fn hash_of_frame(frame: &[u8]) -> u64 {
    if let Some((from, to)) = ipv6_packet(frame).and_then(ipv6::addresses) {
        let [from, to] = [from, to].map(|it| (it.to_bits() ^ it.to_bits() >> 64) as u32);
        return flow_hash((from, 0), (to, 0));
    }
    let packet = ip_packet(frame).unwrap_or_default();
    let [from, to] = [ipv4::source(packet), ipv4::destination(packet)].map(|it| it.map_or(0, u32::from));
    let (from_port, to_port) = ports(packet).unwrap_or_default();
    flow_hash((from, from_port), (to, to_port))
}

/// The ends that a card's RSS sees. Only IPv4's TCP and UDP have ports here.
pub(crate) fn ends(frame: &[u8]) -> Option<[SocketAddr; 2]> {
    // Without its first four bytes, a tagged frame has its EtherType and its packet where an untagged one does.
    let frame = if ethernet::parse(frame)?.ether_type == VLAN { frame.get(4..)? } else { frame };
    let (source, destination) = ip::addresses(ip_packet(frame).or_else(|| ipv6_packet(frame))?).ok()?;
    let (from, to) = ip_packet(frame).and_then(ports).unwrap_or_default();
    Some([(source, from).into(), (destination, to).into()])
}

/// Goes by the low 16 bits of `hash`.
#[inline]
pub(crate) fn pick(hash: u64, choices: usize) -> usize {
    ((hash & 0xffff) as usize * choices) >> 16
}

/// The IPv4 packet in a frame, with any padding.
pub fn ip_packet(frame: &[u8]) -> Option<&[u8]> {
    ethernet::parse(frame).filter(|frame| frame.ether_type == ethernet::IPV4).map(|frame| frame.payload)
}

fn ipv6_packet(frame: &[u8]) -> Option<&[u8]> {
    ethernet::parse(frame).filter(|frame| frame.ether_type == ethernet::IPV6).map(|frame| frame.payload)
}

/// Whether it has the hop limit of neighbour discovery and BFD, which no forwarded packet has.
pub(crate) fn is_ipv6_for_link(frame: &[u8]) -> bool {
    ipv6_packet(frame).and_then(ip::ttl) == Some(u8::MAX)
}

pub(crate) fn destination(frame: &[u8]) -> Option<Ipv4Addr> {
    ipv4::destination(ip_packet(frame)?)
}

/// The destination port, if the frame holds a whole UDP datagram.
pub fn udp_port(frame: &[u8]) -> Option<u16> {
    ports(ip_packet(frame).filter(|packet| ipv4::protocol(packet) == Some(UDP))?).map(|(_, to)| to)
}

fn ports(packet: &[u8]) -> Option<(u16, u16)> {
    let header: &[u8; 20] = packet.first_chunk()?;
    let is_fragment = u16::from_be_bytes([header[6], header[7]]) & 0x3fff != 0;
    let &[a, b, c, d] = packet.get(usize::from(header[0] & 15) * 4..)?.first_chunk()?;
    (matches!(header[9], TCP | UDP) && !is_fragment)
        .then(|| (u16::from_be_bytes([a, b]), u16::from_be_bytes([c, d])))
}
