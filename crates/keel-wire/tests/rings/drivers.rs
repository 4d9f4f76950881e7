//! The DPDK wire on the profile of each common driver.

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

/// Its rules for an address alone miss UDP, and so BFD.
const OF_I40E: [&str; 5] = ["type 0x806", "10.0.0.2", "10.0.0.2 UDP", "10.0.1.2", "10.0.1.2 UDP"];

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
