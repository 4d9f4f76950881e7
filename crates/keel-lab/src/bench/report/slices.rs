//! What the report of a run with a slice of the generator beside each node adds.

use keel_load::net::PathFindings;
use keel_load::{Overview, Scenario};
use serde::Serialize;

#[derive(Debug, Serialize)]
pub struct Slices {
    /// The bare network's round trips and loss, with the nodes idle, and from time 0 to the end of the load.
    pub network_before: PathFindings,
    pub network_under_load: PathFindings,
    /// As they were stated before the run, from the probes of `network_before`.
    pub limits: Limits,
    pub bundles: Bundles,
    /// How often a slice stopped routing to a node because the hellos from that machine had stopped. A destroyed machine
    /// accounts for one at each other slice. Any more are the network's doing, or a stalled machine's.
    pub hello_timeouts: u64,
    /// Of any shard's flows after the load, the least share that other machines than its home drove.
    pub least_witness_share: Option<f64>,
    pub lost: Vec<LostSlice>,
    /// By node.
    pub each: Vec<Machine>,
}

/// The limits of the run, where a phase has none of its own.
#[derive(Debug, Serialize)]
pub struct Limits {
    pub p99_ms: f64,
    pub loss: f64,
    pub refused: f64,
    pub outage_ms: f64,
}

/// In the whole run, the warm-up and the sweep included. The packets in a lost one count as lost by the nodes.
#[derive(Debug, Default, Serialize)]
pub struct Bundles {
    pub sent: u64,
    pub bytes: u64,
    pub lost: u64,
}

#[derive(Debug, Serialize)]
pub struct LostSlice {
    pub part: usize,
    /// By the workload. Otherwise its flows are also unjudged.
    pub was_destroyed: bool,
    /// When the workload was to do that.
    pub destroyed_s: Option<f64>,
    pub last_heard_s: f64,
    /// The live flows that it had then. Nothing is known of what became of them.
    pub flows_abandoned: u64,
    /// Flows of its node's shards that other slices drove, and that were live after the load. These were judged.
    pub witness_flows: u64,
    /// Those of its node's shards that had none, and of which nothing is known.
    pub shards_without_witness: usize,
}

/// One machine, from time 0 to the end of the load, or until it was lost.
#[derive(Debug, Serialize)]
pub struct Machine {
    pub cpu: String,
    /// These three are of the node and its member of etcd.
    pub cores: f64,
    pub cores_peak: Option<f64>,
    pub resident_bytes: Option<u64>,
    pub generator_threads: usize,
    pub generator_cores: f64,
    /// Of everything on it, and so of the network's software too.
    pub machine_cores: f64,
    /// To the other machines, by the node, etcd and the slice together. The peak is over one second.
    pub bytes_sent_per_s: f64,
    pub bytes_sent_per_s_peak: Option<f64>,
    pub packets_sent_per_s: f64,
    /// These two are null if its slice was lost.
    pub traffic: Option<Overview>,
    pub network: Option<PathFindings>,
}

impl Limits {
    pub fn of(scenario: &Scenario) -> Self {
        let limits = scenario.workload.limits;
        Self {
            p99_ms: limits.p99_ms,
            loss: limits.loss,
            refused: limits.refused,
            outage_ms: limits.outage_ms,
        }
    }
}

impl std::fmt::Display for Limits {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { p99_ms, loss, refused, outage_ms } = self;
        let (loss, refused) = (100.0 * loss, 100.0 * refused);
        write!(f, "p99 {p99_ms:.1} ms, {loss:.4}% lost, {refused:.4}% refused, outage {outage_ms} ms")
    }
}

impl Slices {
    /// Each figure's label, and the figure.
    pub fn rows(&self) -> Vec<(String, String)> {
        let Bundles { sent, bytes, lost } = self.bundles;
        let witnesses = |share: f64| format!("at least {:.1}% of every shard's flows", 100.0 * share);
        let rows = [
            ("bare network", format!("before the run: {}", self.network_before)),
            ("", format!("under load: {}", self.network_under_load)),
            ("limits", self.limits.to_string()),
            (
                "between slices",
                format!(
                    "{sent} bundles, {} MB, {lost} lost; {} hello timeouts",
                    bytes / 1_000_000,
                    self.hello_timeouts
                ),
            ),
            ("witnesses", self.least_witness_share.map(witnesses).unwrap_or_default()),
        ];
        let lost = self.lost.iter().map(|slice| ("lost slice", slice.to_string()));
        let rows = rows.into_iter().chain(lost).map(|(label, figure)| (label.to_owned(), figure));
        rows.chain(self.each.iter().enumerate().map(|(node, it)| (format!("n{node}"), it.to_string())))
            .collect()
    }
}

impl std::fmt::Display for LostSlice {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { part, last_heard_s, flows_abandoned, witness_flows, .. } = self;
        write!(
            f,
            "{part}, last heard at {last_heard_s:.1} s: its {flows_abandoned} flows are in no other figure; "
        )?;
        write!(f, "{witness_flows} witnesses in its shards were live after the load")
    }
}

impl std::fmt::Display for Machine {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { cores, generator_cores, machine_cores, .. } = self;
        let megabytes = self.resident_bytes.unwrap_or(0) / 1_000_000;
        write!(
            f,
            "{cores:.2} cores, {megabytes} MB; its slice {generator_cores:.2} cores, the machine {machine_cores:.2}"
        )?;
        let peak = self.bytes_sent_per_s_peak.unwrap_or(0.0);
        write!(f, "; sent {:.0} MB/s, at most {:.0}", self.bytes_sent_per_s / 1e6, peak / 1e6)?;
        let Some((traffic, network)) = self.traffic.zip(self.network) else { return Ok(()) };
        let Overview { p99_ms, loss, generator_p99_ms, .. } = traffic;
        write!(f, "; {:.4}% lost; p99 {p99_ms:.1} ms, ", 100.0 * loss)?;
        write!(f, "the generator's {generator_p99_ms:.1}, the network's {:.1}", network.p99_ms)
    }
}
