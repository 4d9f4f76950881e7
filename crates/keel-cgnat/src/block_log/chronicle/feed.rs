//! One kind of event on its way to one collector, and the periods of it that the collector may lack.

use std::collections::BTreeMap;

use keel_functions::EventKind;
use serde::{Deserialize, Serialize};

use super::periods::{Period, Periods};
use crate::block_log::{HOUR_MS, timestamp};

/// Periods that are no further apart are kept as one, so that there are never many.
const JOINED_MS: u64 = 600_000;
/// For one feed. The last has all the remaining periods.
const WARNINGS: usize = 3;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Feed {
    pub kind: EventKind,
    /// That of one of `log.more_collectors`.
    pub collector: Option<String>,
}

impl Feed {
    /// That of `log.collector`.
    pub fn first(kind: EventKind) -> Self {
        Self { kind, collector: None }
    }

    pub(super) fn key(&self) -> String {
        let to = self.collector.as_ref().map(|name| format!("-to-{name}")).unwrap_or_default();
        format!("{}{to}", <&str>::from(self.kind))
    }

    pub fn words_for_collector(&self) -> String {
        let name = self.collector.as_ref().map(|name| format!(" `{name}`")).unwrap_or_default();
        format!("the collector{name}")
    }

    pub(super) fn warnings(&self, lacking: Periods) -> Vec<String> {
        let mut periods = Vec::from_iter(lacking.joined(HOUR_MS).iter());
        if let Some(&[_, end]) = periods.get(WARNINGS..).and_then(<[_]>::last) {
            periods.truncate(WARNINGS);
            periods[WARNINGS - 1][1] = end;
        }
        let (kind, collector) = (<&str>::from(self.kind), self.words_for_collector());
        let option = self.collector.as_ref().map(|name| format!(" --collector {name}")).unwrap_or_default();
        let warning = |period| {
            let [from, until] = in_seconds(period);
            format!(
                "{collector} may lack {kind} from {from} to {until}; run `keel resend --from {from} --until {until} --only {kind}{option}`"
            )
        };
        periods.into_iter().map(warning).collect()
    }
}

/// Widened to whole ones.
pub(crate) fn in_seconds([first, last]: Period) -> [jiff::Timestamp; 2] {
    [first / 1000, last.div_ceil(1000)].map(|seconds| timestamp(seconds.saturating_mul(1000)))
}

/// What one run of a node has found a collector to lack. Only that run adds to it, and anybody may take away what has been sent again.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Gaps {
    additions: u64,
    pub lacking: Periods,
    /// Those of which a disk has deleted some.
    pub deleted: Periods,
}

impl Gaps {
    pub fn add(&mut self, periods: &Periods, is_deleted: bool) {
        self.additions += 1;
        self.lacking = self.lacking.or(periods).joined(JOINED_MS);
        if is_deleted {
            self.deleted = self.deleted.or(periods).joined(JOINED_MS);
        }
    }

    pub fn fill(&mut self, period: Period) {
        (self.lacking, self.deleted) = (self.lacking.without(period), self.deleted.without(period));
    }

    /// A filling that did not know of the last addition counts for nothing, since it may have come before that.
    fn merge(&mut self, other: Self) {
        if other.additions > self.additions {
            *self = other;
        } else if other.additions == self.additions {
            (self.lacking, self.deleted) =
                (self.lacking.and(&other.lacking), self.deleted.and(&other.deleted));
        }
    }
}

/// What is known of one [`Feed`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Standing {
    /// By a number that each run draws.
    pub gaps: BTreeMap<u64, Gaps>,
    /// By the name of each node that sends from its own disk: all that it had at this time has been delivered.
    pub sent_ms: BTreeMap<String, u64>,
}

impl Standing {
    /// Returns whether the gaps have changed.
    pub fn merge(&mut self, other: Self) -> bool {
        let before = self.gaps.clone();
        other.gaps.into_iter().for_each(|(run, gaps)| self.gaps.entry(run).or_default().merge(gaps));
        for (node, time_ms) in other.sent_ms {
            super::advance(self.sent_ms.entry(node).or_default(), time_ms);
        }
        self.gaps != before
    }

    pub fn all(&self, of: fn(&Gaps) -> &Periods) -> Periods {
        self.gaps.values().flat_map(|gaps| of(gaps).iter()).collect()
    }
}
