//! The sections of a configuration file that belong to the network functions, as written. A
//! [`Plan`](crate::Plan) checks them.

mod classes;
mod collectors;
mod fixed;
mod forwards;
mod gateways;
mod placement;

use std::net::{Ipv4Addr, Ipv6Addr};
use std::path::PathBuf;

use ipnet::{Ipv4Net, Ipv6Net};
use serde::{Deserialize, Serialize};
use strum::IntoStaticStr;

pub use self::classes::{ClassSettings, ClassTimeouts, DEFAULT_NAME, PoolSettings};
pub use self::collectors::{EventKind, FurtherCollector};
pub use self::fixed::{OneToOne, PortLayout};
pub use self::forwards::Forward;
pub use self::gateways::{Gateway, PcpSettings};
pub(crate) use self::placement::Pin;
pub use self::placement::Placement;
use crate::{AddressRange, PortSet, Rule, written};

/// All the sections.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// `[subscribers]`
    pub subscribers: SubscriberSettings,
    /// `[flows]`
    #[serde(default)]
    pub flows: FlowSettings,
    /// `[timeouts]`
    #[serde(default)]
    pub timeouts: Timeouts,
    /// `[nat]`
    #[serde(default)]
    pub nat: NatSettings,
    /// `[firewall]`
    #[serde(default)]
    pub firewall: FirewallSettings,
    /// `[path]`
    #[serde(default)]
    pub path: PathSettings,
    /// `[log]`
    #[serde(default)]
    pub log: LogSettings,
    /// `[ipv6]`
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ipv6: Option<Ipv6Settings>,
    /// `[pcp]`
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pcp: Option<PcpSettings>,
}

impl Settings {
    /// There are none without NAT64.
    pub(crate) fn nat64_prefixes(&self) -> &[Ipv6Net] {
        self.ipv6.as_ref().and_then(|it| it.nat64.as_ref()).map_or(&[], |it| &it.prefixes)
    }

    pub(crate) fn ds_lite(&self) -> Option<&DsLiteSettings> {
        self.ipv6.as_ref()?.ds_lite.as_ref()
    }

    /// Whether IPv6 subscribers have flows to IPv4, by NAT64 or by DS-Lite.
    pub(crate) fn joins_families(&self) -> bool {
        !self.nat64_prefixes().is_empty() || self.ds_lite().is_some()
    }
}

/// Who is inside.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SubscriberSettings {
    /// Each address in these is one subscriber.
    #[serde(deserialize_with = "written::prefixes")]
    pub prefixes: Vec<Ipv4Net>,
    /// Subscribers with flows at one time, in the whole cluster.
    #[serde(default = "SubscriberSettings::default_max")]
    pub max: usize,
    /// Inside addresses and prefixes whose RADIUS session is remembered, in the whole cluster. Each takes a record, beside `flows.max`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_sessions: Option<usize>,
    /// Live flows that each subscriber may have opened. Closed TCP connections do not count.
    #[serde(default = "SubscriberSettings::default_flow_limit")]
    pub flow_limit: u32,
    /// Closed TCP connections that have yet to expire, for each subscriber. By default, four times `flow_limit`.
    pub closed_limit: Option<u32>,
    /// Flows that each subscriber may open in a second (RFC 6888, REQ-4 and REQ-5).
    #[serde(default = "SubscriberSettings::default_new_flows_per_s")]
    pub new_flows_per_s: u32,
    /// Whether `log.collector` is told of each flow that opens, with its destination. That takes a second record for each new flow,
    /// and RFC 6888 advises against it, so turn it on only where the law asks for it (journal/0156).
    #[serde(default)]
    pub log_flows: bool,
    /// Subscribers that are treated otherwise.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub classes: Vec<ClassSettings>,
    /// Further subscribers, who may have the same addresses.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub realms: Vec<RealmSettings>,
}

/// The subscribers of one more VLAN or VXLAN network on the inside.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RealmSettings {
    /// Its VLAN, or with VXLAN its VNI.
    pub id: u32,
    /// Each address in these is one subscriber.
    #[serde(deserialize_with = "written::prefixes")]
    pub prefixes: Vec<Ipv4Net>,
}

impl SubscriberSettings {
    /// Of `max`.
    pub fn default_max() -> usize {
        500_000
    }

    fn default_flow_limit() -> u32 {
        4096
    }

    fn default_new_flows_per_s() -> u32 {
        5000
    }
}

/// The size of the flow table.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FlowSettings {
    /// Live and resting flows in the whole cluster, split evenly over the shards.
    pub max: usize,
    /// The share of the room that subscribers leave in a shard which flows opened from outside may take.
    pub inbound_share: f64,
}

impl Default for FlowSettings {
    fn default() -> Self {
        Self { max: 4_000_000, inbound_share: 0.25 }
    }
}

/// How many seconds a flow may be idle.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Timeouts {
    /// UDP. The default is that of RFC 4787, REQ-5.
    pub udp_s: f64,
    /// Established TCP, even if closed one way. The default is that of RFC 5382, REQ-5.
    pub tcp_s: f64,
    /// TCP that is half open or has seen both FINs or an RST. The default is that of RFC 5382, REQ-5.
    pub tcp_transitory_s: f64,
    /// ICMP echo. The default is that of RFC 5508, REQ-2.
    pub icmp_s: f64,
    /// UDP to port 53, unless `udp_s` is shorter (RFC 4787, REQ-5a). By the default, stub resolvers have given up.
    pub dns_s: f64,
    /// UDP to other chosen ports. The first entry that has a port decides, for port 53 too.
    pub udp_by_port: Vec<PortTimeout>,
    /// A subscriber's UDP flow to one of these ports is prolonged only by the subscriber's own packets, as a ping is.
    /// The defaults are DNS, NTP and QUIC, whose clients answer whatever they still want.
    pub query_ports: PortSet,
}

/// The timeout of UDP flows to some ports.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PortTimeout {
    /// Those of a flow's first packet. If that came from outside, it is the subscriber's own port.
    pub destination_ports: PortSet,
    /// In place of `udp_s`.
    pub idle_s: f64,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self {
            udp_s: 300.0,
            tcp_s: 7440.0,
            tcp_transitory_s: 240.0,
            icmp_s: 60.0,
            dns_s: 10.0,
            udp_by_port: Vec::new(),
            query_ports: [53, 123, 443].into_iter().map(|port| port..=port).collect(),
        }
    }
}

/// The NAT.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NatSettings {
    /// Whether packets are translated.
    pub enabled: bool,
    /// The external addresses.
    pub pool: Vec<AddressRange>,
    /// Further ones, for the classes that name them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub pools: Vec<PoolSettings>,
    /// Addresses of any pool on which no more ports are given out.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub exclude: Vec<AddressRange>,
    /// The lowest external port. The default keeps the well-known ones out (RFC 7422, section 2).
    pub first_port: u16,
    /// Ports given to a subscriber at a time. Those left over after an address's last whole block are not used.
    pub port_block: u32,
    /// Seconds before a freed port goes to another flow. The default is that of RFC 6888, REQ-8.
    pub port_rest_s: f64,
    /// Blocks that one subscriber may have (RFC 6888, REQ-4).
    pub block_limit: Option<usize>,
    /// Ports in the whole cluster that may rest at once (RFC 6888, REQ-8). Further ones are free at once.
    pub resting_limit: Option<usize>,
    /// Which flows share an external port.
    pub mapping: Mapping,
    /// Who may send to an external port.
    pub filtering: Filtering,
    /// Flows to these keep their inside address and port (RFC 6888, REQ-6).
    pub bypass: Vec<Bypass>,
    /// External ports that always lead to one inside address and port.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub forwards: Vec<Forward>,
    /// External addresses that each belong to one subscriber.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub one_to_one: Vec<OneToOne>,
    /// The application gateways that are on. RFC 4787, REQ-10, asks that none be by default.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub gateways: Vec<Gateway>,
    /// Where a cluster that is founded with this file puts addresses and subscribers.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub placement: Option<Placement>,
}

impl Default for NatSettings {
    fn default() -> Self {
        Self {
            enabled: true,
            pool: Vec::new(),
            pools: Vec::new(),
            exclude: Vec::new(),
            first_port: 1024,
            port_block: 64,
            port_rest_s: 120.0,
            block_limit: None,
            resting_limit: None,
            mapping: Mapping::PerFlow,
            filtering: Filtering::AddressAndPortDependent,
            bypass: Vec::new(),
            forwards: Vec::new(),
            one_to_one: Vec::new(),
            gateways: Vec::new(),
            placement: None,
        }
    }
}

/// Which flows share an external port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoStaticStr)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum Mapping {
    /// None do.
    PerFlow,
    /// Those of one inside address and port do (RFC 4787, REQ-1).
    EndpointIndependent,
}

/// Who may open a flow to a port that an inside endpoint has (RFC 4787, section 5).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoStaticStr)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum Filtering {
    /// Nobody. Only answers come in.
    AddressAndPortDependent,
    /// Any port of an address with which the endpoint has a flow.
    AddressDependent,
    /// Anyone.
    EndpointIndependent,
}

/// Remote ends whose flows are not translated.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bypass {
    /// Their addresses.
    #[serde(deserialize_with = "written::prefix")]
    pub destination: Ipv4Net,
    /// Their TCP and UDP ports. Without this, any port and any protocol.
    pub destination_ports: Option<PortSet>,
}

/// What Keel does as a router.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PathSettings {
    /// The longest IP packet that is forwarded whole.
    pub mtu: Option<usize>,
    /// Whether TCP is told to send no longer ones.
    pub clamp_mss: bool,
    /// Whether Keel makes ICMP errors. Those of others are forwarded in any case.
    pub icmp_errors: bool,
    /// Where Keel's errors to subscribers come from.
    pub icmp_source: Option<Ipv4Addr>,
}

impl PathSettings {
    /// Ethernet's.
    pub const USUAL_MTU: usize = 1500;
}

impl Default for PathSettings {
    fn default() -> Self {
        Self { mtu: None, clamp_mss: true, icmp_errors: true, icmp_source: None }
    }
}

/// The log of who held each block of ports.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogSettings {
    /// Whether the cluster keeps a log. By default it does if there is a `directory`.
    pub enabled: Option<bool>,
    /// Where each node keeps its part.
    pub directory: Option<PathBuf>,
    /// `HOST:PORT` of a collector.
    pub collector: Option<String>,
    /// What it takes.
    #[serde(skip_serializing_if = "CollectorProtocol::is_default")]
    pub protocol: CollectorProtocol,
    /// For [`CollectorProtocol::SyslogTls`].
    pub tls: Option<CollectorTls>,
    /// The text of syslog's messages, in place of JSON.
    pub templates: Option<LogTemplates>,
    /// Further collectors.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub more_collectors: Vec<FurtherCollector>,
    /// Events in the whole cluster that may wait for a disk or the collector.
    pub backlog: usize,
    /// Older files are deleted.
    pub keep_days: Option<u32>,
    /// The events of flows, which name destinations, are deleted after so many hours, if the collector has them.
    #[serde(skip_serializing_if = "is_usual_keep_flows_hours")]
    pub keep_flows_hours: u32,
}

/// The format in which a collector takes events, and its transport.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum CollectorProtocol {
    /// RFC 7011, section 10.4.
    #[default]
    IpfixTcp,
    /// RFC 7011, section 10.3.
    IpfixUdp,
    /// RFC 3954.
    Netflow9Udp,
    /// RFC 5424 and RFC 6587.
    SyslogTcp,
    /// RFC 5424 and RFC 5425.
    SyslogTls,
    /// RFC 5424 and RFC 5426.
    SyslogUdp,
}

fn is_usual_keep_flows_hours(hours: &u32) -> bool {
    *hours == LogSettings::default().keep_flows_hours
}

impl CollectorProtocol {
    /// Whether nothing acknowledges what is sent.
    pub fn is_udp(self) -> bool {
        matches!(self, Self::IpfixUdp | Self::Netflow9Udp | Self::SyslogUdp)
    }

    pub(crate) fn is_syslog(self) -> bool {
        matches!(self, Self::SyslogTcp | Self::SyslogTls | Self::SyslogUdp)
    }

    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// For each kind of event, some text with `{field}` in it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LogTemplates {
    /// For a block of ports that is assigned or released.
    pub block: Option<String>,
    /// For a flow that opens.
    pub flow: Option<String>,
    /// For a RADIUS message.
    pub account: Option<String>,
}

/// The PEM files for TLS towards a collector.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CollectorTls {
    /// The only authorities that may vouch for it.
    pub ca_file: PathBuf,
    /// A certificate to show it.
    pub cert_file: Option<PathBuf>,
    /// That certificate's private key.
    pub key_file: Option<PathBuf>,
}

impl LogSettings {
    /// What `enabled` comes to.
    pub fn is_enabled(&self) -> bool {
        self.enabled.unwrap_or(self.directory.is_some())
    }
}

impl Default for LogSettings {
    fn default() -> Self {
        Self {
            enabled: None,
            directory: None,
            collector: None,
            protocol: CollectorProtocol::default(),
            tls: None,
            templates: None,
            more_collectors: Vec::new(),
            backlog: 1_000_000,
            keep_days: None,
            keep_flows_hours: 24,
        }
    }
}

/// The firewall.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FirewallSettings {
    /// Whether the rules and TCP's windows are enforced.
    pub enabled: bool,
    /// The first rule that matches a flow's first packet decides.
    pub rules: Vec<Rule>,
    /// The numbers of other IP protocols that pass both ways, where there is nothing to translate.
    pub pass_protocols: Vec<u8>,
}

impl Default for FirewallSettings {
    fn default() -> Self {
        Self { enabled: true, rules: Vec::new(), pass_protocols: Vec::new() }
    }
}

/// IPv6. A cluster has this section from its founding, or never.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Ipv6Settings {
    /// Where the subscribers' prefixes come from.
    pub prefixes: Vec<Ipv6Prefix>,
    /// Where Keel's ICMPv6 errors come from.
    pub icmp_source: Ipv6Addr,
    /// Whether ESP, AH and IKE pass both ways unless a rule drops them (RFC 6092, REC-21, REC-22 and REC-24).
    #[serde(default = "Ipv6Settings::default_pass_ipsec")]
    pub pass_ipsec: bool,
    /// Whether everything does (RFC 6092, REC-49). It is off because anyone could then reach the subscribers' hosts. Turn it on where
    /// their own routers filter (journal/0093).
    #[serde(default)]
    pub transparent: bool,
    /// `[ipv6.nat64]`
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub nat64: Option<Nat64Settings>,
    /// `[ipv6.ds_lite]`
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ds_lite: Option<DsLiteSettings>,
}

/// How homes send IPv4 through tunnels over IPv6 (RFC 6333).
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DsLiteSettings {
    /// Where the tunnels end.
    pub address: Ipv6Addr,
    /// The longest IPv6 packet that reaches every home, if that is less than `path.mtu`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mtu: Option<usize>,
    /// The addresses that hosts in a home may have.
    #[serde(default = "DsLiteSettings::default_sources", deserialize_with = "written::prefixes")]
    pub sources: Vec<Ipv4Net>,
}

impl DsLiteSettings {
    /// Those of RFC 1918, and those that RFC 6333 sets aside.
    fn default_sources() -> Vec<Ipv4Net> {
        [([10, 0, 0, 0], 8), ([172, 16, 0, 0], 12), ([192, 168, 0, 0], 16), ([192, 0, 0, 0], 29)]
            .map(|(first, length)| Ipv4Net::new_assert(first.into(), length))
            .into()
    }
}

/// How IPv6 subscribers reach the IPv4 Internet (RFC 6146).
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Nat64Settings {
    /// What they may put before an IPv4 address.
    #[serde(deserialize_with = "written::ipv6_prefixes")]
    pub prefixes: Vec<Ipv6Net>,
    /// The narrowest link to any of them. What IPv4 allows to be split is cut to this (RFC 7915, section 4.1).
    #[serde(default = "Nat64Settings::default_lowest_ipv6_mtu")]
    pub lowest_ipv6_mtu: usize,
}

impl Nat64Settings {
    fn default_lowest_ipv6_mtu() -> usize {
        keel_packet::ipv6::LEAST_MTU
    }
}

impl Ipv6Settings {
    fn default_pass_ipsec() -> bool {
        true
    }
}

/// A prefix that is divided among subscribers.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(
    deny_unknown_fields,
    expecting = r#"a table such as { prefix = "2001:db8:100::/40", subscriber_length = 56 }"#
)]
pub struct Ipv6Prefix {
    /// All of it.
    #[serde(deserialize_with = "written::ipv6_prefix")]
    pub prefix: Ipv6Net,
    /// The length of each subscriber's part, such as 56 for homes and 64 for phones.
    pub subscriber_length: u8,
}
