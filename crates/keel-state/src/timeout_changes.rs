//! Which timeout a record's deadline was set by. Only that tells whether its last packet came before an outage (rule 9).

use arrayvec::ArrayVec;

use crate::{NetworkFunction, Record, ShardTime, Timeout};

/// The latest [changes](NetworkFunction::timeout_changes) that one owner has seen. The next is not told of them, and cannot go
/// by when it took them up itself: had it been late, it would cut records' time short.
#[derive(Clone, Default)]
pub(crate) struct TimeoutChanges {
    /// The oldest first.
    periods: ArrayVec<Period, 16>,
}

/// When one count of changes was first and last seen.
#[derive(Clone, Copy)]
struct Period {
    changes: u64,
    first: ShardTime,
    last: ShardTime,
}

impl TimeoutChanges {
    /// Notes the function's count at `now`.
    pub fn note(&mut self, now: ShardTime, changes: u64) {
        if self.periods.is_full() || self.periods.first().is_some_and(|it| it.last.is_long_before(now)) {
            self.periods.remove(0);
        }
        match self.periods.last_mut().filter(|it| it.changes == changes) {
            Some(present) => present.last = now,
            None => self.periods.push(Period { changes, first: now, last: now }),
        }
    }

    /// The record's timeout. If its deadline is too early for that, an earlier one that can have set it: the longest
    /// that is no longer, or else the shortest.
    pub fn timeout_of<F: NetworkFunction>(&self, function: &F, record: &F::Record) -> Option<Timeout> {
        let present = function.idle_timeout(record)?;
        let fits = |at: usize, timeout: Timeout| {
            let packet = record.deadline().minus_millis(timeout.millis());
            self.periods[..at].last().is_none_or(|before| packet.millis_since(before.last) >= 0)
                && self.periods.get(at + 1).is_none_or(|after| packet.millis_since(after.first) <= 0)
        };
        let latest = self.periods.len().saturating_sub(1);
        if fits(latest, present) {
            return Some(present);
        }
        let earlier = (0..latest).filter_map(|at| {
            function.earlier_idle_timeout(record, self.periods[at].changes).filter(|&it| fits(at, it))
        });
        earlier.clone().filter(|&it| it <= present).max().or_else(|| earlier.min()).or(Some(present))
    }
}
