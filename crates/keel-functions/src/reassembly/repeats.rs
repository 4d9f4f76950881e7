//! Which senders use an identification again so soon that a late fragment cannot be told from an orphan.
//!
//! One that counts its packets does not. One with a counter for each socket does so with every datagram while two of those are close, and so
//! shows it long before any fragment is lost at such a moment.

use std::collections::HashMap;
use std::time::Duration;

use keel_state::Time;

use super::REORDERED;

/// Counters that draw near each other are seen to before their fragments could mix.
const SOON: Duration = REORDERED.saturating_mul(3);
/// Longer than random identifications take to repeat, at the least rate that makes a fragment distant.
const DISTRUSTED: Duration = Duration::from_secs(10);
/// So many datagrams are remembered at the least, and as many series.
const REMEMBERED: usize = 14_000;

/// How a datagram's payload begins. That tells a copy which the network has made from another datagram.
pub(super) type Opening = [u8; 16];

/// Datagrams and series go by the hashes of their keys.
#[derive(Default)]
pub(super) struct Repeats {
    joined: Recent<(Time, Opening)>,
    series: Recent<Time>,
}

impl Repeats {
    pub fn note_joined(&mut self, now: Time, [datagram, series]: [u64; 2], opening: Opening) {
        let is_repeat = |&(at, it): &_| it != opening && now.since(at) <= SOON;
        if self.joined.get(datagram).is_some_and(is_repeat) {
            self.note_repeat(now, series);
        }
        self.joined.insert(datagram, (now, opening));
    }

    pub fn note_repeat(&mut self, now: Time, series: u64) {
        self.series.insert(series, now);
    }

    pub fn has(&self, now: Time, series: u64) -> bool {
        self.series.get(series).is_some_and(|&at| now.since(at) <= DISTRUSTED)
    }
}

/// A map that forgets its oldest keys.
#[derive(Default)]
struct Recent<T> {
    newer: HashMap<u64, T>,
    older: HashMap<u64, T>,
}

impl<T> Recent<T> {
    fn get(&self, key: u64) -> Option<&T> {
        self.newer.get(&key).or_else(|| self.older.get(&key))
    }

    fn insert(&mut self, key: u64, value: T) {
        if self.newer.len() == REMEMBERED {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
        }
        self.newer.insert(key, value);
    }
}
