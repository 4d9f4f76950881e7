//! The configuration file as it is written. `examples/keel.toml` explains every setting.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use keel_wire::Wire;
use serde::Deserialize;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct File {
    pub based_on_version: Option<u64>,
    pub based_on_digest: Option<String>,
    pub node: Node,
    pub cluster: Cluster,
    pub etcd: Option<super::ManagedEtcd>,
    pub wire: Wire,
    pub fencing: Option<super::Fencing>,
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
    /// Its share of the shards is in proportion to this, or else to its workers.
    pub weight: Option<u16>,
    /// The packets a second that one worker can carry.
    pub worker_capacity: Option<u32>,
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
    /// Where it notes that it is running. A relative path starts from the configuration's folder.
    #[serde(default = "last_run_file")]
    pub last_run_file: PathBuf,
    /// Whether the wall clock is right, even if the kernel does not call it synchronised, and the last note is on time.
    /// All the time since that note then counts as downtime, and not only that since a reboot, so service returns up to
    /// `nat.port_rest_s` sooner after a blackout. It is off because a wrong clock would cut the ports' rest short. Turn it on where the
    /// servers' clocks keep time without power (journal/bugs/wrong-clocks-shorten-a-rest-after-a-blackout.md).
    #[serde(default)]
    pub trust_wall_clock: bool,
}

/// `[cluster]`: how the nodes work together.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cluster {
    /// Keeps clusters apart in one etcd.
    #[serde(default = "cluster_name")]
    pub name: String,
    /// A URL for each of etcd's members, or with `[etcd]` for some of the servers that may have one.
    pub etcd: Vec<String>,
    /// For URLs with https.
    #[serde(default)]
    pub etcd_tls: super::EtcdTls,
    /// Holds the cluster key. A relative path starts from the configuration's folder.
    pub key_file: PathBuf,
    /// The names of read-only keys that this node no longer answers.
    #[serde(default)]
    pub revoked_readers: Vec<String>,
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

pub(super) fn number<T: TryFrom<u16, Error: std::fmt::Debug>, const N: u16>() -> T {
    N.try_into().expect("a default fits its setting")
}

fn yes() -> bool {
    true
}

fn loopback_http() -> SocketAddr {
    (Ipv4Addr::LOCALHOST, 9740).into()
}

fn last_run_file() -> PathBuf {
    "/var/lib/keel/last-run.json".into()
}

fn cluster_name() -> String {
    "keel".to_owned()
}
