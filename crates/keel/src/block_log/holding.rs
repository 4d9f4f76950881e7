//! Who had a block when, worked out from its events.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::ops::RangeInclusive;

use jiff::Timestamp;
use keel_functions::{BlockEvent, Happening, RENEWAL};
use serde::Serialize;

/// A block that has not come up for this long went with a shard that lost its state.
pub(super) const LAPSE_MS: u64 = 2 * RENEWAL.as_millis() as u64;

/// One subscriber's time with one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Holding {
    /// Whose it was.
    pub subscriber: Ipv4Addr,
    /// When it was assigned.
    pub since: Timestamp,
    /// When it was released, if that is among the events.
    pub until: Option<Timestamp>,
}

impl Holding {
    /// The holdings that overlap `times`, from events of one block in any order and with any repeats.
    pub fn during(times: RangeInclusive<u64>, events: &[BlockEvent]) -> Vec<Self> {
        let mut last_news = BTreeMap::new();
        for event in events {
            let news = (event.happening == Happening::Released, event.time_ms);
            let known = last_news.entry((event.since_ms, event.subscriber)).or_insert(news);
            *known = news.max(*known);
        }
        let holding = |(&(since_ms, subscriber), &(released, at_ms)): (&(u64, Ipv4Addr), &(bool, u64))| {
            let next_assigned = last_news.keys().map(|&(since_ms, _)| since_ms).find(|&next| next > at_ms);
            let end_ms =
                if released { at_ms } else { next_assigned.unwrap_or(u64::MAX).min(at_ms + LAPSE_MS) };
            // A block can change hands within a millisecond, which is then the new holder's: the old one had gone quiet.
            let last_ms = end_ms.saturating_sub(1).max(since_ms);
            let holding =
                Self { subscriber, since: timestamp(since_ms), until: released.then(|| timestamp(at_ms)) };
            (since_ms <= *times.end() && last_ms >= *times.start()).then_some(holding)
        };
        last_news.iter().filter_map(holding).collect()
    }
}

pub(super) fn timestamp(ms: u64) -> Timestamp {
    Timestamp::from_millisecond(ms as i64).unwrap_or(Timestamp::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_is_held_until_it_is_released_or_given_to_another_or_no_longer_mentioned() {
        let event = |time_ms, happening, since_ms, host| {
            let (subscriber, block) = (Ipv4Addr::new(100, 64, 0, host), "198.18.0.1:1024".parse().unwrap());
            BlockEvent { time_ms, happening, since_ms, subscriber, block }
        };
        let events = [
            event(200, Happening::Released, 100, 1),
            event(100, Happening::Assigned, 100, 1),
            event(100, Happening::Assigned, 100, 1),
            event(300, Happening::Assigned, 300, 2),
            event(500, Happening::Assigned, 500, 3),
            event(50, Happening::Assigned, 50, 4),
            event(100, Happening::Released, 50, 4),
            event(9000, Happening::Held, 500, 3),
        ];
        let holders = |times| {
            Holding::during(times, &events).iter().map(|it| it.subscriber.octets()[3]).collect::<Vec<_>>()
        };
        let lapsed = 9000 + LAPSE_MS;
        assert_eq!(
            [49, 99, 100, 250, 400, 500].map(|at| holders(at..=at)),
            [vec![], vec![4], vec![1], vec![], vec![2], vec![3]]
        );
        assert_eq!(
            [lapsed - 1..=lapsed - 1, lapsed..=lapsed, 150..=350].map(holders),
            [vec![3], vec![], vec![1, 2]]
        );
    }
}
