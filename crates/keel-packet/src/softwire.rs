//! IPv4 in IPv6 (RFC 2473), as it goes between a home router and the carrier in DS-Lite (RFC 6333).

use std::net::Ipv6Addr;

use zerocopy::transmute;

use crate::fragment::ECN;
use crate::ipv6::{self, Chain};
use crate::{Refusal, ipv4};

/// The number of IPv4 as a next header.
const IPV4: u8 = 4;
const HOP_LIMIT: u8 = 64;

/// Where the IPv4 packet begins, after any extension headers. It may have been cut off after its own headers, and all that is
/// checked of it is its version, and that it claims to fill the rest.
#[inline(always)]
pub fn header_len(packet: &[u8]) -> Result<usize, Refusal> {
    let (outer, payload) = ipv6::Header::peek(packet).ok_or(Refusal::Truncated)?;
    let inner = if outer.next == IPV4 { payload } else { after_extensions(packet)? };
    ipv4::addresses(inner)?;
    let len = packet.len() - inner.len();
    let fills_it = ipv4::peek(inner).is_some_and(|it| outer.is_for(len + usize::from(it.total_len.get())));
    if fills_it { Ok(len) } else { Err(Refusal::Length) }
}

/// Linux adds a destination option unless it is told not to.
/// Whether a packet has just IPv6's header before an IPv4 packet. Nothing else is checked.
#[inline(always)]
pub fn has_no_extensions(packet: &[u8]) -> bool {
    ipv6::Header::peek(packet).is_some_and(|(outer, _)| outer.next == IPV4)
}

#[inline(never)]
fn after_extensions(packet: &[u8]) -> Result<&[u8], Refusal> {
    match Chain::parse_quoted(packet)? {
        chain if chain.is_fragment() => Err(Refusal::Fragment),
        Chain { protocol: IPV4, payload, .. } => Ok(payload),
        _ => Err(Refusal::Protocol),
    }
}

/// Gives the `inner` packet the DSCP of its `outer` header (RFC 6333, section 7.1), and a mark of congestion if it can take one.
#[inline(always)]
pub fn carry_traffic_class(outer: &[u8], inner: &mut [u8]) {
    let (Some((outer, _)), Some(ip)) = (ipv6::Header::peek(outer), ipv4::peek(inner)) else { return };
    let (class, own) = (outer.traffic_class(), ip.type_of_service);
    let is_congested = class & ECN == ECN && own & ECN != 0;
    let carried = if is_congested { class } else { class & !ECN | own & ECN };
    if carried != own {
        ipv4::edit(inner, |ip| ip.type_of_service = carried);
    }
}

/// What goes before a sound IPv4 packet, whose payload may be missing, from the first of these `ends` to the second.
#[inline(always)]
pub fn header(ends: [Ipv6Addr; 2], inner: &[u8]) -> [u8; ipv6::HEADER_LEN] {
    let (len, class) = ipv4::peek(inner).map_or((0, 0), |ip| (ip.total_len.get(), ip.type_of_service));
    let mut header = ipv6::Header::new(ends, IPV4, HOP_LIMIT, len);
    header.mark(class);
    transmute!(header)
}
