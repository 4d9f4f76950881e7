//! The counters of an address's busiest destinations, each in a record of its own.
//!
//! The fast path cannot look for a record, so a worker must know them all. They are therefore numbered, and it reads them when it
//! first needs an identification for the address.

use std::cell::Cell;
use std::net::Ipv4Addr;

use hashbrown::HashTable;
use keel_state::{Record, ShardTime, Side, Timeout};

use super::{RUN, Reserved, SAFE_RUN_MS, Scope, hash_of, is_trusted, record_for};
use crate::flow::{Typed, contents, index_for};
use crate::{Layout, State, mapping};

/// How many an address may have.
const PLACES: u16 = u128::BITS as u16;

contents! {
    /// What the record of a [`Counter`] has.
    struct OfDestination {
        unused: u64,
        /// Its key, and its end in the low 16 bits.
        key_and_end: u64,
        deadline: ShardTime,
        also_unused: [u32; 6],
    }
}

struct Counter {
    key: u64,
    /// From 1. It is the port in its record's keys.
    place: u16,
    /// Where its latest run ends.
    end: u16,
    left: Cell<u8>,
    /// When it last passed a multiple of [`RUN`], or was first read.
    passed_at: ShardTime,
    written_at: ShardTime,
    deadline: ShardTime,
}

/// Those of one address.
#[derive(Default)]
pub(super) struct Busy(HashTable<Counter>);

impl Busy {
    /// As the table has them, with no run begun. Each is read again before it is used, and so reaches a new copy (rule 8).
    pub fn of<L: Layout>(state: &State<'_, L>, address: Ipv4Addr) -> Self {
        let (mut busy, index, now) = (Self::default(), index_for(Side::Inside), state.now());
        for place in 1..=PLACES {
            let slot = state.find(index, record_for::<L>(address, place).key(index));
            if let Some(record) =
                slot.and_then(|it| state.peek(it)).filter(|it| it.deadline.millis_since(now) >= 0)
            {
                let OfDestination { key_and_end, .. } = Typed::of(*record).contents();
                let (key, end) = (key_and_end >> u16::BITS, key_and_end as u16);
                busy.insert(Counter {
                    key,
                    place,
                    end,
                    left: Cell::new(0),
                    passed_at: now,
                    written_at: now,
                    deadline: record.deadline,
                });
            }
        }
        busy
    }

    /// `None` if the scope has no counter here. Otherwise its next number, if that can be taken without a transaction.
    #[inline(always)]
    pub fn reserved(&self, now: ShardTime, scope: Scope) -> Option<Option<Reserved<'_>>> {
        let key = key_of(scope);
        let counter = self.0.find(hash_of(key), |it| it.key == key)?;
        Some(
            Reserved { last: counter.end, left: &counter.left }
                .if_any()
                .filter(|_| is_trusted(now, counter.written_at)),
        )
    }

    /// Frees a place, if none is free and one's destination is no longer busy. Of those it takes the one that is least `ahead` of its shared
    /// counter, and returns its scope and that distance.
    pub fn make_room(
        &mut self,
        now: ShardTime,
        source: Ipv4Addr,
        ahead: impl Fn(Scope, u16) -> u16,
    ) -> Option<(Scope, u16)> {
        self.0.retain(|it| it.deadline.millis_since(now) >= 0);
        let is_quiet = |it: &&Counter| !(0..SAFE_RUN_MS).contains(&now.millis_since(it.passed_at));
        let quiet = self.0.iter().filter(|it| self.0.len() == PLACES.into() && is_quiet(it));
        let (ahead, key) = quiet.map(|it| (ahead(scope_of(source, it.key), it.end), it.key)).min()?;
        self.0.retain(|it| it.key != key);
        Some((scope_of(source, key), ahead))
    }

    /// Gives a scope that has none a counter which goes on after `end`, if a place is free. [`Self::next`] must then store it.
    pub fn add(&mut self, now: ShardTime, scope: Scope, end: u16) {
        let taken = self.0.iter().fold(0_u128, |taken, it| taken | 1 << (it.place - 1));
        let place = taken.trailing_ones() as u16 + 1;
        if place <= PLACES {
            self.insert(Counter {
                key: key_of(scope),
                place,
                end,
                left: Cell::new(0),
                passed_at: now,
                written_at: now,
                deadline: now,
            });
        }
    }

    /// As [`Identifications::next`](super::Identifications::next), if the scope has a counter here.
    pub fn next<L: Layout>(
        &mut self,
        state: &mut State<'_, L>,
        scope: Scope,
        run: u8,
        lifetime: Timeout,
    ) -> Option<u16> {
        let key = key_of(scope);
        let counter = self.0.find_mut(hash_of(key), |it| it.key == key)?;
        if counter.left.get() == 0 {
            if counter.end % u16::from(RUN) + u16::from(run) >= RUN.into() {
                counter.passed_at = state.now();
            }
            counter.end = counter.end.wrapping_add(run.into());
            counter.left.set(run);
        }
        (counter.written_at, counter.deadline) = (state.now(), state.now().after(lifetime));
        let (key_and_end, deadline) = (key << u16::BITS | u64::from(counter.end), counter.deadline);
        let contents = OfDestination { unused: 0, key_and_end, deadline, also_unused: [0; 6] };
        let record = *Typed::new(record_for(scope.source, counter.place), contents);
        let found = mapping::find(state, Side::Inside, &record);
        state.put(found.map(|(slot, _)| slot), &record);
        Some(Reserved { last: counter.end, left: &counter.left }.take())
    }

    fn insert(&mut self, counter: Counter) {
        self.0.insert_unique(hash_of(counter.key), counter, |it| hash_of(it.key));
    }
}

fn scope_of(source: Ipv4Addr, key: u64) -> Scope {
    Scope { source, destination: Ipv4Addr::from_bits(key as u32), protocol: (key >> u32::BITS) as u8 }
}

#[inline(always)]
fn key_of(Scope { destination, protocol, .. }: Scope) -> u64 {
    u64::from(protocol) << u32::BITS | u64::from(destination.to_bits())
}
