//! Puts fragments together, in any order and within a fixed amount of memory (RFC 4787, REQ-14).
//!
//! Only a whole datagram is judged, so no rule can be slipped past in pieces. None of this is replicated: a fragment
//! that waits here has changed nothing and has not left, and is lost in a failure like any packet in flight.

use std::collections::{BTreeMap, HashMap};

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
/// The least that every link carries (RFC 791).
const LEAST_MTU: usize = 68;

pub(crate) struct Whole {
    pub packet: Vec<u8>,
    pub largest_piece: usize,
}

#[derive(Default)]
struct Partial {
    /// Its place in [`Reassembly::by_age`].
    number: u64,
    began: ShardTime,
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

#[derive(Default)]
pub(crate) struct Reassembly {
    partials: HashMap<Key, Partial>,
    by_age: BTreeMap<u64, Key>,
    begun: u64,
    waiting: usize,
    charged: usize,
}

impl Reassembly {
    /// Returns the datagram if this completes it. All of one datagram's fragments belong to one shard, whose time `now` is.
    pub fn add(
        &mut self,
        now: ShardTime,
        realm: Option<Realm>,
        fragment: &Fragment<'_>,
        notes: &mut Tally<Note>,
    ) -> Result<Option<Whole>, DropReason> {
        let key = (realm, fragment.identity);
        let earlier = self.take(&key);
        let is_stale = |partial: &Partial| !(0..=PATIENCE_MS).contains(&now.millis_since(partial.began));
        earlier.iter().filter(|partial| is_stale(partial)).for_each(|partial| partial.give_up(notes));
        let mut partial = earlier.filter(|partial| !is_stale(partial)).unwrap_or_else(|| {
            self.begun += 1;
            Partial { number: self.begun, began: now, ..Partial::default() }
        });
        let waited = partial.pieces.len();
        partial.add(fragment).inspect_err(|_| notes.add(Note::DropFragment, waited))?;
        notes.add(Note::DropFragment, (partial.pieces.len() == waited).into());
        if partial.is_complete() {
            notes.count(Note::DatagramsReassembled);
            notes.add(Note::FragmentsJoined, waited);
            return partial.join().map(Some);
        }
        while self.charged + partial.charged > BYTES
            && let Some((_, oldest)) = self.by_age.pop_first()
        {
            self.take(&oldest).inspect(|partial| partial.give_up(notes));
        }
        self.charged += partial.charged;
        self.waiting += partial.pieces.len();
        self.by_age.insert(partial.number, key);
        self.partials.insert(key, partial);
        Ok(None)
    }

    /// How many fragments wait for the rest of their datagrams.
    pub fn waiting(&self) -> usize {
        self.waiting
    }

    fn take(&mut self, key: &Key) -> Option<Partial> {
        let partial = self.partials.remove(key)?;
        self.by_age.remove(&partial.number);
        self.charged -= partial.charged;
        self.waiting -= partial.pieces.len();
        Some(partial)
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
        let mut packet = self.header;
        self.pieces.iter().for_each(|(_, piece)| packet.extend_from_slice(piece));
        fragment::make_whole(&mut packet, self.marks)?;
        Ok(Whole { packet, largest_piece: self.largest_piece.max(LEAST_MTU) })
    }
}
