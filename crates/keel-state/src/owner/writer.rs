//! Turns transactions into batches.

use std::time::Duration;

use crate::changes::Changes;
use crate::message::{BATCH_OVERHEAD, Term};
use crate::queue::PacketQueue;
use crate::replica::Replica;
use crate::{Derived, Record, Seq, ShardTime, Time, Transaction};

/// Room for what one transaction emits: the longest packet, in the shortest fragments.
const EMITTED_BYTES: usize = 1 << 17;

pub(super) struct Writer {
    pub changes: Changes,
    /// What the last transaction emitted, each with its exit, until the gate takes it.
    pub emitted: PacketQueue<u8>,
    /// The most bytes of changes in one batch.
    batch_bytes: usize,
    /// The node's time, and the shard's age and time, as of the engine's current call.
    pub now: Time,
    pub age: Duration,
    pub time: ShardTime,
    pub sealed_at: Duration,
    /// Batches sealed and not yet counted.
    pub sealed: usize,
}

impl Writer {
    pub fn new(message_bytes: usize) -> Self {
        Self {
            changes: Changes::default(),
            batch_bytes: message_bytes - BATCH_OVERHEAD,
            emitted: PacketQueue::new(EMITTED_BYTES),
            now: Time::default(),
            age: Duration::ZERO,
            time: ShardTime(0),
            sealed_at: Duration::ZERO,
            sealed: 0,
        }
    }

    /// Runs one transaction, and returns the batch that will carry its changes.
    #[inline]
    pub fn transact<R: Record, D: Derived<R>, T>(
        &mut self,
        replica: &mut Replica<R, D>,
        term: Term,
        run: impl FnOnce(&mut Transaction<'_, R, D>) -> T,
    ) -> (T, Seq) {
        let before = self.changes.bytes().len();
        let (store, changes, emitted) = (&mut replica.store, &mut self.changes, &mut self.emitted);
        let result = run(&mut Transaction { store, changes, emitted, shard: term.shard, now: self.time });
        if self.changes.bytes().len() > self.batch_bytes {
            // The batch ends before this transaction, never inside it.
            self.seal_first(before, replica);
            assert!(self.changes.bytes().len() <= self.batch_bytes, "a transaction is larger than a batch");
        }
        (result, replica.log.last().next())
    }

    pub fn seal<R: Record, D>(&mut self, replica: &mut Replica<R, D>) {
        self.seal_first(self.changes.bytes().len(), replica);
    }

    fn seal_first<R: Record, D>(&mut self, len: usize, replica: &mut Replica<R, D>) {
        replica.log.push(&self.changes.bytes()[..len]);
        self.changes.consume(len);
        self.sealed_at = self.age;
        self.sealed += 1;
    }
}
