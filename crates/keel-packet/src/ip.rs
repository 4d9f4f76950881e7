//! What is asked of a packet of either family.

use std::net::{IpAddr, SocketAddrV4};

use crate::{Endpoint, Protocol, Refusal, ipv4, ipv6};

/// Which IP a packet is of.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Family {
    V4,
    V6,
}

impl Family {
    /// The protocol with this number, if it has flows. Each family has its own ICMP.
    #[inline(always)]
    pub fn protocol(self, number: u8) -> Option<Protocol> {
        match (self, number) {
            (Self::V4, _) => Protocol::from_number(number),
            (Self::V6, ipv6::ICMP) => Some(Protocol::Icmp),
            (Self::V6, _) => Protocol::from_number(number).filter(|protocol| protocol.has_ports()),
        }
    }

    /// The reverse.
    #[inline(always)]
    pub fn number_of(self, protocol: Protocol) -> u8 {
        if (self, protocol) == (Self::V6, Protocol::Icmp) { ipv6::ICMP } else { protocol as u8 }
    }
}

/// What a packet's IP headers say.
pub(crate) struct Network<'a, E> {
    pub family: Family,
    /// The source and the destination, with port 0.
    pub ends: [E; 2],
    pub ttl: u8,
    pub protocol: u8,
    pub payload: &'a [u8],
}

impl<'a, E: Endpoint> Network<'a, E> {
    /// Reads a sound packet that is not a fragment and has no padding.
    #[inline(always)]
    pub fn parse(packet: &'a [u8]) -> Result<Self, Refusal> {
        match E::of_ipv6(packet) {
            Some(ends) => ipv6::Chain::parse(packet).map(|chain| Self::of_ipv6(ends, &chain)),
            None => ipv4::Header::parse(packet).map(|(header, payload)| Self::of_ipv4(header, payload)),
        }
    }

    #[inline(always)]
    pub fn of_ipv4(header: &ipv4::Header, payload: &'a [u8]) -> Self {
        let end = |address: [u8; 4]| SocketAddrV4::new(address.into(), 0).into();
        let ends = [end(header.source), end(header.destination)];
        Self { family: Family::V4, ends, ttl: header.ttl, protocol: header.protocol, payload }
    }

    #[inline(always)]
    pub fn of_ipv6(ends: [E; 2], &ipv6::Chain { header, protocol, payload, .. }: &ipv6::Chain<'a>) -> Self {
        Self { family: Family::V6, ends, ttl: header.hop_limit, protocol, payload }
    }
}

/// Of the packets that are made here.
pub(crate) const TTL: u8 = 64;

/// A packet's source and destination. Nothing but its version is checked.
#[inline]
pub fn addresses(packet: &[u8]) -> Result<(IpAddr, IpAddr), Refusal> {
    match ipv6::addresses(packet) {
        Some((source, destination)) => Ok((source.into(), destination.into())),
        None => ipv4::addresses(packet).map(|(source, destination)| (source.into(), destination.into())),
    }
}

/// The number of the protocol that a sound packet carries, after any extension headers.
pub fn protocol(packet: &[u8]) -> Option<u8> {
    Network::<std::net::SocketAddr>::parse(packet).ok().map(|network| network.protocol)
}

/// A packet's time to live or hop limit.
pub fn ttl(packet: &[u8]) -> Option<u8> {
    ipv6::Header::peek(packet).map(|(header, _)| header.hop_limit).or_else(|| ipv4::ttl(packet))
}

/// Counts one hop of a sound packet.
pub fn decrement_ttl(packet: &mut [u8]) {
    match ipv6::Header::peek(packet) {
        Some(_) => ipv6::decrement_hop_limit(packet),
        None => ipv4::decrement_ttl(packet),
    }
}

/// Whether an address is that of one host that a router may forward to.
#[inline(always)]
pub fn is_routable(address: IpAddr) -> bool {
    match address {
        IpAddr::V4(address) => ipv4::is_routable(address),
        IpAddr::V6(address) => ipv6::is_routable(address),
    }
}

/// Cuts off the padding that a link added.
pub fn trim(payload: &[u8]) -> &[u8] {
    if ipv6::Header::peek(payload).is_some() { ipv6::trim(payload) } else { ipv4::trim(payload) }
}
