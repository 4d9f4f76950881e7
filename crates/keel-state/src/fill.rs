//! The records that fill a new backup (rule 8).
//!
//! They travel in the log's batches, beside the changes, but are no part of the log: a complete copy is not sent them,
//! and nobody retains them. A record is sent this way only if it has not changed since the epoch began. So a backup can
//! take a batch's whole fill first, and then its changes.

use crate::decode::{Malformed, take};
use crate::store::Bitmap;
use crate::{Derived, Record, Slot, Store};

/// A word with this bit says that every record before the slot in its other bits has been sent. Any other word is a
/// slot, and its record follows.
const REACHES: u32 = 1 << 31;
/// Every record has been sent.
const END: u32 = u32::MAX;
/// How far that reaches. It is beyond every table.
pub(crate) const ALL: Slot = Slot(END & !REACHES);

/// How many records fit in `bytes` of fill, beside one word that says how far it reaches.
pub(crate) fn records_in<R: Record>(bytes: usize) -> usize {
    (bytes - size_of::<u32>()) / (size_of::<u32>() + size_of::<R>())
}

/// The slots of a fill that has nothing but records.
pub(crate) fn slots<R: Record>(fill: &[u8]) -> impl Iterator<Item = Slot> {
    fill.chunks(size_of::<u32>() + size_of::<R>()).filter_map(|mut sent| take(&mut sent).ok().map(Slot))
}

/// The slot that a new copy must have reached, if it is to end before a log that is `retained` so far reaches its `bound`.
///
/// That is none until a quarter of the bound is used, and all of them at seven eighths. Any shorter stretch would overload
/// nodes that have just taken on a failed one's packets. Before it, they are busy with the records that packets touch.
pub(crate) fn due_at(slots: usize, retained: usize, bound: usize) -> Slot {
    let slot = slots * retained.saturating_sub(bound / 4) / (bound * 5 / 8).max(1);
    Slot(slot.min(slots) as u32)
}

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
        self.sent = Some(Bitmap::on_small_pages(slots));
    }

    /// Sends a record unless the backups have it already, and returns whether it did. What a packet reads must be on
    /// two nodes too, so this is called for every record that is read.
    #[inline(always)]
    pub fn send_once<R: Record>(&mut self, slot: Slot, record: &R) -> bool {
        let missing = self.lacks(slot);
        if missing {
            self.send(slot, record);
        }
        missing
    }

    /// Whether any backup may be filling.
    pub fn is_under_way(&self) -> bool {
        self.sent.is_some()
    }

    /// Whether a backup may be without this slot's record.
    #[inline(always)]
    pub fn lacks(&self, slot: Slot) -> bool {
        self.sent.as_ref().is_some_and(|sent| !sent.get(slot.index()))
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

    #[cold]
    #[inline(never)]
    fn send<R: Record>(&mut self, slot: Slot, record: &R) {
        self.bytes.extend_from_slice(&slot.0.to_le_bytes());
        self.bytes.extend_from_slice(record.as_bytes());
        self.note_sent(slot);
    }
}

/// Puts a batch's fill in a backup's store, and returns how far it reaches, if it says.
///
/// If it is malformed, part of it may have been put. That does no harm, since the same records will be sent again.
pub(crate) fn apply<R: Record, D: Derived<R>>(
    mut fill: &[u8],
    store: &mut Store<R, D>,
) -> Result<Option<Slot>, Malformed> {
    let mut reaches = None;
    while !fill.is_empty() {
        let word: u32 = take(&mut fill)?;
        if word & REACHES != 0 {
            reaches = Some(Slot(word & !REACHES));
        } else if Slot(word).index() < store.capacity() {
            store.follow(Slot(word), Some(&take(&mut fill)?));
        } else {
            return Err(Malformed);
        }
    }
    Ok(reaches)
}

/// Prefetches the slots that [`apply`] will write.
pub(crate) fn prefetch<R: Record, D: Derived<R>>(mut fill: &[u8], store: &Store<R, D>) {
    while let Ok(word) = take::<u32>(&mut fill) {
        if Slot(word).index() < store.capacity() {
            store.prefetch_record(Slot(word));
            store.prefetch_parity(Slot(word));
            fill = fill.get(size_of::<R>()..).unwrap_or_default();
        }
    }
}
