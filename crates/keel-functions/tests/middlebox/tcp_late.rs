//! Late copies of another connection's segments cost a live one nothing, whether it is the older or the newer.

use keel_functions::DropReason;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::rig::{Connection, OUT_OF_WINDOW, PASS, Rig};
use crate::wire::{SERVER, Tcp, subscriber, with_port};

const SMALL: &str = "flows.max = 8\nsubscribers.max = 1\n";
/// The client's and the server's next number, in the connection that is [established](Connection::established) and in another.
const FIRST: [u32; 2] = [1_000_001, 5_000_001];
const OTHER: [u32; 2] = [300_000_001, 700_000_001];

fn answer([client, server]: [u32; 2]) -> Tcp {
    Tcp::syn(server - 1).ack(client)
}

fn from_client([client, server]: [u32; 2]) -> Tcp {
    Tcp::at(client).ack(server)
}

fn from_server([client, server]: [u32; 2]) -> Tcp {
    Tcp::at(server).ack(client)
}

/// The other connection's SYN and its answer have passed. Nothing says whether they are new or late.
fn replaced() -> Connection {
    let mut tcp = Connection::established(SMALL);
    assert_eq!((tcp.client(Tcp::syn(OTHER[0] - 1)), tcp.server(answer(OTHER))), (PASS, PASS));
    tcp.rig.take_over();
    tcp
}

#[test]
fn a_connection_that_stays_quiet_outlasts_a_late_handshake_and_keeps_its_counts_and_its_deadline() {
    for (quiet_s, lives) in [(0.0, true), (240.5, true), (7200.0, true), (8000.0, false)] {
        let mut tcp = replaced();
        tcp.rig.wait(quiet_s);
        assert_eq!(tcp.server(from_server(FIRST).data(1)).is_ok(), lives, "after {quiet_s} s");
        assert!(!lives || tcp.flow().packets() == 5);
    }
}

#[test]
fn both_connections_go_on_in_any_order_once_each_has_been_heard_from() {
    for seed in 0..200 {
        let (mut tcp, mut random) = (replaced(), StdRng::seed_from_u64(seed));
        let mut next = [FIRST, OTHER];
        let first = random.random_range(0..2);
        assert_eq!([first, 1 - first].map(|it| tcp.client(from_client(next[it]))), [PASS; 2]);
        for _ in 0..20 {
            let (numbers, side) = (&mut next[random.random_range(0..2)], random.random_range(0..2));
            let verdict = if side == 0 {
                tcp.client(from_client(*numbers).data(9))
            } else {
                tcp.server(from_server(*numbers).data(9))
            };
            numbers[side] += 9;
            assert_eq!((verdict, tcp.state()), (PASS, "established"), "seed {seed}");
            assert_eq!(tcp.server(from_server([numbers[0], numbers[1] + 200_000])), OUT_OF_WINDOW);
            tcp.rig.wait(random.random_range(0.0..300.0));
            tcp.rig.take_over();
        }
    }
}

#[test]
fn a_late_end_of_the_other_connection_does_not_end_the_live_one() {
    for (live, late) in [(FIRST, OTHER), (OTHER, FIRST)] {
        let mut tcp = replaced();
        assert_eq!([late, live].map(|it| tcp.client(from_client(it))), [PASS; 2]);
        assert_eq!(tcp.client(Tcp::rst(late[0])), PASS);
        tcp.rig.wait(7000.0);
        assert_eq!(tcp.server(from_server(live).data(1)), PASS);
    }
}

#[test]
fn a_second_late_handshake_does_not_take_the_live_connections_place() {
    let (mut tcp, third) = (replaced(), [600_000_001, 900_000_001]);
    assert_eq!((tcp.client(Tcp::syn(third[0] - 1)), tcp.server(answer(third))), (PASS, PASS));
    assert_eq!(tcp.server(from_server(FIRST).data(1)), PASS);
}

#[test]
fn a_late_answer_and_a_late_third_segment_do_not_take_a_fast_open_handshake() {
    let (late, new) = (FIRST, [1_050_201, 700_000_001]);
    for answers in [[late, new], [new, late]] {
        let mut tcp = Connection::established(SMALL);
        assert_eq!([Tcp::rst(late[0]), Tcp::syn(new[0] - 201).data(200)].map(|it| tcp.client(it)), [PASS; 2]);
        assert_eq!(answers.map(|it| tcp.server(answer(it))), [PASS; 2]);
        assert_eq!([late, new].map(|it| tcp.client(from_client(it))), [PASS; 2]);
        assert_eq!(tcp.server(from_server(new).data(1)), PASS);
    }
}

#[test]
fn a_former_connection_goes_with_its_flow_and_does_not_prolong_one_that_has_truly_replaced_it() {
    for is_killed in [false, true] {
        let mut tcp = replaced();
        assert_eq!(tcp.rig.records().len(), 2);
        if is_killed {
            tcp.rig.end_flows(|_| true);
        } else {
            assert_eq!([from_client(OTHER), Tcp::rst(OTHER[0])].map(|it| tcp.client(it)), [PASS; 2]);
            tcp.rig.wait(242.0);
        }
        assert_eq!((tcp.state(), tcp.rig.records().len()), ("resting", 1));
        assert!(tcp.client(from_client(FIRST)).is_err());
    }
}

#[test]
fn a_connection_that_may_live_is_not_replaced_if_there_is_no_room_to_keep_it() {
    let mut tcp = Connection::established("flows.max = 1\nsubscribers.max = 1");
    assert_eq!(tcp.client(Tcp::syn(OTHER[0] - 1)), PASS);
    assert_eq!(tcp.server(answer(OTHER)), Err(DropReason::TableFull));
    assert_eq!(tcp.server(from_server(FIRST).data(1)), PASS);
}

#[test]
fn a_former_connection_does_not_keep_a_new_one_from_being_bypassed() {
    let mut tcp = replaced();
    assert_eq!([from_client(OTHER), Tcp::rst(OTHER[0])].map(|it| tcp.client(it)), [PASS; 2]);
    tcp.rig.apply(&format!("{SMALL}path.mtu = 65535\nnat.bypass = [{{ destination = '192.0.2.0/24' }}]"));
    assert_eq!([77, 77].map(|number| tcp.client(Tcp::syn(number)).is_ok()), [false, true]);
    let flows: Vec<_> = tcp.rig.records().into_iter().filter(|it| !it.is_resting()).collect();
    assert!(matches!(flows[..], [flow] if flow.external() == flow.inside()), "{flows:?}");
}

/// Packet for packet, this is also true reuse, and then a stale segment that must not get in.
#[test]
#[should_panic = "the server is kept out"]
fn open_bug_after_late_copies_of_a_whole_handshake_the_server_must_wait_for_the_client() {
    let mut tcp = replaced();
    assert_eq!(tcp.client(from_client(OTHER)), PASS);
    assert_eq!(tcp.server(from_server(FIRST).data(1)), PASS, "the server is kept out");
}

/// No segment stays in the network for over two minutes (RFC 9293, section 3.4.2), so this one is no stale one.
#[test]
fn after_late_copies_of_a_whole_handshake_the_server_waits_two_minutes_at_most() {
    for is_reset in [false, true] {
        let mut tcp = replaced();
        assert_eq!(tcp.client(from_client(OTHER)), PASS);
        assert!(!is_reset || tcp.client(Tcp::rst(OTHER[0])) == PASS);
        tcp.rig.wait(119.0);
        assert_eq!(tcp.server(from_server(FIRST).data(1)), OUT_OF_WINDOW);
        tcp.rig.wait(2.0);
        tcp.rig.take_over();
        assert_eq!(tcp.server(from_server([FIRST[0], FIRST[1] + 200_000])), OUT_OF_WINDOW);
        assert_eq!((tcp.server(from_server(FIRST).data(1)), tcp.state()), (PASS, "established"));
    }
}

/// Opens a connection to a listening subscriber from this `port`, or opens it again with other numbers.
fn knock(rig: &mut Rig, n: u32, port: u16, [client, server]: [u32; 2]) -> Result<(), DropReason> {
    let (listener, peer) = (subscriber(n, 80), with_port(SERVER, port));
    rig.inbound(&Tcp::syn(client - 1).between(peer, listener))?;
    rig.outbound(&answer([client, server]).between(listener, peer))?;
    rig.inbound(&from_client([client, server]).between(peer, listener)).map(drop)
}

#[test]
fn former_connections_give_an_outsider_no_more_than_its_share_of_the_table() {
    let mut rig = Rig::new(
        "nat.enabled = false\nfirewall.rules = [{ action = 'accept' }]\nflows = { max = 400, inbound_share = 0.5 }",
    );
    let flows: Vec<_> = (0..400).filter(|&port| knock(&mut rig, 0, port, FIRST).is_ok()).collect();
    flows.iter().for_each(|&port| _ = knock(&mut rig, 0, port, OTHER));
    assert!(rig.records().len() <= 200, "it has {} records", rig.records().len());

    rig.end_flows(|_| true);
    rig.take_over();
    let reused =
        (0..400).filter(|&port| [FIRST, OTHER].iter().all(|&it| knock(&mut rig, 0, port, it).is_ok()));
    assert!(reused.count() >= 87);
    assert!(rig.records().len() <= 200, "it has {} records", rig.records().len());
}

#[test]
fn former_connections_give_a_subscriber_no_more_of_the_tables_reserve() {
    let records_left = |answers: &[[u32; 2]]| {
        let mut rig = Rig::new("nat.enabled = false\nflows.max = 4000");
        (1..4000).for_each(|port| _ = rig.open(subscriber(0, port)));
        for client in (1..100).map(|port| subscriber(1, port)) {
            _ = rig.outbound(&Tcp::syn(FIRST[0] - 1).between(client, SERVER));
            answers.iter().for_each(|&it| _ = rig.inbound(&answer(it).between(SERVER, client)));
            rig.take_over();
        }
        4000 - rig.records().len()
    };
    assert_eq!(records_left(&[FIRST, [FIRST[0], OTHER[1]]]), records_left(&[FIRST]));
}

/// There is room for two of the three, and the one that has last sent something new must be among them.
#[test]
fn a_late_segment_of_one_connection_and_a_late_handshake_of_another_do_not_displace_the_live_one() {
    let third = [600_000_001, 900_000_001];
    let ahead = from_client([FIRST[0] + 20, FIRST[1]]);
    for (is_from_server, late) in [(true, answer(FIRST)), (false, from_client(FIRST).data(9)), (false, ahead)]
    {
        let mut tcp = Connection::established(SMALL);
        assert_eq!(tcp.client(from_client(FIRST).data(9)), PASS);
        assert_eq!((tcp.client(Tcp::syn(OTHER[0] - 1)), tcp.server(answer(OTHER))), (PASS, PASS));
        assert_eq!([FIRST, OTHER].map(|it| tcp.client(from_client(it).data(9))), [PASS; 2]);
        assert_eq!(if is_from_server { tcp.server(late) } else { tcp.client(late) }, PASS);
        tcp.rig.take_over();
        assert_eq!((tcp.client(Tcp::syn(third[0] - 1)), tcp.server(answer(third))), (PASS, PASS));
        assert_eq!(tcp.server(from_server([OTHER[0] + 9, OTHER[1]]).data(1)), PASS);
    }
}

#[test]
#[should_panic = "the live one is lost"]
fn open_bug_late_segments_of_two_connections_displace_a_third_that_has_no_data_yet() {
    let (mut tcp, third) = (replaced(), [600_000_001, 900_000_001]);
    assert_eq!([OTHER, FIRST].map(|it| tcp.client(from_client(it))), [PASS; 2]);
    assert_eq!((tcp.client(Tcp::syn(third[0] - 1)), tcp.server(answer(third))), (PASS, PASS));
    assert_eq!(tcp.client(from_client(OTHER).data(1)), PASS, "the live one is lost");
}
