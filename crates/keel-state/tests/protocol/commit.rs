//! Rules 1 to 3, and 10: when a packet may leave.

use std::time::Duration;

use keel_state::testing::member;
use keel_state::{Event, Exit, Settings, Side};

use crate::counting::{NOTHING, SHARD, Story, Wire};

#[test]
fn a_packet_waits_for_every_backup() {
    let mut story = Story::new(&[1, 2]);
    story.count(0, 7);
    story.0.settle_with(|message| message.to != 2);
    assert_eq!(story.emitted(), NOTHING);
    story.run(10);
    assert_eq!(story.emitted(), [[7, 1]]);
}

#[test]
fn a_packet_that_changes_nothing_waits_too() {
    let mut story = Story::new(&[1]);
    story.read(0, 7);
    assert_eq!(story.emitted(), NOTHING);
    story.0.settle();
    assert_eq!(story.emitted(), [[7, 0]]);
}

#[test]
fn a_packet_at_the_wrong_node_is_handed_off() {
    let mut story = Story::new(&[1]);
    story.count(3, 7);
    story.0.settle();
    assert_eq!(story.emitted(), [[7, 1]]);
}

#[test]
fn lost_repeated_and_reordered_messages_change_nothing_but_the_time() {
    let mut story = Story::new(&[1]);
    let mut turn = 0;
    for _ in 0..100 {
        (0..5).for_each(|_| story.count(0, 7));
        let messages: Vec<_> = story.0.in_flight.drain(..).collect();
        for message in messages.iter().rev() {
            turn += 1;
            (0..turn % 3).for_each(|_| story.0.deliver(message));
        }
        story.0.advance(Duration::from_millis(1));
    }
    story.run(50);
    assert_eq!(story.emitted(), (1..=500).map(|packets| [7, packets]).collect::<Vec<_>>());
    assert_eq!(story.records(0), story.records(1));
}

#[test]
fn an_acknowledgement_that_comes_too_late_releases_nothing() {
    let mut story = Story::new(&[1]);
    story.count(0, 7);
    story.0.advance(Duration::from_secs(1));
    story.0.settle();
    assert_eq!(story.emitted(), NOTHING);
    assert_eq!(story.events(0, Event::DropStale), 1);
}

#[test]
fn an_owner_that_was_replaced_without_knowing_emits_nothing() {
    let mut story = Story::new(&[1]);
    story.adopt(&[1, 2], 2, &[1, 2]);
    story.count(0, 7);
    story.read(0, 8);
    story.run(100);
    assert_eq!(story.emitted(), NOTHING);
    assert_eq!(story.records(1), []);
}

#[test]
fn a_batch_that_comes_again_takes_back_nothing_that_has_left_since() {
    let (mut story, mut batches) = (Story::unadopted(Settings::new(1), &[0, 1]), Vec::new());
    story.adopt(&[0, 1], 1, &[0, 1]);
    for _ in 0..3 {
        (0..2).for_each(|_| story.count(0, 7));
        story.0.settle_with(|message| {
            batches.extend((message.to == 1).then(|| message.clone()));
            true
        });
    }
    for batch in &batches {
        story.0.deliver(batch);
        assert_eq!(story.records(1), story.records(0));
    }
}

#[test]
fn an_acknowledgement_releases_at_once_and_the_wire_is_told_how_long_it_may_take() {
    let mut story = Story::new(&[1]);
    story.run(10);
    let now = story.0.now;
    story.0.engines[0].transact(now, SHARD, |_, state| state.emit(Exit::Wire(Side::Inside), b"made here"));
    story.count(0, 7);
    let batch = story.0.in_flight.pop_back().unwrap();
    story.0.deliver(&batch);
    let acknowledgement = story.0.in_flight.pop_back().unwrap();

    let (owner, mut wire) = (&mut story.0.engines[0], Wire::default());
    assert_eq!(owner.held(), 2);
    let _ = owner.sort(now, [(member(1), &acknowledgement.bytes[..])], &mut wire);
    owner.release(now, &mut wire);
    assert_eq!((wire.stale_at, owner.held()), (vec![now + Settings::new(1).hold; 2], 0));
}

#[test]
fn a_mark_is_committed_only_when_the_backups_have_what_came_before_it_and_only_in_its_epoch() {
    let mut story = Story::new(&[1]);
    story.insert(0, 7);
    let mark = story.0.engines[0].mark(SHARD).unwrap();
    assert_eq!(story.0.engines[0].has_committed(mark), Some(false));
    story.run(2);
    assert_eq!(story.0.engines[0].has_committed(mark), Some(true));
    story.adopt(&[0, 1], 2, &[0, 1]);
    assert_eq!(story.0.engines[0].has_committed(mark), None);
}

#[test]
fn an_owner_whose_batch_is_lost_asks_for_a_round_long_before_the_packet_is_stale() {
    let mut story = Story::new(&[1]);
    story.count(0, 7);
    assert!(story.0.engines[0].deadline() <= story.0.now + Settings::new(1).hold / 10);
}

#[test]
fn an_owner_that_was_replaced_unawares_commits_no_mark_even_if_it_changed_nothing() {
    let mut story = Story::new(&[1]);
    story.run(2);
    let mark = story.0.engines[0].mark(SHARD).unwrap();
    story.run(2);
    assert_eq!(story.0.engines[0].has_committed(mark), Some(true));
    story.adopt(&[1, 2], 2, &[1, 2]);
    let mark = story.0.engines[0].mark(SHARD).unwrap();
    story.run(10);
    assert_eq!(story.0.engines[0].has_committed(mark), Some(false));
}
