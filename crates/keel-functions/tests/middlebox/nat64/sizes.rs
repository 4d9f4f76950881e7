//! Packets gain 20 bytes on their way in, or 28 as fragments.

use keel_functions::DropReason::{TooBig, Untranslatable};
use keel_state::Side::{Inside, Outside};

use super::v6::{self, CLIENT, forwarded};
use super::{OPEN, SERVER, as_sent, rig, splittable, with_flow, without_checksum};
use crate::fragments::{pass, pieces};
use crate::wire::{self, Tcp, ends};

#[test]
fn the_longest_packet_that_fits_passes_and_the_sender_of_the_next_is_told_that_length() {
    for parks in [false, true] {
        let (mut rig, external) = with_flow(&format!("path.mtu = 1400\n{OPEN}"));
        rig.pair.parks = parks;
        // The second has no flow yet.
        for server in [wire::SERVER, wire::with_port(wire::SERVER, 9)] {
            let (of, before) =
                (|len: usize| wire::udp_with(server, external, &vec![1; len - 28]), rig.records());
            let (left, dropped) = rig.outcome(Outside, &of(1381));
            let [(Outside, error)] = &left[..] else { panic!("{left:?}") };
            assert_eq!(
                (&error[20..22], &error[26..28], dropped),
                (&[3, 4][..], &1380_u16.to_be_bytes()[..], Some(TooBig))
            );
            assert_eq!((&error[28..56], rig.records()), (&of(1381)[..28], before));
            assert_eq!(rig.send(Outside, &of(1380)).unwrap().len(), 1400);
        }
        let of = |len: usize| v6::udp_with(CLIENT, SERVER, &vec![1; len - 48]);
        assert_eq!(rig.send(Inside, &of(1420)).unwrap().len(), 1400);
        let error = v6::error(&crate::ipv6::ICMP_SOURCE.parse().unwrap(), (2, 0, 1420), &of(1421));
        assert_eq!(rig.outcome(Inside, &of(1421)), (vec![(Inside, error)], Some(TooBig)));

        let of_nat44 = rig.open(wire::CLIENT).unwrap();
        assert_eq!(
            rig.send(Outside, &wire::udp_with(wire::SERVER, of_nat44, &[1; 1372])).unwrap().len(),
            1400
        );
    }
}

/// No IPv6 host can be told to send less, so a narrower link of IPv4 must be free to split them.
#[test]
fn only_packets_of_over_1260_bytes_forbid_fragments() {
    let (mut rig, external) = with_flow("");
    for (len, flags) in [(1260, 0), (1261, 0x40)] {
        let left = rig.send(Inside, &v6::udp_with(CLIENT, SERVER, &vec![1; len - 28])).unwrap();
        assert_eq!(
            (left[6], as_sent(&wire::udp_with(external, wire::SERVER, &vec![1; len - 28]), &left)),
            (flags, left)
        );
    }
    let atomic = v6::piece(&v6::udp_with(CLIENT, SERVER, &[1; 1400]), 0..1408);
    assert_eq!(rig.send(Inside, &atomic).unwrap()[6], 0);
}

#[test]
fn what_may_be_split_is_cut_to_the_least_mtu_of_ipv6_however_it_came() {
    for (setting, mtu) in
        [("", 1280), ("ipv6.nat64.lowest_ipv6_mtu = 1400", 1400), ("ipv6.nat64.lowest_ipv6_mtu = 9000", 1500)]
    {
        let (mut rig, external) = with_flow(setting);
        rig.pair.parks = true;
        for len in [600, mtu - 48, mtu - 47, 1472, 4000, 65_507] {
            let payload = Vec::from_iter((0..len).map(|at| (at % 251) as u8));
            let whole = forwarded(&v6::udp_with(SERVER, CLIENT, &payload));
            let mut due = v6::pieces(&whole, (mtu - 48) / 8 * 8);
            due.iter_mut().for_each(|piece| piece[44..48].copy_from_slice(&[0, 0, 0, 7]));
            let due = if whole.len() <= mtu { vec![whole] } else { due };
            let sent = splittable(&wire::udp_with(wire::SERVER, external, &payload));
            for sent in [without_checksum(&sent), sent] {
                for step in [520, 1480] {
                    let left =
                        pieces(&sent, step).into_iter().rev().flat_map(|it| rig.pair.send(Outside, &it));
                    assert!(
                        left.map(|(_, piece)| piece).eq(due.clone()),
                        "{len} bytes in pieces of {step}, for {mtu}"
                    );
                }
            }
        }
    }
}

#[test]
fn fragments_leave_no_larger_than_they_came() {
    let (mut rig, external) = with_flow("");
    for (len, step) in [(4000, 1232), (4000, 1448), (1300, 1232), (1000, 504), (65_507, 1232)] {
        let payload = Vec::from_iter((0..len).map(|at| (at % 251) as u8));
        let sent = v6::pieces(&v6::udp_with(CLIENT, SERVER, &payload), step);
        let left = pass(&mut rig, Inside, &sent, 20 + step.max(1232)).unwrap();
        assert_eq!((left[6], &left[12..]), (0, &wire::udp_with(external, wire::SERVER, &payload)[12..]));
    }
}

#[test]
fn a_datagram_that_is_too_long_for_ipv4_is_dropped() {
    let sent = v6::pieces(&v6::udp_with(CLIENT, SERVER, &vec![1; 65_508]), 1232);
    assert_eq!(pass(&mut rig(""), Inside, &sent, 1500), Err(Some(Untranslatable)));
}

#[test]
fn both_ends_are_offered_segments_that_fit_as_ipv6() {
    let mut rig = rig("");
    let left = rig.send(Inside, &v6::tcp(&Tcp::syn(0).scale(1), CLIENT, SERVER)).unwrap();
    let came = rig.send(Outside, &Tcp::syn(0).scale(1).ack(1).between(wire::SERVER, ends(&left).0)).unwrap();
    assert_eq!([&left[42..44], &came[62..64]], [1440_u16.to_be_bytes(); 2]);
    for packet in [left, came] {
        assert!(
            keel_packet::Headers::<std::net::SocketAddr>::read(&packet)
                .unwrap()
                .tcp_checksum_is_valid(&packet)
        );
    }
}
