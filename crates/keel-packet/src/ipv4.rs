//! The IPv4 header (RFC 791).

use std::net::Ipv4Addr;

use zerocopy::network_endian::U16;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::checksum::Sum;
use crate::{Protocol, Refusal};

const VERSION: u8 = 4;
pub(crate) const DONT_FRAGMENT: u16 = 0x4000;
pub(crate) const MORE_FRAGMENTS: u16 = 0x2000;
pub(crate) const OFFSET: u16 = 0x1fff;

const END_OF_OPTIONS: u8 = 0;
const NO_OPERATION: u8 = 1;
const LOOSE_SOURCE_ROUTE: u8 = 131;
const STRICT_SOURCE_ROUTE: u8 = 137;

/// The header without its options.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct Header {
    version_and_words: u8,
    pub type_of_service: u8,
    pub total_len: U16,
    pub identification: U16,
    pub fragment: U16,
    pub ttl: u8,
    pub protocol: u8,
    pub checksum: [u8; 2],
    pub source: [u8; 4],
    pub destination: [u8; 4],
}

impl Header {
    /// The header of a packet that may not be fragmented. Call [`seal`](Self::seal) after the last change.
    pub fn new(source: Ipv4Addr, destination: Ipv4Addr, protocol: Protocol, ttl: u8, total_len: u16) -> Self {
        Self {
            version_and_words: VERSION << 4 | (size_of::<Self>() / 4) as u8,
            type_of_service: 0,
            total_len: total_len.into(),
            identification: U16::ZERO,
            fragment: DONT_FRAGMENT.into(),
            ttl,
            protocol: protocol as u8,
            checksum: [0; 2],
            source: source.octets(),
            destination: destination.octets(),
        }
    }

    /// Fills in the checksum of a new header.
    pub fn seal(&mut self) {
        self.checksum = Sum::of(self.as_bytes()).checksum();
    }

    pub fn set_len(&mut self, header_len: usize, payload_len: usize) {
        self.version_and_words = VERSION << 4 | (header_len / 4) as u8;
        self.total_len = ((header_len + payload_len) as u16).into();
    }

    /// The header and the payload of a sound packet that is not a fragment and has no padding.
    #[inline]
    pub fn parse(packet: &[u8]) -> Result<(&Self, &[u8]), Refusal> {
        let (header, payload) = Self::parse_piece(packet)?;
        if header.fragment.get() & (MORE_FRAGMENTS | OFFSET) != 0 {
            return Err(Refusal::Fragment);
        }
        Ok((header, payload))
    }

    /// The same for a packet that may be a fragment.
    #[inline(always)]
    pub fn parse_piece(packet: &[u8]) -> Result<(&Self, &[u8]), Refusal> {
        match peek(packet) {
            Some(header) if header.has_version() && usize::from(header.total_len.get()) != packet.len() => {
                Err(Refusal::Length)
            }
            _ => Self::parse_quoted(packet),
        }
    }

    /// The same for one that may also have been cut short.
    #[inline(always)]
    pub fn parse_quoted(packet: &[u8]) -> Result<(&Self, &[u8]), Refusal> {
        let (header, rest) = Self::ref_from_prefix(packet).map_err(|_| Refusal::Truncated)?;
        if !header.has_version() {
            return Err(Refusal::Version);
        }
        let options_len = header.len().checked_sub(size_of::<Self>()).ok_or(Refusal::Length)?;
        let (options, payload) = rest.split_at_checked(options_len).ok_or(Refusal::Truncated)?;
        let mut sum = Sum::of(header.as_bytes());
        if !options.is_empty() {
            check_options(options)?;
            sum = sum + Sum::of(options);
        }
        if sum.is_valid() { Ok((header, payload)) } else { Err(Refusal::IpChecksum) }
    }

    /// Whether it is sound, has no options, and begins a whole packet of `len` bytes.
    #[inline(always)]
    pub fn is_ordinary(&self, len: usize) -> bool {
        self.version_and_words == VERSION << 4 | (size_of::<Self>() / 4) as u8
            && usize::from(self.total_len.get()) == len
            && self.fragment.get() & (MORE_FRAGMENTS | OFFSET) == 0
            && Sum::of(self.as_bytes()).is_valid_unless_all_zeros()
    }

    #[inline(always)]
    fn has_version(&self) -> bool {
        self.version_and_words >> 4 == VERSION
    }

    /// With the options.
    #[inline(always)]
    fn len(&self) -> usize {
        usize::from(self.version_and_words & 0x0f) * 4
    }
}

/// Changes the header of a sound packet, and works its checksum out again.
pub(crate) fn edit(packet: &mut [u8], change: impl FnOnce(&mut Header)) {
    let Ok((header, rest)) = Header::mut_from_prefix(packet) else { return };
    change(header);
    header.checksum = [0; 2];
    let options = rest.get(..header.len().saturating_sub(size_of::<Header>())).unwrap_or_default();
    header.checksum = (Sum::of(header.as_bytes()) + Sum::of(options)).checksum();
}

/// Counts one hop of a sound packet.
pub fn decrement_ttl(packet: &mut [u8]) {
    edit(packet, |header| header.ttl = header.ttl.saturating_sub(1));
}

/// Whether a packet that is IPv4's has "don't fragment". For any other the answer means nothing.
#[inline(always)]
pub fn has_dont_fragment(packet: &[u8]) -> bool {
    peek(packet).is_none_or(|header| header.fragment.get() & DONT_FRAGMENT != 0)
}

/// The length that a packet's header gives. It may be cut short after that.
#[inline(always)]
pub fn stated_len(packet: &[u8]) -> usize {
    packet.get(2..4).map_or(0, |len| u16::from_be_bytes([len[0], len[1]]).into())
}

/// Changes the identification of a sound packet, which may be cut short after its header.
#[inline(always)]
pub fn set_identification(packet: &mut [u8], identification: u16) {
    let Ok((header, _)) = Header::mut_from_prefix(packet) else { return };
    let old = std::mem::replace(&mut header.identification, identification.into());
    header.checksum = Sum::change(old.to_bytes(), identification.to_be_bytes()).applied_to(header.checksum);
}

/// Whether an address is that of one host.
#[inline(always)]
pub fn is_unicast(address: Ipv4Addr) -> bool {
    !(address.is_multicast() || address.is_broadcast() || address.is_unspecified())
}

/// Whether a router may also forward to it and from it (RFC 1812, section 5.3.7; RFC 3927, section 7).
#[inline(always)]
pub fn is_routable(address: Ipv4Addr) -> bool {
    is_unicast(address) && !(address.octets()[0] == 0 || address.is_loopback() || address.is_link_local())
}

/// The sum of the pseudo-header that TCP and UDP checksums cover (RFC 9293, section 3.1).
#[inline]
pub(crate) fn pseudo_header(source: Ipv4Addr, destination: Ipv4Addr, protocol: Protocol, len: usize) -> Sum {
    let [high, low] = (len as u16).to_be_bytes();
    Sum::of(&source.octets()) + Sum::of(&destination.octets()) + Sum::of(&[0, protocol as u8, high, low])
}

#[cold]
fn check_options(options: &[u8]) -> Result<(), Refusal> {
    each_option(options).try_for_each(|option| match option {
        None => Err(Refusal::IpOptions),
        Some((LOOSE_SOURCE_ROUTE | STRICT_SOURCE_ROUTE, _)) => Err(Refusal::SourceRoute),
        Some(_) => Ok(()),
    })
}

/// The kind and the data of each option, in the format that IP and TCP share. A broken one is a last `None`.
pub(crate) fn each_option(mut options: &[u8]) -> impl Iterator<Item = Option<(u8, &[u8])>> {
    std::iter::from_fn(move || {
        while let [NO_OPERATION, rest @ ..] = options {
            options = rest;
        }
        let (&kind, rest) = options.split_first().filter(|&(&kind, _)| kind != END_OF_OPTIONS)?;
        // The length counts the kind and itself.
        let data_and_rest = rest
            .split_first()
            .and_then(|(&len, rest)| rest.split_at_checked(usize::from(len).checked_sub(2)?));
        options = data_and_rest.map_or(&[], |(_, rest)| rest);
        Some(data_and_rest.map(|(data, _)| (kind, data)))
    })
}

#[inline]
pub(crate) fn peek(packet: &[u8]) -> Option<&Header> {
    Header::ref_from_prefix(packet).ok().map(|(header, _)| header)
}

/// Cuts off the padding that a link added. A packet whose length cannot be right is returned as it is.
#[inline]
pub fn trim(payload: &[u8]) -> &[u8] {
    match peek(payload).map(|header| usize::from(header.total_len.get())) {
        Some(total_len) if (size_of::<Header>()..=payload.len()).contains(&total_len) => {
            &payload[..total_len]
        }
        _ => {
            std::hint::cold_path();
            payload
        }
    }
}

/// The source address of a packet that is long enough to have a header. Nothing else is checked.
#[inline]
pub fn source(packet: &[u8]) -> Option<Ipv4Addr> {
    peek(packet).map(|header| header.source.into())
}

/// The destination address of a packet that is long enough to have a header. Nothing else is checked.
#[inline]
pub fn destination(packet: &[u8]) -> Option<Ipv4Addr> {
    peek(packet).map(|header| header.destination.into())
}

/// Likewise its protocol's number.
#[inline(always)]
pub fn protocol(packet: &[u8]) -> Option<u8> {
    peek(packet).map(|header| header.protocol)
}

/// Likewise its time to live.
pub fn ttl(packet: &[u8]) -> Option<u8> {
    peek(packet).map(|header| header.ttl)
}

/// A packet's source and destination. Nothing but its version is checked.
#[inline(always)]
pub fn addresses(packet: &[u8]) -> Result<(Ipv4Addr, Ipv4Addr), Refusal> {
    match peek(packet).ok_or(Refusal::Truncated)? {
        header if header.has_version() => Ok((header.source.into(), header.destination.into())),
        _ => Err(Refusal::Version),
    }
}
