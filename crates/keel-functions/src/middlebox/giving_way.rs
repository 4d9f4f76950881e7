//! How a new flow takes the room of flows that sleep (rule 9). It is never refused for what they would have freed by ending on time.
//!
//! Sleepers count against no quota of flows. But they hold records, ports, blocks and their subscribers' entries, and give up only
//! what is needed. Those that were live longest go first, since a flow that has had packets during a fault has more likely ended.
//!
//! A search reads the sleepers of one subscriber at a time. It [declines](keel_state::Transaction::decline) those that are of no use, so that no later
//! search reads them again before anything has changed, and it finds at once that none is left.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::RangeInclusive;

use keel_packet::{Headers, Protocol};
use keel_state::{ShardId, ShardTime, Side, Slot, Vitality};

use super::Middlebox;
use super::effort::MOST;
use super::opening::Allowed;
use crate::flow::{self, Class};
use crate::plan::PoolId;
use crate::sleeper::{LATEST_MS, holder_in, key, keys_of_holder, keys_on};
use crate::{DropReason, Flow, Layout, Note, Occupancy, State, SubscriberId, mapping};

/// A search that has found something goes on until it has seen so many sleepers.
const COMPARED: usize = 64;
/// To end a sleeper takes about as long as to read so many.
const COST_OF_ENDING: usize = 4;
/// A flow may take this many records. It has as many tries whatever is left of the worker's [effort](super::effort).
const FREE_TRIES: usize = 2 + mapping::RECORDS;
/// How many give way to each new flow that reaches the table's reserve. That keeps it free, and room for other records. Mostly none does,
/// since expiry [makes room](keel_state::NetworkFunction::frees_room_at) ahead of them.
const ENDED_FOR_HEADROOM: usize = 2;

/// What a new flow lacks.
#[derive(Clone, Copy)]
enum Need {
    Record,
    /// An entry for its subscriber.
    Entry,
    /// One in the blocks of the sleepers with this [`key`].
    Port(u128),
    /// The same, for a flow that could have another block. So no flow gives way that is owed the time of a fault.
    SparePort(u128),
    /// So many more free blocks. That is more than one for a subscriber that the address's reserve is kept from.
    BlocksOn(Ipv4Addr, usize),
    BlockIn(PoolId),
}

impl Need {
    fn count(self) -> usize {
        if let Self::BlocksOn(_, count) = self { count } else { 1 }
    }
}

/// Where the next search begins, so that all subscribers have their turn: by its shard, its need's number and its first key.
#[derive(Clone, Default)]
pub(super) struct Searches(BTreeMap<(ShardId, u8, u128), u128>);

type Sleeper<'a, L> = (Slot, &'a Flow<L>);
/// Some sleepers that hold one of what is needed, after how long they have been overdue.
type Choice = (i32, Vec<Slot>);

impl<L: Layout> Middlebox<L> {
    /// Ends the sleepers that a new flow of an `inside` end should not have to meet, in a shard that has any. Returns what has become of the
    /// `ended` flow whose place it is to take. It fails if the flow has to try again.
    #[cold]
    #[inline(never)]
    pub(super) fn give_way_ahead(
        &mut self,
        state: &mut State<'_, L>,
        side: Side,
        protocol: Protocol,
        inside: L::End,
        ended: Option<(Slot, Flow<L>)>,
    ) -> Result<Option<(Slot, Flow<L>)>, DropReason> {
        let ended = match side == Side::Inside && self.end_outdated_mapping(state, protocol, inside)? {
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
        if side == Side::Inside
            && spared.is_none()
            && let Some(need) = self.port_before_block(state, protocol, inside)
        {
            self.give_way(state, need, None);
        }
        Ok(ended)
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
        let spared = ended.map(|(slot, _)| slot);
        for tries in 0.. {
            if tries >= FREE_TRIES && !self.effort.pays_for_another(state.worker_time()) {
                break;
            }
            let needs = self.needs(state, reason, side, headers.protocol(), self.plan.subscriber_at(inside));
            if !needs.into_iter().flatten().any(|need| self.give_way(state, need, spared)) {
                break;
            }
            match attempt(self, state) {
                Err(another) => reason = another,
                opened => return opened,
            }
        }
        Err(reason)
    }

    /// Ends the mapping of an `inside` end if only sleepers keep it, and it is of a kind that would not be given today. Returns whether it has.
    ///
    /// A new flow must not join it, so one that finds the worker with no time to end them all is refused.
    fn end_outdated_mapping(
        &mut self,
        state: &mut State<'_, L>,
        protocol: Protocol,
        inside: L::End,
    ) -> Result<bool, DropReason> {
        let found = state.derived().has_mappings().then(|| mapping::of(state, protocol, inside)).flatten();
        let Some((_, mapping)) = found.filter(|(_, it)| it.flows() > 0) else { return Ok(false) };
        let (ends, key) = (mapping.as_ipv4(), mapping.key_as_sleeper());
        let to_anyone = [ends.inside(), ends.external(), SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0)];
        let any_sleeper = mapping
            .of_same_host(Class::Flow, protocol as u8, to_anyone)
            .with_port(flow::Port::Shared(ends.external()))
            .asleep(true);
        if state.derived().sleeping().of(ends) < mapping.flows()
            || !self.has_outdated_port(state, &any_sleeper)
        {
            return Ok(false);
        } else if !self.effort.has_any(state.worker_time()) {
            return Err(DropReason::RateLimit);
        }
        let mut sleepers = self.read_sleepers(state, key..=key, MOST);
        let last = sleepers.last().map(|&(slot, _)| slot);
        sleepers.retain(|(_, it)| it.as_ipv4().external() == ends.external());
        if sleepers.iter().any(|&(_, it)| state.vitality(self, it) >= Vitality::Owed) {
            return Ok(false);
        }
        let slots = Vec::from_iter(sleepers.iter().map(|&(slot, _)| slot));
        last.inspect(|&slot| state.turn_list_to(slot));
        self.end_sleepers(state, &slots);
        if (slots.len() as u64) < mapping.flows() { Err(DropReason::RateLimit) } else { Ok(true) }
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

    fn end_sleepers(&mut self, state: &mut State<'_, L>, slots: &[Slot]) {
        self.effort.spend(COST_OF_ENDING * slots.len());
        for &slot in slots {
            self.end_sleeper(state, slot);
            state.end_step();
        }
    }

    /// Whether no more than an eighth of the room for flows is free.
    pub(super) fn is_short_of_records(&self, state: &State<'_, L>) -> bool {
        7 * self.free_for_flows(state) <= state.derived().flow_usage(&self.plan, state.record_count()).0
    }

    /// The port that a flow of an `inside` end would take a further block for, on an address that is over half taken.
    ///
    /// Its subscriber's sleepers go before that. Or else, in a long fault, each home would spread its flows over more and more blocks, and none
    /// of those could be freed for another.
    fn port_before_block(
        &self,
        state: &mut State<'_, L>,
        protocol: Protocol,
        inside: L::End,
    ) -> Option<Need> {
        let (occupancy, subscriber) = (state.derived(), self.plan.subscriber_at(inside));
        let holding = (occupancy.sleepers_of(subscriber) > 0)
            .then(|| occupancy.holding_of(&self.plan, subscriber))??;
        let (free, of_port) = (occupancy.ports().free_blocks(), protocol_of_port(protocol));
        if holding.block_with_room(of_port).is_some()
            || 2 * free.count(holding.address()) >= free.per_address()
        {
            return None;
        }
        let address = occupancy.address_at(self.plan.nat.as_ref()?, holding.address());
        mapping::of(state, protocol, inside)
            .is_none()
            .then(|| Need::SparePort(key(address, subscriber, of_port as u8)))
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
        let lacks_entry = || !occupancy.has_subscriber(subscriber) && occupancy.is_short_of_entries();
        let translated = self.plan.nat.as_ref().zip(self.plan.class_of(subscriber).translation);
        match (reason, translated) {
            (DropReason::TableFull, _) => [Some(Need::Record), None],
            (DropReason::SubscribersFull, _) => [lacks_entry().then_some(Need::Entry), None],
            (DropReason::InboundShare, _) => [
                lacks_entry().then_some(Need::Entry),
                self.is_short_of_records(state).then_some(Need::Record),
            ],
            (DropReason::Quota | DropReason::PoolFull, Some((nat, translation))) if side == Side::Inside => {
                let protocol = protocol_of_port(protocol);
                let holding = occupancy.holding_of(&self.plan, subscriber);
                let address = holding.map(|it| occupancy.address_at(nat, it.address()));
                let is_out_of_ports = holding.is_some_and(|it| {
                    let limit = usize::from(translation.block_limit);
                    it.block_with_room(protocol).is_none()
                        && (reason == DropReason::PoolFull || it.blocks() >= limit)
                        || reason == DropReason::Quota && it.blocks() > limit
                });
                let port = address
                    .filter(|_| is_out_of_ports)
                    .map(|it| Need::Port(key(it, subscriber, protocol as u8)));
                let short_by =
                    holding.filter(|_| nat.reserved.ports_of(subscriber).is_none()).map_or(1, |it| {
                        nat.block_reserve
                            .shortfall(it.blocks(), occupancy.ports().free_blocks().count(it.address()))
                    });
                let block = address
                    .or(nat.reserved.address_of(subscriber))
                    .map_or(Need::BlockIn(translation.pool), |it| Need::BlocksOn(it, short_by.max(1)));
                [port, (reason == DropReason::PoolFull).then_some(block)]
            }
            _ => [None; 2],
        }
    }

    /// Ends the sleepers that hold what is needed, and returns whether any did. The flow in `spared` stays.
    fn give_way(&mut self, state: &mut State<'_, L>, need: Need, spared: Option<Slot>) -> bool {
        let now = state.worker_time();
        let for_holders = if self.effort.has_any(now) { MOST } else { 0 };
        let mut chosen = match need {
            Need::Port(key) | Need::SparePort(key) => self.search_own(state, need, key, spared),
            Need::Record => self.search_for_record(state, spared),
            Need::Entry => self.search(state, need, (1, 0..=!0), for_holders, spared),
            Need::BlocksOn(address, 1) => {
                self.search(state, need, (2, keys_on(address)), for_holders, spared)
            }
            Need::BlocksOn(address, _) if self.effort.reach(now, MOST) == MOST => {
                self.search(state, need, (2, keys_on(address)), MOST, spared)
            }
            Need::BlocksOn(..) => Vec::new(),
            Need::BlockIn(_) => self.search(state, need, (2, 0..=!0), for_holders, spared),
        };
        chosen.sort_by_key(|&(idle_ms, _)| idle_ms);
        let slots = Vec::from_iter(chosen.iter().take(need.count()).flat_map(|(_, slots)| slots).copied());
        // Too few would be ended for nothing, unless they were most of all that could be read.
        let helps = chosen.len() >= need.count() || slots.len() > MOST / 2;
        helps.then(|| self.end_sleepers(state, &slots)).is_some()
    }

    /// How many more ports may rest, if there are more sleepers than that.
    fn short_of_resting_limit(&self, state: &State<'_, L>) -> Option<usize> {
        let room = self.plan.nat.as_ref()?.resting_limit.saturating_sub(state.derived().resting());
        (1..state.sleeper_count()).contains(&room).then_some(room)
    }

    /// If every sleeper has a rest before it, a few begin theirs, until as many ports rest as may. The others then need none, as if all
    /// had ended on time.
    fn search_for_record(&mut self, state: &mut State<'_, L>, spared: Option<Slot>) -> Vec<Choice> {
        let reach = self.effort.reach(state.worker_time(), MOST);
        let found = self.search(state, Need::Record, (0, 0..=!0), reach, spared);
        let Some(room) = self.short_of_resting_limit(state).filter(|_| found.is_empty()) else {
            return found;
        };
        let sleepers = self.read_sleepers(state, 0..=!0, COMPARED).into_iter();
        let may_end = |&(slot, it): &Sleeper<'_, L>| {
            spared != Some(slot) && it.is_flow() && state.vitality(self, it) < Vitality::Live
        };
        let slots = Vec::from_iter(sleepers.filter(may_end).map(|(slot, _)| slot).take(room.min(FREE_TRIES)));
        self.end_sleepers(state, &slots);
        self.search(state, Need::Record, (0, 0..=!0), reach.min(COMPARED), spared)
    }

    /// For a port among the sleepers with one `key`. If it finds none, the next search reads others.
    fn search_own(
        &self,
        state: &mut State<'_, L>,
        need: Need,
        key: u128,
        spared: Option<Slot>,
    ) -> Vec<Choice> {
        let reach = self.effort.reach(state.worker_time(), MOST);
        let sleepers = self.read_sleepers(state, key..=key, reach);
        let last = sleepers.get(reach - 1).map(|&(slot, _)| slot);
        let chosen = self.choose(state, need, sleepers, spared);
        last.filter(|_| chosen.is_empty()).inspect(|&slot| state.turn_list_to(slot));
        chosen
    }

    /// Goes round the `keys` that are on offer for the need with this `number`, until it has seen as many sleepers as it may `reach`.
    fn search(
        &mut self,
        state: &mut State<'_, L>,
        need: Need,
        (number, keys): (u8, RangeInclusive<u128>),
        reach: usize,
        spared: Option<Slot>,
    ) -> Vec<Choice> {
        let id = (state.shard(), number, *keys.start());
        let began = self.searches.0.get(&id).copied().unwrap_or(*keys.start());
        let (mut found, mut seen, mut next) = (Vec::new(), 0, began);
        for (mut from, last) in [(began, *keys.end()), (*keys.start(), began.saturating_sub(1))] {
            while seen < if found.len() >= need.count() { reach.min(COMPARED) } else { reach }
                && let Some(key) = state.next_offer(number, from..=last)
            {
                let (address, subscriber) = holder_in(key);
                let is_wanted = |pool| {
                    self.plan.nat.as_ref().is_some_and(|nat| nat.has(address) && nat.offers(pool, address))
                };
                let (keys, most) = match need {
                    Need::BlockIn(pool) if !is_wanted(pool) => {
                        (from, seen) = (keys_on(address).end() + 1, seen + 1);
                        continue;
                    }
                    Need::Record => (key..=key, COMPARED.min(reach - seen)),
                    Need::Entry if state.derived().has_awake_flows(subscriber) => (keys_of_holder(key), 0),
                    _ => (keys_of_holder(key), MOST),
                };
                let sleepers = Vec::from_iter(state.sleepers(keys.clone()).take(most));
                (from, next) = (keys.end() + 1, keys.end() + 1);
                seen += sleepers.len().max(1);
                let has_spared = sleepers.iter().any(|&(slot, _)| Some(slot) == spared);
                let chosen = self.choose(state, need, sleepers, spared);
                let may_help_soon =
                    matches!(need, Need::Record) && self.short_of_resting_limit(state).is_some();
                if chosen.is_empty() && !has_spared && !may_help_soon {
                    state.decline(number, keys);
                }
                found.extend(chosen);
            }
        }
        self.effort.spend(seen);
        self.searches.0.insert(id, next);
        found
    }

    fn read_sleepers<'a>(
        &self,
        state: &'a State<'_, L>,
        keys: RangeInclusive<u128>,
        most: usize,
    ) -> Vec<Sleeper<'a, L>> {
        let sleepers = Vec::from_iter(state.sleepers(keys).take(most));
        self.effort.spend(sleepers.len());
        sleepers
    }

    /// Those of one subscriber's `sleepers` on one address that could give way. If one thing is needed, it may leave out all but the best.
    ///
    /// If it has more than can be read at once, some of those that hold a thing may not be among them. These go all the same, and the others later.
    fn choose(
        &self,
        state: &State<'_, L>,
        need: Need,
        mut sleepers: Vec<Sleeper<'_, L>>,
        spared: Option<Slot>,
    ) -> Vec<Choice> {
        let (occupancy, may_lack_some) = (state.derived(), sleepers.len() == MOST);
        let are_together = |one: &Sleeper<'_, L>, other: &Sleeper<'_, L>| match need {
            Need::Record => false,
            Need::Entry => true,
            Need::Port(_) | Need::SparePort(_) => have_one_port(one, other),
            Need::BlocksOn(..) | Need::BlockIn(_) => {
                self.plan.block_around(port_of(one).0) == self.plan.block_around(port_of(other).0)
            }
        };
        let stays_from = if matches!(need, Need::SparePort(_)) { Vitality::Owed } else { Vitality::Live };
        let may_end =
            |&(slot, flow): &Sleeper<'_, L>| spared != Some(slot) && state.vitality(self, flow) < stays_from;
        let frees_ports = |group: &[Sleeper<'_, L>]| {
            let frees = |on_port: &[Sleeper<'_, L>]| {
                let known = (!may_lack_some).then_some(on_port.len() as u64);
                on_port.iter().all(|it| self.frees_port(state, it.1, known) && may_end(it))
            };
            group.chunk_by(have_one_port).all(frees)
        };
        let is_whole_block = |group: &[Sleeper<'_, L>]| {
            let external = group[0].1.as_ipv4().external();
            self.plan
                .nat
                .as_ref()
                .is_some_and(|nat| nat.has(*external.ip()) && !nat.is_kept_from(None, external))
                && (may_lack_some
                    || occupancy.ports_in_block(external) == group.chunk_by(have_one_port).count())
        };
        sleepers.sort_unstable_by_key(port_of);
        let mut choices = Vec::<Choice>::new();
        for group in sleepers.chunk_by(are_together) {
            let idle_ms = state.now().millis_since(group[0].1.deadline);
            let helps = (need.count() > 1 || choices.last().is_none_or(|&(least_ms, _)| idle_ms < least_ms))
                && match need {
                    Need::Record if group[0].1.shares_port() => may_end(&group[0]),
                    Need::BlocksOn(..) | Need::BlockIn(_) => is_whole_block(group) && frees_ports(group),
                    Need::Record | Need::Entry | Need::Port(_) | Need::SparePort(_) => frees_ports(group),
                };
            if helps {
                choices.push((idle_ms, group.iter().map(|&(slot, _)| slot).collect()));
            }
        }
        choices
    }

    /// Whether nothing is left of a sleeper's port, if it has one, once all on that port have ended. So many are `known` to be.
    fn frees_port(&self, state: &State<'_, L>, flow: &Flow<L>, known: Option<u64>) -> bool {
        let has_rested = |mapping: Option<&_>| {
            self.rest(state.derived(), self.rest_left_ms(state, flow, mapping)).is_none()
        };
        match flow.shares_port() {
            true => mapping::peek(state, flow).is_some_and(|it| {
                it.as_ipv4().external() == flow.as_ipv4().external()
                    && it.flows() == known.unwrap_or_else(|| state.derived().sleeping().of(it.as_ipv4()))
                    && has_rested(Some(&it))
            }),
            false => !flow.holds_port() || has_rested(None),
        }
    }
}

fn protocol_of_port(protocol: Protocol) -> Protocol {
    if protocol.is_tunnel() { Protocol::Icmp } else { protocol }
}

fn port_of<L: Layout>((_, flow): &Sleeper<'_, L>) -> (u16, u8) {
    (flow.as_ipv4().external().port(), flow.protocol_of_port() as u8)
}

fn have_one_port<L: Layout>(one: &Sleeper<'_, L>, other: &Sleeper<'_, L>) -> bool {
    port_of(one) == port_of(other)
}
