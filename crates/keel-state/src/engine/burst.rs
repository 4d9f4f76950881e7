//! What an owner does first with a burst of packets: it classifies them and finds their records. Then it [dispatches](super::dispatch) them.
//!
//! A prefetch that misses the TLB holds up all that comes over a few hundred instructions later. So each kind of prefetch has a bare
//! loop of its own, in which many overlap.

use arrayvec::ArrayVec;
use keel_memory::PacketRef;
use keel_stages::Stage;

use super::{Engine, Role, Shard};
use crate::message::Arrival;
use crate::parked::Ticket;
use crate::picked::Picked;
use crate::store::{Guess, Lookup};
use crate::{BurstFunction, Classified, ClassifiedBy, Event, Output, Record, ShardId, Store, Time};

/// Packets whose lookups overlap. A lookup is two cache misses, and one at a time they would be most of a
/// packet's cost. A place in a burst is one byte.
pub(super) const BURST: usize = 1 << u8::BITS;
/// What so many packets that open or close a flow will touch is fetched together.
const PREPARED_AT_ONCE: usize = 64;

/// A packet for a shard that this worker serves, once it has passed the checks that need no state.
pub(super) struct Staged<'p, 'a, F: BurstFunction> {
    pub bytes: &'p mut PacketRef<'a>,
    pub is_parked: bool,
    pub shard: ShardId,
    pub class: ClassifiedBy<F>,
    /// The slot that its record is probably in. An earlier packet of the burst may yet create or remove the record.
    pub guess: Guess,
}

type Burst<'p, 'a, F> = ArrayVec<Staged<'p, 'a, F>, BURST>;

impl<F: BurstFunction> Engine<F> {
    /// Processes up to a [`BURST`] of packets, each of which is for one of the `shards` that this worker serves.
    #[inline(never)]
    pub(super) fn process_burst<const ANY_PARKED: bool>(
        &mut self,
        now: Time,
        arrivals: &mut [(impl Into<Arrival> + Copy, PacketRef<'_>)],
        shards: &[ShardId],
        output: &mut impl Output,
    ) {
        self.refusal.at_owner.earn(shards.len());
        self.packet_counts.count(shards);
        let mut burst = Burst::new();
        self.stage::<ANY_PARKED>(arrivals, shards, &mut burst);
        let _stage = Stage::Lookup.enter();
        let costly = self.look_up(&mut burst);
        self.prepare(&mut burst, &costly);
        self.dispatch(now, &mut burst, output);
    }

    /// Stages the packets that pass the checks which need no state.
    #[inline(never)]
    fn stage<'p, 'a, const ANY_PARKED: bool>(
        &mut self,
        arrivals: &'p mut [(impl Into<Arrival> + Copy, PacketRef<'a>)],
        shards: &[ShardId],
        burst: &mut Burst<'p, 'a, F>,
    ) {
        let _stage = Stage::Classify.enter();
        for (&mut (arrival, ref mut packet), &shard) in arrivals.iter_mut().zip(shards) {
            let arrival: Arrival = arrival.into();
            // Each case has a push of its own. Were they joined, the answer of each would go through the stack, and stall.
            if arrival.is_as_received()
                && let Some(class) = self.function.classify_received(arrival.side(), packet)
            {
                burst.push(Staged::new(packet, false, shard, class));
            } else if ANY_PARKED
                && arrival.is_parked()
                && let Some((headers, _)) = Ticket::split_off(packet)
            {
                match self.function.classify_headers(arrival.side(), headers) {
                    Ok(class) => burst.push(Staged::new(packet, true, shard, class)),
                    Err(reason) => self.drops.count(reason),
                }
            } else {
                self.stage_other(arrival, packet, shard, burst);
            }
        }
    }

    #[cold]
    #[inline(never)]
    fn stage_other<'p, 'a>(
        &mut self,
        arrival: Arrival,
        packet: &'p mut PacketRef<'a>,
        shard: ShardId,
        burst: &mut Burst<'p, 'a, F>,
    ) {
        let class = if arrival.is_as_received() {
            self.function.classify(arrival.side(), packet)
        } else if !arrival.is_parked() {
            self.function.classify_looped(arrival.side(), packet)
        } else {
            self.events.count(Event::MessagesMalformed);
            return self.events.count(Event::DropNoTicket);
        };
        match class {
            Ok(class) => burst.push(Staged::new(packet, false, shard, class)),
            Err(reason) => self.drops.count(reason),
        }
    }

    /// Guesses each packet's slot, and prefetches its record. Returns the places of the packets that are costly,
    /// since they may open or close a flow.
    #[inline(never)]
    fn look_up(&self, burst: &mut [Staged<'_, '_, F>]) -> Picked<u8, BURST> {
        let mut lookups = ArrayVec::<_, BURST>::new();
        lookups.extend(burst.iter().map(|Staged { shard, class, .. }| {
            let store = store_of(&self.shards, *shard);
            store.begin_lookup(class.index, store.hash(class.key))
        }));
        lookups.iter().for_each(Lookup::prefetch_bucket);
        let mut costly = Picked::new(0);
        for (at, (staged, lookup)) in burst.iter_mut().zip(&lookups).enumerate() {
            staged.guess = lookup.guess();
            costly.push_if(
                (staged.guess == Guess::NONE) | self.function.may_close(&staged.class.parsed),
                at as u8,
            );
        }
        lookups.iter().zip(burst).for_each(|(lookup, staged)| lookup.prefetch_record(staged.guess));
        costly
    }

    /// Prefetches what else the `costly` packets will need.
    #[inline(never)]
    fn prepare(&self, burst: &mut [Staged<'_, '_, F>], costly: &[u8]) {
        let (may_open, function, shards) = (self.refusal.may_admit(), &self.function, &self.shards[..]);
        for costly in costly.chunks(PREPARED_AT_ONCE) {
            let [mut absent, mut closing, mut elsewhere] = [Picked::<u8, PREPARED_AT_ONCE>::new(0); 3];
            for &at in costly {
                let is_absent = burst[usize::from(at)].guess == Guess::NONE;
                absent.push_if(is_absent, at);
                closing.push_if(!is_absent, at);
            }
            for &at in absent.iter() {
                let Staged { shard, class, .. } = &burst[usize::from(at)];
                let store = store_of(shards, *shard);
                elsewhere.push_if(store.prefetch_overflow(class.index, store.hash(class.key)), at);
                if may_open {
                    function.prepare(store.derived(), class, 0);
                    if let Some(key) = function.second_key(store.derived(), class) {
                        store.prefetch_bucket(class.index, store.hash(key));
                    }
                }
            }
            for Staged { shard, guess, .. } in closing.iter().map(|&at| &burst[usize::from(at)]) {
                guess.slot().inspect(|&slot| store_of(shards, *shard).prefetch_closing(slot));
            }
            // Their records are in buckets that have overflowed, are too new to be in any, or do not exist.
            for &at in elsewhere.iter() {
                let Staged { shard, class, guess, .. } = &mut burst[usize::from(at)];
                let store = store_of(shards, *shard);
                *guess = store.guess_again(class.index, store.hash(class.key));
            }
            for &at in if may_open { &absent[..] } else { &[] } {
                let Staged { shard, class, .. } = &burst[usize::from(at)];
                let store = store_of(shards, *shard);
                function.prepare(store.derived(), class, 1);
                if let Some(key) = function.second_key(store.derived(), class) {
                    store.guess_again(class.index, store.hash(key));
                }
            }
        }
    }
}

impl<'p, 'a, F: BurstFunction> Staged<'p, 'a, F> {
    #[inline(always)]
    fn new(bytes: &'p mut PacketRef<'a>, is_parked: bool, shard: ShardId, class: ClassifiedBy<F>) -> Self {
        // Field by field, which spares it a copy through memory.
        let Classified { index, key, parsed } = class;
        Self { bytes, is_parked, shard, class: Classified { index, key, parsed }, guess: Guess::NONE }
    }
}

#[inline(always)]
fn store_of<R: Record, D>(shards: &[Shard<R, D>], shard: ShardId) -> &Store<R, D> {
    match &shards[shard.index()].role {
        Role::Owner(owner) => &owner.store,
        _ => unreachable!("no role changes in the middle of a burst"),
    }
}
