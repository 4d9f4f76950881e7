//! Shares out the subscribers when each node's machine runs one part of the generator.
//!
//! A shard's *home* is the machine whose node owns it when the run begins. The part on that machine drives most of the
//! shard's subscribers, so their packets need not cross the network. The rest are *witnesses*, driven from two other
//! machines, which go on watching the shard if its home is destroyed.

use std::net::Ipv4Addr;
use std::sync::Arc;

use crate::{Scenario, Side};

/// Says which shard a packet's subscriber or external address belongs to.
pub type ShardOf = Arc<dyn Fn(Side, Ipv4Addr) -> Option<usize> + Send + Sync>;

/// Which part drives which subscribers. Every part works out the same from the same values.
#[derive(Clone)]
pub struct Division {
    /// How many machines there are. Part `i` is beside node `i`.
    pub parts: usize,
    /// By shard.
    pub homes: Vec<usize>,
    /// It must know every subscriber.
    pub shard_of: ShardOf,
    /// The least share of each shard's flows that witnesses open.
    pub witness_share: f64,
}

impl Division {
    /// The most lanes that each of `parts` can have. A packet may come out on any machine, so the byte of its tag that
    /// names its lane has to name the part too.
    pub fn most_lanes(parts: usize) -> usize {
        (usize::from(u8::MAX) + 1) / parts
    }

    /// The members of one tier of subscribers that `part` drives. Witnesses are taken from each tier of each shard,
    /// beginning with its first member, since a few busy subscribers have much of a shard's traffic.
    pub(crate) fn members_driven_by(&self, part: usize, tier: usize, members: &[u32]) -> Vec<u32> {
        let every = (1.0 / self.witness_share) as usize;
        // A third of the way round in each direction: few peers make full bundles, and neighbours may fail together.
        let step = (self.parts / 3).max(1);
        let mut seen = vec![0; self.homes.len()];
        let mut driver = |address: u32| {
            let shard = (self.shard_of)(Side::Inside, address.into()).expect("every subscriber has a shard");
            let (home, number) = (self.homes[shard], seen[shard]);
            seen[shard] += 1;
            match (number % every, (number / every + tier + shard) % 2) {
                (0, 0) => (home + step) % self.parts,
                (0, _) => (home + self.parts - step) % self.parts,
                _ => home,
            }
        };
        members.iter().copied().filter(|&address| driver(address) == part).collect()
    }

    /// The external addresses of the shards whose home is `part`.
    pub(crate) fn pool_of(&self, part: usize, scenario: &Scenario) -> Vec<u32> {
        let home = |address: u32| Some(self.homes[(self.shard_of)(Side::Outside, address.into())?]);
        scenario.pool.clone().filter(|&address| home(address) == Some(part)).collect()
    }
}
