//! The events of the log of flows, as the node gets them.

use std::net::SocketAddr;

use keel_functions::DropReason::{BacklogFull, TableFull};
use keel_functions::{FlowEvent, Layout, OpenedFlow, Plan, Protocol, Wide};
use keel_state::Side;

use crate::ipv6::{HOMES, packets as v6, with_prefixes};
use crate::rig::{CALENDAR_MS, Rig, settings};
use crate::wire::{self, CLIENT, SERVER, subscriber, with_port};

const LOG: &str = "log.directory = 'unused'\nlog.collector = 'unused:4739'";
const OPEN: &str = "nat.mapping = 'endpoint-independent'\nnat.filtering = 'endpoint-independent'";

fn logging(changes: &str) -> String {
    format!("{LOG}\nsubscribers.log_flows = true\n{changes}")
}

fn reported(rig: &mut Rig<impl Layout>) -> Vec<FlowEvent> {
    rig.pair.take_reports().iter().filter_map(|(_, report)| FlowEvent::from_report(report)).collect()
}

fn confirm(rig: &mut Rig<impl Layout>, events: &[FlowEvent]) {
    for event in events {
        rig.pair.transact(Default::default(), |function, state| function.confirm_flow(state, event));
    }
}

#[test]
fn each_flow_is_logged_once_as_it_opens_from_either_side() {
    let (mut rig, stranger) = (Rig::new(&logging(OPEN)), with_port(SERVER, 7));
    let external = rig.open(CLIENT).unwrap();
    for _ in 0..2 {
        rig.open(CLIENT).unwrap();
        rig.inbound(&wire::udp(stranger, external)).unwrap();
    }
    let own = OpenedFlow {
        time_ms: CALENDAR_MS,
        subscriber: (*CLIENT.ip()).into(),
        protocol: Protocol::Udp,
        opener: Side::Inside,
        inside: CLIENT.into(),
        external: external.into(),
        remote: SERVER.into(),
        nat64_prefix: None,
    };
    let flows = Vec::from_iter(reported(&mut rig).iter().map(FlowEvent::flow));
    assert_eq!(flows, [own, OpenedFlow { opener: Side::Outside, remote: stranger.into(), ..own }]);
}

#[test]
fn only_the_classes_that_ask_for_it_are_logged() {
    for (usual, of_class) in [(false, true), (true, false), (false, false)] {
        let (member, other) = (subscriber(0, 1), subscriber(1, 1));
        let class = format!("{{ name = 'a', prefixes = ['{}'], log_flows = {of_class} }}", member.ip());
        let mut rig = Rig::new(LOG);
        rig.apply(&format!("{LOG}\nsubscribers.log_flows = {usual}\nsubscribers.classes = [{class}]"));
        for (from, is_logged) in [(member, of_class), (other, usual)] {
            rig.open(from).unwrap();
            assert_eq!(reported(&mut rig).len(), usize::from(is_logged));
        }
    }
}

#[test]
fn an_event_outlives_its_flow_and_its_owner_and_is_repeated_until_it_is_confirmed() {
    let mut rig = Rig::new(&logging("timeouts.udp_s = 1"));
    let external = rig.open(CLIENT);
    rig.wait(3.0);
    // The calendar stands still, so this one differs in no field.
    assert_eq!(rig.open(CLIENT), external);
    let [first, second] = reported(&mut rig)[..] else { panic!("there are not exactly two events") };
    confirm(&mut rig, &[first, first]);
    rig.pair.take_over();
    for _ in 0..2 {
        rig.wait(9.0);
        assert_eq!(reported(&mut rig), [second]);
    }
    confirm(&mut rig, &[second]);
    rig.wait(61.0);
    assert_eq!(reported(&mut rig), []);
}

#[test]
fn flows_leave_half_of_the_backlog_to_blocks_and_the_outside_gets_half_of_their_part() {
    let unlogged = subscriber(1, 1);
    let class = format!("{{ name = 'a', prefixes = ['{}'], log_flows = false }}", unlogged.ip());
    let mut rig = Rig::new(&logging(&format!("{OPEN}\nlog.backlog = 16\nsubscribers.classes = [{class}]")));
    let external = rig.open(subscriber(0, 100)).unwrap();
    let inbound = [1, 2, 3, 4].map(|port| rig.inbound(&wire::udp(with_port(SERVER, port), external)).err());
    assert_eq!(inbound, [None, None, None, Some(BacklogFull)]);
    let own = [1, 2, 3, 4, 5].map(|port| rig.open(subscriber(0, port)).err());
    assert_eq!(own, [None, None, None, None, Some(BacklogFull)]);
    assert!(rig.open(unlogged).is_ok() && rig.open(subscriber(0, 100)).is_ok());
    let events = reported(&mut rig);
    confirm(&mut rig, &events);
    assert!(rig.open(subscriber(0, 5)).is_ok());
}

#[test]
fn events_of_blocks_refuse_no_logged_flow_until_the_backlog_is_full() {
    let mut rig = Rig::new(&format!("{LOG}\nlog.backlog = 16"));
    (0..14).for_each(|host| _ = rig.open(subscriber(host, 1)).unwrap());
    rig.apply(&logging("log.backlog = 16"));
    assert_eq!([2, 3, 4].map(|port| rig.open(subscriber(0, port)).err()), [None, None, Some(BacklogFull)]);
}

#[test]
fn a_greedy_subscriber_does_not_get_the_backlogs_room() {
    let mut rig = Rig::new(&format!("{LOG}\nflows.max = 200\nlog.backlog = 200"));
    let opened = (1..).take_while(|&port| rig.open(with_port(CLIENT, port)).is_ok()).count();
    assert!((150..=175).contains(&opened), "{opened}");
}

#[test]
fn the_outside_gets_no_share_of_the_backlogs_room() {
    let mut rig = Rig::new(&format!("{LOG}\n{OPEN}\nflows.max = 400\nlog.backlog = 400"));
    let externals = Vec::from_iter((0..20).map(|host| rig.open(subscriber(host, 1)).unwrap()));
    (0..200)
        .for_each(|n| _ = rig.outbound(&wire::udp(subscriber(n % 20, 1), with_port(SERVER, 1 + n as u16))));
    let left = 400 - rig.records().iter().filter(|it| !it.is_event()).count();
    let knocks = (1000..1020).flat_map(|port| externals.iter().map(move |&to| (port, to)));
    let opened = knocks.filter(|&(port, to)| rig.inbound(&wire::udp(with_port(SERVER, port), to)).is_ok());
    let opened = opened.count();
    assert!((left / 5..=left / 4).contains(&opened), "{opened} of {left}");
}

/// A record that waited for the sweep would keep its room from a new flow. It waits only until a fault would have been seen.
#[test]
fn flows_expire_exactly_in_a_table_that_has_room_only_for_the_backlog() {
    let mut rig = Rig::new(&format!("{LOG}\nflows.max = 200\nlog.backlog = 200\ntimeouts.udp_s = 200"));
    let mut opened = (1..).take_while(|&port| rig.open(with_port(CLIENT, port)).is_ok()).count();
    opened += (100..105).filter(|&newcomer| rig.open(subscriber(newcomer, 1)).is_ok()).count();
    rig.wait(200.29);
    assert_eq!(rig.live_flows(), opened);
    rig.wait(0.02);
    assert_eq!(rig.live_flows(), 0);
}

#[test]
fn no_flow_opens_without_room_for_its_event() {
    for max in 20..32 {
        let mut rig = Rig::new(&logging(&format!("{OPEN}\nflows.max = {max}\nlog.backlog = 8")));
        let refusal = (1..).find_map(|port| {
            let (opened, events) = (rig.open(with_port(CLIENT, port)), reported(&mut rig));
            assert_eq!(events.len(), usize::from(opened.is_ok()));
            confirm(&mut rig, &events);
            opened.err()
        });
        assert_eq!(refusal, Some(TableFull));
    }
}

#[test]
fn flows_of_ipv6_and_of_nat64_keep_their_whole_addresses() {
    let file = with_prefixes(HOMES, &logging("ipv6.nat64.prefixes = ['2001:db8:64::/96']"));
    let mut rig = Rig::<Wide>::in_layout(1, &file);
    let embedded = format!("[2001:db8:64::{}]:{}", SERVER.ip(), SERVER.port()).parse().unwrap();
    rig.send(Side::Inside, &v6::udp(v6::CLIENT, v6::SERVER)).unwrap();
    let externals = [rig.outbound(&v6::udp(v6::CLIENT, embedded)).unwrap(), rig.open(CLIENT).unwrap()];
    let events = reported(&mut rig);
    let due: [[SocketAddr; 3]; _] = [
        [v6::CLIENT.into(), v6::CLIENT.into(), v6::SERVER.into()],
        [v6::CLIENT.into(), externals[0].into(), SERVER.into()],
        [CLIENT.into(), externals[1].into(), SERVER.into()],
    ];
    let flows = events.iter().map(FlowEvent::flow);
    assert_eq!(Vec::from_iter(flows.map(|it| [it.inside, it.external, it.remote])), due);
    confirm(&mut rig, &events);
    rig.wait(9.0);
    assert_eq!(reported(&mut rig), []);
}

#[test]
fn it_is_refused_without_a_log() {
    let error = Plan::new(settings("subscribers.log_flows = true"), 1).unwrap_err().to_string();
    assert!(
        error.contains("`subscribers.log_flows` is true") && error.contains("`log.collector`"),
        "{error}"
    );
}

/// A connection on the ports of a flow that has yet to be rejudged is that flow's subscriber's, whose class may log.
#[test]
fn no_connection_opens_without_room_for_its_event_while_its_prefix_is_cut_anew() {
    let file = |prefix: &str, classes: &str| {
        with_prefixes(prefix, &format!("{LOG}\nflows.max = 40\nlog.backlog = 2\n{classes}"))
    };
    let (client, mut rig) = (v6::home(7, 9, 5000), Rig::<Wide>::in_layout(1, &file(HOMES, "")));
    rig.send(Side::Inside, &v6::tcp(&wire::Tcp::syn(0), client, v6::SERVER)).unwrap();
    rig.send(Side::Outside, &v6::tcp(&wire::Tcp::syn(0).ack(1), v6::SERVER, client)).unwrap();
    rig.send(Side::Inside, &v6::tcp(&wire::Tcp::at(1).ack(1), client, v6::SERVER)).unwrap();
    rig.send(Side::Outside, &v6::tcp(&wire::Tcp::rst(1), v6::SERVER, client)).unwrap();
    rig.apply(&file(&HOMES.replace("100::", "200::"), ""));
    let first = std::net::Ipv6Addr::from_bits(client.ip().to_bits() >> 72 << 72);
    let class =
        format!("subscribers.classes = [{{ name = 'a', prefixes = ['{first}/64'], log_flows = true }}]");
    rig.apply(&file(&HOMES.replace("56", "64"), &class));
    (1..20).for_each(|port| _ = rig.send(Side::Inside, &v6::udp(v6::home(7, 9, port), v6::SERVER)).unwrap());
    (0..100).for_each(|home| _ = rig.send(Side::Inside, &v6::udp(v6::home(home, 1, 1), v6::SERVER)));
    let again = v6::tcp(&wire::Tcp::syn(900_000_000), client, v6::SERVER);
    assert_eq!(rig.send(Side::Inside, &again).err(), Some(TableFull));
}
