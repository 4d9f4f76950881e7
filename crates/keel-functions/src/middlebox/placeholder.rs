//! A flow that Keel opens or prolongs in a subscriber's name, with no packet of it: for FTP's data, and for PCP's PEER.

use std::time::Duration;

use keel_packet::tcp::{Kind, Segment};
use keel_packet::{Headers, Transport};
use keel_state::Side;

use super::Middlebox;
use super::opening::Allowed;
use crate::{DropReason, Flow, Layout, State, flow};

impl<L: Layout> Middlebox<L> {
    /// The flow that a packet with these `headers` from inside would have. It lasts for at least `wanted` from now, or for its whole
    /// timeout if that is shorter. The rules are left to the caller. NAT64's prefix is that of `packet`.
    pub(super) fn hold_open(
        &mut self,
        state: &mut State<'_, L>,
        mut headers: Headers<L::End>,
        wanted: Duration,
        packet: &[u8],
    ) -> Result<Flow<L>, DropReason> {
        if let Transport::Tcp(segment) = &mut headers.transport {
            let kind = Kind::Syn { window_scale: None };
            *segment = Segment { kind, sequence: 0, acknowledgement: None, window: 0, payload_len: 0 };
        }
        let found = state.find(flow::index_for(Side::Inside), flow::key_for::<L>(Side::Inside, &headers));
        let known = found.map(|slot| (slot, state.get(slot)));
        let (slot, flow) = match known {
            Some((slot, flow)) if self.is_live(state, &flow) => (Some(slot), flow),
            Some((_, flow)) if flow.has_former() => return Err(DropReason::NoFlow),
            ended => {
                let allowed = Allowed { inside: headers.source, ended };
                let (flow, place) =
                    self.open_if_there_is_room(state, Side::Inside, &headers, allowed, packet)?;
                self.note_opened(state, &flow);
                (place.slot(), flow.asleep(false).with_deadline(state.now()))
            }
        };
        let timeout = Duration::from_millis(self.plan.idle_timeout(&flow).millis().into());
        let deadline = state.now().after(wanted.min(timeout));
        let flow = if deadline.millis_since(flow.deadline) > 0 { flow.with_deadline(deadline) } else { flow };
        state.put(slot, &flow).map(|_| flow).ok_or(DropReason::TableFull)
    }
}
