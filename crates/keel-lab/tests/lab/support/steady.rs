//! For tests that count on having no failover that they did not cause, and run on the timers that ship.
//!
//! At their floor a stall of 15 ms is a failure, and a host may take a CPU from a virtual machine for far longer. A node
//! that is paused so must be replaced. So the machine's own stalls are measured, by threads that no load on a node can hold
//! up, and each node or router that was given up must have been missed right after one. No test is run again.

use std::ops::Deref;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use keel_lab::addresses::Side;
use keel_lab::cluster::node_name;

use super::machine::{StallWatch, leave_unjudged};
use super::{Kind, TestLab};

/// The ceiling of the failure timeout, and of BFD's detection time.
const LONGEST_SILENCE: Duration = Duration::from_millis(150);
/// What a load may add to a heartbeat's way, though timers that adapt would put up with more.
const MOST_LATENESS: Duration = Duration::from_millis(30);
/// The default, which is the longest that a fault test gets.
const HEARTBEAT: Duration = Duration::from_millis(10);

pub struct SteadyLab {
    lab: TestLab,
    watch: StallWatch,
    first_proposal: Duration,
}

/// The start of a time in which the test causes no failover.
pub struct Calm {
    began: SystemTime,
    failovers: usize,
    killed: Option<usize>,
}

impl Calm {
    /// Allows for the one failover of a node that the test has killed since.
    pub fn but_for(self, killed: usize) -> Self {
        Self { failovers: self.failovers + 1, killed: Some(killed), ..self }
    }
}

pub fn steadily(up: impl Fn() -> Result<TestLab>, test: impl Fn(&SteadyLab) -> Result<()>) -> Result<()> {
    Kind::Timed.declare()?;
    let lab = up()?;
    test(&SteadyLab { watch: StallWatch::start()?, first_proposal: longest_proposal(&lab)?, lab })
}

impl SteadyLab {
    /// Call it as a load ends. A node proposes one heartbeat and three times the worst lateness that it has lately seen.
    pub fn expect_timely_heartbeats(&self) -> Result<()> {
        let proposal = longest_proposal(self)?;
        let stall = self.watch.so_far().most_within(LONGEST_SILENCE);
        let allowed = |stall| self.first_proposal.max(HEARTBEAT + 3 * (MOST_LATENESS + stall));
        let account = format!("heartbeats came so late that a node asks for a timeout of {proposal:?}");
        ensure!(proposal <= allowed(stall), "{account}");
        if proposal > allowed(Duration::ZERO) {
            leave_unjudged(format_args!("the machine stalled for {stall:?}, and {account}"));
        }
        Ok(())
    }

    pub fn calm(&self) -> Result<Calm> {
        Ok(Calm { began: SystemTime::now(), failovers: self.cluster().status()?.failovers, killed: None })
    }

    /// Fails for any failover that no stall of the machine accounts for. Returns whether there were others.
    pub fn expect_no_failover(&self, calm: &Calm) -> Result<bool> {
        let failovers = self.cluster().status()?.failovers - calm.failovers;
        if failovers == 0 {
            return Ok(false);
        }
        let mut verdicts = 0;
        for node in 0..self.cluster().nodes() {
            let log = self.cluster().node_daemon(node).log();
            for (at, verdict) in lines_with(&log, "-> Failed peer=").filter(|&(at, _)| at >= calm.began) {
                let (_, peer) = verdict.split_once("-> Failed").expect("it has those words");
                if calm.killed.is_some_and(|killed| peer.contains(&format!("{:?}", node_name(killed)))) {
                    continue;
                }
                let words = format!("-> Suspected{peer}");
                let suspicion = lines_with(&log, &words).take_while(|&(then, _)| then <= at).last();
                self.expect_stall_before(suspicion.with_context(|| verdict.to_owned())?)?;
                verdicts += 1;
            }
        }
        ensure!(failovers <= verdicts, "{failovers} failovers, and stalls account for {verdicts} at most");
        Ok(true)
    }

    /// Fails for any BFD session of `node` whose end no stall of the machine accounts for.
    ///
    /// It ends when either end gives up. A router that does so forgets the discriminator, so the node does not believe its
    /// Down, and finds out a whole detection time later.
    pub fn expect_no_session_lost(&self, calm: &Calm, node: usize) -> Result<()> {
        let log = self.cluster().node_daemon(node).log();
        for (at, loss) in lines_with(&log, "BFD is down").filter(|&(at, _)| at >= calm.began) {
            let names = |line: &str, side: Side| line.ends_with(&format!("router={}", side.router()));
            let side = Side::ALL.into_iter().find(|&side| names(loss, side)).context("which router?")?;
            let rises = lines_with(&log, "BFD is up").filter(|&(then, line)| then < at && names(line, side));
            let (up_at, _) = rises.last().context("it was never up")?;
            let (routers, words) =
                (self.router_daemon(side).log(), format!("to {} expired", side.node(node)));
            let expiry = lines_with(&routers, &words).find(|(then, _)| (up_at..at).contains(then));
            self.expect_stall_before(expiry.unwrap_or((at, loss)))?;
        }
        Ok(())
    }

    fn expect_stall_before(&self, (at, line): (SystemTime, &str)) -> Result<()> {
        let stall = self.watch.so_far().cause_of_silence(at);
        let stall =
            stall.with_context(|| format!("no stall of the machine came just before this: {line}"))?;
        leave_unjudged(format_args!("the machine had stalled for {stall:?} before this: {line}"));
        Ok(())
    }
}

impl Deref for SteadyLab {
    type Target = TestLab;

    fn deref(&self) -> &TestLab {
        &self.lab
    }
}

/// The lines of a node's or a router's log that have `words`, each with its time.
fn lines_with<'a>(log: &'a str, words: &'a str) -> impl Iterator<Item = (SystemTime, &'a str)> {
    log.lines().filter(move |line| line.contains(words)).map(|line| {
        let time = line.split(' ').next().and_then(|word| word.parse::<Timestamp>().ok());
        let since_epoch = time.expect("each line begins with its time").as_duration().unsigned_abs();
        (SystemTime::UNIX_EPOCH + since_epoch, line)
    })
}

fn longest_proposal(lab: &TestLab) -> Result<Duration> {
    let timers = lab.cluster().status()?.nodes.into_iter().filter_map(|node| node.timers);
    Ok(Duration::from_millis(timers.map(|timers| timers.proposed_timeout_ms).max().unwrap_or(0)))
}
