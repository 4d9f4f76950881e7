//! Subscribers that are spread over a few shards only, because their pool has too few addresses for them all.
//!
//! No flow may change shard. So a prefix can be pinned only as it enters `subscribers.prefixes`, and stays pinned until it leaves.

use std::net::Ipv4Addr;

use keel_state::ShardId;

use super::check::error;
use super::range_map::RangeMap;
use super::sharding::spread;
use super::{Addresses, SettingsError};
use crate::settings::Pin;

#[derive(Debug)]
pub(super) struct Pins {
    places: RangeMap<usize>,
    shards: Vec<Vec<ShardId>>,
}

impl Pins {
    pub fn new(pins: &[Pin], shards: u16) -> Result<Self, SettingsError> {
        let places =
            pins.iter().enumerate().flat_map(|(at, pin)| pin.subscribers.iter().map(move |&it| (it, at)));
        let is_sound = |pin: &Pin| !pin.shards.is_empty() && pin.shards.iter().all(|shard| shard.0 < shards);
        let places = RangeMap::new(places).ok().filter(|_| pins.iter().all(is_sound)).ok_or_else(|| {
            let problem = "has some that are pinned twice, or to no shard of this cluster";
            error("subscribers.prefixes", problem, "replace the policy with `keel apply`")
        })?;
        Ok(Self { places, shards: pins.iter().map(|pin| pin.shards.clone()).collect() })
    }

    pub fn subscribers(&self) -> Addresses {
        Addresses::union(self.ranges())
    }

    /// Each is pinned to one list of shards.
    pub fn ranges(&self) -> impl Iterator<Item = crate::AddressRange> {
        self.places.entries().iter().map(|&(range, _)| range)
    }

    #[inline]
    pub fn shard_of(&self, subscriber: Ipv4Addr) -> Option<ShardId> {
        let shards = &self.shards[self.places.get(subscriber)?];
        Some(shards[spread(subscriber, shards.len())])
    }
}
