//! Tells a subscriber of a dropped packet that it is no use sending again: its connection is gone, a rule rejects it, or its protocol
//! cannot cross. The outside is told none of this, so a scan learns nothing.
//!
//! A notice waits in the gate as any packet does. So an owner that has been replaced resets no connection that its successor has.

use std::net::SocketAddr;

use keel_packet::icmp_error::Complaint;
use keel_packet::tcp::{Kind, Segment};
use keel_packet::{Headers, Protocol, Transport, ip, ipv6};
use keel_state::Side;

use super::envelope::qualified;
use super::{Middlebox, Parsed, observe};
use crate::pacer::Budget;
use crate::{DropReason, Layout, Note, Realm, State, flow};

/// DCCP, SCTP and UDP-Lite. Their programs give up on an error, and can fall back to TCP or UDP.
const OTHER_TRANSPORTS: [u8; 3] = [33, 132, 136];

impl<L: Layout> Middlebox<L> {
    /// For a packet from inside, as it came.
    pub(super) fn notify(
        &mut self,
        state: &mut State<'_, L>,
        parsed: &Parsed,
        packet: &[u8],
        reason: DropReason,
    ) {
        let (realm, packet) = self.contents(Side::Inside, packet);
        let complaint = match reason {
            DropReason::NoFlow => None,
            DropReason::Rejected => Some(Complaint::Prohibited),
            DropReason::UnsupportedProtocol if is_other_transport(packet) => {
                Some(Complaint::ProtocolUnreachable)
            }
            _ => return,
        };
        let Ok((source, destination)) = ip::addresses(packet) else { return };
        let inside = SocketAddr::new(source, 0);
        let inside = realm.map_or(inside, |it| it.qualify(inside));
        if !ip::is_routable(source) || !ip::is_routable(destination) || !self.plan.is_subscriber(inside.ip())
        {
            return;
        }
        let headers = observe::headers::<L>(parsed, packet);
        if let Some(headers @ Headers { transport: Transport::Tcp(segment), .. }) = headers {
            if complaint.is_some() || self.is_gone(state, realm, headers, &segment) {
                self.reset(state, inside, [headers.source.into(), headers.destination.into()], &segment);
            }
        } else if let Some(complaint) = complaint.filter(|_| headers.is_some() || may_be_answered(packet)) {
            self.complain(state, Side::Inside, packet, complaint, inside, false);
        }
    }

    /// Whether a `segment` is of a connection that nothing can bring back. One that still has its record may only be asleep.
    fn is_gone(
        &self,
        state: &mut State<'_, L>,
        realm: Option<Realm>,
        headers: Headers<L::End>,
        segment: &Segment,
    ) -> bool {
        let headers = qualified::<L>(realm, self.plan.resolve(Side::Inside, headers));
        let found = state.find(flow::index_for(Side::Inside), flow::key_for::<L>(Side::Inside, &headers));
        matches!(segment.kind, Kind::Plain | Kind::Fin)
            && found.is_none_or(|slot| state.get(slot).is_resting())
    }

    /// Answers a `segment` that the subscriber at `inside` has sent between these `ends`, unless it has had too many notices.
    fn reset(
        &mut self,
        state: &mut State<'_, L>,
        inside: SocketAddr,
        ends: [SocketAddr; 2],
        segment: &Segment,
    ) {
        let Some(reset) = segment.reset(ends).filter(|_| self.plan.path.icmp_source.is_some()) else {
            return;
        };
        let subscriber = self.plan.subscriber_at(inside);
        if !self.pacer.allows(state.shard(), Side::Inside, Budget::Notice, subscriber, state.now()) {
            return self.notes.count(Note::ResetsWithheld);
        }
        self.notes.count(Note::ResetsSent);
        self.emit_into(state, Side::Inside, Realm::of(inside), &reset, self.plan.path.mtu);
    }
}

/// For a packet of a protocol that has no flows. No error is about an error, or about a fragment (RFC 1812, section 4.3.2.7).
fn may_be_answered(packet: &[u8]) -> bool {
    ip::protocol(packet).is_some_and(|it| it != Protocol::Icmp as u8 && it != ipv6::ICMP)
}

fn is_other_transport(packet: &[u8]) -> bool {
    ip::protocol(packet).is_some_and(|it| OTHER_TRANSPORTS.contains(&it))
}
