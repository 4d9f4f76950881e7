//! A network function for the runtime's own tests.

use keel_state::testing::Refused;
use keel_state::{
    BurstFunction, Classified, Fate, HashKey, Key, NetworkFunction, Record, ShardId, ShardTime, Side, Slot,
    Store, Transaction,
};
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// Forwards everything, and counts it in one record of the first shard.
pub struct Counting;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Count {
    pub packets: u32,
    deadline: ShardTime,
}

pub fn table() -> Store<Count, ()> {
    Store::new(1000, HashKey([1, 3]), ())
}

impl Record for Count {
    type Key = Key;
    const INDEXES: usize = 1;

    fn key(&self, _: usize) -> Key {
        Key(1)
    }

    fn deadline(&self) -> ShardTime {
        self.deadline
    }

    fn set_deadline(&mut self, deadline: ShardTime) {
        self.deadline = deadline;
    }
}

impl NetworkFunction for Counting {
    type Record = Count;
    type Derived = ();
    type Parsed = Side;
    type Drop = Refused;

    fn steer(&self, _: Side, _: &[u8]) -> Result<ShardId, Refused> {
        Ok(ShardId(0))
    }

    fn classify(&self, side: Side, _: &[u8]) -> Result<Classified<Side>, Refused> {
        Ok(Classified { index: 0, key: Key(1), parsed: side })
    }

    fn process(
        &mut self,
        state: &mut Transaction<'_, Count, ()>,
        side: &Side,
        found: Option<Slot>,
        _: &mut [u8],
    ) -> Result<Fate, Refused> {
        let packets = 1 + found.map_or(0, |slot| state.get(slot).packets);
        let deadline = state.now().after(std::time::Duration::from_secs(300));
        state.put(found, &Count { packets, deadline }).ok_or(Refused::Full)?;
        Ok(Fate::Leaves(side.opposite()))
    }
}

impl BurstFunction for Counting {}
