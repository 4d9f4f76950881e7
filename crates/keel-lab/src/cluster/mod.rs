//! The lab's first layer: the nodes, etcd, the switch between them, and the faults that can befall them.

mod bird;
mod condition;
mod config;
pub(crate) mod etcd;
mod etcd_faults;
mod etcd_tls;
mod faults;
mod fencing;
mod function;
mod loss;
mod reports;
mod rings;
mod setting;
mod switch;
mod wire;

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result, bail, ensure};
use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

pub use config::Router;
pub(crate) use config::{Host, config_path, shard_count, write_configs};
pub use etcd_faults::EtcdDisk;
pub use etcd_tls::issue_certificates;
pub use fencing::FENCE_AGENT;
pub use function::Function;
pub use loss::{Loss, Port};
pub use reports::{Event, Flow, NodeState, NodeStatus, ShardStatus, Stall, Status};
pub use rings::{CardKind, Delay, Fabric};
pub use setting::Setting;
pub use switch::Switch;
pub use wire::{Wire, xdp_port};

use crate::addresses::{self, DEFAULT_POOL, NODES_MAX, Network};
use crate::system::{Daemon, Namespace, Site, command, require_tools, run, wait};

const MANIFEST_FILE: &str = "cluster.json";

/// What cluster to build.
#[derive(Clone, Debug)]
pub struct Spec {
    /// How many nodes.
    pub nodes: usize,
    /// What joins them to the routers.
    pub wire: Wire,
    /// On rings: the nodes that use AF_XDP and UDP sockets all the same.
    pub on_sockets: Vec<usize>,
    /// On rings: how much longer a frame takes from one node's rings to another node.
    pub delay: Duration,
    /// On rings: how the cards choose among the workers of a node.
    pub card: CardKind,
    /// The external addresses.
    pub pool: Ipv4Net,
    /// Changes to every node's configuration, applied in order.
    pub settings: Vec<Setting>,
    /// Changes to the configuration of the node with that number, applied before those.
    pub node_settings: Vec<(usize, Setting)>,
    /// A CPU for each worker, node by node, or none.
    pub cpus: Vec<usize>,
    /// Likewise for their I/O threads.
    pub io_cpus: Vec<usize>,
    /// Nodes take turns among this many zones.
    pub zones: Option<usize>,
    /// The `keel` program.
    pub keel: PathBuf,
    /// What the nodes run.
    pub function: Function,
    /// Whether Linux routers are to steer each shard to its owner, which takes a BIRD beside each node.
    pub direct: bool,
    /// What the Linux routers run, if they learn their routes from the nodes by BGP.
    pub bgp: Option<Routing>,
    /// Whether etcd demands TLS and a certificate of its clients.
    pub etcd_tls: bool,
    /// Whether Keel runs etcd. If not, it is a user's own, with three fixed members behind `keel guard-etcd`.
    pub manages_etcd: bool,
    /// Whether the nodes can ask which servers have been killed.
    pub fencing: bool,
    /// Whether it has IPv6 too.
    pub ipv6: bool,
    /// Whether the nodes, etcd and BFD wait for seconds before they give anyone up. Such a lab refuses every fault.
    pub calm: bool,
    /// The only CPUs for all that runs on the nodes' servers, or none.
    pub server_cpus: Vec<usize>,
}

impl Spec {
    /// A cluster with the default pool and settings, of the `keel` that lies beside this program.
    pub fn new(nodes: usize) -> Result<Self> {
        let keel = env::current_exe()?.with_file_name("keel");
        Ok(Self {
            nodes,
            wire: Wire::Vxlan,
            on_sockets: Vec::new(),
            delay: Duration::ZERO,
            card: CardKind::Hash,
            pool: DEFAULT_POOL,
            settings: Vec::new(),
            node_settings: Vec::new(),
            cpus: Vec::new(),
            io_cpus: Vec::new(),
            zones: None,
            keel,
            function: Function::Nat,
            direct: false,
            bgp: None,
            etcd_tls: false,
            manages_etcd: true,
            fencing: false,
            ipv6: false,
            calm: false,
            server_cpus: Vec::new(),
        })
    }

    fn check(&self) -> Result<()> {
        let (nodes, keel) = (&self.nodes, self.function.program(&self.keel));
        ensure!(
            !self.direct || self.function == Function::Nat,
            "only the NAT can steer directly; use --steering ecmp"
        );
        ensure!(
            *nodes != 1,
            "one node has nowhere to keep a second copy, so it forwards nothing; use --nodes 3"
        );
        ensure!((2..=NODES_MAX).contains(nodes), "--nodes {nodes} is out of range; use 2 to {NODES_MAX}");
        ensure!(keel.is_file(), "{} does not exist; `make build` builds it", keel.display());
        ensure!(
            self.wire.has_rings() || self.on_sockets.is_empty() && self.delay.is_zero(),
            "--on-sockets and --delay-us are for nodes on rings; add --wire memif"
        );
        if let Some(node) = self.on_sockets.iter().find(|&node| node >= nodes) {
            bail!("--on-sockets {node} is out of range; the nodes are 0 to {}", nodes - 1);
        }
        ensure!(self.manages_etcd || !self.calm, "a calm lab needs an etcd that Keel runs");
        addresses::check_pool(self.pool)
    }
}

/// A router's software.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
pub enum Routing {
    /// BIRD 2.
    Bird,
    /// FRRouting.
    Frr,
}

/// What later commands need to know of a cluster.
#[derive(Debug, Serialize, Deserialize)]
struct Manifest {
    wire: Wire,
    #[serde(default)]
    on_sockets: Vec<usize>,
    nodes: usize,
    keel: PathBuf,
    direct: bool,
    #[serde(default)]
    bgp: Option<Routing>,
    etcd_tls: bool,
    manages_etcd: bool,
    #[serde(default)]
    ipv6: bool,
    #[serde(default)]
    server_cpus: Vec<usize>,
}

/// A handle on a cluster. Its state is all on the machine, so any process can open it.
#[derive(Debug)]
pub struct Cluster {
    site: Site,
    manifest: Manifest,
}

/// What a node is called, in its configuration and in reports.
pub fn node_name(node: usize) -> String {
    format!("n{node}")
}

impl Cluster {
    /// Writes and checks the configurations, then builds the network. Nothing runs until [`Self::start`].
    pub fn create(site: &Site, spec: &Spec, routers: &[Router]) -> Result<Self> {
        spec.check()?;
        require_tools(&["etcd", "nft"])?;
        let manifest = Manifest {
            wire: spec.wire,
            on_sockets: spec.on_sockets.clone(),
            direct: spec.direct,
            bgp: spec.bgp,
            etcd_tls: spec.etcd_tls,
            manages_etcd: spec.manages_etcd,
            ipv6: spec.ipv6,
            server_cpus: spec.server_cpus.clone(),
            nodes: spec.nodes,
            keel: spec.function.program(&spec.keel),
        };
        let cluster = Self { site: site.clone(), manifest };
        let host = |node| Host { address: Network::Cluster.node(node), tunnel: addresses::node_tunnel(node) };
        write_configs(site.directory(), spec, &(0..spec.nodes).map(host).collect::<Vec<_>>(), routers)?;
        run(command(cluster.program()).args(["check-config", "--config"]).arg(cluster.config_file(0)))
            .context("keel refuses this configuration; check --set and --pool")?;
        cluster.build_network(routers)?;
        if spec.wire != Wire::Vxlan {
            cluster.plug_interfaces()?;
        }
        if spec.calm {
            site.forbid_faults()?;
        }
        fs::write(site.path(MANIFEST_FILE), serde_json::to_string(&cluster.manifest)?)?;
        Ok(cluster)
    }

    /// What the routers run, if they learn their routes by BGP.
    pub fn bgp(&self) -> Option<Routing> {
        self.manifest.bgp
    }

    /// Whether it has IPv6 too.
    pub fn has_ipv6(&self) -> bool {
        self.manifest.ipv6
    }

    /// The cluster of a lab that is up.
    pub fn open(site: &Site) -> Result<Self> {
        let manifest = fs::read(site.path(MANIFEST_FILE)).with_context(|| {
            format!("lab {0} is not up; start it with `keel-lab up --name {0} --nodes 3`", site.name())
        })?;
        Ok(Self { site: site.clone(), manifest: serde_json::from_slice(&manifest)? })
    }

    /// Starts etcd and then the nodes.
    pub fn start(&self) -> Result<()> {
        (0..self.nodes()).try_for_each(|node| self.start_etcd(node))?;
        (0..self.nodes()).try_for_each(|node| self.start_bird(node))?;
        self.wait_for_etcd_members()?;
        wait::until("the cluster to be created", || {
            self.admin().run(self.keel()?.args(["create", "--yes"]))
        })?;
        (0..self.nodes()).try_for_each(|node| self.start_node(node))
    }

    /// Waits until every node serves, and every shard is protected and where placement wants it.
    pub fn wait_until_settled(&self) -> Result<Status> {
        // The nodes of a large lab share a few cores while they touch their tables.
        let limit = wait::PATIENCE + Duration::from_secs(self.nodes() as u64);
        wait::until_within(limit, "the cluster to settle", || {
            (0..self.nodes())
                .flat_map(|node| self.daemons(node))
                .try_for_each(|daemon| daemon.check_alive())?;
            let status = self.status()?;
            status.check_settled(self.nodes())?;
            self.check_etcd_members_joined(&status)?;
            Ok(status)
        })
    }

    /// Waits until every shard has two complete copies, wherever they are.
    pub fn wait_until_protected(&self) -> Result<Status> {
        wait::until("two copies of every shard", || {
            let status = self.status()?;
            status.check_protected()?;
            Ok(status)
        })
    }

    /// Waits until the other nodes hold two complete copies of every shard.
    pub fn wait_until_protected_without(&self, node: usize) -> Result<Status> {
        let name = node_name(node);
        wait::until(&format!("two copies of every shard without {name}"), || {
            let status = self.status()?;
            status.check_protected_without(&name)?;
            Ok(status)
        })
    }

    /// How many nodes it has.
    pub fn nodes(&self) -> usize {
        self.manifest.nodes
    }

    pub(crate) fn is_direct(&self) -> bool {
        self.manifest.direct
    }

    pub(crate) fn program(&self) -> &Path {
        &self.manifest.keel
    }

    /// Gives a node's server another program, as installing a package does. What runs there goes on as it is.
    pub fn install(&self, node: usize, program: &Path) -> Result<()> {
        self.check_exists(node)?;
        ensure!(program.is_file(), "{} does not exist", program.display());
        let link = self.installed_link(node);
        _ = fs::remove_file(&link);
        Ok(std::os::unix::fs::symlink(std::path::absolute(program)?, link)?)
    }

    fn program_of(&self, node: usize) -> PathBuf {
        fs::read_link(self.installed_link(node)).unwrap_or_else(|_| self.manifest.keel.clone())
    }

    fn installed_link(&self, node: usize) -> PathBuf {
        self.site.path(&format!("{}.program", node_name(node)))
    }

    /// Its directory and namespaces.
    pub fn site(&self) -> &Site {
        &self.site
    }

    /// The switch that its nodes and routers are plugged into.
    pub fn switch(&self) -> Switch<'_> {
        Switch::of(&self.site)
    }

    /// The operator's namespace, on the cluster network.
    pub fn admin(&self) -> Namespace {
        self.site.namespace("admin")
    }

    /// A node's namespace.
    pub fn node_namespace(&self, node: usize) -> Namespace {
        self.site.namespace(&node_name(node))
    }

    /// A node's `keel node` process.
    pub fn node_daemon(&self, node: usize) -> Daemon {
        self.server_daemon(&node_name(node))
    }

    fn server_daemon(&self, name: &str) -> Daemon {
        self.site.daemon(name).on_cpus(&self.manifest.server_cpus)
    }

    /// A node's configuration.
    pub fn config_file(&self, node: usize) -> PathBuf {
        config_path(self.site.directory(), node)
    }

    /// A `keel` command to run in [`Self::admin`], with the program and configuration of a healthy node if there is one.
    pub fn keel(&self) -> Result<Command> {
        let links = self.switch().links()?;
        let is_healthy = |&node: &usize| links.reaches(node) && self.node_daemon(node).is_running();
        let node = (0..self.nodes()).find(is_healthy).unwrap_or(0);
        let mut keel = command(self.program_of(node));
        keel.env("KEEL_CONFIG", self.config_file(node));
        Ok(keel)
    }

    /// All that runs on a node's server, and so shares its faults.
    pub fn daemons(&self, node: usize) -> Vec<Daemon> {
        [self.node_daemon(node)]
            .into_iter()
            .chain(self.etcd_daemon(node))
            .chain(self.bird_daemon(node))
            .collect()
    }

    fn start_node(&self, node: usize) -> Result<()> {
        _ = fs::remove_file(self.power_off_mark(node));
        let (program, config) = (self.program_of(node), self.config_file(node));
        let words: [&OsStr; 4] = [program.as_ref(), "node".as_ref(), "--config".as_ref(), config.as_ref()];
        self.node_daemon(node).start(&self.node_namespace(node), &words)
    }

    fn build_network(&self, routers: &[Router]) -> Result<()> {
        let switch = Switch::create(&self.site)?;
        let addresses_on = |network: Network| (0..self.nodes()).map(move |node| network.node(node));
        let admin = addresses::host(Network::Cluster.prefix(), 1);
        let on_cluster: Vec<_> = addresses_on(Network::Cluster).chain([admin]).collect();
        let mut tunnels: Vec<_> = routers.iter().map(|router| *router.tunnel.ip()).collect();
        tunnels.dedup();

        switch.plug(&self.site.add_namespace("admin")?, Network::Cluster, admin, &on_cluster)?;
        for node in 0..self.nodes() {
            let namespace = self.site.add_namespace(&node_name(node))?;
            switch.plug(&namespace, Network::Cluster, Network::Cluster.node(node), &on_cluster)?;
            switch.plug(&namespace, Network::Wire, Network::Wire.node(node), &tunnels)?;
        }
        Ok(())
    }
}
