//! How a node's copy of a shard passes to another of its workers, when an entry names that one.
//!
//! No record is copied. The old worker leaves the copy in the node's [`Depot`] as it adopts the entry. The new worker collects it,
//! and only then lets the entry take effect on it. So at most one worker has the copy, which sees entries in order. It may miss
//! some, as a whole node may. To other nodes the move is an ordinary change of epoch.

use std::any::Any;
use std::sync::{Arc, Mutex};

use super::{CommitWatch, Engine, Role};
use crate::{BurstFunction, Entry, Epoch, Event, Record, ShardId, Time};

/// Where one node's workers leave copies for each other.
#[derive(Clone)]
pub struct Depot(Arc<[Mutex<Place>]>);

enum Place {
    /// No worker has run the shard yet.
    Unclaimed,
    /// One does.
    Empty,
    /// A [`Parcel`], from a worker that had adopted this epoch.
    Left(Epoch, Box<dyn Any + Send>),
}

/// A copy, as it was under the last entry that took effect on it.
struct Parcel<R: Record, D> {
    epoch: Epoch,
    losses: u32,
    role: Role<R, D>,
    commits: CommitWatch,
}

/// Where a worker knows its node's copy of a shard to be.
pub(super) enum Custody {
    Here,
    /// This entry names the worker, but another has yet to give the copy up.
    Awaited(Box<Entry>),
    /// The worker has left it in the depot, and the next may not have adopted the entry yet.
    Left,
    Elsewhere,
}

impl Custody {
    pub fn is_changing(&self) -> bool {
        matches!(self, Self::Awaited(_) | Self::Left)
    }
}

impl Depot {
    /// For a cluster with so many shards.
    pub fn new(shards: usize) -> Self {
        Self((0..shards).map(|_| Mutex::new(Place::Unclaimed)).collect())
    }
}

impl<F: BurstFunction> Engine<F> {
    /// Joins this engine to those of the node's other workers, before any has adopted an entry.
    pub fn with_depot(self, depot: Depot) -> Self {
        Self { depot, ..self }
    }

    /// Whether this worker has whatever its node has of a shard.
    pub fn has_custody(&self, shard: ShardId) -> bool {
        matches!(self.shards[shard.index()].custody, Custody::Here)
    }

    /// Call this before a newer `entry` is adopted. Returns whether the copy is here, and stays.
    pub(super) fn review_custody(&mut self, id: ShardId, entry: &Entry) -> bool {
        let shard = &mut self.shards[id.index()];
        shard.runs_here = entry.worker(id).among(self.settings.workers) == self.settings.worker;
        let place = || self.depot.0[id.index()].lock().expect("nothing panics under this lock");
        shard.custody = match (&shard.custody, shard.runs_here) {
            (Custody::Here, true) => Custody::Here,
            (Custody::Here, false) => {
                let mut role = std::mem::replace(&mut shard.role, Role::Bystander);
                if let Role::Owner(owner) = &mut role {
                    owner.return_buffers();
                    owner.count(&mut self.events);
                    self.events.add(Event::PacketsHandedOff, owner.held());
                }
                let commits = std::mem::take(&mut shard.commits);
                let parcel = Parcel { epoch: shard.epoch, losses: shard.losses, role, commits };
                *place() = Place::Left(entry.epoch, Box::new(parcel));
                shard.reported = None;
                Custody::Left
            }
            (_, true) => match &mut *place() {
                place @ Place::Unclaimed => {
                    *place = Place::Empty;
                    Custody::Here
                }
                _ => Custody::Awaited(Box::new(entry.clone())),
            },
            (Custody::Left, false) => Custody::Left,
            (_, false) => Custody::Elsewhere,
        };
        if shard.custody.is_changing() {
            self.activate(id);
        }
        self.has_custody(id)
    }

    /// Collects a copy that is awaited, or sees that one has been collected. It never waits for another worker.
    #[cold]
    pub(super) fn visit_depot(&mut self, now: Time, id: ShardId) {
        let shard = &mut self.shards[id.index()];
        if !shard.custody.is_changing() {
            return;
        }
        let depot = self.depot.clone();
        let Ok(mut place) = depot.0[id.index()].try_lock() else { return };
        match (
            std::mem::replace(&mut shard.custody, Custody::Here),
            std::mem::replace(&mut *place, Place::Empty),
        ) {
            // A worker that lags may be named by an entry that the copy has left behind.
            (Custody::Awaited(entry), Place::Left(left_in, parcel)) if left_in <= entry.epoch => {
                drop(place);
                let Parcel { epoch, losses, role, commits } =
                    *parcel.downcast().expect("a node's workers all run one function");
                if let Role::Owner(owner) = &role {
                    self.events.add(Event::PacketsHandedIn, owner.held());
                }
                (shard.epoch, shard.losses, shard.role, shard.commits) = (epoch, losses, role, commits);
                self.function.begin_owning(id);
                self.adopt(now, id, &entry);
            }
            (Custody::Left, Place::Empty) => shard.custody = Custody::Elsewhere,
            unchanged => (shard.custody, *place) = unchanged,
        }
    }
}
