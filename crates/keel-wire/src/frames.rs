//! How frames between a node and its routers are addressed.

use std::net::Ipv4Addr;

use keel_packet::{Mac, ethernet, vxlan};

use crate::settings::Network;

/// The VXLAN and Ethernet headers. Frames are made with both on either wire, and an interface leaves off the first.
pub const FRAMING: usize = vxlan::HEADER_LEN + ethernet::HEADER_LEN;

/// What is known of a router in one family. Lists of these have IPv4's, by the routers' numbers, and then IPv6's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NextHop {
    /// Its Ethernet address.
    pub mac: Option<Mac>,
    /// Whether the BFD session with it is up.
    pub up: bool,
    /// Whether that is up, and a BGP session that should be is not.
    pub lacks_bgp: bool,
    /// This node's in that session, which only the router and the other nodes have been told.
    pub discriminator: u32,
}

/// A discriminator for a BFD session. It is random, so that nobody can forge it without seeing it.
pub(super) fn new_discriminator() -> u32 {
    rand::random_range(1..=u32::MAX)
}

/// A node's Ethernet address on the network where it has `address`. It is the same after a restart, so a router
/// need not ask again.
pub fn mac_for(address: Ipv4Addr) -> Mac {
    let [a, b, c, d] = address.octets();
    [0x02, b'k', a, b, c, d]
}

/// The headers of a frame from this node to `to`.
pub fn framing(network: &Network, to: Mac, ether_type: u16) -> [u8; FRAMING] {
    let mut bytes = [0; FRAMING];
    bytes[..vxlan::HEADER_LEN].copy_from_slice(&vxlan::header(network.vni.unwrap_or(0)));
    bytes[vxlan::HEADER_LEN..].copy_from_slice(&ethernet::header(to, mac_for(network.address), ether_type));
    bytes
}
