//! The nodes' configuration files. `examples/keel.toml` describes the format.

use std::fs::{self, File};
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use toml::{Table, toml};

use super::{CardKind, Setting, Spec, Wire, etcd, etcd_tls, fencing, node_name, rings, wire};
use crate::addresses::{
    AFTR, AUTONOMOUS_SYSTEM, ICMPV6_SOURCE, IPV6_SUBSCRIBERS, NAT64_PREFIX, Network, SUBSCRIBER_LENGTH, Side,
    router_asn,
};

const KEY_FILE: &str = "key";
const SHARDS_PER_NODE: usize = 6;
/// A node gives up a peer after 3 s, and a router after six of the router's intervals. A router gives up a node after
/// 60 of the node's, and a member of etcd its leader after five beats.
const CALM_TIMERS: [&str; 5] = [
    "cluster.failure_timeout_ms=3000",
    "wire.bfd_min_rx_ms=500",
    "wire.bfd_interval_ms=50",
    "wire.bfd_multiplier=60",
    "etcd.heartbeat_ms=400",
];

/// Where a node is.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Host {
    /// On the cluster network.
    pub address: Ipv4Addr,
    /// Where it receives VXLAN.
    pub tunnel: SocketAddrV4,
}

/// A router that the nodes are told about.
#[derive(Clone, Copy, Debug)]
pub struct Router {
    /// The side that it serves.
    pub side: Side,
    /// Where it receives VXLAN.
    pub tunnel: SocketAddrV4,
    /// Its address inside the tunnel.
    pub address: Ipv4Addr,
}

/// Where [`write_configs`] puts a node's configuration.
pub(crate) fn config_path(directory: &Path, node: usize) -> PathBuf {
    directory.join(format!("{}.toml", node_name(node)))
}

/// Writes a new key, and a configuration for each of `hosts`.
pub(crate) fn write_configs(directory: &Path, spec: &Spec, hosts: &[Host], routers: &[Router]) -> Result<()> {
    let mut key_file =
        File::options().write(true).create_new(true).mode(0o600).open(directory.join(KEY_FILE))?;
    writeln!(key_file, "{}", hex::encode(rand::random::<[u8; 32]>()))?;
    let members: Vec<_> = hosts.iter().take(etcd::MEMBERS).map(|host| host.address).collect();
    if spec.etcd_tls {
        etcd_tls::issue_certificates(directory, &hosts.iter().map(|host| host.address).collect::<Vec<_>>())?;
    }
    let fencing = spec.fencing.then(|| fencing::install(directory, spec.nodes)).transpose()?;
    for node in 0..spec.nodes {
        let mut config = base_config(directory, node, spec, hosts, routers);
        config.extend(spec.function.sections(spec.pool));
        match spec.wire {
            Wire::Vxlan => {}
            Wire::Memif | Wire::Dpdk if !spec.on_sockets.contains(&node) => {
                rings::configure(&mut config, spec.wire, directory, node)?
            }
            Wire::Memif | Wire::Dpdk | Wire::Xdp => wire::use_interfaces(&mut config)?,
        }
        if let Some(cluster) = config["cluster"].as_table_mut().filter(|_| spec.etcd_tls) {
            cluster.extend(etcd_tls::settings(&etcd::endpoints(members.iter().copied())));
        }
        if spec.manages_etcd {
            config.insert("etcd".to_owned(), etcd::section(&members, node, directory).into());
        }
        if let Some(zones) = spec.zones {
            format!("node.zone=z{}", node % zones).parse::<Setting>()?.apply(&mut config)?;
        }
        config.extend(fencing.clone().map(|section| ("fencing".to_owned(), section.into())));
        if spec.ipv6 {
            add_ipv6(&mut config, node).context("the configuration has no routers")?;
        }
        if spec.bgp.is_some() {
            add_bgp(&mut config).context("the configuration has no routers")?;
        }
        if spec.direct {
            config.insert("bgp".to_owned(), super::bird::section(directory, node).into());
        }
        if spec.calm {
            CALM_TIMERS.iter().try_for_each(|timer| timer.parse::<Setting>()?.apply(&mut config))?;
        }
        let its_own = spec.node_settings.iter().filter(|(of, _)| *of == node).map(|(_, setting)| setting);
        its_own.chain(&spec.settings).try_for_each(|setting| setting.apply(&mut config))?;
        // A firewall alone has no pool for NAT64 or DS-Lite.
        if config.get("nat").and_then(|nat| nat.get("enabled")) == Some(&false.into()) {
            for section in ["nat64", "ds_lite"] {
                config.get_mut("ipv6").and_then(|ipv6| ipv6.as_table_mut()?.remove(section));
            }
        }
        if spec.card == CardKind::Lanes {
            rings::tell_cards(&mut config, spec.wire, node);
        }
        rings::share_a_card_if_tagged(&mut config, spec.wire);
        fs::write(config_path(directory, node), config.to_string())?;
    }
    Ok(())
}

fn base_config(directory: &Path, node: usize, spec: &Spec, hosts: &[Host], routers: &[Router]) -> Table {
    let addresses = 1 << (spec.pool.max_prefix_len() - spec.pool.prefix_len());
    let share = |cpus: &[usize]| -> Vec<i64> {
        let share = cpus.chunks((cpus.len() / spec.nodes).max(1)).nth(node).unwrap_or_default();
        share.iter().map(|&cpu| cpu as i64).collect()
    };
    toml! {
        [node]
        name = (node_name(node))
        address = (hosts[node].address.to_string())
        http = (format!("{}:9740", hosts[node].address))
        cpus = (share(&spec.cpus))
        io_cpus = (share(&spec.io_cpus))
        last_run_file = (format!("{}.last-run", node_name(node)))
        // The nodes of a lab have one clock between them, whether or not the machine runs NTP.
        trust_wall_clock = true

        [cluster]
        etcd = (etcd::endpoints(hosts.iter().map(|host| host.address)))
        key_file = (directory.join(KEY_FILE).display().to_string())
        shards = (shard_count(spec.nodes, 1, addresses) as i64)
        mtu = (Network::MTU)

        [wire]
        listen = (hosts[node].tunnel.to_string())
        mtu = (Network::MTU)
        inside = (side_config(Side::Inside, node, routers))
        outside = (side_config(Side::Outside, node, routers))
    }
}

fn side_config(side: Side, node: usize, routers: &[Router]) -> Table {
    let routers = routers.iter().filter(|router| router.side == side).map(|router| {
        toml! {
            tunnel = (router.tunnel.to_string())
            address = (router.address.to_string())
        }
    });
    toml! {
        vni = (side.vni())
        address = (side.node(node).to_string())
        routers = (routers.collect::<Vec<_>>())
    }
}

fn add_bgp(config: &mut Table) -> Option<()> {
    let wire = config["wire"].as_table_mut()?;
    for side in Side::ALL {
        wire[side.name()]["routers"].get_mut(0)?.as_table_mut()?.extend(toml! { asn = (router_asn(side)) });
    }
    wire.extend(toml! { asn = (AUTONOMOUS_SYSTEM) });
    Some(())
}

fn add_ipv6(config: &mut Table, node: usize) -> Option<()> {
    for side in Side::ALL {
        let network = config["wire"][side.name()].as_table_mut()?;
        network.extend(toml! { ipv6_address = (side.ipv6_node(node).to_string()) });
        network["routers"]
            .get_mut(0)?
            .as_table_mut()?
            .extend(toml! { ipv6_address = (side.ipv6_router().to_string()) });
    }
    config.extend(toml! {
        [ipv6]
        prefixes = [{ prefix = (IPV6_SUBSCRIBERS.to_string()), subscriber_length = (SUBSCRIBER_LENGTH) }]
        icmp_source = (ICMPV6_SOURCE.to_string())
        nat64 = { prefixes = [(NAT64_PREFIX.to_string())] }
        ds_lite = { address = (AFTR.to_string()) }
    });
    Some(())
}

/// About half a dozen for each node: more would make for smaller batches. Each worker has as many as the next, and in
/// a small cluster a multiple of the number of its peers, so that each of them takes an equal part when it fails.
pub(crate) fn shard_count(nodes: usize, workers: usize, addresses: usize) -> usize {
    let (peers, per_worker) = (nodes - 1, SHARDS_PER_NODE.div_ceil(workers));
    let per_worker =
        if peers <= SHARDS_PER_NODE { per_worker.next_multiple_of(peers) } else { per_worker.max(2) };
    (nodes * workers * per_worker).min(addresses)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_divide_evenly_and_fit_the_pool() {
        assert_eq!(
            [2, 3, 4, 6, 17, 20, 100].map(|n| shard_count(n, 1, 256)),
            [12, 18, 24, 60, 102, 120, 256]
        );
        assert_eq!(shard_count(3, 1, 4), 4);
    }
}
