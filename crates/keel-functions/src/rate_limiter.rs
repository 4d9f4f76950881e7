//! Limits each subscriber's new flows a second (RFC 6888, REQ-4 and REQ-5), with a token bucket that holds a second's worth.
//!
//! A flow that adds a record is metered only if its subscriber already has a second's worth. One with fewer cannot have been
//! too fast for long, and so the many ordinary subscribers cost neither memory nor a look-up. The buckets are not replicated:
//! a new owner starts with full ones, which refuses nobody wrongly and gives a flooder one second's worth more.

use std::collections::BTreeMap;

use keel_state::{ShardId, ShardTime};

use crate::SubscriberId;

/// A flow costs this many tokens, so that a millisecond earns a whole number of them.
const FLOW: u64 = 1000;
/// Any bucket is full again after this time, and can be forgotten.
const REFILL_MS: u32 = 1000;

#[derive(Clone, Default)]
pub(crate) struct RateLimiter {
    shards: BTreeMap<ShardId, Buckets>,
}

#[derive(Clone, Default)]
struct Buckets {
    by_subscriber: BTreeMap<SubscriberId, Bucket>,
    pruned_at: ShardTime,
}

#[derive(Clone, Copy)]
struct Bucket {
    /// The tokens that it lacked at that time.
    spent: u64,
    at: ShardTime,
}

/// A subscriber that is metered, at one moment.
#[derive(Clone, Copy)]
pub(crate) struct Metered {
    pub shard: ShardId,
    pub subscriber: SubscriberId,
    pub per_s: u32,
    pub now: ShardTime,
}

impl RateLimiter {
    /// How many flows the subscriber may open at once.
    pub fn allowance(&self, metered: Metered) -> u32 {
        metered.per_s.saturating_sub(self.spent(metered).div_ceil(FLOW) as u32)
    }

    /// Counts a flow that has opened.
    pub fn spend(&mut self, metered: Metered) {
        let (bucket, now) = (Bucket { spent: self.spent(metered) + FLOW, at: metered.now }, metered.now);
        let buckets = self.shards.entry(metered.shard).or_default();
        buckets.by_subscriber.insert(metered.subscriber, bucket);
        if elapsed_ms(buckets.pruned_at, now) >= REFILL_MS {
            buckets.by_subscriber.retain(|_, bucket| elapsed_ms(bucket.at, now) < REFILL_MS);
            buckets.pruned_at = now;
        }
    }

    fn spent(&self, Metered { shard, subscriber, per_s, now }: Metered) -> u64 {
        let bucket = self.shards.get(&shard).and_then(|buckets| buckets.by_subscriber.get(&subscriber));
        bucket.map_or(0, |it| it.spent.saturating_sub(u64::from(elapsed_ms(it.at, now)) * u64::from(per_s)))
    }
}

/// A time in the future dates from before the shard's time began again or wrapped, and counts as long ago.
fn elapsed_ms(since: ShardTime, now: ShardTime) -> u32 {
    now.0.wrapping_sub(since.0)
}
