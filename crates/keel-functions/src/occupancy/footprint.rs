//! What some of a shard's flows, such as those that were opened from outside, keep in use: records, subscribers' entries and blocks of ports.
//!
//! Most shards have few such flows or none, so these are maps, and not columns of the tables that every flow touches.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::net::{Ipv4Addr, SocketAddrV4};

use super::FlowCounts;
use crate::{Flow, Layout, SubscriberId};

#[derive(Default)]
pub(crate) struct Footprint {
    flows: usize,
    by_subscriber: BTreeMap<SubscriberId, FlowCounts>,
    /// The flows in each block, by its address and first port.
    by_block: BTreeMap<SocketAddrV4, u32>,
    /// How many of those blocks each address has.
    blocks_by_address: BTreeMap<Ipv4Addr, u32>,
}

impl Footprint {
    /// Live and closed.
    pub fn flows(&self) -> usize {
        self.flows
    }

    #[inline(always)]
    pub fn of(&self, subscriber: SubscriberId) -> FlowCounts {
        if self.flows == 0 { FlowCounts::default() } else { self.search(subscriber) }
    }

    #[inline(never)]
    fn search(&self, subscriber: SubscriberId) -> FlowCounts {
        self.by_subscriber.get(&subscriber).copied().unwrap_or_default()
    }

    /// How many subscribers have any.
    pub fn subscribers(&self) -> usize {
        self.by_subscriber.len()
    }

    /// The same, not counting this one.
    pub fn subscribers_but(&self, subscriber: SubscriberId) -> usize {
        self.subscribers() - usize::from(self.by_subscriber.contains_key(&subscriber))
    }

    /// How many of the other blocks on this one's address have any.
    pub fn blocks_beside(&self, block: SocketAddrV4) -> usize {
        let on_address = self.blocks_by_address.get(block.ip()).map_or(0, |&blocks| blocks as usize);
        on_address - usize::from(self.by_block.contains_key(&block))
    }

    /// Counts a flow in, with a `step` of 1, or out, with -1. It has a `block` if it is translated.
    #[inline(never)]
    pub(super) fn count<L: Layout>(&mut self, flow: &Flow<L>, block: Option<SocketAddrV4>, step: i32) {
        self.flows = self.flows.strict_add_signed(step as isize);
        let counts = self.by_subscriber.entry(flow.subscriber()).or_default();
        counts.count(flow, step);
        if counts.total() == 0 {
            self.by_subscriber.remove(&flow.subscriber());
        }
        if let Some(block) = block
            && add(&mut self.by_block, block, step)
        {
            add(&mut self.blocks_by_address, *block.ip(), step);
        }
    }
}

/// Changes a count, keeps none that is zero, and returns whether the key came or went.
pub(super) fn add<K: Ord>(counts: &mut BTreeMap<K, u32>, key: K, step: i32) -> bool {
    match counts.entry(key) {
        Entry::Vacant(entry) => _ = entry.insert(0u32.strict_add_signed(step)),
        Entry::Occupied(mut entry) => match entry.get().strict_add_signed(step) {
            0 => _ = entry.remove(),
            count => {
                entry.insert(count);
                return false;
            }
        },
    }
    true
}
