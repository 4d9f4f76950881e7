//! A packet's headers, read once into plain values.

use std::fmt;
use std::net::{SocketAddr, SocketAddrV4};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::checksum::Sum;
use crate::ip::Network;
use crate::{Endpoint, Refusal, icmp, ipv4, ipv6, tcp, udp};

/// A protocol that has flows. The values are IANA's protocol numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Protocol {
    /// TCP.
    Tcp = 6,
    /// UDP.
    Udp = 17,
    /// ICMP echo, or ICMPv6's.
    Icmp = 1,
    /// GRE (RFC 2784). This and the next two are the *tunnels*, which have flows only in IPv4.
    Gre = 47,
    /// IPsec's ESP (RFC 4303).
    Esp = 50,
    /// IPv6 in IPv4 (RFC 4213).
    #[serde(rename = "6in4")]
    SixInFour = 41,
}

impl Protocol {
    const ALL: [Self; 6] = [Self::Tcp, Self::Udp, Self::Icmp, Self::Gre, Self::Esp, Self::SixInFour];

    /// Whether it is TCP or UDP.
    #[inline(always)]
    pub fn has_ports(self) -> bool {
        matches!(self, Self::Tcp | Self::Udp)
    }

    /// Whether nothing but their addresses tells its flows apart.
    #[inline(always)]
    pub fn is_tunnel(self) -> bool {
        self as u8 > Self::Udp as u8
    }

    /// The protocol with this number in an IPv4 header.
    #[inline]
    pub fn from_number(number: u8) -> Option<Self> {
        Self::ALL.into_iter().find(|&protocol| protocol as u8 == number)
    }

    fn name(self) -> &'static str {
        match self {
            Self::Tcp => "tcp",
            Self::Udp => "udp",
            Self::Icmp => "icmp",
            Self::Gre => "gre",
            Self::Esp => "esp",
            Self::SixInFour => "6in4",
        }
    }
}

impl fmt::Display for Protocol {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

/// A name that is not a [`Protocol`]'s.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{0}` is not a protocol; use tcp, udp or icmp, or for a tunnel gre, esp or 6in4")]
pub struct UnknownProtocol(String);

impl FromStr for Protocol {
    type Err = UnknownProtocol;

    fn from_str(name: &str) -> Result<Self, UnknownProtocol> {
        let found = Self::ALL.into_iter().find(|protocol| protocol.name().eq_ignore_ascii_case(name));
        found.ok_or_else(|| UnknownProtocol(name.to_owned()))
    }
}

/// What follows the IP header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transport {
    /// A TCP segment.
    Tcp(tcp::Segment),
    /// A UDP datagram.
    Udp,
    /// A ping. Its identifier stands as the source port, and the destination port is 0.
    EchoRequest,
    /// The answer to a ping. Its identifier stands as the destination port, and the source port is 0.
    EchoReply,
    /// A packet of this [tunnel](Protocol::is_tunnel), which is neither read nor changed. Both ports are 0.
    Tunnel(Protocol),
}

/// All that a NAT or a firewall needs to know about a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Headers<E = SocketAddrV4> {
    /// Where it comes from.
    pub source: E,
    /// Where it goes.
    pub destination: E,
    /// What it carries.
    pub transport: Transport,
    /// How many more routers it may pass.
    pub ttl: u8,
    /// Its length, from the IP header on.
    pub len: u32,
    pub(crate) transport_offset: u16,
}

impl Headers {
    /// [Reads](Self::read) an IPv4 packet.
    #[inline]
    pub fn parse(packet: &[u8]) -> Result<Self, Refusal> {
        Self::read(packet)
    }
}

impl<E: Endpoint> Headers<E> {
    /// Reads a [trimmed](ipv4::trim) packet. Only its headers are looked at.
    #[inline]
    pub fn read(packet: &[u8]) -> Result<Self, Refusal> {
        let Network::<E> { family, ends: [source, destination], ttl, protocol, payload } =
            Network::parse(packet)?;
        let (transport, source_port, destination_port) =
            match family.protocol(protocol).ok_or(Refusal::Protocol)? {
                Protocol::Tcp => {
                    let (header, segment) = tcp::Header::parse(payload)?;
                    (Transport::Tcp(segment), header.source_port.get(), header.destination_port.get())
                }
                Protocol::Udp => {
                    let (header, _) = udp::Header::parse(payload)?;
                    (Transport::Udp, header.source_port.get(), header.destination_port.get())
                }
                Protocol::Icmp => match icmp::Echo::parse(family, payload)? {
                    echo if echo.is_request() => (Transport::EchoRequest, echo.identifier.get(), 0),
                    echo => (Transport::EchoReply, 0, echo.identifier.get()),
                },
                tunnel => (Transport::Tunnel(tunnel), 0, 0),
            };
        Ok(Self {
            source: source.with_port(source_port),
            destination: destination.with_port(destination_port),
            transport,
            ttl,
            len: packet.len() as u32,
            transport_offset: (packet.len() - payload.len()) as u16,
        })
    }

    /// The same headers, unless they are IPv6's.
    #[inline(always)]
    pub fn ipv4(&self) -> Option<Headers> {
        let &Self { source, destination, transport, ttl, len, transport_offset } = self;
        Some(Headers {
            source: source.ipv4()?,
            destination: destination.ipv4()?,
            transport,
            ttl,
            len,
            transport_offset,
        })
    }

    /// Calls `then` with these headers. If that is inlined it is compiled apart for IPv4, for IPv6, and for IPv6 to IPv4, and each copy
    /// leaves out what is for the others.
    #[inline(always)]
    pub fn by_families<T>(&self, then: impl FnOnce(&Self) -> T) -> T {
        let between = |source: SocketAddr, destination: SocketAddr| {
            let (source, destination) =
                E::of(source).zip(E::of(destination)).expect("they were of that type");
            Self { source, destination, ..*self }
        };
        match (self.source.into(), self.destination.into()) {
            (SocketAddr::V4(from), SocketAddr::V4(to)) => then(&between(from.into(), to.into())),
            (SocketAddr::V6(from), SocketAddr::V4(to)) => then(&between(from.into(), to.into())),
            (SocketAddr::V6(from), SocketAddr::V6(to)) => then(&between(from.into(), to.into())),
            (SocketAddr::V4(_), SocketAddr::V6(_)) => {
                unreachable!("no packet goes from IPv4 to an IPv6 address")
            }
        }
    }

    /// The length of the IP header, with its options or extension headers.
    #[inline(always)]
    pub fn ip_len(&self) -> u16 {
        self.transport_offset
    }

    /// The length of all that follows it.
    #[inline(always)]
    pub fn transport_len(&self) -> u16 {
        (self.len - u32::from(self.transport_offset)) as u16
    }

    /// The protocol of the packet's flow.
    #[inline]
    pub fn protocol(&self) -> Protocol {
        match self.transport {
            Transport::Tcp(_) => Protocol::Tcp,
            Transport::Udp => Protocol::Udp,
            Transport::EchoRequest | Transport::EchoReply => Protocol::Icmp,
            Transport::Tunnel(protocol) => protocol,
        }
    }

    /// Whether the TCP packet that these headers were read from has the right checksum. This reads all of it.
    #[inline]
    pub fn tcp_checksum_is_valid(&self, packet: &[u8]) -> bool {
        let segment = packet.get(self.transport_offset.into()..).unwrap_or_default();
        let pseudo_header = match self.ipv4() {
            Some(Headers { source, destination, .. }) => {
                Some(ipv4::pseudo_header(*source.ip(), *destination.ip(), Protocol::Tcp, segment.len()))
            }
            None => {
                ipv6::Header::peek(packet).map(|(ip, _)| ip.pseudo_header(Protocol::Tcp as u8, segment.len()))
            }
        };
        pseudo_header.is_some_and(|sum| (sum + Sum::of_payload(segment)).is_valid())
    }

    /// Lowers the segment size that the SYN which these headers were read from offers, if that is over `most`.
    #[inline]
    pub fn clamp_mss(&self, packet: &mut [u8], most: u16) {
        tcp::clamp_mss(packet.get_mut(self.transport_offset.into()..).unwrap_or_default(), most);
    }

    /// Makes a plain segment of the SYN-ACK that these are the headers of, and returns its new ones.
    #[must_use]
    pub fn without_syn(mut self, packet: &mut [u8]) -> Self {
        if let Transport::Tcp(segment) = &mut self.transport {
            segment.kind = tcp::Kind::Plain;
            tcp::clear_syn(packet.get_mut(self.transport_offset.into()..).unwrap_or_default());
        }
        self
    }
}
