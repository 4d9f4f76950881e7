//! Rules 7 and 12 to 14: a holder that was replaced keeps its copy, catches up by difference, and can save the shard.

use keel_state::testing::{member, next_entry};
use keel_state::{Entry, Epoch, Event, Settings, Standing};

use crate::counting::{NOTHING, SHARD, Story};

const FLOWS: u32 = 5000;

/// Node 0 owns [`FLOWS`] flows of one packet each, and node 1 backs them up. A new copy takes seconds.
fn with_flows() -> Story {
    let mut story = Story::with(Settings { copy_rate: 1000, log_bytes: 10_000, ..Settings::new(1) }, &[1]);
    send(&mut story, 0, 0..FLOWS);
    story
}

/// Sends packets one by one, and checks that each leaves.
fn send(story: &mut Story, owner: usize, flows: impl Iterator<Item = u32>) {
    for flow in flows {
        story.count(owner, flow);
        story.0.settle();
        assert_eq!(story.emitted().len(), 1, "flow {flow}");
    }
}

/// Node 1 stalls, node 2 takes its place, and flows 0 to 99 have a second packet.
fn with_stalled_backup() -> Story {
    let mut story = with_flows();
    story.0.down = vec![1];
    story.adopt(&[0, 2], 2, &[0, 2]);
    send(&mut story, 0, 0..100);
    story
}

/// Checks that `owner` serves, and has both a flow that changed during the stall and one that did not.
fn assert_recovered(story: &mut Story, owner: usize) {
    story.run(20);
    [99, FLOWS - 1].into_iter().for_each(|flow| story.count(owner, flow));
    story.run(5);
    assert_eq!(story.emitted(), [[99, 3], [FLOWS - 1, 2]]);
    assert_eq!(story.records(owner).len(), FLOWS as usize);
}

#[test]
fn a_stalled_backup_saves_the_shard_whether_it_returns_before_the_crash_or_after() {
    for returns_first in [true, false] {
        let mut story = with_stalled_backup();
        if returns_first {
            story.0.down.clear();
            story.adopt(&[1], 2, &[0, 2]);
            story.run(5);
        }
        story.0.down = vec![0];
        story.adopt(&[1, 2], 3, &[1, 2]);
        assert_recovered(&mut story, 1);
    }
}

#[test]
fn a_stalled_owner_takes_back_what_it_never_released_and_saves_the_shard() {
    let mut story = with_flows();
    [99, FLOWS - 1, FLOWS].into_iter().for_each(|flow| story.count(0, flow));
    story.0.in_flight.clear();
    story.0.down = vec![0];
    story.adopt(&[1, 2], 2, &[1, 2]);
    send(&mut story, 1, 0..100);
    story.0.down = vec![1];
    story.adopt(&[0, 2], 3, &[0, 2]);
    assert_recovered(&mut story, 0);
    assert_eq!(story.events(0, Event::BatchesUndone), 3);
}

#[test]
fn an_expiry_that_was_never_committed_is_undone() {
    let mut story = with_flows();
    let before = story.records(0);
    story.0.down = vec![1, 2, 3];
    story.0.advance(crate::counting::IDLE * 2);
    assert!(story.records(0).len() < before.len());
    story.0.in_flight.clear();
    story.0.down.clear();
    story.adopt(&[1, 0], 2, &[1, 0]);
    story.0.settle();
    assert_eq!(story.records(0), before);
}

#[test]
fn a_kept_copy_never_serves_on_its_own_word() {
    let mut story = with_stalled_backup();
    story.0.down = vec![0, 2];
    story.adopt(&[1, 3], 3, &[1, 3]);
    story.count(1, 99);
    story.run(300);
    assert_eq!(story.emitted(), NOTHING);
    // The entry lists nodes 1, 3, 0 and 2, and the last two have not answered.
    assert_eq!(story.standing(1), Some(Standing::Recovering { awaited: 0b1100 }));

    story.0.down = vec![0];
    story.adopt(&[2], 3, &[1, 3]);
    assert_recovered(&mut story, 1);
}

#[test]
fn the_log_passes_from_one_filling_backup_to_the_next() {
    let mut story = with_stalled_backup();
    story.0.down = vec![1, 2];
    story.adopt(&[0, 3], 3, &[0, 3]);
    send(&mut story, 0, 100..101);
    story.0.down = vec![0, 2];
    story.adopt(&[1, 3], 4, &[1, 3]);
    assert_recovered(&mut story, 1);
}

#[test]
fn a_backup_that_became_complete_needs_none_of_the_earlier_holders() {
    let mut story = with_stalled_backup();
    story.run(6000);
    story.0.down = vec![0, 1];
    story.adopt(&[2, 3], 3, &[2, 3]);
    assert_recovered(&mut story, 2);
}

#[test]
fn a_backup_that_abandons_its_table_keeps_its_log() {
    let mut story = with_stalled_backup();
    story.0.down = vec![0];
    story.0.engines[2].abandon(SHARD, Epoch(2));
    story.adopt(&[1, 2], 3, &[1, 2]);
    assert_recovered(&mut story, 1);
}

#[test]
fn a_backup_that_was_readmitted_and_is_still_behind_asks_before_it_serves() {
    let mut story = with_stalled_backup();
    story.0.down = vec![0];
    story.adopt(&[1, 2], 3, &[0, 1]);
    assert_eq!(story.standing(1), Some(Standing::Kept));
    story.adopt(&[1, 2], 4, &[1, 2]);
    assert_recovered(&mut story, 1);
}

#[test]
fn a_kept_copy_catches_up_with_only_what_changed_and_held_packets_survive_its_return() {
    let mut story = with_stalled_backup();
    story.0.down.clear();
    story.adopt(&[1], 2, &[0, 2]);
    let mut bytes = 0;
    story.0.settle_with(|message| {
        bytes += if message.to == 1 { message.bytes.len() } else { 0 };
        true
    });
    assert!(bytes < 100 * 64, "100 changes took {bytes} bytes");
    assert_eq!(story.records(1), story.records(0));
    assert!(matches!(
        story.standing(0),
        Some(Standing::Owner { complete_backups: 0, caught_up_kept: 1, .. })
    ));

    story.count(0, 7);
    story.adopt(&[0, 1, 2], 3, &[0, 1]);
    story.0.settle();
    assert_eq!(story.emitted(), [[7, 3]]);
    assert!(matches!(story.standing(0), Some(Standing::Owner { complete_backups: 1, .. })));
}

#[test]
fn a_table_that_is_about_to_be_discarded_does_not_count_as_complete() {
    let mut story = with_stalled_backup();
    story.run(6000);
    story.0.down.clear();
    story.adopt(&[1, 0], 3, &[0, 1]);
    story.0.settle();
    assert_eq!(story.events(1, Event::CopiesDiscarded), 1);
    assert!(matches!(story.standing(0), Some(Standing::Owner { complete_backups: 0, .. })));
}

#[test]
fn a_recovering_owner_takes_batches_from_one_source_at_a_time() {
    // Node 0 has a long tail of epoch 1 that nobody else has. Node 2 has epoch 2, and node 3 fetches.
    let mut story = Story::new(&[1, 3]);
    story.forget_first_batch();
    story.0.down = vec![1, 2, 3];
    (0..8).for_each(|flow| story.count(0, flow));
    story.0.in_flight.clear();
    story.0.down = vec![0, 3];
    story.adopt(&[1, 2], 2, &[1, 2]);
    send(&mut story, 1, 100..200);
    story.0.down = vec![1];
    story.adopt(&[0, 2, 3], 3, &[3, 2]);
    // Node 0 answers first, and what it sends is held up until node 3 has begun to fetch from node 2.
    let mut late = Vec::new();
    story.0.settle_with(|message| {
        let is_batch = message.bytes[0] == 1;
        late.extend((message.from == 0 && is_batch).then(|| message.clone()));
        message.from == 0 && !is_batch || message.to == 0
    });
    assert!(!late.is_empty());
    for _ in 0..20 {
        story.0.advance(std::time::Duration::from_millis(5));
        for message in std::mem::take(&mut story.0.in_flight) {
            story.0.deliver(&message);
            late.iter().for_each(|batch| story.0.deliver(batch));
        }
    }
    story.run(10);
    story.count(3, 199);
    story.run(5);
    assert_eq!(story.emitted(), [[199, 2]]);
}

#[test]
fn a_recovering_owner_goes_back_to_a_source_that_it_has_overtaken_on_another_branch() {
    // Node 3 misses far more than a window of epoch 2. Node 0 has a tail of that epoch, and node 2 has epoch 3 in its place.
    let mut story = Story::new(&[1, 3]);
    story.forget_first_batch();
    story.0.down = vec![3];
    story.adopt(&[0, 1, 2], 2, &[0, 1, 2]);
    for flow in 0..2000 {
        story.count(0, flow);
        story.0.settle();
    }
    story.count(0, 1999);
    story.0.in_flight.clear();
    story.0.down = vec![0, 3];
    story.adopt(&[1, 2], 3, &[1, 2]);
    story.0.settle();
    story.emitted();
    // Node 2 begins to send its log, and stalls. Meanwhile node 3 fetches all of node 0's.
    story.0.down = vec![1];
    story.adopt(&[0, 2, 3], 4, &[3, 2]);
    story.0.settle_with(|message| message.from != 0 && !(message.from == 2 && message.bytes[0] == 1));
    story.0.down = vec![1, 2];
    story.run(100);
    let end = |story: &Story, node: usize| story.0.engines[node].progress(SHARD).unwrap().end;
    assert_eq!(end(&story, 3), end(&story, 0));

    story.0.down = vec![1];
    story.run(100);
    story.count(3, 1999);
    story.run(5);
    assert_eq!(story.emitted(), [[1999, 2]]);
}

#[test]
fn a_recovering_owner_can_go_back_to_a_source_after_another_has_changed_its_log() {
    // Node 0 has eight batches that node 3 lacks. Node 1 got half of them, and went on in epoch 2 with node 2.
    let mut story = Story::new(&[1, 3]);
    story.forget_first_batch();
    for flow in 0..8 {
        story.count(0, flow);
        story.0.settle_with(|message| message.to == 1 && flow < 4);
    }
    story.0.down = vec![0, 3];
    story.adopt(&[1, 2], 2, &[1, 2]);
    send(&mut story, 1, 100..101);
    story.0.down = vec![1];
    story.adopt(&[0, 2, 3], 3, &[3, 2]);
    // Node 2 is asked first, but its batches are lost. Then it falls silent, and node 3 turns to node 0.
    story.0.settle_with(|message| !(message.from == 2 && message.bytes[0] == 1));
    story.0.down = vec![1, 2];
    story.run(50);
    assert_eq!(story.records(3), story.records(0));
    story.0.down = vec![1];
    story.run(50);
    story.count(3, 100);
    story.run(5);
    assert_eq!(story.emitted(), [[100, 2]]);
}

#[test]
fn a_source_sends_again_what_a_recovering_owner_had_acknowledged_and_then_undid() {
    // Node 0 has eight batches that node 3 lacks, and then epoch 3. Node 1 has two of them, and then epoch 2.
    let mut story = Story::new(&[1, 3]);
    story.forget_first_batch();
    for flow in 0..8 {
        story.count(0, flow);
        story.0.settle_with(|message| message.to == 1 && flow < 2);
    }
    story.adopt(&[1], 2, &[1, 2]);
    story.0.down = vec![1, 3];
    story.adopt(&[0, 2], 3, &[0, 2]);
    story.0.settle_with(|message| message.to == 0);
    story.0.down = vec![1, 2];
    story.adopt(&[0, 3], 4, &[3, 0]);
    // Node 3 gets six from node 0, turns to node 1 when that falls silent, and so undoes four.
    let mut batches = 0;
    story.0.settle_with(|message| {
        batches += usize::from(message.from == 0 && message.bytes[0] == 1);
        message.from != 0 || batches <= 6
    });
    story.0.down = vec![0, 2];
    story.adopt(&[1], 4, &[3, 0]);
    story.run(50);
    assert_eq!(story.events(3, Event::BatchesUndone), 4);
    story.0.down = vec![1, 2];
    story.run(50);
    story.emitted();
    story.count(3, 7);
    story.run(5);
    assert_eq!(story.emitted(), [[7, 2]]);
}

#[test]
fn at_the_bound_packets_are_dropped_and_the_copy_hurries_until_the_shard_is_protected() {
    let mut story = with_stalled_backup();
    let retained = |story: &Story, node: usize| story.0.engines[node].progress(SHARD).unwrap().retained_bytes;
    // No time passes, so the copy makes no progress.
    for _ in 0..2000 {
        story.count(0, 7);
        story.0.settle();
    }
    let (released, dropped) = (story.emitted().len() as u64, story.events(0, Event::DropRetainedLogFull));
    assert!(dropped > 0 && released + dropped == 2000, "{released} left and {dropped} were dropped");
    let table_bytes = 10_000 * size_of::<crate::counting::Count>();
    for node in [0, 2] {
        assert!((table_bytes - 200..table_bytes + 200).contains(&retained(&story, node)));
    }
    let says_so = |story: &Story| story.0.engines[0].liveness(story.0.now).any(|copy| copy.retained_log_full);
    assert!(says_so(&story));
    // At its usual pace the copy would take five seconds. No change of the map is needed.
    story.run(50);
    assert!(!says_so(&story));
    assert_eq!(retained(&story, 0), 0);
    send(&mut story, 0, (0..100).map(|_| 7));
    assert!(retained(&story, 2) < 200);
}

/// There was no complete backup to keep, so the one crash would lose whatever had left.
#[test]
fn a_new_shard_releases_nothing_before_a_backup_is_complete() {
    for is_replaced in [false, true] {
        let settings = Settings { copy_rate: 1, ..Settings::new(1) };
        let mut story = Story::unadopted(settings, &[0, 1]);
        story.0.down = if is_replaced { vec![1] } else { Vec::new() };
        story.adopt(&[0, 1 + usize::from(is_replaced)], 1, &[0, 1]);
        (0..10).for_each(|flow| story.count(0, flow));
        if is_replaced {
            story.adopt(&[0, 2], 2, &[0, 2]);
        }
        story.count(0, 0);
        story.0.settle();
        assert_eq!(story.emitted().last(), Some(&[0, 2]));
        assert_eq!(story.standing(1 + usize::from(is_replaced)), Some(Standing::Complete));
    }
}

#[test]
fn a_kept_copy_has_caught_up_only_while_it_has_a_table_and_the_end_of_the_log() {
    let caught_up = |story: &Story| match story.standing(0) {
        Some(Standing::Owner { caught_up_kept, .. }) => caught_up_kept,
        other => panic!("{other:?}"),
    };
    // The kept copies are node 2, which has only the log, and then node 1.
    let mut story = with_stalled_backup();
    story.adopt(&[0, 2, 3], 3, &[0, 3]);
    story.run(20);
    assert_eq!(caught_up(&story), 0);
    story.0.down.clear();
    story.adopt(&[1], 3, &[0, 3]);
    story.run(20);
    assert_eq!(caught_up(&story), 0b10);
    story.0.down = vec![1];
    send(&mut story, 0, 0..100);
    assert_eq!(caught_up(&story), 0);
}

/// No packet waits for it, so it may be behind at any moment.
#[test]
fn a_kept_copy_that_has_caught_up_does_not_pass_for_a_backup() {
    let mut story = with_stalled_backup();
    story.0.down.clear();
    story.adopt(&[1], 2, &[0, 2]);
    story.run(20);
    assert_eq!((story.standing(1), story.records(1)), (Some(Standing::Kept), story.records(0)));
    let kept = &story.0.engines[1];
    assert_eq!((kept.findings().count(), kept.liveness(story.0.now).count()), (0, 0));
}

#[test]
fn a_recovering_owner_does_not_await_a_node_whose_log_is_the_same_as_its_own() {
    let mut story = Story::new(&[1, 3]);
    story.adopt(&[0, 2], 2, &[0, 2]);
    story.0.down = vec![0, 2];
    story.adopt(&[1, 3], 3, &[1, 3]);
    story.run(20);
    assert_eq!(story.standing(1), Some(Standing::Recovering { awaited: 0b1100 }));
    assert!(story.0.engines[1].deadline() <= story.0.now + Settings::new(1).hold / 10);
}

#[test]
fn a_table_is_abandoned_only_in_the_epoch_that_was_meant_and_then_never_serves() {
    let mut story = with_stalled_backup();
    story.0.engines[2].abandon(SHARD, Epoch(1));
    story.run(1);
    assert_eq!(story.standing(2), Some(Standing::Filling));

    for (epoch, left) in [(2, 1), (3, 0)] {
        let mut story = with_stalled_backup();
        story.0.down = vec![0];
        story.adopt(&[1, 2], 3, &[1, 2]);
        story.0.engines[1].abandon(SHARD, Epoch(epoch));
        story.count(1, 99);
        story.run(20);
        assert_eq!(story.emitted().len(), left);
    }
}

#[test]
fn packets_that_wait_for_a_recovery_go_stale_even_if_the_entry_changes_meanwhile() {
    let mut story = with_stalled_backup();
    story.0.down = vec![0, 2];
    story.adopt(&[1], 3, &[1, 2]);
    story.count(1, 99);
    story.run(150);
    story.adopt(&[1], 4, &[1, 2]);
    story.0.advance(std::time::Duration::from_millis(100));
    story.0.down = vec![0];
    story.adopt(&[2], 4, &[1, 2]);
    assert_recovered(&mut story, 1);
    assert_eq!(story.events(1, Event::DropStale), 1);
}

#[test]
fn a_copy_that_is_overdue_waits_while_its_owner_has_stopped() {
    let mut story = with_stalled_backup();
    for _ in 0..2000 {
        story.count(0, 7);
        story.0.settle();
    }
    story.0.engines[0].stop(story.0.now, SHARD, Epoch(2));
    story.run(20);
    assert_eq!(story.events(0, Event::RecordsCopied), 0);
}

/// Node 2 stalls with no node to take its place, and the entry says that the shard lacks it.
fn with_awaited_copy() -> Story {
    let mut story = Story::with(Settings { copy_rate: 1, log_bytes: 10_000, ..Settings::new(1) }, &[1, 2]);
    send(&mut story, 0, 0..FLOWS);
    story.0.down = vec![2];
    story.1.push(Entry { awaits_kept: true, ..next_entry(&story.1[0], &[0, 1]) });
    story.adopt(&[0, 1], 2, &[]);
    story
}

#[test]
fn an_awaited_copy_catches_up_from_the_log_although_every_backup_is_complete() {
    let mut story = with_awaited_copy();
    send(&mut story, 0, 0..100);
    story.0.down.clear();
    story.adopt(&[0, 1, 2], 3, &[0, 1, 2]);
    story.run(1);
    story.0.down = vec![0, 1];
    story.adopt(&[2, 3], 4, &[2, 3]);
    assert_recovered(&mut story, 2);
}

#[test]
fn an_awaited_copy_is_let_go_before_it_costs_a_packet() {
    let mut story = with_awaited_copy();
    send(&mut story, 0, 0..FLOWS);
    assert!(story.0.engines[0].progress(SHARD).unwrap().retained_bytes < 200);
}

/// As [`with_awaited_copy`], but node 2 wakes, catches up and is enlisted. Flows 0 to 99 have a second packet.
fn with_enlisted_copy() -> Story {
    let mut story = Story::with(Settings { copy_rate: 1, log_bytes: 10_000, ..Settings::new(1) }, &[1, 2]);
    send(&mut story, 0, 0..FLOWS);
    story.0.down = vec![2];
    story.1.push(Entry { awaits_kept: true, may_enlist: true, ..next_entry(&story.1[0], &[0, 1]) });
    story.adopt(&[0, 1], 2, &[]);
    send(&mut story, 0, 0..100);
    story.0.down.clear();
    story.adopt(&[2], 2, &[]);
    story.run(5);
    assert_eq!(story.standing(2), Some(Standing::Kept));
    story.0.engines[0].enlist(story.0.now, SHARD, Epoch(2), member(2));
    story.run(2);
    assert_eq!(story.standing(2), Some(Standing::Complete));
    story
}

#[test]
fn an_enlisted_copy_serves_without_the_holders_even_if_its_readmission_lands_unseen() {
    for epoch in [3, 4] {
        let mut story = with_enlisted_copy();
        story.0.down = vec![0, 1];
        if epoch == 4 {
            story.adopt(&[], 3, &[0, 1, 2]);
        }
        story.adopt(&[2, 3], epoch, &[2, 3]);
        assert_recovered(&mut story, 2);
    }
}

#[test]
fn packets_wait_for_an_enlisted_copy_until_the_next_epoch_and_then_its_word_is_not_enough() {
    let mut story = with_enlisted_copy();
    story.0.down = vec![2];
    story.count(0, 100);
    story.run(5);
    assert_eq!(story.emitted(), NOTHING);
    story.adopt(&[0, 1], 3, &[0, 1]);
    story.run(1);
    assert_eq!(story.emitted(), [[100, 2]]);

    story.0.down = vec![0, 1];
    story.adopt(&[2, 3], 4, &[2, 3]);
    story.run(20);
    assert_eq!(story.standing(2), Some(Standing::Recovering { awaited: 0b1100 }));
}

/// It is enlisted while a few batches behind, and gets only the first of those.
#[test]
fn an_enlisted_copy_is_not_told_so_before_it_has_all_that_was_released() {
    let mut story = with_enlisted_copy();
    story.1.push(Entry { awaits_kept: true, may_enlist: true, ..next_entry(&story.1[1], &[0, 1]) });
    story.adopt(&[0, 1, 2], 3, &[]);
    story.run(2);
    story.0.engines[0].set_unreachable(vec![member(2).node]);
    send(&mut story, 0, 100..103);
    story.0.engines[0].enlist(story.0.now, SHARD, Epoch(3), member(2));
    story.0.advance(std::time::Duration::ZERO);
    let mut batches = 0;
    story.0.settle_with(|datagram| {
        batches += usize::from(datagram.to == 2);
        datagram.to != 2 || batches == 1
    });
    assert!(batches > 1);
    assert_eq!(story.standing(2), Some(Standing::Kept));
    story.run(20);
    assert_eq!(story.standing(2), Some(Standing::Complete));
}

#[test]
fn a_copy_that_was_let_go_is_filled_again_when_it_is_enlisted() {
    let mut story = Story::with(Settings { log_bytes: 10_000, ..Settings::new(1) }, &[1, 2]);
    send(&mut story, 0, 0..FLOWS);
    story.0.down = vec![2];
    story.1.push(Entry { awaits_kept: true, may_enlist: true, ..next_entry(&story.1[0], &[0, 1]) });
    story.adopt(&[0, 1], 2, &[]);
    send(&mut story, 0, (0..100).chain((0..2 * FLOWS).map(|_| 100)));
    story.0.down.clear();
    story.adopt(&[2], 2, &[]);
    story.run(5);
    story.0.engines[0].enlist(story.0.now, SHARD, Epoch(2), member(2));
    story.run(2);
    assert_eq!(story.standing(2), Some(Standing::Filling));
    send(&mut story, 0, 101..200);
    story.run(500);
    assert_eq!((story.standing(2), story.records(2)), (Some(Standing::Complete), story.records(0)));
    story.0.down = vec![0, 1];
    story.adopt(&[2, 3], 3, &[2, 3]);
    assert_recovered(&mut story, 2);
}

/// Node 2 is enlisted though no entry lists it. The next was proposed without knowing that, by the owner or by its backup.
#[test]
fn an_unlisted_copy_outlasts_an_entry_that_names_another_and_saves_the_shard_with_that_ones_log() {
    for holders in [&[0, 1, 3][..], &[1, 3]] {
        let mut story = with_flows();
        story.adopt(&[2], 1, &[]);
        story.0.engines[0].enlist(story.0.now, SHARD, Epoch(1), member(2));
        story.run(10_000);
        assert_eq!(story.standing(2), Some(Standing::Complete));
        story.1.push(Entry { keeps_unlisted: true, ..next_entry(&story.1[0], holders) });
        story.0.down = Vec::from_iter((holders[0] == 1).then_some(0));
        story.adopt(&[holders, &[2]].concat(), 2, &[]);
        send(&mut story, holders[0], 0..100);
        assert_eq!([2, 3].map(|node| story.standing(node)), [Some(Standing::Kept), Some(Standing::Filling)]);
        story.0.down = vec![0, 1];
        story.adopt(&[2, 3], 3, &[2, 3]);
        assert_recovered(&mut story, 2);
    }
}
