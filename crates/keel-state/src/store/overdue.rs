//! Finds the records that wait for their turn to expire, so that no verdict depends on how far behind expiry is (rule 9).
//!
//! They are listed only when a function asks, and nothing is written. So this needs no room in the log, which expiry may be waiting for.

use super::Store;
use crate::time::GRACE_MS;
use crate::{Derived, Record, ShardTime, Slot};

/// How long one list serves. With the grace, it is how late a record may be found.
const FRESH_MS: u32 = 500;
/// A list is made for one packet, which must not make its worker seem hung however many records are due.
const MOST_READ: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Overdue {
    listed_at: Option<ShardTime>,
    /// In order. A slot may have any other record by now.
    by_group: Vec<(u64, Slot)>,
    /// Whether more were due than could be read.
    is_cut_short: bool,
}

impl<R: Record, D: Derived<R>> Store<R, D> {
    /// Lists the overdue records that have a group, unless the last list is still fresh. Returns whether it has them all.
    pub(crate) fn list_overdue(&mut self, now: ShardTime, group_of: impl Fn(&R) -> Option<u64>) -> bool {
        if self.overdue.listed_at.is_some_and(|at| now.0.wrapping_sub(at.0) < FRESH_MS) {
            return !self.overdue.is_cut_short;
        }
        let mut due = Vec::new();
        self.timers.for_each_due(now.minus_millis(GRACE_MS), &mut |slot| {
            due.extend((due.len() < MOST_READ).then_some(slot));
        });
        let is_cut_short = due.len() >= MOST_READ;
        let group_at = |slot| self.get(slot).filter(|it| now.is_past(it.deadline())).and_then(&group_of);
        let mut by_group: Vec<_> = due.into_iter().filter_map(|slot| Some((group_at(slot)?, slot))).collect();
        by_group.sort_unstable();
        by_group.dedup();
        self.overdue = Overdue { listed_at: Some(now), by_group, is_cut_short };
        !is_cut_short
    }

    /// The slots that were last listed for a `group`.
    pub(crate) fn listed_in(&self, group: u64) -> impl ExactSizeIterator<Item = Slot> {
        let all = &self.overdue.by_group;
        let [from, to] = [all.partition_point(|it| it.0 < group), all.partition_point(|it| it.0 <= group)];
        all[from..to].iter().map(|&(_, slot)| slot)
    }
}
