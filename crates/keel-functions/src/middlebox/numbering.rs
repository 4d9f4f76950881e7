//! Which packets get one of Keel's [identifications](crate::identification). One that nobody may split keeps its own (RFC 6864,
//! section 4.1).

use keel_packet::{Headers, fragment, ipv4};
use keel_state::Side;

use super::{Middlebox, nat64};
use crate::identification::{RUN, Room, Scope};
use crate::{Flow, Layout, State};

/// Paths carry so many bytes whole, so a packet that is no longer keeps its own too. An error cannot be given back the identification
/// that a packet had, and traceroutes know their small probes by that (RFC 5508, REQ-4).
const NEVER_SPLIT: usize = 576;

impl<L: Layout> Middlebox<L> {
    /// Whether a whole packet of NAT44 is numbered, if it may be split.
    #[inline(always)]
    pub(super) fn numbers_whole(&self, packet: &[u8]) -> bool {
        ipv4::stated_len(packet) > NEVER_SPLIT
    }

    /// For a packet of `flow` that is to get an identification in the fast path: those from which that must differ.
    #[inline(always)]
    pub(super) fn scope_in_place<K: Layout>(
        &self,
        flow: &Flow<K>,
        side: Side,
        headers: &Headers<K::End>,
        packet: &[u8],
    ) -> Option<Scope> {
        if flow.nat64().is_some() || side == Side::Outside {
            return nat64::scope_of(flow, side, headers);
        }
        if ipv4::has_dont_fragment(packet) || !flow.is_translated() || !self.numbers_whole(packet) {
            return None;
        }
        std::hint::cold_path();
        let (flow, protocol) = (flow.as_ipv4(), headers.protocol() as u8);
        Some(Scope { source: *flow.external().ip(), destination: *flow.remote().ip(), protocol })
    }

    /// Numbers a finished packet that leaves as it lies by the outside, if it may be split.
    #[inline(always)]
    pub(super) fn number(&mut self, state: &mut State<'_, L>, packet: &mut [u8]) {
        if !ipv4::has_dont_fragment(packet)
            && let Some(identification) = self.identification_for(state, packet, usize::MAX, RUN)
        {
            ipv4::set_identification(packet, identification);
        }
    }

    /// That of a finished packet which leaves by the outside, in pieces of up to `mtu` bytes, if it needs one.
    #[inline(never)]
    pub(super) fn identification_for(
        &mut self,
        state: &mut State<'_, L>,
        packet: &[u8],
        mtu: usize,
        run: u8,
    ) -> Option<u16> {
        let ((source, destination), protocol) = ipv4::addresses(packet).ok().zip(ipv4::protocol(packet))?;
        let may_be_split = packet.len() > mtu || self.numbers_whole(packet) && fragment::is_allowed(packet);
        (may_be_split && self.plan.is_in_pool(source))
            .then(|| self.identify(state, Scope { source, destination, protocol }, run))
    }

    /// The next identification of a scope, which may begin a `run` of so many. No busy destination takes the table's reserve from flows.
    #[inline(never)]
    pub(super) fn identify(&mut self, state: &mut State<'_, L>, scope: Scope, run: u8) -> u16 {
        let free = self.free_for_flows(state);
        let room = match free > 0 && self.plan.limits.table_reserve.limit(free).is_none() {
            true => Room::Ample,
            false => Room::Spare,
        };
        self.identifications.next(state, scope, run, self.plan.timeouts.udp, room)
    }
}
