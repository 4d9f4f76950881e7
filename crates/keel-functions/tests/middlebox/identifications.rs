//! The IPv4 identifications of packets that leave from the pool whole, and may be split further on.

use std::collections::HashSet;
use std::net::{SocketAddr, SocketAddrV4};

use etherparse::Ipv4Header;
use keel_functions::Wide;
use keel_state::Side::{Inside, Outside};

use crate::rig::Rig;
use crate::ways::{self, Way, with_all_ways};
use crate::wire::{CLIENT, SERVER, edit_ip, subscriber};

/// Of the shortest UDP packet that a path may split.
const PAYLOAD: [u8; 549] = [0; _];

fn large_udp(from: SocketAddrV4, to: SocketAddrV4) -> Vec<u8> {
    ways::udp(from.into(), to.into(), &PAYLOAD)
}

fn splittable(packet: &[u8]) -> Vec<u8> {
    edit_ip(packet, |ip| (ip.dont_fragment, ip.identification) = (false, 7))
}

fn identification_of(left: &[u8]) -> u16 {
    let (ip, _) = Ipv4Header::from_slice(left).unwrap();
    assert_eq!(ip.header_checksum, ip.calc_header_checksum());
    ip.identification
}

fn server(n: u32) -> SocketAddrV4 {
    SocketAddrV4::new((SERVER.ip().to_bits() + n).into(), 443)
}

/// A datagram that may be split, as Keel gets it.
fn datagram(way: Way, to: SocketAddrV4) -> Vec<u8> {
    let packet = ways::udp(way.client(), way.name_for(to.into()), &PAYLOAD);
    way.wrap(&if matches!(way.client(), SocketAddr::V4(_)) { splittable(&packet) } else { packet })
}

fn counters(rig: &Rig<impl keel_functions::Layout>) -> usize {
    rig.records().iter().filter(|it| it.counts_identifications()).count()
}

#[test]
fn no_identification_repeats_among_whole_packets_of_any_kind_of_subscriber() {
    let (mut rig, mut seen) = (Rig::<Wide>::in_layout(1, &with_all_ways("")), HashSet::new());
    let ways = [Way::Nat44, Way::Forward, Way::Nat64, Way::DsLite, Way::Numbered];
    for (n, way) in ways.into_iter().cycle().take(60_000).enumerate() {
        let left = rig.send(Inside, &datagram(way, SERVER)).unwrap();
        assert!(seen.insert(identification_of(&left)), "packet {n} repeats one, as {way:?}");
        if n % 8000 == 7999 {
            rig.take_over();
            rig.pair.parks ^= true;
        }
    }
}

#[test]
fn no_identification_repeats_among_whole_packets_of_nat44_whichever_path_they_take() {
    let (mut rig, mut seen) = (Rig::new(""), HashSet::new());
    for from in (1..100).map(|n| subscriber(n, 5000)) {
        let datagram = large_udp(from, SERVER);
        let external = rig.outbound(&datagram).unwrap();
        let came = rig.send(Outside, &large_udp(SERVER, external)).unwrap();
        let mut error = Vec::new();
        let unreachable =
            etherparse::Icmpv4Type::DestinationUnreachable(etherparse::icmpv4::DestUnreachableHeader::Port);
        let builder = etherparse::PacketBuilder::ipv4(from.ip().octets(), SERVER.ip().octets(), 64);
        builder.icmpv4(unreachable).write(&mut error, &came).unwrap();
        let with_options = edit_ip(&datagram, |ip| ip.options = [1; 4].into());
        let ip = || etherparse::PacketBuilder::ipv4(from.ip().octets(), SERVER.ip().octets(), 64);
        let (mut syn, mut ping) = (Vec::new(), Vec::new());
        ip().tcp(from.port(), SERVER.port(), 0, 1000).syn().write(&mut syn, &PAYLOAD).unwrap();
        ip().icmpv4_echo_request(from.port(), 1).write(&mut ping, &PAYLOAD).unwrap();
        for sent in [datagram, with_options, syn, ping, error] {
            for left in [(); 2].map(|()| rig.send(Inside, &splittable(&sent)).unwrap()) {
                assert!(seen.insert((left[9], identification_of(&left))), "{left:?} repeats one");
            }
        }
    }
}

#[test]
fn a_packet_keeps_its_own_if_it_may_not_be_split_or_does_not_leave_from_the_pool() {
    let mut rig = Rig::<Wide>::in_layout(1, &with_all_ways(""));
    let atomic = edit_ip(&large_udp(CLIENT, SERVER), |ip| (ip.dont_fragment, ip.identification) = (true, 7));
    let answer = splittable(&large_udp(SERVER, rig.outbound(&atomic).unwrap()));
    for (side, sent) in [(Inside, atomic), (Inside, datagram(Way::Untranslated, SERVER)), (Outside, answer)] {
        assert_eq!([(); 2].map(|()| identification_of(&rig.send(side, &sent).unwrap())), [7; 2]);
    }
    assert_eq!(counters(&rig), 0);
}

#[test]
fn an_error_quotes_a_traceroutes_probe_with_the_identification_that_it_had() {
    let mut rig = Rig::new("");
    for payload in [0, 0, PAYLOAD.len() - 1] {
        let probe = splittable(&ways::udp(CLIENT.into(), SERVER.into(), &PAYLOAD[..payload]));
        let (left, mut error) = (rig.send(Inside, &probe).unwrap(), Vec::new());
        let expired = etherparse::icmpv4::TimeExceededCode::TtlExceededInTransit;
        let builder = etherparse::PacketBuilder::ipv4([192, 0, 2, 1], left[12..16].try_into().unwrap(), 64);
        builder.icmpv4(etherparse::Icmpv4Type::TimeExceeded(expired)).write(&mut error, &left[..28]).unwrap();
        assert_eq!(identification_of(&rig.send(Outside, &error).unwrap()[28..]), 7);
    }
}

/// Of thirteen servers, two have the same counter at first. None is sent 65,536 packets.
#[test]
fn no_identification_repeats_among_servers_that_share_a_counter() {
    for (way, burst) in [(Way::Nat64, 100), (Way::Nat44, 1)] {
        let (mut rig, mut seen) = (Rig::<Wide>::in_layout(1, &with_all_ways("")), HashSet::new());
        let sent = Vec::from_iter((0..13).map(|n| datagram(way, server(n))));
        for n in 0..13 * 40_000 {
            let to = n / burst % 13;
            let left = rig.send(Inside, &sent[to]).unwrap();
            assert!(seen.insert((to, identification_of(&left))), "packet {n} repeats one");
            if n % 100_000 == 99_999 {
                rig.take_over();
            }
        }
    }
}

/// Every counter has some of the quiet ones, and one of them would wrap four times.
#[test]
fn no_identification_repeats_for_quiet_servers_beside_one_that_is_sent_more_than_there_are() {
    let (mut rig, mut seen) = (Rig::new(""), HashSet::new());
    let sent = Vec::from_iter((0..=60).map(|n| datagram(Way::Nat44, server(n))));
    for n in 0..400_000 {
        let to = if n % 3 == 0 { 1 + n / 3 % 60 } else { 0 };
        let left = rig.send(Inside, &sent[to]).unwrap();
        assert!(to == 0 || seen.insert((to, identification_of(&left))), "packet {n} repeats one");
    }
}

/// Those that had the bursts are among the quiet ones afterwards.
#[test]
fn nor_after_bursts_to_more_servers_than_can_have_counters_of_their_own() {
    let (mut rig, mut seen) = (Rig::new(""), HashSet::new());
    let sent = Vec::from_iter((0..=200).map(|n| datagram(Way::Nat44, server(n))));
    let bursts = (1..=150).flat_map(|to| [to; 600]);
    for (n, to) in
        bursts.chain((0..300_000).map(|n| if n % 20 == 0 { 1 + n / 20 % 200 } else { 0 })).enumerate()
    {
        let left = rig.send(Inside, &sent[to]).unwrap();
        assert!(to == 0 || seen.insert((to, identification_of(&left))), "packet {n} repeats one");
        if n % 250 == 0 {
            rig.wait(0.01);
        }
    }
}

/// The limit: there are no more numbers. The packets pass, and each number waits as long as it can.
#[test]
fn identifications_for_one_server_go_round_after_65_536() {
    let (mut rig, sent) = (Rig::new(""), datagram(Way::Nat44, SERVER));
    let left = Vec::from_iter((0..70_000).map(|_| identification_of(&rig.send(Inside, &sent).unwrap())));
    assert!(left.windows(2).all(|pair| pair[1] == pair[0].wrapping_add(1)));
}

#[test]
fn only_a_counter_that_would_wrap_within_two_minutes_costs_more_records_and_they_expire() {
    for (pause_s, records) in [(0.25, 1), (0.2, 2)] {
        let (mut rig, sent) = (Rig::new("nat.port_rest_s = 0"), datagram(Way::Nat44, SERVER));
        for _ in 0..10 {
            (0..128).for_each(|_| _ = rig.send(Inside, &sent).unwrap());
            rig.wait(pause_s);
        }
        assert_eq!(counters(&rig), records);
        rig.wait(302.0);
        assert_eq!(rig.records(), []);
    }
}

#[test]
fn an_address_has_at_most_128_busy_destinations_and_they_leave_the_tables_reserve() {
    for (settings, records) in [("", 1 + 128), ("flows.max = 200", 1), ("flows.max = 202", 1)] {
        let mut rig = Rig::new(&format!("{settings}\n nat.port_block = 16"));
        let sent = Vec::from_iter((0..200).map(|n| large_udp(subscriber(n + 1, 5000), server(n))));
        sent.iter().for_each(|it| _ = rig.send(Inside, &edit_ip(it, |ip| ip.dont_fragment = true)).unwrap());
        for packet in sent.iter().map(|it| splittable(it)) {
            (0..300).for_each(|_| _ = rig.send(Inside, &packet).unwrap());
        }
        assert_eq!(counters(&rig), records, "{settings}");
    }
}

/// The three nodes take turns, so the first comes back to an address whose record another has gone on with, and let expire.
#[test]
fn an_earlier_owner_does_not_go_on_from_its_old_numbers() {
    let mut rig = Rig::new("timeouts.udp_s = 1");
    let packet = splittable(&large_udp(CLIENT, SERVER));
    let number = |rig: &mut Rig| identification_of(&rig.send(Inside, &packet).unwrap());
    let mut seen = HashSet::from([number(&mut rig)]);
    for _ in 0..3 {
        rig.take_over();
        assert!(seen.insert(number(&mut rig)));
        (0..2).for_each(|_| rig.take_over());
        rig.wait(3.0);
        assert_eq!(counters(&rig), 0);
        assert!(seen.insert(number(&mut rig)), "a receiver may still hold a piece with that number");
    }
}
