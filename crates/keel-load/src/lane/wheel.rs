//! The schedule: which flow is due when. Millions of entries, and nothing is ever cancelled.

use keel_memory::{Flat, prefetch};

use super::AHEAD;
use crate::Nanos;

/// A turn is about a millisecond, and has 64 ticks.
const TURN_BITS: u32 = 20;
const TICK_BITS: u32 = 14;
const TICKS: usize = 1 << (TURN_BITS - TICK_BITS);
/// About a minute. What is due later goes round again.
const TURNS: usize = 1 << 16;

#[derive(Clone, Copy)]
pub(super) struct Due {
    pub at: Nanos,
    pub flow: u32,
}

impl Due {
    /// To the next microsecond or so, which leaves 28 bits for the flow.
    fn pack(self) -> u64 {
        self.at.div_ceil(1 << 10) << 28 | u64::from(self.flow)
    }

    fn unpack(word: u64) -> Self {
        Self { at: word >> 28 << 10, flow: word as u32 & ((1 << 28) - 1) }
    }
}

/// Words in a chunk. The first says where the turn's previous chunk ends.
const CHUNK: usize = 32;

/// Later turns are lists of chunks in one flat array, since a vector for each would miss the TLB at every push.
pub(super) struct Wheel {
    words: Flat<u64>,
    /// For each turn, the word after its newest entry, or 0.
    ends: Flat<u32>,
    free_chunks: Vec<usize>,
    /// Entries for later turns, put away together so that their cache misses overlap.
    pending: Vec<Due>,
    /// The present turn, in order.
    ticks: Vec<Vec<Due>>,
    /// The next tick to be taken, counted from time zero.
    tick: u64,
}

impl Wheel {
    /// Touches the memory for `expected` entries, and has room for `most`.
    pub fn new(expected: usize, most: usize) -> Self {
        let chunks = |entries: usize| entries / (CHUNK - 1) + TURNS.min(entries) + 1;
        let mut words = Flat::zeroed(chunks(most) * CHUNK);
        words[..chunks(expected) * CHUNK].fill(0);
        let free_chunks = (0..chunks(most)).rev().map(|chunk| chunk * CHUNK).collect();
        Self {
            words,
            ends: Flat::zeroed(TURNS),
            free_chunks,
            pending: Vec::new(),
            ticks: vec![Vec::new(); TICKS],
            tick: 0,
        }
    }

    /// Everything before this has been taken.
    pub fn reached(&self) -> Nanos {
        self.tick << TICK_BITS
    }

    #[inline]
    pub fn push(&mut self, due: Due) {
        let tick = (due.at >> TICK_BITS).max(self.tick);
        if tick / TICKS as u64 == self.tick / TICKS as u64 {
            self.ticks[tick as usize % TICKS].push(due);
        } else {
            self.pending.push(due);
        }
    }

    /// Moves whole ticks that have ended by `now` into `into`, until it holds `enough`.
    pub fn take(&mut self, now: Nanos, enough: usize, into: &mut Vec<Due>) {
        self.put_away();
        while self.tick < now >> TICK_BITS && into.len() < enough {
            into.append(&mut self.ticks[self.tick as usize % TICKS]);
            self.tick += 1;
            if self.tick.is_multiple_of(TICKS as u64) {
                self.begin_turn();
                self.put_away();
            }
        }
    }

    fn put_away(&mut self) {
        let turn_of = |due: &Due| (due.at >> TURN_BITS) as usize % TURNS;
        for (at, due) in self.pending.iter().enumerate() {
            if let Some(word) = self
                .pending
                .get(at + AHEAD)
                .and_then(|later| self.words.get(self.ends[turn_of(later)] as usize))
            {
                prefetch(word);
            }
            let mut end = self.ends[turn_of(due)] as usize;
            if end.is_multiple_of(CHUNK) {
                let chunk = self.free_chunks.pop().expect("there is room for every flow");
                self.words[chunk] = end as u64;
                end = chunk + 1;
            }
            self.words[end] = due.pack();
            self.ends[turn_of(due)] = end as u32 + 1;
        }
        self.pending.clear();
    }

    fn begin_turn(&mut self) {
        let mut end = std::mem::take(&mut self.ends[self.tick as usize / TICKS % TURNS]) as usize;
        while end != 0 {
            let chunk = (end - 1) / CHUNK * CHUNK;
            let previous = self.words[chunk] as usize;
            self.words[previous.saturating_sub(CHUNK)..previous].iter().step_by(8).for_each(prefetch);
            (chunk + 1..end).for_each(|at| self.push(Due::unpack(self.words[at])));
            self.free_chunks.push(chunk);
            end = previous;
        }
    }
}
