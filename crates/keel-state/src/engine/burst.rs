//! What an owner does with packets, a burst at a time: classify, look up, process, hold.

use std::num::NonZero;

use arrayvec::ArrayVec;
use keel_memory::PacketRef;
use keel_stages::Stage;

use super::{Engine, Role, Shard};
use crate::message::Arrival;
use crate::owner::{Owner, Packet};
use crate::parked::Ticket;
use crate::store::Guess;
use crate::{BurstFunction, Classified, ClassifiedBy, Event, KINDS, Record, ShardId, Slot, Store, Time};

/// Packets whose lookups overlap. A lookup is two cache misses, and one at a time they would be most of a
/// packet's cost.
pub(super) const BURST: usize = 64;

/// A packet for a shard that this worker serves, once it has passed the checks that need no state.
pub(super) struct Staged<'p, 'a, F: BurstFunction> {
    bytes: &'p mut PacketRef<'a>,
    is_parked: bool,
    shard: ShardId,
    class: ClassifiedBy<F>,
    /// The slot that its record is probably in. An earlier packet of the burst may yet create or remove the record.
    guess: Guess,
}

impl<'a, F: BurstFunction> Staged<'_, 'a, F> {
    #[inline(always)]
    fn parts<const ANY_PARKED: bool, const ANY_BUFFERS: bool>(
        &mut self,
    ) -> (Packet<'_, 'a>, &ClassifiedBy<F>) {
        let (is_parked, has_buffer) = (ANY_PARKED && self.is_parked, ANY_BUFFERS && self.bytes.has_buffer());
        (Packet { bytes: self.bytes, is_parked, has_buffer }, &self.class)
    }

    /// Whether the two are probably of one flow.
    #[inline(always)]
    fn follows(&self, guess: Guess, shard: ShardId) -> bool {
        self.guess == guess && self.shard == shard
    }
}

pub(super) type Burst<'p, 'a, F> = ArrayVec<Staged<'p, 'a, F>, BURST>;
type OwnerFor<F> = Owner<<F as crate::NetworkFunction>::Record, <F as crate::NetworkFunction>::Derived>;
type FastPath<F> = for<'p, 'a> fn(&mut F, &mut OwnerFor<F>, Slot, &mut [Staged<'p, 'a, F>]) -> usize;

impl<F: BurstFunction> Engine<F> {
    /// Packets with buffers come in runs, from one ring. Any in a burst that begins without one may be copied.
    #[inline(always)]
    pub(super) fn process_burst<const ANY_PARKED: bool>(
        &mut self,
        now: Time,
        burst: &mut [Staged<'_, '_, F>],
    ) {
        match burst.first().is_some_and(|first| first.bytes.has_buffer()) {
            true if !ANY_PARKED => self.process_burst_of::<false, true>(now, burst),
            _ => self.process_burst_of::<ANY_PARKED, false>(now, burst),
        }
    }

    /// It is compiled three times, so that plain packets do not pay for what parked ones need, or those with buffers.
    #[inline(never)]
    fn process_burst_of<const ANY_PARKED: bool, const ANY_BUFFERS: bool>(
        &mut self,
        now: Time,
        burst: &mut [Staged<'_, '_, F>],
    ) {
        let _stage = Stage::Lookup.enter();
        let costly = self.look_up(burst);
        self.prepare(burst, costly);
        let _stage = Stage::Dispatch.enter();
        for &shard in &self.active {
            if let Role::Owner(owner) = &mut self.shards[shard.index()].role
                && owner.time_was_set_at() != now
            {
                owner.set_time(now);
            }
        }
        let mut rest = burst;
        while let [first, ..] = rest {
            let Staged { shard, guess, .. } = *first;
            if let Some(slot) = guess.slot()
                && let Some(kind) = self.function.ordinary_kind(&first.class.parsed)
                && let Role::Owner(owner) = &mut self.shards[shard.index()].role
            {
                if rest.get(1).is_some_and(|next| next.follows(guess, shard)) {
                    std::hint::cold_path();
                    let for_run = const { &fast_paths::<F, true, ANY_PARKED, ANY_BUFFERS>() }[kind];
                    if let count @ 1.. = for_run(&mut self.function, owner, slot, rest) {
                        rest = &mut rest[count..];
                        continue;
                    }
                } else {
                    let for_one = const { &fast_paths::<F, false, ANY_PARKED, ANY_BUFFERS>() }[kind];
                    if for_one(&mut self.function, owner, slot, rest) > 0 {
                        rest = &mut rest[1..];
                        continue;
                    }
                }
            }
            self.process(now, &mut rest[0]);
            rest = &mut rest[1..];
        }
    }

    /// Stages the packets that pass the checks which need no state.
    #[inline(never)]
    pub(super) fn stage<'p, 'a, const ANY_PARKED: bool>(
        &mut self,
        arrivals: &'p mut [(impl Into<Arrival> + Copy, PacketRef<'a>)],
        shards: &[ShardId],
        burst: &mut Burst<'p, 'a, F>,
    ) {
        let _stage = Stage::Classify.enter();
        self.refusal.at_owner.earn(shards.len());
        self.packet_counts.count(shards);
        for (&mut (arrival, ref mut packet), &shard) in arrivals.iter_mut().zip(shards) {
            let arrival: Arrival = arrival.into();
            let is_parked = ANY_PARKED && arrival.is_parked();
            let class = if arrival.is_as_received() {
                self.function.classify_received(arrival.side(), packet)
            } else if !is_parked {
                std::hint::cold_path();
                self.function.classify_looped(arrival.side(), packet)
            } else if let Some((headers, _)) = Ticket::split_off(packet) {
                self.function.classify_headers(arrival.side(), headers)
            } else {
                self.events.count(Event::MessagesMalformed);
                self.events.count(Event::DropNoTicket);
                continue;
            };
            match class {
                // Field by field, which spares it a copy through memory.
                Ok(Classified { index, key, parsed }) => {
                    let class = Classified { index, key, parsed };
                    burst.push(Staged { bytes: packet, is_parked, shard, class, guess: Guess::NONE });
                }
                Err(reason) => self.drops.count(reason),
            }
        }
    }

    /// Prefetches each packet's bucket in the index, and then its record. Returns a bit for each packet that may open or close a flow.
    ///
    /// A prefetch that misses the TLB holds up all that comes over a few hundred instructions later. So each kind has a short loop of
    /// its own, in which many overlap.
    #[inline(never)]
    fn look_up(&self, burst: &mut [Staged<'_, '_, F>]) -> u64 {
        assert!(burst.len() <= BURST);
        let mut lookups = ArrayVec::<_, BURST>::new();
        for Staged { shard, class, .. } in &*burst {
            let store = store_of(&self.shards, *shard);
            lookups.push(store.begin_lookup(class.index, store.hash(class.key)));
        }
        let mut costly = 0;
        for (staged, lookup) in burst.iter_mut().zip(&lookups) {
            staged.guess = lookup.guess();
            costly = costly << 1
                | u64::from((staged.guess == Guess::NONE) | self.function.may_close(&staged.class.parsed));
        }
        first_bit_lowest(costly, burst.len())
    }

    /// Prefetches what else the `costly` packets will need.
    #[inline(never)]
    fn prepare(&self, burst: &mut [Staged<'_, '_, F>], costly: u64) {
        let may_open = self.refusal.may_admit();
        for Staged { shard, class, guess, .. } in places(costly).map(|at| &burst[at]) {
            if *guess == Guess::NONE {
                let store = store_of(&self.shards, *shard);
                store.prefetch_overflow(class.index, store.hash(class.key));
                if may_open {
                    self.function.prepare(store.derived(), class, 0);
                }
            }
        }
        for at in places(costly) {
            let Staged { shard, class, guess, .. } = &mut burst[at];
            let store = store_of(&self.shards, *shard);
            match guess.slot() {
                Some(slot) => store.prefetch_closing(slot),
                // It is in a bucket that has overflowed, or has no record.
                None => *guess = store.guess_again(class.index, store.hash(class.key)),
            }
            if may_open && *guess == Guess::NONE {
                self.function.prepare(store.derived(), class, 1);
            }
        }
    }

    #[inline(never)]
    fn process(&mut self, now: Time, staged: &mut Staged<'_, '_, F>) {
        let (shard, guess) = (staged.shard, staged.guess.slot());
        let _stage = if guess.is_none() { Stage::Opening } else { Stage::General }.enter();
        let (packet, class) = staged.parts::<true, true>();
        let Shard { role: Role::Owner(owner), refuses_until, .. } = &mut self.shards[shard.index()] else {
            return;
        };
        if let Err(event) = owner.admit(packet.bytes) {
            return self.events.count(event);
        }
        let store = &owner.store;
        let is_right =
            |slot: &Slot| store.get(*slot).is_some_and(|record| record.key(class.index) == class.key);
        let found =
            guess.filter(is_right).or_else(|| store.find(class.index, class.key, store.hash(class.key)));
        if found.is_none()
            && let Some(side) = self.function.origin_of_new_flow(&class.parsed)
            && !self.refusal.admits(side, now < *refuses_until)
        {
            self.function.note_refused(side, packet.bytes);
            return self.events.count(Event::DropOverloaded);
        }
        let held = owner.process(now, packet, |state, copy| {
            Ok((self.function.process(state, &class.parsed, found, copy)?, self.function.take_splice()))
        });
        held.unwrap_or_else(|reason| match reason {
            Some(reason) => self.drops.count(reason),
            None => self.events.count(Event::DropRefused),
        });
    }
}

/// The [`fast_path`] for each kind of packet, which then has the registers to itself.
const fn fast_paths<F: BurstFunction, const RUN: bool, const PARKED: bool, const BUFFERS: bool>()
-> [FastPath<F>; KINDS] {
    [
        fast_path::<F, 0, RUN, PARKED, BUFFERS>,
        fast_path::<F, 1, RUN, PARKED, BUFFERS>,
        fast_path::<F, 2, RUN, PARKED, BUFFERS>,
        fast_path::<F, 3, RUN, PARKED, BUFFERS>,
        fast_path::<F, 4, RUN, PARKED, BUFFERS>,
        fast_path::<F, 5, RUN, PARKED, BUFFERS>,
        fast_path::<F, 6, RUN, PARKED, BUFFERS>,
        fast_path::<F, 7, RUN, PARKED, BUFFERS>,
    ]
}

/// Tries the fast path for the first packet, whose guess is `slot`, and if it `IS_RUN` for those of the same flow and kind that follow.
/// Returns how many took it. A packet that comes alone does not pay for setting up a loop.
fn fast_path<
    F: BurstFunction,
    const KIND: usize,
    const IS_RUN: bool,
    const ANY_PARKED: bool,
    const ANY_BUFFERS: bool,
>(
    function: &mut F,
    owner: &mut OwnerFor<F>,
    slot: Slot,
    packets: &mut [Staged<'_, '_, F>],
) -> usize {
    let _stage = Stage::FastPath.enter();
    let [first, rest @ ..] = packets else { return 0 };
    let is_of_run = |next: &&Staged<'_, '_, F>| {
        IS_RUN
            && next.follows(first.guess, first.shard)
            && function.ordinary_kind(&next.class.parsed) == Some(KIND)
    };
    let followers = rest.iter().take_while(is_of_run).count();
    let count = owner.process_plain(
        slot,
        KIND,
        first.parts::<ANY_PARKED, ANY_BUFFERS>(),
        rest[..followers].iter_mut().map(Staged::parts::<ANY_PARKED, ANY_BUFFERS>),
        #[inline(always)]
        |found, class, copy| {
            if !found.record.has_key(class.index, class.key, KIND) {
                return None;
            }
            let (side, added) = function.process_plain(found, &class.parsed, copy)?;
            Some((side, added, function.take_splice()))
        },
    );
    if count > 0 { count } else { in_place(function, owner, slot, KIND, &mut packets[..=followers]) }
}

/// The same for a run that does not begin with a plain packet.
#[inline(never)]
fn in_place<F: BurstFunction>(
    function: &mut F,
    owner: &mut OwnerFor<F>,
    slot: Slot,
    kind: usize,
    packets: &mut [Staged<'_, '_, F>],
) -> usize {
    let [first, rest @ ..] = packets else { return 0 };
    owner.process_in_place(
        slot,
        kind,
        first.parts::<true, true>(),
        rest.iter_mut().map(Staged::parts::<true, true>),
        #[inline(always)]
        |found, class, copy| {
            let is_right = found.record.has_key(class.index, class.key, kind);
            let side = if is_right { function.process_in_place(found, &class.parsed, copy) } else { None };
            Some((side?, function.take_splice()))
        },
    )
}

#[inline(always)]
fn store_of<R: Record, D>(shards: &[Shard<R, D>], shard: ShardId) -> &Store<R, D> {
    match &shards[shard.index()].role {
        Role::Owner(owner) => &owner.store,
        _ => unreachable!("no role changes in the middle of a burst"),
    }
}

/// Turns round so many bits, which were shifted in one after another.
#[inline(always)]
pub(super) fn first_bit_lowest(bits: u64, count: usize) -> u64 {
    const { assert!(BURST <= u64::BITS as usize) };
    bits.reverse_bits().rotate_left(count as u32)
}

/// The places of the bits that are set.
#[inline(always)]
pub(super) fn places(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let place = NonZero::new(bits)?.trailing_zeros();
        bits &= bits - 1;
        Some(place as usize)
    })
}
