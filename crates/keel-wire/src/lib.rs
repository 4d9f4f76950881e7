//! The wire: Ethernet frames to and from the routers, in VXLAN, through AF_XDP or DPDK, or on memif, and sealed datagrams between nodes.
//!
//! Workers have an [`Ingress`] and an [`Egress`]. ARP, BFD and BGP belong to [`Neighbours`], on a thread and sockets
//! of their own, so that a flood of packets cannot make the routers think that the node is dead.

mod beacon_seals;
mod bgp;
mod bind;
mod claimants;
mod classify;
mod counters;
mod discovery;
mod egress;
mod frames;
mod ingress;
mod kernel_queues;
mod known_headers;
pub mod lanes;
pub mod link;
mod link_check;
mod link_frame_limit;
mod link_load;
mod neighbour_sockets;
mod neighbours;
#[cfg(test)]
mod neighbours_tests;
mod quota;
mod read_ahead;
mod rings;
mod room;
pub mod send_queue;
mod senders;
mod settings;
mod signs;
mod sockets;
mod taps;
mod tunnels;

pub use self::bind::{Card, bind, check_interfaces, interface_warnings, link_warnings, wait_for_last_run};
pub use self::counters::Counter;
pub use self::egress::Egress;
pub use self::frames::{FRAMING, NextHop, framing, mac_for};
pub use self::ingress::{Ingress, LinkFrame};
pub use self::link_frame_limit::LinkFrameLimit;
pub use self::link_load::{Load, LoadGauge};
pub use self::neighbour_sockets::NeighbourSockets;
pub use self::neighbours::{Bfd, Neighbours};
pub use self::read_ahead::{ReadAhead, Reader};
pub use self::rings::{Receivers, Senders, free_buffers};
pub use self::settings::{
    BfdTimers, Dpdk, Memif, Network, Peers, RealmNumbers, Router, Settings, Steering, Wire,
};
pub use self::sockets::{Exit, Inlet, Outlet, Port};
pub use self::tunnels::Tunnels;

/// Reads the node's clock.
#[inline]
pub fn now() -> keel_state::Time {
    keel_state::Time::from_nanos(keel_io::uptime().as_nanos() as u64)
}
