//! The NAT: which external address and port a new flow gets, and how its packets are rewritten.

pub(crate) mod deterministic;
mod limited_blocks;

use std::net::{Ipv4Addr, SocketAddrV4};

use keel_packet::{End, Protocol, Rewrite};
use keel_state::{ShardId, Side};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::limited_blocks::LimitedBlocks;
use crate::occupancy::{Holding, Ports};
use crate::plan::{NatPlan, PoolId, Translation};
use crate::{DropReason, Flow, Occupancy, SubscriberId, SubscriberName};

/// Chooses ports, and remembers none: a port is taken by storing the flow that has it.
#[derive(PartialEq)]
pub(crate) struct PortChooser {
    /// Cryptographic, so that the ports seen do not give away the next (RFC 6056, section 3).
    random: StdRng,
    /// The port that a closed connection has just given up for the next flow. That flow must take it: it has had no rest, and no other has been checked against its server's TIME-WAIT.
    pub reclaimed: Option<u16>,
}

impl PortChooser {
    pub fn new(seed: [u8; 32]) -> Self {
        Self { random: StdRng::from_seed(seed), reclaimed: None }
    }

    /// Every port that is not a forward's is chosen here: first the address, then the block, then the port.
    ///
    /// Returns a free external end for a subscriber's next flow, and whether its block was free too.
    #[inline(always)]
    pub fn choose(
        &mut self,
        nat: &NatPlan,
        translation @ Translation { pool, block_limit, .. }: Translation,
        shard: ShardId,
        occupancy: &Occupancy,
        subscriber: SubscriberName,
        protocol: Protocol,
    ) -> Result<(SocketAddrV4, bool), DropReason> {
        occupancy.expect_layout(nat, shard);
        if subscriber.id().ipv4().is_some_and(|it| nat.reserved.may_have(Side::Inside, it))
            && let Some(chosen) =
                self.choose_in_layout(nat, translation, occupancy, subscriber.id(), protocol)
        {
            return chosen;
        }
        let seat = Seat::of(subscriber.id(), nat, pool, shard, occupancy).ok_or(DropReason::PoolFull)?;
        let ports = occupancy.ports();
        let own_block = match seat.holding {
            Some(holding) if holding.blocks() > block_limit.into() => {
                self.block_beyond_limit(nat, occupancy, (subscriber, seat), block_limit, protocol)?
            }
            _ => seat.block_with_room(nat, ports, subscriber, protocol),
        };
        let block = match own_block {
            Some(block) => block,
            None => self.draw_block(nat, occupancy, (subscriber.id(), seat), block_limit, protocol)?,
        };
        let port = ports.pick_port(seat.place, block, (protocol, self.reclaimed), &mut self.random);
        Ok((SocketAddrV4::new(seat.address, port), own_block.is_none()))
    }

    /// The same, if a deterministic layout has the subscriber.
    #[inline(never)]
    fn choose_in_layout(
        &mut self,
        nat: &NatPlan,
        translation: Translation,
        occupancy: &Occupancy,
        subscriber: SubscriberId,
        protocol: Protocol,
    ) -> Option<Result<(SocketAddrV4, bool), DropReason>> {
        let own = nat.reserved.ports_of(subscriber)?;
        Some(deterministic::choose(
            nat,
            translation,
            occupancy,
            own,
            (protocol, self.reclaimed),
            &mut self.random,
        ))
    }

    /// [`Seat::block_with_room`] for a subscriber that may have more blocks than its limit.
    #[cold]
    #[inline(never)]
    fn block_beyond_limit(
        &self,
        nat: &NatPlan,
        occupancy: &Occupancy,
        (subscriber, seat): (SubscriberName, Seat<'_>),
        block_limit: u16,
        protocol: Protocol,
    ) -> Result<Option<u16>, DropReason> {
        let (ports, Some(holding)) = (occupancy.ports(), seat.holding) else { return Ok(None) };
        let (with_room, unusable): (Vec<_>, Vec<_>) = ports
            .blocks_with_room(holding, protocol)
            .partition(|&it| seat.may_use(nat, ports, subscriber, it));
        let (subscriber, place) = (subscriber.id(), seat.place);
        let filled = occupancy.blocks_filled_by_forwards(nat, subscriber, (place, seat.address), protocol);
        let held = holding.blocks().saturating_sub(unusable.len() + filled.count());
        LimitedBlocks { subscriber, place, held, with_room }.next(
            nat,
            occupancy,
            block_limit,
            protocol,
            self.reclaimed,
        )
    }

    /// A block for a subscriber that has none with room that it may use.
    #[inline(never)]
    fn draw_block(
        &mut self,
        nat: &NatPlan,
        occupancy: &Occupancy,
        (subscriber, seat): (SubscriberId, Seat<'_>),
        block_limit: u16,
        protocol: Protocol,
    ) -> Result<u16, DropReason> {
        let (ports, address) = (occupancy.ports(), (seat.place, seat.address));
        let free = ports.free_blocks();
        // Those that it may not use do not count, whether or not its callers have filled them.
        let held = seat.holding.map_or(0, |it| {
            let filled = occupancy.blocks_filled_by_forwards(nat, subscriber, address, protocol);
            it.blocks().saturating_sub(ports.blocks_with_room(it, protocol).chain(filled).count())
        });
        if held >= occupancy.blocks_allowed(nat, block_limit, subscriber, protocol) {
            return Err(DropReason::Quota);
        }
        if held > 0 && !nat.block_reserve.admits(held, occupancy.free_blocks_on(nat, address)) {
            return Err(DropReason::PoolFull);
        }
        let may_use = |&block: &u16| !seat.is_for_forwards(nat, block);
        let drawn = free.draw(seat.place, &mut self.random).ok_or(DropReason::PoolFull)?;
        let other = || free.search(seat.place, 0..free.per_address() as u16, &mut self.random).find(may_use);
        Some(drawn).filter(may_use).or_else(other).ok_or(DropReason::PoolFull)
    }

    /// For other numbers that nobody may predict.
    pub fn random(&mut self) -> &mut impl Rng {
        &mut self.random
    }
}

/// The address that a subscriber's next port is to come from.
#[derive(Clone, Copy)]
struct Seat<'a> {
    address: Ipv4Addr,
    /// That address's among the shard's.
    place: usize,
    /// What the subscriber has there already.
    holding: Option<&'a Holding>,
}

impl<'a> Seat<'a> {
    /// A subscriber keeps to one address, and is refused if that is full (RFC 7857, section 4). A forward fixes which.
    #[inline(always)]
    fn of(
        subscriber: SubscriberId,
        nat: &NatPlan,
        pool: PoolId,
        shard: ShardId,
        occupancy: &'a Occupancy,
    ) -> Option<Self> {
        let fixed = nat.reserved.address_of(subscriber);
        let holding = occupancy.holding_for(nat, pool, subscriber, fixed);
        let (place, address) = match (holding, fixed) {
            (Some(holding), _) => (holding.address(), occupancy.address_at(nat, holding.address())),
            (None, Some(address)) => (occupancy.place_of(nat, address)?, address),
            (None, None) => first_address(nat, pool, shard, occupancy, subscriber)?,
        };
        Some(Self { address, place, holding })
    }

    /// The first of the subscriber's blocks that has a free port, and that it may use.
    #[inline(always)]
    fn block_with_room(
        self,
        nat: &NatPlan,
        ports: &Ports,
        subscriber: SubscriberName,
        protocol: Protocol,
    ) -> Option<u16> {
        let (holding, first) = (self.holding?, self.holding?.block_with_room(protocol)?);
        if self.may_use(nat, ports, subscriber, first) {
            return Some(first);
        }
        std::hint::cold_path();
        ports
            .blocks_with_room(holding, protocol)
            .find(move |&block| self.may_use(nat, ports, subscriber, block))
    }

    /// It may not if a forward has come to be in the block, or if the block is from before a change of `subscriber_length`.
    #[inline(always)]
    fn may_use(self, nat: &NatPlan, ports: &Ports, subscriber: SubscriberName, block: u16) -> bool {
        !self.is_for_forwards(nat, block) && ports.was_given_to(subscriber, self.place, block)
    }

    #[inline(always)]
    fn is_for_forwards(self, nat: &NatPlan, block: u16) -> bool {
        nat.reserved.may_have(Side::Outside, self.address)
            && nat.is_for_forwards(SocketAddrV4::new(self.address, nat.first_port_of(block)))
    }
}

/// The address that a subscriber's next port would be on.
pub(crate) fn address_for(
    nat: &NatPlan,
    pool: PoolId,
    shard: ShardId,
    occupancy: &Occupancy,
    subscriber: SubscriberId,
) -> Option<Ipv4Addr> {
    Seat::of(subscriber, nat, pool, shard, occupancy).map(|seat| seat.address)
}

/// The place and the address for a subscriber that has no ports of its pool: always the same, unless that is nearly full or retired.
/// But one that PCP or NAT-PMP has named comes first.
#[inline(never)]
fn first_address(
    nat: &NatPlan,
    pool: PoolId,
    shard: ShardId,
    occupancy: &Occupancy,
    subscriber: SubscriberId,
) -> Option<(usize, Ipv4Addr)> {
    let (free, blocks) =
        (|&address: &_| occupancy.free_blocks_on(nat, address), occupancy.ports().free_blocks());
    let told = occupancy.address_told_to(subscriber).and_then(|it| Some((occupancy.place_of(nat, it)?, it)));
    let home = || occupancy.home_address(nat, pool, shard, subscriber);
    (told.filter(|it| nat.offers(pool, it.1) && free(it) > 0))
        .or_else(|| home().filter(|it| !blocks.are_few(free(it)) && nat.offers(pool, it.1)))
        .or_else(|| occupancy.places_in_use(nat, pool, shard).max_by_key(free))
}

/// Rewrites a packet of `flow` that came from `side`, and counts its hop.
#[inline(always)]
pub(crate) fn translate(flow: &Flow, side: Side, packet: &mut Rewrite<'_>) {
    let end = if side == Side::Inside { End::Source } else { End::Destination };
    packet.decrement_ttl_and_set(end, flow.local_end_on(side.opposite()));
}
