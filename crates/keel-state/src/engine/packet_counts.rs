//! Counts each shard's packets, for the node to place shards by.

use super::Engine;
use crate::{BurstFunction, ShardId};

impl<F: BurstFunction> Engine<F> {
    /// About how many packets this worker has processed for each shard, since it was last asked.
    pub fn take_packet_counts(&mut self) -> impl Iterator<Item = (ShardId, u64)> {
        let counts = self.packet_counts.by_shard.iter_mut().map(std::mem::take);
        (0..).map(ShardId).zip(counts).filter(|&(_, packets)| packets > 0)
    }
}

pub(super) struct PacketCounts {
    by_shard: Vec<u64>,
    /// Where in the next burst its sample is taken, as a fraction.
    place: u32,
}

impl PacketCounts {
    pub fn new(shards: usize) -> Self {
        Self { by_shard: vec![0; shards], place: 0 }
    }

    /// A whole burst counts for the shard of one of its packets, which is right on average and costs the others nothing.
    #[inline(always)]
    pub fn count(&mut self, burst: &[ShardId]) {
        const GOLDEN_RATIO: u32 = 0x9e37_79b9;
        self.place = self.place.wrapping_add(GOLDEN_RATIO);
        if let Some(sample) = burst.get((burst.len() * self.place as usize) >> u32::BITS) {
            self.by_shard[sample.index()] += burst.len() as u64;
        }
    }
}
