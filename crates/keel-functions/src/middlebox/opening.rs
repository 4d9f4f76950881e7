//! The first two stages of the [slow path](super::slow_path), which only a packet that opens a flow has work in: *admit* and *map*.

use keel_packet::icmp_error::Complaint;
use keel_packet::nat64::Prefix;
use keel_packet::tcp::{Kind, Segment};
use keel_packet::{Endpoint, Headers, Protocol, Transport};
use keel_state::{Side, Slot};

use super::Middlebox;
use super::ports::Grant;
use crate::flow::{self, Port};
use crate::rate_limiter::Metered;
use crate::{DropReason, Flow, Layout, State, SubscriberId, SubscriberName, mapping};

/// Where the record of a flow goes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Place {
    Vacant,
    /// That which it has, or that of its invitation or of an ended flow with the same two ends.
    Inherited(Slot),
    /// Nowhere yet: its SYN must [wait](super::waiting).
    Waiting,
}

impl Place {
    #[inline(always)]
    pub fn slot(self) -> Option<Slot> {
        if let Self::Inherited(slot) = self { Some(slot) } else { None }
    }
}

/// A flow that the rules allow.
#[derive(Clone, Copy)]
pub(super) struct Allowed<L: Layout> {
    pub inside: L::End,
    /// The flow with the same two ends, whose place it takes.
    pub ended: Option<(Slot, Flow<L>)>,
}

/// One that the limits have room for too.
struct Admitted<L: Layout> {
    inside: L::End,
    ended: Option<(Slot, Flow<L>)>,
    subscriber: SubscriberName,
    /// What to charge to its subscriber's rate once it has opened.
    metered: Option<Metered>,
}

impl<L: Layout> Admitted<L> {
    /// Its record, before its first packet is counted.
    #[inline(always)]
    fn record(&self, side: Side, headers: &Headers<L::End>, prefix: Option<Prefix>, port: Port) -> Flow<L> {
        Flow::opened_by(side, headers, self.inside, port)
            .with_subscriber_length(self.subscriber.length())
            .with_nat64_prefix(prefix)
    }
}

impl<L: Layout> Middlebox<L> {
    /// The flow that a packet opens, in place of an `ended` one with the same two ends if there is one.
    #[inline(always)]
    pub(super) fn open(
        &mut self,
        state: &mut State<'_, L>,
        side: Side,
        headers: &Headers<L::End>,
        ended: Option<(Slot, Flow<L>)>,
        packet: &[u8],
    ) -> Result<(Flow<L>, Place), DropReason> {
        let allowed = self.allow(state, side, headers, ended)?;
        self.open_if_there_is_room(state, side, headers, allowed, packet)
            .or_else(|reason| self.open_after_refusal(state, (side, headers), allowed, reason, packet))
    }

    /// Whether the rules allow that flow.
    #[inline(always)]
    pub(super) fn allow(
        &mut self,
        state: &mut State<'_, L>,
        side: Side,
        headers: &Headers<L::End>,
        ended: Option<(Slot, Flow<L>)>,
    ) -> Result<Allowed<L>, DropReason> {
        let inside = match ended {
            // A SYN that replaces a connection has been admitted already.
            Some((_, ended)) if self.is_live(state, &ended) => ended.inside(),
            _ => self.inside_end(state, side, headers)?,
        };
        self.clear_way(state, side, headers.protocol(), inside, ended)
    }

    /// For a flow that they allow: checks that they are today's, and ends the sleepers that it should not have to meet.
    #[inline(always)]
    pub(super) fn clear_way(
        &mut self,
        state: &mut State<'_, L>,
        side: Side,
        protocol: Protocol,
        inside: L::End,
        mut ended: Option<(Slot, Flow<L>)>,
    ) -> Result<Allowed<L>, DropReason> {
        self.check_policy()?;
        if state.has_sleepers() {
            match ended {
                None => _ = self.give_way_ahead(state, side, protocol, inside, None)?,
                some => ended = self.give_way_ahead(state, side, protocol, inside, some)?,
            }
        }
        Ok(Allowed { inside, ended })
    }

    /// For a flow that has found no room, for this `reason`. If neither closed connections nor sleepers have any to give, its subscriber is told.
    #[cold]
    #[inline(never)]
    pub(super) fn open_after_refusal(
        &mut self,
        state: &mut State<'_, L>,
        (side, headers): (Side, &Headers<L::End>),
        allowed: Allowed<L>,
        reason: DropReason,
        packet: &[u8],
    ) -> Result<(Flow<L>, Place), DropReason> {
        let opened = self.in_freed_room(state, (side, headers), allowed, reason, |this, state| {
            this.open_if_there_is_room(state, side, headers, allowed, packet)
        });
        if opened.is_err() && side == Side::Inside {
            self.complain(state, side, packet, Complaint::HostUnreachable, allowed.inside, false);
        }
        opened
    }

    /// Has those give way to whatever was refused for this `reason`, and makes another `attempt` at it.
    pub(super) fn in_freed_room<T>(
        &mut self,
        state: &mut State<'_, L>,
        (side, headers): (Side, &Headers<L::End>),
        allowed: Allowed<L>,
        reason: DropReason,
        mut attempt: impl FnMut(&mut Self, &mut State<'_, L>) -> Result<T, DropReason>,
    ) -> Result<T, DropReason> {
        if side == Side::Inside
            && self.admit_to_room(state, side, headers, allowed).is_ok()
            && let Some(port) = self.reclaim_port(state, headers, allowed, reason)
        {
            self.chooser.reclaimed = Some(port);
            let opened = attempt(self, state);
            self.chooser.reclaimed = None;
            if opened.is_ok() {
                return opened;
            }
        }
        match state.has_sleepers() {
            true => self.open_among_sleepers(state, (side, headers), allowed, reason, attempt),
            false => Err(reason),
        }
    }

    /// Admits a flow to the room that it needs, and maps it. If it fails it has changed nothing, and can be tried again once there is more room.
    #[inline(always)]
    pub(super) fn open_if_there_is_room(
        &mut self,
        state: &mut State<'_, L>,
        side: Side,
        headers: &Headers<L::End>,
        allowed: Allowed<L>,
        packet: &[u8],
    ) -> Result<(Flow<L>, Place), DropReason> {
        let admitted = self.admit_to_room(state, side, headers, allowed)?;
        let opened = self.map(state, side, headers, &admitted, packet)?;
        if let Some(metered) = admitted.metered {
            self.rate_limiter.spend(metered);
        }
        Ok(opened)
    }

    /// The inside end of the flow that a packet may open.
    #[inline(always)]
    pub(super) fn inside_end(
        &self,
        state: &mut State<'_, L>,
        side: Side,
        headers: &Headers<L::End>,
    ) -> Result<L::End, DropReason> {
        let (local, remote) = flow::local_and_remote(side, headers);
        self.plan.check_far_end(side, local, remote.address())?;
        let inviter = if side == Side::Outside { self.inviter(state, headers) } else { None };
        self.admit(side, headers, inviter)?;
        Ok(inviter.unwrap_or(local))
    }

    /// The inside end whose mapping, forward or invitation lets a packet from outside open a flow.
    #[inline]
    pub(super) fn inviter(&self, state: &mut State<'_, L>, headers: &Headers<L::End>) -> Option<L::End> {
        mapping::inviter(self, state, headers)
            .or_else(|| Some(self.usable_forward(state, Side::Outside, headers)?.inside.into()))
            .or_else(|| self.inviter_by_gateway(state, headers))
            .filter(|&inside| self.serves(state, self.plan.subscriber_at(inside)))
    }

    /// Whether the shard may open a flow for a subscriber, or answer for it. It may not for one that the policy has put elsewhere.
    ///
    /// Steering has seen to that for a packet that names its subscriber. So only two ways lead to any other: a port's
    /// [`inviter`](Self::inviter), and a flow that is [opened again](Self::admit_again).
    #[inline]
    pub(super) fn serves(&self, state: &State<'_, L>, subscriber: SubscriberId) -> bool {
        !self.plan.has_elsewhere(subscriber, state.shard())
    }

    /// Whether a SYN from `side` may open a new connection on the ends of a live `flow`, if there is room.
    #[inline(never)]
    pub(super) fn admit_again(
        &self,
        state: &mut State<'_, L>,
        side: Side,
        syn: &Headers<L::End>,
        flow: &Flow<L>,
    ) -> Result<(), DropReason> {
        if !self.serves(state, flow.subscriber()) {
            return Err(DropReason::NoFlow);
        }
        let is_invited = side == Side::Outside
            && flow.shares_port()
            && self.grant_to_caller(state, syn, flow.inside()).is_ok();
        self.admit(side, syn, is_invited.then(|| flow.inside()))
    }

    /// Whether a packet may open a flow, if there is room. One from outside has an `inviter` if the NAT's filtering lets it in to that end.
    #[inline(always)]
    pub(super) fn admit(
        &self,
        side: Side,
        headers: &Headers<L::End>,
        inviter: Option<L::End>,
    ) -> Result<(), DropReason> {
        let is_first = matches!(
            headers.transport,
            Transport::Tcp(Segment { kind: Kind::Syn { .. }, acknowledgement: None, .. })
                | Transport::Udp
                | Transport::EchoRequest
                | Transport::Tunnel(_)
        );
        let (ends, on_hit) = ([headers.source, headers.destination], |rule| self.rule_hits.count(rule));
        match side {
            _ if is_first => {}
            Side::Inside => return Err(DropReason::NoFlow),
            Side::Outside => return Err(self.plan.reason_for_no_flow(ends[1].address())),
        }
        let receiver = inviter.filter(|_| side == Side::Outside).unwrap_or(ends[1]);
        self.infrastructure.check(ends[0].address(), receiver.address())?;
        self.plan.admits(side, headers.protocol(), ends, inviter, on_hit)
    }

    /// Whether the limits have room for a flow.
    #[inline(always)]
    fn admit_to_room(
        &self,
        state: &mut State<'_, L>,
        side: Side,
        headers: &Headers<L::End>,
        Allowed { inside, mut ended }: Allowed<L>,
    ) -> Result<Admitted<L>, DropReason> {
        if side == Side::Outside {
            ended = ended_for_caller(self, state, headers, inside, ended)?;
        }
        let (subscriber, replaced) = (self.plan.subscriber_name_at(inside), ended.as_ref().map(|(_, it)| it));
        if let Some(earlier) = replaced.map(Flow::subscriber).filter(|&it| it != subscriber.id()) {
            // A connection that inherits its record is logged as that one's.
            self.check_room_in_log(state, side, self.plan.class_of(earlier))?;
        }
        if self.has_invitations_room(state, side, headers, subscriber.id())? {
            return Ok(Admitted { inside, subscriber, ended, metered: None });
        }
        let is_called = side == Side::Outside && self.is_called(state, headers, inside);
        let metered = self.check_room(state, side, headers, subscriber.id(), replaced, is_called)?;
        if side == Side::Outside && !self.inbound_may_reach(state, headers, inside) {
            return Err(DropReason::InboundShare);
        }
        Ok(Admitted { inside, subscriber, ended, metered })
    }

    /// Whether a packet from `side` is an FTP server's call, which has the room that its invitation was given. It fails if the log has none.
    #[inline(always)]
    pub(super) fn has_invitations_room(
        &self,
        state: &mut State<'_, L>,
        side: Side,
        headers: &Headers<L::End>,
        subscriber: SubscriberId,
    ) -> Result<bool, DropReason> {
        match side == Side::Outside && self.ftp_invitation(state, headers).is_some() {
            true => self.check_room_in_log(state, side, self.plan.class_of(subscriber)).map(|()| true),
            false => Ok(false),
        }
    }

    /// Gives a flow its external end, and writes the records that go with that. Its own is left to the caller.
    #[inline(always)]
    fn map(
        &mut self,
        state: &mut State<'_, L>,
        side: Side,
        headers: &Headers<L::End>,
        admitted: &Admitted<L>,
        packet: &[u8],
    ) -> Result<(Flow<L>, Place), DropReason> {
        let &Admitted { inside, subscriber, ended, .. } = admitted;
        let grant = self.grant(state, side, headers, inside, ended.as_ref().map(|(_, it)| it))?;
        let prefix = self.prefix_for_new_flow(state, headers, inside, packet)?;
        match (grant, ended) {
            // A connection that may live has another external end.
            (Grant::Inherited, Some((_, other)))
                if side == Side::Outside
                    && other.is(Protocol::Tcp)
                    && other.external() != headers.destination =>
            {
                if !self.has_room_to_wait(state, &{ *headers }, inside) {
                    return Err(DropReason::NoFlow);
                }
                if let Some(forward) = self.usable_forward(state, side, headers) {
                    self.join_forward(state, forward, side, 0)?;
                }
                let translated = headers.destination.ipv4().filter(|_| headers.destination != inside);
                let port = translated.map_or(Port::None, Port::Shared);
                Ok((admitted.record(side, headers, prefix, port), Place::Waiting))
            }
            (Grant::Inherited, Some((slot, ended))) => {
                Ok((ended.reopened_by(side, headers).with_nat64_prefix(prefix), Place::Inherited(slot)))
            }
            (Grant::Invitation(slot), _) if side == Side::Outside => {
                let flow = state.get(slot).called_by(headers).with_nat64_prefix(prefix);
                if let Some((slot, _)) = ended {
                    self.make_way(state, slot, &flow);
                    if flow.is(Protocol::Tcp) {
                        self.data_ports.note((headers.source.address(), headers.source.port()).into());
                    }
                }
                Ok((flow, Place::Inherited(slot)))
            }
            (_, Some((_, ended))) if ended.holds_port() && state.vacancies() == 0 => {
                Err(DropReason::TableFull)
            }
            _ => {
                let flow = admitted.record(side, headers, prefix, Port::None);
                let flow = self.with_granted_port(state, flow, subscriber, headers.protocol(), grant)?;
                if let Some((slot, _)) = ended {
                    self.make_way(state, slot, &flow);
                }
                Ok((flow, Place::Vacant))
            }
        }
    }
}

/// The flow that one from outside takes the place of, if any. The packet has `found` it, unless it has another external end. The
/// subscriber's packets would look alike in both, so the caller is then refused unless that flow
/// [may be displaced](Middlebox::may_be_displaced).
#[inline(never)]
fn ended_for_caller<L: Layout>(
    middlebox: &Middlebox<L>,
    state: &mut State<'_, L>,
    headers: &Headers<L::End>,
    inside: L::End,
    found: Option<(Slot, Flow<L>)>,
) -> Result<Option<(Slot, Flow<L>)>, DropReason> {
    // A resting tunnel that has been set aside keeps its outside key, and may have given its inside key to another.
    if found.is_some_and(|(_, it)| !it.is_tunnel() || it.inside() == inside) {
        return Ok(found);
    }
    match mapping::find(state, Side::Inside, &Flow::opened_by(Side::Outside, headers, inside, Port::None)) {
        Some((_, other))
            if middlebox.is_live(state, &other) && !middlebox.may_be_displaced(state, &other, headers) =>
        {
            Err(DropReason::NoFlow)
        }
        other => Ok(other.or(found)),
    }
}
