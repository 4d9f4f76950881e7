//! Lets plain packets of one flow that come back to back share one change in the log.
//!
//! Whether a packet follows another of its flow cannot be predicted. So there is no branch on that: each packet writes a change, and
//! one that follows writes the sum over the last.

use std::hint::select_unpredictable;

use keel_memory::shorten;

use crate::changes::Changes;
use crate::short_delta::ShortDelta;
use crate::short_delta::Stated;
use crate::{Added, Record, Slot};

/// The last change that a loop over one kind of packet has logged, in whichever shard.
#[derive(Default)]
pub(crate) struct Run {
    /// The address of its record, or zero if no packet may add to it.
    record: usize,
    delta: Stated,
}

impl Run {
    /// Call this when anything else has been written to any shard's changes, or they have been sealed.
    #[inline(always)]
    pub fn end(&mut self) {
        self.record = 0;
    }

    /// Logs what was `added` to the `record` in `slot`, if that is the usual change for this `kind` of packet, and every backup
    /// has the record. Returns whether it has.
    #[inline(always)]
    pub fn add<R: Record>(
        &mut self,
        changes: &mut Changes,
        record: &R,
        slot: Slot,
        kind: usize,
        added: Added,
    ) -> bool {
        let Some(delta) = ShortDelta::stated::<R>(added, kind).filter(|_| !changes.fill.lacks(slot)) else {
            self.end();
            return false;
        };
        let address = std::ptr::from_ref(record).addr();
        let goes_on = (std::mem::replace(&mut self.record, address) == address)
            & self.delta.has_room_for::<R>(delta, kind);
        self.delta = self.delta.kept_if(goes_on).plus(delta);
        let (packed, len) = self.delta.packed::<R>(kind);
        let end = changes.bytes.len() - select_unpredictable(goes_on, size_of::<u32>() + len, 0);
        shorten(&mut changes.bytes, end);
        changes.add_short(kind, slot, (packed, len));
        true
    }
}
