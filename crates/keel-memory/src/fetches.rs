//! Prefetches that are started together.
//!
//! A prefetch that misses the TLB holds up all that follows it until the page tables have been walked. In a loop with no other work the
//! walks overlap, and each costs a tenth of what it does alone. So a burst first gathers its addresses, and then starts them all.

use crate::prefetch::{CACHE_LINE, prefetch_address};

/// So many lines are a third of the first cache.
const MOST: usize = 256;

/// Addresses that will soon be needed.
pub struct Fetches {
    addresses: [usize; MOST],
    len: usize,
}

impl Default for Fetches {
    fn default() -> Self {
        Self { addresses: [0; MOST], len: 0 }
    }
}

impl Fetches {
    /// Adds an element of an array. An index that is out of bounds only wastes a prefetch.
    #[inline(always)]
    pub fn add<T>(&mut self, array: &[T], index: usize) {
        self.add_address(array.as_ptr().wrapping_add(index).addr());
    }

    /// The same for every cache line of `COUNT` elements, from `first` on.
    #[inline(always)]
    pub fn add_all<const COUNT: usize, T>(&mut self, array: &[T], first: usize) {
        let (start, last) = (array.as_ptr().wrapping_add(first).addr(), COUNT * size_of::<T>() - 1);
        (0..last.div_ceil(CACHE_LINE))
            .for_each(|line| self.add_address(start.wrapping_add(line * CACHE_LINE)));
        self.add_address(start.wrapping_add(last));
    }

    /// Starts loading all that has been added, and forgets it.
    #[inline]
    pub fn start(&mut self) {
        let len = std::mem::take(&mut self.len).min(MOST);
        self.addresses[..len].iter().for_each(|&it| prefetch_address(std::ptr::without_provenance::<u8>(it)));
    }

    /// One too many takes the place of the oldest.
    #[inline(always)]
    fn add_address(&mut self, address: usize) {
        self.addresses[self.len % MOST] = address;
        self.len += 1;
    }
}
