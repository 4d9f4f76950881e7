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

    /// After a batch, for which the slower of its two disks `took` so long.
    pub fn note(&mut self, took: Duration) {
        if took >= PATIENCE {
            *self = Self::of(self.files / 2);
        } else if took * FILES_AT_ONCE as u32 <= PATIENCE / 2 || self.since.elapsed() >= TRY_MORE_AFTER {
            *self = Self::of(self.files * 2);
        }
    }
}
