//! The middlebox's own account of its flows.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::frame::End;
use crate::{FlowKey, Nanos};

/// A flow that the middlebox says it has.
#[derive(Clone, Copy, Debug)]
pub struct ListedFlow {
    /// Which flow.
    pub key: FlowKey,
    /// The address and port that it is translated to.
    pub external: End,
    /// Its packets, both ways together.
    pub packets: u64,
}

/// All the flows of a middlebox, read one shard at a time while they go on expiring.
#[derive(Clone)]
pub struct Listing {
    /// When the first shard was asked for.
    pub began: Nanos,
    /// In any order.
    pub flows: Vec<ListedFlow>,
    /// By shard: when its last flow had been read, or `None` if it could not be read in full.
    pub read_by: Vec<Option<Nanos>>,
    /// The shards that by the middlebox's own account were forwarding nothing just afterwards, each with the reason.
    pub stalled: BTreeMap<usize, String>,
    /// The shard that has the flows of a subscriber's address.
    pub shard_of: Arc<dyn Fn(u32) -> usize + Send + Sync>,
}

impl Listing {
    /// Of a middlebox that has a single table.
    pub fn whole(flows: Vec<ListedFlow>, began: Nanos, read_by: Nanos) -> Self {
        Self {
            began,
            flows,
            read_by: vec![Some(read_by)],
            stalled: BTreeMap::new(),
            shard_of: Arc::new(|_| 0),
        }
    }

    /// When the last shard that could be read had been.
    pub(crate) fn ended(&self) -> Nanos {
        self.read_by.iter().flatten().fold(self.began, |latest, &at| latest.max(at))
    }
}
