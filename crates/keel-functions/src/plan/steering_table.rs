//! Steers most packets with one comparison and a few multiplications, and no branch on the side that they came from.
//!
//! It holds what the plan's general rules say of the largest run of addresses on each side, and nothing of its own.

use std::hint::select_unpredictable;
use std::net::Ipv4Addr;

use keel_state::{ShardId, Side};

use super::Addresses;
use super::sharding::{Place, Sharding};

/// The longest run of the pool. Beyond it a [`Place`] could be too far out.
const MOST_EXTERNAL: u64 = 1 << 16;

#[derive(Clone, Copy, Debug, Default)]
struct Run {
    first: u32,
    len: u32,
}

impl Run {
    fn largest_of(addresses: &Addresses, most: u64) -> Self {
        let largest = addresses.ranges().max_by_key(|range| range.len());
        largest.map_or(Self::default(), |range| Self {
            first: range.first().to_bits(),
            len: range.len().min(most) as u32,
        })
    }
}

#[derive(Debug)]
pub(super) struct SteeringTable {
    /// Both are by side.
    runs: [Run; 2],
    is_pool: [bool; 2],
    /// That of the first address in the pool's run.
    first_place: Place,
}

impl SteeringTable {
    pub fn new(subscribers: &Addresses, pool: Option<&Addresses>, sharding: &Sharding) -> Self {
        let inside = Run::largest_of(subscribers, u32::MAX.into());
        let outside = pool.map_or(inside, |pool| Run::largest_of(pool, MOST_EXTERNAL));
        let first = pool.and_then(|pool| pool.number_of(outside.first.into())).unwrap_or(0);
        Self {
            runs: [inside, outside],
            is_pool: [false, pool.is_some()],
            first_place: sharding.place_of_address(first),
        }
    }

    /// The shard for a packet from `side` with this address at its subscriber's end, if that is in the side's run.
    #[inline(always)]
    pub fn shard_of(&self, sharding: &Sharding, side: Side, local: Ipv4Addr) -> Option<ShardId> {
        let Run { first, len } = self.runs[side as usize];
        let offset = local.to_bits().wrapping_sub(first);
        let place = select_unpredictable(
            self.is_pool[side as usize],
            sharding.after(self.first_place, offset as u16),
            sharding.place_of_subscriber(local.to_bits() as u16),
        );
        (offset < len).then_some(sharding.at(place))
    }
}
