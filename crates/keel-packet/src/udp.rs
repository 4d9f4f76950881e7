//! The UDP header (RFC 768).

use std::net::SocketAddrV4;

use zerocopy::network_endian::U16;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, transmute};

use crate::{Protocol, Refusal, ipv4};

/// The length of an IPv4 header with no options, and a UDP header.
pub const HEADERS_LEN: usize = size_of::<Headers>();
const TTL: u8 = 64;

/// In the checksum field: the sender computed none.
pub(crate) const NO_CHECKSUM: [u8; 2] = [0; 2];

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct Header {
    pub source_port: U16,
    pub destination_port: U16,
    pub len: U16,
    pub checksum: [u8; 2],
}

#[derive(IntoBytes, Immutable)]
#[repr(C)]
struct Headers {
    ip: ipv4::Header,
    udp: Header,
}

/// The IPv4 and UDP headers for a payload of `len` bytes that has an integrity check of its own, and so needs no checksum.
#[inline]
pub fn headers(from: SocketAddrV4, to: SocketAddrV4, len: usize) -> [u8; HEADERS_LEN] {
    let mut ip = ipv4::Header::new(*from.ip(), *to.ip(), Protocol::Udp, TTL, (HEADERS_LEN + len) as u16);
    ip.seal();
    let udp = Header {
        source_port: from.port().into(),
        destination_port: to.port().into(),
        len: ((size_of::<Header>() + len) as u16).into(),
        checksum: NO_CHECKSUM,
    };
    transmute!(Headers { ip, udp })
}

/// The ends of a datagram, and where its payload lies in its IPv4 packet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Datagram {
    /// The sender.
    pub from: SocketAddrV4,
    /// The receiver.
    pub to: SocketAddrV4,
    /// The payload's bytes.
    pub payload: std::ops::Range<usize>,
}

impl Datagram {
    /// Reads a packet, which may be padded but not a fragment. The UDP checksum is not verified.
    #[inline]
    pub fn parse_ip(packet: &[u8]) -> Option<Self> {
        let packet = ipv4::trim(packet);
        let (ip, datagram) =
            ipv4::Header::parse(packet).ok().filter(|(ip, _)| ip.protocol == Protocol::Udp as u8)?;
        let (udp, payload) = Header::parse(datagram).ok()?;
        let start = packet.len() - datagram.len() + size_of::<Header>();
        Some(Self {
            from: SocketAddrV4::new(ip.source.into(), udp.source_port.get()),
            to: SocketAddrV4::new(ip.destination.into(), udp.destination_port.get()),
            payload: start..start + payload.len(),
        })
    }
}

impl Header {
    /// The header and the payload. Bytes beyond the datagram's own length are allowed (RFC 9868).
    #[inline]
    pub fn parse(datagram: &[u8]) -> Result<(&Self, &[u8]), Refusal> {
        let (header, _) = Self::ref_from_prefix(datagram).map_err(|_| Refusal::Truncated)?;
        let payload = datagram.get(size_of::<Self>()..header.len.get().into()).ok_or(Refusal::Length)?;
        Ok((header, payload))
    }

    /// Whether its length makes sense in a datagram of `len` bytes.
    #[inline(always)]
    pub fn fits_in(&self, len: usize) -> bool {
        let claimed = usize::from(self.len.get());
        (claimed >= size_of::<Self>()) & (claimed <= len)
    }

    /// Stores a computed checksum.
    #[inline]
    pub fn set_checksum(&mut self, checksum: [u8; 2]) {
        self.checksum = as_sent(checksum);
    }
}

/// A checksum of zero is sent as all ones, so that it is not taken for [`NO_CHECKSUM`].
#[inline]
pub(crate) fn as_sent(checksum: [u8; 2]) -> [u8; 2] {
    if checksum == NO_CHECKSUM { [0xff; 2] } else { checksum }
}

/// Whether a sound IPv4 packet of UDP has the right checksum, or none.
pub fn has_valid_checksum(packet: &[u8]) -> bool {
    let Ok((ip, datagram)) = ipv4::Header::parse(packet) else { return false };
    Header::parse(datagram).is_ok_and(|(header, payload)| {
        let len = size_of::<Header>() + payload.len();
        let pseudo_header = ipv4::pseudo_header(ip.source.into(), ip.destination.into(), Protocol::Udp, len);
        header.checksum == NO_CHECKSUM
            || (pseudo_header + crate::checksum::Sum::of(&datagram[..len])).is_valid()
    })
}
