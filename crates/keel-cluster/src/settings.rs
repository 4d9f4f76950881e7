//! The cluster's size and timers.

use std::time::Duration;

/// What a node's [`Control`](crate::Control) needs to be told.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// Shards in the cluster.
    pub shards: usize,
    /// Copies of each shard, the owner's included.
    pub copies: usize,
    /// Between heartbeats.
    pub heartbeat: Duration,
    /// The floor of the [failure timeout](crate::Timers::timeout) that this node proposes.
    pub min_timeout: Duration,
    /// Its ceiling. If the two are equal, the timeout does not adapt.
    pub max_timeout: Duration,
    /// How long a shard that lost its state stays closed (rule 11).
    pub rest: Duration,
}

impl Settings {
    /// How often each worker probes its paths to other nodes, and reports on them.
    pub fn probe_interval(&self) -> Duration {
        2 * self.heartbeat
    }

    /// The thread that sends heartbeats runs at every beat. A longer gap than this means that the whole node was stalled.
    ///
    /// It does not grow with a long failure timeout, or a stall that the timeout allows would be taken for a hung worker.
    pub fn stall(&self) -> Duration {
        (2 * self.heartbeat).max((self.min_timeout / 2).min(Duration::from_millis(20)))
    }
}
