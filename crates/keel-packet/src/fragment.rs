//! Reading, making and joining fragments (RFC 791, section 3.2; RFC 8200, section 4.5).

use std::net::{IpAddr, SocketAddr};

use zerocopy::{FromBytes, IntoBytes};

use crate::checksum::Sum;
use crate::ip::{Family, Network};
use crate::ipv4::{self, DONT_FRAGMENT, Header, MORE_FRAGMENTS, OFFSET};
use crate::ipv6::{self, Chain, FragmentHeader};
use crate::{Protocol, Refusal, tcp, udp};

/// Offsets count in these.
const UNIT: usize = 8;
/// These bits of the type of service.
pub(crate) const ECN: u8 = 0b11;
/// In the first byte of GRE (RFC 2784, section 2.1).
const GRE_HAS_CHECKSUM: u8 = 0x80;

/// What the fragments of one datagram have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Identity {
    /// Where it comes from.
    pub source: IpAddr,
    /// Where it goes.
    pub destination: IpAddr,
    protocol: u8,
    identification: u32,
}

impl Identity {
    /// What it has in common with the datagrams that it could be mistaken for: those whose identifications come round to its own.
    /// IPv6's have 32 bits, and do not.
    #[inline]
    pub fn series(self) -> Self {
        Self { identification: if self.source.is_ipv4() { 0 } else { self.identification }, ..self }
    }

    /// Bytes that no other has, to be hashed.
    #[inline]
    pub fn to_bytes(&self) -> [u8; 40] {
        let octets = |address| match address {
            IpAddr::V4(address) => address.to_ipv6_compatible().octets(),
            IpAddr::V6(address) => address.octets(),
        };
        let mut bytes = [0; 40];
        bytes[..16].copy_from_slice(&octets(self.source));
        bytes[16..32].copy_from_slice(&octets(self.destination));
        bytes[32..36].copy_from_slice(&self.identification.to_le_bytes());
        (bytes[36], bytes[37]) = (self.protocol, self.source.is_ipv6().into());
        bytes
    }
}

/// One piece of a datagram.
#[derive(Clone, Copy, Debug)]
pub struct Fragment<'a> {
    /// Of its datagram.
    pub identity: Identity,
    /// Its IP header, with the options, or with the extension headers as far as the fragment header.
    pub header: &'a [u8],
    /// Where its payload belongs in the datagram's.
    pub offset: usize,
    /// Its part of that payload.
    pub payload: &'a [u8],
    /// Whether the datagram ends with it.
    pub is_last: bool,
    /// What its ECN field says.
    pub marks: Marks,
}

/// The values of the ECN field that some fragments have had (RFC 3168, section 5.3), as one bit for each.
#[derive(Clone, Copy, Debug, Default)]
pub struct Marks(u8);

impl Marks {
    const NOT_CAPABLE: u8 = 0b00;
    const CONGESTED: u8 = 0b11;

    /// Those of both.
    pub fn and(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// Whether a congestion mark could be neither kept nor left out, since another fragment says that nobody would heed it.
    pub fn conflict(self) -> bool {
        self.has(Self::CONGESTED) && self.has(Self::NOT_CAPABLE)
    }

    fn has(self, value: u8) -> bool {
        self.0 & 1 << value != 0
    }
}

impl<'a> Fragment<'a> {
    /// Reads a [trimmed](ipv4::trim) packet.
    pub fn parse(packet: &'a [u8]) -> Result<Self, Refusal> {
        let (fragment, longest) = match ipv6::Header::peek(packet) {
            Some(_) => (Self::parse_ipv6(packet)?, ipv6::LONGEST_JOINED),
            None => (Self::parse_ipv4(packet)?, u16::MAX.into()),
        };
        let is_ragged = !fragment.is_last && !fragment.payload.len().is_multiple_of(UNIT);
        if fragment.payload.is_empty() || is_ragged || fragment.offset + packet.len() > longest {
            return Err(Refusal::Length);
        }
        Ok(fragment)
    }

    fn parse_ipv6(packet: &'a [u8]) -> Result<Self, Refusal> {
        let chain = Chain::parse_piece(packet)?;
        let (ip, (fragment, end)) = (chain.header, chain.fragment.ok_or(Refusal::Fragment)?);
        // RFC 7112, section 5.
        let has_all_headers = match Family::V6.protocol(chain.protocol).filter(|_| chain.begins_payload()) {
            Some(Protocol::Tcp) => tcp::Header::ref_from_prefix(chain.payload)
                .is_ok_and(|(tcp, _)| tcp.fits_in(chain.payload.len())),
            Some(_) => chain.payload.len() >= size_of::<udp::Header>(),
            None => true,
        };
        if !has_all_headers {
            return Err(Refusal::Truncated);
        }
        let identity = Identity {
            source: ip.source.into(),
            destination: ip.destination.into(),
            protocol: 0,
            identification: fragment.identification.get(),
        };
        let ((header, payload), marks) = (packet.split_at(end), Marks(1 << (ip.traffic_class() & ECN)));
        Ok(Self { identity, header, offset: fragment.offset(), payload, is_last: fragment.is_last(), marks })
    }

    fn parse_ipv4(packet: &'a [u8]) -> Result<Self, Refusal> {
        let (ip, payload) = Header::parse_piece(packet)?;
        let (offset, is_last) =
            (usize::from(ip.fragment.get() & OFFSET) * UNIT, ip.fragment.get() & MORE_FRAGMENTS == 0);
        let identity = Identity {
            source: ip.source.into(),
            destination: ip.destination.into(),
            protocol: ip.protocol,
            identification: ip.identification.get().into(),
        };
        let marks = Marks(1 << (ip.type_of_service & ECN));
        Ok(Self {
            identity,
            header: &packet[..packet.len() - payload.len()],
            offset,
            payload,
            is_last,
            marks,
        })
    }
}

/// Makes a packet of the first fragment's header followed by all the payloads. It has a congestion mark if any of them had.
///
/// In IPv6 it is an atomic fragment, and so keeps its identification for [`split`].
pub fn make_whole(joined: &mut [u8], marks: Marks) -> Result<(), Refusal> {
    if ipv6::Header::peek(joined).is_some() && joined.len() <= ipv6::LONGEST_JOINED {
        let (_, end) = Chain::parse_quoted(joined)?.fragment.ok_or(Refusal::Fragment)?;
        let ip = place_ipv6(joined, end, 0, true);
        ip.mark(if marks.has(Marks::CONGESTED) { Marks::CONGESTED } else { 0 });
        return Ok(());
    }
    let len = u16::try_from(joined.len()).map_err(|_| Refusal::Length)?;
    ipv4::edit(joined, |ip| {
        (ip.total_len, ip.fragment) = (len.into(), 0.into());
        if marks.has(Marks::CONGESTED) {
            ip.type_of_service |= Marks::CONGESTED;
        }
    });
    Ok(())
}

/// Whether the pieces of a datagram belong together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Integrity {
    /// It passes its checksum, or is of a protocol that has no ports, and that hosts therefore do not share.
    Sound,
    /// It is UDP with no checksum.
    Unchecked,
    /// It fails its checksum.
    Damaged,
}

/// Of a packet that was [made whole](make_whole). One that is malformed is left to its next reader.
pub fn integrity(packet: &[u8]) -> Integrity {
    let Ok(Network::<SocketAddr> { family, ends, protocol: number, payload, .. }) = Network::parse(packet)
    else {
        return Integrity::Sound;
    };
    let Some(protocol) = family.protocol(number) else { return Integrity::Sound };
    let covered = match protocol {
        Protocol::Tcp | Protocol::Icmp => payload,
        Protocol::Udp => match udp::Header::parse(payload) {
            Ok((udp, data)) if udp.checksum != udp::NO_CHECKSUM => {
                &payload[..size_of::<udp::Header>() + data.len()]
            }
            _ => return Integrity::Unchecked,
        },
        Protocol::Gre if payload.first().is_some_and(|flags| flags & GRE_HAS_CHECKSUM != 0) => payload,
        Protocol::Gre | Protocol::Esp | Protocol::SixInFour => return Integrity::Sound,
    };
    let pseudo_header = match (ipv6::Header::peek(packet), ends) {
        (Some((ip, _)), _) => ip.pseudo_header(number, covered.len()),
        (None, [SocketAddr::V4(from), SocketAddr::V4(to)]) if protocol.has_ports() => {
            ipv4::pseudo_header(*from.ip(), *to.ip(), protocol, covered.len())
        }
        _ => Sum::default(),
    };
    if (pseudo_header + Sum::of_payload(covered)).is_valid() { Integrity::Sound } else { Integrity::Damaged }
}

/// Gives a `piece`, whose fragment header ends at `end`, its length and its place in the datagram.
fn place_ipv6(piece: &mut [u8], end: usize, offset: usize, is_last: bool) -> &mut ipv6::Header {
    let (_, fragment) = FragmentHeader::mut_from_suffix(&mut piece[..end]).expect("it has been read");
    fragment.place(offset, is_last);
    let (ip, payload) = ipv6::Header::mut_from_prefix(piece).expect("it has been read");
    ip.payload_len = u16::try_from(payload.len()).unwrap_or(u16::MAX).into();
    ip
}

/// Whether routers are allowed to split a sound packet.
#[inline(always)]
pub fn is_allowed(packet: &[u8]) -> bool {
    ipv6::Header::peek(packet).is_none()
        && ipv4::peek(packet).is_some_and(|ip| ip.fragment.get() & DONT_FRAGMENT == 0)
}

/// Splits a sound packet or fragment into pieces of at most `mtu` bytes, which is 68 or more, and gives them to `send` in
/// order. Only the first has the options.
///
/// An IPv6 packet must have a fragment header, as after [`make_whole`], and keeps its identification. Its headers must leave room for 8 bytes.
pub fn split(packet: &[u8], mtu: usize, identification: Option<u16>, mut send: impl FnMut(&[u8])) {
    if let Ok(Chain { fragment: Some((fragment, end)), .. }) = Chain::parse_piece(packet) {
        cut_ipv6(packet, end, (fragment.offset(), fragment.is_last()), mtu, send);
    } else if let Ok((ip, payload)) = Header::parse_piece(packet) {
        let (start, more) = (ip.fragment.get() & OFFSET, ip.fragment.get() & MORE_FRAGMENTS);
        let headers = [&packet[..packet.len() - payload.len()], ip.as_bytes()];
        cut(packet, headers, mtu, |piece, header_len, offset, is_last| {
            let payload_len = piece.len() - header_len;
            ipv4::edit(piece, |piece| {
                piece.set_len(header_len, payload_len);
                piece.identification = identification.map_or(piece.identification, Into::into);
                piece.fragment =
                    ((start + (offset / UNIT) as u16) | if is_last { more } else { MORE_FRAGMENTS }).into();
            });
            send(piece);
        });
    }
}

/// The same for the IPv6 `packet` that an IPv4 `original` was translated to. It gets that one's identification.
pub fn split_translated(packet: &[u8], original: &[u8], mtu: usize, send: impl FnMut(&[u8])) {
    if let Some(original) = ipv4::peek(original) {
        split_ipv6(packet, original.identification.get().into(), mtu, send);
    }
}

/// The same for an IPv6 `packet` that has no extension headers.
pub fn split_ipv6(packet: &[u8], identification: u32, mtu: usize, send: impl FnMut(&[u8])) {
    let Ok((mut ip, payload)) = ipv6::Header::read_from_prefix(packet) else { return };
    let fragment = FragmentHeader::put_after(&mut ip, identification);
    let whole = [ip.as_bytes(), fragment.as_bytes(), payload].concat();
    cut_ipv6(&whole, whole.len() - payload.len(), (0, true), mtu, send);
}

/// The packet's fragment header ends at `end`. Its payload has this `start` in the datagram, and may end that.
///
/// No piece is longer than the first. Only that has the ports, so only a "too big" about that finds its way back.
fn cut_ipv6(
    packet: &[u8],
    end: usize,
    (start, ends_datagram): (usize, bool),
    mtu: usize,
    mut send: impl FnMut(&[u8]),
) {
    let mtu = mtu - (mtu - end) % UNIT;
    cut(packet, [&packet[..end]; 2], mtu, |piece, _, offset, is_last| {
        place_ipv6(piece, end, start + offset, is_last && ends_datagram);
        send(piece);
    });
}

/// Gives `finish` each piece, the length of its header, its offset and whether it is the last. The packet begins with the
/// first `header`, and the other pieces get the `later` one.
fn cut(
    packet: &[u8],
    [mut header, later]: [&[u8]; 2],
    mtu: usize,
    mut finish: impl FnMut(&mut [u8], usize, usize, bool),
) {
    let (mut rest, mut offset, mut piece) = (&packet[header.len()..], 0, Vec::new());
    while !rest.is_empty() {
        let room = mtu - header.len();
        let payload;
        (payload, rest) = rest.split_at(if rest.len() <= room { rest.len() } else { room / UNIT * UNIT });
        piece.clear();
        piece.extend_from_slice(header);
        piece.extend_from_slice(payload);
        finish(&mut piece, header.len(), offset, rest.is_empty());
        (header, offset) = (later, offset + payload.len());
    }
}
