//! Probes the paths to other nodes' workers, and counts what comes over them. `keel-cluster` judges the counts.

use std::time::Duration;

use keel_cluster::{PathCounts, PathReport, Received, Registration, Sent, worker_pairs};
use keel_state::{NodeId, Settings, Time};

use crate::pings::Pings;
use crate::{Datagram, Io, Read};

/// Paths that are probed at a time. In a large cluster they take turns, so that the cost does not grow with it.
const PATHS_IN_TURN: usize = 32;
/// The same for full-size probes. With jumbo frames, 32 of those at a time took as much of the network as the log.
const FULL_SIZE_IN_TURN: usize = 8;
/// No socket is so small that it overflows before one read can take this much from it.
const BACKLOG_BYTES: usize = 64 << 10;
/// How each kind of probe begins. To an engine a zero is padding, so no datagram of messages begins with one.
const PROBE: [u8; 2] = [0, 0];
pub(crate) const PING: [u8; 2] = [0, 1];
pub(crate) const ANSWER: [u8; 2] = [0, 2];

pub(crate) struct Probes {
    interval: Duration,
    due_at: Time,
    pub pings: Pings,
    /// In the order of [`key`].
    paths: Vec<PathCounts>,
    turn: usize,
    full_size_turn: usize,
    /// Whether the socket has held a backlog since the last report, and its count of drops when it last had.
    had_backlog: bool,
    overflows: u64,
}

fn key(path: &PathCounts) -> (NodeId, usize) {
    (path.peer.node, path.peer_worker)
}

impl Probes {
    pub fn new(me: NodeId, interval: Duration) -> Self {
        Self {
            interval,
            due_at: Time::default(),
            pings: Pings::new(me, interval),
            paths: Vec::new(),
            turn: 0,
            full_size_turn: 0,
            had_backlog: false,
            overflows: 0,
        }
    }

    /// Starts afresh with a new run of a peer, or forgets one that is gone.
    pub fn meet(&mut self, node: &Registration, settings: &Settings) {
        self.pings.meet(node);
        self.paths.retain(|path| path.peer.node != node.member.node);
        let pairs = worker_pairs(settings.shards, settings.workers, node.usable_workers()).into_iter();
        let ours = pairs.filter(|&(worker, _)| worker == settings.worker && !node.gone);
        self.paths.extend(ours.map(|(_, peer_worker)| PathCounts {
            peer: node.member,
            peer_worker,
            sent: Sent::default(),
            received: Received::default(),
        }));
        self.paths.sort_by_key(key);
    }

    /// Counts datagrams that have come, and deals with the pings among them.
    pub fn count(&mut self, read: &Read<Datagram<'_>>, io: &mut impl Io) {
        self.had_backlog |=
            read.more || read.items.iter().map(|it| it.payload.len()).sum::<usize>() >= BACKLOG_BYTES;
        for run in read.items.chunk_by(|one, next| (one.from, one.worker) == (next.from, next.worker)) {
            let found = self.paths.binary_search_by_key(&(run[0].from.node, run[0].worker), key).ok();
            let path = found.map(|at| &mut self.paths[at]).filter(|path| path.peer == run[0].from);
            let Some(PathCounts { received, .. }) = path else { continue };
            for datagram in run {
                received.datagrams += 1;
                received.expected = received.expected.max(datagram.sequence.saturating_add(1));
                match datagram.payload.split_first_chunk() {
                    Some((&PROBE, number)) => {
                        let number = number.first_chunk().map_or(0, |bytes| u64::from_le_bytes(*bytes));
                        received.probe = received.probe.max(number);
                    }
                    Some((&PING | &ANSWER, _)) => self.pings.handle(datagram.payload, io),
                    _ => {}
                }
            }
        }
    }

    /// How many workers of other nodes this one sends to.
    pub fn paths(&self) -> usize {
        self.paths.len()
    }

    pub fn deadline(&self) -> Time {
        self.pings.deadline().map_or(self.due_at, |at| at.min(self.due_at))
    }

    /// If it is time to, sends the next probes and returns the counts. A failed ping test is reported at once.
    pub fn run(&mut self, worker: usize, read_up_to: Time, io: &mut impl Io) -> Option<PathReport> {
        let now = io.now();
        if !self.pings.run(now, io) && now < self.due_at {
            return None;
        }
        // On a multiple of the interval, so that an idle worker's wake-ups do not drift later and later.
        let interval = self.interval.as_nanos() as u64;
        self.due_at = Time::from_nanos((now.as_nanos() + 1).next_multiple_of(interval));
        for _ in 0..self.paths.len().min(PATHS_IN_TURN) {
            self.turn = (self.turn + 1) % self.paths.len();
            let PathCounts { peer, peer_worker, .. } = self.paths[self.turn];
            // The small one tells a path that fails for large datagrams from one that fails for all.
            io.send_probe(peer, peer_worker, &PROBE, false);
        }
        for _ in 0..self.paths.len().min(FULL_SIZE_IN_TURN) {
            self.full_size_turn = (self.full_size_turn + 1) % self.paths.len();
            let PathCounts { peer, peer_worker, sent, .. } = &mut self.paths[self.full_size_turn];
            sent.probes += 1;
            io.send_probe(*peer, *peer_worker, &[&PROBE[..], &sent.probes.to_le_bytes()].concat(), true);
        }
        for path in &mut self.paths {
            path.sent.datagrams = io.datagrams_sent(path.peer, path.peer_worker);
        }
        // The kernel counts corrupted datagrams with those that found no room, and they are the path's fault.
        if std::mem::take(&mut self.had_backlog) {
            self.overflows = io.socket_drops();
        }
        Some(PathReport {
            worker,
            read_up_to,
            socket_drops: self.overflows,
            paths: self.paths.clone(),
            detours: self.pings.detours.clone(),
            unreachable: self.pings.failed(),
        })
    }
}
