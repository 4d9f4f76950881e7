//! The server of PCP and NAT-PMP. A request is a packet of its subscriber's shard, and its answer waits in the gate. So nothing is granted
//! that a failure could undo.

use std::net::{Ipv4Addr, SocketAddrV4};

use keel_packet::{Endpoint, Headers, ipv4, udp};
use keel_state::Side;

use super::Middlebox;
use super::placeholder::Wanted;
use crate::pacer::Budget;
use crate::pcp::{self, Failure, Granted, Message, Request, Wish};
use crate::{DropReason, Layout, Note, Realm, State};

impl From<DropReason> for Failure {
    fn from(reason: DropReason) -> Self {
        use DropReason::*;
        match reason {
            Quota | ClosedQuota | RateLimit => Self::OverQuota,
            PoolFull | TableFull | SubscribersFull | BacklogFull | OldPolicy => Self::NoResources,
            _ => Self::NotAuthorized,
        }
    }
}

impl<L: Layout> Middlebox<L> {
    /// For a whole packet from inside to `pcp.address`.
    pub(super) fn serve_pcp(
        &mut self,
        state: &mut State<'_, L>,
        headers: &Headers<L::End>,
        packet: &[u8],
    ) -> Result<(), DropReason> {
        let datagram = udp::Datagram::parse_ip(packet)
            .filter(|it| it.to.port() == pcp::PORT && ipv4::is_routable(*it.from.ip()));
        let udp::Datagram { from, to, payload } =
            datagram.filter(|_| udp::has_valid_checksum(packet)).ok_or(DropReason::NoPcpRequest)?;
        let message = Message::new(&packet[payload]).ok_or(DropReason::NoPcpRequest)?;
        self.check_policy()?;
        self.infrastructure.check(headers.source.address(), headers.source.address())?;
        let (subscriber, realm) = (self.plan.subscriber_at(headers.source), Realm::of(headers.source));
        if !self.pacer.allows(state.shard(), Side::Inside, Budget::Pcp, subscriber, state.now()) {
            return Err(DropReason::RateLimit);
        }
        let (client, request) = (*from.ip(), message.request(*from.ip()));
        let is_served = realm.is_none() && self.plan.may_lease(state.shard(), client);
        let mut outcome = request.and_then(|request| match request {
            Request::Announce => Ok(Granted::NOTHING),
            _ if !is_served => Err(Failure::NotAuthorized),
            Request::Address => self.address_for(state, client),
            Request::Map(wish) => self.lease(state, (headers, packet), client, wish),
            Request::UnmapAll(protocol) => self.end_leases(state, client, protocol),
            Request::Peer(wish, remote) => self.peer(state, (headers, packet), wish, remote),
        });
        state.end_step();
        // A flow may still be on an address that its subscriber has left.
        let told =
            outcome.ok().filter(|_| !matches!(request, Ok(Request::Peer(..)))).unwrap_or(Granted::NOTHING);
        let is_forward = matches!(request, Ok(Request::Map(wish)) if told.lifetime_s > 0
            && self.lease_at(state, Side::Outside, wish.protocol, told.external).is_none());
        let epoch_s =
            is_served.then(|| self.epoch_s(state, client, (*told.external.ip(), is_forward))).flatten();
        if epoch_s.is_none() && request == Ok(Request::Address) {
            outcome = outcome.and(Err(Failure::NoResources));
        }
        self.notes.count(if outcome.is_ok() { Note::PcpRequestsGranted } else { Note::PcpRequestsRefused });
        let answer = message.answer(outcome, epoch_s.unwrap_or(0));
        let answer = [&udp::headers(to, from, answer.len())[..], &answer].concat();
        self.emit_into(state, Side::Inside, realm, &answer, self.plan.path.mtu);
        Ok(())
    }

    /// The address that a subscriber's next mapping would have.
    fn address_for(&mut self, state: &State<'_, L>, subscriber: Ipv4Addr) -> Result<Granted, Failure> {
        let (nat, translation) = self
            .plan
            .nat
            .as_ref()
            .zip(self.plan.class_of(subscriber).translation)
            .ok_or(Failure::NotAuthorized)?;
        let address =
            crate::nat::address_for(nat, translation.pool, state.shard(), state.derived(), subscriber.into());
        Ok(Granted { external: SocketAddrV4::new(address.ok_or(Failure::NoResources)?, 0), lifetime_s: 0 })
    }

    /// Opens or prolongs a flow as a packet of it would, by the same rules. So it needs no nonce, and can shorten nothing.
    fn peer(
        &mut self,
        state: &mut State<'_, L>,
        request: (&Headers<L::End>, &[u8]),
        wish: Wish,
        remote: SocketAddrV4,
    ) -> Result<Granted, Failure> {
        let wanted = Wanted::new(request, wish.protocol, wish.inside_port, remote.into());
        let (flow, left_ms) = match self.prolong(state, &wanted)? {
            Some(before) => (before, before.deadline.millis_since(state.now()).max(0) as u32),
            None => {
                let inside = self.inside_end(state, Side::Inside, &wanted.headers)?;
                let next = self.address_for(state, *inside.ipv4().ok_or(Failure::NotAuthorized)?.ip())?;
                // No port is drawn to order.
                wish.check(next.external)?;
                (self.open_wanted(state, &wanted, None)?, 0)
            }
        };
        let lifetime_s = wish.lifetime_s.max(1).min(self.plan.idle_timeout(&flow).millis() / 1000);
        Ok(Granted { external: flow.as_ipv4().external(), lifetime_s: lifetime_s.max(left_ms / 1000) })
    }
}
