//! A short list that is filled with no branch, for choices that no processor could predict.

use std::ops::Deref;

/// Fewer than `N` items may have been picked before another is offered.
#[derive(Clone, Copy)]
pub(crate) struct Picked<T, const N: usize> {
    items: [T; N],
    len: usize,
}

impl<T: Copy, const N: usize> Picked<T, N> {
    /// An empty one. Any item will do as the `filler`.
    #[inline(always)]
    pub fn new(filler: T) -> Self {
        Self { items: [filler; N], len: 0 }
    }

    #[inline(always)]
    pub fn push_if(&mut self, is_wanted: bool, item: T) {
        debug_assert!(self.len < N, "the list is full");
        self.items[self.len % N] = item;
        self.len += usize::from(is_wanted);
    }
}

impl<T, const N: usize> Deref for Picked<T, N> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        &self.items[..self.len]
    }
}
