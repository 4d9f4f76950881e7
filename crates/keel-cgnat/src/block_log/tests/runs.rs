//! Questions about ports that a deterministic layout gave out.

use keel_functions::Extent;

use super::subjects::ask;
use super::*;
use crate::block_log::Subject;

/// Subscribers 1 to 3 have 160 ports each from minute 5 to 290. The first one's block from before is logged by itself until minute 10, and
/// again from 289. From minute 300, subscribers 7 and 8 have 128 each, after that block.
fn story(name: &str) -> Story {
    let (mut story, mut number) = (Story::new(name), 0);
    let [old, new] =
        [(1183, 3), (1215, 2)].map(|(last_port, subscribers)| Some(Extent { last_port, subscribers }));
    story.entries.clear();
    for minute in 0..360 {
        let (time_ms, log_ms) = (story.ms(minute), story.start_ms);
        let last = Serial { log_ms, number };
        story.entries.push(LogEntry::Checkpoint(Checkpoint { time_ms, last, ..Checkpoint::first(log_ms) }));
        let events = match minute {
            2 | 289 => vec![(Assigned, minute, 1, BUSY, None)],
            5 => vec![(Assigned, 5, 1, BUSY, old)],
            10 => vec![(Released, 2, 1, BUSY, None), (Held, 5, 1, BUSY, old)],
            65 | 125 | 185 | 245 => vec![(Held, 5, 1, BUSY, old)],
            290 => vec![(Released, 5, 1, BUSY, old)],
            300 => vec![(Assigned, 300, 7, CHANGING, new)],
            349 => vec![(Held, 289, 1, BUSY, None)],
            _ => vec![],
        };
        for (happening, since, host, port, run) in events {
            let (subscriber, block) =
                ([100, 64, 0, host].into(), format!("198.18.0.1:{port}").parse().unwrap());
            let event = BlockEvent { time_ms, happening, since_ms: story.ms(since), subscriber, block, run };
            number += 1;
            story.entries.push(LogEntry::Event(event, Serial { log_ms, number }));
        }
    }
    story
}

#[test]
fn a_port_is_named_by_the_layout_of_its_time() {
    let story = story("runs");
    story.store("a", |_, _| true);
    for (port, minutes, holders) in [
        (BUSY, 1..=1, vec![]),
        (BUSY, 3..=3, vec![1]),
        (BUSY, 7..=7, vec![1]),
        (BUSY, 200..=200, vec![1]),
        (BUSY, 320..=320, vec![1]),
        (CHANGING, 200..=200, vec![1]),
        (CHANGING, 295..=295, vec![]),
        (CHANGING, 280..=310, vec![1, 7]),
        // Their block lies across two ranges.
        (1183, 200..=200, vec![1]),
        (1184, 200..=200, vec![2]),
        (1184, 280..=310, vec![2, 7]),
        (1216, 200..=200, vec![2]),
        (1216, 310..=310, vec![8]),
        (1408, 200..=200, vec![3]),
        (1503, 200..=200, vec![3]),
        (1504, 200..=200, vec![]),
        (1536, 200..=200, vec![]),
    ] {
        assert_eq!(story.ask(&["a"], port, minutes.clone()), (holders, vec![], None), "{port} {minutes:?}");
    }
    let address = "198.18.0.1".parse().unwrap();
    assert_eq!(ask(&story, address, 200..=200), (vec![(1, 1024), (2, 1184), (3, 1344)], None));
    assert_eq!(ask(&story, address, 310..=310), (vec![(1, 1024), (7, 1088), (8, 1216)], None));
    for (host, minute, had) in [(3, 200, vec![(3, 1344)]), (3, 310, vec![]), (8, 310, vec![(8, 1216)])] {
        assert_eq!(ask(&story, Subject::Subscriber([100, 64, 0, host].into()), minute..=minute), (had, None));
    }
}

#[test]
fn a_run_whose_events_are_lost_leaves_a_gap_and_not_nobody() {
    let story = story("runs-lost");
    story.store("a", |minute, happening| {
        happening.is_none() || minute == 2 || happening == Some(Released) && minute == 10
    });
    for port in [BUSY, 1216] {
        let (holders, _, gap) = story.ask(&["a"], port, 30..=30);
        assert!(holders.is_empty() && matches!(gap, Some(Gap::Missing(_))), "{port} {gap:?}");
    }
}
