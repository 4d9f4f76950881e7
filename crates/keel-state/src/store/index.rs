//! Finds a record's slot from the hash of its key, almost always in one cache line.
//!
//! A library's hash table would not let a burst prefetch its buckets, and would now and then rehash in the
//! middle of traffic to clear its tombstones. This one has a fixed size and no tombstones: each bucket counts
//! the entries that passed it by when it was full, and a search goes on only while that count is not zero.
//!
//! Entries come and go by way of a queue, which searches read too. So the buckets of many changes are fetched together.

use keel_memory::{Fetches, Flat, prefetch, prefetch_element};
use zerocopy::{FromBytes, Immutable, IntoBytes, transmute, transmute_ref};

use crate::Slot;
use crate::lanes::{LANES, Lanes};

const WAYS: usize = LANES - 1;
/// Entries for each bucket when the table is full. About one bucket in ten then overflows.
const FILL: usize = 11;
/// When so many changes are queued, they are made.
const QUEUED: usize = 128;
/// The bits of the filter that tells most searches that the queue has nothing for them.
const FILTER_BITS: usize = 512;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C, align(64))]
struct Bucket {
    /// The slot in the low bits and a tag from the hash in the rest; zero when free.
    entries: [u32; WAYS],
    passed_by: u32,
}

impl Bucket {
    /// One bit for each way whose entry has `value` under `mask`.
    #[inline]
    fn ways(&self, mask: u32, value: u32) -> u32 {
        u32::from(Lanes::new(transmute!(*self)).matching(mask, value)) & ((1 << WAYS) - 1)
    }

    /// Returns whether it had the `old` entry.
    #[inline(always)]
    fn replace(&mut self, old: u32, new: u32) -> bool {
        let way = self.ways(u32::MAX, old).trailing_zeros();
        self.entries.get_mut(way as usize).map(|entry| *entry = new).is_some()
    }
}

/// A search that knows its home bucket.
#[derive(Clone, Copy)]
pub(super) struct Search<'a> {
    bucket: &'a Bucket,
    tag_mask: u32,
    tag: u32,
}

impl Search<'_> {
    #[inline(always)]
    pub fn prefetch(self) {
        prefetch(self.bucket);
    }

    /// The first slot in the home bucket that has the right tag, and whether there is one. The latest changes may not have got there.
    ///
    /// It has no branch. Without a match, it takes the bucket's count for a slot, which is one of the table's first.
    #[inline(always)]
    pub fn peek(self) -> (Slot, bool) {
        let way = (self.bucket.ways(self.tag_mask, self.tag) | 1 << WAYS).trailing_zeros() as usize;
        let words: &[u32; LANES] = transmute_ref!(self.bucket);
        (Slot(words[way] & !self.tag_mask), way < WAYS)
    }
}

pub(super) struct Index {
    buckets: Flat<Bucket>,
    tag_mask: u32,
    queued: usize,
    queue: Queue,
}

/// Changes that the buckets do not show yet, oldest first.
#[repr(C, align(64))]
struct Queue {
    /// A bit for the home of each insertion.
    filter: [u64; FILTER_BITS / 64],
    changes: [Queued; QUEUED],
}

#[derive(Clone, Copy, Default)]
struct Queued {
    home: u32,
    /// One of these is the entry, and the other zero.
    old: u32,
    new: u32,
}

impl Queue {
    /// The word of the filter that is for a bucket, and its bit.
    #[inline(always)]
    fn filter_of(home: usize) -> (usize, u64) {
        (home % FILTER_BITS / 64, 1 << (home % 64))
    }
}

impl Index {
    pub fn new(capacity: usize) -> Self {
        let tag_mask = !(capacity.next_power_of_two() as u32 - 1);
        let queue = Queue { changes: [Queued::default(); QUEUED], filter: [0; FILTER_BITS / 64] };
        Self { buckets: Flat::zeroed(capacity.div_ceil(FILL)), tag_mask, queued: 0, queue }
    }

    pub fn bytes_for(capacity: usize) -> usize {
        capacity.div_ceil(FILL) * size_of::<Bucket>()
    }

    pub fn touch(&mut self) {
        self.buckets.touch();
    }

    /// Says where to look. It does not touch the bucket.
    #[inline(always)]
    pub fn begin_search(&self, hash: u64) -> Search<'_> {
        let bucket = &self.buckets[self.home(hash)];
        Search { bucket, tag_mask: self.tag_mask, tag: self.tag(hash) }
    }

    /// Adds the bucket where a search begins.
    #[inline(always)]
    pub fn fetch_home(&self, hash: u64, fetches: &mut Fetches) {
        fetches.add(&self.buckets, self.home(hash));
    }

    /// Adds the bucket that a search would go on to, if it would. The home bucket should be in the cache by now.
    #[inline]
    pub fn fetch_overflow(&self, hash: u64, fetches: &mut Fetches) {
        let at = self.home(hash);
        if self.buckets[at].passed_by > 0 {
            fetches.add(&self.buckets, self.after(at));
        }
    }

    /// The first slot under `hash` that `is_match` accepts. It may be offered one that has lately been removed.
    #[inline(always)]
    pub fn find(&self, hash: u64, mut is_match: impl FnMut(Slot) -> bool) -> Option<Slot> {
        let mut at = self.home(hash);
        for _ in 0..self.buckets.len() {
            let bucket = &self.buckets[at];
            let mut ways = bucket.ways(self.tag_mask, self.tag(hash));
            while ways != 0 {
                let slot = Slot(bucket.entries[ways.trailing_zeros() as usize] & !self.tag_mask);
                if is_match(slot) {
                    return Some(slot);
                }
                ways &= ways - 1;
            }
            if bucket.passed_by == 0 {
                break;
            }
            at = self.after(at);
        }
        let (word, bit) = Queue::filter_of(self.home(hash));
        if self.queue.filter[word] & bit == 0 { None } else { self.find_queued(hash, is_match) }
    }

    #[inline(never)]
    fn find_queued(&self, hash: u64, mut is_match: impl FnMut(Slot) -> bool) -> Option<Slot> {
        let entries = self.queue.changes[..self.queued].iter().map(|it| it.new);
        let tagged = entries.filter(|entry| entry & self.tag_mask == self.tag(hash));
        tagged.map(|entry| Slot(entry & !self.tag_mask)).find(|&slot| is_match(slot))
    }

    #[inline(always)]
    pub fn insert(&mut self, hash: u64, slot: Slot) {
        let (word, bit) = Queue::filter_of(self.home(hash));
        self.queue.filter[word] |= bit;
        self.enqueue(Queued { home: self.home(hash) as u32, old: 0, new: self.tag(hash) | slot.0 });
    }

    #[inline(always)]
    pub fn remove(&mut self, hash: u64, slot: Slot) {
        self.enqueue(Queued { home: self.home(hash) as u32, old: self.tag(hash) | slot.0, new: 0 });
    }

    /// Empties the queue, so that a [peek](Search::peek) finds the newest entries too.
    #[inline]
    pub fn flush(&mut self) {
        if self.queued > 0 {
            self.make_changes();
        }
    }

    #[inline(always)]
    fn enqueue(&mut self, change: Queued) {
        self.queue.changes[self.queued % QUEUED] = change;
        self.queued += 1;
        if self.queued == QUEUED {
            self.make_changes();
        }
    }

    #[inline(never)]
    fn make_changes(&mut self) {
        let len = std::mem::take(&mut self.queued).min(QUEUED);
        self.queue.changes[..len].iter().for_each(|it| prefetch_element(&self.buckets, it.home as usize));
        self.queue.filter.fill(0);
        // In a full table, a tenth of them go on to the next bucket.
        for home in self.queue.changes[..len].iter().map(|it| it.home as usize) {
            prefetch_element(
                &self.buckets,
                home + usize::from(self.buckets[home].entries[WAYS - 1] | self.buckets[home].passed_by != 0),
            );
        }
        for at in 0..len {
            let Queued { home, old, new } = self.queue.changes[at];
            if !self.buckets[home as usize].replace(old, new) {
                self.replace_beyond(home as usize, old, new, if old == 0 { 1 } else { -1 });
            }
        }
    }

    #[inline(never)]
    fn replace_beyond(&mut self, mut at: usize, old: u32, new: u32, passing: i32) {
        for _ in 1..self.buckets.len() {
            self.buckets[at].passed_by = self.buckets[at].passed_by.wrapping_add_signed(passing);
            at = self.after(at);
            if self.buckets[at].replace(old, new) {
                return;
            }
        }
        // An index has more entries than its table has slots, and one for every record.
        panic!(
            "a record is not where its key says, so this copy is damaged; start the node again, and test its memory"
        );
    }

    #[inline]
    fn after(&self, at: usize) -> usize {
        if at + 1 == self.buckets.len() { 0 } else { at + 1 }
    }

    #[inline]
    fn home(&self, hash: u64) -> usize {
        ((u128::from(hash) * self.buckets.len() as u128) >> 64) as usize
    }

    /// Never zero, so that no entry looks free.
    #[inline]
    fn tag(&self, hash: u64) -> u32 {
        hash as u32 & self.tag_mask | 1 << 31
    }
}
