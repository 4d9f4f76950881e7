//! Rules 5 and 7: how a shard changes hands.

use std::time::Duration;

use keel_state::{Epoch, Settings, Standing};

use crate::counting::{NOTHING, SHARD, Story};

#[test]
fn a_new_owner_is_never_behind_a_packet_that_left() {
    let mut story = Story::new(&[1]);
    story.count(0, 7);
    story.0.settle();
    story.0.down.push(0);
    story.adopt(&[1, 2], 2, &[1, 2]);
    story.count(1, 7);
    story.0.settle();
    assert_eq!(story.emitted(), [[7, 1], [7, 2]]);
}

#[test]
fn survivors_come_to_have_the_new_owners_log_whichever_is_ahead() {
    // None of the three packets has left, so the new owner may have counted them or not.
    for (ahead, count) in [(1, 2), (2, 1)] {
        let mut story = Story::new(&[1, 2]);
        (0..3).for_each(|flow| story.count(0, flow));
        story.0.settle_with(|message| message.to == ahead);
        story.0.down.push(0);
        story.adopt(&[1, 2], 2, &[1, 2]);
        story.count(1, 2);
        story.run(20);
        assert_eq!(story.emitted(), [[2, count]]);
        assert_eq!(story.records(1), story.records(2));
    }
}

#[test]
fn a_planned_handover_loses_no_packet_and_keeps_both_copies() {
    let mut story = Story::new(&[1]);
    story.count(0, 7);
    story.0.engines[0].stop(story.0.now, SHARD, Epoch(1));
    story.count(0, 7);
    assert!(matches!(story.standing(0), Some(Standing::Owner { drained: false, .. })));
    story.0.settle();
    assert!(matches!(story.standing(0), Some(Standing::Owner { drained: true, .. })));
    assert_eq!(story.emitted(), [[7, 1]]);

    // The heir is the last to hear of it.
    story.adopt(&[0], 2, &[1, 0]);
    story.0.settle();
    assert_eq!((story.emitted(), story.standing(0)), (NOTHING.into(), Some(Standing::Complete)));
    story.adopt(&[1], 2, &[1, 0]);
    story.0.settle();
    assert_eq!(story.emitted(), [[7, 2]]);
    assert_eq!(story.records(0), story.records(1));
}

#[test]
fn a_handover_that_is_overdue_neither_stalls_the_shard_nor_loses_state() {
    let mut story = Story::new(&[1]);
    story.0.engines[0].stop(story.0.now, SHARD, Epoch(1));
    story.count(0, 7);
    story.run(150);
    assert_eq!(story.emitted(), [[7, 1]]);

    // This packet never leaves, and the old owner takes its change back.
    story.count(0, 7);
    story.adopt(&[1, 0], 2, &[1, 0]);
    story.count(1, 7);
    story.run(20);
    assert_eq!(story.emitted(), [[7, 2]]);
    assert_eq!(story.records(0), story.records(1));
}

#[test]
fn a_backup_that_joined_later_never_leaves_a_gap_between_the_survivors() {
    let mut story = Story::new(&[1]);
    story.0.down.push(1);
    story.count(0, 7);
    story.adopt(&[0, 2], 2, &[0, 1, 2]);
    story.run(20);

    story.0.down = vec![0];
    story.adopt(&[1, 2], 3, &[1, 2]);
    story.count(1, 8);
    story.run(20);
    assert_eq!(story.emitted(), [[8, 1]]);
    assert_eq!(story.records(1), story.records(2));
}

#[test]
fn an_owner_that_has_stopped_writes_nothing_and_is_drained_only_once_its_last_change_is_acknowledged() {
    let mut story = Story::with(Settings { verify_rate: 1_000_000, ..Settings::new(1) }, &[1]);
    let is_drained = |story: &Story| matches!(story.standing(0), Some(Standing::Owner { drained: true, .. }));
    story.insert(0, 7);
    story.0.engines[0].stop(story.0.now, SHARD, Epoch(1));
    assert!(!story.insert(0, 8));
    story.0.advance(Duration::ZERO);
    assert!(!is_drained(&story));
    story.run(10);
    assert!(is_drained(&story));
}

/// Each log then has batches of two epochs that the other lacks, and it takes two steps back to find what they share.
#[test]
fn two_nodes_that_took_turns_as_owner_without_hearing_each_other_come_to_have_one_log() {
    let mut story = Story::new(&[1]);
    for epoch in 2..=5 {
        let owner = (epoch + 1) % 2;
        story.0.in_flight.clear();
        story.adopt(&[0, 1], epoch, &[owner, 1 - owner]);
        (0..2).for_each(|_| story.count(owner, epoch as u32));
    }
    story.run(50);
    assert_eq!(story.emitted(), [[5, 1], [5, 2]]);
    assert_eq!(story.records(0), story.records(1));
}
