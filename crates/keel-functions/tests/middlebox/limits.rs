//! Whatever is full refuses new flows, and never evicts a live one.

use std::collections::BTreeSet;

use keel_functions::DropReason::{PoolFull, Quota, SubscribersFull, TableFull};

use crate::rig::Rig;
use crate::wire::{SERVER, ping, subscriber, udp};

#[test]
fn a_quota_counts_one_subscribers_live_flows() {
    for nat in [true, false] {
        let mut rig = Rig::new(&format!("subscribers.flow_limit = 2\nnat.enabled = {nat}"));
        let first = rig.open(subscriber(1, 1)).unwrap();
        rig.outbound(&ping(subscriber(1, 2), SERVER)).unwrap();
        rig.pair.take_over();
        assert_eq!(rig.open(subscriber(1, 3)), Err(Quota));
        assert_eq!(rig.open(subscriber(1, 1)), Ok(first));
        assert!(rig.open(subscriber(2, 3)).is_ok());
        rig.wait(61.0);
        assert!(rig.open(subscriber(1, 3)).is_ok());
        assert_eq!(rig.outbound(&ping(subscriber(1, 2), SERVER)), Err(Quota));
    }
}

#[test]
fn a_full_table() {
    let mut rig = Rig::new("flows.max = 3");
    let externals = [1, 2, 3].map(|port| rig.open(subscriber(1, port)).unwrap());
    assert_eq!(rig.open(subscriber(1, 4)), Err(TableFull));
    for (port, external) in (1..).zip(externals) {
        assert_eq!(rig.inbound(&udp(SERVER, external)), Ok(subscriber(1, port)));
    }
}

#[test]
fn a_full_subscriber_table() {
    let mut rig = Rig::new("subscribers.max = 2\nnat.port_rest_s = 0");
    assert!(rig.open(subscriber(1, 1)).and(rig.open(subscriber(2, 1))).is_ok());
    assert_eq!(rig.open(subscriber(3, 1)), Err(SubscribersFull));
    assert!(rig.open(subscriber(2, 2)).is_ok());
    rig.wait(301.0);
    assert!(rig.open(subscriber(3, 1)).is_ok());
}

#[test]
fn a_pool_gives_out_every_port_once_and_then_refuses() {
    let mut rig = Rig::new("nat = { pool = ['198.18.0.1'], port_block = 1, port_rest_s = 0 }");
    let inside = |flow: u32| subscriber(flow % 1000, (flow / 1000) as u16);
    let externals: Vec<_> = (0..64_512).map(|flow| rig.open(inside(flow)).unwrap()).collect();
    assert!(externals.iter().map(|end| end.port()).collect::<BTreeSet<_>>().into_iter().eq(1024..=65535));
    assert_eq!(rig.open(inside(64_512)), Err(PoolFull));
    rig.pair.take_over();
    assert_eq!(rig.open(inside(64_512)), Err(PoolFull));

    rig.wait(200.0);
    for flow in (0..64_512).filter(|&flow| flow != 777) {
        assert_eq!(rig.inbound(&udp(SERVER, externals[flow as usize])), Ok(inside(flow)));
    }
    rig.wait(200.0);
    assert_eq!(rig.open(inside(64_512)), Ok(externals[777]));
}

#[test]
fn a_limit_on_blocks_counts_resting_ports_too() {
    let mut rig = Rig::new("nat.port_block = 2\nnat.block_limit = 2");
    let open = |rig: &mut Rig, port| rig.open(subscriber(1, port)).err();
    assert_eq!([1, 2, 3, 4, 5].map(|port| open(&mut rig, port)), [None, None, None, None, Some(Quota)]);
    assert!(rig.open(subscriber(2, 1)).is_ok());
    rig.wait(301.0);
    assert_eq!(open(&mut rig, 5), Some(Quota));
    rig.wait(121.0);
    assert_eq!(open(&mut rig, 5), None);
}

#[test]
fn no_more_ports_rest_than_the_operator_allows() {
    let mut rig = Rig::new("nat.resting_limit = 3");
    for _ in 0..2 {
        (0..5).for_each(|port| _ = rig.open(subscriber(1, port)));
        rig.wait(301.0);
        assert_eq!(rig.records().len(), 3);
        rig.wait(121.0);
    }
}
