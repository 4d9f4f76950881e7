//! Short faults that come close together, and add up to a known one.

use super::debt::OLDEST_FAULT_MS;
use crate::{SHORTEST_OUTAGE, ShardTime};

/// A short fault is forgotten once the shard has served for this many times as long.
pub(super) const SERVICE_FOR_BREAK: u32 = 4;

#[derive(Clone, Copy, Debug)]
pub(super) struct Streak {
    pub since: ShardTime,
    pub lost_ms: u32,
    /// When it is forgotten, unless another follows.
    pub settled_at: ShardTime,
}

impl Streak {
    /// An `earlier` one, if any, with a fault that began at `since`, and cost the last `lost_ms` before `now`.
    pub fn of(earlier: Option<Self>, since: ShardTime, lost_ms: u32, now: ShardTime) -> Self {
        let lost_ms = lost_ms.min(OLDEST_FAULT_MS);
        let earlier = earlier.unwrap_or(Self { since, lost_ms: 0, settled_at: since });
        let unsettled_ms = earlier.settled_at.age_of(now.minus_millis(lost_ms));
        let counted_ms = lost_ms.min(SHORTEST_OUTAGE.as_millis() as u32);
        let lost_ms = earlier.lost_ms.saturating_add(lost_ms).min(OLDEST_FAULT_MS);
        // Faults that only just keep it from being forgotten must not take it back for hours.
        let longest_ms = (SERVICE_FOR_BREAK + 1).saturating_mul(lost_ms).max(now.age_of(since));
        let age_ms = now.age_of(earlier.since).min(longest_ms).min(OLDEST_FAULT_MS);
        let settled_at = now.plus_millis(unsettled_ms + SERVICE_FOR_BREAK * counted_ms);
        Self { since: now.minus_millis(age_ms), lost_ms, settled_at }
    }

    /// How much of it is not yet forgotten.
    pub fn weight_ms(&self, now: ShardTime) -> u32 {
        self.settled_at.age_of(now) / SERVICE_FOR_BREAK
    }

    /// Whether it has come to a known fault.
    pub fn is_known(&self, now: ShardTime) -> bool {
        self.weight_ms(now) >= SHORTEST_OUTAGE.as_millis() as u32
    }

    pub fn is_settled(&self, now: ShardTime) -> bool {
        now.millis_since(self.settled_at) >= 0
    }
}
