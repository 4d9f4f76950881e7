//! The middlebox as the state layer sees it.

use std::time::Duration;

use keel_packet::Ordinary;
use keel_state::{
    Classified, Cut, Fate, Format, NetworkFunction, ShardId, ShardTime, Side, Slot, Splice, Timeout,
};

use super::Middlebox;
use super::classify::{Parsed, Path};
use crate::flow::Class;
use crate::reassembly::Reassembly;
use crate::{DropReason, Flow, Layout, Note, Occupancy, State};

impl<L: Layout> NetworkFunction for Middlebox<L> {
    type Record = Flow<L>;
    type Derived = Occupancy;
    type Parsed = Parsed;
    type Drop = DropReason;

    #[inline(always)]
    fn steer(&self, side: Side, packet: &[u8]) -> Result<ShardId, DropReason> {
        self.shard_of(side, packet)
    }

    fn classify(&self, side: Side, packet: &[u8]) -> Result<Classified<Parsed, L::Key>, DropReason> {
        self.classify_packet(side, packet)
    }

    #[inline]
    fn opens_flow(&self, side: Side, packet: &[u8]) -> bool {
        Ordinary::is_first_segment::<L::End>(self.contents(side, packet).1)
    }

    #[inline]
    fn subscriber_of(&self, side: Side, packet: &[u8]) -> Option<u64> {
        self.subscriber_behind(side, packet)
    }

    /// A fragment, an ICMP error or a hairpinned packet finds its flow later, by itself.
    #[inline]
    fn origin_of_new_flow(&self, parsed: &Parsed) -> Option<Side> {
        (parsed.path != Path::Unusual).then_some(parsed.side)
    }

    #[inline]
    fn note_refused(&mut self, side: Side, packet: &[u8]) {
        self.count_drop(side, packet);
    }

    #[inline]
    fn process(
        &mut self,
        state: &mut State<'_, L>,
        parsed: &Parsed,
        found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<Fate, DropReason> {
        match self.taps.is_empty() {
            true => self.process_untapped(state, parsed, found, packet),
            false => self.process_tapped(state, parsed, found, packet),
        }
    }

    #[inline(always)]
    fn take_splice(&mut self) -> Option<Splice> {
        if L::HAS_IPV6 { self.splice.take() } else { None }
    }

    fn consumed(&self) -> Option<u64> {
        let waiting = self.reassembly.iter().map(Reassembly::waiting).sum::<usize>() as u64;
        Some(waiting + self.notes.get(Note::FragmentsJoined) + self.notes.get(Note::DropFragment))
    }

    fn idle_timeout(&self, record: &Flow<L>) -> Option<Timeout> {
        record.if_awaiting_packets(|flow| self.plan.idle_timeout(flow))
    }

    fn longest_idle_timeout(&self) -> Option<Timeout> {
        Some(self.plan.longest_idle_timeout())
    }

    fn fixed_lifetime(&self, record: &Flow<L>) -> Option<Duration> {
        if record.is_resting() {
            return Some(self.plan.port_rest());
        }
        let is_closed = record.is_flow() && record.if_awaiting_packets(|_| ()).is_none();
        is_closed.then(|| Duration::from_millis(self.plan.idle_timeout(record).millis().into()))
    }

    fn is_hit_by(&self, record: &Flow<L>, cut: &Cut) -> bool {
        self.crosses(record, cut)
    }

    fn unanswered_since(&self, record: &Flow<L>) -> Option<(Side, ShardTime)> {
        record.unanswered_since()
    }

    fn may_sleep(&self, record: &Flow<L>) -> bool {
        self.lets_sleep(record)
    }

    fn rescheduled(&self, record: &Flow<L>, deadline: ShardTime, is_asleep: bool) -> Flow<L> {
        let record = record.asleep(is_asleep && record.is_flow());
        match matches!(record.class(), Class::Flow | Class::Former) {
            true => record.credited_until(deadline),
            false => record.with_deadline(deadline),
        }
    }

    fn frees_room_at(&self, occupancy: &Occupancy, record: &Flow<L>) -> Option<ShardTime> {
        self.room_is_free_at(occupancy, record)
    }

    fn give_way(&mut self, state: &mut State<'_, L>, slot: Slot) {
        self.end_sleeper(state, slot);
    }

    #[inline]
    fn is_short_of_room(&self, occupancy: &Occupancy, records: usize) -> bool {
        let (used, room) = occupancy.flow_usage(&self.plan, records);
        used > room / 8 * 7
    }

    fn begin_owning(&mut self, shard: ShardId) {
        self.identifications.give_up_runs(shard);
    }

    fn use_format(&mut self, format: Format) {
        self.format = format;
    }

    #[inline]
    fn outlives_expiry(&self, record: &Flow<L>) -> bool {
        record.holds_port() & !record.is_resting() & !record.is_asleep()
    }

    fn expire(&mut self, state: &mut State<'_, L>, slot: Slot) {
        self.time_out(state, slot);
    }
}
