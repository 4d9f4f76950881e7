//! When a shard could not forward, and what that gives back to its records (rule 9).
//!
//! An *outage* is a second or more in which the shard's packets could not arrive or leave, whatever the reason. It is found as
//! a gap between two moments at which an owner was serving. Any record may have missed a packet in it. So a record is kept
//! until the shard has served for the record's whole timeout, counted from the end of the first outage after its last packet. Later
//! outages stop that count but do not restart it, so repeated faults cannot keep a record for ever. Packets pass a little before an owner
//! notes that an outage is over, so one that ends within a second of the last packet is the first only until another follows.
//!
//! A shorter gap is a *break*. A record that is due in one, or just after it, is given back that time. Breaks that come close
//! together add up, and are an outage once they reach its length.
//!
//! Deadlines are not rewritten, and the shard's clock runs on. The owner tells every copy what it has noted, a few times a second.
//! That may be lost: to a new owner the time since the last that it was told is a gap, so it can only keep records longer.

use std::time::Duration;

use arrayvec::ArrayVec;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::decode::{Malformed, take};
use crate::ended_cuts::EndedCuts;
use crate::partial_outages::{FULLEST, Reprieve, ShardCuts};
use crate::timeout_changes::TimeoutChanges;
use crate::transaction::is_overdue;
use crate::{Cut, NetworkFunction, Record, ShardTime, Timeout, Vitality};

/// How long a record outlives its deadline while there is room, so that a packet which was sent in time and
/// delayed on the way still finds its flow.
pub(crate) const GRACE_MS: u32 = 100;
/// A shorter gap does not start timeouts again. To keep idle records so after each failover would double their number.
pub const SHORTEST_OUTAGE: Duration = Duration::from_secs(1);
/// A break is forgotten once the shard has served for this many times as long.
pub(crate) const SERVICE_FOR_BREAK: u32 = 4;
/// How often the copies are told. With the time that a takeover may take, it is well within the shortest outage.
const TOLD_EVERY_MS: u32 = 250;
/// How soon a record is looked at again, at the least, while the shard does not serve.
pub(crate) const RECHECK_MS: u32 = 250;
/// How many outages are told apart. Beyond that, neighbours count as one that ended with the later.
const REMEMBERED: usize = 16;

/// The end of an outage.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct End {
    at: ShardTime,
    /// [`Outages::served_ms`] at that time.
    served_ms: u32,
}

/// What the owners of a shard have noted.
#[derive(Clone, Default)]
pub(crate) struct Outages {
    /// When the shard was last seen to serve.
    served_at: ShardTime,
    /// A clock that stands still in outages. It wraps.
    served_ms: u32,
    /// For how long it must serve until the latest breaks are forgotten.
    unsettled_ms: u32,
    /// The oldest first.
    ends: ArrayVec<End, REMEMBERED>,
    /// This owner last found that it does not serve. That may be the start of an outage.
    is_interrupted: bool,
    /// It last found that it has no routers. Those may be sending all the same.
    pub is_unrouted: bool,
    /// What is known of partial outages.
    pub cuts: ShardCuts,
    pub timeouts: TimeoutChanges,
}

impl Outages {
    /// When the shard was last seen to serve, if that is news to a copy that was last `told` of an earlier time.
    #[inline]
    pub fn news_since(&self, told: ShardTime) -> Option<ShardTime> {
        (self.served_at.0.wrapping_sub(told.0) >= TOLD_EVERY_MS).then_some(self.served_at)
    }

    pub fn note_interruption(&mut self) {
        self.is_interrupted = true;
    }

    /// Counts so much `more` time as part of the gap since the shard last served.
    pub fn widen_gap(&mut self, more: Duration) {
        self.served_at = self.served_at.minus_millis(more.min(ShardTime::MAX_SPAN).as_millis() as u32);
    }

    /// Notes that the shard serves at `now`, and returns whether that ends an outage. No record's timeout is over `longest`.
    pub fn note_service(&mut self, now: ShardTime, longest: Timeout) -> bool {
        let ends_outage = self.is_out(now);
        if ends_outage {
            self.unsettled_ms = 0;
            if self.ends.is_full() {
                self.merge_closest();
            }
            self.ends.push(End { at: now, served_ms: self.served_ms });
        } else {
            let broken_ms = self.break_ms(now);
            self.unsettled_ms += SERVICE_FOR_BREAK * broken_ms;
            self.count_service(now.millis_since(self.served_at).max(0) as u32 - broken_ms);
        }
        (self.served_at, self.is_interrupted) = (now, false);
        let matters_for = longest.millis() + SHORTEST_OUTAGE.as_millis() as u32;
        if self.ends.first().is_some_and(|end| self.served_since(end) > matters_for) {
            self.ends.remove(0);
        }
        ends_outage
    }

    /// Notes that the shard has no record with a timeout at `now`, so that no outage matters.
    pub fn note_emptiness(&mut self, now: ShardTime) {
        (self.served_at, self.is_interrupted) = (now, false);
        self.unsettled_ms = 0;
        self.ends.clear();
    }

    /// For tests, whose clocks leap: takes a shard that was serving to have gone on for `passed`.
    pub fn assume_service(&mut self, passed: Duration) {
        if !self.is_interrupted {
            self.served_at.0 = self.served_at.0.wrapping_add(passed.as_millis() as u32);
            self.count_service(passed.as_millis() as u32);
        }
    }

    /// Whether any record may outlive its deadline.
    #[inline]
    pub fn may_spare(&self, now: ShardTime) -> bool {
        !self.ends.is_empty()
            || self.is_interrupted
            || self.is_out(now)
            || self.owed_ms(now) > 0
            || self.cuts.matter()
    }

    /// Whether a record with this `deadline` and `timeout` has had a packet well into the outage that goes on.
    pub fn is_reached(&self, deadline: ShardTime, timeout: Option<Timeout>) -> bool {
        let last_packet = timeout.map(|it| deadline.minus_millis(it.millis()));
        last_packet.is_some_and(|at| at.millis_since(self.served_at) > SHORTEST_OUTAGE.as_millis() as i32)
    }

    /// What partial outages give to a record of `function`.
    pub fn reprieve<F: NetworkFunction>(
        &self,
        now: ShardTime,
        function: &F,
        record: &F::Record,
    ) -> Option<Reprieve> {
        let is_hit_by = |cut: &_| function.is_hit_by(record, cut);
        let (deadline, timeout) = (record.deadline(), self.timeouts.timeout_of(function, record));
        let reprieve = self.cuts.reprieve(now, deadline, timeout, is_hit_by)?;
        if !is_marked_dormant(function, record) {
            return Some(reprieve);
        }
        let woken =
            self.cuts.reprieve(now, deadline, timeout, |cut| *cut == Cut::Partition && is_hit_by(cut));
        // With the mark, its deadline took in the time that an outage gave it. That is no sign of a packet.
        let last_packet = deadline.minus_millis(timeout?.millis());
        let is_put_off = self.ends.last().is_some_and(|end| end.at.millis_since(last_packet) > 0);
        let fullest = if is_put_off { FULLEST } else { reprieve.fullest };
        Some(Reprieve { fullest, ..woken.unwrap_or(Reprieve { vitality: Vitality::Dormant, ..reprieve }) })
    }

    /// What such a record is still good for.
    pub fn vitality<F: NetworkFunction>(&self, now: ShardTime, function: &F, record: &F::Record) -> Vitality {
        if now.millis_since(self.due_at(now, function, record)) <= GRACE_MS as i32 {
            return if self.is_suspended(now, function, record) {
                Vitality::Suspended
            } else {
                Vitality::Live
            };
        }
        match self.reprieve(now, function, record) {
            Some(reprieve) => reprieve.vitality,
            None if self.grace_ms(now, record.deadline(), self.timeouts.timeout_of(function, record)) > 0 => {
                Vitality::Dormant
            }
            None => Vitality::Overdue,
        }
    }

    /// Whether a record that is not yet due would be so, but for routers that still seem lost.
    fn is_suspended<F: NetworkFunction>(&self, now: ShardTime, function: &F, record: &F::Record) -> bool {
        let from = if self.is_unrouted && self.is_out(now) { self.served_at } else { now };
        let timeout =
            self.timeouts.timeout_of(function, record).filter(|_| !is_marked_dormant(function, record));
        is_overdue(record, now)
            && now.millis_since(from) >= self.grace_ms(from, record.deadline(), timeout) as i32
            && self.reprieve(now, function, record).is_none_or(|it| it.vitality < Vitality::Live)
    }

    /// When such a record stops being live or suspended, if no packet and no further outage comes.
    pub fn due_at<F: NetworkFunction>(&self, now: ShardTime, function: &F, record: &F::Record) -> ShardTime {
        let deadline = record.deadline();
        let reprieve = self.reprieve(now, function, record).filter(|it| it.vitality >= Vitality::Suspended);
        let timeout =
            self.timeouts.timeout_of(function, record).filter(|_| !is_marked_dormant(function, record));
        let grace_ms = self.grace_ms(now, deadline, timeout);
        let grace_ms = grace_ms.max(reprieve.map_or(0, |it| it.lasts.as_millis() as u32));
        let is_spared = grace_ms > 0 && grace_ms as i32 > deadline.millis_since(now);
        if is_spared { ShardTime(now.0.wrapping_add(grace_ms)) } else { deadline }
    }

    /// For how many more milliseconds, at the least, a record with this `deadline` and `timeout` is to be kept for the shard's own outages.
    pub fn grace_ms(&self, now: ShardTime, deadline: ShardTime, timeout: Option<Timeout>) -> u32 {
        let Some(timeout) = timeout.filter(|_| !deadline.is_long_before(now)) else { return 0 };
        let last_packet = deadline.minus_millis(timeout.millis());
        let end_after = |ms| self.ends.iter().find(|end| end.at.millis_since(last_packet) > ms);
        match end_after(SHORTEST_OUTAGE.as_millis() as i32).or_else(|| end_after(0)) {
            Some(end) => match timeout.millis().saturating_sub(self.served_since(end)) {
                left @ 1.. if self.is_interrupted => left.max(RECHECK_MS),
                left => left,
            },
            None if self.is_out(now) => timeout.millis(),
            // It only waited for its turn to expire, which a run of short interruptions must not put off again and again.
            None if self.served_at.millis_since(deadline)
                > GRACE_MS.max(self.owed_ms(self.served_at)) as i32 =>
            {
                0
            }
            None if self.is_interrupted => RECHECK_MS,
            None => self.owed_ms(now).saturating_sub(now.millis_since(deadline).max(0) as u32),
        }
    }

    /// A node of format 14 passes over what follows the ends.
    pub fn encode(&self) -> Vec<u8> {
        let (count, cuts) = ([self.ends.len() as u8], self.cuts.ended());
        let mut bytes =
            [self.served_at.as_bytes(), self.served_ms.as_bytes(), &count, self.ends.as_bytes()].concat();
        if self.unsettled_ms > 0 || !cuts.is_empty() {
            bytes.extend(self.unsettled_ms.as_bytes().iter().chain(cuts.as_bytes()));
        }
        bytes
    }

    /// The inverse of [`encode`](Self::encode).
    pub fn read(mut bytes: &[u8]) -> Result<Self, Malformed> {
        let bytes = &mut bytes;
        let (served_at, served_ms) = (take(bytes)?, take(bytes)?);
        let mut outages = Self { served_at, served_ms, ..Self::default() };
        for _ in 0..take::<u8>(bytes)? {
            outages.ends.try_push(take(bytes)?).map_err(|_| Malformed)?;
        }
        if !bytes.is_empty() {
            (outages.unsettled_ms, outages.cuts) = (take(bytes)?, EndedCuts::read(bytes)?.into());
        }
        Ok(outages)
    }

    /// A new owner's clock is a little behind the last one's, so only a small step back is no gap.
    #[inline]
    fn is_out(&self, now: ShardTime) -> bool {
        now.millis_since(self.served_at).unsigned_abs().max(self.owed_ms(now))
            >= SHORTEST_OUTAGE.as_millis() as u32
    }

    /// The time since the shard was last seen to serve, if that is a break. Turns of expiry are much closer than the grace.
    #[inline]
    fn break_ms(&self, now: ShardTime) -> u32 {
        let gap_ms = now.millis_since(self.served_at).max(0) as u32;
        if self.is_interrupted || gap_ms > GRACE_MS { gap_ms } else { 0 }
    }

    /// What the latest breaks add up to.
    #[inline]
    fn owed_ms(&self, now: ShardTime) -> u32 {
        self.unsettled_ms / SERVICE_FOR_BREAK + self.break_ms(now)
    }

    fn count_service(&mut self, millis: u32) {
        self.served_ms = self.served_ms.wrapping_add(millis);
        self.unsettled_ms = self.unsettled_ms.saturating_sub(millis);
    }

    fn served_since(&self, end: &End) -> u32 {
        self.served_ms.wrapping_sub(end.served_ms)
    }

    /// Forgets one end, whose records then count from the next. It is the one for which that adds least to what they have waited.
    #[cold]
    fn merge_closest(&mut self) {
        let cost = |&at: &usize| {
            let [before, after] = [at - 1, at + 1].map(|at| u64::from(self.served_since(&self.ends[at])));
            ((before + 1) << 16) / (after + 1)
        };
        let closest = (1..self.ends.len() - 1).min_by_key(cost).expect("there are more than two");
        self.ends.remove(closest);
    }
}

/// Its time was up before any later fault began, so that can have kept no packet from it that would have passed.
fn is_marked_dormant<F: NetworkFunction>(function: &F, record: &F::Record) -> bool {
    function.with_dormancy(record, None).is_some()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Serves for `up_ms` in every five seconds, from the start, and returns for how long it has served when a record whose last packet came
    /// in the given round is no longer kept.
    fn served_until_expiry(up_ms: u64, round: u64, timeout: Duration) -> Duration {
        let (mut outages, mut served) = (Outages::default(), Duration::ZERO);
        let deadline = ShardTime((round * 5000 + up_ms) as u32).after(timeout);
        for at_ms in (0..).step_by(100).filter(|at_ms| at_ms % 5000 <= up_ms) {
            let now = ShardTime(at_ms as u32);
            if !outages.note_service(now, Duration::from_secs(7440).into()) && at_ms / 5000 > round {
                served += Duration::from_millis(100);
            }
            let is_due = now.millis_since(deadline) >= 0;
            if is_due && outages.grace_ms(now, deadline, Some(timeout.into())) == 0 || served > 10 * timeout {
                break;
            }
        }
        served
    }

    #[test]
    fn a_record_that_was_overdue_while_the_shard_served_is_not_kept_for_an_interruption() {
        let (mut outages, timeout) = (Outages::default(), Duration::from_millis(500).into());
        for at_ms in (0..=2000).step_by(100) {
            outages.note_service(ShardTime(at_ms), timeout);
        }
        outages.note_interruption();
        let is_kept =
            |deadline_ms| outages.grace_ms(ShardTime(2300), ShardTime(deadline_ms), Some(timeout)) > 0;
        assert_eq!([2000 - GRACE_MS - 1, 2000 - GRACE_MS, 2100].map(is_kept), [false, true, true]);
    }

    #[test]
    fn under_endless_outages_a_record_is_kept_for_at_least_one_timeout_of_service_and_at_most_three() {
        for (up_ms, round) in [(100, 0), (100, 700), (3000, 5), (3000, 4000), (1000, 1234)] {
            for timeout in [10, 60, 300, 7440].map(Duration::from_secs) {
                let served = served_until_expiry(up_ms, round, timeout);
                assert!(
                    (timeout..=3 * timeout).contains(&served),
                    "{served:?} of {timeout:?}, {up_ms} {round}"
                );
            }
        }
    }
}
