//! One wrong answer among thousands is caught, and called by its right name.

use std::ops::Range;

use keel_load::{Breaches, Findings, FlowKey, MILLISECOND, SECOND, Side};

use crate::nat::Nat;
use crate::parsed::Parsed;
use crate::rig::{Frame, Rig, assert_passes};

/// Flows of one packet each, which are all still live in the sweep.
const QUIET: &str = r#"timeouts.udp_s = 60
    connections_per_s = 10
    class = [{ name = "quiet", proto = "udp", share = 1, packets = [[0, 1]], gap_ms = 1 }]"#;

/// Lets `spoil` at what comes out after time 0, until it says that it has struck.
fn spoil_one(mut spoil: impl FnMut(&mut Frame) -> bool) -> Breaches {
    let mut struck = false;
    let findings = Rig::new("").judge(|nat, frame| {
        let mut out = nat.forward(frame)?;
        struck = struck || out.is_in(2.0..6.0) && spoil(&mut out);
        Some(out)
    });
    findings.breaches
}

/// Rewrites one data segment that comes out on `side`, with correct checksums.
fn rewrite_one(side: Side, rewrite: fn(&mut Parsed)) -> Breaches {
    spoil_one(|out| {
        let mut packet = Parsed::new(&out.bytes).unwrap();
        let wanted = out.side == side && packet.tcp().is_some_and(|tcp| tcp.psh);
        if wanted {
            rewrite(&mut packet);
            out.bytes = packet.to_bytes();
        }
        wanted
    })
}

const NONE: Breaches =
    Breaches { remapped: 0, duplicate_port: 0, misdelivered: 0, leaked: 0, lost_flows: 0, counter_behind: 0 };
const MISDELIVERED: Breaches = Breaches { misdelivered: 1, ..NONE };

#[test]
fn another_external_port_or_address() {
    let remapped = Breaches { remapped: 1, ..NONE };
    assert_eq!(rewrite_one(Side::Outside, |packet| packet.source.1 += 1), remapped);
    assert_eq!(rewrite_one(Side::Outside, |packet| packet.source.0 += 1), remapped);
}

#[test]
fn one_port_for_two_live_flows_even_in_different_lanes() {
    // Eight lanes for eight subscribers, so that no lane sees both flows.
    let mut rig = Rig::new(&format!("{QUIET}\nsubscribers = 8"));
    rig.lanes = 8;
    let (mut first, mut struck) = (None, false);
    let findings = rig.judge(|nat, frame| {
        let inside = Parsed::new(&frame.bytes).unwrap().source;
        let first = *first.get_or_insert(inside);
        if inside.0 != first.0 && !std::mem::replace(&mut struck, true) {
            nat.externals.insert((false, inside), nat.externals[&(false, first)]);
        }
        nat.forward(frame)
    });
    assert_eq!(findings.breaches.duplicate_port, 1);
}

#[test]
fn a_flipped_bit_anywhere() {
    for at in (0..46).step_by(3) {
        let breaches = spoil_one(|out| {
            out.bytes[at] ^= 0x40;
            true
        });
        assert_eq!(breaches, MISDELIVERED, "in byte {at}");
    }
}

#[test]
fn a_changed_payload_with_a_correct_checksum() {
    let breaches = spoil_one(|out| {
        let mut packet = Parsed::new(&out.bytes).unwrap();
        if packet.tcp().is_none() {
            *packet.payload.last_mut().unwrap() ^= 1;
            out.bytes = packet.to_bytes();
        }
        packet.tcp().is_none()
    });
    assert_eq!(breaches, MISDELIVERED);
}

#[test]
fn the_wrong_end() {
    assert_eq!(rewrite_one(Side::Inside, |packet| packet.destination.0 += 1), MISDELIVERED);
    assert_eq!(rewrite_one(Side::Inside, |packet| packet.destination.1 += 1), MISDELIVERED);
    assert_eq!(rewrite_one(Side::Inside, |packet| packet.source.0 ^= 1), MISDELIVERED);
    assert_eq!(rewrite_one(Side::Outside, |packet| packet.destination.0 ^= 1), MISDELIVERED);
    assert_eq!(rewrite_one(Side::Outside, |packet| packet.source.0 = 0x6440_0001), MISDELIVERED);
    let turned_back = spoil_one(|out| {
        out.side = out.side.opposite();
        true
    });
    assert_eq!(turned_back, MISDELIVERED);
}

/// The NAT keeps the mapping, so a packet from inside would open the flow again on the same port, with nothing
/// to show that it had been lost.
#[test]
fn a_lost_flow_that_only_a_packet_from_outside_reveals() {
    let mut lost = None;
    let findings = Rig::new(QUIET).judge(|nat, frame| {
        if lost.is_none() && frame.is_in(3.0..6.0) {
            lost = nat.flows.pop_first();
        }
        nat.forward(frame)
    });
    assert_eq!(findings.breaches, Breaches { lost_flows: 1, ..NONE });
}

/// Were the sweep as fast as the load, the NAT would drop probes too, and flows that it has would be called lost.
#[test]
fn the_one_flow_that_an_overloaded_nat_has_really_lost() {
    let rig = Rig::new(
        r#"connections_per_s = 1000
        timeouts = { udp_s = 5 }
        class = [{ name = "chat", proto = "udp", share = 1.0, packets = [[19, 1.0]], gap_ms = 5 }]"#,
    );
    let (mut busy_until, mut earlier, mut lost) = (0, Vec::new(), None);
    let findings = rig.judge(|nat, frame| {
        // It carries 12,000 packets a second, of the 20,000 that it is offered.
        if busy_until > frame.at + 2 * MILLISECOND {
            return None;
        }
        busy_until = frame.at.max(busy_until) + SECOND / 12_000;
        if earlier.is_empty() && frame.is_in(5.5..6.0) {
            earlier = nat.flows.keys().copied().collect();
        } else if lost.is_none() && frame.is_in(6.0..7.0) {
            let recent = nat.flows.keys().copied().find(|key| earlier.binary_search(key).is_err());
            lost = nat.flows.remove(&recent.unwrap());
        }
        nat.forward(frame)
    });
    assert_eq!(findings.breaches, Breaches { lost_flows: 1, ..NONE });
    assert_eq!(findings.lost_flows_still_listed, 0);
    assert!(findings.missed.contains("loss") && findings.flows_swept > 3000 && findings.flows_unswept > 1);
}

#[test]
fn flows_that_no_longer_lead_out() {
    let (clean, _) = Rig::new(QUIET).capture();
    let findings = Rig::new(QUIET).judge(|nat, frame| {
        nat.forward(frame).filter(|out| out.side == Side::Inside || out.is_in(0.0..6.05))
    });
    assert_eq!((findings.flows_swept, findings.lost_flows_still_listed), (0, clean.flows_swept));
    assert_eq!(findings.breaches, Breaches { lost_flows: clean.flows_swept as u64, ..NONE });
}

#[test]
fn but_not_a_flow_that_answers_the_third_try() {
    let findings =
        Rig::new(QUIET).judge(|nat, frame| nat.forward(frame).filter(|out| !out.is_in(6.05..8.05)));
    assert_passes(&findings);
    assert!(findings.flows_swept > 500);
}

/// The judge cannot tell a late probe from a lost one. Only the count of flows that are still listed can.
#[test]
fn flows_whose_probes_all_come_over_a_second_late() {
    let late = |delay_s, seconds: Range<f64>| {
        Rig::new(QUIET).judge(|nat, frame| {
            let out = nat.forward(frame)?;
            Some(if out.is_in(seconds.clone()) { out.delayed(delay_s) } else { out })
        })
    };
    let (flows, findings) = (Rig::new(QUIET).capture().0.flows_swept, late(1.01, 6.05..99.0));
    assert_eq!(findings.breaches, Breaches { lost_flows: flows as u64, ..NONE });
    assert_eq!((findings.flows_swept, findings.lost_flows_still_listed), (0, flows));

    for in_time in [late(0.99, 6.05..99.0), late(1.01, 6.05..8.05)] {
        assert_passes(&in_time);
        assert_eq!(in_time.flows_swept, flows);
    }
}

#[test]
fn a_counter_that_is_too_low_too_high_or_missing() {
    type Counters = Vec<(FlowKey, u64)>;
    let spoilers: [fn(&mut Counters); 3] =
        [|all| all[0].1 -= 1, |all| all[0].1 += 1, |all| _ = all.remove(0)];
    for spoil in spoilers {
        let mut outcome = Rig::new(QUIET).play(Nat::forward);
        let mut counters = outcome.nat.counters();
        spoil(&mut counters);
        outcome.record.check_counters(counters, outcome.ended_at);
        let findings = Findings::new(&outcome.scenario, outcome.record, 0);
        assert_eq!(findings.breaches, Breaches { counter_behind: 1, ..NONE });
    }
}

#[test]
fn but_not_a_counter_that_was_read_after_its_flow_had_expired() {
    let mut outcome = Rig::new(QUIET).play(Nat::forward);
    outcome.record.check_counters(Vec::new(), outcome.ended_at + 60 * SECOND);
    assert_eq!(outcome.record.breaches, NONE);
}
