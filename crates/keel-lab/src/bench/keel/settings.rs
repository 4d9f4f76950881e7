//! Keel's configuration for a workload.

use std::net::Ipv4Addr;

use anyhow::Result;
use keel_load::workload::HostileKind;
use keel_load::{Scenario, family};

use crate::cluster::Setting;

/// Consecutive subscribers do not divide among the shards quite evenly.
const UNEVEN: f64 = 1.02;
/// Room for a shard that happens to have more of the busiest subscribers, in standard deviations.
const BAD_LUCK: f64 = 4.5;

/// The settings that a workload dictates, and tables of a size to suit it.
pub fn settings_for(scenario: &Scenario, shards: usize) -> Result<Vec<Setting>> {
    let (workload, pace) = (&scenario.workload, scenario.parameters.pace);
    let (first, last) = (Ipv4Addr::from(scenario.pool.start), Ipv4Addr::from(scenario.pool.end - 1));
    let flows = shards as f64 * with_reserve(flows_per_shard(scenario, shards));
    [
        format!("cluster.shards={shards}"),
        format!("nat.pool=[\"{first}-{last}\"]"),
        // The generator's frames have the sizes that the workload says, whatever the path.
        "path.mtu=9000".to_owned(),
        format!("nat.port_block={}", workload.port_block),
        format!("nat.port_rest_s={:?}", workload.port_rest_s),
        format!("subscribers.max={}", scenario.subscribers.len() * if scenario.has_ipv6() { 2 } else { 1 }),
        format!("subscribers.flow_limit={}", workload.port_limit),
        format!("flows.max={}", flows.ceil() as u64),
        format!("timeouts.udp_s={:?}", workload.timeouts.udp_s / pace),
        format!("timeouts.tcp_s={:?}", workload.timeouts.tcp_s / pace),
        format!("timeouts.tcp_transitory_s={:?}", workload.timeouts.tcp_transitory_s / pace),
    ]
    .into_iter()
    .chain(scenario.has_ipv6().then(ipv6_settings).into_iter().flatten())
    .map(|setting| setting.parse())
    .collect()
}

fn ipv6_settings() -> [String; 3] {
    let (subscribers, length) = (family::SUBSCRIBERS, family::SUBSCRIBER_LENGTH);
    [
        format!("ipv6.prefixes=[{{ prefix = \"{subscribers}/40\", subscriber_length = {length} }}]"),
        format!("ipv6.nat64.prefixes=[\"{}/96\"]", family::NAT64_PREFIX),
        // Or a stranger's packet that drew IKE's port would rightly pass.
        "ipv6.pass_ipsec=false".to_owned(),
    ]
}

/// Keel keeps the last eighth of a shard's table, up to 8,192 records, from its busiest subscribers (docs/features/limits.md).
fn with_reserve(flows: f64) -> f64 {
    flows + (flows / 7.0).min(8192.0)
}

/// The most that any shard is likely to need.
fn flows_per_shard(scenario: &Scenario, shards: usize) -> f64 {
    let all = scenario.most_flows(scenario.workload.port_rest_s + 0.1);
    let subscribers = scenario.subscribers.len() as f64;
    let mut tiers = scenario.workload.skew.clone();
    // A flood may be any share of the flows, and a block of subscribers carries a phase's extra load.
    let floods = scenario.workload.hostile.iter().filter(|hostile| hostile.kind == HostileKind::SynFlood);
    tiers.extend(floods.map(|flood| (flood.sources, 1.0)));
    tiers.extend(
        scenario.workload.phases.iter().filter(|phase| phase.load > 1.0).map(|phase| (phase.block, 1.0)),
    );
    let variance = |&(members, share): &(f64, f64)| {
        let members = (members * subscribers).max(1.0);
        let each = (share * all / members).min(2.0 * f64::from(scenario.workload.port_limit));
        (members / shards as f64).max(1.0) * each * (each + 1.0)
    };
    let addresses = scenario.pool.len();
    let mean = UNEVEN * all * addresses.div_ceil(shards) as f64 / addresses as f64;
    1.0 + mean + BAD_LUCK * tiers.iter().map(variance).sum::<f64>().sqrt()
}
