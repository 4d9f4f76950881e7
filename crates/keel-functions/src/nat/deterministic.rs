//! The port for a subscriber that has a range of its own: in that if there is room, and otherwise in a block that no range touches.

use std::net::SocketAddrV4;

use keel_packet::Protocol;
use rand::Rng;

use crate::plan::{NatPlan, Translation};
use crate::{DropReason, Occupancy, Run};

/// As [`PortChooser::choose`](super::PortChooser::choose), for the subscriber whose `own` part of a layout this is.
pub(super) fn choose(
    nat: &NatPlan,
    Translation { pool, block_limit, .. }: Translation,
    occupancy: &Occupancy,
    own: Run,
    protocol: Protocol,
    random: &mut impl Rng,
) -> Result<(SocketAddrV4, bool), DropReason> {
    let (address, ports, range) = (own.address(), occupancy.ports(), nat.blocks_within(own.ports()));
    let (place, free) = (occupancy.place_of(address), ports.free_blocks());
    let holding = occupancy.holding_for(nat, pool, own.subscriber.into(), Some(address));
    let with_room = || holding.into_iter().flat_map(|it| ports.blocks_with_room(it, protocol));
    let may_use = |&block: &u16| {
        !nat.is_kept_from(Some(own.subscriber), SocketAddrV4::new(address, nat.first_port_of(block)))
    };
    let held = |block| (block, false);
    let chosen = (with_room().filter(|it| range.contains(it)).find(may_use).map(held))
        .or_else(|| Some((free.search(place, range.clone(), random).find(may_use)?, true)))
        .or_else(|| with_room().find(may_use).map(held));
    let (block, is_new) = match chosen {
        Some(chosen) => chosen,
        None => {
            // Those that it may not use do not count.
            let uncounted = free.count_taken_among(place, range.clone())
                + with_room().filter(|it| !range.contains(it)).count();
            if holding.map_or(0, |it| it.blocks()).saturating_sub(uncounted) >= block_limit.into() {
                return Err(DropReason::Quota);
            }
            let gaps = nat.reserved.layouts().gaps(address).map(|it| nat.blocks_within(it));
            let mut gaps = gaps.filter(|it| !it.is_empty());
            (
                gaps.find_map(|it| free.search(place, it, random).find(may_use))
                    .ok_or(DropReason::PoolFull)?,
                true,
            )
        }
    };
    Ok((SocketAddrV4::new(address, ports.draw_port(place, block, protocol, random)), is_new))
}
