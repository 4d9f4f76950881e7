//! Changes of policy in a running cluster.

use std::collections::BTreeSet;

use keel_functions::DropReason::{NoFlow, NotASubscriber, NotInPool, OldPolicy, Quota, Rule};
use keel_functions::{Plan, Policy, Protocol};
use keel_state::ShardId;

use crate::rig::{Rig, settings};
use crate::wire::{CLIENT, SERVER, Tcp, ping, pong, subscriber, udp, with_port};

const SHARDS: u16 = 2;

fn steps(running: &Plan, changes: &str) -> Result<Vec<Policy>, String> {
    Policy::steps(running, &Plan::new(settings(changes), SHARDS).unwrap()).map_err(|error| error.to_string())
}

#[test]
fn flows_keep_their_verdict_until_they_are_judged_again() {
    let pool = "nat.pool = ['198.18.0.0/31']\n";
    let mut rig = Rig::sharded(SHARDS, pool);
    let (external, mail) = (rig.open(CLIENT).unwrap(), with_port(SERVER, 25));
    let for_mail = rig.outbound(&udp(CLIENT, mail)).unwrap();
    let changes =
        "firewall.rules = [{ action = 'drop', destination_ports = '25' }]\nsubscribers.flow_limit = 2";
    let plan = rig.apply(&format!("{pool}{changes}"));
    assert_eq!(rig.inbound(&udp(mail, for_mail)), Ok(CLIENT));
    assert_eq!(
        [mail, SERVER].map(|to| rig.outbound(&udp(with_port(CLIENT, 1), to))),
        [Err(Rule), Err(Quota)]
    );
    let narrower =
        Plan::new(settings(&format!("{pool}subscribers.prefixes = ['100.65.0.0/16']")), SHARDS).unwrap();
    let shard = plan.shard_of_subscriber(*CLIENT.ip());
    assert!(rig.records().iter().all(|flow| narrower.forbids(shard, flow)));
    rig.end_flows(|flow| plan.forbids(shard, flow));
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
    let plan = rig.apply("nat.pool = ['198.18.1.0/30', '198.18.2.7']");
    let new = open(&mut rig, 20..60, 1);
    assert_eq!((networks(&open(&mut rig, 0..20, 2)), networks(&new)), ([0].into(), [1, 2].into()));

    rig.take_over();
    for (host, external) in (0..).zip(old.iter().chain(&new)) {
        assert_eq!(rig.inbound(&udp(SERVER, *external)), Ok(subscriber(host, 1)));
    }
    rig.end_flows(|flow| plan.is_retired(*flow.external().ip()));
    assert_eq!(networks(&open(&mut rig, 0..20, 1)), [1, 2].into());
    assert_eq!((rig.live_flows(), rig.records().len()), (60, 100), "the old ports rest");

    rig.apply("nat.pool = ['198.18.0.0/30']");
    assert_eq!(networks(&open(&mut rig, 60..80, 1)), [0].into());
}

/// As in a shard that a node without that policy has started afresh.
#[test]
fn a_table_takes_any_number_of_addresses_that_it_was_not_made_for() {
    let with_pool = |pool| format!("nat = {{ pool = ['{pool}'], first_port = 65535, port_block = 1 }}");
    let mut rig = Rig::sharded(1, &with_pool("198.18.0.0/32"));
    rig.apply(&with_pool("198.18.0.0/25"));
    let externals: Vec<_> = (0..128).map(|host| rig.open(subscriber(host, 1)).unwrap()).collect();
    rig.take_over();
    for (host, external) in (0..).zip(externals) {
        assert_eq!(rig.inbound(&udp(SERVER, external)), Ok(subscriber(host, 1)));
    }
}

#[test]
fn a_pool_that_does_not_suit_the_shards_is_refused() {
    let running = Plan::new(settings("nat.pool = ['198.18.0.0/30']"), SHARDS).unwrap();
    for (changes, words) in [
        ("nat.pool = ['198.18.0.0/31']", "would leave shard 1 with no address"),
        ("nat.pool = ['198.20.0.0/15']", "would add more than 65534 addresses to shard 0"),
        ("nat.pool = ['198.18.1.0/31']\nsubscribers.prefixes = ['198.18.0.0/24']", "overlaps"),
    ] {
        let error = steps(&running, changes).unwrap_err();
        assert!(error.contains(words), "{error}");
    }
    assert_eq!(steps(&running, "nat.pool = ['198.18.0.0/29']").unwrap().len(), 2);
}

#[test]
fn a_change_of_the_pool_that_was_cut_short_still_waits_before_it_gives_addresses_out() {
    let (larger, address) = ("nat.pool = ['198.18.0.0/29']", [198, 18, 0, 7].into());
    let mut running = Plan::new(settings("nat.pool = ['198.18.0.0/30']"), SHARDS).unwrap();
    for _ in 0..2 {
        let steps = steps(&running, larger).unwrap();
        let gives_out = |step| running.with_policy(step).unwrap().gives_out(address);
        assert_eq!(steps.iter().map(gives_out).collect::<Vec<_>>(), [false, true]);
        running = running.with_policy(&steps[0]).unwrap();
    }
    running = running.with_policy(&steps(&running, larger).unwrap()[1]).unwrap();
    assert_eq!(steps(&running, larger).unwrap().len(), 1);
}

#[test]
fn a_node_that_knows_of_a_later_policy_keeps_its_flows_and_opens_none_until_it_has_it() {
    let mut rig = Rig::new("");
    let external = rig.open(CLIENT).unwrap();
    rig.open_and_close(CLIENT).unwrap();
    rig.pair.transact(ShardId(0), |function, _| function.require_policy(1));
    assert_eq!(rig.inbound(&udp(SERVER, external)), Ok(CLIENT));
    let openings = [udp(with_port(CLIENT, 1), SERVER), Tcp::syn(900).between(CLIENT, SERVER)];
    assert_eq!(openings.each_ref().map(|packet| rig.outbound(packet)), [Err(OldPolicy); 2]);
    rig.apply("");
    assert!(openings.iter().all(|packet| rig.outbound(packet).is_ok()));
}

const BYPASS: &str = "nat.bypass = [{ destination = '192.0.2.0/24' }]";

#[test]
fn a_bypassed_flow_outlives_the_last_bypass_in_both_directions() {
    let mut rig = Rig::new(BYPASS);
    for opening in [udp(CLIENT, SERVER), ping(CLIENT, SERVER), Tcp::syn(0).between(CLIENT, SERVER)] {
        assert_eq!(rig.outbound(&opening), Ok(CLIENT));
    }
    rig.apply("");
    rig.take_over();
    for answer in [udp(SERVER, CLIENT), pong(SERVER, CLIENT), Tcp::syn(0).ack(1).between(SERVER, CLIENT)] {
        assert_eq!(rig.inbound(&answer), Ok(CLIENT));
    }
    assert_eq!(rig.open(CLIENT), Ok(CLIENT));
    assert_eq!(rig.inbound(&udp(SERVER, with_port(CLIENT, 1))), Err(NotInPool), "and lets in no other");
}

#[test]
fn a_new_connection_does_not_inherit_a_bypass_that_is_gone() {
    for mapping in ["", "nat.mapping = 'endpoint-independent'\n"] {
        let mut rig = Rig::new(&format!("{mapping}{BYPASS}"));
        rig.open_and_close(CLIENT).unwrap();
        rig.apply(mapping);
        let external = rig.outbound(&Tcp::syn(900).between(CLIENT, SERVER)).unwrap();
        assert_ne!(external.ip(), CLIENT.ip());
        rig.take_over();
        assert_eq!(rig.inbound(&Tcp::syn(0).ack(901).between(SERVER, external)), Ok(CLIENT));
        assert_eq!(rig.live_flows(), 1);
    }
}

#[test]
fn a_translated_flow_outlives_a_new_bypass_in_both_directions() {
    let mut rig = Rig::new("");
    let external = rig.open(CLIENT).unwrap();
    rig.apply(BYPASS);
    assert_eq!((rig.open(CLIENT), rig.inbound(&udp(SERVER, external))), (Ok(external), Ok(CLIENT)));
}

#[test]
fn nothing_opens_to_a_subscriber_whose_prefix_is_gone() {
    let open = "nat = { mapping = 'endpoint-independent', filtering = 'endpoint-independent' }\n";
    let mut rig = Rig::new(open);
    let external = rig.open(CLIENT).unwrap();
    rig.apply(&format!("{open}subscribers.prefixes = ['100.65.0.0/16']"));
    assert_eq!(rig.open(CLIENT), Err(NotASubscriber));
    assert_eq!(rig.inbound(&udp(with_port(SERVER, 9), external)), Err(NoFlow));
}

#[test]
fn a_flow_is_forbidden_once_its_remote_end_is_a_subscriber() {
    let mut rig = Rig::new("");
    rig.open(CLIENT).unwrap();
    let plan = rig.apply("subscribers.prefixes = ['100.64.0.0/10', '192.0.2.0/24']");
    assert!(plan.forbids(ShardId(0), &rig.records()[0]));
}

#[test]
fn the_limits_change_in_a_running_cluster() {
    let mut rig = Rig::new("");
    rig.open(CLIENT).unwrap();
    rig.apply(
        "subscribers = { flow_limit = 5, closed_limit = 7, new_flows_per_s = 9 }\nflows.inbound_share = 0",
    );
    let room =
        crate::explain::explain(&mut rig, keel_state::Side::Inside, &udp(CLIENT, SERVER)).room.unwrap();
    assert_eq!((room.closed_limit, room.new_flows_per_s, room.shard_inbound_limit), (7, 9, 0));
}

#[test]
fn a_new_flow_is_not_translated_because_an_ended_one_was() {
    for mapping in ["", "nat.mapping = 'endpoint-independent'\n"] {
        let mut rig = Rig::new(mapping);
        let killed = rig.open(CLIENT).unwrap();
        rig.open_and_close(CLIENT).unwrap();
        rig.apply(&format!("{mapping}{BYPASS}"));
        rig.end_flows(|flow| flow.protocol() == Protocol::Udp);
        assert_eq!(rig.open(CLIENT), Ok(CLIENT), "{mapping}");
        assert_eq!(rig.outbound(&Tcp::syn(900).between(CLIENT, SERVER)), Ok(CLIENT), "{mapping}");
        rig.take_over();
        assert_eq!(rig.inbound(&Tcp::syn(0).ack(901).between(SERVER, CLIENT)), Ok(CLIENT));
        assert_eq!(rig.inbound(&udp(SERVER, killed)), Err(NoFlow));
        for (seconds, resting) in [(119.0, 2), (2.0, 0)] {
            rig.wait(seconds);
            assert_eq!(rig.records().iter().filter(|it| it.is_resting()).count(), resting, "{mapping}");
        }
        assert_eq!((rig.live_flows(), rig.records().len()), (2, 2));
    }
}

#[test]
fn without_a_nat_the_pool_in_the_file_is_no_change() {
    let running = Plan::new(settings("nat.enabled = false"), SHARDS).unwrap();
    for pool in ["", "nat.pool = []", "nat.pool = ['198.18.0.0/16']"] {
        let [mut step] =
            steps(&running, &format!("nat.enabled = false\n{pool}")).unwrap().try_into().unwrap();
        step.version -= 1;
        assert_eq!(format!("{step:?}"), format!("{:?}", running.policy()));
    }
}
