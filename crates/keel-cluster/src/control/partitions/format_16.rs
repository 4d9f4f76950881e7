//! Heartbeats of format 16 have no testimony, so until `keel upgrade finish` it is guessed. This goes when format 16 does.
//!
//! A peer hears this node only once one of its own heartbeats has been echoed. So the first to arrive shows it as it was while lost, unless it
//! has met other nodes first. Those say so if it had been out of the routes.

use keel_state::{Member, SHORTEST_OUTAGE, Time};

use super::{Absence, Control};
use crate::heartbeat::View;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Excuse {
    None,
    /// This node then learnt that the peer had not been in the routes without it, from that peer or from another.
    Given(Time),
    /// A heartbeat has shown that it was.
    Refuted,
}

impl Absence {
    /// An excuse does not cover an absence that goes on long after it.
    pub(super) fn is_excused(&self) -> bool {
        matches!(self.excuse, Excuse::Given(at) if self.span.end.since(at) < SHORTEST_OUTAGE)
    }
}

impl Control {
    pub(super) fn infer_testimony(&mut self, now: Time, from: Member, view: &View) {
        let absences = &mut self.partitions.absences;
        for (_, absence) in absences.iter_mut().filter(|(it, _)| view.excused.contains(it.node)) {
            if absence.excuse == Excuse::None {
                absence.excuse = Excuse::Given(now);
            }
        }
        let Some(absence) = absences.get_mut(&from) else { return };
        // It was on no side.
        if !view.ready && view.hears.is_empty() {
            absence.span.start = absence.span.end;
        }
        if !view.draws_packets() || view.hears.contains(self.me.node) {
            absence.excuse =
                if absence.excuse == Excuse::Refuted { Excuse::Refuted } else { Excuse::Given(now) };
        } else if !absence.is_excused() {
            absence.excuse = Excuse::Refuted;
            let span = absence.span.start..now;
            self.partitions.hear(now, from.node, 0, span);
        }
    }

    /// A peer that is behind a relay a second after its absence was cut off, and was not dead.
    pub(super) fn infer_testimony_of_relayed(&mut self, now: Time) {
        let unexplained = self.partitions.absences.iter().filter(|(peer, absence)| {
            let is_relayed = !self.partitions.lost.contains(&peer.node)
                && self
                    .detector
                    .peer(peer.node)
                    .is_some_and(|it| it.member == **peer && !self.is_present(it));
            is_relayed && now.since(absence.span.end) >= SHORTEST_OUTAGE && !absence.is_excused()
        });
        for (node, span) in Vec::from_iter(unexplained.map(|(peer, it)| (peer.node, it.span.clone()))) {
            self.partitions.hear(now, node, 0, span);
        }
    }
}
