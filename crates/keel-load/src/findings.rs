//! From a record to figures, and from figures to the limits that were missed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::record::Slice;
use crate::survival::OVERLOAD_SHARE;
use crate::timeline::{BEFORE_FAULT, Phase, Timeline};
use crate::workload::HostileKind;
use crate::{Breaches, Conditions, Listing, MILLISECOND, Nanos, Record, Scenario, Survival, Verdict};

/// All that can be told from the traffic and the middlebox's listings.
#[derive(Clone, Debug, Serialize)]
pub struct Findings {
    /// Wrong answers.
    pub breaches: Breaches,
    /// The first hundred of each kind, in words.
    pub breach_examples: Vec<String>,
    /// Why the run says nothing about the middlebox's speed, if the generator was the one overloaded.
    pub void_because: Option<String>,
    /// The limits that some phase, or the sweep, missed.
    #[serde(skip)]
    pub missed: BTreeSet<&'static str>,
    /// Delivered.
    pub packets_per_s: f64,
    /// That became live.
    pub connections_per_s: f64,
    /// Delivered, as Ethernet frames.
    pub gbit_per_s: f64,
    /// On average.
    pub live_flows: u64,
    /// The [canaries](Scenario::add_canaries) that sent throughout. A run in which any did not misses `canaries`.
    pub canaries: usize,
    /// The worst of each figure over the phases.
    #[serde(flatten)]
    pub worst: PhaseFindings,
    /// Each phase's own.
    pub phases: Vec<PhaseFindings>,
    /// Packets that were delivered twice.
    pub duplicates: u64,
    /// Subscribers that had live flows on two external addresses at once.
    pub subscribers_on_several_addresses: u64,
    /// What became of the flows that were live after the load.
    #[serde(flatten)]
    pub survival: Survival,
    /// Flows that were open when the last phase ended, but did not pass the sweep. Most expired before their turn.
    pub flows_unswept: u64,
    /// Hostile packets sent, by kind.
    pub hostile_sent: BTreeMap<String, u64>,
    /// Packets of expired flows that were not sent, since an outage may have prolonged the flow. A run that withheld most
    /// has not shown that flows expire, and misses `expired_sent`.
    pub expired_withheld: u64,
    /// The run, step by step.
    #[serde(rename = "timeline")]
    pub points: Vec<Point>,
    /// When each outage began, in seconds from time 0, and its length.
    #[serde(skip)]
    outages_ms: Vec<(f64, f64)>,
    /// The same, counting only packets that were lost.
    #[serde(skip)]
    losses_ms: Vec<(f64, f64)>,
}

/// One part's own traffic from time 0 to the end, faults included. It shows which machine was the slow one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "they mean what they do in the findings")]
pub struct Overview {
    pub packets_per_s: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub loss: f64,
    pub generator_p99_ms: f64,
    pub dropped_by_generator: u64,
}

/// The figures that have limits.
#[derive(Clone, Copy, Debug, Default, Serialize)]
#[expect(missing_docs, reason = "these are the workload format's limits")]
pub struct PhaseFindings {
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub loss: f64,
    pub refused: f64,
    pub reordered: u64,
    pub outage_ms: f64,
    /// Like `outage_ms`, but a packet that was only late is no part of it. So it is never the longer of the two.
    pub longest_loss_ms: f64,
    /// The part of `p99_ms` that may be the generator's own lateness.
    pub generator_p99_ms: f64,
}

/// One step of the run. Nothing is left out of these, not even the moments around a fault.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Point {
    /// From time 0, so negative in the warm-up.
    pub at_s: f64,
    /// Delivered.
    pub packets_per_s: f64,
    /// Of the packets that were delivered.
    pub p50_ms: f64,
    /// Likewise.
    pub p99_ms: f64,
    /// As in the limit.
    pub loss: f64,
    /// As in the limit.
    pub refused: f64,
    /// At the end of the step.
    pub live_flows: u64,
}

impl Findings {
    /// The first of the `listings` began after every lane [had drained](crate::Lane::has_drained), and the second after
    /// every lane was done. `clock_error` is how far apart the clocks of the generator's machines may be.
    pub fn new(
        scenario: &Scenario,
        mut record: Record,
        listings: Option<[Listing; 2]>,
        clock_error: Nanos,
    ) -> Self {
        let conditions = Conditions::new(scenario, &record, clock_error);
        let verdict = Verdict::new(record.take_flows(), listings, &conditions);
        Self::with_verdict(scenario, record, verdict)
    }

    /// For a record whose flows have been taken out and judged.
    pub fn with_verdict(scenario: &Scenario, mut record: Record, verdict: Verdict) -> Self {
        let survival = verdict.enter_in(&mut record);
        let timeline = &scenario.timeline;
        let whole = total(&record, timeline, timeline.start..timeline.end, |_| true);
        let seconds = (timeline.end - timeline.start) as f64 / 1e9;
        let phases: Vec<_> =
            timeline.phases.iter().map(|phase| PhaseFindings::new(&record, timeline, phase)).collect();
        let mut missed: BTreeSet<_> =
            timeline.phases.iter().zip(&phases).flat_map(|(phase, found)| found.missed(phase)).collect();
        let worst = phases.iter().fold(PhaseFindings::default(), PhaseFindings::worse);
        missed.extend((survival.flows_with_probes_dropped > 0).then_some("probe_tries"));
        missed.extend((survival.flows_excused > survival.flows_swept).then_some("probes_answered"));
        missed.extend((record.canaries < scenario.canaries.len()).then_some("canaries"));
        let expired_sent = record.hostile.get(<&str>::from(HostileKind::Expired)).copied().unwrap_or(0);
        missed.extend((record.expired_withheld > expired_sent).then_some("expired_sent"));
        let points = points(&record, timeline);
        let live = points.iter().filter(|point| point.at_s >= 0.0).map(|point| point.live_flows);
        let outage = |(slice, &span)| {
            ((timeline.span_of(slice).start as f64 - timeline.start as f64) / 1e9, span as f64 / 1e6)
        };
        Self {
            outages_ms: record.outages.iter().enumerate().map(outage).collect(),
            losses_ms: record.losses.iter().enumerate().map(outage).collect(),
            breaches: record.breaches,
            void_because: void_because(&record, timeline, &whole, &phases),
            missed,
            packets_per_s: whole.delivered as f64 / seconds,
            connections_per_s: whole.opened as f64 / seconds,
            gbit_per_s: whole.delivered_bytes as f64 * 8.0 / seconds / 1e9,
            live_flows: live.clone().sum::<u64>() / live.count().max(1) as u64,
            canaries: record.canaries,
            worst,
            phases,
            duplicates: whole.duplicates,
            subscribers_on_several_addresses: record.subscribers_on_several_addresses,
            survival,
            flows_unswept: record.unswept,
            breach_examples: record.examples,
            hostile_sent: record.hostile,
            expired_withheld: record.expired_withheld,
            points,
        }
    }

    /// The longest outage that is due to a fault at `from_s`, if the next is at `to_s`: the second when it began, and its length in
    /// milliseconds.
    pub fn outage_between(&self, from_s: f64, to_s: f64) -> (f64, f64) {
        longest_between(&self.outages_ms, from_s, to_s)
    }

    /// The length of the same, counting only packets that were lost.
    pub fn longest_loss_ms_between(&self, from_s: f64, to_s: f64) -> f64 {
        longest_between(&self.losses_ms, from_s, to_s).1
    }
}

fn longest_between(spans_ms: &[(f64, f64)], from_s: f64, to_s: f64) -> (f64, f64) {
    let early = (BEFORE_FAULT + MILLISECOND) as f64 / 1e9;
    let between = spans_ms.iter().filter(|(at_s, _)| (from_s - early..to_s - early).contains(at_s));
    between.copied().max_by(|one, other| one.1.total_cmp(&other.1)).unwrap_or_default()
}

/// Lost flows lose their packets too, and can miss `loss` by themselves. That must not excuse them.
pub(crate) fn was_overloaded(scenario: &Scenario, record: &Record) -> bool {
    let timeline = &scenario.timeline;
    let loss = |phase: &Phase| (PhaseFindings::new(record, timeline, phase).loss, phase.limits.loss);
    let losses: Vec<_> = timeline.phases.iter().map(loss).collect();
    losses.iter().any(|(found, most)| found > most)
        && losses.iter().any(|&(found, _)| found >= OVERLOAD_SHARE)
}

impl Overview {
    /// Of a record that has not been merged with those of the other parts.
    pub fn new(scenario: &Scenario, record: &Record) -> Self {
        let timeline = &scenario.timeline;
        let whole = total(record, timeline, timeline.start..timeline.end, |_| true);
        Self {
            packets_per_s: whole.delivered as f64 * 1e9 / (timeline.end - timeline.start) as f64,
            p50_ms: whole.latency.millis_at(0.5),
            p99_ms: whole.latency.millis_at(0.99),
            loss: share(whole.lost, whole.followers),
            generator_p99_ms: whole.lag.millis_at(0.99),
            dropped_by_generator: record.dropped_by_generator,
        }
    }
}

impl PhaseFindings {
    fn new(record: &Record, timeline: &Timeline, phase: &Phase) -> Self {
        let unsplit = |span: &Range<Nanos>| timeline.split_until(span.start).is_none();
        let calm = |span: &Range<Nanos>| unsplit(span) && !timeline.is_near_fault(span.start);
        let steady = |span: &Range<Nanos>| {
            !record.changes.iter().any(|&(from, to)| from < span.end && span.start <= to)
        };
        let judged = total(record, timeline, phase.span.clone(), calm);
        let longest_ms = |spans: &[Nanos]| {
            slices(timeline, phase.span.clone(), unsplit).map(|slice| spans[slice]).max().unwrap_or(0) as f64
                / 1e6
        };
        Self {
            p50_ms: judged.latency.millis_at(0.5),
            p99_ms: judged.latency.millis_at(0.99),
            p999_ms: judged.latency.millis_at(0.999),
            loss: share(judged.lost, judged.followers),
            refused: share(judged.refused, judged.firsts),
            reordered: total(record, timeline, phase.span.clone(), |span| calm(span) && steady(span))
                .reordered,
            outage_ms: longest_ms(&record.outages),
            longest_loss_ms: longest_ms(&record.losses),
            generator_p99_ms: judged.lag.millis_at(0.99),
        }
    }

    fn missed(&self, phase: &Phase) -> impl Iterator<Item = &'static str> + use<> {
        let limits = phase.limits;
        let figures = [
            ("p99_ms", self.p99_ms, limits.p99_ms),
            ("loss", self.loss, limits.loss),
            ("refused", self.refused, limits.refused),
            ("outage_ms", self.outage_ms, limits.outage_ms),
            ("reordered", self.reordered as f64, limits.reordered),
        ];
        figures.into_iter().filter(|(_, found, most)| found > most).map(|(name, ..)| name)
    }

    fn worse(self, other: &Self) -> Self {
        Self {
            p50_ms: self.p50_ms.max(other.p50_ms),
            p99_ms: self.p99_ms.max(other.p99_ms),
            p999_ms: self.p999_ms.max(other.p999_ms),
            loss: self.loss.max(other.loss),
            refused: self.refused.max(other.refused),
            reordered: self.reordered.max(other.reordered),
            outage_ms: self.outage_ms.max(other.outage_ms),
            longest_loss_ms: self.longest_loss_ms.max(other.longest_loss_ms),
            generator_p99_ms: self.generator_p99_ms.max(other.generator_p99_ms),
        }
    }
}

/// A limit that the generator alone would have missed is not held against the middlebox. Nor is it passed.
fn void_because(
    record: &Record,
    timeline: &Timeline,
    whole: &Slice,
    phases: &[PhaseFindings],
) -> Option<String> {
    let behind = share(whole.sent_late, whole.sent) + share(record.unreached, timeline.end - timeline.start);
    if behind > 0.01 {
        return Some(format!("the generator fell behind on {:.1}% of its schedule", 100.0 * behind.min(1.0)));
    }
    timeline.phases.iter().zip(phases).find_map(|(phase, found)| {
        let (limits, dropped) = (phase.limits, record.dropped_by_generator);
        if found.generator_p99_ms > limits.p99_ms {
            Some(format!(
                "the generator itself was {} ms late at the 99th percentile",
                found.generator_p99_ms
            ))
        } else if found.loss > limits.loss && share(dropped, whole.sent) > limits.loss {
            Some(format!("the generator's own queues dropped {dropped} packets or trains"))
        } else {
            None
        }
    })
}

fn points(record: &Record, timeline: &Timeline) -> Vec<Point> {
    let mut live = 0;
    let point = |from: Nanos| {
        let to = timeline.end.min(from + timeline.step);
        let step = total(record, timeline, from..to, |_| true);
        live = (live + step.opened).saturating_sub(step.closed);
        Point {
            at_s: (from as f64 - timeline.start as f64) / 1e9,
            packets_per_s: step.delivered as f64 * 1e9 / (to - from) as f64,
            p50_ms: step.latency.millis_at(0.5),
            p99_ms: step.latency.millis_at(0.99),
            loss: share(step.lost, step.followers),
            refused: share(step.refused, step.firsts),
            live_flows: live,
        }
    };
    (0..timeline.end).step_by(timeline.step as usize).map(point).collect()
}

fn slices(
    timeline: &Timeline,
    span: Range<Nanos>,
    wanted: impl Fn(&Range<Nanos>) -> bool,
) -> impl Iterator<Item = usize> {
    (timeline.slice_at(span.start)..timeline.slice_at(span.end))
        .filter(move |&slice| wanted(&timeline.span_of(slice)))
}

fn total(
    record: &Record,
    timeline: &Timeline,
    span: Range<Nanos>,
    wanted: impl Fn(&Range<Nanos>) -> bool,
) -> Slice {
    let mut total = Slice::default();
    slices(timeline, span, wanted).for_each(|slice| total += record.slices[slice].clone());
    total
}

fn share(part: u64, whole: u64) -> f64 {
    part as f64 / whole.max(1) as f64
}
