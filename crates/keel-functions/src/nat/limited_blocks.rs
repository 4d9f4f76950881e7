//! A subscriber can have more blocks than its limit: it has had some in place of its last customer's, or the limit has been lowered.
//!
//! It then gets only as many ports as the limit's blocks have, and fills the fullest first, so that the others can be freed.

use keel_packet::Protocol;

use crate::plan::NatPlan;
use crate::{DropReason, Occupancy, SubscriberId};

/// The blocks that count against a subscriber's limit.
pub(super) struct LimitedBlocks {
    pub subscriber: SubscriberId,
    /// Of their address.
    pub place: usize,
    /// How many they are.
    pub held: usize,
    /// Those that have a free port of the protocol.
    pub with_room: Vec<u16>,
}

impl LimitedBlocks {
    /// The one that the next port is to come from, unless that takes a new one. A port that was `reclaimed` for it is not one more.
    pub fn next(
        &self,
        nat: &NatPlan,
        occupancy: &Occupancy,
        limit: u16,
        protocol: Protocol,
        reclaimed: Option<u16>,
    ) -> Result<Option<u16>, DropReason> {
        let mut with_room = self.with_room.iter().copied();
        if self.held <= limit.into() {
            return Ok(with_room.next());
        }
        let has_reclaimed = |&block: &u16| {
            reclaimed
                .is_some_and(|port| usize::from(port.wrapping_sub(nat.first_port_of(block))) < nat.port_block)
        };
        if let Some(block) = with_room.clone().find(has_reclaimed) {
            return Ok(Some(block));
        }
        let taken = |&block: &u16| occupancy.ports().taken_of(self.place, block, protocol);
        let in_full_ones = self.held.saturating_sub(self.with_room.len()) * nat.port_block;
        let all = in_full_ones + self.with_room.iter().map(taken).sum::<usize>();
        match all.saturating_sub(occupancy.ports_set_aside(self.subscriber, protocol))
            < usize::from(limit) * nat.port_block
        {
            true => Ok(with_room.max_by_key(|block| (taken(block), *block))),
            false => Err(DropReason::Quota),
        }
    }
}
