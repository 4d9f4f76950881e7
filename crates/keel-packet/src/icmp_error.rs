//! ICMP errors (RFC 792, RFC 4443): reading the packet that one quotes, translating it (RFC 5508), and making one.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddrV4};

use zerocopy::IntoBytes;

use crate::checksum::Sum;
use crate::ip::{Network, TTL};
use crate::ipv4::{self, DONT_FRAGMENT, Header, OFFSET};
use crate::rewrite::set_port;
use crate::{End, Endpoint, Protocol, Refusal, icmp, ipv6};

pub(crate) const HEADER_LEN: usize = 8;
/// Of a quoted packet's payload, this much is always there.
pub(crate) const QUOTED_PAYLOAD: usize = 8;
/// RFC 1812, section 4.3.2.3.
pub(crate) const LONGEST: usize = 576;
/// A code of "time exceeded",
const IN_TRANSIT: u8 = 0;
/// and five of "unreachable".
const NET: u8 = 0;
const HOST: u8 = 1;
const PROHIBITED: u8 = 13;
const PROTOCOL: u8 = 2;
const FRAGMENTATION_NEEDED: u8 = 4;
/// ICMPv6's codes for the first three of those.
const NO_ROUTE: u8 = 0;
const ADDRESS: u8 = 3;
const PROHIBITED_V6: u8 = 1;
/// Its code of "parameter problem" for the fourth, and where the fixed header names the protocol (RFC 7915, section 4.2).
const UNKNOWN_NEXT_HEADER: u8 = 1;
const NEXT_HEADER_AT: u16 = 6;

/// What an error of Keel's own says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Complaint {
    /// The packet may pass no more routers.
    TimeExceeded,
    /// It is longer than this, and may not be split (RFC 1191).
    TooBig(u16),
    /// There is no room for its flow (RFC 6888, REQ-11).
    HostUnreachable,
    /// A rule rejects it (RFC 1812, section 5.2.7.1).
    Prohibited,
    /// Its protocol cannot cross.
    ProtocolUnreachable,
}

/// An error, and the two ends of the packet that it is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IcmpError<E = SocketAddrV4> {
    /// How many more routers the error may pass.
    pub ttl: u8,
    /// Where the quoted packet came from, which is where the error goes. Ports are as in [`Headers`](crate::Headers).
    pub quoted_source: E,
    /// Where the quoted packet was going.
    pub quoted_destination: E,
    /// The quoted packet's.
    pub protocol: Protocol,
    /// Whether that was an echo request.
    pub is_about_request: bool,
    /// Whether a router on the way could have had cause to send it, and it does not tell the sender to give up: "time exceeded
    /// in transit", "net" or "host unreachable", or "fragmentation needed" about a packet that was too long and could not be split.
    pub is_routers_advice: bool,
    /// Where the message begins in the packet, and where the quoted payload does.
    offsets: (usize, usize),
}

/// A sound error, about a packet of any protocol.
pub struct Quote<'a, E> {
    error: Network<'a, E>,
    quoted: Network<'a, E>,
    /// See [`IcmpError::is_routers_advice`].
    pub is_routers_advice: bool,
}

impl<'a, E: Endpoint> Quote<'a, E> {
    /// Reads a [trimmed](ipv4::trim) packet. The checksums are verified, except the quoted payload's (RFC 5508, REQ-3).
    pub fn read(packet: &'a [u8]) -> Result<Self, Refusal> {
        let error = Network::<E>::parse(packet)?;
        let (&[kind, code, .., mtu_high, mtu_low], quote) =
            error.payload.split_first_chunk::<HEADER_LEN>().ok_or(Refusal::Truncated)?;
        if error.family.protocol(error.protocol) != Some(Protocol::Icmp)
            || !icmp::is_error(error.family, kind)
        {
            return Err(Refusal::Protocol);
        }
        let mtu = u16::from_be_bytes([mtu_high, mtu_low]);
        let (pseudo_header, read) = match ipv6::Header::peek(packet) {
            Some((ip, _)) => {
                (ip.pseudo_header(ipv6::ICMP, error.payload.len()), Self::read_ipv6(kind, code, mtu, quote))
            }
            None => (Sum::default(), Self::read_ipv4(kind, code, mtu, quote)),
        };
        let (quoted, is_routers_advice) = read.ok_or(Refusal::IcmpError)?;
        let is_sound = (pseudo_header + Sum::of(error.payload)).is_valid()
            && quoted.ends[0] == error.ends[1]
            && quoted.payload.len() >= QUOTED_PAYLOAD;
        is_sound.then_some(Self { error, quoted, is_routers_advice }).ok_or(Refusal::IcmpError)
    }

    fn read_ipv4(kind: u8, code: u8, mtu: u16, quote: &'a [u8]) -> Option<(Network<'a, E>, bool)> {
        let (quoted, payload) = Header::parse_quoted(quote).ok()?;
        let is_routers_advice = match (kind, code) {
            (icmp::TIME_EXCEEDED, IN_TRANSIT) | (icmp::UNREACHABLE, NET | HOST) => true,
            (icmp::UNREACHABLE, FRAGMENTATION_NEEDED) => {
                quoted.fragment.get() & DONT_FRAGMENT != 0 && quoted.total_len.get() > mtu
            }
            _ => false,
        };
        (quoted.fragment.get() & OFFSET == 0).then(|| (Network::of_ipv4(quoted, payload), is_routers_advice))
    }

    fn read_ipv6(kind: u8, code: u8, mtu: u16, quote: &'a [u8]) -> Option<(Network<'a, E>, bool)> {
        let quoted = ipv6::Chain::parse_quoted(quote).ok().filter(ipv6::Chain::begins_payload)?;
        let is_routers_advice = match (kind, code) {
            (icmp::v6::TIME_EXCEEDED, IN_TRANSIT) | (icmp::v6::UNREACHABLE, NO_ROUTE | ADDRESS) => true,
            (icmp::v6::TOO_BIG, _) => quoted.header.total_len() > mtu.into(),
            _ => false,
        };
        Some((Network::of_ipv6(E::of_ipv6(quote)?, &quoted), is_routers_advice))
    }

    /// The source and the destination of the quoted packet.
    pub fn addresses(&self) -> [IpAddr; 2] {
        self.quoted.ends.map(E::address)
    }

    /// The number of its protocol.
    pub fn protocol(&self) -> u8 {
        self.quoted.protocol
    }
}

impl<E: Endpoint> IcmpError<E> {
    /// Reads a [`Quote`] of a protocol that has flows.
    pub fn read(packet: &[u8]) -> Result<Self, Refusal> {
        let Quote::<E> { error, quoted, is_routers_advice } = Quote::read(packet)?;
        let port = |at: usize| u16::from_be_bytes([quoted.payload[at], quoted.payload[at + 1]]);
        let protocol = quoted.family.protocol(quoted.protocol).ok_or(Refusal::Protocol)?;
        let (ports, is_about_request) = match protocol {
            Protocol::Icmp if icmp::Echo::parse(quoted.family, quoted.payload)?.is_request() => {
                ([port(4), 0], true)
            }
            Protocol::Icmp => ([0, port(4)], false),
            Protocol::Tcp | Protocol::Udp => ([port(0), port(2)], false),
            _ => ([0, 0], false),
        };
        Ok(Self {
            is_routers_advice,
            ttl: error.ttl,
            quoted_source: quoted.ends[0].with_port(ports[0]),
            quoted_destination: quoted.ends[1].with_port(ports[1]),
            protocol,
            is_about_request,
            offsets: (packet.len() - error.payload.len(), packet.len() - quoted.payload.len()),
        })
    }
}

impl IcmpError {
    /// [Reads](Self::read) an IPv4 packet.
    pub fn parse(packet: &[u8]) -> Result<Self, Refusal> {
        Self::read(packet)
    }

    /// Makes the error in `packet` go to `source`, and be about a packet from there.
    pub fn set_quoted_source(&self, packet: &mut [u8], source: SocketAddrV4) {
        let address = source.ip().octets();
        ipv4::edit(packet, |ip| ip.destination = address);
        self.edit_quote(packet, |ip| ip.source = address, End::Source, [self.quoted_source, source]);
    }

    /// Makes the error in `packet` come from `destination`, and be about a packet to there.
    pub fn set_quoted_destination(&self, packet: &mut [u8], destination: SocketAddrV4) {
        let address = destination.ip().octets();
        ipv4::edit(packet, |ip| ip.source = address);
        self.edit_quote(
            packet,
            |ip| ip.destination = address,
            End::Destination,
            [self.quoted_destination, destination],
        );
    }

    fn edit_quote(
        &self,
        packet: &mut [u8],
        set_address: impl FnOnce(&mut Header),
        end: End,
        [old, new]: [SocketAddrV4; 2],
    ) {
        let (message_at, payload_at) = self.offsets;
        ipv4::edit(&mut packet[message_at + HEADER_LEN..], set_address);
        let address = Sum::change(old.ip().octets(), new.ip().octets());
        let gained = if self.protocol == Protocol::Icmp { Sum::default() } else { address };
        if self.protocol != Protocol::Icmp || self.is_about_request == (end == End::Source) {
            set_port(&mut packet[payload_at..], self.protocol, end, new.port(), gained);
        }
        seal(&mut packet[message_at..]);
    }
}

impl Complaint {
    /// The error about a sound packet, from `source` to whoever sent that.
    pub fn about(self, packet: &[u8], source: impl Into<IpAddr>) -> Vec<u8> {
        match source.into() {
            IpAddr::V4(source) => self.about_ipv4(packet, source),
            IpAddr::V6(source) => self.about_ipv6(packet, source),
        }
    }

    fn about_ipv6(self, packet: &[u8], source: Ipv6Addr) -> Vec<u8> {
        let (kind, code, detail) = match self {
            Self::TimeExceeded => (icmp::v6::TIME_EXCEEDED, IN_TRANSIT, 0),
            Self::TooBig(mtu) => (icmp::v6::TOO_BIG, 0, mtu),
            Self::HostUnreachable => (icmp::v6::UNREACHABLE, ADDRESS, 0),
            Self::Prohibited => (icmp::v6::UNREACHABLE, PROHIBITED_V6, 0),
            Self::ProtocolUnreachable => (icmp::v6::PARAMETER_PROBLEM, UNKNOWN_NEXT_HEADER, NEXT_HEADER_AT),
        };
        let quote = &packet[..packet.len().min(ipv6::LEAST_MTU - ipv6::HEADER_LEN - HEADER_LEN)];
        let to = ipv6::addresses(packet).map_or(Ipv6Addr::UNSPECIFIED, |(sender, _)| sender);
        let message = [&[kind, code, 0, 0, 0, 0][..], &detail.to_be_bytes(), quote].concat();
        ipv6::packet([source, to], TTL, ipv6::ICMP, &message, 2)
    }

    fn about_ipv4(self, packet: &[u8], source: Ipv4Addr) -> Vec<u8> {
        let (kind, code, mtu) = match self {
            Self::TimeExceeded => (icmp::TIME_EXCEEDED, IN_TRANSIT, 0),
            Self::TooBig(mtu) => (icmp::UNREACHABLE, FRAGMENTATION_NEEDED, mtu),
            Self::HostUnreachable => (icmp::UNREACHABLE, HOST, 0),
            Self::Prohibited => (icmp::UNREACHABLE, PROHIBITED, 0),
            Self::ProtocolUnreachable => (icmp::UNREACHABLE, PROTOCOL, 0),
        };
        let quote = &packet[..packet.len().min(LONGEST - size_of::<Header>() - HEADER_LEN)];
        let len = size_of::<Header>() + HEADER_LEN + quote.len();
        let to = ipv4::source(packet).unwrap_or(Ipv4Addr::UNSPECIFIED);
        let mut ip = Header::new(source, to, Protocol::Icmp, TTL, len as u16);
        ip.seal();
        let mut error = [ip.as_bytes(), &[kind, code, 0, 0, 0, 0], &mtu.to_be_bytes(), quote].concat();
        seal(&mut error[size_of::<Header>()..]);
        error
    }
}

pub(crate) fn seal(message: &mut [u8]) {
    message[2..4].fill(0);
    let checksum = Sum::of(message).checksum();
    message[2..4].copy_from_slice(&checksum);
}
