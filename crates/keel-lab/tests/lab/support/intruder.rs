//! A subscriber, or a host on the Internet, that aims at the tunnels, at BFD and at the nodes.
//!
//! The lab and `docs/start/deploy.md` use the same addresses, so this serves for the routers of both.

use std::net::{Ipv4Addr, SocketAddrV4};

use anyhow::{Result, ensure};
use etherparse::icmpv4::DestUnreachableHeader::FragmentationNeeded;
use etherparse::{Icmpv4Type, PacketBuilder};
use keel_lab::addresses::{Network, Side, node_tunnel, router_tunnel};
use keel_lab::system::{Namespace, command, wait};

use super::QUIET;
use super::nftables::Table;
use super::packets::{Forger, udp_packet_with_ttl};

/// The intruder's packets are known by their length, which a NAT does not change.
const PAYLOAD: [u8; 333] = [0; _];
/// It sees what a router's own filter has let by.
const WATCH: &str = "
    counter taken {}
    counter forwarded {}
    chain input { type filter hook input priority 100; udp length 341 counter name taken; }
    chain postrouting {
        type filter hook postrouting priority 100
        udp length 341 ip daddr { 192.0.2.0/24, 198.51.100.0/24, 203.0.113.0/24 } counter name forwarded
    }";

/// One side's router, and the host behind it. The inside's comes first.
pub struct Edge {
    pub router: Namespace,
    /// On the host's link.
    pub router_address: Ipv4Addr,
    pub host: Namespace,
    pub host_address: Ipv4Addr,
}

/// Attacks from both sides, with true and with forged sources. Nothing may get by either router. To show that the
/// attack is a real one, it ends by removing the routers' filters, and then it must.
pub fn expect_routers_closed(edges: &[Edge; 2]) -> Result<()> {
    let watches = edges.iter().map(|edge| Table::new(&edge.router, WATCH)).collect::<Result<Vec<_>>>()?;
    let counts = || -> Result<Vec<u64>> {
        watches.iter().flat_map(|watch| ["taken", "forwarded"].map(|counter| watch.count(counter))).collect()
    };
    let is_narrowed = |edge: &Edge| -> Result<bool> {
        Ok(edge.router.ip(&format!("route get {}", node_tunnel(0).ip()))?.contains("mtu"))
    };
    attack(edges)?;
    wait::sleep(QUIET)?;
    assert_eq!(counts()?, [0; 4], "taken and forwarded by the inside router, then by the outside router");
    assert!(!is_narrowed(&edges[0])? && !is_narrowed(&edges[1])?, "a forged error lowered a tunnel's MTU");

    for edge in edges {
        edge.router.run(command("nft").arg("delete table inet keel_filter"))?;
    }
    wait::until("the attack to work on routers with no filter", || {
        attack(edges)?;
        ensure!(!counts()?.contains(&0), "the counts are {:?}", counts()?);
        ensure!(is_narrowed(&edges[0])? && is_narrowed(&edges[1])?, "the forged errors had no effect");
        Ok(())
    })
}

fn attack(edges: &[Edge; 2]) -> Result<()> {
    let mut inner = vec![Network::Cluster.node(0), Network::Wire.node(0)];
    inner.extend(
        Side::ALL.into_iter().flat_map(|side| [side.node(0), side.router(), *router_tunnel(side).ip()]),
    );
    let targets = [&inner[..], &edges.each_ref().map(|edge| edge.router_address)].concat();
    for (edge, side) in edges.iter().zip(Side::ALL) {
        let forger = Forger::new(&edge.host)?;
        forger.send_to(&fragmentation_needed(edge, side)?, edge.router_address)?;
        for &source in inner.iter().chain([&edge.host_address]) {
            let node = side.node(0);
            let aims = targets.iter().flat_map(|target| [3784, 4789].map(|port| (target, port)));
            // The last poses as that node's echo.
            for (&target, port) in aims.chain([(&node, 3785)]) {
                let (from, to) = (SocketAddrV4::new(source, 49_152), SocketAddrV4::new(target, port));
                forger.send(&udp_packet_with_ttl(from, to, u8::MAX, &PAYLOAD)?)?;
            }
        }
    }
    Ok(())
}

/// It claims that the router's packets to a node are too long. It quotes an echo reply, which needs no socket to match.
fn fragmentation_needed(edge: &Edge, side: Side) -> Result<Vec<u8>> {
    let (mut quoted, mut error) = (Vec::new(), Vec::new());
    let tunnel = PacketBuilder::ipv4(router_tunnel(side).ip().octets(), node_tunnel(0).ip().octets(), 64);
    tunnel.icmpv4_echo_reply(0, 0).write(&mut quoted, &[])?;
    let kind = Icmpv4Type::DestinationUnreachable(FragmentationNeeded { next_hop_mtu: 1000 });
    let outer = PacketBuilder::ipv4(edge.host_address.octets(), edge.router_address.octets(), 64);
    outer.icmpv4(kind).write(&mut error, &quoted)?;
    Ok(error)
}
