//! Rule 3: a message that makes no sense is counted, and none of it is applied.

use keel_state::testing::Datagram;
use keel_state::{Event, Side};
use zerocopy::IntoBytes;

use crate::counting::{NOTHING, Story};

/// Where some fields begin. See `message`.
const SHARD_AT: usize = 1;
const SEQ_AT: usize = 11;
const WRITTEN_IN_AT: usize = 19;
const CHANGES_LEN_AT: usize = 39;
const BODY_AT: usize = 43;
/// A new record takes a word for its slot, and twelve bytes.
const INSERT_BYTES: usize = 16;
/// The first beyond the table.
const NO_SLOT: u16 = 10_000;

/// Delivers `message` with the bytes from `at` on replaced, and checks that it is refused.
fn assert_refused(story: &mut Story, message: &Datagram, at: usize, bytes: &[u8]) {
    let state =
        |story: &Story| (story.records(message.to), story.events(message.to, Event::MessagesMalformed));
    let ((records, malformed), mut damaged) = (state(story), message.clone());
    damaged.bytes[at..][..bytes.len()].copy_from_slice(bytes);
    story.0.deliver(&damaged);
    story.0.settle();
    assert_eq!(state(story), (records, malformed + 1), "{bytes:?} at {at}");
    assert_eq!(story.emitted(), NOTHING);
}

#[test]
fn a_batch_is_refused_whole_and_the_sound_one_is_still_taken() {
    let mut story = Story::new(&[1]);
    // The batch inserts a record in slot 0, and then changes it.
    story.0.inject_burst(0, [(Side::Inside, [7u32, 0].as_bytes()); 2]);
    let batch = story.0.in_flight.pop_back().unwrap();
    assert_refused(&mut story, &batch, SHARD_AT, &[1]);
    assert_refused(&mut story, &batch, SEQ_AT, (1u64 << 63).as_bytes());
    assert_refused(&mut story, &batch, WRITTEN_IN_AT, &[2]);
    assert_refused(&mut story, &batch, BODY_AT + INSERT_BYTES, NO_SLOT.as_bytes());
    assert_refused(&mut story, &batch, BODY_AT + INSERT_BYTES, &[1]);
    let padded = Datagram { bytes: [&batch.bytes[..], &[0; 60_000]].concat(), ..batch.clone() };
    assert_refused(&mut story, &padded, CHANGES_LEN_AT, 60_000u16.as_bytes());

    story.0.deliver(&batch);
    let acknowledgement = story.0.in_flight.pop_back().unwrap();
    assert_refused(&mut story, &acknowledgement, SEQ_AT, &[99]);
    story.0.deliver(&acknowledgement);
    assert_eq!(story.emitted(), [[7, 1], [7, 2]]);
}

/// One flipped bit makes a delta seem to be an insertion or a removal, and what follows it then makes no sense.
#[test]
fn so_is_one_that_begins_with_a_change_which_could_not_be_taken_back() {
    let mut story = Story::new(&[1]);
    story.count(0, 7);
    story.0.settle();
    story.emitted();
    story.0.inject_burst(0, [7u32, 8].map(|key| [key, 0]).iter().map(|it| (Side::Inside, it.as_bytes())));
    let batch = story.0.in_flight.pop_back().unwrap();
    for kind in [1u32, 2] {
        assert_refused(&mut story, &batch, BODY_AT, (kind << 29).as_bytes());
    }
    story.0.deliver(&batch);
    story.0.settle();
    assert_eq!(story.emitted(), [[7, 2], [8, 1]]);
}

#[test]
fn a_record_for_a_new_backup_is_refused_if_its_slot_is_beyond_the_table() {
    let mut story = Story::new(&[1]);
    story.count(0, 7);
    story.forget_first_batch();
    story.emitted();
    story.adopt(&[0, 2], 2, &[0, 2]);
    story.0.settle();
    story.read(0, 7);
    let batch = story.0.in_flight.pop_back().unwrap();
    assert_refused(&mut story, &batch, BODY_AT, NO_SLOT.as_bytes());
}

#[test]
fn padding_is_not_malformed() {
    let mut story = Story::new(&[1]);
    story.count(0, 7);
    story.0.in_flight[0].bytes.extend([0; 5]);
    story.0.settle();
    assert_eq!((story.emitted(), story.events(1, Event::MessagesMalformed)), (vec![[7, 1]], 0));
}
