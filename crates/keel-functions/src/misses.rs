//! The ports to which a remote end has lately sent UDP or ICMP packets for which there was no flow, or only one that it
//! had guessed and may not keep.
//!
//! That is what tells a sweep from streams: one who has to guess the ports must miss. A flow may be ended on this evidence,
//! so it is exact, and nobody is blamed for another's misses. It is not replicated, since a sweep soon misses again.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddrV4;

use keel_state::{ShardId, ShardTime};

/// A remote end, after the number of its protocol.
pub(crate) type FarEnd = (u8, SocketAddrV4);

/// By shard and protocol.
#[derive(Default)]
pub(crate) struct Misses(BTreeMap<(ShardId, u8), Generations>);

/// Each is of one timeout, and has the ends that were missed by the end that missed them.
#[derive(Default)]
struct Generations {
    newest_since: ShardTime,
    newest_first: [BTreeMap<SocketAddrV4, BTreeSet<SocketAddrV4>>; KEPT],
}

/// How many generations there are. A flow's first review can come two timeouts after the last miss of its port.
const KEPT: usize = 3;
/// How many of them are of late.
const RECENT: usize = 2;

/// Where and when a question is asked.
#[derive(Clone, Copy)]
pub(crate) struct Period {
    pub shard: ShardId,
    pub now: ShardTime,
    pub timeout_ms: u32,
}

impl Misses {
    /// Remembers a miss for a timeout at least, unless there are `enough` already.
    #[inline(never)]
    pub fn note(&mut self, period: Period, (protocol, remote): FarEnd, target: SocketAddrV4, enough: usize) {
        let seen = self.0.entry((period.shard, protocol)).or_default();
        let age = seen.age(period).min(KEPT);
        if age > 0 {
            seen.newest_first.rotate_right(age);
            seen.newest_first[..age].fill_with(BTreeMap::new);
            seen.newest_since = period.now;
        }
        let [newest, older @ ..] = &mut seen.newest_first;
        let targets = newest.entry(remote).or_default();
        if targets.len() < enough {
            targets.insert(target);
            // A target is in one generation only, so that their sizes add up.
            older.iter_mut().filter_map(|it| it.get_mut(&remote)).for_each(|it| _ = it.remove(&target));
        }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How many different ends it has lately missed.
    pub fn count(&self, period: Period, end: FarEnd) -> usize {
        self.targets(period, end, RECENT).map(BTreeSet::len).sum()
    }

    /// Whether it has missed `target`, as one of `fewest` ends or more. That is remembered for two timeouts at least.
    #[inline(never)]
    pub fn has_guessed(&self, period: Period, end: FarEnd, target: SocketAddrV4, fewest: usize) -> bool {
        let targets = || self.targets(period, end, KEPT);
        targets().any(|it| it.contains(&target)) && targets().map(BTreeSet::len).sum::<usize>() >= fewest
    }

    /// Those of the last few `generations`.
    fn targets(
        &self,
        period: Period,
        (protocol, remote): FarEnd,
        generations: usize,
    ) -> impl Iterator<Item = &BTreeSet<SocketAddrV4>> {
        let seen = self.0.get(&(period.shard, protocol)).into_iter();
        seen.flat_map(move |seen| &seen.newest_first[..generations.saturating_sub(seen.age(period))])
            .filter_map(move |it| it.get(&remote))
    }
}

impl Generations {
    /// In whole timeouts. A time in the future dates from before the shard's time began again, and counts as long ago.
    fn age(&self, Period { now, timeout_ms, .. }: Period) -> usize {
        (now.0.wrapping_sub(self.newest_since.0) / timeout_ms.max(1)) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn end(port: u16) -> SocketAddrV4 {
        SocketAddrV4::new([192, 0, 2, 1].into(), port)
    }

    fn at(now: u32) -> Period {
        Period { shard: ShardId(0), now: ShardTime(now), timeout_ms: 100 }
    }

    #[test]
    fn misses_are_remembered_for_a_timeout_and_forgotten_within_three() {
        for others_every in [1, 7, 99, 101, 1000] {
            let mut misses = Misses::default();
            for now in 0..800 {
                if now % others_every == 0 {
                    misses.note(at(now), (17, end(0)), end(0), 16);
                }
                if now == 399 {
                    (100..116).for_each(|port| misses.note(at(now), (17, end(1)), end(port), 16));
                }
                let has = misses.count(at(now), (17, end(1))) == 16;
                assert!(has || !(399..=499).contains(&now), "{others_every}, {now}");
                assert!(!has || (399..699).contains(&now), "{others_every}, {now}");
                let has_guessed = |port, fewest| misses.has_guessed(at(now), (17, end(1)), end(port), fewest);
                assert!(has_guessed(100, 16) || !(399..=599).contains(&now), "{others_every}, {now}");
                assert!(!has_guessed(99, 16) && !has_guessed(100, 17));
            }
        }
    }

    #[test]
    fn a_port_counts_once_however_often_it_is_missed_and_a_flood_takes_little_memory() {
        let mut misses = Misses::default();
        for now in 0..1000 {
            misses.note(at(now), (17, end(0)), end(now as u16 % 7), 16);
            misses.note(at(now), (17, end(1)), end(now as u16), 16);
            assert_eq!(misses.count(at(now), (17, end(0))), 7.min(now as usize + 1));
            assert!(misses.count(at(now), (17, end(1))) <= 32);
        }
    }
}
