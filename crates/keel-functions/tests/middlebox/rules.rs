//! Which flows may open.

use std::net::Ipv4Addr;
use std::sync::Arc;

use keel_functions::DropReason::{NoFlow, Rule};
use keel_functions::{Action, Plan};

use crate::rig::{Rig, settings};
use crate::wire::{CLIENT, SERVER, Tcp, ping, pong, subscriber, udp, with_port};

#[test]
fn the_first_rule_that_matches_decides() {
    let mut rig = Rig::new(
        "firewall.rules = [
            { action = 'accept', source = '100.64.0.7/32', source_ports = '5000' },
            { action = 'drop', direction = 'out', protocol = 'udp', destination_ports = '400-443' },
            { action = 'drop', protocol = 'tcp', destination = '192.0.2.128/25' },
        ]",
    );
    let other = with_port(CLIENT, 5001);
    assert!(rig.open(CLIENT).is_ok());
    assert_eq!(rig.open(other), Err(Rule));
    assert_eq!(rig.open(subscriber(8, 5000)), Err(Rule));
    assert!(rig.outbound(&udp(other, with_port(SERVER, 444))).is_ok());
    assert!(rig.outbound(&Tcp::syn(1).between(other, SERVER)).is_ok());
    assert_eq!(rig.outbound(&Tcp::syn(1).between(other, "192.0.2.200:80".parse().unwrap())), Err(Rule));
    assert_eq!(rig.live_flows(), 3);
}

#[test]
fn each_condition_decides_by_itself() {
    for (condition, holds, fails) in [
        ("direction", "out", "in"),
        ("protocol", "udp", "tcp"),
        ("source", "100.64.0.6/31", "192.0.2.1/32"),
        ("destination", "192.0.2.0/31", "100.64.0.7/32"),
        ("source_ports", "4999-5000", "443"),
        ("destination_ports", "443-444", "5000"),
    ] {
        let verdict = |value| {
            Rig::new(&format!("firewall.rules = [{{ action = 'drop', {condition} = '{value}' }}]"))
                .open(CLIENT)
                .err()
        };
        assert_eq!([holds, fails].map(verdict), [Some(Rule), None], "{condition}");
    }
}

#[test]
fn a_rule_with_ports_does_not_match_an_echo_identifier() {
    let mut rig = Rig::new("firewall.rules = [{ action = 'drop', source_ports = '0-65535' }]");
    assert_eq!(rig.open(CLIENT), Err(Rule));
    assert!(rig.outbound(&ping(CLIENT, SERVER)).is_ok());
}

#[test]
fn the_nat_alone_applies_no_rules() {
    assert!(Rig::new("firewall = { enabled = false, rules = [{ action = 'drop' }] }").open(CLIENT).is_ok());
}

#[test]
fn a_flow_opened_from_outside_keeps_its_verdict_in_both_directions() {
    let mut rig = Rig::sharded(
        4,
        "nat.enabled = false
         firewall.rules = [{ action = 'accept', direction = 'in', destination_ports = '5000' },
                           { action = 'drop' }]",
    );
    assert_eq!(rig.outbound(&udp(CLIENT, SERVER)), Err(Rule));
    assert_eq!(rig.inbound(&udp(SERVER, with_port(CLIENT, 5001))), Err(Rule));
    assert_eq!(rig.inbound(&udp(SERVER, CLIENT)), Ok(CLIENT));
    rig.pair.take_over();
    assert_eq!(rig.outbound(&udp(CLIENT, SERVER)), Ok(CLIENT));
}

#[test]
fn no_rule_opens_a_flow_through_the_nat_from_outside() {
    let mut rig = Rig::new("firewall.rules = [{ action = 'accept' }]");
    assert_eq!(rig.inbound(&udp(SERVER, "198.18.0.1:5000".parse().unwrap())), Err(NoFlow));
}

#[test]
fn a_ping_lets_in_replies_but_not_requests() {
    // With identifier 0, both ends of a request in either direction have the same port.
    for id in [0, 9] {
        let mut rig = Rig::new("nat.enabled = false");
        let (client, server) = (with_port(CLIENT, id), with_port(SERVER, id));
        assert_eq!(rig.outbound(&ping(client, server)), Ok(client));
        assert_eq!(rig.inbound(&pong(server, client)), Ok(client));
        assert_eq!(rig.inbound(&ping(server, client)), Err(Rule));
        assert_eq!(rig.outbound(&pong(client, server)), Err(NoFlow));
    }
}

#[test]
fn between_two_subscribers_each_has_its_own_flow_and_verdict() {
    for shards in [1, 4] {
        let rules = "firewall.rules = [{ action = 'accept', direction = 'in', destination_ports = '53' }]";
        let mut rig = Rig::sharded(shards, &format!("nat.enabled = false\n{rules}"));
        let mut there_and_in =
            |from, to| rig.outbound(&udp(from, to)).and_then(|_| rig.inbound(&udp(from, to)));
        let (open, closed) = (subscriber(8, 53), subscriber(8, 54));
        assert_eq!(there_and_in(CLIENT, open), Ok(open));
        assert_eq!(there_and_in(open, CLIENT), Ok(CLIENT));
        assert_eq!(there_and_in(CLIENT, closed), Err(Rule));
        assert_eq!(rig.live_flows(), 3);
    }
}

#[test]
fn the_most_rules_that_are_allowed_still_decide_in_order() {
    let with_rules = |count: u32| {
        let mut settings = settings("firewall.rules = [{ action = 'drop' }]");
        let drop_all = settings.firewall.rules.remove(0);
        let accept = |n: u32| keel_functions::Rule {
            action: Action::Accept,
            destination: Some(Ipv4Addr::from_bits(11 << 24 | n).into()),
            ..drop_all.clone()
        };
        settings.firewall.rules = (1..count).map(accept).chain([drop_all.clone()]).collect();
        Plan::new(settings, 1)
    };
    assert!(with_rules(65_537).unwrap_err().to_string().contains("`firewall.rules` has 65537 rules"));
    let mut rig = Rig::new("");
    let plan = Arc::new(with_rules(65_536).unwrap());
    rig.pair.owner_mut().function_mut().set_plan(plan);
    assert!(rig.outbound(&udp(CLIENT, "11.0.255.255:9".parse().unwrap())).is_ok());
    assert_eq!(rig.outbound(&udp(CLIENT, "11.1.0.0:9".parse().unwrap())), Err(Rule));
}
