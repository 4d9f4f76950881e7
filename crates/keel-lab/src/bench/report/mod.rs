//! A run's result. This is what `--json` prints.

pub mod html;
mod machines;
mod plot;
mod slices;
pub mod summary;
mod trace;

use std::collections::BTreeMap;
use std::time::Duration;

use keel_load::{Breaches, Findings, Nanos, SECOND, Scenario};
use serde::Serialize;

pub use self::machines::Machines;
pub use self::slices::{Bundles, Limits, LostSlice, Machine, Slices};
use self::trace::Trace;
use super::cores;
use super::observed::Observed;
use super::options::{Options, Steering, SubjectKind};
use super::watch::Sample;
use crate::cluster::CardKind;

/// A node was last heard no longer than this before the fault that silenced it.
const LAST_HEARD_WITHIN: Nanos = SECOND / 10;

#[derive(Debug, Serialize)]
pub struct Report {
    pub pass: bool,
    pub void: bool,
    pub missed: Vec<&'static str>,
    pub workload: String,
    pub subject: SubjectKind,
    pub nodes: usize,
    pub workers: usize,
    pub scale: f64,
    pub pace: f64,
    pub seed: u64,
    pub wire: &'static str,
    /// Whether the routers sent VXLAN one datagram at a time.
    pub single_datagrams: bool,
    /// What was added to each frame's way from node to node.
    pub delay_us: u64,
    /// Whether the subject sent many datagrams in one call, which costs far less for each than one to a call.
    pub batched_sends: bool,
    /// Whether the subject left TCP's checksums to the lab's cards.
    pub checksum_offload: bool,
    /// The model and number of the CPUs that this machine gave to the run.
    pub cpu: String,
    /// Null for a lab on one machine.
    pub machines: Option<Machines>,
    pub steering: Steering,
    /// Null unless the nodes are on rings.
    pub card: Option<CardKind>,
    pub warmup_s: f64,
    pub seconds: f64,
    /// Whether `--seconds` ended the run before its last phase did.
    pub cut_short: bool,
    /// What a 64-byte frame was grown to, to hold its tag.
    pub smallest_frame_bytes: u16,
    pub generator_threads: usize,
    #[serde(flatten)]
    pub traffic: Findings,
    /// These are null where the subject cannot be measured, or has no such thing.
    pub cores: Option<f64>,
    /// The most that any one node, with its etcd member, used in any one second after the warm-up.
    pub cores_peak: Option<f64>,
    pub packets_per_core_s: Option<f64>,
    pub resident_bytes: Option<u64>,
    /// The median in each quarter of the run, which shows a leak and hides a node that is down for a moment.
    pub resident_bytes_by_quarter: Option<[u64; 4]>,
    pub bytes_per_flow_copy: Option<f64>,
    pub replication_bytes_per_packet: Option<f64>,
    pub hand_off_bytes_per_packet: Option<f64>,
    /// The share of the packets from the routers that reached a worker other than their shard's.
    pub passed_between_workers: Option<f64>,
    /// Of the worst fault.
    pub reprotect_s: f64,
    pub false_failovers: usize,
    /// Packets that a node took, and neither sent nor counted as dropped, from the warm-up to the sweep. A run with any fails.
    pub packets_unaccounted: u64,
    pub faults: Vec<FaultReport>,
    /// After a run on one machine: the processes that had exited, each with the end of its log, and the subject's warnings.
    pub troubles: Vec<String>,
    /// After a run on one machine: some flows whose probes went unanswered, each with what the subject says it would do with one.
    pub silent_flows: Vec<String>,
    /// The subject's own, summed over its nodes, from time 0 to the end.
    pub counters: BTreeMap<String, u64>,
    /// For plots: seconds from time 0, the share of state that was unprotected, and resident memory.
    #[serde(skip)]
    pub health: Vec<(f64, Option<f64>, u64)>,
}

#[derive(Debug, Serialize)]
pub struct FaultReport {
    pub at_s: f64,
    pub what: String,
    /// The longest that began between this fault and the next.
    pub outage_ms: f64,
    /// The same, counting only packets that were lost, and not those that were late.
    pub longest_loss_ms: f64,
    /// Until the subject said that all its state was on two nodes. If it never did, until the run ended.
    pub reprotect_s: f64,
    pub reprotected: bool,
    pub trace: Trace,
}

impl Report {
    pub fn new(options: &Options, scenario: &Scenario, traffic: Findings, observed: &Observed) -> Self {
        let since_start = |time: Nanos| (time as f64 - scenario.start() as f64) / 1e9;
        let seconds = since_start(scenario.end());
        let nearest = |time: Nanos| {
            observed.samples.iter().min_by_key(|sample| sample.asked_at.abs_diff(time)).cloned()
        };
        let (first, last) =
            (nearest(scenario.start()).unwrap_or_default(), nearest(scenario.end()).unwrap_or_default());
        let sampled_s = (last.asked_at - first.asked_at) as f64 / 1e9;
        let cores = Some((last.cpu() - first.cpu()).as_secs_f64() / sampled_s).filter(|cores| *cores > 0.0);
        let measured = observed.samples.iter().filter(|sample| (first.at..=last.at).contains(&sample.at));
        let measured: Vec<_> = measured.collect();
        let memory: Vec<_> = measured.iter().map(|sample| sample.resident_bytes).collect();
        let resident_bytes = memory.iter().copied().max().filter(|bytes| *bytes > 0);
        let copies = if last.unprotected.is_some() { 2 } else { 1 };
        let grown =
            |(name, count): (&String, &u64)| (name.clone(), count - first.counters.get(name).unwrap_or(&0));
        let counters: BTreeMap<_, _> =
            last.counters.iter().map(grown).filter(|(_, count)| *count > 0).collect();
        let per_packet =
            |name| counters.get(name).map(|&bytes| bytes as f64 / sampled_s / traffic.packets_per_s);

        let mut missed = traffic.missed.clone();
        let mut faults = Vec::new();
        for (number, fault) in observed.faults.iter().enumerate() {
            let next = observed.faults.get(number + 1).map_or(Nanos::MAX, |next| next.at);
            let (counts_from, limit_s) = scenario.reprotection_due(fault.at);
            let (protected_at, reprotected) = observed.protected_again(fault.at, next);
            let reprotect_s = protected_at.saturating_sub(counts_from) as f64 / 1e9;
            missed.extend((reprotect_s > limit_s).then_some("reprotect_s"));
            let (began_s, outage_ms) = traffic.outage_between(since_start(fault.at), since_start(next));
            let began = (scenario.start() as f64 + began_s * 1e9) as Nanos;
            let outage = (outage_ms > 0.0).then(|| began..began + (outage_ms * 1e6) as Nanos);
            let is_ours = |at: Nanos| (fault.at..next).contains(&(at + LAST_HEARD_WITHIN));
            let silences = Vec::from_iter(observed.silences.iter().filter(|it| is_ours(it.last_heard)));
            faults.push(FaultReport {
                at_s: since_start(fault.at),
                what: fault.to_string(),
                outage_ms,
                longest_loss_ms: traffic.longest_loss_ms_between(since_start(fault.at), since_start(next)),
                reprotect_s,
                reprotected,
                trace: Trace::new(scenario.start(), outage, &observed.samples, &silences),
            });
        }
        let false_failovers = observed.false_failovers(options.nodes.into());
        missed.extend((false_failovers > 0).then_some("false_failovers"));
        let counted = observed.samples.last().and_then(|sample| sample.counters.get("packets_unaccounted"));
        let packets_unaccounted = counted.copied().unwrap_or(0);
        let void = traffic.void_because.is_some();
        Self {
            pass: !void && missed.is_empty() && !has_failed(&traffic) && packets_unaccounted == 0,
            void,
            missed: missed.into_iter().collect(),
            workload: options.file.file_name().unwrap_or_default().to_string_lossy().into_owned(),
            subject: options.subject,
            nodes: options.nodes.into(),
            workers: options.workers.into(),
            scale: options.scale,
            pace: scenario.parameters.pace,
            seed: options.seed,
            wire: options.wire.name(),
            single_datagrams: options.single_datagrams,
            delay_us: Duration::from(options.delay).as_micros() as u64,
            batched_sends: options.batches_sends(),
            checksum_offload: options.offloads_checksums(),
            cpu: cores::describe(),
            machines: None,
            steering: options.steering,
            card: options.wire.has_rings().then(|| match options.subject {
                SubjectKind::Keel | SubjectKind::Unreplicated => options.card.unwrap_or(CardKind::Lanes),
                _ => CardKind::Hash,
            }),
            warmup_s: scenario.start() as f64 / 1e9,
            seconds,
            cut_short: scenario.is_cut_short(),
            smallest_frame_bytes: keel_load::frame::SYN_LEN + keel_load::frame::ETHERNET_BYTES,
            generator_threads: observed.lanes,
            cores,
            cores_peak: peak_cores(&measured),
            packets_per_core_s: cores.map(|cores| traffic.packets_per_s / cores),
            resident_bytes,
            resident_bytes_by_quarter: resident_bytes.map(|_| medians_by_quarter(&memory)),
            bytes_per_flow_copy: resident_bytes
                .map(|bytes| bytes as f64 / (copies * traffic.live_flows.max(1)) as f64),
            replication_bytes_per_packet: per_packet("log_bytes"),
            // With `direct` steering there may be none to count.
            hand_off_bytes_per_packet: per_packet("hand_off_bytes").or(per_packet("log_bytes").map(|_| 0.0)),
            passed_between_workers: counters.get("packets_in").map(|&all| {
                counters
                    .get("packets_passed_between_workers")
                    .map_or(0.0, |&passed| passed as f64 / all as f64)
            }),
            reprotect_s: faults.iter().map(|fault| fault.reprotect_s).fold(0.0, f64::max),
            false_failovers,
            packets_unaccounted,
            faults,
            troubles: Vec::new(),
            silent_flows: Vec::new(),
            counters,
            health: observed
                .samples
                .iter()
                .map(|sample| (since_start(sample.at), sample.unprotected, sample.resident_bytes))
                .collect(),
            traffic,
        }
    }

    /// As JSON that is small enough to keep.
    pub fn without_timeline(&self) -> serde_json::Result<String> {
        let mut json = serde_json::to_value(self)?;
        json.as_object_mut().expect("a report is a struct").remove("timeline");
        Ok(format!("{json:#}\n"))
    }

    /// Whether there was a breach, or may have been one, or a packet vanished.
    pub fn has_failed(&self) -> bool {
        has_failed(&self.traffic) || self.packets_unaccounted > 0
    }
}

fn has_failed(traffic: &Findings) -> bool {
    traffic.breaches != Breaches::default() || traffic.survival.flows_unjudged > 0
}

/// The most cores that one node used between two samples a second apart.
fn peak_cores(samples: &[&Sample]) -> Option<f64> {
    let in_second_after = |(at, first): (usize, &&Sample)| {
        let last = samples[at..].iter().find(|later| later.asked_at >= first.asked_at + SECOND)?;
        let most = first.cpu_by_node.iter().zip(&last.cpu_by_node).map(|(from, to)| *to - *from).max()?;
        Some(most.as_nanos() as f64 / (last.asked_at - first.asked_at) as f64)
    };
    samples.iter().enumerate().filter_map(in_second_after).reduce(f64::max).filter(|cores| *cores > 0.0)
}

/// `series` must not be empty.
fn medians_by_quarter(series: &[u64]) -> [u64; 4] {
    std::array::from_fn(|quarter| {
        let mut part =
            series[quarter * series.len() / 4..((quarter + 1) * series.len()).div_ceil(4)].to_vec();
        part.sort_unstable();
        part[part.len() / 2]
    })
}
