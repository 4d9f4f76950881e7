//! The wire: Ethernet frames to and from the routers, in VXLAN or on real interfaces.
//!
//! Workers have an [`Ingress`] and an [`Egress`]. ARP and BFD belong to [`Neighbours`], on a thread and a socket
//! of their own, so that a flood of packets cannot make the routers think that the node is dead.

mod egress;
mod ingress;
mod neighbours;
mod sockets;
mod xdp;

use std::net::{Ipv4Addr, SocketAddrV4};

use anyhow::{Context, Result};
use keel_io::{Instruction, Socket};
use keel_packet::{Mac, ethernet, vxlan};
use tracing::warn;

pub use self::egress::Egress;
pub use self::ingress::{Ingress, LinkFrame};
pub use self::neighbours::{Bfd, Neighbours, NextHop};
pub use self::sockets::{Exit, Inlet, LinkSocket, Outlet, Port};
pub use self::xdp::wait_for_last_run;
use crate::config::{Config, Network};
use crate::link::SOCKET_BUFFER;

/// The VXLAN and Ethernet headers. Frames are made with both on either wire, and an interface leaves off the first.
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
    bytes[..vxlan::HEADER_LEN].copy_from_slice(&vxlan::header(network.vni.unwrap_or(0)));
    bytes[vxlan::HEADER_LEN..].copy_from_slice(&ethernet::header(to, mac_for(network.address), ether_type));
    bytes
}

/// Opens a port for each worker, and a socket for [`Neighbours`].
pub fn bind(config: &Config) -> Result<(Vec<Port>, LinkSocket)> {
    match config.wire.listen {
        Some(listen) => bind_vxlan(config, listen),
        None => xdp::bind(&config.wire, config.node.workers),
    }
}

fn bind_vxlan(config: &Config, listen: SocketAddrV4) -> Result<(Vec<Port>, LinkSocket)> {
    let (wire, workers) = (&config.wire, config.node.workers);
    let bind = || {
        Socket::bind_shared(listen, SOCKET_BUFFER)
            .and_then(|socket| socket.with_offload(config.node.segmentation_offload))
            .with_context(|| {
                format!("cannot listen on {listen}; `wire.listen` must be a free port of this machine")
            })
    };
    let port =
        |socket: Socket| Ok(Port { outlet: Outlet::Vxlan(socket.try_clone()?), inlet: Inlet::Vxlan(socket) });
    let (for_workers, for_neighbours) =
        ((0..workers).map(|_| port(bind()?)).collect::<Result<_>>()?, bind()?);
    if for_neighbours.buffer_bytes()? < SOCKET_BUFFER {
        warn!("socket buffers are small, and bursts will be lost; set net.core.rmem_max to {SOCKET_BUFFER}");
    }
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
    Ok((for_workers, LinkSocket::Vxlan(for_neighbours)))
}
