//! What makes a well-formed file unusable. The network functions check their own sections.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::net::Ipv4Addr;
use std::num::NonZeroU16;
use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::{Result, ensure};
use keel_wire::{Dpdk, Memif, Network, Peers, Wire};

use super::{Cluster, Node};

/// The last that a set of CPUs can name, in the C library.
const MAX_CPU: usize = 1023;
/// Each has trains of its own, so more would only make those shorter.
const MAX_SOURCE_PORTS: u16 = 64;
const LEAST_CLUSTER_MTU: usize = 1200;
/// Each frame has a buffer of its own, which is as long as the longest.
const MAX_RINGS_MTU: usize = 9216;
/// From two reads' worth to the most that DPDK and VPP take.
const RING_SLOTS: RangeInclusive<usize> = 512..=16_384;
/// In bytes, as the kernel limits them.
const LONGEST_INTERFACE_NAME: usize = 15;
const LONGEST_SOCKET_PATH: usize = 107;
/// A packet waits for a round of its backup and two of its owner, and rounds come late.
const ROUNDS_IN_HOLD: u64 = 8;
/// A delay of under two heartbeats is never noticed on a path, and one of two fifths of the hold must be.
const HEARTBEATS_IN_HOLD: u64 = 5;
const LONGEST_HOLD_MS: u64 = 900;

pub(super) fn node(node: &Node) -> Result<()> {
    name("node.name", &node.name)?;
    node.zone.iter().try_for_each(|zone| name("node.zone", zone))?;
    unicast("node.address", node.address)?;
    within("node.round_us", node.round_us.unwrap_or(0), 0..=5000)?;
    within("node.workers", node.workers, 1..=keel_cluster::MAX_WORKERS)?;
    within("node.weight", node.weight.unwrap_or(1), 1..=1000)?;
    within("node.worker_capacity", node.worker_capacity.unwrap_or(1), 1..=100_000_000)?;
    within("node.port", node.port, 1..=u16::MAX - node.workers as u16)?;
    ensure!(
        node.cpus.is_empty() || node.cpus.len() == node.workers,
        "`node.cpus` lists {} CPUs but `node.workers` is {}; list one for each worker, or none",
        node.cpus.len(),
        node.workers
    );
    for (at, &cpu) in node.cpus.iter().enumerate() {
        within("node.cpus", cpu, 0..=MAX_CPU)?;
        // Each would poll for its whole time slice, while the other's packets wait.
        ensure!(
            !node.cpus[..at].contains(&cpu),
            "`node.cpus` has {cpu} twice; give each worker its own, or list none"
        );
    }
    ensure!(
        node.io_cpus.is_empty() || node.io_cpus.len() == node.cpus.len(),
        "`node.io_cpus` lists {} CPUs but `node.cpus` lists {}; list one of each for every worker, or leave `node.io_cpus` out",
        node.io_cpus.len(),
        node.cpus.len()
    );
    for (at, &cpu) in node.io_cpus.iter().enumerate() {
        within("node.io_cpus", cpu, 0..=MAX_CPU)?;
        ensure!(
            !node.cpus.contains(&cpu) && !node.io_cpus[..at].contains(&cpu),
            "`node.io_cpus` has {cpu}, which another thread has too; give each its own, or list none"
        );
    }
    // It names the node's folder of the log.
    ensure!(
        ![".", ".."].contains(&node.name.as_str()),
        "`node.name` is {:?}; use letters or digits",
        node.name
    );
    ensure!(!node.http.ip().is_multicast(), "`node.http` is {}; use an address of this server", node.http);
    Ok(())
}

/// A cluster's name and its etcd, given what those two settings are called.
pub fn cluster_address([named, stored]: [&str; 2], cluster: &str, etcd: &[String]) -> Result<()> {
    name(named, cluster)?;
    ensure!(!etcd.is_empty(), "`{stored}` is empty; list a URL for each of etcd's members");
    for url in etcd {
        ensure!(
            !url.contains('@'),
            "`{stored}` has a URL with a user in it; use a client certificate instead"
        );
        let rest = url.strip_prefix("http://").or(url.strip_prefix("https://"));
        let host_and_port = rest.and_then(|rest| rest.rsplit_once(':'));
        ensure!(
            host_and_port.is_some_and(|(host, port)| {
                !host.is_empty() && !host.contains(['/', ' ']) && port.parse::<NonZeroU16>().is_ok()
            }),
            "`{stored}` has {url:?}; write each member as \"https://HOST:PORT\", or with http"
        );
    }
    Ok(())
}

pub(super) fn cluster(cluster: &Cluster) -> Result<()> {
    cluster_address(["cluster.name", "cluster.etcd"], &cluster.name, &cluster.etcd)?;
    within("cluster.shards", cluster.shards, 1..=16_384)?;
    within("cluster.copies", cluster.copies, super::policy::COPIES)?;
    within("cluster.mtu", cluster.mtu, LEAST_CLUSTER_MTU..=65_000)?;
    within("cluster.heartbeat_ms", cluster.heartbeat_ms, 1..=LONGEST_HOLD_MS / HEARTBEATS_IN_HOLD)?;
    within("cluster.verify_slots_per_s", cluster.verify_slots_per_s, 0..=80_000)?;
    // One lost heartbeat must not be enough.
    within(
        "cluster.failure_timeout_ms",
        cluster.failure_timeout_ms,
        (5 * cluster.heartbeat_ms).div_ceil(2)..=60_000,
    )?;
    within("cluster.max_failure_timeout_ms", cluster.max_failure_timeout_ms, 1..=60_000)?;
    within("cluster.hold_ms", cluster.hold_ms, 10..=LONGEST_HOLD_MS)
}

pub(super) fn rounds_in_hold(node: &Node, cluster: &Cluster) -> Result<()> {
    let (round_us, hold_ms) = (node.round_us.unwrap_or(0), cluster.hold_ms);
    let longest = hold_ms * 1000 / ROUNDS_IN_HOLD;
    ensure!(
        round_us <= longest,
        "`node.round_us` is {round_us} and `cluster.hold_ms` is {hold_ms}, so packets would go stale between rounds; set the first \
         to {longest} or less, or the second to {} or more",
        (round_us * ROUNDS_IN_HOLD).div_ceil(1000)
    );
    Ok(())
}

pub(super) fn heartbeats_in_hold(cluster: &Cluster) -> Result<()> {
    let (heartbeat_ms, hold_ms) = (cluster.heartbeat_ms, cluster.hold_ms);
    let least = HEARTBEATS_IN_HOLD * heartbeat_ms;
    ensure!(
        hold_ms >= least,
        "`cluster.heartbeat_ms` is {heartbeat_ms} and `cluster.hold_ms` is {hold_ms}, so a path could be too slow for any packet and \
         pass for sound; set the first to {} or less, or the second to {least} or more",
        hold_ms / HEARTBEATS_IN_HOLD
    );
    Ok(())
}

pub(super) fn wire(wire: &Wire) -> Result<()> {
    within("wire.bfd_interval_ms", wire.bfd_interval_ms, 1..=10_000)?;
    within("wire.max_bfd_interval_ms", wire.max_bfd_interval_ms, 1..=10_000)?;
    within("wire.bfd_min_rx_ms", wire.bfd_min_rx_ms, 1..=10_000)?;
    within("wire.bfd_multiplier", wire.bfd_multiplier, 2..=u8::MAX)?;
    within("wire.mtu", wire.mtu, 640..=65_000)?;
    let ports_left = wire.listen.map_or(1, |listen| (u16::MAX - listen.port()).saturating_add(1));
    ensure!(
        wire.listen.is_some() || wire.source_ports == 1,
        "`wire.source_ports` is only for VXLAN; leave it out"
    );
    within("wire.source_ports", wire.source_ports, 1..=MAX_SOURCE_PORTS.min(ports_left))?;
    if let Some(listen) = wire.listen {
        ensure!(listen.port() != 0, "`wire.listen` is {listen}; give the port that the routers send to");
        Some(*listen.ip())
            .filter(|it| !it.is_unspecified())
            .map(|it| unicast("wire.listen", it))
            .transpose()?;
    }
    ensure!(
        wire.asn.is_none() || wire.routers().any(|(.., router)| router.asn.is_some()),
        "`wire.asn` is set, but no router has an `asn`; give one to each that speaks BGP"
    );
    wire.memif.iter().try_for_each(memif)?;
    ensure!(
        wire.rss_file.as_ref().is_none_or(|file| wire.ring_slots().is_some() && file.file_name().is_some()),
        "`wire.rss_file` is for the server of memif interfaces or of DPDK's virtual devices; name a file on such a wire, or leave it out"
    );
    wire.dpdk.iter().try_for_each(|it| dpdk(wire, it))?;
    for (section, network) in [("wire.inside", &wire.inside), ("wire.outside", &wire.outside)] {
        one_kind_of_wire(wire, section, network)?;
        within(&format!("{section}.vni"), network.vni.unwrap_or(0), 0..=0xff_ffff)?;
        vlan(wire, section, network.vlan)?;
        ensure!(
            !wire.outside.realms,
            "`wire.outside.realms` is set, but only the inside has realms; leave it out"
        );
        unicast(&format!("{section}.address"), network.address)?;
        ipv6_addresses(wire, section, network)?;
        bgp(wire, section, network)?;
        ensure!(
            !network.routers.is_empty(),
            "`{section}.routers` is empty; add a [[{section}.routers]] section"
        );
        ensure!(
            network.routers.iter().any(|router| !router.routes.is_empty()),
            "every `{section}.routers.routes` is empty, so no packet could leave on that side; list some, or leave it out"
        );
        if let Some(name) = &network.interface {
            ensure!(
                (1..=LONGEST_INTERFACE_NAME).contains(&name.len()),
                "`{section}.interface` is {name:?}; name one that `ip link` lists"
            );
        }
        for (at, router) in network.routers.iter().enumerate() {
            if let Some(end) = router.tunnel {
                unicast(&format!("{section}.routers.tunnel"), *end.ip())?;
                ensure!(
                    end.port() != 0 && Some(end) != wire.listen,
                    "`{section}.routers.tunnel` is {end}, where no router can listen; give the router's own end"
                );
            }
            unicast(&format!("{section}.routers.address"), router.address)?;
            let earlier = network.routers[..at].iter().map(|other| other.address);
            ensure!(
                earlier.chain([network.address]).all(|other| other != router.address),
                "`{section}` uses the address {} twice; give this node and each router its own",
                router.address
            );
        }
    }
    let Wire { inside, outside, .. } = wire;
    if let Some(vni) = inside.vni {
        ensure!(
            outside.vni != Some(vni),
            "`wire.inside.vni` and `wire.outside.vni` are both {vni}; give each side its own"
        );
    } else {
        let most = if wire.ring_slots().is_some() { MAX_RINGS_MTU } else { keel_io::xdp::MAX_MTU };
        within("wire.mtu", wire.mtu, 640..=most)?;
        // The Ethernet address follows from it, and is all that tells the sides apart on one interface.
        ensure!(
            inside.address != outside.address,
            "`wire.inside.address` and `wire.outside.address` are both {}; give each side its own",
            inside.address
        );
    }
    Ok(())
}

fn memif(Memif { socket, ring_slots, .. }: &Memif) -> Result<()> {
    socket_path("wire.memif.socket", socket)?;
    ring_slots.iter().try_for_each(|it| slots("wire.memif.ring_slots", it))
}

fn dpdk(wire: &Wire, dpdk: &Dpdk) -> Result<()> {
    let Wire { inside, outside, peers, .. } = wire;
    let of_outside = outside.dpdk.iter().filter(|_| outside.dpdk != inside.dpdk);
    let named = inside.dpdk.iter().chain(of_outside).chain(peers.iter().flat_map(|peers| &peers.dpdk));
    let mut names = BTreeSet::new();
    for device in named.flat_map(|devices| devices.iter()) {
        let name = device.name();
        ensure!(
            names.insert(name),
            "{name} is named twice; only `wire.inside.dpdk` and `wire.outside.dpdk` may share a device, and they must \
             then be the same in all else"
        );
        ensure!(
            dpdk.huge_pages || !device.is_pci(),
            "`wire.dpdk.huge_pages` is false, but {name} needs them; leave it out"
        );
    }
    slots("wire.dpdk.ring_slots", &dpdk.ring_slots)
}

fn vlan(wire: &Wire, section: &str, vlan: Option<u16>) -> Result<()> {
    let Some(vlan) = vlan else { return Ok(()) };
    ensure!(
        wire.listen.is_none(),
        "`{section}.vlan` is not for VXLAN; leave it out, and give the kernel an interface such as eth1.{vlan}"
    );
    within(&format!("{section}.vlan"), vlan, 1..=4094)
}

fn slots(setting: &str, ring_slots: &usize) -> Result<()> {
    ensure!(
        ring_slots.is_power_of_two() && RING_SLOTS.contains(ring_slots),
        "`{setting}` is {ring_slots}; use a power of two between {} and {}",
        RING_SLOTS.start(),
        RING_SLOTS.end()
    );
    Ok(())
}

pub(super) fn peers(wire: &Wire, node: &Node, cluster: &Cluster) -> Result<()> {
    let Some(Peers { memif, ref dpdk, vlan: tag, address: network, gateway }) = wire.peers else {
        return Ok(());
    };
    ensure!(
        wire.ring_slots().is_some(),
        "`[wire.peers]` is a memif or DPDK interface; add `[wire.memif]` or `[wire.dpdk]`, or leave it out"
    );
    let setting = if wire.memif.is_some() { "wire.peers.memif" } else { "wire.peers.dpdk" };
    ensure!(
        memif.is_some() == wire.memif.is_some() && dpdk.is_some() == wire.dpdk.is_some(),
        "`[wire.peers]` must be the same kind of interface as the sides; name it with `{setting}` alone"
    );
    if let Some(memif) = memif {
        ensure!(
            wire.networks().iter().all(|(_, side)| side.memif != Some(memif)),
            "`wire.peers.memif` is {memif}, which a side has too; give the other nodes an interface of their own"
        );
    }
    ensure!(
        node.io_cpus.is_empty(),
        "`node.io_cpus` is for a worker's system calls, and with `[wire.peers]` it makes none; leave it out"
    );
    within("cluster.mtu", cluster.mtu, LEAST_CLUSTER_MTU..=MAX_RINGS_MTU)?;
    vlan(wire, "wire.peers", tag)?;
    let address = network.addr();
    unicast("wire.peers.address", address)?;
    ensure!(
        ![node.address, wire.inside.address, wire.outside.address].contains(&address),
        "`wire.peers.address` is {address}, as `node.address` or a side's is; give that interface an address of its own"
    );
    ensure!(
        network.prefix_len() < 32,
        "`wire.peers.address` is {network}, which leaves no room for a neighbour; give its network's prefix, as in {address}/24"
    );
    if let Some(gateway) = gateway {
        ensure!(
            network.contains(&gateway) && gateway != address,
            "`wire.peers.gateway` is {gateway}; name a router in {}",
            network.trunc()
        );
    }
    Ok(())
}

/// Checks that a Unix socket can have this path.
pub fn socket_path(setting: &str, path: &Path) -> Result<()> {
    ensure!(
        (1..=LONGEST_SOCKET_PATH).contains(&path.as_os_str().len()),
        "`{setting}` is {path:?}; give a path of 1 to {LONGEST_SOCKET_PATH} bytes"
    );
    Ok(())
}

fn bgp(wire: &Wire, section: &str, network: &Network) -> Result<()> {
    /// RFC 7607, RFC 6793 and RFC 7300.
    const RESERVED: [u32; 4] = [0, 23_456, 65_535, u32::MAX];
    for (router, asn) in network.routers.iter().filter_map(|router| Some((router, router.asn?))) {
        let Some(own) = wire.asn else {
            anyhow::bail!(
                "`{section}.routers.asn` is set, but `wire.asn` is missing; give the nodes' AS number"
            )
        };
        for (setting, asn) in [("wire.asn", own), (&format!("{section}.routers.asn"), asn)] {
            ensure!(
                !RESERVED.contains(&asn),
                "`{setting}` is {asn}, which is reserved; private numbers start at 64512"
            );
        }
        let mut ends =
            router.ipv6_address.into_iter().flat_map(|it| network.ipv6_address.into_iter().chain([it]));
        if let Some(address) = ends.find(|it| it.is_unicast_link_local()) {
            anyhow::bail!(
                "`{section}` has the `ipv6_address` {address}, and BGP needs a next hop that is not link-local; use a global one"
            );
        }
    }
    Ok(())
}

/// A node that has IPv6 anywhere on its wire needs an address and a router on each side.
fn ipv6_addresses(wire: &Wire, section: &str, network: &Network) -> Result<()> {
    if wire.routers().all(|(_, network, router)| network.ipv6_address.or(router.ipv6_address).is_none()) {
        return Ok(());
    }
    ensure!(
        network.ipv6_address.is_some(),
        "`{section}.ipv6_address` is missing; give the node one on each side, or have none in `[wire]`"
    );
    let routers = || network.routers.iter().filter(|router| router.ipv6_address.is_some());
    ensure!(
        routers().flat_map(|router| &router.routes).any(|route| route.addr().is_ipv6()),
        "none of `{section}.routers` has both an `ipv6_address` and IPv6 among its `routes`, so no IPv6 could leave on that side"
    );
    let all =
        Vec::from_iter(routers().map(|router| router.ipv6_address).chain([network.ipv6_address]).flatten());
    for (at, &address) in all.iter().enumerate() {
        ensure!(
            keel_packet::ipv6::is_routable(address) || address.is_unicast_link_local(),
            "`{section}` has the `ipv6_address` {address}; use the address of one host"
        );
        ensure!(
            !all[..at].contains(&address),
            "`{section}` uses the address {address} twice; give this node and each router its own"
        );
    }
    Ok(())
}

fn one_kind_of_wire(wire: &Wire, section: &str, network: &Network) -> Result<()> {
    let kinds @ [vxlan, memif, dpdk] = [wire.listen.is_some(), wire.memif.is_some(), wire.dpdk.is_some()];
    ensure!(
        kinds.into_iter().filter(|&is_set| is_set).count() <= 1,
        "`wire.listen` is for VXLAN, `[wire.memif]` for memif, and `[wire.dpdk]` for DPDK; keep one of them"
    );
    let tunnels = network.routers.iter().map(|router| ("routers.tunnel", router.tunnel.is_some(), vxlan));
    let settings = [
        ("memif", network.memif.is_some(), memif),
        ("dpdk", network.dpdk.is_some(), dpdk),
        ("interface", network.interface.is_some(), !kinds.contains(&true)),
        ("vni", network.vni.is_some(), vxlan),
    ];
    for (setting, is_set, wanted) in settings.into_iter().chain(tunnels) {
        ensure!(
            is_set == wanted,
            "`{section}.{setting}` is {}; for VXLAN set `wire.listen` and every `vni` and `tunnel`, for \
             AF_XDP set none of those but each side's `interface`, for memif `[wire.memif]` and each side's `memif`, and for \
             DPDK `[wire.dpdk]` and each side's `dpdk`",
            if is_set { "out of place" } else { "missing" }
        );
    }
    Ok(())
}

pub(super) fn within<T: PartialOrd + Display>(
    setting: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<()> {
    ensure!(
        range.contains(&value),
        "`{setting}` is {value}; set it between {} and {}",
        range.start(),
        range.end()
    );
    Ok(())
}

pub(super) fn name(setting: &str, name: &str) -> Result<()> {
    let plain = name.chars().all(|letter| letter.is_ascii_alphanumeric() || "-_.".contains(letter));
    ensure!(
        plain && (1..=63).contains(&name.len()),
        "`{setting}` is {name:?}; use 1 to 63 letters, digits, '-', '_' or '.'"
    );
    Ok(())
}

fn unicast(setting: &str, address: Ipv4Addr) -> Result<()> {
    let many = address.is_unspecified() || address.is_broadcast() || address.is_multicast();
    ensure!(!many, "`{setting}` is {address}; use the address of one host");
    Ok(())
}
