//! Large packets that stay where they arrived, and the verdicts that let them go.

use keel_state::testing::{Datagram, member};
use keel_state::{Channel, Engine, Epoch, Event, HashKey, Member, NodeId, Settings, Side, Store};
use zerocopy::IntoBytes;

use crate::counting::{Counting, SHARD, Story};

const ENTRY: usize = 3;
const LARGE: usize = 1000;

fn story() -> Story {
    Story::with(Settings { park_from: Some(100), held_bytes: 10 * LARGE, ..Settings::new(1) }, &[1])
}

fn packet(flow: u32, count: u32, payload: u8) -> Vec<u8> {
    [[flow, count].as_bytes(), &[payload; LARGE]].concat()
}

fn send(story: &mut Story, flow: u32, payload: u8) {
    story.0.inject(ENTRY, Side::Inside, &packet(flow, 0, payload));
}

/// Delivers everything else.
fn take_verdicts(story: &mut Story) -> Vec<Datagram> {
    let mut verdicts = Vec::new();
    story.0.settle_with(|message| {
        verdicts.extend((message.channel == Channel::Verdict).then(|| message.clone()));
        message.channel != Channel::Verdict
    });
    verdicts
}

fn left(story: &mut Story) -> Vec<(usize, Vec<u8>)> {
    story.0.emitted.drain(..).map(|(node, _, packet)| (node, packet)).collect()
}

#[test]
fn only_the_headers_travel_and_no_verdict_is_given_before_the_backup_has_the_state() {
    let mut story = story();
    send(&mut story, 7, 1);
    story.0.settle_with(|message| {
        assert!(message.bytes.len() < 100 && message.channel != Channel::Verdict);
        message.to != 1
    });
    assert_eq!(left(&mut story), []);
    story.run(20);
    assert_eq!((left(&mut story), story.0.engines[ENTRY].held()), (vec![(ENTRY, packet(7, 1, 1))], 0));
}

#[test]
fn a_verdict_releases_its_own_packet_once_even_when_the_buffer_is_in_use_again() {
    let mut story = story();
    (1..=2).for_each(|flow| send(&mut story, flow, flow as u8));
    let verdicts = take_verdicts(&mut story);
    [1, 1, 0].into_iter().for_each(|at| story.0.deliver(&verdicts[at]));
    assert_eq!(left(&mut story), [(ENTRY, packet(2, 1, 2)), (ENTRY, packet(1, 1, 1))]);

    (3..=4).for_each(|flow| send(&mut story, flow, 9));
    verdicts.iter().for_each(|verdict| story.0.deliver(verdict));
    assert_eq!((left(&mut story), story.events(ENTRY, Event::VerdictsUnmatched)), (vec![], 3));
}

/// The link would not deliver it, since it is sealed for one run of a node.
#[test]
fn a_verdict_from_before_a_restart_releases_nothing() {
    let mut story = story();
    send(&mut story, 7, 1);
    let verdicts = take_verdicts(&mut story);
    let (me, settings) = (Member { incarnation: 2, ..member(ENTRY) }, *story.0.engines[ENTRY].settings());
    story.0.engines[ENTRY] = Engine::new(me, settings, Counting, || Store::new(1, HashKey([1, 2]), ()));
    story.0.engines[ENTRY].park_for(vec![NodeId(0)]);
    story.adopt(&[ENTRY], 1, &[]);
    send(&mut story, 8, 2);
    story.0.deliver(&verdicts[0]);
    assert_eq!((left(&mut story), story.events(ENTRY, Event::VerdictsUnmatched)), (vec![], 1));
}

#[test]
fn a_packet_goes_stale_by_the_clock_of_the_node_that_parked_it() {
    let mut story = story();
    send(&mut story, 7, 1);
    let verdicts = take_verdicts(&mut story);
    // A sweep just before the hold ends leaves the verdict to find the packet.
    story.0.advance(Settings::new(1).hold);
    story.run(1);
    story.0.deliver(&verdicts[0]);
    assert_eq!((left(&mut story), story.events(ENTRY, Event::DropStale)), (vec![], 1));
}

#[test]
fn a_small_packet_is_parked_only_behind_another_of_its_flow() {
    let mut story = story();
    send(&mut story, 7, 1);
    [7, 8].into_iter().for_each(|flow| story.count(ENTRY, flow));
    let verdicts = take_verdicts(&mut story);
    assert_eq!(left(&mut story), [(0, [8_u32, 1].as_bytes().to_vec())]);
    verdicts.iter().for_each(|verdict| story.0.deliver(verdict));
    assert_eq!(left(&mut story), [(ENTRY, packet(7, 1, 1)), (ENTRY, [7_u32, 2].as_bytes().to_vec())]);

    story.count(ENTRY, 7);
    assert_eq!((take_verdicts(&mut story).len(), story.emitted()), (0, vec![[7, 3]]));
}

#[test]
fn packets_that_get_no_verdict_are_bounded_in_bytes_and_in_time() {
    let mut story = story();
    (0..12).for_each(|flow| send(&mut story, flow, 1));
    take_verdicts(&mut story);
    assert_eq!((story.0.engines[ENTRY].held(), story.events(ENTRY, Event::ParkingFull)), (9, 3));
    assert_eq!(
        left(&mut story),
        Vec::from_iter((9..12).map(|flow| (0, packet(flow, 1, 1)))),
        "the rest go whole"
    );
    story.run(251);
    assert_eq!((story.0.engines[ENTRY].held(), story.events(ENTRY, Event::PacketsUnanswered)), (0, 9));
}

#[test]
fn a_later_verdict_frees_the_room_of_those_that_were_passed_over() {
    let mut story = story();
    send(&mut story, 1, 1);
    take_verdicts(&mut story);
    story.run(21);
    send(&mut story, 2, 1);
    story.0.settle();
    assert_eq!((story.0.engines[ENTRY].held(), story.events(ENTRY, Event::PacketsUnanswered)), (0, 1));
}

#[test]
fn a_packet_goes_whole_to_an_owner_that_cannot_answer() {
    let mut story = story();
    story.0.engines[ENTRY].park_for(vec![NodeId(1)]);
    send(&mut story, 7, 1);
    story.0.settle_with(|message| message.to != ENTRY);
    assert_eq!(left(&mut story), [(0, packet(7, 1, 1))]);
}

#[test]
fn a_verdict_goes_by_way_of_a_relay() {
    let mut story = story();
    story.0.engines[0].set_detours(vec![(NodeId(ENTRY as u16), member(2))]);
    send(&mut story, 7, 1);
    story.0.settle_with(|message| (message.from, message.to) != (0, ENTRY));
    assert_eq!(left(&mut story), [(ENTRY, packet(7, 1, 1))]);
}

#[test]
fn many_small_packets_go_whole_in_order_until_large_ones_come() {
    let mut story =
        Story::with(Settings { park_from: Some(0), may_stop_parking: true, ..Settings::new(1) }, &[1]);
    let mut count = 0;
    // Returns the nodes that the packets left from, in turn. Each step's verdicts are late for the next step's packets.
    let mut send = |steps: usize, in_step: usize, len: usize| {
        let (packet, mut late) = (packet(7, 0, 1), Vec::new());
        for _ in 0..steps {
            story.0.inject_burst(ENTRY, vec![(Side::Inside, &packet[..len]); in_step]);
            std::mem::replace(&mut late, take_verdicts(&mut story)).iter().for_each(|it| story.0.deliver(it));
            story.run(10);
        }
        late.iter().for_each(|it| story.0.deliver(it));
        let mut nodes = Vec::new();
        for (node, packet) in left(&mut story) {
            count += 1;
            assert_eq!(packet[..8], *[7_u32, count].as_bytes());
            nodes.push(node);
        }
        assert_eq!(nodes.len(), steps * in_step);
        nodes.dedup();
        nodes
    };
    assert_eq!([send(150, 500, 8), send(1, 1, 8)], [[ENTRY]; 2], "they are few");
    assert_eq!(send(40, 2500, 8), [ENTRY], "the flow always has one parked");
    assert_eq!(send(20, 2500, 8), [0]);
    assert_eq!(send(30, 2500, 200), [0]);
    assert_eq!(send(30, 2500, 400), [0, ENTRY]);
    assert_eq!(send(30, 2500, 200), [ENTRY]);
    assert_eq!(send(1, 1, 8), [ENTRY]);
}

/// Node 0 stops for a handover with a parked packet of flow 1 waiting there, and the swap with node 1 takes 30 ms.
fn slow_swap() -> Story {
    let mut story = story();
    story.0.engines[0].stop(story.0.now, SHARD, Epoch(1));
    send(&mut story, 1, 1);
    story.run(30);
    story
}

#[test]
fn a_packet_that_waited_for_a_swap_outlasts_the_verdict_on_one_that_went_to_the_new_owner() {
    let mut story = slow_swap();
    story.adopt(&[1, ENTRY], 2, &[1, 0]);
    send(&mut story, 2, 2);
    // The new owner has that packet before the old one passes on what waited.
    story.0.settle();
    story.adopt(&[0], 2, &[]);
    story.run(20);
    assert_eq!(left(&mut story), [(ENTRY, packet(2, 1, 2)), (ENTRY, packet(1, 1, 1))]);
    assert_eq!(story.0.engines[ENTRY].held(), 0);
}

#[test]
fn an_old_owner_passes_on_what_waited_for_a_swap_before_what_comes_just_after_it() {
    let mut story = slow_swap();
    story.adopt(&[1], 2, &[1, 0]);
    send(&mut story, 1, 2);
    // As in a node, where a round takes commands and then reads, with no flush between the two.
    story.0.engines[0].adopt(story.0.now, SHARD, &story.1[1]);
    let headers = story.0.in_flight.pop_back().unwrap();
    story.0.deliver(&headers);
    story.run(20);
    assert_eq!(left(&mut story), [(ENTRY, packet(1, 1, 1)), (ENTRY, packet(1, 2, 2))]);
}

#[test]
fn packets_from_before_a_move_keep_only_their_own_room_and_only_for_the_hold() {
    let mut story = story();
    send(&mut story, 1, 1);
    take_verdicts(&mut story);
    story.adopt(&[0, 1, ENTRY], 2, &[1, 0]);
    (2..6).for_each(|flow| send(&mut story, flow, 1));
    take_verdicts(&mut story);
    story.run(21);
    send(&mut story, 6, 1);
    story.0.settle();
    assert_eq!((story.0.engines[ENTRY].held(), story.events(ENTRY, Event::PacketsUnanswered)), (1, 4));
    story.run(230);
    assert_eq!((story.0.engines[ENTRY].held(), story.events(ENTRY, Event::PacketsUnanswered)), (0, 5));
}

#[test]
fn a_packet_that_was_given_up_before_its_verdict_came_counts_as_dropped() {
    let mut story = story();
    send(&mut story, 1, 1);
    let verdicts = take_verdicts(&mut story);
    story.run(21);
    send(&mut story, 2, 2);
    story.0.settle();
    story.0.deliver(&verdicts[0]);
    assert_eq!((left(&mut story).len(), story.events(ENTRY, Event::DropStale)), (1, 1));
}

#[test]
fn a_packet_that_a_stall_has_kept_is_still_found_behind_very_many_later_ones() {
    let mut story = Story::with(Settings { park_from: Some(0), ..Settings::new(1) }, &[1]);
    send(&mut story, 1, 1);
    let late = take_verdicts(&mut story);
    for _ in 0..40 {
        story.0.inject_burst(ENTRY, vec![(Side::Inside, [2_u32, 0].as_bytes()); 500]);
        story.0.settle();
    }
    assert_eq!((left(&mut story).len(), story.0.engines[ENTRY].held()), (20_000, 1));
    [0, 0].into_iter().for_each(|at| story.0.deliver(&late[at]));
    assert_eq!(
        (left(&mut story), story.events(ENTRY, Event::VerdictsUnmatched)),
        (vec![(ENTRY, packet(1, 1, 1))], 1)
    );
}
