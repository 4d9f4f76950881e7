//! Translating packets between IPv6 and IPv4 (RFC 7915).
//!
//! What follows the IP header is changed where it lies, and the new header is returned. It goes in place of the first
//! [`Headers::ip_len`] bytes, so options and extension headers are left behind.

mod errors;
mod prefix;

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddrV4, SocketAddrV6};

use zerocopy::{FromBytes, transmute};

pub use self::prefix::Prefix;
use crate::checksum::Sum;
use crate::ip::Family;
use crate::rewrite::{End, set_port};
use crate::{Endpoint, Headers, Protocol, icmp, ipv4, ipv6, udp};

/// How much longer IPv6's header is than IPv4's.
pub const GROWTH: usize = ipv6::HEADER_LEN - size_of::<ipv4::Header>();
/// The same in a fragment.
pub const GROWTH_OF_FRAGMENT: usize = GROWTH + size_of::<ipv6::FragmentHeader>();
/// No IPv6 host can be told to send less than this becomes, so IPv4's routers must be left free to split it (section 5).
pub const LONGEST_TO_SPLIT: usize = ipv6::LEAST_MTU - GROWTH;

/// A flow's ends in both families.
#[derive(Clone, Copy, Debug)]
pub struct Session {
    /// The subscriber's.
    pub inside: SocketAddrV6,
    /// The same, as IPv4 sees it.
    pub external: SocketAddrV4,
    /// The far end's address.
    pub remote: Ipv4Addr,
    /// What the subscriber puts before that.
    pub prefix: Prefix,
}

impl Session {
    /// Translates the IPv6 packet that `headers` were read from, and counts one hop. Its payload may be missing.
    #[inline(always)]
    pub fn to_ipv4(
        &self,
        headers: &Headers<impl Endpoint>,
        packet: &mut [u8],
        identification: u16,
    ) -> [u8; 20] {
        let was_split = usize::from(headers.ip_len()) > ipv6::HEADER_LEN && has_fragment_header(packet);
        let (old, transport) = packet.split_at_mut(headers.ip_len().into());
        let Some((old, _)) = ipv6::Header::peek(old) else { panic!("the headers are not this packet's") };
        let (protocol, len) = (headers.protocol(), headers.transport_len());
        let mut new = ipv4_header(old, [*self.external.ip(), self.remote], protocol, len);
        (new.ttl, new.identification) = (new.ttl.saturating_sub(1), identification.into());
        if was_split {
            new.fragment = 0.into();
        }
        new.seal();
        translate_transport(
            transport,
            protocol,
            End::Source,
            self.external.port(),
            surplus(old, &new, protocol, len).negated(),
        );
        transmute!(new)
    }

    /// The same for an IPv4 packet. One that [lacks a checksum](lacks_checksum) must be whole, and is given one (section 4.5).
    #[inline(always)]
    pub fn to_ipv6(&self, headers: &Headers<impl Endpoint>, packet: &mut [u8]) -> [u8; ipv6::HEADER_LEN] {
        let (old, transport) = packet.split_at_mut(headers.ip_len().into());
        let Some(old) = ipv4::peek(old) else { panic!("the headers are not this packet's") };
        let (protocol, len) = (headers.protocol(), headers.transport_len());
        let mut new = ipv6_header(old, [self.prefix.embed(self.remote), *self.inside.ip()], protocol, len);
        new.hop_limit = new.hop_limit.saturating_sub(1);
        translate_transport(
            transport,
            protocol,
            End::Destination,
            self.inside.port(),
            surplus(&new, old, protocol, len),
        );
        if protocol == Protocol::Udp && is_unchecked(transport) {
            add_checksum(&new, transport);
        }
        transmute!(new)
    }
}

/// Whether an IPv6 packet has a counterpart. It may be too long, or be UDP without a checksum, which only IPv4 would accept (RFC 8200,
/// section 8.1).
#[inline(always)]
pub fn can_become_ipv4(headers: &Headers<impl Endpoint>, packet: &[u8]) -> bool {
    len_as_ipv4(headers) <= u16::MAX.into()
        && !(headers.protocol() == Protocol::Udp
            && packet.get(headers.ip_len().into()..).is_some_and(is_unchecked))
}

/// Whether an IPv6 packet may leave without "don't fragment": it is short, or it may have come in pieces.
#[inline(always)]
pub fn needs_identification(headers: &Headers<impl Endpoint>) -> bool {
    len_as_ipv4(headers) <= LONGEST_TO_SPLIT || usize::from(headers.ip_len()) > ipv6::HEADER_LEN
}

#[inline(always)]
fn len_as_ipv4(headers: &Headers<impl Endpoint>) -> usize {
    size_of::<ipv4::Header>() + usize::from(headers.transport_len())
}

/// Whether a sound IPv4 packet with no options is UDP without a checksum, which IPv6 does not allow.
#[inline(always)]
pub fn lacks_checksum(packet: &[u8]) -> bool {
    ipv4::Header::ref_from_prefix(packet)
        .is_ok_and(|(ip, rest)| ip.protocol == Protocol::Udp as u8 && is_unchecked(rest))
}

#[inline(always)]
fn is_unchecked(datagram: &[u8]) -> bool {
    udp::Header::ref_from_prefix(datagram).is_ok_and(|(udp, _)| udp.checksum == udp::NO_CHECKSUM)
}

#[inline(never)]
fn add_checksum(ip: &ipv6::Header, datagram: &mut [u8]) {
    let Ok(len) = udp::Header::parse(datagram).map(|(udp, _)| usize::from(udp.len.get())) else { return };
    let sum = ip.pseudo_header(Protocol::Udp as u8, len) + Sum::of_payload(&datagram[..len]);
    if let Ok((udp, _)) = udp::Header::mut_from_prefix(datagram) {
        udp.set_checksum(sum.checksum());
    }
}

#[cold]
fn has_fragment_header(packet: &[u8]) -> bool {
    ipv6::Chain::parse_quoted(packet).is_ok_and(|chain| chain.fragment.is_some())
}

/// The header that takes the place of `old`, before `len` bytes of a protocol. It has yet to be sealed.
#[inline(always)]
fn ipv4_header(
    old: &ipv6::Header,
    [source, destination]: [Ipv4Addr; 2],
    protocol: Protocol,
    len: u16,
) -> ipv4::Header {
    let total_len = len.saturating_add(size_of::<ipv4::Header>() as u16);
    let mut new = ipv4::Header::new(source, destination, protocol, old.hop_limit, total_len);
    new.type_of_service = old.traffic_class();
    if usize::from(total_len) <= LONGEST_TO_SPLIT {
        new.fragment = 0.into();
    }
    new
}

#[inline(always)]
fn ipv6_header(old: &ipv4::Header, addresses: [Ipv6Addr; 2], protocol: Protocol, len: u16) -> ipv6::Header {
    let mut new = ipv6::Header::new(addresses, Family::V6.number_of(protocol), old.ttl, len);
    new.mark(old.type_of_service);
    new
}

/// How much more the checksum of `len` bytes of a protocol covers in IPv6. IPv4's ICMP has no pseudo-header at all.
#[inline(always)]
fn surplus(ipv6: &ipv6::Header, ipv4: &ipv4::Header, protocol: Protocol, len: u16) -> Sum {
    match protocol {
        Protocol::Icmp => ipv6.pseudo_header(ipv6::ICMP, len.into()),
        _ => {
            Sum::of(&ipv6.source)
                + Sum::of(&ipv6.destination)
                + Sum::change(ipv4.source, [0; 4])
                + Sum::change(ipv4.destination, [0; 4])
        }
    }
}

/// There are at least eight bytes of `transport`.
#[inline(always)]
fn translate_transport(transport: &mut [u8], protocol: Protocol, end: End, port: u16, mut gained: Sum) {
    if protocol == Protocol::Icmp {
        let old = transport[0];
        transport[0] = icmp::echo_in_other_family(old);
        gained = gained + Sum::change([old, 0], [transport[0], 0]);
    }
    set_port(transport, protocol, end, port, gained);
}
