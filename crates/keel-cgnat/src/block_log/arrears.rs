//! The files `NODE/owed-to-collector-*`: events that their shards have let go while the collector was away.
//!
//! Two nodes have each event, and both send it, so that neither needs to know what became of the other. The log's own files
//! have the same events, but cannot tell which of them the collector lacks. A file's name ends with its *twin*, the run that was
//! given the other copy, so that a new one can be made if that is lost.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use anyhow::Result;
use keel_functions::BlockEvent;
use keel_state::Member;

use super::sink::events_of;
use super::spool::{self, Record, Spool};
use super::{Entry, Files};
use crate::process::calendar_ms;

const PREFIX: &str = "owed-to-collector-";
const TWIN: &str = "-with-";
/// A file with so many events takes no more. It is far less than a [replay](super::replay) keeps.
const FULL: usize = 1 << 15;

#[derive(Clone)]
pub(crate) struct Arrears {
    files: Files,
    state: Arc<Mutex<State>>,
    /// Beside the state, which is locked while the disk hangs.
    count: Arc<AtomicUsize>,
}

#[derive(Default)]
struct State {
    /// The events in each file that is known, by name.
    lengths: BTreeMap<String, usize>,
    /// The file that is being filled for each twin. Any other may end in half a record.
    open: BTreeMap<Member, (String, Spool)>,
    /// The file that was last read, or tried.
    last: String,
}

impl Arrears {
    pub(super) fn new(files: Files) -> Self {
        Self { files, state: Arc::default(), count: Arc::default() }
    }

    /// That node's disk has lost nothing since then, as far as is known.
    pub(super) fn watched_from_ms(&self, node: &str) -> Option<u64> {
        self.files.chronicle.watched_from_ms(node)
    }

    /// The events that wait.
    pub fn count(&self) -> usize {
        self.count.load(Ordering::Relaxed)
    }

    /// Finds the files of earlier runs.
    pub(super) fn list(&self) -> Result<()> {
        self.with_state(|state| {
            let found = spool::list(&self.files, PREFIX)?.into_iter();
            state.lengths = found.map(|(name, bytes)| (name, bytes / BlockEvent::LEN)).collect();
            Ok(())
        })
    }

    /// Succeeds once they are on the disk.
    pub(super) fn add(&self, twin: Member, entries: &[Entry]) -> Result<()> {
        let events = events_of(entries);
        self.with_state(|state| {
            let (name, spool) = match state.open.remove(&twin).filter(|(_, spool)| spool.len() < FULL) {
                Some((name, mut spool)) => spool.append(events.iter()).map(|()| (name, spool))?,
                None => {
                    let name = format!(
                        "{PREFIX}{}-{:08x}{TWIN}{}",
                        calendar_ms(),
                        rand::random::<u32>(),
                        spool::name_of(twin)
                    );
                    let mut spool = self.spool(&name);
                    spool.replace(events.iter()).map(|()| (name, spool))?
                }
            };
            state.lengths.insert(name.clone(), spool.len());
            state.open.insert(twin, (name, spool));
            Ok(())
        })
    }

    /// The name and the events of the next file, which stays until it is [deleted](Self::delete). The files take turns, so
    /// that one which cannot be read holds up no other.
    pub(super) fn read_next(&self) -> Result<Option<(String, Vec<BlockEvent>)>> {
        self.with_state(|state| {
            let Some(name) = state.lengths.keys().min_by_key(|&name| *name <= state.last).cloned() else {
                return Ok(None);
            };
            state.open.retain(|_, (open, _)| *open != name);
            state.last.clone_from(&name);
            let events = self.spool(&name).read_owed()?;
            Ok(Some((name, events.into())))
        })
    }

    /// The names of the files, oldest first, by their twins.
    pub(super) fn by_twin(&self) -> BTreeMap<Member, BTreeSet<String>> {
        let mut twins = BTreeMap::<_, BTreeSet<_>>::new();
        for name in self.with_state(|state| Vec::from_iter(state.lengths.keys().cloned())) {
            if let Some(twin) = name.split_once(TWIN).and_then(|(_, run)| spool::run_named(run)) {
                twins.entry(twin).or_default().insert(name);
            }
        }
        twins
    }

    /// The events of a file, which takes no more. There are none if it has been delivered.
    pub(super) fn read(&self, name: &str) -> Result<Vec<BlockEvent>> {
        self.with_state(|state| state.open.retain(|_, (open, _)| open != name));
        self.spool(name).read_owed().map(Vec::from)
    }

    /// A file that cannot be deleted is not sent again in this run.
    pub(super) fn delete(&self, name: &str) -> Result<()> {
        self.with_state(|state| {
            state.lengths.remove(name);
            self.spool(name).delete()
        })
    }

    /// Like a shard, it keeps an event that is owed whatever `log.keep_days` says.
    fn spool(&self, name: &str) -> Spool {
        Spool::named(name, &self.files, None)
    }

    fn with_state<T>(&self, work: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock().expect("a panic ends the process");
        let outcome = work(&mut state);
        self.count.store(state.lengths.values().sum(), Ordering::Relaxed);
        outcome
    }
}
