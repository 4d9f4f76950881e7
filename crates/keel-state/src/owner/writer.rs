//! Turns transactions into batches.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::changes::{self, Changes};
use crate::faults::Faults;
use crate::log::Log;
use crate::message::{BATCH_OVERHEAD, MOST_CHANGES, Term};
use crate::queue::PacketQueue;
use crate::{Derived, Epoch, Record, Seq, ShardTime, Store, Time, Transaction, fill};

/// Room for what one transaction emits: the longest packet, in the shortest fragments.
const EMITTED_BYTES: usize = 1 << 17;

pub(super) struct Writer {
    pub changes: Changes,
    /// What the last transaction emitted, each with its exit, until the gate takes it.
    pub emitted: PacketQueue<u8>,
    /// The most bytes of changes and fill in a batch of several transactions.
    pub batch_bytes: usize,
    /// The node's time, and the shard's age and time, as of the engine's current call.
    pub now: Time,
    pub age: Duration,
    pub time: ShardTime,
    pub sealed_at: Duration,
    /// Batches sealed and not yet counted.
    pub sealed: usize,
    /// Transactions refused and not yet counted.
    pub refused: usize,
    pub faults: Faults,
}

impl Writer {
    pub fn new(message_bytes: usize, faults: Faults) -> Self {
        Self {
            faults,
            changes: Changes::default(),
            batch_bytes: (message_bytes - BATCH_OVERHEAD).min(MOST_CHANGES),
            emitted: PacketQueue::new(EMITTED_BYTES),
            now: Time::default(),
            age: Duration::ZERO,
            time: ShardTime(0),
            sealed_at: Duration::ZERO,
            sealed: 0,
            refused: 0,
        }
    }

    /// Runs one transaction, and returns the batch that will carry its changes. One that is refused changes and emits nothing.
    #[inline(always)]
    pub fn transact<R: Record, D: Derived<R>, T>(
        &mut self,
        store: &mut Store<R, D>,
        log: &mut Log,
        term: Term,
        run: impl FnOnce(&mut Transaction<'_, R, D>) -> T,
    ) -> Option<(T, Seq)> {
        let mut before = self.lengths();
        let (changes, emitted) = (&mut self.changes, &mut self.emitted);
        let (shard, now, worker_time, faults) = (term.shard, self.time, self.now, &self.faults);
        let result =
            run(&mut Transaction { store, changes, emitted, shard, now, worker_time, faults, vacated: None });
        if !self.changes.steps.is_empty() {
            before = self.seal_steps(before, store.has_objected(), log, term.epoch);
        }
        if store.has_objected() || self.changes.len() - (before.0 + before.1) > MOST_CHANGES {
            self.refuse(before, store, log, term.epoch);
            return None;
        }
        self.seal_if_overfull(before, log, term.epoch);
        Some((result, log.last().next()))
    }

    /// Has `write` log one change of one record, which cannot be refused.
    #[inline(always)]
    pub fn write(&mut self, log: &mut Log, epoch: Epoch, write: impl FnOnce(&mut Changes)) {
        let before = self.lengths();
        write(&mut self.changes);
        self.seal_if_overfull(before, log, epoch);
    }

    /// Treats the [steps](Transaction::end_step) of a transaction that began at these lengths as transactions of their own, unless it
    /// `is_refused`. Returns where the last begins.
    #[cold]
    #[inline(never)]
    fn seal_steps(
        &mut self,
        mut before: (usize, usize),
        is_refused: bool,
        log: &mut Log,
        epoch: Epoch,
    ) -> (usize, usize) {
        let mut sealed = (0, 0);
        for end in std::mem::take(&mut self.changes.steps).into_iter().filter(|_| !is_refused) {
            if end.0 + end.1 - (sealed.0 + sealed.1) > self.batch_bytes {
                self.seal_first(before, log, epoch);
                sealed = (sealed.0 + before.0, sealed.1 + before.1);
            }
            before = (end.0 - sealed.0, end.1 - sealed.1);
        }
        before
    }

    /// The batch ends `before` a transaction, never inside it. One that no datagram can take has a batch to itself, which goes in pieces.
    #[inline(always)]
    fn seal_if_overfull(&mut self, before: (usize, usize), log: &mut Log, epoch: Epoch) {
        if self.changes.len() > self.batch_bytes {
            self.seal_first(before, log, epoch);
        }
    }

    /// Takes back the last transaction, which began at these lengths.
    #[cold]
    #[inline(never)]
    fn refuse<R: Record, D: Derived<R>>(
        &mut self,
        (changes_len, fill_len): (usize, usize),
        store: &mut Store<R, D>,
        log: &mut Log,
        epoch: Epoch,
    ) {
        self.refused += 1;
        self.emitted.pop_while(|_, _| true);
        store.take_back(&self.changes.bytes, changes_len);
        let (made, read) =
            (self.changes.bytes.split_off(changes_len), self.changes.fill.bytes.split_off(fill_len));
        if !self.changes.fill.is_under_way() {
            return;
        }
        // The records that it touched count as sent by now, so a backup that is filling gets them from the log (rule 8).
        for slot in BTreeSet::from_iter(changes::slots::<R>(&made).chain(fill::slots::<R>(&read))) {
            let (before, Some(record)) = (self.lengths(), store.get(slot)) else { continue };
            self.changes.remove(slot, record);
            self.changes.insert(slot, record);
            self.seal_if_overfull(before, log, epoch);
        }
    }

    #[inline(never)]
    pub fn seal(&mut self, log: &mut Log, epoch: Epoch) {
        self.seal_first(self.lengths(), log, epoch);
    }

    /// Of the changes, and of the fill.
    #[inline]
    fn lengths(&self) -> (usize, usize) {
        (self.changes.bytes.len(), self.changes.fill.bytes.len())
    }

    fn seal_first(&mut self, (changes_len, fill_len): (usize, usize), log: &mut Log, epoch: Epoch) {
        log.push(epoch, &self.changes.bytes[..changes_len], &self.changes.fill.bytes[..fill_len]);
        self.changes.bytes.drain(..changes_len);
        self.changes.fill.bytes.drain(..fill_len);
        self.sealed_at = self.age;
        self.sealed += 1;
    }
}
