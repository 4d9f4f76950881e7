//! A queue of blocks that can also lose any member at once, and needs only two bytes for its head.

use std::num::NonZeroU16;

use zerocopy::FromZeros;

/// A block's neighbours in the one ring that it is in.
#[derive(Clone, Copy, FromZeros)]
pub(super) struct Links {
    previous: u16,
    next: u16,
}

/// A circular, doubly linked list. Its methods take the links of all the blocks of its address.
#[derive(Clone, Copy, FromZeros)]
pub(super) struct Ring {
    /// Inverted, so that all zeros is an empty ring. No block has the number `u16::MAX`.
    first: Option<NonZeroU16>,
}

impl Ring {
    pub fn first(self) -> Option<u16> {
        self.first.map(|inverted| !inverted.get())
    }

    pub fn push(&mut self, links: &mut [Links], block: u16) {
        let next = self.first().unwrap_or(block);
        let previous = self.first().map_or(block, |first| links[usize::from(first)].previous);
        join(links, previous, block);
        join(links, block, next);
        self.first = NonZeroU16::new(!next);
    }

    pub fn remove(&mut self, links: &mut [Links], block: u16) {
        let Links { previous, next } = links[usize::from(block)];
        join(links, previous, next);
        if self.first() == Some(block) {
            self.first = NonZeroU16::new(!next).filter(|_| next != block);
        }
    }
}

fn join(links: &mut [Links], previous: u16, next: u16) {
    links[usize::from(previous)].next = next;
    links[usize::from(next)].previous = previous;
}
