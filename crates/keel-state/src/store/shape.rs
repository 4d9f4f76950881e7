//! The memory of a table, for code that does not know the type of its records.

use serde::{Deserialize, Serialize};

use super::index::Index;
use super::lists::Lists;
use super::timers::Timers;
use crate::Record;

/// As much of a [`Record`] type as decides the memory of its tables.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RecordShape {
    /// Its size.
    pub bytes: usize,
    /// See [`Record::INDEXES`].
    pub indexes: usize,
}

impl RecordShape {
    /// That of `R`.
    pub fn of<R: Record>() -> Self {
        Self { bytes: size_of::<R>(), indexes: R::INDEXES }
    }

    /// What a [`Store`](super::Store) of this `capacity` takes, without its derived state.
    pub fn table_bytes(self, capacity: usize) -> usize {
        let (parities, occupied) = (capacity * size_of::<u16>(), capacity / 8);
        let indexes = self.indexes * Index::bytes_for(capacity);
        let lists = Lists::bytes_for(capacity);
        capacity * self.bytes + indexes + Timers::bytes_for(capacity) + parities + occupied + lists
    }
}
