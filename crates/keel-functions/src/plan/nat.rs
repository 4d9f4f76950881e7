//! The NAT's part of the plan.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use super::check::{self, error};
use super::{Addresses, SettingsError};
use crate::occupancy::MAX_ADDRESSES;
use crate::{Bypass, Filtering, Mapping, NatSettings};

#[derive(Debug)]
pub(crate) struct NatPlan {
    pub pool: Addresses,
    pub first_port: u16,
    pub port_block: usize,
    pub port_rest: Duration,
    pub block_limit: usize,
    /// In one shard.
    pub resting_limit: usize,
    /// Whether the mapping is endpoint-independent.
    pub shares_ports: bool,
    pub filtering: Filtering,
    bypass: Vec<Bypass>,
}

impl NatPlan {
    pub(super) fn new(
        settings: NatSettings,
        subscribers: &Addresses,
        shards: u16,
    ) -> Result<Self, SettingsError> {
        let (shares_ports, filtering) =
            (settings.mapping == Mapping::EndpointIndependent, settings.filtering);
        if !shares_ports && filtering != Filtering::AddressAndPortDependent {
            let problem = format!("is \"{}\", but each port belongs to one flow", <&str>::from(filtering));
            return Err(error("nat.filtering", problem, "set `nat.mapping` to \"endpoint-independent\" too"));
        }
        for (index, bypass) in settings.bypass.iter().enumerate() {
            check::prefix(&format!("nat.bypass[{index}].destination"), bypass.destination)?;
        }
        let pool = check::addresses("nat.pool", settings.pool)?;
        let clash =
            |ours| subscribers.ranges().find(|theirs| theirs.overlaps(ours)).map(|theirs| (ours, theirs));
        if let Some((ours, theirs)) = pool.ranges().find_map(clash) {
            let problem = format!("has {ours}, which overlaps {theirs} in `subscribers.prefixes`");
            return Err(error("nat.pool", problem, "take the shared addresses out of one of them"));
        }
        let (len, least_shards) = (pool.len(), pool.len().div_ceil(MAX_ADDRESSES as u64));
        if len < shards.into() {
            let problem = format!("is {shards}, but each shard needs an address and `nat.pool` has {len}");
            return Err(error("cluster.shards", problem, format!("lower it to {len}, or add to the pool")));
        }
        if least_shards > shards.into() {
            let problem = format!("has {len} addresses, and a shard can have {MAX_ADDRESSES}");
            let remedy = format!("shrink it, or raise `cluster.shards` from {shards} to {least_shards}");
            return Err(error("nat.pool", problem, remedy));
        }
        let first_port = check::count("nat.first_port", settings.first_port.into(), usize::MAX)?;
        Ok(Self {
            pool,
            first_port: settings.first_port,
            port_block: check::count("nat.port_block", settings.port_block as usize, (1 << 16) - first_port)?,
            port_rest: check::seconds("nat.port_rest_s", settings.port_rest_s, 0.0)?,
            block_limit: check::count(
                "nat.block_limit",
                settings.block_limit.unwrap_or(usize::MAX),
                usize::MAX,
            )?,
            resting_limit: settings.resting_limit.unwrap_or(usize::MAX) / usize::from(shards),
            shares_ports,
            filtering,
            bypass: settings.bypass,
        })
    }

    /// The address and the first port of the block that an external port is in.
    pub fn block_of(&self, external: SocketAddrV4) -> SocketAddrV4 {
        let [first, _] = self.block_around(external.port()).expect("the port came from a block");
        SocketAddrV4::new(*external.ip(), first)
    }

    pub(super) fn block_around(&self, port: u16) -> Option<[u16; 2]> {
        let first = port - (usize::from(port.checked_sub(self.first_port)?) % self.port_block) as u16;
        Some([first, first.checked_add((self.port_block - 1) as u16)?])
    }

    #[inline]
    pub(super) fn has_bypass(&self) -> bool {
        !self.bypass.is_empty()
    }

    /// Whether packets between these addresses stay as they are. What is to or from the pool never does.
    pub(super) fn bypasses(&self, local: Ipv4Addr, remote: Ipv4Addr, remote_port: Option<u16>) -> bool {
        let matches = |Bypass { destination, destination_ports }: &Bypass| {
            destination.contains(&remote)
                && destination_ports.is_none_or(|ports| remote_port.is_some_and(|port| ports.contains(port)))
        };
        self.bypass.iter().any(matches) && !self.pool.contains(local) && !self.pool.contains(remote)
    }
}
