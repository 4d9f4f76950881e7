//! When expiry falls behind, a flow that only waits for its turn is treated as ended.

use std::net::SocketAddrV4;
use std::sync::Arc;
use std::time::Duration;

use keel_functions::{Middlebox, Occupancy, Plan};
use keel_state::testing::{Network, first_entry};
use keel_state::{Cut, HashKey, Settings, ShardId, Side, Slot, Store};

use crate::rig::settings;
use crate::wire::{SERVER, ends, subscriber, udp};

/// Many more than expire in one round.
const FLOWS: u16 = 4000;

#[test]
fn it_lets_nothing_in_and_its_own_ends_open_it_afresh() {
    lets_nothing_in(Duration::ZERO);
}

#[test]
fn an_outage_from_before_its_last_packet_makes_no_difference() {
    lets_nothing_in(Duration::from_secs(2));
}

fn network_with(changes: &str) -> Network<Middlebox> {
    let plan = Arc::new(Plan::new(settings(changes), 1).unwrap());
    let shared = plan.clone();
    let store =
        move || Store::new(shared.records_per_shard(), HashKey([1, 2]), Occupancy::new(shared.clone()));
    let mut network = Network::new(2, Settings::new(1), || Middlebox::new(plan.clone(), [1; 32]), store);
    (0..2).for_each(|n| network.adopt(n, ShardId(0), &first_entry(&[0, 1])));
    network.finish_work();
    network
}

fn lets_nothing_in(earlier_outage: Duration) {
    let mut network = network_with(&format!("subscribers.flow_limit = {FLOWS}"));
    let flow = |network: &Network<Middlebox>| {
        let mut records = network.engines[0].store(ShardId(0)).unwrap().records_from(Slot(0));
        *records.find(|(_, flow)| flow.inside().port() == FLOWS / 2).unwrap().1
    };
    network.inject(0, Side::Inside, &udp(subscriber(1, 0), SERVER));
    for (is_routed, lasts) in [(false, earlier_outage), (true, Duration::from_secs(1))] {
        network.engines[0].set_routed(is_routed);
        for step in [Duration::from_millis(10), lasts] {
            network.finish_work();
            network.advance(step);
        }
    }
    for port in 0..FLOWS {
        network.inject(0, Side::Inside, &udp(subscriber(1, port), SERVER));
        network.settle();
    }
    network.emitted.clear();
    let old = flow(&network);

    // No message is delivered for now, since each would give expiry another round.
    network.now = network.now + Duration::from_secs(301);
    network.inject(0, Side::Outside, &udp(SERVER, old.external()));
    assert_eq!(flow(&network), old);
    network.inject(0, Side::Inside, &udp(old.inside(), SERVER));
    network.finish_work();
    let emitted: Vec<_> = network.emitted.iter().map(|(_, _, packet)| ends(packet)).collect();
    assert_eq!(emitted, [(old.external(), SERVER)]);
    assert_eq!(flow(&network).packets(), 1);
    assert_eq!(network.engines[0].store(ShardId(0)).unwrap().flows(), 1);
}

#[test]
fn a_port_whose_flows_wait_to_expire_lets_no_stranger_in() {
    let (caller, other) = (SocketAddrV4::new(*SERVER.ip(), 9), "198.19.5.5:9".parse().unwrap());
    for (filtering, still_called, is_let_in) in [
        ("endpoint-independent", None, false),
        ("endpoint-independent", Some(other), true),
        ("address-dependent", Some(other), false),
        ("address-dependent", Some(SERVER), true),
    ] {
        let mut network =
            network_with(&format!("nat.mapping = 'endpoint-independent'\n nat.filtering = '{filtering}'"));
        for (port, remote) in (0..FLOWS / 8).flat_map(|port| [(port, SERVER), (port, other)]) {
            network.inject(0, Side::Inside, &udp(subscriber(1, port), remote));
            network.settle();
        }
        let (external, _) = ends(&network.emitted[usize::from(FLOWS / 5)].2);
        network.advance(Duration::from_secs(100));
        if let Some(remote) = still_called {
            network.inject(0, Side::Inside, &udp(subscriber(1, FLOWS / 10), remote));
        }
        network.finish_work();
        network.emitted.clear();
        network.now = network.now + Duration::from_secs(202);
        network.inject(0, Side::Outside, &udp(caller, external));
        network.finish_work();
        assert_eq!(network.emitted.len(), usize::from(is_let_in), "{filtering} {still_called:?}");
    }
}

#[test]
fn ports_are_shut_however_many_flows_wait_to_expire() {
    let mut network = network_with(
        "nat.mapping = 'endpoint-independent'\n nat.filtering = 'endpoint-independent'\n flows.max = 200000",
    );
    for n in 0..90_000 {
        let remote = SocketAddrV4::new(*SERVER.ip(), 5000 + (n % 1000) as u16);
        network.inject(0, Side::Inside, &udp(subscriber(1 + n / 1000, 7), remote));
        network.settle();
    }
    network.finish_work();
    let (external, _) = ends(&network.emitted[89_999].2);
    assert_eq!(network.emitted.drain(..).count(), 90_000);
    network.now = network.now + Duration::from_secs(302);
    network.inject(0, Side::Outside, &udp("198.19.5.5:9".parse().unwrap(), external));
    network.finish_work();
    assert!(network.emitted.is_empty(), "a stranger is let in");

    network.advance(Duration::from_secs(2));
    network.inject(0, Side::Inside, &udp(subscriber(1, 8), SERVER));
    network.finish_work();
    let (live, _) = ends(&network.emitted.pop().unwrap().2);
    network.inject(0, Side::Outside, &udp("198.19.5.5:9".parse().unwrap(), live));
    network.finish_work();
    assert_eq!(network.emitted.len(), 1, "callers are still refused once expiry has caught up");
}

#[test]
fn a_live_port_lets_callers_in_however_many_other_records_wait_for_their_turn() {
    for (filtering, do_others_sleep) in
        ["endpoint-independent", "address-dependent"].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let mut network = network_with(&format!(
            "nat.mapping = 'endpoint-independent'\n nat.filtering = '{filtering}'\n flows.max = 200000"
        ));
        for n in 0..90_000 {
            let remote = SocketAddrV4::new(*SERVER.ip(), 5000 + (n % 1000) as u16);
            network.inject(0, Side::Inside, &udp(subscriber(1 + n / 1000, 7), remote));
            network.settle();
        }
        if do_others_sleep {
            network.engines[0].set_cuts(network.now, &[Cut::Suspected]);
        }
        network.advance(Duration::from_secs(if do_others_sleep { 302 } else { 298 }));
        network.finish_work();
        // Its port has a thousand other flows.
        network.inject(0, Side::Inside, &udp(subscriber(1, 7), SERVER));
        network.finish_work();
        let (live, _) = ends(&network.emitted.pop().unwrap().2);
        network.emitted.clear();
        network.now = network.now + Duration::from_secs(6);
        network.inject(0, Side::Outside, &udp(SocketAddrV4::new(*SERVER.ip(), 9), live));
        network.finish_work();
        assert_eq!(network.emitted.len(), 1, "{filtering}, and others sleep: {do_others_sleep}");
    }
}

#[test]
fn slow_bfd_keeps_no_caller_out_of_a_busy_port() {
    let mut network = network_with(
        "nat.mapping = 'endpoint-independent'\n nat.filtering = 'address-dependent'\n subscribers.flow_limit = 10000",
    );
    network.engines[0].set_detection_time(Duration::from_secs(3));
    network.inject(0, Side::Inside, &udp(subscriber(2, 7), SERVER));
    network.settle();
    network.advance(Duration::from_secs(200));
    let peers = Vec::from_iter((0..2000).map(|n| std::net::Ipv4Addr::from_bits(0xc613_0000 + n)));
    for &peer in &peers {
        network.inject(0, Side::Inside, &udp(subscriber(1, 7), SocketAddrV4::new(peer, 5000)));
        network.settle();
    }
    let (port, _) = ends(&network.emitted.pop().unwrap().2);
    // The first flow's time is up, and it waits for word of a fault.
    network.advance(Duration::from_secs(102));
    network.finish_work();
    network.emitted.clear();
    for peer in (0..peers.len()).map(|n| peers[n * 777 % peers.len()]) {
        network.inject(0, Side::Outside, &udp(SocketAddrV4::new(peer, 9), port));
        network.settle();
    }
    assert_eq!(network.emitted.len(), peers.len());
}
