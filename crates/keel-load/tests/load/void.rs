//! The generator's own failings make a run void, and are never a breach.

use std::ops::Range;

use keel_load::{Side, nanos};

use crate::nat::Nat;
use crate::rig::{Frame, Rig, assert_passes};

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

/// Each lane reads what some of the nodes emit, for all the lanes. So while one stalls, the others' probes go unanswered.
#[test]
fn a_lane_that_stalls_alone_leaves_flows_unjudged() {
    let unread = 6.05..14.0;
    let judge = |lane_stall| {
        let mut rig = Rig::new("timeouts = { udp_s = 30, tcp_s = 30, tcp_transitory_s = 1 }");
        rig.lane_stall = lane_stall;
        rig.judge(|nat, frame| {
            let out = nat.forward(frame)?;
            let is_for_odd_subscriber = out.side == Side::Inside && out.bytes[19] % 2 == 1;
            let waits = is_for_odd_subscriber && out.is_in(unread.clone());
            Some(if waits { Frame { at: nanos(unread.end), ..out } } else { out })
        })
    };
    let stalled = judge(unread.clone());
    assert_eq!(stalled.breaches, Default::default(), "{:#?}", stalled.breach_examples);
    assert!(stalled.survival.unjudged_example.unwrap().contains("generator had stalled"));
    // If every lane was running at the time, the same delay is the middlebox's.
    for lane_stall in [0.0..0.0, 2.0..2.6] {
        assert!(judge(lane_stall).breaches.lost_flows > 0);
    }
}
