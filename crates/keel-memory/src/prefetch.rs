//! Hints that start to bring memory into the cache.

pub(crate) const CACHE_LINE: usize = 64;

/// Starts loading `value` into the cache, and returns at once.
#[inline(always)]
pub fn prefetch<T>(value: &T) {
    prefetch_address(value);
}

/// The same for an element of an array. A prefetch cannot fail, so an index that is out of bounds only wastes it.
#[inline(always)]
pub fn prefetch_element<T>(array: &[T], index: usize) {
    prefetch_address(array.as_ptr().wrapping_add(index));
}

/// The same for every cache line of `COUNT` elements, from `first` on. An element that is not aligned may lie across two.
#[inline(always)]
pub fn prefetch_elements<const COUNT: usize, T>(array: &[T], first: usize) {
    let (start, last) = (array.as_ptr().wrapping_add(first), COUNT * size_of::<T>() - 1);
    (0..last.div_ceil(CACHE_LINE))
        .for_each(|line| prefetch_address(start.wrapping_byte_add(line * CACHE_LINE)));
    prefetch_address(start.wrapping_byte_add(last));
}

/// The same for every line of `bytes`.
#[inline(always)]
pub fn prefetch_all(bytes: &[u8]) {
    lines_of(bytes).for_each(|at| prefetch_element(bytes, at));
}

/// The same for an element that is to be changed. If another core has it, that saves asking that core a second time.
#[inline(always)]
pub fn prefetch_to_write<T>(array: &[T], index: usize) {
    prefetch_address_to_write(array.as_ptr().wrapping_add(index));
}

/// The same for any address.
#[inline(always)]
pub fn prefetch_address_to_write<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: it changes nothing that a program can see. The few processors that lack it do nothing.
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

/// The same for every line of `bytes`.
#[inline(always)]
pub fn prefetch_all_to_write(bytes: &[u8]) {
    lines_of(bytes).for_each(|at| prefetch_to_write(bytes, at));
}

/// An index in each line. The last may be out of bounds.
#[inline(always)]
fn lines_of(bytes: &[u8]) -> impl Iterator<Item = usize> {
    (0..(bytes.as_ptr().addr() % CACHE_LINE + bytes.len()).div_ceil(CACHE_LINE)).map(|line| line * CACHE_LINE)
}

#[inline(always)]
pub(crate) fn prefetch_address<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch changes nothing that a program can see, and every x86-64 processor has it.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}
