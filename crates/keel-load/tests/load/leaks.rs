//! Each kind of hostile packet is what it claims to be, and every one that gets through is counted.

use std::collections::BTreeMap;
use std::ops::Range;
use std::slice::from_ref;

use keel_load::frame::End;
use keel_load::{Breaches, Division, nanos};

use crate::nat::Refusal;
use crate::parsed::{Flaw, Parsed};
use crate::rig::{Frame, Rig, assert_passes};

/// `reasons` are those for which a correct NAT refuses this kind.
fn assert_all_caught(kind: &str, reasons: &[Refusal]) {
    let outcome = Rig::new(&format!("hostile = [{{ kind = '{kind}', per_s = 100 }}]")).play(|nat, frame| {
        nat.forward(frame.clone()).or(Some(Frame { side: frame.side.opposite(), ..frame }))
    });
    assert_eq!(Vec::from_iter(outcome.nat.refusals.keys().copied()), reasons);
    let findings = outcome.findings();
    assert_eq!(findings.breaches, Breaches { leaked: findings.hostile_sent[kind], ..Breaches::default() });
}

#[test]
fn unsolicited() {
    assert_all_caught("unsolicited", &[Refusal::NoMapping, Refusal::WrongRemote]);
}

#[test]
fn out_of_window() {
    assert_all_caught("out_of_window", &[Refusal::OutOfWindow]);
}

#[test]
fn expired() {
    assert_all_caught("expired", &[Refusal::Expired]);
}

/// The NAT forwards nothing for a while, and then gives every flow that it has a timeout again.
#[test]
fn expired_flows_may_have_a_whole_timeout_again_only_after_an_outage() {
    assert!(leaks_after(from_ref(&(5.0..5.2)), 0.0..0.0) > 0);
    assert_eq!(leaks_after(from_ref(&(5.0..7.0)), 0.0..0.0), 0);
}

#[test]
fn an_outage_revives_no_flow_that_had_ended_before_it() {
    let rig = Rig::new(EXPIRED_FOR_LONG);
    let mut has_revived = false;
    let findings = rig.judge(|nat, frame| {
        if frame.is_in(10.0..12.0) {
            return None;
        }
        if frame.is_in(12.0..18.0) && !std::mem::replace(&mut has_revived, true) {
            nat.flows.values_mut().for_each(|flow| flow.expires = flow.expires.max(nanos(16.0)));
        }
        nat.forward(frame)
    });
    assert!(findings.breaches.leaked > 0);
}

#[test]
fn a_run_that_withheld_most_packets_of_expired_flows_says_so() {
    let judge = |outage: Range<f64>| {
        Rig::new(EXPIRED_FOR_LONG)
            .judge(|nat, frame| nat.forward(frame.clone()).filter(|_| !frame.is_in(outage.clone())))
    };
    let [short, long] = [15.0..16.0, 1.0..16.0].map(judge);
    assert!(short.expired_withheld > 0 && !short.missed.contains("expired_sent"));
    assert!(long.expired_withheld > long.hostile_sent["expired"] && long.missed.contains("expired_sent"));
}

const EXPIRED_FOR_LONG: &str = "hostile = [{ kind = 'expired', per_s = 100 }]\nphase = [{ seconds = 18 }]";

/// How many packets leak through a NAT that forwards nothing in these `breaks`, and gives its flows a timeout again after the last.
/// Meanwhile the generator does not run in its `stall`.
fn leaks_after(breaks: &[Range<f64>], stall: Range<f64>) -> u64 {
    let mut rig = Rig::new(EXPIRED_FOR_LONG);
    rig.stall = stall;
    leaks_in(&rig, breaks, |_| false)
}

/// The same on any rig. The NAT also drops the frames that are `strays`.
fn leaks_in(rig: &Rig, breaks: &[Range<f64>], mut strays: impl FnMut(&Frame) -> bool) -> u64 {
    let (began, ended) = (nanos(5.0), nanos(breaks.last().map_or(rig.stall.end, |last| last.end)));
    let mut is_over = false;
    let outcome = rig.play(|nat, frame| {
        nat.ports_on_address = if rig.division.is_some() { 4 } else { nat.ports_on_address };
        if breaks.iter().any(|seconds| frame.is_in(seconds.clone())) || strays(&frame) {
            return None;
        }
        if frame.at >= ended && !std::mem::replace(&mut is_over, true) {
            let udp = nat.flows.iter_mut().filter(|(key, flow)| !key.tcp && flow.expires > began);
            udp.for_each(|(_, flow)| flow.expires = frame.at + nanos(4.0));
        }
        nat.forward(frame)
    });
    assert!(outcome.nat.refusals[&Refusal::Expired] > 100, "the attack did not resume");
    outcome.findings().breaches.leaked
}

/// The generator is the routers too. Most packets that were due in its stall still come through in time, so few are lost.
#[test]
fn a_stall_of_the_generator_may_be_an_outage_to_the_middlebox() {
    assert_eq!(leaks_after(&[], 5.0..6.2), 0);
    assert!(leaks_after(&[], 5.0..5.2) > 0);
}

/// As a witness on another machine sees it: the shard has many addresses, and the lane sends each a packet now and then.
#[test]
fn an_outage_counts_for_every_address_of_its_shard_and_stray_losses_for_none() {
    let mut rig = Rig::new(&format!("subscribers = 2000\naddresses = 2000\n{EXPIRED_FOR_LONG}"));
    let shard_of = std::sync::Arc::new(|_, _| Some(0));
    rig.division = Some(Division { parts: 1, homes: vec![0], shard_of, witness_share: 1.0 });
    assert_eq!(leaks_in(&rig, from_ref(&(5.0..7.0)), |_| false), 0);
    let mut frames = 0;
    let strays = |_: &Frame| {
        frames += 1;
        frames % 300 == 0
    };
    assert!(leaks_in(&rig, from_ref(&(5.0..5.2)), strays) > 0);
}

#[test]
fn breaks_add_up_to_an_outage_unless_they_are_far_apart() {
    assert_eq!(leaks_after(&[5.0..5.4, 6.0..6.4, 7.0..7.4], 0.0..0.0), 0);
    assert!(leaks_after(&[5.0..5.3, 7.0..7.3, 9.0..9.3], 0.0..0.0) > 0);
}

#[test]
fn a_leak_is_told_with_its_reason_however_many_other_breaches_there_are() {
    let rig = Rig::new("hostile = [{ kind = 'expired', per_s = 2 }, { kind = 'unsolicited', per_s = 2 }]");
    let findings = rig.judge(|nat, frame| {
        let mut out = nat.forward(frame.clone()).unwrap_or(Frame { side: frame.side.opposite(), ..frame });
        // Until the attacks begin, every other packet comes out on the wrong side.
        if out.is_in(0.0..1.0) && out.bytes[15] % 2 == 0 {
            out.side = out.side.opposite();
        }
        Some(out)
    });
    let told = |words: &str| findings.breach_examples.iter().filter(|it| it.contains(words)).count() as u64;
    assert!(findings.breaches.misdelivered > 100);
    assert_eq!((told("misdelivered: "), told("leaked: ")), (100, findings.breaches.leaked));
    let sent = ["unsolicited", "expired"].map(|kind| findings.hostile_sent[kind]);
    assert_eq!([told("though it was unsolicited"), told("though its flow had expired ")], sent);
    assert!(sent.iter().all(|&sent| sent > 0));
}

#[test]
fn malformed() {
    let flaws = [Flaw::IpChecksum, Flaw::IpLength, Flaw::CutShort, Flaw::SynWithFin];
    assert_all_caught("malformed", &flaws.map(Refusal::Malformed));
}

#[test]
fn a_flood_may_be_dropped_but_not_put_on_a_live_flows_port() {
    let rig = Rig::new(
        r#"hostile = [{ kind = "syn_flood", per_s = 100 }]
        class = [{ name = "held", proto = "tcp", share = 1, packets = [[0, 1]], gap_ms = 1 }]"#,
    );
    // The one source is the subscriber that sends most.
    let mut sent = BTreeMap::<u32, u32>::new();
    rig.capture().1.iter().for_each(|frame| *sent.entry(source(frame).0).or_default() += 1);
    let (&flooder, _) = sent.iter().max_by_key(|(_, packets)| **packets).unwrap();
    let floods = |frame: &Frame| {
        frame.is_in(2.0..6.0) && source(frame).0 == flooder && Parsed::new(&frame.bytes).unwrap().is_syn()
    };

    assert_passes(&rig.judge(|nat, frame| if floods(&frame) { None } else { nat.forward(frame) }));

    let mut victim = None;
    let findings = rig.judge(|nat, frame| {
        let victim = *victim.get_or_insert(source(&frame));
        if floods(&frame) {
            nat.externals.insert((true, source(&frame)), nat.externals[&(true, victim)]);
        }
        nat.forward(frame)
    });
    assert!(findings.breaches.duplicate_port >= findings.hostile_sent["syn_flood"]);
}

fn source(frame: &Frame) -> End {
    Parsed::new(&frame.bytes).unwrap().source
}
