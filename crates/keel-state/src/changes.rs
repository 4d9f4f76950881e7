//! What a batch says: a sequence of changes, written by the owner and read by its backups.
//!
//! Each change starts with a 32-bit word, whose top bits give its kind and whose rest gives a slot. A new record
//! goes whole. For a changed one the log has the input that changed it, such as the fields of a packet's headers,
//! and a backup runs the function's step again. The shard's time is logged whenever it has moved.

use crate::message::{Malformed, take};
use crate::store::Bitmap;
use crate::{Epoch, Record, ShardTime, Slot};

const KIND_SHIFT: u32 = 29;
const PUT: u32 = 0;
const REMOVE: u32 = 1;
const COPY_BEGINS: u32 = 2;
const COPY_ENDS: u32 = 3;
const REPLAY: u32 = 4;
/// The same, for a step that may do more than advance a record, and so is worth preparing for.
const REPLAY_HEAVY: u32 = 5;
const TIME: u32 = 6;

/// One step of the log.
pub(crate) enum Change<'a, R> {
    Put(Slot, R),
    Replay(Slot, Input<'a>),
    /// The shard's time for the replays that follow.
    Time(ShardTime),
    Remove(Slot),
    /// From here on, the log carries every record whole at least once. An empty backup of this epoch starts
    /// here. It is always first in its batch.
    CopyBegins(Epoch),
    /// Every record has been sent since the copy began.
    CopyEnds,
}

pub(crate) struct Input<'a> {
    pub bytes: &'a [u8],
    pub heavy: bool,
}

impl<'a, R: Record> Change<'a, R> {
    /// Takes one change off the front of `bytes`.
    #[inline(always)]
    pub fn read(bytes: &mut &'a [u8]) -> Result<Self, Malformed> {
        let word: u32 = take(bytes)?;
        let slot = Slot(word & ((1 << KIND_SHIFT) - 1));
        Ok(match word >> KIND_SHIFT {
            kind @ (REPLAY | REPLAY_HEAVY) => {
                let len = R::input_len(*bytes.first().ok_or(Malformed)?);
                let bytes = bytes.split_off(..len).ok_or(Malformed)?;
                Self::Replay(slot, Input { bytes, heavy: kind == REPLAY_HEAVY })
            }
            TIME => Self::Time(take(bytes)?),
            PUT => Self::Put(slot, take(bytes)?),
            REMOVE => Self::Remove(slot),
            COPY_BEGINS => Self::CopyBegins(Epoch(take(bytes)?)),
            COPY_ENDS => Self::CopyEnds,
            _ => return Err(Malformed),
        })
    }
}

/// The changes that the owner has made since its last batch.
#[derive(Default)]
pub(crate) struct Changes {
    bytes: Vec<u8>,
    /// While a new backup fills: the slots that it already has, or will have from these changes.
    copied: Option<Bitmap>,
    /// The time that was last logged.
    time: Option<ShardTime>,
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

    #[inline]
    pub fn replay(&mut self, slot: Slot, now: ShardTime, input: &[u8], heavy: bool) {
        if self.time.replace(now) != Some(now) {
            self.word(TIME, 0);
            self.bytes.extend_from_slice(&now.0.to_le_bytes());
        }
        self.word(if heavy { REPLAY_HEAVY } else { REPLAY }, slot.0);
        self.bytes.extend_from_slice(input);
    }

    pub fn remove(&mut self, slot: Slot) {
        self.word(REMOVE, slot.0);
    }

    pub fn begin_copy(&mut self, epoch: Epoch, slots: usize) {
        assert!(self.bytes.is_empty(), "a copy begins at the start of a batch");
        self.word(COPY_BEGINS, 0);
        self.bytes.extend_from_slice(&epoch.0.to_le_bytes());
        self.time = None;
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
