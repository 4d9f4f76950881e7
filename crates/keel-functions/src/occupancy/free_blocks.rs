//! Which blocks of each address belong to nobody.

use std::ops::Range;

use keel_memory::Flat;
use keel_state::invariant;
use rand::Rng;

pub(super) const WORD: usize = u64::BITS as usize;
/// Words of the bitmap that share a count. With at most 1,024 words, neither step of a draw passes more than 32.
const GROUP: usize = 32;

/// A bit for each block, small enough to stay in the cache, and counts that lead a draw to the nth free one.
///
/// A search from a random place would be simpler, but would favour the blocks after long runs as an address fills.
pub(crate) struct FreeBlocks {
    bits: Flat<u64>,
    taken_in_group: Flat<u16>,
    taken: Flat<u16>,
    per_address: usize,
    words_per_address: usize,
    groups_per_address: usize,
    crowded_addresses: usize,
}

impl FreeBlocks {
    pub(super) fn new(addresses: usize, per_address: usize) -> Self {
        let words_per_address = per_address.div_ceil(WORD);
        let groups_per_address = words_per_address.div_ceil(GROUP);
        Self {
            bits: Flat::zeroed(addresses * words_per_address),
            taken_in_group: Flat::zeroed(addresses * groups_per_address),
            taken: Flat::zeroed(addresses),
            per_address,
            words_per_address,
            groups_per_address,
            crowded_addresses: 0,
        }
    }

    /// How many addresses it has room for.
    pub(super) fn addresses(&self) -> usize {
        self.taken.len()
    }

    pub(super) fn grow(&mut self, addresses: usize) {
        self.bits.grow(addresses * self.words_per_address);
        self.taken_in_group.grow(addresses * self.groups_per_address);
        self.taken.grow(addresses);
    }

    pub(super) fn touch(&mut self) {
        self.bits.touch();
        self.taken_in_group.touch();
        self.taken.touch();
    }

    pub fn count(&self, address: usize) -> usize {
        self.per_address - usize::from(self.taken[address])
    }

    /// How many blocks belong to a subscriber. It looks at every address.
    pub fn all_taken(&self) -> usize {
        self.taken.iter().map(|&taken| usize::from(taken)).sum()
    }

    pub fn per_address(&self) -> usize {
        self.per_address
    }

    /// Whether less than a fifth of an address's blocks are free.
    fn is_crowded(&self, address: usize) -> bool {
        self.are_few(self.count(address))
    }

    /// The same for an address with so many `free` ones.
    pub fn are_few(&self, free: usize) -> bool {
        free * 5 < self.per_address
    }

    pub fn any_is_crowded(&self) -> bool {
        self.crowded_addresses > 0
    }

    /// Any of an address's free blocks, all equally likely.
    pub fn draw(&self, address: usize, random: &mut impl Rng) -> Option<u16> {
        let free = self.count(address) as u32;
        let skip = (free > 0).then(|| random.random_range(0..free))?;
        // The bits beyond the last block look free too, but a draw ends before it gets to them.
        let groups = &self.taken_in_group[address * self.groups_per_address..];
        let (group, skip) = find(groups.iter().map(|&taken| (GROUP * WORD) as u32 - u32::from(taken)), skip);
        let words = &self.bits[address * self.words_per_address + group * GROUP..];
        let (word, skip) = find(words.iter().map(|word| word.count_zeros()), skip);
        Some(((group * GROUP + word) * WORD + nth_bit(!words[word], skip)) as u16)
    }

    /// The free ones among some of an address's `blocks`, from a random one of those on.
    pub fn search<R: Rng>(
        &self,
        address: usize,
        blocks: Range<u16>,
        random: &mut R,
    ) -> impl Iterator<Item = u16> + use<'_, R> {
        let start = random.random_range(blocks.clone());
        (start..blocks.end).chain(blocks.start..start).filter(move |&block| self.is_free(address, block))
    }

    /// The taken ones among some of an address's `blocks`, in order.
    pub fn taken_among(&self, address: usize, blocks: Range<u16>) -> impl Iterator<Item = u16> {
        self.words_among(address, blocks).flat_map(|(first, word)| {
            let rests = std::iter::successors(Some(word), |rest| Some(rest & rest.wrapping_sub(1)));
            rests
                .take_while(|&rest| rest != 0)
                .map(move |rest| (first + rest.trailing_zeros() as usize) as u16)
        })
    }

    /// How many those are.
    pub fn count_taken_among(&self, address: usize, blocks: Range<u16>) -> usize {
        self.words_among(address, blocks).map(|(_, word)| word.count_ones() as usize).sum()
    }

    /// The bits of those `blocks`, each word after the block that its lowest bit is for.
    fn words_among(&self, address: usize, blocks: Range<u16>) -> impl Iterator<Item = (usize, u64)> {
        let [from, end] = [blocks.start, blocks.end].map(usize::from);
        let below = |limit: usize, first: usize| !u64::MAX.unbounded_shl(limit.saturating_sub(first) as u32);
        (from / WORD..end.div_ceil(WORD)).map(move |at| {
            let (first, word) = (at * WORD, self.bits[address * self.words_per_address + at]);
            (first, word & below(end, first) & !below(from, first))
        })
    }

    pub fn is_free(&self, address: usize, block: u16) -> bool {
        let block = usize::from(block);
        self.bits[address * self.words_per_address + block / WORD] & 1 << (block % WORD) == 0
    }

    pub(super) fn set_taken(&mut self, address: usize, block: u16, taken: bool) {
        let (word, step) = (usize::from(block) / WORD, if taken { 1 } else { -1 });
        let (bits, bit) =
            (&mut self.bits[address * self.words_per_address + word], 1 << (usize::from(block) % WORD));
        invariant!(
            (*bits & bit == 0) == taken,
            "block {block} of address {address} was taken or freed twice"
        );
        *bits ^= bit;
        self.crowded_addresses -= usize::from(self.is_crowded(address));
        let in_group = &mut self.taken_in_group[address * self.groups_per_address + word / GROUP];
        for count in [in_group, &mut self.taken[address]] {
            *count = count.strict_add_signed(step);
        }
        self.crowded_addresses += usize::from(self.is_crowded(address));
    }
}

/// Which of several heaps has the item that comes after `skip` others, and how many of those it has itself.
#[inline]
fn find(heaps: impl Iterator<Item = u32>, mut skip: u32) -> (usize, u32) {
    for (at, heap) in heaps.enumerate() {
        match skip.checked_sub(heap) {
            Some(rest) => skip = rest,
            None => return (at, skip),
        }
    }
    unreachable!("more blocks are taken than were counted");
}

/// The place of the set bit that has `skip` others below it.
#[inline(always)]
pub(super) fn nth_bit(word: u64, skip: u32) -> usize {
    const BYTES: u64 = u64::MAX / 255;
    /// By a byte, and then by `skip`.
    const PLACES: &[[u8; 8]; 256] = &{
        let (mut places, mut case) = ([[0; 8]; 256], 0);
        while case < 256 * 8 {
            let (byte, bit): (usize, usize) = (case / 8, case % 8);
            if byte >> bit & 1 == 1 {
                places[byte][(byte % (1 << bit)).count_ones() as usize] = bit as u8;
            }
            case += 1;
        }
        places
    };
    // Each byte of `up_to` counts the bits of that byte and those below it (Vigna, 2008).
    let pairs = word - (word >> 1 & (0x55 * BYTES));
    let nibbles = (pairs & (0x33 * BYTES)) + (pairs >> 2 & (0x33 * BYTES));
    let up_to = ((nibbles + (nibbles >> 4)) & (0x0f * BYTES)).wrapping_mul(BYTES);
    let passed = 8 * ((((u64::from(skip) | 0x80) * BYTES) - up_to) & (0x80 * BYTES)).count_ones();
    let skip = skip.wrapping_sub((up_to << 8).wrapping_shr(passed) as u32);
    passed as usize + usize::from(PLACES[word.wrapping_shr(passed) as usize % 256][skip as usize % 8])
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::SeedableRng;

    use super::*;
    use crate::occupancy::tests::Flip;

    impl FreeBlocks {
        pub(in crate::occupancy) fn expose(&mut self, addresses: usize, flip: &mut Flip) {
            flip.any_of(&mut self.bits[..addresses]);
            flip.any_of(self.taken_in_group[..addresses].iter_mut().chain(&mut self.taken[..addresses]));
            flip.any_of([&mut self.per_address, &mut self.words_per_address, &mut self.groups_per_address]);
        }
    }

    #[test]
    fn draws_every_block_exactly_once() {
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        for blocks in [1, 63, 64, 1008, 2049, 65_535] {
            let (mut free, mut drawn) = (FreeBlocks::new(3, blocks), BTreeSet::new());
            while let Some(block) = free.draw(1, &mut random) {
                assert!(usize::from(block) < blocks && drawn.insert(block));
                free.set_taken(1, block, true);
            }
            assert_eq!((drawn.len(), free.count(2), free.any_is_crowded()), (blocks, blocks, true));
            free.set_taken(1, blocks as u16 - 1, false);
            assert_eq!(free.draw(1, &mut random), Some(blocks as u16 - 1));
        }
    }
}
