//! Datagrams, segments and the ICMP errors about them, built and read by a library that Keel does not use.

use std::net::{Ipv4Addr, SocketAddrV4};

use etherparse::TcpOptionElement::{Noop, Timestamp};
use etherparse::icmpv4::DestUnreachableHeader;
use etherparse::{Icmpv4Type, IpFragOffset, IpHeaders, IpNumber, Ipv4Header, PacketBuilder, TcpHeader};
use keel_state::Side;

use super::segment::Segment;
use crate::traffic::{PacketId, TTL};

pub const IP_HEADER: usize = 20;
/// With a timestamp.
const TCP_HEADER: usize = 32;
/// Of UDP, and of ICMP.
pub const TRANSPORT_HEADER: usize = 8;
/// What fits in an error of 576 bytes.
pub const LONGEST_QUOTE: usize = 548;

/// A datagram or a segment, or an error about one that went the opposite way. A NAT changes the ends of both alike.
#[derive(Clone, Debug)]
pub struct Letter {
    pub source: SocketAddrV4,
    pub destination: SocketAddrV4,
    pub ttl: u8,
    /// The datagram's, in whole 32-bit words.
    pub len: usize,
    pub dont_fragment: bool,
    /// Unless it is UDP.
    pub segment: Option<Segment>,
    pub error: Option<Error>,
}

#[derive(Clone, Debug)]
pub struct Error {
    kind: Icmpv4Type,
    /// Who complains, unless it is the end that the datagram was for.
    pub router: Option<Ipv4Addr>,
    quoted_ttl: u8,
    longest_quote: usize,
}

/// Each word of a payload is its own number and then the id, so every fragment and every quote ends with that. The
/// header's identification would not do: Keel changes it. A segment with no payload ends with a timestamp that is the id.
///
/// The headers of a parked packet lack that end, and so does an error that quotes only them. But they are no fragment's, and
/// so have the host's identification until they are rewritten.
pub fn id_of(bytes: &[u8]) -> PacketId {
    let is_error = |piece: &Piece<'_>| piece.header.protocol == IpNumber::ICMP && !is_fragment(bytes);
    let quote = Piece::parse(bytes).filter(is_error).map(|piece| &piece.payload[TRANSPORT_HEADER..]);
    match quote.unwrap_or(bytes) {
        headers if headers.len() < LONGEST_QUOTE && lacks_payload(headers) => word_at(headers, 4),
        _ => word_at(bytes, bytes.len() - 2),
    }
}

/// What the headers of a parked packet are known by once its owner may have given it another identification: that, and their
/// last word, which is the id or a checksum of it.
pub fn mark_of(headers: &[u8]) -> [u16; 2] {
    [4, headers.len() - 2].map(|at| word_at(headers, at))
}

/// A packet, or if it is an error, one whose quote has this identification.
pub fn quoting_id(bytes: &[u8], id: PacketId) -> Vec<u8> {
    let (mut bytes, at) = (bytes.to_vec(), IP_HEADER + TRANSPORT_HEADER);
    if Piece::parse(&bytes).is_some_and(|it| it.header.protocol == IpNumber::ICMP && it.offset == 0)
        && let Some(Ok((mut quoted, _))) = bytes.get(at..).map(Ipv4Header::from_slice)
        && quoted.header_checksum == quoted.calc_header_checksum()
    {
        quoted.identification = id;
        quoted.header_checksum = quoted.calc_header_checksum();
        bytes[at..at + quoted.header_len()].copy_from_slice(&quoted.to_bytes());
    }
    bytes
}

/// Whether a packet is shorter than its header says.
pub fn lacks_payload(bytes: &[u8]) -> bool {
    bytes.len() < usize::from(word_at(bytes, 2))
}

fn word_at(bytes: &[u8], at: usize) -> u16 {
    u16::from_be_bytes([bytes[at], bytes[at + 1]])
}

pub fn is_fragment(bytes: &[u8]) -> bool {
    Piece::parse(bytes).is_some_and(|piece| piece.header.is_fragmenting_payload())
        || bytes[0] >> 4 == 6 && bytes[6] == IpNumber::IPV6_FRAGMENTATION_HEADER.0
}

impl Letter {
    pub fn new(source: SocketAddrV4, destination: SocketAddrV4, segment: Option<Segment>) -> Self {
        let len =
            segment.map_or(48, |segment| IP_HEADER + TCP_HEADER + if segment.is_syn() { 0 } else { 20 });
        Self { source, destination, ttl: TTL, len, dont_fragment: false, segment, error: None }
    }

    pub fn is_tcp(&self) -> bool {
        self.segment.is_some()
    }

    /// Whether it can be a flow's first packet.
    pub fn is_opener(&self) -> bool {
        self.error.is_none() && self.segment.is_none_or(|segment| segment.acknowledgement().is_none())
    }

    /// The error that answers this datagram.
    pub fn answered_by(&self, kind: Icmpv4Type, router: Option<Ipv4Addr>) -> Self {
        let error = Some(Error { kind, router, quoted_ttl: self.ttl, longest_quote: LONGEST_QUOTE });
        Self { source: self.destination, destination: self.source, ttl: TTL, error, ..*self }
    }

    pub fn refused(&self, why: DestUnreachableHeader, router: Option<Ipv4Addr>) -> Self {
        self.answered_by(Icmpv4Type::DestinationUnreachable(why), router)
    }

    /// The same error from a node that has only so much of the datagram.
    pub fn quoting(self, longest_quote: usize) -> Self {
        Self { error: self.error.map(|error| Error { longest_quote, ..error }), ..self }
    }

    /// The subscriber's end and the other, if it comes from `side`.
    pub fn local_and_remote(&self, side: Side) -> (SocketAddrV4, SocketAddrV4) {
        if side == Side::Inside { (self.source, self.destination) } else { (self.destination, self.source) }
    }

    /// With correct checksums.
    pub fn build(&self, id: PacketId) -> Vec<u8> {
        let source = self.error.as_ref().and_then(|error| error.router).unwrap_or(*self.source.ip());
        let header =
            Ipv4Header::new(0, self.ttl, IpNumber::UDP, source.octets(), self.destination.ip().octets());
        let header = Ipv4Header {
            identification: id,
            dont_fragment: self.dont_fragment,
            ..header.expect("it is empty")
        };
        let (ip, mut bytes) = (PacketBuilder::ip(IpHeaders::Ipv4(header, Default::default())), Vec::new());
        let payload = |header: usize| -> Vec<_> {
            let words = 0..((self.len - IP_HEADER - header) / 4) as u16;
            words.flat_map(|word| [word, id]).flat_map(u16::to_be_bytes).collect()
        };
        let written = if let Some(Error { kind, quoted_ttl, longest_quote, .. }) = &self.error {
            let (source, destination) = (self.destination, self.source);
            let quote = Self { source, destination, ttl: *quoted_ttl, error: None, ..*self }.build(id);
            ip.icmpv4(kind.clone()).write(&mut bytes, &quote[..quote.len().min(*longest_quote)])
        } else if let Some(segment) = self.segment {
            let mut header =
                TcpHeader::new(self.source.port(), self.destination.port(), segment.sequence(), u16::MAX);
            (header.syn, header.ack) = (segment.is_syn(), segment.acknowledgement().is_some());
            header.acknowledgment_number = segment.acknowledgement().unwrap_or(0);
            header.set_options(&[Noop, Noop, Timestamp(0, id.into())]).expect("they fit");
            ip.tcp_header(header).write(&mut bytes, &payload(TCP_HEADER))
        } else if (self.source.port(), self.destination.port()) == (0, 0) {
            ip.write(
                &mut bytes,
                IpNumber::GRE,
                &[vec![0; TRANSPORT_HEADER], payload(TRANSPORT_HEADER)].concat(),
            )
        } else {
            ip.udp(self.source.port(), self.destination.port()).write(&mut bytes, &payload(TRANSPORT_HEADER))
        };
        written.expect("a vector takes anything");
        bytes
    }
}

/// Fragments with this much payload each, which is a multiple of eight.
pub fn split(packet: &[u8], size: usize) -> Vec<Vec<u8>> {
    let (header, payload) = Ipv4Header::from_slice(packet).expect("the hosts' packets are sound");
    let piece = |(number, chunk): (usize, &[u8])| {
        let mut header = header.clone();
        header.fragment_offset =
            IpFragOffset::try_new((number * size / 8) as u16).expect("it is short enough");
        header.more_fragments = (number + 1) * size < payload.len();
        header.set_payload_len(chunk.len()).expect("it is short enough");
        header.header_checksum = header.calc_header_checksum();
        [&header.to_bytes(), chunk].concat()
    };
    payload.chunks(size).enumerate().map(piece).collect()
}

/// A packet or a fragment of one.
pub struct Piece<'a> {
    pub header: Ipv4Header,
    pub offset: usize,
    pub payload: &'a [u8],
}

impl<'a> Piece<'a> {
    /// Only if its header is sound.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (header, payload) = Ipv4Header::from_slice(bytes).ok()?;
        let is_sound = header.header_checksum == header.calc_header_checksum()
            && usize::from(header.total_len) == bytes.len();
        is_sound.then(|| Self { offset: usize::from(header.fragment_offset.value()) * 8, header, payload })
    }

    /// The source and the destination of its [`Letter`], if it is the first piece.
    pub fn ends(&self) -> Option<(SocketAddrV4, SocketAddrV4)> {
        let is_error = self.header.protocol == IpNumber::ICMP;
        let (header, payload) = match is_error {
            _ if self.offset > 0 => return None,
            true => Ipv4Header::from_slice(self.payload.get(TRANSPORT_HEADER..)?).ok()?,
            false => (self.header.clone(), self.payload),
        };
        let &[a, b, c, d] = payload.first_chunk()?;
        let source = SocketAddrV4::new(header.source.into(), u16::from_be_bytes([a, b]));
        let destination = SocketAddrV4::new(header.destination.into(), u16::from_be_bytes([c, d]));
        Some(if is_error { (destination, source) } else { (source, destination) })
    }

    /// Whether it is a part of `whole`, or all of it.
    pub fn is_part_of(&self, whole: &[u8]) -> bool {
        let (due, payload) = Ipv4Header::from_slice(whole).expect("the hosts' packets are sound");
        let fields = |it: &Ipv4Header| (it.source, it.destination, it.protocol, it.time_to_live);
        let end = self.offset + self.payload.len();
        fields(&self.header) == fields(&due)
            && payload.get(self.offset..end) == Some(self.payload)
            && self.header.more_fragments == (end < payload.len())
    }
}
