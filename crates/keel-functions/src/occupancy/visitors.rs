//! The flows that were opened from outside and the SYNs that wait to, counted by the address that opened them.

use std::net::IpAddr;

use keel_packet::Endpoint;

use super::counts::Counts;
use crate::{Flow, Layout, SubscriberId};

/// Anybody can get an IPv6 prefix of this length, so all its addresses count as one.
const SITE_LENGTH: u8 = 48;

#[derive(Default)]
pub(crate) struct Visitors {
    by_remote: Counts,
    by_remote_and_subscriber: Counts<2>,
}

impl Visitors {
    pub fn flows_of(&self, remote: IpAddr) -> usize {
        self.by_remote.of([visitor_at(remote)]) as usize
    }

    pub fn has_reached(&self, remote: IpAddr, subscriber: SubscriberId) -> bool {
        self.by_remote_and_subscriber.of([visitor_at(remote), subscriber.to_bits()]) > 0
    }

    /// Counts a flow in, with a `step` of 1, or out, with -1.
    pub(super) fn count<L: Layout>(&mut self, flow: &Flow<L>, step: i32) {
        let remote = visitor_at(flow.remote().address());
        self.by_remote.add([remote], step);
        self.by_remote_and_subscriber.add([remote, flow.subscriber().to_bits()], step);
    }
}

fn visitor_at(remote: IpAddr) -> u64 {
    match remote {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => 1 << SITE_LENGTH | (address.to_bits() >> (128 - SITE_LENGTH)) as u64,
    }
}
