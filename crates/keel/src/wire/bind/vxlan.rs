//! Shares one UDP port between the workers and the pulse thread.

use std::net::SocketAddrV4;

use anyhow::{Context, Result};
use keel_io::{Instruction, Socket};
use keel_packet::ethernet;
use tracing::warn;

use crate::config::Config;
use crate::link::SOCKET_BUFFER;
use crate::wire::frames::FRAMING;
use crate::wire::sockets::{Inlet, LinkSocket, Outlet, Port};

pub(super) fn bind(config: &Config, listen: SocketAddrV4) -> Result<(Vec<Port>, LinkSocket)> {
    let (wire, workers) = (&config.wire, config.node.workers);
    let bind = || {
        Socket::bind_shared(listen, SOCKET_BUFFER)
            .and_then(|socket| socket.with_offload(config.node.segmentation_offload))
            .with_context(|| {
                format!("cannot listen on {listen}; `wire.listen` must be a free port of this machine")
            })
    };
    let port = |socket: Socket| {
        Ok(Port {
            outlet: Outlet::Vxlan(socket.try_clone()?),
            inlet: Inlet::Vxlan(socket.with_timestamps()?),
        })
    };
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
