//! Which addresses the dropped packets from outside were for. One worker keeps this, in bounded memory, and no copy has it.
//!
//! Each set of places is a Misra-Gries summary. So a count is too low if more addresses compete for a set than it has places,
//! but no address is charged with another's packets.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use keel_state::{ShardId, ShardTime};

use crate::{InboundRoom, Refusals, SubscriberName};

/// One drop in so many is looked at, on average. Any fixed stride would keep step with some sender that takes turns.
const SAMPLE: u32 = 13;
const SET_BITS: u32 = 10;
const PLACES: usize = 4;
/// Rooms whose refused callers are counted at once.
const MOST_CALLED: usize = 4096;

/// The estimated drops since they were last taken.
#[derive(Debug, Default)]
pub struct DropCounts {
    /// By an address of the pool, or by a subscriber that is not translated.
    pub by_address: Vec<(SubscriberName, u64)>,
    /// Not sampled: those that would have opened a flow to a subscriber, had there been room for one more from outside.
    pub refused_callers: BTreeMap<(ShardId, InboundRoom), Refusals>,
}

impl DropCounts {
    /// What a count [by address](Self::by_address) is at least, 39 times in 40: it less two standard deviations of the sampling.
    pub fn at_least(estimate: u64) -> u64 {
        estimate.saturating_sub(2 * (estimate * u64::from(SAMPLE)).isqrt())
    }
}

/// The default one has no room, and so counts no address.
#[derive(Default)]
pub(crate) struct DropCounter {
    to_skip: u32,
    /// The state of a linear congruential generator.
    jitter: u32,
    /// A place whose count is 0 is free.
    sets: Box<[[(SubscriberName, u32); PLACES]]>,
    refused_callers: BTreeMap<(ShardId, InboundRoom), Refusals>,
}

impl DropCounter {
    pub fn new() -> Self {
        Self { sets: vec![[([0; 4].into(), 0); PLACES]; 1 << SET_BITS].into(), ..Self::default() }
    }

    /// Whether the next drop is to be noted.
    #[inline(always)]
    pub fn samples_next(&mut self) -> bool {
        self.to_skip = self.to_skip.checked_sub(1).unwrap_or_else(|| self.draw_gap());
        self.to_skip == 0
    }

    #[inline(always)]
    fn draw_gap(&mut self) -> u32 {
        self.jitter = self.jitter.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
        ((self.jitter >> 16) * (2 * SAMPLE - 1)) >> 16
    }

    pub fn note(&mut self, address: SubscriberName) {
        let hash = u64::from(address.id().folded().to_bits()).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let Some(set) = self.sets.get_mut((hash >> (u64::BITS - SET_BITS)) as usize) else { return };
        match set.iter().position(|it| it.0 == address).or_else(|| set.iter().position(|it| it.1 == 0)) {
            Some(at) => set[at] = (address, set[at].1.saturating_add(1)),
            None => set.iter_mut().for_each(|(_, count)| *count -= 1),
        }
    }

    pub fn note_refused_caller(&mut self, room: (ShardId, InboundRoom), now: ShardTime, caller: SocketAddr) {
        if self.refused_callers.len() < MOST_CALLED || self.refused_callers.contains_key(&room) {
            self.refused_callers.entry(room).or_insert(Refusals::at(now)).count(now, caller);
        }
    }

    pub fn take(&mut self) -> DropCounts {
        let counted = self.sets.as_flattened_mut().iter_mut().filter(|(_, count)| *count > 0);
        let scaled = |count: &mut u32| u64::from(std::mem::take(count)) * u64::from(SAMPLE);
        DropCounts {
            by_address: counted.map(|(address, count)| (*address, scaled(count))).collect(),
            refused_callers: std::mem::take(&mut self.refused_callers),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    fn count(numbers: impl Iterator<Item = u32>) -> BTreeMap<SubscriberName, u64> {
        let mut counter = DropCounter::new();
        for number in numbers {
            if counter.samples_next() {
                counter.note(Ipv4Addr::from_bits(number).into());
            }
        }
        let counts = counter.take().by_address.into_iter().collect();
        assert!(counter.take().by_address.is_empty());
        counts
    }

    /// What `count` would give if it had room for every address.
    fn sampled(numbers: impl Iterator<Item = u32>) -> BTreeMap<SubscriberName, u64> {
        let (mut counter, mut counts) = (DropCounter::new(), BTreeMap::new());
        for number in numbers.filter(|_| counter.samples_next()) {
            *counts.entry(Ipv4Addr::from_bits(number).into()).or_default() += u64::from(SAMPLE);
        }
        counts
    }

    #[test]
    fn a_flood_stands_out_among_a_million_other_addresses() {
        let drops = (1..=1_000_000).map(|number| if number % 20 == 0 { 7 } else { number << 4 });
        let (mut counts, target) = (count(drops.clone()), Ipv4Addr::from_bits(7).into());
        let (flooded, all) = (counts.remove(&target).unwrap(), sampled(drops)[&target]);
        assert!(is_about(flooded, 50_000) && (all - 1000..=all).contains(&flooded), "{flooded} of {all}");
        assert!(counts.values().all(|&it| it == u64::from(SAMPLE)));
    }

    #[test]
    fn a_flood_at_a_whole_prefix_is_counted_for_each_address() {
        let drops = (0..1024 * 1300).map(|number| 0xc612_0000 + number % 1024);
        let counts = count(drops.clone());
        assert_eq!(counts, sampled(drops));
        assert!(counts.len() == 1024 && counts.values().all(|&it| is_about(it, 1300)), "{counts:?}");
        assert!(counts.values().sum::<u64>().abs_diff(1024 * 1300) < 13_000);
    }

    #[test]
    fn no_sweep_keeps_step_with_the_sampling() {
        for addresses in 2..200 {
            let counts = count((0..addresses * 1300).map(|number| 0xc612_0000 + number % addresses));
            assert!(counts.values().all(|&it| is_about(it, 1300)), "{addresses}: {counts:?}");
        }
    }

    #[test]
    fn a_count_is_hardly_ever_taken_for_more_than_it_is() {
        let counts = count((0..1000 * 500).map(|number| 0xc612_0000 + number % 1000));
        let too_high = counts.values().filter(|&&it| DropCounts::at_least(it) > 500).count();
        assert!(too_high < 25, "{too_high} of 1000");
    }

    /// Within five standard deviations of the sampling.
    fn is_about(estimate: u64, truth: u64) -> bool {
        estimate.abs_diff(truth) <= 5 * (truth * u64::from(SAMPLE)).isqrt()
    }
}
