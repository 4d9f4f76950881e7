//! With a part beside each node, and a judge on each machine, every wrong answer is caught as one judge would catch it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use keel_load::frame::End;
use keel_load::{
    Breaches, Conditions, Division, Findings, FlowKey, Listing, SERVERS, Scenario, Side, Verdict,
};

use crate::breaches::{NONE, QUIET};
use crate::nat::Nat;
use crate::parsed::Parsed;
use crate::rig::{Frame, Outcome, Rig, assert_near, assert_passes};

const PARTS: usize = 4;
const SHARDS: usize = 8;

/// The tests' NAT gives out one address to all. So its ports are judged on one machine, and most of its flows on others.
fn shard_of(address: u32) -> usize {
    address as usize % SHARDS
}

fn home_of(address: u32) -> usize {
    shard_of(address) % PARTS
}

/// Each part has its own servers.
fn driver_of(flow: &FlowKey) -> usize {
    (0..PARTS).find(|&part| Scenario::share(&SERVERS, part, PARTS).contains(&flow.remote.0)).unwrap()
}

fn is_witness(flow: &FlowKey) -> bool {
    driver_of(flow) != home_of(flow.inside.0)
}

fn divided(changes: &str, witness_share: f64) -> Rig {
    let mut rig = Rig::new(changes);
    let homes = (0..SHARDS as u32).map(home_of).collect();
    let shard_of = Arc::new(|_, address: std::net::Ipv4Addr| Some(shard_of(address.into())));
    rig.division = Some(Division { parts: PARTS, homes, shard_of, witness_share });
    rig
}

/// Each machine is dealt the flows of its own shards, and lists only those.
fn judge_on_each_machine(Outcome { scenario, mut record, listings, .. }: Outcome) -> Findings {
    let dealt = record.deal_flows(PARTS, |_, address| home_of(address));
    let (conditions, mut verdict) = (Conditions::new(&scenario, &record, 0), Verdict::default());
    for (part, flows) in dealt.into_iter().enumerate() {
        let own = |Listing { began, mut flows, read_by, stalled, .. }| {
            flows.retain(|flow| home_of(flow.key.inside.0) == part);
            let read_by = (0..PARTS).map(|home| read_by[0].filter(|_| home == part)).collect();
            Listing { began, flows, read_by, stalled, shard_of: Arc::new(home_of) }
        };
        verdict.merge(Verdict::new(flows, Some(listings.clone().map(own)), &conditions));
    }
    Findings::with_verdict(&scenario, record, verdict)
}

/// Plays flows of one packet each. Before each is opened, `sabotage` is shown it, until it says that it has struck.
fn with_one_fault(mut sabotage: impl FnMut(&mut Nat, FlowKey) -> bool) -> Findings {
    let mut struck = false;
    let outcome = divided(QUIET, 0.25).play(|nat, frame| {
        let Parsed { source, destination, .. } = Parsed::new(&frame.bytes).unwrap();
        let flow = FlowKey { inside: source, remote: destination, tcp: false };
        struck = struck || frame.side == Side::Inside && frame.is_in(0.0..6.0) && sabotage(nat, flow);
        nat.forward(frame)
    });
    assert!(struck);
    judge_on_each_machine(outcome)
}

/// Some flow that the NAT has, which is a witness or is not.
fn find(nat: &Nat, witness: bool) -> Option<FlowKey> {
    nat.flows.keys().copied().find(|flow| is_witness(flow) == witness)
}

#[test]
fn a_correct_nat_passes_and_as_many_flows_are_judged_as_by_one_judge() {
    let rig = divided("hostile = [{ kind = 'unsolicited', per_s = 200 }]", 0.25);
    let (apart, together) = (judge_on_each_machine(rig.play(Nat::forward)), rig.judge(Nat::forward));
    assert_passes(&apart);
    assert_near(apart.connections_per_s, 200.0, 0.1);
    let judged = |found: &Findings| (found.survival.flows_listed, found.survival.flows_swept);
    assert_eq!(judged(&apart), judged(&together));
    assert!(apart.survival.flows_listed > 300, "{:?}", apart.survival);
}

#[test]
fn each_subscriber_has_one_driver_and_each_shard_has_witnesses_on_two_other_machines() {
    let changes = "subscribers = 20000\nconnections_per_s = 5000\nskew = [[0.001, 0.3], [0.999, 0.7]]";
    let mut flows = BTreeSet::new();
    divided(changes, 0.01).play(|nat, frame: Frame| {
        let Parsed { source: inside, destination: remote, .. } = Parsed::new(&frame.bytes).unwrap();
        flows.extend((frame.side == Side::Inside).then_some(FlowKey { inside, remote, tcp: false }));
        nat.forward(frame)
    });
    let mut drivers = BTreeMap::new();
    for flow in &flows {
        assert_eq!(*drivers.entry(flow.inside.0).or_insert(driver_of(flow)), driver_of(flow), "{flow}");
    }
    for shard in 0..SHARDS {
        let all = || flows.iter().filter(|flow| shard_of(flow.inside.0) == shard);
        let share = all().filter(|flow| is_witness(flow)).count() as f64 / all().count() as f64;
        assert!((0.01..0.3).contains(&share), "witnesses have {share} of shard {shard}");
        assert_eq!(all().map(driver_of).collect::<BTreeSet<_>>().len(), 3);
    }
}

#[test]
fn a_lost_flow() {
    for witness in [false, true] {
        let mut lost = None;
        let findings = with_one_fault(|nat, _| {
            lost = find(nat, witness);
            lost.is_some_and(|flow| nat.flows.remove(&flow).is_some())
        });
        assert_eq!(findings.breaches, Breaches { lost_flows: 1, ..NONE });
        assert_eq!(findings.survival.lost, [lost.unwrap()]);
    }
}

#[test]
fn a_lost_witness_that_is_still_listed() {
    let mut lost = None;
    let outcome = divided(QUIET, 0.25).play(|nat, frame| {
        lost = lost.or(find(nat, true));
        let is_for_it = |flow: FlowKey| Parsed::new(&frame.bytes).unwrap().source == flow.remote;
        if lost.is_some_and(is_for_it) { None } else { nat.forward(frame) }
    });
    let findings = judge_on_each_machine(outcome);
    assert_eq!(findings.breaches, Breaches { lost_flows: 1, ..NONE });
    assert_eq!(findings.survival.lost_flows_still_listed, 1);
}

#[test]
fn a_changed_mapping() {
    for witness in [false, true] {
        let findings = with_one_fault(|nat, _| {
            let external = find(nat, witness).and_then(|flow| nat.externals.get_mut(&(false, flow.inside)));
            external.map(|(_, port): &mut End| *port = u16::MAX).is_some()
        });
        // Its outbound probe shows the change to its driver, and the listing shows it to its judge.
        assert_eq!(findings.breaches, Breaches { remapped: 1, lost_flows: 1, ..NONE });
    }
}

#[test]
fn one_port_for_the_flows_of_two_parts_whose_survival_two_machines_judge() {
    // Several times, since the two flows of one pair might come before the same judge by chance.
    const PAIRS: usize = 10;
    let mut paired = BTreeSet::new();
    let findings = with_one_fault(|nat, new| {
        let is_apart = |old: &FlowKey| {
            driver_of(old) != driver_of(&new) && home_of(old.inside.0) != home_of(new.inside.0)
        };
        let Some(&old) = nat.flows.keys().find(|old| is_apart(old) && !paired.contains(*old)) else {
            return false;
        };
        nat.externals.insert((false, new.inside), nat.externals[&(false, old.inside)]);
        paired.extend([old, new]);
        paired.len() == 2 * PAIRS
    });
    assert_eq!(findings.breaches.duplicate_port, PAIRS as u64);
}
