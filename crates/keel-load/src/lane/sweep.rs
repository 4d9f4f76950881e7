//! After the last phase, every live flow is called on from outside, and then from inside.
//!
//! The order matters: a packet from inside would give a lost flow a new mapping, and hide that it had none.

use super::flow::{Stage, Step};
use super::{Lane, STEP, Wire};
use crate::record::Survivor;
use crate::{MILLISECOND, Nanos};

/// Between the last phase and the sweep, for the packets that are on their way.
pub(super) const PAUSE: Nanos = 100 * MILLISECOND;
/// A flow that will time out this soon might do so while its packet is on the way, and is left alone.
pub(super) const MARGIN: Nanos = 50 * MILLISECOND;
const SLOWEST_FLOWS_PER_S: f64 = 2000.0;

pub(super) struct Sweep {
    /// The place of the next flow to look at.
    pub next: u32,
    at: Nanos,
    gap: Nanos,
}

impl Sweep {
    pub fn new(now: Nanos, packets_per_s: f64) -> Self {
        Self { next: 0, at: now, gap: (1e9 / (packets_per_s / 2.0).max(SLOWEST_FLOWS_PER_S)) as Nanos }
    }

    /// A probe that is tried again takes the turn of a new one, so that losses do not add to the load.
    pub fn make_room_for_retry(&mut self) {
        self.at += self.gap;
    }
}

impl Lane {
    /// The packet rate of the load, if the middlebox has been carrying it. If not, a sweep at that rate would
    /// overload it again, and flows that it still has would be called lost. The share that got through is only
    /// just within its capacity, so it is applied twice.
    pub(super) fn sweep_rate(&self) -> f64 {
        let timeline = &self.scenario.timeline;
        // What was lost to a fault says nothing of capacity.
        let is_calm = |at| !timeline.is_near_fault(at) && timeline.split_until(at).is_none();
        let measured = (timeline.slice_at(timeline.start)..timeline.slices())
            .filter(|&slice| is_calm(timeline.span_of(slice).start))
            .map(|slice| &self.record.slices[slice]);
        let (sent, lost) =
            measured.fold((0, 0), |(sent, lost), slice| (sent + slice.followers, lost + slice.lost));
        let carried = 1.0 - lost as f64 / sent.max(1) as f64;
        self.subscribers.share * self.scenario.packets_per_s() * carried * carried
    }

    pub(super) fn sweep(&mut self, wire: &mut impl Wire) {
        for _ in 0..STEP {
            let Some(sweep) = self.sweep.as_mut().filter(|sweep| sweep.at <= self.now) else { return };
            if sweep.next >= self.flows.used || self.tickets.is_nearly_full() {
                return;
            }
            let (place, flow) = (sweep.next, &self.flows.table[sweep.next as usize]);
            sweep.next += 1;
            if flow.is_live(self.now + MARGIN) && !flow.closing && !flow.floods {
                // Time lost to a stall is not made up in a burst.
                sweep.at = sweep.at.max(self.now - MILLISECOND) + sweep.gap;
                self.begin(place, Step::ProbeIn, self.now, wire);
            }
        }
    }

    pub(super) fn note_survivor(&mut self, place: u32) {
        let flow = &self.flows.table[place as usize];
        if flow.stage == Stage::Swept {
            let (delivered, sent, live_until) = (flow.delivered, flow.sent, flow.live_until);
            self.record.survivors.push(Survivor { key: flow.key(), delivered, sent, live_until });
        }
    }
}
