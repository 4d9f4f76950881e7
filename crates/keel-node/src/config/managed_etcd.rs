//! `[etcd]`: an etcd that Keel runs itself, and whose members follow the live servers.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keel_etcd::{Tls, server_in};
use serde::Deserialize;

use super::file::number;
use super::{Cluster, EtcdTls, Fencing, Node, check};

/// `[etcd]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ManagedEtcd {
    /// The servers that are the members of a new, wiped or restored etcd, by the names of their nodes.
    pub founders: BTreeMap<String, Ipv4Addr>,
    /// A relative path starts from the configuration's folder.
    #[serde(default = "data_dir")]
    pub data_dir: PathBuf,
    /// How many members a cluster of five nodes or more has.
    #[serde(default = "number::<_, 5>")]
    pub max_members: usize,
    /// For how long a member may be out.
    #[serde(default = "number::<_, 120>")]
    pub remove_after_s: u64,
    /// Between the leader's heartbeats. An election begins after five.
    #[serde(default = "number::<_, 10>")]
    pub heartbeat_ms: u64,
}

fn data_dir() -> PathBuf {
    "/var/lib/keel-etcd".into()
}

/// What listens on each server, by how far its port is above that of `cluster.etcd`. The gap is etcd's usual one for metrics.
#[derive(Clone, Copy)]
pub(crate) enum EtcdPort {
    Clients = 0,
    Peers = 1,
    Guards = 3,
}

impl EtcdPort {
    pub const ALL: [Self; 3] = [Self::Clients, Self::Peers, Self::Guards];

    /// For a `cluster` that has been checked.
    pub fn on(self, server: Ipv4Addr, cluster: &Cluster) -> SocketAddrV4 {
        let first = cluster.etcd[0].rsplit(':').next().and_then(|port| port.parse().ok()).unwrap_or(0u16);
        SocketAddrV4::new(server, first.saturating_add(self as u16))
    }

    pub fn url(self, server: Ipv4Addr, cluster: &Cluster) -> String {
        format!("{}://{}", cluster.etcd[0].split(':').next().unwrap_or_default(), self.on(server, cluster))
    }
}

impl ManagedEtcd {
    pub(super) fn check(&self, node: &Node, cluster: &Cluster) -> Result<()> {
        let url = |server| EtcdPort::Clients.url(server, cluster);
        for given in &cluster.etcd {
            ensure!(
                server_in(given).is_some_and(|server| url(server) == *given),
                "`cluster.etcd` has {given:?}; with `[etcd]`, give each by a node's address, and all one scheme and port"
            );
        }
        ensure!(
            EtcdPort::Guards.on(node.address, cluster).port() < u16::MAX,
            "`cluster.etcd` has too high a port; `[etcd]` takes the three above it too"
        );
        let servers: BTreeSet<_> = self.founders.values().collect();
        ensure!(
            (2..=5).contains(&servers.len()) && servers.len() == self.founders.len(),
            "`etcd.founders` must have 2 to 5 nodes, each with its own address; list three"
        );
        ensure!([3, 5].contains(&self.max_members), "`etcd.max_members` is {}; use 3 or 5", self.max_members);
        ensure!(
            !self.data_dir.as_os_str().is_empty(),
            "`etcd.data_dir` is empty; name a folder for etcd alone"
        );
        check::within("etcd.remove_after_s", self.remove_after_s, 1..=86_400)?;
        check::within("etcd.heartbeat_ms", self.heartbeat_ms, 1..=1000)
    }

    pub(crate) fn remove_after(&self) -> Duration {
        Duration::from_secs(self.remove_after_s)
    }
}

/// The parts of a node's file that `keel etcd` goes by. A mistake in the rest must not keep etcd down, and it needs no cluster key.
#[derive(Clone, Deserialize)]
pub(crate) struct EtcdHost {
    pub node: Node,
    pub cluster: Cluster,
    pub etcd: ManagedEtcd,
    pub fencing: Option<Fencing>,
    #[serde(skip)]
    pub tls: Option<Tls>,
}

impl EtcdHost {
    pub fn load(path: &Path) -> Result<Self> {
        let (mut host, folder) = (Self::load_without_keys(path)?, path.parent().unwrap_or(Path::new("")));
        let tls = host.cluster.etcd_tls.load(EtcdTls::SETTINGS, &host.cluster.etcd, folder);
        host.tls = tls.with_context(|| path.display().to_string())?;
        Ok(host)
    }

    /// Reads and checks the file alone, for another machine.
    pub fn load_without_keys(path: &Path) -> Result<Self> {
        Self::parse(&super::read(path)?, path.parent().unwrap_or(Path::new("")))
            .with_context(|| path.display().to_string())
    }

    fn parse(text: &str, folder: &Path) -> Result<Self> {
        ensure!(
            text.parse::<toml::Table>()?.contains_key("etcd"),
            "there is no `[etcd]`, so this cluster's etcd is your own; start its members through `keel guard-etcd`"
        );
        let mut host: Self = toml::from_str(text)?;
        let Self { node, cluster, etcd, fencing, .. } = &mut host;
        check::node(node)?;
        check::cluster(cluster)?;
        etcd.check(node, cluster)?;
        fencing.iter().try_for_each(|fencing| fencing.check(&node.name))?;
        for (name, &server) in &etcd.founders {
            check::name("etcd.founders", name)?;
            let url = EtcdPort::Clients.url(server, cluster);
            ensure!(
                cluster.etcd.contains(&url),
                "`cluster.etcd` lacks {name} of `etcd.founders`; add {url:?}"
            );
            ensure!(
                (*name == node.name) == (server == node.address),
                "`etcd.founders` has {name} at {server}, and this is {} at {}; correct it on every server",
                node.name,
                node.address
            );
        }
        cluster.etcd_tls.check(EtcdTls::SETTINGS, &cluster.etcd)?;
        ensure!(
            cluster.etcd_tls.ca_file.is_none() || cluster.etcd_tls.cert_file.is_some(),
            "`[etcd]` with https needs `cluster.etcd_tls.cert_file`, which the member shows too"
        );
        etcd.data_dir = folder.join(&etcd.data_dir);
        node.last_run_file = folder.join(&node.last_run_file);
        Ok(host)
    }

    pub fn url(&self, port: EtcdPort, server: Ipv4Addr) -> String {
        port.url(server, &self.cluster)
    }

    /// The servers of `cluster.etcd`, in order.
    pub fn seeds(&self) -> impl Iterator<Item = Ipv4Addr> {
        self.cluster.etcd.iter().filter_map(|url| server_in(url))
    }

    /// What every guard calls a server.
    pub fn name_of(&self, server: Ipv4Addr) -> String {
        let founder = self.etcd.founders.iter().find(|(_, address)| **address == server);
        founder.map_or_else(|| server.to_string(), |(name, _)| name.clone())
    }
}
