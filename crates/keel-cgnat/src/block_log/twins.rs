//! Finds the [arrears](super::arrears) whose other copy is lost: its node is forgotten, or does not have them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use keel_functions::{BlockEvent, LogEntry, Serial};
use keel_state::{Member, NodeId, ShardId};
use tokio::task::spawn_blocking;

use super::arrears::Arrears;
use super::courier::{Courier, Errand};
use super::sink::events_of;
use super::{Contacts, Entry};

/// For a peer that may have to read all its arrears.
const PATIENCE: Duration = Duration::from_secs(30);
const LACKS_THEM: &str = "it does not have them";

#[derive(Default)]
pub(super) struct Twins {
    /// For each twin, the run of its node that was last asked, and when its disk had last lost files. Every new run may have another disk.
    asked: BTreeMap<Member, (Member, Option<u64>)>,
    /// The files that have yet to be copied again.
    pub exposed: BTreeSet<String>,
}

impl Twins {
    /// A twin that is merely away is taken to have its disk still, as in the scrub. To copy for each restart would double the files each time.
    pub async fn look(&mut self, arrears: &Arrears, courier: &Courier, contacts: &Contacts) -> Result<()> {
        for (twin, names) in on_disk(arrears, |it| Ok(it.by_twin())).await? {
            if contacts.others().all(|node| node.member.node != twin.node) {
                self.exposed.extend(names);
                continue;
            }
            let node = contacts.present.iter().find(|node| node.member.node == twin.node);
            let disk = node.map(|node| (node.member, arrears.watched_from_ms(&node.name)));
            let Some(disk @ (run, _)) = disk.filter(|disk| self.asked.get(&twin) != Some(disk)) else {
                continue;
            };
            // An empty disk lacks the first, and an old one the last.
            let [first, last] =
                [names.first(), names.last()].map(|it| it.expect("a twin has a file").clone());
            let ends = move |it: &Arrears| Ok([it.read(&first)?.first().copied(), it.read(&last)?.pop()]);
            let ends = entries_of(on_disk(arrears, ends).await?.into_iter().flatten());
            match courier.ask(run, Errand::Recall, &ends, PATIENCE).await {
                Ok(()) => {}
                Err(error) if error.to_string() == LACKS_THEM => self.exposed.extend(names),
                Err(_) => continue,
            }
            self.asked.insert(twin, disk);
        }
        Ok(())
    }
}

/// Fails unless the disk has these entries, among the arrears that it shares with `node`.
pub(super) async fn recall(arrears: &Arrears, node: NodeId, entries: &[Entry]) -> Result<()> {
    let mut sought = events_of(entries);
    let search = move |arrears: &Arrears| {
        let shared = arrears.list().map(|()| arrears.by_twin()).unwrap_or_default();
        for name in shared.iter().filter(|(twin, _)| twin.node == node).flat_map(|(_, names)| names) {
            let events = arrears.read(name).unwrap_or_default();
            sought.retain(|event| !events.contains(event));
        }
        ensure!(sought.is_empty(), LACKS_THEM);
        Ok(())
    };
    on_disk(arrears, search).await
}

/// For the courier. They belong to no shard's log any more.
pub(super) fn entries_of(events: impl IntoIterator<Item = BlockEvent>) -> Vec<Entry> {
    let entry = |event| (ShardId(0), LogEntry::Event(event, Serial { log_ms: u64::MAX, number: 0 }));
    events.into_iter().map(entry).collect()
}

/// On another thread, since this one may also take in the answers to errands.
pub(super) async fn on_disk<T: Send + 'static>(
    arrears: &Arrears,
    work: impl FnOnce(&Arrears) -> Result<T> + Send + 'static,
) -> Result<T> {
    let arrears = arrears.clone();
    spawn_blocking(move || work(&arrears)).await?
}
