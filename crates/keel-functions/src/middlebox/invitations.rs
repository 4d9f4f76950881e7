//! How a gateway lets one server call one port. It changes nothing about any mapping, or for any other caller.
//!
//! | | The *invitation* is | It admits | A call |
//! |---|---|---|---|
//! | FTP | A flow that Keel opens to the server's port 0, with a port of its own | One call, within a minute | Takes its record, and so its place in the subscriber's own quota |
//! | TFTP | The request's flow, whose port is shared | Any port of the server, for a minute after each request | Is a flow from outside like any other |
//!
//! A request's flow may be older than the gateway, or than the loss of its port's forward, and so have no port to share. The call then takes its record.

use std::net::SocketAddrV4;

use keel_packet::tcp::{Kind, Segment};
use keel_packet::{Endpoint, Headers, Protocol, Transport};
use keel_state::{Side, Slot};

use super::Middlebox;
use super::placeholder::Wanted;
use super::ports::Grant;
use crate::ftp::DATA_PORT;
use crate::nat::address_for;
use crate::plan::{INVITATION_MS, TFTP_PORT, Translation};
use crate::{DropReason, Filtering, Flow, Forward, Gateway, Layout, Mapping, State, flow, former};

impl<L: Layout> Flow<L> {
    /// Whether it is an invitation of FTP's that has had no call.
    #[inline]
    pub(crate) fn is_invitation(&self) -> bool {
        self.is_flow() && self.is(Protocol::Tcp) && self.remote().port() == 0 && self.packets() == 0
    }

    /// The flow that an invitation becomes by the server's `call`.
    pub(super) fn called_by(self, call: &Headers<L::End>) -> Self {
        let flow = self.with_remote_port(call.source.port());
        match call.protocol() {
            Protocol::Tcp => flow.with_connection_of(&self.reopened_by(Side::Outside, call)),
            _ => flow.reopened_by(Side::Inside, call),
        }
    }
}

impl<L: Layout> Middlebox<L> {
    /// Lets the server of a `control` connection call the subscriber's `port`, and returns that port's external end. It fails unless the
    /// call would get in.
    pub(super) fn invite(
        &mut self,
        state: &mut State<'_, L>,
        control: (&Headers<L::End>, &[u8]),
        port: u16,
    ) -> Result<SocketAddrV4, DropReason> {
        let wanted = Wanted::new(control, Protocol::Tcp, port, control.0.destination.with_port(0));
        self.check_policy()?;
        let Headers { source: inside, destination: server, .. } = wanted.headers;
        // The rules are asked before a port is drawn, which the inside one stands for, and again afterwards.
        let grant = self.grant(state, Side::Inside, &wanted.headers, inside, None)?;
        let likely = match grant {
            Grant::Forward(Forward { external, .. }) | Grant::Mapping(external, ..) => external,
            Grant::Own(Translation { pool, .. }) | Grant::NewMapping(Translation { pool, .. }, _) => {
                let address = self.plan.nat.as_ref().and_then(|nat| {
                    address_for(nat, pool, state.shard(), state.derived(), self.plan.subscriber_at(inside))
                });
                SocketAddrV4::new(address.ok_or(DropReason::PoolFull)?, port)
            }
            _ => return Err(DropReason::Untranslatable),
        };
        if !self.plan.lets_server_call(server, [inside, likely.into()]) {
            return Err(DropReason::Rule);
        }
        let flow = match self.prolong(state, &wanted)? {
            Some(flow) => flow,
            None => {
                let spare = self.last_transfer(state, [inside, server], grant);
                self.open_wanted(state, &wanted, spare)?
            }
        };
        state.end_step();
        if !flow.is_invitation() || !self.plan.lets_server_call(server, [inside, flow.external()]) {
            self.end(state, &flow);
            return Err(DropReason::Rule);
        }
        Ok(flow.as_ipv4().external())
    }

    /// The flow of the last transfer between an `inside` end and a `server`, if that is over and an invitation with this `grant` can have its port.
    /// The next call would end it anyway, and a client with few data ports would leave a port to rest for each file.
    fn last_transfer(
        &self,
        state: &mut State<'_, L>,
        [inside, server]: [L::End; 2],
        grant: Grant,
    ) -> Option<(Slot, Flow<L>)> {
        let Grant::Own(translation) = grant else { return None };
        let slot = self.far_ends(server).find_map(|server| {
            let key = flow::pack::<L>(Side::Inside, Protocol::Tcp, [inside, server], false);
            state.find(flow::index_for(Side::Inside), key)
        })?;
        let last = state.get(slot);
        (last.holds_port()
            && (last.remote().port() == DATA_PORT || last.client() == Side::Outside)
            && (last.is_resting() || last.is_finished())
            && !former::is_any_left(state, &last)
            && self.plan.has_subscriber_of(&last)
            && self.gets_port_back(state, translation, &last))
        .then_some((slot, last))
    }

    /// The ends that a connection to `remote` is likely to have there. That is itself, unless it is an invitation's.
    pub(super) fn far_ends(&self, remote: L::End) -> impl Iterator<Item = L::End> + use<L> {
        let ports = match remote.port() {
            0 => [Some(DATA_PORT), self.data_ports.of(remote.address())],
            port => [Some(port), None],
        };
        ports.into_iter().flatten().map(move |port| remote.with_port(port))
    }

    /// The `translation` of the flow that a packet from inside opens, if that is to be an invitation.
    #[cold]
    pub(super) fn for_gateway(&self, translation: Translation, gateway: Gateway) -> Translation {
        let with = |mapping, filtering| Translation { mapping, filtering, ..translation };
        match (gateway, translation.filtering) {
            // A node of that format, which may yet take over, lets a server in only by the filtering.
            (_, Filtering::AddressAndPortDependent) if self.format.runtime < 17 => {
                with(Mapping::EndpointIndependent, Filtering::AddressDependent)
            }
            _ if self.format.runtime < 17 => translation,
            (Gateway::Ftp, _) => with(Mapping::PerFlow, Filtering::AddressAndPortDependent),
            (Gateway::Tftp, filtering) => with(Mapping::EndpointIndependent, filtering),
        }
    }

    /// The invitation that a packet from outside follows, if it is a SYN.
    #[inline(never)]
    pub(super) fn ftp_invitation(
        &self,
        state: &mut State<'_, L>,
        headers: &Headers<L::End>,
    ) -> Option<(Slot, Flow<L>)> {
        let Transport::Tcp(Segment { kind: Kind::Syn { .. }, acknowledgement: None, .. }) = headers.transport
        else {
            return None;
        };
        self.flow_to_server(state, headers, Gateway::Ftp, 0).filter(|(_, it)| it.is_invitation())
    }

    /// The inside end that has invited the sender of a packet from outside.
    pub(super) fn inviter_by_gateway(
        &self,
        state: &mut State<'_, L>,
        headers: &Headers<L::End>,
    ) -> Option<L::End> {
        let invitation = self.ftp_invitation(state, headers).or_else(|| self.tftp_request(state, headers));
        invitation.map(|(_, it)| it.inside())
    }

    /// The request of the last minute that a packet from outside may answer.
    pub(super) fn tftp_request(
        &self,
        state: &mut State<'_, L>,
        headers: &Headers<L::End>,
    ) -> Option<(Slot, Flow<L>)> {
        if headers.protocol() != Protocol::Udp {
            return None;
        }
        // It is a query, which only its subscriber prolongs.
        self.flow_to_server(state, headers, Gateway::Tftp, TFTP_PORT)
            .filter(|(_, it)| it.is_translated() && self.plan.idle_ms(state.now(), it) < INVITATION_MS as i32)
    }

    /// The live flow that a subscriber with this `gateway` has opened from a packet's destination to this `port` of its source.
    fn flow_to_server(
        &self,
        state: &mut State<'_, L>,
        headers: &Headers<L::End>,
        gateway: Gateway,
        port: u16,
    ) -> Option<(Slot, Flow<L>)> {
        if !self.plan.has_gateway_for_any(gateway) {
            return None;
        }
        let ends = [headers.source.with_port(port), headers.destination];
        let key = flow::pack::<L>(Side::Outside, headers.protocol(), ends, false);
        let slot = state.find(flow::index_for(Side::Outside), key)?;
        let flow = state.get(slot);
        (flow.opener() == Side::Inside
            && self.is_live(state, &flow)
            && self.plan.has_gateway(flow.subscriber(), gateway))
        .then_some((slot, flow))
    }
}
