//! The real NAT and firewall, with a note taken of everything that they do.

use std::cell::RefCell;
use std::rc::Rc;

use etherparse::Ipv4HeaderSlice;
use keel_functions::{DropReason, Flow, Layout, Middlebox, Note, Occupancy, Parsed, State, most_walked};
use keel_state::testing::table_of;
use keel_state::{
    Added, BurstFunction, Classified, Due, Exit, Expired, Fate, Format, InPlace, NetworkFunction, PacketRef,
    Plain, Record, ShardId, ShardTime, Side, Slot, Time, Timeout,
};
use zerocopy::IntoBytes;

use crate::bulk::hosts::flow_of;
use crate::limits::{LARGEST_OPENING, TableReserve};
use crate::mixed::letter;
use crate::mixed::realms::contents;
use crate::mixed::realms::narrowed;
use crate::old::{self, Boundaries};
use crate::plain::packet::id_of;
use crate::setup::{Setup, Traffic};
use crate::traffic::{PacketId, first_line};

pub enum Deed {
    /// A worker looked at a packet.
    Met(PacketId),
    /// An owner judged a packet, or with none expired a record.
    Ran {
        shard: ShardId,
        packet: Option<(PacketId, Result<Fate, DropReason>)>,
        before: Option<Flow>,
        after: Option<Flow>,
    },
    /// An owner may have put a flow to sleep, or given it the time of a fault.
    Marked { before: Flow, after: Flow },
    /// With mixed traffic there are only these three: a worker looked at a packet that came from this side,
    Steered(Side, Vec<u8>),
    /// an owner kept a fragment to wait for the others,
    Kept(PacketId, ShardTime),
    /// and an owner judged one that was whole, or that it had put together.
    /// If that passed or was refused for the inbound share, the shard's records at that moment come too. The fast path gives only the flow's.
    Decided(Decision, Vec<Flow>),
    /// With bulk traffic there are these two: an owner judged a packet,
    Processed(Outcome),
    /// and ended a flow that was like this.
    Expired(ShardId, Flow),
}

pub struct Outcome {
    pub flow: usize,
    pub id: PacketId,
    pub shard: ShardId,
    /// The record that it left, and where.
    pub verdict: Result<(Slot, Flow), DropReason>,
    /// What the table then had room for, and how many events waited in it.
    pub vacancies: usize,
    pub backlog: usize,
    /// Whether it was refused while its subscriber had no right to the table's reserve.
    pub is_kept_from_reserve: bool,
}

#[derive(Clone, Copy)]
pub struct Decision {
    pub id: PacketId,
    pub shard: ShardId,
    pub time: ShardTime,
    pub verdict: Result<(), DropReason>,
    /// The packet passed, but was not allowed to prolong its flow.
    pub is_withheld: bool,
    /// How much of it the owner had, if it was parked.
    pub headers_len: Option<usize>,
    /// The [mark](letter::mark_of) of those headers, as they were rewritten.
    pub mark: Option<[u16; 2]>,
}

pub type Notebook = Rc<RefCell<Vec<Deed>>>;

pub struct Spy<L> {
    pub middlebox: Middlebox<L>,
    notebook: Notebook,
    traffic: Traffic,
    old: Option<Boundaries>,
    reserve: Option<TableReserve>,
    /// The time of the last round, its packets so far, and the records that were read in lists for those.
    round: (Time, usize, u64),
}

impl<L: Layout> Spy<L> {
    pub fn new(setup: &Setup, seed: [u8; 32], notebook: &Notebook) -> Self {
        let mut middlebox = Middlebox::new(setup.plan.clone(), seed);
        // As in a real node.
        middlebox.use_format(keel_state::Formats::RUNTIME.oldest);
        Self {
            middlebox,
            notebook: notebook.clone(),
            traffic: setup.traffic,
            old: setup.old,
            reserve: setup.bulk.map(|bulk| TableReserve::new(bulk.slots, bulk.subscribers)),
            round: Default::default(),
        }
    }

    /// Fails if a round reads more records than its packets allow, whatever the size of the tables.
    fn process_within_bound(
        &mut self,
        state: &mut State<'_, L>,
        parsed: &Parsed,
        found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<Fate, DropReason> {
        let (now, before) = (state.worker_time(), table_of(state).records_walked());
        let fate = self.middlebox.process(state, parsed, found, packet);
        let (_, packets, walked) = if self.round.0 == now { self.round } else { Default::default() };
        let (packets, walked) = (packets + 1, walked + table_of(state).records_walked() - before);
        assert!(
            walked <= most_walked(packets) as u64,
            "a round has read {walked} records for {packets} packets"
        );
        self.round = (now, packets, walked);
        fate
    }

    /// With bulk traffic a leap of the clocks stands for time in which the shard served, so no flow gets a grace.
    fn gives_grace(&self) -> bool {
        !matches!(self.traffic, Traffic::Bulk(_))
    }

    fn process_bulk(
        &mut self,
        state: &mut State<'_, L>,
        class: &Classified<Parsed, L::Key>,
        found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<Fate, DropReason> {
        let fate = self.process_within_bound(state, &class.parsed, found, packet);
        let slot = found.or_else(|| state.find(class.index, class.key));
        let verdict = fate
            .map(|_| slot.expect("a new record can be found"))
            .map(|slot| (slot, first_line(&state.get(slot))));
        let (flow, id) = (flow_of(packet), id_of(packet));
        let (vacancies, backlog) = (state.vacancies(), state.derived().backlog());
        // Of a parked packet there are only the headers.
        let subscriber = Ipv4HeaderSlice::from_slice(packet).ok().map(|header| header.source_addr());
        let is_kept_from_reserve = fate.err() == Some(DropReason::TableFull)
            && vacancies >= LARGEST_OPENING
            && subscriber
                .zip(self.reserve.as_mut())
                .is_some_and(|(it, reserve)| reserve.excludes(it, table_of(state)));
        let outcome =
            Outcome { flow, id, shard: state.shard(), verdict, vacancies, backlog, is_kept_from_reserve };
        self.notebook.borrow_mut().push(Deed::Processed(outcome));
        fate
    }

    /// It reads no record, since reading one sends it to a new backup.
    fn process_mixed(
        &mut self,
        state: &mut State<'_, L>,
        parsed: &Parsed,
        found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<Fate, DropReason> {
        let reassembled = |spy: &Self| spy.middlebox.notes().get(Note::DatagramsReassembled);
        let inner = contents(packet);
        let (id, is_fragment, before) = (letter::id_of(inner), letter::is_fragment(inner), reassembled(self));
        let assigned = |spy: &Self| spy.middlebox.notes().get(Note::BlocksAssigned);
        let assigned_before = assigned(self);
        let withheld = |spy: &Self| spy.middlebox.notes().get(Note::RefreshesWithheld);
        let withheld_before = withheld(self);
        let headers_len = letter::lacks_payload(inner).then_some(inner.len());
        let verdict = self.process_within_bound(state, parsed, found, packet);
        let is_withheld = withheld(self) > withheld_before;
        if let Some(old) = self.old.filter(|_| assigned(self) > assigned_before) {
            old::age_log(state, old);
        }
        if !is_fragment || verdict.is_err() || reassembled(self) > before {
            let decision = Decision {
                id,
                shard: state.shard(),
                time: state.now(),
                verdict: verdict.map(drop),
                is_withheld,
                headers_len,
                mark: headers_len.map(|_| letter::mark_of(contents(packet))),
            };
            let records = match verdict.is_ok() || verdict.err() == Some(DropReason::InboundShare) {
                true => {
                    table_of(state).records_from(Slot(0)).map(|(_, it)| narrowed(it.as_bytes())).collect()
                }
                false => Vec::new(),
            };
            self.notebook.borrow_mut().push(Deed::Decided(decision, records));
        } else {
            self.notebook.borrow_mut().push(Deed::Kept(id, state.now()));
        }
        verdict
    }
}

fn with_key<K: Copy>(class: Classified<Parsed, K>) -> Classified<Classified<Parsed, K>, K> {
    Classified { index: class.index, key: class.key, parsed: class }
}

impl<L: Layout> Spy<L> {
    /// Of a packet that has not been rewritten yet: its id in mixed traffic, and its length if it lacks its payload.
    fn arrival_of(&self, packet: &[u8]) -> (Option<PacketId>, Option<usize>) {
        let inner = contents(packet);
        let mixed_id = (self.traffic == Traffic::Mixed).then(|| letter::id_of(inner));
        (mixed_id, letter::lacks_payload(inner).then_some(inner.len()))
    }

    /// Notes a packet that has taken a fast path, and has made `after` of the record that it `found`.
    fn note_in_place(
        &self,
        Plain { record, slot, shard, now: time, .. }: Plain<'_, Flow<L>>,
        (mixed_id, headers_len): (Option<PacketId>, Option<usize>),
        side: Side,
        after: &Flow<L>,
        packet: &[u8],
    ) {
        let (before, after) = (first_line(record), first_line(after));
        self.notebook.borrow_mut().push(match (mixed_id, self.traffic) {
            (Some(id), _) => {
                let mark = headers_len.map(|_| letter::mark_of(contents(packet)));
                let decision =
                    Decision { id, shard, time, verdict: Ok(()), is_withheld: false, headers_len, mark };
                Deed::Decided(decision, vec![after])
            }
            // The room in the table only matters to a packet that is refused.
            (_, Traffic::Bulk(_)) => Deed::Processed(Outcome {
                flow: flow_of(packet),
                id: id_of(packet),
                shard,
                verdict: Ok((slot, after)),
                vacancies: usize::MAX,
                backlog: 0,
                is_kept_from_reserve: false,
            }),
            _ => Deed::Ran {
                shard,
                packet: Some((id_of(packet), Ok(Fate::Leaves(side)))),
                before: Some(before),
                after: Some(after),
            },
        });
    }
}

// A method that is left to its default would go unsimulated.
#[deny(clippy::missing_trait_methods)]
impl<L: Layout> NetworkFunction for Spy<L> {
    type Record = Flow<L>;
    type Derived = Occupancy;
    type Parsed = Classified<Parsed, L::Key>;
    type Drop = DropReason;

    fn steer(&self, side: Side, packet: &[u8]) -> Result<ShardId, DropReason> {
        self.notebook.borrow_mut().extend(match self.traffic {
            Traffic::Plain => Some(Deed::Met(id_of(packet))),
            Traffic::Mixed => Some(Deed::Steered(side, packet.to_vec())),
            Traffic::Bulk(_) => None,
        });
        self.middlebox.steer(side, packet)
    }

    fn classify(&self, side: Side, packet: &[u8]) -> Result<Classified<Self::Parsed, L::Key>, DropReason> {
        self.middlebox.classify(side, packet).map(with_key)
    }

    fn opens_flow(&self, side: Side, packet: &[u8]) -> bool {
        self.middlebox.opens_flow(side, packet)
    }

    fn subscriber_of(&self, side: Side, packet: &[u8]) -> Option<u64> {
        self.middlebox.subscriber_of(side, packet)
    }

    fn origin_of_new_flow(&self, class: &Self::Parsed) -> Option<Side> {
        self.middlebox.origin_of_new_flow(&class.parsed)
    }

    fn process(
        &mut self,
        state: &mut State<'_, L>,
        class: &Self::Parsed,
        found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<Fate, DropReason> {
        match self.traffic {
            Traffic::Mixed => return self.process_mixed(state, &class.parsed, found, packet),
            Traffic::Bulk(_) => return self.process_bulk(state, class, found, packet),
            Traffic::Plain => {}
        }
        let before = found.map(|slot| first_line(&state.get(slot)));
        let verdict = self.process_within_bound(state, &class.parsed, found, packet);
        let slot = state.find(class.index, class.key);
        if let Some((slot, old)) = slot.zip(self.old) {
            old::age_flow(state, slot, old);
        }
        let after = slot.map(|slot| first_line(&state.get(slot)));
        self.notebook.borrow_mut().push(Deed::Ran {
            shard: state.shard(),
            packet: Some((id_of(packet), verdict)),
            before,
            after,
        });
        verdict
    }

    fn consumed(&self) -> Option<u64> {
        self.middlebox.consumed()
    }

    fn take_splice(&mut self) -> Option<keel_state::Splice> {
        self.middlebox.take_splice()
    }

    fn idle_timeout(&self, record: &Flow<L>) -> Option<Timeout> {
        self.middlebox.idle_timeout(record).filter(|_| self.gives_grace())
    }

    fn longest_idle_timeout(&self) -> Option<Timeout> {
        self.middlebox.longest_idle_timeout().filter(|_| self.gives_grace())
    }

    fn fixed_lifetime(&self, record: &Flow<L>) -> Option<std::time::Duration> {
        self.middlebox.fixed_lifetime(record)
    }

    fn is_hit_by(&self, record: &Flow<L>, cut: &keel_state::Cut) -> bool {
        self.middlebox.is_hit_by(record, cut)
    }

    fn unanswered_since(&self, record: &Flow<L>) -> Option<(Side, keel_state::ShardTime)> {
        self.middlebox.unanswered_since(record)
    }

    fn may_sleep(&self, record: &Flow<L>) -> bool {
        self.middlebox.may_sleep(record)
    }

    fn frees_room_at(&self, occupancy: &Self::Derived, record: &Flow<L>) -> Option<ShardTime> {
        self.middlebox.frees_room_at(occupancy, record)
    }

    fn is_short_of_room(&self, occupancy: &Self::Derived, records: usize) -> bool {
        self.middlebox.is_short_of_room(occupancy, records)
    }

    fn rescheduled(&self, record: &Flow<L>, deadline: ShardTime, is_asleep: bool) -> Flow<L> {
        let changed = self.middlebox.rescheduled(record, deadline, is_asleep);
        let deed = Deed::Marked { before: first_line(record), after: first_line(&changed) };
        self.notebook.borrow_mut().extend((self.traffic == Traffic::Plain).then_some(deed));
        changed
    }

    fn outlives_expiry(&self, record: &Flow<L>) -> bool {
        self.middlebox.outlives_expiry(record)
    }

    fn outlasts_upgrade(
        &self,
        store: &keel_state::Store<Flow<L>, Occupancy>,
        record: &Flow<L>,
        format: Format,
    ) -> bool {
        self.middlebox.outlasts_upgrade(store, record, format)
    }

    fn note_refused(&mut self, side: Side, packet: &[u8]) {
        self.middlebox.note_refused(side, packet);
    }

    fn begin_owning(&mut self, shard: ShardId) {
        self.middlebox.begin_owning(shard);
    }

    fn use_format(&mut self, format: Format) {
        self.middlebox.use_format(format);
    }

    fn expire(&mut self, state: &mut State<'_, L>, slot: Slot) {
        self.end(state, slot, Middlebox::expire);
    }

    fn give_way(&mut self, state: &mut State<'_, L>, slot: Slot) {
        self.end(state, slot, Middlebox::give_way);
    }
}

impl<L: Layout> Spy<L> {
    fn end(
        &mut self,
        state: &mut State<'_, L>,
        slot: Slot,
        end: fn(&mut Middlebox<L>, &mut State<'_, L>, Slot),
    ) {
        if self.traffic == Traffic::Mixed || state.get(slot).counts_identifications() {
            return end(&mut self.middlebox, state, slot);
        }
        let record = state.get(slot);
        end(&mut self.middlebox, state, slot);
        let after = state.find(0, record.key(0)).and_then(|slot| state.peek(slot)).copied();
        self.note_end(state.shard(), &record, after);
    }

    fn note_end(&self, shard: ShardId, before: &Flow<L>, after: Option<Flow<L>>) {
        let (before, after) = (first_line(before), after.as_ref().map(first_line));
        self.notebook.borrow_mut().extend(match self.traffic {
            Traffic::Mixed => None,
            Traffic::Bulk(_) => {
                (before.is_flow() && !before.is_resting()).then_some(Deed::Expired(shard, before))
            }
            _ => Some(Deed::Ran { shard, packet: None, before: Some(before), after }),
        });
    }
}

#[deny(clippy::missing_trait_methods)]
impl<L: Layout> BurstFunction for Spy<L> {
    const TURNS: [Option<usize>; keel_state::KINDS] = Middlebox::<L>::TURNS;

    fn reads_payload(&self, packet: &[u8]) -> bool {
        self.middlebox.reads_payload(packet)
    }

    fn classify_received(
        &self,
        side: Side,
        packet: &PacketRef<'_>,
    ) -> Option<Classified<Self::Parsed, L::Key>> {
        self.middlebox.classify_received(side, packet).map(with_key)
    }

    fn classify_looped(
        &self,
        side: Side,
        packet: &[u8],
    ) -> Result<Classified<Self::Parsed, L::Key>, DropReason> {
        self.middlebox.classify_looped(side, packet).map(with_key)
    }

    fn headers_len(&self, side: Side, packet: &[u8]) -> Option<usize> {
        self.middlebox.headers_len(side, packet)
    }

    fn headers_len_received(&self, side: Side, packet: &PacketRef<'_>) -> Option<usize> {
        self.middlebox.headers_len_received(side, packet)
    }

    fn classify_headers(
        &self,
        side: Side,
        headers: &[u8],
    ) -> Result<Classified<Self::Parsed, L::Key>, DropReason> {
        self.middlebox.classify_headers(side, headers).map(with_key)
    }

    fn flow_hash(&self, packet: &[u8]) -> u32 {
        self.middlebox.flow_hash(packet)
    }

    fn prepare(&self, occupancy: &Occupancy, class: &Classified<Self::Parsed, L::Key>, step: usize) {
        self.middlebox.prepare(occupancy, &class.parsed, step);
    }

    fn expire_plain(&self, due: Due<'_, Flow<L>, Occupancy>) -> Option<Expired> {
        let (shard, record) = (due.shard, due.record);
        let expired = self.middlebox.expire_plain(due)?;
        let after = if let Expired::Changed(added) = expired { Some(added.added_to(record)) } else { None };
        self.note_end(shard, record, after);
        Some(expired)
    }

    fn second_key(&self, occupancy: &Occupancy, class: &Classified<Self::Parsed, L::Key>) -> Option<L::Key> {
        self.middlebox.second_key(occupancy, &class.parsed)
    }

    fn may_close(&self, class: &Self::Parsed) -> bool {
        self.middlebox.may_close(&class.parsed)
    }

    fn ordinary_kind(&self, class: &Self::Parsed) -> Option<usize> {
        self.middlebox.ordinary_kind(&class.parsed)
    }

    fn tie(&self, class: &Classified<Self::Parsed, L::Key>) -> u32 {
        self.middlebox.tie(&class.parsed)
    }

    fn process_plain(
        &self,
        found: Plain<'_, Flow<L>>,
        class: &Self::Parsed,
        packet: &mut [u8],
    ) -> Option<(Side, Added)> {
        let arrival = self.arrival_of(packet);
        let (side, added) = self.middlebox.process_plain(found, &class.parsed, packet)?;
        let mut after = *found.record;
        added.apply_to(&mut after);
        self.note_in_place(found, arrival, side, &after, packet);
        Some((side, added))
    }

    fn process_in_place(
        &mut self,
        found: InPlace<'_, Flow<L>>,
        class: &Self::Parsed,
        packet: &mut [u8],
    ) -> Option<Side> {
        let (InPlace { record, slot, shard, now, kind }, arrival) = (found, self.arrival_of(packet));
        let before = Plain { record: &{ *record }, slot, shard, now, kind };
        let side = self.middlebox.process_in_place(
            InPlace { record, slot, shard, now, kind },
            &class.parsed,
            packet,
        )?;
        self.note_in_place(before, arrival, side, record, packet);
        Some(side)
    }

    fn fits(&self, packet: &[u8]) -> bool {
        assert!(self.middlebox.fits(packet), "all the nodes have one MTU");
        true
    }

    fn refit(
        &mut self,
        side: Side,
        packet: &[u8],
        emit: &mut dyn FnMut(Exit, &[u8]),
    ) -> Result<(), DropReason> {
        self.middlebox.refit(side, packet, emit)
    }
}
