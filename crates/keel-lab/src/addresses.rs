//! The address plan. Infrastructure keeps to documentation and link-local ranges, which leaves the
//! subscribers, the servers and the pool wholly to traffic.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddrV4};

use anyhow::{Result, ensure};
use ipnet::{Ipv4Net, Ipv6Net};

/// Every one of these addresses is local to the inside host.
pub const SUBSCRIBERS: Ipv4Net = network(100, 64, 0, 10);
/// Every one of these addresses is local to the outside host.
pub const SERVERS: Ipv4Net = network(198, 19, 0, 16);
/// The external addresses, unless the lab is given others.
pub const DEFAULT_POOL: Ipv4Net = network(198, 18, 0, 24);
/// In a lab with IPv6, these are local to the inside host too,
pub const IPV6_SUBSCRIBERS: Ipv6Net = ipv6_network(0x100, 0, 40);
/// and these to the outside host.
pub const IPV6_SERVERS: Ipv6Net = ipv6_network(0xf00, 0, 48);
/// What IPv6 subscribers put before an IPv4 address.
pub const NAT64_PREFIX: Ipv6Net = ipv6_network(0x64, 0, 96);
/// Where the tunnels of DS-Lite end.
pub const AFTR: Ipv6Addr = ipv6_host(ipv6_network(0xaf, 0, 64), 1);
/// The length of each IPv6 subscriber's prefix.
pub const SUBSCRIBER_LENGTH: u8 = 56;
/// Where the cluster's ICMPv6 errors come from.
pub const ICMPV6_SOURCE: Ipv6Addr = ipv6_host(ipv6_network(0, 0, 64), 1);
/// The most nodes that the plan has room for.
pub const NODES_MAX: usize = 100;

/// Between a router and its host. Both sides use the same one, since it is never routed.
pub(crate) const HOST_LINK: Ipv4Net = network(169, 254, 0, 30);
/// Both sides' addresses inside the tunnels.
pub(crate) const OVERLAYS: Ipv4Net = network(203, 0, 113, 24);
/// The next hops that nodes announce under `direct` steering. No link has these addresses.
pub(crate) const BGP_NEXT_HOPS: Ipv4Net = network(10, 255, 0, 24);
const FIRST_NODE_HOST: usize = 10;
pub(crate) const VXLAN_PORT: u16 = 4789;
/// The first for private use (RFC 6996). Nodes and routers share it.
pub(crate) const AUTONOMOUS_SYSTEM: u32 = 64_512;

/// For BGP from the nodes' own addresses, which is external on the inside, and internal on the outside.
pub(crate) fn router_asn(side: Side) -> u32 {
    if side == Side::Inside { 4_200_000_001 } else { AUTONOMOUS_SYSTEM }
}

/// One of the two bridges that every node is plugged into.
#[derive(Clone, Copy, Debug)]
pub enum Network {
    /// Replication, heartbeats, etcd and the operator's commands.
    Cluster,
    /// VXLAN between the routers and the nodes.
    Wire,
}

impl Network {
    /// Both of them.
    pub const ALL: [Self; 2] = [Self::Cluster, Self::Wire];
    /// Jumbo frames, so that a 1500-byte packet fits with any wrapping.
    pub const MTU: u32 = 9000;

    /// The name of the bridge, and of each namespace's interface on it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Cluster => "cluster",
            Self::Wire => "wire",
        }
    }

    /// Its addresses.
    pub fn prefix(self) -> Ipv4Net {
        match self {
            Self::Cluster => network(192, 0, 2, 24),
            Self::Wire => network(198, 51, 100, 24),
        }
    }

    /// A node's address on it.
    pub fn node(self, node: usize) -> Ipv4Addr {
        host(self.prefix(), FIRST_NODE_HOST + node)
    }
}

/// A side of the NAT.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// Toward the subscribers.
    Inside,
    /// Toward the servers.
    Outside,
}

impl Side {
    /// Both of them.
    pub const ALL: [Self; 2] = [Self::Inside, Self::Outside];

    /// As in a node's configuration, and in the name of the host's namespace.
    pub fn name(self) -> &'static str {
        match self {
            Self::Inside => "inside",
            Self::Outside => "outside",
        }
    }

    /// The VXLAN network identifier.
    pub fn vni(self) -> u32 {
        match self {
            Self::Inside => 100,
            Self::Outside => 200,
        }
    }

    /// The addresses inside the tunnel.
    pub fn overlay(self) -> Ipv4Net {
        match self {
            Self::Inside => network(203, 0, 113, 25),
            Self::Outside => Ipv4Net::new_assert(Ipv4Addr::new(203, 0, 113, 128), 25),
        }
    }

    /// A node's address inside the tunnel: the router's next hop.
    pub fn node(self, node: usize) -> Ipv4Addr {
        host(self.overlay(), FIRST_NODE_HOST + node)
    }

    /// The router's address inside the tunnel.
    pub fn router(self) -> Ipv4Addr {
        host(self.overlay(), 1)
    }

    /// The addresses that are local to this side's host.
    pub fn hosts(self) -> Ipv4Net {
        match self {
            Self::Inside => SUBSCRIBERS,
            Self::Outside => SERVERS,
        }
    }

    /// The same in IPv6.
    pub fn ipv6_hosts(self) -> Ipv6Net {
        match self {
            Self::Inside => IPV6_SUBSCRIBERS,
            Self::Outside => IPV6_SERVERS,
        }
    }

    /// A node's IPv6 address inside the tunnel.
    pub fn ipv6_node(self, node: usize) -> Ipv6Addr {
        ipv6_host(self.ipv6_overlay(), (FIRST_NODE_HOST + node) as u128)
    }

    /// The router's.
    pub fn ipv6_router(self) -> Ipv6Addr {
        ipv6_host(self.ipv6_overlay(), 1)
    }

    fn ipv6_overlay(self) -> Ipv6Net {
        ipv6_network(0, 1 + self as u16, 64)
    }

    /// Between the router and its host.
    pub(crate) fn ipv6_host_link(self) -> Ipv6Net {
        ipv6_network(0, 3 + self as u16, 64)
    }
}

/// The address on the cluster network of a node's rings. Its kernel has another.
pub fn peers_address(node: usize) -> Ipv4Addr {
    Network::Cluster.node(NODES_MAX + node)
}

/// Where a node receives VXLAN.
pub fn node_tunnel(node: usize) -> SocketAddrV4 {
    SocketAddrV4::new(Network::Wire.node(node), VXLAN_PORT)
}

/// Where a side's router receives VXLAN.
pub fn router_tunnel(side: Side) -> SocketAddrV4 {
    let index = match side {
        Side::Inside => 1,
        Side::Outside => 2,
    };
    SocketAddrV4::new(host(Network::Wire.prefix(), index), VXLAN_PORT)
}

/// A router's address on the cluster network.
pub(crate) fn control_address(side: Side) -> Ipv4Addr {
    host(Network::Cluster.prefix(), 2 + side as usize)
}

/// The address `index` places into `prefix`.
pub fn host(prefix: Ipv4Net, index: usize) -> Ipv4Addr {
    let address = Ipv4Addr::from_bits(prefix.network().to_bits() + index as u32);
    assert!(prefix.contains(&address), "{prefix} has no host {index}");
    address
}

/// The same in IPv6.
pub const fn ipv6_host(prefix: Ipv6Net, index: u128) -> Ipv6Addr {
    Ipv6Addr::from_bits(prefix.addr().to_bits() + index)
}

/// What IPv6 subscribers call an IPv4 address.
pub const fn through_nat64(address: Ipv4Addr) -> Ipv6Addr {
    ipv6_host(NAT64_PREFIX, address.to_bits() as u128)
}

/// An address of the IPv6 subscriber with this number.
pub fn ipv6_subscriber(number: u16, index: u128) -> Ipv6Addr {
    ipv6_host(IPV6_SUBSCRIBERS, u128::from(number) << (128 - SUBSCRIBER_LENGTH) | index)
}

/// The MAC of the interface with this address. Because it is known beforehand, neighbour entries can be
/// permanent, and a healed link carries traffic at once instead of after the next ARP retry.
pub fn mac(address: Ipv4Addr) -> String {
    let [a, b, c, d] = address.octets();
    format!("02:4c:{a:02x}:{b:02x}:{c:02x}:{d:02x}")
}

/// Refuses a pool that overlaps addresses which the lab has another use for.
pub(crate) fn check_pool(pool: Ipv4Net) -> Result<()> {
    ensure!(pool == pool.trunc(), "--pool {pool} has host bits set; write {}", pool.trunc());
    let taken =
        [SUBSCRIBERS, SERVERS, HOST_LINK, OVERLAYS, Network::Cluster.prefix(), Network::Wire.prefix()];
    for prefix in taken {
        ensure!(
            !prefix.contains(&pool) && !pool.contains(&prefix),
            "--pool {pool} overlaps {prefix}, which the lab uses itself; choose a part of 198.18.0.0/16"
        );
    }
    Ok(())
}

/// The next hop that a node announces.
pub(crate) fn bgp_next_hop(node: usize) -> Ipv4Addr {
    host(BGP_NEXT_HOPS, FIRST_NODE_HOST + node)
}

const fn network(a: u8, b: u8, c: u8, length: u8) -> Ipv4Net {
    Ipv4Net::new_assert(Ipv4Addr::new(a, b, c, 0), length)
}

const fn ipv6_network(c: u16, d: u16, length: u8) -> Ipv6Net {
    Ipv6Net::new_assert(Ipv6Addr::new(0x2001, 0xdb8, c, d, 0, 0, 0, 0), length)
}
