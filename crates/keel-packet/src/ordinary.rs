//! The kinds of packet that nearly all traffic is made of, told from the rest in a few comparisons.
//!
//! This only ever accepts. Whatever it does not, sound or not, is left to [`Headers::read`], and a test holds the two equal.

use std::hint::select_unpredictable;

use zerocopy::{FromBytes, Immutable, KnownLayout};

use crate::checksum::Sum;
use crate::ip::Network;
use crate::{Endpoint, Headers, Protocol, Transport, ipv4, ipv6, tcp, udp};

/// A sound packet that has no IP options or extension headers, and is not a fragment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ordinary {
    /// TCP with the right checksum, which acknowledges and is not a SYN, a FIN or an RST.
    Segment,
    /// TCP with the right checksum, and a SYN.
    Opening,
    /// The same with a FIN or an RST.
    Closing,
    /// UDP.
    Datagram,
}

impl Ordinary {
    /// Which of them a [trimmed](ipv4::trim) packet is, if any.
    #[inline(always)]
    pub fn of<E: Endpoint>(packet: &[u8]) -> Option<Self> {
        Self::of_received::<E>(packet, false)
    }

    /// The same, but a segment is not summed if the card `has_verified` its checksum.
    #[inline(always)]
    pub fn of_received<E: Endpoint>(packet: &[u8], has_verified: bool) -> Option<Self> {
        if let Some((ip, payload)) = as_ipv6::<E>(packet) {
            if ip.total_len() != packet.len() || packet.len() > u16::MAX.into() {
                return None;
            }
            let kind = Self::of_transport(ip.next, payload)?;
            return (has_verified
                || kind == Self::Datagram
                || is_intact(ip.pseudo_header(Protocol::Tcp as u8, payload.len()), payload))
            .then_some(kind);
        }
        let (ip, payload) = ipv4::Header::ref_from_prefix(packet).ok()?;
        if !ip.is_ordinary(packet.len()) {
            return None;
        }
        let kind = Self::of_transport(ip.protocol, payload)?;
        if has_verified || kind == Self::Datagram {
            return Some(kind);
        }
        let pseudo_header =
            ipv4::pseudo_header(ip.source.into(), ip.destination.into(), Protocol::Tcp, payload.len());
        // A sound IP header adds nothing to a sum, and with it a bare acknowledgement is long enough to be summed quickly.
        is_intact(pseudo_header, packet).then_some(kind)
    }

    /// For what follows an IP header. TCP and UDP come mixed at random, so it does not branch on the protocol.
    #[inline(always)]
    fn of_transport(protocol: u8, transport: &[u8]) -> Option<Self> {
        let (udp, _) = udp::Header::ref_from_prefix(transport).ok()?;
        let datagram = (protocol == Protocol::Udp as u8).then_some(Self::Datagram);
        let Ok((tcp, _)) = tcp::Header::ref_from_prefix(transport) else {
            return datagram.filter(|_| udp.fits_in(transport.len()));
        };
        let is_segment = protocol == Protocol::Tcp as u8;
        let stated = select_unpredictable(is_segment, tcp.len(), udp.len.get().into());
        let least = select_unpredictable(is_segment, size_of::<tcp::Header>(), size_of::<udp::Header>());
        if stated < least || stated > transport.len() {
            return None;
        }
        select_unpredictable(is_segment, tcp.ordinary_kind(), datagram)
    }

    /// The same for a packet that has been cut off after [its headers](Self::headers_len). Only what they show is checked.
    #[inline(always)]
    pub fn of_headers<E: Endpoint>(headers: &[u8]) -> Option<Self> {
        let (is_sound, protocol, transport) = match as_ipv6::<E>(headers) {
            Some((ip, transport)) => {
                ((headers.len()..=u16::MAX.into()).contains(&ip.total_len()), ip.next, transport)
            }
            None => {
                let (ip, transport) = ipv4::Header::ref_from_prefix(headers).ok()?;
                let len = usize::from(ip.total_len.get());
                (len >= headers.len() && ip.is_ordinary(len), ip.protocol, transport)
            }
        };
        if !is_sound {
            None
        } else if protocol == Protocol::Tcp as u8 {
            let (header, _) = tcp::Header::ref_from_prefix(transport).ok()?;
            header.fits_in(transport.len()).then(|| header.ordinary_kind()).flatten()
        } else {
            (protocol == Protocol::Udp as u8 && transport.len() >= size_of::<udp::Header>())
                .then_some(Self::Datagram)
        }
    }

    /// How much of a packet of this kind comes before its payload.
    #[inline]
    pub fn headers_len<E: Endpoint>(self, packet: &[u8]) -> usize {
        let ip_len = if E::reads_as_ipv6(packet) { ipv6::HEADER_LEN } else { size_of::<ipv4::Header>() };
        // TCP and UDP come mixed at random.
        let of_segment =
            tcp::Header::ref_from_prefix(&packet[ip_len..]).map_or(0, |(header, _)| header.len());
        ip_len + select_unpredictable(self == Self::Datagram, size_of::<udp::Header>(), of_segment)
    }

    /// The addresses and ports of a packet, if it is one of these. Nothing is checked but that it is long enough.
    #[inline(always)]
    pub fn ends<E: Endpoint>(packet: &[u8]) -> Option<&[u8]> {
        const PORTS: usize = 4;
        if E::reads_as_ipv6(packet) {
            packet.get(std::mem::offset_of!(ipv6::Header, source)..ipv6::HEADER_LEN + PORTS)
        } else {
            packet.get(std::mem::offset_of!(ipv4::Header, source)..size_of::<ipv4::Header>() + PORTS)
        }
    }

    /// Whether a packet claims to be TCP, so that [checking it](Self::of) reads all of it.
    #[inline(always)]
    pub fn claims_tcp<E: Endpoint>(packet: &[u8]) -> bool {
        as_ipv6::<E>(packet).map_or(ipv4::protocol(packet), |(ip, _)| Some(ip.next))
            == Some(Protocol::Tcp as u8)
    }

    /// Whether a packet claims to be the first of a TCP connection. Its TCP checksum is not looked at.
    #[inline]
    pub fn is_first_segment<E: Endpoint>(packet: &[u8]) -> bool {
        let is_first = |protocol, payload| {
            protocol == Protocol::Tcp as u8
                && tcp::Header::ref_from_prefix(payload).is_ok_and(|(header, _)| header.is_first())
        };
        match as_ipv6::<E>(packet) {
            Some((ip, payload)) => is_first(ip.next, payload),
            None => ipv4::Header::ref_from_prefix(packet)
                .is_ok_and(|(ip, payload)| is_first(ip.protocol, payload) && ip.is_ordinary(packet.len())),
        }
    }

    /// TCP or UDP.
    #[inline(always)]
    pub fn protocol(self) -> Protocol {
        select_unpredictable(self == Self::Datagram, Protocol::Udp, Protocol::Tcp)
    }

    /// The [headers](Self::headers) of a packet of any of these kinds, as if it were UDP. That takes no branch on its kind.
    #[inline(always)]
    pub fn common_headers<E: Endpoint>(packet: &[u8]) -> Headers<E> {
        Self::Datagram.headers(packet)
    }

    /// The headers of a packet that was found to be of this kind. Nothing is checked again, and its payload may be missing.
    ///
    /// # Panics
    /// It may if the packet is of another kind.
    #[inline(always)]
    pub fn headers<E: Endpoint>(self, packet: &[u8]) -> Headers<E> {
        match E::of_ipv6(packet) {
            Some(ends) => {
                let (ip, payload) = view::<ipv6::Header>(packet);
                self.headers_after(ipv6::HEADER_LEN, ends, ip.hop_limit, ip.total_len() as u16, payload)
            }
            None => {
                // This one check does for all that follow.
                let transport_len =
                    if self == Self::Datagram { size_of::<udp::Header>() } else { size_of::<tcp::Header>() };
                assert!(
                    packet.len() >= size_of::<ipv4::Header>() + transport_len,
                    "the packet is not of that kind"
                );
                let (ip, payload) = view::<ipv4::Header>(packet);
                let ends = Network::of_ipv4(ip, payload).ends;
                self.headers_after(size_of::<ipv4::Header>(), ends, ip.ttl, ip.total_len.get(), payload)
            }
        }
    }

    #[inline(always)]
    fn headers_after<E: Endpoint>(
        self,
        ip_len: usize,
        [source, destination]: [E; 2],
        ttl: u8,
        len: u16,
        payload: &[u8],
    ) -> Headers<E> {
        // Both protocols begin with the ports.
        let (ports, _) = view::<udp::Header>(payload);
        let transport = match self {
            Self::Segment => {
                Transport::Tcp(view::<tcp::Header>(payload).0.plain_segment(usize::from(len) - ip_len))
            }
            Self::Opening => Transport::Tcp(
                view::<tcp::Header>(payload).0.opening_segment(payload, usize::from(len) - ip_len),
            ),
            Self::Closing => {
                Transport::Tcp(view::<tcp::Header>(payload).0.closing_segment(usize::from(len) - ip_len))
            }
            Self::Datagram => Transport::Udp,
        };
        Headers {
            source: source.with_port(ports.source_port.get()),
            destination: destination.with_port(ports.destination_port.get()),
            transport,
            ttl,
            len: len.into(),
            transport_offset: ip_len as u16,
        }
    }
}

#[inline(always)]
fn as_ipv6<E: Endpoint>(packet: &[u8]) -> Option<(&ipv6::Header, &[u8])> {
    ipv6::Header::peek(packet).filter(|_| E::reads_as_ipv6(packet))
}

#[inline(always)]
fn is_intact(pseudo_header: Sum, bytes: &[u8]) -> bool {
    (pseudo_header + Sum::of_payload(bytes)).is_valid_unless_all_zeros()
}

#[inline(always)]
fn view<H: FromBytes + Immutable + KnownLayout>(bytes: &[u8]) -> (&H, &[u8]) {
    let Ok(view) = H::ref_from_prefix(bytes) else { panic!("the packet is not of that kind") };
    view
}
