//! Which cluster an event is from. A rebuilt cluster takes over the folders, and no stored event names its own.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// What it takes to read an event.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Cluster {
    pub name: String,
    /// The first and the last port of its lowest block.
    pub first_block: [u16; 2],
}

impl Cluster {
    /// Of the block that begins with `first_port`. A port outside the blocks may have been forwarded, and is logged alone.
    pub fn last_port(&self, first_port: u16) -> u16 {
        let [first, last] = self.first_block;
        first_port
            .checked_add(last.saturating_sub(first))
            .filter(|_| first <= first_port)
            .unwrap_or(first_port)
    }
}

/// One ends before the next begins, so an event's time tells them apart.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Clusters {
    present: Cluster,
    /// The earliest time at which it is known to have run.
    since_ms: u64,
    /// By that same time.
    earlier: BTreeMap<u64, Cluster>,
}

impl Clusters {
    pub fn new(present: Cluster, since_ms: u64) -> Self {
        Self { present, since_ms, earlier: BTreeMap::new() }
    }

    pub fn merge(&mut self, Self { present, since_ms, earlier }: Self) {
        self.earlier.extend(earlier);
        if present == self.present {
            self.note_running(since_ms);
        } else {
            self.earlier.insert(since_ms, present);
        }
    }

    /// The present one ran at that time.
    pub fn note_running(&mut self, time_ms: u64) {
        self.since_ms = self.since_ms.min(time_ms);
    }

    pub fn present(&self) -> &Cluster {
        &self.present
    }

    pub fn earlier(&self) -> impl Iterator<Item = &Cluster> {
        self.earlier.values()
    }

    pub fn at(&self, time_ms: u64) -> &Cluster {
        let last = self.earlier.range(..=time_ms).next_back().or(self.earlier.first_key_value());
        last.filter(|_| time_ms < self.since_ms).map_or(&self.present, |(_, cluster)| cluster)
    }
}
