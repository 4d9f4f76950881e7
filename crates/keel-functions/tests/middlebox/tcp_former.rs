//! The numbers of a connection that was replaced let nothing in once another has opened, and its record does not leak.

use std::net::SocketAddrV4;

use keel_functions::{DropReason, Flow};
use keel_state::{Record, ShardId, Side};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::rig::{Connection, OUT_OF_WINDOW, PASS};
use crate::tcp_late::{
    FIRST, OTHER, SMALL, answer, assert_is_forgotten, assert_server_must_wait, from_client, from_server,
    replaced, shake_hands,
};
use crate::wire::{CLIENT, SERVER, Tcp};

fn open_other(tcp: &mut Connection) {
    assert_eq!(tcp.client(Tcp::syn(OTHER[0] - 1)), PASS);
    tcp.rig.take_over();
    assert_eq!((tcp.server(answer(OTHER)), tcp.client(from_client(OTHER))), (PASS, PASS));
    tcp.rig.take_over();
}

#[test]
fn a_connection_that_had_not_ended_is_refused_as_soon_as_another_has_opened_and_does_not_come_back() {
    for quiet_s in [0.0, 119.0, 121.0, 7000.0] {
        let mut tcp = Connection::established(SMALL);
        tcp.rig.wait(quiet_s);
        assert_eq!((tcp.client(Tcp::syn(OTHER[0] - 1)), tcp.flow().bytes()), (PASS, 4 * 40));
        open_other(&mut tcp);
        for stale in [from_server(FIRST), from_server(FIRST).data(1), Tcp::rst(FIRST[1]), answer(FIRST)] {
            assert_eq!(tcp.server(stale), OUT_OF_WINDOW, "after {quiet_s} s");
        }
        assert_eq!(tcp.client(Tcp::rst(OTHER[0])), PASS);
        assert_eq!(tcp.server(from_server(FIRST).data(1)), OUT_OF_WINDOW);
        tcp.rig.wait(242.0);
        for stale in [from_server(FIRST), from_server(FIRST).data(1), Tcp::rst(FIRST[1]), answer(FIRST)] {
            assert_eq!(tcp.server(stale), OUT_OF_WINDOW, "after {quiet_s} s");
        }
        tcp.rig.wait(7200.0);
        assert_eq!((tcp.state(), tcp.rig.records().len()), ("resting", 1));
    }
}

#[test]
fn neither_a_later_attempt_nor_an_rst_from_inside_opens_the_old_window_again() {
    let third = [600_000_001, 900_000_001];
    let mut tcp = reused_and_reset();
    for (side, segment) in [
        (Side::Inside, Tcp::rst(FIRST[0] + 5)),
        (Side::Inside, Tcp::rst(FIRST[0] + 6)),
        (Side::Inside, Tcp::syn(third[0] - 1)),
        (Side::Outside, answer(third)),
    ] {
        assert_eq!(if side == Side::Inside { tcp.client(segment) } else { tcp.server(segment) }, PASS);
        tcp.rig.take_over();
        assert_eq!(tcp.server(from_server(FIRST).data(1)), OUT_OF_WINDOW);
    }
    tcp.rig.wait(242.0);
    assert_eq!(tcp.server(from_server(FIRST).data(1)), OUT_OF_WINDOW);
    tcp.rig.wait(7200.0);
    assert_eq!((tcp.state(), tcp.rig.records().len()), ("resting", 1));
}

#[test]
fn a_connection_that_had_ended_is_refused_at_once_if_the_subscriber_has_all_that_the_outside_sent() {
    let [client, server] = FIRST;
    let endings = [
        vec![(Side::Outside, Tcp::rst(server))],
        vec![(Side::Inside, from_client(FIRST).data(9)), (Side::Outside, Tcp::rst(server))],
        vec![(Side::Inside, Tcp::rst(client))],
        vec![(Side::Outside, Tcp::fin(server).ack(client)), (Side::Inside, Tcp::fin(client).ack(server + 1))],
        vec![
            (Side::Inside, Tcp::fin(client).ack(server)),
            (Side::Outside, Tcp::fin(server).ack(client + 1)),
            (Side::Inside, from_client([client + 1, server + 1])),
        ],
    ];
    for ending in endings {
        let mut tcp = Connection::established(SMALL);
        for (side, segment) in ending.clone() {
            assert_eq!(if side == Side::Inside { tcp.client(segment) } else { tcp.server(segment) }, PASS);
        }
        open_other(&mut tcp);
        for stale in [from_server(FIRST), from_server(FIRST).data(1), Tcp::rst(server), answer(FIRST)] {
            assert_eq!(tcp.server(stale), OUT_OF_WINDOW, "{ending:?}");
        }
    }
}

#[test]
fn a_connection_that_is_reset_after_it_was_replaced_is_refused_at_once() {
    let mut tcp = replaced();
    assert_eq!([from_client(OTHER).data(1), Tcp::rst(FIRST[0])].map(|it| tcp.client(it)), [PASS; 2]);
    tcp.rig.take_over();
    assert_eq!(tcp.server(from_server(FIRST).data(1)), OUT_OF_WINDOW);
}

/// The RST that Keel believed was lost, or the subscriber had not got so far. It challenges the next SYN.
#[test]
fn the_outside_may_answer_a_subscriber_that_still_uses_a_connection_that_was_reset() {
    let mut tcp = Connection::established(SMALL);
    assert_eq!(tcp.server(from_server(FIRST).data(9)), PASS);
    assert_eq!((tcp.client(Tcp::syn(OTHER[0] - 1)), tcp.server(answer(OTHER))), (PASS, PASS));
    assert_eq!(tcp.server(Tcp::rst(FIRST[1] + 9)), PASS);
    assert_eq!(tcp.client(from_client(OTHER)), PASS);
    assert_eq!(tcp.server(Tcp::rst(FIRST[1])), OUT_OF_WINDOW);
    assert_eq!((tcp.client(from_client(FIRST)), tcp.server(Tcp::rst(FIRST[1]))), (PASS, PASS));
}

/// The server uses SYN cookies, and resets a segment that overtakes the third. That RST is lost, and so is its first data.
#[test]
fn a_server_that_has_sent_data_since_its_rst_may_send_that_again_after_a_late_syn() {
    let mut tcp = Connection::established(SMALL);
    assert_eq!([Tcp::rst(FIRST[1]), from_server(FIRST).data(9)].map(|it| tcp.server(it)), [PASS; 2]);
    assert_eq!(tcp.client(Tcp::syn(OTHER[0] - 1)), PASS);
    assert_eq!(tcp.server(from_server(FIRST).data(9)), PASS);
}

/// A SYN that is meant comes again, but an answer by SYN cookie does not.
#[test]
fn a_syn_that_was_never_answered_gives_up_its_place_first() {
    let (mut tcp, live) = (replaced(), [600_000_001, 900_000_001]);
    assert_eq!([from_client(OTHER), Tcp::syn(live[0] - 1)].map(|it| tcp.client(it)), [PASS; 2]);
    assert_eq!(tcp.server(answer(live)), PASS);
    shake_hands(&mut tcp, 2, true);
    let late = OTHER.map(|it| it + 20_000_000);
    tcp.rig.wait(1.0);
    assert_eq!([Tcp::rst(late[0]), Tcp::syn(77), from_client(FIRST)].map(|it| tcp.client(it)), [PASS; 3]);
    assert_eq!(tcp.client(Tcp::syn(800_000_000)), PASS);
    assert_eq!(tcp.server(Tcp::syn(88).ack(800_000_001)), PASS);
    assert_eq!(tcp.client(from_client(live)), PASS);
}

#[test]
fn a_late_segment_from_inside_does_not_let_the_outside_keep_a_replaced_connection() {
    for late in [from_client(FIRST), from_client(FIRST).data(9)] {
        let mut tcp = replaced();
        assert_eq!([from_client(OTHER).data(1), late].map(|it| tcp.client(it)), [PASS; 2]);
        for (sent, (wait_s, stale)) in
            (0..).zip([(0.0, PASS), (3700.0, PASS), (3739.0, PASS), (2.0, OUT_OF_WINDOW)])
        {
            tcp.rig.wait(wait_s);
            assert_eq!(tcp.client(from_client([OTHER[0] + 1, OTHER[1]])), PASS);
            assert_eq!(tcp.server(from_server([FIRST[0], FIRST[1] + sent]).data(1)), stale);
            tcp.rig.take_over();
        }
    }
}

#[test]
fn the_next_handshake_shuts_a_connection_that_a_late_segment_had_opened_again() {
    let (mut tcp, third) = (replaced(), [600_000_001, 900_000_001]);
    assert_eq!([OTHER, FIRST, OTHER].map(|it| tcp.client(from_client(it))), [PASS; 3]);
    begin(&mut tcp, third);
    assert_eq!(tcp.client(from_client(third)), PASS);
    assert_eq!([FIRST, OTHER].map(|it| tcp.server(from_server(it).data(1))), [OUT_OF_WINDOW; 2]);
}

/// The subscriber has truly used its ports again, and has then reset the new connection.
fn reused_and_reset() -> Connection {
    let mut tcp = replaced();
    assert_eq!([from_client(OTHER), Tcp::rst(OTHER[0])].map(|it| tcp.client(it)), [PASS; 2]);
    tcp
}

/// The same, but a late segment of the first connection has passed from inside meanwhile, so that it is not shut.
fn reused_and_reset_after_a_late_segment() -> Connection {
    let mut tcp = replaced();
    assert_eq!([OTHER, FIRST, OTHER].map(|it| tcp.client(from_client(it))), [PASS; 3]);
    assert_eq!(tcp.client(Tcp::rst(OTHER[0])), PASS);
    tcp
}

/// It may begin while the flow's record still has the new connection, or after that has timed out. And the subscriber's RSTs
/// that end nothing do not prolong it either.
#[test]
fn the_outside_cannot_prolong_a_replaced_connection_once_the_new_one_has_ended() {
    for (first_s, draws_rst) in [(1.0, false), (300.0, false), (1.0, true), (300.0, true)] {
        let mut tcp = reused_and_reset_after_a_late_segment();
        for wait_s in [first_s, 300.0, 3000.0, 3000.0] {
            tcp.rig.wait(wait_s);
            assert_eq!(tcp.server(from_server([FIRST[0] - 1, FIRST[1]]).data(1)), PASS);
            assert!(!draws_rst || tcp.client(Tcp::rst(FIRST[0] - 2)) == PASS);
            tcp.rig.take_over();
        }
        tcp.rig.wait(7441.0 - 6300.0 - first_s);
        assert!(tcp.server(from_server(FIRST).data(1)).is_err(), "from {first_s} s, RSTs: {draws_rst}");
    }
}

#[test]
fn a_replaced_connection_that_the_subscriber_takes_up_again_is_prolonged_like_any_other() {
    for first_s in [1.0, 300.0, 7400.0] {
        let mut tcp = reused_and_reset_after_a_late_segment();
        for wait_s in [first_s, 7400.0] {
            tcp.rig.wait(wait_s);
            assert_eq!((tcp.server(from_server(FIRST)), tcp.client(from_client(FIRST))), (PASS, PASS));
        }
        for _ in 0..3 {
            tcp.rig.wait(7400.0);
            assert_eq!(tcp.server(from_server(FIRST)), PASS);
        }
    }
}

/// Only damaged memory can leave one so. The backups would have it too.
#[test]
fn a_former_connection_that_has_lost_its_flow_just_expires() {
    let mut tcp = replaced();
    let flow = tcp.flow();
    tcp.rig.pair.transact(ShardId(0), |_, state| state.remove(state.find(0, flow.key(0)).unwrap()));
    tcp.rig.wait(7441.0);
    assert_eq!(tcp.rig.records(), []);
}

/// The late ones have earlier numbers, as those of a subscriber with a clock do.
#[test]
fn three_late_handshakes_do_not_displace_one_that_waits_for_its_third_segment() {
    let (mut tcp, live) = (replaced(), [600_000_001, 900_000_001]);
    assert_eq!([from_client(OTHER), Tcp::syn(live[0] - 1)].map(|it| tcp.client(it)), [PASS; 2]);
    assert_eq!(tcp.server(answer(live)), PASS);
    shake_hands(&mut tcp, 3, false);
    assert_eq!(tcp.client(from_client(live)), PASS, "the live one is lost");
}

/// A handshake passes, all but its third segment.
fn begin(tcp: &mut Connection, numbers: [u32; 2]) {
    assert_eq!([0; 2].map(|_| tcp.client(Tcp::syn(numbers[0] - 1))), [PASS; 2]);
    assert_eq!(tcp.server(answer(numbers)), PASS);
}

#[test]
fn the_handshake_that_the_subscriber_began_last_outlasts_any_number_of_late_ones_before_and_after_it() {
    for (before, after) in [(0, 30), (1, 2), (2, 3), (30, 30)] {
        let (mut tcp, live) = (replaced(), [800_000_001, 200_000_001]);
        assert_eq!(tcp.client(from_client(OTHER)), PASS);
        shake_hands(&mut tcp, before, false);
        begin(&mut tcp, live);
        for late in (1..=after).map(|n| [405_000_000, 1_500_000_000].map(|it| it + n * 10_000_000)) {
            begin(&mut tcp, late);
            tcp.rig.wait(1.0);
        }
        assert_eq!([FIRST, OTHER, live].map(|it| tcp.client(from_client(it))), [PASS; 3]);
    }
}

/// Linux's clock ticks every 64 ns, and so goes half way round in 137 s.
#[test]
fn a_handshake_that_has_waited_for_minutes_does_not_pass_for_the_last_that_the_subscriber_began() {
    for age_s in [1, 100, 140, 239] {
        let live = [600_000_001u32, 900_000_001];
        let mut tcp = replaced();
        let stale = [live[0].wrapping_sub(age_s * 15_625_000), 77];
        assert_eq!(tcp.client(from_client(OTHER)), PASS);
        begin(&mut tcp, stale);
        tcp.rig.wait(age_s.into());
        begin(&mut tcp, live);
        shake_hands(&mut tcp, 2, false);
        assert_eq!(tcp.client(from_client(live)), PASS, "after {age_s} s");
    }
}

/// Packet for packet, any of the six may be the live one, and there is room for five.
#[test]
fn three_late_handshakes_with_later_numbers_displace_one_that_waits_for_its_third_segment() {
    let (mut tcp, live) = (replaced(), [305_000_001, 900_000_001]);
    assert_eq!(tcp.client(from_client(OTHER)), PASS);
    begin(&mut tcp, live);
    shake_hands(&mut tcp, 3, false);
    assert_is_forgotten(&mut tcp, live);
    assert_eq!([FIRST, OTHER].map(|it| tcp.client(from_client(it))), [PASS; 2], "an open one gave way");
}

/// The last SYN-ACK fits a former connection, but answers the SYN that was pending there if that may have had data.
#[test]
fn an_answer_to_a_syn_that_went_aside_with_a_former_connection_leaves_no_record_behind() {
    let mut tcp = Connection::established("nat.enabled = false\nfirewall.rules = [{ action = 'accept' }]");
    let [inside, outside] = OTHER;
    assert_eq!(
        (tcp.server(Tcp::syn(outside - 1)), tcp.client(Tcp::syn(inside - 1).ack(outside))),
        (PASS, PASS)
    );
    // The record's digest of this number is what that of `outside` is with data.
    let pending = outside.wrapping_mul(0x0e8b_2f51);
    assert_eq!([Tcp::rst(outside), Tcp::syn(pending - 1)].map(|it| tcp.server(it)), [PASS; 2]);
    assert_eq!(tcp.client(from_client(FIRST)), PASS);
    assert_eq!([Tcp::rst(FIRST[1]), Tcp::syn(77).data(9)].map(|it| tcp.server(it)), [PASS; 2]);
    _ = tcp.client(Tcp::syn(900_000_000).ack(outside));
    tcp.rig.end_flows(|_| true);
    let left = tcp.rig.records();
    tcp.rig.wait(300.0);
    assert_eq!(left, []);
}

/// Any segments of six connections, some of whose numbers lie close together.
fn any_segment(random: &mut StdRng, numbers: &[[u32; 2]; 6], current: usize) -> (Side, Tcp) {
    let side = if random.random() { Side::Inside } else { Side::Outside };
    let mut numbers = numbers[if random.random_ratio(2, 3) { current } else { random.random_range(0..6) }];
    numbers.rotate_left(side as usize);
    let [own, other] = numbers.map(|number| number + [0, 0, 0, 1, 9][random.random_range(0..5)]);
    let segment = match random.random_range(0..12) {
        0..3 => Tcp::syn(numbers[0] - 1).data(9 * usize::from(random.random_ratio(1, 9))),
        3..6 => Tcp::syn(numbers[0] - 1).ack(other),
        6 => Tcp::fin(own).ack(other),
        7 if random.random() => Tcp::rst(own),
        7 => Tcp::rst(own).ack(other),
        _ => Tcp::at(own).ack(other).data(9 * random.random_range(0..2)),
    };
    (side, segment)
}

#[test]
fn whatever_befalls_a_flow_its_former_connections_are_few_and_go_with_it() {
    let open = "firewall.rules = [{ action = 'accept' }]\n";
    let nats = [
        "nat.enabled = false",
        "nat.port_rest_s = 5",
        "nat = { mapping = 'endpoint-independent', filtering = 'address-dependent', port_rest_s = 0 }\nlog.directory = 'unused'",
    ];
    let mut most = 0;
    for seed in 0..90 {
        let mut random = StdRng::seed_from_u64(seed);
        let room = [4, 9, 40][random.random_range(0..3)];
        let settings = format!("{open}flows.max = {room}\nsubscribers.max = 1\n{}", nats[seed as usize % 3]);
        let (mut rig, mut external, mut current) = (Connection::new(&settings).rig, CLIENT, 0);
        let numbers = [0; 6].map(|_| {
            [0; 2].map(|_| 1 + random.random_range(1..9u32) * 50_000_000 + random.random_range(0..2) * 5000)
        });
        for _ in 0..600 {
            match random.random_range(0..200) {
                0 => rig.end_flows(|_| true),
                1..3 => rig.wait([1.0, 121.0, 241.0, 7441.0][random.random_range(0..4)]),
                3..6 => rig.take_over(),
                6 if seed % 3 == 1 => {
                    let bypass =
                        ["", "nat.bypass = [{ destination = '192.0.2.0/24' }]"][random.random_range(0..2)];
                    rig.apply(&format!("path.mtu = 65535\n{settings}\n{bypass}"));
                }
                6..20 => current = random.random_range(0..6),
                _ => match any_segment(&mut random, &numbers, current) {
                    (Side::Inside, it) => {
                        external = rig.outbound(&it.between(CLIENT, SERVER)).unwrap_or(external)
                    }
                    (Side::Outside, it) => _ = rig.inbound(&it.between(SERVER, external)),
                },
            }
            let records = rig.records();
            let is_former = |it: &&Flow| !it.is_flow() && it.remote() == SERVER;
            let formers = records.iter().filter(is_former).count();
            let has_flow = records.iter().any(|it| it.is_flow() && !it.is_resting());
            assert!(formers <= if has_flow { 4 } else { 0 }, "seed {seed}: {records:?}");
            most = most.max(formers);
        }
        [7441.0, 1.0, 300.0].into_iter().for_each(|seconds| rig.wait(seconds));
        assert!(rig.records().iter().all(|it| it.remote() != SERVER && !it.holds_port()), "seed {seed}");
    }
    assert_eq!(most, 4);
}

/// The subscriber only acknowledges: data, keepalives, or probes of its closed window. So too after its FIN.
#[test]
fn a_connection_that_has_replaced_another_lasts_while_the_subscriber_only_answers() {
    for (is_half_closed, len, back) in
        [(false, 9, 0), (true, 9, 0), (false, 0, 1), (true, 0, 1), (false, 1, 1)]
    {
        let mut tcp = replaced();
        let [mut client, mut server] = OTHER;
        assert_eq!(tcp.client(from_client(OTHER)), PASS);
        if is_half_closed {
            assert_eq!(tcp.client(Tcp::fin(client).ack(server)), PASS);
            client += 1;
        }
        for wait_s in [1.0, 100.0, 7400.0, 7400.0, 7400.0] {
            tcp.rig.wait(wait_s);
            assert_eq!(tcp.server(from_server([client, server - back]).data(len)), PASS);
            server += (len as u32).saturating_sub(back);
            tcp.rig.take_over();
            assert_eq!(tcp.client(from_client([client, server])), PASS);
        }
    }
}

#[test]
fn a_connection_that_has_replaced_another_outlasts_a_subscriber_that_is_slow_to_answer() {
    let mut tcp = replaced();
    assert_eq!(tcp.client(from_client(OTHER)), PASS);
    tcp.rig.wait(7200.0);
    assert_eq!(tcp.server(from_server(OTHER).data(1)), PASS);
    tcp.rig.wait(300.0);
    assert_eq!(tcp.server(from_server(OTHER).data(1)), PASS, "the live one has expired");
}

fn bypass(tcp: &mut Connection, settings: &str) {
    tcp.rig
        .apply(&format!("{settings}\npath.mtu = 65535\nnat.bypass = [{{ destination = '192.0.2.0/24' }}]"));
}

/// The first connection is live, and the rest is late copies.
#[test]
fn no_number_of_syns_ends_a_connection_after_a_change_of_bypass_or_lets_a_stranger_in() {
    // The server of the last uses SYN cookies, and its RST is lost.
    let mut reset = Connection::established(SMALL);
    assert_eq!(reset.server(Tcp::rst(FIRST[1])), PASS);
    for mut tcp in [Connection::established(SMALL), reused_and_reset(), reset] {
        let external = tcp.flow().external();
        bypass(&mut tcp, SMALL);
        for number in [77, 77, 77, 88_000_000, 99] {
            assert_eq!((tcp.client(Tcp::syn(number)), tcp.flow().external()), (PASS, external));
            for stranger in [Tcp::at(2_000_000_000).ack(7).data(1), Tcp::syn(2_000_000_000).ack(number + 2)] {
                assert_eq!(tcp.server(stranger), OUT_OF_WINDOW);
            }
            tcp.rig.take_over();
        }
        assert_eq!((tcp.client(from_client(FIRST)), tcp.server(from_server(FIRST).data(1))), (PASS, PASS));
    }
}

#[test]
fn syns_from_outside_end_no_former_connection_after_a_change_of_bypass() {
    let settings = "firewall.rules = [{ action = 'accept' }]";
    let mut tcp = Connection::established(settings);
    open_other(&mut tcp);
    assert_eq!(tcp.client(Tcp::rst(OTHER[0])), PASS);
    bypass(&mut tcp, settings);
    assert_eq!([77; 3].map(|number| tcp.server(Tcp::syn(number)).is_ok()), [false; 3]);
    assert_server_must_wait(&mut tcp, FIRST);
}

/// The numbers of a connection that opens after a change of `nat.bypass`.
const NEW: [u32; 2] = [78, 900_000_001];

/// In each kind of NAT, a flow that has had `count` more handshakes, and then that connection. Each comes with its external end.
fn reopened_after_bypass(count: u32) -> [(Connection, SocketAddrV4); 2] {
    ["", "nat.mapping = 'endpoint-independent'\nnat.filtering = 'address-dependent'"].map(|settings| {
        let mut tcp = Connection::established(settings);
        shake_hands(&mut tcp, count, true);
        let external = tcp.rig.records().iter().find(|it| it.is_flow()).unwrap().external();
        bypass(&mut tcp, settings);
        assert_eq!(tcp.rig.outbound(&Tcp::syn(NEW[0] - 1).between(CLIENT, SERVER)), Ok(external));
        assert_eq!((tcp.server(answer(NEW)), tcp.client(from_client(NEW))), (PASS, PASS));
        (tcp, external)
    })
}

fn assert_is_bypassed(mut tcp: Connection) {
    assert_eq!(tcp.rig.outbound(&Tcp::syn(99).between(CLIENT, SERVER)), Ok(CLIENT));
    assert_eq!(tcp.rig.records().iter().filter(|it| !it.is_resting()).count(), 1);
}

/// The numbers of the connection before [`NEW`].
fn last_of(count: u32) -> [u32; 2] {
    if count == 0 { FIRST } else { OTHER.map(|it| it + count * 10_000_000) }
}

#[test]
fn a_new_connection_keeps_the_translation_of_a_flow_that_may_live_and_is_bypassed_once_that_is_killed() {
    for (mut tcp, _) in [0, 4].into_iter().flat_map(reopened_after_bypass) {
        tcp.rig.end_flows(|_| true);
        assert_is_bypassed(tcp);
    }
}

#[test]
fn a_flow_is_bypassed_a_closing_timeout_after_each_of_its_connections_was_reset() {
    for count in [0, 1, 3] {
        for (mut tcp, _) in reopened_after_bypass(count) {
            for [next, _] in (0..=count).map(last_of).chain([NEW]) {
                assert_eq!(tcp.client(Tcp::rst(next)), PASS);
            }
            tcp.rig.wait(242.0);
            assert_is_bypassed(tcp);
        }
    }
}

/// It is the subscriber's to go on with until then, and the outside's only after that.
#[test]
fn a_replaced_connection_keeps_the_translation_for_its_own_timeout_and_no_longer() {
    for (count, quiet_s) in [1, 4].into_iter().flat_map(|it| [242.0, 3600.0, 7439.0, 7441.0].map(|s| (it, s)))
    {
        for (mut tcp, external) in reopened_after_bypass(count) {
            assert_eq!(tcp.client(Tcp::rst(NEW[0])), PASS);
            tcp.rig.wait(quiet_s);
            let records = tcp.rig.records();
            for numbers in (0..=count).map(last_of).chain([NEW]) {
                assert!(tcp.server(from_server(numbers).data(1)).is_err(), "{numbers:?} after {quiet_s} s");
            }
            assert_eq!(tcp.rig.records(), records);
            if quiet_s > 7440.0 {
                assert_is_bypassed(tcp);
                continue;
            }
            assert_eq!(tcp.rig.outbound(&from_client(last_of(count)).between(CLIENT, SERVER)), Ok(external));
            assert_eq!(tcp.server(from_server(last_of(count)).data(1)), PASS);
            assert_eq!(tcp.rig.outbound(&Tcp::syn(99).between(CLIENT, SERVER)), Ok(external));
        }
    }
}

#[test]
fn the_first_syn_after_a_connection_that_is_finished_is_bypassed_whatever_its_number() {
    for number in [77, FIRST[0] - 1] {
        let mut tcp = Connection::established(SMALL);
        assert_eq!(tcp.client(Tcp::rst(FIRST[0])), PASS);
        bypass(&mut tcp, SMALL);
        assert_eq!(tcp.rig.outbound(&Tcp::syn(number).between(CLIENT, SERVER)), Ok(CLIENT));
    }
}

/// Whether the server alone keeps the connection with these numbers for longer than a timeout.
fn outlasts_silence(mut tcp: Connection, numbers: [u32; 2]) -> bool {
    tcp.rig.wait(7200.0);
    assert_eq!(tcp.server(from_server(numbers).data(1)), PASS);
    tcp.rig.take_over();
    tcp.rig.wait(300.0);
    tcp.server(from_server(numbers).data(1)).is_ok()
}

#[test]
fn the_outside_prolongs_the_latest_connection_only_while_the_subscriber_has_used_no_other_since() {
    let (first, other) = (from_client(FIRST), from_client(OTHER));
    for (sent, lasts) in [
        (vec![other.clone(), first.clone(), other.clone()], true),
        (vec![other.clone(), Tcp::rst(FIRST[0])], true),
        (vec![other.clone(), first.clone()], false),
        (vec![other, first, Tcp::rst(FIRST[0])], false),
    ] {
        for is_heard_at_once in [false, true] {
            let mut tcp = replaced();
            for segment in sent.clone() {
                assert_eq!(tcp.client(segment), PASS);
                assert!(!is_heard_at_once || tcp.server(from_server(OTHER)) == PASS);
            }
            assert_eq!(outlasts_silence(tcp, OTHER), lasts, "{sent:?}");
        }
    }
}

/// Packet for packet, the ports have truly been used again.
#[test]
fn a_connection_that_late_copies_have_replaced_outlasts_them_though_its_subscriber_stays_silent() {
    let shut = || {
        let mut tcp = reused_and_reset();
        for quiet_s in [200.0, 42.0, 7000.0] {
            tcp.rig.wait(quiet_s);
            assert_eq!(tcp.server(from_server(FIRST).data(1)), OUT_OF_WINDOW);
        }
        tcp.rig.take_over();
        tcp
    };
    let mut tcp = shut();
    assert_eq!((tcp.client(from_client(FIRST)), tcp.server(from_server(FIRST).data(1))), (PASS, PASS));

    // A subscriber that has restarted must hear the server's challenge.
    let mut tcp = shut();
    assert_eq!((tcp.client(Tcp::syn(900_000_000)), tcp.server(from_server(FIRST))), (PASS, PASS));
    assert_eq!(tcp.server(from_server(FIRST).data(1)), OUT_OF_WINDOW);

    let mut tcp = shut();
    tcp.rig.wait(200.0);
    assert_is_forgotten(&mut tcp, FIRST);
    assert_eq!(tcp.rig.live_flows(), 0);
}

/// The subscriber has opened the first connection, and the server the other, in either order. The subscriber has used both since,
/// so that neither is shut, and one `last`.
fn opened_from_both_sides(settings: &str, is_inbound_first: bool, last: [u32; 2]) -> Connection {
    let mut tcp = Connection::new(&format!("{settings}\nfirewall.rules = [{{ action = 'accept' }}]"));
    // This makes the mapping, if there is to be one.
    tcp.rig.outbound(&Tcp::syn(7).between(CLIENT, crate::wire::with_port(SERVER, 1))).unwrap();
    for is_inbound in [is_inbound_first, !is_inbound_first] {
        if is_inbound {
            assert_eq!([0; 2].map(|_| tcp.server(Tcp::syn(OTHER[1] - 1))), [PASS; 2]);
            assert_eq!(tcp.client(Tcp::syn(OTHER[0] - 1).ack(OTHER[1])), PASS);
            assert_eq!(tcp.server(from_server(OTHER)), PASS);
        } else {
            assert_eq!([0; 2].map(|_| tcp.client(Tcp::syn(FIRST[0] - 1))), [PASS; 2]);
            assert_eq!((tcp.server(answer(FIRST)), tcp.client(from_client(FIRST))), (PASS, PASS));
        }
    }
    assert_eq!([FIRST, OTHER, last].map(|it| tcp.client(from_client(it))), [PASS; 3]);
    tcp.rig.take_over();
    tcp
}

#[test]
fn a_rejudge_judges_each_connection_of_a_flow_by_the_side_that_opened_it() {
    let shared = "nat.mapping = 'endpoint-independent'\nnat.filtering = 'address-dependent'";
    let histories = [("nat.enabled = false", false), ("nat.enabled = false", true), (shared, false)];
    for ((settings, is_inbound_first), last) in
        histories.into_iter().flat_map(|it| [(it, FIRST), (it, OTHER)])
    {
        for (rules, allowed) in [
            ("{ action = 'drop', direction = 'in' }", [true, false]),
            ("{ action = 'drop', direction = 'out' }, { action = 'accept' }", [false, true]),
            ("{ action = 'drop' }", [false, false]),
            ("", [true, settings == shared]),
        ] {
            let mut tcp = opened_from_both_sides(settings, is_inbound_first, last);
            tcp.rig.apply(&format!("{settings}\npath.mtu = 65535\nfirewall.rules = [{rules}]"));
            tcp.rig.rejudge();
            assert_eq!(tcp.rig.rejudge(), 0);
            tcp.rig.take_over();
            let context = format!("{settings}, {is_inbound_first}, {last:?}, {rules}");
            assert_eq!(
                [FIRST, OTHER].map(|it| tcp.server(from_server(it).data(1)).is_ok()),
                allowed,
                "{context}"
            );
            assert_eq!([FIRST, OTHER].map(|it| tcp.client(from_client(it)).is_ok()), allowed, "{context}");
        }
    }
}

#[test]
fn a_connection_that_a_rejudge_falls_back_on_stays_shut() {
    let settings = "nat.enabled = false\npath.mtu = 65535\nfirewall.rules";
    let mut tcp = Connection::established("nat.enabled = false\nfirewall.rules = [{ action = 'accept' }]");
    assert_eq!(tcp.server(Tcp::syn(OTHER[1] - 1)), PASS);
    assert_eq!(
        (tcp.client(Tcp::syn(OTHER[0] - 1).ack(OTHER[1])), tcp.server(from_server(OTHER))),
        (PASS, PASS)
    );
    tcp.rig.apply(&format!("{settings} = [{{ action = 'drop', direction = 'in' }}]"));
    assert_eq!((tcp.rig.rejudge(), tcp.rig.records().len()), (1, 1));
    assert_eq!([OTHER, FIRST].map(|it| tcp.server(from_server(it).data(1))), [OUT_OF_WINDOW; 2]);
    assert_eq!([OTHER, FIRST].map(|it| tcp.client(from_client(it))), [OUT_OF_WINDOW, PASS]);
}

/// Seen with Linux. The server uses SYN cookies, and resets a segment that overtakes the third. That RST is lost.
#[test]
fn a_connection_that_seems_to_have_ended_outlasts_those_that_have_been_quiet_for_longer() {
    let (mut tcp, live) = (Connection::established(SMALL), [600_000_001, 900_000_001]);
    shake_hands(&mut tcp, 2, true);
    for [client, server] in [OTHER, live] {
        tcp.rig.wait(1.0);
        begin(&mut tcp, [client, server]);
        assert_eq!((tcp.client(from_client([client, server])), tcp.server(Tcp::rst(server))), (PASS, PASS));
    }
    // The rest is late copies. The first gives the other connection the flow's record, and the second needs a place for that.
    assert_eq!([from_client(OTHER), Tcp::syn(77)].map(|it| tcp.client(it)), [PASS; 2]);
    tcp.rig.take_over();
    assert_eq!(tcp.client(from_client(live).data(9)), PASS, "the live one is lost");
    assert_eq!(tcp.server(from_server(live).data(9)), PASS);
}

/// Seen with Linux too. The places are full of connections that both ends have forgotten.
#[test]
fn a_connection_whose_servers_rst_was_lost_outlasts_two_late_syns_and_their_answers() {
    let (mut tcp, live) = (Connection::established(SMALL), [600_000_001, 900_000_001]);
    shake_hands(&mut tcp, 4, true);
    tcp.rig.wait(1.0);
    begin(&mut tcp, live);
    assert_eq!((tcp.client(from_client(live).data(24)), tcp.server(Tcp::rst(live[1]))), (PASS, PASS));
    for late in [[598_000_001, 1_500_000_001], [599_000_001, 1_600_000_001]] {
        tcp.rig.wait(0.2);
        assert_eq!((tcp.client(Tcp::syn(late[0] - 1)), tcp.server(answer(late))), (PASS, PASS));
    }
    assert_eq!(tcp.client(from_client(live).data(24)), PASS, "the live one is lost");
    assert_eq!(tcp.server(from_server([live[0] + 24, live[1]]).data(20)), PASS);
}

/// The server uses SYN cookies, and resets a segment that overtakes the third. That RST is lost, and it is slow to answer.
fn waiting_for_an_answer_after_a_lost_rst() -> Connection {
    let (mut tcp, after) = (Connection::new(SMALL), [FIRST[0] + 9, FIRST[1]]);
    begin(&mut tcp, FIRST);
    assert_eq!((tcp.client(from_client(after)), tcp.server(Tcp::rst(FIRST[1]))), (PASS, PASS));
    assert_eq!((tcp.client(from_client(FIRST).data(9)), tcp.server(from_server(after))), (PASS, PASS));
    tcp
}

/// Seen with Linux. The SYN is a late copy, and so may its answer be.
#[test]
fn a_server_whose_rst_was_lost_may_send_its_first_data_after_a_late_syn() {
    for is_answered in [false, true] {
        let (mut tcp, after) = (waiting_for_an_answer_after_a_lost_rst(), [FIRST[0] + 9, FIRST[1]]);
        assert_eq!(tcp.client(Tcp::syn(OTHER[0] - 1)), PASS);
        assert!(!is_answered || tcp.server(answer(OTHER)) == PASS);
        tcp.rig.take_over();
        assert_eq!(tcp.server(from_server(after).data(9)), PASS);
        assert_eq!((tcp.client(from_client([after[0], after[1] + 9])), tcp.state()), (PASS, "established"));
    }
}

#[test]
fn data_of_a_connection_that_was_truly_reset_does_not_hinder_the_next_and_is_refused_once_that_has_opened() {
    for early in 0..2 {
        let mut tcp = waiting_for_an_answer_after_a_lost_rst();
        let stale = || from_server([FIRST[0] + 9, FIRST[1]]).data(9);
        assert_eq!(tcp.client(Tcp::syn(OTHER[0] - 1)), PASS);
        _ = (early == 0).then(|| tcp.server(stale()));
        assert_eq!(tcp.server(answer(OTHER)), PASS);
        _ = (early == 1).then(|| tcp.server(stale()));
        assert_eq!([from_client(OTHER), Tcp::rst(FIRST[0] + 9)].map(|it| tcp.client(it)), [PASS; 2]);
        assert_eq!((tcp.server(stale()), tcp.server(from_server(OTHER).data(9))), (OUT_OF_WINDOW, PASS));
    }
}

/// Packet for packet, the RST may as well have arrived, and the handshake be true.
#[test]
fn a_server_whose_rst_was_lost_must_wait_for_the_subscriber_after_a_whole_late_handshake() {
    let (mut tcp, after) = (waiting_for_an_answer_after_a_lost_rst(), [FIRST[0] + 9, FIRST[1]]);
    open_other(&mut tcp);
    assert_eq!(tcp.server(from_server(after).data(9)), OUT_OF_WINDOW);
    assert_eq!((tcp.client(from_client(after)), tcp.server(from_server(after).data(9))), (PASS, PASS));
    assert_eq!((tcp.client(from_client([after[0], after[1] + 9])), tcp.state()), (PASS, "established"));
}

/// Three earlier connections have closed, but for their last acknowledgements. A late FIN of each makes them seem the livelier.
#[test]
fn late_fins_of_three_earlier_connections_between_two_late_syns_displace_a_quiet_one() {
    let (mut tcp, live) = (Connection::new(SMALL), [600_000_001, 900_000_001]);
    let earlier = [1, 2, 3].map(|it| OTHER.map(|number| number + it * 10_000_000));
    let fin = |[client, server]: [u32; 2]| Tcp::fin(client).ack(server);
    for [client, server] in earlier {
        begin(&mut tcp, [client, server]);
        assert_eq!(tcp.client(fin([client, server])), PASS);
        assert_eq!(tcp.server(Tcp::fin(server).ack(client + 1)), PASS);
    }
    begin(&mut tcp, live);
    assert_eq!(tcp.client(from_client(live)), PASS);

    // The rest is late copies.
    let [first, second] = [[1_100_000_001, 1_500_000_001], [1_200_000_001, 1_600_000_001]];
    assert_eq!((tcp.client(Tcp::syn(first[0] - 1)), tcp.server(answer(first))), (PASS, PASS));
    tcp.rig.wait(1.0);
    assert_eq!(earlier.map(|it| tcp.client(fin(it))), [PASS; 3]);
    assert_eq!(tcp.client(Tcp::syn(second[0] - 1)), PASS);
    assert_eq!((tcp.server(answer(second)), tcp.client(from_client(second))), (PASS, PASS));
    assert_is_forgotten(&mut tcp, live);
    assert_eq!((tcp.server(from_server(second).data(1)), tcp.state()), (PASS, "established"));
}

#[test]
fn a_refusal_of_another_answer_passes_only_from_inside_and_leaves_the_open_connection_alone() {
    let (mut tcp, other) = (Connection::new(SMALL), [FIRST[0], OTHER[1]]);
    assert_eq!(tcp.client(Tcp::syn(FIRST[0] - 1)), PASS);
    assert_eq!([other, FIRST].map(|it| tcp.server(answer(it))), [PASS; 2]);
    assert_eq!(tcp.client(from_client(FIRST)), PASS);
    let refusal = |number| Tcp::rst(FIRST[0] ^ 1 << 31).ack(number);
    assert_eq!(tcp.server(refusal(FIRST[0])), OUT_OF_WINDOW);
    assert_eq!([FIRST[1], other[1] + 1].map(|it| tcp.client(refusal(it))), [OUT_OF_WINDOW; 2]);
    assert_eq!((tcp.client(refusal(other[1])), tcp.state()), (PASS, "established"));
    assert_eq!(tcp.server(from_server(FIRST).data(9)), PASS);
}

#[test]
fn a_closed_flow_goes_back_to_a_shut_connection_only_within_the_quota() {
    for (others, goes_on) in [(1, true), (2, false)] {
        let mut tcp = Connection::established("subscribers.flow_limit = 2\ntimeouts.udp_s = 900");
        assert_eq!(tcp.client(Tcp::syn(OTHER[0] - 1)), PASS);
        open_other(&mut tcp);
        assert_eq!(tcp.client(Tcp::rst(OTHER[0])), PASS);
        (1..=others)
            .for_each(|port| _ = tcp.rig.open(std::net::SocketAddrV4::new(*CLIENT.ip(), port)).unwrap());
        tcp.rig.wait(242.0);
        assert_eq!((tcp.rig.live_flows(), tcp.client(from_client(FIRST)) == PASS), (2, goes_on));
    }
}

/// Late copies of a SYN and its answer replace it, and the subscriber resets that handshake.
#[test]
fn one_that_is_not_shut_waits_for_a_place_in_the_quota() {
    let mut tcp = Connection::established("subscribers.flow_limit = 1\ntimeouts.udp_s = 900");
    let late =
        [tcp.client(Tcp::syn(OTHER[0] - 1)), tcp.server(answer(OTHER)), tcp.client(Tcp::rst(OTHER[0]))];
    assert_eq!(late, [PASS; 3]);
    tcp.rig.open(CLIENT).unwrap();
    for _ in 0..3 {
        let verdicts = [tcp.client(from_client(FIRST)), tcp.server(from_server(FIRST))];
        assert_eq!(verdicts, [Err(DropReason::Quota); 2]);
        tcp.rig.wait(242.0);
        assert_eq!(tcp.server(from_server(OTHER)), OUT_OF_WINDOW, "the closed one has had its time");
    }
    tcp.rig.wait(200.0);
    assert_eq!([tcp.server(from_server(FIRST).data(1)), tcp.client(from_client(FIRST))], [PASS; 2]);
    assert_eq!(tcp.rig.open(CLIENT), Err(DropReason::Quota));
}

#[test]
fn a_subscriber_has_no_more_former_connections_than_its_closed_limit_whoever_opens_them() {
    use crate::rig::Rig;
    use crate::wire::with_port;

    let limits = "nat.enabled = false\nfirewall.rules = [{ action = 'accept' }]\n\
        subscribers = { flow_limit = 4, closed_limit = 6 }";
    for opener in [Side::Inside, Side::Outside] {
        let (mut rig, mut refusals) = (Rig::new(limits), Vec::new());
        for (first, port) in (1..=5).flat_map(|round| (1..=4).map(move |port| (round * 300_000_000, port))) {
            let mut ends = [with_port(CLIENT, port), SERVER];
            ends.rotate_left(usize::from(opener == Side::Outside));
            rig.send(opener, &Tcp::syn(first).between(ends[0], ends[1])).unwrap();
            match rig
                .send_as_it_is(opener.opposite(), &Tcp::syn(first).ack(first + 1).between(ends[1], ends[0]))
            {
                Ok(_) => {
                    _ = rig
                        .send(opener, &Tcp::at(first + 1).ack(first + 1).between(ends[0], ends[1]))
                        .unwrap()
                }
                Err(reason) => refusals.push(reason),
            }
        }
        assert_eq!((rig.records().len(), refusals), (4 + 6, vec![DropReason::ClosedQuota; 10]), "{opener:?}");
    }
}
