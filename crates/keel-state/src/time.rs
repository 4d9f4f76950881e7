//! Two kinds of time: a node's own, and a shard's, which travels with its log.

use std::ops::Add;
use std::time::Duration;

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

/// How long a record stays live after its deadline, so that a packet which was sent in time and delayed on the way still finds its flow.
pub(crate) const GRACE_MS: u32 = 100;
/// A shorter fault gives no record its timeout again (rule 9).
pub const SHORTEST_OUTAGE: Duration = Duration::from_secs(1);

/// A reading of one node's clock, which never goes back and keeps running while the node is paused.
/// Readings from different nodes cannot be compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(u64);

impl Time {
    /// Later than any reading.
    pub const NEVER: Self = Self(u64::MAX);

    /// The time `nanos` after the clock's arbitrary start.
    pub const fn from_nanos(nanos: u64) -> Self {
        Self(nanos)
    }

    /// Nanoseconds since the clock's arbitrary start.
    pub const fn as_nanos(self) -> u64 {
        self.0
    }

    /// Zero if `earlier` is in fact later.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0 + duration.as_nanos() as u64)
    }
}

/// A shard's own time in milliseconds, in the four bytes that a record can spare.
///
/// It wraps every 49 days, so it has no `Ord`: only times within [`ShardTime::MAX_SPAN`] of the present can
/// be compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(transparent)]
pub struct ShardTime(pub u32);

/// A duration that has been worked out beforehand, for a function that sets a deadline with every packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Timeout(u32);

impl Timeout {
    /// What [`ShardTime::MAX_SPAN`] makes. Any longer duration makes a greater one, from which no deadline can be had.
    pub const MAX: Self = Self(ShardTime::MAX_SPAN.as_millis() as u32 + 1);

    /// The same as for a duration of so many `millis`.
    #[inline(always)]
    pub fn from_millis(millis: u32) -> Self {
        // The time that it is added to was rounded down, by up to a millisecond. It is even too, so a deadline that is set by this is odd.
        Self(millis.saturating_add(1) | 1)
    }

    /// In milliseconds.
    #[inline]
    pub fn millis(self) -> u32 {
        self.0
    }
}

impl From<Duration> for Timeout {
    #[inline]
    fn from(duration: Duration) -> Self {
        let seconds = duration.as_secs().min(ShardTime::MAX_SPAN.as_secs() + 1) as u32;
        Self::from_millis(seconds * 1000 + duration.subsec_nanos().div_ceil(1_000_000))
    }
}

impl ShardTime {
    /// The furthest ahead that a deadline may lie: 12 days.
    pub const MAX_SPAN: Duration = Duration::from_millis(1 << 30);

    /// A deadline that is reached no sooner than `duration` from now.
    ///
    /// # Panics
    ///
    /// If that is over [`MAX_SPAN`](Self::MAX_SPAN). For a duration that a packet asks for, use [`checked_after`](Self::checked_after).
    #[inline]
    #[track_caller]
    pub fn after(self, duration: impl Into<Timeout>) -> Self {
        self.checked_after(duration)
            .expect("a deadline may lie at most 12 days ahead (`ShardTime::MAX_SPAN`)")
    }

    /// The same, or none if `duration` is over [`MAX_SPAN`](Self::MAX_SPAN).
    #[inline]
    pub fn checked_after(self, duration: impl Into<Timeout>) -> Option<Self> {
        let timeout = duration.into();
        (timeout <= Timeout::MAX).then_some(Self(self.0.wrapping_add(timeout.0)))
    }

    /// The time that is just so many `millis` later. It is no deadline for a record that has an [idle timeout](crate::NetworkFunction::idle_timeout).
    #[inline]
    pub fn plus_millis(self, millis: u32) -> Self {
        Self(self.0.wrapping_add(millis))
    }

    /// Milliseconds from `earlier` to this time, or none if that is in fact later.
    #[inline]
    pub(crate) fn age_of(self, earlier: Self) -> u32 {
        self.millis_since(earlier).max(0) as u32
    }

    /// Whether a `deadline` and its grace are over.
    #[inline]
    pub(crate) fn is_past(self, deadline: Self) -> bool {
        self.millis_since(deadline) > GRACE_MS as i32
    }

    /// Whether it is a deadline that has had a whole timeout for a fault (rule 9). Those that packets set are odd.
    pub fn is_credited(self) -> bool {
        self.0 & 1 == 0
    }

    /// The first such from this time on.
    pub(crate) fn credited(self) -> Self {
        Self(self.0.wrapping_add(1) & !1)
    }

    /// Milliseconds from `earlier` to this time; negative if `earlier` is in fact later.
    pub fn millis_since(self, earlier: Self) -> i32 {
        self.0.wrapping_sub(earlier.0) as i32
    }

    /// The latest time that is [long before](Self::is_long_before) this one.
    pub(crate) fn long_ago(self) -> Self {
        self.minus_millis(Self::MAX_SPAN.as_millis() as u32)
    }

    /// Whether it is so long before `now` that no outage can make up for it.
    pub(crate) fn is_long_before(self, now: Self) -> bool {
        now.millis_since(self) >= Self::MAX_SPAN.as_millis() as i32
    }

    pub(crate) fn minus_millis(self, millis: u32) -> Self {
        Self(self.0.wrapping_sub(millis))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deadlines_compare_across_the_wrap() {
        let now = ShardTime(u32::MAX - 5);
        assert_eq!(now.after(Duration::from_secs(1)).millis_since(now), 1001);
    }

    #[test]
    fn no_duration_wraps_round_into_an_early_deadline() {
        let (now, ms) = (ShardTime(77), Duration::from_millis);
        assert_eq!(now.after(ShardTime::MAX_SPAN).millis_since(now), (1 << 30) + 1);
        let just_over = ShardTime::MAX_SPAN + Duration::from_nanos(1);
        for duration in [just_over, ms(1 << 31), ms(1 << 32), Duration::from_secs(1 << 32), Duration::MAX] {
            assert_eq!(now.checked_after(duration), None, "{duration:?}");
        }
    }

    #[test]
    #[should_panic(expected = "at most 12 days ahead")]
    fn a_deadline_in_a_month_is_refused() {
        ShardTime(0).after(Duration::from_secs(30 * 86_400));
    }
}
