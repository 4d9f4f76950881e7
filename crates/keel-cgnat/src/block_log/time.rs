//! The log's spans of time.

use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Result, ensure};
use jiff::{SignedDuration, Timestamp};
use keel_functions::LAPSE;

pub(crate) const HOUR_MS: u64 = 3_600_000;
/// Between two checkpoints of a shard. A copy of the files proves nothing about the time after its last.
pub(crate) const CHECKPOINT_EVERY: Duration = Duration::from_secs(10);
pub(super) const LAPSE_MS: u64 = LAPSE.as_millis() as u64;
/// A search begins this long before the time that it is about: far enough back to find a checkpoint from before the
/// last event of every block that was held.
pub(super) const LOOK_BACK_MS: u64 = LAPSE_MS + 600_000;
/// The longest stretch of time in one question. A node's answer has every checkpoint of it.
pub(crate) const LONGEST_QUESTION: SignedDuration = SignedDuration::from_hours(7 * 24);
pub(crate) const LONGEST_TOLERANCE_S: i64 = 86_400;
/// With the tolerance at either end, and the whole of the last minute.
const LONGEST_SEARCH_MS: u64 = 1000 * (LONGEST_QUESTION.as_secs() + 2 * LONGEST_TOLERANCE_S) as u64 + 59_999;

/// Refuses `times` that no question of `keel who` comes to, even if it is widened by `margin_ms`. A node cannot count on
/// its clients for that.
pub(crate) fn check_times(times: &RangeInclusive<u64>, margin_ms: u64) -> Result<()> {
    let (length_ms, latest_ms) = (times.end().checked_sub(*times.start()), Timestamp::MAX.as_millisecond());
    ensure!(length_ms.is_some() && *times.start() <= latest_ms as u64, "that is no stretch of time");
    ensure!(
        length_ms <= Some(LONGEST_SEARCH_MS + margin_ms),
        "one question can cover 7 days, and its tolerance"
    );
    Ok(())
}

pub(crate) fn timestamp(ms: u64) -> Timestamp {
    Timestamp::from_millisecond(ms as i64).unwrap_or(Timestamp::MAX)
}
