//! Puts fragments together, in any order and within a fixed amount of memory (RFC 4787, REQ-14).
//!
//! Only a whole datagram is judged, so no rule can be slipped past in pieces. None of this is replicated: a fragment
//! that waits here has changed nothing and has not left, and is lost in a failure like any packet in flight.
//!
//! Subscribers share an address, so an *orphan*, whose datagram has lost another fragment, has the identity of a neighbour's datagram
//! sooner or later. Two things keep it out of that: a joined datagram must pass any checksum that it has, and a [distant](DISTANCE) fragment
//! joins no others, unless it comes soon. Without a checksum, its sender must also be one that has not been seen to [repeat](repeats) identifications.

mod repeats;

use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hasher, RandomState};
use std::net::IpAddr;
use std::time::Duration;

use hashbrown::HashTable;
use keel_packet::fragment::{self, Fragment, Identity, Integrity, Marks};
use keel_state::{Tally, Time};

use self::repeats::Repeats;
use crate::{DropReason, Note, Realm};

/// When this is full the oldest datagram is given up. A flood so shortens the time that fragments may be apart, and
/// does not shut the others out.
const BYTES: usize = 8 << 20;
/// What a fragment is charged beyond its length, for its bookkeeping.
const OVERHEAD: usize = 256;
/// Enough for the longest datagram on the narrowest usual link.
const MOST_PIECES: usize = 128;
/// RFC 6146, section 3.4, asks for two seconds or more. Longer would let identifications wrap (RFC 4963).
const PATIENCE: Duration = Duration::from_secs(2);
/// How many that have waited so long are given up with each fragment. That is more than it can add.
const SWEPT: usize = 2;
/// A fragment is *distant* from the rest of its datagram if so many others of its series have come between, as by Linux's `ipfrag_max_dist`.
const DISTANCE: u64 = 64;
/// A series is all that a server sends to all the subscribers of an address, so mere reordering can do that. It holds no fragment up for longer.
const REORDERED: Duration = Duration::from_millis(100);
/// The least that every link carries (RFC 791).
const LEAST_MTU: usize = 68;

pub(crate) struct Whole {
    pub packet: Vec<u8>,
    pub largest_piece: usize,
}

struct Partial {
    key: Key,
    hash: u64,
    series_hash: u64,
    /// Its place in [`Reassembly::by_age`].
    number: u64,
    began: Time,
    /// When its last fragment came, and what [`Series::fragments`] was then.
    seen: (Time, u64),
    /// Whether any of its fragments was.
    is_distant: bool,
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

/// A [series](Identity::series) of which some datagrams wait.
struct Series {
    key: Key,
    hash: u64,
    waiting: usize,
    /// How many have come since none waited.
    fragments: u64,
}

#[derive(Default)]
pub(crate) struct Reassembly {
    partials: HashTable<Partial>,
    series: HashTable<Series>,
    repeats: Repeats,
    /// The hash of each partial.
    by_age: BTreeMap<u64, u64>,
    /// Secret, since senders choose the keys. Nothing iterates over the tables, so no run depends on it.
    hasher: RandomState,
    begun: u64,
    waiting: usize,
    charged: usize,
    /// Where the fragments that have waited in vain were going, and how many. The caller takes them.
    pub dropped: Vec<(IpAddr, usize)>,
}

impl Reassembly {
    /// Returns the datagram if this completes it.
    pub fn add(
        &mut self,
        now: Time,
        realm: Option<Realm>,
        fragment: &Fragment<'_>,
        notes: &mut Tally<Note>,
    ) -> Result<Option<Whole>, DropReason> {
        let key = (realm, fragment.identity);
        let hashes @ [hash, series_hash] = [key, series_of(key)].map(|it| self.hash(&it));
        let count = self.series.find_mut(series_hash, |it| it.key == series_of(key)).map_or(0, |series| {
            series.fragments += 1;
            series.fragments
        });
        let earlier = self.take(hash, |partial| partial.key == key);
        let is_distant = |partial: &Partial| count - partial.seen.1 > DISTANCE;
        let is_stale = |partial: &Partial| {
            now.since(partial.began) > PATIENCE
                || is_distant(partial) && now.since(partial.seen.0) > REORDERED
        };
        earlier.iter().filter(|partial| is_stale(partial)).for_each(|partial| self.give_up(partial, notes));
        let mut partial = earlier
            .filter(|partial| !is_stale(partial))
            .unwrap_or_else(|| self.begin(key, hashes, (now, count)));
        let earlier_is_recent = now.since(partial.seen.0) <= REORDERED;
        (partial.is_distant, partial.seen) = (partial.is_distant || is_distant(&partial), (now, count));
        let waited = partial.pieces.len();
        partial.add(fragment).inspect_err(|_| {
            self.note_dropped(key, waited, notes);
            if earlier_is_recent {
                self.repeats.note_repeat(now, series_hash);
            }
        })?;
        self.note_dropped(key, (partial.pieces.len() == waited).into(), notes);
        if partial.is_complete() {
            let is_distant = partial.is_distant;
            let opening = partial.pieces[0].1.first_chunk().copied().unwrap_or_default();
            let whole = partial.join();
            let may_be_mixed = whole.as_ref().is_ok_and(|it| match fragment::integrity(&it.packet) {
                Integrity::Sound => false,
                Integrity::Unchecked => {
                    self.repeats.note_joined(now, hashes, opening);
                    is_distant && self.repeats.has(now, series_hash)
                }
                Integrity::Damaged => true,
            });
            if !may_be_mixed {
                notes.count(Note::DatagramsReassembled);
                notes.add(Note::FragmentsJoined, waited);
                return whole.map(Some);
            }
            // The others may be orphans, and the rest of this one's datagram on its way.
            notes.count(Note::DatagramsGivenUp);
            self.note_dropped(key, waited, notes);
            partial = self.begin(key, hashes, (now, count));
            partial.add(fragment)?;
        }
        while self.charged + partial.charged > BYTES && self.give_up_oldest(|_| true, notes) {}
        self.keep(partial);
        (0..SWEPT).all(|_| self.give_up_oldest(|it| now.since(it.began) > PATIENCE, notes));
        Ok(None)
    }

    /// Returns whether there was one, and it `is_due`.
    fn give_up_oldest(&mut self, is_due: impl Fn(&Partial) -> bool, notes: &mut Tally<Note>) -> bool {
        let Some((&oldest, &hash)) = self.by_age.first_key_value() else { return false };
        let partial = self.take(hash, |it| it.number == oldest && is_due(it));
        partial.inspect(|it| self.give_up(it, notes)).is_some()
    }

    fn give_up(&mut self, partial: &Partial, notes: &mut Tally<Note>) {
        notes.count(Note::DatagramsGivenUp);
        self.note_dropped(partial.key, partial.pieces.len(), notes);
    }

    fn note_dropped(&mut self, (_, identity): Key, fragments: usize, notes: &mut Tally<Note>) {
        notes.add(Note::DropFragment, fragments);
        self.dropped.extend((fragments > 0).then_some((identity.destination, fragments)));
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

    fn begin(&mut self, key: Key, [hash, series_hash]: [u64; 2], seen: (Time, u64)) -> Partial {
        self.begun += 1;
        let (number, began) = (self.begun, seen.0);
        let (is_distant, header, pieces, len, largest_piece, marks, charged) = Default::default();
        Partial {
            key,
            hash,
            series_hash,
            number,
            began,
            seen,
            is_distant,
            header,
            pieces,
            len,
            largest_piece,
            marks,
            charged,
        }
    }

    fn keep(&mut self, partial: Partial) {
        let (key, hash) = (series_of(partial.key), partial.series_hash);
        let series = self.series.entry(hash, |it| it.key == key, |it| it.hash);
        series.or_insert(Series { key, hash, waiting: 0, fragments: partial.seen.1 }).into_mut().waiting += 1;
        self.charged += partial.charged;
        self.waiting += partial.pieces.len();
        self.by_age.insert(partial.number, partial.hash);
        self.partials.insert_unique(partial.hash, partial, |partial| partial.hash);
    }

    fn take(&mut self, hash: u64, is_sought: impl Fn(&Partial) -> bool) -> Option<Partial> {
        let (partial, _) = self.partials.find_entry(hash, is_sought).ok()?.remove();
        if let Ok(mut series) =
            self.series.find_entry(partial.series_hash, |it| it.key == series_of(partial.key))
        {
            series.get_mut().waiting -= 1;
            if series.get().waiting == 0 {
                series.remove();
            }
        }
        self.by_age.remove(&partial.number);
        self.charged -= partial.charged;
        self.waiting -= partial.pieces.len();
        Some(partial)
    }
}

fn series_of((realm, identity): Key) -> Key {
    (realm, identity.series())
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
