//! The routers' part in `direct` steering, as `docs/start/steering.md` describes it: BGP with each node on the outside,
//! and `keel steer` on the inside. Both go over the cluster network, and so work with any wire.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use keel::config::{Config, EtcdTls};
use keel_state::ShardId;

use super::Lab;
use crate::addresses::{
    AUTONOMOUS_SYSTEM, BGP_NEXT_HOPS, Network, SERVERS, SUBSCRIBERS, Side, bgp_next_hop, control_address,
    host,
};
use crate::cluster::{Cluster, node_name};
use crate::system::{Daemon, Namespace, command, wait};

const FIRST_TABLE: usize = 1000;

/// Plugs a router into the cluster network, and returns what its BIRD needs beyond ECMP.
pub(super) fn prepare_router(cluster: &Cluster, router: &Namespace, side: Side) -> Result<String> {
    if !cluster.is_direct() {
        return Ok(String::new());
    }
    let nodes: Vec<_> = (0..cluster.nodes()).map(|node| Network::Cluster.node(node)).collect();
    cluster.switch().plug(router, Network::Cluster, control_address(side), &nodes)?;
    Ok(match side {
        Side::Inside => (0..cluster.nodes()).map(table_for).collect(),
        Side::Outside => {
            (0..cluster.nodes()).fold(fallback(cluster), |text, node| text + &session_with(node))
        }
    })
}

/// A kernel table that leads to the node while its BFD is up, and is empty otherwise.
fn table_for(node: usize) -> String {
    format!(
        "ipv4 table to_{name};
protocol static {{ ipv4 {{ table to_{name}; }}; route 0.0.0.0/0 via {next_hop} bfd; }}
protocol kernel {{ kernel table {table}; ipv4 {{ table to_{name}; export all; }}; }}
",
        name = node_name(node),
        next_hop = Side::Inside.node(node),
        table = FIRST_TABLE + node,
    )
}

/// A next hop whose node is down resolves to all those that are up.
fn fallback(cluster: &Cluster) -> String {
    let nodes =
        String::from_iter((0..cluster.nodes()).map(|node| format!(" via {} bfd", Side::Outside.node(node))));
    format!("protocol static {{ ipv4; route {BGP_NEXT_HOPS}{nodes}; }}\n")
}

/// The next hop that the node announces leads to it only while its BFD is up.
fn session_with(node: usize) -> String {
    format!(
        "protocol static {{ ipv4; route {next_hop}/32 via {address} bfd; }}
protocol bgp {name} {{
    local {local} as {AUTONOMOUS_SYSTEM};
    neighbor {neighbour} as {AUTONOMOUS_SYSTEM};
    passive; error wait time 1, 2;
    ipv4 {{ import all; export none; }};
}}
",
        name = node_name(node),
        next_hop = bgp_next_hop(node),
        address = Side::Outside.node(node),
        local = control_address(Side::Outside),
        neighbour = Network::Cluster.node(node),
    )
}

impl Lab {
    /// The `keel steer` on the inside router.
    pub fn agent(&self) -> Daemon {
        self.cluster().site().daemon("irouter-steer")
    }

    /// Starts [`Self::agent`], if the lab has `direct` steering.
    pub fn start_agent(&self) -> Result<()> {
        let cluster = self.cluster();
        if !cluster.is_direct() {
            return Ok(());
        }
        let settings = Config::load(&cluster.config_file(0))?.common.cluster;
        let tables = (0..cluster.nodes()).map(|node| format!("{}={}", node_name(node), FIRST_TABLE + node));
        let words = [
            cluster.program().display().to_string(),
            "steer".to_owned(),
            format!("--cluster={}", settings.name),
            format!("--etcd={}", settings.etcd.join(",")),
            format!("--subscribers={SUBSCRIBERS}"),
            format!("--tables={}", tables.collect::<Vec<_>>().join(",")),
        ];
        let EtcdTls { ca_file, cert_file, key_file } = settings.etcd_tls;
        let tls = [("ca", ca_file), ("cert", cert_file), ("key", key_file)].into_iter().filter_map(
            |(flag, file)| {
                Some(format!("--etcd-{flag}-file={}", cluster.site().directory().join(file?).display()))
            },
        );
        let managed = cluster.manages_etcd().then(|| "--managed-etcd".to_owned());
        self.agent().start(
            &self.router(Side::Inside),
            &words.into_iter().chain(tls).chain(managed).collect::<Vec<_>>(),
        )
    }

    /// Waits until both routers send each shard's packets to its owner.
    pub fn wait_until_steered(&self) -> Result<()> {
        wait::until("the routers to steer every shard to its owner", || {
            self.agent().check_alive()?;
            let map = self.cluster().status()?.map;
            for side in Side::ALL {
                for (shard, node) in map.iter().zip(self.steered_to(side)?) {
                    let (node, side) = (node.map_or("ECMP".to_owned(), node_name), side.name());
                    ensure!(node == shard.owner, "the {side} router gives {shard:?} to {node}");
                }
            }
            Ok(())
        })
    }

    /// For each shard, the node to which a router's kernel sends its packets, or `None` if they are left to ECMP.
    pub fn steered_to(&self, side: Side) -> Result<Vec<Option<usize>>> {
        let config = Config::load(&self.cluster().config_file(0))?;
        let shards = 0..config.cluster.shards;
        let packets: Vec<_> = match side {
            Side::Outside => {
                let first =
                    |shard| config.plan.prefixes_of(ShardId(shard)).first().map(|prefix| prefix.addr());
                shards
                    .map(|shard| Ok(first(shard).context("there is no pool")?.to_string()))
                    .collect::<Result<_>>()?
            }
            Side::Inside => {
                let marks = self.marks();
                let mark = |shard| marks.get(&shard).copied().unwrap_or(0);
                shards.map(|shard| format!("{} mark {}", host(SERVERS, 1), mark(shard))).collect()
            }
        };
        let questions: String =
            packets.iter().map(|packet| format!("route get fibmatch {packet}\n")).collect();
        let routes = self.router(side).script("ip", &["-oneline", "-batch", "-"], &questions)?;
        let node_of = |route: &str| {
            let is_used = |&node: &usize| route.contains(&format!("via {} ", side.node(node)));
            (0..self.cluster().nodes()).find(is_used).filter(|_| !route.contains("nexthop"))
        };
        ensure!(routes.lines().count() == packets.len(), "`ip route get` says {routes}");
        Ok(routes.lines().map(node_of).collect())
    }

    /// The agent's marks by shard, of which there are none without its table.
    fn marks(&self) -> BTreeMap<u16, u32> {
        let mut nft = command("nft");
        nft.args(["--json", "list", "map", "ip", "keel", "owners"]);
        let listing = self.router(Side::Inside).run(&mut nft).unwrap_or_default();
        let mut listing: serde_json::Value = serde_json::from_str(&listing).unwrap_or_default();
        let pairs =
            listing.pointer_mut("/nftables/1/map/elem").map(serde_json::Value::take).unwrap_or_default();
        serde_json::from_value::<Vec<_>>(pairs).unwrap_or_default().into_iter().collect()
    }
}
