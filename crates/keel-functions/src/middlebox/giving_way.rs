//! How a new flow takes the room of flows that sleep (rule 9). It is never refused for what they would have freed by ending on time.
//!
//! Sleepers count against no quota of flows. But they hold records, ports, blocks and their subscribers' entries, and give up only
//! what is needed. Those that were live longest go first, since a flow that has had packets during a fault has more likely ended.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::ops::RangeInclusive;

use keel_packet::{Headers, Protocol};
use keel_state::{Derived, Record, ShardId, ShardTime, Side, Slot, Vitality};

use super::Middlebox;
use super::opening::Allowed;
use crate::plan::PoolId;
use crate::sleeper::{LATEST_MS, external_in, have_one_holder, key};
use crate::{DropReason, Flow, Layout, Note, Occupancy, State, SubscriberId, mapping};

/// A search that has found something goes on until it has seen so many sleepers.
const COMPARED: usize = 64;
/// One that has found nothing is not made again for so long, which is less than a flow may expire late by.
const VAIN_FOR_MS: u32 = 250;
/// How many searches are remembered.
const MOST_SEARCHES: usize = 4096;
/// One packet must not make its worker seem hung. The next goes on.
const MOST_ENDED: usize = 4096;
/// How many give way to each new flow that reaches the table's reserve. That keeps it free, and room for other records. Mostly none does,
/// since expiry [makes room](keel_state::NetworkFunction::frees_room_at) ahead of them.
const ENDED_FOR_HEADROOM: usize = 2;

/// What a new flow lacks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    Record,
    /// An entry for its subscriber.
    Entry,
    /// One in the blocks that a subscriber has on this address, of the protocol with this number.
    Port(Ipv4Addr, SubscriberId, u8),
    BlockOn(Ipv4Addr),
    BlockIn(PoolId),
}

/// Where the next search for each need begins, and when the last was made if it found nothing.
#[derive(Clone, Default)]
pub(super) struct Searches(BTreeMap<(ShardId, Need), (u128, Option<ShardTime>)>);

impl Need {
    fn keys(self) -> RangeInclusive<u128> {
        let between =
            |address, [first, last]: [u64; 2]| key(address, first, 0, 0)..=key(address, last, !0, !0);
        match self {
            Self::Port(address, subscriber, _) => between(address, [subscriber.to_bits(); 2]),
            Self::BlockOn(address) => between(address, [0, !0]),
            Self::Record | Self::Entry | Self::BlockIn(_) => 0..=!0,
        }
    }
}

impl<L: Layout> Middlebox<L> {
    /// Ends the sleepers that a new flow of an `inside` end should not have to meet, in a shard that has any. Returns what has become of the
    /// `ended` flow whose place it is to take.
    #[cold]
    #[inline(never)]
    pub(super) fn give_way_ahead(
        &mut self,
        state: &mut State<'_, L>,
        side: Side,
        protocol: Protocol,
        inside: L::End,
        ended: Option<(Slot, Flow<L>)>,
    ) -> Option<(Slot, Flow<L>)> {
        let ended = match side == Side::Inside && self.end_outdated_mapping(state, protocol, inside) {
            true => ended.and_then(|(_, flow)| mapping::find(state, Side::Inside, &flow)),
            false => ended,
        };
        let spared = ended.map(|(slot, _)| slot);
        for _ in 0..ENDED_FOR_HEADROOM {
            if spared.is_none() && self.plan.limits.table_reserve.limit(self.free_for_flows(state)).is_some()
            {
                self.give_way(state, Need::Record, spared);
            }
        }
        ended
    }

    /// Has sleepers give way to a flow that was refused for this `reason`, and makes another `attempt`, for as long as that helps.
    pub(super) fn open_among_sleepers<T>(
        &mut self,
        state: &mut State<'_, L>,
        (side, headers): (Side, &Headers<L::End>),
        Allowed { inside, ended }: Allowed<L>,
        mut reason: DropReason,
        mut attempt: impl FnMut(&mut Self, &mut State<'_, L>) -> Result<T, DropReason>,
    ) -> Result<T, DropReason> {
        let (spared, mut count) = (ended.map(|(slot, _)| slot), 0);
        while count < MOST_ENDED {
            let needs = self.needs(state, reason, side, headers.protocol(), self.plan.subscriber_at(inside));
            let given =
                needs.into_iter().flatten().map(|need| self.give_way(state, need, spared)).find(|&it| it > 0);
            count += given.ok_or(reason)?;
            match attempt(self, state) {
                Err(another) => reason = another,
                opened => return opened,
            }
        }
        Err(reason)
    }

    /// Ends the mapping of an `inside` end if only sleepers keep it, and it is of a kind that would not be given today. Returns whether it has.
    fn end_outdated_mapping(&mut self, state: &mut State<'_, L>, protocol: Protocol, inside: L::End) -> bool {
        let found = state.derived().has_mappings().then(|| mapping::of(state, protocol, inside)).flatten();
        let Some(key) = found.map(|(_, it)| it.key_as_sleeper()) else { return false };
        let may_go = |sleeper| {
            self.may_end(state, sleeper, None).is_some_and(|it| {
                self.has_outdated_port(state, it) && state.vitality(self, it) != Vitality::Owed
            })
        };
        if !state.sleepers(key..=key).all(may_go) {
            return false;
        }
        let sleepers = Vec::from_iter(state.sleepers(key..=key).take(MOST_ENDED));
        self.end_sleepers(state, &sleepers) > 0
    }

    /// When a flow that sleeps has nothing left to rest for. It is the time that [`frees_port`](Self::frees_port) goes by.
    pub(super) fn room_is_free_at(&self, occupancy: &Occupancy, flow: &Flow<L>) -> Option<ShardTime> {
        let rest = self.rest(occupancy, self.rest_ms_after(flow)).filter(|_| flow.holds_port());
        let rest_ms = rest.map_or(0, |rest| LATEST_MS as u32 + rest.millis());
        (flow.is_flow() && !flow.has_former()).then(|| flow.deadline.plus_millis(rest_ms))
    }

    /// Ends a flow that sleeps, or was about to.
    pub(super) fn end_sleeper(&mut self, state: &mut State<'_, L>, slot: Slot) {
        self.time_out(state, slot);
        self.notes.count(Note::SleepersGaveWay);
    }

    fn end_sleepers(&mut self, state: &mut State<'_, L>, sleepers: &[(u128, Slot)]) -> usize {
        for &(_, slot) in sleepers {
            self.end_sleeper(state, slot);
            state.end_step();
        }
        sleepers.len()
    }

    /// What would help a flow that was refused for this `reason`, the least first.
    fn needs(
        &self,
        state: &State<'_, L>,
        reason: DropReason,
        side: Side,
        protocol: Protocol,
        subscriber: SubscriberId,
    ) -> [Option<Need>; 2] {
        let occupancy = state.derived();
        let lacks_entry = || {
            occupancy.own_flows_and_records(subscriber).1.is_none()
                && 7 * occupancy.vacant_subscribers() <= Derived::<Flow<L>>::used(occupancy)[0] as usize
        };
        let translated = self.plan.nat.as_ref().zip(self.plan.class_of(subscriber).translation);
        match (reason, translated) {
            (DropReason::TableFull, _) => [Some(Need::Record), None],
            (DropReason::SubscribersFull, _) => [lacks_entry().then_some(Need::Entry), None],
            (DropReason::InboundShare, _) => {
                let lacks_record = 7 * self.free_for_flows(state)
                    <= occupancy.flow_usage(&self.plan, state.record_count()).0;
                [lacks_entry().then_some(Need::Entry), lacks_record.then_some(Need::Record)]
            }
            (DropReason::Quota | DropReason::PoolFull, Some((nat, translation))) if side == Side::Inside => {
                let protocol = if protocol.is_tunnel() { Protocol::Icmp } else { protocol };
                let holding = occupancy.holding_of(&self.plan, subscriber);
                let address = holding.map(|it| occupancy.address_at(nat, it.address()));
                let is_out_of_ports = holding.is_some_and(|it| {
                    it.block_with_room(protocol).is_none()
                        && (reason == DropReason::PoolFull || it.blocks() >= translation.block_limit.into())
                });
                let port =
                    address.filter(|_| is_out_of_ports).map(|it| Need::Port(it, subscriber, protocol as u8));
                let block = address
                    .or(nat.reserved.address_of(subscriber))
                    .map_or(Need::BlockIn(translation.pool), Need::BlockOn);
                [port, (reason == DropReason::PoolFull).then_some(block)]
            }
            _ => [None; 2],
        }
    }

    /// Ends the sleepers that hold one of what is needed, if any do, and returns how many they were. The flow in `spared` stays.
    fn give_way(&mut self, state: &mut State<'_, L>, need: Need, spared: Option<Slot>) -> usize {
        let (id, now) = ((state.shard(), need), state.now());
        let (from, vain_at) = self.searches.0.get(&id).copied().unwrap_or((*need.keys().start(), None));
        if vain_at.is_some_and(|at| now.0.wrapping_sub(at.0) < VAIN_FOR_MS) {
            return 0;
        }
        let (chosen, next) = self.search(state, need, from, spared);
        if self.searches.0.len() >= MOST_SEARCHES {
            self.searches.0.clear();
        }
        self.searches.0.insert(id, (next, chosen.is_empty().then_some(now)));
        self.end_sleepers(state, &chosen)
    }

    /// Goes round the sleepers `from` a key on. Returns some that hold one of what is needed, and the key at which it stopped.
    fn search(
        &self,
        state: &State<'_, L>,
        need: Need,
        from: u128,
        spared: Option<Slot>,
    ) -> (Vec<(u128, Slot)>, u128) {
        let (keys, nat) = (need.keys(), self.plan.nat.as_ref());
        let before = state.sleepers(keys.clone()).take_while(|&(key, _)| key < from);
        let mut sleepers = state.sleepers(from..=*keys.end()).chain(before).peekable();
        let are_together = |one: u128, other: u128| match need {
            Need::Record => false,
            Need::Entry => have_one_holder(one, other),
            Need::Port(..) => one == other,
            Need::BlockOn(_) | Need::BlockIn(_) => {
                let block = |key| self.plan.block_around(external_in(key).port());
                have_one_holder(one, other) && block(one) == block(other)
            }
        };
        let (mut group, mut best, mut least_idle_ms, mut seen) = (Vec::new(), Vec::new(), i32::MAX, 0);
        while let Some(first @ (key, slot)) = sleepers.next() {
            if seen >= COMPARED && !best.is_empty() {
                return (best, key);
            }
            group.clear();
            group.push(first);
            group.extend(std::iter::from_fn(|| sleepers.next_if(|&(other, _)| are_together(key, other))));
            seen += group.len();
            let external = external_in(key);
            let is_whole_block = || {
                nat.is_some_and(|nat| nat.has(*external.ip()) && !nat.is_kept_from(None, external))
                    && state.derived().ports_in_block(external) == group.chunk_by(|a, b| a.0 == b.0).count()
            };
            let may_help = match need {
                Need::Record | Need::Entry => true,
                Need::Port(.., protocol) => key as u8 == protocol,
                Need::BlockOn(_) => is_whole_block(),
                Need::BlockIn(pool) => {
                    nat.is_some_and(|nat| nat.offers(pool, *external.ip())) && is_whole_block()
                }
            };
            let Some(flow) = may_help.then(|| state.peek(slot)).flatten() else { continue };
            let idle_ms = state.now().millis_since(flow.deadline);
            let frees_all = || group.chunk_by(|a, b| a.0 == b.0).all(|it| self.frees_port(state, it, spared));
            let helps = idle_ms < least_idle_ms
                && match need {
                    Need::Record if flow.shares_port() => self.may_end(state, first, spared).is_some(),
                    Need::Entry => !state.derived().has_awake_flows(flow.subscriber()) && frees_all(),
                    _ => frees_all(),
                };
            if helps {
                least_idle_ms = idle_ms;
                best.clone_from(&group);
            }
        }
        (best, from)
    }

    /// Whether nothing is left of their port, if they have one, once these `sleepers` have ended.
    fn frees_port(&self, state: &State<'_, L>, sleepers: &[(u128, Slot)], spared: Option<Slot>) -> bool {
        sleepers.iter().all(|&sleeper| {
            let Some(flow) = self.may_end(state, sleeper, spared) else { return false };
            let has_rested = |mapping: Option<&_>| {
                self.rest(state.derived(), self.rest_left_ms(state, flow, mapping)).is_none()
            };
            match flow.shares_port() {
                true => mapping::peek(state, flow).is_some_and(|it| {
                    it.as_ipv4().external() == flow.as_ipv4().external()
                        && it.flows() == sleepers.len() as u64
                        && has_rested(Some(&it))
                }),
                false => !flow.holds_port() || has_rested(None),
            }
        })
    }

    /// The flow of a sleeper, unless it is `spared`, or is about to get back the time of a fault.
    fn may_end<'a>(
        &self,
        state: &'a State<'_, L>,
        (key, slot): (u128, Slot),
        spared: Option<Slot>,
    ) -> Option<&'a Flow<L>> {
        let flow = state.peek(slot).filter(|&it| spared != Some(slot) && it.sleeps_under() == Some(key))?;
        (state.vitality(self, flow) != Vitality::Live).then_some(flow)
    }
}
