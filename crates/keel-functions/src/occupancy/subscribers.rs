//! The subscribers that have records in a shard.

use std::cell::Cell;
use std::hash::{BuildHasher, RandomState};

use keel_memory::{Flat, prefetch_elements};
use keel_state::Hint;
use wide::u8x16;
use zerocopy::FromZeros;

use super::ports::Holding;
use crate::{Flow, Layout, SubscriberId};

/// Some flows that neither rest nor sleep.
#[derive(Clone, Copy, Default, PartialEq, FromZeros)]
pub(crate) struct FlowCounts {
    pub live: u32,
    /// TCP connections that wait for their timeout.
    pub closed: u32,
}

impl FlowCounts {
    pub fn total(self) -> u32 {
        self.live + self.closed
    }

    /// Counts a flow in, with a `step` of 1, or out, with -1.
    #[inline(always)]
    pub fn count<L: Layout>(&mut self, flow: &Flow<L>, step: i32) {
        self.count_as(flow.counts_as_closed(), step);
    }

    #[inline(always)]
    pub fn count_as(&mut self, is_closed: bool, step: i32) {
        let count = if is_closed { &mut self.closed } else { &mut self.live };
        *count = count.strict_add_signed(step);
    }
}

/// What one subscriber has.
#[derive(Clone, Copy, FromZeros)]
pub(crate) struct Subscriber {
    id: SubscriberId,
    /// Live and resting. Zero marks a vacant entry.
    records: u32,
    /// How many of those may be there only for flows that sleep.
    pub sleepers: u32,
    /// Those that it opened itself.
    pub flows: FlowCounts,
    pub holding: Holding,
}

impl Subscriber {
    pub fn id(&self) -> SubscriberId {
        self.id
    }

    pub fn records(&self) -> u32 {
        self.records
    }
}

/// So many tags are compared at once.
const WINDOW: usize = 16;

/// A hash table with linear probing. It has no tombstones, so it never has to rehash.
pub(super) struct Subscribers {
    entries: Flat<Subscriber>,
    /// A byte of each entry's hash, or zero. They are few enough to stay in the cache, and lead to nearly any entry with no branch and no
    /// look at the others. They are only a hint: a search that they fail goes by the entries.
    tags: Flat<u8>,
    /// Where the next search looks first. It is where the last ended, unless it has been [told](Self::take_hint) better.
    hint: Cell<usize>,
    len: usize,
    /// The other entries, counted apart so that damage to either count shows.
    unused: usize,
    /// How many an owner admits.
    capacity: usize,
    /// Secret, so that nobody can aim at one entry. It decides where an entry lies and nothing else, so
    /// copies need not agree on it, and it cannot make two runs differ.
    secret: u64,
}

impl Subscribers {
    pub fn new(capacity: usize) -> Self {
        let size = Self::entries_for(capacity);
        Self {
            entries: Flat::zeroed(size),
            tags: Flat::zeroed(size + WINDOW),
            hint: Cell::new(0),
            len: 0,
            unused: size,
            capacity,
            secret: RandomState::new().hash_one(0),
        }
    }

    fn entries_for(capacity: usize) -> usize {
        capacity + capacity / 2 + 2
    }

    pub fn bytes_for(capacity: usize) -> usize {
        Self::entries_for(capacity) * (size_of::<Subscriber>() + size_of::<u8>())
    }

    /// Has an owner admit no more than so many, which is at most what it was made for.
    pub fn limit_to(&mut self, capacity: usize) {
        self.capacity = capacity;
    }

    pub fn touch(&mut self) {
        self.entries.touch();
        self.tags.touch();
    }

    /// How many it has, and how many an owner admits.
    pub fn usage(&self) -> (usize, usize) {
        (self.len, self.capacity)
    }

    pub fn vacancies(&self) -> usize {
        self.capacity.saturating_sub(self.len)
    }

    /// Whether it could hold one more. That goes on beyond the last [vacancy](Self::vacancies), since an owner with a damaged
    /// entry can admit one too many, and that need cost no backup its table.
    pub fn has_room(&self) -> bool {
        self.unused > 1
    }

    /// Whether its counts agree with each other, and with the `capacity` that it was given.
    pub fn has_counts_for(&self, capacity: usize) -> bool {
        self.capacity == capacity && self.len.wrapping_add(self.unused) == self.entries.len()
    }

    pub fn is_nearly_full(&self) -> bool {
        self.len * 8 > self.capacity * 7
    }

    #[inline(always)]
    pub fn prefetch(&self, id: SubscriberId) -> Hint {
        let at = self.guess(id);
        prefetch_elements::<1, _>(&self.entries, at);
        Hint(at as u32)
    }

    /// The next search is for the subscriber that was [fetched](Self::prefetch) with this result.
    #[inline(always)]
    pub fn take_hint(&self, Hint(at): Hint) {
        self.hint.set(at as usize);
    }

    /// Most likely the subscriber's entry, if it has one.
    #[inline(always)]
    pub fn peek(&self, id: SubscriberId) -> Option<&Subscriber> {
        self.entries.get(self.guess(id))
    }

    #[inline(always)]
    pub fn get(&self, id: SubscriberId) -> Option<&Subscriber> {
        self.find(id).ok().map(|at| &self.entries[at])
    }

    /// Counts one more record for a subscriber, who is added if it is the first.
    #[inline(always)]
    pub fn add_record(&mut self, id: SubscriberId) -> &mut Subscriber {
        let at = self.find(id).unwrap_or_else(|vacant| self.add(id, vacant));
        let entry = &mut self.entries[at];
        entry.records += 1;
        entry
    }

    /// Returns `at`.
    #[inline(never)]
    fn add(&mut self, id: SubscriberId, at: usize) -> usize {
        assert!(self.has_room(), "an owner admitted more than {} subscribers", self.capacity);
        (self.entries[at], self.tags[at]) = (Subscriber { id, ..FromZeros::new_zeroed() }, self.hash(id).1);
        (self.len, self.unused) = (self.len + 1, self.unused - 1);
        at
    }

    /// A subscriber that is known to have a record.
    #[inline(always)]
    pub fn get_mut(&mut self, id: SubscriberId) -> &mut Subscriber {
        let at = self.find_known(id);
        &mut self.entries[at]
    }

    /// Lets a subscriber `give_back` what one record held, and forgets the subscriber if that was its last.
    #[inline(always)]
    pub fn remove_record(&mut self, id: SubscriberId, give_back: impl FnOnce(&mut Subscriber)) {
        let at = self.find_known(id);
        let entry = &mut self.entries[at];
        give_back(entry);
        entry.records -= 1;
        if entry.records == 0 {
            (self.len, self.unused) = (self.len - 1, self.unused + 1);
            self.close_gap(at);
        }
    }

    #[inline(always)]
    fn find_known(&self, id: SubscriberId) -> usize {
        self.find(id).unwrap_or_else(|_| panic!("{} has a record that was never counted", { id }))
    }

    /// Moves back every entry whose search would otherwise stop at the vacant entry `gap`.
    #[inline(never)]
    fn close_gap(&mut self, mut gap: usize) {
        let size = self.entries.len();
        let steps = |from: usize, to: usize| if from <= to { to - from } else { to + size - from };
        let mut at = self.next(gap);
        while self.entries[at].records > 0 {
            if steps(self.hash(self.entries[at].id).0, at) >= steps(gap, at) {
                self.entries.swap(gap, at);
                self.tags.swap(gap, at);
                gap = at;
            }
            at = self.next(at);
        }
        self.tags[gap] = 0;
    }

    /// The subscriber's entry, or else the vacant one that it would get. There is always a vacant one.
    #[inline(always)]
    fn find(&self, id: SubscriberId) -> Result<usize, usize> {
        let at = self.hint.get();
        if self.is_at(at, id) { Ok(at) } else { self.search(id) }
    }

    #[inline(always)]
    fn is_at(&self, at: usize, id: SubscriberId) -> bool {
        self.entries.get(at).is_some_and(|entry| entry.id == id && entry.records > 0)
    }

    #[inline(never)]
    fn search(&self, id: SubscriberId) -> Result<usize, usize> {
        let mut at = self.guess(id);
        if !self.is_at(at, id) {
            std::hint::cold_path();
            at = self.hash(id).0;
            while self.entries[at].id != id && self.entries[at].records > 0 {
                at = self.next(at);
            }
            if self.entries[at].records == 0 {
                return Err(at);
            }
        }
        self.hint.set(at);
        Ok(at)
    }

    /// Where the subscriber's entry most likely is, if it has one. That may be beyond the last.
    #[inline(always)]
    fn guess(&self, id: SubscriberId) -> usize {
        let (home, tag) = self.hash(id);
        let tags = self.tags[home..].first_chunk().expect("there are more tags than entries");
        let matches = u8x16::from_array(*tags).simd_eq(u8x16::from_array([tag; WINDOW])).to_bitmask();
        // With no match that is the home, where a newcomer's search begins.
        home + matches.trailing_zeros() as usize % WINDOW
    }

    /// A subscriber's home among the entries, and its tag.
    #[inline(always)]
    fn hash(&self, id: SubscriberId) -> (usize, u8) {
        // A subscriber does not choose its address, so this need not be as strong as the hash of a flow.
        let hash = (id.to_bits() ^ self.secret).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let hash = (hash ^ hash >> 32).wrapping_mul(self.secret | 1);
        (((u128::from(hash) * self.entries.len() as u128) >> 64) as usize, (hash >> 24) as u8 | 1)
    }

    fn next(&self, at: usize) -> usize {
        if at + 1 == self.entries.len() { 0 } else { at + 1 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::occupancy::tests::Flip;

    impl Subscribers {
        /// Where an entry lies decides what damage to it does.
        pub(in crate::occupancy) fn set_secret(&mut self, secret: u64) {
            self.secret = secret;
        }

        pub(in crate::occupancy) fn expose(&mut self, flip: &mut Flip) {
            for entry in self.entries.iter_mut() {
                let Subscriber { id, records, sleepers, flows, holding } = entry;
                flip.any_of([id]);
                flip.any_of([records, sleepers, &mut flows.live, &mut flows.closed]);
                holding.expose(flip);
            }
            flip.any_of(self.tags.iter_mut());
            flip.any_of([&mut self.len, &mut self.unused, &mut self.capacity]);
            flip.any_of([&mut self.secret]);
        }
    }
}
