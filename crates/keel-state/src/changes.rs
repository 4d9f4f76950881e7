//! What a batch says: a sequence of changes, written by the owner and read by its backups.
//!
//! Each change starts with a 32-bit word, whose top bits give its kind and whose rest gives a slot. A new record
//! goes whole. A changed one goes as what was added to each of its 32-bit words, which for counters, deadlines
//! and sequence numbers nearly always fits in 16 bits. So the state layer needs to know nothing of the fields.

use zerocopy::IntoBytes;

use crate::lanes::{LANES, Lanes, bits};
use crate::message::{Malformed, take};
use crate::store::Bitmap;
use crate::{Epoch, Record, Slot};

const KIND_SHIFT: u32 = 29;
const PUT: u32 = 0;
const REMOVE: u32 = 1;
const COPY_BEGINS: u32 = 2;
const COPY_ENDS: u32 = 3;
/// A bit for each word that changed, and then the low half of what was added to each.
const ADD: u32 = 4;
/// The same, then a bit for each word that needs a high half too, and those halves.
const ADD_WIDE: u32 = 5;

/// One step of the log.
pub(crate) enum Change<'a, R> {
    Put(Slot, R),
    Add(Slot, Delta<'a>),
    Remove(Slot),
    /// From here on, the log carries every record whole at least once. An empty backup of this epoch starts
    /// here. It is always first in its batch.
    CopyBegins(Epoch),
    /// Every record has been sent since the copy began.
    CopyEnds,
}

/// The difference between two records.
pub(crate) struct Delta<'a> {
    low: Halves<'a>,
    high: Halves<'a>,
}

/// A 16-bit number for each bit of `words`.
#[derive(Clone, Copy, Default)]
struct Halves<'a> {
    words: u16,
    values: &'a [[u8; 2]],
}

impl<'a, R: Record> Change<'a, R> {
    /// Takes one change off the front of `bytes`.
    #[inline(always)]
    pub fn read(bytes: &mut &'a [u8]) -> Result<Self, Malformed> {
        let word: u32 = take(bytes)?;
        let slot = Slot(word & ((1 << KIND_SHIFT) - 1));
        Ok(match word >> KIND_SHIFT {
            ADD => Self::Add(slot, Delta { low: Halves::read::<R>(bytes)?, high: Halves::default() }),
            ADD_WIDE => {
                Self::Add(slot, Delta { low: Halves::read::<R>(bytes)?, high: Halves::read::<R>(bytes)? })
            }
            PUT => Self::Put(slot, take(bytes)?),
            REMOVE => Self::Remove(slot),
            COPY_BEGINS => Self::CopyBegins(Epoch(take(bytes)?)),
            COPY_ENDS => Self::CopyEnds,
            _ => return Err(Malformed),
        })
    }
}

impl Delta<'_> {
    /// Whether it does more than advance counters, and so may be worth preparing for.
    pub fn is_wide(&self) -> bool {
        self.high.words != 0
    }

    #[inline]
    pub fn add_to<R: Record>(&self, record: &mut R) {
        let (words, _) = record.as_mut_bytes().as_chunks_mut::<4>();
        for (halves, shift) in [(self.low, 0), (self.high, 16)] {
            for (at, value) in bits(halves.words).zip(halves.values) {
                let added = u32::from(u16::from_le_bytes(*value)) << shift;
                words[at] = u32::from_le_bytes(words[at]).wrapping_add(added).to_le_bytes();
            }
        }
    }
}

impl<'a> Halves<'a> {
    #[inline(always)]
    fn read<R: Record>(bytes: &mut &'a [u8]) -> Result<Self, Malformed> {
        let words: u16 = take(bytes)?;
        let values = bytes.split_off(..2 * words.count_ones() as usize).ok_or(Malformed)?;
        match u32::from(words) >> (size_of::<R>() / 4) {
            0 => Ok(Self { words, values: values.as_chunks().0 }),
            _ => Err(Malformed),
        }
    }
}

/// The changes that the owner has made since its last batch.
#[derive(Default)]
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

    #[inline]
    pub fn replace<R: Record>(&mut self, slot: Slot, old: &R, new: &R) {
        const { assert!(size_of::<R>() <= 4 * LANES && size_of::<R>().is_multiple_of(4)) };
        self.read(slot, old);
        let lanes = |record: &R| {
            let mut words = [0; LANES];
            words.as_mut_bytes()[..size_of::<R>()].copy_from_slice(record.as_bytes());
            Lanes::new(words)
        };
        let added = lanes(new).minus(lanes(old));
        let (changed, wide, added) =
            (!added.matching(0xffff, 0), !added.matching(0xffff << 16, 0), added.words());
        self.word(if wide == 0 { ADD } else { ADD_WIDE }, slot.0);
        self.halves(changed, &added, 0);
        if wide != 0 {
            self.halves(wide, &added, 16);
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
    fn halves(&mut self, words: u16, added: &[u32; LANES], shift: u32) {
        // Making room for the most that there could be is quicker than making it for each.
        let start = self.bytes.len();
        self.bytes.extend_from_slice(&[0; 2 + 2 * LANES]);
        let (halves, _) = self.bytes[start..].as_chunks_mut();
        halves[0] = words.to_le_bytes();
        for (half, at) in halves[1..].iter_mut().zip(bits(words)) {
            *half = ((added[at] >> shift) as u16).to_le_bytes();
        }
        self.bytes.truncate(start + 2 + 2 * words.count_ones() as usize);
    }

    #[inline]
    fn word(&mut self, kind: u32, slot: u32) {
        self.bytes.extend_from_slice(&(kind << KIND_SHIFT | slot).to_le_bytes());
    }
}
