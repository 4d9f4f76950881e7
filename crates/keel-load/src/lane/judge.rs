//! Checks every packet that comes back against what was sent, and accounts for every one that does not.

use std::ops::Range;

use super::flow::{Flow, NOT_LOST, Outage, Stage, Step};
use super::tickets::{Ticket, UNDELIVERED};
use super::{AHEAD, Lane, Wire};
use crate::frame::{Packet, Sighting, show};
use crate::record::Slice;
use crate::{MILLISECOND, Nanos, SECOND, Side};

/// A packet that takes longer is lost, and says nothing about mappings.
const PATIENCE: Nanos = SECOND;
/// A packet that takes longer is part of an outage.
const LATE_US: u32 = 10_000;
/// Packets further apart than this, at pace 1, are not part of the same outage.
const OUTAGE_GAP: Nanos = 100 * MILLISECOND;
/// A packet that the generator sent this late does not count as sent on schedule.
const BEHIND_US: u32 = 100_000;
/// Tickets settled in one step.
const SETTLE_AT_ONCE: usize = 4096;

#[derive(Default)]
pub(super) struct Accounts {
    pub delivered: u64,
    pub lost: u64,
    pub live: u64,
    /// The slice that was last counted in. Nearly always it is the next one's too.
    slice: (usize, Range<Nanos>),
}

impl Lane {
    /// Judges packets that bear this lane's tag, and sends the packets that follow from them.
    pub fn observe(&mut self, now: Nanos, sightings: &[Sighting], wire: &mut impl Wire) {
        self.now = now;
        self.heard_at = sightings.last().map_or(self.heard_at, |_| now);
        for at in 0..sightings.len() + AHEAD {
            if let Some(ticket) = sightings.get(at).and_then(|later| self.tickets.get(later.ticket)) {
                self.flows.prefetch(ticket.flow);
            }
            if let Some(at) = at.checked_sub(AHEAD) {
                self.judge(&sightings[at], wire);
            }
        }
    }

    /// Counts the tickets whose second is up.
    pub(super) fn settle(&mut self, wire: &mut impl Wire) {
        for _ in 0..SETTLE_AT_ONCE {
            let Some(ticket) = self.tickets.pop_if(|ticket| ticket.due + PATIENCE <= self.now) else { break };
            let later = self.tickets.get(self.tickets.oldest.wrapping_add(AHEAD as u32));
            if let Some(later) = later.filter(|later| later.latency_us > LATE_US) {
                self.flows.prefetch(later.flow);
            }
            if !ticket.hostile {
                self.count(&ticket);
            }
            if ticket.latency_us != UNDELIVERED {
                continue;
            }
            if matches!(ticket.step, Step::ProbeIn | Step::ProbeOut) {
                self.probe_lost(ticket.flow, ticket.due, wire);
            } else if awaits(&self.flows.table[ticket.flow as usize], ticket.step) {
                self.try_again(ticket.flow, ticket.due + PATIENCE, wire);
            }
        }
    }

    #[inline]
    pub(super) fn slice(&mut self, time: Nanos) -> &mut Slice {
        if !self.accounts.slice.1.contains(&time) {
            let slice = self.scenario.timeline.slice_at(time);
            self.accounts.slice = (slice, self.scenario.timeline.span_of(slice));
        }
        &mut self.record.slices[self.accounts.slice.0]
    }

    #[inline]
    fn judge(&mut self, seen: &Sighting, wire: &mut impl Wire) {
        let Some(ticket) = self.tickets.get(seen.ticket).filter(|ticket| seen.at < ticket.due + PATIENCE)
        else {
            return self.came_late(seen.at.saturating_sub(PATIENCE)..seen.at);
        };
        let sent = *ticket;
        let from = if sent.inbound { Side::Outside } else { Side::Inside };
        let flow = &self.flows.table[sent.flow as usize];
        let source = if sent.inbound { flow.remote } else { seen.packet.source };
        let destination = if sent.inbound { flow.inside } else { flow.remote };
        let Ticket { flags, sequence, acknowledgement, len, .. } = sent;
        let translated = sent.inbound || flow.may_appear_as(source, &self.scenario);
        if seen.side == from
            || !translated
            || seen.packet != (Packet { source, destination, flags, sequence, acknowledgement, len })
        {
            let (key, Packet { source, destination, .. }) = (flow.key(), seen.packet);
            let example = || {
                format!(
                    "a packet of {key} from {from:?} came out {:?}, from {} to {}",
                    seen.side,
                    show(source),
                    show(destination)
                )
            };
            return self.record.breach(|all| &mut all.misdelivered, example);
        }
        let again = ticket.latency_us != UNDELIVERED;
        ticket.latency_us = ticket.latency_us.min((seen.at.saturating_sub(sent.due) / 1000) as u32);
        ticket.node = seen.node;

        if !flow.has_been_live() && flow.stage != Stage::Gone {
            self.go_live(sent.flow, seen);
        } else if !flow.is_live(seen.at) {
            // The middlebox was free to forget the flow, so this packet says nothing about it.
            if awaits(flow, sent.step) {
                self.retire(sent.flow);
            }
            return;
        } else if !sent.inbound && source != flow.external {
            let (key, was) = (flow.key(), show(flow.external));
            self.record
                .breach(|all| &mut all.remapped, || format!("{key} moved from {was} to {}", show(source)));
        }
        if again {
            return self.slice(sent.due).duplicates += 1;
        }
        self.deliver(&sent, from, seen);
        if awaits(&self.flows.table[sent.flow as usize], sent.step) {
            self.follow_up(sent.flow, seen.at, wire);
        }
    }

    fn go_live(&mut self, place: u32, seen: &Sighting) {
        let flow = &mut self.flows.table[place as usize];
        (flow.external, flow.live_from) = (seen.packet.source, seen.at.max(1));
        let subscriber = &mut self.subscribers.all[flow.subscriber as usize];
        let family = flow.family() as usize;
        let moved = std::mem::replace(&mut subscriber.external[family], flow.external.0) != flow.external.0;
        if moved && subscriber.live[family] > 0 && !std::mem::replace(&mut subscriber.seen_on_several, true) {
            self.record.subscribers_on_several_addresses += 1;
        }
        subscriber.live[family] += 1;
        if !flow.floods {
            self.accounts.live += 1;
            let at = self.scenario.timeline.slice_at(seen.at);
            self.record.slices[at].opened += 1;
        }
    }

    #[inline]
    fn deliver(&mut self, sent: &Ticket, from: Side, seen: &Sighting) {
        let flow = &mut self.flows.table[sent.flow as usize];
        flow.delivered += 1;
        if flow.tcp {
            flow.receive(from, &seen.packet);
            flow.answered |= sent.inbound;
            flow.established |= sent.step == Step::Ack;
        }
        flow.live_until = flow.live_until.max(sent.due + flow.timeout(&self.scenario));
        let newest = &mut flow.streams[from as usize].newest;
        // Tickets wrap, so only a small step back is taken for one.
        let overtaken = (1..1 << 26).contains(&newest.wrapping_sub(seen.ticket));
        if std::mem::replace(&mut flow.heard[from as usize], true) && overtaken {
            let is_sure = self.tickets.get(*newest).is_none_or(|later| surely_came_after(seen, later));
            self.slice(sent.due).reordered += u64::from(is_sure);
        } else {
            *newest = seen.ticket;
        }
    }

    #[inline]
    fn count(&mut self, ticket: &Ticket) {
        let lost = u64::from(ticket.latency_us == UNDELIVERED);
        let follower = u64::from(ticket.step != Step::First);
        self.accounts.delivered += 1 - lost;
        self.accounts.lost += lost & follower;
        let slice = self.slice(ticket.due);
        slice.sent += 1;
        slice.sent_late += u64::from(ticket.lag_us > BEHIND_US);
        slice.lag.record(ticket.lag_us);
        slice.followers += follower;
        slice.lost += lost & follower;
        slice.firsts += u64::from(ticket.entitled);
        slice.refused += lost & u64::from(ticket.entitled);
        if lost == 0 {
            slice.delivered += 1;
            slice.delivered_bytes += u64::from(ticket.len + crate::frame::ETHERNET_BYTES);
            slice.latency.record(ticket.latency_us);
        }
        if ticket.latency_us > LATE_US {
            self.extend_outage(ticket);
        }
    }

    #[cold]
    fn extend_outage(&mut self, &Ticket { flow, due, number, latency_us, lag_us, .. }: &Ticket) {
        let gap = self.outage_gap();
        if (latency_us == UNDELIVERED || lag_us > BEHIND_US)
            && self.flows.table[flow as usize].has_been_live()
        {
            let sent_at = due + Nanos::from(lag_us) * 1000;
            self.hostility.note_loss(&self.flows.table[flow as usize], due..sent_at);
        }
        let outage = &mut self.flows.table[flow as usize].outage;
        let due_us = (due / 1000) as u32;
        let since_last = (due_us.wrapping_sub(outage.last_us) as i32).max(0) as u32;
        let goes_on =
            outage.number != 0 && number == outage.number + 1 && Nanos::from(since_last) * 1000 < gap;
        // A split excuses only the part of an outage that lies within it.
        let split_at = |time| self.scenario.timeline.split_until(time);
        let crosses_split = split_at(due.saturating_sub(Nanos::from(since_last) * 1000)) != split_at(due);
        let extended =
            |span_us: u32| if goes_on && !crosses_split { span_us.saturating_add(since_last) } else { 0 };
        let span_us = extended(outage.span_us);
        let lost_span_us = match outage.lost_span_us {
            _ if latency_us != UNDELIVERED => NOT_LOST,
            NOT_LOST => 0,
            so_far => extended(so_far).min(NOT_LOST - 1),
        };
        *outage = Outage { last_us: due_us, span_us, lost_span_us, number };
        let charge = |longest_by_slice: &mut [Nanos], span_us: u32| {
            let span = Nanos::from(span_us) * 1000;
            // One that began in the warm-up and goes on is charged to the first phase.
            let charged_at = due.saturating_sub(span).max(due.min(self.scenario.start()));
            let longest = &mut longest_by_slice[self.scenario.timeline.slice_at(charged_at)];
            *longest = span.max(*longest);
        };
        charge(&mut self.record.outages, span_us);
        if lost_span_us != NOT_LOST {
            charge(&mut self.record.losses, lost_span_us);
        }
    }

    fn outage_gap(&self) -> Nanos {
        // Two packets of a slow flow may meet two short delays. With canaries, no outage needs such a flow to show it.
        let slowest = if self.scenario.canaries.is_empty() { 0.0 } else { 1.0 };
        (OUTAGE_GAP as f64 / self.scenario.parameters.pace.max(slowest)) as Nanos
    }
}

/// For a packet that is judged after one that was sent later. One node's packets are judged in the order that they came out.
/// Those of two nodes are read from two queues, perhaps by two threads, so only their times can show which was first.
fn surely_came_after(seen: &Sighting, other: &Ticket) -> bool {
    seen.node == other.node || seen.not_before >= other.due + (Nanos::from(other.latency_us) + 1) * 1000
}

#[inline]
fn awaits(flow: &Flow, step: Step) -> bool {
    flow.stage == Stage::Awaiting && flow.step == step
}
