//! The ping test, which a peer must fail before this node gives it up for its paths.
//!
//! As in SWIM, a suspicion is checked at once and by more than one way. The worker sends bursts of full-size pings to
//! the suspect and, at the same moments, to other peers as witnesses. The suspect's pings and answers take the relays
//! that the log would, and those are pinged too. It fails only if it loses far more than the best witness and than its
//! relays, so a fault that has ended convicts nobody, and neither does a fault of the whole network, of a relay or of this
//! node. What follows from a test is for the control thread to say (`keel-cluster/src/detector/rejections.rs`).
//!
//! A worker that lags answers late, and loses pings only if it stalls or its socket overflows. Each answer says how long ago that
//! last happened on its way, which excuses the pings that were missed before it and no others.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use keel_cluster::{Failure, Finding, Grade, Registration, Suspect, WITNESSES};
use keel_state::{Member, NodeId, Settings, Time, WorkerNumber};
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::Io;
use crate::probe_kinds::{ANSWER, PING};

/// Pings to each peer in a burst, and bursts in a probe interval.
const BURST: u32 = 4;
const BURSTS_IN_INTERVAL: u32 = 4;
/// A suspect's *excess* is the pings that it has lost, less this many times the best witness's loss, or less a relay's if
/// that is more. The factor allows for a detour, which has twice the legs.
const FACTOR: i64 = 4;
/// It fails once its excess reaches this. Even loss gets there about once in a million tests at worst, and a dead path
/// in three probe intervals (journal/0033).
const FAILS_AT: i64 = 48;
/// Each answer that it is [short of](shortfall) counts for so many. Even loss then gets there about once in ten million tests.
const SHORTFALL_COUNTS: i64 = 3;
/// It passes once a window of this many pings adds less than [`LEAST_RISE`] to its excess. So only a loss that is
/// still going on can make it fail.
const WINDOW: u32 = 100;
const LONGEST_WINDOW: u32 = 4 * WINDOW;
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
/// In the long run all tests together send no more than those of one suspect would. They may be ahead of that by so many probe intervals.
const AHEAD_BY: u32 = 100;

/// On a busy or noisy network some peer is always a suspect, and jumbo pings would take more of it than the log. So a way that
/// still carries full-size datagrams is tested with those only if they have come to under so many in each probe interval,
/// give or take the first of these spans. No more is owed than the second.
const FULL_SIZE_IN_INTERVAL: u32 = 1;
const FULL_SIZE_CREDIT: Duration = Duration::from_secs(20);
const FULL_SIZE_DEBT: Duration = Duration::from_secs(120);
/// Added to the [place](Ping::place) of a ping that is not full-size. Nor is its answer.
const SMALL: u8 = 0x80;

/// Who is pinged in a test, by place: the suspect, its relay each way, and the witnesses.
const RELAYS: Range<usize> = 1..3;
const PINGED: usize = RELAYS.end + WITNESSES;

/// A ping or its answer.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Ping {
    kind: [u8; 2],
    test: U32,
    /// Picks the worker on each node, as for a message of the log.
    worker: U16,
    from: U16,
    to: U16,
    /// The first hop of the answer. All but the suspect are pinged directly, since a detour might lead through it.
    back: U16,
    /// The place of the node that is pinged.
    place: u8,
    /// How many were sent to that place before it in this test, and the sender's clock.
    index: U32,
    sent_at: U64,
    /// For how long no worker on its way had stalled or overflowed, in milliseconds and up to a minute.
    calm_ms: U16,
}

/// Of the paths between this worker and one of a suspect's.
struct Test {
    suspect: Suspect,
    worker: WorkerNumber,
    /// Since when it has been a suspect, in any attempt.
    suspected_at: Time,
    starts_at: Time,
    tally: Tally,
    /// It goes on while the suspect is failing, since that may be only for answers that are late.
    failure: Option<Failure>,
    clean_in_a_row: u32,
}

#[derive(Default)]
struct Tally {
    /// Tells this test's answers from late ones to an earlier test.
    number: u32,
    began_at: Time,
    is_small: bool,
    /// By place. The node in a place may change during a test.
    sent: [u32; PINGED],
    answers: [u32; PINGED],
    /// How many pings had gone to the suspect with the newest that it has answered, and when that one went.
    answered: (u32, Time),
    /// The pings before that one that a stall or a full socket may have lost.
    excused: BTreeSet<u32>,
    window: Window,
    /// The windows that have added next to nothing, and what they have taken off the excess and off the suspect's loss.
    quiet_windows: u32,
    faded: i64,
    forgiven: i64,
}

#[derive(Default)]
struct Window {
    /// The pings that had been sent when it began, and the [excess](Tally::excess) then.
    sent: u32,
    excess: [i64; 2],
    /// Those that would have been excused had they been lost. Others take their place, up to [`LONGEST_WINDOW`].
    unjudged: u32,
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
    fn count(&mut self, now: Time, answer: &Ping) {
        let place = answer.place & !SMALL;
        let Some(answers) = self.answers.get_mut(usize::from(place)) else { return };
        *answers = answers.saturating_add(1);
        let (index, (due, since)) = (answer.index.get(), self.answered);
        if place != 0 {
            return;
        }
        // It may only have been overtaken.
        self.excused.remove(&index);
        if (due..self.sent[0]).contains(&index) {
            if since + Duration::from_millis(answer.calm_ms.get().into()) <= now {
                self.excused.extend(due..index);
                self.window.unjudged += index + 1 - due;
            }
            self.answered = (index + 1, Time::from_nanos(answer.sent_at.get()));
        }
    }

    /// An answer that is on its way counts as lost until it comes.
    fn lost(&self, place: usize) -> i64 {
        self.sent[place].saturating_sub(self.answers[place]).into()
    }

    /// What the suspect has lost of the first so many pings.
    fn unexcused(&self, sent: u32) -> i64 {
        sent.saturating_sub(self.answers[0]).saturating_sub(self.excused.len() as u32).into()
    }

    fn lost_by_witness(&self) -> Option<i64> {
        // One that joined late has had less to lose.
        (RELAYS.end..PINGED).filter(|&at| self.sent[at] == self.sent[0]).map(|at| self.lost(at)).min()
    }

    /// Of all the pings, and of those up to the newest that was answered. No lag of the suspect's adds to the second.
    fn excess(&self) -> Option<[i64; 2]> {
        let by_witness = self.lost_by_witness()?;
        Some([self.sent[0], self.answered.0].map(|sent| {
            let lost = self.unexcused(sent);
            let excess = (lost - FACTOR * by_witness).max(shortfall(sent.into(), lost, by_witness));
            let excess = RELAYS.map(|relay| lost - self.lost(relay)).fold(excess, i64::min) - self.faded;
            // Only its own loss may raise it, and not the answers of a witness that was late when a window ended.
            excess.min(lost - self.forgiven)
        }))
    }

    fn failure(&self, now: Time) -> Option<Failure> {
        let [all, answered] = self.excess()?;
        (all >= FAILS_AT).then_some(Failure { during: self.began_at..now, is_sure: answered >= FAILS_AT })
    }

    /// Call this before each burst, for a suspect that is not rejected.
    fn passes(&mut self, is_persistent: bool) -> bool {
        let ends_window =
            self.sent[0] - self.window.sent >= LONGEST_WINDOW.min(WINDOW + self.window.unjudged);
        let Some(excess) = self.excess().filter(|_| ends_window) else { return false };
        let before =
            std::mem::replace(&mut self.window, Window { sent: self.sent[0], excess, unjudged: 0 }).excess;
        if excess.iter().zip(before).any(|(excess, before)| excess - before >= LEAST_RISE) {
            return false;
        }
        // It earns no credit, which would put off the verdict if its paths died now.
        let left = (excess[0] - FADES_BY).max(0);
        self.faded += excess[0] - left;
        self.forgiven = self.unexcused(self.sent[0]) - left;
        self.window.excess = self.excess().unwrap_or(excess);
        self.quiet_windows += 1;
        !is_persistent || self.quiet_windows >= QUIET_WINDOWS
    }

    /// The same for one that is. It has to show that it is clean, so nothing is excused.
    fn judge_rejected(&self) -> Option<Outcome> {
        let by_witness = self.lost_by_witness()?;
        if self.excess()?[0] >= FAILS_AT {
            return Some(Outcome::Failed);
        }
        (self.sent[0] >= SAMPLE).then_some(match self.lost(0) - CHANCE_LOSSES {
            lost if lost <= 2 * by_witness => Outcome::Clean,
            lost if lost <= 4 * by_witness => Outcome::InDoubt,
            _ => Outcome::Failed,
        })
    }
}

/// The excess where all paths lose so much that no suspect could lose [`FACTOR`] times more: the answers that a way with twice
/// the witness's legs would have brought, less four times those that did come.
fn shortfall(sent: i64, lost: i64, lost_by_witness: i64) -> i64 {
    SHORTFALL_COUNTS * ((sent - lost_by_witness).max(0).pow(2) / sent.max(1) - 4 * (sent - lost))
}

pub(crate) struct Pings {
    me: NodeId,
    probe_interval: Duration,
    has_lanes: bool,
    /// Each with its number of workers.
    peers: BTreeMap<NodeId, (Member, usize)>,
    /// In the order in which they start.
    tests: Vec<Test>,
    tests_begun: u32,
    next_burst_at: Time,
    /// When the bursts so far will have been paid for.
    paid_at: Time,
    full_size_paid_at: Time,
}

impl Pings {
    pub fn new(me: NodeId, probe_interval: Duration) -> Self {
        let (peers, tests, tests_begun, next_burst_at, paid_at, full_size_paid_at) = Default::default();
        Self {
            me,
            probe_interval,
            has_lanes: false,
            peers,
            tests,
            tests_begun,
            next_burst_at,
            paid_at,
            full_size_paid_at,
        }
    }

    pub fn meet(&mut self, node: &Registration) {
        self.peers.insert(node.member.node, (node.member, node.usable_workers()));
        self.has_lanes = node.has_lanes;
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
            let ours = WorkerNumber::all(settings.shards, self.has_lanes)
                .filter(|number| number.among(settings.workers) == settings.worker);
            let by_worker: BTreeMap<_, _> = ours.map(|number| (number.among(workers), number)).collect();
            let test = |worker| Test {
                suspect: suspect.clone(),
                worker,
                suspected_at: suspected_at.get(&suspect.node).copied().unwrap_or(now),
                starts_at: now,
                tally: Tally::default(),
                failure: None,
                clean_in_a_row: 0,
            };
            self.tests.extend(by_worker.into_values().map(test));
        }
        self.tests.sort_by_key(|test| test.starts_at);
    }

    /// Answers a ping, counts an answer, or passes on either if this node is only its relay. This worker has not stalled or
    /// overflowed for as long as it has been `calm`.
    pub fn handle(&mut self, payload: &[u8], calm: Duration, io: &mut impl Io) {
        let Ok((mut ping, _)) = Ping::read_from_prefix(payload) else { return };
        ping.calm_ms = ping.calm_ms.get().min(calm.as_millis().try_into().unwrap_or(u16::MAX)).into();
        let to = NodeId(ping.to.get());
        if to != self.me {
            self.send(to, ping, io);
        } else if ping.kind == PING {
            self.send(
                NodeId(ping.back.get()),
                Ping { kind: ANSWER, from: ping.to, to: ping.from, ..ping },
                io,
            );
        } else if let Some(test) = self.tests.iter_mut().find(|test| test.tally.number == ping.test.get()) {
            test.tally.count(io.now(), &ping);
        }
    }

    /// When the next burst is due.
    pub fn deadline(&self) -> Option<Time> {
        self.tests.first().map(|test| test.starts_at.max(self.next_burst_at))
    }

    /// If it is time to, sends a burst for each test that is running. Returns whether a suspect has just failed, or is now sure to have.
    pub fn run(&mut self, now: Time, io: &mut impl Io) -> bool {
        if self.deadline().is_none_or(|deadline| now < deadline) {
            return false;
        }
        let (mut tests, mut has_failed) = (std::mem::take(&mut self.tests), false);
        let mut pinged = BTreeSet::new();
        // A long test must not keep another waiting.
        let has_room = tests.len() <= TESTS_AT_ONCE;
        for test in tests.iter_mut().take(TESTS_AT_ONCE).filter(|test| test.starts_at <= now) {
            if test.tally.sent[0] == 0 {
                self.tests_begun = self.tests_begun.wrapping_add(1);
                test.tally =
                    Tally { number: self.tests_begun, began_at: now, answered: (0, now), ..Tally::default() };
            }
            let may_be_small = test.suspect.grade > Grade::Dead && !test.suspect.is_rejected;
            let is_overdrawn = self.full_size_paid_at > now + FULL_SIZE_CREDIT;
            test.tally.is_small =
                may_be_small && if test.tally.sent[0] == 0 { is_overdrawn } else { test.tally.is_small };
            let has_lasted = now.since(test.suspected_at) > PERSISTENT_AFTER * self.probe_interval;
            let is_persistent = has_room && (has_lasted || test.suspect.may_relapse);
            let failure = test.tally.failure(now).filter(|_| !test.suspect.is_rejected);
            let certainty = |failure: &Option<Failure>| failure.as_ref().map(|it| it.is_sure);
            has_failed |= certainty(&failure) > certainty(&test.failure);
            test.failure = failure;
            let outcome = match test.suspect.is_rejected {
                true => test.tally.judge_rejected(),
                false => test.tally.passes(is_persistent).then_some(Outcome::Passed),
            };
            let Some(outcome) = outcome else {
                self.send_burst(now, test, io);
                pinged.insert(test.suspect.node);
                continue;
            };
            test.tally = Tally::default();
            test.clean_in_a_row = if outcome == Outcome::Clean { test.clean_in_a_row + 1 } else { 0 };
            let rest = match outcome {
                Outcome::InDoubt => 0,
                // Its excess has stopped growing, as on a slow way, and the failure has not counted so far.
                _ if test.failure.is_some() => 0,
                _ if test.suspect.may_relapse => RECHECK_AFTER,
                _ => RETEST_AFTER,
            };
            test.starts_at = now + rest * self.probe_interval;
        }
        tests.sort_by_key(|test| test.starts_at);
        self.tests = tests;
        self.paid_at = self.paid_at.max(now) + self.probe_interval * pinged.len() as u32 / BURSTS_IN_INTERVAL;
        let overdrawn = self.paid_at.since(now + AHEAD_BY * self.probe_interval);
        self.next_burst_at = now + overdrawn.max(self.probe_interval / BURSTS_IN_INTERVAL);
        has_failed
    }

    /// For each suspect, the worst that any of its workers' latest tests have shown.
    pub fn findings(&self) -> Vec<Finding> {
        let mut findings = BTreeMap::new();
        for Test { suspect, failure, clean_in_a_row, .. } in &self.tests {
            let (node, attempt) = (suspect.node, suspect.attempt);
            let finding = findings.entry(node).or_insert(Finding {
                node,
                attempt,
                failure: None,
                clean_tests: u32::MAX,
            });
            let failures = finding.failure.take().into_iter().chain(failure.clone());
            finding.failure = failures.max_by_key(|it| (it.is_sure, it.during.end));
            finding.clean_tests = finding.clean_tests.min(*clean_in_a_row);
        }
        findings.into_values().collect()
    }

    fn send_burst(&mut self, now: Time, test: &mut Test, io: &mut impl Io) {
        let Suspect { node, relays: [out, back], ref witnesses, .. } = test.suspect;
        let pinged = [Some(node), out, back.filter(|_| back != out)].into_iter();
        let pinged = pinged.chain(witnesses.iter().copied().map(Some)).zip(0..PINGED as u8);
        let (number, worker, from) = (test.tally.number.into(), test.worker.0.into(), self.me.0.into());
        // Turn by turn, so that a queue that overflows on the way drops some of each.
        for (to, place) in (0..BURST).flat_map(|_| pinged.clone()) {
            let Some(to) = to else { continue };
            let [out, back] = if place == 0 { [out, back] } else { [None; 2] };
            let back = back.unwrap_or(self.me).0.into();
            let (index, sent_at) = (test.tally.sent[usize::from(place)].into(), now.as_nanos().into());
            let calm_ms = U16::MAX_VALUE;
            let ping = Ping {
                kind: PING,
                test: number,
                worker,
                from,
                to: to.0.into(),
                back,
                place: if test.tally.is_small { place | SMALL } else { place },
                index,
                sent_at,
                calm_ms,
            };
            self.send(out.unwrap_or(to), ping, io);
            test.tally.sent[usize::from(place)] += 1;
            if !test.tally.is_small {
                let paid_at = self.full_size_paid_at.max(now) + self.probe_interval / FULL_SIZE_IN_INTERVAL;
                self.full_size_paid_at = paid_at.min(now + FULL_SIZE_DEBT);
            }
        }
    }

    fn send(&self, next_hop: NodeId, ping: Ping, io: &mut impl Io) {
        if let Some(&(member, workers)) = self.peers.get(&next_hop) {
            io.send_probe(
                member,
                WorkerNumber(ping.worker.get()).among(workers),
                ping.as_bytes(),
                ping.place & SMALL == 0,
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_witness_that_is_late_as_a_window_ends_fails_no_suspect() {
        let sent = [WINDOW, 0, 0, WINDOW, 0];
        let mut tally =
            Tally { sent, answers: sent, answered: (WINDOW, Time::default()), ..Tally::default() };
        tally.answers[RELAYS.end] -= 4 * BURST;
        assert!(!tally.passes(true));
        tally.answers = sent;
        assert_eq!(tally.failure(Time::default()), None);
    }

    #[test]
    fn format_sample() {
        keel_samples::check("pings", |_| keel_samples::layout::<Ping>());
    }
}
