//! The file `NODE/known-logs-CLUSTER`: how far each log has come that any node of that cluster has written.
//!
//! A log is on two disks. Once it has ended, no owner counts its events, so without this nobody would miss it if both were lost.
//! The nodes tell each other all that they know, so the loss of some of these files costs nothing.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::Result;
use keel_cluster::Registration;
use keel_functions::{LogEntry, Serial};
use keel_node::admin::Credentials;
use keel_node::function::FunctionRequest;
use keel_state::ShardId;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use twox_hash::XxHash3_64;

use super::requests::{PATIENCE, connect};
use super::spool::{Record, Spool};
use super::{CHECKPOINT_EVERY, Entry, Files, Host, runtime};

/// The peers that are told each time.
const TOLD: usize = 3;
/// Between two exchanges, however much is logged.
const PAUSE: Duration = Duration::from_secs(1);
/// Or so many times as long as the file took to write, since the events need a slow disk more.
const PAUSE_FACTOR: u32 = 10;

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
    /// `None` if its log has had no event.
    pub(super) fn of(&(shard, entry): &Entry) -> Option<Self> {
        let (last, time_ms) = match entry {
            LogEntry::Checkpoint(it) => (it.last, it.time_ms),
            LogEntry::Event(it, last) => (last, it.time_ms),
        };
        (last.number > 0).then_some(Self { shard, last, time_ms })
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
    /// Of its files, which are alike.
    names: Vec<String>,
    /// By shard and log.
    marks: Arc<Mutex<BTreeMap<(ShardId, u64), Mark>>>,
    news: Arc<Notify>,
}

impl KnownLogs {
    pub(super) fn new(files: Files, keep_days: Option<u32>) -> Self {
        Self { files, keep_days, names: Vec::new(), marks: Arc::default(), news: Arc::default() }
    }

    /// Until this, nothing is saved. A folder may have served another cluster, whose logs this one must not miss.
    ///
    /// Clusters differ in name or key. While the key is rotated, there is a file for each.
    pub fn set_cluster(&mut self, Credentials { cluster, keys, .. }: &Credentials) {
        let name =
            |key| format!("known-logs-{:016x}", XxHash3_64::oneshot(format!("{key} {cluster}").as_bytes()));
        self.names = keys.fingerprints().into_iter().map(name).collect();
    }

    /// For marks of lines that some disk has.
    pub fn add(&self, new: impl IntoIterator<Item = Mark>) {
        let mut marks = self.lock();
        for mark in new {
            let log = (mark.shard, mark.last.log_ms);
            if marks.get(&log).is_none_or(|known| known.last.number < mark.last.number) {
                marks.insert(log, mark);
                self.news.notify_one();
            }
        }
    }

    pub fn list(&self) -> Vec<Mark> {
        self.lock().values().copied().collect()
    }

    /// Takes in what earlier runs knew.
    pub(super) fn load(&self) {
        self.spools().for_each(|spool| self.add(spool.read().unwrap_or_default()));
    }

    /// A disk that fails has a warning of its own.
    pub(super) fn save(&self) {
        let marks = self.list();
        if !marks.is_empty() {
            self.spools().for_each(|mut spool| _ = spool.replace(marks.iter()));
        }
    }

    pub(super) fn run(&self, host: &impl Host, credentials: &Credentials) {
        runtime().block_on(async {
            loop {
                self.load();
                if let Some(contacts) = host.contacts().await {
                    for peer in contacts.ranked().into_iter().take(TOLD) {
                        let _ = timeout(PATIENCE, self.exchange(peer, credentials)).await;
                    }
                }
                let began = Instant::now();
                self.save();
                sleep(PAUSE.max(began.elapsed() * PAUSE_FACTOR)).await;
                let _ = timeout(CHECKPOINT_EVERY, self.news.notified()).await;
            }
        })
    }

    async fn exchange(&self, peer: &Registration, credentials: &Credentials) -> Result<()> {
        self.add(connect(peer, credentials).await?.ask_function(&Marks(self.list())).await?.0);
        Ok(())
    }

    fn spools(&self) -> impl Iterator<Item = Spool<Mark>> {
        self.names.iter().map(|name| Spool::named(name, &self.files, self.keep_days))
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<(ShardId, u64), Mark>> {
        self.marks.lock().expect("nothing panics under this lock")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block_log::fixtures::{Scratch, credentials, event, plan};

    #[test]
    fn marks_outlast_a_rotation_of_the_key_but_not_a_move_to_another_cluster() {
        let folder = Scratch::new();
        let start = |cluster: &str, keys: &[&str]| {
            let keys = String::from_iter(keys.iter().map(|it| it.repeat(64) + "\n")).parse().unwrap();
            let mut known = KnownLogs::new(Files::at(folder.path().to_owned(), plan()), None);
            known.set_cluster(&Credentials { cluster: cluster.to_owned(), keys, ..credentials() });
            known.load();
            known.save();
            known
        };
        let first = start("east", &["a"]);
        first.add(Mark::of(&event(1)));
        first.save();
        assert_eq!(start("east", &["b"]).list().len(), 0);
        assert_eq!(start("west", &["a"]).list().len(), 0);
        assert_eq!(start("east", &["a", "c"]).list().len(), 1);
        assert_eq!(start("east", &["c"]).list().len(), 1);
    }
}
