//! A packet's way through a worker, in the order it travels: steer, hand off, classify, look up, process, hold.

use std::hash::{Hash, Hasher};

use arrayvec::ArrayVec;
use keel_stages::Stage;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::{Engine, Role};
use crate::message::{Arrival, Term};
use crate::queue::PacketQueue;
use crate::{Classified, Event, NetworkFunction, Output, Record, ShardId, Side, Slot, Store, Time};

/// Packets whose lookups overlap. A lookup is two cache misses, and one at a time they would be most of a
/// packet's cost.
const BURST: usize = 64;

/// A packet for a shard that this worker serves.
#[derive(Clone, Copy)]
struct Steered<'a> {
    packet: &'a [u8],
    arrival: Arrival,
    shard: ShardId,
}

/// The same, once it has passed the checks that need no state.
struct Staged<'a, P> {
    steered: &'a Steered<'a>,
    class: Classified<P>,
}

/// The search for a staged packet's record.
struct Search<'a, R: Record, D> {
    store: &'a Store<R, D>,
    index: usize,
    hash: u64,
}

/// The label of a packet that waits for a change of owner to finish.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
pub(super) struct Waiting {
    stale_at: u64,
    arrival: Arrival,
    /// The epoch that the shard was in.
    epoch: u32,
}

impl Hash for Waiting {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let Self { stale_at: _, arrival, epoch } = *self;
        (arrival.as_bytes(), epoch).hash(hasher);
    }
}

impl<F: NetworkFunction> Engine<F> {
    /// Takes in packets from the wire, each with the side it came from.
    pub fn handle_packets<'a>(
        &mut self,
        now: Time,
        packets: impl IntoIterator<Item = (Side, &'a [u8])>,
        output: &mut impl Output,
    ) {
        let mut arrivals = Vec::with_capacity(BURST);
        packets.into_iter().for_each(|(side, packet)| arrivals.push((Arrival::from_wire(side), packet)));
        self.handle_arrivals(now, &arrivals, output);
    }

    /// Counts packets from the wire that the caller has dropped, because they waited too long to be read (rule 10).
    pub fn count_stale_input(&mut self, packets: usize) {
        self.events.add(Event::DropQueuedInStall, packets);
    }

    /// Drops waiting packets that have gone stale, and routes the rest again if their wait is over. Returns
    /// whether it did the latter.
    pub(super) fn retry_waiting(&mut self, now: Time, shard: ShardId, output: &mut impl Output) -> bool {
        let shard = &mut self.shards[shard.index()];
        if shard.waiting.is_empty() {
            return false;
        }
        shard.waiting.pop_while(|waiting, _| {
            let stale = now > Time::from_nanos(waiting.stale_at);
            self.events.add(Event::DropStale, stale.into());
            stale
        });
        let over = match &shard.role {
            Role::Owner(owner) => owner.is_serving(),
            Role::Recovering(_) => false,
            _ => shard.waiting.iter().next().is_some_and(|(waiting, _)| { waiting.epoch } != shard.epoch.0),
        };
        if over {
            let waiting = std::mem::replace(&mut shard.waiting, PacketQueue::new(self.settings.held_bytes));
            let arrivals: Vec<_> =
                waiting.iter().map(|(waiting, packet)| (waiting.arrival, packet)).collect();
            self.handle_arrivals(now, &arrivals, output);
        }
        over
    }

    /// Takes in the packets that a shard has released to come in again, and returns whether there were any.
    #[inline]
    pub(super) fn loop_back(&mut self, now: Time, shard: ShardId, output: &mut impl Output) -> bool {
        let Role::Owner(owner) = &mut self.shards[shard.index()].role else { return false };
        if owner.looped().is_empty() {
            return false;
        }
        let looped = std::mem::replace(owner.looped(), PacketQueue::new(self.settings.held_bytes));
        let arrivals: Vec<_> =
            looped.iter().map(|(side, packet)| (Arrival::looped(Side::from_bit(side)), packet)).collect();
        self.handle_arrivals(now, &arrivals, output);
        true
    }

    pub(super) fn handle_arrivals(
        &mut self,
        now: Time,
        arrivals: &[(Arrival, &[u8])],
        output: &mut impl Output,
    ) {
        if arrivals.is_empty() {
            return;
        }
        let _stage = Stage::Steer.enter();
        for &shard in &self.active {
            if let Role::Owner(owner) = &mut self.shards[shard.index()].role {
                owner.set_time(now);
            }
        }
        let mut burst = ArrayVec::<_, BURST>::new();
        for arrivals in arrivals.chunks(BURST) {
            // Where a packet goes cannot be predicted, and each wrong guess would hold up the next one's look-up.
            let steer = |&(arrival, packet): &(Arrival, _)| self.function.steer(arrival.side(), packet);
            let shards: ArrayVec<_, BURST> = arrivals.iter().map(steer).collect();
            for (&(arrival, packet), &shard) in arrivals.iter().zip(&shards) {
                match shard {
                    Ok(shard) if self.serves(shard) => {
                        burst.push(Steered { packet, arrival, shard });
                        if burst.is_full() {
                            self.process(now, &burst);
                            burst.clear();
                        }
                    }
                    Ok(shard) => self.pass_on(now, arrival, packet, shard, output),
                    Err(reason) => self.drops.count(reason),
                }
            }
        }
        if !burst.is_empty() {
            self.process(now, &burst);
        }
    }

    /// Newcomers queue behind packets that still wait, to keep each flow in order.
    #[inline(always)]
    fn serves(&self, shard: ShardId) -> bool {
        let shard = &self.shards[shard.index()];
        matches!(&shard.role, Role::Owner(owner) if owner.is_serving()) && shard.waiting.is_empty()
    }

    /// Hands a packet off, or makes it wait.
    #[inline(always)]
    fn pass_on(&mut self, now: Time, arrival: Arrival, packet: &[u8], id: ShardId, output: &mut impl Output) {
        let shard = &self.shards[id.index()];
        match (&shard.role, shard.owner) {
            (Role::Owner(_) | Role::Recovering(_), _) => self.wait(now, arrival, packet, id),
            _ if arrival.is_ahead_of(shard.epoch) && shard.runs_here => {
                self.wait(now, arrival, packet, id);
            }
            (_, None) => self.events.count(Event::DropNoOwner),
            (_, Some(owner)) => {
                // By way of the worker here that runs the shard, whose trains to the owner are the full ones.
                let to =
                    if shard.runs_here { self.detours.relay_for(owner).unwrap_or(owner) } else { self.me };
                let sent = arrival.hand_off(packet, to, Term { shard: id, epoch: shard.epoch }, output);
                self.events.count(if sent { Event::PacketsHandedOff } else { Event::DropTooManyHops });
            }
        }
    }

    #[cold]
    fn wait(&mut self, now: Time, arrival: Arrival, packet: &[u8], id: ShardId) {
        let shard = &mut self.shards[id.index()];
        let label =
            Waiting { stale_at: (now + self.settings.hold).as_nanos(), arrival, epoch: shard.epoch.0 };
        if shard.waiting.offer(packet, label) {
            self.activate(id);
        } else {
            self.events.count(Event::DropWaitingFull);
        }
    }

    #[inline(never)]
    fn process(&mut self, now: Time, steered: &[Steered<'_>]) {
        let _stage = Stage::Lookup.enter();
        let mut burst = ArrayVec::<_, BURST>::new();
        for steered in steered {
            let class = match steered.arrival.is_looped() {
                false => self.function.classify(steered.arrival.side(), steered.packet),
                true => self.function.classify_looped(steered.arrival.side(), steered.packet),
            };
            match class {
                Ok(class) => burst.push(Staged { steered, class }),
                Err(reason) => self.drops.count(reason),
            }
        }
        let guesses = self.guess(&burst);
        let _stage = Stage::Process.enter();
        for (Staged { steered: Steered { packet, shard, .. }, class }, guess) in burst.iter().zip(&guesses) {
            let Role::Owner(owner) = &mut self.shards[shard.index()].role else { continue };
            if let Err(event) = owner.admit(packet) {
                self.events.count(event);
                continue;
            }
            // Only now is the lookup for real: an earlier packet of this burst may have created the flow.
            let store = &owner.store;
            let is_right =
                |slot: &Slot| store.get(*slot).is_some_and(|record| record.key(class.index) == class.key);
            let found =
                guess.filter(is_right).or_else(|| store.find(class.index, class.key, store.hash(class.key)));
            let held = owner
                .process(now, packet, |state, copy| self.function.process(state, &class.parsed, found, copy));
            held.unwrap_or_else(|reason| self.drops.count(reason));
        }
    }

    /// The slot that each packet's record is probably in. Prefetches those, or else what a new record will need.
    ///
    /// Each kind of prefetch has a short loop of its own. One that misses the TLB holds up what follows it, and only
    /// those that are close together get to wait at the same time.
    #[inline(never)]
    fn guess(&self, burst: &[Staged<'_, F::Parsed>]) -> [Option<Slot>; BURST] {
        let search = |Staged { steered, class }: &Staged<'_, _>| {
            let store = self.store_of(steered.shard);
            let hash = store.hash(class.key);
            store.prefetch_bucket(class.index, hash);
            Search { store, index: class.index, hash }
        };
        let searches: ArrayVec<_, BURST> = burst.iter().map(search).collect();
        let (mut guesses, mut unsure) = ([None; BURST], ArrayVec::<_, BURST>::new());
        for (at, (&Search { store, index, hash }, guess)) in searches.iter().zip(&mut guesses).enumerate() {
            *guess = store.guess(index, hash);
            if guess.is_none() {
                self.function.prepare(store.derived(), &burst[at].class.parsed, 0);
                unsure.push(at);
            }
        }
        // These are in a bucket that has overflowed, or have no record.
        for at in unsure {
            let Search { store, index, hash } = searches[at];
            guesses[at] = store.guess_again(index, hash);
            if guesses[at].is_none() {
                self.function.prepare(store.derived(), &burst[at].class.parsed, 1);
            }
        }
        for ((Staged { class, .. }, search), guess) in burst.iter().zip(&searches).zip(&guesses) {
            if let (true, Some(slot)) = (self.function.may_close(&class.parsed), guess) {
                search.store.prefetch_closing(*slot);
            }
        }
        guesses
    }

    #[inline(always)]
    fn store_of(&self, shard: ShardId) -> &Store<F::Record, F::Derived> {
        match &self.shards[shard.index()].role {
            Role::Owner(owner) => &owner.store,
            _ => unreachable!("no role changes in the middle of a burst"),
        }
    }
}
