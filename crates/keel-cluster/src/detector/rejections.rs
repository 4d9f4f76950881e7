//! Decides which peers this node does without because of their paths, and for how long.
//!
//! Grades are enough to choose a detour, but not to give up a peer: each is held down for seconds, may rest on a handful
//! of probes, and was made at its own time. A peer that they show no good way to is therefore only a [`Suspect`], which
//! the workers put to a ping test. One that is *rejected* is treated by the detector as if its heartbeats had stopped.
//!
//! A rejection is worked out afresh at every tick, and stands only while all of these are so:
//!
//! - **The paths were at fault.** A node that is dead or paused is silent too, and is the detector's business. So a failure that
//!   rests on silence counts once the suspect and every relay that it used have said that their workers kept up throughout.
//!   But a stall excuses only its own length: not a way that is still dead after it, nor the pings that are lost between answers.
//! - **They still are.** The probes show a dead way to be dead. Any other is pinged again until it is clean.
//! - **The cluster is better off without the peer.** One that loses a share of its datagrams is better than a shard that
//!   nobody can lead, and better than no peer at all.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use keel_state::{NodeId, Time};

use super::{Detector, Peer};
use crate::paths::{Failure, Finding, Grade, Suspect};

/// A peer that is rejected again within this time needs twice as many clean tests as before. Pings cannot show a fault
/// that comes and goes, or one that only load brings out.
const FORGIVEN_AFTER: Duration = Duration::from_secs(60);
/// Those take longer than the longest hold-down, after which the grades end the rejection.
const MOST_CLEAN_TESTS: u32 = 256;
/// A way that has been mended goes on looking dead while a worker at its far end stalls. That is ruled out once they have all
/// read what came in this many heartbeats after it died.
const DEATH_IN_DOUBT_FOR: u32 = 3;

/// The tests of one suspect that may still count.
struct Attempt {
    suspect: Suspect,
    /// Every relay that the pings have taken, and until when.
    relays: BTreeMap<NodeId, Time>,
    /// A test that has just failed, and waits for the word of those on the way.
    failed: Option<Range<Time>>,
    /// By worker.
    failures: Vec<Option<Failure>>,
    clean_tests: Vec<u32>,
}

impl Attempt {
    /// The nodes that must have been running for a failed test to say anything of the paths.
    fn on_the_way(&self, test: &Range<Time>) -> impl Iterator<Item = NodeId> {
        let relays = self.relays.iter().filter(|&(_, &until)| until >= test.start);
        relays.map(|(&relay, _)| relay).chain([self.suspect.node])
    }

    /// Whether all kept up during the test that has failed. `None` if there is none, or if not all have answered yet.
    fn all_kept_up(&self, detector: &Detector) -> Option<bool> {
        let test = self.failed.as_ref()?;
        let words = || self.on_the_way(test).map(|node| detector.peer(node).map(|it| it.kept_up(test)));
        match words().any(|word| matches!(word, None | Some(Some(false)))) {
            true => Some(false),
            false => words().all(|word| word == Some(Some(true))).then_some(true),
        }
    }
}

/// What is known against one peer.
#[derive(Default)]
struct Case {
    attempt: Option<Attempt>,
    /// The grade of the way to it, unless that is good.
    way: Option<Grade>,
    /// Since when that has been dead, and since when it is known that the peer's workers have run meanwhile.
    dead_since: Option<Time>,
    has_run_since: Option<Time>,
    /// If it is rejected, the grade of the worst way to it since then.
    rejected: Option<Grade>,
    /// When its last rejection ended, and how many clean tests end this one.
    readmitted_at: Option<Time>,
    clean_tests_due: u32,
}

impl Case {
    fn may_relapse(&self, now: Time) -> bool {
        self.rejected.is_none() && self.readmitted_at.is_some_and(|at| now.since(at) < FORGIVEN_AFTER)
    }

    fn follow_way(&mut self, now: Time, way: Option<Grade>, peer: &Peer, detector: &Detector) {
        self.way = way;
        self.dead_since = (way == Some(Grade::Dead) && peer.answers).then(|| self.dead_since.unwrap_or(now));
        let in_doubt_for = DEATH_IN_DOUBT_FOR * detector.timers().heartbeat();
        let has_run = self.dead_since.is_some_and(|since| peer.read_up_to >= since + in_doubt_for);
        self.has_run_since = has_run.then(|| self.has_run_since.unwrap_or(now));
    }

    /// Whether it has failed a test by the fault of its paths.
    fn is_upheld(&mut self, detector: &Detector) -> bool {
        let Some(attempt) = &mut self.attempt else { return false };
        let all_kept_up = attempt.all_kept_up(detector);
        attempt.failed.take_if(|_| all_kept_up == Some(false));
        // Its socket may have been full when it woke, so it must have had more pings since.
        let outlasts_lag = |failure: &Failure| {
            self.has_run_since
                .is_some_and(|since| failure.during.end >= since + detector.timers().heartbeat())
        };
        all_kept_up == Some(true)
            || attempt.failures.iter().flatten().any(|it| it.is_sure || outlasts_lag(it))
    }

    fn judge(&mut self, now: Time, is_spared: bool, detector: &Detector) {
        let is_upheld = self.is_upheld(detector);
        let is_clean = |it: &Attempt| it.clean_tests.iter().all(|&tests| tests >= self.clean_tests_due);
        let rejected = self.way.filter(|_| !is_spared).and_then(|way| match self.rejected {
            // A new peer needs no ping test, since it has to prove its paths.
            _ if way == Grade::Blocked => Some(way),
            None => is_upheld.then_some(way),
            Some(worst) if way > worst.max(Grade::Down) => None,
            Some(_) if self.attempt.as_ref().is_some_and(is_clean) => None,
            Some(worst) => Some(worst.min(way)),
        });
        let is_relapse = self.may_relapse(now);
        match (std::mem::replace(&mut self.rejected, rejected), rejected) {
            (None, Some(_)) => {
                self.clean_tests_due =
                    if is_relapse { (2 * self.clean_tests_due).min(MOST_CLEAN_TESTS) } else { 1 };
            }
            (Some(_), None) => self.readmitted_at = Some(now),
            _ => return,
        }
        self.attempt = None;
    }
}

/// The cases of all the peers that have had no good way to them.
pub(crate) struct Rejections {
    /// Those of this node's that run a shard, and so ping.
    workers: usize,
    cases: BTreeMap<NodeId, Case>,
    attempts: u32,
    /// The peers without which some shard has nobody to lead it.
    pub indispensable: Vec<NodeId>,
}

impl Rejections {
    pub fn new(workers: usize) -> Self {
        Self { workers, cases: BTreeMap::new(), attempts: 0, indispensable: Vec::new() }
    }

    /// Nothing is held against a new run of a peer.
    pub fn forget(&mut self, node: NodeId) {
        self.cases.remove(&node);
    }

    /// Takes in what a worker has found. If that is a failure, returns the nodes whose word it now waits for.
    pub fn handle_finding(&mut self, worker: usize, finding: &Finding) -> Vec<NodeId> {
        let attempt = self.cases.get_mut(&finding.node).and_then(|case| case.attempt.as_mut());
        let Some(attempt) = attempt.filter(|it| it.suspect.attempt == finding.attempt) else {
            return Vec::new();
        };
        if let Some(tests) = attempt.clean_tests.get_mut(worker) {
            *tests = finding.clean_tests;
        }
        let earlier =
            attempt.failures.get_mut(worker).and_then(|it| std::mem::replace(it, finding.failure.clone()));
        match &finding.failure {
            Some(Failure { during, .. }) if earlier.is_none() && attempt.failed.is_none() => {
                attempt.failed = Some(during.clone());
                attempt.on_the_way(during).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Whether a failed test waits for a heartbeat.
    pub fn awaits_word(&self) -> bool {
        self.cases.values().flat_map(|case| &case.attempt).any(|attempt| attempt.failed.is_some())
    }

    /// Whether a peer is rejected and its way is dead, so that it could not be called on.
    pub fn is_cut_off(&self, node: NodeId) -> bool {
        self.cases.get(&node).is_some_and(|case| case.rejected.is_some() && case.way < Some(Grade::Down))
    }

    /// The peers to ping.
    pub fn suspects(&self) -> Vec<Suspect> {
        self.cases.values().flat_map(|case| &case.attempt).map(|attempt| attempt.suspect.clone()).collect()
    }

    /// Judges every peer again. Returns those that have been rejected or readmitted, each with whether it is now rejected.
    pub fn review(&mut self, now: Time, detector: &Detector) -> Vec<(NodeId, bool)> {
        let (is_alone, mut changes) = (detector.in_contact().next().is_none(), Vec::new());
        for peer in detector.peers() {
            let (node, way) = (peer.member.node, detector.routes().worst_way(peer));
            // The detector rejects a new peer by itself, in a step that may also bring it the relay that makes that needless.
            if way.is_none() && !peer.connection.rejected && !self.cases.contains_key(&node) {
                continue;
            }
            let is_no_worse = detector.routes().shares_trouble_with(node);
            let is_spared =
                way >= Some(Grade::Down) && (is_alone || is_no_worse || self.indispensable.contains(&node));
            let case = self.cases.entry(node).or_default();
            case.follow_way(now, way, peer, detector);
            case.judge(now, is_spared, detector);
            let is_rejected = case.rejected.is_some();
            changes.extend((is_rejected != peer.connection.rejected).then_some((node, is_rejected)));

            let suspect = way
                .filter(|_| !is_spared && !is_no_worse)
                .and_then(|way| suspect(detector, peer, way, is_rejected, case.may_relapse(now)));
            let suspect = suspect.filter(|it| !is_rejected || all_keep_up(detector, it));
            // A better way to it must not be judged by what the last one lost.
            let earlier = case.attempt.take().filter(|it| way <= Some(it.suspect.grade));
            case.attempt = suspect.map(|suspect| {
                let mut attempt = earlier.unwrap_or_else(|| {
                    self.attempts = self.attempts.wrapping_add(1);
                    let suspect = Suspect { attempt: self.attempts, ..suspect.clone() };
                    let (failures, clean_tests) = (vec![None; self.workers], vec![0; self.workers]);
                    Attempt { suspect, relays: BTreeMap::new(), failed: None, failures, clean_tests }
                });
                // Once a test has failed, later relays have no part in it.
                if attempt.failed.is_none() {
                    let relays = attempt.suspect.relays.iter().chain(&suspect.relays).flatten();
                    attempt.relays.extend(relays.map(|&relay| (relay, now)));
                }
                attempt.suspect = Suspect { attempt: attempt.suspect.attempt, ..suspect };
                attempt
            });
        }
        changes
    }
}

/// How to ping a peer whose way has this `grade`, if a test would say anything.
fn suspect(
    detector: &Detector,
    peer: &Peer,
    grade: Grade,
    is_rejected: bool,
    may_relapse: bool,
) -> Option<Suspect> {
    let (routes, node) = (detector.routes(), peer.member.node);
    let witnesses = match is_rejected {
        true if peer.answers && grade >= Grade::Down => routes.witnesses(Grade::Dead),
        // If no other peer's paths look better, the fault is this node's own or the whole network's.
        false if peer.health.in_contact() => routes.witnesses(grade),
        _ => return None,
    };
    let relays = routes.ends(peer).map(|(from, to)| routes.route(from, to).relay.map(|relay| relay.node));
    (!witnesses.is_empty()).then_some(Suspect {
        node,
        attempt: 0,
        is_rejected,
        may_relapse,
        relays,
        witnesses,
        grade,
    })
}

/// A worker that has fallen behind answers late, and could not show that its paths are clean.
fn all_keep_up(detector: &Detector, suspect: &Suspect) -> bool {
    let keeps_up = |&node: &NodeId| detector.peer(node).is_some_and(|peer| !peer.view.workers_lag);
    suspect.relays.iter().flatten().chain([&suspect.node]).all(keeps_up)
}

#[cfg(test)]
mod tests {
    use keel_state::testing::member;

    use super::*;
    use crate::heartbeat::{Grades, Heartbeat, View};
    use crate::{Settings, Timers};

    #[test]
    fn a_new_peer_whose_relay_comes_just_as_its_path_fails_is_not_rejected_for_good() {
        let [heartbeat, min_timeout, max_timeout] = [10, 25, 150].map(Duration::from_millis);
        let settings =
            Settings { shards: 1, copies: 2, heartbeat, min_timeout, max_timeout, rest: Duration::ZERO };
        let [me, blocked, relay] = [0, 1, 2].map(member);
        let now = Time::default() + Duration::from_secs(1);
        let mut detector = Detector::new(me.node, &settings, now);
        for (peer, other, grade) in [(blocked, relay, Grade::Blocked), (relay, blocked, Grade::Sound)] {
            let hears = [me.node, other.node];
            let inbound = Grades::new(hears.into_iter().map(|node| (node, Grade::Sound)));
            let view = View { hears: hears.into_iter().collect(), inbound, ..View::default() };
            let (stamp, timers) = (now.as_nanos(), Timers::new(heartbeat, min_timeout));
            let heartbeat = Heartbeat { stamp, echo: Some(stamp), timers, view, ..Heartbeat::default() };
            detector.watch(now, peer);
            assert!(detector.hear(now, peer, &heartbeat));
            detector.set_inbound(peer.node, grade);
        }
        detector.run(now);
        let peer = detector.peer(blocked.node).unwrap();
        assert!(peer.connection.rejected && detector.routes().worst_way(peer).is_none());
        assert_eq!(Rejections::new(1).review(now, &detector), [(blocked.node, false)]);
    }
}
