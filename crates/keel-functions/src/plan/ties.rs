//! Subscribers that have a fixed external address, and so are in its shard.
//!
//! An address never changes shard, since its ports and its log are there. A subscriber does when it is tied to an address of another
//! shard, or untied, and that ends its flows. So an address that is new to the cluster goes to its subscribers' shard, if they have one.

use std::net::Ipv4Addr;

use keel_state::ShardId;

use super::check::error;
use super::range_map::RangeMap;
use super::{Addresses, NatPlan, Pins, Plan, SettingsError, Sharding};
use crate::{AddressRange, NatSettings, Policy, SubscriberId, SubscriberName};

/// Neighbours that are pinned are in different shards, so each takes an entry in a router's table.
const MOST_PINNED_NAMED: u64 = 1 << 14;

/// Consecutive subscribers on consecutive addresses, `ratio` on each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Tie {
    pub subscribers: AddressRange,
    /// That of the first.
    pub external: Ipv4Addr,
    pub ratio: u32,
}

impl Tie {
    #[inline]
    fn address_of(&self, subscriber: Ipv4Addr) -> Ipv4Addr {
        let place = subscriber.to_bits() - self.subscribers.first().to_bits();
        Ipv4Addr::from_bits(self.external.to_bits().wrapping_add(place / self.ratio))
    }

    /// The subscribers of each address.
    fn groups(self) -> impl Iterator<Item = (Ipv4Addr, AddressRange)> {
        let last = self.subscribers.last().to_bits();
        self.subscribers.addresses().step_by(self.ratio as usize).map(move |first| {
            let end = first.to_bits().saturating_add(self.ratio - 1).min(last);
            (self.address_of(first), AddressRange::new(first, end.into()).expect("it has the first"))
        })
    }
}

#[derive(Debug)]
pub(super) struct Ties(RangeMap<Tie>);

impl Ties {
    pub fn new(ties: impl IntoIterator<Item = Tie>) -> Result<Self, SettingsError> {
        let ties = RangeMap::new(ties.into_iter().map(|tie| (tie.subscribers, tie)));
        ties.map(Self).map_err(|[_, (twice, _)]| {
            error("nat", format!("gives {twice} two fixed addresses"), "give each subscriber one")
        })
    }

    pub fn subscribers(&self) -> Addresses {
        Addresses::union(self.0.entries().iter().map(|&(range, _)| range))
    }

    #[inline(always)]
    pub fn address_of(&self, subscriber: Ipv4Addr) -> Option<Ipv4Addr> {
        Some(self.0.get(subscriber)?.address_of(subscriber))
    }

    /// Each address, with some subscribers that are tied to it. An address comes once for each tie that has it.
    pub fn groups(&self) -> impl Iterator<Item = (Ipv4Addr, AddressRange)> {
        self.0.entries().iter().flat_map(|&(_, tie)| tie.groups())
    }
}

impl Ties {
    /// How many subscribers are tied to the shard that has the most, and to all.
    pub fn crowding(&self, nat: &NatPlan, sharding: &Sharding) -> [usize; 2] {
        let mut counts = vec![0; sharding.shards()];
        for (address, subscribers) in self.groups() {
            nat.shard_of(sharding, address)
                .inspect(|shard| counts[shard.index()] += subscribers.len() as usize);
        }
        [counts.iter().copied().max().unwrap_or(0), counts.iter().sum()]
    }
}

impl Policy {
    /// For a router: the subscribers whose shard does not follow from the low bits of their address, each range with its shard. Where
    /// too many are pinned to name each, that is left open.
    pub fn displaced_subscribers(
        &self,
        shards: u16,
    ) -> Result<Vec<(AddressRange, Option<ShardId>)>, SettingsError> {
        let (ties, pins) = (Ties::new(self.ties())?, Pins::new(&self.subscribers.pinned, shards)?);
        let pinned = pins.subscribers().without(&ties.subscribers());
        let mut displaced = match pinned.len() {
            ..=MOST_PINNED_NAMED => Vec::from_iter(pinned.iter().map(|it| (it.into(), pins.shard_of(it)))),
            _ => Vec::from_iter(pinned.ranges().map(|&range| (range, None))),
        };
        if ties.groups().next().is_some() {
            let settings = NatSettings { pool: self.nat.founding_pool.clone(), ..NatSettings::default() };
            let nat = NatPlan::new(settings, self, &Addresses::default(), 1, shards)?;
            let sharding = Sharding::new(shards, nat.pool.len(), self.nat.lanes);
            displaced.extend(ties.groups().map(|(address, group)| (group, nat.shard_of(&sharding, address))));
        }
        Ok(displaced)
    }
}

impl Plan {
    /// The shard of a subscriber's fixed address. A draft may not have given it one yet.
    #[inline(always)]
    pub(super) fn shard_of_tied(&self, subscriber: Ipv4Addr) -> Option<ShardId> {
        self.nat.as_ref()?.shard_of(&self.sharding, self.ties.address_of(subscriber)?)
    }

    /// Whether a fixed address or a pin puts a subscriber in another shard than this, or the loss of one has. Only IPv4's have either.
    pub(crate) fn has_elsewhere(&self, subscriber: SubscriberId, shard: ShardId) -> bool {
        subscriber.ipv4().is_some_and(|it| self.shard_of_subscriber(it) != shard)
    }

    /// The shard that has the record of a subscriber's RADIUS session. No record can change shard, so it is the one that the
    /// subscriber would be in without a fixed address or a pin.
    pub fn shard_of_session(&self, subscriber: SubscriberName) -> ShardId {
        match subscriber.id().ipv4() {
            Some(address) => self.sharding.of_subscriber(address),
            None => self.sharding.of_prefix(subscriber.id(), subscriber.length()),
        }
    }

    /// A subscriber of both plans that `next` has in another shard, where its packets would not find its flows.
    pub fn moved_subscriber(&self, next: &Self) -> Option<Ipv4Addr> {
        if self.ties.0.entries() == next.ties.0.entries() {
            return None;
        }
        let tied = Addresses::union([self, next].into_iter().flat_map(|it| it.ties.subscribers().to_vec()));
        let staying = tied.within(&self.subscribers).within(&next.subscribers);
        staying.iter().find(|&it| self.shard_of_subscriber(it) != next.shard_of_subscriber(it))
    }
}
