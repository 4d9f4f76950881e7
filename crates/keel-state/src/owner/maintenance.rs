//! What an owner writes to its log with no packet to prompt it: digests, and the copy for a new backup.

use super::Owner;
use crate::round_trip::WINDOW;
use crate::{Derived, Record, Slot, fill};

/// Records that the background copy passes in one transaction. Two such runs about fill a batch.
const LONGEST_RUN: usize = 14;
/// So many batches' worth of fill may be on its way without being taken for a sign that the backup is behind. With none, the
/// copy would wait a round trip after each step. With more, packets' batches would have to wait until they are full.
const COPY_BATCHES_AHEAD: usize = 2;

impl<R: Record, D: Derived<R>> Owner<R, D> {
    /// Writes the next digest, and returns whether it reached the end of the table.
    pub fn write_digest(&mut self) -> bool {
        let (digest, ends_table) = self.comparison.next(&self.store);
        self.transact(|state| state.changes.digest(digest));
        ends_table
    }

    /// Whether a backup is still being filled. Records that no packet touches wait until one has said that it needs them.
    pub fn is_copying(&self) -> bool {
        self.copy_from.is_some()
            && self.backups.iter().chain(self.enlisted()).any(|it| it.complete == Some(false))
    }

    /// Whether the copy that is under way is the shard's only way back to two.
    pub fn is_copying_urgently(&self) -> bool {
        self.is_copying() && self.complete_backups() == 0
    }

    /// Whether no more batches are outstanding than a round trip explains, beside a few of the copy's own.
    pub fn backups_keep_up(&self, window: u64) -> bool {
        let of_copy = (self.log.uncommitted_fill_bytes() / self.writer.batch_bytes).min(COPY_BATCHES_AHEAD);
        self.log.uncommitted() as u64 <= 3 + of_copy as u64 + (window - WINDOW) / 3
    }

    /// How many more records the windows of the copies that are filling have room for.
    pub fn room_for_copy(&self) -> usize {
        let filling = self.backups.iter().chain(self.enlisted()).filter(|it| !it.is_complete());
        let window = filling.map(|it| it.copy_window.bytes()).min().unwrap_or(0);
        let on_the_way = self.log.uncommitted_fill_bytes() + self.writer.changes.fill.bytes.len();
        window.saturating_sub(on_the_way).div_ceil(size_of::<u32>() + size_of::<R>())
    }

    /// Passes up to `most` records for the background copy, starting none at or beyond `end`, and returns how many it had
    /// to send (rule 8).
    pub fn copy(&mut self, most: &mut usize, end: Slot, window: u64) -> usize {
        let (mut sent, longest_run) = (0, fill::records_in::<R>(self.writer.batch_bytes).min(LONGEST_RUN));
        // Half the window is left to live traffic, whose packets wait behind whatever is written here.
        while *most > 0
            && (self.log.uncommitted() as u64) < window / 2
            && let Some(from) = self.copy_from.filter(|&from| from < end)
        {
            let run = longest_run.min(*most);
            *most -= run;
            let next = self.transact(|state| {
                let (mut records, fill) = (state.store.records_from(from), &mut state.changes.fill);
                for (slot, record) in records.by_ref().take(run) {
                    state.store.prefetch_ahead_of(slot);
                    state.store.expect_intact(slot, record);
                    sent += usize::from(fill.send_once(slot, record));
                }
                let next = records.next().map(|(slot, _)| slot);
                match next {
                    Some(next) => fill.reach(next),
                    None => fill.end(),
                }
                next
            });
            self.copy_from = next.expect("a run changes nothing, and fits in a batch");
        }
        sent
    }
}
