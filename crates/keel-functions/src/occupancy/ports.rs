//! Which ports of a shard's addresses are taken, and in whose blocks.
//!
//! A block belongs to one subscriber for as long as it holds a record. Within it, each protocol numbers its
//! ports separately. Addresses are counted from the shard's first.

use std::hint::select_unpredictable;

use keel_memory::{Flat, prefetch_element};
use keel_packet::Protocol;
use keel_state::invariant;
use rand::Rng;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout, transmute_mut, transmute_ref};

use super::free_blocks::{FreeBlocks, WORD, nth_bit};
use super::ring::{Linked, Links, Ring};
use crate::{SubscriberId, SubscriberName};

const SPACES: usize = 3;

/// The ports of each protocol are a space of their own.
#[inline(always)]
fn space_of(protocol: Protocol) -> usize {
    // No processor can predict the protocol of the next flow.
    usize::from(protocol == Protocol::Udp) + 2 * usize::from(protocol == Protocol::Icmp)
}

/// One subscriber's part of one address.
#[derive(Clone, Copy, FromZeros)]
pub(crate) struct Holding {
    address: u16,
    blocks: u16,
    /// Its ports that are not resting.
    pub(super) in_use: u32,
    /// For each space, the subscriber's blocks that have a free port. The first is filled first, and one that
    /// regains room goes last, which gives it time to empty and be freed.
    with_room: [Ring; SPACES],
}

impl Holding {
    pub fn address(&self) -> usize {
        self.address.into()
    }

    pub fn blocks(&self) -> usize {
        self.blocks.into()
    }

    /// Whether it has any block, and has them on this address.
    pub fn is_on(&self, address: usize) -> bool {
        self.blocks > 0 && self.address() == address
    }

    pub fn block_with_room(&self, protocol: Protocol) -> Option<u16> {
        self.with_room[space_of(protocol)].first()
    }
}

/// What is known of a block besides which of its ports are taken. Taking or freeing it changes all three spaces.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Head {
    /// Its place in a [`Holding::with_room`].
    links: [Links; SPACES],
    /// The subscriber, while any port is taken.
    holder: [u8; 4],
    /// How many ports are taken.
    held: [u16; SPACES],
    /// The [length](SubscriberName::length) of the subscriber that it was given to, and logged for.
    holders_length: u16,
}

const HEAD_WORDS: usize = size_of::<Head>() / size_of::<u64>();

/// A block's head, and the words after that. They begin with a bit for each of its ports, one space after another.
#[inline(always)]
fn split(words: &[u64]) -> (&Head, &[u64]) {
    let (head, taken) = words.split_first_chunk::<HEAD_WORDS>().expect("the shard has such a block");
    (transmute_ref!(head), taken)
}

#[inline(always)]
fn split_mut(words: &mut [u64]) -> (&mut Head, &mut [u64]) {
    let (head, taken) = words.split_first_chunk_mut::<HEAD_WORDS>().expect("the shard has such a block");
    (transmute_mut!(head), taken)
}

/// The blocks of one address, as one space links them.
struct Space<'a> {
    ports: &'a mut Ports,
    address: usize,
    space: usize,
}

impl Linked for Space<'_> {
    fn links(&mut self, block: u16) -> &mut Links {
        &mut self.ports.block_mut(self.address, block).0.links[self.space]
    }
}

/// Where one port is kept.
#[derive(Clone, Copy)]
pub(super) struct Spot {
    pub address: usize,
    space: usize,
    pub block: u16,
    /// The first word of the block, and the port's place among its bits.
    start: usize,
    bit: usize,
}

pub(crate) struct Ports {
    first_port: usize,
    block_size: usize,
    blocks_per_address: usize,
    words_per_block: usize,
    free: FreeBlocks,
    /// A block's [head and bits](split) lie side by side, since each page that a flow touches costs it a miss of the TLB.
    blocks: Flat<u64>,
}

/// How many blocks an address has, and how many words each takes.
#[inline(always)]
fn layout(first_port: u16, block_size: usize) -> (usize, usize) {
    let blocks = ((1 << 16) - u32::from(first_port)) / block_size as u32;
    (blocks as usize, HEAD_WORDS + (SPACES * block_size).div_ceil(WORD))
}

impl Ports {
    /// It can take `reserve` more addresses, which cost no memory until then.
    pub(super) fn new(addresses: usize, reserve: usize, first_port: u16, block_size: usize) -> Self {
        let (blocks_per_address, words_per_block) = layout(first_port, block_size);
        let words = blocks_per_address * words_per_block;
        Self {
            first_port: first_port.into(),
            block_size,
            blocks_per_address,
            words_per_block,
            free: FreeBlocks::new(addresses + reserve, blocks_per_address),
            blocks: Flat::with_reserve(addresses * words, reserve * words),
        }
    }

    pub(super) fn bytes_for_address(first_port: u16, block_size: usize) -> usize {
        let (blocks, words) = layout(first_port, block_size);
        blocks * words * size_of::<u64>()
    }

    /// Makes sure of room for so many `addresses`. Tables are resized before added addresses are given out, so this has work
    /// only if that was cut short, or a node that lacked the policy has started the shard afresh.
    #[cold]
    pub(super) fn make_room(&mut self, addresses: usize) {
        if addresses > self.free.addresses() {
            let addresses = addresses.next_power_of_two();
            self.free.grow(addresses);
            self.blocks.grow(self.start_of(addresses, 0));
        }
    }

    pub(super) fn touch(&mut self) {
        self.free.touch();
        self.blocks.touch();
    }

    pub fn free_blocks(&self) -> &FreeBlocks {
        &self.free
    }

    /// Whether it still divides each address as it was [told](Self::new) to.
    #[inline(always)]
    pub(super) fn has_layout(&self, first_port: u16, block_size: usize) -> bool {
        (self.first_port, self.block_size) == (first_port.into(), block_size)
            && (self.blocks_per_address, self.words_per_block) == layout(first_port, block_size)
    }

    /// Where a port is kept, if it is in one of the shard's blocks.
    #[inline(always)]
    pub(super) fn spot(&self, address: usize, protocol: Protocol, port: u16) -> Option<Spot> {
        let (offset, size) = (u32::from(port).wrapping_sub(self.first_port as u32), self.block_size as u32);
        let (space, block) = (space_of(protocol), offset / size);
        let start = self.start_of(address, block as u16);
        let bit = space * self.block_size + (offset % size) as usize;
        ((block as usize) < self.blocks_per_address && start < self.blocks.len()).then_some(Spot {
            address,
            space,
            block: block as u16,
            start,
            bit,
        })
    }

    /// Whether the block that has this port is nobody's.
    pub(super) fn is_block_free(&self, address: usize, port: u16) -> bool {
        self.held_around(address, port) == [0; SPACES]
    }

    /// How many ports are taken in the block that has this one.
    pub(super) fn taken_around(&self, address: usize, port: u16) -> usize {
        self.held_around(address, port).into_iter().map(usize::from).sum()
    }

    /// How many ports of a `protocol` are taken in a block.
    pub fn taken_of(&self, address: usize, block: u16, protocol: Protocol) -> usize {
        self.block(address, block).0.held[space_of(protocol)].into()
    }

    /// How many other ports are taken in the block of one that is.
    #[inline(always)]
    pub(super) fn taken_beside(&self, Spot { start, .. }: Spot) -> usize {
        split(&self.blocks[start..]).0.held.into_iter().map(usize::from).sum::<usize>().saturating_sub(1)
    }

    #[inline(always)]
    fn held_around(&self, address: usize, port: u16) -> [u16; SPACES] {
        self.block(address, (port - self.first_port as u16) / self.block_size as u16).0.held
    }

    /// Whether a block of a subscriber's holding was given to that very one, and not to a prefix of another length with its identity.
    #[inline(always)]
    pub fn was_given_to(&self, subscriber: SubscriberName, address: usize, block: u16) -> bool {
        subscriber.id().ipv4().is_some()
            || self.block(address, block).0.holders_length == u16::from(subscriber.length())
    }

    /// Whether a subscriber has a block, and every port of a `protocol` in it.
    pub(super) fn is_filled_by(
        &self,
        subscriber: SubscriberId,
        address: usize,
        block: u16,
        protocol: Protocol,
    ) -> bool {
        let (head, _) = self.block(address, block);
        head.holder == subscriber.folded().octets()
            && usize::from(head.held[space_of(protocol)]) == self.block_size
    }

    /// A subscriber's blocks that have a free port, in the order that they are to be filled.
    pub fn blocks_with_room(
        &self,
        holding: &Holding,
        protocol: Protocol,
    ) -> impl Iterator<Item = u16> + use<'_> {
        let (address, first) = (holding.address(), holding.block_with_room(protocol));
        let next = move |&block: &u16| Some(self.block(address, block).0.links[space_of(protocol)].next);
        std::iter::successors(first, move |block| next(block).filter(|&next| Some(next) != first))
            .take(holding.blocks())
    }

    /// Whether a port is free, and its block is nobody's or in one of these `holdings`. [`Head::holder`] cannot tell that, since a
    /// subscriber of IPv6 or of a realm may have the same 32 bits as one of IPv4.
    pub(super) fn is_free_for<'a>(
        &self,
        mut holdings: impl Iterator<Item = &'a Holding>,
        protocol: Protocol,
        Spot { address, block, start, bit, .. }: Spot,
    ) -> bool {
        let (head, taken) = split(&self.blocks[start..]);
        let has_block = |it: &Holding| {
            it.address() == address && self.blocks_with_room(it, protocol).any(|own| own == block)
        };
        head.held == [0; SPACES] || taken[bit / WORD] >> (bit % WORD) & 1 == 0 && holdings.any(has_block)
    }

    /// The `wanted` port if it is one of the free ones in a block that has some, and otherwise any of those.
    #[inline(always)]
    pub fn pick_port(
        &self,
        address: usize,
        block: u16,
        (protocol, wanted): (Protocol, Option<u16>),
        random: &mut impl Rng,
    ) -> u16 {
        match wanted {
            Some(port) if self.has_free(address, block, protocol, port) => port,
            _ => self.draw_port(address, block, protocol, random),
        }
    }

    #[cold]
    fn has_free(&self, address: usize, block: u16, protocol: Protocol, port: u16) -> bool {
        let offset = usize::from(port).checked_sub(self.first_port + usize::from(block) * self.block_size);
        offset.filter(|&it| it < self.block_size).is_some_and(|offset| {
            let bit = space_of(protocol) * self.block_size + offset;
            self.block(address, block).1[bit / WORD] >> (bit % WORD) & 1 == 0
        })
    }

    /// Any of the free ports in a block that has one, all equally likely.
    #[inline(always)]
    pub fn draw_port(&self, address: usize, block: u16, protocol: Protocol, random: &mut impl Rng) -> u16 {
        let (space, (head, taken)) = (space_of(protocol), self.block(address, block));
        let (held, first) = (head.held[space], space * self.block_size);
        let vacancies = self.block_size as u32 - u32::from(held);
        // With so few vacancies and 32 random bits, no port is likelier than another by more than 1 in 65,536.
        let skip = ((u64::from(random.next_u32()) * u64::from(vacancies)) >> u32::BITS) as u32;
        let (mut offset, mut seen, mut drawn) = (0, 0, (0, 0, 0));
        while offset < self.block_size {
            let at = first + offset;
            let width = (self.block_size - offset).min(WORD - at % WORD);
            let free = !taken[at / WORD] >> (at % WORD) & u64::MAX >> (WORD - width);
            drawn = select_unpredictable(seen <= skip, (offset, free, seen), drawn);
            (offset, seen) = (offset + width, seen + free.count_ones());
        }
        // Invariant: the bits agree with the count. A bit that bad memory has cleared would have a port given out twice,
        // and that would stop each backup in turn, and never this node.
        invariant!(
            seen == vacancies && vacancies > 0,
            "block {} of address {} is full, or has not the {} ports taken that it counts",
            { block },
            { address },
            { held }
        );
        let (offset, free, before) = drawn;
        (self.first_port + usize::from(block) * self.block_size + offset + nth_bit(free, skip - before))
            as u16
    }

    /// Prefetches what drawing a port from a block reads.
    #[inline(always)]
    pub(super) fn prefetch_block(&self, address: usize, protocol: Protocol, block: u16) {
        let (space, start) = (space_of(protocol), self.start_of(address, block));
        self.prefetch(Spot { address, space, block, start, bit: space * self.block_size });
    }

    /// Prefetches what taking or giving back a port touches.
    #[inline(always)]
    pub(super) fn prefetch(&self, Spot { start, bit, .. }: Spot) {
        prefetch_element(&self.blocks, start + std::mem::offset_of!(Head, holder) / size_of::<u64>());
        prefetch_element(&self.blocks, start + HEAD_WORDS + bit / WORD);
    }

    /// Whether `subscriber` may [take](Self::take) a port. If so, its block is marked as that subscriber's.
    #[inline(always)]
    pub(super) fn claim(&mut self, subscriber: SubscriberName, Spot { start, bit, .. }: Spot) -> bool {
        let (head, taken) = split_mut(&mut self.blocks[start..]);
        let holder = subscriber.id().folded().octets();
        if head.held == [0; SPACES] {
            (head.holder, head.holders_length) = (holder, subscriber.length().into());
        }
        head.holder == holder && taken[bit / WORD] & 1 << (bit % WORD) == 0
    }

    /// Gives a free port to `holding`, and with it the port's block if that was nobody's.
    #[inline(always)]
    pub(super) fn take(&mut self, holding: &mut Holding, spot @ Spot { address, space, block, .. }: Spot) {
        let block_size = self.block_size;
        let held = self.mark(spot, true);
        invariant!(
            holding.blocks == 0 || holding.address() == address,
            "a subscriber has ports of addresses {} and {}, so the wrong ones would be freed",
            holding.address,
            { address }
        );
        holding.address = address as u16;
        let is_new = *held == [0; SPACES];
        // Invariant: the holding agrees with the blocks. One that bad memory has moved would use a block that was never logged.
        let with_room = holding.with_room[space].first();
        invariant!(
            if is_new { with_room != Some(block) } else { with_room.is_some() },
            "a subscriber and block {} of address {} disagree on whose that is",
            { block },
            { address }
        );
        held[space] += 1;
        if is_new {
            self.take_block(holding, address, block);
        } else if usize::from(held[space]) == block_size {
            holding.with_room[space].remove(&mut Space { ports: self, address, space }, block);
        }
    }

    /// The block's first port has just been taken.
    #[inline(never)]
    fn take_block(&mut self, holding: &mut Holding, address: usize, block: u16) {
        self.free.set_taken(address, block, true);
        holding.blocks += 1;
        let held = self.block(address, block).0.held;
        for (space, ring) in holding.with_room.iter_mut().enumerate() {
            if usize::from(held[space]) != self.block_size {
                ring.push(&mut Space { ports: self, address, space }, block);
            }
        }
    }

    /// Frees one of `holding`'s ports, and the port's block if it was the last in it.
    #[inline(always)]
    pub(super) fn give_back(
        &mut self,
        holding: &mut Holding,
        spot @ Spot { address, space, block, .. }: Spot,
    ) {
        invariant!(holding.is_on(address), "a subscriber gives back a port of address {}, and has none", {
            address
        });
        let block_size = self.block_size;
        let held = self.mark(spot, false);
        let was_full = usize::from(held[space]) == block_size;
        let was_last = held.iter().copied().map(u32::from).sum::<u32>() == 1 && held[space] == 1;
        held[space] -= 1;
        if was_full {
            holding.with_room[space].push(&mut Space { ports: self, address, space }, block);
        }
        if was_last {
            self.free_block(holding, address, block);
        }
    }

    /// The block's last port has just been given back.
    #[inline(never)]
    fn free_block(&mut self, holding: &mut Holding, address: usize, block: u16) {
        self.free.set_taken(address, block, false);
        holding.blocks -= 1;
        for (space, ring) in holding.with_room.iter_mut().enumerate() {
            ring.remove(&mut Space { ports: self, address, space }, block);
        }
        // Invariant: a free block has no port taken. With a count that bad memory has lowered, it would get a second holder.
        invariant!(
            self.block(address, block).1[..self.words_per_block - HEAD_WORDS].iter().all(|&taken| taken == 0),
            "block {block} of address {address} has ports taken that it does not count"
        );
    }

    /// Returns the counts of the port's block.
    #[inline(always)]
    fn mark(&mut self, Spot { start, bit, .. }: Spot, is_taken: bool) -> &mut [u16; SPACES] {
        let (head, taken) = split_mut(&mut self.blocks[start..]);
        let (word, bit) = (&mut taken[bit / WORD], 1 << (bit % WORD));
        // Invariant: no two records share a port. Carrying on would send one subscriber's traffic to another.
        assert!((*word & bit != 0) != is_taken, "a port was taken or freed twice");
        *word ^= bit;
        &mut head.held
    }

    #[inline(always)]
    fn block(&self, address: usize, block: u16) -> (&Head, &[u64]) {
        assert!(usize::from(block) < self.blocks_per_address, "an address has no such block");
        split(&self.blocks[self.start_of(address, block)..])
    }

    fn block_mut(&mut self, address: usize, block: u16) -> (&mut Head, &mut [u64]) {
        assert!(usize::from(block) < self.blocks_per_address, "an address has no such block");
        let start = self.start_of(address, block);
        split_mut(&mut self.blocks[start..])
    }

    #[inline(always)]
    fn start_of(&self, address: usize, block: u16) -> usize {
        (address * self.blocks_per_address + usize::from(block)) * self.words_per_block
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;
    use crate::occupancy::tests::Flip;

    impl Holding {
        pub(in crate::occupancy) fn expose(&mut self, flip: &mut Flip) {
            flip.any_of([&mut self.address, &mut self.blocks]);
            flip.any_of([&mut self.in_use]);
            self.with_room.iter_mut().for_each(|ring| ring.expose(flip));
        }
    }

    impl Ports {
        pub(in crate::occupancy) fn expose(&mut self, addresses: usize, flip: &mut Flip) {
            let end = self.start_of(addresses, 0);
            flip.any_of(&mut self.blocks[..end]);
            self.free.expose(addresses, flip);
            flip.any_of([
                &mut self.first_port,
                &mut self.block_size,
                &mut self.blocks_per_address,
                &mut self.words_per_block,
            ]);
        }

        fn take_port(&mut self, holding: &mut Holding, address: usize, protocol: Protocol, port: u16) {
            self.take(holding, self.spot(address, protocol, port).unwrap());
        }

        fn give_back_port(&mut self, holding: &mut Holding, address: usize, protocol: Protocol, port: u16) {
            self.give_back(holding, self.spot(address, protocol, port).unwrap());
        }

        fn claim_port(
            &mut self,
            subscriber: Ipv4Addr,
            address: usize,
            protocol: Protocol,
            port: u16,
        ) -> bool {
            self.spot(address, protocol, port).is_some_and(|spot| self.claim(subscriber.into(), spot))
        }
    }

    /// An owner and its backup have one subscriber, with the first of a block's two ports. The owner's memory is damaged,
    /// and it gives out another port, unless it stops.
    fn open_another_after(damage: impl Fn(&mut Ports, &mut Holding)) {
        let [(mut owner, mut holding), (mut backup, mut its_holding)] = [(); 2].map(|()| {
            let (mut ports, mut holding) = (Ports::new(2, 0, 65_532, 2), Holding::new_zeroed());
            ports.take_port(&mut holding, 0, Protocol::Udp, 65_532);
            (ports, holding)
        });
        damage(&mut owner, &mut holding);
        let open = || {
            let (address, block) = (holding.address(), holding.block_with_room(Protocol::Udp).unwrap());
            let draws = (0..16)
                .map(|seed| owner.draw_port(address, block, Protocol::Udp, &mut StdRng::seed_from_u64(seed)));
            let port = draws.min().unwrap();
            owner.take_port(&mut holding, address, Protocol::Udp, port);
            (address, port)
        };
        if let Ok((address, port)) = catch_unwind(AssertUnwindSafe(open)) {
            let follow = || backup.take_port(&mut its_holding, address, Protocol::Udp, port);
            assert!(catch_unwind(AssertUnwindSafe(follow)).is_ok(), "the backup stops, and not the owner");
        }
    }

    #[test]
    fn a_port_that_an_owners_memory_has_freed_stops_no_backup() {
        open_another_after(|ports, _| ports.block_mut(0, 0).1[0] ^= 1 << (2 * space_of(Protocol::Udp)));
    }

    #[test]
    fn a_subscriber_that_an_owners_memory_has_moved_stops_no_backup() {
        open_another_after(|_, holding| holding.address ^= 1);
    }

    #[test]
    fn a_block_whose_count_has_fallen_is_not_freed_with_a_port_still_taken() {
        let (mut ports, mut holding) = (Ports::new(1, 0, 65_532, 2), Holding::new_zeroed());
        [Protocol::Tcp, Protocol::Udp]
            .into_iter()
            .for_each(|it| ports.take_port(&mut holding, 0, it, 65_532));
        ports.block_mut(0, 0).0.held[space_of(Protocol::Tcp)] ^= 1;
        assert!(
            catch_unwind(AssertUnwindSafe(|| ports.give_back_port(&mut holding, 0, Protocol::Udp, 65_532)))
                .is_err()
        );
    }

    #[test]
    fn a_subscriber_frees_no_port_of_an_address_that_it_is_not_on() {
        let (mut ports, mut holdings) = (Ports::new(2, 0, 65_532, 2), [Holding::new_zeroed(); 2]);
        (0..2).for_each(|address| ports.take_port(&mut holdings[address], address, Protocol::Udp, 65_532));
        assert!(
            catch_unwind(AssertUnwindSafe(|| ports.give_back_port(
                &mut holdings[0],
                1,
                Protocol::Udp,
                65_532
            )))
            .is_err()
        );
    }

    #[test]
    fn only_a_free_port_of_a_block_that_is_no_other_subscribers_can_be_claimed() {
        // Two blocks of three ports, and one port left over.
        let (mut ports, [one, other]) = (Ports::new(1, 1, 65_529, 3), [1, 2].map(Ipv4Addr::from_bits));
        assert!(ports.claim_port(one, 0, Protocol::Udp, 65_529));
        ports.take_port(&mut Holding::new_zeroed(), 0, Protocol::Udp, 65_529);
        for (subscriber, address, protocol, port, may) in [
            (one, 0, Protocol::Udp, 65_529, false),
            (other, 0, Protocol::Tcp, 65_530, false),
            (one, 0, Protocol::Tcp, 65_529, true),
            (other, 0, Protocol::Udp, 65_534, true),
            (other, 1, Protocol::Icmp, 65_534, true),
            (one, 0, Protocol::Udp, 65_528, false),
            (one, 0, Protocol::Udp, 65_535, false),
            (one, 2, Protocol::Udp, 65_530, false),
        ] {
            assert_eq!(
                ports.claim_port(subscriber, address, protocol, port),
                may,
                "{subscriber} {address} {port}"
            );
        }
    }
}
