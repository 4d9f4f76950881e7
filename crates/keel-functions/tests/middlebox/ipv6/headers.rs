//! Extension headers, fragments, and packets that are malformed.

use keel_functions::DropReason::*;
use keel_state::Side::{Inside, Outside};

use super::packets::*;
use super::rig;
use crate::rig::PASS;
use crate::wire::Tcp;

const NO_MAIL: &str = "firewall.rules = [{ action = 'drop', destination_ports = '25' }]";

fn behind_options(packet: &[u8], count: usize) -> Vec<u8> {
    (0..count).fold(packet.to_vec(), |packet, _| extended(&packet, OPTIONS, &PADDING))
}

#[test]
fn extension_headers_hide_nothing_from_the_rules() {
    let mut rig = rig(NO_MAIL);
    for (to, verdict) in [(SERVER, PASS), (at("2001:db8:f00::1", 25), Err(Rule))] {
        for plain in [udp(CLIENT, to), tcp(&Tcp::syn(0), CLIENT, to)] {
            for packet in [
                behind_options(&plain, 6),
                extended(&plain, OPTIONS, &[0; 510]),
                extended(&behind_options(&plain, 1), HOP_BY_HOP, &PADDING),
                extended(&plain, ROUTING, &[4, 0, 0, 0, 0, 0]),
                piece(&plain, 0..plain.len() - 40),
            ] {
                assert_eq!(rig.verdict(Inside, &packet), verdict);
            }
        }
    }
}

#[test]
fn a_malformed_packet_is_counted_and_changes_nothing() {
    let (mut rig, plain, syn) =
        (rig("ipv6.transparent = true"), udp(CLIENT, SERVER), tcp(&Tcp::syn(0), CLIENT, SERVER));
    let mut damaged = syn.clone();
    damaged[39] ^= 1;
    let jumbogram = [&plain[..4], &[0, 0], &plain[6..]].concat();
    for (packet, reason) in [
        (behind_options(&plain, 7), MalformedExtensionHeaders),
        (extended(&plain, OPTIONS, &[0; 518]), MalformedExtensionHeaders),
        (behind_options(&extended(&plain, HOP_BY_HOP, &PADDING), 1), MalformedExtensionHeaders),
        (extended(&piece(&plain, 0..8), FRAGMENT, &[0; 6]), MalformedExtensionHeaders),
        (extended(&plain, OPTIONS, &[1, 5, 0, 0, 0, 0]), MalformedIpOptions),
        (extended(&plain, ROUTING, &[0; 6]), SourceRoute),
        (extended(&plain, ROUTING, &[4, 1, 0, 0, 0, 0]), SourceRoute),
        (extended(&plain, OPTIONS, &[201, 4, 0, 0, 0, 0]), SourceRoute),
        (behind_options(&damaged, 1), MalformedTcpChecksum),
        (damaged, MalformedTcpChecksum),
        (jumbogram, MalformedLength),
        (piece(&plain, 0..9), MalformedLength),
        // RFC 7112: the first fragment must have all the headers.
        (piece(&syn, 0..16), MalformedTruncated),
        (piece(&behind_options(&plain, 2), 0..8), MalformedTruncated),
        (piece(&behind_options(&plain, 2), 0..16), MalformedTruncated),
    ] {
        assert_eq!(rig.verdict(Inside, &packet), Err(reason));
    }
    for len in 0..syn.len() {
        assert!(rig.verdict(Inside, &syn[..len]).is_err());
    }
}

#[test]
fn fragments_are_judged_as_a_whole_in_any_order_and_leave_as_they_came() {
    let mut rig = rig(NO_MAIL);
    for (side, from, to, passes) in [
        (Outside, SERVER, CLIENT, false),
        (Inside, CLIENT, at("2001:db8:f00::1", 25), false),
        (Inside, CLIENT, SERVER, true),
        (Outside, SERVER, CLIENT, true),
    ] {
        let payload = Vec::from_iter((0..4000).map(|at| (at % 251) as u8));
        let pieces = pieces(&behind_options(&udp_with(from, to, &payload), 1), 1224);
        let pieces = Vec::from_iter(pieces.iter().map(|piece| extended(piece, HOP_BY_HOP, &PADDING)));
        let left = Vec::from_iter([2, 0, 3, 1].into_iter().flat_map(|at| rig.outcome(side, &pieces[at]).0));
        assert_eq!(
            left,
            Vec::from_iter(pieces.iter().filter(|_| passes).map(|it| (side.opposite(), forwarded(it))))
        );
    }
}

/// RFC 5722, section 4.
#[test]
fn a_datagram_with_overlapping_fragments_is_dropped() {
    let (mut rig, whole) = (rig(""), udp_with(CLIENT, SERVER, &[1; 40]));
    assert_eq!(rig.outcome(Inside, &piece(&whole, 0..24)), (vec![], None));
    assert_eq!(rig.outcome(Inside, &piece(&whole, 16..32)), (vec![], Some(BadFragment)));
    assert_eq!(rig.outcome(Inside, &piece(&whole, 24..48)), (vec![], None));
}

/// RFC 6946, section 4.
#[test]
fn an_atomic_fragment_does_not_disturb_a_datagram_with_its_identification() {
    let (mut rig, whole) = (rig(""), udp_with(CLIENT, SERVER, &[1; 400]));
    rig.outcome(Inside, &piece(&whole, 0..240));
    assert_eq!(rig.verdict(Inside, &piece(&whole, 0..408)), PASS);
    assert_eq!(rig.outcome(Inside, &piece(&whole, 240..408)).0.len(), 2);
}

#[test]
fn the_longest_datagram_crosses_and_no_longer_one() {
    let mut rig = rig("");
    for len in [65_480, 65_519, 65_520, 65_527] {
        let sent = pieces(&udp_with(CLIENT, SERVER, &vec![1; len]), 1448);
        let left = sent.iter().flat_map(|it| rig.pair.send(Inside, it)).map(|(_, it)| it);
        assert!(left.eq(sent.iter().map(|it| forwarded(it))), "{len}");
    }
    let too_long = [udp_with(CLIENT, SERVER, &vec![1; 65_527]), vec![1]].concat();
    assert!(pieces(&too_long, 1448).iter().all(|it| rig.pair.send(Inside, it).is_empty()));
}

/// A "too big" about any other has no ports to find its flow by.
#[test]
fn no_fragment_leaves_longer_than_the_first() {
    let (mut rig, whole) = (rig(""), udp_with(CLIENT, SERVER, &[1; 2797]));
    let sent = [0..1400, 1400..2805].map(|part| piece(&whole, part));
    let left = sent.iter().flat_map(|it| rig.pair.send(Inside, it));
    assert_eq!(Vec::from_iter(left.map(|(_, it)| it.len() - 48)), [1400, 1400, 5]);
}
