//! Both sides on one interface, in VLANs.

use std::net::Ipv4Addr;

use etherparse::{LinkExtSlice, SlicedPacket};
use keel_packet::arp::{Arp, Operation};
use keel_packet::ethernet;
use keel_state::Side;
use keel_wire::{Counter, Settings, framing, mac_for, now};

use crate::rig::Server;
use crate::routers::{CONTROL, ROUTER_MAC, Rig, WORKER, arp_request, later, transit};

const OUTSIDE: Ipv4Addr = Ipv4Addr::new(10, 0, 1, 2);

fn trunk(inside: Option<u16>, outside: Option<u16>) -> Rig {
    let server = Server::start();
    Rig::of(with_vlans(server.settings(1, "steered = true"), inside, outside), server)
}

pub fn with_vlans(mut settings: Settings, inside: Option<u16>, outside: Option<u16>) -> Settings {
    (settings.wire.inside.vlan, settings.wire.outside.vlan) = (inside, outside);
    settings
}

fn tagged(frame: &[u8], tags: &[u16]) -> Vec<u8> {
    let tags = tags.iter().flat_map(|tag| [0x8100, *tag]).flat_map(u16::to_be_bytes);
    [&frame[..12], &Vec::from_iter(tags), &frame[12..]].concat()
}

fn for_outside(frame: &[u8]) -> Vec<u8> {
    [&mac_for(OUTSIDE), &frame[6..]].concat()
}

/// The side on which a frame's packet is let in, if it is.
fn side_of(rig: &mut Rig, frame: &[u8]) -> Option<Side> {
    assert!(rig.card.put(WORKER, frame));
    rig.port.inlet.receive(&mut rig.inbox);
    rig.port.inlet.packets(&mut rig.inbox, &mut rig.ingress, drop).pop().map(|(side, _)| side)
}

/// One router has both sides, with the same Ethernet address, so only the tag says where a frame is from.
#[test]
fn a_packet_is_let_in_only_with_its_own_sides_tag() {
    let (mut rig, inside, outside) = (trunk(Some(100), Some(4094)), transit(0), for_outside(&transit(0)));
    assert_eq!(side_of(&mut rig, &tagged(&inside, &[100])), Some(Side::Inside));
    assert_eq!(side_of(&mut rig, &tagged(&outside, &[0xf000 | 4094])), Some(Side::Outside));
    let wrong: [(_, &[u16]); 7] = [
        (&inside, &[4094]),
        (&outside, &[100]),
        (&inside, &[]),
        (&inside, &[0]),
        (&inside, &[101]),
        (&inside, &[4094, 100]),
        (&inside, &[100, 100]),
    ];
    wrong
        .iter()
        .for_each(|(frame, tags)| assert_eq!(side_of(&mut rig, &tagged(frame, tags)), None, "{tags:?}"));
    (1..18).for_each(|len| assert_eq!(side_of(&mut rig, &tagged(&inside, &[100])[..len]), None));
    assert_eq!(rig.ingress.tally().get(Counter::DropBadFrame), 7 + 17);
}

#[test]
fn a_realms_tag_counts_only_if_it_is_the_only_one() {
    let server = Server::start();
    let mut settings = with_vlans(server.settings(1, "steered = true"), Some(100), Some(200));
    settings.wire.inside.realms = true;
    let mut rig = Rig::of(settings, server);
    let sides = [&[300][..], &[100, 300], &[200, 300], &[300, 100], &[0, 300]]
        .map(|tags| side_of(&mut rig, &tagged(&transit(0), tags)));
    assert_eq!(sides, [Some(Side::Inside), None, None, None, None]);
}

#[test]
fn one_side_may_be_untagged() {
    let (mut rig, inside, outside) = (trunk(None, Some(200)), transit(0), for_outside(&transit(0)));
    let frames = [
        inside.clone(),
        tagged(&inside, &[0xa000]),
        tagged(&outside, &[200]),
        tagged(&inside, &[200]),
        outside,
    ];
    let expected = [Some(Side::Inside), Some(Side::Inside), Some(Side::Outside), None, None];
    assert_eq!(frames.map(|frame| side_of(&mut rig, &frame)), expected);
}

#[test]
fn the_longest_packet_changes_its_tag_where_it_lies() {
    // At this MTU an untagged frame fills its buffer exactly.
    let server = Server::start();
    let mut settings = with_vlans(server.settings(1, "steered = true"), Some(100), Some(200));
    settings.wire.mtu = 1522;
    expect_a_new_tag(Rig::of(settings, server));
}

/// From VLAN 100 to 200.
pub fn expect_a_new_tag(mut rig: Rig) {
    let mut frame = Vec::new();
    let builder = etherparse::PacketBuilder::ethernet2(ROUTER_MAC, mac_for(rig.settings.wire.inside.address));
    let payload = vec![7; rig.settings.wire.mtu - 28];
    builder.ipv4([100, 64, 0, 1], [198, 19, 0, 1], 64).udp(1, 1).write(&mut frame, &payload).unwrap();
    let address = rig.card.put_and_locate(WORKER, &tagged(&frame, &[100]));
    rig.port.inlet.receive(&mut rig.inbox);
    let headers = framing(&rig.settings.wire.outside, ROUTER_MAC, ethernet::IPV4);
    for (_, packet) in rig.port.inlet.packets(&mut rig.inbox, &mut rig.ingress, drop) {
        rig.port.outlet.push(1, 0, &headers, packet, later(), &mut rig.tally);
    }
    rig.port.outlet.flush(&mut rig.tally);
    let expected = tagged(&[&headers[8..], &frame[ethernet::HEADER_LEN..]].concat(), &[200]);
    assert_eq!(rig.card.take_and_locate(WORKER), [(expected, address)]);
}

#[test]
fn arp_is_answered_only_on_its_own_vlan_and_with_a_high_priority() {
    let mut rig = trunk(Some(100), Some(200));
    for (vlan, expected) in [(200, vec![]), (100, vec![(100, 6)])] {
        assert!(
            rig.card.put(CONTROL, &tagged(&[&ethernet::BROADCAST, &arp_request()[6..]].concat(), &[vlan]))
        );
        rig.attend(now());
        let frames = rig.card.take(CONTROL);
        let replies = frames
            .iter()
            .filter(|it| Arp::parse(&it[18..]).is_some_and(|it| it.operation == Operation::Reply));
        let tags = replies.map(|frame| match &SlicedPacket::from_ethernet(frame).unwrap().link_exts[..] {
            [LinkExtSlice::Vlan(tag)] => (tag.vlan_identifier().value(), tag.priority_code_point().value()),
            other => panic!("{other:?}"),
        });
        assert_eq!(Vec::from_iter(tags), expected);
    }
}

#[test]
fn another_vlan_of_the_insides_router_is_a_realm_and_stays_on_its_packet() {
    for inside in [None, Some(100)] {
        let server = Server::start();
        let mut settings = with_vlans(server.settings(1, "steered = true"), inside, Some(200));
        settings.wire.inside.realms = true;
        let (mut rig, frame) = (Rig::of(settings, server), tagged(&transit(0), &[300]));
        assert!(rig.card.put(WORKER, &[&frame[..], &[0; 9]].concat()));
        rig.port.inlet.receive(&mut rig.inbox);
        let came = rig
            .port
            .inlet
            .packets(&mut rig.inbox, &mut rig.ingress, drop)
            .pop()
            .map(|it| (it.0, it.1.to_vec()));
        assert_eq!(came, Some((Side::Inside, frame[12..].to_vec())));

        let of_stranger = [&frame[..11], &[9], &frame[12..]].concat();
        for wrong in
            [of_stranger, for_outside(&frame), tagged(&transit(0), &[200]), tagged(&transit(0), &[4095])]
        {
            assert_eq!(side_of(&mut rig, &wrong), None);
        }
    }
}
