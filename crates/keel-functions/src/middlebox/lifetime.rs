//! How a flow opens and gets its port, and how it ends and gives that back.

use std::net::SocketAddrV4;

use keel_packet::icmp_error::Complaint;
use keel_packet::tcp::{Kind, Segment};
use keel_packet::{Headers, Protocol, Transport};
use keel_state::{Side, Slot};

use super::Middlebox;
use crate::flow::{self, Class, Port};
use crate::{DropReason, Flow, Note, State, block_log, mapping};

impl Middlebox {
    /// Whether a packet may open a flow, if there is room. One from outside `is_invited` if the NAT's filtering lets it in.
    pub(super) fn admit(&self, side: Side, headers: &Headers, is_invited: bool) -> Result<(), DropReason> {
        let is_first = matches!(
            headers.transport,
            Transport::Tcp(Segment { kind: Kind::Syn { .. }, acknowledgement: None, .. })
                | Transport::Udp
                | Transport::EchoRequest
        );
        if !is_first || side == Side::Outside && !is_invited && self.plan.translates(side, headers) {
            return Err(DropReason::NoFlow);
        }
        self.plan.firewall.as_ref().map_or(Ok(()), |firewall| firewall.admit(side, headers, is_invited))
    }

    /// The inside end of the flow that a packet may open.
    #[inline]
    pub(super) fn inside_end(
        &self,
        state: &mut State<'_>,
        side: Side,
        headers: &Headers,
    ) -> Result<SocketAddrV4, DropReason> {
        let inviter = match (side, &self.plan.nat) {
            (Side::Outside, Some(nat)) => mapping::inviter(state, nat.filtering, headers),
            _ => None,
        };
        self.admit(side, headers, inviter.is_some())?;
        Ok(inviter.unwrap_or(flow::local_and_remote(side, headers).0))
    }

    /// The flow that a packet opens. It inherits the port of an `ended` flow with the same two ends, which
    /// no other flow could be confused by.
    #[inline(never)]
    pub(super) fn open(
        &mut self,
        state: &mut State<'_>,
        side: Side,
        headers: &Headers,
        ended: Option<Flow>,
        packet: &[u8],
    ) -> Result<Flow, DropReason> {
        let inside = self.inside_end(state, side, headers)?;
        let opened = match ended {
            Some(ended) if !ended.is_resting() => Ok(ended.reopened_by(side, headers)),
            _ => state.derived().check_room_for(&self.plan, *inside.ip(), side).and_then(|()| match ended {
                Some(ended) => Ok(ended.reopened_by(side, headers)),
                None => self.create(state, side, headers, inside),
            }),
        };
        if opened.is_err() && side == Side::Inside {
            self.complain(state, side, packet, Complaint::HostUnreachable);
        }
        opened
    }

    #[inline]
    fn create(
        &mut self,
        state: &mut State<'_>,
        side: Side,
        headers: &Headers,
        inside: SocketAddrV4,
    ) -> Result<Flow, DropReason> {
        let protocol = headers.protocol();
        // A remote end that is bypassed can reach an endpoint at two addresses, but the answers would look alike.
        if side == Side::Outside
            && mapping::find(state, Side::Inside, &Flow::opened_by(side, headers, inside, Port::None))
                .is_some()
        {
            return Err(DropReason::NoFlow);
        }
        let Some(nat) = self.plan.nat.as_ref().filter(|_| self.plan.translates(side, headers)) else {
            return Ok(Flow::opened_by(side, headers, inside, Port::None));
        };
        if !nat.shares_ports {
            let external = self.take_port(state, inside, protocol, 1)?;
            return Ok(Flow::opened_by(side, headers, inside, Port::Own(external)));
        }
        let (filtering, records) = (nat.filtering, 1 + mapping::RECORDS);
        let external = match mapping::external_of(state, protocol, inside) {
            Some(_) if state.vacancies() < records => return Err(DropReason::TableFull),
            Some(external) => external,
            None => self.take_port(state, inside, protocol, records)?,
        };
        let flow = Flow::opened_by(side, headers, inside, Port::Shared(external));
        mapping::join(state, filtering, &flow);
        Ok(flow)
    }

    /// A free port. The caller must give it to one of the `records` that it then inserts, for which there is room.
    #[inline]
    fn take_port(
        &mut self,
        state: &mut State<'_>,
        inside: SocketAddrV4,
        protocol: Protocol,
        records: usize,
    ) -> Result<SocketAddrV4, DropReason> {
        let nat = self.plan.nat.as_ref().expect("only a NAT has ports");
        let (external, is_new_block) =
            self.chooser.choose(nat, state.shard(), state.derived(), *inside.ip(), protocol)?;
        let log = self.plan.log.as_ref().filter(|_| is_new_block);
        if state.vacancies() < records + log.map_or(0, |_| block_log::RECORDS) {
            return Err(DropReason::TableFull);
        }
        if let Some(log) = log {
            block_log::assign(state, log, self.calendar_ms, *inside.ip(), nat.block_of(external))?;
        }
        self.notes.add(Note::BlocksAssigned, is_new_block.into());
        Ok(external)
    }

    /// Ends the flow with the ends of `flow` as if it had timed out, and returns whether it was live.
    pub fn end(&mut self, state: &mut State<'_>, flow: &Flow) -> bool {
        let Some((slot, flow)) = mapping::find(state, Side::Inside, flow).filter(|_| flow.is_flow()) else {
            return false;
        };
        if !flow.is_resting() || self.plan.is_retired(*flow.external().ip()) {
            self.time_out(state, slot);
        }
        !flow.is_resting()
    }

    pub(super) fn time_out(&mut self, state: &mut State<'_>, slot: Slot) {
        let record = state.get(slot);
        match (record.class(), &self.plan.nat, &self.plan.log) {
            (Class::Flow, ..) if record.holds_port() => self.retire(state, slot, record),
            (Class::Flow, Some(nat), _) if record.shares_port() => {
                state.remove(slot);
                if let Some((slot, unused)) = mapping::leave(state, nat.filtering, &record) {
                    self.retire(state, slot, unused);
                }
            }
            (Class::Mapping, ..) if record.is_resting() => self.retire(state, slot, record),
            (Class::Mapping | Class::Permit, ..) => mapping::keep(state, slot, record),
            (Class::Block, _, Some(log)) => block_log::renew(state, log, self.calendar_ms, slot),
            (Class::Event, _, Some(log)) => block_log::repeat(state, log, self.calendar_ms, slot),
            _ => state.remove(slot),
        }
    }

    /// Lets a record's port rest, or frees it if it has.
    #[inline]
    fn retire(&mut self, state: &mut State<'_>, slot: Slot, mut record: Flow) {
        let nat = self.plan.nat.as_ref().expect("only a NAT has ports");
        // Nobody else will get a retired address's port, and resting would keep the subscriber on that address.
        let rests = !nat.port_rest.is_zero()
            && state.derived().resting() < nat.resting_limit
            && !nat.is_retired(*record.external().ip());
        if rests && !record.is_resting() {
            record.rest_until(state.now().after(nat.port_rest));
            return state.update(slot, &record);
        }
        state.remove(slot);
        if let Some(log) = &self.plan.log
            && state.derived().is_block_free(record.external())
        {
            block_log::release(state, log, self.calendar_ms, nat.block_of(record.external()));
        }
    }
}
