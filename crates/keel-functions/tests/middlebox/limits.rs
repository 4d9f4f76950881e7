//! Whatever is full refuses new flows, and never evicts a live one.

use std::collections::BTreeSet;

use keel_functions::DropReason::{
    ClosedQuota, NotASubscriber, PoolFull, Quota, RateLimit, SubscribersFull, TableFull,
};

use crate::rig::{Connection, PASS, Rig};
use crate::wire::{CLIENT, SERVER, Tcp, ping, subscriber, udp, with_port};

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
        assert_eq!(rig.open(inside(flow)), Ok(externals[flow as usize]));
    }
    rig.wait(200.0);
    assert_eq!(rig.open(inside(64_512)), Ok(externals[777]));
}

#[test]
fn every_prefix_and_every_range_of_the_pool_is_used_from_the_first_port_up() {
    let mut rig = Rig::new(
        "subscribers.prefixes = ['10.0.0.0/31', '172.16.0.0/31']
         nat = { pool = ['198.18.0.1', '198.18.9.9'], first_port = 65532, port_block = 2 }",
    );
    let mut externals = BTreeSet::new();
    for inside in ["10.0.0.0:1", "10.0.0.1:1", "172.16.0.0:1", "172.16.0.1:1"].map(|it| it.parse().unwrap()) {
        externals.extend([1, 2].map(|port| rig.open(with_port(inside, port)).unwrap().to_string()));
    }
    let ports_of = |address| (65532..=65535).map(move |port| format!("{address}:{port}"));
    assert_eq!(externals, ["198.18.0.1", "198.18.9.9"].into_iter().flat_map(ports_of).collect());
    assert_eq!(rig.open(subscriber(1, 1)), Err(NotASubscriber));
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

#[test]
fn closed_connections_have_a_limit_of_their_own_and_none_expires_early() {
    for (changes, limit) in [("", 4 * 3), ("subscribers.closed_limit = 5", 5), ("nat.enabled = false", 4 * 3)]
    {
        let mut rig = Rig::new(&format!("subscribers.flow_limit = 3\n{changes}"));
        (0..limit).for_each(|port| assert_eq!(rig.open_and_close(subscriber(1, port)), PASS));
        rig.take_over();
        rig.wait(239.0);
        assert_eq!(rig.open_and_close(subscriber(1, limit)), Err(ClosedQuota), "{changes}");
        assert_eq!(rig.live_flows(), usize::from(limit));
        assert_eq!(
            [1, 2, 3, 4].map(|port| rig.open(subscriber(1, port)).err()),
            [None, None, None, Some(Quota)]
        );
        rig.end_flows(|flow| flow.state_name() == "unanswered");
        rig.wait(2.0);
        assert_eq!(rig.open_and_close(subscriber(1, limit)), PASS);
    }
}

#[test]
fn by_default_a_subscriber_can_close_four_times_as_many_connections_as_it_can_hold() {
    let mut rig = Rig::new("");
    for port in 0..16_384 {
        assert_eq!(rig.open_and_close(subscriber(1, port)), PASS, "connection {port}");
        rig.wait(0.001);
    }
    assert_eq!(rig.open_and_close(subscriber(1, 16_384)), Err(ClosedQuota));
}

#[test]
fn a_connection_counts_as_live_until_both_ends_have_closed_it_and_again_if_it_reopens() {
    let mut tcp = Connection::established("subscribers.flow_limit = 1");
    let other = with_port(CLIENT, 1);
    assert_eq!(tcp.client(Tcp::fin(1_000_001).ack(5_000_001)), PASS);
    assert_eq!(tcp.rig.open(other), Err(Quota));
    assert_eq!(tcp.server(Tcp::fin(5_000_001).ack(1_000_002)), PASS);
    assert_eq!(tcp.client(Tcp::syn(300_000_000)), PASS);
    assert_eq!(tcp.rig.open(other), Err(Quota));
    assert_eq!(tcp.server(Tcp::rst(0).ack(300_000_001)), PASS);
    tcp.rig.take_over();
    assert!(tcp.rig.open(other).is_ok());
    assert_eq!(tcp.client(Tcp::syn(600_000_000)), Err(Quota), "old ports are no way round the limit");
}

#[test]
fn a_subscriber_opens_no_more_flows_a_second_than_it_may() {
    let mut rig = Rig::new("subscribers.new_flows_per_s = 100");
    let mut ports = 0..;
    let mut flood = |rig: &mut Rig| {
        let verdicts: Vec<_> = ports.by_ref().take(300).map(|port| rig.open(subscriber(1, port))).collect();
        assert_eq!(verdicts.last(), Some(&Err(RateLimit)));
        verdicts.iter().flatten().count()
    };
    assert_eq!(flood(&mut rig), 200, "it is metered once it has a second's worth");
    assert!(rig.open(subscriber(1, 0)).and(rig.open(subscriber(2, 0))).is_ok());
    for (seconds, earned) in [(0.25, 25), (0.0, 0), (1.0, 100), (60.0, 100)] {
        rig.wait(seconds);
        assert_eq!(flood(&mut rig), earned, "after {seconds} s");
    }
    rig.take_over();
    assert_eq!(flood(&mut rig), 100, "a new owner knows that it is to be metered");
}

/// The busiest subscribers of `workloads/hot-pool.toml` open 650 a second at its peak.
#[test]
fn the_default_rate_suits_the_busiest_subscribers_at_three_times_their_pace() {
    let mut rig = Rig::new("timeouts.tcp_transitory_s = 3");
    for port in 0..20_000 {
        assert_eq!(rig.open_and_close(subscriber(1, port)), PASS, "connection {port}");
        rig.wait(1.0 / (3.0 * 650.0));
    }
}

#[test]
fn the_rate_holds_for_connections_that_replace_each_other_on_one_port() {
    for changes in ["", "nat.mapping = 'endpoint-independent'", "nat.enabled = false"] {
        let mut rig = Rig::new(&format!("subscribers.new_flows_per_s = 10\n{changes}"));
        let syn = |rig: &mut Rig, n: u32| rig.outbound(&Tcp::syn(n * 1000).between(CLIENT, SERVER)).map(drop);
        assert_eq!((1..100).filter(|&n| syn(&mut rig, n).is_ok()).count(), 11);
        assert_eq!(syn(&mut rig, 100), Err(RateLimit));
        rig.wait(0.2);
        assert_eq!(syn(&mut rig, 101), PASS);
    }
}

#[test]
fn a_subscriber_that_has_more_blocks_than_a_new_limit_keeps_to_its_ports_and_gives_the_others_back() {
    let layout = "nat.pools = [{ name = 'a', addresses = ['198.18.1.0/31'] }]
        subscribers.classes = [{ name = 'a', prefixes = ['100.64.0.0/30'], pool = 'a', deterministic = [\
        { inside = '100.64.0.0/30', external = '198.18.1.0/31', first_port = 2004, ports = 4 }] }]";
    for (class, own_blocks) in [("", 0), (layout, 1)] {
        let limited = |limit| format!("nat.port_block = 4\nnat.block_limit = {limit}\n{class}");
        let mut rig = Rig::new(&limited(3));
        let ports = Vec::from_iter((1..).map_while(|port| rig.open(subscriber(1, port)).ok()));
        assert_eq!(ports.len(), 4 * (3 + own_blocks));
        rig.apply(&limited(1));
        // One flow is left in each block.
        rig.end_flows(|it| it.external().port() % 4 != 0);
        rig.wait(121.0);
        rig.wait(1.0);
        let opened = (100..).map_while(|port| rig.open(subscriber(1, port)).ok()).count();
        assert_eq!(opened, 1 + 3 * own_blocks, "{class}");
    }
}
