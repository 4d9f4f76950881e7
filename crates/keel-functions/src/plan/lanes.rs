//! The lane of an address: eight bits of it, mixed in a way that a card's Toeplitz hash can repeat.
//!
//! In a cluster with lanes, subscribers and external addresses are put in the order of their lanes, and each shard has one stretch of
//! that order. So does each worker. A card that knows a packet's lane therefore knows its worker, but for the few lanes in which
//! one worker's stretch ends. Nothing here may change, since it decides the shards of a running cluster (journal/0340).

use std::net::Ipv4Addr;

use serde::{Deserialize, Serialize};

use crate::{AddressRange, SubscriberId};

pub(super) const LANES: usize = 256;
/// A larger pool changes lane less often than at every address, so that it takes no more routes than about this.
const MOST_BLOCKS: u64 = 4096;
/// An IPv4 subscriber's lane is the XOR of its address, shifted right by each of these. Of all such sets within the low 16 bits, this
/// one needs the fewest subscribers to cover the lanes evenly when they are 2, 4 or up to 256 addresses apart.
pub(super) const SHIFTS: [u32; 7] = [0, 1, 2, 4, 6, 7, 8];
/// IPv6 subscribers with shorter prefixes have no lane, since too few of their bits lie beyond those that IPv4's key sees.
pub(super) const SHORTEST_PREFIX: u8 = 48;

/// What the low byte of an address adds to its lane, and what the next does.
static BY_BYTE: [[u8; LANES]; 2] = {
    let (mut lanes, mut byte) = ([[0; LANES]; 2], 0);
    while byte < LANES {
        let mut at = 0;
        while at < SHIFTS.len() {
            lanes[0][byte] ^= ((byte >> SHIFTS[at]) as u8).reverse_bits();
            lanes[1][byte] ^= ((byte << 8 >> SHIFTS[at]) as u8).reverse_bits();
            at += 1;
        }
        byte += 1;
    }
    lanes
};

/// The lane of the IPv4 subscribers with these low bits. Its bits are reversed, which puts neighbours as far apart as can be.
#[inline(always)]
pub(super) fn of_subscriber(low: u16) -> u8 {
    BY_BYTE[0][usize::from(low as u8)] ^ BY_BYTE[1][usize::from(low >> 8)]
}

/// The lane of an IPv6 subscriber whose prefix has `length` bits, at least [`SHORTEST_PREFIX`]. The key for IPv4 also sees the second
/// 16 bits of an IPv6 address, so those count.
#[inline(always)]
pub(super) fn of_prefix(subscriber: SubscriberId, length: u8) -> u8 {
    let (bits, own) = (subscriber.to_bits(), subscriber.to_bits() >> (64 - length));
    let further = further_shifts(length).fold(0, |sum, shift| sum ^ (own >> shift) as u8);
    of_subscriber(own as u16 ^ (bits >> 32) as u16) ^ further.reverse_bits()
}

/// Beyond [`SHIFTS`], each whole byte of such a prefix that lies after its first 32 bits.
#[inline(always)]
pub(super) fn further_shifts(length: u8) -> impl Iterator<Item = u32> {
    [16, 24].into_iter().filter(move |shift| 32 + shift + 8 <= u32::from(length))
}

/// How the external addresses of one cluster lie in lanes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PoolLanes {
    /// So many low bits do not count, and that many neighbours share a lane.
    pub block_bits: u32,
    /// They have the lanes that subscribers would. With IPv6 the outside's card must find both kinds with one key and one table.
    pub as_subscribers: bool,
}

impl PoolLanes {
    /// For a cluster that was founded with so many addresses.
    pub fn new(addresses: u64, has_ipv6: bool) -> Self {
        let block_bits = if has_ipv6 { 0 } else { (addresses / MOST_BLOCKS).max(1).ilog2() };
        Self { block_bits, as_subscribers: has_ipv6 }
    }

    #[inline(always)]
    pub fn of(self, address: Ipv4Addr) -> u8 {
        let block = address.to_bits().wrapping_shr(self.block_bits);
        if self.as_subscribers { of_subscriber(block as u16) } else { block as u8 }
    }

    /// How many lower addresses of the whole Internet are in the same lane.
    #[inline(always)]
    pub fn rank(self, address: Ipv4Addr) -> u32 {
        address.to_bits() & self.within_block() | address.to_bits() >> 8 & !self.within_block()
    }

    #[inline(always)]
    pub fn within_block(self) -> u32 {
        (1 << self.block_bits) - 1
    }
}

/// A shard's part of the founding pool, in a few bytes however many pieces it has. The log of port blocks stores it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    pub(super) pool: Vec<AddressRange>,
    pub(super) lanes: PoolLanes,
    /// Its first and its last address, in the order of lanes and then of addresses.
    pub(super) ends: [Ipv4Addr; 2],
}

impl Stretch {
    /// Whether the shard has an address.
    pub fn contains(&self, address: Ipv4Addr) -> bool {
        let [first, last, place] = [self.ends[0], self.ends[1], address].map(|it| (self.lanes.of(it), it));
        (first..=last).contains(&place) && self.pool.iter().any(|range| range.contains(address))
    }
}
