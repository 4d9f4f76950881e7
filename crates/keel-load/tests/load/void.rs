//! The generator's own failings make a run void, and are never a breach.

use std::ops::Range;

use crate::nat::Nat;
use crate::rig::{Rig, assert_passes};

fn stalled(changes: &str, seconds: Range<f64>) -> keel_load::Findings {
    let mut rig = Rig::new(changes);
    rig.stall = seconds;
    let findings = rig.judge(Nat::forward);
    assert_eq!(findings.breaches, Default::default(), "{:#?}", findings.breach_examples);
    findings
}

#[test]
fn when_it_falls_behind_its_schedule() {
    for seconds in [3.0..3.5, 2.5..5.5, 5.0..9.0] {
        assert!(stalled("", seconds).void_because.unwrap().contains("fell behind"));
    }
}

#[test]
fn when_its_own_lateness_would_miss_the_latency_limit() {
    assert!(stalled("", 3.0..3.09).void_because.unwrap().contains("late at the 99th percentile"));
    assert_passes(&stalled("limits.p99_ms = 100", 3.0..3.09));
}

#[test]
fn when_its_own_queues_explain_the_loss() {
    let mut outcome = Rig::new("").play(|nat, frame| nat.forward(frame).filter(|out| !out.is_in(3.0..3.01)));
    outcome.record.dropped_by_generator = 20;
    assert!(outcome.findings().void_because.unwrap().contains("own queues"));
}

#[test]
fn a_stall_in_the_sweep_loses_no_flow() {
    assert_passes(&stalled("timeouts.udp_s = 30", 6.12..9.5));
}
