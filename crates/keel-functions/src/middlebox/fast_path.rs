//! The way that nearly all packets take: they change their own record, and nothing else.
//!
//! Data and acknowledgements of a [plain](Flow::is_plain) flow only read the record, and state what they add to it. A handshake, a close,
//! a segment out of order, a ping, a tunnel and a flow that the outside opened change it where it lies.

use keel_packet::tcp::{Kind, Segment};
use keel_packet::{Endpoint, Headers, Ordinary, Protocol, Rewrite, Transport, ipv4, ipv6};
use keel_state::{Added, InPlace, KINDS, Plain, ShardTime, Side};

use super::{Middlebox, nat64};
use crate::identification::Reserved;
use crate::plan::IdleTimeouts;
use crate::{Flow, Layout, Realm, former, kinds, nat};

type Forwarder<L, K> = fn(&Middlebox<L>, &mut Flow<K>, &IdleTimeouts, ShardTime, &mut [u8]) -> bool;

impl<L: Layout> Middlebox<L> {
    /// For data or an acknowledgement that comes in order on a plain flow. For any other packet it changes nothing, and returns `None`.
    #[inline(always)]
    pub(super) fn execute_plain(
        &self,
        found: Plain<'_, Flow<L>>,
        packet: &mut [u8],
    ) -> Option<(Side, Added)> {
        let (Plain { record: flow, now, .. }, (kind, side)) = (found, kinds::ALL[found.kind]);
        let protocol = match kind {
            Ordinary::Segment => Protocol::Tcp,
            Ordinary::Datagram => Protocol::Udp,
            Ordinary::Opening | Ordinary::Closing => return None,
        };
        if !flow.is_plain(protocol) || found.is_overdue() || self.has_tap_on(flow) {
            return None;
        }
        let timeouts = self.plan.timeouts_of(flow);
        let is_ipv6 = L::End::reads_as_ipv6(packet);
        // The last two arms do the same. In each the compiler knows the families, and leaves out all that is for others.
        let added = match flow.realm() {
            _ if flow.is_ipv4() => self.forward_plain((kind, side), flow.as_ipv4(), timeouts, now, packet)?,
            Some(realm) if side == Side::Outside => {
                if !self.fits_envelope(realm, ipv4::stated_len(packet) as u32) {
                    return None;
                }
                let added = self.forward_plain((kind, side), flow.as_ipv4(), timeouts, now, packet)?;
                self.splice.set(Some(self.plan.envelope_for(realm, packet)));
                added
            }
            Some(_) => {
                let len = self.plan.envelope_len(packet)?;
                let added =
                    self.forward_plain((kind, side), flow.as_ipv4(), timeouts, now, &mut packet[len..])?;
                self.take_off(len, packet);
                added
            }
            None if flow.nat64().is_some() && is_ipv6 == (side == Side::Inside) => {
                self.forward_plain((kind, side), flow, timeouts, now, packet)?
            }
            None if flow.nat64().is_none() && is_ipv6 => {
                self.forward_plain((kind, side), flow, timeouts, now, packet)?
            }
            None => return None,
        };
        Some((side.opposite(), added))
    }

    /// It is compiled for the layout `K` that the flow needs, so that IPv4 costs no more in a cluster that has IPv6, or in an envelope.
    #[inline(always)]
    fn forward_plain<K: Layout>(
        &self,
        (kind, side): (Ordinary, Side),
        flow: &Flow<K>,
        timeouts: &IdleTimeouts,
        now: ShardTime,
        packet: &mut [u8],
    ) -> Option<Added> {
        let headers @ Headers { transport, len, .. } = &kind.headers(packet);
        // In NAT44 few packets need an identification, and to allow for them would cost all the others registers.
        let reserved = match K::HAS_IPV6 {
            true => self.prepare_rewrite(flow, now, side, headers, packet)?,
            false => self.scope_in_place(flow, side, headers, packet).is_none().then_some(None)?,
        };
        let deadline = match kind {
            Ordinary::Datagram => timeouts.deadline_of_own(Protocol::Udp, flow, side, now),
            _ => now.after(timeouts.tcp),
        };
        // If the policy has shortened the timeout, the flow's alarm must be set again.
        let prolonged_ms = u32::try_from(deadline.millis_since(flow.deadline)).ok()?;
        if !flow.expects(side, transport, *len)
            || kind == Ordinary::Datagram && side == Side::Inside && flow.is_due_to_be_heard(now)
        {
            return None;
        }
        // The record does not count this packet yet.
        let by_count = || flow.nat64().map(|_| (flow.packets() as u16).wrapping_add(1));
        self.rewrite(flow, side, headers, reserved.map(Reserved::take).or_else(by_count), packet);
        Some(flow.added_by(side, transport, *len, prolonged_ms))
    }

    /// For any packet that fits a live flow, and needs no other record. For any other it changes nothing, and returns `None`.
    #[inline(always)]
    pub(super) fn execute(
        &mut self,
        found: InPlace<'_, Flow<L>>,
        is_portless: bool,
        packet: &mut [u8],
    ) -> Option<Side> {
        let (_, side) = kinds::ALL[found.kind];
        if found.record.is_resting() || found.is_overdue() || self.has_tap_on(found.record) {
            return None;
        }
        let InPlace { record: flow, now, .. } = found;
        let timeouts = self.plan.timeouts_of(flow);
        if is_portless {
            return (flow.is_ipv4()
                && self.forward_portless(flow.as_ipv4_mut(), timeouts, now, side, packet))
            .then_some(side.opposite());
        }
        if flow.is_ipv4() {
            let forward = Self::forwarder(found.kind);
            return forward(self, flow.as_ipv4_mut(), timeouts, now, packet).then_some(side.opposite());
        }
        let is_enveloped = side == Side::Inside && flow.realm().is_some();
        let len = if is_enveloped { self.plan.envelope_len(packet)? } else { 0 };
        let has_passed = Self::forwarder(found.kind)(self, flow, timeouts, now, &mut packet[len..]);
        has_passed.then(|| if is_enveloped { self.take_off(len, packet) } else { side.opposite() })
    }

    /// [`forward_in_place`](Self::forward_in_place) for one of the [`kinds`].
    #[inline(always)]
    fn forwarder<K: Layout>(kind: usize) -> Forwarder<L, K> {
        let all: &[Forwarder<L, K>; KINDS] = &[
            Self::forward_in_place::<K, 0>,
            Self::forward_in_place::<K, 1>,
            Self::forward_in_place::<K, 2>,
            Self::forward_in_place::<K, 3>,
            Self::forward_in_place::<K, 4>,
            Self::forward_in_place::<K, 5>,
            Self::forward_in_place::<K, 6>,
            Self::forward_in_place::<K, 7>,
        ];
        all[kind]
    }

    /// Each kind of packet needs only a small part of the tracker, and the compiler leaves out the rest.
    #[inline(never)]
    fn forward_in_place<K: Layout, const KIND: usize>(
        &self,
        flow: &mut Flow<K>,
        timeouts: &IdleTimeouts,
        now: ShardTime,
        packet: &mut [u8],
    ) -> bool {
        let (kind, side) = kinds::ALL[KIND];
        self.forward_by_headers(flow, timeouts, now, (side, &kind.headers(packet)), packet)
    }

    /// The same for a ping or a packet of a tunnel.
    #[inline(never)]
    fn forward_portless(
        &self,
        flow: &mut Flow,
        timeouts: &IdleTimeouts,
        now: ShardTime,
        side: Side,
        packet: &mut [u8],
    ) -> bool {
        match Headers::parse(packet) {
            Ok(headers) if !headers.protocol().has_ports() => {
                self.forward_by_headers(flow, timeouts, now, (side, &headers), packet)
            }
            _ => false,
        }
    }

    #[inline(always)]
    fn forward_by_headers<K: Layout>(
        &self,
        flow: &mut Flow<K>,
        timeouts: &IdleTimeouts,
        now: ShardTime,
        (side, headers): (Side, &Headers<K::End>),
        packet: &mut [u8],
    ) -> bool {
        if Self::is_due_for_review(flow, timeouts, now, side, headers) {
            return false;
        }
        let Some(reserved) = self.prepare_rewrite(flow, now, side, headers, packet) else { return false };
        if let Transport::Tcp(segment) = &headers.transport
            && (former::may_matter(flow)
                || flow.tcp.is_second_answer(side, segment)
                || side == Side::Outside && flow.tcp.is_unproven(segment)
                || !flow.track_unless_revived(side, segment))
        {
            return false;
        }
        self.count(flow, timeouts, now, side, headers);
        self.rewrite(flow, side, headers, reserved.map(Reserved::take), packet);
        true
    }

    #[inline(always)]
    fn has_tap_on(&self, flow: &Flow<L>) -> bool {
        !self.taps.is_empty() && self.is_tapped(flow)
    }

    /// `None` unless [rewriting](Self::rewrite) is all that a packet needs. It then has the identification that it is to get, if any.
    #[inline(always)]
    fn prepare_rewrite<K: Layout>(
        &self,
        flow: &Flow<K>,
        now: ShardTime,
        side: Side,
        headers: &Headers<K::End>,
        packet: &[u8],
    ) -> Option<Option<Reserved<'_>>> {
        if flow.nat64().is_some_and(|session| !self.is_routine_for(&session, side, headers, packet))
            || side == Side::Outside && flow.realm().is_some_and(|it| !self.fits_envelope(it, headers.len))
        {
            return None;
        }
        match self.scope_in_place(flow, side, headers, packet) {
            Some(scope) => self.identifications.reserved(now, scope).map(Some),
            None => Some(None),
        }
    }

    /// Counts an accepted packet in its flow, and puts off the flow's deadline unless it answers a [query](refresh).
    #[inline(always)]
    pub(super) fn count<K: Layout>(
        &self,
        flow: &mut Flow<K>,
        timeouts: &IdleTimeouts,
        now: ShardTime,
        side: Side,
        headers: &Headers<K::End>,
    ) {
        let protocol = headers.protocol();
        let deadline = match flow.opener() {
            Side::Inside => timeouts.deadline_of_own(protocol, flow, side, now),
            Side::Outside => now.after(timeouts.of(protocol, flow)),
        };
        match flow.opener() {
            _ if protocol == Protocol::Tcp => {}
            Side::Inside => {}
            Side::Outside if side == Side::Inside || flow.packets() == 0 => {
                *flow.silence_mut() = flow.silence().anew(now)
            }
            Side::Outside => flow.silence_mut().packets = flow.silence().packets.saturating_add(1),
        }
        if protocol != Protocol::Tcp
            && (side == Side::Inside && flow.is_due_to_be_heard(now)
                || flow.packets() == 0 && self.tells_customers_apart())
        {
            flow.note_heard(now);
        }
        flow.count(side, headers.len as usize);
        flow.deadline = deadline;
    }

    /// Translates a packet of `flow`, and counts its hop.
    #[inline(always)]
    pub(super) fn rewrite<K: Layout>(
        &self,
        flow: &Flow<K>,
        side: Side,
        headers: &Headers<K::End>,
        identification: Option<u16>,
        packet: &mut [u8],
    ) {
        let (session, mut path, headers) = (flow.nat64(), &self.plan.path, &mut { *headers });
        if let Some(realm) = flow.realm() {
            (path, headers.source) =
                (self.plan.path_to(realm).unwrap_or(path), Realm::unqualified(headers.source));
            self.splice.set((side == Side::Outside).then(|| self.plan.envelope_for(realm, packet)));
        }
        let ipv4 = headers.ipv4().filter(|_| session.is_none());
        if let Transport::Tcp(Segment { kind: Kind::Syn { .. }, .. }) = headers.transport {
            headers.clamp_mss(packet, if ipv4.is_some() { path.mss } else { path.mss_ipv6 });
        }
        if let Some(session) = &session {
            // One that nobody may split can have any (RFC 6864, section 4.1).
            let identification = identification.unwrap_or(flow.packets() as u16);
            return self.splice.set(Some(nat64::change_family(
                session,
                side,
                headers,
                identification,
                packet,
            )));
        }
        let Some(headers) = &ipv4 else { return ipv6::decrement_hop_limit(packet) };
        identification.inspect(|&it| ipv4::set_identification(packet, it));
        let mut packet = Rewrite::new(headers, packet);
        if flow.is_translated() {
            nat::translate(flow.as_ipv4(), side, &mut packet);
        } else {
            packet.decrement_ttl();
        }
    }
}
