//! Translating ICMP errors, with the packets that they quote (RFC 7915, sections 4.2, 4.3, 5.2 and 5.3).

use std::net::Ipv6Addr;

use zerocopy::{FromBytes, IntoBytes};

use super::{GROWTH, GROWTH_OF_FRAGMENT, Session, ipv4_header, ipv6_header, surplus, translate_transport};
use crate::icmp::{self, v6};
use crate::icmp_error::{HEADER_LEN, LONGEST, QUOTED_PAYLOAD, seal};
use crate::ipv6::{Chain, FragmentHeader};
use crate::{End, Protocol, ipv4, ipv6};

/// The usual MTUs that IPv6 could have, for a router that does not tell its own (RFC 1191, section 7).
const PLATEAUS: [u16; 6] = [32000, 17914, 8166, 4352, 2002, 1492];
/// A quote that is followed by an extension has at least this length (RFC 4884, section 4).
const LEAST_BEFORE_EXTENSION: usize = 128;

/// An error's type, its code, and its next four bytes.
type Kind = (u8, u8, u32);

/// Where an error's header gives the length of its quote, and in what unit.
#[derive(Clone, Copy)]
struct LengthField {
    at: usize,
    unit: usize,
}

impl LengthField {
    const IPV4: Option<Self> = Some(Self { at: 5, unit: 4 });

    fn of_ipv6(kind: u8) -> Option<Self> {
        matches!(kind, v6::UNREACHABLE | v6::TIME_EXCEEDED).then_some(Self { at: 4, unit: 8 })
    }
}

impl Session {
    /// What a sound IPv4 error about this session's `protocol` becomes, one hop on, if IPv6 has the like. It is to come from
    /// `sender`, and tells of no MTU over `mtu`.
    pub fn error_to_ipv6(
        &self,
        packet: &[u8],
        protocol: Protocol,
        sender: Ipv6Addr,
        mtu: usize,
    ) -> Option<Vec<u8>> {
        let (outer, message) = ipv4::Header::parse(packet).ok()?;
        let (head, quote, extension) = parts(message, LengthField::IPV4)?;
        let (old, transport) =
            ipv4::Header::parse_quoted(quote).ok().filter(|(_, it)| it.len() >= QUOTED_PAYLOAD)?;
        let kind = kind_in_ipv6(head, old.total_len.get(), mtu)?;

        let len = old.total_len.get().saturating_sub((quote.len() - transport.len()) as u16);
        let mut new = ipv6_header(old, [*self.inside.ip(), self.prefix.embed(self.remote)], protocol, len);
        let mut transport = transport.to_vec();
        translate_transport(
            &mut transport,
            protocol,
            End::Source,
            self.inside.port(),
            surplus(&new, old, protocol, len),
        );
        let is_fragment = old.fragment.get() & ipv4::MORE_FRAGMENTS != 0;
        let fragment =
            is_fragment.then(|| FragmentHeader::put_after(&mut new, old.identification.get().into()));
        let quote = [new.as_bytes(), fragment.as_slice().as_bytes(), &transport].concat();

        let message =
            join(kind, quote, extension, LengthField::of_ipv6(kind.0), ipv6::LEAST_MTU - ipv6::HEADER_LEN);
        let mut error =
            ipv6::packet([sender, *self.inside.ip()], outer.ttl.saturating_sub(1), ipv6::ICMP, &message, 2);
        ipv6::Header::mut_from_prefix(&mut error).ok()?.0.mark(outer.type_of_service);
        Some(error)
    }

    /// The reverse. It comes from the external address, since its sender has no other in IPv4.
    pub fn error_to_ipv4(
        &self,
        packet: &[u8],
        protocol: Protocol,
        identification: impl FnOnce() -> u16,
        mtu: usize,
    ) -> Option<Vec<u8>> {
        let outer = Chain::parse(packet).ok()?;
        let (head, quote, extension) = parts(outer.payload, LengthField::of_ipv6(*outer.payload.first()?))?;
        let old = Chain::parse_quoted(quote).ok().filter(|it| it.payload.len() >= QUOTED_PAYLOAD)?;
        let kind = kind_in_ipv4(head, if old.fragment.is_some() { GROWTH_OF_FRAGMENT } else { GROWTH }, mtu)?;

        let len = old.header.total_len().saturating_sub(quote.len() - old.payload.len()) as u16;
        let mut new = ipv4_header(old.header, [self.remote, *self.external.ip()], protocol, len);
        if let Some((fragment, _)) = old.fragment {
            new.identification = (fragment.identification.get() as u16).into();
            new.fragment = if fragment.is_last() { 0 } else { ipv4::MORE_FRAGMENTS }.into();
        }
        new.seal();
        let (mut transport, gained) =
            (old.payload.to_vec(), surplus(old.header, &new, protocol, len).negated());
        translate_transport(&mut transport, protocol, End::Destination, self.external.port(), gained);
        let quote = [new.as_bytes(), &transport].concat();

        let mut message =
            join(kind, quote, extension, LengthField::IPV4, LONGEST - size_of::<ipv4::Header>());
        seal(&mut message);
        let mut ip = ipv4_header(
            outer.header,
            [*self.external.ip(), self.remote],
            Protocol::Icmp,
            message.len() as u16,
        );
        (ip.ttl, ip.identification) = (ip.ttl.saturating_sub(1), identification().into());
        ip.seal();
        Some([ip.as_bytes(), &message].concat())
    }
}

/// The quoted packet had `quoted_len` bytes.
fn kind_in_ipv6(
    [kind, code, _, _, pointer, _, high, low]: [u8; HEADER_LEN],
    quoted_len: u16,
    mtu: usize,
) -> Option<Kind> {
    const NO_ROUTE: Kind = (v6::UNREACHABLE, 0, 0);
    const PROHIBITED: Kind = (v6::UNREACHABLE, 1, 0);
    const NO_PORT: Kind = (v6::UNREACHABLE, 4, 0);
    const UNKNOWN_PROTOCOL: Kind = (v6::PARAMETER_PROBLEM, 1, 6);
    Some(match (kind, code) {
        (icmp::UNREACHABLE, 0 | 1 | 5..=8 | 11 | 12) => NO_ROUTE,
        (icmp::UNREACHABLE, 2) => UNKNOWN_PROTOCOL,
        (icmp::UNREACHABLE, 3) => NO_PORT,
        (icmp::UNREACHABLE, 4) => {
            let told = Some(u16::from_be_bytes([high, low])).filter(|&told| told > 0);
            let likely = told.or(PLATEAUS.into_iter().find(|&it| it < quoted_len)).unwrap_or(0);
            (v6::TOO_BIG, 0, (usize::from(likely) + GROWTH).min(mtu).max(ipv6::LEAST_MTU) as u32)
        }
        (icmp::UNREACHABLE, 9 | 10 | 13 | 15) => PROHIBITED,
        (icmp::TIME_EXCEEDED, _) => (v6::TIME_EXCEEDED, code, 0),
        (icmp::PARAMETER_PROBLEM, 0 | 2) => {
            let same_field = match pointer {
                0 | 1 => pointer,
                2 | 3 => 4,
                8 => 7,
                9 => 6,
                12..16 => 8,
                16..20 => 24,
                _ => return None,
            };
            (v6::PARAMETER_PROBLEM, 0, same_field.into())
        }
        _ => return None,
    })
}

/// The quoted packet was shorter by `growth` in IPv4.
fn kind_in_ipv4([kind, code, _, _, word @ ..]: [u8; HEADER_LEN], growth: usize, mtu: usize) -> Option<Kind> {
    const NO_HOST: Kind = (icmp::UNREACHABLE, 1, 0);
    const UNKNOWN_PROTOCOL: Kind = (icmp::UNREACHABLE, 2, 0);
    const NO_PORT: Kind = (icmp::UNREACHABLE, 3, 0);
    const PROHIBITED: Kind = (icmp::UNREACHABLE, 10, 0);
    let word = u32::from_be_bytes(word);
    Some(match (kind, code) {
        (v6::UNREACHABLE, 0 | 2 | 3) => NO_HOST,
        (v6::UNREACHABLE, 1) => PROHIBITED,
        (v6::UNREACHABLE, 4) => NO_PORT,
        // A server keeps one MTU for all who share the external address, and no path of IPv6 has less than the least.
        (v6::TOO_BIG, _) => {
            (icmp::UNREACHABLE, 4, ((word as usize).min(mtu).max(ipv6::LEAST_MTU) - growth) as u32)
        }
        (v6::TIME_EXCEEDED, _) => (icmp::TIME_EXCEEDED, code, 0),
        (v6::PARAMETER_PROBLEM, 0) => {
            let same_field = match word {
                0 | 1 => word,
                4 | 5 => 2,
                6 => 9,
                7 => 8,
                8..24 => 12,
                24..40 => 16,
                _ => return None,
            };
            (icmp::PARAMETER_PROBLEM, 0, same_field << 24)
        }
        (v6::PARAMETER_PROBLEM, 1) => UNKNOWN_PROTOCOL,
        _ => return None,
    })
}

/// A message's header, its quote, and its extension, such as MPLS labels.
fn parts(message: &[u8], length: Option<LengthField>) -> Option<([u8; HEADER_LEN], &[u8], &[u8])> {
    let (head, body) = message.split_first_chunk()?;
    let len =
        length.map(|it| usize::from(head[it.at]) * it.unit).filter(|&len| len >= LEAST_BEFORE_EXTENSION);
    let (quote, extension) = len.and_then(|len| body.split_at_checked(len)).unwrap_or((body, &[]));
    Some((*head, quote, extension))
}

/// The reverse, with no checksum, in at most `longest` bytes. An extension is kept whole or not at all.
fn join(
    (kind, code, word): Kind,
    mut quote: Vec<u8>,
    extension: &[u8],
    length: Option<LengthField>,
    longest: usize,
) -> Vec<u8> {
    let (mut head, room) = ([[kind, code, 0, 0], word.to_be_bytes()].concat(), longest - HEADER_LEN);
    match length.filter(|_| (1..=room - LEAST_BEFORE_EXTENSION).contains(&extension.len())) {
        Some(LengthField { at, unit }) => {
            let units =
                quote.len().max(LEAST_BEFORE_EXTENSION).div_ceil(unit).min((room - extension.len()) / unit);
            head[at] = units as u8;
            quote.resize(units * unit, 0);
            quote.extend(extension);
        }
        None => quote.truncate(room),
    }
    [head, quote].concat()
}
