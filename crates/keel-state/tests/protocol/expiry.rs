//! Rule 9: only the owner expires state, and never early.

use std::time::Duration;

use crate::counting::{IDLE, Story};

#[test]
fn a_deadline_carries_across_a_takeover() {
    let mut story = Story::new(&[1]);
    story.0.advance(Duration::from_secs(1000));
    story.count(0, 7);
    story.0.settle();
    story.0.down.push(0);
    story.0.advance(IDLE / 2);
    story.adopt(&[1, 2], 2, &[1, 2]);
    story.run(IDLE.as_millis() as u64 / 2);
    assert_eq!(story.records(1).len(), 1);
    story.run(1000);
    assert_eq!((story.records(1), story.records(2)), (vec![], vec![]));
}

#[test]
fn a_backup_expires_nothing_by_itself() {
    let mut story = Story::new(&[1]);
    story.count(0, 7);
    story.0.settle();
    story.0.down.push(0);
    story.0.advance(10 * IDLE);
    story.run(10);
    assert_eq!(story.records(1).len(), 1);
}

#[test]
fn a_jump_of_the_backups_clock_is_forgotten_at_the_next_batch() {
    let mut story = Story::new(&[1]);
    story.count(0, 7);
    story.0.settle();
    story.count(0, 8);
    // The owner has sent its last batch, and never sees the later time.
    story.0.now = story.0.now + 10 * IDLE;
    story.0.settle_with(|datagram| datagram.to == 1);
    story.0.down.push(0);
    story.adopt(&[1, 2], 2, &[1, 2]);
    story.run(IDLE.as_millis() as u64 / 2);
    assert_eq!(story.records(1).len(), 2);
}
