//! A transaction that is taken back, to learn what a packet would meet with.
//!
//! It writes to the real store, since a second path through [`Transaction`] would cost every packet a branch. Its
//! changes go to a log of their own, which is then undone before the worker does anything else.

use super::{Engine, Role};
use crate::changes::Changes;
use crate::queue::PacketQueue;
use crate::{BurstFunction, Event, ShardId, Time, Transaction};

impl<F: BurstFunction> Engine<F> {
    /// Runs a transaction for `packet`, leaves the records as they were, and sends nothing. `None` if this worker does
    /// not serve the shard, and an error if the packet would be dropped before the function saw it, or its transaction refused.
    pub fn rehearse<T>(
        &mut self,
        now: Time,
        shard: ShardId,
        packet: &[u8],
        run: impl FnOnce(&F, &mut Transaction<'_, F::Record, F::Derived>) -> T,
    ) -> Option<Result<T, Event>> {
        let Role::Owner(owner) = &mut self.shards.get_mut(shard.index())?.role else { return None };
        owner.set_time(now);
        owner.is_serving().then(|| {
            owner.admit(packet)?;
            let (worker_time, now) = (now, owner.shard_time());
            let (store, faults) = owner.store_and_faults();
            let (changes, emitted) =
                (&mut Changes::default(), &mut PacketQueue::new(self.settings.held_bytes));
            let result = run(
                &self.function,
                &mut Transaction { store, changes, emitted, shard, now, worker_time, faults, vacated: None },
            );
            let is_refused = store.has_objected();
            store.take_back(&changes.bytes, 0);
            if is_refused { Err(Event::DropRefused) } else { Ok(result) }
        })
    }
}
