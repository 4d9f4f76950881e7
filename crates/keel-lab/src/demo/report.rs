//! What the demo measured, as text or as JSON.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::time::Duration;

use serde::Serialize;

use crate::traffic::{Breaches, Outcome};

#[derive(Serialize)]
pub(super) struct Kill {
    pub node: String,
    pub flows_owned: u64,
    pub hosted_etcd_leader: bool,
    /// Shards, by their new owner.
    pub taken_over_by: BTreeMap<String, usize>,
    /// In the seconds before the kill, for comparison.
    pub calm_udp_stall_ms: u64,
    pub udp_stall_ms: u64,
    pub tcp_stall_ms: u64,
    /// An upper bound: it ends when `keel status`, which also waits for the dead node, has said so.
    pub two_copies_ms: u64,
    pub rejoin_ms: u64,
    pub rejoin_udp_stall_ms: u64,
}

#[derive(Serialize)]
pub(super) struct Report {
    nodes: usize,
    tcp_connections: usize,
    udp_flows: usize,
    kills: Vec<Kill>,
    longest_udp_stall_ms: u64,
    longest_tcp_stall_ms: u64,
    bytes_verified: u64,
    #[serde(flatten)]
    pub breaches: Breaches,
}

impl Report {
    pub fn new(
        nodes: usize,
        tcp_connections: usize,
        udp_flows: usize,
        kills: Vec<Kill>,
        outcome: Outcome,
    ) -> Self {
        Self {
            nodes,
            tcp_connections,
            udp_flows,
            longest_udp_stall_ms: kills.iter().map(|kill| kill.udp_stall_ms).max().unwrap_or(0),
            longest_tcp_stall_ms: kills.iter().map(|kill| kill.tcp_stall_ms).max().unwrap_or(0),
            kills,
            bytes_verified: outcome.bytes_verified(),
            breaches: outcome.breaches,
        }
    }
}

/// Rounded up, so that no figure flatters.
pub(super) fn milliseconds(duration: Duration) -> u64 {
    duration.as_micros().div_ceil(1000) as u64
}

impl Display for Kill {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let heirs: Vec<_> =
            self.taken_over_by.iter().map(|(node, shards)| format!("{shards} by {node}")).collect();
        writeln!(f, "  shards taken over     {}", heirs.join(", "))?;
        writeln!(
            f,
            "  etcd's leader         {}",
            if self.hosted_etcd_leader { "died with it" } else { "was elsewhere" }
        )?;
        writeln!(
            f,
            "  longest stall         UDP {} ms ({} ms before the kill), TCP {} ms with its retransmission timer",
            self.udp_stall_ms, self.calm_udp_stall_ms, self.tcp_stall_ms
        )?;
        writeln!(f, "  two copies again      within {} ms", self.two_copies_ms)?;
        write!(
            f,
            "  restarted             had its share back in {} ms; longest UDP stall meanwhile {} ms",
            self.rejoin_ms, self.rejoin_udp_stall_ms
        )
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Breaches { resets, changed_mappings, lost_flows, shared_ports, corrupted, leaked } =
            self.breaches;
        let flows = self.tcp_connections + self.udp_flows;
        writeln!(f, "In all:")?;
        writeln!(
            f,
            "  longest stall         UDP {} ms, TCP {} ms",
            self.longest_udp_stall_ms, self.longest_tcp_stall_ms
        )?;
        writeln!(f, "  connections reset     {resets} of {}", self.tcp_connections)?;
        writeln!(f, "  mappings changed      {changed_mappings} of {flows}")?;
        writeln!(
            f,
            "  flows lost            {lost_flows}, calling each from outside on its old address and port"
        )?;
        writeln!(f, "  ports shared          {shared_ports}")?;
        writeln!(f, "  strangers let in      {leaked}")?;
        write!(
            f,
            "  payload verified      {:.1} MB, {corrupted} messages damaged",
            self.bytes_verified as f64 / 1e6
        )
    }
}
