//! Runs that start old: every clock and counter is just short of a power of two, and crosses it during the faults.
//!
//! Keel has no mode for this. It is given a map that an earlier cluster left in etcd, a number for its first batch,
//! and clocks that leap ahead together as if every machine had been suspended. Counts that live in records are raised
//! by the network function's wrapper, through ordinary transactions.

use keel_functions::{Flow, Layout, LogEntry, State};
use keel_state::{Record, Slot};
use rand::prelude::*;
use zerocopy::{FromZeros, IntoBytes};

use crate::{MILLISECOND, Nanos};

/// By then every shard has been created. Traffic and faults come after.
pub const LEAP_AT: Nanos = 800 * MILLISECOND;

/// An old run's events are numbered 1, and then from this far short of the boundary.
pub const EVENTS_BEFORE_BOUNDARY: u64 = 8;

/// The boundaries that an old run is to cross.
#[derive(Clone, Copy, Debug)]
pub struct Boundaries {
    pub shard_age: Nanos,
    pub calendar_ms: u64,
    pub epoch: u32,
    pub batch: u64,
    pub incarnation: u64,
    pub revision: u32,
    /// A flow's packets and bytes.
    pub counters: [u64; 2],
    /// Of the log of port blocks.
    pub event_number: u64,
}

impl Boundaries {
    pub fn draw(random: &mut impl Rng) -> Self {
        let mut power = |choices: &[u32]| 1_u64 << choices.choose(random).expect("there are choices");
        Self {
            shard_age: power(&[24, 30, 31, 32, 32, 32, 32, 33]) * MILLISECOND,
            // In 2038 and in 2106 seconds outgrow 31 and 32 bits, and in 2039 milliseconds outgrow 41.
            calendar_ms: if power(&[0, 1]) == 1 { 1 << 41 } else { power(&[31, 32]) * 1000 },
            // An entry of the last epoch that 32 bits can count is refused, so that one is never crossed.
            epoch: power(&[7, 8, 15, 16, 24, 31]) as u32,
            batch: power(&[16, 24, 31, 32, 32, 48, 53, 62]),
            incarnation: power(&[8, 16, 31, 32, 53, 63]),
            revision: power(&[8, 16, 31]) as u32,
            // Each ends with its count's highest bit.
            counters: [power(&[16, 31, 32, 32, 37]), power(&[16, 31, 32, 32, 48])],
            event_number: power(&[16, 31, 32, 32, 53]),
        }
    }

    /// The packets and bytes that a flow is taken to have carried before its first packet.
    pub fn head_start(&self) -> [u64; 2] {
        [self.counters[0] - 5, self.counters[1] - 300]
    }
}

/// Stands in for the billions of packets that no run has time for, in the transaction that opens a flow.
pub fn age_flow<L: Layout>(state: &mut State<'_, L>, slot: Slot, old: Boundaries) {
    let (flow, [packets, bytes]) = (state.get(slot), old.head_start());
    if flow.packets() == 1 {
        let aged = with_word(with_word(flow, 0, 1 + packets), 8, flow.bytes() + bytes);
        assert_eq!(
            (aged.packets(), aged.bytes()),
            (1 + packets, flow.bytes() + bytes),
            "the counters have moved"
        );
        state.update(slot, &aged);
    }
}

/// The same for the count of a shard's events, in the transaction that logs the first.
pub fn age_log<L: Layout>(state: &mut State<'_, L>, old: Boundaries) {
    let number = |record: &Flow<L>| match LogEntry::from_report(record.as_bytes()) {
        Some((LogEntry::Checkpoint(checkpoint), _)) => checkpoint.last.number,
        _ => 0,
    };
    // Its key is empty but for its class, which is in the top bits of the last byte.
    let mut classes = (0..8).map(|class| with_word(Flow::<L>::new_zeroed(), 56, class << 61));
    let key = classes.find(Flow::is_event_count).expect("the class has moved").key(0);
    let slot = state.find(0, key).expect("an event has been counted");
    let (record, aged_number) = (state.get(slot), old.event_number - EVENTS_BEFORE_BOUNDARY - 1);
    if number(&record) == 1 {
        let aged = with_word(record, 28, aged_number);
        assert_eq!(number(&aged), aged_number, "the count has moved");
        state.update(slot, &aged);
    }
}

fn with_word<L: Layout>(mut record: Flow<L>, offset: usize, value: u64) -> Flow<L> {
    record.as_mut_bytes()[offset..offset + 8].copy_from_slice(&value.to_le_bytes());
    record
}
