//! Fragments, in any order and from any sender.

use std::collections::HashSet;
use std::net::SocketAddrV4;

use etherparse::{Ipv4Header, PacketBuilder};
use keel_functions::DropReason::{self, BadFragment, NoFlow, Rule};
use keel_state::Side::{self, Inside, Outside};
use proptest::prelude::*;

use crate::rig::Rig;
use crate::wire::{
    CLIENT, SERVER, Tcp, edit_ip, ends, ping, subscriber, udp, udp_with, with_data, with_port,
};

fn piece(packet: &[u8], identification: u16, from: usize, to: usize) -> Vec<u8> {
    edit_ip(&[&packet[..20], &packet[20 + from..20 + to]].concat(), |ip| {
        (ip.identification, ip.dont_fragment, ip.more_fragments) =
            (identification, false, 20 + to < packet.len());
        ip.fragment_offset = (from as u16 / 8).try_into().unwrap();
    })
}

pub fn pieces(packet: &[u8], step: usize) -> Vec<Vec<u8>> {
    let len = packet.len() - 20;
    (0..len).step_by(step).map(|from| piece(packet, 7, from, len.min(from + step))).collect()
}

/// Sends the pieces, and returns the payload that leaves with its first header, having checked that none is over `mtu`.
pub fn pass(
    rig: &mut Rig<impl keel_functions::Layout>,
    side: Side,
    pieces: &[Vec<u8>],
    mtu: usize,
) -> Result<Vec<u8>, Option<DropReason>> {
    let (mut whole, mut first, mut more) = (Vec::new(), None::<Ipv4Header>, true);
    for (left, dropped) in pieces.iter().map(|piece| rig.outcome(side, piece)).collect::<Vec<_>>() {
        dropped.map_or(Ok(()), |reason| Err(Some(reason)))?;
        for (_, packet) in left {
            let (ip, payload) = Ipv4Header::from_slice(&packet).unwrap();
            assert!(more && packet.len() <= mtu && ip.header_checksum == ip.calc_header_checksum());
            assert_eq!(usize::from(ip.fragment_offset.byte_offset()), whole.len());
            more = ip.more_fragments;
            assert_eq!(ip.identification, first.get_or_insert(ip.clone()).identification);
            whole.extend(payload);
        }
    }
    let first = first.filter(|_| !more).ok_or(None)?;
    Ok(edit_ip(&[&first.to_bytes()[..], &whole].concat(), |ip| ip.more_fragments = false))
}

proptest! {
    #[test]
    fn a_datagram_arrives_whole_both_ways(len in 1500..9000usize, step in 9..180usize, order: [u8; 128], repeat: bool) {
        let payload: Vec<_> = (0..len).map(|at| (at % 251) as u8).collect();
        let mut rig = Rig::new("");
        let external = rig.open(CLIENT).unwrap();
        for (side, came, due) in [(Inside, (CLIENT, SERVER), (external, SERVER)), (Outside, (SERVER, external), (SERVER, CLIENT))] {
            let mut shuffled: Vec<_> = order.iter().zip(pieces(&udp_with(came.0, came.1, &payload), 8 * step)).collect();
            shuffled.sort();
            let mut shuffled: Vec<_> = shuffled.into_iter().map(|(_, piece)| piece).collect();
            shuffled.splice(..0, repeat.then(|| shuffled[0].clone()));
            let whole = pass(&mut rig, side, &shuffled, 20 + 8 * step).unwrap();
            prop_assert_eq!((ends(&whole), &whole[20..]), (due, &udp_with(due.0, due.1, &payload)[20..]));
        }
    }
}

#[test]
fn a_packet_that_is_too_big_and_may_be_split_is() {
    let mut rig = Rig::new("path.mtu = 576");
    let big = edit_ip(&udp_with(CLIENT, SERVER, &[7; 1400]), |ip| ip.dont_fragment = false);
    let whole = pass(&mut rig, Inside, &[big], 576).unwrap();
    assert_eq!(whole[20..], udp_with(ends(&whole).0, SERVER, &[7; 1400])[20..]);
}

/// The server would otherwise join the pieces of one subscriber's datagram to another's.
#[test]
fn subscribers_that_share_an_address_and_an_identification_leave_with_different_ones() {
    let mut rig = Rig::new("");
    let [one, other] = [1, 2].map(|n| {
        let pieces = pieces(&udp_with(subscriber(n, 1), SERVER, &[7; 2000]), 1400);
        Ipv4Header::from_slice(&pass(&mut rig, Inside, &pieces, 1500).unwrap()).unwrap().0.identification
    });
    assert_ne!(one, other);
}

#[test]
fn pieces_get_nothing_past_that_the_whole_would_not() {
    let mut rig = Rig::new("firewall.rules = [{ action = 'drop', destination_ports = '25' }]");
    let external = rig.open(CLIENT).unwrap();
    let [allowed, forbidden] = [443, 25].map(|port| udp_with(CLIENT, with_port(SERVER, port), &[0; 92]));
    let unsolicited = udp_with(with_port(SERVER, 1), external, &[0; 92]);
    assert_eq!(pass(&mut rig, Inside, &pieces(&forbidden, 8), 68), Err(Some(Rule)));
    assert_eq!(pass(&mut rig, Outside, &pieces(&unsolicited, 8), 68), Err(Some(NoFlow)));
    let overwriting = [piece(&allowed, 1, 0, 48), piece(&forbidden, 1, 0, 48), piece(&allowed, 1, 48, 100)];
    let overlapping = [piece(&allowed, 2, 0, 48), piece(&allowed, 2, 40, 100)];
    let two_ends = [piece(&allowed, 3, 48, 100), piece(&allowed[..60], 3, 8, 40)];
    for pieces in [&overwriting[..], &overlapping, &two_ends] {
        assert_eq!(pass(&mut rig, Inside, pieces, 1500), Err(Some(BadFragment)));
    }
    assert_eq!(rig.records()[0].packets(), 1);
}

#[test]
fn pieces_wait_two_seconds_and_a_flood_pushes_out_only_its_own_side() {
    flood_with_pieces(|_| true);
}

#[test]
fn so_does_a_flood_from_many_senders() {
    flood_with_pieces(|identification| [1, 19_000].contains(&identification));
}

fn flood_with_pieces(is_servers: fn(u16) -> bool) {
    let mut rig = Rig::new("");
    let external = rig.open(CLIENT).unwrap();
    let [outbound, inbound] =
        [(CLIENT, SERVER), (SERVER, external)].map(|(from, to)| udp_with(from, to, &[0; 2000]));
    for (seconds, arrives) in [(1.9, true), (2.1, false)] {
        rig.outcome(Inside, &piece(&outbound, 0, 0, 1400));
        rig.wait(seconds);
        assert_eq!(pass(&mut rig, Inside, &[piece(&outbound, 0, 1400, 2008)], 1500).is_ok(), arrives);
    }
    rig.outcome(Inside, &piece(&outbound, 1, 0, 1400));
    for identification in 1..20_000u16 {
        let [high, low] = identification.to_be_bytes();
        let from = if is_servers(identification) { SERVER.ip().octets() } else { [193, 0, high, low] };
        rig.outcome(Outside, &edit_ip(&piece(&inbound, identification, 0, 1400), |ip| ip.source = from));
    }
    let mut completes = |side, packet, identification| {
        pass(&mut rig, side, &[piece(packet, identification, 1400, 2008)], 1500).is_ok()
    };
    assert_eq!(
        [
            completes(Inside, &outbound, 1),
            completes(Outside, &inbound, 1),
            completes(Outside, &inbound, 19_000)
        ],
        [true, false, true]
    );
}

/// It is far too slow to fill the room for fragments. Another address has only a few.
#[test]
fn a_flood_of_orphans_is_counted_against_its_address_within_two_seconds() {
    let mut rig = Rig::new("nat.pool = ['198.18.0.1', '198.18.0.2']");
    rig.pair.functions_mut().for_each(|it| it.remember_drops());
    let [sound, flooded] = [1, 2].map(|n| SocketAddrV4::new([198, 18, 0, n].into(), 9));
    for second in 0..5 {
        let orphans =
            (0..500).map(|n| piece(&udp_with(SERVER, flooded, &[0; 200]), 500 * second + n, 104, 208));
        delivered(&mut rig, &Vec::from_iter(orphans));
        rig.outcome(Outside, &piece(&udp_with(SERVER, sound, &[0; 200]), second, 104, 208));
        rig.wait(1.01);
    }
    let counted = rig.pair.owner_mut().function_mut().take_drop_counts().by_address;
    let heavy = Vec::from_iter(counted.into_iter().filter(|it| it.1 > 100));
    assert!(matches!(heavy[..], [(address, 1000..2000)] if address == (*flooded.ip()).into()), "{heavy:?}");
}

/// Sends the server's pieces, and returns the last byte of each datagram that leaves, with the subscriber that it is for.
fn delivered(rig: &mut Rig, pieces: &[Vec<u8>]) -> Vec<(u8, u8)> {
    let left = pieces.iter().flat_map(|piece| rig.outcome(Outside, piece).0);
    let last = left.filter(|(_, it)| !Ipv4Header::from_slice(it).unwrap().0.more_fragments);
    last.map(|(_, it)| (it[19], it[it.len() - 1])).collect()
}

/// A datagram with no checksum for each of two subscribers.
fn unchecked_datagrams(rig: &mut Rig) -> [Vec<u8>; 2] {
    [1, 2].map(|n| {
        let mut datagram = udp_with(SERVER, rig.open(subscriber(n, 1)).unwrap(), &[n as u8; 2000]);
        datagram[26..28].fill(0);
        datagram
    })
}

fn halves(packet: &[u8], identification: u16) -> [Vec<u8>; 2] {
    [piece(packet, identification, 0, 1400), piece(packet, identification, 1400, 2008)]
}

#[test]
fn an_orphan_with_no_checksum_is_given_up_once_a_sender_that_repeats_has_sent_64_more_fragments() {
    for (others, is_same_sender, is_kept) in [(63, true, true), (64, true, false), (500, false, true)] {
        for is_interleaved in [false, true] {
            let mut rig = Rig::new("");
            let [one, other] = unchecked_datagrams(&mut rig);
            let ([a, b], [c, d]) = (halves(&one, 999), halves(&other, 999));
            delivered(&mut rig, &if is_interleaved { vec![a, c] } else { vec![a, b, c, d] });
            let between = edit_ip(&one, |ip| ip.source[3] += u8::from(!is_same_sender));
            rig.outcome(Outside, &piece(&one, 0, 1400, 2008));
            (1..=others).for_each(|n| _ = rig.outcome(Outside, &piece(&between, n, 0, 1400)));
            let (rest, due) = match is_kept {
                true => (vec![piece(&one, 0, 0, 1400)], (1, 1)),
                false => (halves(&other, 0).to_vec(), (2, 2)),
            };
            assert_eq!(delivered(&mut rig, &rest), [due], "after {others} others");
        }
    }
}

/// The network copies one datagram, and the counter then comes round in half a second.
#[test]
fn a_sender_that_repeats_no_identification_soon_needs_no_checksum_for_distant_fragments() {
    let mut rig = Rig::new("");
    let datagrams = unchecked_datagrams(&mut rig);
    (0..2).for_each(|_| assert_eq!(delivered(&mut rig, &halves(&datagrams[0], 7)), [(1, 1)]));
    for (datagram, n) in [(&datagrams[1], 2), (&datagrams[0], 1)] {
        rig.wait(0.5);
        let (firsts, lasts): (Vec<_>, Vec<_>) = (0..500).map(|it| halves(datagram, it).into()).unzip();
        delivered(&mut rig, &lasts);
        rig.wait(0.09);
        assert_eq!(delivered(&mut rig, &firsts), [(n, n); 500]);
    }
}

/// Each of two sockets has a counter, and the second's goes from far behind to far ahead. Other traffic lies between their datagrams.
#[test]
fn counters_that_cross_mix_no_datagrams() {
    let mut rig = Rig::new("");
    let [one, other] = unchecked_datagrams(&mut rig);
    for turn in 0..80 {
        let lost = usize::from(turn % 3 == 0);
        let mut pieces = halves(&one, 1040 + turn)[lost..].to_vec();
        pieces.extend((0..40).flat_map(|n| halves(&one, 5000 + 40 * turn + n)));
        pieces.extend(halves(&other, 1000 + 2 * turn));
        assert!(delivered(&mut rig, &pieces).iter().all(|(to, last)| to == last), "in turn {turn}");
        rig.wait(0.02);
    }
}

/// Without its last fragment, this is also the history of one datagram whose fragments were reordered.
#[test]
#[should_panic = "a neighbour's bytes"]
fn open_bug_an_orphan_with_no_checksum_joins_no_datagram_that_follows_at_once() {
    let mut rig = Rig::new("");
    let [one, other] = unchecked_datagrams(&mut rig);
    let pieces = [&halves(&one, 0)[1..], &halves(&other, 0)].concat();
    assert_eq!(delivered(&mut rig, &pieces), [(2, 2)], "a neighbour's bytes");
}

/// The words of the two payloads have the same sum, so the checksum would let them mix.
#[test]
fn a_checksum_lets_a_fragment_be_that_distant_for_a_tenth_of_a_second() {
    for (seconds, is_kept) in [(0.09, true), (0.11, false)] {
        let mut rig = Rig::new("");
        let [one, other] = [(1, [0, 2, 0, 1]), (2, [0, 1, 0, 2])]
            .map(|(n, words)| udp_with(SERVER, rig.open(subscriber(n, 1)).unwrap(), &words.repeat(500)));
        (0..1000).for_each(|n| _ = rig.outcome(Outside, &piece(&one, n, 1400, 2008)));
        rig.wait(seconds);
        let (rest, due) = match is_kept {
            true => (Vec::from_iter((0..1000).map(|n| piece(&one, n, 0, 1400))), vec![(1, 1); 1000]),
            false => (vec![piece(&other, 0, 0, 1400), piece(&other, 0, 1400, 2008)], vec![(2, 2)]),
        };
        assert_eq!(delivered(&mut rig, &rest), due);
    }
}

#[test]
fn an_orphan_that_fails_the_checksum_reaches_nobody_and_spoils_no_later_datagram() {
    type Build = fn(SocketAddrV4, SocketAddrV4, &[u8]) -> Vec<u8>;
    let segment: Build = |from, to, data| with_data(&Tcp::syn(1).ack(1).between(from, to), data);
    let answer: Build = |from, to, data| {
        let (ip, mut packet) = (PacketBuilder::ipv4(from.ip().octets(), to.ip().octets(), 64), Vec::new());
        ip.icmpv4_echo_reply(to.port(), 1).write(&mut packet, data).unwrap();
        packet
    };
    let openers: [fn(_, _) -> _; 3] = [udp, ping, |from, to| Tcp::syn(0).between(from, to)];
    for (open, build) in openers.into_iter().zip([udp_with, answer, segment]) {
        let mut rig = Rig::new("");
        let [one, other] = [1, 2].map(|n| {
            let external = rig.outbound(&open(subscriber(n, 1), SERVER)).unwrap();
            pieces(&build(SERVER, external, &[n as u8; 2000]), 1400)
        });
        assert_eq!(delivered(&mut rig, &[&one[1..], &other, &one].concat()), [(2, 2), (1, 1)]);
    }
}

fn identification_of(rig: &mut Rig, from: SocketAddrV4, to: SocketAddrV4) -> u16 {
    let whole = pass(rig, Inside, &pieces(&udp_with(from, to, &[7; 200]), 104), 1500).unwrap();
    Ipv4Header::from_slice(&whole).unwrap().0.identification
}

#[test]
fn no_identification_repeats_before_all_are_used_whoever_sends_and_whoever_owns_the_shard() {
    let (mut rig, mut seen) = (Rig::new(""), HashSet::new());
    for n in 0..1 << 16 {
        let identification = identification_of(&mut rig, subscriber(n % 50, 1), SERVER);
        assert!(seen.insert(identification), "datagram {n} repeats {identification}");
        if n % 10_000 == 0 {
            rig.take_over();
        }
    }
}

#[test]
fn identifications_for_many_destinations_are_unlike_and_take_one_record_until_it_expires() {
    let mut rig = Rig::new("nat.port_rest_s = 0");
    let servers = (1..=200).map(|n| SocketAddrV4::new([192, 0, 2, n].into(), 443));
    let high_bytes: HashSet<_> = servers.map(|to| identification_of(&mut rig, CLIENT, to) >> 8).collect();
    assert!(high_bytes.len() > 100, "one server can tell what the others get");
    assert_eq!(rig.records().len(), 201);
    rig.wait(301.0);
    assert_eq!(rig.records(), []);
}

#[test]
fn fragments_of_a_live_flow_pass_though_the_table_is_full() {
    let mut rig = Rig::new("flows.max = 1");
    let seen: HashSet<_> = (0..10).map(|_| identification_of(&mut rig, CLIENT, SERVER)).collect();
    assert!(seen.len() > 5);
}

#[test]
fn a_congestion_mark_on_any_fragment_stays_unless_another_forbids_marks() {
    let mut rig = Rig::new("");
    let external = rig.open(CLIENT).unwrap();
    for (side, from, to) in [(Inside, CLIENT, SERVER), (Outside, SERVER, external)] {
        for (marks, due) in [
            ([3, 2, 2], Ok(3)),
            ([2, 3, 2], Ok(3)),
            ([1, 1, 3], Ok(3)),
            ([2, 2, 2], Ok(2)),
            ([0, 0, 0], Ok(0)),
            ([0, 2, 3], Err(Some(BadFragment))),
            ([3, 2, 0], Err(Some(BadFragment))),
        ] {
            let mut pieces = pieces(&udp_with(from, to, &[0; 3200]), 1400);
            for (piece, mark) in pieces.iter_mut().zip(marks) {
                *piece = edit_ip(piece, |ip| {
                    (ip.dscp, ip.ecn) = (46.try_into().unwrap(), u8::try_into(mark).unwrap())
                });
            }
            let type_of_service = pass(&mut rig, side, &pieces, 1500).map(|whole| whole[1]);
            assert_eq!(type_of_service, due.map(|mark| 46 << 2 | mark), "{marks:?}");
        }
    }
}
