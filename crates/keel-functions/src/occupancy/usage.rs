//! How full a shard is, for the operator.

use keel_state::ShardId;

use super::Occupancy;
use crate::Plan;

/// How much of its limits one shard uses.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// Blocks of ports that its addresses have, other than the retired ones.
    pub blocks: usize,
    /// Those that belong to a subscriber.
    pub blocks_taken: usize,
    /// The share of its blocks that is taken on the address with the most.
    pub fullest_address: f64,
    /// Its backlog, as a share of the one at which new blocks are refused.
    pub backlog: f64,
}

impl Occupancy {
    /// Looks at each of the shard's addresses once.
    pub fn usage(&self, plan: &Plan, shard: ShardId) -> Usage {
        let backlog = self.plan.log.as_ref().map_or(0.0, |log| self.backlog as f64 / log.backlog as f64);
        let mut usage = Usage { backlog, ..Usage::default() };
        let free = self.ports.free_blocks();
        for (address, _) in plan.nat.iter().flat_map(|nat| self.places_in_use(nat, shard)) {
            let taken = free.per_address() - free.count(address);
            usage.blocks += free.per_address();
            usage.blocks_taken += taken;
            usage.fullest_address = usage.fullest_address.max(taken as f64 / free.per_address() as f64);
        }
        usage
    }
}
