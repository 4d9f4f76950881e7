//! Which flow held which external port, and when.
//!
//! A port may pass between lanes and between machines, so nothing can be judged until the run is over. This is the
//! one part of a record that grows with the run: by 24 bytes for each flow.

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::frame::End;
use crate::{MILLISECOND, Nanos};

/// A new vector is started after this many, since growing one would mean copying it.
const CHUNK: usize = 1 << 16;
/// The ports are judged in this many batches, since sorting them all at once would take a second copy.
const BATCHES: u64 = 61;

/// A flow's time on its external address and port, in whole milliseconds that lie inside it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Holding {
    address: u32,
    port: u16,
    tcp: bool,
    from_ms: u32,
    until_ms: u32,
    /// From then on its own subscriber may take the port for another flow.
    closed_ms: u32,
    subscriber: u32,
}

fn millis(millis: Nanos) -> u32 {
    millis.try_into().unwrap_or(u32::MAX)
}

impl Holding {
    pub fn new(tcp: bool, (address, port): End, from: Nanos, until: Nanos) -> Self {
        let (from_ms, until_ms) = (millis(from.div_ceil(MILLISECOND)), millis(until / MILLISECOND));
        Self { address, port, tcp, from_ms, until_ms, closed_ms: until_ms, subscriber: 0 }
    }

    /// The same for a flow of this `subscriber`, which may have been `closed` by FINs at some time.
    pub fn of(self, subscriber: u32, closed: Option<Nanos>) -> Self {
        Self { subscriber, closed_ms: closed.map_or(self.until_ms, |it| millis(it / MILLISECOND)), ..self }
    }

    fn place(&self) -> u64 {
        u64::from(self.tcp) << 48 | u64::from(self.address) << 16 | u64::from(self.port)
    }

    fn batch(&self) -> u64 {
        self.place() % BATCHES
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Holdings(Vec<Vec<Holding>>);

impl Holdings {
    #[inline]
    pub fn push(&mut self, holding: Holding) {
        if self.0.last().is_none_or(|last| last.len() == CHUNK) {
            self.0.push(Vec::with_capacity(CHUNK));
        }
        self.0.last_mut().expect("one was just made sure of").push(holding);
    }

    pub fn merge(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// Moves each into the pile that `pile_of` names for its address.
    pub fn deal(self, piles: usize, pile_of: impl Fn(u32) -> usize) -> Vec<Self> {
        let mut dealt = vec![Vec::new(); piles];
        for holding in self.0.into_iter().flatten() {
            dealt[pile_of(holding.address)].push(holding);
        }
        dealt.into_iter().map(|pile| Self(pile.chunks(CHUNK).map(<[_]>::to_vec).collect())).collect()
    }

    /// For each flow that shared a port for longer than `tolerance`, `found` is told the port, when the flow got it,
    /// and until when it was held, in milliseconds.
    pub fn find_overlaps(mut self, tolerance: Nanos, mut found: impl FnMut(End, u32, u32)) {
        self.0.par_iter_mut().for_each(|chunk| chunk.sort_unstable_by_key(Holding::batch));
        let mut holdings = Vec::new();
        for batch in 0..BATCHES {
            holdings.clear();
            for chunk in &self.0 {
                let start_of = |batch| chunk.partition_point(|holding| holding.batch() < batch);
                holdings.extend_from_slice(&chunk[start_of(batch)..start_of(batch + 1)]);
            }
            holdings.par_sort_unstable();
            for same_port in holdings.chunk_by(|one, other| one.place() == other.place()) {
                let mut held = same_port[0];
                for &next @ Holding { address, port, from_ms, until_ms, subscriber, .. } in &same_port[1..] {
                    let held_until =
                        if subscriber == held.subscriber { held.closed_ms } else { held.until_ms };
                    let shared_ms = held_until.min(until_ms).saturating_sub(from_ms);
                    if Nanos::from(shared_ms) * MILLISECOND > tolerance {
                        found((address, port), from_ms, held_until);
                    }
                    if until_ms > held_until {
                        held = next;
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SECOND;

    #[test]
    fn an_overlap_is_found_on_every_port_whatever_its_chunk_and_batch() {
        let ends: Vec<End> =
            (1..=2).flat_map(|address| (1024..=u16::MAX).map(move |port| (address, port))).collect();
        let mut all = Holdings::default();
        for (tcp, from, until) in [(true, 3, 5), (true, 1, 4), (true, 5, 6), (false, 1, 6)] {
            let mut lane = Holdings::default();
            ends.iter().for_each(|&end| lane.push(Holding::new(tcp, end, from * SECOND, until * SECOND)));
            all.merge(lane);
        }
        let mut found = Vec::new();
        all.find_overlaps(0, |end, from_ms, held_until| {
            assert_eq!((from_ms, held_until), (3000, 4000));
            found.push(end);
        });
        found.sort_unstable();
        assert_eq!(found, ends);
    }

    #[test]
    fn only_its_own_subscriber_may_take_a_closed_connections_port_and_only_once_it_is_closed() {
        for (subscriber, from, is_breach) in [(7, 5, false), (7, 3, true), (8, 5, true), (7 + 256, 5, true)] {
            let (mut all, mut found) = (Holdings::default(), false);
            all.push(Holding::new(true, (1, 1), SECOND, 9 * SECOND).of(7, Some(4 * SECOND)));
            all.push(Holding::new(true, (1, 1), from * SECOND, 20 * SECOND).of(subscriber, None));
            all.find_overlaps(0, |_, _, _| found = true);
            assert_eq!(found, is_breach);
        }
    }
}
