//! `[[subscribers.classes]]` and `[[nat.pools]]`, as written. What is not set is left out of a stored policy, which must stay short.

use std::path::PathBuf;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use super::{Filtering, Gateway, Mapping, PortLayout, PortTimeout, Timeouts};
use crate::{AddressRange, PortSet, Rule, written};

/// The name of `nat.pool`, and of the class of the subscribers that are in no other.
pub const DEFAULT_NAME: &str = "default";

/// External addresses that only the classes which name them use.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PoolSettings {
    /// Any text.
    pub name: String,
    /// As in `nat.pool`.
    pub addresses: Vec<AddressRange>,
}

/// Subscribers that are treated alike. Whatever is not set is as it is for those in no class.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClassSettings {
    /// Any text.
    pub name: String,
    /// The one of `subscribers.realms` that its prefixes are in, if any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub realm: Option<u32>,
    /// Who is in it, of either family.
    #[serde(deserialize_with = "written::networks")]
    pub prefixes: Vec<IpNet>,
    /// Parts of those that are not.
    #[serde(default, deserialize_with = "written::networks", skip_serializing_if = "Vec::is_empty")]
    pub except: Vec<IpNet>,
    /// False for subscribers that keep their own addresses.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub translate: Option<bool>,
    /// The name of one of `nat.pools`, in place of `nat.pool`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pool: Option<String>,
    /// Where each of its subscribers has its ports. `block_limit` then counts only the blocks beyond those.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub deterministic: Vec<PortLayout>,
    /// A file with more of that, in CSV. Whoever reads the configuration moves its rows to `deterministic`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub deterministic_table: Option<PathBuf>,
    /// In place of `nat.mapping`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mapping: Option<Mapping>,
    /// In place of `nat.filtering`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub filtering: Option<Filtering>,
    /// In place of `nat.gateways`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub gateways: Option<Vec<Gateway>>,
    /// In place of `nat.block_limit`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub block_limit: Option<usize>,
    /// In place of `subscribers.flow_limit`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub flow_limit: Option<u32>,
    /// In place of `subscribers.closed_limit`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub closed_limit: Option<u32>,
    /// In place of `subscribers.new_flows_per_s`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub new_flows_per_s: Option<u32>,
    /// In place of `subscribers.log_flows`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub log_flows: Option<bool>,
    /// In place of those of `[timeouts]`.
    #[serde(default, skip_serializing_if = "ClassTimeouts::is_empty")]
    pub timeouts: ClassTimeouts,
    /// They come before `firewall.rules`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rules: Vec<Rule>,
}

/// Any of the [`Timeouts`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClassTimeouts {
    #[serde(skip_serializing_if = "Option::is_none")]
    udp_s: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    tcp_s: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    tcp_transitory_s: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    icmp_s: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    dns_s: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    udp_by_port: Option<Vec<PortTimeout>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    query_ports: Option<PortSet>,
}

impl ClassTimeouts {
    pub(crate) fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub(crate) fn put_over(&self, usual: &Timeouts) -> Timeouts {
        Timeouts {
            udp_s: self.udp_s.unwrap_or(usual.udp_s),
            tcp_s: self.tcp_s.unwrap_or(usual.tcp_s),
            tcp_transitory_s: self.tcp_transitory_s.unwrap_or(usual.tcp_transitory_s),
            icmp_s: self.icmp_s.unwrap_or(usual.icmp_s),
            dns_s: self.dns_s.unwrap_or(usual.dns_s),
            udp_by_port: self.udp_by_port.as_ref().unwrap_or(&usual.udp_by_port).clone(),
            query_ports: self.query_ports.as_ref().unwrap_or(&usual.query_ports).clone(),
        }
    }
}
