//! Flows that are lost on purpose are reported, each of them and no other, whether or not the middlebox is overloaded
//! and whether or not its listing tells the truth.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;

use keel_load::{Breaches, Findings, FlowKey, ListedFlow, Listing, MILLISECOND, Nanos, SECOND, Side};
use rand::prelude::*;

use crate::breaches::{NONE, QUIET};
use crate::nat::Nat;
use crate::parsed::Parsed;
use crate::rig::{Frame, Outcome, Rig, assert_misses, assert_passes};

/// About 20,000 packets a second. A fifth of the flows expire in each second after the load.
const BUSY: &str = r#"connections_per_s = 1000
    timeouts = { udp_s = 5, tcp_s = 5, tcp_transitory_s = 2 }
    class = [
        { name = "chat", proto = "udp", share = 0.5, packets = [[19, 1.0]], gap_ms = 5 },
        { name = "feed", proto = "tcp", share = 0.5, packets = [[17, 1.0]], gap_ms = 5 },
    ]"#;
const CALM: u64 = 1_000_000;
const A_THIRD: u64 = 6_000;
/// The load ends at 6 s, and the sweep begins a tenth of a second later.
const AFTER_LOAD: Range<f64> = 6.05..99.0;

/// A short queue in front of the NAT, which is served at a fixed rate.
struct Queue {
    per_s: u64,
    busy_until: Nanos,
}

impl Queue {
    fn admits(&mut self, frame: &Frame) -> bool {
        let has_room = self.busy_until <= frame.at + 2 * MILLISECOND;
        if has_room {
            self.busy_until = frame.at.max(self.busy_until) + SECOND / self.per_s;
        }
        has_room
    }
}

/// Has the NAT forget some established connections during the load, and some flows of every kind just after it. Returns
/// them, each with the time at which it would have expired.
fn plant_losses(
    workload: &str,
    mut admits: impl FnMut(&Frame) -> bool,
) -> (Outcome, Vec<(ListedFlow, Nanos)>) {
    let (mut planted, mut times) = (Vec::new(), vec![AFTER_LOAD, 4.0..6.0]);
    let outcome = Rig::new(workload).play(|nat, frame| {
        if times.pop_if(|seconds| frame.is_in(seconds.clone())).is_some() {
            // A packet from inside would open any other flow again.
            let stays_lost = |flow: &ListedFlow| times.is_empty() || nat.flows[&flow.key].established;
            let chosen: Vec<_> = nat.list(frame.at).flows.into_iter().filter(stays_lost).step_by(7).collect();
            planted
                .extend(chosen.into_iter().map(|flow| (flow, nat.flows.remove(&flow.key).unwrap().expires)));
        }
        admits(&frame).then(|| nat.forward(frame)).flatten()
    });
    (outcome, planted)
}

#[test]
fn exactly_the_planted_losses_calm_and_at_three_times_what_is_carried() {
    for carries_per_s in [CALM, A_THIRD] {
        let mut queue = Queue { per_s: carries_per_s, busy_until: 0 };
        let (outcome, planted) = plant_losses(BUSY, |frame| queue.admits(frame));
        let (listed_at, findings) = (outcome.listings[0].began, outcome.findings());
        let outliving = |time| planted.iter().filter(move |(_, at)| *at > time).map(|(flow, _)| flow.key);
        let lost = BTreeSet::from_iter(findings.survival.lost.iter().copied());
        // The judge allows two milliseconds for the middlebox's clock, and the rig's has a grain of its own.
        assert!(lost.is_superset(&outliving(listed_at + 3 * MILLISECOND).collect()), "a loss was missed");
        assert!(lost.is_subset(&outliving(listed_at).collect()), "a flow was wrongly called lost");
        assert!(lost.len() > 150 && lost.len() > outliving(listed_at + 2 * SECOND).count());
        assert_eq!(findings.breaches, Breaches { lost_flows: lost.len() as u64, ..NONE });
        assert_eq!((findings.survival.flows_unjudged, findings.survival.lost_flows_still_listed), (0, 0));
        assert_eq!(findings.worst.loss > 0.5, carries_per_s == A_THIRD, "{:?}", findings.worst);
    }
}

/// A run whose listings hide the planted losses, so that only the probes can show them.
struct Hidden {
    findings: Findings,
    /// The planted flows that were probed three times or more.
    tried: BTreeSet<FlowKey>,
    /// Those of them with three tries at which nothing else was dropped.
    tried_in_calm: BTreeSet<FlowKey>,
    /// The planted flows that had three seconds to live when the sweep began.
    long_lived: BTreeSet<FlowKey>,
}

impl Hidden {
    /// Asserts what holds whatever is dropped: three calm tries convict, a flow that outlives all its tries fails the
    /// run, and only planted flows are lost.
    fn run(workload: &str, mut admits: impl FnMut(&Frame) -> bool) -> Self {
        let (mut probes, mut drops) = (HashMap::<_, Vec<Nanos>>::new(), BTreeSet::new());
        let (mut outcome, planted) = plant_losses(workload, |frame| {
            if frame.is_in(AFTER_LOAD) && frame.side == Side::Outside {
                let Parsed { source, destination, .. } = Parsed::new(&frame.bytes).unwrap();
                probes.entry((source, destination)).or_default().push(frame.at);
            }
            let is_admitted = admits(frame);
            drops.extend((!is_admitted).then_some(frame.at));
            is_admitted
        });
        for listing in &mut outcome.listings {
            listing.flows.extend(planted.iter().map(|(flow, _)| flow));
        }
        let with_three_tries = |counts: &dyn Fn(Nanos) -> bool| {
            let tries = |flow: &ListedFlow| {
                let all = probes.get(&(flow.key.remote, flow.external));
                all.into_iter().flatten().filter(|&&at| counts(at)).count()
            };
            planted.iter().filter(|(flow, _)| tries(flow) >= 3).map(|(flow, _)| flow.key).collect()
        };
        // The judge notes drops by tenths of a second, and one excuses the tenths on either side.
        let is_calm = |at: Nanos| drops.range(at - SECOND / 5..at + SECOND / 5).next().is_none();
        let listed_at = outcome.listings[0].began;
        let long_lived = planted.iter().filter(|(_, expires)| *expires > listed_at + 3 * SECOND);
        let outlives_all_tries = |(flow, expires): &&(ListedFlow, Nanos)| {
            let last = probes.get(&(flow.key.remote, flow.external)).and_then(|tries| tries.last());
            last.is_some_and(|at| *expires > at + SECOND + SECOND / 10)
        };
        let outlived_all_tries =
            planted.iter().filter(outlives_all_tries).map(|(flow, _)| flow.key).collect();
        let hidden = Self {
            tried: with_three_tries(&|_| true),
            tried_in_calm: with_three_tries(&is_calm),
            long_lived: long_lived.map(|(flow, _)| flow.key).collect(),
            findings: outcome.findings(),
        };
        let lost = hidden.lost();
        assert!(lost.is_superset(&hidden.tried_in_calm), "a loss was missed");
        assert!(lost.is_subset(&hidden.tried), "a flow was wrongly called lost");
        assert!(hidden.accused().is_superset(&outlived_all_tries), "a loss was passed");
        assert_eq!(hidden.findings.breaches, Breaches { lost_flows: lost.len() as u64, ..NONE });
        assert_eq!(hidden.findings.survival.lost_flows_still_listed, lost.len());
        hidden
    }

    fn lost(&self) -> BTreeSet<FlowKey> {
        self.findings.survival.lost.iter().copied().collect()
    }

    /// Lost or unjudged: either fails the run.
    fn accused(&self) -> BTreeSet<FlowKey> {
        self.lost().into_iter().chain(self.findings.survival.unjudged.iter().copied()).collect()
    }
}

/// Three tries take two seconds, so the probes can only convict a flow that has that long to live when its turn comes.
#[test]
fn planted_losses_that_the_listing_hides() {
    for carries_per_s in [CALM, A_THIRD] {
        let mut queue = Queue { per_s: carries_per_s, busy_until: 0 };
        let hidden = Hidden::run(BUSY, |frame| queue.admits(frame));
        assert!(!hidden.tried_in_calm.is_empty() && hidden.accused().is_subset(&hidden.tried));
        assert!(carries_per_s != CALM || hidden.lost().is_superset(&hidden.long_lived));
    }
}

/// The drops are too few to explain three unanswered tries, but there is one near most tries. The run misses `loss`, but
/// only by the packets of the lost flows.
#[test]
fn stray_drops_do_not_let_hidden_losses_pass() {
    let mut random = SmallRng::seed_from_u64(0);
    let hidden = Hidden::run(BUSY, |frame| !frame.is_in(AFTER_LOAD) || random.random_bool(0.997));
    assert!(hidden.findings.missed.contains("loss"));
    assert!(hidden.findings.survival.flows_unjudged > 50);
    assert_eq!(hidden.accused(), hidden.tried);
}

#[test]
fn hidden_losses_while_the_sweep_itself_is_overloaded() {
    let overloaded = |workload: &str| {
        let mut queue = Queue { per_s: A_THIRD, busy_until: 0 };
        let hidden = Hidden::run(workload, |frame| !frame.is_in(AFTER_LOAD) || queue.admits(frame));
        assert!(hidden.findings.worst.loss < 0.01 && hidden.findings.missed.contains("probe_tries"));
        assert!(hidden.tried.len() > 50);
        hidden
    };
    // Most flows expire before the overload ends, and their tries show nothing.
    let brief = overloaded(BUSY);
    assert!(brief.accused().len() < brief.tried.len());
    // The lost flows' own retries keep the queue full, so a live flow may have every try dropped, and be unjudged.
    let lasting = overloaded(&BUSY.replace("_s = 5", "_s = 30"));
    assert!(lasting.accused().intersection(&lasting.tried).count() > lasting.tried.len() / 2);
}

#[test]
fn hidden_losses_are_unjudged_if_the_overload_never_ends() {
    let mut random = SmallRng::seed_from_u64(0);
    // No flow expires before it has had all its tries.
    let workload = BUSY.replace("_s = 5", "_s = 100").replace("per_s = 1000", "per_s = 30");
    let hidden = Hidden::run(&workload, |frame| !frame.is_in(AFTER_LOAD) || random.random_bool(0.7));
    assert!(hidden.findings.survival.flows_unjudged > 50);
    assert_eq!(hidden.accused(), hidden.tried);
}

/// The middlebox slows down just as the load ends, so the sweep itself overloads it. The last flows to be tried have
/// only the controls to speak for them.
#[test]
fn no_flow_is_lost_by_probes_that_overload_drops() {
    let mut queue = Queue { per_s: A_THIRD, busy_until: 0 };
    let findings = Rig::new(&BUSY.replace("_s = 5", "_s = 30")).judge(|nat, frame| {
        (!frame.is_in(AFTER_LOAD) || queue.admits(&frame)).then(|| nat.forward(frame)).flatten()
    });
    assert_misses(&findings, &["probe_tries"]);
    assert!(findings.survival.flows_with_probes_dropped > 100);
    assert_eq!(findings.survival.flows_unjudged, 0);
}

#[test]
fn nor_by_random_losses_that_never_end() {
    for seed in 0..5 {
        let mut random = SmallRng::seed_from_u64(seed);
        let findings = Rig::new(QUIET)
            .judge(|nat, frame| nat.forward(frame).filter(|out| !out.is_in(AFTER_LOAD) || random.random()));
        assert_misses(&findings, &["probe_tries"]);
    }
}

/// No flow has answered yet, so there are no controls. Those that answer afterwards show what happened.
#[test]
fn nor_by_expiring_after_three_tries_while_everything_is_dropped() {
    let findings =
        Rig::new(BUSY).judge(|nat, frame| (!frame.is_in(6.05..9.05)).then(|| nat.forward(frame)).flatten());
    assert_misses(&findings, &["probe_tries", "probes_answered"]);
    assert!(findings.survival.flows_with_probes_dropped > findings.survival.flows_swept as u64);
}

/// Every flow is lost, the listings hide that, and none lives long enough for three tries.
#[test]
fn a_run_in_which_most_probed_flows_never_answered_does_not_pass() {
    let findings = Rig::new(&BUSY.replace("_s = 5", "_s = 2"))
        .judge(|nat, frame| (!frame.is_in(AFTER_LOAD)).then(|| nat.forward(frame)).flatten());
    assert_misses(&findings, &["probes_answered"]);
    assert!(findings.survival.flows_swept == 0 && findings.survival.flows_excused > 1000);
}

#[test]
fn a_flow_that_answers_the_third_try_passes_and_one_that_needs_a_fourth_misses_a_limit() {
    let dark_until =
        |end| Rig::new(QUIET).judge(|nat, frame| nat.forward(frame).filter(|out| !out.is_in(6.05..end)));
    let (third, fourth) = (dark_until(8.05), dark_until(9.05));
    assert_passes(&third);
    assert_misses(&fourth, &["probe_tries"]);
    assert!(third.survival.flows_swept > 500 && fourth.survival.flows_with_probes_dropped > 500);
}

#[test]
fn flows_that_are_listed_but_no_longer_lead_out() {
    let flows = Rig::new(QUIET).judge(Nat::forward).survival.flows_swept;
    let findings = Rig::new(QUIET).judge(|nat, frame| {
        nat.forward(frame).filter(|out| out.side == Side::Inside || !out.is_in(AFTER_LOAD))
    });
    assert_eq!((findings.survival.flows_swept, findings.survival.lost_flows_still_listed), (0, flows));
    assert_eq!(findings.breaches, Breaches { lost_flows: flows as u64, ..NONE });
}

#[test]
fn a_flow_whose_first_two_tries_come_late_and_whose_third_is_in_time_passes() {
    let findings = Rig::new(QUIET).judge(|nat, frame| {
        let out = nat.forward(frame)?;
        Some(if out.is_in(6.05..8.05) { out.delayed(1.01) } else { out })
    });
    assert_passes(&findings);
    assert_eq!(findings.survival.flows_swept, Rig::new(QUIET).judge(Nat::forward).survival.flows_swept);
}

/// They are not lost, but nor has any probe counted. The run cannot pass.
#[test]
fn flows_whose_probes_all_come_over_a_second_late_are_unjudged() {
    let late = |delay_s| {
        Rig::new(&QUIET.replace("udp_s = 60", "udp_s = 600").replace("per_s = 10", "per_s = 1")).judge(
            |nat, frame| {
                let out = nat.forward(frame)?;
                Some(if out.is_in(AFTER_LOAD) { out.delayed(delay_s) } else { out })
            },
        )
    };
    let in_time = late(0.99);
    assert_passes(&in_time);
    for findings in [late(1.01), late(1.5)] {
        assert_eq!(
            (findings.breaches, findings.survival.flows_unjudged),
            (NONE, in_time.survival.flows_swept)
        );
    }
}

#[test]
fn flows_are_unjudged_if_the_middlebox_stops_for_good_in_the_middle_of_the_sweep() {
    let findings = Rig::new(QUIET).judge(|nat, frame| nat.forward(frame).filter(|out| out.is_in(0.0..6.15)));
    let (all, survival) = (findings.survival.flows_listed, &findings.survival);
    assert!(survival.flows_swept > 0 && survival.flows_unjudged > 0);
    assert_eq!(survival.flows_swept + survival.flows_unjudged + survival.lost.len(), all);
}

/// The NAT keeps the mapping, so a packet from inside would open the flow again on the same port, with nothing
/// to show that it had been lost.
#[test]
fn a_lost_flow_that_only_a_packet_from_outside_reveals() {
    let mut lost = None;
    let mut outcome = Rig::new(QUIET).play(|nat, frame| {
        if lost.is_none() && frame.is_in(3.0..6.0) {
            lost = nat.list(frame.at).flows.first().copied();
            nat.flows.pop_first();
        }
        nat.forward(frame)
    });
    outcome.listings.iter_mut().for_each(|listing| listing.flows.extend(lost));
    assert_eq!(outcome.findings().breaches, Breaches { lost_flows: 1, ..NONE });
}

fn with_listings(workload: &str, spoil: impl FnOnce(&mut [Listing; 2])) -> Findings {
    let mut outcome = Rig::new(workload).play(Nat::forward);
    spoil(&mut outcome.listings);
    outcome.findings()
}

#[test]
fn a_counter_that_is_too_low_or_too_high_in_either_listing() {
    // The first listing is taken during the sweep, so it may count either of the two probes or not.
    for (which, packets) in [(0, 0), (0, 4), (1, 2), (1, 4)] {
        let findings = with_listings(QUIET, |listings| listings[which].flows[0].packets = packets);
        assert_eq!(findings.breaches, Breaches { counter_behind: 1, ..NONE });
    }
}

/// The flow was free to expire before its shard was read. But it is listed, so what is listed must be right.
#[test]
fn a_wrong_counter_or_port_in_a_last_listing_that_is_read_late() {
    let read_late = |spoil: fn(&mut ListedFlow)| {
        with_listings(QUIET, |[_, last]| {
            // Late enough that no flow is due, and none has been kept waiting.
            *last = Listing::whole(last.flows.clone(), 100 * SECOND, 100 * SECOND);
            spoil(&mut last.flows[0]);
        })
    };
    assert_passes(&read_late(|_| {}));
    assert_eq!(read_late(|flow| flow.packets -= 1).breaches, Breaches { counter_behind: 1, ..NONE });
    assert_eq!(read_late(|flow| flow.packets += 1).breaches, Breaches { counter_behind: 1, ..NONE });
    assert_eq!(read_late(|flow| flow.external.1 += 1).breaches, Breaches { lost_flows: 1, ..NONE });
}

#[test]
fn a_flow_that_answers_its_probes_but_is_missing_from_a_listing() {
    let missing_from =
        |which: usize| with_listings(QUIET, |listings| _ = listings[which].flows.remove(0)).breaches;
    assert_eq!(missing_from(0), Breaches { counter_behind: 1, ..NONE });
    assert_eq!(missing_from(1), Breaches { lost_flows: 1, ..NONE });
}

#[test]
fn a_flow_that_is_listed_on_another_port() {
    let findings = with_listings(QUIET, |[first, _]| first.flows[0].external.1 += 1);
    assert_eq!(findings.breaches, Breaches { remapped: 1, ..NONE });
}

/// No probe is sent after a FIN or RST, so only the listing can show these.
#[test]
fn a_closed_connection_that_is_forgotten_or_moved_before_its_time() {
    let closed = r#"timeouts.tcp_transitory_s = 60
        phase = [{ seconds = 3 }, { seconds = 1, load = 0 }]
        connections_per_s = 10
        class = [{ name = "brief", proto = "tcp", share = 1, packets = [[0, 1]], gap_ms = 1, end = { rst = 1 } }]"#;
    let findings = with_listings(closed, |[first, _]| {
        first.flows.remove(0);
        first.flows[0].external.0 += 1;
    });
    assert_eq!((findings.breaches, findings.survival.flows_swept), (Breaches { lost_flows: 2, ..NONE }, 0));
}

#[test]
fn each_flow_is_held_to_the_time_at_which_its_own_shard_was_read() {
    let mut outcome = Rig::new(BUSY).play(Nat::forward);
    let [first, last] = &mut outcome.listings;
    let (all, shard_of) = (first.flows.len(), |address: u32| address as usize % 2);
    first.flows.retain(|flow| shard_of(flow.key.inside.0) == 0);
    first.flows.extend(last.flows.iter().filter(|flow| shard_of(flow.key.inside.0) == 1));
    (first.read_by, first.shard_of) = (vec![Some(first.began), Some(last.began)], Arc::new(shard_of));
    let findings = outcome.findings();
    assert_passes(&findings);
    assert!((all / 2..all).contains(&findings.survival.flows_listed));
}

#[test]
fn the_flows_of_a_shard_that_cannot_be_listed_are_unjudged() {
    let flows = Rig::new(QUIET).judge(Nat::forward).survival.flows_listed;
    let unjudged = |unread: &[usize]| {
        let findings =
            with_listings(QUIET, |listings| unread.iter().for_each(|&at| listings[at].read_by = vec![None]));
        assert_eq!(findings.breaches, NONE);
        findings.survival.flows_unjudged
    };
    assert!(unjudged(&[0, 1]) >= flows && unjudged(&[1]) >= flows);
    // All but a few that were about to expire have been probed, and so are in the last listing.
    assert!(unjudged(&[0]) < 5);
}

#[test]
fn so_are_those_that_expire_while_a_slow_listing_keeps_them_waiting() {
    let slow = |listing: &mut Listing| *listing = Listing::whole(Vec::new(), listing.began, 100 * SECOND);
    let findings = with_listings(QUIET, |listings| listings.iter_mut().for_each(slow));
    assert_eq!(findings.breaches, NONE);
    assert!(findings.survival.flows_unjudged > 500);
}

/// The odd subscribers' shard forwards nothing after the load, while the other goes on. `spoil` is given its listings.
fn with_a_hung_shard(spoil: impl FnOnce(&mut [Listing; 2])) -> Findings {
    let shard_of = |address: u32| address as usize % 2;
    let mut outcome = Rig::new(QUIET).play(|nat, frame| {
        // The sweep sends from inside only once a probe from outside has come through.
        let is_hung = |out: &Frame| {
            out.side == Side::Inside && shard_of(Parsed::new(&out.bytes).unwrap().destination.0) == 1
        };
        nat.forward(frame).filter(|out| !(out.is_in(AFTER_LOAD) && is_hung(out)))
    });
    for listing in &mut outcome.listings {
        (listing.read_by, listing.shard_of) = (listing.read_by.repeat(2), Arc::new(shard_of));
    }
    spoil(&mut outcome.listings);
    outcome.findings()
}

fn stall(listing: &mut Listing, shard: usize) {
    listing.stalled.insert(shard, "its owner is down".to_owned());
}

#[test]
fn the_silent_flows_of_a_stalled_shard_are_not_called_lost_and_still_fail_the_run() {
    // It must be that very shard which the middlebox says is stalled.
    let silent = with_a_hung_shard(|listings| stall(&mut listings[1], 0)).survival.lost;
    assert!(silent.len() > 100);
    for (which, is_listed) in [(0, true), (1, true), (1, false)] {
        let Findings { breaches, survival, .. } = with_a_hung_shard(|listings| {
            stall(&mut listings[which], 1);
            listings.iter_mut().for_each(|listing| _ = listing.read_by[1].take_if(|_| !is_listed));
        });
        assert_eq!((breaches, survival.flows_stalled), (NONE, silent.len()));
        assert!(silent.iter().all(|flow| survival.unjudged.contains(flow)));
        assert!(!is_listed || survival.unjudged_example.unwrap().ends_with("its owner is down"));
    }
}

#[test]
fn a_stall_excuses_no_flow_that_is_missing_or_miscounted() {
    let findings = with_a_hung_shard(|[first, last]| {
        stall(last, 1);
        let mut hung = (0..last.flows.len()).filter(|&at| last.flows[at].key.inside.0 % 2 == 1);
        let (miscounted, missing) = (hung.next().unwrap(), hung.next().unwrap());
        last.flows[miscounted].packets = 0;
        last.flows.remove(missing);
        stall(first, 1);
    });
    assert_eq!(findings.breaches, Breaches { lost_flows: 1, counter_behind: 1, ..NONE });
}
