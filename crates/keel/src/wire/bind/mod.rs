//! Opens the wire that the configuration names.

mod classify;
mod vxlan;
mod xdp;

use anyhow::Result;

pub(crate) use self::xdp::{check_interfaces, wait_for_last_run};
use super::{NeighbourSockets, Port};
use crate::config::Config;

/// Opens a port for each worker, and the sockets for [`Neighbours`](super::Neighbours).
pub fn bind(config: &Config) -> Result<(Vec<Port>, NeighbourSockets)> {
    match config.wire.listen {
        Some(listen) => vxlan::bind(config, listen),
        None => xdp::bind(&config.wire, config.node.workers),
    }
}
