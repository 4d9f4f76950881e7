//! Which entries an engine adopts, what it keeps under them, and what it reports (rules 11 and 12).

use keel_state::testing::{first_entry, member, next_entry};
use keel_state::*;

use crate::counting::{NOTHING, SHARD, Story, Wire};

/// Epochs from 1 on, each with so many holders of its own.
fn past(holders: &[usize]) -> Vec<PastEpoch> {
    let mut members = (10..).map(member);
    let epoch = |(&count, epoch)| PastEpoch { epoch, holders: members.by_ref().take(count).collect() };
    holders.iter().zip((1..).map(Epoch)).map(epoch).collect()
}

/// Node 0 has counted one packet of flow 7, and node 1 has it too.
fn with_flow() -> Story {
    let mut story = Story::new(&[1]);
    story.count(0, 7);
    story.0.settle();
    story.emitted();
    story
}

#[test]
fn an_entry_that_is_not_newer_or_not_well_formed_is_ignored() {
    let largest = Entry { epoch: Epoch(9), past: past(&[5; 6]), ..first_entry(&[0, 1]) };
    let restarted = Member { incarnation: 2, ..member(0) };
    let mut story = Story::new(&[1]);
    let adopted = |story: &Story| story.0.engines[0].standings().next().unwrap().epoch;
    for entry in [
        first_entry(&[1, 0]),
        Entry { backups: Vec::new(), ..largest.clone() },
        Entry { backups: (1..=MAX_BACKUPS + 1).map(member).collect(), past: Vec::new(), ..largest.clone() },
        Entry { backups: vec![restarted], ..largest.clone() },
        Entry { epoch: Epoch(6), ..largest.clone() },
        Entry { past: past(&[MAX_BACKUPS + 2]), ..largest.clone() },
        Entry { past: past(&[5, 5, 5, 5, 5, 5, 1]), ..largest.clone() },
    ] {
        story.0.adopt(0, SHARD, &entry);
        assert_eq!(adopted(&story), Epoch(1), "{entry:?}");
        assert!(matches!(story.standing(0), Some(Standing::Owner { .. })));
    }
    story.0.adopt(0, SHARD, &largest);
    assert_eq!(adopted(&story), Epoch(9));
}

#[test]
fn a_node_that_is_no_longer_listed_gives_up_its_copy() {
    let mut story = with_flow();
    story.adopt(&[0, 1, 2], 2, &[0, 2]);
    story.0.finish_work();
    story.let_kept_copies_go();
    assert!(story.standing(1).is_none() && story.0.engines[1].store(SHARD).is_none());
}

#[test]
fn an_owner_with_no_copy_stays_closed() {
    let mut story = with_flow();
    let entry = Entry { past: Vec::new(), ..next_entry(&story.1[0], &[2, 3]) };
    [2, 3].into_iter().for_each(|node| story.0.adopt(node, SHARD, &entry));
    story.count(2, 7);
    story.run(20);
    assert_eq!((story.emitted(), story.standing(2)), (NOTHING.into(), Some(Standing::LogOnly)));
}

#[test]
fn a_shard_that_starts_afresh_forwards_nothing_until_its_ports_have_rested() {
    let mut story = with_flow();
    let afresh =
        Entry { epoch: Epoch(2), cause: Cause::Afresh, losses: 1, opens_at_ms: 100, ..first_entry(&[0, 1]) };
    [0, 1].into_iter().for_each(|node| story.0.adopt(node, SHARD, &afresh));
    story.run(99);
    story.count(0, 7);
    story.run(1);
    story.count(0, 7);
    story.run(1);
    assert_eq!((story.emitted(), story.events(0, Event::DropShardResting)), (vec![[7, 1]], 1));
}

#[test]
fn a_copy_from_before_a_loss_is_given_up_by_a_node_that_missed_the_entry_which_said_so() {
    let mut story = with_flow();
    let later = Entry { epoch: Epoch(3), cause: Cause::Move, losses: 1, ..first_entry(&[2, 1]) };
    story.0.adopt(1, SHARD, &later);
    assert_eq!(story.standing(1), Some(Standing::Filling));
}

#[test]
fn each_change_of_standing_is_reported_once() {
    let mut story = Story::new(&[1]);
    let (engine, now) = (&mut story.0.engines[2], story.0.now);
    engine.adopt(now, SHARD, &next_entry(&story.1[0], &[0, 2]));
    let filling = Report { shard: SHARD, epoch: Epoch(2), standing: Standing::Filling };
    for expected in [&[filling][..], &[]] {
        engine.flush(now, &mut Wire::default());
        assert_eq!(Vec::from_iter(engine.poll_report()), expected);
    }
}

#[test]
fn a_report_shows_a_copy_to_be_complete_only_if_nothing_can_have_left_without_it_since() {
    let shows = |entry: &Entry, epoch, standing| {
        Report { shard: SHARD, epoch: Epoch(epoch), standing }.is_complete_under(entry, member(1))
    };
    // Node 1 is a backup in epochs 1, 3 and 4.
    let [replaced, readmitted, last] = [&[0, 2][..], &[0, 1], &[0, 1, 3]];
    let entry =
        [replaced, readmitted, last].iter().fold(first_entry(&[0, 1]), |old, new| next_entry(&old, new));
    assert_eq!(
        [1, 2, 3, 4].map(|epoch| shows(&entry, epoch, Standing::Complete)),
        [false, false, true, true]
    );
    assert!(!shows(&entry, 4, Standing::Kept));
    let afresh = Entry { cause: Cause::Afresh, past: Vec::new(), ..entry };
    assert_eq!([3, 4].map(|epoch| shows(&afresh, epoch, Standing::Complete)), [false, true]);
}
