//! What is DS-Lite's own: the tunnel's header, its MTU, and who may use it.

use std::net::{Ipv4Addr, SocketAddrV4};

use etherparse::{Ipv6FragmentHeader, TcpHeader};
use keel_functions::{DropReason, Plan, Realm, Wide};
use keel_packet::icmp_error::Complaint;
use keel_state::Side::{Inside, Outside};

use super::{AFTR, OPEN, after_hops, from, home, rig, to, with_realms};
use crate::ipv6::{HOMES, with_prefixes};
use crate::rig::{Rig, settings};
use crate::wire::{CLIENT, SERVER, Tcp, edit_ip, udp, udp_with, with_port};

const HOME: Realm = home(7, 1);

fn with_flow(changes: &str) -> (Rig<Wide>, SocketAddrV4) {
    let mut rig = rig(changes);
    let external = rig.outbound(&from(HOME, &udp(CLIENT, SERVER))).unwrap();
    (rig, external)
}

fn datagram(source: SocketAddrV4, destination: SocketAddrV4, len: usize, dont_fragment: bool) -> Vec<u8> {
    edit_ip(&udp_with(source, destination, &vec![7; len - 28]), |ip| ip.dont_fragment = dont_fragment)
}

/// The IPv6 header of `packet`, and then an `extension` header of this `number` before a `payload`.
fn extended(packet: &[u8], number: u8, extension: [u8; 8], payload: &[u8]) -> Vec<u8> {
    let len = (payload.len() as u16 + 8).to_be_bytes();
    [&packet[..4], &len, &[number], &packet[7..40], &extension, payload].concat()
}

#[test]
fn the_option_that_linux_adds_is_read_past() {
    for parks in [false, true] {
        let (mut rig, external) = with_flow("");
        rig.pair.parks = parks;
        let inner = udp(CLIENT, SERVER);
        let packet = extended(&from(HOME, &inner), 60, [4, 0, 4, 1, 4, 1, 1, 0], &inner);
        assert_eq!(rig.send(Inside, &packet), Ok(after_hops(1, &udp(external, SERVER))));
    }
}

#[test]
fn a_tunnels_fragments_are_joined_before_it_is_opened() {
    let (mut rig, external) = with_flow("path.mtu = 1500");
    let inner = datagram(CLIENT, SERVER, 1500, true);
    let piece = |place: u16, payload| {
        let [high, low] = place.to_be_bytes();
        extended(&from(HOME, &inner), 44, [4, 0, high, low, 0, 0, 0, 9], payload)
    };
    assert_eq!(rig.outcome(Inside, &piece(1448, &inner[1448..])), (vec![], None));
    assert_eq!(
        rig.send(Inside, &piece(1, &inner[..1448])),
        Ok(after_hops(1, &datagram(external, SERVER, 1500, true)))
    );
}

#[test]
fn what_does_not_fit_the_tunnel_is_split_in_ipv6_or_refused() {
    for (setting, mtu, parks) in [("", 1500, false), ("ipv6.ds_lite.mtu = 1400", 1400, true)] {
        let (mut rig, external) = with_flow(&format!("{OPEN}\n path.mtu = 1500\n {setting}"));
        rig.pair.parks = parks;
        let (room, mut identifications) = (mtu - 40, Vec::new());
        // The second has no flow yet.
        for remote in [SERVER, with_port(SERVER, 9)] {
            let due =
                |len, dont_fragment| to(HOME, &after_hops(1, &datagram(remote, CLIENT, len, dont_fragment)));
            let (answer, reason) = rig.outcome(Outside, &datagram(remote, external, room + 1, true));
            assert_eq!((reason, answer[0].0), (Some(DropReason::TooBig), Outside));
            assert_eq!([&answer[0].1[20..22], &answer[0].1[26..28]], [[3, 4], (room as u16).to_be_bytes()]);

            let (mut joined, whole) = (Vec::new(), due(room + 1, false));
            for (side, piece) in rig.outcome(Outside, &datagram(remote, external, room + 1, false)).0 {
                let (header, payload) = Ipv6FragmentHeader::from_slice(&piece[40..]).unwrap();
                assert!(side == Inside && piece.len() <= mtu && piece[7..40] == whole[7..40]);
                assert_eq!((piece[6], header.next_header.0), (44, 4));
                assert_eq!(usize::from(header.fragment_offset.byte_offset()), joined.len());
                joined.extend_from_slice(payload);
                assert_eq!(header.more_fragments, joined.len() <= room);
                identifications.push(header.identification);
            }
            assert_eq!(joined, whole[40..]);
            assert_eq!(rig.send(Outside, &datagram(remote, external, room, true)), Ok(due(room, true)));
        }
        identifications.dedup();
        assert_eq!(identifications.len(), 2);
    }
}

#[test]
fn segments_are_clamped_to_the_tunnel_both_ways() {
    let mut rig = rig("ipv6.ds_lite.mtu = 1400");
    let mss = |segment: &[u8]| TcpHeader::from_slice(segment).unwrap().0.options.as_slice()[2..4].to_vec();
    let syn = rig.send(Inside, &from(HOME, &Tcp::syn(1).scale(7).between(CLIENT, SERVER))).unwrap();
    let answer =
        rig.send(Outside, &Tcp::syn(9).ack(2).scale(7).between(SERVER, crate::wire::ends(&syn).0)).unwrap();
    assert_eq!([mss(&syn[20..]), mss(&answer[60..])], [1320u16.to_be_bytes(); 2]);
}

#[test]
fn errors_for_a_home_come_from_the_well_known_address() {
    let spent = after_hops(63, &udp(CLIENT, SERVER));
    let due = to(HOME, &Complaint::TimeExceeded.about(&spent, Ipv4Addr::new(192, 0, 0, 1)));
    assert_eq!(
        rig("").outcome(Inside, &from(HOME, &spent)),
        (vec![(Inside, due)], Some(DropReason::TtlExpired))
    );
}

#[test]
fn the_traffic_class_is_carried_over_both_ways() {
    let (mut rig, external) = with_flow("");
    let classed =
        |class: u8, packet: Vec<u8>| edit_ip(&[&packet[..1], &[class], &packet[2..]].concat(), |_| {});
    // Congestion is passed on only to a packet whose ends heed it.
    for (outer, inner, due) in [(0xb8, 0, 0xb8), (0x03, 0x22, 0x03), (0x20, 0x01, 0x21), (0x03, 0, 0)] {
        let envelope = &from(HOME, &classed(outer, udp(CLIENT, SERVER)))[..40];
        let left = rig.send(Inside, &[envelope, &classed(inner, udp(CLIENT, SERVER))].concat());
        assert_eq!(left, Ok(after_hops(1, &classed(due, udp(external, SERVER)))));
    }
    let due = to(HOME, &after_hops(1, &classed(0xba, udp(SERVER, CLIENT))));
    assert_eq!(rig.send(Outside, &classed(0xba, udp(SERVER, external))), Ok(due));
}

#[test]
fn only_subscribers_have_tunnels_and_only_for_private_addresses() {
    let mut rig =
        Rig::<Wide>::in_layout(1, &with_prefixes(HOMES, &format!("ipv6.ds_lite.address = '{AFTR}'")));
    let mut open = |realm, host: &str| {
        rig.outbound(&from(realm, &udp(format!("{host}:1").parse().unwrap(), SERVER))).err()
    };
    for host in ["10.1.2.3", "172.31.0.1", "192.168.1.2", "192.0.0.2"] {
        assert_eq!(open(HOME, host), None);
        assert_eq!(
            open(Realm::Softwire("2001:db8:200::1".parse().unwrap()), host),
            Some(DropReason::NotASubscriber)
        );
    }
    for host in ["100.64.0.7", "192.0.0.8", "198.18.0.1", "0.0.0.0"] {
        assert_eq!(open(HOME, host), Some(DropReason::NotASubscriber));
    }
}

#[test]
fn nobody_outside_can_pose_as_the_carriers_end() {
    let forged = to(HOME, &udp(SERVER, CLIENT));
    assert_eq!(rig("ipv6.transparent = true").send(Outside, &forged), Err(DropReason::SpoofedSource));
}

#[test]
fn a_malformed_tunnel_packet_is_counted_and_changes_nothing() {
    let (mut rig, _) = with_flow("");
    let (sound, records) = (from(HOME, &udp(CLIENT, SERVER)), rig.records());
    let with = |at: usize, byte: u8| [&sound[..at], &[byte], &sound[at + 1..]].concat();
    for (packet, reason) in [
        (with(5, 34), DropReason::MalformedLength),
        (with(6, 41), DropReason::UnsupportedProtocol),
        (with(41, 0x20), DropReason::MalformedIpChecksum),
        ([&sound[..], &[0]].concat(), DropReason::MalformedLength),
        (from(HOME, &sound), DropReason::MalformedVersion),
        (sound[..50].to_vec(), DropReason::MalformedTruncated),
    ] {
        assert_eq!(rig.outcome(Inside, &packet), (vec![], Some(reason)));
    }
    assert!((0..sound.len()).all(|len| rig.send(Inside, &sound[..len]).is_err()));
    assert_eq!(rig.records(), records);
}

#[test]
fn limits_and_rules_go_by_the_prefix_of_the_tunnels_end() {
    let rule = "{ action = 'drop', source = '2001:db8:100:900::/56', destination = '192.0.2.1' }";
    let mut rig = rig(&format!("subscribers.flow_limit = 2\n firewall.rules = [{rule}]"));
    let verdicts = [home(7, 1), home(7, 2), home(7, 3), home(8, 1), home(9, 1)]
        .map(|home| rig.outbound(&from(home, &udp(CLIENT, SERVER))).err());
    assert_eq!(verdicts, [None, None, Some(DropReason::Quota), None, Some(DropReason::Rule)]);
}

#[test]
fn it_is_turned_on_and_off_in_a_running_cluster() {
    let (without, packet) = (with_prefixes(HOMES, OPEN), from(HOME, &udp(CLIENT, SERVER)));
    let mut rig = Rig::<Wide>::in_layout(1, &without);
    let plain = rig.open(CLIENT).unwrap();
    assert_eq!(rig.outbound(&packet), Err(DropReason::UnsupportedProtocol));
    let with = rig.apply(&with_realms(OPEN));
    let external = rig.outbound(&packet).unwrap();
    assert_eq!(rig.rejudge(), 0);

    assert!(!rig.apply(&without).has_subscribers_of(&with));
    assert_eq!(rig.send(Outside, &udp(SERVER, external)), Err(DropReason::NotASubscriber));
    assert_eq!(rig.send(Outside, &udp(with_port(SERVER, 9), external)), Err(DropReason::NoFlow));
    assert_eq!((rig.rejudge(), rig.inbound(&udp(SERVER, plain))), (1, Ok(CLIENT)));
}

#[test]
fn settings_that_cannot_work_are_refused() {
    let usual = format!("ipv6.ds_lite.address = '{AFTR}'");
    for (changes, words) in [
        ("ipv6.ds_lite.address = 'fe80::1'", "`ipv6.ds_lite.address` is fe80::1; use a global"),
        ("ipv6.ds_lite.address = '2001:db8:100::1'", "which is in 2001:db8:100::/40 of `ipv6.prefixes`"),
        (&format!("{usual}\n ipv6.ds_lite.mtu = 1279"), "`ipv6.ds_lite.mtu` is 1279; choose from 1280"),
        (&format!("{usual}\n ipv6.ds_lite.sources = []"), "`ipv6.ds_lite.sources` is empty"),
        (&format!("{usual}\n nat.enabled = false"), "but `[ipv6.ds_lite]` needs it"),
    ] {
        let error = Plan::new(settings(&with_prefixes(HOMES, changes)), 1).unwrap_err().to_string();
        assert!(error.contains(words), "{error}");
    }
    assert!(Plan::new(settings(&with_realms("subscribers.prefixes = []")), 1).is_ok());
}

#[test]
fn judging_again_ends_the_flows_of_a_home_that_is_no_longer_translated() {
    let mut rig = rig("");
    for subscriber in [7, 8] {
        rig.outcome(Inside, &from(home(subscriber, 1), &udp(CLIENT, SERVER)));
    }
    let class = "{ name = 'plain', prefixes = ['2001:db8:100:700::/56'], translate = false }";
    rig.apply(&with_realms(&format!("subscribers.classes = [{class}]")));
    assert_eq!(rig.rejudge(), 1);
}

#[test]
fn the_outside_opens_no_flow_to_a_home_whose_class_has_lost_it() {
    let mut rig = rig(OPEN);
    let external = rig.outbound(&from(HOME, &udp(CLIENT, SERVER))).unwrap();
    let class =
        "subscribers.classes = [{ name = 'modern', prefixes = ['2001:db8:100::/48'], translate = false }]";
    rig.apply(&with_realms(&format!("{class}\n{OPEN}")));
    assert_eq!(rig.send(Outside, &udp(with_port(SERVER, 9), external)), Err(DropReason::Untranslatable));
    assert!(rig.send(Outside, &udp(SERVER, external)).is_ok());
    assert_eq!(rig.rejudge(), 1);
}

#[test]
fn the_longest_ipv4_packet_comes_in_the_fragments_of_a_tunnel() {
    let inner = crate::wire::udp_with(CLIENT, SERVER, &vec![1; 65_507]);
    let sent = from(home(7, 1), &crate::wire::edit_ip(&inner, |ip| ip.dont_fragment = false));
    let left = crate::fragments::pass(&mut rig(""), Inside, &crate::ipv6::packets::pieces(&sent, 1448), 1500);
    assert!(left.unwrap()[28..] == inner[28..]);
}
