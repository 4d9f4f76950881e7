//! A packet that is to come in again goes stale like any other (rule 10).

use std::time::Duration;

use keel_state::testing::member;
use keel_state::{Event, Exit, Settings, Side};
use zerocopy::IntoBytes;

use crate::counting::{NOTHING, SHARD, Story, Wire};

/// The owner releases a hairpin, and is paused before the flush that takes it in again.
fn paused_after_release(pause: Duration) -> Story {
    let mut story = Story::new(&[1]);
    let now = story.0.now;
    story.0.engines[0].transact(now, SHARD, |_, state| {
        state.emit(Exit::Loop(Side::Inside), [7_u32, 0].as_bytes());
        Some(())
    });
    story.0.advance(Duration::ZERO);
    while let Some(datagram) = story.0.in_flight.pop_front() {
        match datagram.to {
            0 => story.0.engines[0].handle_datagram(now, member(1), &datagram.bytes, &mut Wire::default()),
            _ => story.0.deliver(&datagram),
        }
    }
    story.0.engines[0].release(now, &mut Wire::default());
    assert_eq!(story.events(0, Event::PacketsLooped), 1);
    story.0.advance(pause);
    story.run(2);
    story
}

#[test]
fn a_hairpin_that_waited_out_a_pause_is_not_processed() {
    let hold = Settings::new(1).hold;
    assert_eq!(paused_after_release(hold / 2).emitted(), [[7, 1]]);
    let mut story = paused_after_release(2 * hold);
    assert_eq!(story.emitted(), NOTHING);
    assert_eq!((story.records(0), story.events(0, Event::DropStale)), (vec![], 1));
}
