//! A node freezes for too short a time to be missed, for about as long as it takes, and for far longer.

use std::time::Duration;

use anyhow::{Context, Result};
use keel_lab::system::wait;

use crate::support::promises::{expect_promises_kept, expect_service, start_load};
use crate::support::{FIXED_TIMERS, TestLab, spec};

/// They are closest around `cluster.failure_timeout_ms` and `cluster.hold_ms`, where a node wakes mid-takeover.
const PAUSES_MS: [u64; 9] = [10, 30, 55, 70, 100, 200, 300, 1_000, 10_000];

#[test]
fn flows_survive_pauses_from_10_ms_to_10_s() -> Result<()> {
    survive_pauses(&[], &PAUSES_MS)
}

/// The first pause cannot raise a fixed timeout, so each of the others ends in another step of a takeover.
#[test]
fn flows_survive_pauses_around_a_fixed_timeout() -> Result<()> {
    survive_pauses(&FIXED_TIMERS, &PAUSES_MS)
}

/// Here each pause raises the timeout, so the next one meets another.
#[test]
fn flows_survive_pauses_while_the_timers_adapt() -> Result<()> {
    survive_pauses(&[], &[20, 30, 55, 100, 150, 165, 200])
}

fn survive_pauses(settings: &[&str], pauses_ms: &[u64]) -> Result<()> {
    let lab = TestLab::exactly(&spec(3, settings)?)?;
    let traffic = start_load(&lab)?;
    for (node, &millis) in (0..3).cycle().zip(pauses_ms) {
        lab.cluster().pause(node)?;
        wait::sleep(Duration::from_millis(millis))?;
        lab.cluster().resume(node)?;
        lab.wait_until_settled()
            .and_then(|_| expect_service(&traffic))
            .with_context(|| format!("after {millis} ms without node {node}"))?;
    }
    expect_promises_kept(&lab, traffic)
}
