//! What an overloaded worker gives up, and what it goes on carrying.

use keel_state::testing::{member, next_entry};
use keel_state::{Entry, Epoch, Event, Load};

use crate::counting::{SHARD, Story};

/// Offers 640 new flows at node 3, and returns how many were let in.
fn admitted(story: &mut Story, first: u32) -> usize {
    (first..first + 640).for_each(|flow| story.count(3, flow));
    story.0.settle();
    story.emitted().len()
}

#[test]
fn a_full_owner_refuses_nearly_all_new_flows_and_no_packet_of_a_live_one() {
    let mut story = Story::new(&[1]);
    assert_eq!(admitted(&mut story, 0), 640);
    story.0.engines[0].set_load(Load::Full);
    // One for every 128 packets, those before the overload included.
    assert_eq!((admitted(&mut story, 1000), admitted(&mut story, 0)), (10, 640));
    assert_eq!((story.events(0, Event::DropOverloaded), story.records(1).len()), (630, 650));
    story.0.engines[0].set_load(Load::Bearable);
    assert_eq!(admitted(&mut story, 2000), 640);
}

#[test]
fn an_owner_refuses_them_for_a_backup_that_is_behind_until_it_stops_saying_so() {
    let mut story = Story::new(&[1]);
    story.0.engines[1].set_load(Load::Full);
    assert_eq!((admitted(&mut story, 0), admitted(&mut story, 1000)), (640, 640));
    story.0.engines[1].set_load(Load::Behind);
    assert_eq!((admitted(&mut story, 0), admitted(&mut story, 2000)), (640, 20));
    story.0.engines[1].set_load(Load::Bearable);
    story.run(11);
    assert_eq!(admitted(&mut story, 3000), 640);
}

#[test]
fn it_refuses_none_for_a_kept_copy_that_is_behind() {
    let mut story = Story::new(&[1]);
    story.adopt(&[0, 1, 2], 2, &[0, 2]);
    story.0.engines[1].set_load(Load::Behind);
    assert_eq!([0, 1000, 2000].map(|first| admitted(&mut story, first)), [640; 3]);
}

#[test]
fn it_refuses_them_for_an_enlisted_copy_that_is_behind() {
    let mut story = Story::new(&[1, 2]);
    story.1.push(Entry { awaits_kept: true, may_enlist: true, ..next_entry(&story.1[0], &[0, 1]) });
    story.adopt(&[0, 1, 2, 3], 2, &[]);
    story.run(2);
    story.0.engines[0].enlist(story.0.now, SHARD, Epoch(2), member(2));
    story.0.engines[2].set_load(Load::Behind);
    assert_eq!(admitted(&mut story, 0), 640);
    assert!(admitted(&mut story, 1000) <= 20);
}

#[test]
fn it_refuses_none_for_what_a_backup_said_in_an_earlier_epoch() {
    let mut story = Story::new(&[1]);
    assert_eq!(admitted(&mut story, 0), 640);
    story.0.engines[1].set_load(Load::Behind);
    story.count(0, 0);
    let mut late = Vec::new();
    story.0.settle_with(|message| {
        late.extend((message.from == 1).then(|| message.clone()));
        message.from != 1
    });
    story.0.down = vec![1];
    story.adopt(&[0, 2], 2, &[0, 2]);
    story.0.settle();
    story.emitted();
    late.iter().for_each(|ack| story.0.deliver(ack));
    assert_eq!((late.len(), admitted(&mut story, 1000)), (1, 640));
}
