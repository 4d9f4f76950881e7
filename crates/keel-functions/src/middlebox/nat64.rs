//! What a flow between IPv6 and IPv4 needs beyond one of NAT44: its prefix, a new header for each packet, and care for the 20 bytes
//! that packets gain on their way in.

use std::net::{IpAddr, Ipv4Addr};

use keel_packet::nat64::{self, GROWTH, GROWTH_OF_FRAGMENT, Prefix, Session};
use keel_packet::{Endpoint, Headers, Ordinary, Protocol, fragment, ipv6};
use keel_state::{Exit, Side, Slot, Splice};

use super::Middlebox;
use crate::identification::{RUN, Scope};
use crate::{DropReason, Flow, Layout, Note, Realm, State, flow, mapping};

impl<L: Layout> Middlebox<L> {
    /// The NAT64 prefix that a packet from inside is for.
    #[inline(always)]
    pub(super) fn prefix_used_by(&self, packet: &[u8]) -> Option<Prefix> {
        self.plan.nat64_prefix_of(ipv6::addresses(packet)?.1)
    }

    /// A NAT64 `flow` after a `packet` from inside. Answers come by the prefix that the subscriber last used, and so do new flows to
    /// that port, so both outlive a change of it.
    #[inline(never)]
    pub(super) fn with_prefix_used_by(
        &self,
        state: &mut State<'_, L>,
        stored: &Flow<L>,
        flow: Flow<L>,
        packet: &[u8],
    ) -> Flow<L> {
        let prefix = self.prefix_used_by(packet);
        // With former connections the transaction may have no room for the mapping.
        if flow.shares_port()
            && stored.nat64().map(|it| it.prefix) != prefix
            && !stored.has_former()
            && let Some((slot, mapping)) = mapping::of(state, flow.protocol(), flow.inside())
        {
            state.update(slot, &mapping.with_nat64_prefix(prefix));
        }
        flow.with_nat64_prefix(prefix)
    }

    /// The prefix of the flow that a packet opens for an `inside` end, if that flow is NAT64's.
    #[inline(always)]
    pub(super) fn prefix_for_new_flow(
        &self,
        state: &mut State<'_, L>,
        headers: &Headers<L::End>,
        inside: L::End,
        packet: &[u8],
    ) -> Result<Option<Prefix>, DropReason> {
        if inside.ipv4().is_some() || Realm::of(inside).is_some() {
            return Ok(None);
        }
        let Some(remote) = headers.source.ipv4() else { return Ok(self.prefix_used_by(packet)) };
        let session = match self.ftp_invitation(state, headers) {
            Some((_, invitation)) => invitation.nat64(),
            None => mapping::of(state, headers.protocol(), inside)
                .and_then(|(_, mapping)| mapping.nat64())
                .or_else(|| self.tftp_request(state, headers)?.1.nat64()),
        };
        let prefix = session.and_then(|it| self.plan.nat64_prefix_for(*remote.ip(), it.prefix));
        prefix.map(Some).ok_or(DropReason::Untranslatable)
    }

    /// Whether a packet changes its family if it passes. It has `found` a record, or none.
    #[inline(always)]
    pub(super) fn changes_family(
        &self,
        state: &mut State<'_, L>,
        side: Side,
        headers: &Headers<L::End>,
        found: Option<Slot>,
    ) -> bool {
        L::HAS_IPV6
            && match (side, found) {
                (Side::Inside, _) => flow::is_nat64(headers) && Realm::of(headers.source).is_none(),
                (Side::Outside, Some(slot)) => state.get(slot).nat64().is_some(),
                (Side::Outside, None) => self
                    .inviter(state, headers)
                    .is_some_and(|it| it.ipv4().is_none() && Realm::of(it).is_none()),
            }
    }

    /// Whether a packet must go whole to its owner, since only that knows whether it is for NAT64 or DS-Lite, and would then have to split it
    /// or work out its checksum. The length is left out of it, or the short packets of a flow would overtake the long ones.
    #[inline(always)]
    pub(super) fn nat64_may_need_payload(&self, side: Side, packet: &[u8]) -> bool {
        L::HAS_IPV6
            && side == Side::Outside
            && self.plan.joins_families()
            && !L::End::reads_as_ipv6(packet)
            && (fragment::is_allowed(packet) || nat64::lacks_checksum(packet))
    }

    /// How much of its payload goes to the owner with the headers of a parked packet, in case it turns out too big for NAT64 or DS-Lite. QUIC
    /// believes that error only if it quotes the connection's IDs (RFC 9000, section 14.2.1), which lie in the first 47 bytes.
    #[inline(always)]
    pub(super) fn payload_to_quote(&self, side: Side, kind: Ordinary, packet: &[u8]) -> usize {
        const QUOTED: usize = 64;
        let may_be_too_big = L::HAS_IPV6
            && side == Side::Outside
            && self.plan.joins_families()
            && packet.len() > self.plan.least_mtu_of_ipv4()
            && kind == Ordinary::Datagram
            && !L::End::reads_as_ipv6(packet);
        if may_be_too_big { QUOTED } else { 0 }
    }

    /// Whether a new header is all that an IPv4 packet of `len` bytes needs to leave as IPv6. It may be parked.
    #[inline(always)]
    pub(super) fn fits_ipv6(&self, packet: &[u8], len: u32) -> bool {
        let (len, may_split) = (len as usize, fragment::is_allowed(packet));
        len + GROWTH <= if may_split { self.plan.lowest_ipv6_mtu() } else { self.plan.path.mtu }
            && (packet.len() == len || !nat64::lacks_checksum(packet))
    }

    /// Whether a packet of a `session` can take the fast path.
    #[inline(always)]
    pub(super) fn is_routine_for(
        &self,
        session: &Session,
        side: Side,
        headers: &Headers<impl Endpoint>,
        packet: &[u8],
    ) -> bool {
        match side {
            Side::Inside => {
                ipv6::addresses(packet).is_some_and(|(_, to)| to == session.prefix.embed(session.remote))
                    && nat64::can_become_ipv4(headers, packet)
            }
            Side::Outside => self.fits_ipv6(packet, headers.len),
        }
    }

    /// What an ICMP error from `sender` about a `flow` becomes in the other family.
    pub(super) fn translate_error(
        &mut self,
        state: &mut State<'_, L>,
        flow: &Flow<L>,
        session: &Session,
        sender: IpAddr,
        packet: &[u8],
    ) -> Result<Vec<u8>, DropReason> {
        let (protocol, mtu) = (flow.protocol(), self.plan.path.mtu);
        // A router with a private address must still be heard, or path MTU discovery would fail (RFC 6791 has the reverse case).
        let as_ipv6 = |sender: Ipv4Addr| match session.prefix.may_embed(sender) {
            true => Some(session.prefix.embed(sender)),
            false => self.plan.ipv6.as_ref().map(|it| it.icmp_source),
        };
        match sender {
            IpAddr::V4(sender) => {
                as_ipv6(sender).and_then(|sender| session.error_to_ipv6(packet, protocol, sender, mtu))
            }
            IpAddr::V6(_) => session.error_to_ipv4(
                packet,
                protocol,
                || self.identify(state, scope(session, Protocol::Icmp), RUN),
                mtu,
            ),
        }
        .ok_or(DropReason::Untranslatable)
    }

    /// Sends out by `side` what a `splice` makes of a whole packet, which came in pieces of up to `largest_piece` bytes.
    pub(super) fn emit_translated(
        &mut self,
        state: &mut State<'_, L>,
        side: Side,
        original: &[u8],
        splice: &Splice,
        largest_piece: usize,
    ) {
        let (packet, lowest_mtu) = (splice.applied_to(original), self.plan.lowest_ipv6_mtu());
        if fragment::is_allowed(original) && packet.len() > lowest_mtu {
            fragment::split_translated(&packet, original, lowest_mtu, |piece| {
                state.emit(Exit::Wire(side), piece)
            });
            return self.notes.count(Note::PacketsFragmented);
        }
        let was_split = side == Side::Outside && largest_piece < original.len();
        let longest =
            if was_split { largest_piece.max(ipv6::LEAST_MTU) - GROWTH_OF_FRAGMENT } else { usize::MAX };
        self.emit_pieces(state, side, &packet, longest.min(self.plan.path.mtu), None);
    }
}

/// For a packet that leaves as IPv4 and may then be split: those from which its identification must differ.
#[inline(always)]
pub(super) fn scope_of<L: Layout>(flow: &Flow<L>, side: Side, headers: &Headers<L::End>) -> Option<Scope> {
    let session = flow.nat64()?;
    (side == Side::Inside && nat64::needs_identification(headers))
        .then(|| scope(&session, headers.protocol()))
}

#[inline(always)]
fn scope(session: &Session, protocol: Protocol) -> Scope {
    Scope { source: *session.external.ip(), destination: session.remote, protocol: protocol as u8 }
}

/// Rewrites a packet that came from `side`, counts its hop, and returns its new IP header.
#[inline(always)]
pub(super) fn change_family(
    session: &Session,
    side: Side,
    headers: &Headers<impl Endpoint>,
    identification: u16,
    packet: &mut [u8],
) -> Splice {
    match side {
        Side::Inside => Splice::new(headers.ip_len(), session.to_ipv4(headers, packet, identification)),
        Side::Outside => Splice::new(headers.ip_len(), session.to_ipv6(headers, packet)),
    }
}
