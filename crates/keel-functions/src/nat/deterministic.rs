//! The port for a subscriber that has a range of its own: in that if there is room, and otherwise in a block that no range touches.

use std::net::SocketAddrV4;
use std::ops::Range;

use keel_packet::Protocol;
use rand::Rng;

use super::LimitedBlocks;
use crate::plan::{NatPlan, Translation};
use crate::{DropReason, Occupancy, Run};

/// As [`PortChooser::choose`](super::PortChooser::choose), for the subscriber whose `own` part of a layout this is.
pub(super) fn choose(
    nat: &NatPlan,
    translation: Translation,
    occupancy: &Occupancy,
    own: Run,
    (protocol, reclaimed): (Protocol, Option<u16>),
    random: &mut impl Rng,
) -> Result<(SocketAddrV4, bool), DropReason> {
    let (address, ports, range) = (own.address(), occupancy.ports(), nat.blocks_within(own.ports()));
    let (place, free) = (occupancy.place_of(nat, address).ok_or(DropReason::PoolFull)?, ports.free_blocks());
    let holding = occupancy.holding_for(nat, translation.pool, own.subscriber.into(), Some(address));
    let with_room = || holding.into_iter().flat_map(|it| ports.blocks_with_room(it, protocol));
    let may_use = |&block: &u16| may_use(nat, own, block);
    let held = |block| (block, false);
    let chosen = (with_room().filter(|it| range.contains(it)).find(may_use).map(held))
        .or_else(|| Some((free.search(place, range.clone(), random).find(may_use)?, true)));
    let in_overflow = || {
        let blocks = overflow(nat, translation, occupancy, (own, place), protocol);
        if let Some(block) = blocks.next(nat, occupancy, translation.block_limit, protocol, reclaimed)? {
            return Ok(held(block));
        } else if overflow_left(nat, translation, occupancy, &blocks, protocol) == 0 {
            return Err(DropReason::Quota);
        }
        let drawn = gaps(nat, own).find_map(|it| free.search(place, it, random).find(may_use));
        Ok((drawn.ok_or(DropReason::PoolFull)?, true))
    };
    let (block, is_new) = chosen.map_or_else(in_overflow, Ok)?;
    Ok((SocketAddrV4::new(address, ports.pick_port(place, block, (protocol, reclaimed), random)), is_new))
}

/// How many more blocks [`choose`] would give that subscriber.
pub(crate) fn free_blocks(nat: &NatPlan, translation: Translation, occupancy: &Occupancy, own: Run) -> usize {
    let Some(place) = occupancy.place_of(nat, own.address()) else { return 0 };
    let free = occupancy.ports().free_blocks();
    let free_among =
        |blocks: Range<u16>| blocks.filter(|&it| free.is_free(place, it) && may_use(nat, own, it)).count();
    let blocks = overflow(nat, translation, occupancy, (own, place), Protocol::Udp);
    let left = overflow_left(nat, translation, occupancy, &blocks, Protocol::Udp);
    free_among(nat.blocks_within(own.ports())) + gaps(nat, own).map(free_among).sum::<usize>().min(left)
}

fn may_use(nat: &NatPlan, own: Run, block: u16) -> bool {
    !nat.is_kept_from(Some(own.subscriber), SocketAddrV4::new(own.address(), nat.first_port_of(block)))
}

/// The blocks on its address that no range touches.
fn gaps(nat: &NatPlan, own: Run) -> impl Iterator<Item = Range<u16>> {
    nat.reserved.layouts().gaps(own.address()).map(|it| nat.blocks_within(it)).filter(|it| !it.is_empty())
}

/// Those of them that it holds. Any that it may no longer use do not count.
fn overflow(
    nat: &NatPlan,
    Translation { pool, .. }: Translation,
    occupancy: &Occupancy,
    (own, place): (Run, usize),
    protocol: Protocol,
) -> LimitedBlocks {
    let (ports, range, subscriber) =
        (occupancy.ports(), nat.blocks_within(own.ports()), own.subscriber.into());
    let holding = occupancy.holding_for(nat, pool, subscriber, Some(own.address()));
    let is_beyond = |block: &u16| !range.contains(block);
    let with_room = holding.into_iter().flat_map(|it| ports.blocks_with_room(it, protocol)).filter(is_beyond);
    let (with_room, unusable): (Vec<_>, Vec<_>) = with_room.partition(|&it| may_use(nat, own, it));
    let filled = occupancy.blocks_filled_by_forwards(nat, subscriber, (place, own.address()), protocol);
    let unusable = unusable.len() + filled.filter(|it| is_beyond(it) && !may_use(nat, own, *it)).count();
    let in_range = ports.free_blocks().count_taken_among(place, range);
    let held = holding.map_or(0, |it| it.blocks()).saturating_sub(in_range + unusable);
    LimitedBlocks { subscriber, place, held, with_room }
}

/// How many more its class's limit allows.
fn overflow_left(
    nat: &NatPlan,
    translation: Translation,
    occupancy: &Occupancy,
    blocks: &LimitedBlocks,
    protocol: Protocol,
) -> usize {
    occupancy
        .blocks_allowed(nat, translation.block_limit, blocks.subscriber, protocol)
        .saturating_sub(blocks.held)
}
