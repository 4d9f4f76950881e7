//! A transaction that is taken back, to learn what a packet would meet with.
//!
//! It writes to the real store, since a second path through [`Transaction`] would cost every packet a branch. Its
//! changes go to a log of their own, which is then undone before the worker does anything else.

use super::{Engine, Role};
use crate::changes::{Change, Changes};
use crate::queue::PacketQueue;
use crate::{Derived, Event, NetworkFunction, Record, ShardId, Store, Time, Transaction};

impl<F: NetworkFunction> Engine<F> {
    /// Runs a transaction for `packet`, leaves the records as they were, and sends nothing. `None` if this worker does
    /// not serve the shard, and an error if the packet would be dropped before the function saw it.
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
            owner.admit(packet, self.settings.log_bytes)?;
            let (store, now) = (&mut owner.replica.store, owner.replica.clock.time(now));
            let (changes, emitted) =
                (&mut Changes::undoable(), &mut PacketQueue::new(self.settings.held_bytes));
            let result = run(&self.function, &mut Transaction { store, changes, emitted, shard, now });
            undo(changes, store);
            Ok(result)
        })
    }
}

fn undo<R: Record, D: Derived<R>>(changes: &Changes, store: &mut Store<R, D>) {
    let (mut bytes, mut removed) = (changes.bytes(), changes.removed::<R>().rev());
    let made: Vec<_> = std::iter::from_fn(|| Change::<R>::read(&mut bytes).ok()).collect();
    for change in made.into_iter().rev() {
        match change {
            Change::Put(slot, _) => store.remove(slot),
            Change::Add(slot, delta) => {
                store.put(slot, &delta.taken_from(store.get(slot).expect("it was updated")));
            }
            Change::Remove(slot) => {
                removed.next().flatten().iter().for_each(|record| store.put(slot, record))
            }
            _ => unreachable!("a network function makes no other changes"),
        }
    }
}
