//! An IPv4 packet's headers, read once into plain values.

use std::fmt;
use std::net::SocketAddrV4;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::checksum::Sum;
use crate::{Refusal, icmp, ipv4, tcp, udp};

/// A protocol that has flows. The values are IANA's protocol numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Protocol {
    /// TCP.
    Tcp = 6,
    /// UDP.
    Udp = 17,
    /// ICMP echo.
    Icmp = 1,
}

impl Protocol {
    const ALL: [Self; 3] = [Self::Tcp, Self::Udp, Self::Icmp];

    /// The protocol with this number in an IP header.
    #[inline]
    pub fn from_number(number: u8) -> Option<Self> {
        Self::ALL.into_iter().find(|&protocol| protocol as u8 == number)
    }

    fn name(self) -> &'static str {
        match self {
            Self::Tcp => "tcp",
            Self::Udp => "udp",
            Self::Icmp => "icmp",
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
#[error("`{0}` is not a protocol; use tcp, udp or icmp")]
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
}

/// All that a NAT or a firewall needs to know about a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Headers {
    /// Where it comes from.
    pub source: SocketAddrV4,
    /// Where it goes.
    pub destination: SocketAddrV4,
    /// What it carries.
    pub transport: Transport,
    /// How many more routers it may pass.
    pub ttl: u8,
    /// Its length, from the IP header on.
    pub len: u16,
    pub(crate) transport_offset: u8,
}

impl Headers {
    /// Reads a [trimmed](ipv4::trim) packet. Only its headers are looked at.
    #[inline]
    pub fn parse(packet: &[u8]) -> Result<Self, Refusal> {
        let (ip, payload) = ipv4::Header::parse(packet)?;
        let (transport, source_port, destination_port) =
            match Protocol::from_number(ip.protocol).ok_or(Refusal::Protocol)? {
                Protocol::Tcp => {
                    let (header, segment) = tcp::Header::parse(payload)?;
                    (Transport::Tcp(segment), header.source_port.get(), header.destination_port.get())
                }
                Protocol::Udp => {
                    let (header, _) = udp::Header::parse(payload)?;
                    (Transport::Udp, header.source_port.get(), header.destination_port.get())
                }
                Protocol::Icmp => match icmp::Echo::parse(payload)? {
                    echo if echo.is_request() => (Transport::EchoRequest, echo.identifier.get(), 0),
                    echo => (Transport::EchoReply, 0, echo.identifier.get()),
                },
            };
        Ok(Self {
            source: SocketAddrV4::new(ip.source.into(), source_port),
            destination: SocketAddrV4::new(ip.destination.into(), destination_port),
            transport,
            ttl: ip.ttl,
            len: packet.len() as u16,
            transport_offset: (packet.len() - payload.len()) as u8,
        })
    }

    /// The protocol of the packet's flow.
    #[inline]
    pub fn protocol(&self) -> Protocol {
        match self.transport {
            Transport::Tcp(_) => Protocol::Tcp,
            Transport::Udp => Protocol::Udp,
            Transport::EchoRequest | Transport::EchoReply => Protocol::Icmp,
        }
    }

    /// Whether the TCP packet that these headers were read from has the right checksum. This reads all of it.
    #[inline]
    pub fn tcp_checksum_is_valid(&self, packet: &[u8]) -> bool {
        let segment = packet.get(self.transport_offset.into()..).unwrap_or_default();
        let (source, destination) = (*self.source.ip(), *self.destination.ip());
        (ipv4::pseudo_header(source, destination, Protocol::Tcp, segment.len()) + Sum::of_payload(segment))
            .is_valid()
    }
}
