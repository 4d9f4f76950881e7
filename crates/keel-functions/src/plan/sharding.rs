//! Which shard has which external addresses, and which subscribers.
//!
//! Every node must come to the same answers, so a change here cannot be rolled through a running cluster.

use std::net::Ipv4Addr;
use std::ops::Range;

use keel_state::ShardId;

use super::lanes;
use crate::{Realm, SubscriberId};

/// The most addresses in a shard, since a subscriber's entry names its own in two bytes.
pub(super) const MAX_ADDRESSES: usize = 1 << 16;
/// 2^32 divided by the golden ratio. Steps of that fraction of a circle spread more evenly than any others.
const GOLDEN: u64 = 0x9e37_79b9;

/// How far through the pool an address is, in units of 2^-64. It wraps as the addresses do, which spares a division. It may be up to
/// 2^17 too high, and no shard begins that soon after an address.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Place(u64);

impl Place {
    fn of(number: u64, addresses: u64) -> Self {
        Self((u128::from(number) << 64).div_ceil(addresses.into()) as u64)
    }
}

/// Each shard has a run of the pool's addresses, and subscribers in proportion to it.
#[derive(Debug)]
pub(crate) struct Sharding {
    shards: u64,
    addresses: u64,
    /// Subscribers are put on addresses in the order of their [lanes]. Otherwise they go by the [stride] and the rows.
    has_lanes: bool,
    /// The realms whose subscribers are too.
    realms_in_lanes: Vec<u32>,
    /// `shards / addresses` in units of 2^-64, rounded up: near enough to multiply by instead of dividing.
    share: u128,
    /// `1 / addresses` and `stride / addresses` as [places](Place), and the former in units of 2^-32. All are rounded up.
    per_address: u64,
    per_subscriber: u64,
    rows_per_subscriber: u64,
    /// The address on which each row of subscribers begins. A row has as many as there are addresses, and covers each once. The rows
    /// are turned against each other, so that subscribers a fixed distance apart do not all meet on a few addresses.
    rows: Box<[u16]>,
    /// The number of each shard's first address, and last the number of addresses.
    firsts: Box<[u64]>,
}

impl Sharding {
    /// There must be at least one shard, and an address for each.
    pub fn new(shards: u16, addresses: u64, has_lanes: bool) -> Self {
        let stride = stride(addresses);
        let share = (u128::from(shards) << 64).div_ceil(addresses.into());
        let firsts =
            (0..=u64::from(shards)).map(|shard| (shard * addresses).div_ceil(shards.into())).collect();
        let rows =
            (0..=u64::from(u16::MAX) / addresses).map(|row| (scatter(row) % addresses) as u16).collect();
        Self {
            shards: shards.into(),
            addresses,
            has_lanes,
            realms_in_lanes: Vec::new(),
            share,
            per_address: Place::of(1, addresses).0,
            per_subscriber: Place::of(stride, addresses).0,
            rows_per_subscriber: (1u64 << 32).div_ceil(addresses),
            rows,
            firsts,
        }
    }

    pub fn with_realms_in_lanes(self, realms: &[u32]) -> Self {
        Self { realms_in_lanes: realms.to_vec(), ..self }
    }

    pub fn shards(&self) -> usize {
        self.shards as usize
    }

    pub fn has_lanes(&self) -> bool {
        self.has_lanes
    }

    pub fn addresses(&self) -> u64 {
        self.addresses
    }

    pub fn ids(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.shards as u16).map(ShardId)
    }

    #[inline]
    pub fn of_subscriber(&self, subscriber: Ipv4Addr) -> ShardId {
        self.of_address(self.address_of(subscriber.to_bits() as u16))
    }

    /// The number of the address for a subscriber's low 16 bits.
    #[inline]
    fn address_of(&self, low: u16) -> u64 {
        match self.has_lanes {
            true => self.address_in(lanes::of_subscriber(low), (low >> 8) as u8),
            false => {
                ((u128::from(self.place_of_subscriber(low).0) * u128::from(self.addresses)) >> 64) as u64
            }
        }
    }

    /// The number of an address in a lane's stretch of the pool. Subscribers of one lane differ in their `row`.
    #[inline(always)]
    fn address_in(&self, lane: u8, row: u8) -> u64 {
        (u64::from(u16::from_be_bytes([lane, row.reverse_bits()])) * self.addresses) >> 16
    }

    /// Without lanes, that of the address for a subscriber's low 16 bits. Only those count, so that a router can steer with one mask and one look-up.
    /// Here such a table would miss the cache.
    #[inline(always)]
    pub fn place_of_subscriber(&self, low: u16) -> Place {
        let row = self.rows[((u64::from(low) * self.rows_per_subscriber) >> 32) as usize];
        self.after(Place(u64::from(low).wrapping_mul(self.per_subscriber)), row)
    }

    /// That of the pool's address of this number.
    pub fn place_of_address(&self, number: u64) -> Place {
        Place::of(number, self.addresses)
    }

    /// The place so many addresses further on.
    #[inline(always)]
    pub fn after(&self, Place(place): Place, addresses: u16) -> Place {
        Place(place.wrapping_add(u64::from(addresses).wrapping_mul(self.per_address)))
    }

    /// The shard that has the address at a place.
    #[inline(always)]
    pub fn at(&self, Place(place): Place) -> ShardId {
        ShardId(((u128::from(place) * u128::from(self.shards)) >> 64) as u16)
    }

    /// The shard of an IPv6 prefix of `length` bits, or of a realm's subscriber. Whatever its lane leaves open is hashed, since no 16
    /// of its bits are sure to differ between subscribers.
    #[inline(always)]
    pub fn of_prefix(&self, subscriber: SubscriberId, length: u8) -> ShardId {
        let round = |value: u64| (value ^ value >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let hash = (round(round(subscriber.to_bits())) >> 48) as u16;
        if !self.has_lanes {
            return self.at(self.place_of_subscriber(hash));
        }
        let lane = match (subscriber.to_bits() >> 32) as u32 {
            realm @ ..=Realm::HIGHEST if self.realms_in_lanes.contains(&realm) => {
                lanes::of_subscriber(subscriber.to_bits() as u16)
            }
            top if top <= Realm::HIGHEST || length < lanes::SHORTEST_PREFIX => (hash >> 8) as u8,
            _ => lanes::of_prefix(subscriber, length),
        };
        self.of_address(self.address_in(lane, hash as u8))
    }

    /// The shard that has the pool's address of this number.
    #[inline]
    pub fn of_address(&self, number: u64) -> ShardId {
        ShardId(((u128::from(number) * self.share) >> 64) as u16)
    }

    /// The numbers of a shard's addresses.
    #[inline]
    pub fn addresses_of(&self, shard: ShardId) -> Range<u64> {
        self.firsts[shard.index()]..self.firsts[shard.index() + 1]
    }

    /// How many addresses the shards with the most have.
    pub fn most_addresses(&self) -> usize {
        self.addresses.div_ceil(self.shards) as usize
    }

    /// How many addresses a shard can be given later.
    pub fn most_added(&self) -> usize {
        MAX_ADDRESSES - self.most_addresses()
    }

    /// How many of `subscribers` such a shard has, if they are spread evenly.
    pub fn largest_share(&self, subscribers: usize) -> usize {
        (subscribers as u128 * self.most_addresses() as u128).div_ceil(self.addresses.into()) as usize
    }

    /// Which of its shard's addresses a subscriber starts on, counting from the shard's first.
    pub fn home(&self, subscriber: Ipv4Addr) -> usize {
        let (high, number) = (subscriber.to_bits() >> 16, self.address_of(subscriber.to_bits() as u16));
        let Range { start, end } = self.addresses_of(self.of_address(number));
        ((number - start + scatter(high.into())) % (end - start)) as usize
    }
}

/// From one subscriber's address to its neighbour's. It visits every address before it repeats.
fn stride(addresses: u64) -> u64 {
    let stride = ((addresses * GOLDEN) >> 32..).find(|&stride| gcd(stride, addresses) == 1);
    stride.expect("a number is coprime to its successor")
}

/// Which of so many shards a pinned subscriber is in. Neighbours are spread as evenly as can be.
#[inline]
pub(super) fn spread(subscriber: Ipv4Addr, shards: usize) -> usize {
    (subscriber.to_bits().wrapping_mul(GOLDEN as u32) as usize * shards) >> 32
}

/// Which of so many addresses a subscriber starts on. That has nothing to do with its shard.
pub(crate) fn pick(subscriber: Ipv4Addr, addresses: usize) -> usize {
    (scatter(subscriber.to_bits().into()) as usize * addresses) >> 32
}

/// A fixed hash of 32 bits.
fn scatter(value: u64) -> u64 {
    let round = |value: u64| (value ^ value >> 16).wrapping_mul(GOLDEN) & u64::from(u32::MAX);
    let mixed = round(round(value));
    mixed ^ mixed >> 16
}

fn gcd(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { gcd(b, a % b) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn address_for(low: u16, stride: u64, addresses: u64) -> u64 {
        let low = u64::from(low);
        (low * stride + scatter(low / addresses)) % addresses
    }

    #[test]
    fn places_give_the_shards_that_whole_numbers_do() {
        let pools = [1, 2, 3, 27, 1302, 4096, 65_535, 65_536, 65_537, 1 << 24, (1 << 26) - 1];
        for (addresses, shards) in
            pools.into_iter().flat_map(|it| [1, 2, 3, 27, 1024].map(|shards| (it, shards)))
        {
            let Some(sharding) =
                (addresses >= shards).then(|| Sharding::new(shards as u16, addresses, false))
            else {
                continue;
            };
            let exact = |number: u64| ShardId((number * shards / addresses) as u16);
            let stride = stride(addresses);
            for low in 0..=u16::MAX {
                let number = address_for(low, stride, addresses);
                assert_eq!(sharding.address_of(low), number);
                assert_eq!(sharding.of_subscriber(u32::from(low).into()), exact(number));
                assert_eq!(sharding.at(sharding.place_of_subscriber(low)), exact(number));
                let further = sharding.after(sharding.place_of_address(addresses / 3), low);
                assert_eq!(sharding.at(further), exact((addresses / 3 + u64::from(low)) % addresses));
            }
        }
    }
}
