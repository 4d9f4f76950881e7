//! How many files one batch may have. A disk that syncs them one at a time must get through all of them within [`PATIENCE`].

use std::time::{Duration, Instant};

use super::files::FILES_AT_ONCE;
use super::requests::PATIENCE;

/// After so long a larger batch is tried on a slow disk too, since that may sync its files side by side.
const TRY_MORE_AFTER: Duration = Duration::from_secs(120);

pub(super) struct Pace {
    pub files: usize,
    since: Instant,
}

impl Pace {
    pub fn of(files: usize) -> Self {
        Self { files: files.clamp(1, FILES_AT_ONCE), since: Instant::now() }
    }

    /// After a batch of so many `files`, for which the slower of its two disks `took` so long. The number doubles if that
    /// would take no more than half the time allowed, even one file after another.
    pub fn note(&mut self, files: usize, took: Duration) {
        let has_room = took * (2 * self.files) as u32 <= PATIENCE / 2 * files as u32;
        if took >= PATIENCE {
            *self = Self::of(self.files / 2);
        } else if has_room || self.since.elapsed() >= TRY_MORE_AFTER {
            *self = Self::of(self.files * 2);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn files_after_a_stall(batch_ms: fn(usize) -> usize) -> usize {
        let mut pace = Pace::of(FILES_AT_ONCE);
        (0..5).for_each(|_| pace.note(pace.files, PATIENCE));
        assert_eq!(pace.files, 1);
        (0..5).for_each(|_| pace.note(pace.files, Duration::from_millis(batch_ms(pace.files) as u64)));
        // A small batch says little about a full one.
        pace.note(1, Duration::from_millis(batch_ms(1) as u64));
        pace.files
    }

    #[test]
    fn batches_soon_grow_back_after_a_stall_as_far_as_the_disk_keeps_up() {
        assert_eq!(files_after_a_stall(|_| 250), FILES_AT_ONCE);
        assert_eq!(files_after_a_stall(|files| 250 * files), 4);
    }
}
