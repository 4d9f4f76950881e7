//! The flows that do not show their subscriber to be there, counted so that it is known where any other is left.

use std::net::SocketAddrV4;

use keel_packet::Protocol;

use super::counts::{Counts, word_for};
use crate::{Flow, Layout, SubscriberId};

#[derive(Default)]
pub(crate) struct Unattended {
    by_subscriber: Counts,
    /// Those that share a port, by its protocol and external end.
    by_port: Counts,
}

impl Unattended {
    pub fn of(&self, subscriber: SubscriberId) -> u32 {
        self.by_subscriber.of([subscriber.to_bits()])
    }

    pub fn on_port(&self, protocol: Protocol, external: SocketAddrV4) -> u32 {
        self.by_port.of([word_for(protocol as u8, external)])
    }

    /// Counts a flow in, with a `step` of 1, or out, with -1.
    #[inline(never)]
    pub(super) fn count<L: Layout>(&mut self, flow: &Flow<L>, step: i32) {
        self.by_subscriber.add([flow.subscriber().to_bits()], step);
        if flow.shares_port() {
            self.by_port.add([word_for(flow.protocol_number(), flow.as_ipv4().external())], step);
        }
    }
}
