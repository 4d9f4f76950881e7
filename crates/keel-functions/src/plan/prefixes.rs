//! A shard's part of the pool, in the form that routers take.

use ipnet::{Ipv4Net, Ipv4Subnets};
use keel_state::ShardId;

use super::Plan;
use crate::AddressRange;

impl Plan {
    /// The fewest prefixes that cover a shard's external addresses and no others. None without NAT.
    pub fn prefixes_of(&self, shard: ShardId) -> Vec<Ipv4Net> {
        let Some(nat) = &self.nat else { return Vec::new() };
        let share = nat.pool.share(self.sharding.addresses_of(shard));
        share.ranges().flat_map(|run| Ipv4Subnets::new(run.first(), run.last(), 0)).collect()
    }

    /// The same, without the addresses that have been released.
    pub fn routes_to(&self, shard: ShardId) -> Vec<Ipv4Net> {
        let founding = self.prefixes_of(shard).into_iter().map(AddressRange::from);
        let owned: Vec<_> = founding
            .flat_map(|range| range.addresses())
            .filter(|&address| self.is_in_pool(address))
            .collect();
        AddressRange::runs(&owned)
            .iter()
            .flat_map(|run| Ipv4Subnets::new(run.first(), run.last(), 0))
            .collect()
    }

    /// All the addresses that a shard has ever had, those that were added or retired included.
    pub fn addresses_of(&self, shard: ShardId) -> Vec<AddressRange> {
        let added = self.nat.iter().flat_map(|nat| AddressRange::runs(nat.added_to(shard)));
        self.prefixes_of(shard).into_iter().map(AddressRange::from).chain(added).collect()
    }
}
