//! The subscribers that have records in a shard.

use std::hash::{BuildHasher, RandomState};
use std::hint::select_unpredictable;

use keel_memory::{Flat, prefetch_elements};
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

    /// Whether it has flows that sleep, and none of its own that is awake.
    #[inline(always)]
    pub fn is_dormant(&self) -> bool {
        self.sleepers > 0 && self.flows.total() == 0
    }
}

/// Over 95% of the subscribers are among so many entries, from their home on.
const NEAR: usize = 3;

/// A hash table with linear probing, whose entries are in the order of their homes, so that none is far from its own (Robin Hood hashing).
/// It has no tombstones, so it never has to rehash.
pub(super) struct Subscribers {
    entries: Flat<Subscriber>,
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
        Self::entries_for(capacity) * size_of::<Subscriber>()
    }

    /// Has an owner admit no more than so many, which is at most what it was made for.
    pub fn limit_to(&mut self, capacity: usize) {
        self.capacity = capacity;
    }

    pub fn touch(&mut self) {
        self.entries.touch();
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
    pub fn prefetch(&self, id: SubscriberId) {
        prefetch_elements::<NEAR, _>(&self.entries, self.home(id));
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

    /// Gives a subscriber an entry, no later than the `vacant` one at which its search has ended, and returns that.
    #[inline(never)]
    fn add(&mut self, id: SubscriberId, vacant: usize) -> usize {
        assert!(self.has_room(), "an owner admitted more than {} subscribers", self.capacity);
        let (distance, mut at) = (self.steps(self.home(id), vacant), vacant);
        for _ in 0..distance {
            let before = at.checked_sub(1).unwrap_or(self.entries.len() - 1);
            if self.steps(self.home(self.entries[before].id), vacant) >= distance {
                break;
            }
            (self.entries[at], at) = (self.entries[before], before);
        }
        self.entries[at] = Subscriber { id, ..FromZeros::new_zeroed() };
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
        self.entries[gap] = FromZeros::new_zeroed();
        let mut at = self.next(gap);
        while self.entries[at].records > 0 {
            if self.steps(self.home(self.entries[at].id), at) >= self.steps(gap, at) {
                self.entries.swap(gap, at);
                gap = at;
            }
            at = self.next(at);
        }
    }

    /// The subscriber's entry, or else the vacant one that it would get. There is always a vacant one.
    #[inline(always)]
    fn find(&self, id: SubscriberId) -> Result<usize, usize> {
        let home = self.home(id);
        if let Some(near) = self.entries.get(home..).and_then(<[_]>::first_chunk::<NEAR>) {
            // No processor could predict which of them it is.
            let at = (1..NEAR).fold(0, |at, next| select_unpredictable(near[next].id == id, next, at));
            if near[at].id == id && near[at].records > 0 {
                return Ok(home + at);
            }
        }
        self.search(id, home)
    }

    #[cold]
    #[inline(never)]
    fn search(&self, id: SubscriberId, mut at: usize) -> Result<usize, usize> {
        while self.entries[at].records > 0 && self.entries[at].id != id {
            at = self.next(at);
        }
        if self.entries[at].records > 0 { Ok(at) } else { Err(at) }
    }

    #[inline(always)]
    fn home(&self, id: SubscriberId) -> usize {
        // A subscriber does not choose its address, so this need not be as strong as the hash of a flow.
        let hash = (id.to_bits() ^ self.secret).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((u128::from((hash ^ hash >> 32).wrapping_mul(self.secret | 1)) * self.entries.len() as u128) >> 64)
            as usize
    }

    fn steps(&self, from: usize, to: usize) -> usize {
        if from <= to { to - from } else { to + self.entries.len() - from }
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
            flip.any_of([&mut self.len, &mut self.unused, &mut self.capacity]);
            flip.any_of([&mut self.secret]);
        }
    }
}
