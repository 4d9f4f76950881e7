//! A full queue drops packets, counts them, and recovers.

use keel_state::{Event, Settings};

use crate::counting::{IDLE, NOTHING, Story};

fn overfill(settings: Settings, full: Event) {
    let mut story = Story::with(settings, &[1]);
    story.0.down.push(1);
    (0..1000).for_each(|flow| story.count(0, flow));
    story.run(20);
    assert_eq!(story.emitted(), NOTHING);

    story.0.down.clear();
    story.run(20);
    let released = story.emitted().len();
    assert!((1..1000).contains(&released));
    assert_eq!(released as u64 + story.events(0, full), 1000);
    assert_eq!(story.records(1).len(), released, "a packet that was dropped changed nothing");
    story.count(0, 0);
    story.0.settle();
    assert_eq!(story.emitted(), [[0, 2]]);
}

#[test]
fn the_gate_is_bounded() {
    overfill(Settings { held_bytes: 1000, ..Settings::new(1) }, Event::DropGateFull);
}

#[test]
fn the_log_is_bounded() {
    overfill(Settings { log_bytes: 4000, ..Settings::new(1) }, Event::DropLogFull);
}

#[test]
fn a_mass_expiry_leaves_room_in_the_log_for_packets() {
    let mut story = Story::with(Settings { log_bytes: 40_000, ..Settings::new(1) }, &[1]);
    for flow in 0..5000 {
        story.count(0, flow);
        story.0.settle();
    }
    story.emitted();
    story.0.down.push(1);
    story.0.advance(2 * IDLE);
    story.run(100);
    story.count(0, 5000);
    story.0.down.clear();
    story.run(100);
    assert_eq!((story.emitted(), story.records(1).len()), (vec![[5000, 1]], 1));
}
