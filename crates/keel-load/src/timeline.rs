//! When things happen in a run, and which packets the limits apply to.
//!
//! The run is cut into *slices*, none of which crosses the edge of a phase or of a fault's window. Lanes count
//! by slice, and every figure is later summed from those.

use std::ops::Range;

use crate::workload::{Action, Limits, Workload};
use crate::{MILLISECOND, Nanos, SECOND, nanos};

const SHORTEST_STEP: Nanos = 100 * MILLISECOND;
/// Enough for a plot, and a bound on the memory of a long run.
const MOST_STEPS: Nanos = 1200;
pub(crate) const BEFORE_FAULT: Nanos = 50 * MILLISECOND;
const AFTER_SPLIT: Nanos = 2 * SECOND;

#[derive(Clone, Debug)]
pub(crate) struct Phase {
    pub span: Range<Nanos>,
    pub load: f64,
    pub block: f64,
    pub limits: Limits,
}

#[derive(Clone, Debug)]
pub(crate) struct Timeline {
    pub start: Nanos,
    pub end: Nanos,
    pub phases: Vec<Phase>,
    /// Between two points of a plot.
    pub step: Nanos,
    /// Around each fault: latency, loss and refusals are not judged.
    faults: Vec<Range<Nanos>>,
    /// From a split until after its heal: no limit applies.
    splits: Vec<Range<Nanos>>,
    /// Where each slice begins. The last is the sweep, and has no end.
    edges: Vec<Nanos>,
}

impl Timeline {
    pub fn new(workload: &Workload, warmup_s: f64, seconds: Option<f64>) -> Self {
        let start = nanos(warmup_s);
        let cut_at = seconds.map_or(Nanos::MAX, |seconds| start + nanos(seconds));
        let (mut phases, mut end) = (Vec::new(), start);
        for phase in &workload.phases {
            let span = end..cut_at.min(end + nanos(phase.seconds));
            end = span.end;
            if !span.is_empty() {
                phases.push(Phase {
                    span,
                    load: phase.load,
                    block: phase.block,
                    limits: workload.limits_in(phase),
                });
            }
        }
        let step = (end / MOST_STEPS).next_multiple_of(SHORTEST_STEP).max(SHORTEST_STEP);
        let mut timeline = Self { start, end, phases, step, faults: vec![], splits: vec![], edges: vec![] };

        for (number, fault) in workload.faults.iter().enumerate() {
            let at = start + nanos(fault.at_s);
            let Some(phase) = timeline.phase_at(at) else { break };
            let from = at.saturating_sub(BEFORE_FAULT);
            timeline.faults.push(from..at.saturating_add(nanos(phase.limits.outage_ms / 1e3)));
            if fault.action == Action::Split {
                let heal = workload.faults[number..].iter().find(|later| later.action == Action::Heal);
                timeline.splits.push(from..heal.map_or(end, |heal| start + nanos(heal.at_s) + AFTER_SPLIT));
            }
        }
        let spans =
            timeline.phases.iter().map(|phase| &phase.span).chain(&timeline.faults).chain(&timeline.splits);
        let mut edges: Vec<_> =
            spans.flat_map(|span| [span.start, span.end]).chain((0..end).step_by(step as usize)).collect();
        edges.retain(|&edge| edge <= end);
        edges.sort_unstable();
        edges.dedup();
        Self { edges, ..timeline }
    }

    pub fn phase_at(&self, time: Nanos) -> Option<&Phase> {
        self.phases.iter().find(|phase| phase.span.contains(&time))
    }

    pub fn slices(&self) -> usize {
        self.edges.len()
    }

    pub fn slice_at(&self, time: Nanos) -> usize {
        self.edges.partition_point(|&edge| edge <= time) - 1
    }

    pub fn span_of(&self, slice: usize) -> Range<Nanos> {
        self.edges[slice]..self.edges.get(slice + 1).copied().unwrap_or(Nanos::MAX)
    }

    pub fn is_near_fault(&self, time: Nanos) -> bool {
        self.faults.iter().any(|window| window.contains(&time))
    }

    /// The end of the split that `time` falls in, if any.
    pub fn split_until(&self, time: Nanos) -> Option<Nanos> {
        self.splits.iter().find(|window| window.contains(&time)).map(|window| window.end)
    }
}
