//! Puts fragments together, in any order and within a fixed amount of memory (RFC 4787, REQ-14).
//!
//! Only a whole datagram is judged, so no rule can be slipped past in pieces. None of this is replicated: a fragment
//! that waits here has changed nothing and has not left, and is lost in a failure like any packet in flight.
//!
//! Subscribers share an address, so an *orphan*, whose datagram has lost another fragment, has the identity of a neighbour's datagram
//! sooner or later. Two things keep it out of that: it is given up soon, and a joined datagram must pass any checksum that it has.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hasher, RandomState};

use hashbrown::HashTable;
use keel_packet::fragment::{self, Fragment, Identity, Marks};
use keel_state::{ShardTime, Tally};

use crate::{DropReason, Note, Realm};

/// When this is full the oldest datagram is given up. A flood so shortens the time that fragments may be apart, and
/// does not shut the others out.
const BYTES: usize = 8 << 20;
/// What a fragment is charged beyond its length, for its bookkeeping.
const OVERHEAD: usize = 256;
/// Enough for the longest datagram on the narrowest usual link.
const MOST_PIECES: usize = 128;
/// RFC 6146, section 3.4, asks for two seconds or more. Longer would let identifications wrap (RFC 4963).
const PATIENCE_MS: i32 = 2000;
/// A datagram is given up when so many other fragments of its series have come since its last one, as by Linux's `ipfrag_max_dist`.
const DISTANCE: u64 = 64;
/// The least that every link carries (RFC 791).
const LEAST_MTU: usize = 68;

pub(crate) struct Whole {
    pub packet: Vec<u8>,
    pub largest_piece: usize,
}

struct Partial {
    identity: Identity,
    /// Its place in [`Reassembly::by_age`].
    number: u64,
    began: ShardTime,
    /// What [`Series::fragments`] was after its last fragment.
    seen: u64,
    /// Of the first fragment.
    header: Vec<u8>,
    /// By offset. They do not overlap.
    pieces: Vec<(usize, Vec<u8>)>,
    /// The payload's length, once the last fragment has come.
    len: Option<usize>,
    largest_piece: usize,
    marks: Marks,
    charged: usize,
}

/// Hosts of two realms may send fragments that look alike.
type Key = (Option<Realm>, Identity);

/// The datagrams that wait, of one [series](Identity::series).
struct Series {
    key: Key,
    hash: u64,
    /// How many have come since none waited.
    fragments: u64,
    /// In the order of their last fragments. There are at most [`DISTANCE`].
    partials: Vec<Partial>,
}

#[derive(Default)]
pub(crate) struct Reassembly {
    series: HashTable<Series>,
    /// The hash of each datagram's series.
    by_age: BTreeMap<u64, u64>,
    /// Secret, since senders choose the keys. Nothing iterates over the table, so no run depends on it.
    hasher: RandomState,
    begun: u64,
    waiting: usize,
    charged: usize,
}

impl Reassembly {
    /// Returns the datagram if this completes it. All of one series belong to one shard, whose time `now` is.
    pub fn add(
        &mut self,
        now: ShardTime,
        realm: Option<Realm>,
        fragment: &Fragment<'_>,
        notes: &mut Tally<Note>,
    ) -> Result<Option<Whole>, DropReason> {
        let key = (realm, fragment.identity.series());
        let hash = self.hash(&key);
        let mut series = self.take(hash, |series| series.key == key).unwrap_or_else(|| Series {
            key,
            hash,
            fragments: 0,
            partials: Vec::new(),
        });
        let outcome = self.add_to(&mut series, now, fragment, notes);
        self.put_back(series);
        while self.charged > BYTES
            && let Some((oldest, hash)) = self.by_age.pop_first()
        {
            let place = |series: &Series| series.partials.iter().position(|it| it.number == oldest);
            if let Some(mut series) = self.take(hash, |series| place(series).is_some()) {
                place(&series).inspect(|&at| self.release(&mut series, at).give_up(notes));
                self.put_back(series);
            }
        }
        outcome
    }

    fn add_to(
        &mut self,
        series: &mut Series,
        now: ShardTime,
        fragment: &Fragment<'_>,
        notes: &mut Tally<Note>,
    ) -> Result<Option<Whole>, DropReason> {
        if series.partials.first().is_some_and(|it| series.fragments - it.seen >= DISTANCE) {
            self.release(series, 0).give_up(notes);
        }
        series.fragments += 1;
        let at = series.partials.iter().rposition(|it| it.identity == fragment.identity);
        let earlier = at.map(|at| self.release(series, at));
        let is_stale = |partial: &Partial| !(0..=PATIENCE_MS).contains(&now.millis_since(partial.began));
        earlier.iter().filter(|partial| is_stale(partial)).for_each(|partial| partial.give_up(notes));
        let mut partial =
            earlier.filter(|partial| !is_stale(partial)).unwrap_or_else(|| self.begin(fragment, now));
        let waited = partial.pieces.len();
        partial.add(fragment).inspect_err(|_| notes.add(Note::DropFragment, waited))?;
        notes.add(Note::DropFragment, (partial.pieces.len() == waited).into());
        if partial.is_complete() {
            let whole = partial.join();
            if !whole.as_ref().is_ok_and(|it| fragment::fails_checksum(&it.packet)) {
                notes.count(Note::DatagramsReassembled);
                notes.add(Note::FragmentsJoined, waited);
                return whole.map(Some);
            }
            // The others may be orphans, and the rest of this one's datagram on its way.
            notes.count(Note::DatagramsGivenUp);
            notes.add(Note::DropFragment, waited);
            partial = self.begin(fragment, now);
            partial.add(fragment)?;
        }
        self.charged += partial.charged;
        self.waiting += partial.pieces.len();
        self.by_age.insert(partial.number, series.hash);
        series.partials.reserve_exact(1);
        series.partials.push(Partial { seen: series.fragments, ..partial });
        Ok(None)
    }

    /// How many fragments wait for the rest of their datagrams.
    pub fn waiting(&self) -> usize {
        self.waiting
    }

    /// The identity goes in as one piece, since each call of the hasher costs about as much as all its bytes.
    fn hash(&self, (realm, identity): &Key) -> u64 {
        let mut hasher = self.hasher.build_hasher();
        hasher.write(&identity.to_bytes());
        realm.inspect(|realm| std::hash::Hash::hash(realm, &mut hasher));
        hasher.finish()
    }

    fn take(&mut self, hash: u64, is_sought: impl Fn(&Series) -> bool) -> Option<Series> {
        Some(self.series.find_entry(hash, is_sought).ok()?.remove().0)
    }

    fn put_back(&mut self, mut series: Series) {
        if !series.partials.is_empty() {
            series.partials.shrink_to(2 * series.partials.len());
            self.series.insert_unique(series.hash, series, |series| series.hash);
        }
    }

    /// An empty datagram for `fragment`.
    fn begin(&mut self, fragment: &Fragment<'_>, began: ShardTime) -> Partial {
        self.begun += 1;
        let (identity, number) = (fragment.identity, self.begun);
        let (seen, header, pieces, len, largest_piece, marks, charged) = Default::default();
        Partial { identity, number, began, seen, header, pieces, len, largest_piece, marks, charged }
    }

    fn release(&mut self, series: &mut Series, at: usize) -> Partial {
        let partial = series.partials.remove(at);
        self.by_age.remove(&partial.number);
        self.charged -= partial.charged;
        self.waiting -= partial.pieces.len();
        partial
    }
}

impl Partial {
    /// Fails if the fragment contradicts the others, which no honest sender's does (RFC 1858). A mere repeat is ignored.
    fn add(
        &mut self,
        &Fragment { header, offset, payload, is_last, marks, .. }: &Fragment<'_>,
    ) -> Result<(), DropReason> {
        self.marks = self.marks.and(marks);
        if self.marks.conflict() {
            return Err(DropReason::BadFragment);
        }
        let (at, end) = (self.pieces.partition_point(|(start, _)| *start < offset), offset + payload.len());
        if self.pieces.get(at).is_some_and(|(start, piece)| *start == offset && piece == payload) {
            return Ok(());
        }
        let overlaps = self.pieces[..at].last().is_some_and(|(start, piece)| start + piece.len() > offset)
            || self.pieces.get(at).is_some_and(|(start, _)| is_last || *start < end);
        if overlaps || self.len.is_some_and(|len| end > len) || self.pieces.len() == MOST_PIECES {
            return Err(DropReason::BadFragment);
        }
        self.pieces.insert(at, (offset, payload.to_vec()));
        if offset == 0 {
            self.header = header.to_vec();
        }
        self.len = self.len.or(is_last.then_some(end));
        self.largest_piece = self.largest_piece.max(header.len() + payload.len());
        self.charged += payload.len() + OVERHEAD;
        Ok(())
    }

    fn give_up(&self, notes: &mut Tally<Note>) {
        notes.count(Note::DatagramsGivenUp);
        notes.add(Note::DropFragment, self.pieces.len());
    }

    fn is_complete(&self) -> bool {
        self.len == Some(self.pieces.iter().map(|(_, piece)| piece.len()).sum())
    }

    fn join(self) -> Result<Whole, DropReason> {
        let mut packet = Vec::with_capacity(self.header.len() + self.len.unwrap_or(0));
        packet.extend_from_slice(&self.header);
        self.pieces.iter().for_each(|(_, piece)| packet.extend_from_slice(piece));
        fragment::make_whole(&mut packet, self.marks)?;
        Ok(Whole { packet, largest_piece: self.largest_piece.max(LEAST_MTU) })
    }
}
