//! Which records an outage keeps, and for how long (rule 9).

use crate::rig::{Connection, PASS, Rig};
use crate::wire::{CLIENT, SERVER, Tcp, ping, udp};

pub fn go_without_routers(rig: &mut Rig, seconds: f64) {
    for (is_routed, seconds) in [(false, seconds), (true, 0.0)] {
        rig.pair.owner_mut().set_routed(is_routed);
        rig.wait(0.01);
        rig.wait(seconds);
    }
}

#[test]
fn each_kind_of_flow_has_its_own_timeout_again() {
    let opened_by = |packet: &[u8]| {
        let mut rig = Rig::new("");
        rig.outbound(packet).unwrap();
        rig
    };
    for (mut rig, seconds) in [
        (opened_by(&udp(CLIENT, SERVER)), 300.0),
        (opened_by(&ping(CLIENT, SERVER)), 60.0),
        (opened_by(&Tcp::syn(0).between(CLIENT, SERVER)), 240.0),
        (Connection::established("").rig, 7440.0),
    ] {
        go_without_routers(&mut rig, 10_000.0);
        rig.wait(seconds - 0.1);
        assert_eq!(rig.live_flows(), 1, "it ended before {seconds} s");
        rig.wait(0.6);
        assert_eq!(rig.live_flows(), 0, "it ended long after {seconds} s");
    }
}

#[test]
fn a_packet_from_outside_finds_a_flow_whose_deadline_has_long_passed() {
    let mut rig = Rig::new("");
    let external = rig.outbound(&udp(CLIENT, SERVER)).unwrap();
    go_without_routers(&mut rig, 1000.0);
    rig.wait(250.0);
    rig.take_over();
    assert_eq!(rig.inbound(&udp(SERVER, external)), Ok(CLIENT));
}

#[test]
fn a_connection_that_has_finished_ends_and_its_port_rests_meanwhile() {
    let mut tcp = Connection::established("");
    assert_eq!(tcp.client(Tcp::fin(1_000_001).ack(5_000_001)), PASS);
    assert_eq!(tcp.server(Tcp::fin(5_000_001).ack(1_000_002)), PASS);
    assert_eq!(tcp.client(Tcp::at(1_000_002).ack(5_000_002)), PASS);
    tcp.rig.pair.owner_mut().set_routed(false);
    for seconds in [0.01, 241.0, 121.0] {
        tcp.rig.wait(seconds);
    }
    assert_eq!(tcp.rig.records(), []);
}

#[test]
fn a_flow_that_an_operator_ends_gets_no_grace() {
    let mut rig = Rig::new("");
    let external = rig.outbound(&udp(CLIENT, SERVER)).unwrap();
    go_without_routers(&mut rig, 1000.0);
    rig.end_flows(|_| true);
    assert!(rig.inbound(&udp(SERVER, external)).is_err());
    assert_eq!(rig.live_flows(), 0);
}

/// It had been idle for nearly its whole timeout. Its server then gives it up, or an operator does.
#[test]
fn a_connection_that_ends_in_its_grace_does_not_keep_the_rest_of_it() {
    for is_killed in [false, true] {
        let mut tcp = Connection::established("");
        tcp.rig.wait(7400.0);
        go_without_routers(&mut tcp.rig, 60.0);
        if is_killed {
            tcp.rig.end_flows(|_| true);
        } else {
            assert_eq!(tcp.server(Tcp::rst(5_000_001)), PASS);
            tcp.rig.wait(241.0);
        }
        assert_eq!(tcp.state(), "resting");
        tcp.rig.wait(121.0);
        assert_eq!(tcp.rig.records(), []);
    }
}

/// Where room is short, a record has its turn at the very deadline, and the fast path still takes it for a moment after that.
#[test]
fn nor_does_one_that_is_reset_just_after_its_deadline_while_room_is_short() {
    let mut tcp = Connection::established("subscribers.max = 1");
    tcp.rig.wait(7000.0);
    go_without_routers(&mut tcp.rig, 60.0);
    tcp.rig.wait(380.03);
    assert_eq!(tcp.server(Tcp::rst(5_000_001)), PASS);
    tcp.rig.wait(241.0);
    assert_eq!(tcp.state(), "resting");
}

fn from_port(port: u16) -> Vec<u8> {
    udp(std::net::SocketAddrV4::new(*CLIENT.ip(), port), SERVER)
}

/// So they do if a router's BFD stops, and it keeps its routes. The subscriber uses a third of what it may have.
#[test]
fn flows_that_come_and_go_while_the_routers_seem_lost_fill_no_quota() {
    for limit in ["subscribers.flow_limit = 64", "nat.port_block = 64\nnat.block_limit = 1"] {
        let mut rig = Rig::new(limit);
        let silent = rig.outbound(&udp(CLIENT, SERVER)).unwrap();
        rig.pair.owner_mut().set_routed(false);
        for port in 1..300 {
            rig.wait(20.0);
            assert!(rig.outbound(&from_port(port)).is_ok(), "flow {port} with {limit}");
        }
        assert_eq!(rig.inbound(&udp(SERVER, silent)), Ok(CLIENT));
    }
}

#[test]
fn no_flow_gives_way_in_an_outage_in_which_none_opens() {
    let mut rig = Rig::new("subscribers.flow_limit = 64");
    let send = |rig: &mut Rig| (1..=64).for_each(|port| _ = rig.outbound(&from_port(port)).unwrap());
    send(&mut rig);
    rig.pair.owner_mut().set_routed(false);
    [0.05, 10.0].into_iter().for_each(|it| rig.wait(it));
    send(&mut rig);
    rig.wait(1000.0);
    assert_eq!(rig.live_flows(), 64);
}

#[test]
#[should_panic = "its far end is let in"]
fn open_bug_an_idle_flow_ends_while_the_routers_only_seem_lost() {
    let mut rig = Rig::new("");
    let idle = rig.outbound(&udp(CLIENT, SERVER)).unwrap();
    rig.pair.owner_mut().set_routed(false);
    for _ in 0..4000 {
        let busy = rig.outbound(&from_port(1)).unwrap();
        rig.inbound(&udp(SERVER, busy)).unwrap();
        rig.wait(0.1);
    }
    assert!(rig.inbound(&udp(SERVER, idle)).is_err(), "its far end is let in");
}
