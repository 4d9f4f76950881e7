//! Which records an outage keeps, and for how long (rule 9).

use keel_functions::DropReason;
use keel_state::{Cut, ShardId, Side};

use crate::partial_outages::routes;
use crate::rig::{Connection, PASS, Rig};
use crate::wire::{CLIENT, SERVER, Tcp, ping, subscriber, udp};

pub fn go_without_routers(rig: &mut Rig, seconds: f64) {
    for (is_routed, seconds) in [(false, seconds), (true, 0.0)] {
        rig.pair.owner_mut().set_routed(is_routed);
        rig.wait(0.01);
        rig.wait(seconds);
    }
}

#[test]
fn each_kind_of_flow_has_its_own_timeout_again() {
    let opened_by = |packet: &[u8]| {
        let mut rig = Rig::new("");
        rig.outbound(packet).unwrap();
        rig
    };
    for (mut rig, seconds) in [
        (opened_by(&udp(CLIENT, SERVER)), 300.0),
        (opened_by(&ping(CLIENT, SERVER)), 60.0),
        (opened_by(&Tcp::syn(0).between(CLIENT, SERVER)), 240.0),
        (Connection::established("").rig, 7440.0),
    ] {
        go_without_routers(&mut rig, 10_000.0);
        rig.wait(seconds - 0.1);
        assert_eq!(rig.live_flows(), 1, "it ended before {seconds} s");
        rig.wait(0.6);
        assert_eq!(rig.live_flows() + rig.sleepers(), 0, "it ended long after {seconds} s");
    }
}

#[test]
fn a_packet_from_outside_finds_a_flow_whose_deadline_has_long_passed() {
    let mut rig = Rig::new("");
    let external = rig.outbound(&udp(CLIENT, SERVER)).unwrap();
    go_without_routers(&mut rig, 1000.0);
    rig.wait(250.0);
    rig.take_over();
    assert_eq!(rig.inbound(&udp(SERVER, external)), Ok(CLIENT));
}

#[test]
fn a_connection_that_has_finished_ends_and_its_port_rests_meanwhile() {
    let mut tcp = Connection::established("");
    assert_eq!(tcp.client(Tcp::fin(1_000_001).ack(5_000_001)), PASS);
    assert_eq!(tcp.server(Tcp::fin(5_000_001).ack(1_000_002)), PASS);
    assert_eq!(tcp.client(Tcp::at(1_000_002).ack(5_000_002)), PASS);
    tcp.rig.pair.owner_mut().set_routed(false);
    for seconds in [0.01, 241.0, 121.0] {
        tcp.rig.wait(seconds);
    }
    assert_eq!(tcp.rig.records(), []);
}

#[test]
fn a_flow_that_an_operator_ends_gets_no_grace() {
    let mut rig = Rig::new("");
    let external = rig.outbound(&udp(CLIENT, SERVER)).unwrap();
    go_without_routers(&mut rig, 1000.0);
    rig.end_flows(|_| true);
    assert!(rig.inbound(&udp(SERVER, external)).is_err());
    assert_eq!(rig.live_flows() + rig.sleepers(), 0);
}

/// It had been idle for nearly its whole timeout. Its server then gives it up, or an operator does.
#[test]
fn a_connection_that_ends_in_its_grace_does_not_keep_the_rest_of_it() {
    for is_killed in [false, true] {
        let mut tcp = Connection::established("");
        tcp.rig.wait(7400.0);
        go_without_routers(&mut tcp.rig, 60.0);
        if is_killed {
            tcp.rig.end_flows(|_| true);
        } else {
            assert_eq!(tcp.server(Tcp::rst(5_000_001)), PASS);
            tcp.rig.wait(241.0);
        }
        assert_eq!(tcp.state(), "resting");
        tcp.rig.wait(121.0);
        assert_eq!(tcp.rig.records(), []);
    }
}

/// Where room is short, a record has its turn at the very deadline, and the fast path still takes it for a moment after that.
#[test]
fn nor_does_one_that_is_reset_just_after_its_deadline_while_room_is_short() {
    let mut tcp = Connection::established("subscribers.max = 1");
    tcp.rig.wait(7000.0);
    go_without_routers(&mut tcp.rig, 60.0);
    tcp.rig.wait(380.03);
    assert_eq!(tcp.server(Tcp::rst(5_000_001)), PASS);
    tcp.rig.wait(241.0);
    assert_eq!(tcp.state(), "resting");
}

fn from_port(port: u16) -> Vec<u8> {
    udp(std::net::SocketAddrV4::new(*CLIENT.ip(), port), SERVER)
}

/// So they do if a router's BFD stops, and it keeps its routes. The subscriber uses a third of what it may have.
#[test]
fn flows_that_come_and_go_while_the_routers_seem_lost_fill_no_quota() {
    for limit in ["subscribers.flow_limit = 64", "nat.port_block = 64\nnat.block_limit = 1"] {
        let mut rig = Rig::new(limit);
        let silent = rig.outbound(&udp(CLIENT, SERVER)).unwrap();
        rig.pair.owner_mut().set_routed(false);
        for port in 1..300 {
            rig.wait(20.0);
            assert!(rig.outbound(&from_port(port)).is_ok(), "flow {port} with {limit}");
        }
        go_without_routers(&mut rig, 0.0);
        assert_eq!(rig.inbound(&udp(SERVER, silent)), Ok(CLIENT));
    }
}

#[test]
fn no_flow_gives_way_in_an_outage_in_which_none_opens() {
    let mut rig = Rig::new("subscribers.flow_limit = 64");
    let send = |rig: &mut Rig| (1..=64).for_each(|port| _ = rig.outbound(&from_port(port)).unwrap());
    send(&mut rig);
    rig.pair.owner_mut().set_routed(false);
    [0.05, 10.0].into_iter().for_each(|it| rig.wait(it));
    send(&mut rig);
    rig.wait(1000.0);
    assert_eq!(rig.sleepers(), 64);
}

/// Each takes away routers or gives them back: all those of one side, or the one that leads to the subscriber.
const LOSSES: [fn(&mut Rig, bool); 2] = [
    |rig, is_lost| rig.pair.owner_mut().set_routed(!is_lost),
    |rig, is_lost| rig.pair.set_cuts(is_lost.then(|| routes(Side::Inside, "100.64.0.0/10")).as_slice()),
];
const OPEN_PORTS: &str = "nat = { mapping = 'endpoint-independent', filtering = 'endpoint-independent' }";

fn wait_in_steps(rig: &mut Rig, seconds: u32) {
    (0..2 * seconds).for_each(|_| rig.wait(0.5));
}

#[test]
fn an_idle_flow_lets_nobody_in_while_the_routers_seem_lost_and_is_whole_when_they_return() {
    let other = "198.19.9.9:7000".parse().unwrap();
    for (settings, lose) in ["", OPEN_PORTS].into_iter().flat_map(|it| LOSSES.map(|lose| (it, lose))) {
        let mut rig = Rig::new(settings);
        let [idle, resumed] = [1, 2].map(|port| rig.outbound(&from_port(port)).unwrap());
        let streamed = rig.outbound(&udp(CLIENT, other)).unwrap();
        lose(&mut rig, true);
        for _ in 0..4 {
            wait_in_steps(&mut rig, 100);
            assert!(rig.inbound(&udp(other, streamed)).is_ok());
        }
        assert!(rig.inbound(&udp(SERVER, idle)).is_err(), "its far end is let in");
        assert!(rig.inbound(&udp(other, idle)).is_err(), "a stranger is let in");
        assert_eq!(rig.outbound(&from_port(2)), Ok(resumed));
        assert!(rig.inbound(&udp(SERVER, resumed)).is_ok());
        lose(&mut rig, false);
        wait_in_steps(&mut rig, 299);
        assert!(rig.inbound(&udp(SERVER, idle)).is_ok());
    }
}

#[test]
fn the_time_that_one_loss_of_routers_gave_runs_on_in_the_next() {
    for ((first, next), (seconds, is_let_in)) in LOSSES
        .into_iter()
        .flat_map(|it| LOSSES.map(|next| (it, next)))
        .flat_map(|it| [(it, (195, true)), (it, (205, false))])
    {
        let mut rig = Rig::new("");
        let external = rig.outbound(&udp(CLIENT, SERVER)).unwrap();
        for (lose, is_lost, seconds) in [(first, true, 400), (first, false, 100), (next, true, seconds)] {
            lose(&mut rig, is_lost);
            wait_in_steps(&mut rig, seconds);
        }
        assert_eq!(rig.inbound(&udp(SERVER, external)).is_ok(), is_let_in, "after {seconds} s");
    }
}

#[test]
fn a_far_end_that_could_open_a_flow_goes_on_with_its_suspended_one() {
    for lose in LOSSES {
        let mut rig = Rig::new(OPEN_PORTS);
        let external = rig.outbound(&udp(CLIENT, SERVER)).unwrap();
        lose(&mut rig, true);
        for _ in 0..4 {
            wait_in_steps(&mut rig, 100);
            rig.outbound(&udp(CLIENT, "198.19.9.9:7000".parse().unwrap())).unwrap();
        }
        assert_eq!(rig.inbound(&udp(SERVER, external)), Ok(CLIENT));
        assert!(rig.records().iter().filter(|it| it.is_flow()).all(|it| it.opener() == Side::Inside));
    }
}

/// A limit: its stream may have been lost in the direction that was cut, and that looks the same.
#[test]
fn a_flow_that_was_silent_in_a_one_way_partition_lets_its_far_end_in_for_one_timeout() {
    for (seconds, is_let_in) in [(295, true), (305, false)] {
        let mut rig = Rig::new("");
        let silent = rig.outbound(&udp(CLIENT, SERVER)).unwrap();
        rig.pair.set_cuts(&[Cut::Partition, Cut::Suspected]);
        wait_in_steps(&mut rig, 400);
        rig.pair.set_cuts(&[]);
        wait_in_steps(&mut rig, seconds);
        assert_eq!(rig.inbound(&udp(SERVER, silent)).is_ok(), is_let_in, "after {seconds} s");
    }
}

#[test]
fn an_idle_flow_to_a_shard_that_seems_stopped_lets_nobody_in_until_that_is_over() {
    let (mut rig, neighbour) = (Rig::new("nat.enabled = false"), "100.100.0.1:7000".parse().unwrap());
    rig.outbound(&udp(CLIENT, neighbour)).unwrap();
    rig.pair.set_cuts(&[Cut::Shards([ShardId(0)].into())]);
    wait_in_steps(&mut rig, 400);
    assert!(rig.inbound(&udp(neighbour, CLIENT)).is_err(), "its far end is let in");
    rig.pair.set_cuts(&[]);
    assert_eq!(rig.inbound(&udp(neighbour, CLIENT)), Ok(CLIENT));
}

#[test]
fn an_outage_keeps_a_flow_when_it_returns_after_one_of_another_kind() {
    let mut rig = Rig::new("");
    let external = rig.outbound(&udp(CLIENT, SERVER)).unwrap();
    for (lose, seconds) in [(LOSSES[0], 5), (LOSSES[1], 400), (LOSSES[0], 400)] {
        lose(&mut rig, true);
        wait_in_steps(&mut rig, seconds);
        lose(&mut rig, false);
        wait_in_steps(&mut rig, 1);
    }
    assert_eq!(rig.live_flows(), 1, "it has expired with no time of service");
    assert_eq!(rig.inbound(&udp(SERVER, external)), Ok(CLIENT));
}

/// Either every server sent into the outage and will send again, or every flow has ended. The owner has seen the same packets.
#[test]
fn a_flow_that_got_time_back_keeps_its_room_from_a_new_one() {
    let mut rig = Rig::new("flows.max = 96");
    let inside = |flow: u32| subscriber(flow % 4, 1 + flow as u16);
    let open = |rig: &mut Rig, flow| rig.outbound(&udp(inside(flow), SERVER));
    let externals = Vec::from_iter((0..).map_while(|flow| open(&mut rig, flow).ok()));
    assert!(externals.len() > 80);
    rig.wait(290.0);
    go_without_routers(&mut rig, 2.0);
    rig.wait(299.0);
    assert_eq!(open(&mut rig, 1000), Err(DropReason::TableFull));
    for (flow, external) in (0..).zip(externals) {
        assert_eq!(rig.inbound(&udp(SERVER, external)), Ok(inside(flow)));
    }
}

/// Ten flows open in each second of service, and so take 4,200 records for their timeout and their rest, and 3,000 for one more timeout.
/// From the 500th second on, a `fault` comes after every so many flows. Returns how many are refused.
fn refusals_through(every: u32, fault: impl Fn(&mut Rig)) -> usize {
    let mut rig = Rig::new("flows.max = 7600");
    let is_refused = |&flow: &u32| {
        if flow.checked_sub(5000).is_some_and(|it| it % every == 0) {
            fault(&mut rig);
        }
        rig.wait(0.1);
        rig.outbound(&udp(subscriber(flow % 499, 1 + (flow / 499) as u16), SERVER)).is_err()
    };
    (0..16_000).filter(is_refused).count()
}

#[test]
fn no_number_of_outages_fills_a_table_that_has_room_for_one_more_timeout() {
    for (every, seconds) in [(u32::MAX, 1.2), (3000, 1.2), (600, 1.2), (600, 20.0), (48, 1.2), (18, 1.2)] {
        assert_eq!(
            refusals_through(every, |rig| go_without_routers(rig, seconds)),
            0,
            "{every}, {seconds} s"
        );
    }
}

#[test]
fn outages_that_takeovers_follow_fill_no_table() {
    let fault = |rig: &mut Rig| {
        go_without_routers(rig, 1.2);
        rig.take_over();
    };
    assert_eq!(refusals_through(18, fault), 0, "the table has filled");
}
