//! What an outage waited behind, as far as the subject's own accounts show it.

use std::collections::BTreeMap;
use std::ops::Range;

use keel_load::Nanos;
use serde::Serialize;

use crate::bench::subject::Silence;
use crate::bench::watch::Sample;

/// Of the time from one fault to the next.
#[derive(Debug, Serialize)]
pub struct Trace {
    /// When its longest outage began, in seconds from time 0. One that began well after the fault has another cause, such as a planned move.
    pub outage_began_s: Option<f64>,
    /// Whether state changed hands between the two looks at the subject that enclose that outage.
    pub map_changed: bool,
    /// By node and reason, what was dropped between those. Each look is a fifth of a second from the next.
    pub drops: BTreeMap<usize, BTreeMap<String, u64>>,
    /// Each time that a node was missed.
    pub silences: Vec<SilenceReport>,
}

#[derive(Debug, Serialize)]
pub struct SilenceReport {
    pub node: String,
    /// From time 0.
    pub last_heard_s: f64,
    /// The steps of `keel events`, in milliseconds from then.
    pub steps_ms: BTreeMap<String, f64>,
}

impl Trace {
    /// `start` is time 0.
    pub fn new(
        start: Nanos,
        outage: Option<Range<Nanos>>,
        samples: &[Sample],
        silences: &[&Silence],
    ) -> Self {
        let since_start = |time: Nanos| (time as f64 - start as f64) / 1e9;
        let around = outage.as_ref().and_then(|outage| {
            let before = samples.iter().rfind(|sample| sample.at <= outage.start)?;
            Some((before, samples.iter().find(|sample| sample.asked_at >= outage.end).or(samples.last())?))
        });
        let mut drops = BTreeMap::<_, BTreeMap<_, _>>::new();
        if let Some((before, after)) = around {
            for (key @ (node, reason), count) in &after.drops {
                let gained = count - before.drops.get(key).unwrap_or(&0);
                if gained > 0 {
                    drops.entry(*node).or_default().insert(reason.clone(), gained);
                }
            }
        }
        let report = |silence: &&Silence| SilenceReport {
            node: silence.node.clone(),
            last_heard_s: since_start(silence.last_heard),
            steps_ms: silence.steps_ms.clone(),
        };
        Self {
            outage_began_s: outage.map(|outage| since_start(outage.start)),
            map_changed: around.is_some_and(|(before, after)| before.layout != after.layout),
            drops,
            silences: silences.iter().map(report).collect(),
        }
    }

    /// For people. Each node's drops are its commonest two.
    pub fn lines(&self) -> impl Iterator<Item = String> {
        let silences = self.silences.iter().map(|SilenceReport { node, last_heard_s, steps_ms }| {
            let mut steps = Vec::from_iter(steps_ms);
            steps.sort_by(|one, other| one.1.total_cmp(other.1));
            let steps = steps.iter().map(|(step, ms)| format!("{} {ms:.0}", step.replace('_', " ")));
            format!(
                "{node} was last heard at {last_heard_s:.3} s; then, in ms: {}",
                Vec::from_iter(steps).join(", ")
            )
        });
        let outage = self.outage_began_s.map(|at_s| {
            let of_node = |(node, drops): (&usize, &BTreeMap<String, u64>)| {
                let mut drops = Vec::from_iter(drops);
                drops.sort_by_key(|&(_, &count)| std::cmp::Reverse(count));
                let commonest = drops.iter().take(2).map(|(reason, count)| format!("{count} {reason}"));
                format!("; n{node} dropped {}", Vec::from_iter(commonest).join(", "))
            };
            let map = if self.map_changed { "as the map changed" } else { "with no change of the map" };
            format!(
                "the outage began at about {at_s:.1} s, {map}{}",
                String::from_iter(self.drops.iter().map(of_node))
            )
        });
        silences.chain(outage)
    }
}

#[cfg(test)]
mod tests {
    use keel_load::MILLISECOND;

    use super::*;

    #[test]
    fn it_has_what_was_dropped_between_the_looks_that_enclose_the_outage() {
        let sample = |(ms, layout, stale): (u64, u64, u64)| Sample {
            asked_at: ms * MILLISECOND,
            at: (ms + 10) * MILLISECOND,
            layout,
            drops: [((0, "shed".to_owned()), 5), ((2, "stale".to_owned()), stale)].into(),
            ..Sample::default()
        };
        let samples = [(0, 1, 1), (200, 1, 10), (400, 1, 100), (600, 2, 1000), (800, 3, 10_000)].map(sample);
        let steps_ms = [("confirmed".to_owned(), 26.0), ("suspected".to_owned(), 25.0)].into();
        let silence = Silence { node: "n1".to_owned(), last_heard: 295 * MILLISECOND, steps_ms };
        let trace =
            Trace::new(100 * MILLISECOND, Some(300 * MILLISECOND..500 * MILLISECOND), &samples, &[&silence]);
        assert_eq!(
            Vec::from_iter(trace.lines()),
            [
                "n1 was last heard at 0.195 s; then, in ms: suspected 25, confirmed 26",
                "the outage began at about 0.2 s, as the map changed; n2 dropped 990 stale"
            ]
        );
    }
}
