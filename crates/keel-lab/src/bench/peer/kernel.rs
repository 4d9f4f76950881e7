//! A node's kernel: its tunnels, its routes, its rules and its timeouts.

use std::net::Ipv4Addr;

use anyhow::Result;
use keel_load::Scenario;

use super::other;
use crate::addresses::{Network, SERVERS, SUBSCRIBERS, Side, node_tunnel, router_tunnel};
use crate::cluster::Switch;
use crate::overlay::Overlay;
use crate::system::{Namespace, command, run};

/// The VXLAN, UDP, IP and Ethernet headers.
const TUNNEL_BYTES: u32 = 50;

/// What both nodes' kernels are given.
pub struct Kernel {
    pool: [Ipv4Addr; 2],
    timeouts: Vec<(String, u32)>,
    cpus: Vec<usize>,
}

impl Kernel {
    /// Packets are forwarded on `cpus`, or if there are none, on the CPU that sent them.
    pub fn new(scenario: &Scenario, cpus: &[usize]) -> Self {
        let pool = [scenario.pool.start, scenario.pool.end - 1].map(Ipv4Addr::from);
        Self { pool, timeouts: timeouts(scenario), cpus: cpus.to_vec() }
    }

    /// Makes a NAT of an empty namespace.
    pub fn set_up(&self, switch: &Switch<'_>, namespace: &Namespace, node: usize) -> Result<()> {
        let tunnels = [*router_tunnel(Side::Inside).ip(), Network::Wire.node(other(node))];
        switch.plug(namespace, Network::Wire, Network::Wire.node(node), &tunnels)?;
        let partner = Network::Cluster.node(other(node));
        switch.plug(namespace, Network::Cluster, Network::Cluster.node(node), &[partner])?;
        Side::ALL.into_iter().try_for_each(|side| add_tunnel(namespace, node, side, tunnels))?;
        // A packet for the pool that matches no flow stays untranslated, and ends in the blackhole unanswered.
        namespace.ip(&format!(
            "route add {SUBSCRIBERS} via {}\nroute add {SERVERS} via {}\nroute add blackhole default",
            Side::Inside.router(),
            Side::Outside.router(),
        ))?;
        namespace.script("nft", &["-f", "-"], &self.rules())?;
        namespace.sysctl(&[
            ("ipv4/ip_forward", 1),
            // Only a SYN opens a connection.
            ("netfilter/nf_conntrack_tcp_loose", 0),
            // Also for flows that begin while conntrackd is not listening.
            ("netfilter/nf_conntrack_events", 1),
            ("netfilter/nf_conntrack_acct", 1),
        ])?;
        let timeouts: Vec<_> = self.timeouts.iter().map(|(key, seconds)| (key.as_str(), *seconds)).collect();
        namespace.sysctl(&timeouts)?;
        self.steer(namespace)
    }

    /// Frees the node's ports on the switch.
    pub fn unplug(namespace: &Namespace) -> Result<()> {
        let script = Network::ALL.map(|network| format!("link delete {}\n", network.name()));
        namespace.ip(&script.concat()).map(drop)
    }

    /// `persistent` keeps a subscriber on one address. The nodes' own packets, and the tunnels', are not tracked.
    fn rules(&self) -> String {
        let [first, last] = self.pool;
        format!(
            "table ip peer {{
                chain own_input {{
                    type filter hook prerouting priority raw;
                    iif {{ wire, cluster }} notrack accept
                    ip protocol vrrp notrack
                }}
                chain own_output {{ type filter hook output priority raw; notrack; }}
                chain forward {{
                    type filter hook forward priority filter; policy drop;
                    ct state established,related accept
                    ct state new iif inside oif outside ip saddr {SUBSCRIBERS} accept
                }}
                chain translate {{
                    type nat hook postrouting priority srcnat;
                    oif outside meta l4proto {{ tcp, udp }} snat to {first}-{last}:1024-65535 fully-random,persistent
                }}
            }}\n"
        )
    }

    /// Receive packet steering (RPS). Without it the generator's own CPU would do the forwarding.
    fn steer(&self, namespace: &Namespace) -> Result<()> {
        let script = format!("echo {} >/sys/class/net/wire/queues/rx-0/rps_cpus", cpu_mask(&self.cpus));
        // Unlike `Namespace::run`, this mounts the namespace's own /sys.
        run(command("ip").args(["netns", "exec", namespace.name(), "sh", "-c", &script])).map(drop)
    }
}

/// Broadcasts go to both `tunnels`: the routers' and the other node's.
fn add_tunnel(namespace: &Namespace, node: usize, side: Side, tunnels: [Ipv4Addr; 2]) -> Result<()> {
    let (name, address, tunnel) = (side.name(), side.node(node), node_tunnel(node));
    Overlay { name, side, mtu: Network::MTU - TUNNEL_BYTES, address, tunnel }.add(namespace, &tunnels)?;
    // A veth never finishes what offload leaves undone. And segments that GRO has merged would be counted as one.
    namespace.run(command("ethtool").args(["--offload", name, "tx", "off", "gro", "off"])).map(drop)
}

/// conntrack takes whole seconds. They are rounded up, so that no flow ends early.
fn timeouts(scenario: &Scenario) -> Vec<(String, u32)> {
    let timeouts = &scenario.workload.timeouts;
    let groups = [
        ("udp", timeouts.udp_s, &["", "_stream"][..]),
        ("tcp", timeouts.tcp_s, &["_established", "_max_retrans", "_unacknowledged"]),
        (
            "tcp",
            timeouts.tcp_transitory_s,
            &["_syn_sent", "_syn_recv", "_fin_wait", "_close_wait", "_last_ack", "_time_wait", "_close"],
        ),
    ];
    let settings = groups.into_iter().flat_map(|(protocol, seconds, states)| {
        let seconds = (seconds / scenario.parameters.pace).ceil() as u32;
        states.iter().map(move |state| (format!("netfilter/nf_conntrack_{protocol}_timeout{state}"), seconds))
    });
    settings.collect()
}

/// As sysfs wants it: words of 32 bits, the highest first.
fn cpu_mask(cpus: &[usize]) -> String {
    let mut words = vec![0u32; cpus.iter().max().unwrap_or(&0) / 32 + 1];
    cpus.iter().for_each(|cpu| words[cpu / 32] |= 1 << (cpu % 32));
    words.iter().rev().map(|word| format!("{word:x}")).collect::<Vec<_>>().join(",")
}
