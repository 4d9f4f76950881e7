//! Judges ports and survival, which can be done only when the run is over.
//!
//! Eighty million flows are too many for one machine to list and compare in time. So the flows of all the records can be
//! [dealt](Record::deal_flows) to several judges, by shard, and the [`Verdict`]s added up. That changes no result: a
//! judge gets every holder of its ports, whichever part saw them, and the [`Conditions`] of the whole run.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::survival::Drops;
use crate::{FlowKey, Listing, Nanos, Record, Scenario, Survival};

/// What a judge has to know of the whole run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Conditions {
    pub(crate) drops: Drops,
    pub(crate) stalls: Vec<Range<Nanos>>,
    /// The load itself lost packets to overload.
    pub(crate) overloaded: bool,
    pub(crate) clock_error: Nanos,
}

impl Conditions {
    /// `record` is that of all the parts, with or without its flows. `clock_error` is how far apart their clocks may be.
    pub fn new(scenario: &Scenario, record: &Record, clock_error: Nanos) -> Self {
        Self {
            drops: record.drops.clone(),
            stalls: record.stalls.clone(),
            overloaded: crate::findings::was_overloaded(scenario, record),
            clock_error,
        }
    }
}

/// What became of some flows.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Verdict {
    /// It has nothing but breaches and their examples.
    record: Record,
    survival: Survival,
    /// These two are kept beside `survival`, which leaves them out when it is serialized.
    lost: Vec<FlowKey>,
    unjudged: Vec<FlowKey>,
}

impl Verdict {
    /// The `listings` must cover the shards of the `flows`. A middlebox that keeps no flows has none.
    pub fn new(mut flows: Record, listings: Option<[Listing; 2]>, conditions: &Conditions) -> Self {
        flows.check_ports(conditions.clock_error);
        let mut survival = Survival::judge(&mut flows, listings, conditions);
        Self {
            record: Record { breaches: flows.breaches, examples: flows.examples, ..Record::default() },
            lost: std::mem::take(&mut survival.lost),
            unjudged: std::mem::take(&mut survival.unjudged),
            survival,
        }
    }

    /// Adds another judge's.
    pub fn merge(&mut self, other: Self) {
        self.record.merge(other.record);
        self.lost.extend(other.lost);
        self.unjudged.extend(other.unjudged);
        let (ours, theirs) = (&mut self.survival, other.survival);
        ours.flows_listed += theirs.flows_listed;
        ours.flows_excused += theirs.flows_excused;
        ours.flows_unjudged += theirs.flows_unjudged;
        ours.flows_stalled += theirs.flows_stalled;
        ours.flows_swept += theirs.flows_swept;
        ours.flows_with_probes_dropped += theirs.flows_with_probes_dropped;
        ours.lost_flows_still_listed += theirs.lost_flows_still_listed;
        ours.unjudged_example = ours.unjudged_example.take().or(theirs.unjudged_example);
        ours.listing_s = ours.listing_s.into_iter().chain(theirs.listing_s).reduce(f64::max);
    }

    /// Adds its breaches to the `record` of the run.
    pub(crate) fn enter_in(self, record: &mut Record) -> Survival {
        let Self { record: breaches, mut survival, mut lost, mut unjudged } = self;
        record.merge(breaches);
        lost.sort_unstable();
        unjudged.sort_unstable();
        survival.flows_with_probes_dropped += record.answered_late;
        Survival { lost, unjudged, ..survival }
    }
}
