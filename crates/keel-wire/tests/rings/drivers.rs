//! The DPDK wire on the profile of each common driver.

use etherparse::{Ipv4HeaderSlice, Ipv6HeaderSlice};
use keel_dpdk::{Environment, Setup};
use keel_packet::rss::{Fields, Key, Rss};
use keel_state::Side;
use keel_wire::Card;
use keel_wire::link::Bound;

use crate::dpdk::{notes, refusal, rig, with_driver};
use crate::rig::Server;
use crate::routers::{self, WORKER, transit};
use crate::vlans;

const UNTAGGED: [&str; 3] = ["type 0x806", "10.0.0.2", "10.0.1.2"];

/// Those that put frames on the control thread's queue.
fn rules() -> Vec<String> {
    notes()
        .lines()
        .filter_map(|line| Some(line.strip_prefix("0: ")?.strip_suffix(" to queue 1")?.to_owned()))
        .collect()
}

fn expect_to_forward_untagged(expected: &[&str]) {
    let mut rig = rig(|server| server.dpdk_settings(1, ""));
    assert!((0..100).all(|number| rig.card.put(WORKER, &transit(number))));
    assert_eq!(rig.read().0, Vec::from_iter(0..100));
    routers::expect_no_copy(rig);
    assert_eq!(rules(), expected);
    assert!(notes().contains("RSS shares 128 0 0") && !notes().contains("shrinks"), "{}", notes());
}

fn expect_to_forward_tagged(expected: &[&str]) {
    vlans::expect_a_new_tag(rig(|server| {
        vlans::with_vlans(server.dpdk_settings(1, ""), Some(100), Some(200))
    }));
    assert_eq!(rules(), expected);
}

/// The first worker's datagrams have no rule, so all that has none must come to its queue.
fn expect_to_steer_peers() {
    let server = Server::start();
    let peers = format!("[peers]\ndpdk = '{}'\naddress = '10.9.0.1/24'\nvlan = 7", server.device(2));
    let _open = Bound::all(&server.dpdk_settings(2, &peers)).unwrap();
    let wanted = ["RSS shares 128 0 0", "10.9.0.1 port 7400 to queue 2", "10.9.0.1 port 7402 to queue 1"];
    assert!(wanted.iter().all(|it| notes().contains(it)), "{}", notes());
}

macro_rules! profiles {
    ($($driver:ident: $untagged:expr, $tagged:expr;)*) => {$(
        mod $driver {
            use super::*;

            #[test]
            fn forwards_untagged() {
                with_driver(stringify!($driver), || expect_to_forward_untagged(&$untagged));
            }

            #[test]
            fn forwards_tagged() {
                with_driver(stringify!($driver), || expect_to_forward_tagged(&$tagged));
            }

            #[test]
            fn steers_peers() {
                with_driver(stringify!($driver), expect_to_steer_peers);
            }
        }
    )*};
}

/// Its rules for an address alone miss UDP and TCP, and so BFD and BGP.
const OF_I40E: [&str; 7] =
    ["type 0x806", "10.0.0.2", "10.0.0.2 UDP", "10.0.0.2 TCP", "10.0.1.2", "10.0.1.2 UDP", "10.0.1.2 TCP"];

profiles! {
    mlx5_pci: UNTAGGED, ["VLAN 100 type 0x806", "VLAN 100 10.0.0.2", "VLAN 200 type 0x806", "VLAN 200 10.0.1.2"];
    net_ice: UNTAGGED, UNTAGGED;
    net_iavf: UNTAGGED, UNTAGGED;
    net_i40e: OF_I40E, OF_I40E;
    net_ixgbe: UNTAGGED, UNTAGGED;
    net_bnxt: UNTAGGED, UNTAGGED;
}

#[test]
fn ixgbe_is_refused_ipv6_with_the_reason() {
    with_driver("net_ixgbe", || {
        let server = Server::start();
        let mut settings = server.dpdk_settings(1, "");
        settings.wire.outside.ipv6_address = "fe80::1:2".parse().ok();
        let error = refusal(&settings);
        assert!(
            error.contains("(net_ixgbe) cannot steer packets to fe80::1:2") && error.contains("steering"),
            "{error}"
        );
    });
}

#[test]
fn ena_is_refused_with_the_reason() {
    with_driver("net_ena", || {
        let error = refusal(&Server::start().dpdk_settings(1, ""));
        assert!(error.contains("(net_ena) cannot steer ARP") && error.contains("steering"), "{error}");
    });
}

#[test]
fn an_82599_spreads_flows_evenly_over_the_queues_that_it_can() {
    with_driver("net_ixgbe", || {
        let server = Server::start();
        let _open = keel_wire::bind(&server.dpdk_settings(17, "")).unwrap();
        assert!(notes().contains("RSS shares 8 8 8"), "{}", notes());
    });
}

#[test]
fn an_e810_is_told_to_hash_the_ends_of_softwires() {
    with_driver("net_ice", || {
        let server = Server::start();
        let mut settings = server.dpdk_settings(1, "");
        settings.wire.inside.ipv6_address = "fe80::2".parse().ok();
        let (_open, mut kinds) = (keel_wire::bind(&settings).unwrap(), Vec::new());
        for sample in notes().lines().filter_map(|line| line.strip_prefix("0: sample ")?.split_once(' ')) {
            let [frame, mask] = <[_; 2]>::from(sample).map(|hex| {
                Vec::from_iter(
                    (0..hex.len()).step_by(2).map(|at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap()),
                )
            });
            let (outer, inner) =
                (Ipv6HeaderSlice::from_slice(&frame[14..]), Ipv4HeaderSlice::from_slice(&frame[54..]));
            let (outer, inner) = (outer.unwrap(), inner.unwrap());
            assert_eq!((&frame[12..14], outer.next_header().0), (&[0x86, 0xdd][..], 4));
            assert_eq!([outer.payload_length(), inner.total_len()], [frame.len() as u16 - 54; 2]);
            assert_eq!(mask, [&[0; 22][..], &[0xff; 32], &[0; 40]].concat());
            kinds.push((inner.protocol().0, inner.more_fragments()));
        }
        assert!(
            [(6, false), (17, false), (1, false), (17, true)].iter().all(|it| kinds.contains(it)),
            "{kinds:?}"
        );
    });
}

#[test]
fn lacp_is_kept_apart_from_packets() {
    with_driver("net_ice", || {
        let server = Server::start();
        let mut settings = server.dpdk_settings(1, "");
        let bond = toml::Value::from(vec![server.device(0), server.device(1)]).try_into().ok();
        (settings.wire.inside.dpdk, settings.wire.outside.dpdk) = (bond.clone(), bond);
        let _open = keel_wire::bind(&settings).unwrap();
        assert!(notes().contains("type 0x8809 to queue 1"), "{}", notes());
    });
}

#[test]
fn a_card_takes_a_key_and_a_new_table() {
    with_driver("net_card", || {
        let server = Server::start();
        let devices = vec![server.device(0).parse().unwrap()];
        let environment = Environment { devices, ordinary_memory: Some(128 << 20), options: Vec::new() };
        let mut port = environment.start().unwrap().remove(0);
        let setup = Setup { queues: 3, hashed_queues: 2, slots: 512, mtu: 1500, checksum_offload: false };
        let _queues = port.open(setup, port.make_mempool(8192, 1500).unwrap()).unwrap();
        port.set_hash(&[b'k'; 52], Fields::Source).unwrap();
        port.set_table(&[1, 0, 1, 1]).unwrap();
        let wanted =
            ["shares 64 64 0", "shares 32 96 0", &format!("key {} for 0x8000000000000004\n", "k".repeat(40))];
        assert!(port.table_size() == 128 && wanted.iter().all(|it| notes().contains(it)), "{}", notes());
    });
}

#[test]
fn a_sides_card_is_given_lanes_and_an_even_hash_again_unless_that_is_turned_off() {
    with_driver("net_card", || {
        let server = Server::start();
        let mut settings = server.dpdk_settings(2, "");
        let _open = keel_wire::bind(&settings).unwrap();
        let mut card = Card::of(&settings.wire, Side::Outside).unwrap();
        assert_eq!(card.abilities().table_bits, 7);
        card.set(Some(&Rss { key: Key([b'k'; 52]), fields: Fields::All, table: vec![1, 0, 1, 1] }), 2)
            .unwrap();
        let since_key =
            || notes().split_once(&format!("0: key {}", "k".repeat(40))).expect("no key").1.to_owned();
        assert!(since_key().contains("0: RSS shares 32 96 0"), "{}", notes());
        card.set(None, 2).unwrap();
        assert!(
            since_key().contains("0: key mZV") && since_key().contains("0: RSS shares 64 64 0"),
            "{}",
            notes()
        );

        settings.wire.dpdk.as_mut().unwrap().lanes = false;
        assert!(Card::of(&settings.wire, Side::Outside).is_none());
    });
}
