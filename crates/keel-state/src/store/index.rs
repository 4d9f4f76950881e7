//! Finds a record's slot from the hash of its key, almost always in one cache line.
//!
//! A library's hash table would not let a burst prefetch its buckets, and would now and then rehash in the
//! middle of traffic to clear its tombstones. This one has a fixed size and no tombstones: each bucket counts
//! the entries that passed it by when it was full, and a search goes on only while that count is not zero.
//!
//! Entries come and go by way of a queue, which searches read too. So the buckets of many changes are fetched together.

use keel_memory::{Flat, prefetch, prefetch_element};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, transmute_ref};

use crate::Slot;
use crate::lanes::{LANES, Lanes};

const WAYS: usize = LANES - 1;
/// Entries for each bucket when the table is full. About one bucket in ten then overflows.
const FILL: usize = 11;
/// When so many changes are queued, they are made.
const QUEUED: usize = 128;
/// The bits of the filter that tells most searches that the queue has nothing for them.
const FILTER_BITS: usize = 2048;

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
        u32::from(Lanes::new(*transmute_ref!(self)).matching(mask, value)) & ((1 << WAYS) - 1)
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
#[derive(FromZeros)]
#[repr(C, align(64))]
struct Queue {
    /// A bit for the home of each insertion.
    filter: [u64; FILTER_BITS / 64],
    homes: [u32; QUEUED],
    /// Of these two, one has the entry and the other zero.
    old: [u32; QUEUED],
    new: [u32; QUEUED],
}

impl Queue {
    /// The word of the filter that is for a bucket, and its bit.
    #[inline(always)]
    fn filter_of(home: usize) -> (usize, u64) {
        (home % FILTER_BITS / 64, 1 << (home % 64))
    }

    /// Whether an insertion may be queued for a bucket.
    #[inline(always)]
    fn may_have(&self, home: usize) -> bool {
        let (word, bit) = Self::filter_of(home);
        self.filter[word] & bit != 0
    }
}

impl Index {
    pub fn new(capacity: usize) -> Self {
        let tag_mask = !(capacity.next_power_of_two() as u32 - 1);
        let queue = Queue::new_zeroed();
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

    /// Prefetches the bucket where a search begins.
    #[inline(always)]
    pub fn prefetch_home(&self, hash: u64) {
        prefetch_element(&self.buckets, self.home(hash));
    }

    /// Prefetches the bucket that a search would go on to, and returns whether there is anywhere to look but the home bucket. That should be in
    /// the cache by now. It has no branch.
    #[inline(always)]
    pub fn prefetch_overflow(&self, hash: u64) -> bool {
        let home = self.home(hash);
        let has_overflowed = self.buckets[home].passed_by > 0;
        prefetch_element(&self.buckets, home + usize::from(has_overflowed));
        has_overflowed | self.queue.may_have(home)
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
        if self.queue.may_have(self.home(hash)) { self.find_queued(hash, is_match) } else { None }
    }

    #[inline(never)]
    fn find_queued(&self, hash: u64, mut is_match: impl FnMut(Slot) -> bool) -> Option<Slot> {
        let lines = self.queue.new.as_chunks().0.iter().zip((0..self.queued).step_by(LANES));
        for (entries, first) in lines {
            let mut tagged = Lanes::new(*entries).matching(self.tag_mask, self.tag(hash));
            while tagged != 0 && first + (tagged.trailing_zeros() as usize) < self.queued {
                let slot = Slot(entries[tagged.trailing_zeros() as usize] & !self.tag_mask);
                if is_match(slot) {
                    return Some(slot);
                }
                tagged &= tagged - 1;
            }
        }
        None
    }

    #[inline(always)]
    pub fn insert(&mut self, hash: u64, slot: Slot) {
        let (home, entry) = (self.home(hash), self.tag(hash) | slot.0);
        let (word, bit) = Queue::filter_of(home);
        self.queue.filter[word] |= bit;
        self.enqueue(home, 0, entry);
    }

    #[inline(always)]
    pub fn remove(&mut self, hash: u64, slot: Slot) {
        self.enqueue(self.home(hash), self.tag(hash) | slot.0, 0);
    }

    /// Empties the queue, so that a [peek](Search::peek) finds the newest entries too.
    #[inline]
    pub fn flush(&mut self) {
        if self.queued > 0 {
            self.make_changes();
        }
    }

    #[inline(always)]
    fn enqueue(&mut self, home: usize, old: u32, new: u32) {
        let (at, queue) = (self.queued % QUEUED, &mut self.queue);
        (queue.homes[at], queue.old[at], queue.new[at]) = (home as u32, old, new);
        self.queued = at + 1;
        if self.queued == QUEUED {
            self.make_changes();
        }
    }

    #[inline(never)]
    fn make_changes(&mut self) {
        let len = std::mem::take(&mut self.queued).min(QUEUED);
        let (buckets, Queue { filter, homes, old, new }) = (&mut self.buckets[..], &mut self.queue);
        homes[..len].iter().for_each(|&home| prefetch_element(buckets, home as usize));
        filter.fill(0);
        // In a full table, a tenth of them go on to the next bucket.
        for home in homes[..len].iter().map(|&it| it as usize) {
            let is_crowded = buckets[home].entries[WAYS - 1] | buckets[home].passed_by != 0;
            prefetch_element(buckets, home + usize::from(is_crowded));
        }
        for at in 0..len {
            if !buckets[homes[at] as usize].replace(old[at], new[at]) {
                Self::replace_beyond(buckets, homes[at] as usize, old[at], new[at]);
            }
        }
    }

    #[inline(never)]
    fn replace_beyond(buckets: &mut [Bucket], mut at: usize, old: u32, new: u32) {
        for _ in 1..buckets.len() {
            buckets[at].passed_by = buckets[at].passed_by.wrapping_add_signed(if old == 0 { 1 } else { -1 });
            at = if at + 1 == buckets.len() { 0 } else { at + 1 };
            if buckets[at].replace(old, new) {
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
