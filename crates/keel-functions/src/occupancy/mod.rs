//! Who has what in a shard, worked out from its flows.
//!
//! None of this is replicated, and nothing changes it but [`Derived::observe`]. Each change depends only on
//! the record that was added or removed, so a new backup may see any of the records, in any order. Copies
//! then agree on what is taken and by whom, and may differ only in which free port they would choose next.

mod free_blocks;
mod ports;
mod ring;
mod subscribers;
mod usage;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::Range;
use std::sync::Arc;

use keel_packet::Protocol;
use keel_state::{Derived, ShardId, Side};

pub(crate) use self::ports::{Holding, Ports};
use self::subscribers::Subscribers;
pub use self::usage::Usage;
use crate::flow::Class;
use crate::plan::NatPlan;
use crate::{DropReason, Flow, Plan};

/// One copy of a shard's subscribers, blocks and ports.
pub struct Occupancy {
    /// Only for what no policy changes.
    plan: Arc<Plan>,
    /// The numbers in the pool of the shard's addresses.
    addresses: Range<u64>,
    /// Those that were added later come after them, in the order that they were first seen in a record. So a backup
    /// need not have heard of an address.
    added: Vec<Ipv4Addr>,
    places_of_added: BTreeMap<Ipv4Addr, usize>,
    subscribers: Subscribers,
    /// Of no addresses, without NAT.
    ports: Ports,
    live_flows: usize,
    resting: usize,
    /// Events of the log that are not confirmed yet.
    backlog: usize,
}

impl Occupancy {
    /// An empty one, large enough for any shard. It takes next to no memory until it is used or touched.
    pub fn new(plan: Arc<Plan>) -> Self {
        Self {
            addresses: plan.sharding.addresses_of(ShardId(0)),
            added: Vec::new(),
            places_of_added: BTreeMap::new(),
            subscribers: Subscribers::new(plan.subscribers_per_shard()),
            ports: match &plan.nat {
                Some(nat) => Ports::new(
                    plan.sharding.most_addresses(),
                    plan.sharding.most_added(),
                    nat.first_port,
                    nat.port_block,
                ),
                None => Ports::new(0, 0, u16::MAX, 1),
            },
            live_flows: 0,
            resting: 0,
            backlog: 0,
            plan,
        }
    }

    /// Prefetches a subscriber.
    #[inline]
    pub(crate) fn prepare_for(&self, subscriber: Ipv4Addr) {
        self.subscribers.prefetch(subscriber);
    }

    /// Prefetches the block that a subscriber's next port will come from.
    #[inline]
    pub(crate) fn prepare_port_for(&self, subscriber: Ipv4Addr, protocol: Protocol) {
        if let Some(holding) = self.holding(subscriber)
            && let Some(block) = holding.block_with_room(protocol)
        {
            self.ports.prefetch_block(holding.address(), protocol, block);
        }
    }

    /// Whether a subscriber may have one more live flow, opened from `side`. Those whom a NAT lets in get only half of
    /// its quota.
    #[inline]
    pub(crate) fn check_room_for(
        &self,
        plan: &Plan,
        subscriber: Ipv4Addr,
        side: Side,
    ) -> Result<(), DropReason> {
        let limit = plan.flow_limit.div_ceil(if side == Side::Outside && plan.nat.is_some() { 2 } else { 1 });
        match self.subscribers.get(subscriber) {
            Some(known) if known.live_flows >= limit => Err(DropReason::Quota),
            None if self.subscribers.is_full() => Err(DropReason::SubscribersFull),
            _ => Ok(()),
        }
    }

    /// A subscriber's part of the pool, if it has any.
    pub(crate) fn holding(&self, subscriber: Ipv4Addr) -> Option<&Holding> {
        self.subscribers.get(subscriber).map(|known| &known.holding).filter(|holding| holding.blocks() > 0)
    }

    /// Whether the block of one of the shard's ports is nobody's.
    #[inline]
    pub(crate) fn is_block_free(&self, external: SocketAddrV4) -> bool {
        self.ports.is_block_free(self.place_of(*external.ip()), external.port())
    }

    /// What counts against a subscriber's quota.
    pub(crate) fn live_flows_of(&self, subscriber: Ipv4Addr) -> u32 {
        self.subscribers.get(subscriber).map_or(0, |known| known.live_flows)
    }

    /// How many ports rest.
    pub(crate) fn resting(&self) -> usize {
        self.resting
    }

    /// Events of the port-block log that have yet to reach a disk or the collector.
    pub fn backlog(&self) -> usize {
        self.backlog
    }

    pub(crate) fn ports(&self) -> &Ports {
        &self.ports
    }

    /// How many addresses the shard was founded with. They have the first places.
    #[inline]
    pub(crate) fn founding_addresses(&self) -> usize {
        (self.addresses.end - self.addresses.start) as usize
    }

    /// The shard's addresses that are not retired, each after its place.
    pub(crate) fn places_in_use(
        &self,
        nat: &NatPlan,
        shard: ShardId,
    ) -> impl Iterator<Item = (usize, Ipv4Addr)> {
        let founding = (0..self.founding_addresses()).map(|place| (place, self.address_at(nat, place)));
        let added = nat.added_to(shard).iter().map(|&address| (self.place_of(address), address));
        founding.chain(added).filter(|&(_, address)| !nat.is_retired(address))
    }

    /// The address in a place.
    #[inline]
    pub(crate) fn address_at(&self, nat: &NatPlan, place: usize) -> Ipv4Addr {
        match place.checked_sub(self.founding_addresses()) {
            None => nat.pool.get(self.addresses.start + place as u64),
            Some(later) => self.added[later],
        }
    }

    /// Which of the shard's addresses a subscriber starts on.
    pub(crate) fn home_address(&self, subscriber: Ipv4Addr) -> usize {
        self.plan.sharding.home(subscriber)
    }

    fn change(&mut self, old: Option<&Flow>, new: Option<&Flow>) {
        if let Some(old) = old {
            self.remove(old);
        }
        if let Some(new) = new {
            self.add(new);
        }
    }

    /// The place that [`Ports`] knows one of the shard's addresses by. One that no record has had yet would get the next.
    #[inline]
    pub(crate) fn place_of(&self, address: Ipv4Addr) -> usize {
        match self.plan.nat.as_ref().and_then(|nat| nat.pool.number_of(address)) {
            Some(number) => {
                assert!(self.addresses.contains(&number), "{address} is another shard's");
                (number - self.addresses.start) as usize
            }
            None => self
                .places_of_added
                .get(&address)
                .copied()
                .unwrap_or(self.founding_addresses() + self.added.len()),
        }
    }

    #[inline]
    fn give_place(&mut self, address: Ipv4Addr) -> usize {
        let place = self.place_of(address);
        if place == self.founding_addresses() + self.added.len() {
            self.added.push(address);
            self.places_of_added.insert(address, place);
        }
        place
    }

    fn add(&mut self, record: &Flow) {
        if !matches!(record.class(), Class::Flow | Class::Mapping) {
            self.backlog += usize::from(record.class() == Class::Event);
            return;
        }
        let is_live = record.is_flow() && !record.is_resting();
        self.live_flows += usize::from(is_live);
        let address = record.holds_port().then(|| self.give_place(*record.external().ip()));
        let subscriber = self.subscribers.add_record(*record.inside().ip());
        subscriber.live_flows += u32::from(is_live);
        if let Some(address) = address {
            self.ports.take(&mut subscriber.holding, address, record.protocol(), record.external().port());
        }
    }

    fn remove(&mut self, record: &Flow) {
        if !matches!(record.class(), Class::Flow | Class::Mapping) {
            self.backlog -= usize::from(record.class() == Class::Event);
            return;
        }
        let is_live = record.is_flow() && !record.is_resting();
        self.live_flows -= usize::from(is_live);
        self.subscribers.remove_record(*record.inside().ip(), |subscriber| {
            subscriber.live_flows -= u32::from(is_live);
            if record.holds_port() {
                self.ports.give_back(&mut subscriber.holding, record.protocol(), record.external().port());
            }
        });
    }

    /// A flow has begun to rest, or has been opened again. Its port stays where it is.
    fn set_live(&mut self, subscriber: Ipv4Addr, is_live: bool) {
        let step = if is_live { 1 } else { -1 };
        self.live_flows = self.live_flows.strict_add_signed(step as isize);
        let subscriber = self.subscribers.get_mut(subscriber);
        subscriber.live_flows = subscriber.live_flows.strict_add_signed(step);
    }
}

impl Derived<Flow> for Occupancy {
    fn assign(&mut self, shard: ShardId) {
        self.addresses = self.plan.sharding.addresses_of(shard);
        self.added.clear();
        self.places_of_added.clear();
    }

    #[inline]
    fn observe(&mut self, old: Option<&Flow>, new: Option<&Flow>) {
        let rests = |record: Option<&Flow>| usize::from(record.is_some_and(Flow::is_resting));
        self.resting = self.resting + rests(new) - rests(old);
        match (old, new) {
            (Some(old), Some(new)) if old.has_mapping_of(new) => {
                if old.is_resting() != new.is_resting() && new.is_flow() {
                    self.set_live(*new.inside().ip(), !new.is_resting());
                }
            }
            _ => self.change(old, new),
        }
    }

    #[inline]
    fn prepare(&self, old: Option<&Flow>, new: Option<&Flow>) {
        match (old, new) {
            (Some(old), Some(new)) if old.is_resting() != new.is_resting() => {
                self.prepare_for(*new.inside().ip())
            }
            (Some(flow), None) | (None, Some(flow)) => {
                self.prepare_for(*flow.inside().ip());
                if let Some(number) =
                    self.plan.nat.as_ref().and_then(|nat| nat.pool.number_of(*flow.external().ip()))
                {
                    self.ports.prefetch(
                        number.saturating_sub(self.addresses.start) as usize,
                        flow.protocol(),
                        flow.external().port(),
                    );
                }
            }
            _ => {}
        }
    }

    fn short_of_room(&self) -> bool {
        self.ports.free_blocks().any_is_crowded() || self.subscribers.is_nearly_full()
    }

    fn flows(&self, _records: usize) -> usize {
        self.live_flows
    }

    fn touch(&mut self) {
        self.subscribers.touch();
        self.ports.touch();
    }
}
