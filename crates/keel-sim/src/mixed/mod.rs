//! A second kind of traffic, for all that does not simply leave as it came: fragments, ICMP errors, hairpins, shared
//! ports, bypass, and the log of port blocks. It is UDP only, and has a judge of its own.
//!
//! That judge knows less than the other. It sees the verdicts but not the writes, and holds an owner only to what the
//! packets that were released have shown.

mod copies;
mod ending;
mod hosts;
mod judge;
mod letter;
mod log;
mod ports;

use std::net::Ipv4Addr;

use keel_functions::Filtering;
use rand::prelude::*;
use serde_json::{Value, json};

use self::copies::Copies;
use self::judge::Journey;
pub use self::letter::{id_of, is_fragment};
use self::log::Log;
use self::ports::Ports;
use crate::setup::Setup;

const MTU: usize = 576;
const ICMP_SOURCE: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 10);
/// Flows to this server are not translated.
const BYPASSED: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 53);

/// The settings that only this traffic has.
#[derive(Clone, Copy, Debug)]
pub struct Features {
    shares_ports: bool,
    filtering: Filtering,
    has_collector: bool,
    /// For each shard.
    backlog: usize,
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
        Self { shares_ports, filtering, has_collector: random.random(), backlog }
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

/// All that is known of this traffic.
pub struct Mixed {
    /// By id.
    journeys: Vec<Journey>,
    pub copies: Copies,
    ports: Ports,
    log: Log,
}

impl Mixed {
    pub fn new(setup: &Setup, features: Features) -> Self {
        Self {
            journeys: Vec::new(),
            copies: Copies::default(),
            ports: Ports::new(features, setup.timeouts),
            log: Log::new(features.has_collector),
        }
    }
}

fn is_in_pool(address: &Ipv4Addr) -> bool {
    address.octets()[..2] == crate::setup::FIRST_EXTERNAL.octets()[..2]
}
