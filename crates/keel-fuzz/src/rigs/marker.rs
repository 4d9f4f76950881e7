//! A network function for which any bytes are a valid record.
//!
//! The NAT's derived state asserts that no two records share a port, which only a node with the cluster key and
//! a bug could bring about. With this function a panic is always the state layer's own.

use std::time::Duration;

use keel_state::testing::{Network, Refused};
use keel_state::{
    BurstFunction, Classified, Fate, HashKey, Key, NetworkFunction, Record, Settings, ShardId, ShardTime,
    Side, Slot, Store, Transaction,
};
use zerocopy::{FromBytes, Immutable, IntoBytes};

pub const NODES: usize = 3;
const RECORDS: usize = 24;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Mark {
    flow: u32,
    deadline: ShardTime,
}

impl Record for Mark {
    type Key = Key;

    const INDEXES: usize = 1;

    fn key(&self, _: usize) -> Key {
        Key(self.flow.into())
    }

    fn deadline(&self) -> ShardTime {
        self.deadline
    }

    fn set_deadline(&mut self, deadline: ShardTime) {
        self.deadline = deadline;
    }
}

/// Remembers the first byte of each packet for a second.
pub struct Marker {
    shards: u16,
}

impl NetworkFunction for Marker {
    type Record = Mark;
    type Derived = ();
    type Parsed = u8;
    type Drop = Refused;

    fn steer(&self, _: Side, packet: &[u8]) -> Result<ShardId, Refused> {
        Ok(ShardId(u16::from(*packet.first().ok_or(Refused::Malformed)?) % self.shards))
    }

    fn classify(&self, _: Side, packet: &[u8]) -> Result<Classified<u8>, Refused> {
        let &flow = packet.first().ok_or(Refused::Malformed)?;
        Ok(Classified { index: 0, key: Key(flow.into()), parsed: flow })
    }

    fn process(
        &mut self,
        state: &mut Transaction<'_, Mark, ()>,
        &flow: &u8,
        found: Option<Slot>,
        _: &mut [u8],
    ) -> Result<Fate, Refused> {
        let mark = Mark { flow: flow.into(), deadline: state.now().after(Duration::from_secs(1)) };
        state.put(found, &mark).ok_or(Refused::Full)?;
        Ok(Fate::Leaves(Side::Outside))
    }
}

impl BurstFunction for Marker {}

/// Engines that know no map yet.
pub fn network(shards: u16) -> Network<Marker> {
    let store = || Store::new(RECORDS, HashKey([1, 2]), ());
    Network::new(NODES, Settings::new(shards.into()), || Marker { shards }, store)
}
