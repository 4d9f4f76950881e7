//! Which blocks of each address belong to nobody.

use keel_memory::Flat;
use rand::Rng;
use zerocopy::FromZeros;

/// Both halves of a permutation. Each is stored XOR its own index, so that all zeros is the identity.
#[derive(Clone, Copy, FromZeros)]
struct Entry {
    block_at_place: u16,
    place_of_block: u16,
}

/// Each address's blocks in some order, the taken ones first.
///
/// A fair draw from the rest, and moving any block across the boundary, take constant time however full the
/// address is. A search in a bitmap would slow down, and favour the blocks after long runs, just as it fills.
pub(crate) struct FreeBlocks {
    entries: Flat<Entry>,
    taken: Flat<u16>,
    per_address: usize,
    crowded_addresses: usize,
}

impl FreeBlocks {
    pub(super) fn new(addresses: usize, per_address: usize) -> Self {
        let (entries, taken) = (Flat::zeroed(addresses * per_address), Flat::zeroed(addresses));
        Self { entries, taken, per_address, crowded_addresses: 0 }
    }

    pub(super) fn touch(&mut self) {
        self.entries.touch();
        self.taken.touch();
    }

    pub fn count(&self, address: usize) -> usize {
        self.per_address - usize::from(self.taken[address])
    }

    /// Whether less than a fifth of an address's blocks are free.
    pub fn is_crowded(&self, address: usize) -> bool {
        self.count(address) * 5 < self.per_address
    }

    pub fn any_is_crowded(&self) -> bool {
        self.crowded_addresses > 0
    }

    pub fn draw(&self, address: usize, random: &mut impl Rng) -> Option<u16> {
        let free = self.taken[address]..self.per_address as u16;
        let place = (!free.is_empty()).then(|| random.random_range(free))?;
        Some(self.entries[address * self.per_address + usize::from(place)].block_at_place ^ place)
    }

    pub(super) fn take(&mut self, address: usize, block: u16) {
        let boundary = self.taken[address];
        self.move_to(address, block, boundary);
        self.set_taken(address, boundary + 1);
    }

    pub(super) fn give_back(&mut self, address: usize, block: u16) {
        let boundary = self.taken[address] - 1;
        self.move_to(address, block, boundary);
        self.set_taken(address, boundary);
    }

    fn set_taken(&mut self, address: usize, taken: u16) {
        self.crowded_addresses -= usize::from(self.is_crowded(address));
        self.taken[address] = taken;
        self.crowded_addresses += usize::from(self.is_crowded(address));
    }

    /// Swaps `block` with the one at `place`.
    fn move_to(&mut self, address: usize, block: u16, place: u16) {
        let entries = &mut self.entries[address * self.per_address..][..self.per_address];
        let old_place = entries[usize::from(block)].place_of_block ^ block;
        let displaced = entries[usize::from(place)].block_at_place ^ place;
        for (block, place) in [(block, place), (displaced, old_place)] {
            entries[usize::from(place)].block_at_place = block ^ place;
            entries[usize::from(block)].place_of_block = block ^ place;
        }
    }
}
