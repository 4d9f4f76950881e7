//! A packet's way through a worker, in the order it travels: classify, route, look up, process, hold.

use std::hash::{Hash, Hasher};

use arrayvec::ArrayVec;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::{Engine, Role};
use crate::message::{Arrival, Malformed, Term};
use crate::queue::PacketQueue;
use crate::{Classified, Event, NetworkFunction, Output, ShardId, Side, Time};

/// Packets whose lookups overlap. A lookup is two cache misses, and one at a time they would be most of a
/// packet's cost.
const BURST: usize = 64;

/// A packet for a shard that this worker serves.
struct Staged<'a, P> {
    packet: &'a [u8],
    class: Classified<P>,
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
        let arrivals = packets.into_iter().map(|(side, packet)| (Arrival::from_wire(side), packet));
        self.handle_arrivals(now, arrivals, output);
    }

    /// Takes the handed-off packets that a datagram starts with.
    pub(super) fn handle_handed_off(
        &mut self,
        now: Time,
        datagram: &mut &[u8],
        output: &mut impl Output,
    ) -> Result<(), Malformed> {
        let mut result = Ok(());
        let mut packets =
            std::iter::from_fn(|| Arrival::read(datagram).map_err(|error| result = Err(error)).ok()?)
                .peekable();
        if self.shedding {
            self.events.add(Event::DropShed, packets.count());
        } else if packets.peek().is_some() {
            self.handle_arrivals(now, packets, output);
        }
        result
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
            _ => shard.waiting.iter().next().is_some_and(|(waiting, _)| { waiting.epoch } != shard.epoch.0),
        };
        if over {
            let waiting = std::mem::replace(&mut shard.waiting, PacketQueue::new(self.settings.held_bytes));
            self.handle_arrivals(
                now,
                waiting.iter().map(|(waiting, packet)| (waiting.arrival, packet)),
                output,
            );
        }
        over
    }

    fn handle_arrivals<'a>(
        &mut self,
        now: Time,
        packets: impl Iterator<Item = (Arrival, &'a [u8])>,
        output: &mut impl Output,
    ) {
        for &shard in &self.active {
            if let Role::Owner(owner) = &mut self.shards[shard.index()].role {
                owner.set_time(now);
            }
        }
        let mut burst = ArrayVec::<_, BURST>::new();
        for (arrival, packet) in packets {
            match self.function.classify(arrival.side(), packet) {
                Ok(class) => burst.extend(self.route(now, arrival, packet, class, output)),
                Err(reason) => self.drops.count(reason),
            }
            if burst.is_full() {
                self.process(now, &burst);
                burst.clear();
            }
        }
        self.process(now, &burst);
    }

    /// Stages the packet if this worker serves its shard. Otherwise hands it off, or makes it wait.
    #[inline]
    fn route<'a>(
        &mut self,
        now: Time,
        arrival: Arrival,
        packet: &'a [u8],
        class: Classified<F::Parsed>,
        output: &mut impl Output,
    ) -> Option<Staged<'a, F::Parsed>> {
        let shard = &self.shards[class.shard.index()];
        match (&shard.role, shard.owner) {
            // Newcomers queue behind packets that still wait, to keep each flow in order.
            (Role::Owner(owner), _) if owner.is_serving() && shard.waiting.is_empty() => {
                let hash = owner.replica.store.hash(class.key);
                return Some(Staged { packet, class, hash });
            }
            (Role::Owner(_), _) => self.wait(now, arrival, packet, class.shard),
            _ if arrival.is_ahead_of(shard.epoch) && shard.runs_here => {
                self.wait(now, arrival, packet, class.shard);
            }
            (_, None) => self.events.count(Event::DropNoOwner),
            (_, Some(owner)) => {
                let detour = self.detours.iter().find(|(unreachable, _)| *unreachable == owner.node);
                // By way of the worker here that runs the shard, whose trains to the owner are the full ones.
                let to = if shard.runs_here { detour.map_or(owner, |&(_, relay)| relay) } else { self.me };
                let sent =
                    arrival.hand_off(packet, to, Term { shard: class.shard, epoch: shard.epoch }, output);
                self.events.count(if sent { Event::PacketsHandedOff } else { Event::DropTooManyHops });
            }
        }
        None
    }

    #[cold]
    fn wait(&mut self, now: Time, arrival: Arrival, packet: &[u8], id: ShardId) {
        let shard = &mut self.shards[id.index()];
        let label =
            Waiting { stale_at: (now + self.settings.hold).as_nanos(), arrival, epoch: shard.epoch.0 };
        if shard.waiting.has_room_for(packet) {
            let Ok(()) = shard.waiting.push(packet, |_| Ok::<_, std::convert::Infallible>(label));
            self.activate(id);
        } else {
            self.events.count(Event::DropWaitingFull);
        }
    }

    #[inline]
    fn process(&mut self, now: Time, burst: &[Staged<'_, F::Parsed>]) {
        // Each kind of prefetch has a loop of its own. One that misses the TLB holds up what follows it, and only
        // those that are close together get to wait at the same time.
        for Staged { class, hash, .. } in burst {
            if let Role::Owner(owner) = &self.shards[class.shard.index()].role {
                owner.replica.store.prefetch_bucket(class.index, *hash);
            }
        }
        for Staged { class, hash, .. } in burst {
            if let Role::Owner(owner) = &self.shards[class.shard.index()].role
                && !owner.replica.store.prefetch_match(class.index, *hash)
            {
                self.function.prepare(owner.replica.store.derived(), &class.parsed);
            }
        }
        for Staged { packet, class, hash } in burst {
            let Role::Owner(owner) = &mut self.shards[class.shard.index()].role else { continue };
            if let Err(event) = owner.admit(packet, self.settings.log_bytes) {
                self.events.count(event);
                continue;
            }
            // Only now is the lookup for real: an earlier packet of this burst may have created the flow.
            let found = owner.replica.store.find(class.index, class.key, *hash);
            let held = owner
                .process(now, packet, |state, copy| self.function.process(state, &class.parsed, found, copy));
            held.unwrap_or_else(|reason| self.drops.count(reason));
        }
    }
}
