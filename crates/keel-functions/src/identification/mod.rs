//! The IP identifications that Keel chooses: of all packets that leave from the pool and may be split, or have been.
//!
//! Subscribers who share an address know nothing of each other's numbers (RFC 7857, section 10), and random ones soon repeat. A
//! receiver then joins the pieces of two datagrams (RFC 6864, section 5.3.1). So they are counted, as in RFC 7739, section 5.3.
//!
//! Each external address that needs them has one record, with a secret and a few counters. A keyed hash of the destination
//! and the protocol chooses a counter, and an offset that hides its value from other destinations. No identification so repeats
//! until its counter has wrapped, whichever node owns the shard.
//!
//! A counter must not wrap while a receiver may still hold a piece. So while one runs faster than that allows, the destination
//! that ends each run leaves it, and goes on with [a counter of its own](busy). That is most often the busiest. If all places are
//! taken, a destination that has become quiet goes back to its shared counter, which skips the numbers that it has had meanwhile.
//!
//! The fast path cannot write to that record. So a worker advances a counter by a whole *run*, and then gives those numbers out by
//! itself. Their packets wait in the gate behind that change, and the next owner goes on after the run.
//! `journal/0192-identifications-for-busy-destinations.md` has the other designs.

mod busy;

use std::cell::Cell;
use std::net::{Ipv4Addr, SocketAddrV4};

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use keel_state::{ShardId, ShardTime, Side, Slot, Timeout};
use siphasher::sip::SipHasher13;

use self::busy::Busy;
use crate::flow::{Class, Typed, contents};
use crate::{Flow, Layout, State, mapping};

/// An address's record has room for so many.
const COUNTERS: usize = 12;
/// The length of a run, for packets that could take the fast path.
pub(crate) const RUN: u8 = 128;
/// After so long a worker writes the record again, so that it does not expire while a run is in use.
const TRUSTED_MS: i32 = 250;
/// A counter that takes longer over a [`RUN`] wraps in over two minutes, which is the longest that a host should hold a
/// fragment (RFC 1122, section 3.3.2).
const SAFE_RUN_MS: i32 = 240;

/// What the packets have in common that must not share an identification.
#[derive(Clone, Copy)]
pub(crate) struct Scope {
    pub source: Ipv4Addr,
    pub destination: Ipv4Addr,
    pub protocol: u8,
}

/// Which records of counters a table can take.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Room {
    /// An address's, for which each table has a slot to spare.
    Spare,
    /// Those of busy destinations too.
    Ample,
}

contents! {
    /// The contents of an address's record.
    #[derive(PartialEq)]
    struct Counters {
        unused: u64,
        secret: u64,
        deadline: ShardTime,
        /// Where each one's latest run ends.
        ends: [u16; COUNTERS],
    }
}

/// What a worker has last written for an address, and how much of each run is left.
struct Runs {
    address: Ipv4Addr,
    shard: ShardId,
    written: Counters,
    written_at: ShardTime,
    left: [Cell<u8>; COUNTERS],
    /// When each counter last passed a multiple of [`RUN`].
    passed_at: [Option<ShardTime>; COUNTERS],
    /// `None` until they have been read. No run is left then.
    busy: Option<Busy>,
}

impl Runs {
    /// With nothing left. The `secret` is used if the address has no record.
    fn new(address: Ipv4Addr, shard: ShardId, secret: u64, now: ShardTime) -> Self {
        Self {
            address,
            shard,
            written: Counters { unused: 0, secret, ends: [0; COUNTERS], deadline: now },
            written_at: now,
            left: Default::default(),
            passed_at: [None; COUNTERS],
            busy: None,
        }
    }

    /// Whether the next `run` of a counter passes a multiple of [`RUN`].
    fn passes(&self, counter: usize, run: u8) -> bool {
        let (end, whole) = (self.written.ends[counter], u16::from(RUN));
        self.left[counter].get() == 0 && end % whole + u16::from(run) >= whole
    }

    /// By how much its shared counter must skip, for a scope that has had the numbers up to `end`. What is left of a run is skipped too.
    fn lead_of(&self, scope: Scope, end: u16) -> u16 {
        let Reserved { last, left } = self.next_at(self.place_of(scope));
        let lead = end.wrapping_sub(last) as i16;
        if i32::from(lead) + i32::from(left.get()) > 0 { lead.max(1) as u16 } else { 0 }
    }

    /// Goes by the address's record, if another owner has written that. Returns its slot.
    fn read<L: Layout>(&mut self, state: &mut State<'_, L>) -> Option<Slot> {
        let (slot, record) = mapping::find(state, Side::Inside, &record_for(self.address, 0))?;
        let kept = Typed::<Counters, L>::of(record).contents();
        if kept != self.written {
            (self.written, self.left) = (kept, Default::default());
        }
        Some(slot)
    }

    /// The record is then kept for `lifetime` from now.
    fn write<L: Layout>(&mut self, state: &mut State<'_, L>, slot: Option<Slot>, lifetime: Timeout) {
        (self.written_at, self.written.deadline) = (state.now(), state.now().after(lifetime));
        state.put_even_if_full(slot, &*Typed::new(record_for(self.address, 0), self.written));
    }

    /// The counter and the offset.
    #[inline(always)]
    fn place_of(&self, Scope { destination, protocol, .. }: Scope) -> (usize, u16) {
        let hash =
            SipHasher13::new_with_keys(self.written.secret, protocol.into()).hash(&destination.octets());
        ((hash >> u16::BITS) as usize % COUNTERS, hash as u16)
    }

    #[inline(always)]
    fn next_at(&self, (counter, offset): (usize, u16)) -> Reserved<'_> {
        Reserved { last: self.written.ends[counter].wrapping_add(offset), left: &self.left[counter] }
    }
}

/// The next number of a run.
pub(crate) struct Reserved<'a> {
    last: u16,
    left: &'a Cell<u8>,
}

impl Reserved<'_> {
    #[inline(always)]
    fn if_any(self) -> Option<Self> {
        (self.left.get() > 0).then_some(self)
    }

    #[inline(always)]
    pub fn take(self) -> u16 {
        self.left.set(self.left.get() - 1);
        self.last.wrapping_sub(self.left.get().into())
    }
}

/// One worker's runs.
pub(crate) struct Identifications {
    by_address: HashTable<Runs>,
    /// For the secrets of new records, and how many it has given.
    seed: [u8; 32],
    secrets: u64,
}

impl Identifications {
    pub fn new(seed: [u8; 32]) -> Self {
        Self { by_address: HashTable::new(), seed, secrets: 0 }
    }

    /// The batches that reserved a shard's runs may have been undone, so that the same numbers can be reserved again. Or another owner has
    /// gone on from them, with a record that has since expired.
    pub fn give_up_runs(&mut self, shard: ShardId) {
        self.by_address.retain(|it| it.shard != shard);
    }

    /// A number that can be taken without a transaction, if there is one.
    #[inline(never)]
    pub fn reserved(&self, now: ShardTime, scope: Scope) -> Option<Reserved<'_>> {
        let runs = self.by_address.find(hash_of_address(scope.source), |it| it.address == scope.source)?;
        match runs.busy.as_ref()?.reserved(now, scope) {
            Some(own) => own,
            None => runs.next_at(runs.place_of(scope)).if_any().filter(|_| is_trusted(now, runs.written_at)),
        }
    }

    /// The next number, which may begin a `run` of so many. One record is written, and is then kept for `lifetime` from now.
    /// The `room` says which may be a new one.
    pub fn next<L: Layout>(
        &mut self,
        state: &mut State<'_, L>,
        scope: Scope,
        run: u8,
        lifetime: Timeout,
        room: Room,
    ) -> u16 {
        let (address, shard, now) = (scope.source, state.shard(), state.now());
        if let Some(reserved) = self.reserved(now, scope) {
            return reserved.take();
        }
        let entry = self.by_address.entry(
            hash_of_address(address),
            |it| it.address == address,
            |it| hash_of_address(it.address),
        );
        let runs = match entry {
            Entry::Occupied(known) if known.get().shard == shard => known.into_mut(),
            other => {
                self.secrets += 1;
                let secret =
                    SipHasher13::new_with_keys(address.to_bits().into(), self.secrets).hash(&self.seed);
                other.insert(Runs::new(address, shard, secret, now)).into_mut()
            }
        };
        let (counter, offset) = runs.place_of(scope);
        let is_too_fast = runs.passes(counter, run)
            && runs.passed_at[counter].is_some_and(|it| (0..SAFE_RUN_MS).contains(&now.millis_since(it)));
        let mut busy = runs.busy.take().unwrap_or_else(|| Busy::of(state, address));
        if room == Room::Ample && is_too_fast && busy.reserved(now, scope).is_none() {
            if let Some((quiet, ahead @ 1..)) = busy.make_room(now, address, |it, end| runs.lead_of(it, end))
            {
                let (its, _) = runs.place_of(quiet);
                let slot = runs.read(state);
                runs.written.ends[its] = runs.written.ends[its].wrapping_add(ahead);
                runs.left[its].set(0);
                runs.write(state, slot, lifetime);
            }
            busy.add(now, scope, runs.written.ends[counter].wrapping_add(offset));
            // The next to leave must end a run of its own.
            runs.passed_at[counter] = None;
        }
        runs.busy
            .insert(busy)
            .next(state, scope, run, lifetime)
            .unwrap_or_else(|| Self::next_shared(runs, state, scope, run, lifetime))
    }

    fn next_shared<L: Layout>(
        runs: &mut Runs,
        state: &mut State<'_, L>,
        scope: Scope,
        run: u8,
        lifetime: Timeout,
    ) -> u16 {
        let (slot, now) = (runs.read(state), state.now());
        let place @ (counter, _) = runs.place_of(scope);
        if runs.passes(counter, run) {
            runs.passed_at[counter] = Some(now);
        }
        if runs.left[counter].get() == 0 {
            runs.written.ends[counter] = runs.written.ends[counter].wrapping_add(run.into());
            runs.left[counter].set(run);
        }
        runs.write(state, slot, lifetime);
        runs.next_at(place).take()
    }
}

/// The record of an address's shared counters, which is in `place` 0, or of a busy destination. It has nothing but its keys.
fn record_for<L: Layout>(address: Ipv4Addr, place: u16) -> Flow<L> {
    let (own, nobody) = (SocketAddrV4::new(address, place), SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0));
    Flow::aside(Class::Counters, 0, [own, own, nobody])
}

#[inline(always)]
fn is_trusted(now: ShardTime, written_at: ShardTime) -> bool {
    (0..=TRUSTED_MS).contains(&now.millis_since(written_at))
}

#[inline(always)]
fn hash_of_address(address: Ipv4Addr) -> u64 {
    hash_of(address.to_bits().into())
}

/// The addresses are the operator's own, and each has few busy destinations, so it needs no key.
#[inline(always)]
fn hash_of(number: u64) -> u64 {
    let product = number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    product ^ product >> 32
}
