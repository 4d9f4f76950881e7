//! Late copies of another connection's segments cost a live one nothing, whether it is the older or the newer.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::rig::{Connection, OUT_OF_WINDOW, PASS};
use crate::wire::Tcp;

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
    assert_eq!(tcp.server(answer(OTHER)), Err(keel_functions::DropReason::TableFull));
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
