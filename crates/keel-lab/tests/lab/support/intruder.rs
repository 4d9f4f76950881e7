//! A subscriber, or a host on the Internet, that aims at the tunnels, at BFD and at the nodes.
//!
//! The lab and `docs/deploy.md` use the same addresses, so this serves for the routers of both.

use std::net::{Ipv4Addr, SocketAddrV4};

use anyhow::{Result, ensure};
use keel_lab::addresses::{Network, Side, router_tunnel};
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

/// One side's router, and the host behind it.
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
    attack(edges)?;
    wait::sleep(QUIET)?;
    assert_eq!(counts()?, [0; 4], "taken and forwarded by the inside router, then by the outside router");

    for edge in edges {
        edge.router.run(command("nft").arg("delete table ip keel_filter"))?;
    }
    wait::until("the attack to work on routers with no filter", || {
        attack(edges)?;
        ensure!(!counts()?.contains(&0), "the counts are {:?}", counts()?);
        Ok(())
    })
}

fn attack(edges: &[Edge; 2]) -> Result<()> {
    let mut inner = vec![Network::Cluster.node(0), Network::Wire.node(0)];
    inner.extend(
        Side::ALL.into_iter().flat_map(|side| [side.node(0), side.router(), *router_tunnel(side).ip()]),
    );
    let targets = [&inner[..], &edges.each_ref().map(|edge| edge.router_address)].concat();
    for edge in edges {
        let forger = Forger::new(&edge.host)?;
        for &source in inner.iter().chain([&edge.host_address]) {
            for (&target, port) in targets.iter().flat_map(|target| [3784, 4789].map(|port| (target, port))) {
                let (from, to) = (SocketAddrV4::new(source, 49_152), SocketAddrV4::new(target, port));
                forger.send(&udp_packet_with_ttl(from, to, u8::MAX, &PAYLOAD)?)?;
            }
        }
    }
    Ok(())
}
