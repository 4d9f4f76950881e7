//! The kernel's own end of a side's VXLAN tunnel, for the routers and for the peer's nodes.

use std::net::{Ipv4Addr, SocketAddrV4};

use anyhow::Result;

use crate::addresses::{Network, Side, mac};
use crate::system::Namespace;

pub(crate) struct Overlay<'a> {
    pub name: &'a str,
    pub side: Side,
    pub mtu: u32,
    /// Inside the tunnel.
    pub address: Ipv4Addr,
    /// Where it receives VXLAN.
    pub tunnel: SocketAddrV4,
}

impl Overlay<'_> {
    /// Makes the interface. Its broadcasts go to all the `others`.
    pub fn add(&self, namespace: &Namespace, others: &[Ipv4Addr]) -> Result<()> {
        let &Self { name, side, mtu, address, tunnel } = self;
        namespace.ip(&format!(
            "link add name {name} mtu {mtu} address {mac} type vxlan id {vni} local {local} dstport {port}
             address add {address}/{length} dev {name}
             link set dev {name} up",
            mac = mac(address),
            vni = side.vni(),
            local = tunnel.ip(),
            port = tunnel.port(),
            length = side.overlay().prefix_len(),
        ))?;
        let flood = |other| format!("fdb append 00:00:00:00:00:00 dev {name} dst {other}\n");
        namespace.script("bridge", &["-batch", "-"], &others.iter().map(flood).collect::<String>()).map(drop)
    }

    /// Says where each of Keel's nodes is, and stops the kernel from learning that from frames, which can be forged.
    pub fn pin_nodes(&self, namespace: &Namespace, nodes: usize) -> Result<()> {
        let name = self.name;
        namespace.ip(&format!("link set dev {name} type vxlan nolearning"))?;
        let entry = |node| {
            let mac = keel::wire::mac_for(self.side.node(node)).map(|byte| format!("{byte:02x}")).join(":");
            format!("fdb add {mac} dev {name} dst {}\n", Network::Wire.node(node))
        };
        namespace.script("bridge", &["-batch", "-"], &(0..nodes).map(entry).collect::<String>()).map(drop)
    }
}
