//! Late copies of another connection's segments do not end a live one, whether it is the older or the newer. After a whole
//! late handshake its server must wait for the subscriber.

use keel_functions::DropReason;
use keel_state::Side;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::rig::{Connection, OUT_OF_WINDOW, PASS, Rig};
use crate::wire::{SERVER, Tcp, subscriber, with_port};

pub const SMALL: &str = "flows.max = 8\nsubscribers.max = 1\n";
/// The client's and the server's next number, in the connection that is [established](Connection::established) and in another.
pub const FIRST: [u32; 2] = [1_000_001, 5_000_001];
pub const OTHER: [u32; 2] = [300_000_001, 700_000_001];

pub fn answer([client, server]: [u32; 2]) -> Tcp {
    Tcp::syn(server - 1).ack(client)
}

pub fn from_client([client, server]: [u32; 2]) -> Tcp {
    Tcp::at(client).ack(server)
}

pub fn from_server([client, server]: [u32; 2]) -> Tcp {
    Tcp::at(server).ack(client)
}

/// The other connection's SYN and its answer have passed. Nothing says whether they are new or late.
pub fn replaced() -> Connection {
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
            tcp.rig.wait(random.random_range(0.0..6.0));
            tcp.rig.take_over();
        }
        // That was within a segment's lifetime. Whichever is the live one may now be quiet, and then go on at any pace.
        let numbers = &mut next[random.random_range(0..2)];
        tcp.rig.wait(random.random_range(0.0..7000.0));
        for _ in 0..20 {
            let side = random.random_range(0..2);
            let verdict = if side == 0 {
                tcp.client(from_client(*numbers).data(9))
            } else {
                tcp.server(from_server(*numbers).data(9))
            };
            numbers[side] += 9;
            assert_eq!((verdict, tcp.state()), (PASS, "established"), "seed {seed}");
            assert_eq!(tcp.client(from_client(*numbers)), PASS, "seed {seed}");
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
fn a_former_connection_goes_with_a_flow_that_is_killed_and_keeps_none_beyond_its_own_timeout() {
    for is_killed in [false, true] {
        let mut tcp = replaced();
        assert_eq!(tcp.rig.records().len(), 2);
        if is_killed {
            tcp.rig.end_flows(|_| true);
        } else {
            assert_eq!([from_client(OTHER), Tcp::rst(OTHER[0])].map(|it| tcp.client(it)), [PASS; 2]);
            for quiet_s in [242.0, 7190.0] {
                tcp.rig.wait(quiet_s);
                assert_eq!([FIRST, OTHER].map(|it| tcp.server(from_server(it))), [OUT_OF_WINDOW; 2]);
            }
            tcp.rig.wait(10.0);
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

/// The subscriber challenges the late SYN-ACK, and that may pass before the late third segment or after it.
#[test]
fn after_late_copies_of_a_whole_handshake_the_subscribers_challenge_lets_its_server_in() {
    for segments in [[OTHER, FIRST], [FIRST, OTHER]] {
        let mut tcp = replaced();
        assert_eq!(segments.map(|it| tcp.client(from_client(it))), [PASS; 2]);
        tcp.rig.wait(7200.0);
        tcp.rig.take_over();
        assert_eq!(tcp.server(from_server(FIRST).data(1)), PASS, "the server is kept out");
    }
}

/// Data of the server's is dropped until the subscriber has used the connection with these numbers, and passes then.
pub fn assert_server_must_wait(tcp: &mut Connection, numbers: [u32; 2]) {
    assert_eq!(tcp.server(from_server(numbers).data(1)), OUT_OF_WINDOW);
    assert_eq!(tcp.client(from_client(numbers)), PASS);
    tcp.rig.take_over();
    assert_eq!(tcp.server(from_server([numbers[0], numbers[1] + 200_000])), OUT_OF_WINDOW);
    assert_eq!(tcp.server(from_server(numbers).data(1)), PASS);
    assert_eq!((tcp.client(from_client([numbers[0], numbers[1] + 1])), tcp.state()), (PASS, "established"));
}

/// Packet for packet, this is also true reuse. So the flow lasts only as long as the later connection.
#[test]
fn after_late_copies_of_a_whole_connection_the_server_must_wait_for_the_subscriber() {
    for (is_reset, quiet_s) in [(false, 0.0), (false, 121.0), (false, 7200.0), (true, 0.0), (true, 239.0)] {
        let mut tcp = replaced();
        assert_eq!(tcp.client(from_client(OTHER).data(9)), PASS);
        assert_eq!(tcp.server(from_server([OTHER[0] + 9, OTHER[1]]).data(9)), PASS);
        assert_eq!(tcp.client(from_client([OTHER[0] + 9, OTHER[1] + 9])), PASS);
        assert!(!is_reset || tcp.client(Tcp::rst(OTHER[0] + 9)) == PASS);
        tcp.rig.wait(quiet_s);
        tcp.rig.take_over();
        assert_server_must_wait(&mut tcp, FIRST);
    }
}

#[test]
fn no_late_segment_but_the_last_of_a_handshake_shuts_the_server_out() {
    let third = [600_000_001, 900_000_001];
    for has_flows_record in [true, false] {
        let mut tcp = replaced();
        assert_eq!(tcp.client(from_client(OTHER)), PASS);
        if !has_flows_record {
            assert_eq!((tcp.client(Tcp::syn(third[0] - 1)), tcp.server(answer(third))), (PASS, PASS));
        }
        for late in [from_client(FIRST), from_client(FIRST).data(9), Tcp::rst(FIRST[0] + 9)] {
            assert_eq!(tcp.client(late), PASS);
            tcp.rig.take_over();
            assert_eq!(tcp.server(from_server(OTHER).data(1)), PASS);
        }
    }
}

#[test]
fn a_late_syn_does_not_cut_off_data_that_was_lost_with_the_last_fin() {
    let (mut tcp, last) = (Connection::established(SMALL), || Tcp::fin(FIRST[1]).ack(FIRST[0] + 1).data(10));
    assert_eq!((tcp.client(Tcp::fin(FIRST[0]).ack(FIRST[1])), tcp.server(last())), (PASS, PASS));
    assert_eq!((tcp.client(Tcp::syn(OTHER[0] - 1)), tcp.server(last())), (PASS, PASS));
    assert_eq!(tcp.client(from_client([FIRST[0] + 1, FIRST[1] + 11])), PASS);
}

#[test]
fn a_late_segment_does_not_make_a_flow_forget_that_a_syn_had_data() {
    let (mut tcp, third) = (replaced(), [600_000_001, 900_000_001]);
    let bare = || Tcp::syn(third[0] - 1);
    assert_eq!([bare().data(200), from_client(FIRST), bare()].map(|it| tcp.client(it)), [PASS; 3]);
    assert_eq!(tcp.server(answer([third[0] + 200, third[1]])), PASS);
}

/// The server uses SYN cookies, and so resets the data that overtakes the third segment. That RST is lost.
#[test]
fn a_late_syn_does_not_end_a_connection_that_its_server_accepted_after_an_rst() {
    let mut tcp = Connection::established(SMALL);
    assert_eq!(tcp.client(from_client([FIRST[0] + 9, FIRST[1]]).data(9)), PASS);
    assert_eq!((tcp.server(Tcp::rst(FIRST[1])), tcp.client(Tcp::syn(OTHER[0] - 1))), (PASS, PASS));
    assert_eq!(tcp.client(from_client(FIRST).data(9)), PASS);
    assert_eq!(tcp.server(from_server([FIRST[0] + 18, FIRST[1]]).data(9)), PASS);
    assert_eq!(tcp.client(from_client([FIRST[0] + 18, FIRST[1] + 9])), PASS);
    assert_eq!(tcp.state(), "established");
}

/// As above, but the late SYN comes between the server's first data and the client's acknowledgement of it.
#[test]
fn a_late_syn_does_not_end_a_connection_whose_server_has_sent_data_since_its_rst() {
    let mut tcp = Connection::established(SMALL);
    assert_eq!(tcp.client(from_client([FIRST[0] + 9, FIRST[1]]).data(9)), PASS);
    assert_eq!((tcp.server(Tcp::rst(FIRST[1])), tcp.client(from_client(FIRST).data(9))), (PASS, PASS));
    assert_eq!(tcp.server(from_server([FIRST[0] + 18, FIRST[1]]).data(9)), PASS);
    assert_eq!(tcp.client(Tcp::syn(OTHER[0] - 1)), PASS);
    assert_eq!(
        tcp.client(from_client([FIRST[0] + 18, FIRST[1] + 9])),
        PASS,
        "the live connection is dropped"
    );
    assert_eq!(tcp.state(), "established");
}

#[test]
fn a_syn_that_was_never_answered_does_not_take_the_challenge_of_another() {
    let mut rig = Rig::new("nat.enabled = false\nfirewall.rules = [{ action = 'accept' }]");
    let (listener, peer) = (subscriber(0, 80), with_port(SERVER, 1));
    assert_eq!([FIRST, OTHER].map(|it| knock(&mut rig, 0, 1, it)), [PASS; 2]);
    for (side, segment) in [
        (Side::Inside, Tcp::rst(OTHER[1])),
        (Side::Outside, Tcp::syn(77)),
        (Side::Inside, from_server(FIRST).data(1)),
        (Side::Outside, Tcp::syn(600_000_000)),
        (Side::Inside, from_server([800_000_000, 900_000_000])),
        (Side::Outside, Tcp::rst(800_000_000)),
    ] {
        let (from, to) = if side == Side::Inside { (listener, peer) } else { (peer, listener) };
        assert_eq!(rig.send(side, &segment.clone().between(from, to)).map(drop), PASS, "{segment:?}");
    }
}

/// A second apart, the handshakes of so many other connections pass, with their third segments if they `are_whole`.
pub fn shake_hands(tcp: &mut Connection, count: u32, are_whole: bool) {
    for other in (1..=count).map(|n| OTHER.map(|it| it + n * 10_000_000)) {
        tcp.rig.wait(1.0);
        assert_eq!([0; 2].map(|_| tcp.client(Tcp::syn(other[0] - 1))), [PASS; 2]);
        assert_eq!(tcp.server(answer(other)), PASS);
        assert!(!are_whole || tcp.client(from_client(other)) == PASS);
        tcp.rig.take_over();
    }
}

#[test]
fn a_quiet_connection_outlasts_four_whole_late_handshakes_or_any_number_of_others() {
    for (count, are_whole) in [(4, true), (30, false)] {
        let mut tcp = Connection::established(SMALL);
        shake_hands(&mut tcp, count, are_whole);
        tcp.rig.wait(7000.0);
        if are_whole {
            assert_server_must_wait(&mut tcp, FIRST);
        }
        assert_eq!(tcp.server(from_server(FIRST).data(1)), PASS);
    }
}

/// Packet for packet, any one of the six may be the live one, and there is room for five. The newest are kept, since a host that
/// restarts is commoner than late copies of five handshakes.
#[test]
fn five_whole_handshakes_displace_a_quiet_connection_and_no_later_one() {
    let mut tcp = Connection::established(SMALL);
    shake_hands(&mut tcp, 5, true);
    assert_is_forgotten(&mut tcp, FIRST);
    for n in 1..=5 {
        assert_eq!(tcp.client(from_client(OTHER.map(|it| it + n * 10_000_000))), PASS);
    }
}

/// Nothing with these numbers passes from either side, or changes a record.
pub fn assert_is_forgotten(tcp: &mut Connection, numbers: [u32; 2]) {
    let records = tcp.rig.records();
    assert!(tcp.client(from_client(numbers)).is_err() && tcp.server(from_server(numbers).data(1)).is_err());
    assert_eq!(tcp.rig.records(), records);
}

#[test]
fn a_flow_with_many_former_connections_ends_with_them_all() {
    let shared =
        "nat = { mapping = 'endpoint-independent', filtering = 'address-dependent', port_rest_s = 0 }";
    for is_killed in [false, true] {
        let mut tcp = Connection::established(shared);
        shake_hands(&mut tcp, 6, true);
        assert_eq!(tcp.rig.records().len(), 7);
        if is_killed {
            tcp.rig.end_flows(|_| true);
            assert!(tcp.client(from_client(OTHER.map(|it| it + 60_000_000))).is_err());
        }
        tcp.rig.wait(if is_killed { 0.0 } else { 7441.0 });
        tcp.rig.wait(1.0);
        assert_eq!(tcp.rig.records(), []);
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
fn late_segments_of_two_connections_do_not_displace_a_third_that_has_no_data_yet() {
    let (mut tcp, third) = (replaced(), [600_000_001, 900_000_001]);
    assert_eq!([OTHER, FIRST].map(|it| tcp.client(from_client(it))), [PASS; 2]);
    assert_eq!((tcp.client(Tcp::syn(third[0] - 1)), tcp.server(answer(third))), (PASS, PASS));
    assert_eq!(tcp.client(from_client(OTHER).data(1)), PASS, "the live one is lost");
}

/// The server uses SYN cookies, and resets two segments that overtake the third. Its first data overtakes both RSTs, so the client's
/// retransmission between them passes for a challenge. Neither RST reaches the client.
#[test]
fn a_late_syn_does_not_end_a_connection_whose_servers_data_overtook_two_rsts() {
    let mut tcp = Connection::established(SMALL);
    let (sent, answer) =
        (|offset| from_client([FIRST[0] + offset, FIRST[1]]).data(9), [FIRST[0] + 9, FIRST[1]]);
    assert_eq!([9, 18, 0].map(|offset| tcp.client(sent(offset))), [PASS; 3]);
    assert_eq!([from_server(answer).data(9), Tcp::rst(FIRST[1])].map(|it| tcp.server(it)), [PASS; 2]);
    assert_eq!((tcp.client(sent(9)), tcp.server(Tcp::rst(FIRST[1]))), (PASS, PASS));
    assert_eq!(tcp.client(Tcp::syn(OTHER[0] - 1)), PASS);
    assert_eq!(
        tcp.client(from_client([FIRST[0] + 27, FIRST[1] + 9])),
        PASS,
        "the live connection is dropped"
    );
    assert_eq!(tcp.state(), "established");
}
