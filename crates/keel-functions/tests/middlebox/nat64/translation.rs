//! Headers, checksums and addresses.

use std::collections::BTreeSet;
use std::net::SocketAddrV4;

use keel_functions::DropReason::*;
use keel_state::Side::{Inside, Outside};
use keel_state::{BurstFunction, ShardId};
use proptest::prelude::*;

use super::v6::{self, CLIENT, at, forwarded, home};
use super::{OPEN, SERVER, as_sent, embedded, rig, splittable, with_flow, with_nat64, without_checksum};
use crate::rig::Rig;
use crate::wire::{self, Tcp, edit_ip, ends};

proptest! {
    #[test]
    fn each_protocol_crosses_both_ways_through_a_takeover(host: u64, port: u16, len in 0..1440_usize, parks: bool) {
        let client = at(&std::net::Ipv6Addr::from(CLIENT.ip().to_bits() ^ u128::from(host)).to_string(), port);
        let (mut rig, server, payload) = (rig(""), wire::SERVER, &vec![0x5a; len]);
        rig.pair.parks = parks;
        let echo = |from, to, kind| v6::icmp(from, to, (kind, 0, u32::from(port) << 16 | 1), b"hello");
        let (syn, answer, data) = (Tcp::syn(0), Tcp::syn(0).ack(1), Tcp::at(1).ack(1).data(len));
        for step in [0, 1, 2, 3, 1, 2, 3] {
            let ipv6 = [
                [v6::tcp(&syn, client, SERVER), v6::tcp(&answer, SERVER, client)],
                [v6::tcp(&data, client, SERVER), v6::tcp(&data, SERVER, client)],
                [v6::udp_with(client, SERVER, payload), v6::udp_with(SERVER, client, payload)],
                [echo(client.ip(), SERVER.ip(), 128), echo(SERVER.ip(), client.ip(), 129)],
            ];
            let left = rig.send(Inside, &ipv6[step][0]).unwrap();
            let external = ends(&left).0;
            let ipv4 = [
                [syn.between(external, server), answer.between(server, external)],
                [data.between(external, server), data.between(server, external)],
                [wire::udp_with(external, server, payload), wire::udp_with(server, external, payload)],
                [wire::ping(external, server), wire::pong(server, external)],
            ];
            prop_assert_eq!(as_sent(&ipv4[step][0], &left), left);
            rig.take_over();
            prop_assert_eq!(rig.send(Outside, &ipv4[step][1]), Ok(forwarded(&ipv6[step][1])));
        }
    }
}

#[test]
fn options_and_extension_headers_are_left_behind_and_the_traffic_class_is_not() {
    let (mut rig, external) = with_flow("");
    let marked_ipv6 = |packet: Vec<u8>| [&[0x6b, 0x90], &packet[2..]].concat();
    let marked_ipv4 = |packet: Vec<u8>| edit_ip(&[&[packet[0], 0xb9], &packet[2..]].concat(), |_| {});
    let sent = v6::extended(
        &v6::extended(&v6::udp(CLIENT, SERVER), v6::OPTIONS, &v6::PADDING),
        v6::HOP_BY_HOP,
        &v6::PADDING,
    );
    let left = rig.send(Inside, &marked_ipv6(sent)).unwrap();
    assert_eq!(left, as_sent(&marked_ipv4(wire::udp(external, wire::SERVER)), &left));
    let answer = edit_ip(&wire::udp(wire::SERVER, external), |ip| ip.options = [1; 40].into());
    assert_eq!(rig.send(Outside, &marked_ipv4(answer)), Ok(forwarded(&marked_ipv6(v6::udp(SERVER, CLIENT)))));
}

#[test]
fn a_flows_packets_have_different_identifications() {
    let mut rig = rig("");
    let left = (0..1000).map(|_| rig.send(Inside, &v6::udp(CLIENT, SERVER)).unwrap()[4..6].to_vec());
    assert_eq!(BTreeSet::from_iter(left).len(), 1000);
}

/// The shard comes back to each node twice, at once and after a while. The fragments of NAT44 leave from the same address.
#[test]
fn no_identification_repeats_among_the_flows_to_one_server_whoever_owns_the_shard() {
    let (mut rig, mut seen) = (rig(""), BTreeSet::new());
    for n in 0..60_000_u32 {
        let from = v6::home((n % 7) as u8, 0, 5000 + (n % 43) as u16);
        let sent = match n % 100 {
            0 => v6::pieces(&v6::udp_with(from, SERVER, &[1; 2000]), 1232),
            1 => crate::fragments::pieces(&wire::udp_with(wire::CLIENT, wire::SERVER, &[1; 100]), 64),
            _ => vec![v6::udp(from, SERVER)],
        };
        let left = Vec::from_iter(sent.iter().flat_map(|it| rig.pair.send(Inside, it)));
        assert!(seen.insert(left[0].1[4..6].to_vec()), "packet {n} repeats one");
        if n % 8000 == 7999 {
            rig.take_over();
            rig.wait(if n > 30_000 { 0.5 } else { 0.0 });
            rig.pair.parks ^= true;
        }
    }
}

/// The flow leaves only a spare slot for the record of its address's counters.
#[test]
fn no_identification_repeats_after_a_takeover_of_a_full_table() {
    let (mut rig, mut seen) = (rig("flows.max = 1"), BTreeSet::new());
    for n in 0..60_000 {
        let left = rig.send(Inside, &v6::udp(CLIENT, SERVER)).unwrap();
        assert!(seen.insert(left[4..6].to_vec()), "packet {n} repeats one");
        if n % 8000 == 7999 {
            rig.take_over();
        }
    }
}

/// The owner is replaced and leads again at once, so a batch is undone and its packet never leaves.
#[test]
fn no_identification_repeats_after_its_run_is_undone() {
    let (mut rig, mut seen, packet) = (rig(""), BTreeSet::new(), v6::udp(CLIENT, SERVER));
    (0..128).for_each(|_| _ = rig.send(Inside, &packet).unwrap());
    let committed = rig.records().into_iter().find(|it| it.counts_identifications()).unwrap();
    rig.send(Inside, &packet).unwrap();
    rig.pair.transact(keel_state::ShardId(0), |_, state| {
        let slot = state.find(0, keel_state::Record::key(&committed, 0)).unwrap();
        state.get(slot);
        state.update(slot, &committed);
    });
    rig.pair.refill_backup();
    for n in 0..10 {
        assert!(seen.insert(rig.send(Inside, &packet).unwrap()[4..6].to_vec()), "packet {n} repeats one");
        rig.wait(0.1);
    }
}

#[test]
fn errors_and_pings_have_different_identifications() {
    let ((mut rig, external), mut seen) = (with_flow(""), BTreeSet::new());
    let came = rig.send(Outside, &wire::udp(wire::SERVER, external)).unwrap();
    let sent =
        [v6::error(CLIENT.ip(), (1, 4, 0), &came), v6::icmp(CLIENT.ip(), SERVER.ip(), (128, 0, 7), b"hello")];
    for packet in sent.iter().cycle().take(1000) {
        assert!(seen.insert(rig.send(Inside, packet).unwrap()[4..6].to_vec()));
    }
}

#[test]
fn ipv6_with_no_udp_checksum_is_not_made_valid() {
    for (mut rig, parks) in [(rig(""), false), (with_flow("").0, false), (with_flow("").0, true)] {
        let (mut sent, before) = (v6::udp(CLIENT, SERVER), rig.records());
        sent[46..48].fill(0);
        rig.pair.parks = parks;
        assert_eq!(
            (rig.send(Inside, &sent), rig.records()),
            (Err(keel_functions::DropReason::Untranslatable), before)
        );
    }
}

/// IPsec in UDP, and so Wi-Fi calling, has none.
#[test]
fn a_datagram_with_no_checksum_is_given_one_and_so_is_never_parked() {
    let (mut rig, external) = with_flow("");
    rig.pair.parks = true;
    for payload in [&[][..], &[3], &[0xff; 1400]] {
        let sent = wire::udp_with(wire::SERVER, external, payload);
        let is_parked = |packet: &[u8]| rig.pair.owner().function().headers_len(Outside, packet).is_some();
        assert!(is_parked(&sent) && !is_parked(&without_checksum(&sent)) && !is_parked(&splittable(&sent)));
        assert_eq!(
            rig.send(Outside, &without_checksum(&sent)),
            Ok(forwarded(&v6::udp_with(SERVER, CLIENT, payload)))
        );
    }
}

#[test]
fn nothing_comes_from_the_prefix_and_nothing_for_it_leaves_as_ipv6() {
    let (mut rig, _) = with_flow("ipv6.transparent = true");
    assert_eq!(rig.send(Inside, &v6::udp(SERVER, SERVER)), Err(NotASubscriber));
    assert_eq!(rig.send(Outside, &v6::udp(v6::SERVER, SERVER)), Err(NotASubscriber));
    assert_eq!(rig.send(Outside, &v6::udp(SERVER, CLIENT)), Err(SpoofedSource));
    assert_eq!(rig.send(Outside, &v6::pieces(&v6::udp(SERVER, CLIENT), 8)[0]), Err(SpoofedSource));
    assert_eq!(rig.send(Outside, &v6::other(v6::ESP, SERVER, CLIENT)), Err(UnsupportedProtocol));
    assert_eq!(rig.send(Inside, &v6::other(v6::ESP, CLIENT, SERVER)), Err(UnsupportedProtocol));
    let native = v6::udp(CLIENT, v6::SERVER);
    assert_eq!(rig.send(Inside, &native), Ok(forwarded(&native)));
}

#[test]
fn the_prefix_leads_nowhere_that_nat44_does_not() {
    let mut rig = rig("firewall.rules = [{ action = 'drop', destination = '10.0.0.0/8' }]");
    let node: std::net::Ipv4Addr = "192.0.2.9".parse().unwrap();
    rig.pair.transact(ShardId(0), |it, _| it.set_infrastructure([node].into_iter().collect()));
    for (address, reason) in [
        ("192.0.2.9", Infrastructure),
        ("10.1.2.3", Rule),
        ("100.64.0.7", BetweenSubscribers),
        ("224.0.0.1", NotUnicast),
        ("255.255.255.255", NotUnicast),
        ("127.0.0.1", Untranslatable),
    ] {
        let sent = v6::udp(CLIENT, at(&format!("2001:db8:64::{address}"), 9));
        assert_eq!(rig.outcome(Inside, &sent), (vec![], Some(reason)), "{address}");
    }
    assert_eq!(rig.records(), []);
}

#[test]
fn the_well_known_prefix_stands_only_for_global_addresses() {
    let mut rig = rig(&format!("ipv6.nat64.prefixes = ['64:ff9b::/96', '64:ff9b:1::/96']\n{OPEN}"));
    let external = rig.outbound(&v6::udp(CLIENT, at("64:ff9b::172.32.0.1", 9))).unwrap();
    for private in ["10.0.0.1", "172.31.0.1", "192.168.0.1", "192.0.2.1"] {
        let remote = SocketAddrV4::new(private.parse().unwrap(), 9);
        assert_eq!(
            rig.send(Inside, &v6::udp(CLIENT, at(&format!("64:ff9b::{private}"), 9))),
            Err(Untranslatable)
        );
        assert_eq!(rig.send(Outside, &wire::udp(remote, external)), Err(Untranslatable));
        let left = rig.send(Inside, &v6::udp(home(1, 0, 1), at(&format!("64:ff9b:1::{private}"), 9)));
        assert_eq!(ends(&left.unwrap()).1, remote);
    }
    assert_eq!(rig.send(Inside, &v6::udp(CLIENT, at("64:ff9b::169.254.0.1", 9))), Err(Untranslatable));
}

/// Passive FTP fails if a host's second connection comes from another address.
#[test]
fn a_whole_prefix_has_one_shard_one_external_address_and_one_quota() {
    let mut rig = Rig::<keel_functions::Wide>::in_layout(
        4,
        &with_nat64("nat.pool = ['198.18.0.0/28']\n subscribers.flow_limit = 5"),
    );
    let mut all = BTreeSet::new();
    for n in 0..=255 {
        let externals = [0, 1, 2, 128, 255].map(|network| {
            let client = home(n, network, 5000);
            let external = rig.outbound(&v6::udp(client, SERVER)).unwrap();
            assert_eq!(
                rig.send(Outside, &wire::udp(wire::SERVER, external)),
                Ok(forwarded(&v6::udp(SERVER, client)))
            );
            external
        });
        assert_eq!(BTreeSet::from(externals).len(), 5);
        assert_eq!(BTreeSet::from(externals.map(|it| (*it.ip(), it.port() / 64))).len(), 1);
        assert_eq!(rig.outbound(&v6::udp(home(n, 9, 5000), SERVER)), Err(Quota));
        all.insert(*externals[0].ip());
    }
    assert_eq!(all.len(), 16);
}

#[test]
fn subscribers_of_either_family_reach_each_other_by_a_hairpin() {
    let mut rig = Rig::<keel_functions::Wide>::in_layout(
        4,
        &with_nat64(&format!("nat.pool = ['198.18.0.0/28']\n{OPEN}")),
    );
    let other = home(8, 0, 6000);
    let [own, others, of_ipv4] =
        [v6::udp(CLIENT, SERVER), v6::udp(other, SERVER), wire::udp(wire::CLIENT, wire::SERVER)]
            .map(|first| rig.outbound(&first).unwrap());
    rig.take_over();
    let mut hairpin = |packet: Vec<u8>| match &rig.outcome(Inside, &packet).0[..] {
        [(Inside, came)] => came.clone(),
        wrong => panic!("{wrong:?}"),
    };
    let (twice, payload) = (|packet: Vec<u8>| forwarded(&forwarded(&packet)), &[1; 1452]);
    assert_eq!(
        hairpin(v6::udp_with(CLIENT, embedded(others), payload)),
        twice(v6::udp_with(embedded(own), other, payload))
    );
    assert_eq!(hairpin(wire::udp(wire::CLIENT, own)), twice(v6::udp(embedded(of_ipv4), CLIENT)));
    let sent = v6::udp(CLIENT, embedded(of_ipv4));
    let came = hairpin(sent.clone());
    assert_eq!(ends(&came), (own, wire::CLIENT));
    let refusal = hairpin(crate::icmp_errors::error(*wire::CLIENT.ip(), [3, 3], 0, &came, wire::TTL));
    assert_eq!(refusal, twice(v6::error(embedded(of_ipv4).ip(), (1, 4, 0), &twice(sent))));
}
