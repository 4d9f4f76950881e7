//! A node's configuration, checked, and what follows from it.

mod changes;
mod check;
mod clashes;
mod etcd_tls;
mod fencing;
mod file;
mod infrastructure;
pub mod machine;
mod managed_etcd;
pub mod memory;
pub mod policy;
mod prefix;
pub(crate) mod routes;
mod secrets;
mod sections;
pub mod shard_limit;
mod source;

use std::net::SocketAddrV4;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use keel_etcd::{ClusterSpec, Etcd, Membership, Tls};
use keel_seal::KeyRing;
pub use keel_wire::{BfdTimers, Dpdk, Memif, Network, Peers, Router, Wire};

pub use self::check::{cluster_address as check_cluster_address, socket_path as check_socket_path};
pub use self::etcd_tls::EtcdTls;
pub use self::fencing::Fencing;
use self::file::File;
pub use self::file::{Cluster, Node};
pub use self::managed_etcd::ManagedEtcd;
pub(crate) use self::managed_etcd::{EtcdHost, EtcdPort};
pub use self::prefix::{parse_any_prefix, parse_prefix};
pub use self::secrets::without_secrets;
pub use self::sections::{AnyFunction, Sections, Site};
pub(crate) use self::source::Source;
use crate::function::{ClusterPolicy, Plan, Policy};
use crate::output::Refused;

/// A batch that does not fit in what is left of a datagram leaves that as padding, so it is kept well below a
/// jumbo frame.
const LONGEST_BATCH: usize = 2048;
const FULL_SIZE_PACKET: usize = 1500;
/// The IPv4 and UDP headers.
const UDP_OVERHEAD: usize = 28;
/// What a packet grows by on its way from one node to another.
const HAND_OFF_OVERHEAD: usize = UDP_OVERHEAD + keel_seal::OVERHEAD + keel_state::HAND_OFF_HEAD;
/// What a batch grows by in a datagram, if it has to take a detour.
const LOG_OVERHEAD: usize = keel_seal::OVERHEAD + keel_state::ENVELOPE_HEAD;

/// Everything that a node or a command needs to be told.
#[derive(Clone)]
pub struct Config {
    /// This server.
    pub node: Node,
    /// How the nodes work together.
    pub cluster: Cluster,
    /// Present if Keel runs etcd itself.
    pub managed_etcd: Option<ManagedEtcd>,
    /// How packets come and go.
    pub wire: Wire,
    /// What the network function does.
    pub plan: Arc<dyn Plan>,
    /// Present if the node can ask whether a server has power.
    pub fencing: Option<Fencing>,
    /// Read from `cluster.key_file`.
    pub key: KeyRing,
    /// From `cluster.etcd_tls`, once the files have been found.
    pub(crate) etcd_tls: Option<Tls>,
    pub(crate) source: Source,
    /// [`Self::load_without_keys`] for the same function.
    pub(crate) load_another: fn(&Path) -> Result<Self>,
    /// The same for the text of a file in some folder.
    parse_another: fn(&Path, &str) -> Result<Self>,
}

/// What both ends of a connection must have in common.
#[derive(Clone)]
pub struct Credentials {
    /// The cluster's name.
    pub cluster: String,
    /// Its keys.
    pub keys: KeyRing,
    /// The formats that this program speaks.
    pub formats: keel_state::Formats,
}

impl Config {
    /// Reads and checks a file, and the key that it names.
    pub fn load<S: Sections>(path: &Path) -> Result<Self> {
        let folder = path.parent().unwrap_or(Path::new(""));
        let mut config = Self::read::<S>(path, |file| {
            secrets::warn_if_exposed(&folder.join(file));
            read_key(&folder.join(file))
        })?;
        if config.key.reader().is_none() {
            config.etcd_tls =
                config.cluster.etcd_tls.load(EtcdTls::SETTINGS, &config.cluster.etcd, folder)?;
        }
        config.node.last_run_file = folder.join(&config.node.last_run_file);
        config.wire.rss_file.iter_mut().for_each(|file| *file = folder.join(&file));
        config.wire.memif.iter_mut().for_each(|memif| memif.socket = folder.join(&memif.socket));
        Ok(config)
    }

    /// Takes up a key that has been rotated, for a command that keeps running. `path` is where the configuration was read from. While the
    /// key's file cannot be used, as when it is half written, the old key stays.
    pub fn reread_key(&mut self, path: &Path) {
        if let Ok(key) = read_key(&path.with_file_name("").join(&self.cluster.key_file)) {
            self.key = key;
        }
    }

    /// Checks the text of a file that is to lie beside this one's, as [`load_without_keys`](Self::load_without_keys) would.
    pub fn check_another(&self, text: &str) -> Result<()> {
        let path = self.source.file.as_ref().map_or(Path::new(""), |file| &file.path);
        (self.parse_another)(path.parent().unwrap_or(path), text).map(drop)
    }

    /// Reads and checks a file alone, for another machine. The result has a key that is no cluster's.
    pub fn load_without_keys<S: Sections>(path: &Path) -> Result<Self> {
        Self::read::<S>(path, no_key)
    }

    fn read<S: Sections>(path: &Path, read_key: impl FnOnce(&Path) -> Result<KeyRing>) -> Result<Self> {
        let folder = path.parent().unwrap_or(Path::new(""));
        let mut config = Self::parse_in::<S>(folder, &read(path)?, read_key)
            .with_context(|| path.display().to_string())?;
        config.source.read_from(path, &config.node.name);
        Ok(config)
    }

    /// Checks the text of a file. `read_key` is given `cluster.key_file`.
    pub fn parse<S: Sections>(text: &str, read_key: impl FnOnce(&Path) -> Result<KeyRing>) -> Result<Self> {
        Self::parse_in::<S>(Path::new(""), text, read_key)
    }

    fn parse_in<S: Sections>(
        folder: &Path,
        text: &str,
        read_key: impl FnOnce(&Path) -> Result<KeyRing>,
    ) -> Result<Self> {
        let (
            File { based_on_version, based_on_digest, node, cluster, etcd: managed_etcd, wire, fencing },
            sections,
        ) = sections::read::<S>(text)?;
        check::node(&node)?;
        check::cluster(&cluster)?;
        check::rounds_in_hold(&node, &cluster)?;
        check::heartbeats_in_hold(&cluster)?;
        check::wire(&wire)?;
        check::peers(&wire, &node, &cluster)?;
        cluster.etcd_tls.check(EtcdTls::SETTINGS, &cluster.etcd)?;
        managed_etcd.iter().try_for_each(|etcd| etcd.check(&node, &cluster))?;
        fencing.iter().try_for_each(|fencing| fencing.check(&node.name))?;
        let hand_off_mtu = cluster.mtu - HAND_OFF_OVERHEAD;
        let was_shown = based_on_version.is_some();
        let plan = sections.plan(&Site {
            node: &node,
            cluster: &cluster,
            wire: &wire,
            hand_off_mtu,
            folder,
            was_shown,
        })?;
        let own = Some(ClusterPolicy { copies: cluster.copies });
        let plan = plan.with_policy(&Policy { cluster: own, ..plan.policy().clone() })?;
        plan.check_needs()?;
        policy::check_length(plan.policy(), "the policy")?;
        let source = Source {
            text: text.into(),
            based_on: based_on_version,
            digest: based_on_digest.filter(|_| was_shown),
            file: None,
        };
        let config = Self {
            key: read_key(&cluster.key_file)?,
            etcd_tls: None,
            node,
            cluster,
            managed_etcd,
            wire,
            plan,
            fencing,
            source,
            load_another: Self::load_without_keys::<S>,
            parse_another: |folder, text| Self::parse_in::<S>(folder, text, no_key),
        };
        config.check_ports()?;
        config.check_pool(&[])?;
        config.check_routes()?;
        Ok(config)
    }

    /// The version of the policy from which `keel policy show` made the file, if it did.
    pub fn based_on_version(&self) -> Option<u64> {
        self.source.based_on
    }

    /// The same node with another `plan`, which no file has, and which is to follow `version`.
    pub(crate) fn wanting(&self, plan: Arc<dyn Plan>, version: u64) -> Self {
        let source = Source { text: "".into(), based_on: Some(version), digest: None, file: None };
        Self { plan, source, ..self.clone() }
    }

    /// `cluster.copies`, by the plan's policy.
    pub fn copies(&self) -> usize {
        self.plan.policy().copies().unwrap_or(self.cluster.copies)
    }

    /// Where this node takes heartbeats and commands.
    pub fn address(&self) -> SocketAddrV4 {
        SocketAddrV4::new(self.node.address, self.node.port)
    }

    /// What it takes to talk to the cluster's nodes.
    pub fn credentials(&self) -> Credentials {
        Credentials {
            cluster: self.cluster.name.clone(),
            keys: self.key.clone(),
            formats: self.plan.formats(),
        }
    }

    /// Fails with a read-only key. That is only for a clear message: it is the nodes and etcd that refuse.
    pub fn check_full_key(&self) -> Result<()> {
        let Some(reader) = self.key.reader() else { return Ok(()) };
        bail!(Refused(format!(
            "the key of {:?} is read-only; this needs a node's configuration, with the cluster key",
            reader.to_string()
        )))
    }

    /// The cluster spec of a cluster created from this configuration.
    pub fn spec(&self) -> ClusterSpec {
        let mut settings = self.plan.fixed_settings();
        settings.insert("cluster.shards".to_owned(), self.cluster.shards.to_string());
        ClusterSpec {
            format: keel_etcd::LAYOUT,
            key_fingerprint: self.key.fingerprints().remove(0),
            settings,
        }
    }

    /// The cluster's etcd. Nothing is sent until the first request.
    pub async fn etcd(&self) -> Result<Etcd> {
        self.check_full_key()?;
        let membership = if self.managed_etcd.is_some() { Membership::Managed } else { Membership::Fixed };
        let etcd =
            Etcd::new(&self.cluster.etcd, membership, self.etcd_tls.as_ref(), &self.cluster.name).await;
        Ok(etcd.with_context(|| self.etcd_unreachable())?.speaking(self.plan.formats()))
    }

    /// Checks that a node with this configuration would lay out its state as the cluster does.
    pub fn check_fixed_settings(&self, spec: &ClusterSpec) -> Result<()> {
        for (setting, ours) in &self.spec().settings {
            if let Some(theirs) = spec.settings.get(setting).filter(|theirs| *theirs != ours) {
                let founding = self.plan.founding_settings().iter().find(|(name, _)| name == setting);
                let remedy = founding.map_or("create a new cluster under another `cluster.name`", |it| it.1);
                bail!(
                    "`{setting}` is {ours} here, but cluster {:?} was created with {theirs}; use that value, or {remedy}",
                    self.cluster.name
                );
            }
        }
        Ok(())
    }

    /// What these settings leave open. A cluster works with each, so none is a warning.
    pub fn notes(&self) -> Vec<String> {
        let is_plain = self.cluster.etcd.iter().any(|url| url.starts_with("http://"));
        let notes = [is_plain.then_some(
            "etcd is reached by plain HTTP, so whoever reaches it can rewrite the map and the firewall's rules; see \
             \"etcd with TLS\" in SECURITY.md",
        ), self.fencing.is_none().then_some(
            "no `[fencing]` agent is set, so a shard whose holders all die stays closed until they return or you run \
             `keel forget`; see docs/operate/fencing.md",
        )];
        notes.into_iter().flatten().map(str::to_owned).collect()
    }

    /// What to tell someone whose key is not the cluster's.
    pub fn wrong_key(&self) -> String {
        format!(
            "`cluster.key_file` ({}) does not hold the key of cluster {:?}; copy the file from one of its nodes",
            self.cluster.key_file.display(),
            self.cluster.name
        )
    }

    /// What to tell someone whose etcd does not answer.
    pub fn etcd_unreachable(&self) -> String {
        let tls = if self.etcd_tls.is_some() { " the certificates in `cluster.etcd_tls`," } else { "" };
        format!(
            "cannot use etcd at {}; check `cluster.etcd`,{tls} and that most of its members are running",
            self.cluster.etcd.join(", ")
        )
    }

    /// The same with its cause, unless etcd did answer and the cluster is of another version.
    pub(crate) fn etcd_failure(&self, error: keel_etcd::Error) -> anyhow::Error {
        match error {
            keel_etcd::Error::Format(_) => error.into(),
            _ => anyhow::Error::from(error).context(self.etcd_unreachable()),
        }
    }

    pub(crate) fn datagram_bytes(&self) -> usize {
        self.cluster.mtu - UDP_OVERHEAD
    }

    /// What the wire is told.
    pub fn wire_settings(&self) -> keel_wire::Settings {
        keel_wire::Settings {
            wire: self.wire.clone(),
            address: self.address(),
            workers: self.node.workers,
            segmentation_offload: self.node.segmentation_offload,
            parks: self.wire.park_from(self.node.park_from_bytes).is_some(),
            datagram_bytes: self.datagram_bytes(),
            key: self.key.clone(),
        }
    }

    pub(crate) fn control_settings(&self) -> keel_cluster::Settings {
        keel_cluster::Settings {
            shards: self.cluster.shards.into(),
            copies: self.copies(),
            heartbeat: Duration::from_millis(self.cluster.heartbeat_ms),
            min_timeout: Duration::from_millis(self.cluster.failure_timeout_ms),
            max_timeout: Duration::from_millis(
                self.cluster.max_failure_timeout_ms.max(self.cluster.failure_timeout_ms),
            ),
            rest: self.plan.rest(),
        }
    }

    /// What the engine of this worker is told.
    pub fn engine_settings(&self, worker: usize) -> keel_state::Settings {
        let usual = keel_state::Settings::new(self.cluster.shards.into());
        keel_state::Settings {
            worker,
            workers: self.node.workers,
            message_bytes: (self.datagram_bytes() - LOG_OVERHEAD).min(LONGEST_BATCH),
            hold: Duration::from_millis(self.cluster.hold_ms),
            // A shard may keep half of the spare buffers. With the usual room, one flow of 10 Gbit/s could wait for only 3 ms.
            held_bytes: usual.held_bytes.max(self.wire.spare_buffers() / 2 * FULL_SIZE_PACKET),
            held_buffers: self.wire.spare_buffers()
                / 2
                / usize::from(self.cluster.shards).div_ceil(self.node.workers),
            park_from: self.wire.park_from(self.node.park_from_bytes),
            may_stop_parking: self.node.park_from_bytes.is_none() && self.wire.park_from(None).is_some(),
            verify_rate: self.cluster.verify_slots_per_s,
            ..usual
        }
    }
}

fn read_key(file: &Path) -> Result<KeyRing> {
    let key = std::fs::read_to_string(file).map_err(anyhow::Error::from).and_then(|text| Ok(text.parse()?));
    key.with_context(|| {
        format!("`cluster.key_file` must name a copy of the cluster's key, and {} is not one", file.display())
    })
}

fn no_key(_: &Path) -> Result<KeyRing> {
    Ok("0".repeat(64).parse()?)
}

fn read(path: &Path) -> Result<String> {
    std::fs::read_to_string(path).with_context(|| {
        format!("cannot read the configuration {}; name another with --config or KEEL_CONFIG", path.display())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXAMPLE: &str = include_str!("../../../../examples/keel.toml");

    fn parse(text: &str) -> Result<Config> {
        Config::parse::<AnyFunction>(text, |_| Ok("0".repeat(64).parse()?))
    }

    #[test]
    fn a_mistake_is_named() {
        for (right, wrong, named) in [
            ("# workers = 1", "workers = 0", "node.workers"),
            ("# workers = 1", "wrokers = 2", "wrokers"),
            ("# failure_timeout_ms = 25", "failure_timeout_ms = 20", "cluster.failure_timeout_ms"),
            ("http://192.0.2.10:2379", "192.0.2.10", "cluster.etcd"),
            ("vni = 200", "vni = 100", "wire.outside.vni"),
            ("vni = 200", "interface = \"eth1\"", "wire.outside.interface"),
            ("vni = 200", "vni = 200\nvlan = 7", "`wire.outside.vlan` is not for VXLAN"),
            ("listen =", "# listen =", "wire.inside.interface"),
            ("\"203.0.113.1\"", "\"203.0.113.10\"", "wire.inside"),
        ] {
            let error = format!("{:#}", parse(&EXAMPLE.replace(right, wrong)).err().expect(wrong));
            assert!(error.contains(named), "{wrong}: {error}");
        }
    }

    #[test]
    fn a_hold_that_is_too_short_for_the_rounds_is_refused() {
        let with = |hold_ms: u64| {
            let text = EXAMPLE.replace("# workers = 1", "round_us = 5000");
            parse(&text.replace("# hold_ms = 200", &format!("heartbeat_ms = 8\nhold_ms = {hold_ms}")))
                .err()
                .map(|it| it.to_string())
        };
        let error = with(10).expect("it is accepted");
        for words in ["`node.round_us` is 5000", "`cluster.hold_ms` is 10", "1250 or less", "40 or more"] {
            assert!(error.contains(words), "{error}");
        }
        assert_eq!(with(40), None);
    }

    #[test]
    fn a_hold_that_an_unnoticed_delay_could_use_up_is_refused() {
        let with = |heartbeat_ms: u64, hold_ms: u64| {
            let timers = format!("heartbeat_ms = {heartbeat_ms}\nhold_ms = {hold_ms}");
            parse(&EXAMPLE.replace("# hold_ms = 200", &timers)).err().map(|it| it.to_string())
        };
        let error = with(10, 49).expect("it is accepted");
        for words in ["`cluster.heartbeat_ms` is 10", "`cluster.hold_ms` is 49", "9 or less", "50 or more"] {
            assert!(error.contains(words), "{error}");
        }
        assert_eq!([with(10, 50), with(2, 10)], [None, None]);
        let slow = |hold_ms| format!("heartbeat_ms = 100\nfailure_timeout_ms = 400\nhold_ms = {hold_ms}");
        let accepted =
            [200, 499, 500].map(|it| parse(&EXAMPLE.replace("# hold_ms = 200", &slow(it))).is_ok());
        assert_eq!(accepted, [false, false, true]);
    }

    #[test]
    fn only_a_tunnel_takes_from_the_mtu() {
        let real = EXAMPLE.replace("\nlisten", "\n#").replace("\ntunnel", "\n#");
        let real = real.replace("\nvni", "\ninterface = \"eth1\" #");
        assert_eq!([EXAMPLE, &real].map(|text| parse(text).unwrap().wire.packet_mtu()), [1450, 1500]);
        let jumbo = parse(&real.replace("[wire]", "[wire]\nmtu = 9000"));
        assert!(jumbo.is_err_and(|error| error.to_string().contains("wire.mtu")));
    }

    fn on_memif() -> String {
        EXAMPLE.replace("\nlisten", "\n#").replace("\ntunnel", "\n#").replace("\nvni", "\nmemif")
            + "[wire.memif]\nsocket = '/run/s'\n[wire.peers]\nmemif = 2\naddress = '10.9.0.1/24'\n"
    }

    #[test]
    fn on_memif_small_packets_are_parked_with_the_large() {
        let park_from = |text: &str| parse(text).unwrap().engine_settings(0).park_from;
        let parking = |text: &str| text.replace("# workers = 1", "park_from_bytes = 256");
        assert_eq!([park_from(&parking(EXAMPLE)), park_from(&parking(&on_memif()))], [Some(256), Some(0)]);
        assert_eq!([park_from(EXAMPLE), park_from(&on_memif())], [None, Some(0)]);
        assert_eq!(park_from(&on_memif().replace("# workers = 1", "park_from_bytes = 65535")), None);
    }

    #[test]
    fn a_mistake_in_the_settings_of_dpdk_is_named() {
        let dpdk = EXAMPLE.replace("\nlisten", "\n#").replace("\ntunnel", "\n#");
        let dpdk = dpdk.replace("vni = 100", "dpdk = '3b:00.0'").replace("vni = 200", "dpdk = '3b:00.1'")
            + "[wire.dpdk]\n[wire.peers]\ndpdk = '5e:00.0'\naddress = '10.9.0.1/24'\n";
        assert_eq!(parse(&dpdk.replace("[wire]", "[wire]\nmtu = 9000")).unwrap().wire.packet_mtu(), 9000);
        assert!(parse(&dpdk.replace("3b:00.1", "0000:3B:00.0")).is_ok());
        for (right, wrong, named) in [
            ("\n[wire.dpdk]", "\n", "`wire.inside.dpdk` is out of place"),
            ("dpdk = '3b:00.1'", "interface = 'eth1'", "`wire.outside.dpdk` is missing"),
            ("'3b:00.1'", "'eth1'", "\"eth1\" is no device"),
            ("'3b:00.1'", "'3b:00.0,a=1'", "0000:3b:00.0 is named twice"),
            ("'5e:00.0'", "'0000:3b:00.1,a=1'", "0000:3b:00.1 is named twice"),
            ("'3b:00.1'", "['3b:00.1', '3b:00.0']", "0000:3b:00.0 is named twice"),
            ("'3b:00.1'", "[]", "list 1 to 8 devices"),
            ("'3b:00.1'", "7", "a device in quotes"),
            ("'3b:00.1'", "'3b:00.1'\nvlan = 4095", "wire.outside.vlan"),
            ("'5e:00.0'", "'5e:00.0'\nvlan = 0", "wire.peers.vlan"),
            ("dpdk = '5e:00.0'", "memif = 2", "`wire.peers.dpdk` alone"),
            ("\n[wire.dpdk]", "\n[wire.dpdk]\nring_slots = 1000", "wire.dpdk.ring_slots"),
            ("\n[wire.dpdk]", "\n[wire.dpdk]\nhuge_pages = false", "0000:3b:00.0 needs them"),
            ("\n[wire.dpdk]", "\n[wire.memif]\nsocket = '/run/s'\n[wire.dpdk]", "keep one of them"),
        ] {
            let error = format!("{:#}", parse(&dpdk.replace(right, wrong)).err().expect(wrong));
            assert!(error.contains(named), "{error}");
        }
    }

    #[test]
    fn a_mistake_in_the_settings_of_memif_is_named() {
        let memif = on_memif();
        assert_eq!(parse(&memif.replace("[wire]", "[wire]\nmtu = 9000")).unwrap().wire.packet_mtu(), 9000);
        assert!(parse(&memif).unwrap().infrastructure().contains(&[10, 9, 0, 1].into()));
        for (right, wrong, named) in [
            ("[wire]", "[wire]\nlisten = '198.51.100.10:4789'", "keep one of them"),
            ("[wire.memif]\nsocket = '/run/s'", "", "`wire.inside.memif` is out of place"),
            ("memif = 200", "interface = 'eth1'", "`wire.outside.memif` is missing"),
            ("'/run/s'", "''", "wire.memif.socket"),
            ("'/run/s'", "'/run/s'\nring_slots = 1000", "wire.memif.ring_slots"),
            ("memif = 2\n", "memif = 100\n", "wire.peers.memif"),
            ("10.9.0.1/24", "192.0.2.10/24", "an address of its own"),
            ("10.9.0.1/24", "10.9.0.1/32", "as in 10.9.0.1/24"),
            ("10.9.0.1/24", "10.9.0.1", "address = '10.9.0.1'"),
            ("/24'", "/24'\ngateway = '10.9.1.1'", "a router in 10.9.0.0/24"),
            ("# workers = 1", "cpus = [0]\nio_cpus = [1]", "node.io_cpus"),
            ("# shards = 48", "mtu = 20000", "cluster.mtu"),
        ] {
            let error = format!("{:#}", parse(&memif.replace(right, wrong)).err().expect(wrong));
            assert!(error.contains(named), "{wrong}: {error}");
        }
    }
}
