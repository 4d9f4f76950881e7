//! Which shard has which external addresses, and which subscribers.
//!
//! Every node must come to the same answers, so a change here cannot be rolled through a running cluster.

use std::net::Ipv4Addr;
use std::ops::Range;

use keel_state::ShardId;

use crate::SubscriberId;

/// The most addresses in a shard, since a subscriber's entry names its own in two bytes.
pub(super) const MAX_ADDRESSES: usize = 1 << 16;
/// 2^32 divided by the golden ratio. Steps of that fraction of a circle spread more evenly than any others.
const GOLDEN: u64 = 0x9e37_79b9;

/// Each shard has a run of the pool's addresses, and subscribers in proportion to it.
#[derive(Debug)]
pub(crate) struct Sharding {
    shards: u64,
    addresses: u64,
    /// From one subscriber's address to its neighbour's. It visits every address before it repeats.
    stride: u64,
    /// `shards / addresses` in units of 2^-64, rounded up: near enough to multiply by instead of dividing.
    share: u128,
    /// By the low 16 bits of a subscriber, so that a router can do the same with one mask and one look-up.
    table: Box<[ShardId]>,
    /// The number of each shard's first address, and last the number of addresses.
    firsts: Box<[u64]>,
}

impl Sharding {
    /// There must be at least one shard, and an address for each.
    pub fn new(shards: u16, addresses: u64) -> Self {
        let stride = stride(addresses);
        let share = (u128::from(shards) << 64).div_ceil(addresses.into());
        let firsts =
            (0..=u64::from(shards)).map(|shard| (shard * addresses).div_ceil(shards.into())).collect();
        let mut sharding =
            Self { shards: shards.into(), addresses, stride, share, table: Box::default(), firsts };
        sharding.table =
            (0..=u16::MAX).map(|low| sharding.of_address(address_for(low, stride, addresses))).collect();
        sharding
    }

    pub fn shards(&self) -> usize {
        self.shards as usize
    }

    pub fn ids(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.shards as u16).map(ShardId)
    }

    #[inline]
    pub fn of_subscriber(&self, subscriber: Ipv4Addr) -> ShardId {
        self.table[usize::from(subscriber.to_bits() as u16)]
    }

    /// The same for an IPv6 prefix. It is hashed, since no 16 of its bits are sure to differ between subscribers.
    #[inline(always)]
    pub fn of_prefix(&self, subscriber: SubscriberId) -> ShardId {
        let round = |value: u64| (value ^ value >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        self.table[(round(round(subscriber.to_bits())) >> 48) as usize]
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
        let Range { start, end } = self.addresses_of(self.of_subscriber(subscriber));
        let (high, low) = (subscriber.to_bits() >> 16, subscriber.to_bits() as u16);
        ((address_for(low, self.stride, self.addresses) - start + scatter(high.into())) % (end - start))
            as usize
    }
}

fn stride(addresses: u64) -> u64 {
    let stride = ((addresses * GOLDEN) >> 32..).find(|&stride| gcd(stride, addresses) == 1);
    stride.expect("a number is coprime to its successor")
}

/// Each row of as many subscribers as there are addresses covers every address once. The rows are turned
/// against each other, so that subscribers a fixed distance apart do not all meet on a few addresses.
fn address_for(low: u16, stride: u64, addresses: u64) -> u64 {
    let low = u64::from(low);
    (low * stride + scatter(low / addresses)) % addresses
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
