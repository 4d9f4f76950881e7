//! The server of PCP and NAT-PMP. A request is a packet of its subscriber's shard, and its answer waits in the gate. So nothing is granted
//! that a failure could undo.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use keel_packet::tcp::{Kind, Segment};
use keel_packet::{Endpoint, Headers, Protocol, Transport, ipv4, udp};
use keel_state::{ShardTime, Side, Slot};

use super::Middlebox;
use crate::flow::{Class, Typed, contents};
use crate::pacer::Budget;
use crate::pcp::{self, Failure, Granted, Message, Request, Wish};
use crate::{DropReason, Flow, Layout, Note, Realm, State, flow};

/// The record of a shard's epoch has a permit's class, and this number for a protocol.
const EPOCH: u8 = 4;
/// It counts on this often, long before the shard's clock wraps.
const REVIEW: Duration = Duration::from_secs(60);

contents! {
    /// For how long a shard has had its state, as far as any client knows. It is lost exactly when the mappings are.
    struct Epoch {
        unused: u64,
        /// As of [`REVIEW`] before the deadline.
        age_ms: u64,
        deadline: ShardTime,
        also_unused: [u32; 6],
    }
}

impl Epoch {
    fn age_ms_at(self, now: ShardTime) -> u64 {
        self.age_ms + now.after(REVIEW).millis_since(self.deadline).max(0) as u64
    }
}

impl<L: Layout> Flow<L> {
    pub(super) fn is_pcp_epoch(&self) -> bool {
        self.class() == Class::Permit && self.protocol_number() == EPOCH
    }
}

/// The first request begins it. `None` if there is no room for that.
fn epoch_s<L: Layout>(state: &mut State<'_, L>) -> Option<u32> {
    let keys = Flow::aside(Class::Permit, EPOCH, [Granted::NOTHING.external; 3]);
    if let Some((_, record)) = Typed::<Epoch, L>::find(state, Side::Inside, &keys) {
        return Some((record.contents().age_ms_at(state.now()) / 1000) as u32);
    }
    let epoch = Epoch { unused: 0, age_ms: 0, deadline: state.now().after(REVIEW), also_unused: [0; 6] };
    state.insert(&Typed::new(keys, epoch)).map(|_| 0)
}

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
        let epoch_s = epoch_s(state);
        let outcome = message.request(*from.ip()).and_then(|request| match request {
            _ if epoch_s.is_none() => Err(Failure::NoResources),
            Request::Announce => Ok(Granted::NOTHING),
            _ if realm.is_some() || !self.may_lease(state, *from.ip()) => Err(Failure::NotAuthorized),
            Request::Address => self.address_for(state, *from.ip()),
            Request::Map(wish) => self.lease(state, headers, *from.ip(), wish),
            Request::UnmapAll(protocol) => self.end_leases(state, *from.ip(), protocol),
            Request::Peer(wish, remote) => self.peer(state, headers, wish, remote, packet),
        });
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
        request: &Headers<L::End>,
        wish: Wish,
        remote: SocketAddrV4,
        packet: &[u8],
    ) -> Result<Granted, Failure> {
        let (mut headers, kind) = (*request, Kind::Syn { window_scale: None });
        (headers.source, headers.destination) = (request.source.with_port(wish.inside_port), remote.into());
        if wish.protocol == Protocol::Tcp {
            headers.transport = Transport::Tcp(Segment {
                kind,
                sequence: 0,
                acknowledgement: None,
                window: 0,
                payload_len: 0,
            });
        }
        let found = state.find(flow::index_for(Side::Inside), flow::key_for::<L>(Side::Inside, &headers));
        if !found.map(|slot| state.get(slot)).is_some_and(|it| self.is_live(state, &it)) {
            self.inside_end(state, Side::Inside, &headers)?;
            // No port is drawn to order.
            let address = *self
                .address_for(state, *headers.source.ipv4().ok_or(Failure::NotAuthorized)?.ip())?
                .external
                .ip();
            if !wish.is_met_by(SocketAddrV4::new(address, 0)) {
                return Err(Failure::CannotProvideExternal);
            }
        }
        let wanted = Duration::from_secs(wish.lifetime_s.max(1).into());
        let flow = self.hold_open(state, headers, wanted, packet)?;
        let lifetime_s = flow.deadline.millis_since(state.now()).max(0) as u32 / 1000;
        Ok(Granted { external: flow.as_ipv4().external(), lifetime_s })
    }

    /// For the record of the epoch, when it is due. It goes when `[pcp]` has, as the leases do.
    pub(super) fn review_epoch(&self, state: &mut State<'_, L>, slot: Slot, record: Flow<L>) {
        if self.plan.pcp().is_none() {
            return state.remove(slot);
        }
        let mut record = Typed::<Epoch, L>::of(record);
        let epoch = record.contents_mut();
        (epoch.age_ms, epoch.deadline) = (epoch.age_ms_at(state.now()), state.now().after(REVIEW));
        state.update(slot, &record);
    }
}
