//! The echo packet (RFC 5881, section 4): one that a node addresses to itself, and that a router forwards straight back.
//!
//! One that is addressed to another node of that router's is a beacon, and has a sealed message in place of the padding.

use std::net::Ipv4Addr;

use zerocopy::network_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::control::{NETWORK_CONTROL, TTL};
use crate::{Protocol, ipv4, udp};

/// The UDP port that echoes are sent to.
pub const ECHO_PORT: u16 = 3785;
/// Of an echo that one router has forwarded.
pub const RETURNED_TTL: u8 = TTL - 1;

/// The discriminator lies where a control packet has the receiver's, so that one filter serves for both.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Packet {
    ip: ipv4::Header,
    udp: udp::Header,
    number: U64,
    discriminator: U32,
}

/// One echo packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Echo {
    /// Its source.
    pub from: Ipv4Addr,
    /// Its destination, which is the same unless it is a beacon.
    pub to: Ipv4Addr,
    /// The receiver's name for its session with the router.
    pub discriminator: u32,
    /// Which of that session's echoes it is.
    pub number: u64,
    /// Of the whole IP packet, which is padded with zeros.
    pub len: u16,
}

impl Echo {
    /// The length of one with no padding.
    pub const SHORTEST: u16 = size_of::<Packet>() as u16;

    /// Reads an IPv4 packet, whose padding may have been cut off.
    pub fn parse_ip(packet: &[u8]) -> Option<Self> {
        let (Packet { ip, udp, number, discriminator }, _) = Packet::ref_from_prefix(packet).ok()?;
        let is_echo = ip.protocol == Protocol::Udp as u8 && udp.destination_port.get() == ECHO_PORT;
        is_echo.then(|| Self {
            from: ip.source.into(),
            to: ip.destination.into(),
            discriminator: discriminator.get(),
            number: number.get(),
            len: ip.total_len.get(),
        })
    }

    /// The padding of the `packet` that this was read from, unless some has been cut off.
    pub fn padding<'a>(&self, packet: &'a [u8]) -> Option<&'a [u8]> {
        packet.get(Self::SHORTEST.into()..self.len.into())
    }

    /// The whole IPv4 packet. Its source port goes by its number, so that echoes take every member of a link bundle,
    /// and every queue of a card.
    pub fn to_ip(&self, ttl: u8) -> Vec<u8> {
        let mut ip = ipv4::Header::new(self.from, self.to, Protocol::Udp, ttl, self.len);
        ip.type_of_service = NETWORK_CONTROL;
        ip.seal();
        let udp = udp::Header {
            source_port: (self.number as u16 | 0xc000).into(),
            destination_port: ECHO_PORT.into(),
            len: (self.len - size_of::<ipv4::Header>() as u16).into(),
            checksum: udp::NO_CHECKSUM,
        };
        let packet = Packet { ip, udp, number: self.number.into(), discriminator: self.discriminator.into() };
        let mut bytes = packet.as_bytes().to_vec();
        bytes.resize(self.len.into(), 0);
        bytes
    }
}
