//! The IPv6 header and its extension headers (RFC 8200).

use std::net::Ipv6Addr;

use zerocopy::network_endian::{U16, U32};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::checksum::Sum;
use crate::{Protocol, Refusal};

/// The length of the header.
pub const HEADER_LEN: usize = size_of::<Header>();
/// Every link carries a packet of this length (RFC 8200, section 5).
pub const LEAST_MTU: usize = 1280;
/// The protocol number of ICMPv6.
pub const ICMP: u8 = 58;
/// The numbers of the extension headers that are read past. AH is taken for a protocol, like ESP.
pub const EXTENSIONS: [u8; 4] = [HOP_BY_HOP, ROUTING, FRAGMENT, DESTINATION_OPTIONS];

/// The longest datagram with the fragment header that it keeps once it is joined, which does not count (RFC 8200, section 4.5).
pub(crate) const LONGEST_JOINED: usize = LONGEST + size_of::<FragmentHeader>();
const LONGEST: usize = HEADER_LEN + u16::MAX as usize;

const VERSION: u8 = 6;
const HOP_BY_HOP: u8 = 0;
const ROUTING: u8 = 43;
const FRAGMENT: u8 = 44;
const DESTINATION_OPTIONS: u8 = 60;
/// RFC 8200, section 4.1, has a use for five.
const MOST_EXTENSIONS: usize = 6;
const MOST_EXTENSION_BYTES: usize = 512;

const PAD_ONE: u8 = 0;
/// It has the receiver take the packet for one from another source (RFC 6275, section 6.3).
const HOME_ADDRESS: u8 = 201;

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct Header {
    /// Four bits of version, eight of traffic class, and the flow label.
    first: [u8; 4],
    pub payload_len: U16,
    pub next: u8,
    pub hop_limit: u8,
    pub source: [u8; 16],
    pub destination: [u8; 16],
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct FragmentHeader {
    next: u8,
    reserved: u8,
    offset_and_more: U16,
    pub identification: U32,
}

/// A packet whose extension headers have been walked.
pub(crate) struct Chain<'a> {
    pub header: &'a Header,
    /// Its fragment header, and where that ends in the packet.
    pub fragment: Option<(&'a FragmentHeader, usize)>,
    /// The number of what `payload` is. In a fragment other than the first it means nothing.
    pub protocol: u8,
    pub payload: &'a [u8],
}

impl Header {
    /// One with no traffic class and no flow label.
    #[inline(always)]
    pub fn new([source, destination]: [Ipv6Addr; 2], next: u8, hop_limit: u8, payload_len: u16) -> Self {
        let (source, destination) = (source.octets(), destination.octets());
        Self {
            first: [VERSION << 4, 0, 0, 0],
            payload_len: payload_len.into(),
            next,
            hop_limit,
            source,
            destination,
        }
    }

    /// The header and what follows it, if the packet is IPv6 and long enough.
    #[inline(always)]
    pub fn peek(packet: &[u8]) -> Option<(&Self, &[u8])> {
        Self::ref_from_prefix(packet).ok().filter(|(header, _)| header.first[0] >> 4 == VERSION)
    }

    /// The length that it gives its packet.
    #[inline(always)]
    pub fn total_len(&self) -> usize {
        HEADER_LEN + usize::from(self.payload_len.get())
    }

    /// Whether its packet may have this length. One that has been joined can be a few bytes longer than the header can say.
    #[inline(always)]
    pub fn is_for(&self, len: usize) -> bool {
        self.total_len() == len.min(LONGEST) && len <= LONGEST_JOINED
    }

    #[inline(always)]
    pub fn traffic_class(&self) -> u8 {
        self.first[0] << 4 | self.first[1] >> 4
    }

    /// Sets these bits of the traffic class, whose lowest two are ECN's.
    #[inline(always)]
    pub fn mark(&mut self, bits: u8) {
        self.first[0] |= bits >> 4;
        self.first[1] |= bits << 4;
    }

    /// The sum of the pseudo-header for `len` bytes of a protocol (RFC 8200, section 8.1).
    #[inline(always)]
    pub fn pseudo_header(&self, protocol: u8, len: usize) -> Sum {
        let [high, low] = (len as u16).to_be_bytes();
        Sum::of_payload(&self.as_bytes()[std::mem::offset_of!(Self, source)..])
            + Sum::of(&[0, protocol, high, low])
    }
}

impl FragmentHeader {
    const MORE: u16 = 1;

    /// That of a first fragment, which is to come straight after `ip`.
    pub fn put_after(ip: &mut Header, identification: u32) -> Self {
        ip.payload_len = ip.payload_len.get().saturating_add(size_of::<Self>() as u16).into();
        let (next, identification) = (std::mem::replace(&mut ip.next, FRAGMENT), identification.into());
        Self { next, reserved: 0, offset_and_more: Self::MORE.into(), identification }
    }

    pub fn offset(&self) -> usize {
        (self.offset_and_more.get() & !0b111).into()
    }

    pub fn is_last(&self) -> bool {
        self.offset_and_more.get() & Self::MORE == 0
    }

    /// Whether it is an *atomic* fragment, which is a whole packet and is joined with no other (RFC 6946).
    fn is_whole(&self) -> bool {
        self.offset() == 0 && self.is_last()
    }

    pub fn place(&mut self, offset: usize, is_last: bool) {
        self.offset_and_more = (offset as u16 | if is_last { 0 } else { Self::MORE }).into();
    }
}

impl<'a> Chain<'a> {
    /// Reads a sound packet that is not a fragment and has no padding.
    pub fn parse(packet: &'a [u8]) -> Result<Self, Refusal> {
        let chain = Self::parse_piece(packet)?;
        if chain.is_fragment() {
            return Err(Refusal::Fragment);
        }
        Ok(chain)
    }

    /// The same for a packet that may be a fragment.
    pub fn parse_piece(packet: &'a [u8]) -> Result<Self, Refusal> {
        match Header::peek(packet) {
            Some((header, _)) if !header.is_for(packet.len()) => Err(Refusal::Length),
            _ => Self::parse_quoted(packet),
        }
    }

    /// The same for one that may also have been cut short.
    pub fn parse_quoted(packet: &'a [u8]) -> Result<Self, Refusal> {
        let (header, payload) = Header::peek(packet).ok_or(Refusal::Truncated)?;
        let mut chain = Self { header, fragment: None, protocol: header.next, payload };
        let mut walked = 0;
        while EXTENSIONS.contains(&chain.protocol) && chain.begins_payload() {
            let &[next, units, ..] = chain.payload else { return Err(Refusal::Truncated) };
            let len = if chain.protocol == FRAGMENT { 8 } else { 8 + 8 * usize::from(units) };
            let (extension, rest) = chain.payload.split_at_checked(len).ok_or(Refusal::Truncated)?;
            let end = packet.len() - rest.len();
            match chain.protocol {
                _ if walked == MOST_EXTENSIONS || end > HEADER_LEN + MOST_EXTENSION_BYTES => {
                    return Err(Refusal::ExtensionHeaders);
                }
                HOP_BY_HOP if walked > 0 => return Err(Refusal::ExtensionHeaders),
                FRAGMENT if chain.fragment.is_some() => return Err(Refusal::ExtensionHeaders),
                FRAGMENT => chain.fragment = FragmentHeader::ref_from_bytes(extension).ok().zip(Some(end)),
                ROUTING => check_route(extension)?,
                _ => check_options(&extension[2..])?,
            }
            (chain.protocol, chain.payload, walked) = (next, rest, walked + 1);
        }
        Ok(chain)
    }

    /// Whether it is only a part of a packet.
    pub fn is_fragment(&self) -> bool {
        self.fragment.is_some_and(|(fragment, _)| !fragment.is_whole())
    }

    /// Whether the payload begins with the header of its protocol.
    pub fn begins_payload(&self) -> bool {
        self.fragment.is_none_or(|(fragment, _)| fragment.offset() == 0)
    }
}

/// With segments left, the destination that a filter sees is not the last. Type 0 is never forwarded (RFC 6092, REC-4).
fn check_route(extension: &[u8]) -> Result<(), Refusal> {
    let (kind, segments_left) = (extension[2], extension[3]);
    if kind == 0 || segments_left > 0 { Err(Refusal::SourceRoute) } else { Ok(()) }
}

fn check_options(mut options: &[u8]) -> Result<(), Refusal> {
    loop {
        options = match options {
            [] => return Ok(()),
            [PAD_ONE, rest @ ..] => rest,
            [HOME_ADDRESS, ..] => return Err(Refusal::SourceRoute),
            [_, len, rest @ ..] => rest.get(usize::from(*len)..).ok_or(Refusal::IpOptions)?,
            [_] => return Err(Refusal::IpOptions),
        };
    }
}

/// The source and destination of a packet that has an IPv6 header. Nothing else is checked.
#[inline(always)]
pub fn addresses(packet: &[u8]) -> Option<(Ipv6Addr, Ipv6Addr)> {
    Header::peek(packet).map(|(header, _)| (header.source.into(), header.destination.into()))
}

/// Whether TCP or UDP comes straight after the header. Nothing else is checked.
#[inline(always)]
pub fn is_plain_tcp_or_udp(packet: &[u8]) -> bool {
    Header::peek(packet)
        .is_some_and(|(ip, _)| ip.next == Protocol::Tcp as u8 || ip.next == Protocol::Udp as u8)
}

/// Counts one hop of a sound packet.
#[inline(always)]
pub fn decrement_hop_limit(packet: &mut [u8]) {
    if let Ok((header, _)) = Header::mut_from_prefix(packet) {
        header.hop_limit = header.hop_limit.saturating_sub(1);
    }
}

/// Cuts off the padding that a link added. A packet whose length cannot be right is returned as it is.
#[inline]
pub fn trim(payload: &[u8]) -> &[u8] {
    Header::peek(payload).and_then(|(header, _)| payload.get(..header.total_len())).unwrap_or(payload)
}

/// Whether an address is that of one host, and means something beyond its link (RFC 6092, REC-1 to REC-3). Those in `::/16`
/// do not: unspecified, loopback, and IPv4's. Nor does `fe00::/7`: link-local, site-local and multicast.
#[inline(always)]
pub fn is_routable(address: Ipv6Addr) -> bool {
    (1..0xfe00).contains(&address.segments()[0])
}

/// A packet with one `message` of a protocol, whose checksum is filled in at `checksum_at`.
pub fn packet(
    addresses: [Ipv6Addr; 2],
    hop_limit: u8,
    protocol: u8,
    message: &[u8],
    checksum_at: usize,
) -> Vec<u8> {
    let header = Header::new(addresses, protocol, hop_limit, message.len() as u16);
    let mut packet = [header.as_bytes(), message].concat();
    let field = HEADER_LEN + checksum_at..HEADER_LEN + checksum_at + 2;
    packet[field.clone()].fill(0);
    let sum = header.pseudo_header(protocol, message.len()) + Sum::of(&packet[HEADER_LEN..]);
    packet[field].copy_from_slice(&crate::udp::as_sent(sum.checksum()));
    packet
}
