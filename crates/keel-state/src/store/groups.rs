//! The records of each [group](Record::group), such as a subscriber's, so that work on one group takes no pass through the table.
//!
//! Every copy keeps the lists, so a new owner has them at once. A table has none of this unless it is [made for it](Derived::has_groups).

use keel_memory::{Flat, prefetch_element};

use super::Store;
use super::links::Links;
use crate::{Derived, Record, ShardTime, Slot};

/// A table has one list for so many slots. Groups that have the same hash share it.
const SLOTS_FOR_LIST: usize = 32;
/// A new owner's clock may be behind a time that the last one gave, though by much less than this.
const MOST_BEHIND_MS: u32 = 60_000;
const EXACTLY: u32 = 1;
/// This copy did not see it happen.
const AT_THE_LATEST: u32 = 3;

/// How long ago a record was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Age {
    /// It wraps as the clock does, and may be out by three.
    pub least_ms: u32,
    /// Whether this copy saw that happen, as the owner or as a backup. If not, it counts from when the copy got the record.
    pub is_exact: bool,
}

fn stamp(time: ShardTime, is_exact: bool) -> u32 {
    time.0 & !AT_THE_LATEST | if is_exact { EXACTLY } else { AT_THE_LATEST }
}

pub(super) struct Groups {
    /// A node for each slot, and then one that stands before the first record of each list.
    links: Links,
    /// For each slot: when its record was made, with [`EXACTLY`] or [`AT_THE_LATEST`] in the lowest bits. Or else zero.
    made_at: Flat<u32>,
    /// The same for the records that are joining. No record has been made later than this.
    joining_at: u32,
}

/// The memory that [groups](Derived::has_groups) add to a table of this `capacity`.
pub fn bytes_for_groups(capacity: usize) -> usize {
    nodes_for(capacity) * Links::BYTES_PER_NODE + capacity * size_of::<u32>()
}

fn nodes_for(capacity: usize) -> usize {
    capacity + capacity.div_ceil(SLOTS_FOR_LIST)
}

impl Groups {
    pub fn new(capacity: usize) -> Self {
        Self { links: Links::new(nodes_for(capacity)), made_at: Flat::zeroed(capacity), joining_at: 0 }
    }

    pub fn touch(&mut self) {
        self.links.touch();
        self.made_at.touch();
    }

    /// For a slot whose record is about to go, or else to be this `new` one.
    #[inline(always)]
    pub fn prefetch(&self, slot: Slot, new: Option<&impl Record>) {
        self.links.prefetch(slot.0);
        if let Some(group) = new.and_then(Record::group) {
            self.links.prefetch(self.head_of(group));
            prefetch_element(&self.made_at, slot.index());
        }
    }

    /// The record in `slot` was in the `old` group, and is in the `new` one.
    #[inline(always)]
    pub fn observe(&mut self, slot: Slot, old: Option<u64>, new: Option<u64>) {
        if old != new {
            old.inspect(|_| self.links.remove(slot.0));
            new.inspect(|&group| self.join(slot, group));
        }
    }

    /// For a record that has been changed.
    #[inline(always)]
    pub fn observe_change<R: Record>(&mut self, slot: Slot, old: &R, new: &R) {
        if new.begins_anew(old) {
            self.made_at[slot.index()] = self.joining_at;
        }
    }

    #[inline(never)]
    fn join(&mut self, slot: Slot, group: u64) {
        self.links.insert_before(slot.0, self.head_of(group));
        self.made_at[slot.index()] = self.joining_at;
    }

    #[inline(always)]
    fn head_of(&self, group: u64) -> u32 {
        let slots = self.made_at.len();
        slots as u32 + Links::pick(group, slots.div_ceil(SLOTS_FOR_LIST) as u32)
    }
}

/// Where a walk through one group is to go on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Bookmark {
    slot: Slot,
    /// These tell whether that slot still has the same record.
    hash: u64,
    made_at: u32,
}

impl<R: Record, D: Derived<R>> Store<R, D> {
    #[inline(always)]
    pub(crate) fn note_made(&mut self, slot: Slot, now: ShardTime) {
        if let Some(groups) = &mut self.groups {
            (groups.made_at[slot.index()], groups.joining_at) = (stamp(now, true), stamp(now, false));
        }
    }

    /// Says when the records were made that the log brings from now on: at this `time`, or else no later.
    #[inline(always)]
    pub(crate) fn date_changes(&mut self, time: ShardTime, is_exact: bool) {
        let made_at = stamp(time, is_exact);
        let Some(groups) = &self.groups else { return };
        // Those that wait to be settled may get a time that is a little later, but not one of the other kind.
        if (groups.joining_at ^ made_at) & AT_THE_LATEST != 0 {
            self.settle();
        }
        self.groups.iter_mut().for_each(|it| it.joining_at = made_at);
    }

    /// Records that join from now on, as when a change is undone, were made at some time before.
    #[inline(always)]
    pub(crate) fn end_dating(&mut self) {
        self.groups.iter_mut().filter(|it| it.joining_at != 0).for_each(|it| it.joining_at |= AT_THE_LATEST);
    }

    /// The next shard has another clock.
    pub(super) fn forget_dates(&mut self) {
        self.groups.iter_mut().for_each(|it| it.joining_at = 0);
    }

    /// For a table that is to get the records of a `source`.
    pub(crate) fn date_changes_as(&mut self, source: &Self) {
        if let Some(Groups { joining_at: latest @ 1.., .. }) = source.groups {
            self.date_changes(ShardTime(latest), false);
        }
    }

    pub(crate) fn age(&self, slot: Slot, now: ShardTime) -> Option<Age> {
        let made_at = self.groups.as_ref()?.made_at[slot.index()];
        let age_ms = (now.0 | AT_THE_LATEST).wrapping_sub(made_at | AT_THE_LATEST);
        let least_ms = if age_ms > u32::MAX - MOST_BEHIND_MS { 0 } else { age_ms };
        (made_at != 0).then_some(Age { least_ms, is_exact: made_at & AT_THE_LATEST == EXACTLY })
    }

    pub(crate) fn next_in_group(&self, group: u64, bookmark: &mut Option<Bookmark>) -> Option<Slot> {
        let groups = self.groups.as_ref()?;
        let head = groups.head_of(group);
        let mark_at = |node: u32| {
            let (slot, made_at) = (Slot(node), *groups.made_at.get(node as usize)?);
            let record =
                self.get(slot).filter(|it| it.group().is_some_and(|its| groups.head_of(its) == head))?;
            Some(Bookmark { slot, hash: self.hash_of(record, 0), made_at })
        };
        let known = bookmark.take().filter(|&it| mark_at(it.slot.0) == Some(it));
        let Bookmark { slot, .. } = known.or_else(|| mark_at(groups.links.next(head)))?;
        *bookmark = mark_at(groups.links.next(slot.0));
        Some(slot)
    }

    pub(crate) fn has_groups(&self) -> bool {
        self.groups.is_some()
    }
}
