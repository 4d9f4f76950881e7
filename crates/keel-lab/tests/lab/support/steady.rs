//! For tests that count on having no failover that they did not cause, and run on the timers that ship.
//!
//! At their floor a stall of 15 ms is a failure, so the machine's own stalls are measured apart from Keel. They excuse no
//! failover, and no test is run again. A test that fails only says whether a node or a router was missed during one.

use std::ops::Deref;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use jiff::Timestamp;
use serde_json::Value;

use super::TestLab;
use super::machine::{Priority, StallWatch, Stalls};

/// Less cannot make a heartbeat or a BFD packet late enough to be missed.
const HARMFUL_STALL: Duration = Duration::from_millis(10);
/// The ceiling of the failure timeout, and of BFD's detection time.
const LONGEST_SILENCE: Duration = Duration::from_millis(150);
/// What a load may add to a heartbeat's way, though timers that adapt would put up with more.
const MOST_LATENESS: Duration = Duration::from_millis(30);
/// The default, which is the longest that a fault test gets.
const HEARTBEAT: Duration = Duration::from_millis(10);

pub struct SteadyLab {
    lab: TestLab,
    /// Heartbeats have a real-time priority. The lab's routers do not.
    for_heartbeats: StallWatch,
    for_routers: StallWatch,
    first_proposal: Duration,
}

pub fn steadily(up: impl Fn() -> Result<TestLab>, test: impl Fn(&SteadyLab) -> Result<()>) -> Result<()> {
    let lab = up()?;
    let (for_heartbeats, for_routers) =
        (StallWatch::start(Priority::Highest)?, StallWatch::start(Priority::Ordinary)?);
    let lab = SteadyLab { first_proposal: longest_proposal(&lab)?, lab, for_heartbeats, for_routers };
    let outcome = catch_unwind(AssertUnwindSafe(|| test(&lab)));
    if !matches!(outcome, Ok(Ok(()))) && lab.was_disturbed() {
        println!("A node or a router was missed while the machine itself stalled.");
    }
    outcome.unwrap_or_else(|panic| resume_unwind(panic))
}

impl SteadyLab {
    /// Call it as a load ends. A node proposes one heartbeat and three times the worst lateness that it has lately seen.
    pub fn expect_timely_heartbeats(&self) -> Result<()> {
        let proposal = longest_proposal(self)?;
        let stall = self.for_heartbeats.so_far().most_within(LONGEST_SILENCE);
        let allowed = self.first_proposal.max(HEARTBEAT + 3 * (MOST_LATENESS + stall));
        ensure!(
            proposal <= allowed,
            "heartbeats came so late that a node asks for a timeout of {proposal:?}"
        );
        Ok(())
    }

    fn was_disturbed(&self) -> bool {
        let is_harmful =
            |stalls: &Stalls, from: SystemTime| stalls.within(from..from + LONGEST_SILENCE) >= HARMFUL_STALL;
        let (of_heartbeats, of_routers) = (self.for_heartbeats.so_far(), self.for_routers.so_far());
        self.silences().into_iter().any(|last_heard| is_harmful(&of_heartbeats, last_heard))
            || self.lost_sessions().into_iter().any(|at| is_harmful(&of_routers, at - LONGEST_SILENCE))
    }

    /// When each node that was missed had last been heard.
    fn silences(&self) -> Vec<SystemTime> {
        let text = self.keel(&["events", "--json", "--all"]).unwrap_or_default();
        let events: Value = serde_json::from_str(&text).unwrap_or_default();
        let events = events["events"].as_array().into_iter().flatten();
        events.filter_map(|event| time_of(event["last_heard"].as_str()?)).collect()
    }

    fn lost_sessions(&self) -> Vec<SystemTime> {
        let logs: String =
            (0..self.cluster().nodes()).map(|it| self.cluster().node_daemon(it).log()).collect();
        let lines = logs.lines().filter(|line| line.contains("BFD is down"));
        lines.filter_map(|line| time_of(line.split(' ').next()?)).collect()
    }
}

impl Deref for SteadyLab {
    type Target = TestLab;

    fn deref(&self) -> &TestLab {
        &self.lab
    }
}

fn time_of(text: &str) -> Option<SystemTime> {
    let micros = text.parse::<Timestamp>().ok()?.as_microsecond();
    Some(SystemTime::UNIX_EPOCH + Duration::from_micros(micros.try_into().ok()?))
}

fn longest_proposal(lab: &TestLab) -> Result<Duration> {
    let timers = lab.cluster().status()?.nodes.into_iter().filter_map(|node| node.timers);
    Ok(Duration::from_millis(timers.map(|timers| timers.proposed_timeout_ms).max().unwrap_or(0)))
}
