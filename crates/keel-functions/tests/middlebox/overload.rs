//! Which packets an overloaded worker takes for new flows.

use keel_state::Load;
use keel_state::Side::{Inside, Outside};

use crate::fragments::pieces;
use crate::rig::Rig;
use crate::wire::{CLIENT, SERVER, Tcp, subscriber, udp, udp_with, with_port};

#[test]
fn only_the_first_segment_of_a_connection_is_refused_before_a_hand_off() {
    let mut rig = Rig::new("");
    let kept = [Tcp::syn(0).ack(1), Tcp::at(1).ack(1), Tcp::fin(1).ack(1), Tcp::rst(1)];
    let mut kept = kept.map(|segment| segment.between(CLIENT, SERVER)).to_vec();
    // Where TCP has its flags, this has those of a SYN.
    kept.extend([udp_with(CLIENT, SERVER, &[2; 20]), vec![0x45; 3]]);
    let syn = Tcp::syn(0).between(CLIENT, SERVER);
    for (load, refused) in [(Load::Bearable, 0), (Load::Full, 1)] {
        let all: Vec<_> = kept.iter().chain([&syn]).map(|packet| (Inside, &packet[..])).collect();
        let mut left = all.clone();
        rig.pair.owner_mut().set_load(load);
        rig.pair.owner_mut().refuse_early(&mut left);
        assert_eq!(left, all[..all.len() - refused]);
    }
}

#[test]
fn a_flood_from_outside_does_not_shut_out_the_subscribers_new_flows() {
    let mut rig = Rig::new("");
    let external = rig.open(CLIENT).unwrap();
    let junk = udp(with_port(SERVER, 1), with_port(external, external.port() ^ 1));
    rig.pair.owner_mut().set_load(Load::Behind);
    for host in 10..50 {
        assert_eq!(rig.pair.send_burst([(Outside, &junk[..]); 130]), []);
        rig.open(subscriber(host, 1000)).unwrap();
    }
}

#[test]
fn a_live_flow_keeps_its_answers_and_its_fragments() {
    let mut rig = Rig::new("");
    let external = rig.open(CLIENT).unwrap();
    rig.pair.owner_mut().set_load(Load::Behind);
    assert_eq!(rig.pair.send(Inside, &udp(subscriber(9, 1000), SERVER)), []);
    assert_eq!(rig.inbound(&udp(SERVER, external)), Ok(CLIENT));
    let fragments = pieces(&udp_with(SERVER, external, &[0; 2000]), 1000);
    assert!(!rig.pair.send_burst(fragments.iter().map(|piece| (Outside, &piece[..]))).is_empty());
}

#[test]
fn a_heavy_subscriber_loses_packets_only_during_a_backlog_and_its_neighbours_none() {
    let mut rig = Rig::new("");
    let heavy = rig.open(CLIENT).unwrap();
    let light =
        Vec::from_iter((10..110).map(|host| subscriber(host, 1000)).map(|it| (it, rig.open(it).unwrap())));
    let mut packets = Vec::new();
    for &(inside, external) in light.iter().cycle().take(4096) {
        packets.extend([(Inside, udp(CLIENT, SERVER)), (Outside, udp(SERVER, heavy))]);
        packets.extend([(Inside, udp(inside, SERVER)), (Outside, udp(SERVER, external))]);
    }
    for (load, heavy_left) in [(Load::Bearable, 8192), (Load::Full, 8192), (Load::Behind, 512)] {
        let mut left: Vec<_> = packets.iter().map(|(side, packet)| (*side, &packet[..])).collect();
        rig.pair.owner_mut().set_load(load);
        rig.pair.owner_mut().refuse_early(&mut left);
        let is_heavy = |(_, packet): &&(_, &[u8])| packets[..2].iter().any(|(_, it)| it == packet);
        assert_eq!(
            (left.iter().filter(is_heavy).count(), left.len()),
            (heavy_left, heavy_left + 8192),
            "{load:?}"
        );
    }
}

#[test]
fn a_heavy_download_is_no_flood_and_packets_for_a_closed_port_are() {
    let mut rig = Rig::new("");
    rig.pair.functions_mut().for_each(|it| it.remember_drops());
    let external = rig.open(CLIENT).unwrap();
    let owner = rig.pair.owner_mut();
    owner.set_load(Load::Behind);
    for (port, due) in [(external.port(), 0..1), (external.port() ^ 1, 17_000..23_000)] {
        let packet = udp(SERVER, with_port(external, port));
        let mut packets = vec![(Outside, &packet[..]); 20_000];
        owner.refuse_early(&mut packets);
        let counted = owner.function_mut().take_drop_counts().by_address.iter().map(|it| it.1).sum::<u64>();
        assert!(packets.len() < 1000 && due.contains(&counted), "{counted} of those for port {port}");
    }
}
