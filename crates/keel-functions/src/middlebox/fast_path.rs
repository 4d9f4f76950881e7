//! The way that nearly all packets take: they change their own record where it lies, and nothing else.

use std::hint::select_unpredictable;

use keel_packet::tcp::{Kind, Segment};
use keel_packet::{Headers, Ordinary, Protocol, Rewrite, Transport, ipv4, ipv6};
use keel_state::{InPlace, ShardTime, Side};

use super::Middlebox;
use super::nat64;
use crate::identification::Reserved;
use crate::kinds;
use crate::nat::{self};
use crate::plan::IdleTimeouts;
use crate::silence::Silence;
use crate::{Flow, Layout, Realm, former};

impl<L: Layout> Middlebox<L> {
    #[inline(always)]
    pub(super) fn execute(&mut self, found: InPlace<'_, Flow<L>>, packet: &mut [u8]) -> Option<Side> {
        let (kind, side) = kinds::ALL[found.kind];
        if found.record.is_resting() || found.is_overdue() {
            return None;
        }
        let InPlace { record: flow, now, .. } = found;
        if !self.taps.is_empty() && self.is_tapped(flow.subscriber()) {
            return None;
        }
        // A look-up in the forwarders would cost them registers, even where no class has timeouts.
        let timeouts = self.plan.timeouts_of(flow);
        if side == Side::Inside && flow.realm().is_some() {
            return self.forward_enveloped_in_place(kind, flow, timeouts, now, packet);
        }
        self.forward_ordinary((kind, side), flow, timeouts, now, packet).then_some(side.opposite())
    }

    /// The same steps for a packet that fits its `flow`, which is live. For any other it changes nothing, and returns false.
    #[inline(always)]
    pub(super) fn forward_in_place(
        &self,
        flow: &mut Flow<L>,
        timeouts: &IdleTimeouts,
        now: ShardTime,
        side: Side,
        headers: &Headers<L::End>,
        packet: &mut [u8],
    ) -> bool {
        if Self::is_due_for_review(flow, timeouts, now, side, headers) {
            return false;
        }
        if flow.nat64().is_some_and(|session| !self.is_routine_for(&session, side, headers, packet)) {
            return false;
        }
        if side == Side::Outside && flow.realm().is_some_and(|realm| !self.fits_envelope(realm, headers.len))
        {
            return false;
        }
        let reserved = match self
            .scope_in_place(flow, side, headers, packet)
            .map(|it| self.identifications.reserved(now, it))
        {
            Some(None) => return false,
            reserved => reserved.flatten(),
        };
        if let Transport::Tcp(segment) = &headers.transport
            && (former::may_matter(flow)
                || flow.tcp.is_second_answer(side, segment)
                || !flow.track_unless_revived(side, segment))
        {
            return false;
        }
        self.count(flow, timeouts, now, side, headers);
        self.rewrite(flow, side, headers, reserved.map(Reserved::take), packet);
        true
    }

    /// The same for a packet of one of the [`kinds`].
    #[inline(always)]
    pub(super) fn forward_ordinary(
        &self,
        (kind, side): (Ordinary, Side),
        flow: &mut Flow<L>,
        timeouts: &IdleTimeouts,
        now: ShardTime,
        packet: &mut [u8],
    ) -> bool {
        match (kind, side) {
            (Ordinary::Datagram, _) => {
                self.forward_in_place(flow, timeouts, now, side, &kind.headers(packet), packet)
            }
            (Ordinary::Segment, Side::Inside) => self.forward_data::<false>(flow, timeouts, now, packet),
            (Ordinary::Segment, Side::Outside) => self.forward_data::<true>(flow, timeouts, now, packet),
            (_, Side::Inside) => self.forward_any_segment::<false>(flow, timeouts, now, packet),
            (_, Side::Outside) => self.forward_any_segment::<true>(flow, timeouts, now, packet),
        }
    }

    #[inline(always)]
    pub(super) fn forward_data<const IS_INBOUND: bool>(
        &self,
        flow: &mut Flow<L>,
        timeouts: &IdleTimeouts,
        now: ShardTime,
        packet: &mut [u8],
    ) -> bool {
        let (side, headers) = (side_of(IS_INBOUND), Ordinary::Segment.headers(packet));
        // Both do the same. But after this test, the compiler can leave out most of the tracker.
        match headers.transport {
            Transport::Tcp(segment) if flow.tcp.is_routine(side, &segment) => {
                self.forward_in_place(flow, timeouts, now, side, &headers, packet)
            }
            _ => {
                std::hint::cold_path();
                self.forward_any_segment::<IS_INBOUND>(flow, timeouts, now, packet)
            }
        }
    }

    #[inline(never)]
    pub(super) fn forward_any_segment<const IS_INBOUND: bool>(
        &self,
        flow: &mut Flow<L>,
        timeouts: &IdleTimeouts,
        now: ShardTime,
        packet: &mut [u8],
    ) -> bool {
        // Any segment can be read as one that opens is.
        self.forward_in_place(
            flow,
            timeouts,
            now,
            side_of(IS_INBOUND),
            &Ordinary::Opening.headers(packet),
            packet,
        )
    }

    /// Counts an accepted packet in its flow, and puts off the flow's deadline unless it answers a [query](refresh).
    #[inline(always)]
    pub(super) fn count(
        &self,
        flow: &mut Flow<L>,
        timeouts: &IdleTimeouts,
        now: ShardTime,
        side: Side,
        headers: &Headers<L::End>,
    ) {
        let protocol = headers.protocol();
        let mut deadline = now.after(timeouts.of(protocol, flow));
        match flow.opener() {
            _ if protocol == Protocol::Tcp => {}
            Side::Inside => {
                let is_answer = (side == Side::Outside) & timeouts.is_query(protocol, flow);
                deadline = select_unpredictable(is_answer, flow.deadline, deadline);
            }
            Side::Outside if side == Side::Inside || flow.packets() == 0 => {
                *flow.silence_mut() = Silence::new(now)
            }
            Side::Outside => flow.silence_mut().packets = flow.silence().packets.saturating_add(1),
        }
        flow.count(side, headers.len as usize);
        flow.deadline = deadline;
    }

    #[inline(always)]
    pub(super) fn rewrite(
        &self,
        flow: &Flow<L>,
        side: Side,
        headers: &Headers<L::End>,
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

const fn side_of(is_inbound: bool) -> Side {
    if is_inbound { Side::Outside } else { Side::Inside }
}
