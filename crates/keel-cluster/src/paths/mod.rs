//! The health of the paths that the log and handed-off packets take.
//!
//! A *path* leads from one worker's socket to that of a worker on another node. Heartbeats say nothing about it: they
//! are small and have a port of their own, so they pass a wrong MTU, a firewall rule or a bad member of a link bundle.
//!
//! Each path is judged at its receiving end. Gaps in the datagrams' sequence numbers give its loss. The sender's
//! heartbeats say how much it has sent, so that a dead path can be told from an idle or stalled sender. Workers also
//! send probes, small and full-size, so that a path is tested before it is needed and while it is avoided. They also give its delay.
//!
//! | | |
//! |---|---|
//! | `counts` | what the workers count |
//! | `delay` | from the probes' times to how slow a path is |
//! | `meter` | from counts to a grade for one path |
//! | `routes` | from every node's grades to detours |
//! | `rejections` | from ping tests to the peers that this node does without |

mod counts;
mod delay;
mod meter;
mod rejections;
mod routes;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use keel_state::{Member, NodeId, Time};
use serde::{Deserialize, Serialize};

pub use self::counts::{PathCounts, PathReport, Received, Sent, worker_pairs};
use self::delay::{ClockOffset, DelayLimits};
use self::meter::Meter;
pub use self::meter::{Grade, PathFault};
pub(crate) use self::rejections::Rejections;
pub use self::rejections::{Finding, Suspect, WITNESSES};
pub(crate) use self::routes::{Connection, Routes};
use crate::{Registration, Settings};

/// So that a heartbeat fits in one datagram. Further paths take turns.
const PATHS_IN_HEARTBEAT: usize = 32;

/// A path to this node that does not work well.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BadPath {
    /// The sending node.
    pub from: NodeId,
    /// Its worker.
    pub from_worker: usize,
    /// This node's worker.
    pub to_worker: usize,
    /// What fails.
    pub fault: PathFault,
    /// The node by way of which the traffic goes instead, if any can take it.
    pub relay: Option<NodeId>,
}

/// What a heartbeat says that its sender has sent on one path.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SenderReport {
    from_worker: usize,
    to_worker: usize,
    sent: Sent,
}

/// The two paths between a worker here and one of a peer's.
struct Pair {
    outbound: Sent,
    inbound: Meter,
}

struct Peer {
    member: Member,
    /// By this node's worker, and then the peer's.
    pairs: BTreeMap<(usize, usize), Pair>,
    heartbeats: usize,
    clock: Option<ClockOffset>,
}

/// What one of this node's workers last reported of itself.
#[derive(Clone, Default)]
struct Worker {
    read_up_to: Time,
    socket_drops: u64,
    /// Up to when the gaps that those drops left may still be turning up.
    excused_until: Time,
    reported_at: Time,
    /// Whether that report came after a stall.
    had_stalled: bool,
    detours: Vec<(NodeId, Member)>,
}

/// Every path to and from this node.
pub(crate) struct Paths {
    shards: usize,
    peers: BTreeMap<NodeId, Peer>,
    workers: Vec<Worker>,
    /// Time for a worker's next report, even if it is late.
    grace: Duration,
    probe_interval: Duration,
    /// When a worker was last seen to lag.
    lagged_at: Time,
}

impl Paths {
    pub fn new(workers: usize, settings: &Settings) -> Self {
        Self {
            shards: settings.shards,
            peers: BTreeMap::new(),
            workers: vec![Worker::default(); workers],
            grace: 2 * settings.probe_interval(),
            probe_interval: settings.probe_interval(),
            lagged_at: Time::default(),
        }
    }

    /// Starts afresh with a new run of a peer, or forgets one that is gone.
    pub fn meet(&mut self, node: &Registration) {
        self.peers.remove(&node.member.node);
        if !node.gone {
            let pairs = worker_pairs(self.shards, self.workers.len(), node.usable_workers()).into_iter();
            let pairs = pairs.map(|pair| (pair, Pair { outbound: Sent::default(), inbound: Meter::new() }));
            let peer = Peer { member: node.member, pairs: pairs.collect(), heartbeats: 0, clock: None };
            self.peers.insert(node.member.node, peer);
        }
    }

    /// Takes in a worker's counts, and returns the peers whose [grade](Self::grade) may have changed, or may be about to.
    pub fn handle_report(&mut self, now: Time, report: &PathReport) -> Vec<NodeId> {
        if self.workers_lag(now) {
            self.lagged_at = now;
        }
        let worker = &mut self.workers[report.worker];
        if std::mem::replace(&mut worker.socket_drops, report.socket_drops) != report.socket_drops {
            worker.excused_until = now + self.grace;
        }
        (worker.read_up_to, worker.detours) = (report.read_up_to, report.detours.clone());
        let (overflowed, mut changed) = (report.read_up_to < worker.excused_until, Vec::new());
        // What reaches a machine that is frozen is stamped when it wakes, or is dropped by its network card just before.
        let has_stalled = now.since(std::mem::replace(&mut worker.reported_at, now)) > self.grace;
        let is_steady = !std::mem::replace(&mut worker.had_stalled, has_stalled) && !has_stalled;
        let limits = DelayLimits::new(report.hold, self.probe_interval);
        for counts in &report.paths {
            let clock = self.peers.get(&counts.peer.node).and_then(|peer| peer.clock);
            let Some(pair) = self.pair(counts.peer, (report.worker, counts.peer_worker)) else { continue };
            let before = pair.inbound.grade();
            pair.outbound = counts.sent;
            if let Some((transit, clock)) = counts.received.transit.zip(clock).filter(|_| !has_stalled) {
                pair.inbound.delay.update(now, transit, clock, limits);
            }
            match overflowed {
                true => pair.inbound.excuse(now, counts.received),
                false => pair.inbound.update(now, report.read_up_to, counts.received, is_steady),
            }
            changed.extend(
                (pair.inbound.grade() != before || pair.inbound.is_in_doubt()).then_some(counts.peer.node),
            );
        }
        changed
    }

    /// Whether a worker is far behind with its socket, or has just let it overflow.
    pub fn workers_lag(&self, now: Time) -> bool {
        self.workers.iter().any(|it| now.since(it.read_up_to) > self.grace || now < it.excused_until)
    }

    /// For how long no worker has lagged.
    pub fn kept_up_for(&self, now: Time) -> Duration {
        if self.workers_lag(now) { Duration::ZERO } else { now.since(self.lagged_at) }
    }

    /// Whether every worker has said that it uses these detours.
    pub fn workers_use(&self, detours: &[(NodeId, Member)]) -> bool {
        self.workers.iter().all(|worker| worker.detours == detours)
    }

    /// What the next heartbeat to a peer is to say.
    pub fn sender_reports(&mut self, to: NodeId) -> Vec<SenderReport> {
        let Some(peer) = self.peers.get_mut(&to) else { return Vec::new() };
        peer.heartbeats += 1;
        let page = peer.heartbeats % peer.pairs.len().div_ceil(PATHS_IN_HEARTBEAT);
        let pairs = peer.pairs.iter().skip(page * PATHS_IN_HEARTBEAT).take(PATHS_IN_HEARTBEAT);
        pairs
            .map(|(&(from_worker, to_worker), pair)| SenderReport {
                from_worker,
                to_worker,
                sent: pair.outbound,
            })
            .collect()
    }

    /// Takes in what a peer's heartbeat said.
    pub fn handle_sender_reports(&mut self, from: Member, reports: &[SenderReport]) {
        for report in reports {
            if let Some(pair) = self.pair(from, (report.to_worker, report.from_worker)) {
                pair.inbound.sent = report.sent;
            }
        }
    }

    /// Takes in the `stamp` of a peer's heartbeat, and the stamp of this node's that it echoes.
    pub fn compare_clocks(&mut self, now: Time, peer: NodeId, stamp: u64, echo: Option<u64>) {
        let echo = echo.map(Time::from_nanos).filter(|&echo| echo <= now);
        if let Some((peer, echo)) = self.peers.get_mut(&peer).zip(echo) {
            peer.clock = Some(ClockOffset::after(peer.clock, now, stamp, echo));
        }
    }

    /// That of the worst path from a peer. Detours are by node, since one that is not needed costs little.
    pub fn grade(&self, from: NodeId) -> Grade {
        let pairs = self.peers.get(&from).into_iter().flat_map(|peer| peer.pairs.values());
        pairs.map(|pair| pair.inbound.grade()).min().unwrap_or_default()
    }

    /// The bad paths from a peer, whose traffic goes by way of `relay`.
    pub fn bad(&self, from: NodeId, relay: Option<NodeId>) -> impl Iterator<Item = BadPath> {
        let pairs = self.peers.get(&from).into_iter().flat_map(|peer| &peer.pairs);
        pairs.filter_map(move |(&(to_worker, from_worker), pair)| {
            Some(BadPath { from, from_worker, to_worker, fault: pair.inbound.fault()?, relay })
        })
    }

    fn pair(&mut self, peer: Member, workers: (usize, usize)) -> Option<&mut Pair> {
        self.peers.get_mut(&peer.node).filter(|known| known.member == peer)?.pairs.get_mut(&workers)
    }
}
