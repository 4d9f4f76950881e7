//! Which external address and port a new flow gets.
//!
//! Records outlast the policy that made them: flows that have ended, resting ports, mappings. Only [`Middlebox::grant`] decides
//! whether a new flow may use one, and it goes by today's policy.

use std::net::SocketAddrV4;

use keel_packet::{Endpoint, Headers, Protocol};
use keel_state::{Side, Slot, Store};

use super::Middlebox;
use crate::flow::{Port, Sharer};
use crate::mapping::SharedPort;
use crate::plan::Translation;
use crate::{
    DropReason, Filtering, Flow, Forward, Layout, Note, Occupancy, State, SubscriberName, block_log, former,
    mapping,
};

/// Where a new flow's external end is to come from.
#[derive(Clone, Copy)]
pub(super) enum Grant {
    /// The ended flow with the same two ends, whose record it takes too. No other flow could be confused by that.
    Inherited,
    Untranslated,
    Forward(Forward),
    /// The mapping that its inside end has, in this slot.
    Mapping(SocketAddrV4, Filtering, Slot),
    /// A free port for a new mapping. A resting one that its inside end may not have again is in this slot.
    NewMapping(Translation, Option<Slot>),
    /// The [invitation](super::invitations) in this slot, whose record it takes too.
    Invitation(Slot),
    /// A free port for itself.
    Own(Translation),
}

impl<L: Layout> Middlebox<L> {
    /// For the flow that a packet from `side` opens for `inside`, in place of an `ended` one if there is one. It changes nothing.
    ///
    /// The flow inherits only what it could have anyway, unless a TCP connection may still live there. That needs its translation,
    /// and a flow has only one.
    #[inline(always)]
    pub(super) fn grant(
        &self,
        state: &mut State<'_, L>,
        side: Side,
        headers: &Headers<L::End>,
        inside: L::End,
        ended: Option<&Flow<L>>,
    ) -> Result<Grant, DropReason> {
        if ended.is_some_and(|ended| self.may_have_connection(state, ended)) {
            return Ok(Grant::Inherited);
        }
        let grant = self.grant_afresh(state, side, headers, inside)?;
        let Some(ended) = ended.filter(|ended| self.plan.has_subscriber_of(ended)) else { return Ok(grant) };
        let has_it = match grant {
            Grant::Untranslated => !ended.is_translated(),
            Grant::Forward(Forward { external, .. }) | Grant::Mapping(external, ..) => {
                ended.shares_port() && ended.as_ipv4().external() == external
            }
            Grant::Own(translation) => ended.holds_port() && self.gets_port_back(state, translation, ended),
            Grant::Invitation(_) => ended.external() == headers.destination,
            Grant::Inherited | Grant::NewMapping(..) => false,
        };
        Ok(if has_it { Grant::Inherited } else { grant })
    }

    /// A record as commands see it, with [what the policy asks](crate::Plan::has_outdated_mapping) of the port that it shares.
    pub fn listed(&self, store: &Store<Flow<L>, Occupancy>, record: &Flow<L>) -> Flow<L> {
        let listed = store.derived().listed(record);
        if listed.listed_sharer() != Some(Sharer::Mapping) {
            return listed;
        }
        let filtering = self.plan.class_of(record.subscriber()).translation.map(|it| it.filtering);
        listed.marked_with_old_filtering(
            mapping::shared_by(store, record).is_some_and(|it| Some(it.filtering()) != filtering),
        )
    }

    /// Whether a new connection would have the external end of `flow`.
    #[inline(never)]
    pub(super) fn may_inherit(
        &self,
        state: &mut State<'_, L>,
        side: Side,
        headers: &Headers<L::End>,
        flow: &Flow<L>,
    ) -> bool {
        matches!(self.grant(state, side, headers, flow.inside(), Some(flow)), Ok(Grant::Inherited))
    }

    #[inline(always)]
    fn grant_afresh(
        &self,
        state: &mut State<'_, L>,
        side: Side,
        headers: &Headers<L::End>,
        inside: L::End,
    ) -> Result<Grant, DropReason> {
        let Some(translation) = self.plan.translation(side, headers) else { return Ok(Grant::Untranslated) };
        if side == Side::Outside {
            return self.grant_to_caller(state, headers, inside);
        } else if let Some(forward) = self.usable_forward(state, side, headers) {
            return Ok(Grant::Forward(forward));
        }
        let translation = match self.plan.gateway_for(inside, headers.protocol(), headers.destination.port())
        {
            Some(gateway) => self.for_gateway(translation, gateway),
            None => translation,
        };
        if headers.protocol().is_tunnel() || !translation.shares_ports() {
            return Ok(Grant::Own(translation));
        }
        let Some((slot, mapping)) = mapping::of(state, headers.protocol(), inside) else {
            return Ok(Grant::NewMapping(translation, None));
        };
        let is_its_own = self.plan.has_subscriber_of(&mapping);
        match mapping.is_resting() {
            true if !is_its_own || !self.gets_port_back(state, translation, &mapping) => {
                Ok(Grant::NewMapping(translation, Some(slot)))
            }
            // An end has one mapping, and the flows of this one are forbidden, and wait for a `--rejudge` to end them.
            false if !is_its_own => Err(DropReason::NoFlow),
            _ => Ok(Grant::Mapping(mapping.as_ipv4().external(), mapping.filtering(), slot)),
        }
    }

    /// By what the port that a packet from outside is for leads to an `inside` end today, if it does. The caller gets that port or none.
    ///
    /// This is all that a new connection needs on the ends of an earlier one. Any other flow also needs an [inviter](Self::inviter).
    #[inline(never)]
    pub(super) fn grant_to_caller(
        &self,
        state: &mut State<'_, L>,
        headers: &Headers<L::End>,
        inside: L::End,
    ) -> Result<Grant, DropReason> {
        let forward = self.usable_forward(state, Side::Outside, headers);
        if let Some((slot, _)) = self.ftp_invitation(state, headers).filter(|(_, it)| it.inside() == inside) {
            return Ok(Grant::Invitation(slot));
        } else if let Some(forward) = forward.filter(|it| inside == it.inside.into()) {
            return Ok(Grant::Forward(forward));
        }
        let Some((slot, mapping)) = mapping::of(state, headers.protocol(), inside)
            .filter(|(_, it)| it.external() == headers.destination)
        else {
            let request = self.tftp_request(state, headers);
            let request = request.filter(|(_, it)| it.inside() == inside && self.plan.has_subscriber_of(it));
            return request.map(|(slot, _)| Grant::Invitation(slot)).ok_or(DropReason::NoFlow);
        };
        let translation = self.plan.class_of(mapping.subscriber()).translation;
        let has_port = self.plan.has_subscriber_of(&mapping)
            && (!mapping.is_resting()
                || translation.is_some_and(|it| self.may_have_port_again(state, it, &mapping)));
        has_port
            .then(|| Grant::Mapping(mapping.as_ipv4().external(), mapping.filtering(), slot))
            .ok_or(DropReason::NoFlow)
    }

    /// Whether the inside end of a record that has ended is given its port again. One of the overflow is not, once its subscriber's own
    /// range has a free block.
    #[inline(never)]
    pub(super) fn gets_port_back(
        &self,
        state: &State<'_, L>,
        translation: Translation,
        record: &Flow<L>,
    ) -> bool {
        let (occupancy, port) = (state.derived(), record.as_ipv4().external().port());
        let has_room_in_range = || {
            let nat = self.plan.nat.as_ref()?;
            let own = nat.reserved.ports_of(record.subscriber())?;
            let (place, blocks) = (occupancy.place_of(nat, own.address())?, nat.blocks_within(own.ports()));
            let has_free_block =
                occupancy.ports().free_blocks().count_taken_among(place, blocks.clone()) < blocks.len();
            Some(has_free_block && own.part_around(nat.logged_block_around(port)).is_none())
        };
        self.may_have_port_again(state, translation, record) && has_room_in_range() != Some(true)
    }

    /// Whether a record's port is one that its subscriber could be given now: of the right kind, on the address that it keeps, and in
    /// no block that the policy keeps for another use.
    pub(super) fn may_have_port_again(
        &self,
        state: &State<'_, L>,
        translation: Translation,
        record: &Flow<L>,
    ) -> bool {
        let (occupancy, external) = (state.derived(), record.as_ipv4().external());
        let is_of_kind = record.is_flow() || SharedPort::of(*record).filtering() == translation.filtering;
        let Some(nat) = self.plan.nat.as_ref() else { return false };
        is_of_kind
            && !nat.is_kept_from(record.subscriber().ipv4(), external)
            && (occupancy.holding_of(&self.plan, record.subscriber()))
                .zip(occupancy.place_of(nat, *external.ip()))
                .is_some_and(|(holding, place)| holding.is_on(place))
    }

    /// A new `flow` that inherits nothing, with the external end that it was granted. If that is a port, there is room for its record.
    #[inline(always)]
    pub(super) fn with_granted_port(
        &mut self,
        state: &mut State<'_, L>,
        flow: Flow<L>,
        subscriber: SubscriberName,
        protocol: Protocol,
        grant: Grant,
    ) -> Result<Flow<L>, DropReason> {
        let records = 1 + mapping::RECORDS;
        let (external, filtering, found) = match grant {
            Grant::Inherited | Grant::Untranslated | Grant::Invitation(_) => return Ok(flow),
            Grant::Forward(forward) => return self.with_forwarded_port(state, flow, forward),
            Grant::Own(translation) if protocol.is_tunnel() => {
                return Ok(flow.with_port(Port::Own(self.take_port_for_tunnel(state, translation, flow)?)));
            }
            Grant::Own(translation) => {
                return Ok(flow.with_port(Port::Own(self.take_port(
                    state,
                    translation,
                    subscriber,
                    protocol,
                    1,
                )?)));
            }
            Grant::Mapping(..) if state.vacancies() < records => return Err(DropReason::TableFull),
            Grant::Mapping(external, filtering, slot) => (external, filtering, Some(slot)),
            Grant::NewMapping(translation, resting) => {
                let external = self.take_port(state, translation, subscriber, protocol, records)?;
                if let Some(slot) = resting {
                    let aside = state.get(slot).set_aside();
                    state.update(slot, &aside);
                }
                (external, translation.filtering, None)
            }
        };
        let flow = flow.with_port(Port::Shared(external));
        mapping::join(state, found, filtering, &{ flow });
        Ok(flow)
    }

    /// A free port. The caller must give it to one of the `records` that it then inserts, for which there is room.
    #[inline(always)]
    pub(super) fn take_port(
        &mut self,
        state: &mut State<'_, L>,
        translation: Translation,
        subscriber: SubscriberName,
        protocol: Protocol,
        records: usize,
    ) -> Result<SocketAddrV4, DropReason> {
        let nat = self.plan.nat.as_ref().expect("only a NAT has ports");
        let (external, is_new_block) =
            self.chooser.choose(nat, translation, state.shard(), state.derived(), subscriber, protocol)?;
        self.account_for_port(state, subscriber, external, is_new_block, records).map(|()| external)
    }

    /// Checks for room for the `records` that come with an `external` port, and logs its block if that is new.
    #[inline(always)]
    pub(super) fn account_for_port(
        &mut self,
        state: &mut State<'_, L>,
        subscriber: SubscriberName,
        external: SocketAddrV4,
        is_new_block: bool,
        records: usize,
    ) -> Result<(), DropReason> {
        let nat = self.plan.nat.as_ref().expect("only a NAT has ports");
        let is_unlogged = is_new_block && !self.is_in_logged_run(state, subscriber, external)?;
        let log = self.plan.log.as_ref().filter(|_| is_unlogged);
        if state.vacancies() < records + log.map_or(0, |_| block_log::room_to_assign(state)) {
            return Err(DropReason::TableFull);
        }
        if let Some(log) = log {
            block_log::assign(state, log, self.log_time_ms(state), subscriber, nat.block_of(external))?;
        } else if is_unlogged && state.derived().has_log() {
            block_log::count::end(state, self.log_time_ms(state));
        }
        self.notes.add(Note::BlocksAssigned, is_new_block.into());
        Ok(())
    }

    /// Whether a flow has a TCP connection that may still live, be it its own or a former one.
    pub(super) fn may_have_connection(&self, state: &State<'_, L>, flow: &Flow<L>) -> bool {
        flow.is(Protocol::Tcp)
            && (self.is_live(state, flow) && flow.tcp.is_answered() && !flow.is_finished()
                || former::is_any_left(state, flow))
    }
}
