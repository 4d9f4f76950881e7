//! Which flows may open.

use std::net::Ipv4Addr;
use std::sync::Arc;

use keel_functions::DropReason::{NoFlow, Rule};
use keel_functions::{Action, Plan};
use keel_state::Side::{Inside, Outside};

use crate::explain::explain;
use crate::rig::{Connection, PASS, Rig, settings};
use crate::wire::{CLIENT, SERVER, Tcp, edit_ip, ping, pong, subscriber, udp, with_port};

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
        ("destination_ports", "25,443", "25,442,444"),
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
            destination: Some(ipnet::IpNet::V4(Ipv4Addr::from_bits(11 << 24 | n).into())),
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

const OPEN: &str = "nat.mapping = 'endpoint-independent'\nnat.filtering = 'endpoint-independent'\n";

/// With `padding` rules before them that match nothing, so that the index is used or not.
fn open_with(rules: &str, padding: usize) -> String {
    format!(
        "{OPEN}firewall.rules = [{}{rules}]",
        "{ action = 'drop', source = '11.0.0.1' }, ".repeat(padding)
    )
}

#[test]
fn an_inbound_rule_matches_the_subscribers_own_end_or_its_external_one() {
    for padding in [0, 20] {
        let mut rig = Rig::new(OPEN);
        let external = rig.open(CLIENT).unwrap();
        let (port, drop) = (external.port(), "action = 'drop', direction = 'in'");
        let cases = [
            (format!("{{ {drop}, destination = '100.64.0.7' }}"), false),
            (format!("{{ {drop}, destination = '100.64.0.7', destination_ports = 5000 }}"), false),
            (format!("{{ {drop}, destination_ports = 5000 }}"), false),
            (format!("{{ {drop}, destination = '198.18.0.1', destination_ports = {port} }}"), false),
            (format!("{{ {drop}, destination = '100.64.0.8' }}"), true),
            (format!("{{ {drop}, destination = '100.64.0.7', destination_ports = {port} }}"), true),
            (format!("{{ {drop}, destination = '198.18.0.1', destination_ports = 5000 }}"), true),
            (
                format!(
                    "{{ action = 'accept', destination = '100.64.0.7' }}, {{ {drop}, destination = '198.18.0.1' }}"
                ),
                true,
            ),
            (
                format!(
                    "{{ action = 'accept', destination = '198.18.0.1' }}, {{ {drop}, destination = '100.64.0.7' }}"
                ),
                true,
            ),
            (
                format!(
                    "{{ {drop}, destination = '100.64.0.7' }}, {{ action = 'accept', destination = '198.18.0.1' }}"
                ),
                false,
            ),
        ];
        for (n, (rules, is_let_in)) in (1..).zip(cases) {
            rig.apply(&open_with(&rules, padding));
            let due = if is_let_in { Ok(CLIENT) } else { Err(Rule) };
            let knock = udp(with_port(SERVER, n), external);
            let explained = explain(&mut rig, Outside, &knock).firewall.unwrap();
            // Those that match stand first.
            let decides = (!is_let_in || rules.contains("accept")).then_some(padding);
            assert_eq!((explained.rule, explained.accepts), (decides, is_let_in), "{rules}");
            assert_eq!(rig.inbound(&knock), due, "{rules}");
            let (left, dropped) = rig.outcome(Inside, &udp(subscriber(9, n), external));
            assert_eq!((left.len(), dropped), (is_let_in.into(), due.err()), "a hairpin, with {rules}");
        }
    }
}

#[test]
fn an_inbound_rule_for_a_subscriber_forbids_the_flows_that_were_opened_to_it_and_no_others() {
    let mut rig = Rig::new(OPEN);
    let ends = [CLIENT, subscriber(8, 5000)].map(|end| rig.open(end).unwrap());
    let peer = with_port(SERVER, 9);
    ends.iter().for_each(|&to| assert!(rig.inbound(&udp(peer, to)).is_ok()));
    rig.apply(&open_with("{ action = 'drop', direction = 'in', destination = '100.64.0.7' }", 0));
    assert_eq!(rig.rejudge(), 1);
    assert_eq!(ends.map(|to| rig.inbound(&udp(peer, to)).err()), [Some(Rule), None]);
    assert_eq!(rig.inbound(&udp(SERVER, ends[0])), Ok(CLIENT));
}

#[test]
fn an_inbound_rule_for_a_subscriber_holds_on_the_ports_of_its_closed_connection() {
    for (destination, is_let_in) in [("100.64.0.8", true), ("100.64.0.7", false)] {
        let rule = format!("{{ action = 'drop', direction = 'in', destination = '{destination}' }}");
        let mut tcp = Connection::established(&open_with(&rule, 0));
        assert_eq!(tcp.client(Tcp::rst(1_000_001).ack(5_000_001)), PASS);
        assert_eq!(tcp.server(Tcp::syn(300_000_000)).is_ok(), is_let_in);
    }
}

#[test]
fn a_rule_that_names_only_addresses_holds_for_protocols_that_have_no_flows() {
    let gre = |from, to| edit_ip(&udp(from, to), |ip| ip.protocol = 47.into());
    for (conditions, out, inward) in [
        ("destination = '100.64.0.7'", None, Some(Rule)),
        ("destination = '192.0.2.0/24'", Some(Rule), None),
        ("source = '192.0.2.1', direction = 'out'", None, None),
        ("source = '192.0.2.1', protocol = 'icmp'", None, None),
        ("source = '192.0.2.1', source_ports = '0-65535'", None, None),
        // `pass_protocols` is the exception to a rule for everybody.
        ("direction = 'in'", None, None),
        ("destination = '0.0.0.0/0'", None, None),
    ] {
        let firewall =
            format!("firewall = {{ pass_protocols = [47], rules = [{{ action = 'drop', {conditions} }}] }}");
        let mut rig = Rig::new(&format!("nat.enabled = false\n{firewall}"));
        let verdicts = [(Inside, gre(CLIENT, SERVER)), (Outside, gre(SERVER, CLIENT))];
        assert_eq!(
            verdicts.map(|(side, packet)| rig.send(side, &packet).err()),
            [out, inward],
            "{conditions}"
        );
    }
}

#[test]
fn a_rule_that_can_decide_nothing_is_warned_of() {
    let warnings = |way: &str, rules: &str| {
        Plan::new(settings(&format!("{way}\nfirewall.rules = [{rules}]")), 1).unwrap().dead_rules()
    };
    let (no_nat, bypass) = ("nat.enabled = false", "nat.bypass = [{ destination = '192.0.2.1' }]");
    let pcp = "pcp.address = '192.0.0.9'";
    let one_to_one =
        "nat.pool = ['198.18.0.0/31']\nnat.one_to_one = [{ external = '198.18.0.1', inside = '100.64.0.7' }]";
    for (way, conditions, why) in [
        ("", "direction = 'out', source = '198.18.0.1'", Some("`source` has no subscriber")),
        ("", "source = '192.0.2.1'", Some("rules do not judge the answers")),
        ("", "direction = 'in'", Some("lets no such flow open")),
        (OPEN, "direction = 'in', protocol = 'icmp'", Some("lets no such flow open")),
        (OPEN, "direction = 'in', destination = '192.0.2.1'", Some("`destination` has no address")),
        (OPEN, "source = '100.64.0.7', destination = '100.64.0.8'", Some("reach each other")),
        ("firewall.enabled = false", "direction = 'out'", Some("`firewall.enabled` is false")),
        ("", "source = '100.0.0.0/8', destination = '198.18.0.1'", None),
        (OPEN, "direction = 'in', source = '198.18.0.1', destination = '100.64.0.7'", None),
        (OPEN, "direction = 'in', destination = '198.18.0.0/24'", None),
        (bypass, "direction = 'in'", None),
        (one_to_one, "direction = 'in', protocol = 'icmp'", None),
        (pcp, "direction = 'in', protocol = 'udp'", None),
        (pcp, "direction = 'in', protocol = 'icmp'", Some("lets no such flow open")),
        ("nat.gateways = ['tftp']", "direction = 'in', protocol = 'udp'", None),
        ("nat.gateways = ['ftp']", "direction = 'in'", None),
        ("nat.gateways = ['ftp']", "direction = 'in', protocol = 'udp'", Some("lets no such flow open")),
        (no_nat, "source = '100.64.0.7', destination = '100.64.0.8'", None),
    ] {
        let said = warnings(way, &format!("{{ action = 'drop', {conditions} }}"));
        assert_eq!(said.len(), usize::from(why.is_some()), "{conditions}: {said:?}");
        assert!(said.iter().zip(why).all(|(said, why)| said.contains(why)), "{said:?}");
    }
    let (wide, narrow) = (
        "{ action = 'accept', destination_ports = '1-1023' }",
        "{ action = 'drop', protocol = 'tcp', destination_ports = '25,465' }",
    );
    assert!(
        warnings("", &format!("{wide}, {narrow}"))[0]
            .starts_with("`firewall.rules[1]` has no effect: `firewall.rules[0]`")
    );
    assert_eq!(warnings("", &format!("{narrow}, {wide}")), [""; 0]);
    assert_eq!(warnings("", &format!("{}, {narrow}", wide.replace("1-", "26-"))), [""; 0]);
    let many = warnings("", &"{ action = 'drop', direction = 'in' },".repeat(50));
    assert_eq!((many.len(), &many[10][..]), (11, "40 more rules have no effect"));
}

#[test]
fn a_rule_that_would_only_seem_to_keep_subscribers_apart_is_refused_in_a_file() {
    let public = "subscribers.classes = [{ name = 'public', prefixes = ['100.64.0.8'], translate = false }]";
    let realm = "subscribers.realms = [{ id = 300, prefixes = ['10.0.0.0/8'] }]";
    let between = "source = '100.64.0.7', destination = '100.64.0.8'";
    for (way, conditions, is_refused) in [
        (OPEN, between, true),
        ("", "direction = 'out', destination = '100.64.0.0/24'", true),
        (OPEN, "direction = 'in', source = '100.64.0.7'", true),
        (realm, "source = '10.0.0.7', destination = '10.0.0.8'", true),
        (realm, "direction = 'out', destination = '10.0.0.8'", false),
        (public, between, false),
        ("nat.enabled = false", between, false),
        (OPEN, "source = '100.64.0.7'", false),
        ("", "destination = '100.64.0.8'", false),
    ] {
        let plan =
            Plan::new(settings(&format!("{way}\nfirewall.rules = [{{ action = 'drop', {conditions} }}]")), 1);
        let refusal = plan.unwrap().check_far_ends_of_rules().err().map(|it| it.to_string());
        assert_eq!(refusal.is_some(), is_refused, "{way}: {conditions}");
        assert!(refusal.is_none_or(|it| it.starts_with("`firewall.rules[0]` can match nothing")));
    }
}

#[test]
fn so_is_one_of_a_realms_class_that_names_no_source() {
    let text = "subscribers.realms = [{ id = 300, prefixes = ['10.0.0.0/8'] }]
        subscribers.classes = [{ name = 'a', realm = 300, prefixes = ['10.0.0.0/8'], rules = [{ action = 'drop', direction = 'out', destination = '10.0.0.0/8' }] }]";
    assert!(Plan::new(settings(text), 1).unwrap().check_far_ends_of_rules().is_err());
}
