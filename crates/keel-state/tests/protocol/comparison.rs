//! Digests in the log: no alarm while copies agree, and one for every way in which they can be made not to.

use keel_state::{Event, Findings, Pass, Settings, ShardId, Slot};
use zerocopy::IntoBytes;

use crate::counting::{SHARD, Story};

/// One pass over the table takes about 100 ms.
fn story(backups: &[usize]) -> Story {
    Story::with(Settings { verify_rate: 100_000, ..Settings::new(1) }, backups)
}

fn findings(story: &Story, node: usize) -> Findings {
    story.0.engines[node].findings().next().expect("it is a backup")
}

/// Opens 600 flows. Node 2 is told that flow 300, in slot 300, has had 9 packets and not 1.
fn damage_one_record(story: &mut Story) {
    for flow in 0..600 {
        story.count(0, flow);
        for datagram in story.0.in_flight.iter_mut().filter(|datagram| datagram.to == 2) {
            let at = datagram.bytes.windows(8).rposition(|bytes| bytes == [300_u32, 1].as_bytes());
            at.into_iter().for_each(|at| datagram.bytes[at + 4] = 9);
        }
        story.0.settle();
    }
    assert_ne!(story.records(0), story.records(2));
}

#[test]
fn copies_agree_while_records_change_batches_are_lost_and_owners_fail() {
    let mut story = story(&[1]);
    let mut sent = 0;
    for millisecond in 0..1500 {
        if millisecond == 500 {
            story.0.down.push(0);
            story.adopt(&[1, 2], 2, &[1, 2]);
        }
        (0..5).for_each(|at| story.count(1, (millisecond * 37 + at * 1009) % 5000));
        story.0.settle_with(|_| {
            sent += 1;
            sent % 7 != 0
        });
        story.0.advance(std::time::Duration::from_millis(1));
    }
    for backup in [1, 2] {
        assert!(story.events(backup, Event::VerifyPasses) > 0);
        assert_eq!(story.events(backup, Event::VerifyDifferences), 0);
    }
}

#[test]
fn the_backup_that_differs_names_the_slots_until_it_is_the_same_again() {
    let mut story = story(&[1, 2]);
    damage_one_record(&mut story);
    story.run(150);
    assert_eq!(findings(&story, 1).differing, []);
    assert_eq!(findings(&story, 2).differing, [256..=511]);
    assert!(story.events(2, Event::VerifyDifferences) > 0);

    story.adopt(&[0, 1, 2], 2, &[0, 1]);
    story.run(5);
    story.let_kept_copies_go();
    story.adopt(&[0, 1, 2], 4, &[0, 1, 2]);
    let passes = story.events(2, Event::VerifyPasses);
    story.run(300);
    assert!(story.events(2, Event::VerifyPasses) > passes);
    assert_eq!(findings(&story, 2).differing, []);
}

#[test]
fn a_record_that_only_the_owner_has_is_a_difference() {
    let mut story = story(&[1]);
    story.count(0, 7);
    // The batch arrives with its number and no changes: their length and that of the fill are the last fields before them.
    let batch = &mut story.0.in_flight.back_mut().unwrap().bytes;
    batch.truncate(batch.len() - 16 - 4);
    batch.extend([0; 4]);
    story.run(150);
    assert_eq!(story.records(1), []);
    assert_eq!(findings(&story, 1).differing, [0..=255]);
}

#[test]
fn a_pass_that_is_asked_for_covers_the_whole_table_and_only_complete_copies() {
    let mut story = Story::new(&[1, 2]);
    damage_one_record(&mut story);
    story.run(100);
    assert_eq!(findings(&story, 2).differing, []);
    let pass = story.0.engines[0].verify(SHARD).unwrap();
    assert!(!findings(&story, 2).compared.covers(&pass));
    story.run(50);
    assert!(findings(&story, 2).compared.covers(&pass));
    assert_eq!(findings(&story, 2).differing, [256..=511]);

    story.adopt(&[0, 1, 3], 2, &[0, 1, 3]);
    assert!(!findings(&story, 1).compared.covers(&pass));
    assert_eq!(story.0.engines[0].verify(SHARD), None);
}

#[test]
fn a_rehearsal_leaves_no_trace() {
    let mut story = story(&[1]);
    (0..3).for_each(|flow| story.count(0, flow));
    story.0.settle();
    let (before, now) = (story.records(0), story.0.now);
    let rehearsed = story.0.engines[0].rehearse(now, SHARD, &[], |_, state| {
        let mut count = state.get(Slot(0));
        count.packets += 70_000;
        state.update(Slot(0), &count);
        state.remove(Slot(0));
        state.remove(Slot(1));
        count.flow = 9;
        state.insert(&count)
    });
    assert!(matches!(rehearsed, Some(Ok(Some(_)))));
    story.run(150);
    assert_eq!([story.records(0), story.records(1)], [&before[..]; 2]);
    assert_eq!(story.events(1, Event::VerifyDifferences), 0);
    story.emitted();
    story.count(0, 1);
    story.0.settle();
    assert_eq!(story.emitted(), [[1, 2]]);
}

#[test]
fn every_shard_has_its_turn() {
    let mut story = Story::with(Settings { verify_rate: 100_000, ..Settings::new(3) }, &[1]);
    for shard in [1, 2].map(ShardId) {
        (0..2).for_each(|node| story.0.adopt(node, shard, &story.1[0]));
    }
    story.run(400);
    let compared = story.0.engines[1].findings().filter(|found| !found.compared.digests.is_empty());
    assert_eq!(compared.count(), 3);
}

#[test]
fn what_was_found_against_one_owner_is_not_held_against_the_next() {
    let mut story = story(&[1, 2]);
    damage_one_record(&mut story);
    story.run(150);
    story.adopt(&[2], 2, &[1, 2]);
    assert_eq!(findings(&story, 2).differing, []);
}

#[test]
fn a_pass_and_what_it_has_found_outlast_new_epochs_with_the_same_holders() {
    // An owner that misses an epoch has to recover.
    for first_to_hear in [&[0, 1, 2][..], &[1, 2]] {
        let mut story = Story::new(&[1, 2]);
        damage_one_record(&mut story);
        let pass = story.0.engines[0].verify(SHARD).unwrap();
        story.run(10);
        story.adopt(first_to_hear, 2, &[0, 1, 2]);
        story.adopt(&[0, 1, 2], 3, &[0, 1, 2]);
        assert_eq!(findings(&story, 2).differing, [256..=511]);
        assert!(findings(&story, 2).compared.digests.end < pass.digests.end, "the pass was too short");
        story.run(50);
        for backup in [1, 2] {
            let compared = findings(&story, backup).compared;
            assert!(
                compared.covers(&Pass { epoch: compared.epoch, ..pass.clone() }),
                "{compared:?} {first_to_hear:?}"
            );
        }
    }
}
