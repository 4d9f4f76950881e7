//! A caller's SYN that waits beside the flow on its ports, until the subscriber answers.

use std::net::SocketAddrV4;

use keel_functions::DropReason::{InboundShare, NoFlow, OutOfWindow};
use keel_functions::{Outcome, Realm, Wide};
use keel_state::Side;

use crate::forwards::{closed_but_for, converse, external, listing, logged, send_and_close, wait};
use crate::nat64::{embedded, v6, with_nat64};
use crate::realms::{self, with_realms};
use crate::rig::{Rig, explain};
use crate::wire::{CLIENT, SERVER, Tcp, subscriber, with_port};

const CALLERS: u32 = 9_000_000;
const ANSWERS: u32 = 7_000_000;

fn two_forwards() -> String {
    listing(&[("tcp", external(80), CLIENT), ("tcp", external(443), CLIENT)])
}

/// The caller has an open connection to port 80.
fn connected(more: &str) -> Rig {
    let mut rig = Rig::new(&(two_forwards() + more));
    rig.inbound(&Tcp::syn(0).between(SERVER, external(80))).unwrap();
    rig.outbound(&Tcp::syn(0).ack(1).between(CLIENT, SERVER)).unwrap();
    rig.inbound(&Tcp::at(1).ack(1).between(SERVER, external(80))).unwrap();
    rig
}

fn reset_inexactly(more: &str) -> Rig {
    let mut rig = connected(more);
    rig.inbound(&Tcp::rst(500).between(SERVER, external(80))).unwrap();
    rig
}

fn call(rig: &mut Rig, port: SocketAddrV4) {
    assert_eq!(rig.inbound(&Tcp::syn(CALLERS).between(SERVER, port)), Ok(CLIENT), "the caller is refused");
}

fn answer() -> Vec<u8> {
    Tcp::syn(ANSWERS).ack(CALLERS + 1).between(CLIENT, SERVER)
}

fn accept(rig: &mut Rig, port: SocketAddrV4) {
    assert_eq!(rig.outbound(&answer()), Ok(port), "the answer is lost");
    assert_eq!(rig.inbound(&Tcp::at(CALLERS + 1).ack(ANSWERS + 1).data(9).between(SERVER, port)), Ok(CLIENT));
    wait(rig, 300);
    assert_eq!(rig.outbound(&Tcp::at(ANSWERS + 1).ack(CALLERS + 10).between(CLIENT, SERVER)), Ok(port));
    assert_eq!(rig.live_flows(), 1);
}

fn assert_all_expires(mut rig: Rig) {
    rig.end_flows(|_| true);
    rig.apply(&listing(&[]));
    wait(&mut rig, 380);
    logged(&mut rig);
    assert_eq!(rig.records(), []);
}

#[test]
fn a_caller_whose_connection_may_be_over_reaches_another_forward_to_the_same_port() {
    let unfiltered = reset_inexactly("firewall.enabled = false");
    for mut rig in [closed_but_for(0), reset_inexactly(""), unfiltered] {
        let explained = explain(&mut rig, Side::Outside, &Tcp::syn(CALLERS).between(SERVER, external(443)));
        assert!(
            matches!(explained.outcome, Outcome::Forwarded { destination, .. } if destination == CLIENT.into())
        );
        call(&mut rig, external(443));
        call(&mut rig, external(443));
        rig.take_over();
        accept(&mut rig, external(443));
        assert_eq!(rig.inbound(&Tcp::at(2).ack(2).between(SERVER, external(80))), Err(NoFlow));
        assert_all_expires(rig);
    }
}

#[test]
fn a_syn_that_waits_is_killed_with_the_flow_on_its_ports() {
    let mut rig = reset_inexactly("");
    call(&mut rig, external(443));
    rig.end_flows(|it| it.is_flow());
    assert!(rig.outbound(&answer()).is_err(), "the answer opens a flow");
    assert_eq!(rig.live_flows(), 0);
    assert_all_expires(rig);
}

#[test]
fn such_a_caller_hears_a_refusal() {
    let mut rig = reset_inexactly("");
    call(&mut rig, external(443));
    let refusal = Tcp::rst(ANSWERS).ack(CALLERS + 1).between(CLIENT, SERVER);
    assert_eq!(rig.outbound(&refusal), Ok(external(443)));
    assert_all_expires(rig);
}

#[test]
fn a_syn_that_waits_costs_the_last_connection_no_data() {
    for len in [9, 2048, 4096] {
        let mut rig = closed_but_for(len);
        call(&mut rig, external(443));
        send_and_close(&mut rig, len);
        rig.inbound(&Tcp::at(2).ack(len as u32 + 2).between(SERVER, external(80))).unwrap();
        call(&mut rig, external(443));
        accept(&mut rig, external(443));
    }
}

#[test]
fn a_forged_rst_and_a_syn_to_another_forward_end_nothing() {
    let mut rig = reset_inexactly("");
    call(&mut rig, external(443));
    assert_eq!(rig.outbound(&Tcp::at(1).ack(1).between(CLIENT, SERVER)), Ok(external(80)));
    assert_eq!(rig.outbound(&answer()), Err(OutOfWindow));
    assert_eq!(rig.inbound(&Tcp::at(CALLERS + 1).ack(1).between(SERVER, external(443))), Err(NoFlow));
    wait(&mut rig, 300);
    assert_eq!(rig.inbound(&Tcp::at(1).ack(1).data(9).between(SERVER, external(80))), Ok(CLIENT));
}

#[test]
fn a_syn_that_passes_just_before_any_connection_times_out_can_be_answered() {
    let subscribers_own = |settings: &str| {
        let mut rig = Rig::new(settings);
        let port = converse(&mut rig, None, 1).unwrap();
        (rig, port, 239.5)
    };
    let shared = |filtering| format!("nat.mapping = 'endpoint-independent'\n nat.filtering = '{filtering}'");
    for delay in [0.1, 0.6, 2.0, 30.0] {
        for (mut rig, port, idle) in [
            (connected(""), external(80), 7439.5),
            subscribers_own(&two_forwards()),
            subscribers_own(&shared("endpoint-independent")),
            subscribers_own(&shared("address-dependent")),
        ] {
            rig.wait(idle);
            call(&mut rig, port);
            rig.wait(delay);
            accept(&mut rig, port);
        }
    }
}

#[test]
fn so_it_can_if_the_shared_port_would_have_no_rest_or_too_short_a_one() {
    for rest in ["port_rest_s = 0", "port_rest_s = 1", "resting_limit = 0"] {
        for (has_later_flow, is_answered) in [(false, true), (true, true), (false, false)] {
            let shared = "nat.mapping = 'endpoint-independent'\n nat.filtering = 'endpoint-independent'";
            let mut rig = Rig::new(&format!("{shared}\n nat.{rest}"));
            let port = converse(&mut rig, None, 1).unwrap();
            rig.wait(2.0);
            if has_later_flow {
                assert_eq!(rig.outbound(&Tcp::syn(0).between(CLIENT, with_port(SERVER, 9))), Ok(port));
            }
            rig.wait(237.5);
            call(&mut rig, port);
            (0..10).for_each(|_| rig.wait(1.0));
            assert_eq!(rig.inbound(&Tcp::syn(0).between(with_port(SERVER, 7), port)), Err(NoFlow));
            if is_answered {
                accept(&mut rig, port);
            } else {
                [231.0, 2.0].into_iter().for_each(|seconds| rig.wait(seconds));
                assert_eq!(rig.records(), [], "{rest}");
            }
        }
    }
}

fn with_another_forward() -> String {
    let another = ("tcp", external(22), subscriber(9, 22));
    listing(&[("tcp", external(80), CLIENT), ("tcp", external(443), CLIENT), another])
}

/// Takes the outside's share up to its reserve, by flows from one address.
fn crowd(rig: &mut Rig, to: SocketAddrV4) {
    let scanner = |port| SocketAddrV4::new([203, 0, 113, 66].into(), port);
    let refused = (1..1000).find_map(|port| rig.inbound(&Tcp::syn(0).between(scanner(port), to)).err());
    assert_eq!(refused, Some(InboundShare));
}

#[test]
fn a_syn_has_room_to_wait_wherever_a_new_flow_of_its_caller_would_have() {
    let mut rig = reset_inexactly("flows.max = 2000");
    rig.apply(&format!("{}flows.max = 2000", with_another_forward()));
    crowd(&mut rig, external(22));
    call(&mut rig, external(443));
    accept(&mut rig, external(443));

    let mut rig = connected("flows.max = 2000");
    rig.apply(&format!("{}flows.max = 2000", with_another_forward()));
    rig.wait(7439.5);
    crowd(&mut rig, external(22));
    call(&mut rig, external(80));
    rig.wait(2.0);
    accept(&mut rig, external(80));
}

#[test]
fn the_syns_that_wait_take_no_more_of_the_reserve_than_their_callers_flows_could() {
    let mut rig = Rig::new(&format!("{}flows.max = 2000", with_another_forward()));
    let servers = Vec::from_iter((1..100).map(|port| with_port(SERVER, port)));
    let ports = Vec::from_iter(servers.iter().map(|&server| {
        let port = rig.outbound(&Tcp::syn(0).between(CLIENT, server)).unwrap();
        rig.inbound(&Tcp::syn(0).ack(1).between(server, port)).unwrap();
        rig.outbound(&Tcp::at(1).ack(1).between(CLIENT, server)).unwrap();
        port
    }));
    rig.wait(7400.0);
    crowd(&mut rig, external(22));
    for (&server, &port) in servers.iter().zip(&ports) {
        rig.inbound(&Tcp::syn(CALLERS).between(server, port)).unwrap();
    }
    assert_eq!(
        rig.records().iter().filter(|it| it.is_waiting_syn()).count(),
        3,
        "a sixteenth of the reserve"
    );
}

#[test]
fn so_it_can_by_nat64_and_from_a_realm_whether_parked_or_not() {
    let in_ipv6: fn(Tcp) -> Vec<u8> = |it| v6::tcp(&it, v6::CLIENT, embedded(SERVER));
    let in_realm: fn(Tcp) -> Vec<u8> = |it| realms::from(Realm::Numbered(300), &it.between(CLIENT, SERVER));
    let open = "nat.mapping = 'endpoint-independent'\n nat.filtering = 'address-dependent'";
    for (settings, sent) in [(with_nat64(open), in_ipv6), (with_realms(open), in_realm)] {
        for parks in [false, true] {
            let mut rig = Rig::<Wide>::in_layout(1, &settings);
            rig.pair.parks = parks;
            let port = rig.outbound(&sent(Tcp::syn(0))).unwrap();
            rig.send(Side::Outside, &Tcp::syn(0).ack(1).between(SERVER, port)).unwrap();
            rig.outbound(&sent(Tcp::at(1).ack(1))).unwrap();
            rig.wait(7439.5);
            rig.send(Side::Outside, &Tcp::syn(CALLERS).between(SERVER, port)).unwrap();
            rig.wait(2.0);
            assert_eq!(rig.live_flows(), 0);
            assert_eq!(rig.outbound(&sent(Tcp::syn(ANSWERS).ack(CALLERS + 1))), Ok(port));
            rig.send(Side::Outside, &Tcp::at(CALLERS + 1).ack(ANSWERS + 1).between(SERVER, port)).unwrap();
        }
    }
}

#[test]
fn a_syn_that_waits_prolongs_nothing_and_lets_out_only_its_answer() {
    let mut rig = connected("");
    rig.wait(7439.5);
    call(&mut rig, external(80));
    rig.wait(2.0);
    assert_eq!(rig.live_flows(), 0);
    assert_eq!(rig.inbound(&Tcp::at(1).ack(1).between(SERVER, external(80))), Err(NoFlow));
    for other in [Tcp::syn(ANSWERS).ack(CALLERS), Tcp::at(1).ack(CALLERS + 1), Tcp::rst(1).ack(1)] {
        assert_eq!(rig.outbound(&other.between(CLIENT, SERVER)), Err(NoFlow));
    }
    wait(&mut rig, 240);
    assert_eq!(rig.outbound(&answer()), Err(NoFlow));
    assert_all_expires(rig);
}

#[test]
fn no_answer_opens_a_flow_through_a_forward_that_has_gone() {
    let (mut rig, heir) = (reset_inexactly(""), subscriber(9, 9));
    call(&mut rig, external(443));
    rig.apply(&listing(&[("tcp", external(443), heir)]));
    for seconds in [0, 140] {
        wait(&mut rig, seconds);
        assert_eq!(rig.outbound(&answer()), Err(NoFlow));
    }
    assert_eq!(rig.inbound(&Tcp::syn(CALLERS).between(SERVER, external(443))), Ok(heir));
}
