//! Changes of policy in a running cluster.

use std::collections::BTreeSet;
use std::sync::Arc;

use keel_functions::DropReason::{NoFlow, Quota, Rule};
use keel_functions::{Plan, Policy};
use keel_state::{ShardId, Slot};

use crate::rig::{Rig, settings};
use crate::wire::{CLIENT, SERVER, subscriber, udp, with_port};

const SHARDS: u16 = 2;

fn steps(running: &Plan, changes: &str) -> Result<Vec<Policy>, String> {
    Policy::steps(running, &Plan::new(settings(changes), SHARDS).unwrap()).map_err(|error| error.to_string())
}

/// Only the owner hears of it.
fn apply(rig: &mut Rig, changes: &str) -> Arc<Plan> {
    let running = rig.pair.owner().function().plan().clone();
    let plan = Arc::new(running.with_policy(steps(&running, changes).unwrap().last().unwrap()).unwrap());
    rig.pair.transact(ShardId(0), |function, _| function.set_plan(plan.clone()));
    plan
}

fn end_flows(rig: &mut Rig, is_chosen: impl Fn(&keel_functions::Flow) -> bool) {
    for shard in (0..SHARDS).map(ShardId) {
        let records = rig.pair.owner().store(shard).unwrap().records_from(Slot(0));
        for flow in records.map(|(_, flow)| *flow).filter(&is_chosen).collect::<Vec<_>>() {
            rig.pair.transact(shard, |function, state| assert!(function.end(state, &flow)));
        }
    }
}

#[test]
fn flows_keep_their_verdict_until_they_are_judged_again() {
    let pool = "nat.pool = ['198.18.0.0/31']\n";
    let mut rig = Rig::sharded(SHARDS, pool);
    let (external, mail) = (rig.open(CLIENT).unwrap(), with_port(SERVER, 25));
    let for_mail = rig.outbound(&udp(CLIENT, mail)).unwrap();
    let changes =
        "firewall.rules = [{ action = 'drop', destination_ports = '25' }]\nsubscribers.flow_limit = 2";
    let plan = apply(&mut rig, &format!("{pool}{changes}"));
    assert_eq!(rig.inbound(&udp(mail, for_mail)), Ok(CLIENT));
    assert_eq!(
        [mail, SERVER].map(|to| rig.outbound(&udp(with_port(CLIENT, 1), to))),
        [Err(Rule), Err(Quota)]
    );
    let narrower =
        Plan::new(settings(&format!("{pool}subscribers.prefixes = ['100.65.0.0/16']")), SHARDS).unwrap();
    assert!(rig.records().iter().all(|flow| narrower.forbids(flow)));
    end_flows(&mut rig, |flow| plan.forbids(flow));
    assert_eq!(
        [rig.inbound(&udp(mail, for_mail)), rig.inbound(&udp(SERVER, external))],
        [Err(NoFlow), Ok(CLIENT)]
    );
}

#[test]
fn the_whole_pool_is_replaced_and_a_backup_needs_no_word_of_it() {
    let mut rig = Rig::sharded(SHARDS, "nat.pool = ['198.18.0.0/30']");
    let open = |rig: &mut Rig, hosts: std::ops::Range<u32>, port| -> Vec<_> {
        hosts.map(|host| rig.open(subscriber(host, port)).unwrap()).collect()
    };
    let networks = |ends: &[std::net::SocketAddrV4]| {
        ends.iter().map(|end| end.ip().octets()[2]).collect::<BTreeSet<_>>()
    };
    let old = open(&mut rig, 0..20, 1);
    let plan = apply(&mut rig, "nat.pool = ['198.18.1.0/30', '198.18.2.7']");
    let new = open(&mut rig, 20..60, 1);
    assert_eq!((networks(&open(&mut rig, 0..20, 2)), networks(&new)), ([0].into(), [1, 2].into()));

    rig.pair.take_over();
    rig.pair.transact(ShardId(0), |function, _| function.set_plan(plan.clone()));
    for (host, external) in (0..).zip(old.iter().chain(&new)) {
        assert_eq!(rig.inbound(&udp(SERVER, *external)), Ok(subscriber(host, 1)));
    }
    end_flows(&mut rig, |flow| plan.is_retired(*flow.external().ip()));
    assert_eq!(networks(&open(&mut rig, 0..20, 1)), [1, 2].into());
    assert_eq!(rig.records().len(), 60);

    apply(&mut rig, "nat.pool = ['198.18.0.0/30']");
    assert_eq!(networks(&open(&mut rig, 60..80, 1)), [0].into());
}

#[test]
fn a_pool_that_does_not_suit_the_shards_is_refused() {
    let running = Plan::new(settings("nat.pool = ['198.18.0.0/30']"), SHARDS).unwrap();
    for (changes, words) in [
        ("nat.pool = ['198.18.0.0/31']", "would leave shard 1 with no address"),
        ("nat.pool = ['198.18.0.0/24']", "would add more than 22 addresses to shard 0"),
        ("nat.pool = ['198.18.1.0/31']\nsubscribers.prefixes = ['198.18.0.0/24']", "overlaps"),
    ] {
        let error = steps(&running, changes).unwrap_err();
        assert!(error.contains(words), "{error}");
    }
    assert_eq!(steps(&running, "nat.pool = ['198.18.0.0/29']").unwrap().len(), 2);
}
