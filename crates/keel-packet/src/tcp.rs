//! The TCP header (RFC 9293).

use std::mem::offset_of;
use std::net::{IpAddr, SocketAddr};

use zerocopy::network_endian::{U16, U32};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::checksum::Sum;
use crate::ip::TTL;
use crate::{Ordinary, Protocol, Refusal, ipv4, ipv6};

const FIN: u8 = 0x01;
const SYN: u8 = 0x02;
const RST: u8 = 0x04;
const ACK: u8 = 0x10;

/// The option's kind (RFC 9293, section 3.2).
const MAXIMUM_SEGMENT_SIZE: u8 = 2;
/// The option's kind (RFC 7323, section 2.2).
const WINDOW_SCALE: u8 = 3;
/// A larger shift is taken to be this one (RFC 7323, section 2.3).
const MAX_WINDOW_SCALE: u8 = 14;

/// The header without its options.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct Header {
    pub source_port: U16,
    pub destination_port: U16,
    sequence: U32,
    acknowledgement: U32,
    data_offset: u8,
    flags: u8,
    window: U16,
    pub checksum: [u8; 2],
    urgent_pointer: U16,
}

/// Which of SYN, FIN and RST a segment has. No valid segment has two.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// None of them: data, or a bare acknowledgement.
    Plain,
    /// The sender's first segment.
    Syn {
        /// The shift that the sender offers to apply to its later windows.
        window_scale: Option<u8>,
    },
    /// The sender's last segment.
    Fin,
    /// The sender gives up the connection, or knows of none.
    Rst,
}

/// What a segment says about its connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Segment {
    /// Its control flag.
    pub kind: Kind,
    /// The first sequence number that it takes up.
    pub sequence: u32,
    /// The next sequence number that its sender expects. Only a SYN or an RST may be without one.
    pub acknowledgement: Option<u32>,
    /// The window as sent, before any scaling.
    pub window: u16,
    /// Bytes of data.
    pub payload_len: u16,
}

impl Kind {
    #[inline(always)]
    fn of_flagged(flags: u8, options: &[u8]) -> Result<Self, Refusal> {
        match flags & !ACK {
            FIN if flags & ACK != 0 => Ok(Self::Fin),
            SYN => Ok(Self::Syn { window_scale: window_scale(options) }),
            RST => Ok(Self::Rst),
            _ => Err(Refusal::TcpFlags),
        }
    }
}

impl Segment {
    /// The sequence number after it. A SYN and a FIN each take up one.
    #[inline(always)]
    pub fn end(&self) -> u32 {
        let flag = matches!(self.kind, Kind::Syn { .. } | Kind::Fin);
        self.sequence.wrapping_add(u32::from(self.payload_len) + u32::from(flag))
    }

    /// The packet with which a host that has no such connection answers it (RFC 9293, section 3.10.7.1), given its source and
    /// destination. An RST gets none.
    pub fn reset(&self, [sender, receiver]: [SocketAddr; 2]) -> Option<Vec<u8>> {
        let (sequence, acknowledgement, flags) = match self.acknowledgement {
            _ if self.kind == Kind::Rst => return None,
            Some(number) => (number, 0, RST),
            None => (0, self.end(), RST | ACK),
        };
        let mut header = Header {
            source_port: receiver.port().into(),
            destination_port: sender.port().into(),
            sequence: sequence.into(),
            acknowledgement: acknowledgement.into(),
            data_offset: (size_of::<Header>() as u8 / 4) << 4,
            flags,
            window: U16::ZERO,
            checksum: [0; 2],
            urgent_pointer: U16::ZERO,
        };
        match (receiver.ip(), sender.ip()) {
            (IpAddr::V4(from), IpAddr::V4(to)) => {
                let len = size_of::<ipv4::Header>() + size_of::<Header>();
                let mut ip = ipv4::Header::new(from, to, Protocol::Tcp, TTL, len as u16);
                ip.seal();
                let pseudo_header = ipv4::pseudo_header(from, to, Protocol::Tcp, size_of::<Header>());
                header.checksum = (pseudo_header + Sum::of(header.as_bytes())).checksum();
                Some([ip.as_bytes(), header.as_bytes()].concat())
            }
            (IpAddr::V6(from), IpAddr::V6(to)) => {
                let checksum_at = offset_of!(Header, checksum);
                Some(ipv6::packet([from, to], TTL, Protocol::Tcp as u8, header.as_bytes(), checksum_at))
            }
            _ => None,
        }
    }
}

impl Header {
    /// Whether its length makes sense in a segment of `len` bytes.
    #[inline(always)]
    pub fn fits_in(&self, len: usize) -> bool {
        (self.len() >= size_of::<Self>()) & (self.len() <= len)
    }

    /// `None` if no segment may have its flags.
    #[inline(always)]
    pub fn ordinary_kind(&self) -> Option<Ordinary> {
        const BY_FLAGS: &[Option<Ordinary>; 32] = &{
            let mut kinds = [None; 32];
            kinds[ACK as usize] = Some(Ordinary::Segment);
            kinds[SYN as usize] = Some(Ordinary::Opening);
            kinds[(SYN | ACK) as usize] = Some(Ordinary::Opening);
            kinds[(FIN | ACK) as usize] = Some(Ordinary::Closing);
            kinds[RST as usize] = Some(Ordinary::Closing);
            kinds[(RST | ACK) as usize] = Some(Ordinary::Closing);
            kinds
        };
        BY_FLAGS[usize::from(self.flags & (SYN | FIN | RST | ACK))]
    }

    /// Whether it has a SYN and acknowledges nothing.
    #[inline]
    pub fn is_first(&self) -> bool {
        self.flags & (SYN | ACK) == SYN
    }

    /// What a segment of `len` bytes says, if it is [`Kind::Plain`].
    #[inline(always)]
    pub fn plain_segment(&self, len: usize) -> Segment {
        Segment {
            kind: Kind::Plain,
            sequence: self.sequence.get(),
            acknowledgement: Some(self.acknowledgement.get()),
            window: self.window.get(),
            payload_len: (len - self.len()) as u16,
        }
    }

    /// The same if it is a SYN, whose `bytes` include its options.
    #[inline(always)]
    pub fn opening_segment(&self, bytes: &[u8], len: usize) -> Segment {
        let window_scale = window_scale(&bytes[size_of::<Self>()..self.len()]);
        self.flagged_segment(Kind::Syn { window_scale }, len)
    }

    /// The same if it is a FIN or an RST.
    #[inline(always)]
    pub fn closing_segment(&self, len: usize) -> Segment {
        self.flagged_segment(if self.flags & RST == 0 { Kind::Fin } else { Kind::Rst }, len)
    }

    #[inline(always)]
    fn flagged_segment(&self, kind: Kind, len: usize) -> Segment {
        let acknowledgement = (self.flags & ACK != 0).then_some(self.acknowledgement.get());
        Segment { kind, acknowledgement, ..self.plain_segment(len) }
    }

    /// It loses a FIN unless it `may_end` the stream. The checksum is left to the caller, here and in the next.
    pub(crate) fn resequence(&mut self, sequence: u32, may_end: bool) {
        self.sequence = sequence.into();
        self.flags &= if may_end { !0 } else { !FIN };
    }

    pub(crate) fn reacknowledge(&mut self, change: impl Fn(u32) -> u32) {
        if self.flags & ACK != 0 {
            self.acknowledgement = change(self.acknowledgement.get()).into();
        }
    }

    /// With the options.
    #[inline(always)]
    pub(crate) fn len(&self) -> usize {
        usize::from(self.data_offset >> 4) * 4
    }

    /// Reads the payload of an IP packet. The checksum is not verified.
    #[inline(always)]
    pub fn parse(bytes: &[u8]) -> Result<(&Self, Segment), Refusal> {
        let (header, rest) = Self::ref_from_prefix(bytes).map_err(|_| Refusal::Truncated)?;
        let options_len = header.len().checked_sub(size_of::<Self>()).ok_or(Refusal::Length)?;
        let (options, payload) = rest.split_at_checked(options_len).ok_or(Refusal::Truncated)?;
        let acknowledges = header.flags & ACK != 0;
        let kind = match header.flags & (SYN | FIN | RST | ACK) {
            ACK => Kind::Plain,
            flags => Kind::of_flagged(flags, options)?,
        };
        let segment = Segment {
            kind,
            sequence: header.sequence.get(),
            acknowledgement: acknowledges.then_some(header.acknowledgement.get()),
            window: header.window.get(),
            payload_len: payload.len() as u16,
        };
        Ok((header, segment))
    }
}

/// Like an endpoint, this reads up to the first broken option and believes the last offer.
#[inline(never)]
fn window_scale(options: &[u8]) -> Option<u8> {
    let (_, [shift]) = last_option(options, WINDOW_SCALE)?;
    Some(shift.min(MAX_WINDOW_SCALE))
}

/// The data of the last option of this `kind` that has `N` bytes of it, after their place.
#[inline(always)]
fn last_option<const N: usize>(options: &[u8], kind: u8) -> Option<(usize, [u8; N])> {
    let mut last = None;
    for (its_kind, data) in ipv4::each_option(options).map_while(|option| option) {
        if its_kind == kind
            && let Ok(data) = <&[u8; N]>::try_from(data)
        {
            last = Some(data);
        }
    }
    last.map(|data| (data.as_ptr().addr() - options.as_ptr().addr(), *data))
}

/// Lowers the segment size that a sound SYN offers, if that is over `most`. An endpoint believes the last offer.
pub(crate) fn clamp_mss(segment: &mut [u8], most: u16) {
    let Ok((header, rest)) = Header::mut_from_prefix(segment) else { return };
    let options_len = header.len().saturating_sub(size_of::<Header>());
    let Some(options) = rest.get_mut(..options_len) else { return };
    let offer = last_option(options, MAXIMUM_SEGMENT_SIZE);
    let Some((at, mut old)) = offer.filter(|(_, size)| u16::from_be_bytes(*size) > most) else {
        return;
    };
    let mut new = most.to_be_bytes();
    options[at..at + 2].copy_from_slice(&new);
    if at % 2 == 1 {
        // The field straddles two of the words that are summed.
        old.reverse();
        new.reverse();
    }
    header.checksum = Sum::change(old, new).applied_to(header.checksum);
}

/// Takes the SYN flag off a segment, and mends its checksum.
pub(crate) fn clear_syn(segment: &mut [u8]) {
    let Ok((header, _)) = Header::mut_from_prefix(segment) else { return };
    let old = [header.data_offset, header.flags];
    header.flags &= !SYN;
    header.checksum = Sum::change(old, [header.data_offset, header.flags]).applied_to(header.checksum);
}
