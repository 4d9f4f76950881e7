//! The time that a shard owes its records for faults that have ended, and the walk through the table that pays it.
//!
//! ```text
//! a record's first fault since its last packet:  deadline = end + timeout
//! each further one:                              deadline = min(deadline + time lost, end + timeout)
//! ```
//!
//! A deadline that a fault has moved by over a second is [credited](ShardTime::is_credited). No deadline moves back.

use super::KNOWN_MS;
use crate::{Cut, MAX_RECORDS, NetworkFunction, SHORTEST_OUTAGE, Seq, ShardTime, Slot, Timeout};

pub(super) const DAY_MS: u32 = 86_400_000;
/// No fault is taken to be older, so that its start can still be compared with a deadline.
pub(super) const OLDEST_FAULT_MS: u32 = 6 * DAY_MS;
/// The walk's position counts on from lap to lap, as if every table had this many slots.
const LAP: u64 = MAX_RECORDS as u64;
/// With more debts than this, as when a router flaps while the log has no room, they become one.
const MOST_DEBTS: usize = 16;

/// A time in which packets may have been lost.
#[derive(Clone, Debug)]
pub(crate) struct Fault {
    /// `None` if the whole shard stopped.
    pub cut: Option<Cut>,
    /// It is nothing to a record whose deadline is earlier.
    pub start: ShardTime,
    pub lost_ms: u32,
}

impl Fault {
    pub fn new(cut: Option<Cut>, start: ShardTime, lost_ms: u32) -> Self {
        Self { cut, start, lost_ms }
    }

    /// A shard that has stopped writes nothing, so after so long its deadlines may have gone round.
    pub fn is_endless(&self) -> bool {
        self.cut.is_none() && self.lost_ms >= OLDEST_FAULT_MS
    }

    pub fn hits<F: NetworkFunction>(&self, function: &F, record: &F::Record) -> bool {
        self.cut.as_ref().is_none_or(|cut| function.is_hit_by(record, cut))
    }

    /// Whether a record with this `deadline` was live when it began, and may have lost a packet to it.
    pub fn has_caught<F: NetworkFunction>(
        &self,
        function: &F,
        record: &F::Record,
        deadline: ShardTime,
    ) -> bool {
        self.is_endless() || deadline.millis_since(self.start) >= 0 && self.hits(function, record)
    }

    /// Whether a record has never been answered, and sent even its first packet into this fault, which went on until `end`. Flows go on opening
    /// while a router is lost, so those of many timeouts would otherwise be live together. In a streak, the first second may have had gaps.
    fn was_only_tried<F: NetworkFunction>(&self, function: &F, record: &F::Record, end: ShardTime) -> bool {
        let Some(Cut::Routes(lost, _)) = self.cut else { return false };
        function.unanswered_since(record).is_some_and(|(side, since)| {
            side == lost && end.0.wrapping_sub(since.0) < self.lost_ms.saturating_sub(KNOWN_MS)
        })
    }
}

/// Faults that have ended together.
#[derive(Clone, Debug)]
pub(super) struct Debt {
    pub ended: Vec<Fault>,
    /// Those that went on. The time that they cover too is left to them.
    pub others: Vec<Fault>,
    pub end: ShardTime,
}

impl Debt {
    /// The `deadline` of a record with this `timeout`, once it is paid.
    pub fn pay<F: NetworkFunction>(
        &self,
        function: &F,
        record: &F::Record,
        deadline: ShardTime,
        timeout: Timeout,
    ) -> ShardTime {
        let caught = self.ended.iter().filter(|it| it.has_caught(function, record, deadline));
        let caught = caught.filter(|it| !it.was_only_tried(function, record, self.end));
        let Some(longest) = caught.max_by_key(|it| it.lost_ms) else { return deadline };
        let whole = self.end.after(timeout.min(Timeout::MAX));
        if longest.is_endless() {
            return whole.credited();
        }
        let mut gain_ms = whole.age_of(deadline);
        let is_further = deadline.is_credited();
        if is_further {
            let covered = self.others.iter().filter(|it| it.hits(function, record)).map(|it| it.lost_ms);
            gain_ms = gain_ms.min(longest.lost_ms.saturating_sub(covered.max().unwrap_or(0)));
        }
        // Packets pass a little before an owner learns that a fault is over, so that one must not use up their whole timeout.
        match is_further || gain_ms > SHORTEST_OUTAGE.as_millis() as u32 {
            _ if gain_ms == 0 => deadline,
            true => deadline.plus_millis(gain_ms).credited(),
            false => ShardTime(deadline.plus_millis(gain_ms).0 | 1),
        }
    }
}

#[derive(Clone, Debug)]
struct Owed {
    debt: Debt,
    /// The position at which the walk will have been to every slot since.
    until: u64,
    /// The batch that has the last of its changes. Until that is committed, the next owner may have to pay again.
    paid_in: Option<Seq>,
}

/// A shard's debts, the oldest first.
#[derive(Clone, Debug, Default)]
pub(crate) struct Debts {
    all: Vec<Owed>,
    position: u64,
}

impl Debts {
    pub(super) fn add(&mut self, mut debt: Debt) {
        if self.all.is_empty() {
            self.position = 0;
        } else if self.all.len() >= MOST_DEBTS {
            debt.end = self.all.iter().fold(debt.end, |end, it| end.plus_millis(it.debt.end.age_of(end)));
            let all = || self.faults().chain(&debt.ended);
            let age_ms = all().map(|it| debt.end.age_of(it.start)).max().unwrap_or(0);
            let lost_ms = all().map(|it| it.lost_ms).fold(age_ms, u32::max);
            let start = debt.end.minus_millis(age_ms.min(OLDEST_FAULT_MS));
            debt = Debt { ended: vec![Fault::new(None, start, lost_ms)], others: Vec::new(), ..debt };
            self.all.clear();
        }
        self.all.push(Owed { debt, until: self.position + LAP, paid_in: None });
    }

    #[inline]
    pub(super) fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// It changes when there is a new debt, and when the last has been settled.
    #[inline]
    pub(super) fn mark(&self) -> Option<(ShardTime, u64)> {
        self.all.last().map(|it| (it.debt.end, it.until))
    }

    /// The slot that the walk has come to, and each debt that it has yet to finish, with the slots that are left.
    pub(super) fn unfinished(&self) -> (u32, impl Iterator<Item = (&Debt, u32)>) {
        let left = self.all.iter().filter(|it| it.until > self.position);
        ((self.position % LAP) as u32, left.map(|it| (&it.debt, (it.until - self.position) as u32)))
    }

    /// The inverse.
    pub(super) fn resumed(slot: u32, debts: Vec<(Debt, u32)>) -> Self {
        let position = u64::from(slot) % LAP;
        let owed = |(debt, left)| Owed { debt, until: position + u64::from(left).min(LAP), paid_in: None };
        Self { all: debts.into_iter().map(owed).collect(), position }
    }

    /// Those that the next owner would have to make up for.
    pub(super) fn faults(&self) -> impl Iterator<Item = &Fault> {
        self.all.iter().flat_map(|it| &it.debt.ended)
    }

    /// Those that the record in `slot` has yet to be paid.
    pub(super) fn owed_to(&self, slot: Slot) -> impl Iterator<Item = &Debt> {
        let reached_at = self.position + u64::from(slot.0).wrapping_sub(self.position) % LAP;
        self.all.iter().filter(move |it| reached_at < it.until).map(|it| &it.debt)
    }

    /// Where the walk goes on, unless it is over.
    #[inline]
    pub fn next_slot(&self) -> Option<Slot> {
        self.all.last().filter(|it| self.position < it.until).map(|_| Slot((self.position % LAP) as u32))
    }

    /// Notes that the walk has paid the record in `slot`, or with none that it has reached the table's end. Its changes so far are in `batch`.
    pub fn pass(&mut self, slot: Option<Slot>, batch: Seq) {
        self.position = self.position / LAP * LAP + slot.map_or(LAP, |it| u64::from(it.0) + 1);
        for owed in self.all.iter_mut().take_while(|it| it.until <= self.position) {
            owed.paid_in.get_or_insert(batch);
        }
    }

    /// For a shard that has no record to pay.
    #[inline]
    pub(super) fn forget(&mut self) {
        self.all.clear();
    }

    /// Forgets those that every backup has been paid.
    #[inline]
    pub fn settle(&mut self, committed: Seq) {
        self.all.retain(|it| it.paid_in.is_none_or(|batch| batch > committed));
    }
}
