//! The difference between two records, in a few bytes and with no branch that depends on them.
//!
//! A record is taken as 16-bit halves. A delta is a bit for each half that changed, and then what was added to each
//! of those. Counters, deadlines and sequence numbers nearly always change in one half only, so the state layer
//! needs to know nothing of the fields. Of a wider record, a delta covers only the first 64 bytes.

use wide::{bytemuck::cast, i16x8, i16x16, u8x16};

use crate::Record;
use crate::decode::Malformed;

const MASK_BYTES: usize = 4;
/// How much of a record a delta covers.
pub(crate) const RECORD_BYTES: usize = 64;
/// Deltas are written and read as if they had this length, which is the most that they can have.
pub(crate) const ROOM: usize = MASK_BYTES + RECORD_BYTES;

/// For each byte of a mask: the shuffle that packs the halves it names together, and the one that spreads them out.
const SHUFFLES: &[[[u8; 16]; 256]; 2] = &{
    const ZERO: u8 = 0x80;
    let [mut pack, mut spread] = [[[ZERO; 16]; 256]; 2];
    let mut case = 0;
    while case < 256 * 16 {
        let (mask, byte): (usize, usize) = (case / 16, case % 16);
        if mask >> (byte / 2) & 1 == 1 {
            let packed = 2 * (mask & ((1 << (byte / 2)) - 1)).count_ones() as usize + byte % 2;
            (pack[mask][packed], spread[mask][byte]) = (byte as u8, packed as u8);
        }
        case += 1;
    }
    [pack, spread]
};

#[derive(Clone, Copy)]
pub(crate) struct Delta<'a> {
    mask: u32,
    /// What was added, and whatever follows it.
    added: &'a [u8],
}

impl<'a> Delta<'a> {
    /// Writes the delta from `old` to `new`, and returns its length.
    #[inline(always)]
    pub fn write<R: Record>(old: &R, new: &R, into: &mut [u8; ROOM]) -> usize {
        let [old, new] = [old, new].map(|record| cast::<_, [i16x16; 2]>(halves(record)));
        let added = [new[0] - old[0], new[1] - old[1]];
        let [low, high] = [0, 1].map(|at: usize| added[at].simd_eq(i16x16::ZERO).to_bitmask());
        let mask = !(low | high << 16);
        into[..MASK_BYTES].copy_from_slice(&mask.to_le_bytes());
        for at in 0..4 {
            let packed = shuffle(cast::<_, [i16x8; 4]>(added)[at], 0, mask, at);
            into[MASK_BYTES + offset_of(mask, at)..][..16].copy_from_slice(&cast::<_, [u8; 16]>(packed));
        }
        MASK_BYTES + 2 * mask.count_ones() as usize
    }

    /// Takes one delta off the front of `bytes`.
    #[inline(always)]
    pub fn read<R: Record>(bytes: &mut &'a [u8]) -> Result<Self, Malformed> {
        let (mask, added) = bytes.split_first_chunk().ok_or(Malformed)?;
        let mask = u32::from_le_bytes(*mask);
        *bytes = added.get(2 * mask.count_ones() as usize..).ok_or(Malformed)?;
        if u64::from(mask) >> (covered::<R>() / 2) == 0 { Ok(Self { mask, added }) } else { Err(Malformed) }
    }

    /// The record that `old` became. This is quickest if the delta was read from at least [`ROOM`] bytes.
    #[inline(always)]
    pub fn added_to<R: Record>(self, old: &R) -> R {
        let padded;
        let added: &[u8; RECORD_BYTES] = match self.added.first_chunk() {
            Some(added) => added,
            None => {
                padded = pad(self.added);
                &padded
            }
        };
        let spread = |at: usize| {
            let packed: [u8; 16] =
                *added[offset_of(self.mask, at)..].first_chunk().expect("eight halves are 16 bytes");
            shuffle(cast(packed), 1, self.mask, at)
        };
        // In whole vectors, as the record is then compared and stored. To load one from two narrower stores would stall.
        let [low, high] = cast::<_, [i16x16; 2]>(halves(old));
        with_halves(
            old,
            cast([
                low + cast::<_, i16x16>([spread(0), spread(1)]),
                high + cast::<_, i16x16>([spread(2), spread(3)]),
            ]),
        )
    }

    /// The record that became `new`.
    pub fn taken_from<R: Record>(self, new: &R) -> R {
        let (mut old, added) = (halves(new), halves(&self.added_to(&R::new_zeroed())));
        old.iter_mut().zip(added).for_each(|(old, added)| *old -= added);
        with_halves(new, old)
    }
}

/// Packs or spreads one `quarter` of a record.
#[inline(always)]
fn shuffle(halves: i16x8, direction: usize, mask: u32, quarter: usize) -> i16x8 {
    // An index with its top bit set gives zero.
    cast(cast::<_, u8x16>(halves).shuffle(cast(SHUFFLES[direction][(mask >> (8 * quarter)) as usize % 256])))
}

/// Where a quarter of a record begins, among the halves that were added.
#[inline(always)]
fn offset_of(mask: u32, quarter: usize) -> usize {
    2 * (mask & ((1 << (8 * quarter)) - 1)).count_ones() as usize
}

#[inline(always)]
pub(crate) fn halves<R: Record>(record: &R) -> [i16x8; 4] {
    const { assert!(size_of::<R>().is_multiple_of(4)) };
    cast(pad(&record.as_bytes()[..covered::<R>()]))
}

/// The `record`, with these halves in place of its own.
#[inline(always)]
pub(crate) fn with_halves<R: Record>(record: &R, halves: [i16x8; 4]) -> R {
    let (mut changed, bytes) = (*record, cast::<_, [u8; RECORD_BYTES]>(halves));
    changed.as_mut_bytes()[..covered::<R>()].copy_from_slice(&bytes[..covered::<R>()]);
    changed
}

#[inline(always)]
fn covered<R>() -> usize {
    size_of::<R>().min(RECORD_BYTES)
}

/// Whether a delta can make `new` from `old`. That is always so for a record that it covers whole.
#[inline(always)]
pub(crate) fn reaches<R: Record>(old: &R, new: &R) -> bool {
    size_of::<R>() <= RECORD_BYTES || old.as_bytes()[RECORD_BYTES..] == new.as_bytes()[RECORD_BYTES..]
}

#[inline(always)]
fn pad(bytes: &[u8]) -> [u8; RECORD_BYTES] {
    let mut padded = [0; RECORD_BYTES];
    padded[..bytes.len()].copy_from_slice(bytes);
    padded
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use zerocopy::{FromBytes, Immutable, IntoBytes};

    use super::*;
    use crate::{Key, ShardTime};

    #[derive(Clone, Copy, Debug, PartialEq, FromBytes, IntoBytes, Immutable)]
    #[repr(C)]
    struct Halves([u16; 32]);

    impl Record for Halves {
        type Key = Key;

        const INDEXES: usize = 0;

        fn key(&self, _: usize) -> Key {
            Key(0)
        }

        fn deadline(&self) -> ShardTime {
            ShardTime(0)
        }

        fn set_deadline(&mut self, _: ShardTime) {}
    }

    proptest! {
        #[test]
        fn makes_the_new_record_from_the_old_whatever_follows_it(
            old: [u16; 32], other: [u16; 32], mask: u32, following in 0..2 * ROOM,
        ) {
            let new = Halves(std::array::from_fn(|at| if mask >> at & 1 == 1 { other[at] } else { old[at] }));
            let mut room = [0; ROOM];
            let len = Delta::write(&Halves(old), &new, &mut room);
            let bytes = [&room[..len], &vec![0xff; following]].concat();
            let mut rest = &bytes[..];
            prop_assert_eq!(Delta::read::<Halves>(&mut rest).unwrap().added_to(&Halves(old)), new);
            prop_assert_eq!(rest.len(), following);
        }
    }
}
