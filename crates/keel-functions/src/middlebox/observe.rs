//! What an operator can learn of one subscriber, and of the rules. None of it is replicated, and none of it bears on a packet's fate.

use std::net::{IpAddr, SocketAddr};

use keel_packet::{Endpoint, Headers, ip};
use keel_state::Side;

use super::{Middlebox, Parsed, Path};
use crate::drop_counts::DropCounter;
use crate::recent_drops::RecentDrops;
use crate::{DropReason, Drops, InboundRoom, Layout, Realm, Room, State, SubscriberId, flow, mapping};

impl<L: Layout> Middlebox<L> {
    /// From now on it remembers each subscriber's recent drops, and counts those of each address, in 2.5 MB.
    pub fn remember_drops(&mut self) {
        self.recent_drops = RecentDrops::new();
        self.drop_counter = DropCounter::new();
    }

    /// How the subscriber with this address stands against its limits, and its recent drops. `None` unless `state` is its shard's.
    pub fn account_of(&self, state: &State<'_, L>, address: IpAddr) -> Option<(Room, Vec<Drops>)> {
        let end = L::End::of(SocketAddr::new(address, 0))?;
        Some((self.room(state, end)?, self.recent_drops.of(self.calendar_s(), self.plan.subscriber_at(end))))
    }

    /// How many packets each of its [policy's rules](crate::Policy::rules) has decided.
    pub fn rule_hits(&self) -> Vec<u64> {
        self.rule_hits.to_vec()
    }

    #[cold]
    #[inline(never)]
    pub(super) fn note_drop(
        &mut self,
        state: &mut State<'_, L>,
        parsed: &Parsed,
        packet: &[u8],
        reason: DropReason,
    ) {
        self.count_drop(parsed.side, packet);
        // A flood at the pool must stay cheap, and is no subscriber's.
        if parsed.side == Side::Outside && matches!(reason, DropReason::NoFlow | DropReason::NotInPool) {
            return;
        }
        if parsed.side == Side::Inside {
            self.notify(state, parsed, packet, reason);
        }
        let (subscriber, (_, packet)) =
            (self.whose(state, parsed, packet), self.contents(parsed.side, packet));
        let (Some(subscriber), Ok((source, destination))) = (subscriber, ip::addresses(packet)) else {
            return;
        };
        let address = if parsed.side == Side::Inside { destination } else { source };
        let port =
            headers::<L>(parsed, packet).map_or(0, |it| flow::local_and_remote(parsed.side, &it).1.port());
        self.recent_drops.note(self.calendar_s(), subscriber, parsed.side, reason, (address, port));
        let room = match (parsed.side, reason) {
            (Side::Outside, DropReason::Quota | DropReason::ClosedQuota) => {
                InboundRoom::Subscriber(subscriber)
            }
            (Side::Outside, DropReason::InboundShare) => InboundRoom::Shard,
            _ => return,
        };
        self.drop_counter.note_refused_caller((state.shard(), room), state.now(), (address, port).into());
    }

    /// The subscriber that a packet is from or for, as it arrived. One for the pool must have a flow or a mapping, if only one that rests.
    pub(super) fn whose(
        &self,
        state: &mut State<'_, L>,
        parsed: &Parsed,
        packet: &[u8],
    ) -> Option<SubscriberId> {
        let (realm, packet) = self.contents(parsed.side, packet);
        let (side, (source, destination)) = (parsed.side, ip::addresses(packet).ok()?);
        let source = Realm::address_in(realm, source);
        self.subscriber_if_any(if side == Side::Inside { source } else { destination }).or_else(|| {
            let headers = headers::<L>(parsed, packet).filter(|_| side == Side::Outside)?;
            match state.find(flow::index_for(side), flow::key_for::<L>(side, &headers)) {
                Some(slot) => Some(state.get(slot).subscriber()),
                None => (mapping::at(state, &headers.ipv4()?).map(|it| it.subscriber()))
                    .or_else(|| Some((*self.usable_forward(state, side, &headers)?.inside.ip()).into())),
            }
        })
    }

    pub(super) fn subscriber_if_any(&self, address: IpAddr) -> Option<SubscriberId> {
        self.plan.is_subscriber(address).then(|| self.plan.subscriber_at(SocketAddr::new(address, 0)))
    }

    fn calendar_s(&self) -> u32 {
        (self.calendar_ms / 1000) as u32
    }
}

/// An ordinary packet may have left its payload on another node.
pub(super) fn headers<L: Layout>(parsed: &Parsed, packet: &[u8]) -> Option<Headers<L::End>> {
    match parsed.path {
        Path::Ordinary(kind) => Some(kind.headers(packet)),
        _ => Headers::read(packet).ok(),
    }
}
