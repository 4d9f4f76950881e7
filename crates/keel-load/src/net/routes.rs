//! The routers' forwarding tables. They change rarely, so each lane keeps a copy.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use keel_packet::Mac;

use crate::{MILLISECOND, Nanos, Side};

/// How long before and after a change of routes packets may overtake each other.
const UNSETTLED: Nanos = 100 * MILLISECOND;

/// A next hop that is in use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Hop {
    /// Whose tunnel it is behind.
    pub node: usize,
    pub mac: Mac,
}

#[derive(Clone, Default)]
pub(super) struct Table {
    /// By side.
    pub hops: [Vec<Hop>; 2],
    /// By shard.
    pub owners: Vec<Option<usize>>,
}

/// Where packets go.
#[derive(Default)]
pub struct Routes {
    version: AtomicU64,
    table: Mutex<(Table, Vec<Nanos>)>,
}

impl Routes {
    /// How many next hops are in use on the side that has fewer.
    pub fn next_hops(&self) -> usize {
        self.lock().0.hops.iter().map(Vec::len).min().unwrap_or(0)
    }

    pub(super) fn set_hops(&self, now: Nanos, side: Side, hops: Vec<Hop>) {
        self.change(now, |table| std::mem::replace(&mut table.hops[side as usize], hops.clone()) != hops);
    }

    pub(super) fn set_owner(&self, now: Nanos, shard: usize, node: usize) {
        self.change(now, |table| {
            table.owners.resize(table.owners.len().max(shard + 1), None);
            table.owners[shard].replace(node) != Some(node)
        });
    }

    /// The table, if it has changed since `version`.
    #[inline]
    pub(super) fn newer_than(&self, version: &mut u64) -> Option<Table> {
        let now = self.version.load(Ordering::Acquire);
        (std::mem::replace(version, now) != now).then(|| self.lock().0.clone())
    }

    pub(super) fn changes(&self) -> Vec<(Nanos, Nanos)> {
        self.lock().1.iter().map(|at| (at.saturating_sub(UNSETTLED), at + UNSETTLED)).collect()
    }

    fn change(&self, now: Nanos, edit: impl FnOnce(&mut Table) -> bool) {
        let (table, changes) = &mut *self.lock();
        if edit(table) {
            changes.push(now);
            self.version.fetch_add(1, Ordering::Release);
        }
    }

    fn lock(&self) -> std::sync::MutexGuard<'_, (Table, Vec<Nanos>)> {
        self.table.lock().expect("nothing panics under this lock")
    }
}
