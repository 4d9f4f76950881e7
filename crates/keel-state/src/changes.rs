//! What a batch says: a sequence of changes, written by the owner and read by its backups.
//!
//! Each change starts with a 32-bit word, whose top two bits give its kind and whose rest gives a slot.

use crate::message::{Malformed, take};
use crate::store::Bitmap;
use crate::{Epoch, Record, Slot};

const KIND_SHIFT: u32 = 30;
const PUT: u32 = 0;
const REMOVE: u32 = 1;
const COPY_BEGINS: u32 = 2;
const COPY_ENDS: u32 = 3;

/// One step of the log.
pub(crate) enum Change<R> {
    Put(Slot, R),
    Remove(Slot),
    /// From here on, the log carries every record whole at least once. An empty backup of this epoch starts
    /// here. It is always first in its batch.
    CopyBegins(Epoch),
    /// Every record has been sent since the copy began.
    CopyEnds,
}

impl<R: Record> Change<R> {
    /// Takes one change off the front of `bytes`.
    #[inline]
    pub fn read(bytes: &mut &[u8]) -> Result<Self, Malformed> {
        let word: u32 = take(bytes)?;
        let slot = Slot(word & ((1 << KIND_SHIFT) - 1));
        Ok(match word >> KIND_SHIFT {
            PUT => Self::Put(slot, take(bytes)?),
            REMOVE => Self::Remove(slot),
            COPY_BEGINS => Self::CopyBegins(Epoch(take(bytes)?)),
            _ => Self::CopyEnds,
        })
    }
}

/// The changes that the owner has made since its last batch.
#[derive(Default, Hash)]
pub(crate) struct Changes {
    bytes: Vec<u8>,
    /// While a new backup fills: the slots that it already has, or will have from these changes.
    copied: Option<Bitmap>,
}

impl Changes {
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Forgets the first `len` bytes, which have become a batch.
    pub fn consume(&mut self, len: usize) {
        self.bytes.drain(..len);
    }

    /// Notes that a record was read, and returns whether that sent it. What a packet read must be on two
    /// nodes too, so a backup that is still filling gets it now (rule 8).
    #[inline]
    pub fn read<R: Record>(&mut self, slot: Slot, record: &R) -> bool {
        let missing = self.copied.as_ref().is_some_and(|copied| !copied.get(slot.index()));
        if missing {
            self.put(slot, record);
        }
        missing
    }

    #[inline]
    pub fn put<R: Record>(&mut self, slot: Slot, record: &R) {
        self.word(PUT, slot.0);
        self.bytes.extend_from_slice(record.as_bytes());
        if let Some(copied) = &mut self.copied {
            copied.set(slot.index(), true);
        }
    }

    pub fn remove(&mut self, slot: Slot) {
        self.word(REMOVE, slot.0);
    }

    pub fn begin_copy(&mut self, epoch: Epoch, slots: usize) {
        assert!(self.bytes.is_empty(), "a copy begins at the start of a batch");
        self.word(COPY_BEGINS, 0);
        self.bytes.extend_from_slice(&epoch.0.to_le_bytes());
        self.copied = Some(Bitmap::new(slots));
    }

    pub fn end_copy(&mut self) {
        self.word(COPY_ENDS, 0);
        self.copied = None;
    }

    #[inline]
    fn word(&mut self, kind: u32, slot: u32) {
        self.bytes.extend_from_slice(&(kind << KIND_SHIFT | slot).to_le_bytes());
    }
}
