//! Puts the events that the workers report in segments, and tells their shards when they are safe.

use std::collections::{BTreeSet, HashSet};

use anyhow::{Context, Result};

use super::store::Place;
use super::twins::Twins;
use super::{FlowEntry, FlowHost, FlowStore, LOG};
use crate::block_log::Troubles;

/// Events in one write.
const AT_ONCE: usize = 32_768;

pub(super) struct Writer<H> {
    host: H,
    store: FlowStore,
    twins: Twins,
    troubles: Troubles,
    last: Option<Place>,
    /// The batches that are not safe yet, each with where it ends.
    unsafe_batches: Vec<(Place, Vec<FlowEntry>)>,
    /// Their entries. Shards report those again and again, and they would fill the one disk that works.
    written: HashSet<FlowEntry>,
}

impl<H: FlowHost> Writer<H> {
    pub fn new(host: H, store: FlowStore, twins: Twins, troubles: Troubles) -> Self {
        let (unsafe_batches, written) = Default::default();
        Self { host, store, twins, troubles, last: None, unsafe_batches, written }
    }

    pub async fn turn(&mut self, mut reported: Vec<FlowEntry>) {
        reported.retain(|&entry| self.written.insert(entry));
        if reported.is_empty() && self.unsafe_batches.is_empty() {
            // Any that still lack a second disk are for the repair to warn of.
            return self.note(&Ok(()));
        }
        reported.chunks(AT_ONCE).for_each(|entries| self.write(entries));
        self.mirror().await;
        self.confirm();
    }

    fn write(&mut self, entries: &[FlowEntry]) {
        let end = self.store.add(self.last, &Vec::from_iter(entries.iter().map(|(_, event)| event.flow())));
        self.last = Some(end);
        self.unsafe_batches.push((end, entries.to_vec()));
    }

    async fn mirror(&mut self) {
        let mut outcome = Ok(());
        for name in BTreeSet::from_iter(self.unsafe_batches.iter().map(|&((name, _), _)| name)) {
            let contacts =
                self.host.contacts().await.context("the node is too busy to say who is in contact");
            outcome = async { self.twins.mirror(name, &contacts?).await }.await.and(outcome);
        }
        self.note(&outcome);
    }

    fn note(&self, outcome: &Result<()>) {
        let consequence = "classes with `log_flows` are refused new flows if the collector fails too";
        self.troubles.note_of(LOG, "a second disk", consequence, outcome);
    }

    fn confirm(&mut self) {
        let mut safe = Vec::new();
        self.unsafe_batches.retain(|&((name, end), ref entries)| {
            let is_safe = self.store.get(name).map(|it| it.is_safe_to(end));
            if is_safe == Some(true) {
                safe.extend(entries);
            }
            // If their segment has gone, they are written anew when they are next reported.
            if is_safe != Some(false) {
                entries.iter().for_each(|entry| _ = self.written.remove(entry));
            }
            is_safe == Some(false)
        });
        self.host.confirm_flows(safe);
    }
}
