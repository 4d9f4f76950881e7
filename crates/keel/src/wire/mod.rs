//! The VXLAN wire: Ethernet frames in UDP, to and from the routers.
//!
//! Workers have an [`Ingress`] and an [`Egress`]. ARP and BFD belong to [`Neighbours`], on a thread and a socket
//! of their own, so that a flood of packets cannot make the routers think that the node is dead.

mod egress;
mod ingress;
mod neighbours;

use std::net::Ipv4Addr;

use anyhow::{Context, Result};
use keel_io::{Instruction, Socket};
use keel_packet::{Mac, ethernet, vxlan};

pub use self::egress::Egress;
pub use self::ingress::{Ingress, LinkFrame};
pub use self::neighbours::{Neighbours, NextHop};
use crate::config::{Config, Network};
use crate::link::SOCKET_BUFFER;

/// The VXLAN and Ethernet headers.
pub const FRAMING: usize = vxlan::HEADER_LEN + ethernet::HEADER_LEN;

/// A node's Ethernet address on the network where it has `address`. It is the same after a restart, so a router
/// need not ask again.
fn mac_for(address: Ipv4Addr) -> Mac {
    let [a, b, c, d] = address.octets();
    [0x02, b'k', a, b, c, d]
}

/// The headers of a frame from this node to `to`.
pub fn framing(network: &Network, to: Mac, ether_type: u16) -> [u8; FRAMING] {
    let mut bytes = [0; FRAMING];
    bytes[..vxlan::HEADER_LEN].copy_from_slice(&vxlan::header(network.vni));
    bytes[vxlan::HEADER_LEN..].copy_from_slice(&ethernet::header(to, mac_for(network.address), ether_type));
    bytes
}

/// Binds a socket for each worker, and one for [`Neighbours`].
pub fn bind(config: &Config) -> Result<(Vec<Socket>, Socket)> {
    let (wire, workers) = (&config.wire, config.node.workers);
    let bind = || {
        Socket::bind_shared(wire.listen, SOCKET_BUFFER)
            .and_then(|socket| socket.with_offload(config.node.segmentation_offload))
            .with_context(|| {
                format!("cannot listen on {}; `wire.listen` must be a free port of this machine", wire.listen)
            })
    };
    let (for_workers, for_neighbours) = ((0..workers).map(|_| bind()).collect::<Result<_>>()?, bind()?);
    // Routers derive the source port from the inner flow (RFC 7348, 5), so one flow keeps to one worker.
    let program = [
        Instruction::Short(FRAMING as u32 - 2),
        Instruction::SkipIfEqual(ethernet::ARP.into(), 6),
        Instruction::Word(FRAMING as u32 + 16),
        Instruction::SkipIfEqual(wire.inside.address.into(), 4),
        Instruction::SkipIfEqual(wire.outside.address.into(), 3),
        Instruction::SourcePort,
        Instruction::Modulo(workers as u32),
        Instruction::ChooseLoaded,
        Instruction::Choose(workers as u32),
    ];
    keel_io::steer(&for_neighbours, &program).context("cannot steer ARP and BFD to their own socket")?;
    Ok((for_workers, for_neighbours))
}
