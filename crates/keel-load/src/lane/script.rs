//! A flow's life: its opening, its trains of data, its ending and its timeout.

use rand::prelude::*;
use zerocopy::FromZeros;

use super::flow::{Flow, Stage, Step, Stream};
use super::tickets::{Ticket, UNDELIVERED};
use super::wheel::Due;
use super::{Lane, Wire};
use crate::frame::{self, Packet, Tag};
use crate::holdings::Holding;
use crate::workload::Ending;
use crate::{Nanos, Side};

const TRIES: u8 = 3;

impl Lane {
    /// Opens a flow with a script and the age that it is to pretend to, or a flood's if there is none.
    pub(super) fn open(
        &mut self,
        at: Nanos,
        subscriber: u32,
        script: Option<(usize, Nanos)>,
        wire: &mut impl Wire,
    ) {
        let opener = &mut self.subscribers.all[subscriber as usize];
        let Some(port) = opener.ports.take() else { return self.skip(at) };
        let Some(place) = self.flows.take(self.tickets.oldest) else {
            opener.ports.give_back(port);
            return self.skip(at);
        };
        opener.flows += 1;
        let stream = |first: u32| {
            let next = first.wrapping_add(1);
            Stream { next, limit: next.wrapping_add(frame::SYN_WINDOW), received: first, newest: 0 }
        };
        let mut flow = Flow {
            streams: [stream(self.random.random()), stream(self.random.random())],
            inside: (opener.address, port),
            // With a random port as well, a newer flow all but never matches an expired one's packets.
            remote: (
                self.random.random_range(self.servers.clone()),
                ordinary_port(self.random.random_range(1..=u16::MAX)),
            ),
            subscriber,
            tcp: true,
            floods: true,
            opened_at: at,
            ..Flow::new_zeroed()
        };
        if let Some((number, age)) = script {
            let script = &self.scenario.scripts[number];
            let skipped = if age == 0 { 0 } else { (age / script.gap).saturating_mul(script.train.into()) };
            (flow.script, flow.tcp, flow.floods) = (number as u16, script.tcp, false);
            flow.inside.0 = script.family.host_of(flow.inside.0);
            flow.data_left = u64::from(script.count).saturating_sub(skipped) as u32;
            flow.ends_at_once = script.ending != Ending::Silence
                && flow.data_left == 0
                && age + self.scenario.transitory_timeout > script.life;
        }
        self.flows.table[place as usize] = flow;
        self.begin(place, Step::First, at, wire);
    }

    /// Deals with a flow that has come off the wheel.
    #[inline]
    pub(super) fn serve(&mut self, Due { at, flow: place }: Due, wire: &mut impl Wire) {
        let flow = &self.flows.table[place as usize];
        if !flow.is_live(at) {
            return self.retire(place);
        }
        if flow.stage == Stage::Silent || self.was_silenced(flow.subscriber, flow.opened_at, at) {
            return self.fall_silent(place);
        }
        let script = self.scenario.scripts[usize::from(flow.script)];
        if flow.data_left == 0 {
            let flow = &mut self.flows.table[place as usize];
            (flow.closing, flow.closed_by_server) = (true, self.random.random());
            // The middlebox may see this packet even if nobody else does.
            flow.live_until = flow.live_until.min(at + self.scenario.transitory_timeout);
            return self.begin(
                place,
                if script.ending == Ending::Fin { Step::Fin } else { Step::Rst },
                at,
                wire,
            );
        }
        for _ in 0..flow.data_left.min(script.train) {
            let from =
                if u64::from(self.random.next_u32()) < script.inbound { Side::Outside } else { Side::Inside };
            let flow = &mut self.flows.table[place as usize];
            flow.data_left -= 1;
            let packet = flow.data_packet(from, script.data_len[from as usize]);
            self.send(place, Step::Data, from, &packet, at, wire);
        }
        self.await_next_train(place, at);
    }

    /// Goes on from the step that the flow was waiting for, which was delivered at `at`.
    #[inline]
    pub(super) fn follow_up(&mut self, place: u32, at: Nanos, wire: &mut impl Wire) {
        let flow = &mut self.flows.table[place as usize];
        match flow.step {
            Step::First if flow.floods => self.fall_silent(place),
            Step::First if flow.tcp => self.begin(place, Step::SynAck, at, wire),
            Step::SynAck => self.begin(place, Step::Ack, at, wire),
            Step::First | Step::Ack | Step::Data => self.await_next_train(place, at),
            Step::Fin => self.begin(place, Step::FinAck, at, wire),
            Step::FinAck => self.begin(place, Step::LastAck, at, wire),
            Step::LastAck | Step::Rst => self.fall_silent(place),
            Step::ProbeIn => {
                self.probe_answered(place);
                self.begin(place, Step::ProbeOut, at, wire);
            }
            Step::ProbeOut => {
                flow.stage = Stage::Swept;
                self.probe_answered(place);
            }
        }
    }

    /// The step of its opening or ending that the flow was waiting for is lost.
    #[cold]
    pub(super) fn try_again(&mut self, place: u32, at: Nanos, wire: &mut impl Wire) {
        let flow = &self.flows.table[place as usize];
        let may_send =
            if flow.has_been_live() { flow.is_live(at + super::sweep::MARGIN) } else { !flow.floods };
        if flow.tries < TRIES && may_send && at < self.scenario.end() {
            return self.attempt(place, at, wire);
        }
        if flow.has_been_live() { self.fall_silent(place) } else { self.retire(place) }
    }

    /// Sends the first try of a step other than data.
    #[inline]
    pub(super) fn begin(&mut self, place: u32, step: Step, at: Nanos, wire: &mut impl Wire) {
        let flow = &mut self.flows.table[place as usize];
        (flow.stage, flow.step, flow.tries) = (Stage::Awaiting, step, 0);
        if matches!(step, Step::Fin | Step::FinAck) {
            let stream = &mut flow.streams[flow.sender(step) as usize];
            stream.next = stream.next.wrapping_add(1);
        }
        self.attempt(place, at, wire);
    }

    /// Records the port that the flow held, and frees its place.
    pub(super) fn retire(&mut self, place: u32) {
        let flow = self.flows.table[place as usize];
        if flow.stage == Stage::Gone {
            return;
        }
        self.flows.give_back(place, self.tickets.next);
        let subscriber = &mut self.subscribers.all[flow.subscriber as usize];
        subscriber.flows -= 1;
        subscriber.ports.give_back(flow.inside.1);
        if !flow.has_been_live() {
            return;
        }
        subscriber.live[flow.family() as usize] -= 1;
        if !flow.floods {
            self.accounts.live -= 1;
            let was_due = !flow.closing && flow.live_until > self.scenario.end();
            self.record.unswept += u64::from(was_due && flow.stage != Stage::Swept);
            self.slice(flow.live_until).closed += 1;
        }
        self.hostility.remember(&flow, flow.timeout(&self.scenario));
        let closed = (flow.closing && flow.step != Step::Rst)
            .then(|| flow.live_until.saturating_sub(self.scenario.transitory_timeout));
        let holding = Holding::new(flow.tcp, flow.external, flow.live_from, flow.live_until);
        self.record.holdings.push(holding.of(flow.inside.0, closed));
    }

    /// The generator has no room for a packet that is due. Enough of these make the run void.
    #[cold]
    fn skip(&mut self, due: Nanos) {
        let slice = self.slice(due);
        slice.sent += 1;
        slice.sent_late += 1;
    }

    #[inline]
    pub(super) fn attempt(&mut self, place: u32, at: Nanos, wire: &mut impl Wire) {
        let flow = &mut self.flows.table[place as usize];
        flow.tries += 1;
        let (step, from, packet) = (flow.step, flow.sender(flow.step), flow.control_packet(flow.step));
        self.send(place, step, from, &packet, at, wire);
    }

    #[inline]
    fn await_next_train(&mut self, place: u32, after: Nanos) {
        let flow = &mut self.flows.table[place as usize];
        let script = &self.scenario.scripts[usize::from(flow.script)];
        if flow.data_left == 0 && script.ending == Ending::Silence {
            return self.fall_silent(place);
        }
        flow.stage = Stage::Sending;
        let gap = script.gap / 2 + self.random.random_range(0..script.gap);
        // At a low pace a gap outlasts the warm-up, and most of the table would then end in the measured time.
        self.wheel.push(Due { at: after + if flow.ends_at_once { 0 } else { gap }, flow: place });
    }

    #[inline]
    pub(super) fn fall_silent(&mut self, place: u32) {
        let flow = &mut self.flows.table[place as usize];
        flow.stage = Stage::Silent;
        self.wheel.push(Due { at: flow.live_until, flow: place });
    }

    #[inline]
    pub(super) fn send(
        &mut self,
        place: u32,
        step: Step,
        from: Side,
        packet: &Packet,
        due: Nanos,
        wire: &mut impl Wire,
    ) {
        if self.tickets.is_full() {
            return self.skip(due);
        }
        let flow = &mut self.flows.table[place as usize];
        flow.sent += 1;
        let entitled = step == Step::First && flow.tries == 1 && {
            let subscriber = &self.subscribers.all[flow.subscriber as usize];
            !subscriber.floods && subscriber.flows <= self.scenario.workload.port_limit
        };
        let ticket = self.tickets.issue(Ticket {
            due,
            flow: place,
            number: flow.sent,
            sequence: packet.sequence,
            acknowledgement: packet.acknowledgement,
            latency_us: UNDELIVERED,
            lag_us: (self.now.saturating_sub(due) / 1000) as u32,
            len: packet.len,
            flags: packet.flags,
            step,
            inbound: from == Side::Outside,
            hostile: flow.floods,
            entitled,
            node: 0,
        });
        wire.send(from, packet, |bytes| packet.write(Tag::Genuine { lane: self.number, ticket }, bytes));
    }
}

/// A workload's timeouts hold for all its flows, and a packet from either side restarts them. Keel by default, like other NATs,
/// has other rules for DNS, NTP and QUIC. So a flow that draws one of those ports gets the next.
fn ordinary_port(drawn: u16) -> u16 {
    drawn + u16::from([53, 123, 443].contains(&drawn))
}
