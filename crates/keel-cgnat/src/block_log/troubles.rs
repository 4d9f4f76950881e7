//! Why events do not reach a sink, for the node's log and for `keel status`.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use tracing::{info, warn};

pub(super) const BACKLOG_GROWS: &str = "new blocks are refused once `log.backlog` is full";
pub(super) const COLLECTOR: &str = "the collector";
const BLOCKS: &str = "the port-block log";

/// What is wrong with each sink, if anything.
#[derive(Clone, Default)]
pub(crate) struct Troubles(Arc<Mutex<BTreeMap<[String; 2], String>>>);

impl Troubles {
    pub fn list(&self) -> Vec<String> {
        self.0.lock().expect("nothing panics under this lock").values().cloned().collect()
    }

    /// While it does, what that may not have read waits on the disks to be sent again, for this node and for those that have gone.
    pub fn lacks_collector(&self) -> bool {
        self.0
            .lock()
            .expect("nothing panics under this lock")
            .contains_key(&[BLOCKS, COLLECTOR].map(str::to_owned))
    }

    /// Takes note of how a sink fared, and logs a change.
    pub(super) fn note<T>(&self, sink: &'static str, consequence: &str, outcome: &Result<T>) {
        self.note_of(BLOCKS, sink, consequence, outcome);
    }

    /// The same for any `log`.
    pub(super) fn note_of<T>(&self, log: &str, sink: &str, consequence: &str, outcome: &Result<T>) {
        let mut troubles = self.0.lock().expect("nothing panics under this lock");
        let key = [log, sink].map(str::to_owned);
        match outcome {
            Ok(_) if troubles.remove(&key).is_some() => info!("{log} reaches {sink} again"),
            Ok(_) => {}
            Err(error) => {
                let trouble = format!("{log} does not reach {sink} ({error:#}); {consequence}");
                if troubles.insert(key, trouble.clone()).is_none() {
                    warn!("{trouble}");
                }
            }
        }
    }
}
