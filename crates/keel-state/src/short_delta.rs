//! The usual change of a record, in a form that needs no mask.
//!
//! For each kind of packet, a function [names](Record::USUAL_CHANGES) the 16-bit halves that it usually changes. A short delta is what
//! was added to those. It takes a third of the work of a [`Delta`](crate::delta::Delta), which is left for whatever else changes.
//!
//! Records are subtracted in 32-bit words, so a counter that carries into its upper half still fits.

use std::hint::select_unpredictable;
use std::marker::PhantomData;

use wide::{bytemuck::cast, u8x16, u16x8, u32x8};

use crate::decode::Malformed;
use crate::delta::{RECORD_BYTES, halves, with_halves};
use crate::{Added, KINDS, Record};

/// Short deltas are written and read as if they had this length, which is the most that they can have.
pub(crate) const ROOM: usize = 16;
/// How many kinds a batch could name, were it malformed.
pub(crate) const NAMEABLE: usize = 32;
/// In a shuffle, it gives zero.
const ZERO: u8 = 0x80;

/// Where the bytes of one kind's deltas belong.
#[derive(Clone, Copy)]
struct Shape {
    /// For each quarter of a record: the shuffle that takes its bytes to their places in a delta, and the one that brings them back.
    pack: [[u8; ROOM]; 4],
    spread: [[u8; ROOM]; 4],
    /// All ones in the bytes that a delta leaves out.
    others: [u8; RECORD_BYTES],
}

impl Shape {
    const EMPTY: Self =
        Self { pack: [[ZERO; ROOM]; 4], spread: [[ZERO; ROOM]; 4], others: [!0; RECORD_BYTES] };

    const fn new<R>(offsets: &[usize]) -> Self {
        assert!(2 * offsets.len() <= ROOM, "a usual change has at most eight halves");
        let (mut shape, mut packed) = (Self::EMPTY, 0);
        while packed < 2 * offsets.len() {
            let byte = offsets[packed / 2] + packed % 2;
            assert!(
                byte < size_of::<R>() && byte < RECORD_BYTES,
                "a usual change lies in a record's first 64 bytes"
            );
            shape.pack[byte / ROOM][packed] = (byte % ROOM) as u8;
            shape.spread[byte / ROOM][byte % ROOM] = packed as u8;
            shape.others[byte] = 0;
            packed += 1;
        }
        shape
    }
}

struct Tables<R>(PhantomData<R>);

impl<R: Record> Tables<R> {
    /// Each kind's shape, and its length. No batch has room for that of a kind without a usual change.
    const OF_KINDS: &'static ([Shape; KINDS], [u32; NAMEABLE]) = &{
        let (mut shapes, mut lengths, mut kind) = ([Shape::EMPTY; KINDS], [u32::MAX; NAMEABLE], 0);
        while kind < KINDS {
            if let offsets @ [_, ..] = R::USUAL_CHANGES[kind] {
                (shapes[kind], lengths[kind]) = (Shape::new::<R>(offsets), 2 * offsets.len() as u32);
            }
            kind += 1;
        }
        (shapes, lengths)
    };

    #[inline(always)]
    fn shape(kind: usize) -> &'static Shape {
        &Self::OF_KINDS.0[kind % KINDS]
    }

    #[inline(always)]
    fn length(kind: usize) -> usize {
        Self::OF_KINDS.1[kind] as usize
    }
}

#[derive(Clone, Copy)]
pub(crate) struct ShortDelta<'a> {
    kind: usize,
    /// What was added, and whatever follows it.
    added: &'a [u8],
}

impl<'a> ShortDelta<'a> {
    /// The delta from `old` to `new` and its length, if that is the usual change for this `kind` of packet.
    #[inline(always)]
    pub fn between<R: Record>(old: &R, new: &R, kind: usize) -> Option<([u8; ROOM], usize)> {
        let (shape, [old, new]) = (Tables::<R>::shape(kind), [old, new].map(words));
        let added = [new[0] - old[0], new[1] - old[1]];
        let others: [u32x8; 2] = cast(shape.others);
        if R::USUAL_CHANGES[kind].is_empty() || added[0] & others[0] | added[1] & others[1] != u32x8::ZERO {
            return None;
        }
        let pack = |at: usize| cast::<_, [u8x16; 4]>(added)[at].shuffle(cast(shape.pack[at]));
        Some((cast(pack(0) | pack(1) | pack(2) | pack(3)), Tables::<R>::length(kind)))
    }

    /// The same for a change that was stated.
    #[inline(always)]
    pub fn stated<R: Record>(Added(mut words): Added, kind: usize) -> Option<Stated> {
        let (offsets, mut packed) = (R::USUAL_CHANGES[kind], [0u64; 2]);
        for at in 0..ROOM / 2 {
            if let Some(&offset) = offsets.get(at) {
                let (word, shift) = (&mut words[offset / 4], 8 * (offset % 4));
                packed[at / 4] |= u64::from((*word >> shift) as u16) << (16 * (at % 4));
                *word &= !(0xffff << shift);
            }
        }
        let others = words.into_iter().fold(0, |others, word| others | word);
        (!offsets.is_empty() && others == 0).then(|| Stated(cast(packed)))
    }

    /// Takes one off the front of `bytes`. Its `kind` is less than [`NAMEABLE`].
    #[inline(always)]
    pub fn read<R: Record>(kind: usize, bytes: &mut &'a [u8]) -> Result<Self, Malformed> {
        let added = *bytes;
        *bytes = added.get(Tables::<R>::length(kind)..).ok_or(Malformed)?;
        Ok(Self { kind, added })
    }

    /// The record that `old` became. This is quickest if the delta was read from at least [`ROOM`] bytes.
    #[inline(always)]
    pub fn added_to<R: Record>(self, old: &R) -> R {
        let ([low, high], added) = (words(old), self.spread::<R>());
        with_halves(old, cast([low + added[0], high + added[1]]))
    }

    /// The record that became `new`.
    pub fn taken_from<R: Record>(self, new: &R) -> R {
        let ([low, high], added) = (words(new), self.spread::<R>());
        with_halves(new, cast([low - added[0], high - added[1]]))
    }

    #[inline(always)]
    fn spread<R: Record>(self) -> [u32x8; 2] {
        let packed: u8x16 = match self.added.first_chunk::<ROOM>() {
            Some(&packed) => cast(packed),
            None => cast(pad(self.added)),
        };
        let spread = |at: usize| packed.shuffle(cast(Tables::<R>::shape(self.kind).spread[at]));
        [cast([spread(0), spread(1)]), cast([spread(2), spread(3)])]
    }
}

/// A short delta that is yet to be written.
#[derive(Clone, Copy, Default)]
pub(crate) struct Stated(u16x8);

impl Stated {
    /// Whether its sum with the `next` is a short delta too. The lower half of a word must not carry, and the upper may wrap.
    #[inline(always)]
    pub fn has_room_for<R: Record>(self, next: Self, kind: usize) -> bool {
        let is_upper = |at: usize| R::USUAL_CHANGES[kind].get(at).is_some_and(|offset| offset % 4 != 0);
        let uppers = u16x8::from(std::array::from_fn(|at| if is_upper(at) { u16::MAX } else { 0 }));
        let is_exact = (self.0 + next.0).simd_eq(self.0.saturating_add(next.0));
        cast::<_, u8x16>(is_exact | uppers).all()
    }

    /// Itself, or else no change. It has no branch.
    #[inline(always)]
    pub fn kept_if(self, is_kept: bool) -> Self {
        Self(self.0 & u16x8::splat(select_unpredictable(is_kept, u16::MAX, 0)))
    }

    /// It must [have room](Self::has_room_for).
    #[inline(always)]
    pub fn plus(self, next: Self) -> Self {
        Self(self.0 + next.0)
    }

    /// Its bytes, and how many of them count.
    #[inline(always)]
    pub fn packed<R: Record>(self, kind: usize) -> ([u8; ROOM], usize) {
        (cast(self.0), Tables::<R>::length(kind))
    }
}

#[inline(always)]
fn words<R: Record>(record: &R) -> [u32x8; 2] {
    cast(halves(record))
}

#[cold]
fn pad(bytes: &[u8]) -> [u8; ROOM] {
    std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use zerocopy::{FromBytes, Immutable, IntoBytes};

    use super::*;
    use crate::{Key, ShardTime};

    #[derive(Clone, Copy, Debug, PartialEq, FromBytes, IntoBytes, Immutable)]
    #[repr(C)]
    struct Words([u32; 20]);

    impl Record for Words {
        type Key = Key;

        const INDEXES: usize = 0;
        const USUAL_CHANGES: [&'static [usize]; KINDS] =
            [&[0], &[62, 4, 6, 16, 30, 32, 44, 48], &[], &[], &[], &[], &[], &[20, 10]];

        fn key(&self, _: usize) -> Key {
            unreachable!("it has no index")
        }

        fn deadline(&self) -> ShardTime {
            unreachable!("it is in no table")
        }

        fn set_deadline(&mut self, _: ShardTime) {}
    }

    impl Words {
        fn plus(mut self, (&offset, half): (&usize, u16)) -> Self {
            self.0[offset / 4] = self.0[offset / 4].wrapping_add(u32::from(half) << (8 * (offset % 4)));
            self
        }
    }

    proptest! {
        #[test]
        fn a_usual_change_is_made_and_undone_and_no_other_is_taken_for_one(
            old: [u32; 20], added: [u16; 8], kind in prop::sample::select(&[0, 1, 7][..]), following in 0..2 * ROOM,
            other in 0..32usize, more in 1u16..,
        ) {
            let (old, offsets) = (Words(old), Words::USUAL_CHANGES[kind]);
            let new = offsets.iter().zip(added).fold(old, Words::plus);
            let (room, len) = ShortDelta::between(&old, &new, kind).unwrap();
            let bytes = [&room[..len], &vec![0xff; following]].concat();
            let mut rest = &bytes[..];
            let delta = ShortDelta::read::<Words>(kind, &mut rest).unwrap();
            prop_assert_eq!((delta.added_to(&old), delta.taken_from(&new), rest.len()), (new, old, following));
            prop_assert!(ShortDelta::read::<Words>(kind, &mut &room[..len - 1]).is_err());
            let further = new.plus((&(2 * other), more));
            let added_at = |offset: usize| (further.0[offset / 4].wrapping_sub(old.0[offset / 4]) >> (8 * (offset % 4))) as u16;
            let fits = (0..RECORD_BYTES).step_by(2).all(|offset| added_at(offset) == 0 || offsets.contains(&offset));
            prop_assert_eq!(ShortDelta::between(&old, &further, kind).is_some(), fits);
        }
    }

    #[test]
    fn a_kind_without_a_usual_change_is_neither_written_nor_read() {
        assert!(ShortDelta::between(&Words([1; 20]), &Words([1; 20]), 2).is_none());
        for kind in [2, KINDS, NAMEABLE - 1] {
            assert!(ShortDelta::read::<Words>(kind, &mut &[0; 1 << 16][..]).is_err());
        }
    }
}
