//! The traffic is what the workload asks for.

use std::collections::BTreeMap;
use std::ops::Range;

use keel_load::Workload;

use crate::nat::Nat;
use crate::parsed::Parsed;
use crate::rig::{Frame, Rig, assert_near, assert_passes, workload_text};

/// Flows that are busy for two seconds.
const STEADY: &str = r#"connections_per_s = 500
    class = [{ name = "steady", proto = "tcp", share = 1, packets = [[4, 1]], gap_ms = 500, inbound = 0, end = { rst = 1 } }]"#;
const FIRST_SUBSCRIBER: u32 = 0x6440_0001;

/// By subscriber, counted from 0.
fn count(sent: &[Frame], seconds: Range<f64>, wanted: fn(&Parsed) -> bool) -> BTreeMap<u32, f64> {
    let outbound =
        sent.iter().filter(|frame| frame.side == keel_load::Side::Inside && frame.is_in(seconds.clone()));
    let mut counts = BTreeMap::new();
    for packet in outbound.map(|frame| Parsed::new(&frame.bytes).unwrap()).filter(wanted) {
        *counts.entry(packet.source.0 - FIRST_SUBSCRIBER).or_default() += 1.0;
    }
    counts
}

#[test]
fn rates_and_live_flows_are_as_derived_at_any_size_and_pace() {
    let derived = Workload::parse(&workload_text("warmup_s = 5")).unwrap().derived;
    for (nodes, scale, pace) in [(4, 1.0, 1.0), (6, 0.5, 2.0)] {
        let mut rig = Rig::new("warmup_s = 5");
        (rig.parameters.nodes, rig.parameters.scale, rig.parameters.pace) = (nodes, scale, pace);
        let (findings, size) = (rig.judge(Nat::forward), nodes as f64 * scale);
        assert_passes(&findings);
        assert_near(findings.connections_per_s, 200.0 * size * pace, 0.05);
        assert_near(findings.packets_per_s, derived.packets_per_s * size * pace, 0.08);
        assert_near(findings.live_flows as f64, derived.live_flows * size, 0.05);
    }
}

#[test]
fn the_table_is_full_at_time_0_although_flows_far_outlive_the_warm_up() {
    let long = r#"connections_per_s = 50
        class = [{ name = "long", proto = "tcp", share = 1, packets = [[100, 1]], gap_ms = 1000, end = { rst = 1 } }]"#;
    let findings = Rig::new(long).judge(Nat::forward);
    assert_passes(&findings);
    let at_time_0 = findings.points.iter().find(|point| point.at_s >= 0.0).unwrap();
    assert_near(at_time_0.live_flows as f64, 50.0 * 102.0, 0.03);
    assert_near(findings.packets_per_s, 50.0 * 104.0, 0.05);
}

#[test]
fn skew_gives_scattered_subscribers_their_share_of_flows() {
    let (_, sent) = Rig::new(&format!("{STEADY}\nskew = [[0.1, 0.7], [0.9, 0.3]]")).capture();
    let opened = count(&sent, 2.0..6.0, Parsed::is_syn);
    let busy: Vec<_> = opened.iter().filter(|(_, flows)| **flows > 50.0).collect();
    assert_eq!(busy.len(), 10);
    assert!(busy[9].0 - busy[0].0 > 30, "the busy subscribers are neighbours");
    assert_near(busy.iter().map(|(_, flows)| **flows).sum(), 0.7 * 2000.0, 0.08);
}

#[test]
fn a_phases_load_applies_to_its_block_alone() {
    let phases = "phase = [{ seconds = 2, load = 3, block = 0.25 }, { seconds = 2, load = 0.5 }]";
    let mut rig = Rig::new(&format!("{STEADY}\n{phases}\nsubscribers = 10"));
    rig.parameters.scale = 10.0;
    let (_, mut sent) = rig.capture();
    sent.retain(|frame| Parsed::new(&frame.bytes).unwrap().is_syn());
    let opened = |seconds, subscribers| {
        count(&sent, seconds, |_| true).range(subscribers).map(|(_, flows)| flows).sum()
    };
    assert_near(opened(2.0..4.0, 0..25), 7500.0, 0.05);
    assert_near(opened(2.0..4.0, 25..100), 7500.0, 0.05);
    assert_near(opened(4.0..6.0, 0..100), 5000.0, 0.05);
}

#[test]
fn load_0_silences_the_blocks_open_flows_for_good() {
    let phases = "phase = [{ seconds = 0.5, load = 0, block = 0.5 }, { seconds = 2 }]";
    let (findings, sent) = Rig::new(&format!("{STEADY}\n{phases}")).capture();
    assert_passes(&findings);
    assert_eq!(count(&sent, 2.01..2.5, |_| true).keys().next(), Some(&50));
    // No flow that opens after the silence has data for another 250 ms.
    let data = |packet: &Parsed| !packet.payload.is_empty();
    assert_eq!(count(&sent, 2.5..2.75, data).keys().next(), Some(&50));
    assert_eq!(count(&sent, 2.75..4.5, data).len(), 100);
}

#[test]
fn an_attack_keeps_to_its_rate_and_times() {
    let rig = Rig::new("hostile = [{ kind = 'malformed', per_s = 500, from_s = 1, to_s = 3 }]");
    let (_, mut sent) = rig.capture();
    sent.retain(|frame| Parsed::new(&frame.bytes).is_err());
    assert!(sent.iter().all(|frame| frame.is_in(3.0..5.001)));
    assert_near(sent.len() as f64, 1000.0, 0.1);
}

#[test]
fn an_unanswered_opening_is_tried_three_times_a_second_apart() {
    let mut tries = BTreeMap::<_, Vec<f64>>::new();
    Rig::new("").judge(|_, frame| {
        tries.entry(Parsed::new(&frame.bytes).unwrap().source).or_default().push(frame.at as f64 / 1e9);
        None
    });
    for times in tries.values().filter(|times| times[0] < 3.9) {
        assert_eq!(times.len(), 3);
        assert_near(times[2] - times[0], 2.0, 0.01);
    }
}

#[test]
fn the_seed_alone_decides_the_data() {
    let sent_with = |seed| {
        let mut rig = Rig::new("");
        rig.parameters.seed = seed;
        rig.capture().1
    };
    let (one, other) = (sent_with(1), sent_with(2));
    assert!(one == sent_with(1));
    let servers = |sent: &[Frame]| -> Vec<_> {
        let packets = sent.iter().map(|frame| Parsed::new(&frame.bytes).unwrap());
        packets.filter(Parsed::is_syn).map(|packet| packet.destination).collect()
    };
    let taken = servers(&one);
    assert!(servers(&other).iter().all(|server| !taken.contains(server)));
}
