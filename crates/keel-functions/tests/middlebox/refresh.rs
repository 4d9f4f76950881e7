//! A sweep from outside keeps few flows, and a stream that only the far end sends on goes on.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddrV4};

use keel_functions::DropReason::InboundShare;
use keel_functions::Flow;

use crate::rig::{Connection, PASS, Rig};
use crate::wire::{SERVER, Tcp, ping, pong, subscriber, udp, with_port};

/// 128 blocks of 8 ports.
const SMALL_POOL: &str = "nat = { first_port = 64512, port_block = 8, port_rest_s = 10 }\n";
const OPEN: &str =
    "nat.mapping = 'endpoint-independent'\nnat.filtering = 'endpoint-independent'\nnat.first_port = 64256\n";
const NO_NAT: &str =
    "nat.enabled = false\nfirewall.rules = [{ action = 'accept', direction = 'in' }]\nsubscribers.max = 20\n";
const STRANGER: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 66), 66);

fn sweep(rig: &mut Rig, packet: fn(SocketAddrV4, SocketAddrV4) -> Vec<u8>) {
    for port in 64512..=u16::MAX {
        _ = rig.inbound(&packet(SERVER, SocketAddrV4::new([198, 18, 0, 1].into(), port)));
    }
}

#[test]
fn a_sweep_leaves_room_for_everybody_and_a_faster_stream_outlasts_it() {
    type Packet = fn(SocketAddrV4, SocketAddrV4) -> Vec<u8>;
    for (query, answer) in [(udp as Packet, udp as Packet), (ping, pong)] {
        let mut rig = Rig::new(&format!("{SMALL_POOL}timeouts.icmp_s = 300"));
        let mut stream = None;
        for round in 0..40 {
            for n in 0..30 {
                assert!(rig.outbound(&query(subscriber(n, 1000 + round), SERVER)).is_ok(), "round {round}");
            }
            // It begins when the sweep has all that it can get, and is one of its victims'.
            stream = stream.or((round == 20).then(|| rig.open(subscriber(0, 1)).unwrap()));
            sweep(&mut rig, answer);
            for _ in 0..10 {
                rig.wait(12.0);
                stream.inspect(|&to| assert_eq!(rig.inbound(&udp(SERVER, to)), Ok(subscriber(0, 1))));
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
    let ends: Vec<_> = (0..128).map(|n| rig.open(subscriber(n, 1)).unwrap()).collect();
    for _ in 0..50 {
        rig.wait(0.19);
        ends.iter().for_each(|&to| assert!(rig.inbound(&udp(SERVER, to)).is_ok()));
    }
    for _ in 0..10 {
        (1..128).for_each(|n| assert!(rig.open(subscriber(n, 1)).is_ok()));
        assert!(rig.inbound(&udp(SERVER, ends[0])).is_ok());
        rig.wait(1.9);
    }
}

#[test]
fn with_every_block_taken_no_trickle_is_ended_unless_its_own_far_end_guesses_ports() {
    type Packet = fn(SocketAddrV4, SocketAddrV4) -> Vec<u8>;
    for (query, answer) in [(udp as Packet, udp as Packet), (ping, pong)] {
        let mut rig = Rig::new(&format!("{SMALL_POOL}timeouts.icmp_s = 300"));
        let ends: Vec<_> =
            (0..128).map(|n| rig.outbound(&query(subscriber(n, 1), SERVER)).unwrap()).collect();
        for round in 0..10 {
            rig.wait(200.0);
            // Someone else scans, and the far end itself streams to one port that has no flow.
            ends.iter().for_each(|&to| assert!(rig.inbound(&answer(STRANGER, to)).is_err()));
            (0..20).for_each(|_| assert!(rig.inbound(&answer(SERVER, with_port(ends[0], 9))).is_err()));
            let lost = ends.iter().filter(|&&to| rig.inbound(&answer(SERVER, to)).is_err()).count();
            assert_eq!(lost, 0, "round {round}");
        }
    }
}

#[test]
fn trickles_that_fill_a_subscribers_quota_go_on() {
    let mut rig = Rig::new("subscribers.flow_limit = 16");
    let ends: Vec<_> = (1..=16).map(|port| rig.open(subscriber(0, port)).unwrap()).collect();
    for _ in 0..10 {
        rig.wait(200.0);
        assert!(ends.iter().all(|&to| rig.inbound(&udp(SERVER, to)).is_ok()), "a stream was ended");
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
        let lost = ends.iter().filter(|&&to| rig.inbound(&udp(SERVER, to)).is_err()).count();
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
            (0..80).map(|n| rig.open(subscriber(n % subscribers, n as u16 + 1)).unwrap()).collect();
        trickle(&mut rig, &ends, limit, |_| {});
    }
}

#[test]
fn no_trickle_is_ended_for_an_entry_or_a_block_that_its_subscriber_uses_anyway() {
    for limit in [SMALL_POOL, "subscribers.max = 120"] {
        let mut rig = Rig::new(limit);
        let ends: Vec<_> = (0..120).map(|n| rig.open(subscriber(n, 1)).unwrap()).collect();
        trickle(&mut rig, &ends, limit, |rig| {
            (0..120).for_each(|n| assert!(rig.open(subscriber(n, 2)).is_ok()))
        });
    }
}

/// The simulator's judges ask only whether room was short, and not for how long the subscriber had been silent.
#[test]
fn an_answer_within_half_a_timeout_prolongs_its_flow_however_short_room_is() {
    for (silent_s, is_prolonged) in [(149.0, true), (151.0, false)] {
        let mut rig = Rig::new(SMALL_POOL);
        let ends: Vec<_> = (0..128).map(|n| rig.open(subscriber(n, 1)).unwrap()).collect();
        trickle(&mut rig, &ends[..8], "the first few", |rig| {
            (8..128).for_each(|n| assert!(rig.open(subscriber(n, 1)).is_ok()))
        });
        rig.wait(silent_s);
        sweep(&mut rig, udp);
        rig.wait(299.0);
        let lives = ends[8..].iter().all(|&to| rig.inbound(&udp(SERVER, to)).is_ok());
        assert_eq!(lives, is_prolonged, "after {silent_s} s");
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

#[test]
fn a_far_end_that_goes_on_sending_to_two_ports_is_not_taken_for_a_sweep() {
    let mut rig = Rig::new(SMALL_POOL);
    let ends: Vec<_> = (0..126).map(|n| rig.open(subscriber(n, 1)).unwrap()).collect();
    let unused = (64512..=u16::MAX).map(|port| with_port(ends[0], port)).filter(|end| !ends.contains(end));
    let gone: Vec<_> = unused.take(2).collect();
    for _ in 0..30 {
        rig.wait(20.0);
        gone.iter().for_each(|&to| assert!(rig.inbound(&udp(SERVER, to)).is_err()));
        assert!(ends.iter().all(|&to| rig.inbound(&udp(SERVER, to)).is_ok()), "a trickle is ended");
    }
}

/// With a flow on each of the 128 blocks.
fn full_address() -> (Rig, Vec<SocketAddrV4>) {
    let mut rig = Rig::new(SMALL_POOL);
    let ends = (0..128).map(|n| rig.open(subscriber(n, 1)).unwrap()).collect();
    (rig, ends)
}

fn stranger(n: u32) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::from_bits(0xc613_0001 + n), 66)
}

#[test]
fn trickles_that_fill_the_table_go_on_and_new_flows_are_refused() {
    let mut rig = Rig::new("flows.max = 128");
    let ends: Vec<_> = (0..128).filter_map(|n| rig.open(subscriber(n, 1)).ok()).collect();
    trickle(&mut rig, &ends, "a full table", |rig| assert!(rig.open(subscriber(200, 1)).is_err()));
}

#[test]
fn a_far_end_with_more_dead_ports_than_streams_is_not_taken_for_a_sweep() {
    let (mut rig, ends) = full_address();
    let unused = (64512..=u16::MAX).map(|port| with_port(ends[0], port)).filter(|end| !ends.contains(end));
    let gone: Vec<_> = unused.take(200).collect();
    trickle(&mut rig, &ends, "200 dead ports", |rig| {
        gone.iter().for_each(|&to| assert!(rig.inbound(&udp(SERVER, to)).is_err()));
    });
}

#[test]
fn no_far_end_is_blamed_for_the_misses_of_others() {
    let (mut rig, ends) = full_address();
    for round in 0..3 {
        rig.wait(200.0);
        for n in 0..150_000 {
            _ = rig.inbound(&udp(stranger(n), with_port(ends[0], 1 + (n % 1000) as u16)));
        }
        assert!(ends.iter().all(|&to| rig.inbound(&udp(SERVER, to)).is_ok()), "round {round}");
    }
}

#[test]
fn trickles_that_ran_before_a_sweep_in_their_own_far_ends_name_outlast_it() {
    let (mut rig, ends) = full_address();
    trickle(&mut rig, &ends, "before", |_| {});
    trickle(&mut rig, &ends, "during", |rig| sweep(rig, udp));
}

/// Its misses are not replicated, and on this address it hits more often than it misses.
#[test]
fn a_sweep_of_a_crowded_address_does_not_pass_for_streams_after_a_takeover() {
    let mut rig = Rig::new(SMALL_POOL);
    (0..720).for_each(|n| assert!(rig.open(subscriber(n / 8, 1 + n as u16)).is_ok()));
    for round in 0..12 {
        rig.wait(160.0);
        if round % 3 == 0 {
            rig.take_over();
        }
        sweep(&mut rig, udp);
    }
    (100..140).for_each(|n| assert!(rig.open(subscriber(n, 1)).is_ok(), "bystander {n}"));
}

/// Each of so many subscribers opens a mapping, to which a peer then opens a flow.
fn listeners(subscribers: u32) -> (Rig, Vec<SocketAddrV4>) {
    let mut rig = Rig::new(OPEN);
    let ends: Vec<_> =
        (0..subscribers).map(|n| rig.outbound(&udp(subscriber(n, 1), STRANGER)).unwrap()).collect();
    ends.iter().for_each(|&to| assert!(rig.inbound(&udp(SERVER, to)).is_ok()));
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

/// Packet for packet, this is also a scanner that keeps the whole address from everybody.
#[test]
#[should_panic = "their subscribers are silent, round"]
fn open_bug_trickles_that_the_outside_opened_on_every_block_are_ended() {
    let (mut rig, ends) = listeners(20);
    trickle(&mut rig, &ends, "their subscribers are silent", |_| {});
}

/// Packet for packet, this is also a sweep of queries that were answered long ago.
#[test]
#[should_panic = "during a sweep, round"]
fn open_bug_trickles_that_begin_during_a_sweep_in_their_own_far_ends_name_are_ended() {
    let (mut rig, ends) = full_address();
    rig.wait(150.0);
    sweep(&mut rig, udp);
    trickle(&mut rig, &ends, "during a sweep", |rig| sweep(rig, udp));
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
#[should_panic = "a peer is kept out"]
fn open_bug_a_scan_from_many_addresses_keeps_out_a_peer_that_was_not_called() {
    let (mut rig, ends) = reachable(20);
    (0..1000).for_each(|n| _ = rig.inbound(&udp(stranger(n), ends[n as usize % 20])));
    assert!(rig.inbound(&udp(stranger(1000), ends[0])).is_ok(), "a peer is kept out");
}

/// It tries too few ports to be noticed, and goes on to the next few once the queries have had time to come to those.
/// It never learns which have.
#[test]
fn a_sweep_that_widens_slowly_keeps_no_more_than_one_that_does_not() {
    check_widening_sweep(20, |swept| 12.max(swept));
}

/// It waits so long that each few are caught, and its misses forgotten, before it goes on.
#[test]
fn a_sweep_that_widens_by_fifteen_ports_keeps_no_more_than_one_that_does_not() {
    check_widening_sweep(40, |_| 15);
}

/// Once in so many rounds the sweep takes on `more` ports, which may depend on how many it has.
fn check_widening_sweep(every: u16, more: impl Fn(usize) -> usize) {
    let mut rig = Rig::new(SMALL_POOL);
    let (mut ports, mut swept) = ((64512..=u16::MAX).step_by(8), Vec::new());
    for round in 0..400 {
        for n in 0..20 {
            let user = 20 * u32::from(round / 2 % 50) + n;
            (0..4).for_each(|query| _ = rig.open(subscriber(user, 1 + round % 2 * 4 + query)));
        }
        if round % every == 0 {
            swept.extend(ports.by_ref().take(more(swept.len())));
        }
        for &port in &swept {
            _ = rig.inbound(&udp(SERVER, SocketAddrV4::new([198, 18, 0, 1].into(), port)));
        }
        rig.wait(200.0);
    }
    let kept = rig.records().iter().filter(|it| it.is_kept_by_outside()).count();
    assert!(3 * kept <= 2 * 128, "it keeps {kept} blocks");
}

/// Most of the address is free, so the sweep comes to have a flow on each port that it tries, and then misses no more.
#[test]
fn a_sweep_is_not_acquitted_by_its_own_success() {
    let mut rig = Rig::new(SMALL_POOL);
    for round in 0..400 {
        for user in (0..8).map(|n| 8 * u32::from(round / 2 % 50) + n) {
            (0..4).for_each(|query| _ = rig.open(subscriber(user, 1 + round * 4 + query)));
        }
        for port in (64512..=u16::MAX).step_by(8).take(60) {
            _ = rig.inbound(&udp(SERVER, SocketAddrV4::new([198, 18, 0, 1].into(), port)));
        }
        rig.wait(200.0);
    }
    let kept: Vec<_> = rig.records().into_iter().filter(|it| it.is_kept_by_outside()).collect();
    assert!(kept.len() > 55, "it has caught only {}", kept.len());
    assert_eq!(kept.iter().filter(|it| !it.is_suspect()).count(), 0, "some pass for streams");
}

/// The far end misses one port at a time, and the last miss is long forgotten when it makes the next.
#[test]
fn a_miss_counts_against_a_flow_only_if_its_port_was_drawn_afterwards() {
    for (mapping, is_drawn) in [("per-flow", true), ("endpoint-independent", true), ("per-flow", false)] {
        let nat = format!("nat = {{ first_port = 65504, port_block = 32, mapping = '{mapping}' }}");
        let mut rig = Rig::new(&format!("{nat}\nflows.inbound_share = 1"));
        let ends: Vec<_> = (0..32).map(|port| rig.open(subscriber(0, port)).unwrap()).collect();
        for next in 1..=20 {
            for _ in 0..8 {
                rig.wait(160.0);
                ends[..next].iter().for_each(|&to| assert!(rig.inbound(&udp(SERVER, to)).is_ok()));
                (next..32).for_each(|port| assert!(rig.open(subscriber(0, port as u16)).is_ok()));
            }
            // The same two ends get the port back while it rests. After that it is the only one that can be drawn.
            rig.end_flows(|it| it.external() == ends[next]);
            rig.wait(if is_drawn { 121.0 } else { 1.0 });
            assert!(rig.inbound(&udp(SERVER, ends[next])).is_err());
            (0..2).for_each(|_| assert_eq!(rig.open(subscriber(0, next as u16)), Ok(ends[next])));
            rig.take_over();
        }
        let suspects = rig.records().iter().filter(|it| it.is_suspect()).count();
        assert_eq!(suspects, if is_drawn { 19 } else { 0 }, "{mapping}");
    }
}

#[test]
fn trickles_that_fill_an_address_go_on_though_fifteen_have_ports_that_their_far_end_had_missed() {
    let mut rig = Rig::new("nat = { first_port = 65504, port_block = 1, port_rest_s = 0 }");
    let ends: Vec<_> = (0..32).map(|n| rig.open(subscriber(n, 1)).unwrap()).collect();
    trickle(&mut rig, &ends, "before", |_| {});
    rig.end_flows(|it| ends[..15].contains(&it.external()));
    ends[..15].iter().for_each(|&to| assert!(rig.inbound(&udp(SERVER, to)).is_err()));
    (0..15).for_each(|n| assert!(rig.open(subscriber(n, 2)).is_ok()));
    trickle(&mut rig, &ends, "after", |_| {});
}

/// Few ports are free, so new streams often draw those. It never has 16 misses at a time, and there is no sweep.
#[test]
fn trickles_on_a_full_address_go_on_though_their_far_end_sends_a_late_packet_to_each_that_ends() {
    let mut rig = Rig::new("nat = { first_port = 65280, port_block = 1 }");
    let mut ends: Vec<_> = (0..210).map(|n| rig.open(subscriber(n, 1)).unwrap()).collect();
    for round in 0..200 {
        let ended = ends[round];
        rig.end_flows(|it| it.external() == ended);
        rig.wait(151.0);
        assert!(rig.inbound(&udp(SERVER, ended)).is_err());
        ends[round] = rig.open(subscriber(round as u32, 2)).unwrap();
        let lost = ends.iter().filter(|&&to| rig.inbound(&udp(SERVER, to)).is_err()).count();
        assert_eq!(lost, 0, "round {round}");
    }
    let foreseen = rig.records().iter().filter(|it| it.is_suspect()).count();
    assert!(foreseen > 20, "only {foreseen} have drawn a port that was missed");
}

/// About half of the address's ports have a query to the server at any time, so most guesses hit one, and miss nothing.
#[test]
#[should_panic = "a subscriber is refused"]
fn open_bug_a_slow_sweep_of_an_address_that_is_half_full_of_queries_to_one_server_leaves_room() {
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

/// The flows that a widening sweep keeps in the end, and the ports that it has ever missed. About a tenth of the ports is in use
/// for each of a subscriber's `queries`, and no owner forgets a miss.
fn sweep_among_queries(queries: u16) -> (Vec<Flow>, BTreeSet<u16>) {
    let mut rig = Rig::new("nat = { first_port = 64512, port_block = 8, port_rest_s = 0 }");
    let mut missed = BTreeSet::new();
    for round in 0..400 {
        for user in (0..52).map(|n| 52 * u32::from(round / 2 % 50) + n) {
            (0..queries).for_each(|query| _ = rig.open(subscriber(user, 1 + round * queries + query)));
        }
        let ports = (64512..=u16::MAX).step_by(8).take(3 + usize::from(round / 10 * 3));
        let end = |port| SocketAddrV4::new([198, 18, 0, 1].into(), port);
        missed.extend(ports.filter(|&port| rig.inbound(&udp(SERVER, end(port))).is_err()));
        rig.wait(200.0);
    }
    (rig.records().into_iter().filter(|it| it.is_kept_by_outside()).collect(), missed)
}

/// A flow that it has guessed is ended, and the port is often drawn again before the sweep comes round.
#[test]
fn a_slow_sweep_whose_first_guesses_hit_does_not_pass_for_streams() {
    let (kept, _) = sweep_among_queries(4);
    let streams = kept.iter().filter(|it| !it.is_suspect()).count();
    assert!(3 * kept.len() <= 2 * 128, "it keeps {} blocks, {streams} of them as streams", kept.len());
}

/// It has more flows on ports that it never missed than it has misses, just as a far end with that many streams and fewer dead ports.
#[test]
#[should_panic = "it keeps"]
fn open_bug_a_slow_sweep_that_hits_more_often_than_it_misses_does_not_pass_for_streams() {
    let (kept, missed) = sweep_among_queries(7);
    let unseen = kept.iter().filter(|it| !missed.contains(&it.external().port())).count();
    assert!(
        3 * unseen <= 2 * 128,
        "it keeps {unseen} blocks without a miss, and missed {} ports",
        missed.len()
    );
}

/// Each flow that is counted in, and out again by its subscriber's answer, costs every copy several searches of a tree.
/// When a million do so in a second or two, that overloads workers which would carry as many other packets.
#[test]
#[should_panic = "counted as kept by the outside"]
fn open_bug_a_packet_that_wakes_a_quiet_flow_costs_no_counting_while_nothing_is_short() {
    let mut rig = Rig::new("timeouts.udp_s = 30");
    let ends: Vec<_> = (0..10).map(|n| rig.open(subscriber(n, 1)).unwrap()).collect();
    let mut counted_after = |seconds| {
        rig.wait(seconds);
        ends.iter().for_each(|&to| assert!(rig.inbound(&udp(SERVER, to)).is_ok()));
        let counted = rig.records().iter().filter(|flow| flow.is_kept_by_outside()).count();
        (0..10).for_each(|n| assert_eq!(rig.open(subscriber(n, 1)), Ok(ends[n as usize])));
        counted
    };
    assert_eq!(counted_after(14.0), 0, "before half a timeout");
    assert_eq!(counted_after(16.0), 0, "counted as kept by the outside");
}
