//! The records that fill a new backup (rule 8).
//!
//! They travel in the log's batches, beside the changes, but are no part of the log: a complete copy is not sent them,
//! and nobody retains them. A record is sent this way only if it has not changed since the epoch began. So a backup can
//! take a batch's whole fill first, and then its changes.

use crate::message::{Malformed, take};
use crate::store::Bitmap;
use crate::{Derived, Record, Slot, Store};

/// A word with this bit says that every record before the slot in its other bits has been sent. Any other word is a
/// slot, and its record follows.
const REACHES: u32 = 1 << 31;
/// Every record has been sent.
const END: u32 = u32::MAX;

/// The owner's side.
#[derive(Default, Hash)]
pub(crate) struct Fill {
    /// What is in no batch yet.
    pub bytes: Vec<u8>,
    /// While a backup may be filling: the slots that it already has, or will have from the next batch.
    sent: Option<Bitmap>,
}

impl Fill {
    /// Begins again, for a table of so many `slots`.
    pub fn begin(&mut self, slots: usize) {
        self.sent = Some(Bitmap::new(slots));
    }

    /// Sends a record unless the backups have it already, and returns whether it did. What a packet reads must be on
    /// two nodes too, so this is called for every record that is read.
    #[inline(always)]
    pub fn send_once<R: Record>(&mut self, slot: Slot, record: &R) -> bool {
        let missing = self.sent.as_ref().is_some_and(|sent| !sent.get(slot.index()));
        if missing {
            self.send(slot, record);
        }
        missing
    }

    /// Notes that the backups get this slot's record from the log itself.
    #[inline]
    pub fn note_sent(&mut self, slot: Slot) {
        if let Some(sent) = &mut self.sent {
            sent.set(slot.index(), true);
        }
    }

    /// Says that every record before `slot` has been sent, so that the backups can index those.
    pub fn reach(&mut self, slot: Slot) {
        self.bytes.extend_from_slice(&(REACHES | slot.0).to_le_bytes());
    }

    /// Says that every record has been sent.
    pub fn end(&mut self) {
        self.bytes.extend_from_slice(&END.to_le_bytes());
        self.stop();
    }

    /// Sends no more, because no backup needs it.
    pub fn stop(&mut self) {
        self.sent = None;
    }

    #[inline(never)]
    fn send<R: Record>(&mut self, slot: Slot, record: &R) {
        self.bytes.extend_from_slice(&slot.0.to_le_bytes());
        self.bytes.extend_from_slice(record.as_bytes());
        self.note_sent(slot);
    }
}

/// Puts a batch's fill in a backup's store, and returns whether it was the last.
///
/// If it is malformed, part of it may have been put. That does no harm, since the same records will be sent again.
pub(crate) fn apply<R: Record, D: Derived<R>>(
    mut fill: &[u8],
    store: &mut Store<R, D>,
) -> Result<bool, Malformed> {
    let mut is_last = false;
    while !fill.is_empty() {
        let word: u32 = take(&mut fill)?;
        if word & REACHES != 0 {
            store.index_before(Slot(word & !REACHES));
            is_last |= word == END;
        } else if Slot(word).index() < store.capacity() {
            store.put(Slot(word), &take(&mut fill)?);
        } else {
            return Err(Malformed);
        }
    }
    Ok(is_last)
}

/// Prefetches the slots that [`apply`] will write.
pub(crate) fn prefetch<R: Record, D: Derived<R>>(mut fill: &[u8], store: &Store<R, D>) {
    while let Ok(word) = take::<u32>(&mut fill) {
        if Slot(word).index() < store.capacity() {
            store.prefetch_record(Slot(word));
            fill = fill.get(size_of::<R>()..).unwrap_or_default();
        }
    }
}
