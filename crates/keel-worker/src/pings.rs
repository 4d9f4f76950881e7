//! The ping test, which a peer must fail before this node gives it up for its paths.
//!
//! As in SWIM, a suspicion is checked at once and by more than one way. The worker sends bursts of full-size pings to
//! the suspect and, at the same moments, to other peers as witnesses. The suspect's pings and answers take whatever
//! detours the log would. It fails only if it loses far more than the best witness, so a fault that has ended convicts
//! nobody, and neither does a fault of the whole network or of this node.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_cluster::{Registration, Suspect, WITNESSES};
use keel_state::{Member, NodeId, Settings, ShardId, Time};
use zerocopy::little_endian::{U16, U32};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::Io;
use crate::probes::{ANSWER, PING};

/// Pings to each peer in a burst, and bursts in a probe interval.
const BURST: u32 = 4;
const BURSTS_IN_INTERVAL: u32 = 4;
/// A suspect's *excess* is the pings that it has lost, less this many times the best witness's loss. The factor allows
/// for a detour, which has twice the legs.
const FACTOR: i64 = 4;
/// It fails once its excess reaches this. Even loss gets there about once in a million tests at worst, and a dead path
/// in three probe intervals (journal/0033).
const FAILS_AT: i64 = 48;
/// It passes once a window of this many pings adds less than [`LEAST_RISE`] to its excess. So only a loss that is
/// still going on can make it fail.
const WINDOW: u32 = 100;
const LEAST_RISE: i64 = 3;
/// In probe intervals: how long a suspect that has passed is left alone, unless its grade changes.
const RETEST_AFTER: u32 = 100;
/// While a fault of the whole network begins, nearly every peer is a suspect, and pings must not add much to the trouble.
const TESTS_AT_ONCE: usize = 4;

/// A ping or its answer.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Ping {
    kind: [u8; 2],
    test: U32,
    /// Picks the worker on each node, as for a message of the log.
    shard: U16,
    from: U16,
    to: U16,
    /// Not 0 for a witness, which is pinged directly. Its detour might lead through the suspect.
    direct: u8,
}

/// Of the paths between this worker and one of a suspect's.
struct Test {
    suspect: Suspect,
    shard: ShardId,
    starts_at: Time,
    tally: Tally,
}

#[derive(Default)]
struct Tally {
    /// Tells this test's answers from late ones to an earlier test.
    number: u32,
    /// The suspect, and then the witnesses.
    pinged: Vec<NodeId>,
    /// To each of those.
    sent: u32,
    /// From each.
    answers: [u32; 1 + WITNESSES],
    /// When the current window began.
    excess_before: i64,
    outcome: Option<Outcome>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Passed,
    Failed,
}

impl Tally {
    /// Call this before each burst. An answer that is on its way counts as lost until it comes.
    fn judge(&mut self) {
        let [lost, by_witnesses @ ..] =
            self.answers.map(|answers| i64::from(self.sent.saturating_sub(answers)));
        let by_witness = by_witnesses.into_iter().min().unwrap_or(lost);
        let excess = (lost - FACTOR * by_witness).max(shortfall(self.sent.into(), lost, by_witness));
        let ends_window = self.sent > 0 && self.sent.is_multiple_of(WINDOW);
        if excess >= FAILS_AT {
            self.outcome = Some(Outcome::Failed);
        } else if ends_window && excess - std::mem::replace(&mut self.excess_before, excess) < LEAST_RISE {
            self.outcome = Some(Outcome::Passed);
        }
    }
}

/// The excess where all paths lose so much that no suspect could lose [`FACTOR`] times more: the answers that a way with twice
/// the witness's legs would have brought, less four times those that did come.
fn shortfall(sent: i64, lost: i64, lost_by_witness: i64) -> i64 {
    (sent - lost_by_witness).pow(2) / sent.max(1) - 4 * (sent - lost)
}

pub(crate) struct Pings {
    me: NodeId,
    probe_interval: Duration,
    /// Each with its number of workers.
    peers: BTreeMap<NodeId, (Member, usize)>,
    pub detours: Vec<(NodeId, Member)>,
    /// In the order in which they start.
    tests: Vec<Test>,
    tests_begun: u32,
    next_burst_at: Time,
}

impl Pings {
    pub fn new(me: NodeId, probe_interval: Duration) -> Self {
        let (peers, detours, tests, tests_begun, next_burst_at) = Default::default();
        Self { me, probe_interval, peers, detours, tests, tests_begun, next_burst_at }
    }

    pub fn meet(&mut self, node: &Registration) {
        self.peers.insert(node.member.node, (node.member, node.usable_workers()));
    }

    /// Queues tests for new suspects, and drops those of peers that are no longer suspected.
    pub fn set_suspects(&mut self, now: Time, suspects: &[Suspect], settings: &Settings) {
        self.tests.retain_mut(|test| {
            let Some(suspect) = suspects.iter().find(|it| it.node == test.suspect.node) else { return false };
            let old = std::mem::replace(&mut test.suspect, suspect.clone());
            if suspect.grade < old.grade {
                test.starts_at = test.starts_at.min(now);
            }
            // A better way to it must not be judged by what the last one lost.
            suspect.grade <= old.grade
        });
        for suspect in suspects {
            let is_new = self.tests.iter().all(|test| test.suspect.node != suspect.node);
            let Some(&(_, workers)) = self.peers.get(&suspect.node).filter(|_| is_new) else { continue };
            let shards =
                (settings.worker..settings.shards).step_by(settings.workers).map(|it| ShardId(it as u16));
            let by_worker: BTreeMap<_, _> = shards.map(|shard| (shard.worker(workers), shard)).collect();
            let test =
                |shard| Test { suspect: suspect.clone(), shard, starts_at: now, tally: Tally::default() };
            self.tests.extend(by_worker.into_values().map(test));
        }
        self.tests.sort_by_key(|test| test.starts_at);
    }

    /// Answers a ping, counts an answer, or passes on either if this node is only its relay.
    pub fn handle(&mut self, payload: &[u8], io: &mut impl Io) {
        let Ok((ping, _)) = Ping::read_from_prefix(payload) else { return };
        let (from, to) = (NodeId(ping.from.get()), NodeId(ping.to.get()));
        if to != self.me {
            self.send_to(to, ping, io);
        } else if ping.kind == PING {
            self.send(Ping { kind: ANSWER, from: ping.to, to: ping.from, ..ping }, io);
        } else if let Some(test) = self.tests.iter_mut().find(|test| test.tally.number == ping.test.get())
            && let Some(at) = test.tally.pinged.iter().position(|&node| node == from)
        {
            test.tally.answers[at] += 1;
        }
    }

    /// When the next burst is due.
    pub fn deadline(&self) -> Option<Time> {
        self.tests.first().map(|test| test.starts_at.max(self.next_burst_at))
    }

    /// If it is time to, sends a burst for each test that is running. Returns whether a suspect has just failed.
    pub fn run(&mut self, now: Time, io: &mut impl Io) -> bool {
        if self.deadline().is_none_or(|deadline| now < deadline) {
            return false;
        }
        self.next_burst_at = now + self.probe_interval / BURSTS_IN_INTERVAL;
        let (mut tests, mut has_failed) = (std::mem::take(&mut self.tests), false);
        for test in tests.iter_mut().take(TESTS_AT_ONCE).filter(|test| test.starts_at <= now) {
            if test.tally.outcome.is_some() || test.tally.sent == 0 {
                self.tests_begun = self.tests_begun.wrapping_add(1);
                let pinged = [&[test.suspect.node], &test.suspect.witnesses[..]].concat();
                test.tally = Tally { number: self.tests_begun, pinged, ..Tally::default() };
            }
            test.tally.judge();
            match test.tally.outcome {
                None => self.send_burst(test, io),
                Some(outcome) => {
                    has_failed |= outcome == Outcome::Failed;
                    test.starts_at = now + RETEST_AFTER * self.probe_interval;
                }
            }
        }
        tests.sort_by_key(|test| test.starts_at);
        self.tests = tests;
        has_failed
    }

    /// The suspects that have failed their latest test.
    pub fn failed(&self) -> Vec<NodeId> {
        let failed = self.tests.iter().filter(|test| test.tally.outcome == Some(Outcome::Failed));
        failed.map(|test| test.suspect.node).collect()
    }

    fn send_burst(&self, test: &mut Test, io: &mut impl Io) {
        let (number, shard, from) = (test.tally.number.into(), test.shard.0.into(), self.me.0.into());
        // Turn by turn, so that a queue that overflows on the way drops some of each.
        for &to in (0..BURST).flat_map(|_| &test.tally.pinged) {
            let direct = u8::from(to != test.suspect.node);
            self.send(Ping { kind: PING, test: number, shard, from, to: to.0.into(), direct }, io);
        }
        test.tally.sent += BURST;
    }

    fn send(&self, ping: Ping, io: &mut impl Io) {
        let to = NodeId(ping.to.get());
        let detour = self.detours.iter().find(|(node, _)| *node == to && ping.direct == 0);
        self.send_to(detour.map_or(to, |(_, relay)| relay.node), ping, io);
    }

    fn send_to(&self, next_hop: NodeId, ping: Ping, io: &mut impl Io) {
        if let Some(&(member, workers)) = self.peers.get(&next_hop) {
            io.send_probe(member, ShardId(ping.shard.get()).worker(workers), ping.as_bytes(), true);
        }
    }
}
