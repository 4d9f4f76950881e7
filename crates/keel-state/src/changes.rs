//! What a batch says: a sequence of changes, written by the owner and read by its backups.
//!
//! Each change starts with a 32-bit word, whose top bits give its kind and whose rest gives a slot. A new record
//! goes whole, and a changed one as a [`Delta`].

use zerocopy::IntoBytes;

use crate::comparison::Digest;
use crate::delta::{self, Delta};
use crate::message::{Malformed, take};
use crate::store::Bitmap;
use crate::transaction::RECORDS_TOUCHED;
use crate::{Epoch, Record, Slot};

const KIND_SHIFT: u32 = 29;
const PUT: u32 = 0;
const REMOVE: u32 = 1;
const COPY_BEGINS: u32 = 2;
const COPY_ENDS: u32 = 3;
const ADD: u32 = 4;
const COPY_REACHES: u32 = 5;
const DIGEST: u32 = 6;

/// The most that one transaction adds. While a backup is being filled, a record goes whole and then its change does.
pub(crate) const LARGEST_TRANSACTION: usize = RECORDS_TOUCHED * (4 + delta::RECORD_BYTES + 4 + delta::ROOM);

/// One step of the log.
pub(crate) enum Change<'a, R> {
    Put(Slot, R),
    Add(Slot, Delta<'a>),
    Remove(Slot),
    /// From here on, the log carries every record whole at least once. An empty backup of this epoch starts
    /// here. It is always first in its batch.
    CopyBegins(Epoch),
    /// Every record before this slot has been sent since the copy began.
    CopyReaches(Slot),
    /// Every record has been sent since the copy began.
    CopyEnds,
    /// What some slots hold at this point of the log.
    Digest(Digest),
}

impl<'a, R: Record> Change<'a, R> {
    /// Takes one change off the front of `bytes`.
    #[inline(always)]
    pub fn read(bytes: &mut &'a [u8]) -> Result<Self, Malformed> {
        let word: u32 = take(bytes)?;
        let slot = Slot(word & ((1 << KIND_SHIFT) - 1));
        // By far the commonest, and a comparison is predicted better than a jump through a table.
        if word >> KIND_SHIFT == ADD {
            return Ok(Self::Add(slot, Delta::read::<R>(bytes)?));
        }
        Ok(match word >> KIND_SHIFT {
            PUT => Self::Put(slot, take(bytes)?),
            REMOVE => Self::Remove(slot),
            COPY_BEGINS => Self::CopyBegins(Epoch(take(bytes)?)),
            COPY_REACHES => Self::CopyReaches(slot),
            COPY_ENDS => Self::CopyEnds,
            DIGEST => Self::Digest(take(bytes)?),
            _ => return Err(Malformed),
        })
    }
}

/// The changes that the owner has made since its last batch.
#[derive(Default, Hash)]
pub(crate) struct Changes {
    bytes: Vec<u8>,
    /// While a new backup fills: the slots that it already has, or will have from these changes.
    copied: Option<Bitmap>,
    /// If the changes are to be undone: what each removal took away, which is nothing for a vacant slot.
    removed: Option<Vec<Vec<u8>>>,
}

impl Changes {
    pub fn undoable() -> Self {
        Self { removed: Some(Vec::new()), ..Self::default() }
    }

    /// Notes what a removal is about to take away, if it is to be undone.
    #[inline]
    pub fn keep_for_undo<'a, R: Record>(&mut self, record: impl FnOnce() -> Option<&'a R>) {
        if let Some(removed) = &mut self.removed {
            removed.push(record().map_or(Vec::new(), |record| record.as_bytes().to_vec()));
        }
    }

    pub fn removed<R: Record>(&self) -> impl DoubleEndedIterator<Item = Option<R>> {
        self.removed.iter().flatten().map(|bytes| R::read_from_bytes(bytes).ok())
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Forgets the first `len` bytes, which have become a batch.
    pub fn consume(&mut self, len: usize) {
        self.bytes.drain(..len);
    }

    /// Notes that a record was read, and returns whether that sent it. What a packet read must be on two
    /// nodes too, so a backup that is still filling gets it now (rule 8).
    #[inline(always)]
    pub fn read<R: Record>(&mut self, slot: Slot, record: &R) -> bool {
        let missing = self.copied.as_ref().is_some_and(|copied| !copied.get(slot.index()));
        if missing {
            self.put(slot, record);
        }
        missing
    }

    #[inline(never)]
    pub fn put<R: Record>(&mut self, slot: Slot, record: &R) {
        self.word(PUT, slot.0);
        self.bytes.extend_from_slice(record.as_bytes());
        if let Some(copied) = &mut self.copied {
            copied.set(slot.index(), true);
        }
    }

    #[inline]
    pub fn replace<R: Record>(&mut self, slot: Slot, old: &R, new: &R) {
        self.read(slot, old);
        // Making room for the most that there could be is quicker than making just enough.
        let start = self.bytes.len();
        self.bytes.extend_from_slice(&[0; 4 + delta::ROOM]);
        let (word, room) = self.bytes[start..].split_first_chunk_mut().expect("room was made");
        *word = (ADD << KIND_SHIFT | slot.0).to_le_bytes();
        let len = Delta::write(old, new, room.first_chunk_mut().expect("room was made"));
        self.bytes.truncate(start + 4 + len);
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

    pub fn copy_reaches(&mut self, slot: Slot) {
        self.word(COPY_REACHES, slot.0);
    }

    pub fn digest(&mut self, digest: Digest) {
        self.word(DIGEST, 0);
        self.bytes.extend_from_slice(digest.as_bytes());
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

#[cfg(test)]
mod tests {
    use zerocopy::{FromBytes, Immutable};

    use super::*;
    use crate::{Key, ShardTime};

    #[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
    #[repr(C)]
    struct Widest([u8; delta::RECORD_BYTES]);

    impl Record for Widest {
        const INDEXES: usize = 0;

        fn key(&self, _: usize) -> Key {
            unreachable!("it has no index")
        }

        fn deadline(&self) -> ShardTime {
            ShardTime(0)
        }
    }

    #[test]
    fn the_largest_transaction_changes_every_byte_of_records_that_a_filling_backup_lacks() {
        let (mut changes, [old, new]) =
            (Changes::default(), [0, 1].map(|it| Widest([it; delta::RECORD_BYTES])));
        changes.begin_copy(Epoch(1), RECORDS_TOUCHED);
        let before = changes.bytes().len();
        for slot in (0..RECORDS_TOUCHED as u32).map(Slot) {
            changes.read(slot, &old);
            changes.replace(slot, &old, &new);
        }
        assert_eq!(changes.bytes().len() - before, LARGEST_TRANSACTION);
    }
}
