//! Headers and checksums against etherparse, and against bytes that mean nothing.

use std::net::{Ipv4Addr, SocketAddrV4};

use etherparse::checksum::Sum16BitWords;
use etherparse::{ArpHardwareId, ArpOperation, ArpPacket, EtherType, PacketBuilder};
use keel_packet::arp::{Arp, Operation};
use keel_packet::bfd::Control;
use keel_packet::checksum::Sum;
use keel_packet::{Headers, Rewrite, ethernet, ipv4, vxlan};
use proptest::prelude::*;

const MAC: [u8; 6] = [2, 0, 0, 0, 0, 1];
const HERE: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 10);
const THERE: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 1);

#[test]
fn an_arp_request_in_a_frame() {
    let (here, there) = (HERE.octets(), THERE.octets());
    let request = ArpPacket::new(
        ArpHardwareId::ETHERNET,
        EtherType::IPV4,
        ArpOperation::REQUEST,
        &MAC,
        &here,
        &[0; 6],
        &there,
    );
    let mut expected = Vec::new();
    PacketBuilder::ethernet2(MAC, ethernet::BROADCAST).arp(request.unwrap()).write(&mut expected).unwrap();

    let arp = Arp {
        operation: Operation::Request,
        sender_mac: MAC,
        sender: HERE,
        target_mac: [0; 6],
        target: THERE,
    };
    assert_eq!(
        [&ethernet::header(ethernet::BROADCAST, MAC, ethernet::ARP)[..], &arp.to_bytes()].concat(),
        expected
    );
    expected.resize(60, 0);
    let frame = ethernet::parse(&expected).unwrap();
    assert_eq!(
        (frame.destination, frame.source, frame.ether_type),
        (ethernet::BROADCAST, MAC, ethernet::ARP)
    );
    assert_eq!(Arp::parse(frame.payload), Some(arp));
}

#[test]
fn a_vxlan_header_needs_its_flag() {
    assert_eq!(vxlan::header(0x01_0203), [8, 0, 0, 0, 1, 2, 3, 0]);
    assert_eq!(vxlan::parse(&[8, 0, 0, 0, 1, 2, 3, 0, 9]), Some((0x01_0203, &[9][..])));
    assert_eq!(vxlan::parse(&[0, 0, 0, 0, 1, 2, 3, 0, 9]), None);
}

#[test]
fn padding_is_trimmed_and_an_impossible_length_is_left_for_the_parser() {
    let mut packet = Vec::new();
    PacketBuilder::ipv4(HERE.octets(), THERE.octets(), 64).udp(1, 2).write(&mut packet, b"odd").unwrap();
    assert_eq!((ipv4::source(&packet), ipv4::destination(&packet)), (Some(HERE), Some(THERE)));
    assert_eq!(ipv4::trim(&[&packet[..], &[0; 15]].concat()), packet);
    assert_eq!(ipv4::trim(&packet[..25]), &packet[..25]);
    packet[3] = 19;
    assert_eq!(ipv4::trim(&packet), packet);
}

/// With both numbers zero, all of the reply is zeros, and of the two ways to write its checksum only one is valid.
#[test]
fn an_echo_reply_that_is_rewritten_is_as_if_it_had_been_built_so() {
    let reply = |from: Ipv4Addr, to: Ipv4Addr, identifier, sequence| {
        let (ip, mut packet) = (PacketBuilder::ipv4(from.octets(), to.octets(), 64), Vec::new());
        ip.icmpv4_echo_reply(identifier, sequence).write(&mut packet, &[]).unwrap();
        packet
    };
    for (identifier, sequence) in [(0, 0), (0, 1), (1, 0)] {
        let mut packet = reply(HERE, THERE, 7, sequence);
        let mut rewrite = Rewrite::new(&Headers::parse(&packet).unwrap(), &mut packet);
        rewrite.set_source(SocketAddrV4::new(THERE, 7));
        rewrite.set_destination(SocketAddrV4::new(HERE, identifier));
        assert_eq!(packet, reply(THERE, HERE, identifier, sequence));
    }
}

proptest! {
    #[test]
    fn a_checksum_of_any_length(bytes: Vec<u8>) {
        let expected = Sum16BitWords::new().add_slice(&bytes).ones_complement();
        prop_assert_eq!(Sum::of(&bytes).checksum(), expected.to_ne_bytes());
    }

    #[test]
    fn an_updated_checksum_equals_a_fresh_one(old: [u8; 4], new: [u8; 4], rest: Vec<u8>) {
        let checksum = |field: [u8; 4]| Sum::of(&[&field[..], &[1], &rest].concat()).checksum();
        prop_assert_eq!(Sum::change(old, new).applied_to(checksum(old)), checksum(new));
    }

    #[test]
    fn no_bytes_make_a_parser_panic(bytes: Vec<u8>) {
        let _ = (vxlan::parse(&bytes), ethernet::parse(&bytes), Arp::parse(&bytes));
        let _ = (Headers::parse(ipv4::trim(&bytes)), Control::parse_ip(&bytes));
    }
}
