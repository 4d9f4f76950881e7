//! Each limit can be missed, and is excused only where the workload format says so.

use std::ops::Range;

use keel_load::{Findings, nanos};

use crate::parsed::Parsed;
use crate::rig::{Frame, Outcome, Rig, assert_misses, assert_near, assert_passes};

/// At second 3 of the run.
const KILL: &str = "fault = [{ at_s = 1, action = 'kill', target = 0 }]";
/// Excuses seconds 2.5 to 5.
const SPLIT: &str = "fault = [{ at_s = 0.5, action = 'split' }, { at_s = 1, action = 'heal' }]";
const ONLY_OUTAGES: &str = "limits = { p99_ms = 1000, loss = 1, refused = 1 }";

fn blackout(changes: &str, seconds: Range<f64>) -> Findings {
    Rig::new(changes).judge(|nat, frame| nat.forward(frame).filter(|out| !out.is_in(seconds.clone())))
}

fn delay_one_in(packets: u32, changes: &str) -> Findings {
    let mut seen = 0;
    Rig::new(&format!("limits.reordered = inf\n{changes}")).judge(|nat, frame| {
        seen += 1;
        Some(nat.forward(frame)?.delayed(if seen % packets == 0 { 0.005 } else { 0.0 }))
    })
}

#[test]
fn latency() {
    assert_misses(&delay_one_in(50, ""), &["p99_ms"]);
    let rare = delay_one_in(200, "");
    assert_passes(&rare);
    assert_near(rare.worst.p999_ms, 5.4, 0.1);
}

#[test]
fn a_phase_has_its_own_limits() {
    assert_passes(&delay_one_in(50, "phase = [{ seconds = 2, p99_ms = 6 }]"));
    assert_misses(&delay_one_in(50, "phase = [{ seconds = 2, p99_ms = 6 }, { seconds = 2 }]"), &["p99_ms"]);
}

#[test]
fn one_packet_lost_over_a_second_late_or_refused() {
    for (syn, delay_s, limit) in [(false, 99.0, "loss"), (false, 1.01, "loss"), (true, 99.0, "refused")] {
        let mut struck = false;
        let findings = Rig::new("").judge(|nat, frame| {
            let packet = Parsed::new(&frame.bytes).unwrap();
            let wanted = frame.is_in(3.0..4.0) && packet.tcp().is_some() && packet.is_syn() == syn;
            let strikes = wanted && !std::mem::replace(&mut struck, true);
            Some(nat.forward(frame)?.delayed(if strikes { delay_s } else { 0.0 }))
        });
        assert_misses(&findings, &[limit]);
    }
}

#[test]
fn a_subscriber_at_its_limit_may_be_refused() {
    let refuse = |port_limit: u32| {
        Rig::new(&format!("subscribers = 1\nport_limit = {port_limit}")).judge(|nat, frame| {
            let refused = frame.is_in(3.0..4.0) && Parsed::new(&frame.bytes).unwrap().is_syn();
            if refused { None } else { nat.forward(frame) }
        })
    };
    assert_passes(&refuse(100));
    assert_misses(&refuse(4096), &["refused"]);
}

#[test]
fn an_outage_whether_packets_are_lost_or_held() {
    let lost = blackout(ONLY_OUTAGES, 3.0..3.4);
    assert_misses(&lost, &["outage_ms"]);
    assert_near(lost.worst.outage_ms, 390.0, 0.04);
    let held = Rig::new(ONLY_OUTAGES).judge(|nat, frame| {
        let mut out = nat.forward(frame)?;
        out.at = if out.is_in(3.0..3.4) { nanos(3.4) } else { out.at };
        Some(out)
    });
    assert_misses(&held, &["outage_ms"]);
    assert_eq!((lost.worst.longest_loss_ms, held.worst.longest_loss_ms), (lost.worst.outage_ms, 0.0));
}

#[test]
fn a_late_packet_ends_a_loss_but_not_an_outage() {
    let findings = Rig::new(&format!("{KILL}\n{ONLY_OUTAGES}")).judge(|nat, frame| {
        let out = nat.forward(frame).filter(|out| !out.is_in(3.0..3.1) && !out.is_in(3.2..3.4))?;
        Some(if out.is_in(3.1..3.2) { out.delayed(0.02) } else { out })
    });
    assert_near(findings.worst.outage_ms, 390.0, 0.04);
    assert_near(findings.worst.longest_loss_ms, 190.0, 0.06);
    assert_eq!(findings.longest_loss_ms_between(1.0, 4.0), findings.worst.longest_loss_ms);
}

#[test]
fn a_fault_excuses_its_own_window_and_no_more() {
    let excused = blackout(KILL, 3.0..3.29);
    assert_passes(&excused);
    assert_near(excused.outage_between(1.0, 4.0).1, 280.0, 0.05);
    assert_misses(&blackout(KILL, 2.85..3.0), &["loss", "refused"]);
    assert_misses(&blackout(KILL, 3.0..3.4), &["loss", "outage_ms", "refused"]);
    assert_passes(&blackout("", 0.5..1.0));
}

#[test]
fn a_split_excuses_everything_until_two_seconds_after_its_heal() {
    assert_passes(&blackout(SPLIT, 2.5..4.99));
    assert_misses(&blackout(SPLIT, 4.5..5.1), &["loss", "refused"]);
    assert_misses(&blackout(SPLIT, 4.5..5.5), &["loss", "outage_ms", "refused"]);
    assert_passes(&blackout(&format!("{SPLIT}\n{ONLY_OUTAGES}"), 2.4..3.5));
}

#[test]
fn reordering_unless_routes_are_changing() {
    let overtake = || -> Outcome {
        let mut seen = 0;
        Rig::new("limits.p99_ms = 100").play(|nat, frame| {
            seen += 1;
            let delay_s = if frame.is_in(3.0..3.5) && seen % 2 == 0 { 0.005 } else { 0.0 };
            Some(nat.forward(frame)?.delayed(delay_s))
        })
    };
    assert_misses(&overtake().findings(), &["reordered"]);
    let mut changing = overtake();
    changing.record.changes.push((nanos(2.99), nanos(3.5)));
    assert_passes(&changing.findings());
}

/// Every other packet leaves from a second node, and is read 5 ms late.
#[test]
fn a_flow_that_leaves_from_two_nodes_is_reordered_only_if_the_times_show_it() {
    let judge = |node, unread_s| {
        let mut seen = 0;
        Rig::new("limits.p99_ms = 100").judge(|nat, frame| {
            seen += 1;
            let out = nat.forward(frame)?;
            let is_late = out.is_in(3.0..3.5) && seen % 2 == 0;
            Some(if is_late { Frame { node, unread: nanos(unread_s), ..out.delayed(0.005) } } else { out })
        })
    };
    assert_passes(&judge(1, 0.006));
    assert_misses(&judge(1, 0.001), &["reordered"]);
    assert_misses(&judge(0, 0.006), &["reordered"]);
}
