//! What kind of cluster a seed gets. Except with bulk traffic everything is small, so that it fills up and is used again.

mod bulk;
mod classes;
mod features;
mod forwards;
#[cfg(test)]
mod sweep;

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use keel_functions::Plan;
use keel_state::ShardId;
use rand::prelude::*;

pub use self::bulk::{Dimensions, Size};
pub use self::features::{BYPASSED, Features, ICMP_SOURCE, ICMPV6_SOURCE, KINDS, MTU, NAT64_MTU};
#[cfg(test)]
pub use self::sweep::SWEPT_PORTS;
use crate::old::Boundaries;
use crate::{MILLISECOND, Nanos};

/// The firewall's one rule drops flows to this port.
pub const BLOCKED_PORT: u16 = 25;
pub const FIRST_SUBSCRIBER: Ipv4Addr = Ipv4Addr::new(100, 64, 0, 1);
pub const FIRST_EXTERNAL: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 0);

/// Choices that would otherwise be the seed's.
#[derive(Clone, Copy, Debug, Default)]
pub struct Overrides {
    /// How many nodes.
    pub nodes: Option<usize>,
    /// Copies of each shard.
    pub copies: Option<usize>,
    /// How many shards.
    pub shards: Option<usize>,
}

/// What tells the realms of one run apart.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Realms {
    Softwires,
    /// Some by a VLAN, and some by a VNI.
    Numbered,
}

/// What the hosts send.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Traffic {
    /// Each flow has one record, and each packet leaves as one packet or not at all.
    Plain,
    Mixed,
    Bulk(Size),
}

#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    pub udp: Nanos,
    pub tcp: Nanos,
    pub transitory: Nanos,
    pub rest: Nanos,
}

pub struct Setup {
    pub traffic: Traffic,
    pub nodes: usize,
    /// Of each node. Without this, each run of a node has one or two.
    pub workers: Option<usize>,
    /// Nodes take turns among this many.
    pub zones: Option<usize>,
    pub subscribers: u32,
    /// Nodes crash at any time, so flows may be lost. Otherwise only other faults do, and no flow may be.
    pub chaos: bool,
    pub timeouts: Timeouts,
    /// Only with bulk traffic.
    pub bulk: Option<Dimensions>,
    /// With mixed traffic, and sometimes with bulk.
    pub features: Option<Features>,
    pub realms: Option<Realms>,
    /// Only in a run that starts old.
    pub old: Option<Boundaries>,
    /// Only in a run that moves shards for their load. A node's share of them then follows its workers.
    pub worker_capacity: Option<std::num::NonZeroU32>,
    pub plan: Arc<Plan>,
    pub control: keel_cluster::Settings,
    pub engine: keel_state::Settings,
}

impl Setup {
    pub fn draw(random: &mut impl Rng, overrides: Overrides, traffic: Traffic) -> Self {
        Self::draw_with(random, overrides, traffic, None)
    }

    /// The same, but the `timeouts` may be given.
    pub fn draw_with(
        random: &mut impl Rng,
        overrides: Overrides,
        traffic: Traffic,
        timeouts: Option<Timeouts>,
    ) -> Self {
        let is_mixed = traffic == Traffic::Mixed;
        let bulk =
            if let Traffic::Bulk(size) = traffic { Some(Dimensions::draw(random, size)) } else { None };
        let features =
            (is_mixed || bulk.is_some_and(|bulk| bulk.has_features)).then(|| Features::draw(random));
        let bulk_timeouts = bulk.map(|bulk| bulk.timeouts(random));
        let nodes = overrides.nodes.unwrap_or(random.random_range(3..=6));
        let copies = overrides.copies.unwrap_or(if nodes > 3 && random.random_ratio(1, 3) { 3 } else { 2 });
        let shards = bulk
            .map(|_| bulk::SHARDS)
            .or(overrides.shards)
            .unwrap_or(random.random_range(nodes / 2 + 1..=nodes + 2));
        let subscribers = 3 * shards as u32;
        let mut pick = |choices: &[u64]| *choices.choose(random).expect("there are choices");
        let timeouts = timeouts.or(bulk_timeouts).unwrap_or(Timeouts {
            // Mixed traffic ends by waiting for every flow to.
            udp: pick(&[500, 2000, if is_mixed { 4000 } else { 60_000 }]) * MILLISECOND,
            tcp: pick(&[3000, if is_mixed { 4000 } else { 120_000 }]) * MILLISECOND,
            transitory: pick(&[300, if is_mixed { 2000 } else { 1000 }]) * MILLISECOND,
            rest: pick(&[0, 300, 1000]) * MILLISECOND,
        });
        let seconds = |time: Nanos| time as f64 / 1e9;
        let last_external =
            Ipv4Addr::from_bits(FIRST_EXTERNAL.to_bits() + (shards as u64 + pick(&[0, 0, 3])) as u32 - 1);
        let mut settings = serde_json::json!({
            "subscribers": { "prefixes": ["100.64.0.0/10"], "max": subscribers, "flow_limit": pick(&[12, 4096]) },
            "flows": { "max": shards as u64 * pick(&[24, 200]) },
            "timeouts": {
                "udp_s": seconds(timeouts.udp), "tcp_s": seconds(timeouts.tcp), "tcp_transitory_s": seconds(timeouts.transitory)
            },
            "nat": {
                "pool": [format!("{FIRST_EXTERNAL}-{last_external}")], "first_port": 65_536 - pick(&[16, 64]),
                "port_block": pick(&[1, 4]), "port_rest_s": seconds(timeouts.rest)
            },
            "path": { "icmp_errors": false },
            "firewall": { "rules": [{ "action": "drop", "destination_ports": BLOCKED_PORT.to_string() }] },
        });
        // Only the judge of mixed traffic tells one port from another.
        settings["timeouts"]["dns_s"] = seconds(timeouts.udp).into();
        if !is_mixed {
            settings["timeouts"]["query_ports"] = serde_json::json!([]);
        }
        // Some clusters are from before there were lanes.
        settings["nat"]["placement"] =
            serde_json::json!({ "lanes": !(nodes + shards + copies).is_multiple_of(3) });
        features.inspect(|features| features.add_to(&mut settings, shards));
        bulk.inspect(|bulk| bulk.add_to(&mut settings));
        let settings = serde_json::from_value(settings).expect("the settings are well formed");
        // The default timers, which adapt, or fixed ones.
        let bounds = [[25, 150], [25, 150], [40, 40], [60, 60]][pick(&[0, 1, 2, 3]) as usize];
        let [min_timeout, max_timeout] = bounds.map(Duration::from_millis);
        let (heartbeat, rest) = (Duration::from_millis(10), Duration::from_nanos(timeouts.rest));
        // No packet, those with a payload, or all.
        let park_from = [None, Some(41), Some(0)][(bulk.map_or(shards, |_| nodes) + copies) % 3];
        Self {
            traffic,
            nodes,
            workers: None,
            zones: (nodes >= 6 && pick(&[0, 1]) == 1).then_some(3),
            subscribers,
            chaos: pick(&[0, 1]) == 1 && bulk.is_none(),
            timeouts,
            bulk,
            features,
            realms: None,
            old: None,
            worker_capacity: None,
            plan: Arc::new(Plan::new(settings, shards as u16).expect("the settings are valid")),
            control: keel_cluster::Settings { shards, copies, heartbeat, min_timeout, max_timeout, rest },
            engine: bulk.map(|bulk| bulk.engine_settings(park_from)).unwrap_or(keel_state::Settings {
                // Little more than the largest transaction. With shared ports and a log that has eight whole records in it,
                // and two deltas that come to 88 bytes if the calendar has just made a step.
                message_bytes: pick(&[if is_mixed { 680 } else { 280 }, 1400]) as usize,
                held_bytes: pick(&[600, 1 << 20, 1 << 20]) as usize,
                log_bytes: pick(&[400, 1 << 20, 1 << 20]) as usize,
                // Slow enough for a fault to land in the middle of a copy.
                copy_rate: pick(&[1000, 1000, 500_000]) as u32,
                // Not in every run, since digests keep a log moving that might otherwise be seen to stick.
                verify_rate: if (nodes + shards).is_multiple_of(2) { 10_000 } else { 0 },
                park_from,
                ..keel_state::Settings::new(shards)
            }),
        }
    }

    /// The same with an `[ipv6]`, in which each /56 of `prefix` is a subscriber.
    pub fn with_ipv6(mut self, prefix: &str, nat64_prefix: Option<&str>) -> Self {
        let mut file = serde_json::json!(self.plan.settings());
        file["ipv6"] = serde_json::json!({ "prefixes": [{ "prefix": prefix, "subscriber_length": 56 }], "icmp_source": ICMPV6_SOURCE });
        file["ipv6"]["nat64"] = nat64_prefix.map(|it| serde_json::json!({ "prefixes": [it] })).into();
        file["subscribers"]["max"] = (2 * self.subscribers).into();
        if self.traffic == Traffic::Mixed {
            file["path"]["mtu"] = NAT64_MTU.into();
            // The headers of a parked letter would have nowhere to carry its id.
            self.engine.park_from = None;
        }
        self.with_wide_records(file)
    }

    pub fn with_wide_records(mut self, mut file: serde_json::Value) -> Self {
        file["nat"]["placement"] = serde_json::json!({ "lanes": self.plan.has_lanes() });
        let settings = serde_json::from_value(file).expect("the settings are well formed");
        self.plan =
            Arc::new(Plan::new(settings, self.control.shards as u16).expect("the settings are valid"));
        // Records are half as large again.
        self.engine.message_bytes =
            self.engine.message_bytes.max(if self.traffic == Traffic::Mixed { 1020 } else { 420 });
        self
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.control.shards as u16).map(ShardId)
    }
}
