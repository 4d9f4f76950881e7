//! The file `NODE/known-logs`: how far each log has come that any node has written.
//!
//! A log is on two disks. Once it has ended, no owner counts its events, so without this nobody would miss it if both were lost.
//! The nodes tell each other all that they know, so the loss of some of these files costs nothing.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use keel_cluster::Registration;
use keel_functions::{LogEntry, Serial};
use keel_node::admin::Credentials;
use keel_node::function::FunctionRequest;
use keel_state::ShardId;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::requests::{PATIENCE, connect};
use super::spool::{Record, Spool};
use super::{CHECKPOINT_EVERY, Entry, Files, Host, runtime};

/// The peers that are told each time.
const TOLD: usize = 3;
/// Between two exchanges, even while logs keep beginning.
const PAUSE: Duration = Duration::from_millis(500);
/// A node whose program lacks this format hangs up.
const LISTENS_SINCE: u8 = 15;

/// By that time, a shard's log had come to this event.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub(super) shard: ShardId,
    pub(super) last: Serial,
    pub(super) time_ms: u64,
}

impl Record for Mark {
    /// The longest takes 33 bytes.
    const LEN: usize = 40;

    fn time_ms(&self) -> u64 {
        self.time_ms
    }
}

impl Mark {
    /// Of events only the first will do, since a later one may be written before others that a blackout then takes.
    pub(super) fn of(&(shard, entry): &Entry) -> Option<Self> {
        match entry {
            LogEntry::Checkpoint(it) if it.last.number > 0 => {
                Some(Self { shard, last: it.last, time_ms: it.time_ms })
            }
            LogEntry::Event(it, last) if last.number == 1 => Some(Self { shard, last, time_ms: it.time_ms }),
            _ => None,
        }
    }
}

/// All that the sender knows. The answer is all that the receiver does.
#[derive(Serialize, Deserialize)]
pub(crate) struct Marks(pub Vec<Mark>);

impl FunctionRequest for Marks {
    const TOPIC: u8 = 5;
    type Response = Self;
}

#[derive(Clone)]
pub(crate) struct KnownLogs {
    files: Files,
    keep_days: Option<u32>,
    /// By shard and log.
    marks: Arc<Mutex<BTreeMap<(ShardId, u64), Mark>>>,
    new_log: Arc<Notify>,
}

impl KnownLogs {
    pub(super) fn new(files: Files, keep_days: Option<u32>) -> Self {
        Self { files, keep_days, marks: Arc::default(), new_log: Arc::default() }
    }

    /// For marks of lines that some disk has.
    pub fn add(&self, new: impl IntoIterator<Item = Mark>) {
        let mut marks = self.lock();
        for mark in new {
            let known = marks.entry((mark.shard, mark.last.log_ms)).or_insert_with(|| {
                self.new_log.notify_one();
                mark
            });
            *known = std::cmp::max_by_key(mark, *known, |it| it.last.number);
        }
    }

    pub fn list(&self) -> Vec<Mark> {
        self.lock().values().copied().collect()
    }

    /// Takes in what earlier runs knew.
    pub(super) fn load(&self) {
        self.add(self.spool().read().unwrap_or_default());
    }

    /// A disk that fails has a warning of its own.
    pub(super) fn save(&self) {
        let marks = self.list();
        if !marks.is_empty() {
            let _ = self.spool().replace(marks.iter());
        }
    }

    pub(super) fn run(&self, host: &impl Host, credentials: &Credentials) {
        runtime().block_on(async {
            loop {
                self.load();
                if let Some(contacts) = host.contacts().await {
                    let peers = contacts.ranked().into_iter();
                    for peer in peers.filter(|it| it.formats.newest.runtime >= LISTENS_SINCE).take(TOLD) {
                        let _ = timeout(PATIENCE, self.exchange(peer, credentials)).await;
                    }
                }
                self.save();
                sleep(PAUSE).await;
                let _ = timeout(CHECKPOINT_EVERY, self.new_log.notified()).await;
            }
        })
    }

    async fn exchange(&self, peer: &Registration, credentials: &Credentials) -> Result<()> {
        self.add(connect(peer, credentials).await?.ask_function(&Marks(self.list())).await?.0);
        Ok(())
    }

    fn spool(&self) -> Spool<Mark> {
        Spool::named("known-logs", &self.files, self.keep_days)
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<(ShardId, u64), Mark>> {
        self.marks.lock().expect("nothing panics under this lock")
    }
}
