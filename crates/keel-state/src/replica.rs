//! One node's copy of one shard. It outlives changes of role for as long as the map says that it may.

use std::hash::{Hash, Hasher};
use std::time::Duration;

use crate::changes::Change;
use crate::comparison::Comparison;
use crate::delta;
use crate::log::Log;
use crate::message::{Batch, Malformed, Message, Term};
use crate::output::Context;
use crate::time::ShardClock;
use crate::{Derived, Epoch, Member, Output, Record, Seq, Slot, Store, Time};

pub(crate) struct Replica<R: Record, D> {
    pub store: Store<R, D>,
    pub log: Log,
    pub clock: ShardClock,
    /// The `since` of the entry under which this copy was begun.
    pub since: Epoch,
    /// Whether it has every record. Only a complete copy may lead (rule 5).
    pub complete: bool,
    pub comparison: Comparison,
}

impl<R: Record, D: Derived<R>> Replica<R, D> {
    pub fn empty(store: Store<R, D>, since: Epoch, now: Time) -> Self {
        Self {
            store,
            log: Log::default(),
            clock: ShardClock::new(now, Duration::ZERO),
            since,
            complete: false,
            comparison: Comparison::default(),
        }
    }

    /// Applies the batch that starts or continues this copy's log, whole or not at all (rule 3).
    pub fn apply(&mut self, now: Time, batch: &Batch<'_>) -> Result<(), Malformed> {
        self.check(batch.changes)?;
        if self.log.last() == Seq(0) {
            self.log = Log::starting_at(batch.seq);
        }
        assert_eq!(batch.seq, self.log.last().next(), "batches apply in order");
        let mut changes = self.log.buffer();
        changes.extend_from_slice(batch.changes);
        changes.extend_from_slice(&[0; delta::ROOM]);
        let mut rest = &changes[..];
        while rest.len() > delta::ROOM
            && let Ok(change) = Change::read(&mut rest)
        {
            match change {
                Change::Put(slot, record) => self.store.put(slot, &record),
                Change::Add(slot, delta) => {
                    if let Some(record) = self.store.get(slot).map(|old| delta.added_to(old)) {
                        self.store.put(slot, &record);
                    }
                }
                Change::Remove(slot) => self.store.remove(slot),
                Change::CopyBegins(_) if !self.complete => self.store.put_off_indexing(),
                Change::CopyBegins(_) => {}
                Change::CopyReaches(slot) => self.store.index_before(slot),
                Change::Digest(digest) => self.comparison.compare(digest, &self.store, self.complete),
                Change::CopyEnds => {
                    self.store.index_before(Slot(u32::MAX));
                    self.complete = true;
                }
            }
        }
        self.clock = ShardClock::new(now, batch.age);
        changes.truncate(batch.changes.len());
        self.log.push_buffer(changes);
        Ok(())
    }

    /// Sends a batch from the log's tail, if it is still there.
    pub fn send_batch(&self, seq: Seq, to: Member, term: Term, context: &mut Context<'_, impl Output>) {
        if let Some(changes) = self.log.get(seq) {
            let age = self.clock.age(context.now);
            Message::Batch(Batch { seq, committed: self.log.committed(), age, changes }).send(
                to,
                term,
                context.output,
            );
        }
    }

    /// Prefetches the records that a batch changes, and tells `weighty` where to find the changes that are worth
    /// [preparing](Self::prepare) for once those have come.
    #[inline]
    pub fn look_ahead<'a>(&self, mut changes: &'a [u8], mut weighty: impl FnMut(&'a [u8])) {
        while let (start, Ok(change)) = (changes, Change::<R>::read(&mut changes)) {
            if let Change::Put(slot, _) | Change::Add(slot, _) | Change::Remove(slot) = change
                && slot.index() < self.store.capacity()
            {
                self.store.prefetch_record(slot);
                if !matches!(change, Change::Add(_, delta) if !delta.is_wide()) {
                    weighty(start);
                }
            }
        }
    }

    /// Prefetches what a change touches besides its record.
    #[inline]
    pub fn prepare(&self, change: &Change<'_, R>) {
        match *change {
            Change::Add(slot, delta) => {
                if let Some(old) = self.store.get(slot) {
                    self.store.prefetch_change(slot, Some(&delta.added_to(old)));
                }
            }
            Change::Put(slot, record) => self.store.prefetch_change(slot, Some(&record)),
            Change::Remove(slot) => self.store.prefetch_change(slot, None),
            Change::CopyBegins(_) | Change::CopyReaches(_) | Change::CopyEnds | Change::Digest(_) => {}
        }
    }

    /// Makes sure that every change can be applied.
    fn check(&self, changes: &[u8]) -> Result<(), Malformed> {
        let mut rest = changes;
        while !rest.is_empty() {
            match Change::<R>::read(&mut rest)? {
                Change::Put(slot, _) | Change::Add(slot, _) | Change::Remove(slot)
                    if slot.index() >= self.store.capacity() =>
                {
                    return Err(Malformed);
                }
                // Adding to a record that is not here would mean that this copy has parted from the owner's.
                Change::Add(slot, _) if self.store.get(slot).is_none() && !Self::puts(changes, slot) => {
                    return Err(Malformed);
                }
                _ => {}
            }
        }
        Ok(())
    }

    #[cold]
    fn puts(mut changes: &[u8], slot: Slot) -> bool {
        std::iter::from_fn(|| Change::<R>::read(&mut changes).ok())
            .any(|change| matches!(change, Change::Put(put, _) if put == slot))
    }
}

impl<R: Record, D: Derived<R>> Hash for Replica<R, D> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let Self { store, log, clock: _, since, complete, comparison: _ } = self;
        (log, since, complete).hash(hasher);
        store.records_from(Slot(0)).for_each(|(slot, record)| (slot, record.as_bytes()).hash(hasher));
    }
}
