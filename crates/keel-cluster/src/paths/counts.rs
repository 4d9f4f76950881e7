//! What workers count on their paths, and pass to the control thread.

use std::collections::BTreeSet;
use std::time::Duration;

use keel_state::{Member, NodeId, Time, WorkerNumber};
use serde::{Deserialize, Serialize};

use super::Finding;
use crate::{Registration, WorkerLoad};

/// The pairs of workers, one on each of two nodes, that can run a shard in common and so send to each other.
pub fn worker_pairs(shards: usize, workers: usize, peer: &Registration) -> BTreeSet<(usize, usize)> {
    let (peer_workers, mut is_pair) = (peer.usable_workers(), vec![false; workers * peer.usable_workers()]);
    for number in WorkerNumber::all(shards, peer.has_lanes) {
        is_pair[number.among(workers) * peer_workers + number.among(peer_workers)] = true;
    }
    (0..is_pair.len()).filter(|&at| is_pair[at]).map(|at| (at / peer_workers, at % peer_workers)).collect()
}

/// What has been sent on a path since it began.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Sent {
    /// Datagrams of every kind.
    pub datagrams: u64,
    /// Full-size probes.
    pub probes: u64,
}

/// What has come out of a path since it began.
#[derive(Clone, Copy, Debug, Default)]
pub struct Received {
    /// Datagrams of every kind, but for those that came long after later ones.
    pub datagrams: u64,
    /// How many there would be with no loss: one more than the highest sequence number among them.
    pub expected: u64,
    /// Those among them that a report had found missing, because they had been overtaken.
    pub stragglers: u64,
    /// The number of the newest full-size probe. They count from 1.
    pub probe: u64,
    /// How many of those the newest probe of either size says have been sent.
    pub probes_sent: u64,
    /// For the quickest probe since the last report: this node's clock when it came, less the sender's when it left, in nanoseconds.
    pub transit: Option<i64>,
}

/// The two paths between a worker and one worker of a peer.
#[derive(Clone, Copy, Debug)]
pub struct PathCounts {
    /// The peer.
    pub peer: Member,
    /// Its worker.
    pub peer_worker: usize,
    /// The path to it.
    pub sent: Sent,
    /// The path from it.
    pub received: Received,
}

/// What a worker has got done since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Delivery {
    /// The packets that it has sent on, or dropped on purpose.
    pub handled: u64,
    /// Those that it has dropped because they had waited too long.
    pub dropped: u64,
    /// The time that it has worked.
    pub busy: Duration,
    /// The time that it has had a CPU.
    pub cpu_time: Duration,
    /// The time between reads that has ended with a ring full. Nobody can count the packets that were lost in it.
    pub overflowing: Duration,
    /// Whether it is overloaded at present.
    pub is_overloaded: bool,
}

/// One worker's counts.
#[derive(Clone, Debug, Default)]
pub struct PathReport {
    /// The worker.
    pub worker: usize,
    /// It has read every datagram that reached its socket before this time.
    pub read_up_to: Time,
    /// Grows whenever its socket overflows. Such loss is the worker's own, and no path's.
    pub socket_drops: u64,
    /// How long it lets a packet wait for the log.
    pub hold: Duration,
    /// All its paths.
    pub paths: Vec<PathCounts>,
    /// The detours that it is using.
    pub detours: Vec<(NodeId, Member)>,
    /// What its pings have shown of each [suspect](super::Suspect).
    pub findings: Vec<Finding>,
    /// Its shards' load, if it has just measured that.
    pub load: Option<WorkerLoad>,
    /// What it has got done.
    pub delivery: Delivery,
}
