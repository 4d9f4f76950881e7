//! What befell the subject in a run, and how it recovered, by its own account.

use std::time::Duration;

use anyhow::Result;
use keel_load::net::Generator;
use keel_load::workload::Action;
use keel_load::{Listing, Nanos, SECOND, Scenario};

use super::faults::{self, Struck};
use super::subject::{Silence, Subject};
use super::watch::{self, Sample};
use crate::system::wait;

/// A failover this soon after a fault may be that fault's doing.
const AFTERMATH: Nanos = 3 * SECOND;

/// How often the generator is asked whether its load has drained.
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// What was seen of the subject itself.
pub struct Observed {
    pub samples: Vec<Sample>,
    pub faults: Vec<Struck>,
    pub silences: Vec<Silence>,
    pub lanes: usize,
}

/// Injects the faults and watches the subject, until the generator is done. Also returns the first listing, which is
/// taken once the load has drained from this machine's generator, and `others_drained` has returned for any others.
pub fn observe(
    scenario: &Scenario,
    subject: &dyn Subject,
    generator: &Generator,
    lanes: usize,
    others_drained: impl FnOnce() -> Result<()> + Send,
) -> Result<(Observed, Option<Listing>)> {
    let inject_and_list = || {
        let faults = faults::inject(scenario, subject, generator)?;
        wait::sleep(Duration::from_nanos(scenario.end().saturating_sub(generator.now())))?;
        while !generator.has_drained() {
            wait::sleep(POLL_INTERVAL)?;
        }
        others_drained()?;
        anyhow::Ok((faults, subject.list(generator)?))
    };
    let (samples, struck_and_listed) = std::thread::scope(|scope| {
        let thread = scope.spawn(|| inject_and_list().inspect_err(|_| generator.stop()));
        (watch::watch(scenario, subject, generator), thread.join().expect("it does not panic"))
    });
    let (faults, listing) = struck_and_listed?;
    let silences = if faults.is_empty() { Vec::new() } else { subject.silences(generator) };
    Ok((Observed { faults, samples: samples?, silences, lanes }, listing))
}

impl Observed {
    /// The spans in which state changed hands.
    pub fn changes(&self) -> impl Iterator<Item = (Nanos, Nanos)> {
        self.samples
            .windows(2)
            .filter(|pair| pair[0].layout != pair[1].layout)
            .map(|pair| (pair[0].asked_at, pair[1].at))
    }

    /// When the subject reported two copies after the last time, before `next`, that it reported fewer.
    pub fn protected_again(&self, fault: Nanos, next: Nanos) -> (Nanos, bool) {
        let exposed = |sample: &Sample| sample.unprotected.is_some_and(|share| share > 0.0);
        let during = |sample: &Sample| sample.at > fault && sample.at < next;
        // Two copies can be lost and regained between two looks, with only the failover to show for it.
        let hurt = |pair: &[Sample]| exposed(&pair[1]) || pair[1].failovers > pair[0].failovers;
        let Some(before) = self.samples.windows(2).rposition(|pair| during(&pair[1]) && hurt(pair)) else {
            return (fault, true);
        };
        match self.samples[before + 1..].iter().find(|sample| !exposed(sample)) {
            Some(sample) => (sample.at, true),
            None => (self.samples.last().map_or(fault, |sample| sample.at), false),
        }
    }

    /// Failovers beyond what the faults account for: one node each, or any number for a split and its heal.
    pub fn false_failovers(&self, nodes: usize) -> usize {
        let allowance = |fault: &Struck| match fault.action {
            Action::Split => nodes,
            Action::Resume | Action::Heal => 0,
            _ => 1,
        };
        let mut allowed: Vec<_> = self.faults.iter().map(|fault| (fault.at, allowance(fault))).collect();
        let mut unexplained = 0;
        for pair in self.samples.windows(2) {
            for _ in pair[0].failovers..pair[1].failovers {
                let explains = |(at, left): &&mut (Nanos, usize)| {
                    *left > 0 && *at <= pair[1].at && pair[0].asked_at < at + AFTERMATH
                };
                match allowed.iter_mut().find(explains) {
                    Some((_, left)) => *left -= 1,
                    None => unexplained += 1,
                }
            }
        }
        unexplained
    }
}
