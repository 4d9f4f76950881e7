//! The port for a subscriber that has a range of its own: in that if there is room, and otherwise in a block that no range touches.

use std::net::SocketAddrV4;
use std::ops::Range;

use keel_packet::Protocol;
use rand::Rng;

use crate::plan::{NatPlan, Translation};
use crate::{DropReason, Occupancy, Run};

/// As [`PortChooser::choose`](super::PortChooser::choose), for the subscriber whose `own` part of a layout this is.
pub(super) fn choose(
    nat: &NatPlan,
    translation: Translation,
    occupancy: &Occupancy,
    own: Run,
    protocol: Protocol,
    random: &mut impl Rng,
) -> Result<(SocketAddrV4, bool), DropReason> {
    let (address, ports, range) = (own.address(), occupancy.ports(), nat.blocks_within(own.ports()));
    let (place, free) = (occupancy.place_of(nat, address).ok_or(DropReason::PoolFull)?, ports.free_blocks());
    let holding = occupancy.holding_for(nat, translation.pool, own.subscriber.into(), Some(address));
    let with_room = || holding.into_iter().flat_map(|it| ports.blocks_with_room(it, protocol));
    let may_use = |&block: &u16| may_use(nat, own, block);
    let held = |block| (block, false);
    let chosen = (with_room().filter(|it| range.contains(it)).find(may_use).map(held))
        .or_else(|| Some((free.search(place, range.clone(), random).find(may_use)?, true)))
        .or_else(|| with_room().find(may_use).map(held));
    let (block, is_new) = match chosen {
        Some(chosen) => chosen,
        None => {
            if overflow_left(nat, translation, occupancy, (own, place), protocol) == 0 {
                return Err(DropReason::Quota);
            }
            (
                gaps(nat, own)
                    .find_map(|it| free.search(place, it, random).find(may_use))
                    .ok_or(DropReason::PoolFull)?,
                true,
            )
        }
    };
    Ok((SocketAddrV4::new(address, ports.draw_port(place, block, protocol, random)), is_new))
}

/// How many more blocks [`choose`] would give that subscriber.
pub(crate) fn free_blocks(nat: &NatPlan, translation: Translation, occupancy: &Occupancy, own: Run) -> usize {
    let Some(place) = occupancy.place_of(nat, own.address()) else { return 0 };
    let free = occupancy.ports().free_blocks();
    let free_among =
        |blocks: Range<u16>| blocks.filter(|&it| free.is_free(place, it) && may_use(nat, own, it)).count();
    let left = overflow_left(nat, translation, occupancy, (own, place), Protocol::Udp);
    free_among(nat.blocks_within(own.ports())) + gaps(nat, own).map(free_among).sum::<usize>().min(left)
}

fn may_use(nat: &NatPlan, own: Run, block: u16) -> bool {
    !nat.is_kept_from(Some(own.subscriber), SocketAddrV4::new(own.address(), nat.first_port_of(block)))
}

/// The blocks on its address that no range touches.
fn gaps(nat: &NatPlan, own: Run) -> impl Iterator<Item = Range<u16>> {
    nat.reserved.layouts().gaps(own.address()).map(|it| nat.blocks_within(it)).filter(|it| !it.is_empty())
}

/// How many more of those its class's limit allows. Blocks that it holds and may no longer use do not count.
fn overflow_left(
    nat: &NatPlan,
    Translation { pool, block_limit, .. }: Translation,
    occupancy: &Occupancy,
    (own, place): (Run, usize),
    protocol: Protocol,
) -> usize {
    let (ports, range) = (occupancy.ports(), nat.blocks_within(own.ports()));
    let holding = occupancy.holding_for(nat, pool, own.subscriber.into(), Some(own.address()));
    let with_room = holding.into_iter().flat_map(|it| ports.blocks_with_room(it, protocol));
    let filled =
        occupancy.blocks_filled_by_forwards(nat, own.subscriber.into(), (place, own.address()), protocol);
    let unusable =
        with_room.chain(filled).filter(|it| !range.contains(it) && !may_use(nat, own, *it)).count();
    let in_range = ports.free_blocks().count_taken_among(place, range);
    occupancy
        .blocks_allowed(nat, block_limit, own.subscriber.into(), protocol)
        .saturating_sub(holding.map_or(0, |it| it.blocks()).saturating_sub(in_range + unusable))
}
