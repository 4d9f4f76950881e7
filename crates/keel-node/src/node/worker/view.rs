//! What another thread may see of a worker.

use keel_state::Tally;

use super::sockets::{Inbox, Sockets};
use crate::Counter;
use crate::node::engine::AnyEngine;

/// A worker of any function, between two rounds.
pub(in crate::node) struct WorkerView<'a> {
    pub engine: &'a dyn AnyEngine,
    pub(super) sockets: &'a Sockets,
    pub(super) inbox: &'a Inbox,
}

impl WorkerView<'_> {
    /// Adds its samples to the node's histogram.
    pub fn share_commit_latency(&self) {
        self.sockets.commit_latency.flush();
    }

    pub fn counters(&self) -> Vec<(String, u64)> {
        let Sockets { link, siblings, ingress, egress, tally, discarded, .. } = self.sockets;
        let at_sockets = [tally, link.tally(), &siblings.tally, ingress.tally(), egress.tally()];
        let named = at_sockets.into_iter().flat_map(Tally::iter);
        let taken = ingress.tally().get(Counter::PacketsIn) + tally.get(Counter::PacketsHandedIn) + discarded;
        let named = named.chain([
            (Counter::RingOverflows.into(), self.inbox.inlet.overflows()),
            ("packets_unaccounted", self.engine.unaccounted(taken, egress.accounted())),
        ]);
        named.map(|(name, count)| (name.to_owned(), count)).chain(self.engine.counters()).collect()
    }
}
