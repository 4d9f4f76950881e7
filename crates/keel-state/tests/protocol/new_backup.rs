//! Rule 8: the second copy.

use std::time::Duration;

use keel_state::{Epoch, Event, Settings, Standing};

use crate::counting::{NOTHING, SHARD, Story};

fn with_flows() -> Story {
    let mut story = Story::new(&[1]);
    for flow in 0..5000 {
        story.count(0, flow);
        story.0.settle();
    }
    story.emitted();
    story.0.down.push(1);
    story
}

#[test]
fn traffic_does_not_wait_for_the_copy_and_takes_its_own_state_along() {
    let mut story = with_flows();
    story.adopt(&[0, 2], 2, &[0, 2]);
    story.read(0, 4998);
    story.count(0, 4999);
    story.0.settle();
    assert_eq!(story.emitted(), [[4998, 1], [4999, 2]]);
    assert_eq!(story.standing(2), Some(Standing::Filling));
    assert!(story.records(2).ends_with(&story.records(0)[4998..]));

    story.0.finish_work();
    assert_eq!(story.standing(2), Some(Standing::Complete));
    assert_eq!(story.records(0), story.records(2));
}

#[test]
fn packets_that_waited_for_the_old_backup_are_not_released_by_the_new() {
    let mut story = with_flows();
    (0..100).for_each(|_| story.count(0, 4999));
    story.adopt(&[0, 2], 2, &[0, 2]);
    story.run(50);
    assert_eq!(story.emitted(), NOTHING);
    assert_eq!(story.records(0), story.records(2));
}

#[test]
fn a_backup_whose_missing_log_is_gone_starts_empty() {
    let mut story = with_flows();
    story.adopt(&[0, 2], 2, &[0, 2]);
    story.count(0, 7);
    story.0.finish_work();
    story.0.down.clear();
    story.adopt(&[1, 0], 3, &[0, 1]);
    story.0.settle();
    assert_eq!((story.records(1), story.standing(1)), (vec![], Some(Standing::Filling)));
    story.0.finish_work();
    assert_eq!(story.records(0), story.records(1));
}

#[test]
fn a_partial_copy_never_leads() {
    let mut story = with_flows();
    story.adopt(&[0, 2], 2, &[0, 2]);
    story.run(2);
    story.adopt(&[2, 3], 3, &[2, 3]);
    story.count(2, 4999);
    story.run(50);
    assert_eq!(story.emitted(), NOTHING);
}

#[test]
fn a_copy_that_was_given_up_is_not_completed_by_late_batches() {
    let mut story = Story::new(&[1]);
    story.forget_first_batch();
    story.adopt(&[0, 2], 2, &[0, 2]);
    story.0.settle();
    story.0.advance(Duration::from_millis(1));
    story.0.engines[2].abandon(SHARD, Epoch(2));
    story.run(20);
    assert_eq!(story.standing(2), Some(Standing::LogOnly));
}

#[test]
fn a_backup_that_has_every_record_is_not_complete_until_it_could_find_them() {
    let mut story = with_flows();
    story.adopt(&[0, 2], 2, &[0, 2]);
    story.0.settle();
    // After this the clock stands still, so only the owner's spare time moves the copy on.
    story.0.advance(Duration::from_millis(250));
    for _ in 0..100 {
        story.0.engines[0].copy_in_spare_time(story.0.now, Duration::from_micros(100));
        story.0.advance(Duration::ZERO);
        story.0.settle();
    }
    assert_eq!(story.records(0), story.records(2));
    assert_eq!(story.standing(2), Some(Standing::Filling));

    story.0.finish_work();
    story.adopt(&[2, 3], 3, &[2, 3]);
    story.0.settle();
    story.count(2, 4999);
    story.0.settle();
    assert_eq!(story.emitted(), [[4999, 2]]);
}

#[test]
fn the_owner_learns_that_a_backup_is_complete_even_if_its_word_is_lost() {
    let mut story = with_flows();
    story.adopt(&[0, 2], 2, &[0, 2]);
    while story.standing(2) != Some(Standing::Complete) {
        story.0.settle();
        story.0.advance(Duration::from_millis(1));
    }
    story.0.in_flight.clear();
    let sealed = story.events(0, Event::BatchesSealed);
    story.run(20);
    assert!(matches!(story.standing(0), Some(Standing::Owner { complete_backups: 1, .. })));
    assert_eq!(story.events(0, Event::BatchesSealed), sealed, "it took another batch to find out");
}

#[test]
fn spare_time_goes_to_a_new_copy_only_once_a_short_stall_would_have_ended() {
    let mut story = with_flows();
    story.adopt(&[0, 2], 2, &[0, 2]);
    let mut copied_in_spare_time_after = |millis| {
        story.0.advance(Duration::from_millis(millis));
        story.0.settle();
        let before = story.events(0, Event::RecordsCopied);
        story.0.engines[0].copy_in_spare_time(story.0.now, Duration::from_micros(100));
        story.events(0, Event::RecordsCopied) - before
    };
    assert_eq!([1, 150].map(&mut copied_in_spare_time_after), [0, 0]);
    assert!(copied_in_spare_time_after(100) > 0);
}

#[test]
fn a_copy_in_spare_time_yields_to_batches_of_packets_but_not_at_once_to_its_own() {
    let batches_until_it_yields = |packets_in_step: u32, spare| {
        let mut story = with_flows();
        story.adopt(&[0, 2], 2, &[0, 2]);
        story.0.settle();
        story.0.advance(Duration::from_millis(250));
        // Each acknowledgement opens the copy's window further.
        for _ in 0..10 {
            story.count(0, 0);
            story.0.settle();
        }
        let sealed = story.events(0, Event::BatchesSealed);
        loop {
            let (copied, outstanding) =
                (story.events(0, Event::RecordsCopied), story.events(0, Event::BatchesSealed) - sealed);
            story.0.engines[0].copy_in_spare_time(story.0.now, Duration::from_micros(spare));
            (0..packets_in_step).for_each(|_| story.count(0, 0));
            story.0.advance(Duration::ZERO);
            if story.events(0, Event::RecordsCopied) == copied {
                return outstanding;
            }
        }
    };
    assert_eq!(batches_until_it_yields(1, 1), 4);
    assert_eq!(batches_until_it_yields(0, 8), 6);
}

#[test]
fn the_owner_says_which_of_its_backups_is_complete_once_that_has_a_batch_of_the_epoch() {
    let mut story = with_flows();
    story.0.down.clear();
    story.adopt(&[0, 1, 2], 2, &[0, 2, 1]);
    story.0.settle_with(|message| message.to == 0);
    assert!(matches!(story.standing(0), Some(Standing::Owner { complete_backups: 0, .. })));
    story.0.down.push(2);
    story.run(20);
    assert!(matches!(story.standing(0), Some(Standing::Owner { complete_backups: 0b10, .. })));
}

#[test]
fn a_batch_that_was_undone_is_not_sent_in_place_of_the_next_with_its_number() {
    let mut story = with_flows();
    story.0.down.clear();
    story.adopt(&[0], 2, &[0, 1]);
    (0..6).for_each(|flow| story.count(0, flow));
    story.0.in_flight.clear();
    story.adopt(&[0, 1], 3, &[1, 0]);
    story.0.settle();
    story.adopt(&[0, 2], 4, &[0, 2]);
    (10..16).for_each(|flow| story.count(0, flow));
    story.0.finish_work();
    assert_eq!(story.records(0), story.records(2));
}

#[test]
fn the_copy_keeps_to_the_size_of_a_message() {
    for message_bytes in 150..170 {
        let mut story = Story::with(Settings { message_bytes, ..Settings::new(1) }, &[1]);
        (0..100).for_each(|flow| story.count(0, flow));
        story.forget_first_batch();
        story.adopt(&[0, 2], 2, &[0, 2]);
        for _ in 0..20 {
            story.0.advance(Duration::from_millis(1));
            story.0.settle_with(|message| message.bytes.len() <= message_bytes);
        }
        assert_eq!(story.records(0), story.records(2));
    }
}
