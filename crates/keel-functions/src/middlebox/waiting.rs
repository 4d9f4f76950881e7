//! A caller's SYN that the flow on its ports cannot keep: that will time out before the answer is due, or has another external end.
//!
//! The SYN may be forged, so it must neither prolong that flow nor end it. It *waits* in a record of its own, which holds no port and
//! lets nothing in. The subscriber's answer shows that it has no other connection there, and opens the flow as the SYN would have.

use keel_packet::tcp::{Kind, Segment};
use keel_packet::{Endpoint, Headers, Protocol, Transport};
use keel_state::{Record, Side, Slot, Timeout};

use super::Middlebox;
use super::opening::Allowed;
use super::ports::Grant;
use crate::flow::{Port, index_for};
use crate::{DropReason, Flow, Layout, State, former, mapping};

/// A port that rests only for a SYN's sake is looked at this often.
const RECHECK_MS: u32 = 1000;

impl<L: Layout> Middlebox<L> {
    /// Whether a `syn` for an `inside` end can wait. It takes a place in the outside's share, as the flow would that it is to open.
    #[cold]
    pub(super) fn has_room_to_wait(
        &self,
        state: &mut State<'_, L>,
        syn: &Headers<L::End>,
        inside: L::End,
    ) -> bool {
        let (subscriber, is_called) = (self.plan.subscriber_at(inside), self.is_called(state, syn, inside));
        is_waiting(state, syn)
            || state.vacancies() > 0
                && self.inbound_has_room(state, syn.source.address(), subscriber, is_called)
    }

    /// Whether a caller's `syn` to another external end may take the place of a `flow`, should the subscriber answer it. That flow must have
    /// closed, unless the subscriber has invited the call: its last transfer may have broken off unseen.
    pub(super) fn may_be_displaced(
        &self,
        state: &mut State<'_, L>,
        flow: &Flow<L>,
        syn: &Headers<L::End>,
    ) -> bool {
        flow.is_closed() || self.ftp_invitation(state, syn).is_some()
    }

    /// Keeps a `syn` that is for the ends of `flow`, in place of any that waits on either of them.
    #[cold]
    pub(super) fn keep_waiting(&self, state: &mut State<'_, L>, flow: &Flow<L>, syn: &Headers<L::End>) {
        let mut opened = flow.reopened_by(Side::Outside, syn);
        self.count(&mut opened, self.plan.timeouts_of(flow), state.now(), Side::Outside, syn);
        forget(state, flow);
        state.insert(&former::for_waiting_syn(flow).charged_like(&opened).with_connection_of(&opened));
    }

    /// Opens the flow of the waiting SYN that a segment from inside answers, if any, and returns the slot of that segment's flow.
    #[cold]
    #[inline(never)]
    pub(super) fn open_for_waiting(
        &mut self,
        state: &mut State<'_, L>,
        headers: &Headers<L::End>,
        answer: &Segment,
        found: Option<Slot>,
        packet: &[u8],
    ) -> Result<Option<Slot>, DropReason> {
        let Some(waiting) = record_of(state, Side::Inside, headers, headers.source)
            .filter(|&it| former::fits(state, it, Side::Inside, answer))
        else {
            return Ok(found);
        };
        let (inside, external) = (waiting.inside(), waiting.external());
        let old = found.map(|slot| (slot, state.get(slot)));
        // Its numbers are in the record.
        let first = Segment { kind: Kind::Syn { window_scale: None }, acknowledgement: None, ..*answer };
        let mut syn = *headers;
        (syn.source, syn.destination, syn.transport) = (waiting.remote(), external, Transport::Tcp(first));
        if let Some((_, it)) = old
            && self.is_open_to(state, &it, Side::Inside)
            && (it.external() == external || !self.may_be_displaced(state, &it, &syn))
        {
            return Ok(found);
        }
        // The filtering let it in when it came, though the mapping may have lost its last flow since.
        let inviter = match self.grant(state, Side::Outside, &syn, inside, None)? {
            Grant::Untranslated if inside == external => None,
            Grant::Forward(_) | Grant::Mapping(..) | Grant::Invitation(_) => Some(inside),
            _ => return Err(DropReason::NoFlow),
        };
        self.plan.check_far_end(Side::Outside, external, syn.source.address())?;
        self.admit(Side::Outside, &syn, inviter)?;
        self.check_policy()?;
        // A flow has one external end, so no connection that needs another can be kept.
        let displaced = old.filter(|(_, it)| it.external() != external);
        let ended = displaced.map(|(slot, mut it)| {
            it.set_has_former(false);
            (slot, it.with_deadline(state.overdue_deadline()))
        });
        let allowed = Allowed { inside, ended: ended.or(old) };
        let (flow, place) = self.open_if_there_is_room(state, Side::Outside, &syn, allowed, packet)?;
        displaced.inspect(|(_, it)| former::forget(state, it, |_| true));
        forget(state, &flow);
        let mut flow = flow.with_connection_of(&waiting);
        flow.deadline = state.now().after(self.plan.idle_timeout(&flow));
        flow.set_has_former(old.is_some_and(|(_, it)| former::is_any_left(state, &it)));
        let slot = state.put(place.slot(), &flow).ok_or(DropReason::TableFull)?;
        self.note_opened(state, &flow);
        Ok(Some(slot))
    }
}

/// Whether a segment from inside may accept or refuse a SYN that waits.
#[inline(always)]
pub(super) fn may_answer<L: Layout>(state: &State<'_, L>, segment: &Segment) -> bool {
    segment.acknowledgement.is_some()
        && matches!(segment.kind, Kind::Syn { .. } | Kind::Rst)
        && state.derived().formers().inbound() > 0
}

/// Whether a SYN waits on the ends of a packet from outside.
#[cold]
pub(super) fn is_waiting<L: Layout>(state: &State<'_, L>, headers: &Headers<L::End>) -> bool {
    let index = index_for(Side::Outside);
    let sought = || Flow::<L>::opened_by(Side::Outside, headers, headers.destination, Port::None);
    headers.protocol() == Protocol::Tcp
        && state.derived().formers().inbound() > 0
        && state.find(index, former::for_waiting_syn(&sought()).key(index)).is_some()
}

/// The further rest of a port that would now be free, if its `record` is a mapping that an answer may still need.
#[inline(always)]
pub(super) fn rest_for<L: Layout>(state: &State<'_, L>, record: &Flow<L>) -> Option<Timeout> {
    (!record.is_flow() && state.derived().formers().waits_for(record.as_ipv4()) && !record.is_forward())
        .then(|| Timeout::from_millis(RECHECK_MS))
}

/// The SYN that waits between an `inside` end and the far end of a packet from `side`.
pub(super) fn record_of<L: Layout>(
    state: &mut State<'_, L>,
    side: Side,
    headers: &Headers<L::End>,
    inside: L::End,
) -> Option<Flow<L>> {
    let sought = former::for_waiting_syn(&Flow::opened_by(side, headers, inside, Port::None));
    mapping::find(state, Side::Inside, &sought).map(|(_, record)| record)
}

/// Removes the SYNs that wait on the inside or the external end of `flow`.
#[cold]
pub(super) fn forget<L: Layout>(state: &mut State<'_, L>, flow: &Flow<L>) {
    for side in [Side::Inside, Side::Outside] {
        if let Some((slot, _)) = mapping::find(state, side, &former::for_waiting_syn(flow)) {
            state.remove(slot);
        }
    }
}
