//! Flows end late but never early, and their ports then rest.

use keel_functions::DropReason::NoFlow;

use crate::rig::{Connection, OUT_OF_WINDOW, PASS, Rig};
use crate::wire::{CLIENT, SERVER, Tcp, ping, subscriber, udp, with_port};

fn assert_lives_for(rig: &mut Rig, seconds: f64) {
    rig.wait(seconds);
    assert_eq!(rig.live_flows(), 1, "it ended early");
    rig.wait(0.5);
    assert_eq!(rig.live_flows(), 0, "it ended late");
}

#[test]
fn each_kind_of_flow_has_its_own_timeout() {
    let syn = Tcp::syn(0).between(CLIENT, SERVER);
    for (packet, seconds) in [(udp(CLIENT, SERVER), 300.0), (ping(CLIENT, SERVER), 60.0), (syn, 240.0)] {
        let mut rig = Rig::new("");
        rig.outbound(&packet).unwrap();
        assert_lives_for(&mut rig, seconds);
    }
    assert_lives_for(&mut Connection::established("").rig, 7440.0);
    let mut half_closed = Connection::established("");
    assert_eq!(half_closed.server(Tcp::fin(5_000_001).ack(1_000_001)), PASS);
    assert_lives_for(&mut half_closed.rig, 7440.0);
    for ending in [Tcp::fin(5_000_001).ack(1_000_001), Tcp::rst(5_000_001)] {
        let mut tcp = Connection::established("timeouts.tcp_transitory_s = 0.25");
        if ending.header.fin {
            assert_eq!(tcp.client(Tcp::fin(1_000_001).ack(5_000_001)), PASS);
        }
        assert_eq!(tcp.server(ending), PASS);
        assert_lives_for(&mut tcp.rig, 0.25);
    }
}

#[test]
fn each_timeout_can_be_set() {
    let timeouts = "timeouts = { udp_s = 11, icmp_s = 22, tcp_transitory_s = 33, tcp_s = 44 }";
    let syn = Tcp::syn(0).between(CLIENT, SERVER);
    for (packet, seconds) in [(udp(CLIENT, SERVER), 11.0), (ping(CLIENT, SERVER), 22.0), (syn, 33.0)] {
        let mut rig = Rig::new(timeouts);
        rig.outbound(&packet).unwrap();
        assert_lives_for(&mut rig, seconds);
    }
    assert_lives_for(&mut Connection::established(timeouts).rig, 44.0);
}

#[test]
fn a_port_rests_for_as_long_as_is_set() {
    let mut rig = Rig::new("timeouts.udp_s = 1\nnat.port_rest_s = 500");
    rig.open(CLIENT).unwrap();
    rig.wait(1.5);
    rig.wait(499.0);
    assert_eq!(rig.records().len(), 1, "it was freed early");
    rig.wait(2.0);
    assert_eq!(rig.records(), [], "it was freed late");
}

#[test]
fn a_ports_rest_counts_from_its_flows_end_however_late_expiry_gets_to_that() {
    let mut rig = Rig::new("timeouts.udp_s = 1\nnat.port_rest_s = 5");
    rig.open(CLIENT).unwrap();
    rig.wait(1.8);
    assert_eq!(rig.records()[0].state_name(), "resting");
    // The flow could pass a packet until 1.1 s.
    let deadline = keel_state::Record::deadline(&rig.records()[0]);
    assert!((6100..6110).contains(&deadline.0), "{deadline:?}");
}

#[test]
fn a_table_that_has_room_for_its_flows_and_their_rests_refuses_none_as_it_first_fills() {
    let mut rig = Rig::new(
        "timeouts.udp_s = 0.5
         nat = { port_rest_s = 1, pool = ['198.18.0.0/28'] }
         subscribers.max = 10000
         flows.max = 3400",
    );
    // Subscribers and ports are far from short, or expiry would be exact from the start. Each flow is its subscriber's only one, and so may use the reserve.
    // They need 3,000 records, and take 3,200 with their grace.
    for number in 0..8000 {
        let from = subscriber(number, 2000);
        assert_eq!(rig.open(from).err(), None, "flow {number}");
        rig.wait(0.0005);
    }
}

#[test]
fn a_packet_from_either_side_restarts_the_timer_on_both_copies() {
    let mut rig = Rig::new("");
    let server = with_port(SERVER, 5004);
    let external = rig.outbound(&udp(CLIENT, server)).unwrap();
    rig.wait(299.0);
    assert_eq!(rig.outbound(&udp(CLIENT, server)), Ok(external));
    rig.wait(299.0);
    assert_eq!(rig.inbound(&udp(server, external)), Ok(CLIENT));
    rig.pair.take_over();
    rig.wait(299.0);
    assert_eq!(rig.live_flows(), 1);
}

#[test]
fn a_dropped_packet_changes_nothing() {
    let mut tcp = Connection::established("");
    let before = tcp.flow();
    tcp.rig.wait(7000.0);
    assert_eq!(tcp.server(Tcp::rst(1 << 30)), OUT_OF_WINDOW);
    assert_eq!(tcp.flow(), before);
}

#[test]
fn a_resting_flow_lets_nothing_in_and_is_removed_after_its_rest() {
    let mut rig = Rig::new("");
    let external = rig.open(CLIENT).unwrap();
    rig.wait(301.0);
    rig.pair.take_over();
    assert_eq!(rig.inbound(&udp(SERVER, external)), Err(NoFlow));
    rig.wait(119.0);
    assert_eq!(rig.records()[0].state_name(), "resting");
    rig.wait(2.0);
    assert_eq!(rig.records(), []);
}

#[test]
fn the_same_two_ends_get_their_resting_port_back() {
    let mut rig = Rig::new("");
    let external = rig.open(CLIENT).unwrap();
    rig.wait(301.0);
    assert_eq!(rig.open(CLIENT), Ok(external));
    assert_eq!((rig.records().len(), rig.records()[0].packets()), (1, 1));
    assert_lives_for(&mut rig, 300.0);
}

#[test]
fn nothing_rests_without_a_rest_or_without_nat() {
    for settings in ["nat.port_rest_s = 0", "nat.enabled = false"] {
        let mut rig = Rig::new(settings);
        rig.open(CLIENT).unwrap();
        rig.wait(301.0);
        assert_eq!(rig.records(), []);
    }
}

#[test]
fn udp_has_the_timeout_of_its_destination_port() {
    let listed = "timeouts.udp_by_port = [{ destination_ports = '500,4500', idle_s = 900 },
                                          { destination_ports = '50-65535', idle_s = 20 }]";
    for (settings, port, seconds) in [
        ("", 53, 10.0),
        ("", 54, 300.0),
        ("timeouts.dns_s = 40", 53, 40.0),
        ("timeouts.udp_s = 2", 53, 2.0),
        (listed, 4500, 900.0),
        (listed, 53, 20.0),
        (listed, 65535, 20.0),
        (listed, 49, 300.0),
    ] {
        // The source port must not matter.
        let mut rig = Rig::new(settings);
        rig.outbound(&udp(with_port(CLIENT, 53), with_port(SERVER, port))).unwrap();
        assert_lives_for(&mut rig, seconds);
        let mut rig =
            Rig::new(&format!("nat.enabled = false\nfirewall.rules = [{{ action = 'accept' }}]\n{settings}"));
        rig.inbound(&udp(with_port(SERVER, 53), with_port(CLIENT, port))).unwrap();
        assert_lives_for(&mut rig, seconds);
    }
    let mut rig = Rig::new("");
    rig.outbound(&Tcp::syn(0).between(CLIENT, with_port(SERVER, 53))).unwrap();
    assert_lives_for(&mut rig, 240.0);
}

/// For longer than `timeouts.udp_s` and `nat.port_rest_s`. With a full rest, the ports would fill the blocks or the table.
#[test]
fn a_resolver_with_300_queries_a_second_meets_no_limit() {
    for mapping in ["per-flow", "endpoint-independent"] {
        let mut rig =
            Rig::new(&format!("nat = {{ mapping = '{mapping}', block_limit = 128 }}\nflows.max = 16000"));
        let resolver = with_port(SERVER, 53);
        for n in 0..300 * 430 {
            let client = with_port(CLIENT, 1024 + (n % 60_000) as u16);
            let external =
                rig.outbound(&udp(client, resolver)).unwrap_or_else(|why| panic!("query {n}: {why:?}"));
            assert_eq!(rig.inbound(&udp(resolver, external)), Ok(client));
            if n % 30 == 0 {
                rig.wait(0.1);
            }
        }
        assert!(rig.outbound(&Tcp::syn(0).between(CLIENT, SERVER)).is_ok());
        assert!(rig.open(subscriber(1, 1)).is_ok());
    }
}

#[test]
fn a_port_rests_no_longer_than_a_short_timeout_unless_another_flow_has_shared_it() {
    let shared = "nat.mapping = 'endpoint-independent'";
    for (settings, has_other_flow, rest_s) in
        [("", false, 10.0), ("nat.port_rest_s = 3", false, 3.0), (shared, false, 10.0), (shared, true, 120.0)]
    {
        let mut rig = Rig::new(settings);
        if has_other_flow {
            rig.open(CLIENT).unwrap();
            rig.wait(295.0);
        }
        rig.outbound(&udp(CLIENT, with_port(SERVER, 53))).unwrap();
        rig.wait(6.0);
        rig.take_over();
        assert_lives_for(&mut rig, 4.0);
        rig.wait(rest_s - 0.5);
        assert_eq!(rig.records().len(), 1, "it was freed early: {settings}");
        rig.wait(1.5);
        assert_eq!(rig.records(), [], "it was freed late: {settings}");
    }
}
