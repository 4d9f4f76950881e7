//! The addresses that the cluster itself runs on, as far as one node's configuration tells.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, ToSocketAddrs};

use keel_packet::{ipv4, ipv6};
use tracing::warn;

use super::Config;

impl Config {
    /// The addresses of this node, of its routers and of etcd. It may wait for DNS, if etcd is given by name.
    pub fn infrastructure(&self) -> BTreeSet<IpAddr> {
        let mut addresses = BTreeSet::from([self.node.address]);
        addresses.extend(self.wire.listen.map(|listen| *listen.ip()));
        addresses.extend(self.wire.peers.iter().map(|peers| peers.address.addr()));
        for (_, network, router) in self.wire.routers() {
            addresses.extend([network.address, router.address]);
            addresses.extend(router.tunnel.map(|tunnel| *tunnel.ip()));
        }
        let mut addresses: BTreeSet<_> =
            addresses.into_iter().map(IpAddr::V4).chain([self.node.http.ip()]).collect();
        addresses.extend(
            self.wire
                .routers()
                .flat_map(|(_, network, router)| [network.ipv6_address, router.ipv6_address])
                .flatten()
                .map(IpAddr::V6),
        );
        addresses.extend(self.etcd_addresses());
        if addresses.contains(&Ipv4Addr::UNSPECIFIED.into()) {
            // The node listens on every address of its host.
            addresses.extend(
                keel_io::host_addresses().into_iter().flatten().map(|(_, address)| IpAddr::V4(address)),
            );
        }
        addresses.retain(|&address| match address {
            IpAddr::V4(address) => ipv4::is_unicast(address),
            IpAddr::V6(address) => ipv6::is_routable(address),
        });
        addresses
    }

    pub(super) fn etcd_addresses(&self) -> Vec<IpAddr> {
        self.cluster.etcd.iter().flat_map(|url| resolve(url)).collect()
    }
}

fn resolve(url: &str) -> Vec<IpAddr> {
    let host_and_port = url.split_once("://").map_or(url, |(_, rest)| rest);
    let found = host_and_port.to_socket_addrs().inspect_err(|error| {
        warn!("cannot resolve {url} ({error}), so subscribers are not kept from it; write its address in `cluster.etcd`")
    });
    found.into_iter().flatten().map(|address| address.ip()).collect()
}
