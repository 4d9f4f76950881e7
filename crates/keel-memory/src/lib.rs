//! Flat, zeroed arrays for the tables that packets touch, and [pools](Pool) of buffers for frames.
//!
//! A `Vec` would do but for two things: it cannot ask for huge pages, and it writes every page when its
//! elements are aligned to cache lines. A node that becomes a backup in the middle of a failover cannot wait
//! for that, so here making an array and faulting it in are separate steps.
#![allow(unsafe_code)]

mod append;
mod chunk;
mod free_set;
mod heap;
mod packet_ref;
mod pages;
mod pool;
mod prefetch;
mod region;

use std::alloc::{Layout, alloc_zeroed, dealloc, handle_alloc_error};
use std::ops::{Deref, DerefMut};
use std::ptr::NonNull;

use zerocopy::FromZeros;

pub use self::append::{append, append_at, append_between, append_with, overwrite, shorten};
pub use self::chunk::{CHUNK_BYTES, Chunk};
pub use self::heap::keep_heap_on_small_pages;
pub use self::packet_ref::PacketRef;
use self::pages::PAGE;
pub use self::pages::Untouched;
pub use self::pool::{Arrivals, Buffer, Cache, HEADROOM, NoRoom, Pool};
pub use self::prefetch::{
    prefetch, prefetch_address_to_write, prefetch_all, prefetch_all_to_write, prefetch_element,
    prefetch_elements, prefetch_to_write,
};
pub use self::region::Region;

/// Smaller arrays come from the heap, where they cost no system call.
const MAPPED_FROM: usize = 64 * 1024;

/// An array of fixed length that starts as all zeros.
pub struct Flat<T: FromZeros + Copy> {
    start: NonNull<T>,
    len: usize,
    /// The elements from here on are a reserve.
    expected: usize,
}

// SAFETY: a `Flat` is the only owner of its elements, as a `Box<[T]>` is.
unsafe impl<T: FromZeros + Copy + Send> Send for Flat<T> {}

impl<T: FromZeros + Copy> Flat<T> {
    /// Reserves `len` elements. A large array takes no memory until it is written or [touched](Self::touch).
    pub fn zeroed(len: usize) -> Self {
        Self::with_reserve(len, 0)
    }

    /// The same, followed by `reserve` elements that take memory only as they are used, a small page at a time.
    pub fn with_reserve(len: usize, reserve: usize) -> Self {
        let layout = Self::layout(len + reserve);
        let start = if layout.size() < MAPPED_FROM {
            // SAFETY: `layout` never has size zero.
            unsafe { alloc_zeroed(layout) }
        } else {
            pages::map(len * size_of::<T>(), reserve * size_of::<T>())
        };
        Self {
            start: NonNull::new(start.cast()).unwrap_or_else(|| handle_alloc_error(layout)),
            len: len + reserve,
            expected: len,
        }
    }

    /// Moves the elements into an array of at least `len`. The new ones are a [reserve](Self::with_reserve).
    pub fn grow(&mut self, len: usize) {
        let mut longer = Self::with_reserve(self.len, len.saturating_sub(self.len));
        longer[..self.len].copy_from_slice(self);
        *self = longer;
    }

    /// Faults in every page now, so that no packet has to wait for one.
    pub fn touch(&mut self) {
        let bytes = self.start.as_ptr().cast::<std::mem::MaybeUninit<u8>>();
        for offset in (0..self.expected * size_of::<T>()).step_by(PAGE) {
            // SAFETY: the offset lies inside the array, and the byte is written back unchanged.
            unsafe { bytes.add(offset).write_volatile(bytes.add(offset).read()) };
        }
    }

    fn layout(len: usize) -> Layout {
        const { assert!(size_of::<T>() > 0 && align_of::<T>() <= PAGE) };
        Layout::array::<T>(len.max(1)).expect("a table is smaller than the address space")
    }
}

impl<T: FromZeros + Copy> Drop for Flat<T> {
    fn drop(&mut self) {
        let layout = Self::layout(self.len);
        if layout.size() < MAPPED_FROM {
            // SAFETY: `with_reserve` took this block from the heap with the same layout.
            unsafe { dealloc(self.start.as_ptr().cast(), layout) };
        } else {
            // SAFETY: `with_reserve` was given exactly these pages, and no borrow of it outlives `self`.
            unsafe { libc::munmap(self.start.as_ptr().cast(), layout.size()) };
        }
    }
}

impl<T: FromZeros + Copy> Deref for Flat<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        // SAFETY: `start` points at `len` aligned elements, and zeros are a valid `T`.
        unsafe { std::slice::from_raw_parts(self.start.as_ptr(), self.len) }
    }
}

impl<T: FromZeros + Copy> DerefMut for Flat<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: as in `deref`, and `&mut self` makes the borrow exclusive.
        unsafe { std::slice::from_raw_parts_mut(self.start.as_ptr(), self.len) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arrays_that_share_huge_pages_never_overlap_and_outlive_each_other() {
        let sizes =
            [(70_000, 0), (1 << 20, 3 << 20), (0, 1 << 20), (3 << 20, 100), (65 << 20, 0), (5, 2 << 20)];
        let filled = |(number, &(len, reserve))| {
            let mut array = Flat::<u8>::with_reserve(len, reserve);
            assert!(array.iter().all(|&byte| byte == 0));
            array.fill(number);
            (number, array)
        };
        let mut arrays: Vec<_> = (1..).zip(&sizes).map(filled).collect();
        arrays.retain(|(number, _)| number % 2 == 0);
        arrays.extend((7..).zip(&sizes).map(filled));
        assert!(arrays.iter().all(|(number, array)| array.iter().all(|byte| byte == number)));
    }

    #[test]
    fn starts_zeroed_and_touching_keeps_what_was_written() {
        for len in [0, 3, 1 << 20] {
            let mut array = Flat::<u64>::zeroed(len);
            assert!(array.iter().all(|&word| word == 0));
            array.fill(u64::MAX);
            array.touch();
            assert_eq!(array.iter().filter(|&&word| word == u64::MAX).count(), len);
        }
    }

    #[test]
    fn an_array_in_use_is_faulted_in_and_keeps_its_contents() {
        let (mut array, pages) = Untouched::of(|| Flat::<u8>::zeroed(9 << 20));
        array[5 << 20] = 7;
        pages.touch();
        let mut resident = vec![0; array.len() / PAGE];
        // SAFETY: the array is mapped, and `resident` has a byte for each of its pages.
        unsafe { libc::mincore(array.as_mut_ptr().cast(), array.len(), resident.as_mut_ptr()) };
        assert!(resident.iter().all(|page| page & 1 == 1) && array[5 << 20] == 7);
    }
}
