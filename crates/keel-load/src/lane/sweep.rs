//! After the last phase, every live flow is probed from outside, and then from inside.
//!
//! The order matters: a packet from inside would give a lost flow a new mapping, and hide that it had none.
//!
//! A probe may go unanswered because its flow is lost, or because the middlebox is dropping packets. The sweep only
//! gathers the evidence for each, and `survival` weighs it. Three things show that packets were being dropped: a flow that
//! answers a later try, a packet that comes out too late, and the loss of a *control*, which is a further probe of a
//! flow that has already answered.

use std::collections::HashMap;
use std::ops::Range;

use super::flow::{Flow, Stage, Step};
use super::{Lane, STEP, Wire};
use crate::survival::{LiveFlow, Standing, TRIES, Unanswered};
use crate::{MILLISECOND, Nanos};

/// The middlebox's queues count as empty once nothing has come out of it for this long.
pub(super) const PAUSE: Nanos = 100 * MILLISECOND;
/// A flow that will time out this soon might do so while its packet is on the way, and is left alone.
pub(super) const MARGIN: Nanos = 50 * MILLISECOND;
/// Flows whose standing is noted in one step. Meanwhile the lane reads nothing, not even the answers to other lanes' probes.
const NOTED_AT_ONCE: usize = 1 << 14;
/// A sweep that would take longer than this is hurried.
const HURRIED_S: f64 = 50.0;
const SLOWEST_FLOWS_PER_S: f64 = 2000.0;
/// A probe is given up after this many tries at which nothing else was dropped. It is more than convicts a flow, since
/// a time of dropping may only come to light afterwards.
const CALM_TRIES: usize = TRIES + 2;
/// Or after this many in all. Overload does not last so long with no load.
const MOST_TRIES: usize = 20;
/// Controls are sent this far apart, for this long after each probe that is tried again.
const CONTROL_GAP: Nanos = MILLISECOND;
const CONTROLS_FOR: Nanos = 100 * MILLISECOND;

pub(super) struct Sweep {
    /// The place of the next flow to look at.
    pub next: u32,
    at: Nanos,
    gap: Nanos,
    began: Nanos,
    /// By place: how each flow stood before the first probe, and before the middlebox is asked for its listing.
    before: Vec<Standing>,
    /// By place: the probes that are still unanswered after a try.
    unanswered: HashMap<u32, Unanswered>,
    /// The place of the next flow that may serve as a control, when the next is due, and when they stop.
    control: u32,
    control_at: Nanos,
    controls_until: Nanos,
}

impl Sweep {
    pub fn has_noted(&self, flows: u32) -> bool {
        self.before.len() == flows as usize
    }
}

impl Lane {
    pub(super) fn begin_sweep(&mut self) {
        self.sweep = Some(Sweep {
            next: 0,
            at: self.now,
            gap: (1e9 / (self.sweep_rate() / 2.0).max(SLOWEST_FLOWS_PER_S)) as Nanos,
            began: self.now,
            before: Vec::with_capacity(self.flows.used as usize),
            unanswered: HashMap::new(),
            control: 0,
            control_at: 0,
            controls_until: 0,
        });
        self.note_standings();
    }

    fn note_standings(&mut self) {
        let Some(Sweep { before, .. }) = &mut self.sweep else { return };
        for flow in self.flows.table[before.len()..self.flows.used as usize].iter().take(NOTED_AT_ONCE) {
            before.push(standing(flow));
            let is_canary = !self.scenario.canaries.is_empty()
                && usize::from(flow.script) == self.scenario.scripts.len() - 1;
            self.record.canaries += usize::from(is_canary && flow.stage == Stage::Sending);
        }
    }

    /// The packet rate of the load, if the middlebox has been carrying it. If not, a sweep at that rate would
    /// overload it again, and its probes would show nothing. The share that got through is only just within its
    /// capacity, so the sweep takes up to half off that.
    ///
    /// A large table at a low pace would take minutes. That is hurried, but never beyond the rate of the warm-up.
    fn sweep_rate(&self) -> f64 {
        let timeline = &self.scenario.timeline;
        // What was lost to a fault says nothing of capacity.
        let is_calm = |at| !timeline.is_near_fault(at) && timeline.split_until(at).is_none();
        let measured = (timeline.slice_at(timeline.start)..timeline.slices())
            .filter(|&slice| is_calm(timeline.span_of(slice).start))
            .map(|slice| &self.record.slices[slice]);
        let (sent, lost) =
            measured.fold((0, 0), |(sent, lost), slice| (sent + slice.followers, lost + slice.lost));
        let carried = 1.0 - lost as f64 / sent.max(1) as f64;
        let load = self.subscribers.share * self.scenario.packets_per_s();
        let hurried = self.arrivals.filling_per_s.min(2.0 * f64::from(self.flows.used) / HURRIED_S);
        load.max(hurried) * carried * carried.max(0.5)
    }

    pub(super) fn sweep(&mut self, wire: &mut impl Wire) {
        self.note_standings();
        if !self.has_drained() {
            return;
        }
        self.send_control(wire);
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

    /// The probe that was sent at `sent_at` has not come out.
    #[cold]
    pub(super) fn probe_lost(&mut self, place: u32, sent_at: Nanos, wire: &mut impl Wire) {
        let (Some(sweep), flow) = (&mut self.sweep, &self.flows.table[place as usize]) else { return };
        if flow.stage == Stage::Swept {
            return self.record.drops.note(sent_at);
        }
        let probe = sweep.unanswered.entry(place).or_default();
        probe.tries.push(sent_at);
        (probe.from, probe.packet) = (flow.sender(flow.step), flow.control_packet(flow.step));
        let is_live = flow.is_live(self.now + MARGIN);
        if !is_live || probe.calm_tries(&self.record.drops) >= CALM_TRIES || probe.tries.len() >= MOST_TRIES {
            probe.given_up_live = is_live;
            return self.fall_silent(place);
        }
        // It takes the turn of a new probe, so that losses do not add to the load.
        sweep.at += sweep.gap;
        sweep.controls_until = self.now + CONTROLS_FOR;
        // Each try has a whole second from now, or one stall of the generator's would use them all up.
        self.attempt(place, self.now, wire);
    }

    /// The flow is there, so any earlier tries of this probe were dropped.
    #[inline]
    pub(super) fn probe_answered(&mut self, place: u32) {
        self.record.drops.note_answer(self.now);
        let was_retried = self.flows.table[place as usize].tries > 1;
        let sweep = self.sweep.as_mut().filter(|_| was_retried);
        if let Some(Unanswered { tries, .. }) = sweep.and_then(|sweep| sweep.unanswered.remove(&place)) {
            self.record.answered_late += u64::from(tries.len() >= TRIES);
            tries.into_iter().for_each(|sent_at| self.record.drops.note(sent_at));
        }
    }

    /// A packet was in the middlebox for all of `span`, and so has come too late to count. So may probes of that time.
    #[cold]
    pub(super) fn came_late(&mut self, span: Range<Nanos>) {
        if self.sweep.is_some() {
            self.record.drops.note_all(span);
        }
    }

    fn send_control(&mut self, wire: &mut impl Wire) {
        let is_due = |sweep: &&mut Sweep| (sweep.control_at..sweep.controls_until).contains(&self.now);
        let Some(sweep) = self.sweep.as_mut().filter(is_due) else { return };
        for _ in 0..STEP {
            let (place, flow) = (sweep.control, &self.flows.table[sweep.control as usize]);
            sweep.control = (place + 1) % sweep.next;
            if flow.stage == Stage::Swept && flow.is_live(self.now + MARGIN) {
                sweep.control_at = self.now + CONTROL_GAP;
                let packet = flow.control_packet(Step::ProbeIn);
                return self.send(place, Step::ProbeIn, crate::Side::Outside, &packet, self.now, wire);
            }
        }
    }

    /// Records the flows that were live at any time since the sweep began. A flood's have no right to be kept.
    pub(super) fn note_live_flows(&mut self) {
        let Some(Sweep { began, before, unanswered, .. }) = self.sweep.take() else { return };
        self.record.live.reserve_exact(before.len());
        let flows = self.flows.table.iter().zip(before);
        self.record.live.extend(flows.filter(|(flow, _)| flow.live_until > began && !flow.floods).map(
            |(flow, before)| LiveFlow {
                key: flow.key(),
                external: flow.external,
                sent: flow.sent,
                standings: [before, standing(flow)],
                answered: flow.stage == Stage::Swept,
            },
        ));
        let by_key = |(place, probe): (u32, _)| (self.flows.table[place as usize].key(), probe);
        self.record.unanswered.extend(unanswered.into_iter().map(by_key));
    }
}

fn standing(flow: &Flow) -> Standing {
    Standing { delivered: flow.delivered, live_until: flow.live_until }
}
