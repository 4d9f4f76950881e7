//! The ping test, which a peer must fail before this node gives it up for its paths.
//!
//! As in SWIM, a suspicion is checked at once and by more than one way. The worker sends bursts of full-size pings to
//! the suspect and, at the same moments, to other peers as witnesses. The suspect's pings and answers take the relays
//! that the log would, and those are pinged too. It fails only if it loses far more than the best witness and than its
//! relays, so a fault that has ended convicts nobody, and neither does a fault of the whole network, of a relay or of this
//! node. What follows from a test is for the control thread to say (`keel-cluster/src/paths/rejections.rs`).

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use keel_cluster::{Finding, Registration, Suspect, WITNESSES};
use keel_state::{Member, NodeId, Settings, ShardId, Time};
use zerocopy::little_endian::{U16, U32};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::Io;
use crate::probes::{ANSWER, PING};

/// Pings to each peer in a burst, and bursts in a probe interval.
const BURST: u32 = 4;
const BURSTS_IN_INTERVAL: u32 = 4;
/// A suspect's *excess* is the pings that it has lost, less this many times the best witness's loss, or less a relay's if
/// that is more. The factor allows for a detour, which has twice the legs.
const FACTOR: i64 = 4;
/// It fails once its excess reaches this. Even loss gets there about once in a million tests at worst, and a dead path
/// in three probe intervals (journal/0033).
const FAILS_AT: i64 = 48;
/// It passes once a window of this many pings adds less than [`LEAST_RISE`] to its excess. So only a loss that is
/// still going on can make it fail.
const WINDOW: u32 = 100;
const LEAST_RISE: i64 = 3;
/// Loss that comes in bursts would pass between two of them. So a peer that has been a suspect for this many probe intervals,
/// which is longer than one fault holds its paths down, or that may relapse, passes only after this many such windows.
/// Each takes this off its excess.
const PERSISTENT_AFTER: u32 = 225;
const QUIET_WINDOWS: u32 = 16;
const FADES_BY: i64 = 8;
/// A peer that is rejected is *clean* if, of this many pings, it loses no more than twice what the best witness does and
/// [`CHANCE_LOSSES`]. That is far stricter than a pass, so that one which is near the limit does not come and go.
const SAMPLE: u32 = 400;
const CHANCE_LOSSES: i64 = 4;
/// In probe intervals: how long a suspect is left alone after a test, unless its grade changes.
const RETEST_AFTER: u32 = 100;
/// The same for one that [may relapse](Suspect::may_relapse).
const RECHECK_AFTER: u32 = 10;
/// While a fault of the whole network begins, nearly every peer is a suspect, and pings must not add much to the trouble.
const TESTS_AT_ONCE: usize = 4;

/// Who is pinged in a test, by place: the suspect, its relay each way, and the witnesses.
const RELAYS: Range<usize> = 1..3;
const PINGED: usize = RELAYS.end + WITNESSES;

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
    /// The first hop of the answer. All but the suspect are pinged directly, since a detour might lead through it.
    back: U16,
    /// The place of the node that is pinged.
    place: u8,
}

/// Of the paths between this worker and one of a suspect's.
struct Test {
    suspect: Suspect,
    shard: ShardId,
    /// Since when it has been a suspect, in any attempt.
    suspected_at: Time,
    starts_at: Time,
    tally: Tally,
    /// When it ran, if the suspect has failed it.
    failed: Option<Range<Time>>,
    clean_in_a_row: u32,
}

#[derive(Default)]
struct Tally {
    /// Tells this test's answers from late ones to an earlier test.
    number: u32,
    began_at: Time,
    /// By place. The node in a place may change during a test.
    sent: [u32; PINGED],
    answers: [u32; PINGED],
    /// When the current window began.
    excess_before: i64,
    /// The windows that have added next to nothing, and what they have taken off the excess.
    quiet_windows: u32,
    faded: i64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Passed,
    Failed,
    Clean,
    /// Not clean, but so nearly that it may be chance.
    InDoubt,
}

impl Tally {
    /// Call this before each burst. An answer that is on its way counts as lost until it comes.
    fn judge(&mut self, is_rejected: bool, is_persistent: bool) -> Option<Outcome> {
        let lost = |at: usize| i64::from(self.sent[at].saturating_sub(self.answers[at]));
        let sent = self.sent[0];
        // One that joined late has had less to lose.
        let by_witness = (RELAYS.end..PINGED).filter(|&at| self.sent[at] == sent).map(lost).min()?;
        let excess = (lost(0) - FACTOR * by_witness).max(shortfall(sent.into(), lost(0), by_witness));
        let excess = RELAYS.map(|relay| lost(0) - lost(relay)).fold(excess, i64::min) - self.faded;
        if excess >= FAILS_AT {
            Some(Outcome::Failed)
        } else if is_rejected {
            (sent >= SAMPLE).then_some(match lost(0) - CHANCE_LOSSES {
                lost if lost <= 2 * by_witness => Outcome::Clean,
                lost if lost <= 4 * by_witness => Outcome::InDoubt,
                _ => Outcome::Failed,
            })
        } else {
            let ends_window = sent > 0 && sent.is_multiple_of(WINDOW);
            if !ends_window || excess - std::mem::replace(&mut self.excess_before, excess) >= LEAST_RISE {
                return None;
            }
            // It earns no credit, which would put off the verdict if its paths died now.
            self.excess_before = (excess - FADES_BY).max(0);
            self.faded += excess - self.excess_before;
            self.quiet_windows += 1;
            (!is_persistent || self.quiet_windows >= QUIET_WINDOWS).then_some(Outcome::Passed)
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
    /// In the order in which they start.
    tests: Vec<Test>,
    tests_begun: u32,
    next_burst_at: Time,
}

impl Pings {
    pub fn new(me: NodeId, probe_interval: Duration) -> Self {
        let (peers, tests, tests_begun, next_burst_at) = Default::default();
        Self { me, probe_interval, peers, tests, tests_begun, next_burst_at }
    }

    pub fn meet(&mut self, node: &Registration) {
        self.peers.insert(node.member.node, (node.member, node.usable_workers()));
    }

    /// Queues tests for new suspects, and drops those of peers that are no longer suspected.
    pub fn set_suspects(&mut self, now: Time, suspects: &[Suspect], settings: &Settings) {
        let suspected_at: BTreeMap<_, _> =
            self.tests.iter().map(|it| (it.suspect.node, it.suspected_at)).collect();
        self.tests.retain_mut(|test| {
            let Some(suspect) = suspects.iter().find(|it| it.node == test.suspect.node) else { return false };
            let old = std::mem::replace(&mut test.suspect, suspect.clone());
            if suspect.grade < old.grade {
                test.starts_at = test.starts_at.min(now);
            }
            suspect.attempt == old.attempt
        });
        for suspect in suspects {
            let is_new = self.tests.iter().all(|test| test.suspect.node != suspect.node);
            let Some(&(_, workers)) = self.peers.get(&suspect.node).filter(|_| is_new) else { continue };
            let shards =
                (settings.worker..settings.shards).step_by(settings.workers).map(|it| ShardId(it as u16));
            let by_worker: BTreeMap<_, _> = shards.map(|shard| (shard.worker(workers), shard)).collect();
            let test = |shard| Test {
                suspect: suspect.clone(),
                shard,
                suspected_at: suspected_at.get(&suspect.node).copied().unwrap_or(now),
                starts_at: now,
                tally: Tally::default(),
                failed: None,
                clean_in_a_row: 0,
            };
            self.tests.extend(by_worker.into_values().map(test));
        }
        self.tests.sort_by_key(|test| test.starts_at);
    }

    /// Answers a ping, counts an answer, or passes on either if this node is only its relay.
    pub fn handle(&mut self, payload: &[u8], io: &mut impl Io) {
        let Ok((ping, _)) = Ping::read_from_prefix(payload) else { return };
        let to = NodeId(ping.to.get());
        if to != self.me {
            self.send(to, ping, io);
        } else if ping.kind == PING {
            self.send(
                NodeId(ping.back.get()),
                Ping { kind: ANSWER, from: ping.to, to: ping.from, ..ping },
                io,
            );
        } else if let Some(test) = self.tests.iter_mut().find(|test| test.tally.number == ping.test.get())
            && let Some(answers) = test.tally.answers.get_mut(usize::from(ping.place))
        {
            *answers = answers.saturating_add(1);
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
        // A long test must not keep another waiting.
        let has_room = tests.len() <= TESTS_AT_ONCE;
        for test in tests.iter_mut().take(TESTS_AT_ONCE).filter(|test| test.starts_at <= now) {
            if test.tally.sent[0] == 0 {
                self.tests_begun = self.tests_begun.wrapping_add(1);
                test.tally = Tally { number: self.tests_begun, began_at: now, ..Tally::default() };
            }
            let has_lasted = now.since(test.suspected_at) > PERSISTENT_AFTER * self.probe_interval;
            let is_persistent = has_room && (has_lasted || test.suspect.may_relapse);
            let Some(outcome) = test.tally.judge(test.suspect.is_rejected, is_persistent) else {
                self.send_burst(test, io);
                continue;
            };
            let began_at = std::mem::take(&mut test.tally).began_at;
            test.failed = (outcome == Outcome::Failed).then_some(began_at..now);
            test.clean_in_a_row = if outcome == Outcome::Clean { test.clean_in_a_row + 1 } else { 0 };
            let rest = match outcome {
                Outcome::InDoubt => 0,
                _ if test.suspect.may_relapse => RECHECK_AFTER,
                _ => RETEST_AFTER,
            };
            test.starts_at = now + rest * self.probe_interval;
            has_failed |= test.failed.is_some();
        }
        tests.sort_by_key(|test| test.starts_at);
        self.tests = tests;
        has_failed
    }

    /// For each suspect, the worst that any of its workers' latest tests have shown.
    pub fn findings(&self) -> Vec<Finding> {
        let mut findings = BTreeMap::new();
        for Test { suspect, failed, clean_in_a_row, .. } in &self.tests {
            let (node, attempt) = (suspect.node, suspect.attempt);
            let finding = findings.entry(node).or_insert(Finding {
                node,
                attempt,
                failed: None,
                clean_tests: u32::MAX,
            });
            finding.failed = finding.failed.take().or(failed.clone());
            finding.clean_tests = finding.clean_tests.min(*clean_in_a_row);
        }
        findings.into_values().collect()
    }

    fn send_burst(&self, test: &mut Test, io: &mut impl Io) {
        let Suspect { node, relays: [out, back], ref witnesses, .. } = test.suspect;
        let pinged = [Some(node), out, back.filter(|_| back != out)].into_iter();
        let pinged = pinged.chain(witnesses.iter().copied().map(Some)).zip(0..PINGED as u8);
        let (number, shard, from) = (test.tally.number.into(), test.shard.0.into(), self.me.0.into());
        // Turn by turn, so that a queue that overflows on the way drops some of each.
        for (to, place) in (0..BURST).flat_map(|_| pinged.clone()) {
            let Some(to) = to else { continue };
            let [out, back] = if place == 0 { [out, back] } else { [None; 2] };
            let back = back.unwrap_or(self.me).0.into();
            let ping = Ping { kind: PING, test: number, shard, from, to: to.0.into(), back, place };
            self.send(out.unwrap_or(to), ping, io);
            test.tally.sent[usize::from(place)] += 1;
        }
    }

    fn send(&self, next_hop: NodeId, ping: Ping, io: &mut impl Io) {
        if let Some(&(member, workers)) = self.peers.get(&next_hop) {
            io.send_probe(member, ShardId(ping.shard.get()).worker(workers), ping.as_bytes(), true);
        }
    }
}
