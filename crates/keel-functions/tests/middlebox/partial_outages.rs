//! Which flows are kept by a fault that stops only some packets, what they let through, and when they give up their room (rule 9).

use std::net::SocketAddrV4;

use keel_state::{Cut, ShardId, Side};

use crate::rig::{Connection, PASS, Rig};
use crate::wire::{CLIENT, SERVER, Tcp, udp};

pub fn routes(side: Side, prefix: &str) -> Cut {
    Cut::Routes(
        side,
        ["1.0.0.0/8", prefix, "223.0.0.0/8"].map(|it| it.parse().unwrap()).into_iter().collect(),
    )
}

fn port(port: u16) -> SocketAddrV4 {
    SocketAddrV4::new(*CLIENT.ip(), port)
}

/// No flow is live, or sleeps, or lets its server in.
#[track_caller]
fn expect_end(rig: &mut Rig) {
    assert_eq!((rig.live_flows(), rig.sleepers()), (0, 0));
    assert!(rig.records().iter().all(|it| rig.inbound(&udp(SERVER, it.external())).is_err()));
}

#[test]
fn a_lost_router_keeps_only_the_flows_that_lie_behind_it() {
    for (side, end, is_kept) in [
        (Side::Inside, CLIENT, true),
        (Side::Outside, SERVER, true),
        (Side::Inside, SERVER, false),
        (Side::Outside, CLIENT, false),
    ] {
        let mut rig = Rig::new("");
        let external = rig.outbound(&udp(CLIENT, SERVER)).unwrap();
        rig.pair.set_cuts(&[routes(side, &format!("{}/32", end.ip()))]);
        rig.wait(1000.0);
        rig.pair.set_cuts(&[]);
        [297.0, 1.0].into_iter().for_each(|it| rig.wait(it));
        rig.take_over();
        assert_eq!(rig.inbound(&udp(SERVER, external)).is_ok(), is_kept, "{side:?} {end}");
        rig.wait(3.0);
        expect_end(&mut rig);
    }
}

/// It has those routers, or the cut has just ended and is not paid for. The second cut is too long for the notes.
#[test]
fn a_new_owner_that_does_not_see_a_cut_keeps_only_the_flows_that_it_hit() {
    let (hit, spared) = (SERVER, "198.19.9.9:7000".parse().unwrap());
    let many = (0..2000).map(|n| std::net::Ipv4Addr::from_bits(hit.ip().to_bits() + 2 * n));
    let many = Cut::Routes(Side::Outside, many.map(|it| std::net::IpAddr::V4(it).into()).collect());
    for cut in [routes(Side::Outside, &format!("{}/32", hit.ip())), many] {
        let mut rig = Rig::new("");
        let externals = [hit, spared].map(|server| (server, rig.outbound(&udp(CLIENT, server)).unwrap()));
        let now = rig.pair.now();
        rig.pair.owner_mut().set_cuts(now, &[cut]);
        [289.0, 1.0].into_iter().for_each(|it| rig.wait(it));
        rig.take_over();
        [1.0, 20.0].into_iter().for_each(|it| rig.wait(it));
        assert_eq!(externals.map(|(server, to)| rig.inbound(&udp(server, to)).is_ok()), [true, false]);
    }
}

#[test]
fn hairpins_get_no_time_for_the_loss_of_every_outside_router() {
    let mut rig = Rig::new("nat.mapping = 'endpoint-independent'\n nat.filtering = 'endpoint-independent'");
    let external = rig.outbound(&udp(CLIENT, SERVER)).unwrap();
    rig.outcome(Side::Inside, &udp(crate::wire::subscriber(9, 6000), external));
    assert_eq!(rig.live_flows(), 3);
    rig.pair.set_cuts(&[Cut::of_side(Side::Outside)]);
    rig.wait(200.0);
    rig.pair.set_cuts(&[]);
    [1.0, 101.0, 1.0].into_iter().for_each(|it| rig.wait(it));
    assert_eq!(rig.live_flows(), 1);
}

#[test]
fn without_nat_a_flow_between_subscribers_is_kept_by_whatever_stops_the_other_one() {
    for (cut, kept) in [
        (routes(Side::Inside, "100.100.0.0/16"), 1),
        (routes(Side::Outside, &format!("{}/32", CLIENT.ip())), 1),
        (Cut::Shards([ShardId(0)].into()), 1),
        (routes(Side::Inside, "100.101.0.0/16"), 0),
        (Cut::Shards([ShardId(1)].into()), 0),
    ] {
        let mut rig = Rig::new("nat.enabled = false");
        for remote in [SERVER, "100.100.0.1:7000".parse().unwrap()] {
            rig.outbound(&udp(CLIENT, remote)).unwrap();
        }
        rig.pair.set_cuts(std::slice::from_ref(&cut));
        rig.wait(1000.0);
        assert_eq!(rig.sleepers(), kept, "{cut:?}");
    }
}

#[test]
fn so_it_does_with_an_owner_that_started_afterwards() {
    for (side, end, is_kept) in
        [(Side::Inside, CLIENT, true), (Side::Outside, SERVER, true), (Side::Inside, SERVER, false)]
    {
        let mut rig = Rig::new("");
        let external = rig.outbound(&udp(CLIENT, SERVER)).unwrap();
        for cuts in [&[routes(side, &format!("{}/32", end.ip()))][..], &[]] {
            let now = rig.pair.now();
            rig.pair.owner_mut().set_cuts(now, cuts);
            [99.0, 1.0].into_iter().for_each(|it| rig.wait(it));
        }
        rig.take_over();
        rig.wait(198.0);
        assert_eq!(rig.inbound(&udp(SERVER, external)).is_ok(), is_kept, "{side:?} {end}");
        rig.wait(3.0);
        expect_end(&mut rig);
    }
}

#[test]
fn a_router_that_keeps_failing_keeps_no_flow_open_for_ever() {
    for (off_s, on_s) in [(100.0, 100.5), (0.5, 100.0)] {
        let mut rig = Rig::new("");
        let external = rig.outbound(&udp(CLIENT, SERVER)).unwrap();
        for _ in 0..3 {
            assert_eq!(rig.live_flows(), 1);
            rig.pair.set_cuts(&[routes(Side::Inside, "0.0.0.0/0")]);
            rig.wait(off_s);
            rig.pair.set_cuts(&[]);
            rig.wait(on_s);
        }
        assert_eq!(rig.live_flows(), 0, "{off_s}");
        assert!(rig.inbound(&udp(SERVER, external)).is_err());
        rig.wait(200.5);
        assert_eq!(rig.sleepers(), 0, "{off_s}");
    }
}

#[test]
fn a_router_that_stays_off_for_months_keeps_its_flows_and_wakes_none_that_slept_before() {
    let mut rig = Rig::new("");
    let ended = rig.outbound(&udp(port(1), SERVER)).unwrap();
    rig.pair.set_cuts(&[Cut::Suspected]);
    rig.wait(302.0);
    let live = rig.outbound(&udp(CLIENT, SERVER)).unwrap();
    rig.pair.set_cuts(&[Cut::Suspected, routes(Side::Inside, "0.0.0.0/0")]);
    (0..60).for_each(|_| rig.wait(86_400.0));
    rig.pair.set_cuts(&[]);
    rig.wait(299.0);
    assert_eq!([live, ended].map(|it| rig.inbound(&udp(SERVER, it)).is_ok()), [true, false]);
    assert_eq!(rig.outbound(&udp(port(1), SERVER)), Ok(ended));
}

#[test]
fn a_packet_that_comes_before_its_router_is_known_to_be_back_earns_a_whole_timeout_after_the_next_cut() {
    let (mut rig, cut) = (Rig::new(""), [routes(Side::Inside, "0.0.0.0/0")]);
    rig.pair.set_cuts(&cut);
    rig.wait(10.0);
    rig.outbound(&udp(CLIENT, SERVER)).unwrap();
    for (cuts, seconds) in [(&cut[..], 0.5), (&[], 200.0), (&cut, 10.0), (&[], 299.0)] {
        rig.pair.set_cuts(cuts);
        rig.wait(seconds);
    }
    assert_eq!(rig.live_flows(), 1);
    rig.wait(2.0);
    expect_end(&mut rig);
}

#[test]
fn short_cuts_add_up_unless_their_router_is_back_for_four_times_as_long() {
    for (on_s, times, kept) in [(0.1, 40, 1), (1.0, 8, 1), (2.1, 4, 0)] {
        let mut rig = Rig::new("timeouts.udp_s = 8");
        rig.outbound(&udp(CLIENT, SERVER)).unwrap();
        for _ in 0..times {
            rig.pair.set_cuts(&[routes(Side::Outside, "0.0.0.0/0")]);
            rig.wait(0.5);
            rig.pair.set_cuts(&[]);
            rig.wait(on_s);
        }
        assert_eq!(rig.live_flows(), kept, "{on_s}");
        rig.wait(9.0);
        expect_end(&mut rig);
    }
}

#[test]
fn a_flow_that_a_cut_has_kept_outlasts_an_outage_that_follows() {
    let mut rig = Rig::new("");
    let external = rig.outbound(&udp(CLIENT, SERVER)).unwrap();
    rig.pair.set_cuts(&[Cut::Suspected]);
    rig.wait(1000.0);
    rig.pair.set_cuts(&[]);
    crate::outages::go_without_routers(&mut rig, 1000.0);
    assert!(rig.inbound(&udp(SERVER, external)).is_err());
    assert_eq!(rig.outbound(&udp(CLIENT, SERVER)), Ok(external));
    assert_eq!(rig.records()[0].packets(), 2);
}

fn dormant_connection() -> Connection {
    let mut tcp = Connection::established("");
    tcp.rig.pair.set_cuts(&[Cut::Suspected]);
    tcp.rig.wait(10_000.0);
    assert!(tcp.server(Tcp::at(5_000_001).ack(1_000_001)).is_err());
    tcp
}

#[test]
fn only_its_subscriber_takes_up_a_flow_that_is_kept_on_suspicion() {
    let mut tcp = dormant_connection();
    assert_eq!(tcp.client(Tcp::at(1_000_001).ack(5_000_001)), PASS);
    assert_eq!(tcp.server(Tcp::at(5_000_001).ack(1_000_001)), PASS);
}

#[test]
fn a_new_connection_opens_on_the_ports_of_a_dormant_one() {
    let mut tcp = dormant_connection();
    assert_eq!(tcp.client(Tcp::syn(900_000_000)), PASS);
    tcp.rig.wait(0.5);
    assert_eq!(tcp.server(Tcp::syn(700_000_000).ack(900_000_001)), PASS);
    assert_eq!(tcp.client(Tcp::at(900_000_001).ack(700_000_001)), PASS);
}

#[test]
fn the_far_end_takes_it_up_too_once_the_partition_is_known() {
    let mut tcp = dormant_connection();
    tcp.rig.pair.end_partition(std::time::Duration::from_hours(24));
    tcp.rig.wait(7000.0);
    assert_eq!(tcp.server(Tcp::at(5_000_001).ack(1_000_001)), PASS);
}

/// A record notes how much is left after such a piece, in the bits that also have the mark of a dormant flow.
#[test]
fn a_flow_that_sends_a_piece_again_is_dormant_only_once_it_has_timed_out() {
    for left in [1000, 1400] {
        let mut tcp = Connection::established(
            "nat.mapping = 'endpoint-independent'\nnat.filtering = 'address-dependent'",
        );
        let external = tcp.rig.outbound(&Tcp::at(1_000_001).ack(5_000_001).between(CLIENT, SERVER)).unwrap();
        let call = |rig: &mut Rig, port| {
            rig.inbound(&Tcp::syn(0).between(SocketAddrV4::new(*SERVER.ip(), port), external)).ok()
        };
        for len in [500 + left, 500] {
            assert_eq!(tcp.client(Tcp::at(1_000_001).ack(5_000_001).data(len)), PASS);
        }
        assert_eq!(call(&mut tcp.rig, 1), Some(CLIENT), "{left} left");
        tcp.rig.pair.set_cuts(&[Cut::Suspected]);
        tcp.rig.wait(10_000.0);
        assert_eq!(call(&mut tcp.rig, 2), None, "{left} left");
        tcp.rig.take_over();
        assert_eq!(call(&mut tcp.rig, 2), None, "{left} left");
        assert_eq!(tcp.client(Tcp::at(1_000_001).ack(5_000_001).data(500)), PASS);
        assert_eq!(call(&mut tcp.rig, 2), Some(CLIENT), "{left} left");
    }
}

#[test]
fn a_mapping_lets_nobody_in_for_the_sake_of_dormant_flows() {
    for filtering in ["endpoint-independent", "address-dependent"] {
        let mut rig =
            Rig::new(&format!("nat.mapping = 'endpoint-independent'\nnat.filtering = '{filtering}'"));
        let external = rig.outbound(&udp(CLIENT, SERVER)).unwrap();
        let callers = [SERVER, SocketAddrV4::new(*SERVER.ip(), 9999)];
        rig.pair.set_cuts(&[Cut::Suspected]);
        rig.wait(301.0);
        rig.take_over();
        assert_eq!(callers.map(|it| rig.inbound(&udp(it, external)).is_ok()), [false; 2], "{filtering}");
        rig.wait(1000.0);
        assert_eq!(rig.outbound(&udp(CLIENT, SERVER)), Ok(external));
        assert_eq!(callers.map(|it| rig.inbound(&udp(it, external))), [Ok(CLIENT); 2], "{filtering}");
    }
}

/// The subscriber uses a third of what it may have, and its flows come and go.
#[test]
fn dormant_flows_fill_no_quota_however_long_the_suspicion_lasts() {
    for limit in ["subscribers.flow_limit = 64", "nat.port_block = 64\nnat.block_limit = 1"] {
        let mut rig = Rig::new(limit);
        for number in 1..500 {
            if number == 50 {
                rig.pair.set_cuts(&[Cut::Suspected]);
            }
            assert!(rig.outbound(&udp(port(number), SERVER)).is_ok(), "flow {number} with {limit}");
            rig.wait(20.0);
        }
        assert!(rig.live_flows() + rig.sleepers() > 25, "none is kept");
    }
}

#[test]
fn a_subscriber_that_needs_its_quota_gets_it_back_from_its_dormant_flows() {
    for limit in ["subscribers.flow_limit = 64", "nat.port_block = 64\nnat.block_limit = 1"] {
        let mut rig = Rig::new(limit);
        (1..40).for_each(|number| _ = rig.outbound(&udp(port(number), SERVER)).unwrap());
        rig.pair.set_cuts(&[Cut::Suspected]);
        rig.wait(1000.0);
        assert_eq!(rig.sleepers(), 39);
        for number in 100..164 {
            assert!(rig.outbound(&udp(port(number), SERVER)).is_ok(), "flow {number} with {limit}");
        }
    }
}

#[test]
fn a_shard_that_has_stopped_keeps_the_hairpins_to_it_and_no_other_flow() {
    for (stopped, kept) in [(0, 1), (1, 0)] {
        let mut rig = Rig::new("");
        let external = rig.outbound(&udp(CLIENT, SERVER)).unwrap();
        rig.outcome(Side::Inside, &udp(port(1), external));
        rig.pair.set_cuts(&[Cut::Shards([ShardId(stopped)].into())]);
        rig.wait(1000.0);
        assert_eq!(rig.sleepers(), kept);
    }
}

#[test]
fn flows_whose_servers_went_on_into_a_cut_give_way_only_to_flows_that_need_their_ports() {
    let (mut rig, server) = (Rig::new("nat.block_limit = 1"), SocketAddrV4::new(*SERVER.ip(), 7000));
    let externals = Vec::from_iter((1..=48).map(|number| rig.outbound(&udp(port(number), server)).unwrap()));
    rig.pair.set_cuts(&[routes(Side::Inside, "0.0.0.0/0")]);
    rig.wait(10.0);
    externals[8..].iter().for_each(|&external| _ = rig.inbound(&udp(server, external)).unwrap());
    rig.wait(1000.0);
    for (number, sleepers) in (100..136).zip([48; 16].into_iter().chain((28..48).rev())) {
        rig.outbound(&udp(port(number), server)).unwrap();
        assert_eq!(rig.sleepers(), sleepers);
        rig.wait(1.0);
    }
    rig.pair.set_cuts(&[]);
    for (number, &external) in (1..).zip(&externals[..8]) {
        assert_eq!(rig.inbound(&udp(server, external)), Ok(port(number)), "one that was silent gave way");
    }
}

#[test]
fn a_cut_keeps_the_flows_of_a_subscriber_that_is_near_its_quota() {
    for limit in ["subscribers.flow_limit = 64", "nat.block_limit = 1"] {
        let mut rig = Rig::new(limit);
        let externals =
            Vec::from_iter((1..=64).map(|number| rig.outbound(&udp(port(number), SERVER)).unwrap()));
        rig.pair.set_cuts(&[routes(Side::Inside, "0.0.0.0/0")]);
        [400.0, 400.0].into_iter().for_each(|it| rig.wait(it));
        assert_eq!(rig.sleepers(), 64, "flows have expired in the cut");
        rig.pair.set_cuts(&[]);
        for (number, external) in (1..).zip(externals) {
            assert_eq!(rig.inbound(&udp(SERVER, external)), Ok(port(number)));
        }
        assert!(rig.records().iter().all(|it| it.packets() == 2));
    }
}

#[test]
fn an_open_port_is_not_kept_on_suspicion() {
    let mut rig = Rig::new("nat.mapping = 'endpoint-independent'\nnat.filtering = 'endpoint-independent'");
    let external = rig.outbound(&udp(CLIENT, SERVER)).unwrap();
    rig.pair.set_cuts(&[Cut::Suspected]);
    rig.wait(301.0);
    assert!(rig.inbound(&udp(SocketAddrV4::new(*SERVER.ip(), 9999), external)).is_err());
}

/// The second is answered, and sends into the fault too. Nothing of the later ones has ever left.
#[test]
fn a_flow_that_was_only_tried_while_its_router_was_lost_gets_no_time_back() {
    let mut rig = Rig::new("");
    let [quiet, busy] = [1, 2].map(|it| rig.outbound(&udp(port(it), SERVER)).unwrap());
    rig.inbound(&udp(SERVER, busy)).unwrap();
    rig.pair.set_cuts(&[Cut::of_side(Side::Outside)]);
    let tried = [2, 3, 4, 5, 6].map(|it| {
        rig.wait(200.0);
        rig.outbound(&udp(port(it), SERVER)).unwrap()
    });
    rig.wait(200.0);
    rig.pair.set_cuts(&[]);
    rig.wait(10.0);
    assert_eq!(rig.live_flows(), 3);
    let is_let_in = [quiet, busy, tried[1], tried[4]].map(|it| rig.inbound(&udp(SERVER, it)).is_ok());
    assert_eq!(is_let_in, [true, true, false, true]);
    assert_eq!(rig.outbound(&udp(port(3), SERVER)), Ok(tried[1]));
}

/// Each sends again just before the router returns. The second was opened while it was lost for an earlier time.
#[test]
fn only_the_time_of_its_opening_shows_that_a_flow_was_only_tried() {
    for is_tcp in [false, true] {
        let mut rig = Rig::new("");
        let ask = |n| if is_tcp { Tcp::syn(5).between(port(n), SERVER) } else { udp(port(n), SERVER) };
        let answer = |to| if is_tcp { Tcp::syn(9).ack(6).between(SERVER, to) } else { udp(SERVER, to) };
        let mut externals = Vec::new();
        for (n, is_lost) in [(1, false), (2, true), (2, false), (3, true)] {
            rig.pair.set_cuts(&Vec::from_iter(is_lost.then(|| Cut::of_side(Side::Outside))));
            rig.wait(5.0);
            externals.push(rig.outbound(&ask(n)).unwrap());
        }
        externals.dedup();
        rig.wait(5.0);
        (1..=3).for_each(|n| _ = rig.outbound(&ask(n)).unwrap());
        rig.take_over();
        (0..2).for_each(|_| rig.wait(200.0));
        rig.pair.set_cuts(&[]);
        rig.wait(10.0);
        let is_let_in = Vec::from_iter(externals.iter().map(|&it| rig.inbound(&answer(it)).is_ok()));
        assert_eq!(is_let_in, [true, true, false], "TCP: {is_tcp}");
    }
}

/// A flow opens in each timeout. Had its server gone on sending to the other side, the shard would have seen just the same.
#[test]
#[should_panic = "ended flows are live"]
fn open_bug_a_long_partition_leaves_at_most_twice_the_usual_flows() {
    let mut rig = Rig::new("");
    rig.pair.set_cuts(&[Cut::Suspected]);
    for number in 1..=5 {
        rig.outbound(&udp(port(number), SERVER)).unwrap();
        rig.wait(300.0);
    }
    rig.pair.end_partition(std::time::Duration::from_secs(1500));
    rig.wait(10.0);
    assert!(rig.live_flows() <= 2, "ended flows are live");
}

#[test]
fn a_later_fault_wakes_no_dormant_flow_unless_it_is_a_partition_that_began_in_its_life() {
    for cut in [None, Some(routes(Side::Outside, "0.0.0.0/0")), Some(Cut::Partition)] {
        let mut rig = Rig::new("");
        let external = rig.outbound(&udp(CLIENT, SERVER)).unwrap();
        rig.pair.set_cuts(&[Cut::Suspected]);
        rig.wait(1000.0);
        rig.pair.owner_mut().set_routed(cut.is_some());
        rig.pair.set_cuts(&Vec::from_iter(cut.clone().into_iter().chain([Cut::Suspected])));
        (0..2).for_each(|_| rig.wait(2.0));
        rig.pair.owner_mut().set_routed(true);
        if cut == Some(Cut::Partition) {
            rig.pair.end_partition(std::time::Duration::from_secs(1004));
        }
        rig.pair.set_cuts(&[Cut::Suspected]);
        rig.wait(10.0);
        assert_eq!(rig.inbound(&udp(SERVER, external)).is_ok(), cut == Some(Cut::Partition), "{cut:?}");
        assert_eq!(rig.outbound(&udp(CLIENT, SERVER)), Ok(external));
        assert!(rig.inbound(&udp(SERVER, external)).is_ok());
    }
}

#[test]
fn connections_that_were_reset_fill_no_quota_of_closed_ones() {
    let mut rig = Rig::new("subscribers.flow_limit = 8");
    rig.pair.set_cuts(&[Cut::Suspected]);
    for client in (1..100).map(port) {
        let external = rig.outbound(&Tcp::syn(100).between(client, SERVER)).expect("there is room");
        rig.inbound(&Tcp::syn(500).ack(101).between(SERVER, external)).unwrap();
        rig.outbound(&Tcp::at(101).ack(501).data(1).between(client, SERVER)).unwrap();
        rig.inbound(&Tcp::rst(501).ack(102).between(SERVER, external)).unwrap();
        rig.wait(250.0);
    }
    assert!(rig.records().len() > 8, "the cut keeps none");
}

#[test]
fn a_table_that_is_about_to_grow_is_not_taken_for_full() {
    for larger in ["flows.max = 100000\nsubscribers.max = 100", "flows.max = 1000\nsubscribers.max = 1000"] {
        let mut rig = Rig::new("flows.max = 1000\nsubscribers.max = 100");
        rig.outbound(&udp(CLIENT, SERVER)).unwrap();
        rig.pair.set_cuts(&[routes(Side::Inside, "0.0.0.0/0")]);
        let plan = Rig::new(larger).pair.owner().function().plan().clone();
        rig.pair.transact(ShardId(0), |function, _| function.set_plan(plan.clone()));
        rig.wait(1000.0);
        assert_eq!(rig.sleepers(), 1, "{larger}");
    }
}

#[test]
fn callers_that_have_ended_keep_no_others_out() {
    let mut rig = Rig::new(
        "nat = { mapping = 'endpoint-independent', filtering = 'endpoint-independent', block_limit = 1 }",
    );
    rig.pair.set_cuts(&[Cut::Suspected]);
    for caller in (1..100).map(|port| SocketAddrV4::new(*SERVER.ip(), 9000 + port)) {
        let external = rig.outbound(&udp(CLIENT, SERVER)).unwrap();
        assert!(rig.inbound(&udp(caller, external)).is_ok(), "{caller} is refused");
        rig.wait(200.0);
    }
}

/// Takes the routers away for so long.
fn outage(rig: &mut Rig, seconds: f64) {
    rig.pair.owner_mut().set_routed(false);
    [0.05, seconds].into_iter().for_each(|it| rig.wait(it));
    rig.pair.owner_mut().set_routed(true);
    rig.wait(0.05);
}

#[test]
fn a_dormant_flows_port_rests_from_the_end_of_the_time_that_an_outage_gave_it() {
    let mut rig = Rig::new("nat.block_limit = 1");
    let open = |rig: &mut Rig, first| {
        Vec::from_iter((first..first + 60).filter_map(|it| rig.outbound(&udp(port(it), SERVER)).ok()))
    };
    let old = open(&mut rig, 100);
    rig.pair.set_cuts(&[Cut::Suspected]);
    outage(&mut rig, 200.0);
    rig.wait(299.0);
    for first in [200, 300, 400] {
        (0..4).for_each(|_| rig.wait(1.0));
        assert!(open(&mut rig, first).iter().all(|it| !old.contains(it)), "a port has not rested");
    }
}

#[test]
fn the_time_that_an_outage_gave_is_not_taken_for_a_packet_during_the_cut() {
    let mut rig = Rig::new("nat.block_limit = 1");
    (100..148).for_each(|it| _ = rig.outbound(&udp(port(it), SERVER)).unwrap());
    rig.pair.set_cuts(&[Cut::Suspected]);
    outage(&mut rig, 5.0);
    (0..1300).for_each(|_| rig.wait(0.5));
    assert_eq!(rig.sleepers(), 48);
}

#[test]
fn an_error_passes_about_an_answer_that_an_outage_let_in() {
    let (mut rig, server) = (Rig::new(""), SocketAddrV4::new(*SERVER.ip(), 443));
    let external = rig.outbound(&udp(CLIENT, server)).unwrap();
    outage(&mut rig, 400.0);
    assert!(rig.inbound(&udp(server, external)).is_ok());
    assert_eq!(
        rig.outcome(
            Side::Inside,
            &crate::icmp_errors::error(*CLIENT.ip(), [3, 3], 0, &udp(server, CLIENT), 64)
        )
        .1,
        None
    );
}

/// A flow opens after a `fault`, and falls idle. Then its timeout is raised from 5 s to 60.
fn idle_at_a_longer_timeout(fault: fn(&mut Rig)) -> (Rig, SocketAddrV4) {
    let mut rig = Rig::new("timeouts.udp_s = 5");
    rig.outbound(&udp(port(1), SERVER)).unwrap();
    fault(&mut rig);
    rig.wait(2.0);
    let external = rig.outbound(&udp(CLIENT, SERVER)).unwrap();
    change_timeout(&mut rig, [30, 60]);
    (rig, external)
}

fn change_timeout(rig: &mut Rig, steps: [u32; 2]) {
    for seconds in steps {
        let plan = Rig::new(&format!("timeouts.udp_s = {seconds}")).pair.owner().function().plan().clone();
        rig.pair.functions_mut().for_each(|it| it.set_plan(plan.clone()));
        rig.wait(1.0);
    }
}

#[test]
fn a_shorter_timeout_that_was_taken_back_takes_no_time_from_a_flow_after_an_outage() {
    let mut rig = Rig::new("timeouts.udp_s = 60");
    let external = rig.outbound(&udp(CLIENT, SERVER)).unwrap();
    rig.wait(1.0);
    change_timeout(&mut rig, [5, 60]);
    outage(&mut rig, 100.0);
    rig.wait(59.0);
    assert_eq!(rig.inbound(&udp(SERVER, external)), Ok(CLIENT));
}

/// Whether a flow with a timeout of 60 s outlasts 59 after an outage of so many `seconds`, though every timeout is then lowered to 5.
fn outlasts_a_shorter_timeout(seconds: f64) -> bool {
    let all = |seconds: u32| {
        let names = ["udp_s", "dns_s", "icmp_s", "tcp_s", "tcp_transitory_s"];
        names.map(|name| format!("timeouts.{name} = {seconds}\n")).concat()
    };
    let mut rig = Rig::new(&all(60));
    let external = rig.outbound(&udp(CLIENT, SERVER)).unwrap();
    outage(&mut rig, seconds);
    let plan = Rig::new(&all(5)).pair.owner().function().plan().clone();
    rig.pair.functions_mut().for_each(|it| it.set_plan(plan.clone()));
    (0..59).for_each(|_| rig.wait(1.0));
    rig.inbound(&udp(SERVER, external)).is_ok()
}

#[test]
fn a_shorter_timeout_does_not_end_the_flows_that_an_outage_has_kept() {
    assert!(outlasts_a_shorter_timeout(100.0));
}

#[test]
fn a_shorter_timeout_takes_no_time_from_a_flow_that_is_not_yet_due() {
    assert!(outlasts_a_shorter_timeout(30.0), "it has lost the outage's time");
}

#[test]
fn a_longer_timeout_revives_no_flow_after_an_outage_or_a_cut() {
    let cut = |rig: &mut Rig| {
        rig.pair.set_cuts(&[Cut::Partition]);
        rig.wait(2.0);
        rig.pair.set_cuts(&[]);
    };
    for fault in [|rig: &mut Rig| outage(rig, 2.0), cut] {
        let (mut rig, external) = idle_at_a_longer_timeout(fault);
        rig.wait(4.0);
        assert!(rig.inbound(&udp(SERVER, external)).is_err(), "its far end is let in");
    }
}

#[test]
fn a_flow_that_has_had_a_packet_since_gets_the_longer_timeout_after_an_outage() {
    let (mut rig, external) = idle_at_a_longer_timeout(|_| {});
    rig.outbound(&udp(CLIENT, SERVER)).unwrap();
    outage(&mut rig, 100.0);
    rig.wait(59.0);
    assert_eq!(rig.inbound(&udp(SERVER, external)), Ok(CLIENT));
}

#[test]
fn a_longer_timeout_revives_no_flow_at_the_next_owner() {
    let (mut rig, external) = idle_at_a_longer_timeout(|rig| outage(rig, 2.0));
    rig.pair.take_over();
    rig.wait(15.0);
    assert!(rig.inbound(&udp(SERVER, external)).is_err(), "its far end is let in");
}
