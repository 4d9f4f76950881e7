//! What an owner's store does when its derived state objects to a record that a transaction has written.
//!
//! A network function that makes such a record would make it on each node that took over, so that must stop no node. The
//! transaction runs to its end on the records and indexes alone, and is then taken back.

use std::time::Duration;

use super::Store;
use crate::{Derived, Record, ShardTime, Slot, changes, invariant};

/// To tell a bad record from damaged derived state takes a pass through the table, and packets must not cause many of those.
const BETWEEN_PASSES: Duration = Duration::from_secs(10);

impl<R: Record, D: Derived<R>> Store<R, D> {
    /// Puts the derived state back as it was before the record in `slot` replaced the `old` one, and shows it nothing more until
    /// [`take_back`](Self::take_back). That change begins at this `offset` of the owner's changes. Stops an owner that is damaged.
    #[cold]
    #[inline(never)]
    pub(crate) fn sustain_objection(&mut self, now: ShardTime, slot: Slot, old: Option<&R>, offset: usize) {
        let is_recent = |pass| (0..BETWEEN_PASSES.as_millis() as i32).contains(&now.millis_since(pass));
        let others = || self.records_from(Slot(0)).filter(|&(at, _)| at != slot).map(|(_, record)| record);
        let has_passed = self.objection_checked_at.is_some_and(is_recent);
        invariant!(
            self.derived.is_contradicted()
                && (has_passed || self.derived.is_borne_out(&self.records[slot.index()], others())),
            "what follows from the records has changed by itself, so this copy is damaged; start the node again, and test its memory"
        );
        if !has_passed {
            self.objection_checked_at = Some(now);
        }
        (self.damage, self.indexed) = (None, self.capacity());
        self.derived.forget_contradiction();
        self.lists.observe(slot, Some(&self.records[slot.index()]), None);
        self.observe(slot, None, old);
        self.expect_consistent();
        self.objected_at = Some(offset);
    }

    /// Whether the transaction that is running has to be taken back.
    #[inline(always)]
    pub(crate) fn has_objected(&self) -> bool {
        self.objected_at.is_some()
    }

    /// Undoes the owner's `changes` from this `offset` on, which are those of its last transaction.
    pub(crate) fn take_back(&mut self, changes: &[u8], offset: usize) {
        let unseen = self.objected_at.unwrap_or(changes.len());
        changes::undo(&changes[unseen..], self);
        self.objected_at = None;
        changes::undo(&changes[offset..unseen], self);
        self.expect_consistent();
    }
}
