//! Which files the log had when each other node's disk was last listed.
//!
//! A file that has left every remaining disk since then was not taken from that node's, which may so have its last copy.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use keel_state::ShardId;

use super::Contacts;
use super::directory::STEPS;
use super::inventory::Listing;

/// The shards that have a file, by hour.
pub(super) type FileSet = BTreeMap<u64, BTreeSet<ShardId>>;

/// Those that any of these disks has.
pub(super) fn files_of<'a>(listings: impl IntoIterator<Item = &'a Listing>) -> FileSet {
    let mut files = FileSet::new();
    for (&hour, listed) in listings.into_iter().flat_map(|it| it.hours.range(..STEPS)) {
        files.entry(hour).or_default().extend(listed.lengths.keys());
    }
    files
}

/// By the node's name, for this run of this node.
#[derive(Clone, Default)]
pub(super) struct LastSeen(Arc<Mutex<BTreeMap<String, Arc<Sighting>>>>);

struct Sighting {
    /// Before any of the disks was listed.
    at_ms: u64,
    files: FileSet,
}

impl LastSeen {
    /// After these `peers` were listed together.
    pub fn note<'a>(
        &self,
        at_ms: u64,
        own: &'a Listing,
        peers: impl Iterator<Item = (&'a str, &'a Listing)> + Clone,
    ) {
        let files = files_of(peers.clone().map(|(_, listing)| listing).chain([own]));
        let sighting = Arc::new(Sighting { at_ms, files });
        self.lock().extend(peers.map(|(name, _)| (name.to_owned(), sighting.clone())));
    }

    /// A node of this zone is listed only while the others are away, so what is known of it would grow old.
    pub fn drop_neighbours(&self, contacts: &Contacts) {
        for node in contacts.present.iter().filter(|node| !contacts.are_apart(&contacts.me, node)) {
            self.lock().remove(&node.name);
        }
    }

    pub fn with(&self, name: &str) -> Option<FileSet> {
        self.lock().get(name).map(|it| it.files.clone())
    }

    /// When that node's disk had no file at all, if so it was last seen.
    pub fn empty_at_ms(&self, name: &str) -> Option<u64> {
        self.lock().get(name).filter(|it| it.files.is_empty()).map(|it| it.at_ms)
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<String, Arc<Sighting>>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}
