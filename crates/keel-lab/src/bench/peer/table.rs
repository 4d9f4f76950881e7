//! A node's table of flows.

use std::fs;
use std::net::Ipv4Addr;

use anyhow::{Context, Result};
use keel_load::{FlowKey, ListedFlow, Scenario};

use crate::system::{Namespace, command};

/// An expired entry keeps its place until the kernel's sweep comes by, which may take a minute.
const SWEEP_S: f64 = 60.0;
const FEWEST_ENTRIES: u64 = 1 << 16;

/// The entries that one node may need.
pub fn room_for(scenario: &Scenario) -> u64 {
    (scenario.most_flows(SWEEP_S) as u64).max(FEWEST_ENTRIES)
}

/// How many entries it has, expired ones included.
pub fn count(namespace: &Namespace) -> Result<u64> {
    namespace
        .enter(|| Ok(fs::read_to_string("/proc/sys/net/netfilter/nf_conntrack_count")?.trim().parse()?))
}

/// Its flows, one on each line.
pub fn dump(namespace: &Namespace) -> Result<String> {
    namespace.run(command("conntrack").args(["--dump", "--family", "ipv4"]))
}

/// Reads what [`dump`] gave.
pub fn flows_in(dump: &str) -> Result<Vec<ListedFlow>> {
    dump.lines().map(|line| parse(line).with_context(|| format!("cannot read the flow `{line}`"))).collect()
}

/// A line has each field twice: first as the subscriber sends it, and then for the replies.
fn parse(line: &str) -> Option<ListedFlow> {
    let values = |key: &'static str| line.split(' ').filter_map(move |word| word.strip_prefix(key));
    let end = |address, port, which| {
        Some((
            values(address).nth(which)?.parse::<Ipv4Addr>().ok()?.to_bits(),
            values(port).nth(which)?.parse().ok()?,
        ))
    };
    let key = FlowKey {
        inside: end("src=", "sport=", 0)?,
        remote: end("dst=", "dport=", 0)?,
        tcp: line.starts_with("tcp"),
    };
    let packets = values("packets=").map(|count| count.parse::<u64>().ok()).sum::<Option<_>>()?;
    Some(ListedFlow { key, external: end("dst=", "dport=", 1)?, packets })
}
