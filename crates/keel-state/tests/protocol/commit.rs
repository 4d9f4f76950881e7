//! Rules 1 to 3, and 10: when a packet may leave.

use std::time::Duration;

use keel_state::Event;

use crate::counting::{NOTHING, Story};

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
