//! Ports go to subscribers in blocks, all on one address.

use std::collections::BTreeSet;
use std::net::SocketAddrV4;

use keel_functions::DropReason::PoolFull;

use crate::rig::Rig;
use crate::wire::{SERVER, Tcp, ping, subscriber};

fn block(external: SocketAddrV4, size: u16) -> u16 {
    (external.port() - 1024) / size
}

#[test]
fn a_block_is_filled_in_no_set_order_before_the_next_is_taken() {
    for size in [7, 64, 100, 1000] {
        let mut rig = Rig::new(&format!("nat.port_block = {size}"));
        let externals: Vec<_> = (0..3 * size).map(|port| rig.open(subscriber(1, port)).unwrap()).collect();
        assert_eq!(externals.iter().collect::<BTreeSet<_>>().len(), externals.len());
        for run in externals.chunks(size.into()) {
            assert!(run.iter().all(|&external| block(external, size) == block(run[0], size)));
            assert!(!run.is_sorted());
        }
    }
}

#[test]
fn a_block_has_one_subscriber_and_a_set_of_ports_for_each_protocol() {
    let mut rig = Rig::new("nat.port_block = 1");
    let external = rig.open(subscriber(1, 1)).unwrap();
    assert_eq!(rig.outbound(&Tcp::syn(0).between(subscriber(1, 2), SERVER)), Ok(external));
    assert_eq!(rig.outbound(&ping(subscriber(1, 3), SERVER)), Ok(external));
    assert_ne!(rig.outbound(&ping(subscriber(2, 3), SERVER)).unwrap(), external);
}

#[test]
fn a_block_is_free_only_when_its_last_record_is_gone() {
    let mut rig = Rig::new("nat.port_block = 64512");
    rig.open(subscriber(1, 1)).unwrap();
    rig.outbound(&ping(subscriber(1, 1), SERVER)).unwrap();
    // The ping ends, then its rest and the UDP flow, then that one's rest.
    for seconds in [61.0, 240.0, 121.0] {
        assert_eq!(rig.open(subscriber(2, 1)), Err(PoolFull));
        rig.wait(seconds);
    }
    assert!(rig.open(subscriber(2, 1)).is_ok());
}

#[test]
fn a_subscriber_whose_address_is_full_is_refused_and_a_new_one_goes_elsewhere() {
    let mut rig = Rig::new(
        "nat = { pool = ['198.18.0.0/31'], port_block = 1 }
         subscribers = { flow_limit = 70000, new_flows_per_s = 70000 }",
    );
    let home = *rig.open(subscriber(0, 0)).unwrap().ip();
    // The last eighth is the reserve.
    let ports = 64_512 / 8 * 7;
    assert!((1..ports).all(|port| *rig.open(subscriber(0, port)).unwrap().ip() == home));
    assert_eq!(rig.open(subscriber(0, ports)), Err(PoolFull));
    assert!((1..20).all(|n| *rig.open(subscriber(n, 0)).unwrap().ip() != home));
}

#[test]
fn every_port_of_an_address_can_be_used_and_those_in_the_reserve_by_small_subscribers() {
    let mut rig = Rig::new(
        "nat.port_block = 1
         subscribers = { max = 10000, flow_limit = 70000, new_flows_per_s = 70000 }",
    );
    let mut externals: BTreeSet<_> =
        (0..u16::MAX).map_while(|port| rig.open(subscriber(0, port)).ok()).collect();
    let small = 64_512 / 8;
    externals.extend((1..=small).map(|n| rig.open(subscriber(n, 0)).unwrap()));
    assert!(externals.iter().map(SocketAddrV4::port).eq(1024..=u16::MAX));
    assert_eq!(rig.open(subscriber(small + 1, 0)), Err(PoolFull));
}
