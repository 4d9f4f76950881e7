//! The switch: two bridges, and a filter that loses frames without a word. Carrier always stays up.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::fs::{self, File};
use std::net::Ipv4Addr;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::condition::Condition;
use super::{node_name, xdp_port};
use crate::addresses::{Network, Side, mac};
use crate::system::{Namespace, Site};

const LINKS_FILE: &str = "links.json";
const FILTER: &str = "
table bridge faults {
    set dead_ports { type ifname; }
    set dead_paths { type ifname . ifname; }
    chain partial {
    }
    chain forward {
        type filter hook forward priority 0;
        iifname @dead_ports drop
        oifname @dead_ports drop
        iifname . oifname @dead_paths drop
        jump partial
    }
}
";
/// Linux's default for the packets in one train (`GSO_MAX_SEGS`).
const LONGEST_TRAIN: u32 = 65_535;

/// A lab's switch.
#[derive(Debug)]
pub struct Switch<'a> {
    site: &'a Site,
}

/// Which links are broken, by node.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Links {
    /// Apart from `isolated`, so that healing a dead server does not let its kernel answer with resets.
    pub powered_off: BTreeSet<usize>,
    pub isolated: BTreeSet<usize>,
    /// Off the cluster network only.
    pub cut: BTreeSet<usize>,
    /// From one node to another, on the cluster network.
    pub blocked: BTreeSet<(usize, usize)>,
    pub rules: Vec<Rule>,
}

/// Drops some of the packets from one node to another, on the cluster network.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Rule {
    pub from: usize,
    pub to: usize,
    pub condition: Condition,
    /// Healing any of these nodes removes the rule.
    pub ended_by: Vec<usize>,
}

impl<'a> Switch<'a> {
    pub(crate) fn of(site: &'a Site) -> Self {
        Self { site }
    }

    pub(crate) fn create(site: &'a Site) -> Result<Self> {
        let namespace = site.add_namespace("switch")?;
        // Otherwise every bridged frame takes a trip through the IP firewall's hooks.
        namespace.sysctl(&[("bridge/bridge-nf-call-iptables", 0), ("bridge/bridge-nf-call-arptables", 0)])?;
        for network in Network::ALL {
            let bridge = network.name();
            namespace.ip(&format!(
                "link add name {bridge} up mtu {} type bridge mcast_snooping 0",
                Network::MTU
            ))?;
        }
        namespace.script("nft", &["-f", "-"], FILTER)?;
        fs::write(site.path(LINKS_FILE), serde_json::to_string(&Links::default())?)?;
        Ok(Self { site })
    }

    /// Gives `namespace` an interface on `network`, with permanent neighbour entries for `peers`.
    pub fn plug(
        &self,
        namespace: &Namespace,
        network: Network,
        address: Ipv4Addr,
        peers: &[Ipv4Addr],
    ) -> Result<()> {
        let (name, port, mtu) = (network.name(), port(network, address), Network::MTU);
        self.namespace().ip(&format!(
            "link add name {port} mtu {mtu} type veth peer name {name} mtu {mtu} address {} netns {}
             link set dev {port} master {name} up",
            mac(address),
            namespace.name(),
        ))?;
        let length = network.prefix().prefix_len();
        let mut script = format!("address add {address}/{length} dev {name}\nlink set dev {name} up\n");
        for &peer in peers.iter().filter(|&&peer| peer != address) {
            writeln!(script, "neighbour add {peer} lladdr {} dev {name} nud permanent", mac(peer))?;
        }
        namespace.ip(&script).map(drop)
    }

    pub(crate) fn links(&self) -> Result<Links> {
        let file = File::open(self.site.path(LINKS_FILE))?;
        file.lock_shared()?;
        Ok(serde_json::from_reader(&file)?)
    }

    /// Changes any number of links in one transaction. Cutting a node's links one after the other would
    /// give it a moment with some of them, which is a different fault.
    pub(crate) fn change(&self, edit: impl FnOnce(&mut Links)) -> Result<()> {
        self.site.admit_fault()?;
        let path = self.site.path(LINKS_FILE);
        let file = File::open(&path)?;
        file.lock()?;
        let mut links: Links = serde_json::from_reader(&file)?;
        let before = links.senders_of_single_packets();
        edit(&mut links);
        let after = links.senders_of_single_packets();
        after.difference(&before).try_for_each(|&node| self.limit_trains(node, 1))?;
        self.namespace().script("nft", &["-f", "-"], &links.transaction())?;
        before.difference(&after).try_for_each(|&node| self.limit_trains(node, LONGEST_TRAIN))?;
        Ok(fs::write(path, serde_json::to_string(&links)?)?)
    }

    /// A train (a GSO batch) crosses a veth and a bridge as one large packet, where a real link would carry its
    /// datagrams one by one. The node's kernel cuts up any train that is longer than its interface allows.
    fn limit_trains(&self, node: usize, packets: u32) -> Result<()> {
        let script = format!("link set dev {} gso_max_segs {packets}", Network::Cluster.name());
        self.site.namespace(&node_name(node)).ip(&script).map(drop)
    }

    /// Where its bridges and ports are.
    pub fn namespace(&self) -> Namespace {
        self.site.namespace("switch")
    }
}

impl Links {
    /// Whether the operator can reach this node.
    pub fn reaches(&self, node: usize) -> bool {
        [&self.powered_off, &self.isolated, &self.cut].iter().all(|nodes| !nodes.contains(&node))
    }

    /// Whether a frame from one node reaches another, on the cluster network.
    pub fn carries(&self, from: usize, to: usize, frame: &[u8]) -> bool {
        let loses = |rule: &Rule| (rule.from, rule.to) == (from, to) && rule.condition.matches(frame);
        self.reaches(from)
            && self.reaches(to)
            && !self.blocked.contains(&(from, to))
            && !self.rules.iter().any(loses)
    }

    /// Ends every cut and partial fault that involves this node.
    pub fn heal(&mut self, node: usize) {
        self.isolated.remove(&node);
        self.cut.remove(&node);
        self.blocked.retain(|&(from, to)| from != node && to != node);
        self.rules.retain(|rule| !rule.ended_by.contains(&node));
    }

    fn senders_of_single_packets(&self) -> BTreeSet<usize> {
        self.rules.iter().filter(|rule| rule.condition.is_per_packet()).map(|rule| rule.from).collect()
    }

    fn transaction(&self) -> String {
        let quoted = |network: Network, node| format!("\"{}\"", port(network, network.node(node)));
        let wholly = self.powered_off.union(&self.isolated);
        let interfaces =
            wholly.clone().flat_map(|&node| Side::ALL.map(|side| format!("\"{}\"", xdp_port(side, node))));
        let ports: BTreeSet<_> = wholly
            .flat_map(|&node| Network::ALL.map(|network| quoted(network, node)))
            .chain(interfaces)
            .chain(self.cut.iter().map(|&node| quoted(Network::Cluster, node)))
            .collect();
        let paths = self.blocked.iter().map(|&(from, to)| {
            format!("{} . {}", quoted(Network::Cluster, from), quoted(Network::Cluster, to))
        });
        let rules = self.rules.iter().map(|Rule { from, to, condition, .. }| {
            let [from, to] = [*from, *to].map(|node| quoted(Network::Cluster, node));
            format!("add rule bridge faults partial iifname {from} oifname {to}{condition} drop\n")
        });
        let sets = replace_set("dead_ports", ports) + &replace_set("dead_paths", paths);
        sets + "flush chain bridge faults partial\n" + &rules.collect::<String>()
    }
}

fn replace_set(set: &str, elements: impl IntoIterator<Item = String>) -> String {
    let additions =
        elements.into_iter().map(|element| format!("add element bridge faults {set} {{ {element} }}\n"));
    format!("flush set bridge faults {set}\n") + &additions.collect::<String>()
}

/// The switch's end of a link is named after the last byte of the address at the other end.
pub(super) fn port(network: Network, address: Ipv4Addr) -> String {
    format!("{}{}", network.name(), address.octets()[3])
}
