//! How full a shard is, for the operator.

use std::net::Ipv4Addr;
use std::ops::Add;

use keel_state::ShardId;
use serde::{Deserialize, Serialize};

use super::Occupancy;
use crate::plan::NatPlan;
use crate::{AddressRange, Plan};

/// How much of its limits one shard uses.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// Subscribers that have any record.
    pub subscribers: usize,
    /// The same, as a share of the number at which more are refused.
    pub subscriber_share: f64,
    /// Blocks of ports that its addresses have, other than the retired ones.
    pub blocks: usize,
    /// Those that belong to a subscriber, or are kept for its forwards.
    pub blocks_taken: usize,
    /// The share of its blocks that is taken on the address with the most.
    pub fullest_address: f64,
    /// Its backlog, as a share of the one at which new blocks are refused.
    pub backlog: f64,
    /// See [`Occupancy::left_of_log_switch`].
    pub left_of_log_switch: usize,
}

/// How much of one pool is taken, in some shards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PoolUsage {
    /// Those that the shards give out.
    pub addresses: usize,
    /// The blocks of ports that those have.
    pub blocks: usize,
    /// Those that belong to a subscriber, or are kept for its forwards.
    pub blocks_taken: usize,
    /// The share of its blocks that is taken on the address with the most.
    pub fullest_address: f64,
}

impl Add for PoolUsage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            addresses: self.addresses + other.addresses,
            blocks: self.blocks + other.blocks,
            blocks_taken: self.blocks_taken + other.blocks_taken,
            fullest_address: self.fullest_address.max(other.fullest_address),
        }
    }
}

impl Occupancy {
    /// How much of its part of `flows.max` a shard with so many `records` uses, and that part. Events and sessions have other room.
    #[inline(always)]
    pub fn flow_usage(&self, plan: &Plan, records: usize) -> (usize, usize) {
        (records.saturating_sub(self.backlog + self.sessions.min(self.session_limit)), plan.flows_per_shard())
    }

    /// Those of the used ones that go when the log is turned off.
    pub fn log_records(&self) -> usize {
        usize::from(self.has_log) + self.logged_blocks
    }

    /// Looks at each of the shard's addresses once.
    pub fn usage(&self, plan: &Plan, shard: ShardId) -> Usage {
        let backlog = plan.log.as_ref().map_or(0.0, |log| self.backlog as f64 / log.backlog as f64);
        let (subscribers, most) = self.subscribers.usage();
        let subscriber_share = subscribers as f64 / most as f64;
        let PoolUsage { blocks, blocks_taken, fullest_address, .. } =
            self.pool_usage(plan, shard).map(|(_, usage)| usage).fold(PoolUsage::default(), Add::add);
        let left_of_log_switch = self.left_of_log_switch(plan);
        Usage {
            subscribers,
            subscriber_share,
            blocks,
            blocks_taken,
            fullest_address,
            backlog,
            left_of_log_switch,
        }
    }

    /// The shard's part of each pool, after the pool's name.
    pub fn pool_usage<'a>(
        &self,
        plan: &'a Plan,
        shard: ShardId,
    ) -> impl Iterator<Item = (&'a str, PoolUsage)> {
        let free = self.ports.free_blocks();
        let of_address = move |nat, address| {
            let blocks = free.per_address();
            let blocks_taken = blocks - self.free_blocks_on(nat, address);
            PoolUsage {
                addresses: 1,
                blocks,
                blocks_taken,
                fullest_address: blocks_taken as f64 / blocks as f64,
            }
        };
        plan.nat.iter().flat_map(move |nat| {
            nat.pools.names().map(move |(pool, name)| {
                let offered = self.places_in_use(nat, pool, shard).map(|it| of_address(nat, it));
                // Those who are on a retired address stay, so its blocks are still their limit.
                let draining =
                    self.draining(nat, shard).filter(|&(_, address)| nat.pools.of(address) == pool);
                let draining = draining.map(|it| PoolUsage {
                    fullest_address: of_address(nat, it).fullest_address,
                    ..PoolUsage::default()
                });
                (name, offered.chain(draining).fold(PoolUsage::default(), Add::add))
            })
        })
    }

    /// Each address comes after its place.
    fn draining(&self, nat: &NatPlan, shard: ShardId) -> impl Iterator<Item = (usize, Ipv4Addr)> {
        let founding = (0..self.founding_addresses()).map(|place| self.address_at(nat, place));
        (founding.chain(nat.added_to(shard).iter().copied()))
            .filter(|&address| nat.is_retired(address) && !nat.is_released(address))
            .filter_map(|address| Some((self.place_of(nat, address)?, address)))
    }

    /// Those of the shard's [draining](Plan::draining) addresses on which no port is in use or rests.
    pub fn vacated(&self, plan: &Plan, shard: ShardId) -> Vec<AddressRange> {
        let Some(nat) = &plan.nat else { return Vec::new() };
        let free = self.ports.free_blocks();
        let mut vacated: Vec<_> = (self.draining(nat, shard))
            .filter_map(|(place, address)| (free.count(place) == free.per_address()).then_some(address))
            .filter(|&address| !self.forwarded.has_lone_port_on(address))
            .collect();
        vacated.sort_unstable();
        AddressRange::runs(&vacated)
    }
}
