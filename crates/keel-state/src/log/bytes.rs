//! Where a log keeps the bytes of its batches: one after another, in chunks of memory that is cheap to take.

use std::collections::VecDeque;

use keel_memory::{CHUNK_BYTES, Chunk, prefetch_all_to_write};

use crate::message::MOST_CHANGES;

/// An address counts bytes from the start of the first chunk that the log ever had. No batch spans two chunks.
#[derive(Default)]
pub(super) struct Bytes {
    chunks: VecDeque<Chunk>,
    /// How many chunks have been given back from the front.
    freed: usize,
    /// The address after the newest batch.
    end: usize,
}

impl Bytes {
    /// Returns their address.
    #[inline]
    pub fn append(&mut self, changes: &[u8]) -> usize {
        if self.end % CHUNK_BYTES + changes.len() > MOST_CHANGES {
            self.end = self.end.next_multiple_of(CHUNK_BYTES);
        }
        let (address, chunk) = (self.end, self.end / CHUNK_BYTES - self.freed);
        if chunk == self.chunks.len() {
            self.chunks.push_back(Chunk::take());
        }
        self.chunks[chunk][address % CHUNK_BYTES..][..changes.len()].copy_from_slice(changes);
        self.end += changes.len();
        // The next batch is likely to be as long. Its lines were last used many rounds ago.
        let rest = &self.chunks[chunk][self.end - address + address % CHUNK_BYTES..];
        prefetch_all_to_write(&rest[..changes.len().min(rest.len())]);
        address
    }

    /// What was appended at `address`, and at least [`delta::ROOM`] more bytes that mean nothing.
    #[inline]
    pub fn starting_at(&self, address: usize) -> &[u8] {
        &self.chunks[address / CHUNK_BYTES - self.freed][address % CHUNK_BYTES..]
    }

    /// Drops what was appended at `address`, and all that came later.
    pub fn truncate(&mut self, address: usize) {
        self.end = address;
    }

    /// Gives back the chunks that hold nothing from `address` on.
    #[inline]
    pub fn free_before(&mut self, address: usize) {
        while self.freed < address / CHUNK_BYTES {
            self.chunks.pop_front();
            self.freed += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn keeps_every_batch_until_it_is_freed_or_dropped(
            steps in prop::collection::vec((0..4u8, prop_oneof![0..3000usize, Just(0), Just(MOST_CHANGES)]), 1..200),
        ) {
            let (mut bytes, mut model) = (Bytes::default(), VecDeque::<(usize, Vec<u8>)>::new());
            for (number, (action, len)) in steps.into_iter().enumerate() {
                match action {
                    0 if model.len() > 1 => {
                        model.pop_front();
                        bytes.free_before(model[0].0);
                    }
                    1 if !model.is_empty() => bytes.truncate(model.pop_back().unwrap().0),
                    _ => {
                        let changes = vec![number as u8; len];
                        model.push_back((bytes.append(&changes), changes));
                    }
                }
                for (address, changes) in &model {
                    let stored = bytes.starting_at(*address);
                    prop_assert!(stored.starts_with(changes) && stored.len() >= changes.len() + crate::delta::ROOM);
                }
            }
        }
    }

    #[test]
    fn gives_back_the_memory_of_what_is_freed() {
        let mut bytes = Bytes::default();
        for _ in 0..10 {
            let address = bytes.append(&[0; MOST_CHANGES]);
            bytes.free_before(address);
            assert_eq!(bytes.chunks.len(), 1);
        }
    }
}
