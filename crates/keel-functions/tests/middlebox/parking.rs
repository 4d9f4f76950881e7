//! A packet fares the same whether its owner is sent all of it, or only its headers.

use std::sync::Arc;

use keel_functions::{Middlebox, Occupancy, Plan};
use keel_memory::{Cache, Pool};
use keel_state::Side::{self, Inside, Outside};
use keel_state::testing::{Network, first_entry};
use keel_state::{BurstFunction, Event, HashKey, Settings, ShardId, Store};
use proptest::prelude::*;

use crate::fragments::pieces;
use crate::rig::{Rig, settings};
use crate::ways::{self, Way, with_all_ways};
use crate::wire::{CLIENT, SERVER, Tcp, edit_ip, ends, subscriber, udp, udp_with};

/// Two clusters that are given the same packets.
struct Twins([Rig; 2]);

impl Twins {
    fn new() -> Self {
        let mut rigs = [(); 2].map(|()| Rig::new("firewall = {}\npath = { icmp_source = '203.0.113.10' }"));
        rigs[1].pair.parks = true;
        Self(rigs)
    }

    fn send(&mut self, side: Side, packet: &[u8]) -> Vec<(Side, Vec<u8>)> {
        let [whole, parked] = self.0.each_mut().map(|rig| (rig.outcome(side, packet), rig.records()));
        assert_eq!(whole, parked);
        whole.0.0
    }
}

#[test]
fn what_needs_its_payload_goes_whole() {
    let mut twins = Twins::new();
    let external = ends(&twins.send(Inside, &udp_with(CLIENT, SERVER, &[1; 1000]))[0].1).0;
    let mut damaged = Tcp::syn(0).data(1000).between(CLIENT, SERVER);
    damaged[500] ^= 1;
    let mut packets = vec![
        damaged,
        edit_ip(&udp_with(CLIENT, SERVER, &[2; 1000]), |ip| ip.time_to_live = 1),
        udp_with(CLIENT, SERVER, &[3; 3000]),
        udp_with(subscriber(9, 1), external, &[4; 1000]),
    ];
    packets.extend(pieces(&udp_with(CLIENT, SERVER, &[5; 2000]), 1000));
    for packet in packets {
        assert_eq!(twins.0[0].pair.owner().function().headers_len(Inside, &packet), None);
        twins.send(Inside, &packet);
    }
    assert_eq!(twins.0[1].pair.owner().events().get(Event::MessagesMalformed), 0);
}

/// The payload is damaged, so to accept the segment shows that nothing has read it.
#[test]
fn a_payload_is_checked_unless_the_card_has_vouched_for_that_very_frame() {
    let (rig, mut cache) = (Rig::new(""), Cache::new(Pool::new(1, 1500).unwrap()));
    let mut damaged = Tcp::syn(0).data(1000).between(CLIENT, SERVER);
    damaged[500] ^= 1;
    for is_vouched_for in [false, true, false] {
        let mut buffer = cache.allocate().unwrap();
        buffer.append(&damaged).unwrap();
        if is_vouched_for {
            buffer.vouch_for_checksum();
        }
        let mut home = Some(buffer);
        let (function, packet) = (rig.pair.owner().function(), (&mut home).into());
        assert_eq!(function.classify_received(Inside, &packet).is_some(), is_vouched_for);
        assert_eq!(function.headers_len_received(Inside, &packet).is_some(), is_vouched_for);
        cache.free(home.unwrap());
    }
}

#[test]
fn a_parked_packet_need_fit_only_the_mtu_of_the_node_that_it_leaves_from() {
    let plan = |mtu| Arc::new(Plan::new(settings(&format!("path = {{ mtu = {mtu} }}")), 1).unwrap());
    let (mut plans, narrow) = ([1436, 1500].map(plan).into_iter(), plan(1436));
    let mut network = Network::new(
        2,
        Settings { park_from: Some(256), ..Settings::new(1) },
        || <Middlebox>::new(plans.next().unwrap(), [1; 32]),
        move || Store::new(narrow.records_per_shard(), HashKey([1, 2]), Occupancy::new(narrow.clone())),
    );
    (0..2).for_each(|node| network.adopt(node, ShardId(0), &first_entry(&[0, 1])));
    network.finish_work();

    network.inject(1, Inside, &udp_with(CLIENT, SERVER, &[1; 1452]));
    network.finish_work();
    let left: Vec<_> =
        network.emitted.iter().map(|(node, side, packet)| (*node, *side, packet.len())).collect();
    assert_eq!(left, [(1, Outside, 1480)]);
}

#[test]
fn the_packets_of_a_flow_have_one_hash_and_those_of_the_next_another() {
    let rig = Rig::new("");
    let hash = |packet: Vec<u8>| rig.pair.owner().function().flow_hash(&packet);
    assert_eq!(hash(udp(CLIENT, SERVER)), hash(udp_with(CLIENT, SERVER, &[1; 1000])));
    assert_ne!(hash(udp(subscriber(1, 1), SERVER)), hash(udp(subscriber(1, 2), SERVER)));
}

proptest! {
    #[test]
    fn segments_and_datagrams_of_any_size_are_judged_counted_and_rewritten_alike(
        packets in prop::collection::vec((any::<bool>(), 0..8, 0..1400_usize, prop_oneof![4 => Just(0), 1 => 0..30_000_u32]), 1..40)
    ) {
        let mut twins = Twins::new();
        let tcp = ends(&twins.send(Inside, &Tcp::syn(0).scale(0).between(CLIENT, SERVER))[0].1).0;
        twins.send(Outside, &Tcp::syn(0).ack(1).between(SERVER, tcp));
        let udp = ends(&twins.send(Inside, &udp(CLIENT, SERVER))[0].1).0;
        let mut next = [1, 1];
        for (is_outbound, kind, len, gap) in packets {
            let (side, us, them) = if is_outbound { (Inside, 0, 1) } else { (Outside, 1, 0) };
            let way = |external| if is_outbound { (CLIENT, SERVER) } else { (SERVER, external) };
            let packet = if kind < 2 {
                udp_with(way(udp).0, way(udp).1, &vec![7; len])
            } else {
                let segment = if kind == 2 { Tcp::fin(next[us] + gap) } else { Tcp::at(next[us] + gap) };
                next[us] += len as u32;
                segment.ack(next[them]).data(len).between(way(tcp).0, way(tcp).1)
            };
            prop_assert!(twins.0[0].pair.owner().function().headers_len(side, &packet).is_some());
            twins.send(side, &packet);
        }
    }
}

#[test]
fn an_error_about_a_parked_datagram_that_is_too_big_for_ipv6_quotes_its_start() {
    let payload = Vec::from_iter((0..1472).map(|at| at as u8));
    for way in [Way::Nat64, Way::DsLite] {
        let mut rig =
            Rig::<keel_functions::Wide>::in_layout(1, &with_all_ways("path.icmp_source = '203.0.113.10'"));
        rig.pair.parks = true;
        let first = way.wrap(&ways::udp(way.client(), way.name_for(way.server()), &[0; 100]));
        let external = ways::source_of(&rig.send(Inside, &first).unwrap());
        let long = edit_ip(&ways::udp(way.server(), external, &payload), |ip| ip.dont_fragment = true);
        let (left, _) = rig.outcome(Outside, &long);
        assert!(
            matches!(&left[..], [(Outside, error)] if error[56..].starts_with(&payload[..47])),
            "{way:?}: {left:?}"
        );
    }
}

#[test]
#[should_panic = "it quotes only the headers"]
fn open_bug_so_does_an_error_about_a_parked_first_packet_that_is_refused() {
    let mut rig = Rig::new("subscribers.flow_limit = 1\npath.icmp_source = '203.0.113.10'");
    rig.pair.parks = true;
    let payload = Vec::from_iter((0..1400).map(|at| at as u8));
    let from =
        |port| ways::udp(crate::wire::subscriber(1, port).into(), crate::wire::SERVER.into(), &payload);
    rig.send(Inside, &from(1)).unwrap();
    let (left, _) = rig.outcome(Inside, &from(2));
    let [(Inside, error)] = &left[..] else { panic!("{left:?}") };
    assert!(error[56..].starts_with(&payload[..47]), "it quotes only the headers");
}
