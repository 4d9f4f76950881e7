//! Opens the wire that the configuration names.

mod card;
mod dpdk;
mod dpdk_links;
pub(crate) mod group;
mod kernel_bond;
mod link_faults;
mod memif;
pub(crate) mod rings;
mod stacking;
mod vxlan;
mod xdp;
mod xdp_device;
mod xdp_upkeep;

use std::net::Ipv4Addr;

use anyhow::{Result, bail};
use keel_io::xdp::Interface;

pub use self::card::Card;
pub use self::link_faults::link_warnings;
pub use self::xdp::wait_for_last_run;
use super::{NeighbourSockets, Port};
use crate::settings::Settings;

/// Opens a port for each worker, and the sockets for [`Neighbours`](super::Neighbours).
pub fn bind(settings: &Settings) -> Result<(Vec<Port>, NeighbourSockets)> {
    let Settings { wire, workers, .. } = settings;
    match (wire.listen, wire.ring_slots()) {
        (Some(listen), _) => vxlan::bind(settings, listen),
        (None, Some(_)) => rings::bind(settings),
        (None, None) => xdp::bind(wire, *workers),
    }
}

/// Checks the interfaces, as far as can be done without taking hold of them.
pub fn check_interfaces(settings @ Settings { wire, workers, .. }: &Settings) -> Result<()> {
    wire.peers.iter().try_for_each(|peers| check_address("wire.peers", peers.address.addr()))?;
    match (&wire.memif, &wire.dpdk) {
        (Some(server), _) => memif::check(settings, server),
        (_, Some(dpdk)) => dpdk::check(settings, dpdk, &[]).map(drop),
        (None, None) => xdp::check(wire, *workers),
    }
}

/// What would make interfaces that pass that check slow, with workers on these CPUs.
pub fn interface_warnings(settings: &Settings, cpus: &[usize]) -> Vec<String> {
    match &settings.wire.dpdk {
        Some(dpdk) => dpdk::check(settings, dpdk, cpus).unwrap_or_default(),
        None => xdp::warnings(&settings.wire, settings.workers),
    }
}

/// The kernel would answer ARP for it too, and draw the packets to itself.
pub(crate) fn check_address(section: &str, address: Ipv4Addr) -> Result<()> {
    match Interface::with_address(address)? {
        Some(name) => bail!(
            "`{section}.address` is {address}, which this host has on {name}; give Keel an address of its own"
        ),
        None => Ok(()),
    }
}
