//! Long runs of addresses that were each added to the shard of one subscriber, for 1:1 NAT.
//!
//! Neighbours are in different shards, so a shard's part of such a run is thousands of single addresses. Every checkpoint in the log of
//! port blocks names its shard's addresses, and names these by their rule instead.

use std::net::Ipv4Addr;

use keel_state::ShardId;
use serde::{Deserialize, Serialize};

use super::{Addresses, Plan, Sharding};
use crate::{AddressRange, OneToOne};

/// A shorter run's addresses take less room than its rule.
const SHORTEST: u64 = 256;

/// One shard's part of such a run. The log stores it, so its meaning never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Followers {
    run: OneToOne,
    shard: ShardId,
    /// These three decide the shard of a subscriber that is neither pinned nor tied.
    shards: u16,
    founding_addresses: u32,
    lanes: bool,
}

impl Followers {
    /// Whether the shard has an address.
    pub fn contains(&self, address: Ipv4Addr) -> bool {
        let &Self { run, shard, shards, founding_addresses, lanes } = self;
        run.external.contains(address)
            && (1..=founding_addresses).contains(&shards.into())
            && Sharding::new(shards, founding_addresses.into(), lanes)
                .of_subscriber(subscriber_of(run, address))
                == shard
    }
}

fn subscriber_of(run: OneToOne, address: Ipv4Addr) -> Ipv4Addr {
    run.inside.first().to_bits().wrapping_add(address.to_bits() - run.external.first().to_bits()).into()
}

impl Plan {
    /// The runs that the policy knows of, and those among its entries of `nat.one_to_one`. An address keeps its shard when its entry goes.
    pub(super) fn followed_runs(&self) -> Vec<OneToOne> {
        let (nat, mut runs) = (&self.policy().nat, self.policy().nat.followed.clone());
        let is_followed = |run: OneToOne| {
            let follows =
                |it| self.shard_of_external(it) == Some(self.sharding.of_subscriber(subscriber_of(run, it)));
            run.external.len() >= SHORTEST && run.external.addresses().all(follows)
        };
        for &run in &nat.one_to_one {
            runs.extend(
                (runs.iter().all(|it| !it.external.overlaps(&run.external)) && is_followed(run))
                    .then_some(run),
            );
        }
        runs
    }

    /// A shard's parts of those runs, and its other added addresses.
    pub(super) fn added_in_short(&self, shard: ShardId) -> (Vec<Followers>, Vec<AddressRange>) {
        let (runs, Some(nat)) = (&self.policy().nat.followed, &self.nat) else { return Default::default() };
        let (shards, founding_addresses, lanes) = (self.shards(), nat.pool.len() as u32, self.has_lanes());
        let followed = Addresses::union(runs.iter().map(|run| run.external));
        let others = Vec::from_iter(nat.added_to(shard).iter().copied().filter(|&it| !followed.contains(it)));
        let followers = runs.iter().map(|&run| Followers { run, shard, shards, founding_addresses, lanes });
        (followers.collect(), AddressRange::runs(&others))
    }
}
