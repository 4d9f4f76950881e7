//! Finds out whether a backup's records are still the owner's.
//!
//! The owner writes a digest of a few slots into the log. A complete backup that has applied everything before it
//! must have the same bytes in those slots, however fast they change, so a difference is never a matter of timing.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::output::Context;
use crate::{Derived, Epoch, Event, Member, Output, Record, ShardId, Slot, Store};

/// Slots in one digest: a few microseconds' work.
pub(crate) const DIGEST_SLOTS: usize = 256;
/// Differences of one copy that are announced one by one.
const ANNOUNCED: usize = 8;

/// What the owner has in some slots. Digests are numbered, and go round and round the table.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Digest {
    number: u64,
    hash: u64,
    /// How many slots they go round. In a resize, the copies' tables differ in size.
    round: u64,
}

/// Consecutive digests of one shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    /// The shard.
    pub shard: ShardId,
    /// The epoch in which they were asked for, or told of.
    pub epoch: Epoch,
    /// Their numbers.
    pub digests: Range<u64>,
}

impl Pass {
    /// Whether it includes all of `other`.
    pub fn covers(&self, other: &Self) -> bool {
        (self.shard, self.epoch) == (other.shard, other.epoch)
            && self.digests.start <= other.digests.start
            && self.digests.end >= other.digests.end
    }
}

/// What a backup has found since it began to follow its shard's owner.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Findings {
    /// What it has compared.
    pub compared: Pass,
    /// The runs of slots in which something differed when they were last compared.
    pub differing: Vec<RangeInclusive<u32>>,
}

/// One copy's part in this.
#[derive(Default)]
pub(crate) struct Comparison {
    /// The digests that were compared without a gap. It ends with the number of the next, also on an owner, so that a
    /// new owner goes on where the last one stopped.
    digests: Range<u64>,
    /// On a backup: whose those were, and how many slots they went round.
    owner: Option<Member>,
    round: u64,
    /// An owner hurries until it has written the digests before this one.
    hurry_until: u64,
    /// Each with its first slot and its last.
    differing: BTreeSet<(u32, u32)>,
    /// What has not been counted or announced yet.
    passes: usize,
    differences: usize,
    news: Vec<RangeInclusive<u32>>,
}

impl Comparison {
    /// For a backup in a new epoch. What was found against one `owner`, or in one table, says nothing about the next.
    pub fn follow(&mut self, owner: Member, has_same_table: bool) {
        if self.owner != Some(owner) || !has_same_table {
            *self =
                Self { digests: self.digests.end..self.digests.end, owner: Some(owner), ..Self::default() };
        }
    }

    /// The owner's next digest, and whether it reaches the end of the table.
    pub fn next<R: Record, D: Derived<R>>(&mut self, store: &Store<R, D>) -> (Digest, bool) {
        let number = self.digests.end;
        (self.digests.end, self.owner) = (number.wrapping_add(1), None);
        let round = store.usable().records.into();
        let slots = slots_of(number, round);
        (Digest { number, hash: store.digest(slots.clone()), round }, slots.end as u64 == round)
    }

    /// Asks for the whole table to be gone through soon, and returns the digests that will do it.
    pub fn hurry<R: Record, D: Derived<R>>(&mut self, store: &Store<R, D>) -> Range<u64> {
        self.hurry_until = self.digests.end.saturating_add(digests_in(store.usable().records.into()));
        self.digests.end..self.hurry_until
    }

    pub fn is_hurried(&self) -> bool {
        self.digests.end < self.hurry_until
    }

    /// Takes a digest from the log. A copy that is not `complete` has nothing to compare it with.
    #[cold]
    pub fn compare<R: Record, D: Derived<R>>(
        &mut self,
        theirs: Digest,
        store: &mut Store<R, D>,
        complete: bool,
    ) {
        let next = theirs.number.saturating_add(1);
        if !complete || !(1..=store.capacity() as u64).contains(&theirs.round) {
            self.digests = next..next;
            return;
        }
        let has_same_round = std::mem::replace(&mut self.round, theirs.round) == theirs.round;
        if !has_same_round {
            self.differing.clear();
        }
        let start = if has_same_round && theirs.number == self.digests.end {
            self.digests.start
        } else {
            theirs.number
        };
        self.digests = start..next;
        self.passes += usize::from(next.wrapping_sub(start).is_multiple_of(digests_in(theirs.round)));

        let slots = slots_of(theirs.number, theirs.round);
        let (first, last) = (slots.start as u32, slots.end as u32 - 1);
        if store.digest(slots) == theirs.hash {
            self.differing.remove(&(first, last));
            return;
        }
        self.differences += 1;
        store.note_difference();
        if self.differing.insert((first, last)) && self.differing.len() <= ANNOUNCED {
            self.news.push(first..=last);
        }
    }

    /// Takes in a difference that the copy has found by itself.
    #[cold]
    pub fn note_damage(&mut self, slot: Slot) {
        self.differences += 1;
        self.news.push(slot.0..=slot.0);
    }

    /// Counts and announces what has been found since the last call.
    #[inline]
    pub fn tell(&mut self, shard: ShardId, context: &mut Context<'_, impl Output>) {
        if self.passes + self.differences > 0 {
            context.tally.add(Event::VerifyPasses, std::mem::take(&mut self.passes));
            context.tally.add(Event::VerifyDifferences, std::mem::take(&mut self.differences));
            self.news.drain(..).for_each(|slots| context.output.differs(shard, slots));
        }
    }

    pub fn findings(&self, shard: ShardId, epoch: Epoch) -> Findings {
        let mut differing: Vec<RangeInclusive<u32>> = Vec::new();
        for &(first, last) in &self.differing {
            let adjoining = differing.pop_if(|run| run.end() + 1 == first);
            differing.push(adjoining.map_or(first, |run| *run.start())..=last);
        }
        Findings { compared: Pass { shard, epoch, digests: self.digests.clone() }, differing }
    }
}

fn digests_in(round: u64) -> u64 {
    round.div_ceil(DIGEST_SLOTS as u64)
}

fn slots_of(number: u64, round: u64) -> Range<usize> {
    let first = (number % digests_in(round)) as usize * DIGEST_SLOTS;
    first..(round as usize).min(first + DIGEST_SLOTS)
}
