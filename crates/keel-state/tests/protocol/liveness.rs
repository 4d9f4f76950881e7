//! What each copy can say of whether its shard forwards.

use std::time::Duration;

use keel_state::testing::Datagram;

use crate::counting::Story;

const STEP: Duration = Duration::from_millis(5);
const STEPS_IN_SECOND: usize = 200;

/// What the owner and its first backup say after each step of a second.
fn watch(story: &mut Story, busy: bool, passes: impl Fn(&Datagram) -> bool) -> Vec<[bool; 2]> {
    let step = |_| {
        if busy {
            story.count(0, 7);
        }
        story.0.advance(STEP);
        story.0.settle_with(&passes);
        [0, 1].map(|n| story.0.engines[n].liveness(story.0.now).all(|copy| copy.committing))
    };
    (0..STEPS_IN_SECOND).map(step).collect()
}

#[test]
fn both_copies_tell_whether_every_backup_acknowledges_with_or_without_traffic() {
    let faults: [fn(&Datagram) -> bool; 3] = [|it| it.to != 1, |it| it.from != 1, |it| it.to != 2];
    for (busy, passes) in [false, true].into_iter().flat_map(|busy| faults.map(|passes| (busy, passes))) {
        let mut story = Story::new(&[1, 2]);
        watch(&mut story, busy, |_| true);
        assert!(watch(&mut story, busy, |_| true).iter().all(|&said| said == [true; 2]));

        watch(&mut story, busy, passes);
        watch(&mut story, busy, passes);
        assert!(watch(&mut story, busy, passes).iter().all(|&said| said == [false; 2]));

        assert_eq!(watch(&mut story, busy, |_| true).pop(), Some([true; 2]));
    }
}

#[test]
fn an_owner_whose_acknowledgements_all_come_too_late_says_so() {
    let (mut story, mut on_the_way) = (Story::new(&[1]), std::collections::VecDeque::new());
    for step in 0..2 * STEPS_IN_SECOND {
        story.count(0, 7);
        story.0.advance(STEP);
        let mut acknowledgements = Vec::new();
        story.0.settle_with(|message| {
            acknowledgements.extend((message.to == 0).then(|| message.clone()));
            message.to != 0
        });
        on_the_way.push_back(acknowledgements);
        // 300 ms, where a packet may be held for 200.
        if on_the_way.len() > 60 {
            on_the_way.pop_front().into_iter().flatten().for_each(|message| story.0.deliver(&message));
        }
        let committing = story.0.engines[0].liveness(story.0.now).all(|copy| copy.committing);
        assert!(step < 60 || !committing, "at step {step}");
    }
    assert!(story.emitted().is_empty());
}

/// What node `asked` says after each step of four seconds in which acknowledgements take `delay` steps to reach the `owner`, and
/// a packet comes at every so many.
fn ask_delayed(
    story: &mut Story,
    [owner, asked]: [usize; 2],
    delay: usize,
    packet_every: usize,
) -> Vec<bool> {
    let mut on_the_way = std::collections::VecDeque::new();
    let step = |step: usize| {
        if (step + 1).is_multiple_of(packet_every) {
            story.count(owner, 7);
        }
        story.0.advance(STEP);
        let mut acknowledgements = Vec::new();
        story.0.settle_with(|message| {
            acknowledgements.extend((message.to == owner).then(|| message.clone()));
            message.to != owner
        });
        on_the_way.push_back(acknowledgements);
        if on_the_way.len() > delay {
            on_the_way.pop_front().into_iter().flatten().for_each(|message| story.0.deliver(&message));
        }
        story.0.engines[asked].liveness(story.0.now).all(|copy| copy.committing)
    };
    (0..4 * STEPS_IN_SECOND).map(step).collect()
}

/// What the owner says.
fn watch_delayed(story: &mut Story, delay: usize, packet_every: usize) -> Vec<bool> {
    ask_delayed(story, [0, 0], delay, packet_every)
}

/// Such a shard has nothing unacknowledged between two batches, or only a batch that is nearly due.
#[test]
fn so_does_one_that_is_idle_or_lightly_loaded_until_they_are_in_time_again() {
    for packet_every in [usize::MAX, 170, 70, 45, 25] {
        let mut story = Story::new(&[1]);
        let said = watch_delayed(&mut story, 60, packet_every);
        assert!(!said[STEPS_IN_SECOND..].contains(&true), "with a packet at every {packet_every} steps");
        assert!(story.emitted().is_empty());

        let said = watch_delayed(&mut story, 30, packet_every);
        assert!(!said[STEPS_IN_SECOND..].contains(&false), "with a packet at every {packet_every} steps");
    }
}

/// It is asked when the owner cannot be. The log that it sees is committed as steadily as ever.
#[test]
fn a_backup_says_so_too() {
    for packet_every in [usize::MAX, 70, 1] {
        let mut story = Story::new(&[1]);
        let said = ask_delayed(&mut story, [0, 1], 60, packet_every);
        assert!(!said[2 * STEPS_IN_SECOND..].contains(&true), "with a packet at every {packet_every} steps");

        let said = ask_delayed(&mut story, [0, 1], 30, packet_every);
        assert!(!said[2 * STEPS_IN_SECOND..].contains(&false), "with a packet at every {packet_every} steps");
    }
}

#[test]
fn a_new_owner_says_what_the_last_one_did_until_it_has_timed_a_batch() {
    for packet_every in [usize::MAX, 70, 1] {
        let [mut still_late, mut mended, mut never_late] = [60, 60, 0].map(|delay| {
            let mut story = Story::new(&[1]);
            watch_delayed(&mut story, delay, packet_every);
            story.adopt(&[0, 1], 2, &[1, 0]);
            story
        });
        assert!(!ask_delayed(&mut still_late, [1, 1], 60, packet_every).contains(&true));
        assert!(!ask_delayed(&mut mended, [1, 1], 0, packet_every)[STEPS_IN_SECOND / 5..].contains(&false));
        assert!(!ask_delayed(&mut never_late, [1, 1], 0, packet_every).contains(&false));
    }
}
