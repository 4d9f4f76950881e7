//! A report in words.

use std::collections::BTreeMap;
use std::fmt::Write;

use keel_load::Breaches;

use super::{Report, Slices};
use crate::bench::options::SubjectKind;

/// Of each kind of breach. The JSON has more.
const EXAMPLES: usize = 3;

/// One line.
pub fn verdict(report: &Report) -> String {
    match &report.traffic.void_because {
        _ if report.traffic.breaches != Breaches::default() => {
            let kinds = report.traffic.breaches.found().map(|(kind, count)| format!("{count} {kind}"));
            format!("FAILED with a breach: {}", Vec::from_iter(kinds).join(", "))
        }
        _ if report.packets_unaccounted > 0 => {
            format!("FAILED: {} packets were neither sent nor counted as dropped", report.packets_unaccounted)
        }
        _ if report.has_failed() => {
            format!("FAILED: {} flows unjudged", report.traffic.survival.flows_unjudged)
        }
        Some(reason) => format!("VOID: {reason}"),
        None if report.pass => "PASSED".to_owned(),
        None => format!("MISSED {}", report.missed.join(", ")),
    }
}

/// What was run.
pub fn title(report: &Report) -> String {
    let Report {
        workload,
        subject,
        nodes,
        workers,
        steering,
        wire,
        scale,
        pace,
        seed,
        warmup_s,
        seconds,
        ..
    } = report;
    let cut = if report.cut_short { " (cut short)" } else { "" };
    let what = match subject {
        SubjectKind::Peer => {
            format!(
                "the peer, a pair with the traffic of {nodes} nodes, {workers} CPUs forwarding, on {wire}"
            )
        }
        SubjectKind::Other => {
            format!("another NAT with the traffic of {nodes} nodes, {workers} workers, on {wire}")
        }
        _ => format!("{subject:?}, {nodes} nodes × {workers} workers, {steering:?} on {wire}").to_lowercase(),
    };
    format!(
        "{workload} through {what}; scale {scale}, pace {pace}, seed {seed}; {warmup_s} s warm-up, {seconds} s{cut}"
    )
}

/// Each figure's label, and the figure.
pub fn rows(report: &Report) -> Vec<(String, String)> {
    let (traffic, worst, survival) = (&report.traffic, &report.traffic.worst, &report.traffic.survival);
    let mut rows = Vec::new();
    let mut row = |label: &str, figure: String| rows.push((label.to_owned(), figure));
    let breaches = serde_json::to_value(traffic.breaches).unwrap_or_default();
    let breaches = breaches
        .as_object()
        .into_iter()
        .flatten()
        .map(|(kind, count)| format!("{count} {}", kind.replace('_', " ")));
    row("breaches", breaches.collect::<Vec<_>>().join(", "));
    let mut shown = BTreeMap::<_, usize>::new();
    for example in &traffic.breach_examples {
        let of_kind = shown.entry(example.split(':').next()).or_default();
        *of_kind += 1;
        if *of_kind <= EXAMPLES {
            row("", example.clone());
        }
    }
    report.silent_flows.iter().take(EXAMPLES).for_each(|flow| row("silent", flow.clone()));
    if survival.lost_flows_still_listed > 0 {
        row(
            "",
            format!(
                "{} of the lost flows are still listed, so only their probes showed it",
                survival.lost_flows_still_listed
            ),
        );
    }
    row(
        "delivered",
        format!(
            "{:.3} M packets/s, {:.0} connections/s, {:.2} Gbit/s, {} live flows",
            traffic.packets_per_s / 1e6,
            traffic.connections_per_s,
            traffic.gbit_per_s,
            traffic.live_flows
        ),
    );
    row(
        "latency",
        format!(
            "p50 {} ms, p99 {} ms, p99.9 {} ms (the generator's own p99: {} ms)",
            worst.p50_ms, worst.p99_ms, worst.p999_ms, worst.generator_p99_ms
        ),
    );
    row(
        "packets",
        format!(
            "{:.5}% lost, {:.5}% of flows refused, {} reordered, {} duplicated, longest outage {:.0} ms, longest loss {:.0} ms",
            100.0 * worst.loss,
            100.0 * worst.refused,
            worst.reordered,
            traffic.duplicates,
            worst.outage_ms,
            worst.longest_loss_ms
        ),
    );
    for fault in &report.faults {
        let copies = if fault.reprotected { "two copies after" } else { "still unprotected after" };
        row(
            &format!("at {} s", fault.at_s),
            format!(
                "{}: outage {:.0} ms, longest loss {:.0} ms, {copies} {:.1} s",
                fault.what, fault.outage_ms, fault.longest_loss_ms, fault.reprotect_s
            ),
        );
        fault.trace.lines().for_each(|line| row("", line));
    }
    row("failovers", format!("{} with no fault", report.false_failovers));
    if let (Some(cores), Some(bytes), Some(each)) =
        (report.cores, report.resident_bytes, report.bytes_per_flow_copy)
    {
        let peak =
            report.cores_peak.map_or(String::new(), |peak| format!(" ({peak:.2} at most on one node)"));
        row(
            "cost",
            format!(
                "{cores:.2} cores{peak}, {} MB, {each:.0} bytes for each copy of a flow",
                bytes / 1_000_000
            ),
        );
    }
    if let Some(quarters) = report.resident_bytes_by_quarter {
        let megabytes = quarters.map(|bytes| (bytes / 1_000_000).to_string());
        row("memory", format!("{} MB: the median in each quarter of the run", megabytes.join(", ")));
    }
    if let Some(log) = report.replication_bytes_per_packet {
        let hand_off = report.hand_off_bytes_per_packet.unwrap_or(0.0);
        row(
            "between nodes",
            format!("{log:.1} bytes of replication and {hand_off:.1} of hand-off for each packet"),
        );
    }
    if let Some(passed) = report.passed_between_workers.filter(|_| report.workers > 1) {
        row("between workers", format!("{:.2}% of packets were passed", 100.0 * passed));
    }
    let drops = report
        .counters
        .iter()
        .filter_map(|(name, count)| Some(format!("{count} {}", name.strip_prefix("drop_")?)));
    row("its own drops", drops.collect::<Vec<_>>().join(", "));
    let hostile = traffic.hostile_sent.iter().map(|(kind, count)| format!("{count} {kind}"));
    let withheld =
        (traffic.expired_withheld > 0).then(|| format!("and {} expired withheld", traffic.expired_withheld));
    row("hostile sent", hostile.chain(withheld).collect::<Vec<_>>().join(", "));
    let listed = survival
        .listing_s
        .map_or(String::new(), |seconds| format!("{} listed in {seconds:.1} s, ", survival.flows_listed));
    row(
        "flows",
        format!(
            "{listed}{} probed and {} not, {} with three probes dropped, {} unjudged",
            survival.flows_swept,
            traffic.flows_unswept,
            survival.flows_with_probes_dropped,
            survival.flows_unjudged
        ),
    );
    survival.unjudged_example.iter().for_each(|example| row("", example.clone()));
    if survival.flows_stalled > 0 {
        row(
            "",
            format!("{} of the unjudged flows were in shards that forwarded nothing", survival.flows_stalled),
        );
    }
    report.troubles.iter().for_each(|trouble| row("at the end", trouble.clone()));
    row("subscribers", format!("{} on several addresses", traffic.subscribers_on_several_addresses));
    row(
        "generator",
        format!(
            "{} threads, 64-byte frames grown to {}",
            report.generator_threads, report.smallest_frame_bytes
        ),
    );
    row("measured on", format!("{}; {}", report.cpu, wire(report)));
    report.machines.iter().for_each(|machines| row("machines", machines.to_string()));
    rows.extend(report.machines.iter().flat_map(|machines| &machines.slices).flat_map(Slices::rows));
    rows.retain(|(_, figure)| !figure.is_empty());
    rows
}

/// The wire, with what bears on its cost.
fn wire(report: &Report) -> String {
    let sends = if report.batched_sends { "many datagrams to a send" } else { "one datagram to a send" };
    let offload = if report.checksum_offload { " with checksum offload" } else { "" };
    match report.wire {
        wire if report.delay_us > 0 => {
            format!("{wire}{offload}, with {} µs added between nodes", report.delay_us)
        }
        wire @ ("memif" | "dpdk") => format!("{wire}{offload}"),
        wire if report.single_datagrams => {
            format!("{wire} in single datagrams from the routers, with {sends}")
        }
        wire => format!("{wire} with {sends}"),
    }
}

/// The whole report. Its last line is the project's number.
pub fn text(report: &Report) -> String {
    let mut text = format!("{}\n\n", title(report));
    rows(report).iter().for_each(|(label, figure)| _ = writeln!(text, "  {label:14} {figure}"));
    let _ = write!(text, "\n{}", verdict(report));
    if let Some(number) = report.packets_per_core_s {
        let protected = if report.subject == SubjectKind::Keel { "protected " } else { "" };
        let _ = write!(text, "\n{number:.0} {protected}packets/s/core");
    }
    text
}
