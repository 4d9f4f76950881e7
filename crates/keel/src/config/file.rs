//! The configuration file as it is written. `examples/keel.toml` explains every setting.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::path::PathBuf;
use std::time::Duration;

use ipnet::Ipv4Net;
use keel_functions::{
    FirewallSettings, FlowSettings, LogSettings, NatSettings, PathSettings, SubscriberSettings, Timeouts,
};
use keel_state::Side;
use serde::Deserialize;

/// The outer IPv4, UDP and VXLAN headers, and the inner Ethernet header.
const VXLAN_OVERHEAD: usize = 50;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct File {
    pub node: Node,
    pub cluster: Cluster,
    pub wire: Wire,
    pub subscribers: SubscriberSettings,
    #[serde(default)]
    pub flows: FlowSettings,
    #[serde(default)]
    pub timeouts: Timeouts,
    #[serde(default)]
    pub nat: NatSettings,
    #[serde(default)]
    pub firewall: FirewallSettings,
    #[serde(default)]
    pub path: PathSettings,
    #[serde(default)]
    pub log: LogSettings,
    pub bgp: Option<Bgp>,
}

/// `[node]`: this server.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Node {
    /// Unique in the cluster.
    pub name: String,
    /// Where other nodes reach it.
    pub address: Ipv4Addr,
    /// Nodes of one zone may fail together.
    pub zone: Option<String>,
    /// The first of its ports.
    #[serde(default = "number::<_, 7400>")]
    pub port: u16,
    /// Where it serves metrics, health and readiness.
    #[serde(default = "loopback_http")]
    pub http: SocketAddr,
    /// Threads that handle packets.
    #[serde(default = "number::<_, 1>")]
    pub workers: usize,
    /// A CPU for each worker, or none.
    #[serde(default)]
    pub cpus: Vec<usize>,
    /// A second CPU for each worker, which makes its system calls while it is under pressure; or none.
    #[serde(default)]
    pub io_cpus: Vec<usize>,
    /// The least time between the starts of two rounds of a busy worker.
    pub round_us: Option<u64>,
    /// A packet of this many bytes stays here, and only its headers go to its owner.
    pub park_from_bytes: Option<u16>,
    /// Whether datagrams are sent and received in trains.
    #[serde(default = "yes")]
    pub segmentation_offload: bool,
}

/// `[cluster]`: how the nodes work together.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cluster {
    /// Keeps clusters apart in one etcd.
    #[serde(default = "cluster_name")]
    pub name: String,
    /// A URL for each of etcd's members.
    pub etcd: Vec<String>,
    /// For URLs with https.
    #[serde(default)]
    pub etcd_tls: super::EtcdTls,
    /// Holds the cluster key. A relative path starts from the configuration's folder.
    pub key_file: PathBuf,
    /// How many parts the state is split into.
    #[serde(default = "number::<_, 48>")]
    pub shards: u16,
    /// Of each shard, the owner's included.
    #[serde(default = "number::<_, 2>")]
    pub copies: usize,
    /// Of the network between the nodes.
    #[serde(default = "number::<_, 1500>")]
    pub mtu: usize,
    /// Between heartbeats.
    #[serde(default = "number::<_, 10>")]
    pub heartbeat_ms: u64,
    /// The silence after which a peer is suspected, while heartbeats are punctual.
    #[serde(default = "number::<_, 25>")]
    pub failure_timeout_ms: u64,
    /// How far late heartbeats may raise that. If it is no higher, they do not.
    #[serde(default = "number::<_, 150>")]
    pub max_failure_timeout_ms: u64,
    /// The longest that a packet may wait.
    #[serde(default = "number::<_, 200>")]
    pub hold_ms: u64,
    /// Slots a second that each worker has compared with their backups in the background.
    #[serde(default = "number::<_, 10_000>")]
    pub verify_slots_per_s: u32,
}

/// `[wire]`: how packets come and go.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Wire {
    /// This end of the VXLAN tunnels. Without it, each side has an interface.
    pub listen: Option<SocketAddrV4>,
    /// Of the network that the routers are on.
    #[serde(default = "number::<_, 1500>")]
    pub mtu: usize,
    /// Between the BFD packets that the node sends, while heartbeats are punctual.
    #[serde(default = "number::<_, 8>")]
    pub bfd_interval_ms: u64,
    /// How far that may rise with the failure timeout. If it is no higher, it does not.
    #[serde(default = "number::<_, 50>")]
    pub max_bfd_interval_ms: u64,
    /// The routers are asked to leave at least this long between their own BFD packets.
    #[serde(default = "number::<_, 15>")]
    pub bfd_min_rx_ms: u64,
    /// BFD packets that may be missed.
    #[serde(default = "number::<_, 3>")]
    pub bfd_multiplier: u8,
    /// Towards the subscribers.
    pub inside: Network,
    /// Towards the Internet.
    pub outside: Network,
}

/// BFD's part of [`Wire`].
#[derive(Clone, Copy, Debug)]
pub struct BfdTimers {
    /// The floor of the transmit interval.
    pub min_interval: Duration,
    /// Its ceiling, which is no lower.
    pub max_interval: Duration,
    /// The floor of the receive interval.
    pub min_rx: Duration,
    /// Packets that may be missed.
    pub multiplier: u8,
}

impl Wire {
    /// BFD's settings.
    pub fn bfd_timers(&self) -> BfdTimers {
        BfdTimers {
            min_interval: Duration::from_millis(self.bfd_interval_ms),
            max_interval: Duration::from_millis(self.max_bfd_interval_ms.max(self.bfd_interval_ms)),
            min_rx: Duration::from_millis(self.bfd_min_rx_ms),
            multiplier: self.bfd_multiplier,
        }
    }

    /// The largest IP packet that the wire carries.
    pub fn packet_mtu(&self) -> usize {
        if self.listen.is_some() { self.mtu - VXLAN_OVERHEAD } else { self.mtu }
    }

    /// The inside's interface is number 0, and the outside's is 1 unless it is the same one.
    pub(crate) fn interface_number(&self, side: Side) -> usize {
        usize::from(side == Side::Outside && self.inside.interface != self.outside.interface)
    }

    /// Both networks, in the order of [`Side`]'s variants.
    pub fn networks(&self) -> [(Side, &Network); 2] {
        [(Side::Inside, &self.inside), (Side::Outside, &self.outside)]
    }

    /// Every router with its network, the inside ones first. A router's place in this order is its number.
    pub fn routers(&self) -> impl Iterator<Item = (Side, &Network, &Router)> {
        self.networks()
            .into_iter()
            .flat_map(|(side, network)| network.routers.iter().map(move |router| (side, network, router)))
    }
}

/// `[wire.inside]` or `[wire.outside]`: one Ethernet network.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Network {
    /// Its VXLAN network identifier.
    pub vni: Option<u32>,
    /// Or the interface that is plugged into it.
    pub interface: Option<String>,
    /// This node's address on it.
    pub address: Ipv4Addr,
    /// The only senders that are listened to.
    pub routers: Vec<Router>,
}

/// A router on one network.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Router {
    /// Its end of the tunnel, with VXLAN.
    pub tunnel: Option<SocketAddrV4>,
    /// Its address on the network.
    pub address: Ipv4Addr,
    /// The destinations behind it.
    #[serde(default = "everywhere")]
    pub routes: Vec<Ipv4Net>,
}

/// `[bgp]`: how the node reaches the BIRD that announces its shards' addresses.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bgp {
    /// Written by the node, and included in a static protocol of BIRD's.
    pub routes_file: PathBuf,
    /// BIRD's control socket.
    pub bird_socket: PathBuf,
    /// Whether every inside router runs `keel steer`. Only then can both sides of a partition carry their own shards.
    #[serde(default)]
    pub steered_inside: bool,
}

fn number<T: TryFrom<u16, Error: std::fmt::Debug>, const N: u16>() -> T {
    N.try_into().expect("a default fits its setting")
}

fn yes() -> bool {
    true
}

fn loopback_http() -> SocketAddr {
    (Ipv4Addr::LOCALHOST, 9740).into()
}

fn cluster_name() -> String {
    "keel".to_owned()
}

fn everywhere() -> Vec<Ipv4Net> {
    vec![Ipv4Net::default()]
}
