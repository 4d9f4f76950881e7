//! Limits the ARP and BFD that a worker passes on to the pulse thread.
//!
//! The kernel sorts a train by its first frame. So behind a packet, a flood could get round the limits of
//! [`NeighbourSockets`](super::NeighbourSockets), and keep the pulse thread from sending heartbeats.

use std::time::Duration;

use keel_packet::bfd::Control;
use keel_packet::ethernet;
use keel_state::Time;

use super::{LinkFrame, NextHop};

/// Of the frames that anyone could have forged, so many pass in each interval.
const FRAMES: usize = 4;
const INTERVAL: Duration = Duration::from_millis(5);

/// One worker's limit.
#[derive(Default)]
pub(crate) struct LinkFrameLimit {
    discriminators: Vec<u32>,
    left: usize,
    renewed_at: Time,
}

impl LinkFrameLimit {
    pub fn set_next_hops(&mut self, next_hops: &[NextHop]) {
        self.discriminators = next_hops.iter().map(|hop| hop.discriminator).collect();
    }

    /// BFD that names a session always passes, so that a flood cannot crowd it out.
    pub fn admits(&mut self, arrived: Time, frame: &LinkFrame) -> bool {
        let bfd = Control::parse_ip(&frame.payload).filter(|_| frame.ether_type == ethernet::IPV4);
        if bfd.is_some_and(|(.., control)| self.discriminators.contains(&control.your_discriminator)) {
            return true;
        }
        if arrived.since(self.renewed_at) >= INTERVAL {
            (self.left, self.renewed_at) = (FRAMES, arrived);
        }
        self.left.checked_sub(1).map(|left| self.left = left).is_some()
    }
}
