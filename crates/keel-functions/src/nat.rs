//! The NAT: which external address and port a new flow gets, and how its packets are rewritten.

use std::net::{Ipv4Addr, SocketAddrV4};

use keel_packet::{Protocol, Rewrite};
use keel_state::{ShardId, Side};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::plan::NatPlan;
use crate::{DropReason, Flow, Occupancy};

/// Chooses ports, and remembers none: a port is taken by storing the flow that has it.
pub(crate) struct PortChooser {
    /// Cryptographic, so that the ports seen do not give away the next (RFC 6056, section 3).
    random: StdRng,
}

impl PortChooser {
    pub fn new(seed: [u8; 32]) -> Self {
        Self { random: StdRng::from_seed(seed) }
    }

    /// A free external address and port for a subscriber's next flow, and whether its block was free too.
    pub fn choose(
        &mut self,
        nat: &NatPlan,
        shard: ShardId,
        occupancy: &Occupancy,
        subscriber: Ipv4Addr,
        protocol: Protocol,
    ) -> Result<(SocketAddrV4, bool), DropReason> {
        // A subscriber keeps to one address, and is refused if that is full (RFC 7857, section 4).
        let ((address, external), own_block) = match occupancy.holding(subscriber) {
            Some(holding) => match holding.block_with_room(protocol) {
                None if holding.blocks() >= nat.block_limit => return Err(DropReason::Quota),
                block => ((holding.address(), occupancy.address_at(nat, holding.address())), block),
            },
            None => (first_address(nat, shard, occupancy, subscriber).ok_or(DropReason::PoolFull)?, None),
        };
        let ports = occupancy.ports();
        let block = own_block.or_else(|| ports.free_blocks().draw(address, &mut self.random));
        let port = ports.draw_port(address, block.ok_or(DropReason::PoolFull)?, protocol, &mut self.random);
        Ok((SocketAddrV4::new(external, port), own_block.is_none()))
    }

    /// For the fragments of one datagram (RFC 7739, section 5.2).
    pub fn identification(&mut self) -> u16 {
        self.random.random()
    }
}

/// The place and the address for a subscriber that has no ports: always the same, unless that is nearly full or retired.
fn first_address(
    nat: &NatPlan,
    shard: ShardId,
    occupancy: &Occupancy,
    subscriber: Ipv4Addr,
) -> Option<(usize, Ipv4Addr)> {
    let (home, free) = (occupancy.home_address(subscriber), occupancy.ports().free_blocks());
    let founding = |place| (place, occupancy.address_at(nat, place));
    let is_in_use = |&(_, address): &(usize, Ipv4Addr)| !nat.is_retired(address);
    let usual = Some(founding(home)).filter(|_| !free.is_crowded(home)).filter(is_in_use);
    usual.or_else(|| {
        let added = nat.added_to(shard).iter().map(|&address| (occupancy.place_of(address), address));
        let all = (0..occupancy.founding_addresses()).map(founding).chain(added);
        all.filter(is_in_use).max_by_key(|&(place, _)| free.count(place))
    })
}

/// Rewrites a packet of `flow` that came from `side`.
#[inline]
pub(crate) fn translate(flow: &Flow, side: Side, packet: &mut Rewrite<'_>) {
    match side {
        Side::Inside => packet.set_source(flow.external()),
        Side::Outside => packet.set_destination(flow.inside()),
    }
}
