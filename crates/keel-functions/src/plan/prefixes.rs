//! A shard's part of the pool, in the form that routers take.

use ipnet::{Ipv4Net, Ipv4Subnets};
use keel_state::ShardId;

use super::{Followers, Plan, Stretch};
use crate::AddressRange;

/// A stretch takes as much room as so many ranges, beside those of its pool.
const RANGES_IN_STRETCH: usize = 8;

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

    /// The same as [`addresses_of`](Self::addresses_of), with the founding ones as a stretch if that is shorter, and those that
    /// followed subscribers by their rule.
    pub fn addresses_in_short(&self, shard: ShardId) -> (Vec<AddressRange>, Option<Stretch>, Vec<Followers>) {
        let (founding, (followers, added)) = (self.prefixes_of(shard), self.added_in_short(shard));
        let stretch = self.nat.as_ref().and_then(|nat| {
            let (numbers, pool) = (self.sharding.addresses_of(shard), nat.pool.addresses().to_vec());
            let ends = [numbers.start, numbers.end - 1].map(|number| nat.pool.get(number));
            let stretch = Stretch { lanes: nat.pool.lanes()?, pool, ends };
            (stretch.pool.len() + RANGES_IN_STRETCH < founding.len()).then_some(stretch)
        });
        let founding = founding.into_iter().filter(|_| stretch.is_none()).map(AddressRange::from);
        (founding.chain(added).collect(), stretch, followers)
    }

    /// All the addresses that a shard has ever had, those that were added or retired included.
    pub fn addresses_of(&self, shard: ShardId) -> Vec<AddressRange> {
        let added = self.nat.iter().flat_map(|nat| AddressRange::runs(nat.added_to(shard)));
        self.prefixes_of(shard).into_iter().map(AddressRange::from).chain(added).collect()
    }
}
