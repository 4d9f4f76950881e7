//! Real engines that do as a [`Cluster`]'s nodes have told them, for the tests that ask where packets leave.

use std::time::Duration;

use keel_cluster::{Action, Command};
use keel_state::testing::Network;
use keel_state::{
    BurstFunction, Classified, Event, Fate, HashKey, Key, NetworkFunction, Record, Settings, ShardId,
    ShardTime, Side, Slot, Store, Transaction,
};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::cluster::Cluster;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Unused(ShardTime);

impl Record for Unused {
    type Key = Key;

    const INDEXES: usize = 1;

    fn key(&self, _: usize) -> Key {
        Key(0)
    }

    fn deadline(&self) -> ShardTime {
        self.0
    }

    fn set_deadline(&mut self, deadline: ShardTime) {
        self.0 = deadline;
    }
}

/// A packet is one byte, which is its shard.
struct Forwarding;

impl NetworkFunction for Forwarding {
    type Record = Unused;
    type Derived = ();
    type Parsed = ();
    type Drop = Event;

    fn steer(&self, _: Side, packet: &[u8]) -> Result<ShardId, Event> {
        Ok(ShardId(packet[0].into()))
    }

    fn classify(&self, _: Side, _: &[u8]) -> Result<Classified<()>, Event> {
        Ok(Classified { index: 0, key: Key(0), parsed: () })
    }

    fn process(
        &mut self,
        _: &mut Transaction<'_, Unused, ()>,
        _: &(),
        _: Option<Slot>,
        _: &mut [u8],
    ) -> Result<Fate, Event> {
        Ok(Fate::Leaves(Side::Outside))
    }
}

impl BurstFunction for Forwarding {}

impl Cluster {
    /// For each shard, the node whose wire a packet leaves by, if it arrives `at` this one now.
    pub fn ways_out(&self, at: usize) -> Vec<Option<usize>> {
        let store = || Store::new(16, HashKey([1, 2]), ());
        let mut network = Network::new(self.nodes.len(), Settings::new(self.map.len()), || Forwarding, store);
        for (node, action) in &self.for_workers {
            match action {
                Action::Worker(Command::Adopt(shard, entry)) => network.adopt(*node, *shard, entry),
                Action::Worker(Command::Exits(exits)) => network.engines[*node].set_exits(exits.clone()),
                Action::Worker(Command::Detour(detours)) => {
                    network.engines[*node].set_detours(detours.clone())
                }
                _ => {}
            }
            network.advance(Duration::from_millis(5));
            network.settle();
        }
        network.down.clone_from(&self.dead);
        let way_out = |shard| {
            network.inject(at, Side::Inside, &[shard as u8]);
            network.settle_with(|it| {
                !self.broken.iter().any(|pair| pair.contains(&it.from) && pair.contains(&it.to))
            });
            network.emitted.pop().map(|(node, ..)| node)
        };
        (0..self.map.len()).map(way_out).collect()
    }
}
