//! A sweep from outside keeps no query, a scan keeps few flows, and a stream that only the far end sends on goes on.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use keel_functions::DropReason::{self, InboundShare};
use keel_state::ShardId;

use crate::rig::{Connection, PASS, Rig};
use crate::wire::{SERVER, Tcp, edit_ip, ping, pong, subscriber, udp, with_port};

/// 128 blocks of 8 ports.
const SMALL_POOL: &str = "nat = { first_port = 64512, port_block = 8, port_rest_s = 10 }\n";
const OPEN: &str =
    "nat.mapping = 'endpoint-independent'\nnat.filtering = 'endpoint-independent'\nnat.first_port = 64256\n";
const NO_NAT: &str =
    "nat.enabled = false\nfirewall.rules = [{ action = 'accept', direction = 'in' }]\nsubscribers.max = 20\n";
const STRANGER: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 66), 66);

/// Another port of the server, and not one for queries.
const STREAMER: SocketAddrV4 = SocketAddrV4::new(*SERVER.ip(), 5004);

type Packet = fn(SocketAddrV4, SocketAddrV4) -> Vec<u8>;

impl Rig {
    /// Opens a flow on which a stream may come, and returns its external end.
    fn listen(&mut self, from: SocketAddrV4) -> Result<SocketAddrV4, DropReason> {
        self.outbound(&udp(from, STREAMER))
    }
}

fn sweep(rig: &mut Rig, from: SocketAddrV4, packet: Packet) {
    for port in 64512..=u16::MAX {
        _ = rig.inbound(&packet(from, SocketAddrV4::new([198, 18, 0, 1].into(), port)));
    }
}

#[test]
fn only_its_subscriber_prolongs_a_query_and_either_side_any_other_flow() {
    let (chosen, none) = ("timeouts.query_ports = '5004,60000-65535'", "timeouts.query_ports = []");
    for (setting, ports, is_query) in [
        ("", &[53, 123, 443][..], true),
        ("", &[52, 54, 444, 5004, 65535], false),
        (chosen, &[5004, 60000, 65535], true),
        (chosen, &[53, 443, 59999], false),
        (none, &[53, 123, 443], false),
    ] {
        for way in ["", "nat.enabled = false", OPEN] {
            for far_end in ports.iter().map(|&port| with_port(SERVER, port)) {
                let rig = Rig::new(&format!("timeouts.dns_s = 300\n{setting}\n{way}"));
                assert_eq!(answer_prolongs(rig, far_end, udp, udp), !is_query, "{far_end} {setting} {way}");
            }
        }
    }
    assert!(!answer_prolongs(Rig::new("timeouts.icmp_s = 300"), SERVER, ping, pong));
}

/// With a timeout of 300 s, which the subscriber's packets must restart in any case.
fn answer_prolongs(mut rig: Rig, far_end: SocketAddrV4, query: Packet, answer: Packet) -> bool {
    let external = rig.outbound(&query(subscriber(0, 1), far_end)).unwrap();
    rig.wait(299.0);
    assert_eq!(rig.outbound(&query(subscriber(0, 1), far_end)), Ok(external));
    rig.wait(299.0);
    // One takes the fast path, and the other does not.
    let plain = answer(far_end, external);
    for packet in [edit_ip(&plain, |ip| ip.options = [1, 1, 1, 0].into()), plain] {
        assert_eq!(rig.inbound(&packet), Ok(subscriber(0, 1)));
    }
    rig.take_over();
    let [soon, in_the_end] = [2.0, 296.0].map(|seconds| (rig.wait(seconds), rig.live_flows()).1);
    assert_eq!(soon, in_the_end);
    soon == 1
}

#[test]
fn a_flow_that_the_outside_opens_is_no_query_whatever_its_ports() {
    let mut rig = Rig::new(NO_NAT);
    for _ in 0..5 {
        assert!(rig.inbound(&udp(SERVER, subscriber(0, 123))).is_ok());
        rig.wait(200.0);
    }
    assert_eq!(rig.records()[0].packets(), 5);
}

#[test]
fn a_sweep_leaves_room_for_everybody_and_a_stream_outlasts_it() {
    for (query, answer) in [(udp as Packet, udp as Packet), (ping, pong)] {
        let mut rig = Rig::new(&format!("{SMALL_POOL}timeouts.icmp_s = 300"));
        let mut stream = None;
        for round in 0..40 {
            for n in 0..30 {
                assert!(rig.outbound(&query(subscriber(n, 1000 + round), SERVER)).is_ok(), "round {round}");
            }
            stream = stream.or((round == 20).then(|| rig.listen(subscriber(0, 1)).unwrap()));
            sweep(&mut rig, SERVER, answer);
            for _ in 0..10 {
                rig.wait(12.0);
                stream.inspect(|&to| assert_eq!(rig.inbound(&udp(STREAMER, to)), Ok(subscriber(0, 1))));
            }
            if round % 8 == 0 {
                rig.take_over();
            }
        }
        (100..140).for_each(|n| assert!(rig.open(subscriber(n, 1)).is_ok(), "bystander {n}"));
    }
}

#[test]
fn a_sweep_leaves_a_subscriber_its_quota_and_the_shard_its_table() {
    for (limit, subscribers) in [("subscribers.flow_limit = 16", 1), ("flows.max = 160", 10)] {
        let mut rig = Rig::new(&format!("nat.enabled = false\n{limit}"));
        for round in 0..40 {
            (0..subscribers).for_each(|n| _ = rig.open(subscriber(n, round + 1)).expect(limit));
            // It is blind, and so tries the ports that have no flow too.
            for port in 1..=60 {
                (0..subscribers).for_each(|n| _ = rig.inbound(&udp(SERVER, subscriber(n, port))));
            }
            rig.wait(200.0);
        }
    }
}

#[test]
fn streams_go_on_though_they_have_every_block_and_so_does_a_trickle_among_full_blocks() {
    let mut rig = Rig::new(&format!("{SMALL_POOL}timeouts.udp_s = 2"));
    let ends: Vec<_> = (0..128).map(|n| rig.listen(subscriber(n, 1)).unwrap()).collect();
    for _ in 0..50 {
        rig.wait(0.19);
        ends.iter().for_each(|&to| assert!(rig.inbound(&udp(STREAMER, to)).is_ok()));
    }
    for _ in 0..10 {
        (1..128).for_each(|n| assert!(rig.listen(subscriber(n, 1)).is_ok()));
        assert!(rig.inbound(&udp(STREAMER, ends[0])).is_ok());
        rig.wait(1.9);
    }
}

#[test]
fn with_every_block_taken_no_trickle_is_ended_whoever_misses_ports() {
    let (mut rig, ends) = full_address();
    for round in 0..10 {
        rig.wait(200.0);
        // Someone else scans, and the far end itself sends to every port.
        ends.iter().for_each(|&to| assert!(rig.inbound(&udp(STRANGER, to)).is_err()));
        sweep(&mut rig, STREAMER, udp);
        let lost = ends.iter().filter(|&&to| rig.inbound(&udp(STREAMER, to)).is_err()).count();
        assert_eq!(lost, 0, "round {round}");
    }
}

#[test]
fn trickles_that_fill_a_subscribers_quota_go_on() {
    let mut rig = Rig::new("subscribers.flow_limit = 16");
    let ends: Vec<_> = (1..=16).map(|port| rig.listen(subscriber(0, port)).unwrap()).collect();
    for _ in 0..10 {
        rig.wait(200.0);
        assert!(ends.iter().all(|&to| rig.inbound(&udp(STREAMER, to)).is_ok()), "a stream was ended");
    }
}

#[test]
fn a_scan_keeps_nobody_from_subscribers_who_are_there_and_few_of_those_who_have_left() {
    type Knock = fn(SocketAddrV4, SocketAddrV4) -> Vec<u8>;
    let syn: Knock = |from, to| Tcp::syn(0).between(from, to);
    // The scanner repeats its packets, or opens a new flow each time.
    for (way, knock, step) in [OPEN, NO_NAT]
        .into_iter()
        .flat_map(|way| [(way, udp as Knock, 0), (way, udp, 1), (way, syn, 0), (way, syn, 1)])
    {
        let mut rig = Rig::new(way);
        let ends: Vec<_> = (0..20).map(|n| rig.outbound(&knock(subscriber(n, 1), SERVER)).unwrap()).collect();
        let reached =
            |rig: &mut Rig, from| ends.iter().filter(|&&to| rig.inbound(&knock(from, to)).is_ok()).count();
        assert_eq!([STRANGER, with_port(SERVER, 9)].map(|from| reached(&mut rig, from)), [20, 20], "{way}");
        for round in 1..10 {
            rig.wait(110.0);
            rig.take_over();
            reached(&mut rig, with_port(STRANGER, 66 + step * round));
        }
        // The scanner has a quarter of the 20, and one more for sending twice in a timeout.
        (20..34)
            .for_each(|n| assert!(rig.open(subscriber(n, 1)).is_ok(), "{way}, step {step}: subscriber {n}"));
    }
}

#[test]
fn an_end_is_in_use_for_as_long_as_its_subscriber_answers() {
    let mut rig = Rig::new(&format!("{OPEN}flows.inbound_share = 0.05"));
    let [talker, scanned @ ..] = [0, 1, 2].map(|n| rig.open(subscriber(n, 1)).unwrap());
    for _ in 0..3 {
        rig.wait(140.0);
        assert!(
            rig.inbound(&udp(STRANGER, talker)).is_ok()
                && rig.outbound(&udp(subscriber(0, 1), STRANGER)).is_ok()
        );
        scanned.iter().for_each(|&to| _ = rig.inbound(&udp(STRANGER, to)));
    }
    let peer = with_port(SERVER, 9);
    assert_eq!(
        [talker, scanned[0]].map(|to| rig.inbound(&udp(peer, to))),
        [Ok(subscriber(0, 1)), Err(InboundShare)]
    );
}

#[test]
fn without_the_firewall_a_blind_segment_passes_but_prolongs_nothing_nor_does_its_refusal() {
    let mut tcp = Connection::established("firewall.enabled = false");
    assert_eq!(tcp.client(Tcp::rst(1_000_001)), PASS);
    tcp.rig.wait(200.0);
    assert_eq!((tcp.server(Tcp::at(1 << 31).ack(1 << 30)), tcp.client(Tcp::rst(1 << 30))), (PASS, PASS));
    tcp.rig.wait(41.0);
    assert_eq!(tcp.rig.live_flows(), 0);
}

/// For five timeouts, the far end alone sends on the `ends` of flows, twice in each.
fn trickle(rig: &mut Rig, ends: &[SocketAddrV4], what: &str, meanwhile: impl Fn(&mut Rig)) {
    for round in 0..10 {
        rig.wait(150.0);
        rig.take_over();
        meanwhile(rig);
        let lost = ends.iter().filter(|&&to| rig.inbound(&udp(STREAMER, to)).is_err()).count();
        assert_eq!(lost, 0, "{what}, round {round}");
    }
}

#[test]
fn no_trickle_is_ended_while_there_is_room() {
    // They have 80 of 128 blocks, entries, records, or flows of a quota.
    for (limit, subscribers) in [
        (SMALL_POOL, 80),
        ("subscribers.max = 128", 80),
        ("flows.max = 128", 8),
        ("subscribers.flow_limit = 128", 1),
    ] {
        let mut rig = Rig::new(limit);
        let ends: Vec<_> =
            (0..80).map(|n| rig.listen(subscriber(n % subscribers, n as u16 + 1)).unwrap()).collect();
        trickle(&mut rig, &ends, limit, |_| {});
    }
}

#[test]
fn no_trickle_is_ended_for_an_entry_or_a_block_that_its_subscriber_uses_anyway() {
    for limit in [SMALL_POOL, "subscribers.max = 120"] {
        let mut rig = Rig::new(limit);
        let ends: Vec<_> = (0..120).map(|n| rig.listen(subscriber(n, 1)).unwrap()).collect();
        trickle(&mut rig, &ends, limit, |rig| {
            (0..120).for_each(|n| assert!(rig.listen(subscriber(n, 2)).is_ok()))
        });
    }
}

#[test]
fn many_flows_to_each_subscriber_leave_room_for_a_peer() {
    let mut rig = Rig::new(&format!("{}flows.max = 2000", OPEN.replace("64256", "1024")));
    let ends: Vec<_> = (0..20).map(|n| rig.open(subscriber(n, 1)).unwrap()).collect();
    for port in 1..50 {
        ends.iter().for_each(|&to| _ = rig.inbound(&udp(with_port(STRANGER, port), to)));
    }
    assert!(ends.iter().all(|&to| rig.inbound(&udp(with_port(SERVER, 9), to)).is_ok()), "a peer is kept out");
}

/// With a flow on each of the 128 blocks.
fn full_address() -> (Rig, Vec<SocketAddrV4>) {
    let mut rig = Rig::new(SMALL_POOL);
    let ends = (0..128).map(|n| rig.listen(subscriber(n, 1)).unwrap()).collect();
    (rig, ends)
}

fn stranger(n: u32) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::from_bits(0xc613_0001 + n), 66)
}

#[test]
fn trickles_that_fill_the_table_go_on_and_new_flows_are_refused() {
    let mut rig = Rig::new("flows.max = 128");
    let ends: Vec<_> = (0..128).filter_map(|n| rig.listen(subscriber(n, 1)).ok()).collect();
    trickle(&mut rig, &ends, "a full table", |rig| assert!(rig.listen(subscriber(200, 1)).is_err()));
}

#[test]
fn trickles_that_ran_before_a_sweep_in_their_own_far_ends_name_outlast_it() {
    let (mut rig, ends) = full_address();
    trickle(&mut rig, &ends, "before", |_| {});
    trickle(&mut rig, &ends, "during", |rig| sweep(rig, STREAMER, udp));
}

#[test]
fn a_sweep_of_a_crowded_address_does_not_pass_for_streams_after_a_takeover() {
    let mut rig = Rig::new(SMALL_POOL);
    (0..720).for_each(|n| assert!(rig.open(subscriber(n / 8, 1 + n as u16)).is_ok()));
    for round in 0..12 {
        rig.wait(160.0);
        if round % 3 == 0 {
            rig.take_over();
        }
        sweep(&mut rig, SERVER, udp);
    }
    (100..140).for_each(|n| assert!(rig.open(subscriber(n, 1)).is_ok(), "bystander {n}"));
}

/// Each of so many subscribers opens a mapping, to which a peer then opens a flow.
fn listeners(subscribers: u32) -> (Rig, Vec<SocketAddrV4>) {
    let mut rig = Rig::new(OPEN);
    let ends: Vec<_> =
        (0..subscribers).map(|n| rig.outbound(&udp(subscriber(n, 1), STRANGER)).unwrap()).collect();
    ends.iter().for_each(|&to| assert!(rig.inbound(&udp(STREAMER, to)).is_ok()));
    (rig, ends)
}

#[test]
fn trickles_that_the_outside_opened_go_on_while_there_is_room_or_their_subscribers_are_there() {
    let (mut rig, ends) = listeners(13);
    trickle(&mut rig, &ends, "13 of 20 blocks", |_| {});
    let (mut rig, ends) = listeners(20);
    trickle(&mut rig, &ends, "every block", |rig| {
        (0..20).for_each(|n| assert!(rig.open(subscriber(n, 2)).is_ok()));
    });
}

/// The simulator's judges ask only whether room was short, and not for how long the subscriber had been silent.
#[test]
fn a_peer_prolongs_its_flow_for_half_a_timeout_of_silence_however_short_room_is() {
    for (silent_s, all_live) in [(149.0, true), (151.0, false)] {
        let (mut rig, ends) = listeners(20);
        rig.wait(silent_s);
        // Their subscribers' own flows end, so that each block is kept by the outside alone.
        rig.end_flows(|it| it.remote() == STRANGER);
        ends.iter().for_each(|&to| assert!(rig.inbound(&udp(STREAMER, to)).is_ok()));
        rig.wait(299.0);
        assert_eq!(rig.live_flows() == 20, all_live, "after {silent_s} s");
    }
}

/// Packet for packet, this is also a scanner that would keep the whole address from everybody.
#[test]
fn trickles_that_the_outside_opened_on_every_block_keep_their_share_unless_that_is_all() {
    for (share, left) in [(0.25, 5..=6), (1.0, 20..=20)] {
        let (mut rig, ends) = listeners(20);
        rig.apply(&format!("{OPEN}flows.inbound_share = {share}"));
        for _ in 0..10 {
            rig.wait(150.0);
            rig.take_over();
            ends.iter().for_each(|&to| _ = rig.inbound(&udp(STREAMER, to)));
        }
        assert!(left.contains(&rig.live_flows()), "{} are left of a share of {share}", rig.live_flows());
        assert_eq!(rig.open(subscriber(20, 1)).is_ok(), share < 1.0);
    }
}

#[test]
fn trickles_that_begin_during_a_sweep_in_their_own_far_ends_name_go_on() {
    let (mut rig, ends) = full_address();
    rig.wait(150.0);
    sweep(&mut rig, STREAMER, udp);
    trickle(&mut rig, &ends, "during a sweep", |rig| sweep(rig, STREAMER, udp));
}

/// So many subscribers have an open mapping, in a table whose share for the outside is under 500.
fn reachable(subscribers: u32) -> (Rig, Vec<SocketAddrV4>) {
    let mut rig = Rig::new(&format!("{}flows.max = 2000", OPEN.replace("64256", "1024")));
    let ends = (0..subscribers).map(|n| rig.open(subscriber(n, 1)).unwrap()).collect();
    (rig, ends)
}

#[test]
fn one_address_that_opens_few_flows_to_each_of_many_subscribers_leaves_room_for_peers() {
    let (mut rig, ends) = reachable(400);
    for port in 1..5 {
        ends.iter().for_each(|&to| _ = rig.inbound(&udp(with_port(STRANGER, port), to)));
    }
    rig.take_over();
    (390..400).for_each(|n| assert!(rig.inbound(&udp(stranger(n), ends[n as usize])).is_ok(), "peer {n}"));
}

#[test]
fn a_scan_from_many_addresses_leaves_room_for_a_peer_that_was_called() {
    let (mut rig, ends) = reachable(20);
    (0..1000).for_each(|n| _ = rig.inbound(&udp(stranger(n), ends[n as usize % 20])));
    assert!(rig.inbound(&udp(with_port(SERVER, 9), ends[0])).is_ok(), "a peer is kept out");
}

#[test]
fn a_scan_of_every_subscriber_leaves_room_for_the_last_six_addresses_that_a_mapping_called() {
    let mut rig = Rig::new(&format!("{}flows.max = 4000", OPEN.replace("64256", "1024")));
    let ends: Vec<_> = (0..800).map(|n| rig.open(subscriber(n, 1)).unwrap()).collect();
    let peers = [0, 1, 2, 3, 4, 5, 6].map(|n| stranger(5000 + n));
    for n in [0, 1, 2, 3, 4, 5, 0, 6] {
        let from_other_port = with_port(peers[n], 100 + rig.live_flows() as u16);
        assert_eq!(rig.outbound(&udp(subscriber(0, 1), from_other_port)), Ok(ends[0]));
    }
    (0..1000).for_each(|n| _ = rig.inbound(&udp(stranger(n), ends[n as usize % 800])));
    rig.take_over();
    let reach =
        |rig: &mut Rig, port, to| peers.map(|peer| rig.inbound(&udp(with_port(peer, port), to)).is_ok());
    assert_eq!(reach(&mut rig, 1, ends[1]), [false; 7], "they were called by another");
    assert_eq!(reach(&mut rig, 1, ends[0]), [true, false, true, true, true, true, true]);
    assert_eq!(reach(&mut rig, 2, ends[0]), [false; 7], "one of them can take what is left");
}

/// As after hole punching, where both ends keep their ports. The old connection is open or reset, and the SYN ahead of it or behind.
#[test]
fn a_scan_leaves_room_for_a_called_peer_that_connects_again_on_the_same_ports() {
    for (is_reset, syn) in [(false, 300_000_000), (true, 300_000_000), (true, 4_000_000)] {
        let mut tcp = Connection::established(&format!("{}flows.max = 4000", OPEN.replace("64256", "1024")));
        let ends: Vec<_> = (0..800).map(|n| tcp.rig.open(subscriber(100 + n, 1)).unwrap()).collect();
        (0..1000).for_each(|n| _ = tcp.rig.inbound(&udp(stranger(n), ends[n as usize % 800])));
        if is_reset {
            assert_eq!(tcp.client(Tcp::rst(1_000_001).ack(5_000_001)), PASS);
        }
        assert_eq!(tcp.server(Tcp::syn(syn)), PASS, "{is_reset}, {syn}");
        assert_eq!(tcp.client(Tcp::syn(700_000_000).ack(syn + 1)), PASS, "{is_reset}, {syn}");
        assert_eq!(tcp.server(Tcp::at(syn + 1).ack(700_000_001)), PASS);
        if !is_reset {
            assert_eq!(tcp.client(Tcp::at(1_000_001).ack(5_000_001)), PASS, "the former connection is lost");
        }
    }
}

/// Its first packets are those of as many peers, and each of those flows is promised its timeout.
#[test]
fn a_scan_from_many_addresses_keeps_out_strangers_until_its_flows_end_and_harms_no_other_flow() {
    let (mut rig, ends) = reachable(20);
    (0..1000).for_each(|n| _ = rig.inbound(&udp(stranger(n), ends[n as usize % 20])));
    assert_eq!(rig.inbound(&udp(stranger(1000), ends[0])), Err(InboundShare));
    rig.wait(200.0);
    for (n, &end) in (0..).zip(&ends) {
        assert_eq!(rig.inbound(&udp(SERVER, end)), Ok(subscriber(n, 1)));
        assert_eq!(rig.open(subscriber(n, 1)), Ok(end));
        assert!(rig.open(subscriber(n, 2)).is_ok());
    }
    rig.wait(101.0);
    assert_eq!(rig.inbound(&udp(stranger(1000), ends[0])), Ok(subscriber(0, 1)));
}

/// Few ports are free, so new streams often draw those.
#[test]
fn trickles_on_a_full_address_go_on_though_their_far_end_sends_a_late_packet_to_each_that_ends() {
    let mut rig = Rig::new("nat = { first_port = 65280, port_block = 1 }");
    let mut ends: Vec<_> = (0..210).map(|n| rig.listen(subscriber(n, 1)).unwrap()).collect();
    for round in 0..200 {
        let ended = ends[round];
        rig.end_flows(|it| it.external() == ended);
        rig.wait(151.0);
        assert!(rig.inbound(&udp(STREAMER, ended)).is_err());
        ends[round] = rig.listen(subscriber(round as u32, 2)).unwrap();
        let lost = ends.iter().filter(|&&to| rig.inbound(&udp(STREAMER, to)).is_err()).count();
        assert_eq!(lost, 0, "round {round}");
    }
}

/// About half of the address's ports have a query to the server at any time, so most guesses hit one, and miss nothing.
#[test]
fn a_slow_sweep_of_an_address_that_is_half_full_of_queries_to_one_server_leaves_room() {
    let mut rig = Rig::new(SMALL_POOL);
    for round in 0..400 {
        for user in (0..35).map(|n| 35 * u32::from(round / 2 % 50) + n) {
            for query in 0..4 {
                assert!(
                    rig.open(subscriber(user, 1 + round % 2 * 4 + query)).is_ok(),
                    "a subscriber is refused"
                );
            }
        }
        for port in (64512..=u16::MAX).step_by(8).take(3 + usize::from(round / 10 * 3)) {
            _ = rig.inbound(&udp(SERVER, SocketAddrV4::new([198, 18, 0, 1].into(), port)));
        }
        rig.wait(200.0);
        if round % 7 == 0 {
            rig.take_over();
        }
    }
}

/// The sweep takes on three more ports now and then, and about a tenth of the ports is in use for each of a subscriber's `queries`.
#[test]
fn a_slow_sweep_keeps_no_query_however_often_it_hits() {
    for queries in [1, 4, 7] {
        let mut rig = Rig::new("nat = { first_port = 64512, port_block = 8, port_rest_s = 0 }");
        let mut hits = 0;
        for round in 0..400 {
            let users = (0..52).map(|n| 52 * u32::from(round / 2 % 50) + n);
            let ends =
                users.flat_map(|user| (0..queries).map(move |it| subscriber(user, 1 + round * queries + it)));
            let opened = ends.filter(|&end| rig.open(end).is_ok()).count();
            let ports = (64512..=u16::MAX).step_by(8).take(3 + usize::from(round / 10 * 3));
            let end = |port| SocketAddrV4::new([198, 18, 0, 1].into(), port);
            hits += ports.filter(|&port| rig.inbound(&udp(SERVER, end(port))).is_ok()).count();
            rig.wait(200.0);
            assert_eq!(rig.live_flows(), opened, "round {round}: an older query is left");
        }
        assert!(hits > 1000, "it has hit only {hits} times");
    }
}

/// Each flow that is counted in, and out again by its subscriber's answer, would cost every copy several searches of a tree.
/// When a million do so in a second or two, that overloads workers which would carry as many other packets.
#[test]
fn a_packet_that_wakes_a_quiet_flow_costs_no_counting_while_nothing_is_short() {
    let mut rig = Rig::new("timeouts.udp_s = 30");
    let ends: Vec<_> = (0..10).map(|n| rig.listen(subscriber(n, 1)).unwrap()).collect();
    let mut counted_after = |seconds| {
        rig.wait(seconds);
        ends.iter().for_each(|&to| assert!(rig.inbound(&udp(STREAMER, to)).is_ok()));
        let counted = rig.records().iter().filter(|flow| flow.is_kept_by_outside()).count();
        (0..10).for_each(|n| assert_eq!(rig.listen(subscriber(n, 1)), Ok(ends[n as usize])));
        counted
    };
    assert_eq!(counted_after(14.0), 0, "before half a timeout");
    assert_eq!(counted_after(16.0), 0, "counted as kept by the outside");
}

#[test]
fn a_flow_that_a_flood_has_kept_through_its_reviews_is_a_stray_that_knows_when_it_opened() {
    let mut rig = Rig::new(NO_NAT);
    rig.wait(1.0);
    for _ in 0..40 {
        assert!(rig.inbound(&udp(STRANGER, subscriber(0, 9))).is_ok());
        rig.wait(10.0);
    }
    rig.take_over();
    let (owner, flow) = (rig.pair.owner(), rig.records()[0]);
    let now = owner.owned_time(rig.pair.now(), ShardId(0)).unwrap();
    let stray = owner.function().plan().as_stray(now, &flow, Duration::from_secs(3)).unwrap();
    assert!(flow.is_kept_by_outside());
    assert_eq!([stray.opened, stray.heard].map(|it| (now.millis_since(it) + 500) / 1000), [400, 10]);
}
