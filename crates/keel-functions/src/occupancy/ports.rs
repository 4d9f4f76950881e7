//! Which ports of a shard's addresses are taken, and in whose blocks.
//!
//! A block belongs to one subscriber for as long as it holds a record. Within it, each protocol numbers its
//! ports separately. Addresses are counted from the shard's first.

use std::ops::Range;

use keel_memory::{Flat, prefetch};
use keel_packet::Protocol;
use rand::Rng;
use zerocopy::FromZeros;

use super::free_blocks::FreeBlocks;
use super::ring::{Links, Ring};

/// The most addresses in a shard, since a [`Holding`] names its own in two bytes.
pub(crate) const MAX_ADDRESSES: usize = 1 << 16;

const SPACES: usize = 3;
const WORD: usize = u64::BITS as usize;

/// The ports of each protocol are a space of their own.
fn space_of(protocol: Protocol) -> usize {
    match protocol {
        Protocol::Tcp => 0,
        Protocol::Udp => 1,
        Protocol::Icmp => 2,
    }
}

/// One subscriber's part of the pool.
#[derive(Clone, Copy, FromZeros)]
pub(crate) struct Holding {
    address: u16,
    /// For each space, the subscriber's blocks that have a free port. The first is filled first, and one that
    /// regains room goes last, which gives it time to empty and be freed.
    with_room: [Ring; SPACES],
}

impl Holding {
    pub fn address(&self) -> usize {
        self.address.into()
    }

    pub fn block_with_room(&self, protocol: Protocol) -> Option<u16> {
        self.with_room[space_of(protocol)].first()
    }
}

pub(crate) struct Ports {
    first_port: usize,
    /// Of each address, for each protocol.
    ports: usize,
    block_size: usize,
    blocks_per_address: usize,
    free: FreeBlocks,
    /// For each block and space, how many ports are taken.
    held: Flat<[u16; SPACES]>,
    /// For each space and block, its place in a [`Holding::with_room`].
    links: [Flat<Links>; SPACES],
    /// For each space, a bit for each port. Pings are few, so theirs take memory only as they are used.
    taken: [Flat<u64>; SPACES],
}

impl Ports {
    pub(super) fn new(addresses: usize, first_port: u16, block_size: usize) -> Self {
        let (first_port, ports) = (first_port.into(), (1 << 16) - usize::from(first_port));
        let blocks_per_address = ports / block_size;
        Self {
            first_port,
            ports,
            block_size,
            blocks_per_address,
            free: FreeBlocks::new(addresses, blocks_per_address),
            held: Flat::zeroed(addresses * blocks_per_address),
            links: std::array::from_fn(|_| Flat::zeroed(addresses * blocks_per_address)),
            taken: [Flat::zeroed, Flat::zeroed, Flat::sparse]
                .map(|flat| flat((addresses * ports).div_ceil(WORD))),
        }
    }

    pub(super) fn touch(&mut self) {
        self.free.touch();
        self.held.touch();
        self.links.iter_mut().for_each(Flat::touch);
        self.taken[..space_of(Protocol::Icmp)].iter_mut().for_each(Flat::touch);
    }

    pub fn free_blocks(&self) -> &FreeBlocks {
        &self.free
    }

    /// Any of the free ports in a block that has one, all equally likely.
    pub fn draw_port(&self, address: usize, block: u16, protocol: Protocol, random: &mut impl Rng) -> u16 {
        let space = space_of(protocol);
        let first = address * self.ports + usize::from(block) * self.block_size;
        let held = self.held[self.blocks_of(address)][usize::from(block)][space];
        let mut skip = random.random_range(0..self.block_size as u32 - u32::from(held));
        // The last word may run on into the next block, but the search ends before it gets there.
        for word in first / WORD..(first + self.block_size).div_ceil(WORD) {
            let free = !self.taken[space][word] & u64::MAX << first.saturating_sub(word * WORD);
            if skip < free.count_ones() {
                let rest = (0..skip).fold(free, |free, _| free & (free - 1));
                return (self.first_port + word * WORD + rest.trailing_zeros() as usize - address * self.ports)
                    as u16;
            }
            skip -= free.count_ones();
        }
        unreachable!("block {block} of address {address} has more ports taken than the {held} it counts");
    }

    /// Prefetches what drawing a port from a block reads.
    pub(super) fn prefetch_block(&self, address: usize, protocol: Protocol, block: u16) {
        let first = address * self.ports + usize::from(block) * self.block_size;
        prefetch(&self.taken[space_of(protocol)][first / WORD]);
        prefetch(&self.held[address * self.blocks_per_address + usize::from(block)]);
    }

    /// Prefetches what taking or giving back a port touches, if it is one of this shard's.
    pub(super) fn prefetch(&self, address: usize, protocol: Protocol, port: u16) {
        let (space, at) = (space_of(protocol), usize::from(port).saturating_sub(self.first_port));
        self.taken[space].get((address * self.ports + at) / WORD).into_iter().for_each(prefetch);
        self.held
            .get(address * self.blocks_per_address + (at as u32 / self.block_size as u32) as usize)
            .into_iter()
            .for_each(prefetch);
    }

    /// Gives a free port to `holding`, and with it the port's block if that was nobody's.
    pub(super) fn take(&mut self, holding: &mut Holding, address: usize, protocol: Protocol, port: u16) {
        let (space, block, blocks) = (space_of(protocol), self.block_of(port), self.blocks_of(address));
        self.mark(space, address, port, true);
        holding.address = address as u16;
        let held = &mut self.held[blocks.clone()][usize::from(block)];
        if *held == [0; SPACES] {
            self.free.take(address, block);
            for (ring, links) in holding.with_room.iter_mut().zip(&mut self.links) {
                ring.push(&mut links[blocks.clone()], block);
            }
        }
        held[space] += 1;
        if usize::from(held[space]) == self.block_size {
            holding.with_room[space].remove(&mut self.links[space][blocks], block);
        }
    }

    /// Frees one of `holding`'s ports, and the port's block if it was the last in it.
    pub(super) fn give_back(&mut self, holding: &mut Holding, protocol: Protocol, port: u16) {
        let address = holding.address();
        let (space, block, blocks) = (space_of(protocol), self.block_of(port), self.blocks_of(address));
        self.mark(space, address, port, false);
        let held = &mut self.held[blocks.clone()][usize::from(block)];
        if usize::from(held[space]) == self.block_size {
            holding.with_room[space].push(&mut self.links[space][blocks.clone()], block);
        }
        held[space] -= 1;
        if *held == [0; SPACES] {
            self.free.give_back(address, block);
            for (ring, links) in holding.with_room.iter_mut().zip(&mut self.links) {
                ring.remove(&mut links[blocks.clone()], block);
            }
        }
    }

    fn mark(&mut self, space: usize, address: usize, port: u16, taken: bool) {
        let at = address * self.ports + usize::from(port) - self.first_port;
        let (word, bit) = (&mut self.taken[space][at / WORD], 1 << (at % WORD));
        // Invariant: no two records share a port. Carrying on would send one subscriber's traffic to another.
        assert_ne!(*word & bit != 0, taken, "port {port} of address {address} was taken or freed twice");
        *word ^= bit;
    }

    fn block_of(&self, port: u16) -> u16 {
        (port - self.first_port as u16) / self.block_size as u16
    }

    fn blocks_of(&self, address: usize) -> Range<usize> {
        address * self.blocks_per_address..(address + 1) * self.blocks_per_address
    }
}
