//! The ports of a retired address rest like any others, and do not keep their subscriber there.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddrV4;

use keel_functions::DropReason::{NoFlow, PoolFull, SpoofedSource};
use keel_functions::{AddressRange, Outcome, Plan, Policy};
use keel_state::{ShardId, Side};
use rand::prelude::*;

use crate::explain::explain;
use crate::rig::{Rig, settings};
use crate::wire::{SERVER, subscriber, udp};

const MAPPINGS: [&str; 2] = ["nat.mapping = 'per-flow'", "nat.mapping = 'endpoint-independent'"];
const TWO_PORTS: &str = "nat.first_port = 65534\nnat.port_block = 1";
const NEW_POOL: &str = "nat.pool = ['198.18.0.9']";

#[test]
fn nobody_gets_a_port_before_it_has_rested_even_if_the_address_is_put_back() {
    for mapping in MAPPINGS {
        let base = format!("{mapping}\n{TWO_PORTS}\n");
        let mut rig = Rig::new(&base);
        let [freed, _] = [1, 2].map(|n| rig.open(subscriber(n, 1)).unwrap());
        rig.apply(&format!("{base}{NEW_POOL}"));
        rig.end_flows(|flow| flow.external() == freed);
        assert_eq!(rig.open(subscriber(2, 2)), Err(PoolFull), "it stays, for the sake of its first flow");
        assert_ne!(rig.open(subscriber(1, 1)).unwrap().ip(), freed.ip(), "it has none left there");
        rig.take_over();
        rig.apply(&base);
        rig.wait(119.0);
        assert_eq!(
            (rig.open(subscriber(3, 1)), rig.inbound(&udp(SERVER, freed))),
            (Err(PoolFull), Err(NoFlow))
        );
        rig.wait(2.0);
        assert_eq!(rig.open(subscriber(3, 1)), Ok(freed));
    }
}

#[test]
fn an_address_is_anybody_elses_once_nobody_is_left_on_it() {
    // One that the cluster was founded with, and one that was added.
    for (first, gone) in [("", "198.18.0.1"), ("nat.pool = ['198.18.5.5']", "198.18.5.5")] {
        let mut rig = Rig::new("");
        rig.apply(first);
        let (server, left) =
            (SocketAddrV4::new(gone.parse().unwrap(), 80), rig.open(subscriber(1, 1)).unwrap());
        assert_eq!(left.ip(), server.ip());
        rig.apply(NEW_POOL);
        let external = rig.open(subscriber(2, 1)).unwrap();
        // While the flow lives, and while its port rests.
        for seconds in [301.0, 121.0] {
            assert_eq!(rig.release().draining(), [gone.parse().unwrap()]);
            assert_eq!(rig.outcome(Side::Inside, &udp(subscriber(2, 2), server)).0, []);
            assert_eq!(rig.inbound(&udp(server, external)), Err(SpoofedSource));
            rig.wait(seconds);
        }
        let plan = rig.release();
        assert_eq!((plan.draining(), plan.routes_to(ShardId(0))), (vec![], vec![]));
        rig.apply(&format!("{NEW_POOL}\ntimeouts.icmp_s = 9"));
        let external = rig.outbound(&udp(subscriber(2, 3), server)).unwrap();
        assert_eq!(rig.inbound(&udp(server, external)), Ok(subscriber(2, 3)));

        // Every node must take it for the cluster's again before any gives it out.
        let back = format!("nat.pool = ['{gone}']");
        let steps = Policy::steps(&plan, &Plan::new(settings(&back), 1).unwrap()).unwrap();
        let between = plan.with_policy(&steps[0]).unwrap();
        assert_eq!(between.draining(), [gone.parse().unwrap()]);
        rig.apply(&back);
        assert_eq!(rig.open(subscriber(3, 1)).unwrap().ip(), server.ip());
        assert_eq!(rig.inbound(&udp(server, external)), Err(SpoofedSource));
    }
}

/// An explanation is undone, and that includes setting a resting record aside.
fn explain_and_open(rig: &mut Rig, from: SocketAddrV4) {
    let before = rig.records();
    let explained = explain(rig, Side::Inside, &udp(from, SERVER)).outcome;
    assert_eq!(rig.records(), before);
    match (explained, rig.open(from)) {
        (Outcome::Forwarded { source, port_is_drawn, .. }, Ok(external)) => {
            assert!(source == external.into() || port_is_drawn && source.ip() == *external.ip());
        }
        (explained, opened) => assert!(matches!(explained, Outcome::Dropped { .. }) && opened.is_err()),
    }
}

#[test]
fn ports_rest_and_subscribers_keep_to_one_address_however_the_pool_changes() {
    let pools = ["'198.18.0.1'", "'198.18.0.2'", "'198.18.0.3'", "'198.18.0.1-198.18.0.3'"];
    for seed in 0..40 {
        let random = &mut StdRng::seed_from_u64(seed);
        let base = format!(
            "{}\nnat.first_port = 65512\nnat.port_block = 3\nnat.port_rest_s = 20\ntimeouts.udp_s = 9\nflows.max = 200\n",
            MAPPINGS[seed as usize % 2]
        );
        let mut rig = Rig::new(&base);
        // Who had each port last, and the last second in which it was seen in use.
        let (mut users, mut now) = (BTreeMap::<SocketAddrV4, (SocketAddrV4, u32)>::new(), 0);
        for _ in 0..500 {
            match random.random_range(0..20) {
                0 => _ = rig.apply(&format!("{base}nat.pool = [{}]", pools.choose(random).unwrap())),
                1 => rig.take_over(),
                2 => {
                    let plan = rig.pair.owner().function().plan().clone();
                    rig.end_flows(|flow| plan.is_retired(*flow.external().ip()));
                }
                3..9 => {
                    rig.wait(1.0);
                    now += 1;
                }
                _ => explain_and_open(
                    &mut rig,
                    subscriber(random.random_range(0..5), random.random_range(0..4)),
                ),
            }
            let mut addresses = BTreeSet::new();
            for flow in rig.records().iter().filter(|it| it.is_flow() && !it.is_resting()) {
                addresses.insert((*flow.inside().ip(), *flow.external().ip()));
                if let Some((last, seen)) = users.insert(flow.external(), (flow.inside(), now)) {
                    assert!(last == flow.inside() || now - seen >= 20, "seed {seed}: no rest for {flow:?}");
                }
            }
            let subscribers: BTreeSet<_> = addresses.iter().map(|(subscriber, _)| subscriber).collect();
            assert_eq!(subscribers.len(), addresses.len(), "seed {seed}: {addresses:?}");
        }
        (0..2).for_each(|_| rig.wait(21.0));
        assert_eq!(rig.records(), [], "seed {seed}");
    }
}

#[test]
fn a_large_range_that_is_vacated_in_many_pieces_leaves_the_policy_small() {
    let founded = Plan::new(settings("nat.pool = ['198.18.0.0/15', '198.20.1.0/24']"), 3).unwrap();
    let steps =
        Policy::steps(&founded, &Plan::new(settings("nat.pool = ['198.21.0.0/24']"), 3).unwrap()).unwrap();
    let mut plan = founded.with_policy(steps.last().unwrap()).unwrap();
    let (whole, pieces) = (plan.draining(), |plan: &Plan| plan.draining().len());
    let (first, apart) = (whole[0].first().to_bits(), whole[1]);
    // Two addresses in every four, and then a third.
    for [from, to] in [[0u32, 1], [2, 2]] {
        let piece =
            |n: u32| AddressRange::new((first + 4 * n + from).into(), (first + 4 * n + to).into()).unwrap();
        let vacated: Vec<_> = (0..1 << 15).map(piece).chain([apart]).collect();
        plan = plan.with_policy(&Policy::releasing(&plan, &vacated)).unwrap();
        assert!(pieces(&plan) <= 1025, "{} pieces", pieces(&plan));
        assert!(!plan.draining().contains(&apart));
    }
    assert_eq!(pieces(&plan.with_policy(&Policy::releasing(&plan, &plan.draining())).unwrap()), 0);
}

#[test]
fn a_retired_address_can_be_the_fullest_unless_it_is_excluded() {
    for (is_excluded, fullest) in [(false, 0.5), (true, 0.0)] {
        let (ports, both) =
            ("nat.first_port = 65528\n nat.port_block = 4\n", "nat.pool = ['198.18.0.0/31']\n");
        let mut rig = Rig::new(&format!("{ports}{both}"));
        let address = *rig.open(crate::wire::CLIENT).unwrap().ip();
        let plan = rig.apply(&match is_excluded {
            true => format!("{ports}{both} nat.exclude = ['{address}']"),
            false => format!("{ports} nat.pool = ['198.18.0.{}']", address.octets()[3] ^ 1),
        });
        let usage =
            rig.pair.owner().store(Default::default()).unwrap().derived().usage(&plan, Default::default());
        assert_eq!((usage.blocks, usage.blocks_taken, usage.fullest_address), (2, 0, fullest));
    }
}
