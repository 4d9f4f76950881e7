//! A network function that counts each flow's packets, and writes the count into the packet.

use std::time::Duration;

use keel_state::testing::{Network, Refused, first_entry, next_entry};
use keel_state::*;
use zerocopy::{FromBytes, Immutable, IntoBytes};

pub const SHARD: ShardId = ShardId(0);
pub const IDLE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Count {
    pub flow: u32,
    pub packets: u32,
    pub deadline: ShardTime,
}

impl Record for Count {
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

/// The part of a [`NetworkFunction`] that every one with [`Count`]s has alike.
macro_rules! reads_counting_packets {
    () => {
        type Record = Count;
        type Derived = ();
        type Parsed = (Side, u32);
        type Drop = Refused;

        fn steer(&self, _: Side, _: &[u8]) -> Result<ShardId, Refused> {
            Ok(SHARD)
        }

        fn classify(&self, side: Side, packet: &[u8]) -> Result<Classified<Self::Parsed>, Refused> {
            let (flow, _) = <u32 as zerocopy::FromBytes>::read_from_prefix(packet).unwrap();
            Ok(Classified { index: 0, key: Key(flow.into()), parsed: (side, flow) })
        }
    };
}
pub(crate) use reads_counting_packets;

/// A packet is a flow's number, room for the count, and any payload. One from outside only reads the count.
pub struct Counting;

impl NetworkFunction for Counting {
    reads_counting_packets!();

    fn process(
        &mut self,
        state: &mut Transaction<'_, Count, ()>,
        &(side, flow): &Self::Parsed,
        found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<Fate, Refused> {
        let packets = found.map_or(0, |slot| state.get(slot).packets) + u32::from(side == Side::Inside);
        let count = Count { flow, packets, deadline: state.now().after(IDLE) };
        if side == Side::Inside {
            state.put(found, &count).ok_or(Refused::Full)?;
        }
        packet[4..8].copy_from_slice(packets.as_bytes());
        Ok(Fate::Leaves(side.opposite()))
    }
}

impl BurstFunction for Counting {
    fn headers_len(&self, _: Side, _: &[u8]) -> Option<usize> {
        Some(8)
    }

    fn flow_hash(&self, packet: &[u8]) -> u32 {
        u32::read_from_prefix(packet).unwrap().0
    }
}

#[derive(Clone)]
pub struct Tables;

impl Stores<Count, ()> for Tables {
    fn take(&mut self, size: Option<TableSize>) -> Store<Count, ()> {
        Store::new(size.map_or(10_000, |size| size.records as usize), HashKey([1, 2]), ())
    }
}

/// Four nodes and one shard, and the entries that it has had.
pub struct Story(pub Network<Counting>, pub Vec<Entry>);

impl Story {
    /// Node 0 owns the shard, and `backups` have complete copies.
    pub fn new(backups: &[usize]) -> Self {
        Self::with(Settings::new(1), backups)
    }

    pub fn with(settings: Settings, backups: &[usize]) -> Self {
        let holders = [&[0], backups].concat();
        let mut story = Self::unadopted(settings, &holders);
        story.adopt(&[0, 1, 2, 3], 1, &holders);
        story.0.finish_work();
        story
    }

    /// The first entry has been written, and no node has heard of it.
    pub fn unadopted(settings: Settings, holders: &[usize]) -> Self {
        let network = Network::new(4, settings, || Counting, Tables);
        Self(network, vec![first_entry(holders)])
    }

    /// The owner is the first of the `holders`. If the epoch is new, its entry keeps every copy, as a failover does.
    pub fn adopt(&mut self, nodes: &[usize], epoch: usize, holders: &[usize]) {
        if epoch > self.1.len() {
            self.1.push(next_entry(&self.1[epoch - 2], holders));
        }
        nodes.iter().for_each(|&node| self.0.adopt(node, SHARD, &self.1[epoch - 1]));
    }

    /// Every node adopts an entry with the same holders and no past, as is written once the shard is protected.
    pub fn let_kept_copies_go(&mut self) {
        let last = self.1.last().unwrap();
        self.1.push(Entry { epoch: last.epoch.next(), past: Vec::new(), ..last.clone() });
        self.adopt(&[0, 1, 2, 3], self.1.len(), &[]);
    }

    /// Lets idle batches pass. Until then a new backup would get the whole log, and need no fill.
    pub fn forget_first_batch(&mut self) {
        self.run(1100);
    }

    pub fn count(&mut self, node: usize, flow: u32) {
        self.0.inject(node, Side::Inside, [flow, 0].as_bytes());
    }

    pub fn read(&mut self, node: usize, flow: u32) {
        self.0.inject(node, Side::Outside, [flow, 0].as_bytes());
    }

    /// The flow and count of each packet that has left since the last call.
    pub fn emitted(&mut self) -> Vec<[u32; 2]> {
        self.0.emitted.drain(..).map(|(_, _, packet)| <[u32; 2]>::read_from_bytes(&packet).unwrap()).collect()
    }

    pub fn records(&self, node: usize) -> Vec<Count> {
        self.0.engines[node].store(SHARD).unwrap().records_from(Slot(0)).map(|(_, count)| *count).collect()
    }

    pub fn standing(&self, node: usize) -> Option<Standing> {
        self.0.engines[node].standings().next().map(|report| report.standing)
    }

    pub fn events(&self, node: usize, event: Event) -> u64 {
        self.0.engines[node].events().get(event)
    }

    /// Has the owner insert a record with no packet, and send nothing yet. Returns whether it could.
    pub fn insert(&mut self, node: usize, flow: u32) -> bool {
        let inserted = self.0.engines[node].transact(self.0.now, SHARD, |_, state| {
            state.insert(&Count { flow, packets: 1, deadline: state.now().after(IDLE) })
        });
        inserted.is_some()
    }

    /// Lets time pass with every message delivered.
    pub fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            self.0.settle();
            self.0.advance(Duration::from_millis(1));
        }
    }
}

pub const NOTHING: [[u32; 2]; 0] = [];

/// An output for calling an engine outside a round of the [`Network`]. It loses every message.
#[derive(Default)]
pub struct Wire {
    /// For each packet that was released.
    pub stale_at: Vec<Time>,
}

impl Output for Wire {
    fn send(&mut self, _: Member, _: ShardId, _: Channel, _: &[u8], _: &[u8]) {}

    fn transmit(&mut self, packet: Released<'_>) {
        self.stale_at.push(packet.stale_at());
    }
}
