//! The tail of a shard's log: the batches that some holder may still lack.
//!
//! The owner keeps them to send again. Backups keep them too, so that after a takeover the survivor that is
//! furthest ahead can bring the others level (rule 7).

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};

use crate::Seq;

/// How many batches may be on their way to one node. It keeps a burst within the receiver's socket buffer.
pub(crate) const WINDOW: u64 = 32;

#[derive(Default)]
pub(crate) struct Log {
    /// Every holder has applied the batches up to this one, and they are forgotten.
    committed: Seq,
    tail: VecDeque<Vec<u8>>,
    bytes: usize,
    /// Buffers of forgotten batches, to use again.
    spare: Vec<Vec<u8>>,
}

impl Log {
    /// The log of a new shard, or of a backup, that begins with batch `first`.
    pub fn starting_at(first: Seq) -> Self {
        Self { committed: Seq(first.0 - 1), ..Self::default() }
    }

    pub fn committed(&self) -> Seq {
        self.committed
    }

    pub fn last(&self) -> Seq {
        Seq(self.committed.0 + self.uncommitted() as u64)
    }

    pub fn uncommitted(&self) -> usize {
        self.tail.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// A batch's changes.
    pub fn get(&self, seq: Seq) -> Option<&[u8]> {
        Some(self.tail.get(seq.0.checked_sub(self.committed.0 + 1)? as usize)?)
    }

    pub fn push(&mut self, changes: &[u8]) {
        let mut buffer = self.buffer();
        buffer.extend_from_slice(changes);
        self.push_buffer(buffer);
    }

    /// An empty buffer, for [`push_buffer`](Self::push_buffer).
    pub fn buffer(&mut self) -> Vec<u8> {
        let mut buffer = self.spare.pop().unwrap_or_default();
        buffer.clear();
        buffer
    }

    pub fn push_buffer(&mut self, changes: Vec<u8>) {
        self.bytes += changes.len();
        self.tail.push_back(changes);
    }

    pub fn commit(&mut self, seq: Seq) {
        while self.committed < seq
            && let Some(kept) = self.tail.pop_front()
        {
            self.committed = self.committed.next();
            self.bytes -= kept.len();
            if self.spare.len() < WINDOW as usize {
                self.spare.push(kept);
            }
        }
    }
}

impl Hash for Log {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let Self { committed, tail, bytes: _, spare: _ } = self;
        (committed, tail).hash(hasher);
    }
}
