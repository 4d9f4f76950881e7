//! Endpoint-independent mapping, the three kinds of filtering, hairpins, and flows that are not translated.

use std::net::SocketAddrV4;

use etherparse::IpNumber;
use keel_functions::DropReason::*;
use keel_state::Side::{Inside, Outside};
use keel_state::{BurstFunction, NetworkFunction, ShardId};

use crate::icmp_errors::error;
use crate::rig::Rig;
use crate::wire::{CLIENT, SERVER, TTL, Tcp, edit_ip, ends, ping, pong, subscriber, udp, with_port};

const OTHER_SERVER: SocketAddrV4 = SocketAddrV4::new(std::net::Ipv4Addr::new(192, 0, 2, 2), 443);

fn settings(filtering: &str) -> String {
    format!("nat.mapping = 'endpoint-independent'\nnat.filtering = '{filtering}'\n")
}

#[test]
fn an_endpoint_keeps_one_port_and_the_filtering_decides_who_may_use_it() {
    for (filtering, due) in [
        ("address-and-port-dependent", [true, false, false]),
        ("address-dependent", [true, true, false]),
        ("endpoint-independent", [true, true, true]),
    ] {
        let mut rig = Rig::new(&settings(filtering));
        let external = rig.open(CLIENT).unwrap();
        rig.pair.take_over();
        let senders = [SERVER, with_port(SERVER, 9), OTHER_SERVER];
        assert_eq!(senders.map(|from| rig.inbound(&udp(from, external)) == Ok(CLIENT)), due, "{filtering}");
        assert_eq!(rig.outbound(&udp(CLIENT, with_port(OTHER_SERVER, 1))), Ok(external));
        assert_ne!(rig.open(with_port(CLIENT, 1)), Ok(external));
        assert_eq!(
            rig.inbound(&Tcp::syn(0).between(SERVER, external)),
            Err(NoFlow),
            "each protocol has its own"
        );
        let [first, second] = [SERVER, OTHER_SERVER].map(|to| rig.outbound(&ping(CLIENT, to)).unwrap());
        assert_eq!(first, second);
        (0..2).for_each(|_| rig.wait(301.0));
        assert_eq!(rig.records(), [], "{filtering}");
    }
}

#[test]
fn a_shared_port_lasts_as_long_as_any_of_its_flows_and_then_rests() {
    let mut rig =
        Rig::new(&(settings("endpoint-independent") + "nat.first_port = 65535\nnat.port_block = 1"));
    let external = rig.open(CLIENT).unwrap();
    rig.wait(200.0);
    rig.outbound(&udp(CLIENT, OTHER_SERVER)).unwrap();
    rig.wait(200.0);
    assert_eq!((rig.live_flows(), rig.inbound(&udp(SERVER, external))), (1, Ok(CLIENT)));
    rig.wait(301.0);
    assert_eq!(
        (rig.inbound(&udp(SERVER, external)), rig.open(subscriber(1, 1))),
        (Err(NoFlow), Err(PoolFull))
    );
    assert_eq!(rig.open(CLIENT), Ok(external));
    [301.0, 121.0].into_iter().for_each(|seconds| rig.wait(seconds));
    assert_eq!(rig.open(subscriber(1, 1)), Ok(external));
}

#[test]
fn a_mapping_and_a_permit_last_for_as_many_days_as_their_flow() {
    let mut rig = Rig::new(&settings("address-dependent"));
    let external = rig.open(CLIENT).unwrap();
    for _ in 0..400 {
        rig.wait(290.0);
        assert_eq!(rig.open(CLIENT), Ok(external));
    }
    assert_eq!((rig.records().len(), rig.inbound(&udp(with_port(SERVER, 9), external))), (3, Ok(CLIENT)));
}

#[test]
fn strangers_are_subject_to_the_rules_and_cannot_use_up_the_quota() {
    let changes = "subscribers.flow_limit = 6\nfirewall.rules = [{ action = 'drop', direction = 'in', source_ports = '19' }]";
    let mut rig = Rig::new(&(settings("endpoint-independent") + changes));
    let external = rig.open(CLIENT).unwrap();
    let verdicts = [19, 1, 2, 3].map(|port| rig.inbound(&udp(with_port(SERVER, port), external)));
    assert_eq!(verdicts, [Err(Rule), Ok(CLIENT), Ok(CLIENT), Err(Quota)]);
    assert!(rig.open(with_port(CLIENT, 1)).is_ok());
}

/// What comes back in for a packet from inside.
fn hairpin(rig: &mut Rig, packet: &[u8]) -> Option<Vec<u8>> {
    rig.outcome(Inside, packet)
        .0
        .pop()
        .inspect(|(side, _)| assert_eq!(*side, Inside))
        .map(|(_, packet)| packet)
}

#[test]
fn subscribers_reach_each_other_by_their_external_ends_across_shards() {
    let mut rig = Rig::sharded(4, &(settings("endpoint-independent") + "nat.pool = ['198.18.0.0/28']"));
    let seen_as = rig.open(CLIENT).unwrap();
    for other in (0..8).map(|n| subscriber(n, 6000)) {
        let external = rig.open(other).unwrap();
        let came = hairpin(&mut rig, &udp(CLIENT, external)).unwrap();
        assert_eq!(came, edit_ip(&udp(seen_as, other), |ip| ip.time_to_live = TTL - 2));
        let refusal = hairpin(&mut rig, &error(*other.ip(), [3, 3], 0, &came, TTL));
        let as_sent = edit_ip(&udp(CLIENT, external), |ip| ip.time_to_live = TTL - 2);
        assert_eq!(refusal, Some(error(*external.ip(), [3, 3], 0, &as_sent, TTL - 2)));
        assert_eq!(rig.inbound(&udp(seen_as, external)), Err(SpoofedSource));
    }
}

#[test]
fn two_subscribers_open_a_connection_to_each_other_at_once() {
    let mut rig = Rig::new(&settings("address-and-port-dependent"));
    let (one, other) = (CLIENT, subscriber(9, 6000));
    let [one_seen_as, other_seen_as] =
        [one, other].map(|end| rig.outbound(&Tcp::syn(0).between(end, SERVER)).unwrap());
    let mut send =
        |segment: Tcp, from, to| hairpin(&mut rig, &segment.between(from, to)).map(|packet| ends(&packet));
    assert_eq!(send(Tcp::syn(100), one, other_seen_as), None);
    assert_eq!(send(Tcp::syn(500), other, one_seen_as), Some((other_seen_as, one)));
    assert_eq!(send(Tcp::syn(100).ack(501), one, other_seen_as), Some((one_seen_as, other)));
    assert_eq!(send(Tcp::at(501).ack(101).data(5), other, one_seen_as), Some((other_seen_as, one)));
}

#[test]
fn chosen_destinations_bypass_translation_but_not_the_firewall() {
    let bypass = "nat.bypass = [{ destination = '192.0.2.2/32' }, { destination = '0.0.0.0/0', destination_ports = '53' }]";
    let mut rig =
        Rig::sharded(2, &format!("{bypass}\nnat.pool = ['198.18.0.0/28']\nfirewall.pass_protocols = [47]"));
    for remote in [OTHER_SERVER, with_port(SERVER, 53)] {
        assert_eq!(rig.inbound(&udp(remote, CLIENT)), Err(Rule));
        assert_eq!(rig.outbound(&udp(CLIENT, remote)), Ok(CLIENT));
        assert_eq!(rig.inbound(&udp(remote, CLIENT)), Ok(CLIENT));
    }
    let external = rig.open(CLIENT).unwrap();
    assert_eq!(
        Ok(external.ip()),
        Rig::sharded(2, "nat.pool = ['198.18.0.0/28']").open(CLIENT).as_ref().map(|it| it.ip())
    );
    assert_eq!(rig.inbound(&udp(SERVER, CLIENT)), Err(NoFlow));
    assert_eq!(rig.inbound(&udp(OTHER_SERVER, external)), Err(NoFlow));

    let mut passes = |to, protocol| {
        let left = rig.send(Inside, &edit_ip(&udp(CLIENT, to), |ip| ip.protocol = protocol));
        left.ok().and_then(|packet| keel_packet::ipv4::source(&packet))
    };
    let verdicts = [
        passes(OTHER_SERVER, IpNumber::GRE),
        passes(SERVER, IpNumber::GRE),
        passes(OTHER_SERVER, IpNumber::SCTP),
    ];
    assert_eq!(verdicts, [Some(*CLIENT.ip()), Some(*external.ip()), None]);
    (0..2).for_each(|_| rig.wait(301.0));
    assert_eq!(rig.records(), []);
}

#[test]
fn a_ping_from_a_bypassed_address_keeps_its_identifier() {
    let mut rig = Rig::new("nat.bypass = [{ destination = '192.0.2.2/32' }]\nfirewall.enabled = false");
    let one_hop_on = |packet: &[u8]| Ok(edit_ip(packet, |ip| ip.time_to_live -= 1));
    let (request, reply) = (ping(OTHER_SERVER, CLIENT), pong(CLIENT, OTHER_SERVER));
    assert_eq!(rig.send(Outside, &request), one_hop_on(&request));
    assert_eq!(rig.send(Inside, &reply), one_hop_on(&reply));
}

#[test]
fn a_bypassed_end_cannot_have_a_second_flow_with_an_endpoint_by_way_of_its_port() {
    let bypass = "nat.bypass = [{ destination = '192.0.2.2/32' }]";
    let mut rig = Rig::new(&(settings("endpoint-independent") + bypass));
    let external = rig.open(CLIENT).unwrap();
    assert_eq!(rig.outbound(&udp(CLIENT, OTHER_SERVER)), Ok(CLIENT));
    assert_eq!(rig.inbound(&udp(OTHER_SERVER, external)), Err(NoFlow));
}

#[test]
fn a_mapping_is_outdated_if_its_port_would_be_another_once_its_flows_had_ended() {
    let shared = "nat.mapping = 'endpoint-independent'\n";
    for (change, is_outdated) in [
        (shared.to_owned(), false),
        (String::new(), true),
        (format!("{shared} nat.exclude = ['ADDRESS']"), true),
        (
            format!(
                "{shared} nat.forwards = [{{ protocol = 'tcp', external = 'END', inside = '100.64.0.9:1' }}]"
            ),
            true,
        ),
    ] {
        let pool = "nat.pool = ['198.18.0.0/31']\n";
        let mut rig = Rig::new(&format!("{pool}{shared}"));
        let old = rig.open(CLIENT).unwrap();
        let change = change.replace("ADDRESS", &old.ip().to_string()).replace("END", &old.to_string());
        let plan = rig.apply(&format!("{pool}{change}"));
        assert_eq!(
            plan.has_outdated_mapping(&rig.records().into_iter().find(|it| it.is_flow()).unwrap()),
            is_outdated
        );
        rig.end_flows(|_| true);
        assert_eq!(rig.open(CLIENT).unwrap() != old, is_outdated, "{change}");
    }
}

/// `keel flows kill` goes round again only for a mapping that is outdated, so a busy port could keep any other.
#[test]
fn a_mapping_is_outdated_after_a_change_of_filtering_alone() {
    const KINDS: [&str; 3] = ["endpoint-independent", "address-dependent", "address-and-port-dependent"];
    let is_outdated = |rig: &Rig| {
        let (middlebox, store) =
            (rig.pair.owner().function(), rig.pair.owner().store(keel_state::ShardId(0)));
        let flow = rig.records().into_iter().find(|it| it.is_flow()).unwrap();
        middlebox.plan().has_outdated_mapping(&middlebox.listed(store.unwrap(), &flow))
    };
    for (old, new) in KINDS.into_iter().flat_map(|old| KINDS.map(|new| (old, new))) {
        let mut rig = Rig::new(&settings(old));
        rig.open(CLIENT).unwrap();
        rig.apply(&settings(new));
        assert_eq!(is_outdated(&rig), old != new, "from {old} to {new}");
        rig.end_flows(|_| true);
        rig.open(CLIENT).unwrap();
        assert!(!is_outdated(&rig), "from {old} to {new}");
    }
}

#[test]
fn the_second_key_of_a_new_flow_is_that_of_the_mapping_which_it_will_join() {
    let mut rig = Rig::new("nat.mapping = 'endpoint-independent'");
    let external = rig.open(CLIENT).unwrap();
    let (function, store) = (rig.pair.owner().function(), rig.pair.owner().store(ShardId(0)).unwrap());
    let class = function.classify(Inside, &udp(CLIENT, with_port(SERVER, 9))).unwrap();
    let key = function.second_key(store.derived(), &class).unwrap();
    let found = store.record_with(class.index, key).unwrap();
    assert_eq!((found.is_flow(), found.external()), (false, external));
}
