//! This node's disk, as its own sink and the other nodes use it.

use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::Result;
use keel_functions::Plan;
use tokio::task::spawn_blocking;

use super::arrears::Arrears;
use super::doubt::Doubt;
use super::files::time_of;
use super::inventory::{Listing, Query, Reply};
use super::known_logs::{KnownLogs, Mark};
use super::last_seen::LastSeen;
use super::shared::Shared;
use super::{Entry, Files, Troubles};

/// The work is done on other threads. [`Files`] gives up on a file that hangs.
#[derive(Clone)]
pub(crate) struct LocalDisk {
    pub(super) files: Files,
    pub keep_days: Option<u32>,
    pub arrears: Arrears,
    pub doubt: Doubt,
    pub known_logs: KnownLogs,
    pub(super) last_seen: LastSeen,
    troubles: Troubles,
    /// One entry of the last write, if that failed.
    failed: Arc<Mutex<Option<Entry>>>,
    /// Every other node asks for it at once when one comes back, and a thread for each would crowd out the workers.
    listing: Shared<Listing>,
}

impl LocalDisk {
    pub fn new(files: Files, keep_days: Option<u32>, troubles: Troubles) -> Self {
        Self {
            arrears: Arrears::new(files.clone()),
            known_logs: KnownLogs::new(files.clone(), keep_days),
            files,
            keep_days,
            doubt: Doubt::default(),
            last_seen: LastSeen::default(),
            troubles,
            failed: Arc::default(),
            listing: Shared::new(),
        }
    }

    /// Succeeds once the entries are on the disk.
    pub async fn append(&self, plan: Arc<Plan>, entries: Vec<Entry>) -> Result<()> {
        // To write nothing says nothing of the disk.
        let Some(&last) = entries.last() else { return Ok(()) };
        // Only this cluster's shards report entries.
        self.files.chronicle.note_running(entries.iter().map(time_of).min().unwrap_or(u64::MAX));
        let (files, marks) =
            (self.files.with_plan(plan), Vec::from_iter(entries.iter().filter_map(Mark::of)));
        let outcome = spawn_blocking(move || files.append(&entries)).await?;
        if outcome.is_ok() {
            self.known_logs.add(marks);
        }
        *self.failed() = outcome.is_err().then_some(last);
        self.troubles.note("this node's disk", "two other nodes are asked to keep it", &outcome);
        outcome
    }

    /// Finds out whether a disk that failed works again. A node that has been drained may have nothing else to write.
    pub(super) async fn try_again(&self, plan: Arc<Plan>) {
        let failed = *self.failed();
        let _ = self.append(plan, failed.into_iter().collect()).await;
    }

    /// For another node's scrub.
    pub async fn answer(&self, query: Query) -> Result<Reply> {
        let (files, keep_days) = (self.files.clone(), self.keep_days);
        if matches!(query, Query::Listing) {
            let read = async { spawn_blocking(move || Listing::with_unread(&files, keep_days)).await? };
            return self.listing.get(read).await.map(Reply::Listing);
        }
        spawn_blocking(move || query.answer(&files, keep_days)).await?
    }

    fn failed(&self) -> MutexGuard<'_, Option<Entry>> {
        self.failed.lock().expect("nothing panics under this lock")
    }
}
