//! The wires between the routers and the nodes.
//!
//! For bare frames there is a third bridge. Each router has a veth on it in place of its tunnel, and each node has a veth or
//! a tap for each side. So `--set wire.outside.interface=inside` puts both sides on one, with no other change.

use std::net::Ipv4Addr;

use anyhow::{Context, Result};
use clap::ValueEnum;
use keel_node::config::{AnyFunction, Config};
use serde::{Deserialize, Serialize};
use toml::{Table, Value};

use super::Cluster;
use crate::addresses::{Side, mac};
use crate::system::{Namespace, command};

pub(super) const BRIDGE: &str = "xdp";
pub(super) const MTU: u32 = 1500;
/// Of a node's interface. It is also the most workers that a node can have.
const QUEUES: usize = 4;

/// What carries packets between the routers and the nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
pub enum Wire {
    /// Frames in UDP
    #[default]
    Vxlan,
    /// Bare frames on veth, through AF_XDP
    Xdp,
    /// Bare frames on rings in shared memory, which also carry all that nodes send each other
    Memif,
    /// The same rings, which the nodes drive through DPDK and its memif driver
    Dpdk,
}

impl Wire {
    /// As on the command line.
    pub fn name(self) -> &'static str {
        match self {
            Self::Vxlan => "vxlan",
            Self::Xdp => "xdp",
            Self::Memif => "memif",
            Self::Dpdk => "dpdk",
        }
    }

    /// Whether the lab plays the nodes' cards.
    pub(crate) fn has_rings(self) -> bool {
        matches!(self, Self::Memif | Self::Dpdk)
    }
}

/// The switch's end of a node's interface for one side.
pub fn xdp_port(side: Side, node: usize) -> String {
    format!("{}{node}", side.name())
}

/// Turns a node's configuration from VXLAN to its interfaces.
pub(super) fn use_interfaces(config: &mut Table) -> Result<()> {
    leave_tunnels(config, |side| ("interface", side.name().into())).map(drop)
}

/// Gives each side the key and value of `link` in place of its tunnel, and returns the `[wire]` section.
pub(super) fn leave_tunnels(
    config: &mut Table,
    link: impl Fn(Side) -> (&'static str, Value),
) -> Result<&mut Table> {
    let wire = config["wire"].as_table_mut().context("no [wire]")?;
    wire.remove("listen");
    wire.insert("mtu".into(), MTU.into());
    for side in Side::ALL {
        let network = wire[side.name()].as_table_mut().context("no side")?;
        network.remove("vni");
        let (key, value) = link(side);
        network.insert(key.into(), value);
        let routers = network["routers"].as_array_mut().context("no routers")?;
        routers.iter_mut().filter_map(Value::as_table_mut).for_each(|router| _ = router.remove("tunnel"));
    }
    Ok(wire)
}

impl Cluster {
    /// Its wire.
    pub fn wire(&self) -> Wire {
        self.manifest.wire
    }

    /// The nodes whose cards the lab plays.
    pub(super) fn nodes_on_rings(&self) -> impl Iterator<Item = usize> {
        (0..self.nodes()).filter(|node| self.wire().has_rings() && !self.manifest.on_sockets.contains(node))
    }

    /// Makes the bridge, and gives each node on AF_XDP an interface for each side, named after the side.
    pub(super) fn plug_interfaces(&self) -> Result<()> {
        let switch = self.switch().namespace();
        switch.ip(&format!("link add name {BRIDGE} up type bridge mcast_snooping 0"))?;
        for node in (0..self.nodes()).filter(|&node| self.nodes_on_rings().all(|other| other != node)) {
            let namespace = self.node_namespace(node);
            // Both interfaces hear each request, and the kernel would answer on both.
            namespace.sysctl(&[("ipv4/conf/all/arp_ignore", 1)])?;
            for side in Side::ALL {
                self.plug_node(node, side, QUEUES)?;
            }
            // A veth would otherwise pass a tag beside its frame, where XDP does not see it.
            if Config::load::<AnyFunction>(&self.config_file(node)).is_ok_and(|it| it.wire.inside.realms) {
                switch.run(command("ethtool").args([
                    "-K",
                    &xdp_port(Side::Inside, node),
                    "txvlan",
                    "off",
                ]))?;
            }
        }
        Ok(())
    }

    /// Gives a node on AF_XDP its interface for one side.
    pub fn plug_node(&self, node: usize, side: Side, queues: usize) -> Result<()> {
        self.add_veth(&xdp_port(side, node), &self.node_namespace(node), side.name(), side.node(node), queues)
    }

    /// Gives a router the interface that its tunnel would have been.
    pub(crate) fn plug_router(&self, router: &Namespace, side: Side, address: Ipv4Addr) -> Result<()> {
        self.add_veth(side.name(), router, "overlay", address, 1)?;
        router.ip(&format!("address add {address}/{} dev overlay", side.overlay().prefix_len()))?;
        // As on the tunnel: a veth would pass on frames of 64 KB with incomplete checksums.
        router.run(command("ethtool").args(["--offload", "overlay", "tx", "off"])).map(drop)
    }

    fn add_veth(
        &self,
        port: &str,
        to: &Namespace,
        name: &str,
        address: Ipv4Addr,
        queues: usize,
    ) -> Result<()> {
        let shape = format!("mtu {MTU} numtxqueues {queues} numrxqueues {queues}");
        self.switch().namespace().ip(&format!(
            "link add name {port} {shape} type veth peer name {name} {shape} address {} netns {}
             link set dev {port} master {BRIDGE} up",
            mac(address),
            to.name(),
        ))?;
        to.ip(&format!("link set dev {name} up")).map(drop)
    }
}
