//! The addresses that a cluster was founded with, numbered in the order in which they are dealt to its shards.

use std::fmt;
use std::net::Ipv4Addr;

use super::Addresses;
use super::lanes::{LANES, PoolLanes};
use crate::AddressRange;

#[derive(Debug)]
pub(crate) struct FoundingPool {
    addresses: Addresses,
    /// Without this they are numbered in rising order.
    by_lane: Option<ByLane>,
}

/// A numbering by lane, and within a lane in rising order.
#[derive(Debug)]
struct ByLane {
    lanes: PoolLanes,
    in_order: Vec<Ipv4Addr>,
    /// By run of the pool and by lane: an address's number less its [rank](PoolLanes::rank). It wraps.
    offsets: Vec<[u32; LANES]>,
}

impl FoundingPool {
    pub(super) fn new(addresses: Addresses, lanes: Option<PoolLanes>) -> Self {
        Self { by_lane: lanes.map(|lanes| ByLane::new(&addresses, lanes)), addresses }
    }

    pub(super) fn addresses(&self) -> &Addresses {
        &self.addresses
    }

    pub(super) fn lanes(&self) -> Option<PoolLanes> {
        Some(self.by_lane.as_ref()?.lanes)
    }

    pub fn len(&self) -> u64 {
        self.addresses.len()
    }

    pub fn ranges(&self) -> impl Iterator<Item = &AddressRange> {
        self.addresses.ranges()
    }

    #[inline(always)]
    pub fn contains(&self, address: Ipv4Addr) -> bool {
        self.addresses.contains(address)
    }

    #[inline(always)]
    pub fn number_of(&self, address: Ipv4Addr) -> Option<u64> {
        let Some(ByLane { lanes, offsets, .. }) = &self.by_lane else {
            return self.addresses.number_of(address);
        };
        let offset = offsets[self.addresses.run_of(address)?][usize::from(lanes.of(address))];
        Some(offset.wrapping_add(lanes.rank(address)).into())
    }

    /// The address with a number below [`len`](Self::len).
    #[inline(always)]
    pub fn get(&self, number: u64) -> Ipv4Addr {
        match &self.by_lane {
            Some(by_lane) => by_lane.in_order[number as usize],
            None => self.addresses.get(number),
        }
    }

    /// The addresses with these numbers.
    pub(super) fn share(&self, numbers: std::ops::Range<u64>) -> Addresses {
        match &self.by_lane {
            Some(_) => Addresses::union(numbers.map(|number| self.get(number).into())),
            None => {
                let span = AddressRange::new(self.get(numbers.start), self.get(numbers.end - 1));
                Addresses::union(span).within(&self.addresses)
            }
        }
    }

    /// By lane, what must be added to the rank of an address in the run of this one to give its number.
    pub(super) fn offsets_around(&self, address: Ipv4Addr) -> Option<&[u32; LANES]> {
        Some(&self.by_lane.as_ref()?.offsets[self.addresses.run_of(address)?])
    }
}

impl ByLane {
    fn new(addresses: &Addresses, lanes: PoolLanes) -> Self {
        let mut next = [0; LANES];
        addresses.iter().for_each(|address| next[usize::from(lanes.of(address))] += 1);
        next.iter_mut().fold(0, |first, count: &mut u32| first + std::mem::replace(count, first));
        let mut in_order = vec![Ipv4Addr::UNSPECIFIED; addresses.len() as usize];
        let number_run = |run: &AddressRange| {
            let mut offsets = [0; LANES];
            for address in run.addresses() {
                let lane = usize::from(lanes.of(address));
                in_order[next[lane] as usize] = address;
                offsets[lane] = next[lane].wrapping_sub(lanes.rank(address));
                next[lane] += 1;
            }
            offsets
        };
        Self { lanes, offsets: addresses.ranges().map(number_run).collect(), in_order }
    }
}

impl fmt::Display for FoundingPool {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.addresses.fmt(f)
    }
}
