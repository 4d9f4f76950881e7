//! The settings that a run with plain traffic lacks.

use std::net::Ipv4Addr;

use keel_functions::Filtering;
use rand::prelude::*;
use serde_json::{Value, json};

pub const MTU: usize = 576;
pub const ICMP_SOURCE: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 10);
/// Flows to this server are not translated.
pub const BYPASSED: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 53);

#[derive(Clone, Copy, Debug)]
pub struct Features {
    pub shares_ports: bool,
    pub filtering: Filtering,
    pub has_collector: bool,
    /// How much of mixed traffic is TCP.
    pub tcp_share: f64,
    /// For each shard.
    pub(super) backlog: usize,
}

impl Features {
    pub fn draw(random: &mut impl Rng) -> Self {
        let (shares_ports, filtering) = [
            (false, Filtering::AddressAndPortDependent),
            (true, Filtering::AddressAndPortDependent),
            (true, Filtering::AddressDependent),
            (true, Filtering::EndpointIndependent),
        ][random.random_range(0..4)];
        let backlog = [4, 100, 100][random.random_range(0..3)];
        let tcp_share = [0.0, 0.5, 0.9][random.random_range(0..3)];
        Self { shares_ports, filtering, has_collector: random.random(), tcp_share, backlog }
    }

    pub fn add_to(&self, settings: &mut Value, shards: usize) {
        settings["nat"]["mapping"] =
            json!(if self.shares_ports { "endpoint-independent" } else { "per-flow" });
        settings["nat"]["filtering"] = json!(self.filtering);
        settings["nat"]["bypass"] = json!([{ "destination": format!("{BYPASSED}/32") }]);
        settings["path"] = json!({ "mtu": MTU, "icmp_source": ICMP_SOURCE });
        settings["log"] = json!({
            "directory": "unused", "collector": self.has_collector.then_some("unused:4739"),
            "backlog": self.backlog * shards
        });
    }
}
