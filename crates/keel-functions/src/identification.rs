//! The IP identifications that Keel chooses: of the fragments that leave from the pool, and of NAT64's packets that may be split.
//!
//! Subscribers who share an address know nothing of each other's numbers (RFC 7857, section 10), and random ones soon repeat. A
//! receiver then joins the pieces of two datagrams (RFC 6864, section 5.3.1). So they are counted, as in RFC 7739, section 5.3.
//!
//! Each external address that needs them has one record, with a secret and a few counters. A keyed hash of the destination
//! and the protocol chooses a counter, and an offset that hides its value from other destinations. No identification so repeats
//! until its counter has wrapped, whichever node owns the shard.
//!
//! The fast path cannot write to that record. So a worker advances a counter by a whole *run*, and then gives those numbers out by
//! itself. Their packets wait in the gate behind that change, and the next owner goes on after the run.

use std::cell::Cell;
use std::net::{Ipv4Addr, SocketAddrV4};

use hashbrown::HashTable;
use keel_state::{ShardId, ShardTime, Side, Timeout};
use siphasher::sip::SipHasher13;
use zerocopy::transmute;

use crate::flow::Class;
use crate::{Flow, Layout, State, mapping};

/// The record has so many where a flow has its connection, and the secret in place of the count of bytes.
const COUNTERS: usize = 12;
/// The length of a run, for packets that could take the fast path.
pub(crate) const RUN: u8 = 128;
/// After so long a worker writes the record again, so that it does not expire while a run is in use.
const TRUSTED_MS: i32 = 250;

/// What the packets have in common that must not share an identification.
#[derive(Clone, Copy)]
pub(crate) struct Scope {
    pub source: Ipv4Addr,
    pub destination: Ipv4Addr,
    pub protocol: u8,
}

/// The contents of an address's record.
#[derive(Clone, Copy, PartialEq)]
struct Counters {
    secret: u64,
    /// Where each one's latest run ends.
    ends: [u16; COUNTERS],
    deadline: ShardTime,
}

/// What a worker has last written for an address, and how much of each run is left.
struct Runs {
    address: Ipv4Addr,
    shard: ShardId,
    written: Counters,
    written_at: ShardTime,
    left: [Cell<u8>; COUNTERS],
}

impl Runs {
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
    pub fn take(self) -> u16 {
        self.left.set(self.left.get() - 1);
        self.last.wrapping_sub(self.left.get().into())
    }
}

/// One worker's runs.
pub(crate) struct Identifications {
    by_address: HashTable<Runs>,
    /// For the secrets of new records.
    seed: [u8; 32],
}

impl Identifications {
    pub fn new(seed: [u8; 32]) -> Self {
        Self { by_address: HashTable::new(), seed }
    }

    /// The batches that reserved a shard's runs may have been undone, so that the same numbers can be reserved again.
    pub fn give_up_runs(&mut self, shard: ShardId) {
        self.by_address.iter_mut().filter(|it| it.shard == shard).for_each(|it| it.left = Default::default());
    }

    /// A number that can be taken without a transaction, if there is one.
    #[inline(never)]
    pub fn reserved(&self, now: ShardTime, scope: Scope) -> Option<Reserved<'_>> {
        let runs = self.by_address.find(hash_of(scope.source), |it| it.address == scope.source)?;
        let next = runs.next_at(runs.place_of(scope));
        (next.left.get() > 0 && (0..=TRUSTED_MS).contains(&now.millis_since(runs.written_at))).then_some(next)
    }

    /// The next number, which may begin a `run` of so many. The record is then kept for `lifetime` from now.
    ///
    /// While the table has no room for the record, the worker counts on alone.
    pub fn next<L: Layout>(
        &mut self,
        state: &mut State<'_, L>,
        scope: Scope,
        run: u8,
        lifetime: Timeout,
    ) -> u16 {
        let (address, shard, now) = (scope.source, state.shard(), state.now());
        if let Some(reserved) = self.reserved(now, scope) {
            return reserved.take();
        }
        let [own, nobody] = [address, Ipv4Addr::UNSPECIFIED].map(|address| SocketAddrV4::new(address, 0));
        let mut record = Flow::aside(Class::Counters, 0, [own, own, nobody]);
        let found = mapping::find(state, Side::Inside, &record);
        let spent = |written| Runs { address, shard, written, written_at: now, left: Default::default() };
        let entry =
            self.by_address.entry(hash_of(address), |it| it.address == address, |it| hash_of(it.address));
        let fresh = || {
            let secret = SipHasher13::new_with_keys(address.to_bits().into(), 0).hash(&self.seed);
            spent(Counters { secret, ends: [0; COUNTERS], deadline: now })
        };
        let runs = entry.or_insert_with(fresh).into_mut();
        let kept = found.map(|(_, it)| Counters {
            secret: it.bytes,
            ends: transmute!(it.tcp),
            deadline: it.deadline,
        });
        if let Some(anothers) = kept.filter(|&it| it != runs.written) {
            *runs = spent(anothers);
        }
        let place @ (counter, _) = runs.place_of(scope);
        if runs.left[counter].get() == 0 {
            runs.written.ends[counter] = runs.written.ends[counter].wrapping_add(run.into());
            runs.left[counter].set(run);
        }
        (runs.shard, runs.written_at, runs.written.deadline) = (shard, now, now.after(lifetime));
        let Counters { secret, ends, deadline } = runs.written;
        (record.bytes, record.tcp, record.deadline) = (secret, transmute!(ends), deadline);
        state.put(found.map(|(slot, _)| slot), &record);
        runs.next_at(place).take()
    }
}

/// The addresses are the operator's own, so it needs no key.
#[inline(always)]
fn hash_of(address: Ipv4Addr) -> u64 {
    let product = u64::from(address.to_bits()).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    product ^ product >> 32
}
