//! Steers most packets with one comparison and a few small look-ups, and no branch on the side that they came from.
//!
//! It holds what the plan's general rules say of the largest run of addresses on each side, and nothing of its own.

use std::array::from_fn;
use std::hint::select_unpredictable;
use std::net::Ipv4Addr;

use keel_state::{ShardId, Side};

use super::Addresses;
use super::founding_pool::FoundingPool;
use super::lanes::{self, LANES, PoolLanes};
use super::sharding::{Place, Sharding};

/// Enough for the product with any number of an address to be exact, and to fit a word.
const SHARE_BITS: u32 = 44;
/// Without lanes, the longest run of the pool. Beyond it a [`Place`] could be too far out.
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
    /// By side.
    runs: [Run; 2],
    method: Method,
}

#[derive(Debug)]
enum Method {
    ByLane(Box<LaneTables>),
    ByPlace {
        /// By side.
        is_pool: [bool; 2],
        /// That of the first address in the pool's run.
        first_place: Place,
    },
}

#[derive(Debug)]
struct LaneTables {
    sides: [Numbering; 2],
    /// `shards / addresses` in units of 2^-[`SHARE_BITS`], rounded up.
    share: u64,
}

/// Gives an address's number in the pool, or that of a subscriber's address there, from two bytes of it: a column and a row.
#[derive(Debug)]
struct Numbering {
    /// The bits below the column, which are added to the number as they are.
    block_bits: u32,
    within_block: u32,
    /// By row: a column's XOR with this has the same lane in row 0.
    turns: [u8; LANES],
    /// These two are in 256ths, and their sum wraps.
    by_row: [u32; LANES],
    by_column: [u32; LANES],
}

impl Numbering {
    /// `lane` is that of a row and a column together. The others give what a row and a lane add to the number.
    fn new(
        block_bits: u32,
        lane: impl Fn(u16) -> u8,
        of_row: impl Fn(u8) -> u32,
        of_lane: impl Fn(u8) -> u32,
    ) -> Self {
        let mut columns = [0; LANES];
        (0..=u8::MAX).for_each(|column| columns[usize::from(lane(column.into()))] = column);
        Self {
            block_bits,
            within_block: (1 << block_bits) - 1,
            turns: from_fn(|row| columns[usize::from(lane((row as u16) << 8))]),
            by_row: from_fn(|row| of_row(row as u8)),
            by_column: from_fn(|column| of_lane(lane(column as u16))),
        }
    }

    fn of_subscribers(addresses: u32) -> Self {
        let of_row = |row: u8| (u32::from(row.reverse_bits()) * addresses) >> 8;
        Self::new(0, lanes::of_subscriber, of_row, |lane| u32::from(lane) * addresses)
    }

    /// For 255 rows or fewer from `first` on.
    fn of_pool(lanes: PoolLanes, first: u32, offsets: &[u32; LANES]) -> Self {
        let (bits, first_row) = (lanes.block_bits, first >> 8 >> lanes.block_bits);
        let rank = |row: u8| (first_row + u32::from(row.wrapping_sub(first_row as u8))) << bits;
        let lane = |block: u16| lanes.of((u32::from(block) << bits).into());
        Self::new(bits, lane, |row| rank(row) << 8, |lane| offsets[usize::from(lane)] << 8)
    }

    #[inline(always)]
    fn number_of(&self, address: u32) -> u32 {
        let [column, row, ..] = (address >> self.block_bits).to_le_bytes();
        let column = column ^ self.turns[usize::from(row)];
        let number = self.by_row[usize::from(row)].wrapping_add(self.by_column[usize::from(column)]);
        (number >> 8) + (address & self.within_block)
    }
}

impl SteeringTable {
    pub fn new(subscribers: &Addresses, pool: Option<&FoundingPool>, sharding: &Sharding) -> Self {
        let inside = Run::largest_of(subscribers, u32::MAX.into());
        let most = pool.and_then(FoundingPool::lanes).map_or(MOST_EXTERNAL, |it| 255 << 8 << it.block_bits);
        let outside = pool.map_or(inside, |pool| Run::largest_of(pool.addresses(), most));
        let method = if sharding.has_lanes() {
            let of_subscribers = || Numbering::of_subscribers(sharding.addresses() as u32);
            let of_pool = pool.and_then(|pool| {
                Some(Numbering::of_pool(
                    pool.lanes()?,
                    outside.first,
                    pool.offsets_around(outside.first.into())?,
                ))
            });
            Method::ByLane(Box::new(LaneTables {
                sides: [of_subscribers(), of_pool.unwrap_or_else(of_subscribers)],
                share: ((sharding.shards() as u64) << SHARE_BITS).div_ceil(sharding.addresses()),
            }))
        } else {
            let first = pool.and_then(|pool| pool.number_of(outside.first.into())).unwrap_or(0);
            Method::ByPlace {
                is_pool: [false, pool.is_some()],
                first_place: sharding.place_of_address(first),
            }
        };
        Self { runs: [inside, outside], method }
    }

    /// The shard for a packet from `side` with this address at its subscriber's end, if that is in the side's run.
    #[inline(always)]
    pub fn shard_of(&self, sharding: &Sharding, side: Side, local: Ipv4Addr) -> Option<ShardId> {
        let Run { first, len } = self.runs[side as usize];
        let offset = local.to_bits().wrapping_sub(first);
        (offset < len).then(|| match &self.method {
            Method::ByLane(tables) => {
                let number = tables.sides[side as usize].number_of(local.to_bits());
                ShardId(((u64::from(number) * tables.share) >> SHARE_BITS) as u16)
            }
            Method::ByPlace { is_pool, first_place } => sharding.at(select_unpredictable(
                is_pool[side as usize],
                sharding.after(*first_place, offset as u16),
                sharding.place_of_subscriber(local.to_bits() as u16),
            )),
        })
    }
}
