//! What some of a shard's flows, such as those that were opened from outside, keep in use: records, subscribers' entries and blocks of ports.
//!
//! Most shards have few such flows or none, so these are maps, and not columns of the tables that every flow touches.

use std::net::SocketAddrV4;

use super::FlowCounts;
use super::counts::{Counts, word_for};
use crate::{Flow, Layout, SubscriberId};

#[derive(Default)]
pub(crate) struct Footprint {
    flows: usize,
    by_subscriber: Counts<1, FlowCounts>,
    /// The flows in each block, by its address and first port.
    by_block: Counts,
    /// How many of those blocks each address has.
    blocks_by_address: Counts,
}

impl Footprint {
    /// Live and closed.
    pub fn flows(&self) -> usize {
        self.flows
    }

    #[inline(always)]
    pub fn of(&self, subscriber: SubscriberId) -> FlowCounts {
        self.by_subscriber.of([subscriber.to_bits()])
    }

    /// How many subscribers have any.
    pub fn subscribers(&self) -> usize {
        self.by_subscriber.len()
    }

    /// The same, not counting this one.
    pub fn subscribers_but(&self, subscriber: SubscriberId) -> usize {
        self.subscribers() - usize::from(self.of(subscriber).total() > 0)
    }

    /// How many of the other blocks on this one's address have any.
    pub fn blocks_beside(&self, block: SocketAddrV4) -> usize {
        let on_address = self.blocks_by_address.of([block.ip().to_bits().into()]) as usize;
        on_address - usize::from(self.by_block.of([word_for(0, block)]) > 0)
    }

    /// Counts a flow in, with a `step` of 1, or out, with -1. It has a `block` if it is translated.
    #[inline(never)]
    pub(super) fn count<L: Layout>(&mut self, flow: &Flow<L>, block: Option<SocketAddrV4>, step: i32) {
        self.flows = self.flows.strict_add_signed(step as isize);
        self.by_subscriber.change([flow.subscriber().to_bits()], |counts| counts.count(flow, step));
        if let Some(block) = block
            && self.by_block.add([word_for(0, block)], step)
        {
            self.blocks_by_address.add([block.ip().to_bits().into()], step);
        }
    }
}
