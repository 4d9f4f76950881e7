//! The NAT: which external address and port a new flow gets, and how its packets are rewritten.

use std::net::{Ipv4Addr, SocketAddrV4};

use keel_packet::{End, Protocol, Rewrite};
use keel_state::{ShardId, Side};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::plan::{NatPlan, PoolId, Translation};
use crate::{DropReason, Flow, Occupancy, SubscriberId, SubscriberName};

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
    #[inline(always)]
    pub fn choose(
        &mut self,
        nat: &NatPlan,
        Translation { pool, block_limit, .. }: Translation,
        shard: ShardId,
        occupancy: &Occupancy,
        subscriber: SubscriberName,
        protocol: Protocol,
    ) -> Result<(SocketAddrV4, bool), DropReason> {
        occupancy.expect_layout(nat, shard);
        if nat.reserved.has_any() {
            return self.choose_unreserved(nat, (pool, block_limit), shard, occupancy, subscriber, protocol);
        }
        // A subscriber keeps to one address, and is refused if that is full (RFC 7857, section 4).
        let holding = occupancy.holding_to_keep(nat, pool, subscriber.id());
        let (address, external) = match holding {
            Some(holding) => (holding.address(), occupancy.address_at(nat, holding.address())),
            None => {
                first_address(nat, pool, shard, occupancy, subscriber.id()).ok_or(DropReason::PoolFull)?
            }
        };
        let (ports, own_block) = (occupancy.ports(), holding.and_then(|it| it.block_with_room(protocol)));
        if own_block.is_some_and(|block| !ports.was_given_to(subscriber, address, block)) {
            return self.choose_unreserved(nat, (pool, block_limit), shard, occupancy, subscriber, protocol);
        }
        if let (None, Some(holding)) = (own_block, holding) {
            if holding.blocks() >= block_limit {
                return Err(DropReason::Quota);
            }
            if !nat.block_reserve.admits(holding.blocks(), ports.free_blocks().count(address)) {
                return Err(DropReason::PoolFull);
            }
        }
        let block = match own_block {
            Some(block) => block,
            None => ports.free_blocks().draw(address, &mut self.random).ok_or(DropReason::PoolFull)?,
        };
        let port = ports.draw_port(address, block, protocol, &mut self.random);
        Ok((SocketAddrV4::new(external, port), own_block.is_none()))
    }

    /// The same where some blocks must be passed over: those of forwards, and those from before a change of `subscriber_length`.
    #[inline(never)]
    fn choose_unreserved(
        &mut self,
        nat: &NatPlan,
        (pool, block_limit): (PoolId, usize),
        shard: ShardId,
        occupancy: &Occupancy,
        subscriber: SubscriberName,
        protocol: Protocol,
    ) -> Result<(SocketAddrV4, bool), DropReason> {
        let (ports, free) = (occupancy.ports(), occupancy.ports().free_blocks());
        let fixed = nat.reserved.address_of(subscriber.id());
        let holding = occupancy.holding_for(nat, pool, subscriber.id(), fixed);
        let (place, address) = match (holding, fixed) {
            (Some(holding), _) => (holding.address(), occupancy.address_at(nat, holding.address())),
            (None, Some(address)) => (occupancy.place_of(address), address),
            (None, None) => {
                first_address(nat, pool, shard, occupancy, subscriber.id()).ok_or(DropReason::PoolFull)?
            }
        };
        let start_of = |block: u16| {
            SocketAddrV4::new(address, nat.first_port + (usize::from(block) * nat.port_block) as u16)
        };
        let may_use = |block: &u16| !nat.is_for_forwards(start_of(*block));
        let with_room = || holding.into_iter().flat_map(|it| ports.blocks_with_room(it, protocol));
        let own_block = with_room().filter(may_use).find(|&it| ports.was_given_to(subscriber, place, it));
        let block = match own_block {
            Some(block) => block,
            None => {
                // Those that it may not use do not count.
                let held = holding.map_or(0, |it| it.blocks()) - with_room().count();
                if held >= block_limit {
                    return Err(DropReason::Quota);
                }
                let is_admitted = held == 0 || nat.block_reserve.admits(held, free.count(place));
                let drawn = free.draw(place, &mut self.random).filter(may_use);
                let other =
                    || free.search(place, 0..free.per_address() as u16, &mut self.random).find(may_use);
                drawn.or_else(other).filter(|_| is_admitted).ok_or(DropReason::PoolFull)?
            }
        };
        let port = ports.draw_port(place, block, protocol, &mut self.random);
        Ok((SocketAddrV4::new(address, port), own_block.is_none()))
    }

    /// For other numbers that nobody may predict.
    pub fn random(&mut self) -> &mut impl Rng {
        &mut self.random
    }
}

/// The place and the address for a subscriber that has no ports of its pool: always the same, unless that is nearly full or retired.
#[inline(never)]
fn first_address(
    nat: &NatPlan,
    pool: PoolId,
    shard: ShardId,
    occupancy: &Occupancy,
    subscriber: SubscriberId,
) -> Option<(usize, Ipv4Addr)> {
    let (home, free) =
        (occupancy.home_address(nat, pool, shard, subscriber), occupancy.ports().free_blocks());
    home.filter(|&(place, address)| !free.is_crowded(place) && nat.offers(pool, address))
        .or_else(|| occupancy.places_in_use(nat, pool, shard).max_by_key(|&(place, _)| free.count(place)))
}

/// Rewrites a packet of `flow` that came from `side`, and counts its hop.
#[inline(always)]
pub(crate) fn translate(flow: &Flow, side: Side, packet: &mut Rewrite<'_>) {
    let end = if side == Side::Inside { End::Source } else { End::Destination };
    packet.decrement_ttl_and_set(end, flow.local_end_on(side.opposite()));
}
