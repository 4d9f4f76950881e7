//! Probes the paths to other nodes' workers, and counts what comes over them. `keel-cluster` judges the counts.

use std::time::Duration;

use keel_cluster::{PathCounts, PathReport, Received, Registration, Sent, worker_pairs};
use keel_state::{Member, NodeId, Settings, Time};
use zerocopy::little_endian::U64;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::pings::Pings;
use crate::{Datagram, Io, Read};

/// Paths that are probed at a time. In a larger cluster they take turns, so that the cost does not grow with it.
const PATHS_IN_TURN: usize = 96;
/// Full-size probes take turns sooner, since with jumbo frames they could take as much of the network as the log. There are
/// this many at a time, or as many more as it takes to go round [`PATHS_IN_TURN`] in [`FULL_SIZE_TURNS`].
const FULL_SIZE_IN_TURN: usize = 8;
const FULL_SIZE_TURNS: usize = 3;
/// A worker that has missed a full-size probe asks for one at every turn, until it has missed more than any verdict takes.
const ASKS_UNTIL_MISSED: u64 = 20;
/// A datagram is as good as lost if a later one had come so many reports before it. No stall of a node changes their order.
const OVERTAKEN_FOR: usize = 3;
/// No socket is so small that it overflows before one read can take this much from it.
const BACKLOG_BYTES: usize = 64 << 10;
/// How each kind of probe begins. To an engine a zero is padding, so no datagram of messages begins with one.
const PROBE: [u8; 2] = [0, 0];
pub(crate) const PING: [u8; 2] = [0, 1];
pub(crate) const ANSWER: [u8; 2] = [0, 2];

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Probe {
    kind: [u8; 2],
    /// The full-size probes that have been sent on this path, with this one if it is such.
    number: U64,
    /// The sender's clock. It is 0 if the sender is running late, and may take its time over sending too.
    stamp: U64,
    is_full_size: u8,
    /// Not 0 if the sender has missed a full-size probe on the path back.
    asks: u8,
}

/// The two paths between this worker and one of a peer's.
struct Path {
    counts: PathCounts,
    full_size_is_due: bool,
    /// What was [expected](Received::expected) at the last reports, oldest first.
    expected_before: [u64; OVERTAKEN_FOR],
}

impl Path {
    fn count(&mut self, sequence: u64) {
        let received = &mut self.counts.received;
        received.datagrams += u64::from(sequence >= self.expected_before[0]);
        received.expected = received.expected.max(sequence.saturating_add(1));
    }

    /// It did not come before `arrived`.
    #[cold]
    fn handle_probe(&mut self, payload: &[u8], arrived: Time) {
        let Ok((probe, _)) = Probe::read_from_prefix(payload) else { return };
        let received = &mut self.counts.received;
        received.probes_sent = received.probes_sent.max(probe.number.get());
        if probe.is_full_size != 0 {
            received.probe = received.probe.max(probe.number.get());
        }
        if probe.stamp != 0 {
            let transit = arrived.as_nanos().wrapping_sub(probe.stamp.get()) as i64;
            received.transit = Some(received.transit.map_or(transit, |least| least.min(transit)));
        }
        self.full_size_is_due |= probe.asks != 0;
    }

    fn send_probe(&mut self, is_full_size: bool, is_punctual: bool, io: &mut impl Io) {
        let PathCounts { peer, peer_worker, sent, received } = &mut self.counts;
        sent.probes += u64::from(is_full_size);
        let probe = Probe {
            kind: PROBE,
            number: sent.probes.into(),
            stamp: if is_punctual { io.now().as_nanos() } else { 0 }.into(),
            is_full_size: is_full_size.into(),
            asks: (1..=ASKS_UNTIL_MISSED).contains(&(received.probes_sent - received.probe)).into(),
        };
        io.send_probe(*peer, *peer_worker, probe.as_bytes(), is_full_size);
    }

    fn report(&mut self, io: &impl Io) -> PathCounts {
        self.counts.sent.datagrams = io.datagrams_sent(self.counts.peer, self.counts.peer_worker);
        self.expected_before.rotate_left(1);
        self.expected_before[OVERTAKEN_FOR - 1] = self.counts.received.expected;
        let counts = self.counts;
        self.counts.received.transit = None;
        counts
    }
}

pub(crate) struct Probes {
    interval: Duration,
    due_at: Time,
    pub pings: Pings,
    /// Those that the engine has been given.
    pub detours: Vec<(NodeId, Member)>,
    /// In the order of [`key`].
    paths: Vec<Path>,
    turn: usize,
    full_size_turn: usize,
    /// Whether the socket has held a backlog since the last report, and its count of drops when it last had.
    had_backlog: bool,
    overflows: u64,
}

fn key(path: &Path) -> (NodeId, usize) {
    (path.counts.peer.node, path.counts.peer_worker)
}

impl Probes {
    pub fn new(me: NodeId, interval: Duration) -> Self {
        Self {
            interval,
            due_at: Time::default(),
            pings: Pings::new(me, interval),
            detours: Vec::new(),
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
        self.paths.retain(|path| path.counts.peer.node != node.member.node);
        let pairs = worker_pairs(settings.shards, settings.workers, node.usable_workers()).into_iter();
        let ours = pairs.filter(|&(worker, _)| worker == settings.worker && !node.gone);
        self.paths.extend(ours.map(|(_, peer_worker)| Path {
            counts: PathCounts {
                peer: node.member,
                peer_worker,
                sent: Sent::default(),
                received: Received::default(),
            },
            full_size_is_due: false,
            expected_before: [0; OVERTAKEN_FOR],
        }));
        self.paths.sort_by_key(key);
    }

    /// Counts datagrams that have come, and deals with the pings among them.
    pub fn count(&mut self, read: &Read<Datagram<'_>>, io: &mut impl Io) {
        self.had_backlog |=
            read.more || read.items.iter().map(|it| it.payload.len()).sum::<usize>() >= BACKLOG_BYTES;
        for run in read.items.chunk_by(|one, next| (one.from, one.worker) == (next.from, next.worker)) {
            let found = self.paths.binary_search_by_key(&(run[0].from.node, run[0].worker), key).ok();
            let path = found.map(|at| &mut self.paths[at]).filter(|path| path.counts.peer == run[0].from);
            let Some(path) = path else { continue };
            for datagram in run {
                path.count(datagram.sequence);
                match datagram.payload.split_first_chunk() {
                    Some((&PROBE, _)) => path.handle_probe(datagram.payload, read.arrived),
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
    pub fn run(&mut self, settings: &Settings, read_up_to: Time, io: &mut impl Io) -> Option<PathReport> {
        let now = io.now();
        if !self.pings.run(now, io) && now < self.due_at {
            return None;
        }
        self.send_probes(now.since(self.due_at) < self.interval / 2, io);
        // On a multiple of the interval, so that an idle worker's wake-ups do not drift later and later.
        let interval = self.interval.as_nanos() as u64;
        self.due_at = Time::from_nanos((now.as_nanos() + 1).next_multiple_of(interval));
        // The kernel counts corrupted datagrams with those that found no room, and they are the path's fault.
        if std::mem::take(&mut self.had_backlog) {
            self.overflows = io.socket_drops();
        }
        Some(PathReport {
            worker: settings.worker,
            read_up_to,
            socket_drops: self.overflows,
            hold: settings.hold,
            paths: self.paths.iter_mut().map(|path| path.report(io)).collect(),
            detours: self.detours.clone(),
            findings: self.pings.findings(),
        })
    }

    fn send_probes(&mut self, is_punctual: bool, io: &mut impl Io) {
        let (paths, in_turn) = (self.paths.len(), self.paths.len().min(PATHS_IN_TURN));
        for _ in 0..in_turn.div_ceil(FULL_SIZE_TURNS).max(FULL_SIZE_IN_TURN).min(paths) {
            self.full_size_turn = (self.full_size_turn + 1) % paths;
            self.paths[self.full_size_turn].full_size_is_due = true;
        }
        for path in &mut self.paths {
            if std::mem::take(&mut path.full_size_is_due) {
                path.send_probe(true, is_punctual, io);
            }
        }
        // The small one comes second, so that it tells at once of a path that fails for large datagrams alone.
        for _ in 0..in_turn {
            self.turn = (self.turn + 1) % paths;
            self.paths[self.turn].send_probe(false, is_punctual, io);
        }
    }
}
