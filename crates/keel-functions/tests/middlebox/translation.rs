//! A packet leaves exactly as it would have been built with its new ends, but for one hop.

use keel_functions::{DropReason, Protocol};
use keel_state::Side;
use proptest::prelude::*;

use crate::rig::Rig;
use crate::wire::{
    CLIENT, SERVER, TTL, Tcp, edit_ip, ends, ping, pong, subscriber, udp, udp_with, with_port,
};

const UDP_CHECKSUM: std::ops::Range<usize> = 26..28;

fn after_a_hop(packet: &[u8]) -> Vec<u8> {
    edit_ip(packet, |header| header.time_to_live = TTL - 1)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn every_protocol_both_ways(n in 0..1u32 << 22, port: u16, sequence: u32, payload: Vec<u8>) {
        let mut rig = Rig::new("");
        let client = subscriber(n, port);
        let syn = Tcp::syn(sequence).scale(7).data(payload.len());
        let syn_ack = Tcp::syn(!sequence).ack(sequence.wrapping_add(1));
        type Build<'a> = &'a dyn Fn(std::net::SocketAddrV4, std::net::SocketAddrV4) -> Vec<u8>;
        let datagram: Build = &|from, to| udp_with(from, to, &payload);
        let exchanges: [(Build, Build); 3] = [
            (&|from, to| syn.between(from, to), &|from, to| syn_ack.between(from, to)),
            (datagram, datagram),
            (&ping, &pong),
        ];
        for (request, reply) in exchanges {
            let left = rig.send(Side::Inside, &request(client, SERVER)).unwrap();
            let (external, _) = ends(&left);
            prop_assert!(external.ip().octets() == [198, 18, 0, 1] && external.port() >= 1024);
            prop_assert_eq!(left, after_a_hop(&request(external, SERVER)));
            let returned = rig.send(Side::Outside, &reply(SERVER, external));
            prop_assert_eq!(returned, Ok(after_a_hop(&reply(SERVER, client))));
        }
    }
}

#[test]
fn udp_without_a_checksum_stays_without() {
    let mut packet = udp(CLIENT, SERVER);
    packet[UDP_CHECKSUM].fill(0);
    assert_eq!(Rig::new("").send(Side::Inside, &packet).unwrap()[UDP_CHECKSUM], [0, 0]);
}

#[test]
fn a_udp_checksum_that_comes_to_zero_is_sent_as_all_ones() {
    let mut rig = Rig::new("");
    let external = rig.open(CLIENT).unwrap();
    // A packet's checksum, put into its payload, makes the sum come out at zero.
    let payload = udp_with(external, SERVER, &[0, 0])[UDP_CHECKSUM].to_vec();
    assert_eq!(rig.send(Side::Inside, &udp_with(CLIENT, SERVER, &payload)).unwrap()[UDP_CHECKSUM], [0xff; 2]);
}

#[test]
fn ip_options_are_carried_along() {
    let record_route = |packet: Vec<u8>| edit_ip(&packet, |ip| ip.options = [1, 7, 7, 4, 0, 0, 0, 0].into());
    let syn = |from| record_route(Tcp::syn(1).between(from, SERVER));
    let left = Rig::new("").send(Side::Inside, &syn(CLIENT)).unwrap();
    assert_eq!(left, after_a_hop(&syn(ends(&left).0)));
}

#[test]
fn the_firewall_alone_changes_only_the_ttl() {
    let mut rig = Rig::sharded(4, "nat.enabled = false");
    for (side, packet) in [(Side::Inside, udp(CLIENT, SERVER)), (Side::Outside, udp(SERVER, CLIENT))] {
        assert_eq!(rig.send(side, &packet), Ok(after_a_hop(&packet)));
    }
}

#[test]
fn only_the_remote_end_of_a_flow_gets_in() {
    let mut rig = Rig::new("");
    let external = rig.open(CLIENT).unwrap();
    assert_eq!(rig.inbound(&udp(with_port(SERVER, 444), external)), Err(DropReason::NoFlow));
    assert_eq!(rig.inbound(&Tcp::syn(1).between(SERVER, external)), Err(DropReason::NoFlow));
    assert_eq!(rig.inbound(&udp(SERVER, external)), Ok(CLIENT));
}

#[test]
fn a_record_counts_both_directions_across_a_takeover() {
    let mut rig = Rig::new("");
    let external = rig.open(CLIENT).unwrap();
    assert_eq!(rig.records()[0].state_name(), "unanswered");
    rig.pair.take_over();
    rig.inbound(&udp_with(SERVER, external, &[0; 100])).unwrap();
    let flow = rig.records()[0];
    assert_eq!((flow.inside(), flow.external(), flow.remote()), (CLIENT, external, SERVER));
    assert_eq!((flow.protocol(), flow.state_name()), (Protocol::Udp, "answered"));
    assert_eq!((flow.packets(), flow.bytes()), (2, 33 + 128));
}
