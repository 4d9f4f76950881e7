//! Whether there is room for a flow that the rules allow, such that nobody can take all the room from the others.
//!
//! A subscriber's own flows and those that the outside opens to it are counted apart, so nothing that comes from
//! outside uses up the subscriber's quota or its rate. `docs/features/limits.md` has the whole picture.

use std::net::{IpAddr, SocketAddrV4};

use keel_packet::{Endpoint, Headers, Protocol};
use keel_state::{Side, Slot};

use super::{Middlebox, waiting};
use crate::occupancy::FlowCounts;
use crate::plan::{ClassPlan, NatPlan, Translation};
use crate::rate_limiter::Metered;
use crate::reserve::Reserve;
use crate::{
    DropReason, Filtering, Flow, InboundRoom, Layout, Occupancy, State, SubscriberId, former, mapping,
};

impl<L: Layout> Middlebox<L> {
    /// Rules that are known to have been replaced let nothing new through. The sender is not told, so that it tries again.
    #[inline]
    pub(crate) fn check_policy(&self) -> Result<(), DropReason> {
        if self.plan.policy().version < self.required_policy { Err(DropReason::OldPolicy) } else { Ok(()) }
    }

    /// Whether `subscriber` may have the flow that a packet from `side` opens, in place of an `ended` one with the same
    /// ends if there is one. An outsider [`is_called`](Self::is_called) or not. Returns what to charge to its rate once the flow has opened.
    #[inline(always)]
    pub(super) fn check_room(
        &self,
        state: &State<'_, L>,
        side: Side,
        headers: &Headers<L::End>,
        subscriber: SubscriberId,
        ended: Option<&Flow<L>>,
        is_called: bool,
    ) -> Result<Option<Metered>, DropReason> {
        let occupancy = state.derived();
        let (own, records) = occupancy.own_flows_and_records(subscriber);
        if records.is_none() && !occupancy.admits_subscriber() {
            return Err(DropReason::SubscribersFull);
        }
        // Its successor takes its place in the counts.
        let replaced = ended.filter(|ended| {
            !ended.is_resting()
                && !ended.is_asleep()
                && ended.opener() == side
                && ended.subscriber() == subscriber
        });
        let class = self.plan.class_of(subscriber);
        self.check_room_in_log(state, side, class)?;
        let limits = &class.quotas;
        if side == Side::Outside {
            let limit = Self::inbound_quota(class);
            let counts = occupancy.inbound().of(subscriber);
            Self::check_quota(
                counts,
                limit.saturating_sub(own.live),
                limits.closed_flows,
                headers,
                replaced,
            )?;
            if replaced.is_none() && !self.inbound_may_keep_port(subscriber, counts, headers.destination) {
                return Err(DropReason::Quota);
            }
            if ended.is_none() && state.vacancies() == 0 {
                return Err(DropReason::TableFull);
            }
            let has_room = replaced.is_some()
                || self.inbound_has_room(state, headers.source.address(), subscriber, is_called)
                || waiting::is_waiting(state, &{ *headers });
            return if has_room { Ok(None) } else { Err(DropReason::InboundShare) };
        }
        Self::check_quota(own, limits.live_flows, limits.closed_flows, headers, replaced)?;
        let records = records.unwrap_or(0);
        if ended.is_none() && !self.table_has_room(state, subscriber, records) {
            return Err(DropReason::TableFull);
        }
        match self.metered(state, subscriber, records, ended.is_some()) {
            Some(metered) if self.rate_limiter.allowance(metered) == 0 => Err(DropReason::RateLimit),
            metered => Ok(metered),
        }
    }

    /// Whether the log can take a flow that `side` opens, if its subscriber's `class` has those logged.
    #[inline(always)]
    pub(super) fn check_room_in_log(
        &self,
        state: &State<'_, L>,
        side: Side,
        class: &ClassPlan,
    ) -> Result<(), DropReason> {
        match class.logs_flows {
            true => crate::block_log::flows::check_room(state, self.plan.log.as_ref(), side),
            false => Ok(()),
        }
    }

    /// The vacancies that the reserve goes by. Only a subscriber within its assured share may take the room of the log's backlog,
    /// or events would later come out of the reserve.
    #[inline(always)]
    pub(super) fn free_beside_backlog(&self, state: &State<'_, L>) -> usize {
        let (used, room) = state.derived().flow_usage(&self.plan, state.record_count());
        state.vacancies().min(room.saturating_sub(used).max(1))
    }

    /// How many flows from outside a `room` has, and by how many it is beyond where callers may be refused. A subscriber's own flows
    /// can take it beyond its quota, and the shard's share refuses some throughout its reserve.
    pub fn inbound_flows_and_excess(&self, state: &State<'_, L>, room: InboundRoom) -> (usize, usize) {
        let occupancy = state.derived();
        let InboundRoom::Subscriber(subscriber) = room else {
            let (taken, limit) = (occupancy.inbound_records(), self.inbound_limit(state));
            return (taken, (taken + Reserve::new(limit, 0.0).size()).saturating_sub(limit));
        };
        let inbound = occupancy.inbound().of(subscriber);
        let live = occupancy.own_flows_and_records(subscriber).0.live + inbound.live;
        let excess = live.saturating_sub(Self::inbound_quota(self.plan.class_of(subscriber)));
        (inbound.total() as usize, excess as usize)
    }

    /// Behind a NAT the subscriber did not ask to be a server, so the outside gets less than it does itself.
    #[inline(always)]
    pub(super) fn inbound_quota(class: &ClassPlan) -> u32 {
        class.quotas.live_flows.div_ceil(if class.translation.is_some() { 2 } else { 1 })
    }

    /// Whether a subscriber that has so many `records` of its own, besides those of former connections, may have one more.
    #[inline(always)]
    pub(super) fn table_has_room(
        &self,
        state: &State<'_, L>,
        subscriber: SubscriberId,
        records: u32,
    ) -> bool {
        let (reserve, free) = (self.plan.limits.table_reserve, self.free_beside_backlog(state));
        reserve.limit(free).is_none()
            || reserve.admits((records + state.derived().formers().of(subscriber)) as usize, free)
    }

    /// [Where](former::place_for) the connection of `flow` can be kept when `opener` replaces it. A place that is vacant
    /// takes a record, as a new flow would, and a subscriber has no more such records than it may have closed connections.
    #[cold]
    pub(super) fn room_for_former(
        &self,
        state: &mut State<'_, L>,
        flow: &Flow<L>,
        opener: Side,
    ) -> Result<(usize, Option<Slot>), DropReason> {
        let (subscriber, (place, slot)) = (flow.subscriber(), former::place_for(state, &self.plan, flow));
        let records = state.derived().own_flows_and_records(subscriber).1.unwrap_or(0);
        let is_called = self.is_reopened_by_called(state, flow, opener);
        let (held, quotas) =
            (state.derived().formers().opened_by(opener, subscriber), &self.plan.class_of(subscriber).quotas);
        match opener {
            _ if slot.is_some() => Ok((place, slot)),
            _ if held >= quotas.closed_flows.max(former::PLACES as u32) => Err(DropReason::ClosedQuota),
            _ if state.vacancies() == 0 => Err(DropReason::TableFull),
            Side::Inside if !self.table_has_room(state, subscriber, records) => Err(DropReason::TableFull),
            Side::Outside
                if !self.inbound_has_room(state, flow.remote().address(), subscriber, is_called) =>
            {
                Err(DropReason::InboundShare)
            }
            _ => Ok((place, None)),
        }
    }

    /// Whether a flow that was `stored` has a place in its quota for what it is `after` a packet, which perhaps `wakes` it.
    #[inline(always)]
    pub(super) fn check_place(
        &self,
        state: &State<'_, L>,
        stored: &Flow<L>,
        after: &Flow<L>,
        wakes: bool,
    ) -> Result<(), DropReason> {
        let needs_place = stored.counts_as_closed() || wakes && stored.is_asleep();
        if needs_place && !after.counts_as_closed() && !self.may_be_live(state, stored) {
            return Err(DropReason::Quota);
        }
        Ok(())
    }

    /// Whether a flow has a place among its subscriber's live ones, or could have one.
    #[cold]
    pub(super) fn may_be_live(&self, state: &State<'_, L>, flow: &Flow<L>) -> bool {
        let (occupancy, subscriber) = (state.derived(), flow.subscriber());
        let (class, own) =
            (self.plan.class_of(subscriber), occupancy.own_flows_and_records(subscriber).0.live);
        match flow.opener() {
            _ if !flow.counts_as_closed() && !flow.is_asleep() => true,
            Side::Inside => own < class.quotas.live_flows,
            Side::Outside => own + occupancy.inbound().of(subscriber).live < Self::inbound_quota(class),
        }
    }

    #[inline(always)]
    fn check_quota(
        mut counts: FlowCounts,
        live_limit: u32,
        closed_limit: u32,
        headers: &Headers<L::End>,
        replaced: Option<&Flow<L>>,
    ) -> Result<(), DropReason> {
        replaced.inspect(|replaced| counts.count(replaced, -1));
        if counts.live >= live_limit {
            return Err(DropReason::Quota);
        }
        // Nothing can stop a connection from closing, so this limit too acts on those that open.
        let may_add_to_closed = headers.protocol() == Protocol::Tcp && replaced.is_none();
        if may_add_to_closed && counts.closed >= closed_limit {
            return Err(DropReason::ClosedQuota);
        }
        Ok(())
    }

    /// `None` if a subscriber with so few `records` of its own is not metered. Sleepers do not count. A flow that `replaces` another
    /// adds none, and so always is.
    #[inline(always)]
    pub(super) fn metered(
        &self,
        state: &State<'_, L>,
        subscriber: SubscriberId,
        records: u32,
        replaces: bool,
    ) -> Option<Metered> {
        let per_s = self.plan.class_of(subscriber).quotas.new_flows_per_s;
        let has_many = |records| records >= per_s;
        let is_busy =
            || has_many(records) && has_many(records.saturating_sub(state.derived().sleepers_of(subscriber)));
        (replaces || is_busy()).then(|| Metered { shard: state.shard(), subscriber, per_s, now: state.now() })
    }

    /// The most flows from outside that the shard may have now. The records of sleepers count as free, until they must give way.
    pub(super) fn inbound_limit(&self, state: &State<'_, L>) -> usize {
        let sleepers =
            if state.has_sleepers() && !self.is_short_of_records(state) { state.sleeper_count() } else { 0 };
        self.inbound_share_of(state.derived().inbound_records(), self.free_for_flows(state) + sleepers)
    }

    /// The vacancies that are not the room of the log's backlog.
    pub(super) fn free_for_flows(&self, state: &State<'_, L>) -> usize {
        self.free_among(state.derived(), state.record_count(), state.vacancies())
    }

    /// The same for a table of so many `records` and `vacancies`.
    #[inline(always)]
    pub(super) fn free_among(&self, occupancy: &Occupancy, records: usize, vacancies: usize) -> usize {
        let (used, room) = occupancy.flow_usage(&self.plan, records);
        vacancies.min(room.saturating_sub(used))
    }

    /// The share is of the room that subscribers leave, so a shard that they have nearly filled still has most of the rest.
    pub(super) fn inbound_share_of(&self, used_by_inbound: usize, free: usize) -> usize {
        (self.plan.limits.inbound_share * (used_by_inbound + free) as f64).ceil() as usize
    }

    /// The reserve is for flows between a subscriber and a remote address that both have few. So a flood at some subscribers
    /// leaves the others reachable, and a flood from some addresses leaves room for the others. Half of it may also go to
    /// the first flow between any two, or else a flood at every subscriber would keep everybody out.
    ///
    /// Strangers with many addresses can take all that. So where they are let in, the very end is for those who were called.
    #[inline(never)]
    pub(super) fn inbound_has_room(
        &self,
        state: &State<'_, L>,
        remote: IpAddr,
        subscriber: SubscriberId,
        is_called: bool,
    ) -> bool {
        let (occupancy, limit) = (state.derived(), self.inbound_limit(state));
        let (inbound, visitors) = (occupancy.inbound(), occupancy.visitors());
        let (reserve, free) = (Reserve::new(limit, 0.0), limit.saturating_sub(occupancy.inbound_records()));
        if !is_called && self.lets_strangers_in(subscriber) && reserve.is_nearly_gone(free) {
            return false;
        }
        let of_subscriber = if is_called { 0 } else { inbound.of(subscriber).total() as usize };
        let held = visitors.flows_of(remote).max(of_subscriber);
        reserve.admits(held, free)
            || reserve.is_mostly_free(free) && !visitors.has_reached(remote, subscriber)
    }

    fn lets_strangers_in(&self, subscriber: SubscriberId) -> bool {
        self.plan
            .class_of(subscriber)
            .translation
            .is_some_and(|it| it.filtering == Filtering::EndpointIndependent)
    }

    /// Whether a packet from outside comes from an address that the mapping of `inside` has lately opened a flow to.
    #[inline(never)]
    pub(super) fn is_called(
        &self,
        state: &mut State<'_, L>,
        headers: &Headers<L::End>,
        inside: L::End,
    ) -> bool {
        self.lets_strangers_in(self.plan.subscriber_at(inside))
            && headers.destination != inside
            && mapping::of(state, headers.protocol(), inside)
                .is_some_and(|(_, mapping)| mapping.has_called(headers.source.address()))
    }

    /// The same for the `opener` of a new connection on the ends of `flow`.
    #[cold]
    pub(super) fn is_reopened_by_called(
        &self,
        state: &mut State<'_, L>,
        flow: &Flow<L>,
        opener: Side,
    ) -> bool {
        opener == Side::Outside
            && self.lets_strangers_in(flow.subscriber())
            && flow.shares_port()
            && mapping::of(state, Protocol::Tcp, flow.inside())
                .is_some_and(|(_, mapping)| mapping.has_called(flow.remote().address()))
    }

    /// Each of a subscriber's flows from outside may keep another of its ports, and `nat.block_limit` may allow it few.
    fn inbound_may_keep_port(&self, subscriber: SubscriberId, held: FlowCounts, external: L::End) -> bool {
        let Some((nat, external)) = self.in_pool(external) else { return true };
        let own_blocks =
            nat.reserved.ports_of(subscriber).map_or(0, |it| nat.blocks_within(it.ports()).len());
        let most_ports =
            |it: Translation| it.most_ports(nat.port_block).saturating_add(own_blocks * nat.port_block);
        nat.is_for_forwards(external)
            || self
                .plan
                .class_of(subscriber)
                .translation
                .is_none_or(|it| (held.total() as usize) < most_ports(it) / 2)
    }

    /// Whether a flow from outside may open to `inside`, whose entry and block of ports it would keep in use.
    ///
    /// It always may if the subscriber is using them anyway, or else one scan would shut out everybody else. The flow then
    /// goes no further than its first timeout unless the subscriber answers, or it passes a [review](Self::review).
    #[inline(never)]
    pub(super) fn inbound_may_reach(
        &self,
        state: &mut State<'_, L>,
        headers: &Headers<L::End>,
        inside: L::End,
    ) -> bool {
        let (subscriber, external, protocol) =
            (self.plan.subscriber_at(inside), headers.destination, headers.protocol());
        if self.usable_forward(state, Side::Outside, headers).is_some() {
            return true;
        }
        let mapping = (external != inside).then(|| mapping::of(state, protocol, inside)).flatten();
        let occupancy = state.derived();
        if let (_, None) = occupancy.own_flows_and_records(subscriber) {
            // Where nothing is translated, a scan of the subscribers' prefixes would make an entry for each address.
            // Those that only sleepers keep count as free, until they must give way.
            let dormant = if occupancy.is_short_of_entries() { 0 } else { occupancy.dormant_subscribers() };
            let kept = occupancy.inbound().subscribers();
            return kept < self.inbound_share_of(kept, occupancy.vacant_subscribers() + dormant);
        }
        let is_in_use = match mapping {
            Some((_, mapping)) => {
                let unattended = occupancy.unattended().on_port(protocol, mapping.as_ipv4().external());
                mapping.flows() > u64::from(unattended) + occupancy.sleeping().of(mapping.as_ipv4())
            }
            None => occupancy.attended(subscriber) > 0,
        };
        is_in_use || self.inbound_is_within_shares(occupancy, subscriber, external)
    }

    /// Whether flows from outside would have no more than their share of entries and of blocks, with one to these.
    pub(super) fn inbound_is_within_shares(
        &self,
        occupancy: &Occupancy,
        subscriber: SubscriberId,
        external: L::End,
    ) -> bool {
        let (inbound, blocks) = (occupancy.inbound(), occupancy.ports().free_blocks().per_address());
        self.inbound_may_keep(inbound.subscribers_but(subscriber), self.plan.subscribers_per_shard())
            && self.in_pool(external).is_none_or(|(nat, external)| {
                self.inbound_may_keep(inbound.blocks_beside(nat.block_of(external)), blocks)
            })
    }

    fn in_pool(&self, external: L::End) -> Option<(&NatPlan, SocketAddrV4)> {
        self.plan.nat.as_ref().zip(external.ipv4()).filter(|(nat, external)| nat.has(*external.ip()))
    }

    fn inbound_may_keep(&self, kept: usize, all: usize) -> bool {
        (kept as f64) < self.plan.limits.inbound_share * all as f64
    }
}
