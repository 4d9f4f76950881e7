//! Compares the node's file, as it is now, with the policy in force, and takes up its `cluster.revoked_readers`.
//!
//! The node ignores what the file says of the policy. But a new cluster would be founded on it, and an operator may edit it
//! for `keel apply`. A disk may hang, so this has a thread of its own.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use tracing::warn;

use super::current_plan::CurrentPlan;
use crate::admin::FileStanding;
use crate::config::{Config, policy};
use crate::process::spawn;

const LOOK_EVERY: Duration = Duration::from_millis(200);

/// The outcome of the last comparison.
#[derive(Clone)]
pub(super) struct OwnFile(Arc<Mutex<Reading>>);

#[derive(Default)]
struct Reading {
    standing: FileStanding,
    /// As of the last time that the file could be used.
    revoked_readers: Vec<String>,
    fault: Option<Fault>,
}

/// Why the file cannot be used as it is now.
enum Fault {
    /// This text has a mistake. That may be in the list of revoked keys itself, so any name in it counts as revoked.
    Mistake(String),
    /// It may revoke anyone.
    Unreadable,
}

impl Fault {
    fn of(path: &Path) -> Option<Self> {
        match fs::read(path) {
            Ok(bytes) => Some(Self::Mistake(String::from_utf8_lossy(&bytes).into_owned())),
            Err(error) => (error.kind() != ErrorKind::NotFound).then_some(Self::Unreadable),
        }
    }
}

impl OwnFile {
    /// `file` is the configuration as it was read, with its own policy.
    pub fn watch(mut file: Config, plan: CurrentPlan) -> Result<Self> {
        let own_file = Self(Arc::default());
        let (watcher, mut version) = (own_file.clone(), own_file.compare(&file, &plan));
        let Some(path) = file.source.file.as_ref().map(|it| it.path.clone()) else { return Ok(own_file) };
        let stamp =
            |path: &Path| fs::metadata(path).map(|it| (it.ino(), it.len(), it.ctime(), it.ctime_nsec())).ok();
        spawn("own-file", move || {
            let mut seen = None;
            loop {
                std::thread::sleep(LOOK_EVERY);
                let before = std::mem::replace(&mut seen, stamp(&path));
                match (before != seen).then(|| (file.load_another)(&path)) {
                    Some(Ok(new)) => {
                        file = new;
                        version = watcher.compare(&file, &plan);
                        watcher.reading().fault = None;
                    }
                    // One that is half written, or wrong, has no policy to compare.
                    Some(Err(error)) => {
                        warn!("this node could not start with its file as it is now: {error:#}");
                        Fault::of(&path).into_iter().for_each(|fault| watcher.reading().fault = Some(fault));
                    }
                    None => {}
                }
                if plan.get().policy().version != version {
                    version = watcher.compare(&file, &plan);
                }
            }
        })?;
        Ok(own_file)
    }

    pub fn standing(&self) -> FileStanding {
        self.reading().standing.clone()
    }

    /// Fails with the words for the reader, if its key has been revoked or may have been.
    pub fn admit(&self, reader: &String) -> Result<(), String> {
        let Reading { revoked_readers, fault, .. } = &*self.reading();
        let why = match fault {
            _ if revoked_readers.contains(reader) => "has been revoked",
            Some(Fault::Mistake(text)) if text.contains(reader) => {
                "counts as revoked, since the node's file has that name, and has a mistake"
            }
            Some(Fault::Unreadable) => "counts as revoked until the node can read its file",
            _ => return Ok(()),
        };
        Err(format!("the read-only key of {reader:?} {why}"))
    }

    fn reading(&self) -> MutexGuard<'_, Reading> {
        self.0.lock().expect("a panic ends the process")
    }

    /// Returns the version that it compared the file with.
    fn compare(&self, file: &Config, plan: &CurrentPlan) -> u64 {
        let in_force = plan.get();
        let (differs, version) = (policy::differs(&*file.plan, &*in_force), in_force.policy().version);
        let Reading { standing, revoked_readers, .. } = &mut *self.reading();
        revoked_readers.clone_from(&file.cluster.revoked_readers);
        (standing.differs, standing.policy_words) = (differs, in_force.policy_words().to_owned());
        if !differs {
            standing.last_match = file.source.identity().map(|identity| (identity.to_owned(), version));
        }
        version
    }
}
