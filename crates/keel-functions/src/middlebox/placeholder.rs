//! A flow that Keel opens or prolongs in a subscriber's name, with no packet of it: for FTP's data, and for PCP's PEER.
//!
//! It is woken, admitted, given room and counted by the stages that a packet passes. One of TCP has no connection until a SYN begins one.

use keel_packet::tcp::{Kind, Segment};
use keel_packet::{Endpoint, Headers, Protocol, Transport};
use keel_state::{Side, Slot};

use super::Middlebox;
use crate::tcp::Connection;
use crate::{DropReason, Flow, Layout, State, flow};

/// A flow that a subscriber has asked for.
pub(super) struct Wanted<'a, L: Layout> {
    /// As a packet that opens it would have them. No record learns the numbers of TCP that they have.
    pub headers: Headers<L::End>,
    /// The packet that asks, which also has NAT64's prefix.
    request: (&'a Headers<L::End>, &'a [u8]),
}

impl<'a, L: Layout> Wanted<'a, L> {
    /// One from this `port` of the sender of a `request`.
    pub fn new(
        request: (&'a Headers<L::End>, &'a [u8]),
        protocol: Protocol,
        port: u16,
        remote: L::End,
    ) -> Self {
        let (mut headers, kind) = (*request.0, Kind::Syn { window_scale: None });
        let first = Segment { kind, sequence: 0, acknowledgement: None, window: 0, payload_len: 0 };
        headers.transport = if protocol == Protocol::Tcp { Transport::Tcp(first) } else { Transport::Udp };
        (headers.source, headers.destination) = (headers.source.with_port(port), remote);
        Self { headers, request }
    }

    fn record(&self, state: &mut State<'_, L>) -> Option<(Slot, Flow<L>)> {
        let slot =
            state.find(flow::index_for(Side::Inside), flow::key_for::<L>(Side::Inside, &self.headers))?;
        Some((slot, state.get(slot)))
    }
}

impl<L: Layout> Middlebox<L> {
    /// Gives a flow a whole timeout, and wakes it if it sleeps. Returns it as it was before, or `None` if it has ended or never was.
    pub(super) fn prolong(
        &mut self,
        state: &mut State<'_, L>,
        wanted: &Wanted<'_, L>,
    ) -> Result<Option<Flow<L>>, DropReason> {
        let Some((slot, stored)) = wanted.record(state).filter(|(_, it)| !it.is_resting()) else {
            return Ok(None);
        };
        let wakes = !self.is_live(state, &stored);
        if wakes && !self.is_woken_by(state, stored, Side::Inside, *wanted.request.0)? {
            return Ok(None);
        }
        self.check_place(state, &stored, &stored, wakes)?;
        let (mut flow, deadline) = (stored.asleep(false), state.now().after(self.plan.idle_timeout(&stored)));
        if deadline.millis_since(flow.deadline) > 0 {
            flow.deadline = deadline;
        }
        if flow.opener() == Side::Outside && !flow.is(Protocol::Tcp) {
            *flow.silence_mut() = flow.silence().anew(state.now());
        }
        if !flow.is(Protocol::Tcp) && flow.is_due_to_be_heard(state.now()) {
            flow.note_heard(state.now());
        }
        state.update(slot, &flow);
        if wakes {
            self.note_woken(state, flow);
        }
        Ok(Some(stored))
    }

    /// Opens a flow that could not be [prolonged](Self::prolong). The rules are left to the caller. If no earlier flow has had its ends, it
    /// may take the record and the port of a `spare` one, which has another remote port.
    pub(super) fn open_wanted(
        &mut self,
        state: &mut State<'_, L>,
        wanted: &Wanted<'_, L>,
        spare: Option<(Slot, Flow<L>)>,
    ) -> Result<Flow<L>, DropReason> {
        let (side, headers, (_, packet), ended) =
            (Side::Inside, &wanted.headers, wanted.request, wanted.record(state).or(spare));
        let allowed = self.clear_way(state, side, headers.protocol(), headers.source, ended)?;
        let open = |this: &mut Self, state: &mut State<'_, L>| {
            this.open_if_there_is_room(state, side, headers, allowed, packet)
        };
        let (mut flow, place) = open(self, state)
            .or_else(|reason| self.in_freed_room(state, (side, headers), allowed, reason, open))?;
        flow = flow.with_remote_port(headers.destination.port());
        flow.tcp = Connection::default();
        flow.deadline = state.now().after(self.plan.idle_timeout(&flow));
        flow.set_has_former(place.slot().is_some_and(|slot| state.get(slot).has_former()));
        state.put(place.slot(), &flow).ok_or(DropReason::TableFull)?;
        self.note_opened(state, &flow);
        Ok(flow)
    }
}
