//! Writes the generator's packets, and reads them when they come back.
//!
//! Each carries a six-byte tag that leads back to the moment it was sent. The tag starts the payload; a TCP
//! segment with no data has it in an option, where it takes up no sequence numbers.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use crate::{Family, Side, family};

/// What Ethernet adds to an IP packet, its check sequence included.
pub const ETHERNET_BYTES: u16 = 18;
/// Of the Ethernet frames that a workload may ask for.
pub const LARGEST_FRAME: usize = 8900;
/// The IP length of a 64-byte frame.
pub const SMALLEST: u16 = 64 - ETHERNET_BYTES;
/// The IP length of a SYN, the longest packet that a workload counts as 64 bytes.
pub const SYN_LEN: u16 = HEADERS + 12;
/// The IP length of any other segment with no data.
pub const BARE_LEN: u16 = HEADERS + 8;
/// IP and TCP, without options.
pub const HEADERS: u16 = 40;
/// How much longer any packet is in IPv6. The lengths above are IPv4's.
pub const IPV6_GROWTH: u16 = 20;

/// TCP's flags.
#[expect(missing_docs, reason = "RFC 9293, section 3.1")]
pub mod flag {
    pub const FIN: u8 = 0x01;
    pub const SYN: u8 = 0x02;
    pub const RST: u8 = 0x04;
    pub const PSH: u8 = 0x08;
    pub const ACK: u8 = 0x10;
}

/// What each end may send beyond an acknowledgement.
pub(crate) const WINDOW: u32 = 1 << 20;
/// A SYN's window is never scaled (RFC 7323, section 2.2).
pub(crate) const SYN_WINDOW: u32 = 65_535;
const WINDOW_SCALE: u8 = 5;
const SCALE_OPTION: [u8; 4] = [1, 3, 3, WINDOW_SCALE];
/// For experiments (RFC 4727).
const TAG_OPTION: [u8; 2] = [253, 8];
const TAG_LEN: usize = 6;
const GENUINE: u8 = 0xa7;
const FORBIDDEN: u8 = 0x5c;
const TCP: u8 = 6;
const UDP: u8 = 17;
const ICMPV6: u8 = 58;

/// What follows the tag in every payload.
static FILLING: [u8; LARGEST_FRAME] = {
    let (mut bytes, mut at) = ([0; LARGEST_FRAME], 0);
    while at < LARGEST_FRAME {
        bytes[at] = (at * 167 + at / 251 + 13) as u8;
        at += 1;
    }
    bytes
};

/// The sum of RFC 1071 over each prefix of the filling.
static FILLING_SUMS: [u32; LARGEST_FRAME] = {
    let (mut sums, mut len) = ([0; LARGEST_FRAME], 1);
    while len < LARGEST_FRAME {
        sums[len] = sums[len - 1] + ((FILLING[len - 1] as u32) << (len % 2 * 8));
        len += 1;
    }
    sums
};

/// An address, or a [stand-in](family), and a port.
pub type End = (u32, u16);

pub(crate) fn show((address, port): End) -> SocketAddr {
    SocketAddr::new(family::real(address), port)
}

/// The fields of a packet that the generator sets, and expects to see again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Packet {
    /// Its sender.
    pub source: End,
    /// Its receiver.
    pub destination: End,
    /// TCP's flags, or 0 for UDP. A segment has data only if it has `PSH`.
    pub flags: u8,
    /// 0 for UDP.
    pub sequence: u32,
    /// 0 for UDP.
    pub acknowledgement: u32,
    /// From the IP header on, as it would be in IPv4.
    pub len: u16,
}

/// Says which packet this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tag {
    /// The `ticket`th that a lane sent.
    Genuine {
        /// The lane's [number](crate::Lane::number).
        lane: u8,
        /// Wraps.
        ticket: u32,
    },
    /// One that must be dropped.
    Forbidden {
        /// Why: the number of its [`HostileKind`].
        kind: u8,
        /// If its flow has expired, how long before it was sent.
        expired_ms: u32,
    },
}

/// Why a packet is sent that need not pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Deserialize, strum::IntoStaticStr, strum::FromRepr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum HostileKind {
    /// From a stranger outside.
    Unsolicited,
    /// A segment of a live connection, far beyond its window.
    OutOfWindow,
    /// From the far end of a flow that has timed out.
    Expired,
    /// One that a live flow would accept, but for one flaw.
    Malformed,
    /// A subscriber's SYN that is never answered.
    SynFlood,
}

impl Tag {
    /// For a packet of this `kind` whose flow, if it has one, has not expired.
    pub fn forbidden(kind: HostileKind) -> Self {
        Self::Forbidden { kind: kind as u8, expired_ms: 0 }
    }
}

/// A genuine packet that has come out of the middlebox in one piece.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sighting {
    /// As it is now.
    pub packet: Packet,
    /// From its tag.
    pub ticket: u32,
    /// Where it came out.
    pub side: Side,
    /// The node that sent it.
    pub node: u8,
    /// When it was read.
    pub at: crate::Nanos,
    /// It had not come out before then, when its queue was last emptied.
    pub not_before: crate::Nanos,
}

/// What a packet from the middlebox turns out to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reading {
    /// One of ours, with correct checksums and its payload unchanged.
    Intact(Packet, Tag),
    /// Not as any of ours was sent. It may have been one that was sent damaged on purpose.
    Corrupt {
        /// It has the tag of a packet that must be dropped.
        forbidden: bool,
    },
    /// Neither TCP nor UDP, so the middlebox's own: an ICMP error, say.
    Foreign,
    /// A sound RST with no option, data or window. None of ours is so bare, so the middlebox has made it.
    Reset {
        /// Whose it seems to be.
        source: End,
        /// Whom it tells.
        destination: End,
    },
}

/// As the arguments of `keel explain`.
impl std::fmt::Display for Packet {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { source, destination, flags, sequence, acknowledgement, .. } = *self;
        // A stand-in for an IPv6 host talks to the stand-in for its server.
        let [from, to] = family::widen([source.0, destination.0]).map_or_else(
            || [source, destination].map(show),
            |[from, to]| [SocketAddr::new(from.into(), source.1), SocketAddr::new(to.into(), destination.1)],
        );
        if flags == 0 {
            return write!(f, "udp {from} {to}");
        }
        let names = [
            (flag::SYN, "syn"),
            (flag::FIN, "fin"),
            (flag::RST, "rst"),
            (flag::PSH, "psh"),
            (flag::ACK, "ack"),
        ];
        let names: Vec<_> = names.iter().filter(|(bit, _)| flags & bit != 0).map(|&(_, name)| name).collect();
        write!(f, "tcp {from} {to} --flags {} --seq {sequence}", names.join(","))?;
        if flags & flag::ACK != 0 { write!(f, " --ack {acknowledgement}") } else { Ok(()) }
    }
}

impl Packet {
    /// How many sequence numbers it takes up.
    pub(crate) fn span(&self) -> u32 {
        let data = if self.flags & flag::PSH != 0 { self.len - HEADERS } else { 0 };
        u32::from(data) + u32::from(self.flags & (flag::SYN | flag::FIN) != 0)
    }

    /// Whether its length leaves room for its headers and a tag, and is no more than a workload may ask for.
    pub(crate) fn can_be_written(&self) -> bool {
        (20 + Layout::of(self.flags).tag_at + TAG_LEN..=LARGEST_FRAME).contains(&self.len.into())
    }

    /// Whether it is IPv6 on the wire.
    #[inline]
    pub fn is_ipv6(&self) -> bool {
        (Family::of(self.source.0), Family::of(self.destination.0)) != (Family::Ipv4, Family::Ipv4)
    }

    /// Its length there, from the IP header on.
    #[inline]
    pub fn wire_len(&self) -> u16 {
        self.len + if self.is_ipv6() { IPV6_GROWTH } else { 0 }
    }

    /// Fills `bytes`, which is [`wire_len`](Self::wire_len) long.
    #[inline]
    pub fn write(&self, tag: Tag, bytes: &mut [u8]) {
        let protocol = if self.flags == 0 { UDP } else { TCP };
        let (addresses, rest) = match family::widen([self.source.0, self.destination.0]) {
            None => self.write_ipv4_header(protocol, bytes),
            Some(pair) => self.write_ipv6_header(protocol, pair, bytes),
        };
        rest[..2].copy_from_slice(&self.source.1.to_be_bytes());
        rest[2..4].copy_from_slice(&self.destination.1.to_be_bytes());

        let Layout { tag_at, filled, checksum_at } = Layout::of(self.flags);
        // The checksum is added up from the fields: reading back what was just written would stall the processor.
        let mut total = u64::from(self.source.1) + u64::from(self.destination.1);
        if protocol == UDP {
            rest[4..8].copy_from_slice(&(u32::from(self.len - 20) << 16).to_be_bytes());
            total += u64::from(self.len - 20);
        } else {
            rest[4..8].copy_from_slice(&self.sequence.to_be_bytes());
            rest[8..12].copy_from_slice(&self.acknowledgement.to_be_bytes());
            rest[12..20].copy_from_slice(&self.constant_fields());
            total += u64::from(self.sequence)
                + u64::from(self.acknowledgement)
                + (u64::from_be_bytes(self.constant_fields()) >> 32);
        }
        if filled {
            let payload = &mut rest[tag_at + TAG_LEN..];
            payload.copy_from_slice(&FILLING[..payload.len()]);
            total += u64::from(FILLING_SUMS[payload.len()]);
        } else {
            rest[20..22].copy_from_slice(&TAG_OPTION);
            total += u64::from(u16::from_be_bytes(TAG_OPTION));
            if self.len == SYN_LEN {
                rest[28..].copy_from_slice(&SCALE_OPTION);
                total += u64::from(u32::from_be_bytes(SCALE_OPTION));
            }
        }
        let (mark, lane, ticket) = match tag {
            Tag::Genuine { lane, ticket } => (GENUINE, lane, ticket),
            Tag::Forbidden { kind, expired_ms } => (FORBIDDEN, kind, expired_ms),
        };
        let [a, b, c, d] = ticket.to_le_bytes();
        rest[tag_at..tag_at + TAG_LEN].copy_from_slice(&[mark, lane, a, b, c, d]);

        total += u64::from(u16::from_be_bytes([mark, lane])) + u64::from(ticket.swap_bytes());

        let checksum = !fold(addresses + u64::from(protocol) + rest.len() as u64 + total);
        let checksum = if checksum == 0 && protocol == UDP { 0xffff } else { checksum };
        rest[checksum_at..checksum_at + 2].copy_from_slice(&checksum.to_be_bytes());
    }

    /// Returns the sum of the addresses, and the room that follows.
    #[inline]
    fn write_ipv4_header<'a>(&self, protocol: u8, bytes: &'a mut [u8]) -> (u64, &'a mut [u8]) {
        let (ip, rest) = bytes.split_first_chunk_mut::<20>().expect("a packet is longer than its header");
        let addresses = u64::from(self.source.0) + u64::from(self.destination.0);
        let header = addresses + 0x4500 + u64::from(self.len) + 0x4000 + (64 << 8 | u64::from(protocol));
        let ([a, b], [c, d]) = (self.len.to_be_bytes(), (!fold(header)).to_be_bytes());
        ip[..12].copy_from_slice(&[0x45, 0, a, b, 0, 0, 0x40, 0, 64, protocol, c, d]);
        ip[12..16].copy_from_slice(&self.source.0.to_be_bytes());
        ip[16..].copy_from_slice(&self.destination.0.to_be_bytes());
        (addresses, rest)
    }

    #[inline]
    fn write_ipv6_header<'a>(
        &self,
        protocol: u8,
        pair: [Ipv6Addr; 2],
        bytes: &'a mut [u8],
    ) -> (u64, &'a mut [u8]) {
        let (ip, rest) = bytes.split_first_chunk_mut::<40>().expect("a packet is longer than its header");
        let ([a, b], pair) = ((self.len - 20).to_be_bytes(), pair.map(|it| it.octets()));
        ip[..8].copy_from_slice(&[0x60, 0, 0, 0, a, b, protocol, 64]);
        ip[8..].copy_from_slice(pair.as_flattened());
        (sum(pair.as_flattened()), rest)
    }

    /// Checks a packet, which may be followed by a link's padding.
    #[inline]
    pub fn read(bytes: &[u8]) -> Reading {
        let header = if is_ipv6(bytes) { Header::of_ipv6(bytes) } else { Header::of_ipv4(bytes) };
        let Some((Header { addresses: [from, to], address_sum, protocol, len, is_right }, rest)) = header
        else {
            return Reading::Corrupt { forbidden: true };
        };
        if protocol != TCP && protocol != UDP {
            // One of ours whose protocol was overwritten gives itself away by its checksum, if its header has one.
            let whole = match bytes[0] {
                0x45 => fold(sum(&bytes[..20])) == 0xffff,
                _ => !is_ipv6(bytes) || protocol == ICMPV6,
            };
            return if whole { Reading::Foreign } else { Reading::Corrupt { forbidden: false } };
        }
        if let Some(bare @ [.., 0x50, flags, 0, 0, _, _, 0, 0]) = rest.first_chunk::<20>()
            && (protocol, len, flags & !flag::ACK) == (TCP, HEADERS, flag::RST)
            && is_right
            && fold(address_sum + u64::from(TCP) + 20 + sum(bare)) == 0xffff
        {
            let ports = word(bare, 0);
            return Reading::Reset { source: (from, (ports >> 16) as u16), destination: (to, ports as u16) };
        }
        if rest.len() < usize::from(SMALLEST) - 20 {
            return Reading::Corrupt { forbidden: true };
        }
        let ports = word(rest, 0);
        let (source, destination) = ((from, (ports >> 16) as u16), (to, ports as u16));
        let mut packet = Self { source, destination, len, ..Self::default() };
        if protocol == TCP {
            (packet.sequence, packet.acknowledgement, packet.flags) =
                (word(rest, 4), word(rest, 8), rest[13]);
        }
        let Layout { tag_at, filled, .. } = Layout::of(packet.flags);
        let Some(&[mark, lane, a, b, c, d]) = rest.get(tag_at..tag_at + TAG_LEN) else {
            return Reading::Corrupt { forbidden: false };
        };
        let corrupt = Reading::Corrupt { forbidden: mark == FORBIDDEN };
        let Some(rest) =
            rest.get(..usize::from(len).wrapping_sub(20)).filter(|rest| rest.len() >= tag_at + TAG_LEN)
        else {
            return corrupt;
        };
        // The sum of a filling that is unchanged is known, so it is read only once.
        let (front, filling) = rest.split_at(if filled { tag_at + TAG_LEN } else { rest.len() });
        let front_sum = address_sum + u64::from(protocol) + rest.len() as u64 + sum(front);
        let intact = is_right
            && is_filling(filling)
            && fold(front_sum + u64::from(FILLING_SUMS[filling.len()])) == 0xffff
            && match protocol {
                UDP => word(rest, 4) >> 16 == rest.len() as u32,
                _ => packet.flags != 0 && rest[12..16] == packet.constant_fields()[..4],
            };
        let number = u32::from_le_bytes([a, b, c, d]);
        match mark {
            GENUINE if intact => Reading::Intact(packet, Tag::Genuine { lane, ticket: number }),
            FORBIDDEN if intact => Reading::Intact(packet, Tag::Forbidden { kind: lane, expired_ms: number }),
            _ => corrupt,
        }
    }

    /// TCP's header length, flags, window, an empty checksum and the urgent pointer.
    #[inline]
    fn constant_fields(&self) -> [u8; 8] {
        let header = if self.flags & flag::PSH != 0 { 20 } else { self.len.wrapping_sub(20) as u8 };
        let window = if self.flags & flag::SYN != 0 { SYN_WINDOW } else { WINDOW >> WINDOW_SCALE };
        [header << 2, self.flags, (window >> 8) as u8, window as u8, 0, 0, 0, 0]
    }
}

/// An IP header of either version.
struct Header {
    addresses: [u32; 2],
    address_sum: u64,
    protocol: u8,
    /// As in [`Packet`].
    len: u16,
    is_right: bool,
}

impl Header {
    #[inline]
    fn of_ipv4(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (ip, rest) = bytes.split_first_chunk::<20>()?;
        let addresses = [word(ip, 12), word(ip, 16)];
        let header = Self {
            addresses,
            address_sum: u64::from(addresses[0]) + u64::from(addresses[1]),
            protocol: ip[9],
            len: word(ip, 0) as u16,
            is_right: ip[0] == 0x45 && fold(sum(ip)) == 0xffff && family::widen(addresses).is_none(),
        };
        Some((header, rest))
    }

    #[inline]
    fn of_ipv6(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (ip, rest) = bytes.split_first_chunk::<40>()?;
        let pair = ip[8..].as_chunks::<16>().0;
        let addresses = family::narrow([IpAddr::from(pair[0]), IpAddr::from(pair[1])]);
        let header = Self {
            addresses: addresses.unwrap_or_default(),
            address_sum: sum(&ip[8..]),
            protocol: ip[6],
            len: u16::from_be_bytes([ip[4], ip[5]]).saturating_add(20),
            is_right: addresses.is_some(),
        };
        Some((header, rest))
    }
}

/// By its version.
#[inline]
pub(crate) fn is_ipv6(packet: &[u8]) -> bool {
    packet.first().is_some_and(|first| first >> 4 == 6)
}

#[inline]
fn word(bytes: &[u8], at: usize) -> u32 {
    u32::from_be_bytes([bytes[at], bytes[at + 1], bytes[at + 2], bytes[at + 3]])
}

/// Offsets from the end of the IP header.
struct Layout {
    tag_at: usize,
    checksum_at: usize,
    /// Whether there is a payload.
    filled: bool,
}

impl Layout {
    #[inline]
    fn of(flags: u8) -> Self {
        match flags {
            0 => Self { tag_at: 8, checksum_at: 6, filled: true },
            _ if flags & flag::PSH != 0 => Self { tag_at: 20, checksum_at: 16, filled: true },
            _ => Self { tag_at: 22, checksum_at: 16, filled: false },
        }
    }
}

#[inline]
fn is_filling(bytes: &[u8]) -> bool {
    bytes.len() < FILLING.len() && FILLING.starts_with(bytes)
}

/// The sum of RFC 1071, not yet folded. It is taken in this machine's byte order and swapped once.
#[inline]
fn sum(bytes: &[u8]) -> u64 {
    let (words, rest) = bytes.as_chunks::<4>();
    let rest = rest.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte));
    let total: u64 = words.iter().map(|&word| u64::from(u32::from_le_bytes(word))).sum();
    fold(total + rest).swap_bytes().into()
}

#[inline]
fn fold(sum: u64) -> u16 {
    let sum = (sum & 0xffff_ffff) + (sum >> 32);
    let sum = (sum & 0xffff) + (sum >> 16);
    let sum = (sum & 0xffff) + (sum >> 16);
    ((sum & 0xffff) + (sum >> 16)) as u16
}

/// Damages a segment that is otherwise correct, in the `way`th of three ways.
pub(crate) fn damage(bytes: &mut [u8], way: u32) {
    let is_ipv6 = is_ipv6(bytes);
    let mut set_len = |len: u16| {
        if is_ipv6 {
            return bytes[4..6].copy_from_slice(&(len - 20).to_be_bytes());
        }
        bytes[2..4].copy_from_slice(&len.to_be_bytes());
        bytes[10..12].fill(0);
        let checksum = !fold(sum(&bytes[..20]));
        bytes[10..12].copy_from_slice(&checksum.to_be_bytes());
    };
    match way {
        // The TCP header is cut short.
        0 => set_len(30),
        // The packet claims to be longer than any frame that it could be padded to.
        1 => set_len(1400),
        // IPv6 has no checksum to spoil, so it is left with no hops.
        _ if is_ipv6 => bytes[7] = 0,
        _ => bytes[10] ^= 0x55,
    }
}
