//! The wire: Ethernet frames to and from the routers, in VXLAN or on real interfaces.
//!
//! Workers have an [`Ingress`] and an [`Egress`]. ARP and BFD belong to [`Neighbours`], on a thread and sockets
//! of their own, so that a flood of packets cannot make the routers think that the node is dead.

mod beacon_seals;
mod bind;
mod claimants;
mod drops;
mod egress;
mod frames;
mod ingress;
mod link_check;
mod link_frame_limit;
mod link_load;
mod neighbour_sockets;
mod neighbours;
#[cfg(test)]
mod neighbours_tests;
mod read_ahead;
mod sockets;
mod xdp;

pub use self::bind::bind;
pub(crate) use self::bind::{check_interfaces, wait_for_last_run};
pub use self::egress::Egress;
pub use self::frames::{FRAMING, NextHop, framing, mac_for};
pub use self::ingress::{Ingress, LinkFrame};
pub(crate) use self::link_frame_limit::LinkFrameLimit;
pub use self::link_load::Load;
pub(crate) use self::link_load::LoadGauge;
pub use self::neighbour_sockets::NeighbourSockets;
pub use self::neighbours::{Bfd, Neighbours};
pub use self::read_ahead::ReadAhead;
pub(crate) use self::read_ahead::Reader;
pub use self::sockets::{Exit, Inlet, LinkSocket, Outlet, Port};
