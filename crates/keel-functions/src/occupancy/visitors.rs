//! The flows that were opened from outside, counted by the address that opened them.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use super::footprint::add;
use crate::Flow;

#[derive(Default)]
pub(crate) struct Visitors {
    by_remote: BTreeMap<Ipv4Addr, u32>,
    by_remote_and_subscriber: BTreeMap<[Ipv4Addr; 2], u32>,
}

impl Visitors {
    pub fn flows_of(&self, remote: Ipv4Addr) -> usize {
        self.by_remote.get(&remote).map_or(0, |&flows| flows as usize)
    }

    pub fn has_reached(&self, remote: Ipv4Addr, subscriber: Ipv4Addr) -> bool {
        self.by_remote_and_subscriber.contains_key(&[remote, subscriber])
    }

    /// Counts a flow in, with a `step` of 1, or out, with -1.
    pub(super) fn count(&mut self, flow: &Flow, step: i32) {
        let remote = *flow.remote().ip();
        add(&mut self.by_remote, remote, step);
        add(&mut self.by_remote_and_subscriber, [remote, *flow.inside().ip()], step);
    }
}
